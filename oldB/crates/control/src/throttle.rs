//! Bounds on the work that callers with the weakest credentials can cause.
//!
//! Asking how the cluster is costs the caller a few bytes, and the nodes far more. Both types here
//! hold however many callers there are, and whether or not they wait for their answers.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

type Run<T> = Shared<BoxFuture<'static, Arc<T>>>;

/// Runs one piece of work at a time, and shares its result among the callers that waited for it.
///
/// A caller's result always comes from a run that began after it called, so it is never stale.
pub struct Coalescer<T> {
    /// The run that has not begun yet, which new callers join.
    next: Arc<parking_lot::Mutex<Option<Run<T>>>>,
    /// Held throughout a run.
    earliest_start: Arc<Mutex<Instant>>,
}

impl<T> Default for Coalescer<T> {
    fn default() -> Self {
        Coalescer { next: Arc::default(), earliest_start: Arc::new(Mutex::new(Instant::now())) }
    }
}

impl<T: Send + Sync + 'static> Coalescer<T> {
    /// Runs `work`, or another caller's in its place. Runs begin at least `interval` apart.
    pub async fn run(
        &self,
        interval: Duration,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Arc<T> {
        let run = self.next.lock().get_or_insert_with(|| self.schedule(interval, work)).clone();
        run.await
    }

    /// The run has a task of its own, so that a caller who hangs up cannot make it start again.
    fn schedule(
        &self,
        interval: Duration,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Run<T> {
        let (next, earliest_start) = (self.next.clone(), self.earliest_start.clone());
        let task = tokio::spawn(async move {
            let mut earliest_start = earliest_start.lock().await;
            sleep_until(*earliest_start).await;
            *earliest_start = Instant::now() + interval;
            next.lock().take();
            Arc::new(work.await)
        });
        crate::finish(task).boxed().shared()
    }
}

/// Lets callers through in order, at one second's worth of cost a second.
pub(crate) struct RateLimiter {
    /// When all that has been let through will have been paid for.
    paid_until: Mutex<Instant>,
}

impl Default for RateLimiter {
    fn default() -> RateLimiter {
        RateLimiter { paid_until: Mutex::new(Instant::now()) }
    }
}

impl RateLimiter {
    /// So much passes at once after a rest.
    const BURST: Duration = Duration::from_millis(200);

    pub async fn acquire(&self, cost: Duration) {
        let mut paid_until = self.paid_until.lock().await;
        if *paid_until > Instant::now() + Self::BURST {
            sleep_until(*paid_until - Self::BURST).await;
        }
        *paid_until = Instant::now().max(*paid_until) + cost;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use futures::future::join_all;
    use tokio::time::{sleep, timeout};

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Takes a second, and returns how many runs had begun before it.
    async fn count(runs: Arc<AtomicU32>) -> u32 {
        let earlier = runs.fetch_add(1, Relaxed);
        sleep(SECOND).await;
        earlier
    }

    #[tokio::test(start_paused = true)]
    async fn callers_that_come_during_a_run_share_the_next() {
        let (coalescer, runs) = (Coalescer::default(), Arc::default());
        let call_after = async |delay| {
            sleep(delay).await;
            *coalescer.run(Duration::ZERO, count(Arc::clone(&runs))).await
        };
        let delays = [0, 100, 500, 900].map(Duration::from_millis);
        assert_eq!(join_all(delays.map(call_after)).await, [0, 1, 1, 1]);
    }

    #[tokio::test(start_paused = true)]
    async fn callers_that_hang_up_cause_no_more_runs() {
        let (coalescer, runs) = (Coalescer::default(), Arc::default());
        for _ in 0..900 {
            _ = timeout(SECOND / 100, coalescer.run(2 * SECOND, count(Arc::clone(&runs)))).await;
        }
        assert_eq!(runs.load(Relaxed), 5);
    }

    #[tokio::test(start_paused = true)]
    async fn a_rate_limiter_lets_a_burst_through_and_paces_the_rest() {
        let (limiter, began) = (RateLimiter::default(), Instant::now());
        let passed_after = async |_| {
            limiter.acquire(SECOND / 10).await;
            began.elapsed().as_millis()
        };
        assert_eq!(join_all((0..6).map(passed_after)).await, [0, 0, 0, 100, 200, 300]);
    }
}
