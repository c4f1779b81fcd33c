//! How soon, and how often, calls are tried again.

use std::collections::HashSet;
use std::time::Duration;

use flotilla_types::RequestId;

/// Nothing before the first retry, then `base`, doubling up to `cap`. Each is cut by up to half at
/// random, so that calls that failed together do not return together.
pub fn backoff(retries: u32, base: Duration, cap: Duration) -> Duration {
    let Some(doublings) = retries.checked_sub(1) else { return Duration::ZERO };
    let pause = base.saturating_mul(1 << doublings.min(20)).min(cap);
    pause.mul_f64(rand::random_range(0.5..1.0))
}

/// Limits the retries of calls that a node is slow to answer, to a share of the calls that succeed. Without it, a
/// cluster that had fallen behind would be offered many times its load. A call that finds none left goes on waiting.
#[derive(Debug)]
pub struct Budget {
    retries: f64,
}

impl Budget {
    const PER_SUCCESS: f64 = 0.1;
    /// So that a light user can always retry until its timeout.
    const PER_SECOND: f64 = 100.0;
    /// Enough for the burst that follows a failover.
    const MOST: f64 = 50_000.0;

    pub fn new() -> Budget {
        Budget { retries: Self::PER_SECOND }
    }

    pub fn on_success(&mut self) {
        self.earn(Self::PER_SUCCESS);
    }

    pub fn on_time_passed(&mut self, time: Duration) {
        self.earn(time.as_secs_f64() * Self::PER_SECOND);
    }

    pub fn try_spend(&mut self) -> bool {
        let allowed = self.retries >= 1.0;
        if allowed {
            self.retries -= 1.0;
        }
        allowed
    }

    fn earn(&mut self, retries: f64) {
        self.retries = (self.retries + retries).min(Self::MOST);
    }
}

/// The ids of the last writes that ended with an unknown outcome. A caller's retry of one is in doubt
/// too, and a node can probably answer it from memory.
#[derive(Debug, Default)]
pub struct Doubts {
    newer: HashSet<RequestId>,
    older: HashSet<RequestId>,
}

impl Doubts {
    const MOST: usize = 8192;

    pub fn insert(&mut self, id: RequestId) {
        if self.newer.len() >= Self::MOST {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.insert(id);
    }

    pub fn contains(&self, id: RequestId) -> bool {
        self.newer.contains(&id) || self.older.contains(&id)
    }
}
