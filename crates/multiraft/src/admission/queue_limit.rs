//! How many requests a budget should allow, so that its queue stays short in time.
//!
//! The limit follows the recent throughput (Little's law), on a slow machine or a fast one. As in
//! CoDel, a queue that soon drains may be longer than one that stays.
//!
//! Requests that are crossing links look like a queue, but fewer would be no quicker. So for those only a wait
//! that has grown long counts as overload. And a cut limit hides the difference, so no such cut lasts.

use std::time::Duration;

/// Under overload, the requests in flight are those that are finished in this time.
pub const QUEUE_TIME: Duration = Duration::from_millis(50);
/// The limit is this many times higher until a long queue has stood for `BURST_TIME`, so that one slow
/// sync makes requests late and does not fail them.
const BURST_ALLOWANCE: usize = 10;
const BURST_TIME: Duration = Duration::from_secs(1);
/// Round trips may take this many times `QUEUE_TIME`.
const ROUND_TRIPS: usize = BURST_ALLOWANCE / 2;
/// A cut ends after `BURST_TIME` with a short queue, or this many times that with one that it keeps from growing.
const CUT_LASTS: u32 = 4;

#[derive(Clone, Copy)]
pub struct QueueLimit {
    least: usize,
    most: usize,
    /// What has lately been finished in `QUEUE_TIME`.
    fitting: usize,
    /// So many times that is not a long queue.
    round_trips: usize,
    crowded_for: Duration,
}

impl QueueLimit {
    /// `least` lets an idle node take a sudden load, and `most` is what there is memory for.
    pub fn new(least: usize, most: usize) -> QueueLimit {
        QueueLimit { least, most, fitting: 0, round_trips: 0, crowded_for: Duration::ZERO }
    }

    /// For a budget whose requests may be slow with nothing amiss.
    pub fn allowing_for_round_trips(self) -> QueueLimit {
        QueueLimit { round_trips: ROUND_TRIPS, ..self }
    }

    pub fn set_least(&mut self, least: usize) {
        self.least = least;
    }

    pub fn get(&self) -> usize {
        let allowance = if self.is_cut() { 1 } else { BURST_ALLOWANCE };
        (self.fitting.max(self.least) * allowance).min(self.most)
    }

    fn is_cut(&self) -> bool {
        self.crowded_for > BURST_TIME
    }

    /// Returns the new limit. `finished` is of the `elapsed` since the last call.
    pub fn adapt(&mut self, in_flight: usize, finished: usize, elapsed: Duration) -> usize {
        let fitting = finished as f64 * QUEUE_TIME.div_duration_f64(elapsed);
        // It falls only gradually, so that a stall does not cause refusals afterwards.
        self.fitting = (self.fitting * 7 / 8).max(fitting as usize).min(self.most);
        let short = self.fitting.max(self.least) / 2;
        let long = (self.round_trips * self.fitting).min(self.most / 2).max(short);
        let was_cut = self.is_cut();
        self.crowded_for = if in_flight > long {
            (self.crowded_for + elapsed).min(2 * BURST_TIME)
        } else {
            let relief = if in_flight > short { elapsed / CUT_LASTS } else { elapsed };
            self.crowded_for.saturating_sub(relief)
        };
        if self.is_cut() != was_cut {
            // After a cut, the throughput needs a moment to rise.
            self.crowded_for = if was_cut { BURST_TIME / 2 } else { 2 * BURST_TIME };
        }
        self.get()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::iter::repeat_n;

    use super::*;

    #[test]
    fn a_burst_is_absorbed_and_a_standing_queue_is_cut_to_the_throughput() {
        // Tenths of a second, each with this many in flight and finished; then the limit.
        type Steps = &'static [(usize, usize, usize)];
        let cases: [(Steps, usize); 8] = [
            (&[], 1000),
            (&[(10, 900, 0)], 1000),
            (&[(11, 900, 0)], 100),
            (&[(11, 900, 1600)], 800),
            (&[(1, 0, 1600)], 8000),
            (&[(1, 0, 1600), (2, 0, 0)], 6120),
            (&[(600, 900, 0), (10, 0, 0)], 1000),
            (&[(1, 0, 100_000)], 20_000),
        ];
        for (steps, expected) in cases {
            let mut limit = QueueLimit::new(100, 20_000);
            for &(tenths, in_flight, finished) in steps {
                (0..tenths).for_each(|_| _ = limit.adapt(in_flight, finished, 2 * QUEUE_TIME));
            }
            assert_eq!(limit.get(), expected, "{steps:?}");
        }
    }

    /// A node finishes at most 300 requests in a millisecond, each after `delay_ms` at the least. Each phase
    /// offers so many in each millisecond, for so many seconds. Returns the share of the last phase's
    /// requests that were served, and their median wait.
    fn serve(delay_ms: usize, phases: &[(usize, usize)]) -> (f64, usize) {
        let mut limit = QueueLimit::new(4096, 250_000).allowing_for_round_trips();
        let mut queue = VecDeque::new();
        let (mut now, mut finished, mut figures) = (0, 0, (0.0, 0));
        for &(offered, seconds) in phases {
            let mut waits = Vec::new();
            for _ in 0..1000 * seconds {
                now += 1;
                let due = queue.iter().take(300).take_while(|&&at| at + delay_ms <= now).count();
                waits.extend(queue.drain(..due).map(|at| now - at));
                finished += due;
                queue.extend(repeat_n(now, offered.min(limit.get().saturating_sub(queue.len()))));
                if now % 100 == 0 {
                    limit.adapt(queue.len(), std::mem::take(&mut finished), 2 * QUEUE_TIME);
                }
            }
            let (share, middle) =
                (waits.len() as f64 / (1000 * seconds * offered) as f64, waits.len() / 2);
            figures = (share, *waits.select_nth_unstable(middle).1);
        }
        figures
    }

    #[test]
    fn slow_links_are_not_taken_for_overload_even_after_a_surge() {
        for delay_ms in [5, 30, 60, 200] {
            for phases in [&[(250, 2), (250, 5)][..], &[(600, 5), (250, 7), (250, 5)]] {
                assert_eq!(serve(delay_ms, phases), (1.0, delay_ms), "{phases:?}");
            }
        }
    }

    #[test]
    fn twice_the_capacity_is_served_at_the_capacity_and_mostly_with_a_short_queue() {
        let (share, wait_ms) = serve(5, &[(600, 3), (600, 15)]);
        assert_eq!((share, wait_ms), (0.5, 50));
    }
}
