//! What passes between the planner and callers that must never wait for it.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;

use super::policy;
use crate::Stats;
use crate::store::Context;
use crate::version::Version;

#[derive(Debug, Default)]
pub(crate) struct Signals {
    pub(super) garbage_bytes: AtomicU64,
    pub(super) filter_bytes: AtomicU64,
    /// Oldest first.
    pub(super) purges: Mutex<Vec<Purge>>,
}

/// Everything from before `epoch` must leave the files.
#[derive(Clone, Copy, Debug)]
pub(super) struct Purge {
    pub epoch: u32,
    pub within: Duration,
    /// When the planner first saw it.
    pub began: Option<Duration>,
}

impl Signals {
    pub fn request_purge(&self, epoch: u32, within: Duration) {
        self.purges.lock().push(Purge { epoch, within, began: None });
    }

    pub fn is_purging(&self) -> bool {
        !self.purges.lock().is_empty()
    }

    /// The fields that are the planner's.
    pub fn stats(&self, context: &Context, version: &Version) -> Stats {
        let (garbage_bytes, filter_bytes) =
            (self.garbage_bytes.load(Relaxed), self.filter_bytes.load(Relaxed));
        let (mut bytes, mut due_bytes, mut debt) = (0, 0, 0f32);
        for partition in &version.partitions {
            bytes += partition.bytes();
            if let Some(due) = policy::due(partition, context.family(partition), &context.options) {
                debt = debt.max(policy::debt(&due));
                due_bytes += partition.runs[due.runs].iter().map(|run| run.bytes).sum::<u64>();
            }
        }
        let debt = debt.max(policy::garbage_debt(garbage_bytes as f64 / bytes.max(1) as f64));
        Stats { garbage_bytes, filter_bytes, due_bytes, debt, ..Stats::default() }
    }
}
