//! How many direct reads a node keeps in flight.
//!
//! A disk serves its queue in order, so a sync of the WAL waits behind every read that is in it. Reads
//! beyond what the disk can serve in a moment therefore wait here instead, which makes them no later.
//! While a sync of the WAL is late, only a few reads go ahead, so that the rest of it finds a short queue.

use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, FairMutex, Mutex, MutexGuard};

/// The longest that the disk should need for all that is in flight. A healthy one needs far less.
const TARGET: Duration = Duration::from_millis(100);
/// The depth grows while reads take less than this.
const QUICK: Duration = Duration::from_millis(40);
const LEAST: usize = 1;
const MOST: usize = 4096;
/// A slow disk may only be distant, and serve many reads as quickly as one. So that is tried now and then.
const TRIAL_DEPTH: usize = 4;
const CRAWLS_PER_TRIAL: u64 = 20;
/// A write may wait for two syncs, and should take no more than 25 ms. Holding reads back sooner costs
/// more than it gains: see journal/decisions/read-queue-depth.md.
const LATE_SYNC: Duration = Duration::from_millis(8);
/// It keeps most disks busy, so one whose syncs are always late loses few reads.
const DEPTH_BESIDE_A_LATE_SYNC: usize = 32;
/// After this, one read goes ahead regardless, so that a read that hangs does not stop all others.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// Shared by all the files of one disk.
#[derive(Debug, Default)]
pub struct QueueDepth {
    state: Mutex<State>,
    has_room: Condvar,
    /// Held while waiting for room, so that threads take turns.
    turn: FairMutex<()>,
}

#[derive(Debug)]
struct State {
    limit: usize,
    in_flight: usize,
    /// How long a read took by itself when the disk last crawled, and how many have crawled.
    alone: Duration,
    crawls: u64,
    log_sync_began: Option<Instant>,
    was_log_sync_late: bool,
}

impl Default for State {
    fn default() -> State {
        State {
            limit: MOST,
            in_flight: 0,
            alone: Duration::ZERO,
            crawls: 0,
            log_sync_began: None,
            was_log_sync_late: false,
        }
    }
}

impl QueueDepth {
    /// Waits for room, and calls `read` with how many of `wanted` it may have in flight.
    pub(crate) fn with_room<T>(
        queue: Option<&Self>,
        wanted: usize,
        read: impl FnOnce(usize) -> T,
    ) -> T {
        let Some(queue) = queue else { return read(wanted) };
        let (count, depth) = queue.enter(wanted);
        let began = Instant::now();
        let outcome = read(count);
        let took = began.elapsed();
        let mut state = queue.state.lock();
        if state.adapt(count, depth, took) {
            // A checkpoint is many writes in a row, and each would wait behind another read.
            MutexGuard::unlocked(&mut state, || thread::sleep(took.min(TARGET)));
        }
        state.in_flight -= count;
        queue.has_room.notify_one();
        outcome
    }

    pub(crate) fn for_log<T>(&self, sync: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        self.state.lock().log_sync_began = Some(began);
        let (outcome, mut state) = (sync(), self.state.lock());
        (state.log_sync_began, state.was_log_sync_late) = (None, began.elapsed() >= LATE_SYNC);
        self.has_room.notify_one();
        outcome
    }

    /// Returns how many have entered, and how many are then in flight.
    fn enter(&self, wanted: usize) -> (usize, usize) {
        let mut state = self.state.lock();
        if state.room() == 0 || self.turn.is_locked() {
            let _turn = MutexGuard::unlocked(&mut state, || self.turn.lock());
            self.has_room.wait_while_for(&mut state, |it| it.room() == 0, LONGEST_WAIT);
        }
        let count = state.room().clamp(1, wanted);
        state.in_flight += count;
        (count, state.in_flight)
    }
}

impl State {
    fn room(&self) -> usize {
        // A sync that follows a late one would be late too, unless reads held back from its start.
        let is_late = |began: Instant| self.was_log_sync_late || began.elapsed() >= LATE_SYNC;
        let most =
            if self.log_sync_began.is_some_and(is_late) { DEPTH_BESIDE_A_LATE_SYNC } else { MOST };
        self.limit.min(most).saturating_sub(self.in_flight)
    }

    /// Returns whether the disk is so slow that reads should leave it idle for half of the time.
    fn adapt(&mut self, count: usize, depth: usize, took: Duration) -> bool {
        let is_crawling = self.limit == LEAST && depth == LEAST && took >= QUICK;
        if is_crawling {
            (self.alone, self.crawls) = (took.min(TARGET), self.crawls + 1);
        }
        if took < QUICK || (depth >= TRIAL_DEPTH && took < 2 * self.alone) {
            self.limit = MOST.min(self.limit.max(depth) + count);
        } else if is_crawling && self.crawls.is_multiple_of(CRAWLS_PER_TRIAL) {
            self.limit = TRIAL_DEPTH;
        } else if took > TARGET.max(self.alone * 3 / 2) {
            let served_in_time = depth as f64 * TARGET.div_duration_f64(took);
            self.limit = self.limit.min(served_in_time as usize).max(LEAST);
        }
        is_crawling
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fills the queue so many times, on a disk with this latency and this time for each read.
    fn run(state: &mut State, rounds: u32, latency_ms: u64, micros_a_read: u64) -> usize {
        for _ in 0..rounds {
            let depth = state.limit;
            let took = Duration::from_micros(1000 * latency_ms + micros_a_read * depth as u64);
            state.adapt(depth, depth, took);
        }
        state.limit
    }

    #[test]
    fn the_depth_is_what_the_disk_serves_in_a_moment_and_comes_back_at_once() {
        let state = &mut State::default();
        let spells = [(1, 10), (1, 1000), (30, 60_000), (12, 10)];
        let limits = spells.map(|(rounds, micros)| run(state, rounds, 0, micros));
        assert_eq!(limits, [MOST, 100, LEAST, MOST]);
    }

    #[test]
    fn few_reads_go_ahead_while_a_sync_of_the_log_is_late() {
        let queue = QueueDepth::default();
        let admitted = || QueueDepth::with_room(Some(&queue), 128, |count| count);
        let beside = queue.for_log(|| {
            thread::sleep(LATE_SYNC);
            admitted()
        });
        assert_eq!([beside, admitted(), queue.for_log(admitted)], [32, 128, 32]);
    }

    #[test]
    fn a_disk_that_is_only_distant_gets_its_depth_back() {
        let state = &mut State { limit: LEAST, ..State::default() };
        assert_eq!(run(state, 40, 80, 1), MOST);
    }
}
