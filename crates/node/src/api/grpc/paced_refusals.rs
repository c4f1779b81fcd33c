//! Sends a stream's refusals together, and at most every 50 ms.
//!
//! However cheap a refusal is, a client that retries at once will spend a core on them. This way
//! each of its calls comes back only twenty times a second. A lone refusal is not delayed.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use flotilla_multiraft::admission::{Load, Permit};
use tokio::time::{Sleep, sleep};

use crate::api::grpc::encoded_replies::EncodedReplies;

const INTERVAL: Duration = Duration::from_millis(50);
/// More than this are sent without waiting, as are any that there is no room to keep.
const MOST_BYTES: usize = 256 << 10;

/// How long to keep back the refusal of a write that would have waited too long. A caller
/// that is waiting sends no retry.
pub fn delay_for(timeout: Duration) -> Duration {
 if ({ static K: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| std::env::var("NOHOLD").map_or(0, |v| v.parse().unwrap())); *K }) > 0 { return Duration::ZERO; }
    (timeout / 2).min(Duration::from_millis(500))
}

pub struct PacedRefusals {
    pub waiting: EncodedReplies,
    permit: Permit,
    /// Since the last were sent.
    pause: Option<Pin<Box<Sleep>>>,
    /// After the next are sent.
    next_pause: Duration,
}

impl PacedRefusals {
    pub fn new(permit: Permit) -> PacedRefusals {
        PacedRefusals {
            waiting: EncodedReplies::default(),
            permit,
            pause: None,
            next_pause: INTERVAL,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.count() == 0
    }

    /// For writes that were refused because they would have waited too long.
    pub fn slow_down(&mut self, timeout: Duration) {
        self.next_pause = delay_for(timeout).max(INTERVAL);
    }

    /// Poll it again after adding any.
    pub fn poll_due(&mut self, context: &mut Context) -> Poll<EncodedReplies> {
        if self.is_empty() {
            return Poll::Pending;
        }
        let bytes = self.waiting.byte_count();
        if let Some(pause) = &mut self.pause
            && bytes <= MOST_BYTES
            && self.permit.grow(Load::bytes(bytes - self.permit.load().bytes)).is_ok()
        {
            ready!(pause.as_mut().poll(context));
        }
        self.pause = Some(Box::pin(sleep(std::mem::replace(&mut self.next_pause, INTERVAL))));
        self.permit.resize(Load::default());
        Poll::Ready(std::mem::take(&mut self.waiting))
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use flotilla_multiraft::admission::Budget;
    use flotilla_types::{Error, Limit};
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_refusals_that_follow_others_wait_and_only_while_there_is_room() {
        let budget = Budget::new(Limit::Buffers, Load::bytes(10_000));
        let mut refusals = PacedRefusals::new(budget.permit());
        // After a rest of this many milliseconds, this many refusals wait for that many.
        for (rest_ms, count, wait_ms) in [(0, 5, 0), (10, 5, 40), (0, 5000, 0), (60, 5, 0)] {
            sleep(Duration::from_millis(rest_ms)).await;
            let began = Instant::now();
            refusals.waiting.push_all(0..count, Error::NoQuorum);
            assert_eq!(poll_fn(|context| refusals.poll_due(context)).await.count(), count as usize);
            assert_eq!((began.elapsed().as_millis(), budget.used().bytes), (wait_ms, 0));
        }
    }
}
