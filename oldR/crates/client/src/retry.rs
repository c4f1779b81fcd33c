//! How soon, and how often, calls are tried again.

use std::time::Duration;

/// Nothing before the first retry, then `base`, doubling up to `cap`. Each is cut by up to half at
/// random, so that calls that failed together do not return together.
pub fn backoff(retries: u32, base: Duration, cap: Duration) -> Duration {
    let Some(doublings) = retries.checked_sub(1) else { return Duration::ZERO };
    let pause = base.saturating_mul(1 << doublings.min(20)).min(cap);
    pause.mul_f64(rand::random_range(0.5..1.0))
}

/// Limits retries after `Overloaded` to a share of the calls that succeed. Without it, a cluster at
/// twice its capacity would be offered many times that, and stay buried after the load had dropped.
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
