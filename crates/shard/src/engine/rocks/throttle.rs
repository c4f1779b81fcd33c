//! Spreads merges evenly over the time that checkpoints leave free.
//!
//! At full speed a merge takes a core and most of a disk for seconds, and then nothing for longer.
//! The shared log's syncs feel the burst. So merges go only a little faster than they must, and rest
//! while a checkpoint is written. On a disk that has slowed down they thus give way to the writes
//! that cannot wait, until runs pile up and they must hurry.

use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// Each merge goes this much faster than checkpoints arrive, so that it ends before the next is due.
const HEADROOM: f64 = 1.5;
const LEAST_BYTES_PER_S: f64 = 64e6;
const FLOOD_BYTES_PER_S: f64 = 16e6;
/// Merges make up for their rests, but only as if they had this share of the time, or more.
const LEAST_FREE_SHARE: f64 = 0.3;

#[derive(Debug)]
pub(super) struct Throttle {
    state: Mutex<State>,
    may_go_on: Condvar,
}

#[derive(Debug)]
struct State {
    /// Of checkpoints, averaged over the last few.
    intake_bytes_per_s: f64,
    /// Of the time, in which none was being written. Averaged likewise.
    free_share: f64,
    last_checkpoint: Instant,
    is_writing: bool,
    /// How many merges share the pace, or `None` if they must hurry.
    merges: Option<usize>,
    /// When all that has been merged so far is paid for.
    paid_at: Instant,
}

/// Merges rest for as long as this lives, so its holder must not wait for one.
pub(super) struct RightOfWay<'a> {
    throttle: &'a Throttle,
    since: Instant,
}

impl Default for Throttle {
    fn default() -> Throttle {
        let now = Instant::now();
        let state = State {
            intake_bytes_per_s: 0.0,
            free_share: 1.0,
            last_checkpoint: now,
            is_writing: false,
            merges: None,
            paid_at: now,
        };
        Throttle { state: Mutex::new(state), may_go_on: Condvar::new() }
    }
}

impl Throttle {
    pub fn begin_checkpoint(&self) -> RightOfWay<'_> {
        self.state.lock().is_writing = true;
        RightOfWay { throttle: self, since: Instant::now() }
    }

    pub fn share_among(&self, merges: Option<usize>) {
        self.state.lock().merges = merges;
        self.may_go_on.notify_all();
    }

    /// Holds up a merge that has just read `bytes`.
    pub fn rest(&self, bytes: usize) {
        thread::sleep(self.charge(bytes, Instant::now()));
        self.may_go_on
            .wait_while(&mut self.state.lock(), |it| it.is_writing && it.merges.is_some());
    }

    fn charge(&self, bytes: usize, now: Instant) -> Duration {
        let mut state = self.state.lock();
        let Some(merges @ 1..) = state.merges else { return Duration::ZERO };
        let each = (state.intake_bytes_per_s * HEADROOM).max(LEAST_BYTES_PER_S) / state.free_share;
        let price = Duration::from_secs_f64(bytes as f64 / (each * merges as f64));
        // The work itself has taken some of the time, but time left unused is not saved up.
        state.paid_at = (state.paid_at + price).max(now);
        state.paid_at - now
    }
}

impl RightOfWay<'_> {
    /// Returns whether the checkpoint came so soon after the last that the disk may be the limit.
    pub fn finish(self, bytes: u64) -> bool {
        let (mut state, now) = (self.throttle.state.lock(), Instant::now());
        let last = std::mem::replace(&mut state.last_checkpoint, now);
        let seconds = (now - last).as_secs_f64().max(1e-3);
        let bytes_per_s = bytes as f64 / seconds;
        let free_share = 1.0 - (now - self.since).as_secs_f64() / seconds;
        state.intake_bytes_per_s += (bytes_per_s - state.intake_bytes_per_s) / 3.0;
        state.free_share += (free_share.max(LEAST_FREE_SHARE) - state.free_share) / 3.0;
        bytes_per_s >= FLOOD_BYTES_PER_S
    }
}

impl Drop for RightOfWay<'_> {
    fn drop(&mut self) {
        self.throttle.state.lock().is_writing = false;
        self.throttle.may_go_on.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merges_share_one_pace_unless_they_must_hurry() {
        let (throttle, now) = (Throttle::default(), Instant::now() + Duration::from_secs(9));
        throttle.share_among(Some(2));
        let rests = [(); 3].map(|()| throttle.charge(64_000_000, now).as_millis());
        assert_eq!(rests, [0, 500, 1000]);
        throttle.share_among(None);
        assert_eq!(throttle.charge(64_000_000, now), Duration::ZERO);
    }

    #[test]
    fn a_merge_rests_until_the_checkpoint_ends_or_it_must_hurry() {
        let throttle = Throttle::default();
        for must_hurry in [false, true] {
            throttle.share_among(Some(1));
            let mut checkpoint = Some(throttle.begin_checkpoint());
            thread::scope(|scope| {
                let merge = scope.spawn(|| throttle.rest(0));
                thread::sleep(Duration::from_millis(20));
                assert!(!merge.is_finished());
                if must_hurry { throttle.share_among(None) } else { checkpoint = None }
            });
        }
    }
}
