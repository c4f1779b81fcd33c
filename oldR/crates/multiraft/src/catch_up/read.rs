//! The disk reads behind catch-up, which run off the host's thread.

use flotilla_shard::EngineError;
use flotilla_types::ShardId;
use flotilla_wal::Reader;

use super::scan::{ScanStep, ScanStepDone};
use super::snapshots::{Reading, ReadingDone};
use crate::JobError;

pub enum CatchUpRead {
    Log(ScanStep),
    Snapshots(Reading),
}

pub enum CatchUpReadDone {
    Log(ScanStepDone),
    Snapshots(ReadingDone),
}

impl CatchUpRead {
    pub fn run(self, log: &Reader, chunk_bytes: usize) -> Result<CatchUpReadDone, JobError> {
        Ok(match self {
            CatchUpRead::Log(step) => CatchUpReadDone::Log(step.run(log, chunk_bytes)?),
            CatchUpRead::Snapshots(reading) => CatchUpReadDone::Snapshots(reading.run(chunk_bytes)),
        })
    }
}

impl CatchUpReadDone {
    pub fn take_failure(&mut self) -> Option<(ShardId, EngineError)> {
        if let CatchUpReadDone::Snapshots(done) = self { done.failure.take() } else { None }
    }
}
