//! The snapshots that one peer needs, from the queue to the stream.
//!
//! The receiver takes one snapshot at a time, but a small one costs a few reads that wait for the
//! disk. So small snapshots share a *batch*, in the order in which they lie in the engine, and a few
//! batches are read at once. Only the first batch sends; the others hold what they have read.
//!
//! ```text
//! queued ─► captured, in a batch ─► read, by jobs ─► sent, once its batch is the first
//! ```

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};

use flotilla_shard::{EngineError, Slot, SnapshotReader};
use flotilla_types::ShardId;

use super::stream::Stream;
use crate::format::frame::{SNAPSHOT_BEGIN, SNAPSHOT_CHUNK, SNAPSHOT_END, SnapshotHeader, Urgency};
use crate::format::put_section;

const BATCHES: usize = 3;
const SNAPSHOTS_PER_BATCH: u64 = 256;
/// Any budget buys this many, if they fit in a read.
const LEAST_AFFORDABLE: usize = 8;
/// A job reads up to this many, since the next waits for a turn of the host.
const CHUNKS_PER_READ: usize = 4;
/// A new replica sets off four changes of membership, which cost about as much as sending this much.
const SETUP_BYTES: usize = 32 << 10;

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
}

struct Batch {
    number: u64,
    urgency: Urgency,
    /// `None` while a job has them.
    unread: Option<VecDeque<Outgoing>>,
    held: Read,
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
    unread: VecDeque<Outgoing>,
    pub max_bytes: usize,
    /// For the budget, beyond those.
    pub setup_bytes: usize,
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
    /// The sections of each frame. The receiver installs a frame in one turn, so each is about a chunk.
    frames: Vec<Vec<u8>>,
    /// The snapshots that these end, and their sizes.
    finished: Vec<(ShardId, u64)>,
    /// Those that the engine had no room to keep.
    withdrawn: Vec<ShardId>,
}

/// What [`Snapshots`] asks and tells of the needs behind them. A need belongs to one batch at most.
pub trait Needs {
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

    /// The likely size of the snapshot under way.
    pub fn largest_bytes(&self) -> u64 {
        self.batches.iter().map(|batch| batch.largest_bytes).fold(self.last_bytes, u64::max)
    }

    pub fn next_read(
        &mut self,
        stream: &mut Stream,
        budget_bytes: usize,
        chunk_bytes: usize,
        needs: &mut impl Needs,
    ) -> Option<Reading> {
        self.send_what_is_read(stream, needs);
        let most_bytes = CHUNKS_PER_READ * chunk_bytes;
        let size = |credit: usize| credit.min(budget_bytes).clamp(chunk_bytes, most_bytes);
        let (mut credit, mut setup_bytes) = (stream.credit_bytes(), 0);
        let place = match self.batches.front() {
            _ if credit == 0 || budget_bytes == 0 => return None,
            Some(first) if first.unread.is_some() => 0,
            _ => {
                credit =
                    credit.saturating_sub(self.batches.iter().map(|it| it.reserved_bytes).sum());
                // Each snapshot pins the state that it captured, so a large one waits to be taken.
                let are_small = self.usual_bytes.is_some_and(|bytes| bytes < most_bytes as u64);
                if credit == 0 || self.batches.len() >= if are_small { BATCHES } else { 1 } {
                    return None;
                }
                let batch = self.begin_batch(size(credit), budget_bytes / SETUP_BYTES, needs)?;
                setup_bytes = SETUP_BYTES * batch.unread.as_ref().map_or(0, VecDeque::len);
                self.batches.push_back(batch);
                self.batches.len() - 1
            }
        };
        let batch = &mut self.batches[place];
        batch.reserved_bytes = size(credit);
        let unread = batch.unread.take().expect("it has no job");
        Some(Reading { batch: batch.number, unread, max_bytes: batch.reserved_bytes, setup_bytes })
    }

    /// Aims a little low, so that one job can usually read all of it.
    fn begin_batch(
        &mut self,
        bytes: usize,
        affordable: usize,
        needs: &mut impl Needs,
    ) -> Option<Batch> {
        let count = self.usual_bytes.map_or(1, |usual| bytes as u64 * 7 / 8 / usual.max(1));
        let count = count.min(affordable.max(LEAST_AFFORDABLE) as u64);
        let (number, mut unread) = (self.batches_begun, VecDeque::new());
        let mut most_urgent = None;
        while (unread.len() as u64) < count.clamp(1, SNAPSHOTS_PER_BATCH)
            && let Some((Reverse(urgency), _, shard)) = self.queued.pop_first()
        {
            if let Some((header, reader)) = needs.capture(shard, urgency, number) {
                unread.push_back(Outgoing { header, reader, read_bytes: 0, estimated_bytes: None });
                most_urgent.get_or_insert(urgency);
            }
        }
        self.batches_begun += 1;
        let (urgency, unread) = (most_urgent?, Some(unread));
        Some(Batch {
            number,
            urgency,
            unread,
            held: Read::default(),
            reserved_bytes: 0,
            largest_bytes: 0,
        })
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
        (batch.unread, batch.held) = (Some(unread), read);
        self.send_what_is_read(stream, needs);
        count
    }

    fn send_what_is_read(&mut self, stream: &mut Stream, needs: &mut impl Needs) {
        while let Some(Batch { number, unread: Some(unread), held, reserved_bytes, .. }) =
            self.batches.front_mut()
        {
            held.frames.drain(..).for_each(|sections| stream.push_frame(sections));
            *reserved_bytes = 0;
            for (shard, _) in held.finished.drain(..) {
                if needs.belongs_to(shard, *number) {
                    needs.set_bytes_left(shard, None);
                }
            }
            for shard in held.withdrawn.drain(..) {
                if needs.belongs_to(shard, *number) {
                    needs.give_up(shard);
                }
            }
            unread.retain(|it| needs.belongs_to(it.header.shard, *number));
            while unread.pop_front_if(|it| needs.displace(it.header.shard)).is_some() {}
            if let Some(Outgoing { header, read_bytes, estimated_bytes, .. }) = unread.front() {
                if let Some(estimate) = estimated_bytes {
                    needs.set_bytes_left(header.shard, Some(estimate.saturating_sub(*read_bytes)));
                }
                return;
            }
            self.batches.pop_front();
        }
    }
}

impl Reading {
    pub fn run(self, chunk_bytes: usize) -> ReadingDone {
        let Reading { batch, mut unread, max_bytes, .. } = self;
        let (mut read, mut failure, mut bytes) = (Read::default(), None, 0);
        while let Some(outgoing) = unread.front_mut().filter(|_| bytes < max_bytes) {
            if read.frames.last().is_none_or(|frame| frame.len() >= chunk_bytes / 2) {
                read.frames.push(Vec::new());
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
