//! Whether a thread keeps up with the connections that it has.
//!
//! A client hangs up on a node that is silent for 2 s, and dials again. So a thread that spent its time on newcomers
//! would lose a connection for each that it gained, for as long as the crowd called.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// So much of each lap is open to newcomers. With more, laps grow long enough for clients to send their calls elsewhere
/// too, which lengthens them further. See journal/bugs/dead-dials-kept-a-cluster-down.md.
const OPEN_FOR: Duration = Duration::from_millis(25);

/// One turn for each of the connections that were due when it began.
#[derive(Default)]
pub struct Lap {
    /// With how many are left.
    began: Option<(Instant, usize)>,
    pub is_late: Arc<AtomicBool>,
}

impl Lap {
    /// After a round, which has `taken` so many from those that were due, and left `due`.
    #[inline]
    pub fn on_round(&mut self, taken: usize, due: usize, now: impl FnOnce() -> Instant) {
        if self.began.is_none() && due == 0 {
            return;
        }
        let now = now();
        self.began = match self.began {
            Some((began, left)) if left > taken => Some((began, left - taken)),
            _ => (due > 0).then_some((now, due)),
        };
        self.is_late.store(self.began.is_some_and(|(began, _)| now > began + OPEN_FOR), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_lap_is_late_until_it_ends_even_if_more_are_due_by_then() {
        let (mut lap, began) = (Lap::default(), Instant::now());
        let lateness = [0, 1, 2, 3, 4].map(|round| {
            lap.on_round(64, 200, || began + round * OPEN_FOR * 2 / 3);
            lap.is_late.load(Relaxed)
        });
        assert_eq!(lateness, [false, false, true, true, false]);
    }
}
