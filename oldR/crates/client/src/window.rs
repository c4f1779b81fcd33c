//! Keeps a crowd of middling calls in the outbox, where small calls and pings can pass it.
//!
//! A node answers each ping at once and in order, which shows that all before it has arrived. No more
//! is sent than arrives in a round trip and half a second, so the socket holds up a small call no longer.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

const LEAST_BYTES: usize = 32 << 10;
const LONGEST_QUEUE: Duration = Duration::from_millis(500);
/// A link that has been idle for longer may have narrowed.
const GOOD_FOR: Duration = Duration::from_secs(1);

/// One stream's. A ping that is wanted must be sent at once, so that a full window always has one in it.
pub struct Window {
    bytes: usize,
    /// Sent and not known to have arrived, and the part of that which no ping follows.
    on_the_way: usize,
    unmarked: usize,
    pings: VecDeque<Ping>,
    round_trip: Duration,
    measured: Instant,
}

struct Ping {
    sent: Instant,
    /// The bytes since the one before, and all that were on the way.
    marks: usize,
    behind: usize,
}

impl Window {
    pub fn new(now: Instant) -> Window {
        let (pings, round_trip) = Default::default();
        Window { bytes: LEAST_BYTES, on_the_way: 0, unmarked: 0, pings, round_trip, measured: now }
    }

    pub fn has_room(&self) -> bool {
        self.on_the_way < self.bytes
    }

    pub fn wants_ping(&self) -> bool {
        self.unmarked >= LEAST_BYTES / 2
    }

    pub fn on_sent(&mut self, bytes: usize, now: Instant) {
        if self.on_the_way == self.unmarked && now > self.measured + GOOD_FOR {
            self.bytes = LEAST_BYTES;
        }
        self.on_the_way += bytes;
        self.unmarked += bytes;
    }

    pub fn on_ping(&mut self, now: Instant) {
        let marks = std::mem::take(&mut self.unmarked);
        self.pings.push_back(Ping { sent: now, marks, behind: self.on_the_way });
    }

    pub fn on_answer(&mut self, now: Instant) {
        let Some(Ping { sent, marks, behind }) = self.pings.pop_front() else { return };
        self.on_the_way -= marks;
        let took = (now - sent).max(Duration::from_micros(1));
        // Behind so little, a longer wait means a longer link.
        if took < self.round_trip || behind < 2 * LEAST_BYTES && self.bytes == LEAST_BYTES {
            self.round_trip = took;
        }
        if marks >= LEAST_BYTES / 2 {
            let fits = behind as f64 * (self.round_trip + LONGEST_QUEUE).div_duration_f64(took);
            // With room for what no ping follows yet.
            let fits = fits as usize + LEAST_BYTES / 2;
            (self.bytes, self.measured) = (fits.clamp(LEAST_BYTES, 2 * self.bytes), now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends all that it may for 30 s. Returns the part of the link's rate that it got, and the longest queue.
    fn crowd(bytes_per_second: f64, round_trip: Duration) -> (f64, Duration) {
        let start = Instant::now();
        let (mut window, mut answers) = (Window::new(start), VecDeque::new());
        let (mut now, mut free_at, mut sent, mut queue) = (start, start, 0_u64, Duration::ZERO);
        while now < start + Duration::from_secs(30) {
            while window.has_room() {
                window.on_sent(8000, now);
                free_at = free_at.max(now) + Duration::from_secs_f64(8000. / bytes_per_second);
                (sent, queue) = (sent + 8000, queue.max(free_at - now));
                if window.wants_ping() {
                    window.on_ping(now);
                    answers.push_back(free_at + round_trip);
                }
            }
            now = answers.pop_front().expect("a full window has a ping in it");
            window.on_answer(now);
        }
        (sent as f64 / bytes_per_second / 30., queue)
    }

    #[test]
    fn a_crowd_fills_any_link_and_leaves_only_a_short_queue() {
        for (rate, round_trip_ms) in [(4e4, 10), (25e4, 1), (25e4, 1000), (1e7, 300), (1e8, 1)] {
            let (used, queue) = crowd(rate, Duration::from_millis(round_trip_ms));
            assert!(used > 0.8 && queue < Duration::from_secs(2), "{rate}: {used}, {queue:?}");
        }
    }
}
