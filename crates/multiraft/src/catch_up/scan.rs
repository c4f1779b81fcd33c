//! One scan of the WAL for all the shards that a peer lacks entries of.
//!
//! The WAL has no index of entries, and a returning node lacks some of every shard's. So one cursor
//! moves toward the head and keeps what is wanted. The whole state travels with each step, so the
//! supervisor does nothing in proportion to the shards or to the WAL.
//!
//! What is found is held for a while, and joined by what follows it in the same shard. Both hosts then
//! pay to reach a replica once for several entries. Several peers' scans may [share their reads](super::convoy).

use std::collections::VecDeque;

use bytes::Bytes;
use flotilla_types::{BatchNo, ShardId};
use flotilla_wal::{ReadError, Reader, footprint};

use crate::format::batch::for_each_record;
use crate::format::frame::Urgency;
use crate::format::record::Record;
use crate::format::run::{Run, RunBuilder};
use crate::raft_types::membership::ReplicaId;
use crate::raft_types::numbers::LogIndex;
use crate::{JobError, Map};

/// About ten small entries.
const HELD_BYTES_PER_SHARD: usize = 2 << 10;
/// A scan that rides with another may hold this many times as much, to see it through a spell without credit.
const RIDERS_ALLOWANCE: usize = 2;
const APPEND_HEADER_BYTES: usize = 16;
/// Ending a shard's catch-up takes a few visits, which cost about as much as scanning this much.
const ENDING_BYTES: usize = 2 << 10;
/// A second pass delays the end of the whole catch-up. So the cursor goes back for any shard, while the way back is
/// at most one part in this many of what is left.
const EARLY_PARTS: u64 = 4;
/// A busy shard ends in the second round at the head, since the first only has its entries cached.
const ENDING_ROUNDS: u32 = 4;

#[derive(Default)]
pub struct Scan {
    members: Map<ShardId, Member>,
    /// The next batch to read.
    cursor: BatchNo,
    /// The last read took all that was there.
    is_at_head: bool,
    /// Some member is not served.
    has_waiting: bool,
    /// How often it has sent all that there was, since the cursor was last moved.
    rounds_at_head: u32,
    /// In the order in which they began.
    held: VecDeque<Held>,
    held_bytes: usize,
    /// How many have left `held`.
    released: u64,
}

struct Member {
    to: ReplicaId,
    urgency: Urgency,
    /// It lacks nothing before this index, nor anything that lies before this batch.
    index: LogIndex,
    batch: BatchNo,
    /// It has also had everything between `batch` and the cursor.
    is_served: bool,
    /// The place of its newest in `held`, counting those released.
    newest_held: Option<u64>,
}

struct Held {
    shard: ShardId,
    to: ReplicaId,
    first: LogIndex,
    entries: RunBuilder,
}

/// Consecutive entries that were found for a follower. Some may have been replaced since.
pub struct Scanned {
    pub shard: ShardId,
    pub to: ReplicaId,
    pub first: LogIndex,
    pub entries: Run,
    pub is_near_head: bool,
}

pub enum Change {
    Join { to: ReplicaId, urgency: Urgency, index: LogIndex, batch: BatchNo },
    Urgency(Urgency),
    Leave,
}

pub struct ScanStep {
    pub scan: Box<Scan>,
    /// Since the last step, in order.
    pub changes: Vec<(ShardId, Change)>,
    pub head: BatchNo,
    /// It stops once it has read this much, or has this much to send.
    pub read_bytes: usize,
    pub send_bytes: usize,
    pub max_held_bytes: usize,
}

pub struct ScanStepDone {
    pub scan: Box<Scan>,
    pub outcome: Outcome,
}

#[derive(Default)]
pub struct Outcome {
    pub scanned: Vec<Scanned>,
    /// The WAL no longer holds what these lack. They have left the scan.
    pub lost: Vec<ShardId>,
    pub read_bytes: usize,
    pub found_bytes: usize,
    pub sent_bytes: usize,
    /// What sending it costs the host, as if in bytes read.
    pub cost_bytes: usize,
    /// Nothing is left to do until the WAL grows.
    pub is_idle: bool,
}

/// A step under way.
struct Stepping {
    scan: Box<Scan>,
    read_bytes: usize,
    send_bytes: usize,
    max_held_bytes: usize,
    /// At the head, all that is held goes before more is read.
    has_met_head: bool,
    outcome: Outcome,
}

/// Only the first step reads. The others keep what they want of that.
pub fn run(
    steps: Vec<ScanStep>,
    log: &Reader,
    chunk_bytes: usize,
) -> Result<Vec<ScanStepDone>, JobError> {
    let mut steps = Vec::from_iter(steps.into_iter().map(Stepping::begin));
    loop {
        steps.iter_mut().for_each(Stepping::release_what_is_due);
        let first = &mut steps[0];
        if !first.has_room() || first.has_met_head || first.outcome.read_bytes >= first.read_bytes {
            return Ok(steps.into_iter().map(Stepping::end).collect());
        }
        let from = first.scan.cursor;
        let batches = match log.read(from, chunk_bytes) {
            Err(ReadError::Gone { oldest }) => {
                first.scan.skip_to(oldest, &mut first.outcome.lost);
                continue;
            }
            other => other?,
        };
        let reach = from..=batches.last().map_or(from, |(number, _)| number.next());
        let takers = steps.iter_mut().filter(|it| it.may_take() && reach.contains(&it.scan.cursor));
        share_out(&batches, &mut Vec::from_iter(takers), chunk_bytes)?;
    }
}

/// Each of the `takers` has its cursor among the `batches`, or just after them.
fn share_out(
    batches: &[(BatchNo, Bytes)],
    takers: &mut [&mut Stepping],
    chunk_bytes: usize,
) -> Result<(), JobError> {
    for &(number, ref batch) in batches {
        for_each_record(batch, |shard, _, record| {
            let Record::Entries { first, entries, .. } = record else { return };
            for it in takers.iter_mut().filter(|it| it.scan.cursor <= number) {
                it.outcome.found_bytes += it.scan.hold(shard, number, first, entries, chunk_bytes);
            }
        })?;
        for it in takers.iter_mut().filter(|it| it.scan.cursor <= number) {
            it.scan.cursor = number.next();
            it.outcome.read_bytes += footprint(batch.len());
        }
    }
    let is_head = batches.iter().map(|(_, batch)| batch.len()).sum::<usize>() < chunk_bytes;
    takers.iter_mut().for_each(|it| (it.scan.is_at_head, it.has_met_head) = (is_head, is_head));
    Ok(())
}

impl Stepping {
    fn begin(step: ScanStep) -> Stepping {
        let ScanStep { mut scan, changes, head, read_bytes, send_bytes, max_held_bytes } = step;
        let mut may_move = scan.has_waiting && scan.rounds_at_head >= ENDING_ROUNDS;
        for (shard, change) in changes {
            may_move |= scan.has_waiting || !matches!(change, Change::Leave);
            scan.change(shard, change);
        }
        if may_move {
            scan.place_cursor(head);
        }
        let max_held_bytes = max_held_bytes.min(HELD_BYTES_PER_SHARD * scan.members.len());
        let (has_met_head, outcome) =
            (scan.is_at_head && !scan.held.is_empty(), Outcome::default());
        Stepping { scan, read_bytes, send_bytes, max_held_bytes, has_met_head, outcome }
    }

    fn has_room(&self) -> bool {
        let Outcome { sent_bytes, cost_bytes, lost, .. } = &self.outcome;
        *sent_bytes < self.send_bytes && *cost_bytes < self.read_bytes && lost.is_empty()
    }

    fn may_take(&self) -> bool {
        !self.has_met_head && self.scan.held_bytes <= RIDERS_ALLOWANCE * self.max_held_bytes
    }

    fn release_what_is_due(&mut self) {
        while self.has_room()
            && (self.has_met_head || self.scan.held_bytes > self.max_held_bytes)
            && !self.scan.held.is_empty()
        {
            self.scan.release(&mut self.outcome);
        }
    }

    fn end(self) -> ScanStepDone {
        let Stepping { mut scan, mut outcome, has_met_head, .. } = self;
        outcome.is_idle = has_met_head && scan.held.is_empty();
        scan.rounds_at_head = scan.rounds_at_head.saturating_add(outcome.is_idle.into());
        ScanStepDone { scan, outcome }
    }
}

impl Scan {
    pub fn cursor(&self) -> BatchNo {
        self.cursor
    }

    fn change(&mut self, shard: ShardId, change: Change) {
        match change {
            Change::Join { to, urgency, index, batch } => {
                let (is_served, newest_held) = (false, None);
                self.members
                    .insert(shard, Member { to, urgency, index, batch, is_served, newest_held });
            }
            Change::Urgency(urgency) => {
                self.members.entry(shard).and_modify(|member| member.urgency = urgency);
            }
            Change::Leave => _ = self.members.remove(&shard),
        }
    }

    /// Only the most urgent are served. Those of them that the cursor has passed wait for it to reach
    /// the head, unless it has barely set out, or going back would save them more time than it costs the others.
    fn place_cursor(&mut self, head: BatchNo) {
        let urgency = self.members.values().map(|member| member.urgency).max();
        let (mut behind, mut ahead, mut oldest) = (0, 0, BatchNo(u64::MAX));
        for member in self.members.values_mut() {
            if member.is_served {
                member.batch = member.batch.max(self.cursor);
            }
            if Some(member.urgency) == urgency {
                *(if member.batch < self.cursor { &mut behind } else { &mut ahead }) += 1;
                oldest = oldest.min(member.batch);
            }
        }
        let (left, back) =
            (head.0.saturating_sub(self.cursor.0), self.cursor.0.saturating_sub(oldest.0));
        let is_worth_it = behind * left >= ahead * back || left >= EARLY_PARTS * back;
        let is_done = self.rounds_at_head >= ENDING_ROUNDS && self.held.is_empty();
        if urgency.is_some() && oldest != self.cursor && (is_worth_it || is_done) {
            (self.cursor, self.is_at_head, self.rounds_at_head) = (oldest, false, 0);
        }
        self.has_waiting = false;
        for member in self.members.values_mut() {
            member.is_served = Some(member.urgency) == urgency && member.batch >= self.cursor;
            self.has_waiting |= !member.is_served;
        }
    }

    fn skip_to(&mut self, oldest: BatchNo, lost: &mut Vec<ShardId>) {
        lost.extend(self.members.extract_if(|_, it| it.batch < oldest).map(|(shard, _)| shard));
        self.cursor = oldest;
        self.place_cursor(oldest);
    }

    /// Returns the most that it can take to send them.
    #[inline]
    fn hold(
        &mut self,
        shard: ShardId,
        batch: BatchNo,
        first: LogIndex,
        entries: Run<&[u8]>,
        chunk_bytes: usize,
    ) -> usize {
        let lacks = |it: &&mut Member| {
            it.is_served && it.batch <= batch && it.index < first + entries.len() as u64
        };
        let Some(member) = self.members.get_mut(&shard).filter(lacks) else { return 0 };
        let place = member.newest_held.and_then(|place| place.checked_sub(self.released));
        let leads_up = |it: &&mut Held| {
            it.first + it.entries.len() as u64 == first
                && it.entries.byte_len() + entries.byte_len() <= chunk_bytes
        };
        match place.map(|place| &mut self.held[place as usize]).filter(leads_up) {
            Some(held) => held.entries.extend(entries),
            None => {
                member.newest_held = Some(self.released + self.held.len() as u64);
                self.held.push_back(Held { shard, to: member.to, first, entries: entries.into() });
            }
        }
        self.held_bytes += entries.byte_len();
        entries.byte_len() + APPEND_HEADER_BYTES
    }

    fn release(&mut self, outcome: &mut Outcome) {
        let Held { shard, to, first, entries } = self.held.pop_front().expect("some are held");
        self.released += 1;
        self.held_bytes -= entries.byte_len();
        if self.members.contains_key(&shard) {
            let is_near_head = self.is_at_head;
            outcome.sent_bytes += entries.byte_len();
            outcome.cost_bytes += entries.byte_len() + if is_near_head { ENDING_BYTES } else { 0 };
            outcome.scanned.push(Scanned {
                shard,
                to,
                first,
                entries: entries.finish(),
                is_near_head,
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use flotilla_disk::SimDisk;
    use flotilla_types::NodeId;
    use flotilla_wal::{Options, Wal};

    use super::*;
    use crate::format::put_section;
    use crate::format::record::RecordWriter;
    use crate::format::run::{Entry, EntryKind};
    use crate::raft_types::numbers::Term;

    const BATCHES: u64 = 100;

    /// Batch N holds entry N of each of four shards.
    fn wal() -> Wal {
        let (disk, options) = (Arc::new(SimDisk::new(1)), Options::default());
        let mut wal = Wal::open(disk, options, BatchNo(1), BatchNo(0), |_, _| {}).unwrap();
        let run =
            Run::from_iter([Entry { term: Term(1), kind: EntryKind::Command, data: &[0; 8] }]);
        for number in 1..=BATCHES {
            let (mut records, mut batch, index) = (Vec::new(), Vec::new(), LogIndex(number));
            for shard in (0..4).map(ShardId) {
                let writer = RecordWriter { out: &mut records, shard, serial: 1 };
                writer.entries(index, index, run.as_slice());
            }
            put_section(&mut batch, 0, &records);
            wal.append(BatchNo(number), &[batch.into()]);
        }
        wal.sync().unwrap();
        wal
    }

    /// Each shard joins at a step, lacking the entries from an index. A step reads ten batches. Returns
    /// the steps taken, and each run sent as its shard, first index and length.
    fn scan(joins: &[(u64, u64, Urgency)]) -> (u64, Vec<(u32, u64, usize)>) {
        let (wal, mut scan, mut sent) = (wal(), Box::default(), Vec::new());
        let to = ReplicaId { node: NodeId(2), serial: 2 };
        for number in 0.. {
            let due = joins.iter().zip(0..).filter(|((at, ..), _)| *at == number);
            let changes = due.map(|(&(_, from, urgency), shard)| {
                let (index, batch) = (LogIndex(from), BatchNo(from));
                (ShardId(shard), Change::Join { to, urgency, index, batch })
            });
            let (changes, head, max_held_bytes) = (changes.collect(), BatchNo(BATCHES), usize::MAX);
            let step = ScanStep {
                scan,
                changes,
                head,
                read_bytes: 40_000,
                send_bytes: 9999,
                max_held_bytes,
            };
            let done = run(vec![step], &wal.reader(), 650).unwrap().remove(0);
            let runs = done.outcome.scanned.iter();
            sent.extend(runs.map(|it| (it.shard.0, it.first.0, it.entries.as_slice().len())));
            // A stalled shard leaves only when its follower has answered, and none does here.
            if done.outcome.is_idle && (!done.scan.has_waiting || number > 50) {
                return (number + 1, sent);
            }
            scan = done.scan;
        }
        unreachable!()
    }

    #[test]
    fn a_rider_takes_each_batch_once_from_its_own_cursor_until_it_holds_too_much() {
        let step = |shard: u32, from: u64, send_bytes, max_held_bytes| {
            let (to, urgency) = (ReplicaId { node: NodeId(shard + 2), serial: 2 }, Urgency::AtRisk);
            let join = Change::Join { to, urgency, index: LogIndex(from), batch: BatchNo(from) };
            let (scan, changes) = (Box::default(), vec![(ShardId(shard), join)]);
            let (head, read_bytes) = (BatchNo(BATCHES), usize::MAX);
            ScanStep { scan, changes, head, read_bytes, send_bytes, max_held_bytes }
        };
        let ample = usize::MAX / 2;
        let steps = vec![
            step(0, 11, ample, ample),
            step(1, 25, ample, ample),
            step(2, 11, 0, 100),
            step(3, 5, ample, ample),
        ];
        let done = run(steps, &wal().reader(), 650).unwrap();
        let sent = |it: &ScanStepDone| {
            let runs = it.outcome.scanned.iter();
            let indexes = runs.flat_map(|it| (it.first.0..).take(it.entries.as_slice().len()));
            Vec::from_iter(indexes)
        };
        let expected = [Vec::from_iter(11..=100), Vec::from_iter(25..=100), vec![], vec![]];
        assert_eq!(Vec::from_iter(done.iter().map(sent)), expected);
        let cursors = Vec::from_iter(done.iter().map(|it| it.scan.cursor.0));
        assert!(matches!(cursors[..], [101, 101, 25..=50, 5]), "{cursors:?}");
    }

    #[test]
    fn a_shard_that_comes_soon_after_the_start_joins_in_and_nothing_is_sent_twice() {
        let (steps, sent) = scan(&[(0, 1, Urgency::AtRisk), (2, 1, Urgency::AtRisk)]);
        assert_eq!((steps, sent), (13, vec![(0, 1, 65), (1, 1, 65), (0, 66, 35), (1, 66, 35)]));
    }

    #[test]
    fn one_that_comes_near_the_end_waits_unless_it_is_more_urgent() {
        let order = |urgency| {
            let (_, sent) = scan(&[(0, 1, Urgency::AtRisk), (8, 50, urgency)]);
            sent.iter()
                .map(|&(shard, first, len)| (shard, first + len as u64 - 1))
                .collect::<Vec<_>>()
        };
        assert_eq!(order(Urgency::AtRisk), [(0, 65), (0, 100), (1, 100)]);
        assert_eq!(order(Urgency::Stalled), [(0, 65), (0, 80), (1, 100)]);
    }
}
