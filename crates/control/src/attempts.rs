//! What has become of the attempts at one change.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use tonic::{Code, Status};

use crate::AdminError;
use crate::dial::is_refusal;

const NOT_BEGUN: &str = "flotilla-not-begun";

/// Marks the failure of a change that never reached the point at which it could be made.
pub fn not_begun(mut status: Status) -> Status {
    status.metadata_mut().insert(NOT_BEGUN, 1u32.into());
    status
}

pub(crate) fn was_not_begun(status: &Status) -> bool {
    status.metadata().contains_key(NOT_BEGUN)
}

#[derive(Default)]
pub(crate) struct Attempts {
    was_sent: AtomicBool,
    under_way: AtomicUsize,
    /// One has ended with no verdict.
    is_any_lost: AtomicBool,
}

impl Attempts {
    pub async fn send<T>(
        &self,
        call: impl Future<Output = Result<T, Status>>,
    ) -> Result<T, Status> {
        self.was_sent.store(true, Relaxed);
        self.under_way.fetch_add(1, Relaxed);
        let answer = call.await;
        let is_verdict = |it| is_refusal(it) || it.code() == Code::Aborted || was_not_begun(it);
        self.is_any_lost.fetch_or(answer.as_ref().is_err_and(|it| !is_verdict(it)), Relaxed);
        self.under_way.fetch_sub(1, Relaxed);
        answer
    }

    pub fn is_any_under_way(&self) -> bool {
        self.under_way.load(Relaxed) > 0
    }

    pub fn is_any_lost(&self) -> bool {
        self.is_any_lost.load(Relaxed)
    }

    pub fn may_take_effect(&self) -> bool {
        self.is_any_under_way() || self.is_any_lost()
    }

    /// A refusal speaks only for its own attempt.
    pub fn judge(&self, error: AdminError) -> AdminError {
        match error {
            AdminError::TimedOut(problem) if self.was_sent.load(Relaxed) => {
                AdminError::Undecided(problem)
            }
            AdminError::Refused(reason) if self.may_take_effect() => AdminError::Unknown(reason),
            error => error,
        }
    }
}
