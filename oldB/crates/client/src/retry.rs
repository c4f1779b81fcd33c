//! How soon, and how often, calls are tried again.

use std::collections::HashSet;
use std::time::Duration;

use flotilla_types::RequestId;
use tokio::time::Instant;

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

/// Limits the writes that are sent to a node while it refuses them for want of room, to a multiple of
/// those that it answers. A caller's own retries look like new writes, so the [`Budget`] would not stop
/// them, and even a refusal takes time that the node could spend on a write.
#[derive(Debug, Default)]
pub struct Allowance {
    writes: i32,
    refusing_until: Option<Instant>,
}

impl Allowance {
    const PER_ANSWER: i32 = 3;
    const FIRST: i32 = 100;
    const MOST: i32 = 50_000;
    /// For writes in doubt, which so go before new ones.
    const OVERDRAFT: i32 = 1000;
    /// A node is taken to be overloaded for this long after a refusal.
    const REFUSAL_LIFETIME: Duration = Duration::from_secs(1);

    pub fn on_refusal(&mut self, now: Instant) {
        if !self.applies(now) {
            self.writes = Self::FIRST;
        }
        self.refusing_until = Some(now + Self::REFUSAL_LIFETIME);
    }

    /// For any other reply to a write whose caller still waits.
    pub fn on_answer(&mut self) {
        self.writes = (self.writes + Self::PER_ANSWER).min(Self::MOST);
    }

    pub fn try_spend(&mut self, in_doubt: impl FnOnce() -> bool, now: Instant) -> bool {
        if !self.applies(now) {
            return true;
        }
        let allowed = self.writes > 0 || (self.writes > -Self::OVERDRAFT && in_doubt());
        self.writes -= i32::from(allowed);
        allowed
    }

    fn applies(&self, now: Instant) -> bool {
        self.refusing_until.is_some_and(|until| now < until)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_refuses_is_sent_three_writes_for_each_answer_and_those_in_doubt_first() {
        let (mut allowance, now) = (Allowance::default(), Instant::now());
        let sent = |allowance: &mut Allowance, in_doubt, now| {
            (0..5000).filter(|_| allowance.try_spend(|| in_doubt, now)).count()
        };
        assert_eq!(sent(&mut allowance, false, now), 5000);
        allowance.on_refusal(now);
        assert_eq!(sent(&mut allowance, false, now), 100);
        allowance.on_refusal(now);
        (0..10).for_each(|_| allowance.on_answer());
        assert_eq!(sent(&mut allowance, false, now), 30);
        assert_eq!(sent(&mut allowance, true, now), 1000);
        (0..10).for_each(|_| allowance.on_answer());
        assert_eq!([false, true].map(|in_doubt| sent(&mut allowance, in_doubt, now)), [0, 30]);
        assert_eq!(sent(&mut allowance, false, now + Allowance::REFUSAL_LIFETIME), 5000);
    }
}
