//! Sends a stream's refusals together, and at most every 50 ms.
//!
//! However cheap a refusal is, a client that retries at once will spend a core on them. This way
//! each of its calls comes back only twenty times a second. A lone refusal is not delayed.

use std::time::Duration;

use flotilla_multiraft::admission::{Load, Permit};
use flotilla_types::Moment;

use crate::api::grpc::encoded_replies::EncodedReplies;

const INTERVAL: Duration = Duration::from_millis(50);
/// More than this are sent without waiting, as are any that there is no room to keep.
const MOST_BYTES: usize = 256 << 10;

/// How long to keep back the refusal of a write that would have waited too long. A caller
/// that is waiting sends no retry.
pub fn delay_for(timeout: Duration) -> Duration {
    (timeout / 2).min(Duration::from_millis(500))
}

pub struct PacedRefusals {
    pub waiting: EncodedReplies,
    permit: Permit,
    /// Of the pause since the last were sent.
    pause_ends: Moment,
    /// After the next are sent.
    next_pause: Duration,
}

impl PacedRefusals {
    pub fn new(permit: Permit) -> PacedRefusals {
        PacedRefusals {
            waiting: EncodedReplies::default(),
            permit,
            pause_ends: Moment(0),
            next_pause: INTERVAL,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.count() == 0
    }

    /// For calls that were refused because they would have waited too long.
    pub fn slow_down(&mut self, timeout: Duration) {
        self.next_pause = delay_for(timeout).max(INTERVAL);
    }

    /// `None` if there are none.
    pub fn due_at(&self) -> Option<Moment> {
        (!self.is_empty()).then_some(self.pause_ends)
    }

    /// Ask again after adding any.
    pub fn take_due(&mut self, now: impl FnOnce() -> Moment) -> Option<EncodedReplies> {
        let (due_at, now, bytes) = (self.due_at()?, now(), self.waiting.byte_count());
        if now < due_at
            && bytes <= MOST_BYTES
            && self.permit.grow(Load::bytes(bytes - self.permit.load().bytes)).is_ok()
        {
            return None;
        }
        self.pause_ends = now + std::mem::replace(&mut self.next_pause, INTERVAL);
        self.permit.resize(Load::default());
        Some(std::mem::take(&mut self.waiting))
    }
}

#[cfg(test)]
mod tests {
    use flotilla_multiraft::admission::Budget;
    use flotilla_types::{Error, Limit};

    use super::*;

    #[test]
    fn only_refusals_that_follow_others_wait_and_only_while_there_is_room() {
        let budget = Budget::new(Limit::Buffers, Load::bytes(10_000));
        let (mut refusals, mut now) = (PacedRefusals::new(budget.permit()), Moment(0));
        // After a rest of this many milliseconds, this many refusals wait for that many.
        for (rest_ms, count, wait_ms) in [(0, 5, 0), (10, 5, 40), (0, 5000, 0), (60, 5, 0)] {
            now = now + Duration::from_millis(rest_ms);
            let began = now;
            refusals.waiting.push_all(0..count, Error::NoQuorum);
            let sent = refusals.take_due(|| now).or_else(|| {
                now = refusals.due_at().unwrap();
                assert!(refusals.take_due(|| Moment(now.0 - 1)).is_none());
                refusals.take_due(|| now)
            });
            assert_eq!(sent.unwrap().count(), count as usize);
            assert_eq!(((now - began).as_millis(), budget.used().bytes), (wait_ms, 0));
        }
    }
}
