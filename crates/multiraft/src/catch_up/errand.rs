//! The disk reads behind catch-up, each yielding about one chunk.
//!
//! The shared log has no index of entries. A returning node lacks some of every group's, so one
//! sequential scan that keeps what is wanted serves them all.

use std::collections::VecDeque;
use std::sync::Arc;

use flotilla_shard::{EngineError, SnapshotReader};
use flotilla_types::{BatchNo, ShardId};
use flotilla_wal::{ReadError, Reader};

use crate::format::frame::{SNAPSHOT_BEGIN, SNAPSHOT_CHUNK, SNAPSHOT_END, SnapshotHeader};
use crate::format::put_section;
use crate::format::record::{Record, for_each_record};
use crate::format::run::Run;
use crate::numbers::LogIndex;
use crate::{JobError, Map};

/// A scan that finds little still returns after reading this much, so that others get a turn.
const MAX_SCAN_BYTES: usize = 16 << 20;

pub enum Errand {
    /// Finds each wanted shard's entries, from the given index on.
    Scan {
        from: BatchNo,
        wanted: Arc<Map<ShardId, LogIndex>>,
    },
    Snapshots(VecDeque<Outgoing>),
}

pub enum ErrandDone {
    Scanned {
        /// In the order of the WAL, each with its first index.
        found: Vec<(ShardId, LogIndex, Run)>,
        next: BatchNo,
        at_head: bool,
    },
    LogGone {
        oldest: BatchNo,
    },
    /// Sections for the bulk channel, which end the `finished` snapshots.
    Snapshots {
        sections: Vec<u8>,
        finished: Vec<ShardId>,
        rest: VecDeque<Outgoing>,
        /// A snapshot that could not be read. The receiver drops what it has been sent of it.
        failure: Option<(ShardId, EngineError)>,
    },
}

impl ErrandDone {
    pub fn take_failure(&mut self) -> Option<(ShardId, EngineError)> {
        if let ErrandDone::Snapshots { failure, .. } = self { failure.take() } else { None }
    }
}

/// A snapshot on its way out.
pub struct Outgoing {
    pub header: SnapshotHeader,
    pub reader: SnapshotReader,
    pub begun: bool,
    /// An estimate.
    pub bytes_left: u64,
}

impl Errand {
    pub fn run(self, log: &Reader, chunk_bytes: usize) -> Result<ErrandDone, JobError> {
        match self {
            Errand::Scan { from, wanted } => scan(log, from, &wanted, chunk_bytes),
            Errand::Snapshots(queue) => Ok(read_snapshots(queue, chunk_bytes)),
        }
    }
}

fn scan(
    log: &Reader,
    from: BatchNo,
    wanted: &Map<ShardId, LogIndex>,
    chunk_bytes: usize,
) -> Result<ErrandDone, JobError> {
    let mut found = Vec::new();
    let (mut next, mut found_bytes, mut scanned_bytes, mut at_head) = (from, 0, 0, false);
    while found_bytes < chunk_bytes && scanned_bytes < MAX_SCAN_BYTES && !at_head {
        let batches = match log.read(next, chunk_bytes) {
            Err(ReadError::Gone { oldest }) => return Ok(ErrandDone::LogGone { oldest }),
            other => other?,
        };
        at_head = batches.is_empty();
        for (number, batch) in batches {
            next = number.next();
            scanned_bytes += batch.len();
            for_each_record(&batch, |shard, _, record| {
                if let Record::Entries { first, entries, .. } = record
                    && wanted
                        .get(&shard)
                        .is_some_and(|&lowest| first + entries.len() as u64 > lowest)
                {
                    found_bytes += entries.byte_len();
                    found.push((shard, first, entries.share(&batch)));
                }
            })?;
        }
    }
    Ok(ErrandDone::Scanned { found, next, at_head })
}

fn read_snapshots(mut queue: VecDeque<Outgoing>, chunk_bytes: usize) -> ErrandDone {
    let (mut sections, mut finished, mut failure) = (Vec::new(), Vec::new(), None);
    while let Some(outgoing) = queue.front_mut().filter(|_| sections.len() < chunk_bytes) {
        if !outgoing.begun {
            outgoing.begun = true;
            outgoing.bytes_left = outgoing.reader.estimated_bytes();
            put_section(&mut sections, SNAPSHOT_BEGIN, &outgoing.header.encode());
        }
        match outgoing.reader.next_chunk(chunk_bytes) {
            Ok(Some(chunk)) => {
                outgoing.bytes_left = outgoing.bytes_left.saturating_sub(chunk.len() as u64);
                put_section(&mut sections, SNAPSHOT_CHUNK, &chunk);
            }
            Ok(None) => {
                put_section(&mut sections, SNAPSHOT_END, &[]);
                finished.push(outgoing.header.shard);
                queue.pop_front();
            }
            Err(error) => {
                failure = Some((outgoing.header.shard, error));
                queue.pop_front();
                break;
            }
        }
    }
    ErrandDone::Snapshots { sections, finished, rest: queue, failure }
}
