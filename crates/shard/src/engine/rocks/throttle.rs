//! Spreads merges evenly over time.
//!
//! At full speed a merge takes a core and most of a disk for seconds, and then nothing for longer.
//! The shared log's syncs feel the burst. So merges go only a little faster than they must.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Each merge goes this much faster than checkpoints arrive, so that it ends before the next is due.
const HEADROOM: f64 = 1.5;
const LEAST_BYTES_PER_S: f64 = 64e6;
const FLOOD_BYTES_PER_S: f64 = 16e6;

#[derive(Debug)]
pub(super) struct Throttle(Mutex<State>);

#[derive(Debug)]
struct State {
    /// Of checkpoints, averaged over the last few.
    intake_bytes_per_s: f64,
    last_checkpoint: Instant,
    /// How many merges share the pace, or `None` if they must hurry.
    merges: Option<usize>,
    /// When all that has been merged so far is paid for.
    paid_at: Instant,
}

impl Default for Throttle {
    fn default() -> Throttle {
        let now = Instant::now();
        let state =
            State { intake_bytes_per_s: 0.0, last_checkpoint: now, merges: None, paid_at: now };
        Throttle(Mutex::new(state))
    }
}

impl Throttle {
    /// Returns whether it came so soon after the last that the disk may be the limit.
    pub fn on_checkpoint(&self, bytes: u64) -> bool {
        let (mut state, now) = (self.0.lock(), Instant::now());
        let seconds = (now - std::mem::replace(&mut state.last_checkpoint, now)).as_secs_f64();
        let bytes_per_s = bytes as f64 / seconds.max(1e-3);
        state.intake_bytes_per_s += (bytes_per_s - state.intake_bytes_per_s) / 3.0;
        bytes_per_s >= FLOOD_BYTES_PER_S
    }

    pub fn share_among(&self, merges: Option<usize>) {
        self.0.lock().merges = merges;
    }

    /// How long a merge should rest, having just read `bytes`.
    pub fn charge(&self, bytes: usize, now: Instant) -> Duration {
        let mut state = self.0.lock();
        let Some(merges @ 1..) = state.merges else { return Duration::ZERO };
        let each = (state.intake_bytes_per_s * HEADROOM).max(LEAST_BYTES_PER_S);
        let price = Duration::from_secs_f64(bytes as f64 / (each * merges as f64));
        // The work itself has taken some of the time, but time left unused is not saved up.
        state.paid_at = (state.paid_at + price).max(now);
        state.paid_at - now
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
}
