//! Puts the WAL's syncs first on a slow disk that commits are waiting for.
//!
//! A drive flushes its whole cache, once at a time, so every other sync holds up the WAL's next by a
//! flush or two. While the disk is slow and needed, other syncs therefore wait for a few of the WAL's
//! and then go together. Each waits for a bounded time, so checkpoints end under any load.

use std::cell::Cell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

use crate::QueueDepth;

const SLOW_SYNC: Duration = Duration::from_millis(100);
/// A write waits for the WAL's sync that is under way, and then for its own.
const LOG_SYNCS_PER_TURN: u32 = 2;
/// The time in which writes must resume after a failure. Other syncs wait for that to pass.
const FAILOVER_TIME: Duration = Duration::from_secs(5);
/// The WAL is idle once it has not synced for this long.
const IDLE_TIME: Duration = Duration::from_millis(100);
/// An election has pauses.
const IDLE_TIME_IN_FAILOVER: Duration = Duration::from_secs(1);

/// Whose syncs a thread makes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Syncer {
    Log,
    /// It makes the WAL's segments.
    LogKeeper,
    Other,
}

thread_local! {
    static SYNCER: Cell<Syncer> = const { Cell::new(Syncer::Other) };
}

impl Syncer {
    pub fn take_this_thread(self) {
        SYNCER.set(self);
    }
}

#[derive(Debug)]
pub struct SyncTurns {
    began: Instant,
    state: Mutex<State>,
    changed: Condvar,
    /// The disk's reads give way to the WAL too.
    pub(crate) reads: Arc<QueueDepth>,
}

/// Times count from any fixed moment.
#[derive(Debug, Default)]
struct State {
    is_needed: bool,
    lost_peers: usize,
    failover_ends_at: Duration,
    is_backlogged: bool,
    is_slow: bool,
    is_log_syncing: bool,
    log_awaits_keeper: bool,
    log_synced_at: Duration,
    /// Those of the WAL's syncs that have had the disk to themselves since the last turn.
    log_syncs: u32,
    other_syncs: usize,
    /// How often those that waited have been let go.
    turns: u64,
}

impl State {
    fn set_need(&mut self, now: Duration, is_needed: bool, lost_peers: usize) {
        self.is_needed = is_needed;
        if lost_peers > std::mem::replace(&mut self.lost_peers, lost_peers) {
            self.failover_ends_at = now + FAILOVER_TIME;
        }
    }

    fn may_sync(&self, syncer: Syncer, now: Duration, waited: Duration) -> bool {
        if !self.is_needed || !self.is_slow {
            return true;
        }
        if self.log_awaits_keeper {
            return syncer == Syncer::LogKeeper;
        }
        // A peer that comes and goes must not keep them waiting.
        let is_failover =
            now < self.failover_ends_at && waited < FAILOVER_TIME && !self.is_backlogged;
        let idle_time = if is_failover { IDLE_TIME_IN_FAILOVER } else { IDLE_TIME };
        let idle_since =
            self.log_synced_at.max(self.failover_ends_at.saturating_sub(FAILOVER_TIME));
        let is_log_idle = !self.is_log_syncing && idle_since + idle_time <= now;
        is_log_idle || !is_failover && self.log_syncs >= LOG_SYNCS_PER_TURN
    }
}

impl Default for SyncTurns {
    fn default() -> SyncTurns {
        SyncTurns {
            began: Instant::now(),
            state: Mutex::default(),
            changed: Condvar::new(),
            reads: Arc::default(),
        }
    }
}

impl SyncTurns {
    /// Going by the WAL's last sync.
    pub fn is_slow(&self) -> bool {
        self.state.lock().is_slow
    }

    /// While the WAL waits for a segment, its keeper has the disk to itself.
    pub fn set_log_awaits_keeper(&self, awaits: bool) {
        self.state.lock().log_awaits_keeper = awaits;
    }

    /// Unless commits may be waiting for this disk, nothing waits here. Each peer that is lost begins a failover.
    pub fn set_need(&self, is_needed: bool, lost_peers: usize) {
        self.state.lock().set_need(self.began.elapsed(), is_needed, lost_peers);
    }

    /// While writes are refused until a checkpoint or a compaction ends, a failover waits for that too.
    pub fn set_backlogged(&self, is_backlogged: bool) {
        self.state.lock().is_backlogged = is_backlogged;
    }

    pub(crate) fn in_turn<T>(&self, sync: impl FnOnce() -> T) -> T {
        if SYNCER.get() == Syncer::Log { sync() } else { self.for_other(sync) }
    }

    /// For all that the WAL does to make a group durable, since a write can wait for a flush too.
    pub fn for_log<T>(&self, sync: impl FnOnce() -> T) -> T {
        let began = self.began.elapsed();
        let alone_in = {
            let mut state = self.state.lock();
            state.is_log_syncing = true;
            (state.other_syncs == 0).then_some(state.turns)
        };
        let outcome = self.reads.for_log(sync);
        let (now, mut state) = (self.began.elapsed(), self.state.lock());
        (state.is_log_syncing, state.log_synced_at) = (false, now);
        state.is_slow = now - began >= SLOW_SYNC;
        state.log_syncs = state.log_syncs.saturating_add((alone_in == Some(state.turns)).into());
        self.changed.notify_all();
        outcome
    }

    fn for_other<T>(&self, sync: impl FnOnce() -> T) -> T {
        let (began, mut state) = (Instant::now(), self.state.lock());
        let turns = state.turns;
        while state.turns == turns {
            if !state.may_sync(SYNCER.get(), self.began.elapsed(), began.elapsed()) {
                self.changed.wait_for(&mut state, IDLE_TIME / 4);
            } else if state.log_awaits_keeper {
                break;
            } else {
                (state.turns, state.log_syncs) = (turns + 1, 0);
                self.changed.notify_all();
            }
        }
        state.other_syncs += 1;
        drop(state);
        let outcome = sync();
        self.state.lock().other_syncs -= 1;
        outcome
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const S: Duration = Duration::from_secs(1);

    /// A peer went at 10 s, and the WAL syncs without a pause.
    fn needed() -> State {
        let mut state = State { is_slow: true, is_log_syncing: true, ..State::default() };
        state.set_need(10 * S, true, 1);
        state
    }

    #[test]
    fn other_syncs_wait_only_for_a_slow_log_that_is_needed_and_never_for_long() {
        let idle = || State { is_log_syncing: false, log_synced_at: 11 * S, ..needed() };
        #[rustfmt::skip]
        let table = [
            // The time, how long it has waited, and whether it may go.
            (State { is_needed: false, ..needed() }, 11 * S, 0, true),
            (State { is_slow: false, ..needed() }, 11 * S, 0, true),
            (State { log_syncs: 9, ..needed() }, 14 * S, 4, false),
            (State { log_syncs: 2, ..needed() }, 14 * S, 5, true),
            (State { log_syncs: 1, ..needed() }, 16 * S, 0, false),
            (State { log_syncs: 2, ..needed() }, 16 * S, 0, true),
            (idle(), 23 * S / 2, 0, false),
            (idle(), 12 * S, 0, true),
        ];
        for (state, now, waited, may_go) in table {
            assert_eq!(state.may_sync(Syncer::Other, now, waited * S), may_go, "{state:?}");
        }
    }

    /// Such a node tests its disk twice a second, so its log is never idle for as long as an election pauses.
    #[test]
    fn a_checkpoint_that_writes_wait_for_does_not_wait_out_the_failover() {
        let backlogged = || State { is_backlogged: true, ..needed() };
        let idle = State { is_log_syncing: false, log_synced_at: 11 * S, ..backlogged() };
        assert!(idle.may_sync(Syncer::Other, 11 * S + S / 4, Duration::ZERO));
        let busy = State { log_syncs: 2, ..backlogged() };
        assert!(busy.may_sync(Syncer::Other, 11 * S, Duration::ZERO));
    }

    #[test]
    fn a_log_that_waits_for_a_segment_leaves_the_disk_to_its_keeper() {
        let state = State { log_awaits_keeper: true, ..needed() };
        assert!(state.may_sync(Syncer::LogKeeper, 10 * S, Duration::ZERO));
        assert!(!state.may_sync(Syncer::Other, 20 * S, Duration::ZERO));
    }
}
