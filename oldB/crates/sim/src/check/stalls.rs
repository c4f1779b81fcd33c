//! The 5 s within which writes must resume, and the longer stall that a known issue's mark excuses.
//!
//! An excused stall does not end its story, so every other check still judges all of it.

use std::cell::Cell;
use std::time::Duration;

use crate::dice::secs;
use crate::sim::Sim;

pub const PROMISE: Duration = secs(5);

/// How long writes may wait in a test that is marked with a known issue.
#[derive(Clone, Copy)]
pub enum ExcusedStall {
    UpTo(Duration),
    /// The story holds back what the writes wait for. They must resume in time once it stops.
    UntilHealed,
}

thread_local! {
    static EXCUSED: Cell<Option<ExcusedStall>> = const { Cell::new(None) };
    static HAS_SHOWN: Cell<bool> = const { Cell::new(false) };
}

impl ExcusedStall {
    /// Runs `test` on this thread, and returns whether it needed the excuse.
    pub fn shows_in(self, test: impl FnOnce()) -> bool {
        EXCUSED.set(Some(self));
        HAS_SHOWN.set(false);
        test();
        EXCUSED.set(None);
        HAS_SHOWN.get()
    }
}

/// The excuse for a stall that has outlasted the promise, if the test has one.
fn excuse() -> Option<ExcusedStall> {
    HAS_SHOWN.set(true);
    EXCUSED.get()
}

/// Whether a write that has waited so long is within the promise, or within its excuse.
pub fn is_in_time(wait: Duration) -> bool {
    wait <= PROMISE || matches!(excuse(), Some(ExcusedStall::UpTo(limit)) if wait <= limit)
}

impl Sim {
    /// Whether writes resume within the promise, or within their excuse. `resume_within` runs the
    /// cluster until they do, for at most the time that it is given.
    pub fn resumes_in_time(
        &mut self,
        mut resume_within: impl FnMut(&mut Sim, Duration) -> bool,
    ) -> bool {
        resume_within(self, PROMISE) || self.resumes_as_excused(resume_within)
    }

    /// The same, for writes that have already waited out the promise.
    pub fn resumes_as_excused(
        &mut self,
        mut resume_within: impl FnMut(&mut Sim, Duration) -> bool,
    ) -> bool {
        match excuse() {
            None => false,
            Some(ExcusedStall::UpTo(limit)) => resume_within(self, limit - PROMISE),
            Some(ExcusedStall::UntilHealed) => {
                self.heal_all();
                resume_within(self, PROMISE)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_is_excused_only_under_a_mark_and_up_to_its_limit() {
        let mark = ExcusedStall::UpTo(secs(8));
        assert!(!mark.shows_in(|| assert!(is_in_time(secs(5)))));
        assert!(mark.shows_in(|| assert!(is_in_time(secs(8)) && !is_in_time(secs(9)))));
        assert!(!is_in_time(secs(6)));
    }
}
