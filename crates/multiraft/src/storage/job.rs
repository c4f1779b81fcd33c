//! Work that touches the disk, and so must happen off the loops.

use std::sync::Arc;

use flotilla_shard::{
    ChangeList, Checkpoint, Damage, Engine, EngineError, Fetch, Fetched, RowCache, Slot, SlotRange,
    SnapshotReader, TailSegment, View,
};
use flotilla_types::codec::Malformed;
use flotilla_types::{BatchNo, ShardId};
use flotilla_wal::{ReadError, Reader};

use crate::StopReason;
use crate::catch_up::{Convoy, ConvoyDone, Reading, ReadingDone, Recipient, Writing, WritingDone};
use crate::format::batch::for_each_record;
use crate::format::log_only::decode_segment;
use crate::format::record::Record;
use crate::format::run::{Run, RunBuilder};
use crate::raft_types::entries::EntryId;
use crate::raft_types::membership::ReplicaId;
use crate::raft_types::numbers::LogIndex;
use crate::replica::Digested;

/// One search of the WAL for a borrower reads about this much.
const SEARCH_BYTES: usize = 4 << 20;

/// At most one checkpoint, three writes of snapshots, four reads for each peer, and four jobs for each
/// replica are out at once.
pub struct Job(Work);

/// To hand back as [`Input::Done`](crate::Input::Done).
pub struct Done {
    pub(crate) finished: Finished,
    pub failure: Option<ReadFailure>,
}

/// The replica that waits for a fetch.
pub struct FetchFor(ShardId, Slot);

/// What a stretch of the WAL holds of one shard's entries past `after`. Some may have been replaced.
pub struct Logged {
    pub after: LogIndex,
    /// Each with the index of its first entry, in the order of the WAL.
    pub runs: Vec<(LogIndex, Run)>,
    /// The batch that follows the stretch, unless the WAL ends there.
    pub next: Option<BatchNo>,
    /// That batch met an I/O error, which may pass.
    pub is_blocked: bool,
}

/// Stored state that could not be read. The node carries on.
#[derive(Debug)]
pub struct ReadFailure {
    /// `None` if the engine came across it by itself.
    pub shard: Option<ShardId>,
    pub reason: StopReason,
    pub error: EngineError,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobKind {
    /// Short, and a shard is waiting for it.
    Fetch,
    Checkpoint,
    CatchUp,
    /// Writes snapshots that are arriving.
    Arrival,
    /// It can wait, and must not keep a catch-up waiting.
    Scrub,
}

/// The node cannot carry on after any of these.
#[derive(Debug, thiserror::Error)]
pub enum JobError {
    #[error(transparent)]
    Engine(#[from] EngineError),
    #[error(transparent)]
    Log(#[from] ReadError),
    #[error("a batch of the shared log passed its checksum but holds {0}")]
    Malformed(#[from] Malformed),
}

enum Work {
    Fetch(FetchFor, Fetch),
    /// For the scrub at the given index.
    Digest(ShardId, LogIndex, Box<SnapshotReader>),
    /// Only to find out whether the state in this slot can be read.
    Reread(ShardId, Slot, Box<SnapshotReader>),
    /// The stored entries of a log-only replica that follow `after`.
    Tail {
        shard: ShardId,
        to: ReplicaId,
        replica: SlotRange,
        after: LogIndex,
        /// It reads further segments until it has this much. With 0 it reads one.
        wanted_bytes: usize,
        view: Arc<dyn View>,
        kind: JobKind,
    },
    /// The entries that follow `after`, from batch `from` of the WAL on.
    Logged {
        shard: ShardId,
        to: ReplicaId,
        after: LogIndex,
        from: BatchNo,
        chunk_bytes: usize,
    },
    /// In parts, since joining them would take a loop milliseconds.
    Checkpoint(Vec<Checkpoint>, RowCache),
    Arrival(Writing),
    Scan(Convoy),
    Snapshots {
        recipient: Recipient,
        reading: Reading,
        chunk_bytes: usize,
    },
}

pub(crate) enum Finished {
    Fetch(ShardId, Slot, Fetched),
    Digest(ShardId, LogIndex, Digested),
    Reread(ShardId, Slot, Option<Digested>),
    Tail(ShardId, ReplicaId, Option<(EntryId, Run)>),
    Logged(ShardId, ReplicaId, Logged),
    /// With all the damage that the engine knows of, and what it has just found to have passed.
    Checkpoint {
        view: Arc<dyn View>,
        damage: Vec<Damage>,
        mended: Vec<Damage>,
        list: Option<Arc<ChangeList>>,
    },
    Scan(ConvoyDone),
    Snapshots(Recipient, ReadingDone),
    Arrival(WritingDone),
    FailedFetch(ShardId, Slot),
    FailedTail(ShardId, ReplicaId),
    FailedEarlierLog(ShardId),
    /// Only its replica was waiting for it, and that is now stopped.
    Failed,
}

impl Job {
    pub(crate) fn fetch(shard: ShardId, slot: Slot, fetch: Fetch) -> Job {
        Job(Work::Fetch(FetchFor(shard, slot), fetch))
    }

    pub(crate) fn digest(shard: ShardId, index: LogIndex, reader: Box<SnapshotReader>) -> Job {
        Job(Work::Digest(shard, index, reader))
    }

    pub(crate) fn reread(shard: ShardId, slot: Slot, reader: Box<SnapshotReader>) -> Job {
        Job(Work::Reread(shard, slot, reader))
    }

    pub(crate) fn tail(
        shard: ShardId,
        to: ReplicaId,
        replica: SlotRange,
        after: LogIndex,
        wanted_bytes: usize,
        view: Arc<dyn View>,
    ) -> Job {
        Job(Work::Tail { shard, to, replica, after, wanted_bytes, view, kind: JobKind::CatchUp })
    }

    /// A node that starts may ask for thousands at once, and no catch-up must queue behind those.
    pub(crate) fn earlier_log(
        shard: ShardId,
        to: ReplicaId,
        replica: SlotRange,
        after: LogIndex,
        view: Arc<dyn View>,
    ) -> Job {
        Job(Work::Tail { shard, to, replica, after, wanted_bytes: 0, view, kind: JobKind::Scrub })
    }

    pub(crate) fn logged(
        shard: ShardId,
        to: ReplicaId,
        after: LogIndex,
        from: BatchNo,
        chunk_bytes: usize,
    ) -> Job {
        Job(Work::Logged { shard, to, after, from, chunk_bytes })
    }

    pub(crate) fn checkpoint(parts: Vec<Checkpoint>, rows: RowCache) -> Job {
        Job(Work::Checkpoint(parts, rows))
    }

    pub(crate) fn arrival(writing: Writing) -> Job {
        Job(Work::Arrival(writing))
    }

    pub(crate) fn scan(convoy: Convoy) -> Job {
        Job(Work::Scan(convoy))
    }

    pub(crate) fn snapshots(recipient: Recipient, reading: Reading, chunk_bytes: usize) -> Job {
        Job(Work::Snapshots { recipient, reading, chunk_bytes })
    }

    pub fn kind(&self) -> JobKind {
        match self.0 {
            Work::Fetch(..) => JobKind::Fetch,
            Work::Checkpoint(..) => JobKind::Checkpoint,
            Work::Scan(_) | Work::Snapshots { .. } | Work::Logged { .. } => JobKind::CatchUp,
            Work::Arrival(_) => JobKind::Arrival,
            Work::Tail { kind, .. } => kind,
            Work::Digest(..) | Work::Reread(..) => JobKind::Scrub,
        }
    }

    /// About how much of a snapshot it reads, for the I/O scheduler.
    pub fn snapshot_bytes(&self) -> Option<usize> {
        match &self.0 {
            Work::Snapshots { reading, .. } => Some(reading.max_bytes),
            Work::Digest(..) | Work::Reread(..) => Some(Digested::STEP_BYTES),
            _ => None,
        }
    }

    /// For a caller that runs many fetches together.
    pub fn into_fetch(self) -> Option<(FetchFor, Fetch)> {
        let Work::Fetch(replica, fetch) = self.0 else { return None };
        Some((replica, fetch))
    }

    /// A shard's state that cannot be read is no error: that fails only its replica.
    pub fn run(self, engine: &dyn Engine, log: &Reader) -> Result<Done, JobError> {
        let (finished, failure) = match self.0 {
            Work::Fetch(replica, fetch) => return replica.done(fetch.run()),
            Work::Digest(shard, index, reader) => match Digested::read(reader) {
                Ok(step) => (Finished::Digest(shard, index, step), None),
                Err(error) => (Finished::Failed, Some((Some(shard), error))),
            },
            Work::Reread(shard, slot, reader) => match Digested::read(reader) {
                Ok(step) => (Finished::Reread(shard, slot, Some(step)), None),
                Err(error) => (Finished::Reread(shard, slot, None), Some((Some(shard), error))),
            },
            Work::Tail { shard, to, replica, after, wanted_bytes, view, kind } => {
                match read_tail(replica, after, wanted_bytes, &*view) {
                    Ok(found) => (Finished::Tail(shard, to, found), None),
                    Err(error) if kind == JobKind::Scrub => {
                        (Finished::FailedEarlierLog(shard), Some((Some(shard), error)))
                    }
                    Err(error) => (Finished::FailedTail(shard, to), Some((Some(shard), error))),
                }
            }
            Work::Logged { shard, to, after, from, chunk_bytes } => {
                let found = read_logged(shard, after, from, chunk_bytes, log)?;
                (Finished::Logged(shard, to, found), None)
            }
            Work::Checkpoint(parts, rows) => {
                let checkpoint = Checkpoint::join(parts);
                let list = checkpoint.list.clone();
                let view = rows.commit(engine, checkpoint)?;
                let (mended, mut damage) = (engine.take_mended(), engine.damage());
                damage.retain(|it| it.matters(&*view));
                let first = damage.first().map(|it| (None, it.error()));
                (Finished::Checkpoint { view, damage, mended, list: list.get().cloned() }, first)
            }
            Work::Arrival(writing) => (Finished::Arrival(writing.run(engine)?), None),
            Work::Scan(convoy) => (Finished::Scan(convoy.run(log)?), None),
            Work::Snapshots { recipient, reading, chunk_bytes } => {
                let mut done = reading.run(chunk_bytes);
                let failure = done.failure.take().map(|(shard, error)| (Some(shard), error));
                (Finished::Snapshots(recipient, done), failure)
            }
        };
        let failure = failure.map(|(shard, error)| ReadFailure::new(shard, error)).transpose()?;
        Ok(Done { finished, failure })
    }
}

pub(super) fn read_tail(
    replica: SlotRange,
    after: LogIndex,
    wanted_bytes: usize,
    view: &dyn View,
) -> Result<Option<(EntryId, Run)>, EngineError> {
    let mut joined: Option<(EntryId, RunBuilder)> = None;
    if wanted_bytes > 0 {
        // An error counts only once the next segment cannot be found by itself either.
        _ = TailSegment::scan(replica, after.next().0, view, |segment| {
            let last = after + joined.as_ref().map_or(0, |(_, run)| run.len() as u64);
            let follows = segment.first_index == last.next().0;
            let found = if follows { decode_segment(&segment, last)? } else { None };
            let Some((previous, entries)) = found else { return Ok(false) };
            match &mut joined {
                Some((_, run)) => run.extend(entries.as_slice()),
                None => joined = Some((previous, entries.as_slice().into())),
            }
            Ok(joined.as_ref().is_some_and(|(_, run)| run.byte_len() < wanted_bytes))
        });
    }
    if let Some((previous, run)) = joined {
        return Ok(Some((previous, run.finish())));
    }
    let segment = TailSegment::find(replica, after.next().0, view)?;
    Ok(segment.map(|it| decode_segment(&it, after)).transpose()?.flatten())
}

fn read_logged(
    shard: ShardId,
    after: LogIndex,
    mut from: BatchNo,
    chunk_bytes: usize,
    log: &Reader,
) -> Result<Logged, Malformed> {
    let (mut runs, mut found_bytes, mut read_bytes) = (Vec::new(), 0, 0);
    while found_bytes < chunk_bytes && read_bytes < SEARCH_BYTES {
        // The node may hold other shards' last copies, so it must not stop for any of these errors.
        let batches = match log.read_any(from, chunk_bytes).or_else(|_| log.read_any(from, 1)) {
            Ok(batches) if !batches.is_empty() => batches,
            Ok(_) => return Ok(Logged { after, runs, next: None, is_blocked: false }),
            Err(ReadError::Gone { oldest }) => {
                from = oldest;
                continue;
            }
            // It may have held nothing of this shard.
            Err(ReadError::Damaged(_)) => {
                (from, read_bytes) = (from.next(), read_bytes + chunk_bytes);
                continue;
            }
            Err(ReadError::Io(_)) => {
                return Ok(Logged { after, runs, next: Some(from), is_blocked: true });
            }
        };
        for (number, batch) in batches {
            for_each_record(&batch, |owner, _, record| {
                if let Record::Entries { first, entries, .. } = record
                    && owner == shard
                    && after.next() < first + entries.len() as u64
                {
                    found_bytes += entries.byte_len();
                    runs.push((first, entries.share(&batch)));
                }
            })?;
            (from, read_bytes) = (number.next(), read_bytes + batch.len());
        }
    }
    Ok(Logged { after, runs, next: Some(from), is_blocked: false })
}

impl FetchFor {
    /// What [`Job::run`] would have made of the fetch's outcome.
    pub fn done(self, outcome: Result<Fetched, EngineError>) -> Result<Done, JobError> {
        let FetchFor(shard, slot) = self;
        Ok(match outcome {
            Ok(fetched) => Done { finished: Finished::Fetch(shard, slot, fetched), failure: None },
            Err(error) => {
                let failure = Some(ReadFailure::new(Some(shard), error)?);
                Done { finished: Finished::FailedFetch(shard, slot), failure }
            }
        })
    }
}

impl ReadFailure {
    /// Gives `error` back if it says nothing about the data, and so must stop the node instead.
    pub fn new(shard: Option<ShardId>, error: EngineError) -> Result<ReadFailure, EngineError> {
        let reason = match &error {
            EngineError::Damaged(_) => StopReason::Damaged,
            EngineError::Unreadable(damage) if !damage.touches_host() => StopReason::Damaged,
            EngineError::Malformed(_) => StopReason::Malformed,
            EngineError::Unreadable(_)
            | EngineError::Io(_)
            | EngineError::WouldBlock
            | EngineError::Withdrawn
            | EngineError::ForeignCursor => {
                return Err(error);
            }
        };
        Ok(ReadFailure { shard, reason, error })
    }
}
