//! The snapshots that one peer needs, from the queue to the stream.
//!
//! A small snapshot costs a few reads that wait for the disk. So small ones share a *batch*, in the order in
//! which they lie in the engine. One thread reads a batch, and a few batches go at once, each in a *lane*
//! of the stream. The oldest has the first claim on the credit.
//!
//! ```text
//! queued ─► captured, in a batch ─► read, by jobs ─► sent
//! ```

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};

use flotilla_shard::{EngineError, Slot, SnapshotReader};
use flotilla_types::ShardId;

use super::stream::Stream;
use crate::format::frame::{
    LANES, SNAPSHOT_BEGIN, SNAPSHOT_CHUNK, SNAPSHOT_END, SNAPSHOT_LANE, SnapshotHeader, Urgency,
};
use crate::format::put_section;

/// Once the oldest batch has made this many more reads without waiting than with, its thread is what limits
/// it. The first credit buys fewer.
const UNHINDERED_READS: u32 = 8;
const SNAPSHOTS_PER_BATCH: u64 = 256;
/// Of other workers' shards, in the search for one batch.
const MOST_PASSED_OVER: usize = 1024;
/// A job reads up to this many, since the next waits for a turn of the host.
const CHUNKS_PER_READ: usize = 4;

#[derive(Default)]
pub struct Snapshots {
    /// Some may have been withdrawn since, or be here again under another urgency.
    queued: BTreeSet<(Reverse<Urgency>, Slot, ShardId)>,
    batches: VecDeque<Batch>,
    batches_begun: u64,
    /// Of the latest snapshots. Hashing makes shards alike, so this foretells the next.
    usual_bytes: Option<u64>,
    /// Exact, so a snapshot that was too slow for a wrong estimate is not too slow again.
    last_bytes: u64,
    /// Whether the oldest batch has lacked credit or budget since its last read.
    is_hindered: bool,
    unhindered_reads: u32,
}

struct Batch {
    number: u64,
    lane: u8,
    urgency: Urgency,
    /// `None` while a job has them.
    unread: Option<VecDeque<Outgoing>>,
    /// Credit that is set aside for what the job reads.
    reserved_bytes: usize,
    largest_bytes: u64,
}

/// A snapshot on its way out.
pub struct Outgoing {
    header: SnapshotHeader,
    reader: SnapshotReader,
    read_bytes: u64,
    /// Only asked of the engine for one that takes more than one job.
    estimated_bytes: Option<u64>,
}

/// Reads about `max_bytes` of a batch.
pub struct Reading {
    batch: u64,
    lane: u8,
    unread: VecDeque<Outgoing>,
    pub max_bytes: usize,
}

pub struct ReadingDone {
    batch: u64,
    unread: VecDeque<Outgoing>,
    read: Read,
    /// A snapshot that could not be read. The receiver drops what it has been sent of it.
    pub failure: Option<(ShardId, EngineError)>,
    /// Of `max_bytes`.
    pub unused_bytes: usize,
}

#[derive(Default)]
struct Read {
    /// The sections of each frame. The receiver checks a frame in one turn, so each is about a chunk.
    frames: Vec<Vec<u8>>,
    /// The snapshots that these end, and their sizes.
    finished: Vec<(ShardId, u64)>,
    /// Those that the engine had no room to keep.
    withdrawn: Vec<ShardId>,
}

/// What [`Snapshots`] asks and tells of the needs behind them. A need belongs to one batch at most.
pub trait Needs {
    /// Whether the shard can be captured now, since its worker is between turns.
    fn is_in_reach(&self, shard: ShardId) -> bool;

    /// Has its worker take a turn.
    fn send_for(&mut self, shard: ShardId);

    /// Gives the need to `batch`, if it is still queued with this urgency.
    fn capture(
        &mut self,
        shard: ShardId,
        urgency: Urgency,
        batch: u64,
    ) -> Option<(SnapshotHeader, SnapshotReader)>;

    /// False once the replica has withdrawn the need, even if it has filed another since.
    fn belongs_to(&self, shard: ShardId, batch: u64) -> bool;

    /// `None` once all of it has been sent.
    fn set_bytes_left(&mut self, shard: ShardId, bytes: Option<u64>);

    /// Gives it up if writes wait for another snapshot, and not for this one. Returns whether it did.
    fn displace(&mut self, shard: ShardId) -> bool;

    /// The replica then files its need afresh.
    fn give_up(&mut self, shard: ShardId);
}

impl Snapshots {
    pub fn queue(&mut self, shard: ShardId, slot: Slot, urgency: Urgency) {
        self.queued.insert((Reverse(urgency), slot, shard));
    }

    /// That of the most urgent. It may be too high, until the next call of `next_read`.
    pub fn urgency(&self) -> Option<Urgency> {
        let queued = self.queued.first().map(|&(Reverse(urgency), ..)| urgency);
        self.batches.iter().map(|batch| batch.urgency).chain(queued).max()
    }

    /// The likely size of the snapshots under way.
    pub fn largest_bytes(&self) -> u64 {
        self.batches.iter().map(|batch| batch.largest_bytes).sum::<u64>().max(self.last_bytes)
    }

    /// The likely size of each that has yet to be asked for.
    pub fn usual_bytes(&self) -> u64 {
        self.usual_bytes.unwrap_or(0)
    }

    /// How many it takes to fill every lane, with the next batch ready.
    pub fn appetite(&self, chunk_bytes: usize) -> usize {
        (LANES + 1) * self.batch_size(CHUNKS_PER_READ * chunk_bytes)
    }

    /// Aims a little low, so that one job can usually read all of it.
    fn batch_size(&self, bytes: usize) -> usize {
        let count = self.usual_bytes.map_or(1, |usual| bytes as u64 * 7 / 8 / usual.max(1));
        count.clamp(1, SNAPSHOTS_PER_BATCH) as usize
    }

    pub fn next_read(
        &mut self,
        stream: &Stream,
        budget_bytes: usize,
        chunk_bytes: usize,
        needs: &mut impl Needs,
    ) -> Option<Reading> {
        self.batches.retain_mut(|batch| batch.review(needs));
        let most_bytes = CHUNKS_PER_READ * chunk_bytes;
        let size = |credit: usize| credit.min(budget_bytes).clamp(chunk_bytes, most_bytes);
        let reserved_bytes = self.batches.iter().map(|it| it.reserved_bytes).sum();
        let credit = stream.credit_bytes().saturating_sub(reserved_bytes);
        let place = match self.batches.iter().position(|batch| batch.unread.is_some()) {
            idle if credit == 0 || budget_bytes == 0 => {
                self.is_hindered |= idle == Some(0);
                return None;
            }
            Some(idle) => idle,
            None => {
                // Each snapshot pins the state that it captured, so a large one waits to be taken, unless
                // that would leave the link idle.
                let are_small = self.usual_bytes.is_some_and(|bytes| bytes < most_bytes as u64);
                let may_overlap = are_small || self.unhindered_reads >= UNHINDERED_READS;
                if self.batches.len() >= if may_overlap { LANES } else { 1 } {
                    return None;
                }
                let batch = self.begin_batch(size(credit), needs)?;
                self.batches.push_back(batch);
                self.batches.len() - 1
            }
        };
        if place == 0 {
            let step = if std::mem::take(&mut self.is_hindered) { -1 } else { 1 };
            self.unhindered_reads =
                self.unhindered_reads.saturating_add_signed(step).min(2 * UNHINDERED_READS);
        }
        let batch = &mut self.batches[place];
        batch.reserved_bytes = size(credit);
        let unread = batch.unread.take().expect("it has no job");
        let Batch { number, lane, reserved_bytes, .. } = *batch;
        Some(Reading { batch: number, lane, unread, max_bytes: reserved_bytes })
    }

    fn begin_batch(&mut self, bytes: usize, needs: &mut impl Needs) -> Option<Batch> {
        let count = self.batch_size(bytes);
        let (number, mut unread) = (self.batches_begun, VecDeque::new());
        let mut most_urgent = None;
        let &(.., first) = self.queued.first()?;
        if !needs.is_in_reach(first) {
            needs.send_for(first);
            return None;
        }
        // Other workers' shards keep their places, and none that is less urgent passes them.
        let (mut others, mut most_urgent_other) = (Vec::new(), None);
        while unread.len() < count
            && others.len() < MOST_PASSED_OVER
            && let Some(queued @ (Reverse(urgency), _, shard)) = self.queued.pop_first()
        {
            if !needs.is_in_reach(shard) || Some(urgency) < most_urgent_other {
                others.push(queued);
                most_urgent_other.get_or_insert(urgency);
            } else if let Some((header, reader)) = needs.capture(shard, urgency, number) {
                unread.push_back(Outgoing { header, reader, read_bytes: 0, estimated_bytes: None });
                most_urgent.get_or_insert(urgency);
            }
        }
        others.first().inspect(|&&(.., shard)| needs.send_for(shard));
        self.queued.extend(others);
        self.batches_begun += 1;
        let (urgency, unread) = (most_urgent?, Some(unread));
        let lane = (0..LANES as u8).find(|&lane| self.batches.iter().all(|it| it.lane != lane));
        let lane = lane.expect("there are no more batches than lanes");
        Some(Batch { number, lane, urgency, unread, reserved_bytes: 0, largest_bytes: 0 })
    }

    /// Returns how many snapshots it has read to their end.
    pub fn on_read_done(
        &mut self,
        ReadingDone { batch, unread, read, .. }: ReadingDone,
        stream: &mut Stream,
        needs: &mut impl Needs,
    ) -> usize {
        for &(_, bytes) in &read.finished {
            self.last_bytes = bytes;
            self.usual_bytes =
                Some(self.usual_bytes.map_or(bytes, |usual| (usual * 7 + bytes) / 8));
        }
        let count = read.finished.len();
        let batch = self.batches.iter_mut().find(|it| it.number == batch).expect("it had a job");
        batch.largest_bytes = unread.front().map_or(0, Outgoing::size_bytes);
        (batch.unread, batch.reserved_bytes) = (Some(unread), 0);
        read.frames.into_iter().for_each(|sections| stream.push_frame(sections));
        for (shard, _) in read.finished {
            if needs.belongs_to(shard, batch.number) {
                needs.set_bytes_left(shard, None);
            }
        }
        for shard in read.withdrawn {
            if needs.belongs_to(shard, batch.number) {
                needs.give_up(shard);
            }
        }
        self.batches.retain_mut(|batch| batch.review(needs));
        count
    }
}

impl Batch {
    /// Leaves out what is no longer to be sent. Returns whether anything is left.
    fn review(&mut self, needs: &mut impl Needs) -> bool {
        let Some(unread) = &mut self.unread else { return true };
        unread.retain(|it| needs.belongs_to(it.header.shard, self.number));
        while unread.pop_front_if(|it| needs.displace(it.header.shard)).is_some() {}
        if let Some(Outgoing { header, read_bytes, estimated_bytes: Some(estimate), .. }) =
            unread.front()
        {
            needs.set_bytes_left(header.shard, Some(estimate.saturating_sub(*read_bytes)));
        }
        !unread.is_empty()
    }
}

impl Reading {
    pub fn run(self, chunk_bytes: usize) -> ReadingDone {
        let Reading { batch, lane, mut unread, max_bytes, .. } = self;
        let (mut read, mut failure, mut bytes) = (Read::default(), None, 0);
        while let Some(outgoing) = unread.front_mut().filter(|_| bytes < max_bytes) {
            if read.frames.last().is_none_or(|frame| frame.len() >= chunk_bytes / 2) {
                let mut frame = Vec::new();
                if lane > 0 {
                    put_section(&mut frame, SNAPSHOT_LANE, &[lane]);
                }
                read.frames.push(frame);
            }
            let frame = read.frames.last_mut().expect("just ensured");
            let (shard, before) = (outgoing.header.shard, frame.len());
            let has_more = outgoing.read_into(frame, chunk_bytes);
            bytes += frame.len() - before;
            match has_more {
                Ok(true) => continue,
                Ok(false) => read.finished.push((shard, outgoing.read_bytes)),
                Err(EngineError::Withdrawn) => read.withdrawn.push(shard),
                Err(error) => failure = Some((shard, error)),
            }
            unread.pop_front();
            if failure.is_some() {
                break;
            }
        }
        if let Some(outgoing) = unread.front_mut().filter(|it| it.read_bytes > max_bytes as u64) {
            outgoing.estimated_bytes.get_or_insert_with(|| outgoing.reader.estimated_bytes());
        }
        ReadingDone { batch, unread, read, failure, unused_bytes: max_bytes.saturating_sub(bytes) }
    }
}

impl Outgoing {
    /// The estimate is of compressed data, so a snapshot may outgrow it.
    fn size_bytes(&self) -> u64 {
        self.estimated_bytes.unwrap_or(0).max(2 * self.read_bytes)
    }

    /// Adds the next section or two. Returns whether there are more.
    fn read_into(&mut self, frame: &mut Vec<u8>, chunk_bytes: usize) -> Result<bool, EngineError> {
        if self.read_bytes == 0 {
            put_section(frame, SNAPSHOT_BEGIN, &self.header.encode());
        }
        let Some(chunk) = self.reader.next_chunk(chunk_bytes)? else {
            put_section(frame, SNAPSHOT_END, &[]);
            return Ok(false);
        };
        self.read_bytes += chunk.len() as u64;
        put_section(frame, SNAPSHOT_CHUNK, &chunk);
        Ok(true)
    }
}
