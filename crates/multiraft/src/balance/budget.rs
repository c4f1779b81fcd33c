//! How fast a node makes the leader transfers that could wait.
//!
//! A node that has just caught up has nothing in its read cache. Given its whole share at once, it
//! is overloaded, sheds half of it again, and refuses writes meanwhile. So what is limited is the
//! *load* that moves each second. With very many shards most have had no request in the last second,
//! yet together they have much of the load. So only a node that is not busy gives those away freely.

use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use super::BUSY_LOAD;

/// A node gives away at most one part in this many of its load each second.
const PARTS: u64 = 64;
/// Or this many requests a second, which no node notices.
const LEAST_LOAD: u64 = 1000;

/// Workers draw on it in parallel.
#[derive(Default)]
pub struct TransferBudget {
    /// In requests a second.
    left: AtomicI64,
    is_busy: AtomicBool,
}

impl TransferBudget {
    /// `load` is the whole node's. What was not used is not saved up beyond one `interval`.
    pub fn refill(&self, interval: Duration, load: u64) {
        let earned = ((load / PARTS).max(LEAST_LOAD) as f64 * interval.as_secs_f64()).ceil() as i64;
        _ = self.left.fetch_update(Relaxed, Relaxed, |left| Some(earned.min(left + earned)));
        self.is_busy.store(load >= BUSY_LOAD, Relaxed);
    }

    /// A shard with more load than is left overdraws the budget, so that it too can move.
    pub fn take(&self, load: u64) -> bool {
        let load = load + u64::from(self.is_busy.load(Relaxed));
        let draw = |left: i64| (left > 0).then(|| left - load as i64);
        load == 0 || self.left.fetch_update(Relaxed, Relaxed, draw).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn load_moves_at_a_steady_rate_whatever_the_size_of_its_shards() {
        // The node's load and each shard's; the shards that move in ten seconds.
        for (node, shard, expected) in
            [(128_000, 9, 2000), (128_000, 0, 20_000), (128_000, 5000, 4), (500, 5, 2000)]
        {
            let (budget, mut moved) = (TransferBudget::default(), 0);
            for _ in 0..80 {
                budget.refill(Duration::from_millis(125), node);
                moved += std::iter::repeat(shard).take_while(|&load| budget.take(load)).count();
            }
            assert_eq!(moved, expected);
            assert_eq!(budget.take(0), node < BUSY_LOAD);
        }
    }
}
