//! The snapshots that a node is receiving, from their first chunk until they are durable.
//!
//! ```text
//! chunks in memory ─► checked and written to segments, by jobs ─► adopted, by a commit ─► installed
//! ```
//!
//! Each goes into a fresh slot. Only when all of it is durable does one record in the shared log switch the
//! replica over. A crash before that leaves a slot that nothing refers to, which recovery drops.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use flotilla_shard::{Engine, EngineError, Frozen, Piece, Shard, Slot, WrittenPiece, write_pieces};
use flotilla_types::Moment;
use flotilla_types::codec::Malformed;

use crate::Config;
use crate::format::frame::SnapshotHeader;

const MOST_JOBS: usize = 3;
/// A job ends its segments, so a short one leaves small segments.
const CHUNKS_PER_JOB: usize = 8;
/// How long the ends of snapshots gather for a job.
const JOB_INTERVAL: Duration = Duration::from_millis(20);
/// Each commit adds a run to some partitions, so whole snapshots gather for this long.
const COMMIT_INTERVAL: Duration = Duration::from_millis(400);
/// A purge waits for segments that no commit has adopted.
const LONGEST_UNADOPTED: Duration = Duration::from_secs(2);

pub type Staged = (SnapshotHeader, Shard);

pub struct Arrivals {
    job_bytes: usize,
    limits: Amounts,
    by_slot: BTreeMap<Slot, Arrival>,
    /// The chunks that no job has been given.
    unwritten: BTreeMap<Slot, Vec<Bytes>>,
    unwritten_bytes: usize,
    /// The bytes of each, and its outcome once it has one. Outcomes are taken in this order.
    jobs: VecDeque<(usize, Option<WritingDone>)>,
    jobs_taken: u64,
    next_job_at: Moment,
    /// What jobs have written for the next commit, and for the one under way.
    written: Amounts,
    saving: Amounts,
    /// By when to commit that, if nothing asks for it sooner.
    adopt_by: Moment,
    /// Some snapshot that has ended waits only for a commit.
    has_settled: bool,
    next_commit_at: Moment,
    /// Whole, and durable when the commit under way is.
    whole: Vec<Staged>,
    horizon: Saved,
}

#[derive(Clone, Copy, Default)]
struct Amounts {
    memory_bytes: usize,
    disk_bytes: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Saved {
    No,
    ByThisCommit,
    Yes,
}

struct Arrival {
    header: SnapshotHeader,
    shard: Shard,
    stage: Stage,
    /// How many jobs have been given some of it, and how many of those have been taken.
    pieces: u32,
    pieces_taken: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Arriving,
    Whole,
    /// It stays until a commit has all that was written of it, or that would outlast the drop of its slot.
    Abandoned,
}

/// A job. Its pieces are adjacent in the engine, so that its segments overlap no other job's.
pub struct Writing {
    number: u64,
    pieces: Vec<Piece>,
}

pub struct WritingDone {
    number: u64,
    /// `None` if it was refused, or the disk is full.
    pieces: Vec<(Slot, Option<WrittenPiece>)>,
    memory_bytes: usize,
    pub refused: u64,
}

impl Writing {
    pub fn run(self, engine: &dyn Engine) -> Result<WritingDone, EngineError> {
        let (outcomes, memory_bytes) = match write_pieces(&self.pieces, engine) {
            Err(EngineError::Withdrawn) => Default::default(),
            written => written?,
        };
        let refused = outcomes.iter().filter(|it| it.is_err()).count() as u64;
        let mut outcomes = outcomes.into_iter();
        let pieces = self.pieces.iter().map(|it| (it.slot, outcomes.next().and_then(Result::ok)));
        Ok(WritingDone { number: self.number, pieces: pieces.collect(), memory_bytes, refused })
    }
}

impl Arrivals {
    pub fn new(config: &Config) -> Arrivals {
        let (memory_bytes, disk_bytes) = (config.checkpoint_bytes / 2, 4 * config.checkpoint_bytes);
        Arrivals {
            job_bytes: (CHUNKS_PER_JOB * config.chunk_bytes()).min(memory_bytes / 2),
            limits: Amounts { memory_bytes, disk_bytes },
            by_slot: BTreeMap::new(),
            unwritten: BTreeMap::new(),
            unwritten_bytes: 0,
            jobs: VecDeque::new(),
            jobs_taken: 0,
            next_job_at: Moment(0),
            written: Amounts::default(),
            saving: Amounts::default(),
            adopt_by: Moment::NEVER,
            has_settled: false,
            next_commit_at: Moment(0),
            whole: Vec::new(),
            horizon: Saved::Yes,
        }
    }

    pub fn begin(&mut self, header: SnapshotHeader, slot: Slot) {
        let (shard, stage) = (Shard::new(slot), Stage::Arriving);
        self.by_slot.insert(slot, Arrival { header, shard, stage, pieces: 0, pieces_taken: 0 });
    }

    fn arriving(&mut self, slot: Slot) -> Option<&mut Arrival> {
        self.by_slot.get_mut(&slot).filter(|it| it.stage == Stage::Arriving)
    }

    pub fn on_chunk(&mut self, slot: Slot, chunk: Bytes) -> Result<(), Malformed> {
        let Some(arrival) = self.arriving(slot) else { return Ok(()) };
        arrival.shard.receive(&chunk).inspect_err(|_| self.abandon(slot))?;
        self.unwritten_bytes += chunk.len();
        self.unwritten.entry(slot).or_default().push(chunk);
        Ok(())
    }

    pub fn on_end(&mut self, slot: Slot) {
        if let Some(arrival) = self.arriving(slot) {
            arrival.stage = Stage::Whole;
            self.has_settled |= self.is_settled(slot);
        }
    }

    pub fn abandon(&mut self, slot: Slot) {
        if let Some(arrival) = self.by_slot.get_mut(&slot) {
            arrival.stage = Stage::Abandoned;
            self.unwritten_bytes -= self.unwritten.remove(&slot).map_or(0, |it| bytes_of(&it));
            self.has_settled |= self.is_settled(slot);
        }
    }

    /// Whether no more of it will be written.
    fn is_settled(&self, slot: Slot) -> bool {
        let Arrival { stage, pieces, pieces_taken, .. } = self.by_slot[&slot];
        stage != Stage::Arriving && pieces == pieces_taken && !self.unwritten.contains_key(&slot)
    }

    /// No job begins until a commit has saved the node's horizon, or a crash would leave removed bytes in
    /// the files of a node that says that it has purged them.
    pub fn on_horizon_lowered(&mut self) {
        self.horizon = Saved::No;
    }

    fn may_write(&self) -> bool {
        !self.unwritten.is_empty()
            && self.horizon == Saved::Yes
            && self.jobs.iter().filter(|(_, done)| done.is_none()).count() < MOST_JOBS
    }

    /// Call until it returns `None`.
    pub fn next_job(&mut self, now: Moment) -> Option<Writing> {
        self.may_write().then_some(())?;
        // Many senders can fill the memory before any has sent enough for a job.
        let is_crowded = 4 * self.unwritten_bytes >= self.limits.memory_bytes;
        let (is_due, mut slots, mut bytes) = (self.next_job_at <= now, Vec::new(), 0);
        let mut waiting = self.unwritten.iter().peekable();
        loop {
            let Some((&slot, chunks)) = waiting.next() else {
                if is_due {
                    self.next_job_at = now + JOB_INTERVAL;
                }
                return None;
            };
            slots.push(slot);
            bytes += bytes_of(chunks);
            let is_whole = self.by_slot[&slot].stage == Stage::Whole;
            let follows = |next: &Slot| next.0 == slot.0 + 1 && self.by_slot[next].pieces == 0;
            if bytes >= self.job_bytes {
                break;
            } else if is_whole && waiting.peek().is_some_and(|(next, _)| follows(next)) {
                continue;
            } else if is_crowded || is_due && (is_whole || slots.len() > 1) {
                break;
            }
            slots.clear();
            bytes = 0;
        }
        let piece = |slot| {
            self.by_slot.entry(slot).and_modify(|it| it.pieces += 1);
            Piece { slot, chunks: self.unwritten.remove(&slot).expect("it was just seen") }
        };
        let pieces = slots.into_iter().map(piece).collect();
        self.unwritten_bytes -= bytes;
        if self.unwritten.is_empty() {
            self.next_job_at = now + JOB_INTERVAL;
        }
        let number = self.jobs_taken + self.jobs.len() as u64;
        self.jobs.push_back((bytes, None));
        Some(Writing { number, pieces })
    }

    pub fn on_job_done(&mut self, done: WritingDone, now: Moment) {
        let place = (done.number - self.jobs_taken) as usize;
        self.jobs[place].1 = Some(done);
        while let Some((bytes, Some(done))) = self.jobs.pop_front_if(|it| it.1.is_some()) {
            self.jobs_taken += 1;
            self.written.memory_bytes += done.memory_bytes;
            self.written.disk_bytes += bytes;
            self.adopt_by = self.adopt_by.min(now + LONGEST_UNADOPTED);
            done.pieces.into_iter().for_each(|(slot, written)| self.take(slot, written));
        }
    }

    fn take(&mut self, slot: Slot, written: Option<WrittenPiece>) {
        let arrival = self.by_slot.get_mut(&slot).expect("it stays while a job has some of it");
        arrival.pieces_taken += 1;
        match written.filter(|_| arrival.stage != Stage::Abandoned) {
            Some(written) => arrival.shard.take_written(written),
            None => self.abandon(slot),
        }
        self.has_settled |= self.is_settled(slot);
    }

    pub fn wake_at(&self) -> Moment {
        if self.may_write() { self.next_job_at } else { Moment::NEVER }
    }

    fn chunk_bytes(&self) -> usize {
        self.unwritten_bytes + self.jobs.iter().map(|(bytes, _)| bytes).sum::<usize>()
    }

    /// What has been received, and is not yet counted among the engine's data.
    pub fn unsaved_bytes(&self) -> usize {
        self.chunk_bytes() + self.written.disk_bytes + self.saving.disk_bytes
    }

    pub fn has_room(&self) -> bool {
        let memory_bytes =
            self.chunk_bytes() + self.written.memory_bytes + self.saving.memory_bytes;
        memory_bytes < self.limits.memory_bytes && self.unsaved_bytes() < self.limits.disk_bytes
    }

    /// Whether much has piled up, or some has long waited for a commit.
    pub fn is_held_up(&self, now: Moment) -> bool {
        2 * self.unsaved_bytes() >= self.limits.memory_bytes
            || self.adopt_by <= now - LONGEST_UNADOPTED
    }

    /// At half of either limit it is. The other half is for what arrives meanwhile.
    pub fn is_commit_due(&self, now: Moment) -> bool {
        self.horizon == Saved::No
            || self.has_settled && self.next_commit_at <= now
            || self.adopt_by <= now
            || 2 * self.written.memory_bytes >= self.limits.memory_bytes
            || 2 * self.written.disk_bytes >= self.limits.disk_bytes
    }

    /// Hands a commit all that has been written. Any later commit may drop the slots that go to `abandoned`.
    pub fn freeze(&mut self, abandoned: &mut Vec<Slot>) -> Vec<Frozen> {
        let frozen = self.by_slot.values_mut().filter_map(|it| it.shard.freeze()).collect();
        for slot in Vec::from_iter(self.by_slot.keys().copied().filter(|&it| self.is_settled(it))) {
            match self.by_slot.remove(&slot).expect("it was just seen") {
                Arrival { stage: Stage::Whole, header, shard, .. } => {
                    self.whole.push((header, shard))
                }
                _ => abandoned.push(slot),
            }
        }
        self.saving = std::mem::take(&mut self.written);
        (self.adopt_by, self.has_settled) = (Moment::NEVER, false);
        if self.horizon == Saved::No {
            self.horizon = Saved::ByThisCommit;
        }
        frozen
    }

    /// Returns the snapshots that the commit has made wholly durable.
    pub fn on_committed(&mut self, now: Moment) -> Vec<Staged> {
        self.by_slot.values_mut().for_each(|it| it.shard.checkpointed());
        self.whole.iter_mut().for_each(|(_, shard)| shard.checkpointed());
        self.saving = Amounts::default();
        if self.horizon == Saved::ByThisCommit {
            self.horizon = Saved::Yes;
        }
        if !self.whole.is_empty() {
            self.next_commit_at = now + COMMIT_INTERVAL;
        }
        std::mem::take(&mut self.whole)
    }

    pub fn header(&self, slot: Slot) -> Option<&SnapshotHeader> {
        self.by_slot.get(&slot).map(|it| &it.header)
    }

    /// Of all that may yet add to the files.
    pub fn headers(&self) -> impl Iterator<Item = &SnapshotHeader> {
        self.by_slot.values().map(|it| &it.header).chain(self.whole.iter().map(|it| &it.0))
    }
}

fn bytes_of(chunks: &[Bytes]) -> usize {
    chunks.iter().map(Bytes::len).sum()
}

#[cfg(test)]
mod tests;
