//! One scheduler for all of a node's background I/O.
//!
//! Clients wait for the WAL's syncs, and for nothing else that the node writes. So all other work
//! goes in small steps, spread evenly over time, and slows down when those syncs do. The `policy`
//! decides; this file adds the clock and the waiting.

mod policy;
mod spare_cpu;
mod timetable;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use self::policy::Policy;
pub use self::spare_cpu::SpareCpu;

/// Background work reads and writes about this much at a time. A sync of the WAL is up to three
/// requests to the disk, and each may queue behind one step of every background thread.
pub const STEP_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IoClass {
    Checkpoint,
    /// Reading a shard, to send it or to scrub it.
    Snapshot,
    Compaction,
    /// Giving space back to a file system, which may discard it on the spot.
    Deletion,
}

/// It holds nobody up until it is told of a sync.
#[derive(Debug)]
pub struct IoScheduler {
    began: Instant,
    policy: Mutex<Policy>,
    logged_bytes: AtomicU64,
    is_urgent: [AtomicBool; 4],
    /// Of each timetable.
    due_at_micros: [AtomicU64; 4],
}

impl Default for IoScheduler {
    fn default() -> IoScheduler {
        IoScheduler {
            began: Instant::now(),
            policy: Mutex::default(),
            logged_bytes: 0.into(),
            is_urgent: Default::default(),
            due_at_micros: Default::default(),
        }
    }
}

impl IoScheduler {
    /// Waits for the turn of one step. Hold no lock meanwhile that a request could need.
    pub fn admit(&self, class: IoClass, bytes: usize) {
        let wait = self.policy.lock().admit(self.began.elapsed(), class, bytes);
        thread::sleep(wait);
    }

    /// Call it after each tenth of a millisecond or so of work on `bytes`, and with no lock held that
    /// a request could need. It lets other threads have the core, unless the work is behind.
    pub fn give_way(&self, class: IoClass, bytes: usize) {
        let mut policy = self.policy.lock();
        let is_ahead = policy.is_ahead(self.began.elapsed(), class, bytes);
        self.due_at_micros[class as usize].store(policy.due_at(class).as_micros() as u64, Relaxed);
        let rest = policy.rest(self.began.elapsed(), class);
        drop(policy);
        if !rest.is_zero() {
            thread::sleep(rest);
        } else if is_ahead {
            thread::yield_now();
        }
    }

    /// The WAL has written and synced `bytes`.
    pub fn on_sync(&self, bytes: usize, latency: Duration) {
        self.logged_bytes.fetch_add(bytes as u64, Relaxed);
        self.policy.lock().on_sync(self.began.elapsed(), bytes, latency);
    }

    /// From 0, for work that is keeping up, to 1, for work that must go as fast as it can.
    pub fn set_urgency(&self, class: IoClass, urgency: f64) {
        self.is_urgent[class as usize].store(urgency > 0.0, Relaxed);
        self.policy.lock().set_urgency(class, urgency);
    }

    /// Whether the class is at all urgent, or too late to [give way](Self::give_way). It takes no lock.
    pub fn is_behind(&self, class: IoClass) -> bool {
        let due_at = Duration::from_micros(self.due_at_micros[class as usize].load(Relaxed));
        self.is_urgent[class as usize].load(Relaxed) || due_at < self.began.elapsed()
    }

    /// All that the WAL has synced.
    pub fn logged_bytes(&self) -> u64 {
        self.logged_bytes.load(Relaxed)
    }

    /// What the disk is believed to have to spare.
    pub fn budget_bytes_per_s(&self) -> u64 {
        self.policy.lock().budget_bytes_per_s() as u64
    }
}

/// Leaves the calling thread a tenth of a contested core, so that it still gets on, and lets go of
/// its locks. It is only a hint, so failure does not matter.
pub fn lower_priority() {
    // Elsewhere, a priority belongs to the whole process.
    #[cfg(target_os = "linux")]
    let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), 10);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_that_has_stopped_is_behind_before_there_is_any_pressure() {
        let mut scheduler = IoScheduler::default();
        // The clock stands still until then.
        scheduler.began += Duration::from_secs(3600);
        scheduler.give_way(IoClass::Checkpoint, 1 << 20);
        assert!(!scheduler.is_behind(IoClass::Checkpoint));
        scheduler.began -= Duration::from_secs(3601);
        assert!(scheduler.is_behind(IoClass::Checkpoint));
    }
}
