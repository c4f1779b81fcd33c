//! How many requests a budget should allow, so that its queue stays short in time.
//!
//! The limit follows the recent throughput (Little's law), on a slow machine or a fast one. As in
//! CoDel, a queue that soon drains may be longer than one that stays.

use std::time::Duration;

/// Under overload, the requests in flight are those that are finished in this time.
pub const QUEUE_TIME: Duration = Duration::from_millis(50);
/// The limit is this many times higher until the queue has stood for `BURST_TIME`, so that one slow
/// sync makes requests late and does not fail them.
const BURST_ALLOWANCE: usize = 10;
const BURST_TIME: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct QueueLimit {
    least: usize,
    most: usize,
    usual: usize,
    crowded_for: Duration,
}

impl QueueLimit {
    /// `least` lets an idle node take a sudden load, and `most` is what there is memory for.
    pub fn new(least: usize, most: usize) -> QueueLimit {
        QueueLimit { least, most, usual: least, crowded_for: Duration::ZERO }
    }

    pub fn get(&self) -> usize {
        let allowance = if self.crowded_for > BURST_TIME { 1 } else { BURST_ALLOWANCE };
        (self.usual * allowance).min(self.most)
    }

    /// Returns the new limit. `finished` is of the `elapsed` since the last call.
    pub fn adapt(&mut self, in_flight: usize, finished: usize, elapsed: Duration) -> usize {
        let fitting = finished as f64 * QUEUE_TIME.div_duration_f64(elapsed);
        // It falls only gradually, so that a stall does not cause refusals afterwards.
        self.usual = (self.usual * 7 / 8).max(fitting as usize).max(self.least);
        self.crowded_for = if in_flight > self.usual / 2 {
            (self.crowded_for + elapsed).min(2 * BURST_TIME)
        } else {
            self.crowded_for.saturating_sub(elapsed)
        };
        self.get()
    }
}

#[cfg(test)]
mod tests {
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
}
