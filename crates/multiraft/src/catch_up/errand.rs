//! The disk reads behind catch-up.
//!
//! The shared log has no index of entries. A returning node lacks some of every group's, so one
//! sequential scan that keeps what is wanted serves them all.

use std::sync::Arc;

use flotilla_shard::EngineError;
use flotilla_types::{BatchNo, ShardId};
use flotilla_wal::{ReadError, Reader};

use super::snapshots::{Reading, ReadingDone};
use crate::format::record::{Record, for_each_record};
use crate::format::run::Run;
use crate::numbers::LogIndex;
use crate::{JobError, Map};

/// A scan that finds little still returns after reading this much, so that others get a turn.
const MAX_SCAN_BYTES: usize = 16 << 20;

pub enum Errand {
    /// Finds each wanted shard's entries, from the given index on. It yields about one chunk.
    Scan {
        from: BatchNo,
        wanted: Arc<Map<ShardId, LogIndex>>,
    },
    Snapshots(Reading),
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
    Snapshots(ReadingDone),
}

impl ErrandDone {
    pub fn take_failure(&mut self) -> Option<(ShardId, EngineError)> {
        if let ErrandDone::Snapshots(done) = self { done.failure.take() } else { None }
    }
}

impl Errand {
    pub fn run(self, log: &Reader, chunk_bytes: usize) -> Result<ErrandDone, JobError> {
        match self {
            Errand::Scan { from, wanted } => scan(log, from, &wanted, chunk_bytes),
            Errand::Snapshots(reading) => Ok(ErrandDone::Snapshots(reading.run(chunk_bytes))),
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
