//! What passes between the planner and callers that must never wait for it.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;

use super::policy;
use crate::Stats;
use crate::heap::Heap;
use crate::storage::Storage;
use crate::store::Context;
use crate::version::Version;

#[derive(Debug, Default)]
pub(crate) struct Signals {
    pub(super) garbage_bytes: AtomicU64,
    pub(super) filter_bytes: AtomicU64,
    /// When a job was last asked for.
    pub(super) now_ms: AtomicU64,
    /// Of the newest version, and worked out by whoever made it.
    totals: Mutex<Totals>,
    /// Oldest first.
    pub(super) purges: Mutex<Vec<Purge>>,
    /// Since the last purge was asked for, a job has kept an entry that it could not judge.
    has_kept_unjudged: Mutex<bool>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Totals {
    stats: Stats,
    /// In segments, and in those and filters.
    data_bytes: u64,
    needed_bytes: u64,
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
    pub fn request_purge(&self, heap: &Heap, within: Duration) {
        // First. What any job of an earlier epoch has kept is judged again.
        *self.has_kept_unjudged.lock() = false;
        let epoch = heap.advance_epoch();
        self.purges.lock().push(Purge { epoch, within, began: None });
    }

    /// It is up to a second behind.
    pub fn now(&self) -> Duration {
        Duration::from_millis(self.now_ms.load(Relaxed))
    }

    pub fn note_unjudged(&self) {
        *self.has_kept_unjudged.lock() = true;
    }

    pub fn has_kept_unjudged(&self) -> bool {
        *self.has_kept_unjudged.lock()
    }

    pub fn is_purging(&self) -> bool {
        !self.purges.lock().is_empty()
    }

    pub fn on_published(&self, context: &Context, version: &Version) {
        let mut totals = Totals::default();
        let Totals { stats, data_bytes, needed_bytes } = &mut totals;
        for partition in &version.partitions {
            *data_bytes += partition.bytes();
            *needed_bytes +=
                partition.bytes() + partition.filter_disk_bytes() + partition.stray_bytes();
            stats.sealed_bytes += partition.sealed_bytes();
            stats.partitions += 1;
            stats.runs += partition.runs.len();
            stats.most_runs = stats.most_runs.max(partition.runs.len());
            if let Some(due) = policy::due(partition, context.family(partition), &context.options) {
                stats.debt = stats.debt.max(policy::debt(&due));
                stats.due_bytes += partition.runs[due.runs].iter().map(|it| it.bytes).sum::<u64>();
            }
        }
        *self.totals.lock() = totals;
    }

    pub(super) fn data_bytes(&self) -> u64 {
        self.totals.lock().data_bytes
    }

    pub(super) fn runs(&self) -> usize {
        self.totals.lock().stats.runs
    }

    pub(super) fn borrowed_of(&self, used_bytes: u64) -> u64 {
        used_bytes.saturating_sub(self.totals.lock().needed_bytes)
    }

    pub fn stats(&self, storage: &Storage) -> Stats {
        let Totals { stats, data_bytes, .. } = *self.totals.lock();
        let (used_bytes, spare_bytes) = storage.heap.bytes();
        let garbage_bytes = self.garbage_bytes.load(Relaxed);
        let garbage = garbage_bytes as f64 / data_bytes.max(1) as f64;
        Stats {
            used_bytes,
            borrowed_bytes: self.borrowed_of(used_bytes),
            spare_bytes,
            garbage_bytes,
            debt: stats.debt.max(policy::garbage_debt(garbage)),
            filter_bytes: self.filter_bytes.load(Relaxed),
            cache_bytes: storage.cached_bytes(),
            ..stats
        }
    }
}
