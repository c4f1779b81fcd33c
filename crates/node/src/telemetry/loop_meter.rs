//! How much of its time a loop spends in turns. Unlike processor time, that counts what a busy machine takes away.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use flotilla_multiraft::WorkerCount;
use flotilla_types::Moment;

/// One for each worker, and one for the sockets.
pub const MOST_LOOPS: usize = WorkerCount::MAX + 1;

#[derive(Default)]
#[repr(align(128))] // Keeps meters off each other's cache lines.
pub struct LoopMeter {
    in_turns_nanos: AtomicU64,
    /// Zero between turns.
    turn_began: AtomicU64,
}

impl LoopMeter {
    pub fn begin_turn(&self, now: Moment) {
        self.turn_began.store(now.0, Relaxed);
    }

    pub fn end_turn(&self, took: Duration) {
        self.turn_began.store(0, Relaxed);
        self.in_turns_nanos.fetch_add(took.as_nanos() as u64, Relaxed);
    }

    /// Of the turns that have ended.
    pub fn in_turns(&self) -> Duration {
        Duration::from_nanos(self.in_turns_nanos.load(Relaxed))
    }

    /// How long the turn under way has taken so far.
    pub fn in_this_turn(&self, now: Moment) -> Duration {
        match self.turn_began.load(Relaxed) {
            0 => Duration::ZERO,
            began => now - Moment(began),
        }
    }
}
