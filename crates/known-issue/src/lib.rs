//! Marks a test as expected to show a bug that is still open, and to fail in no other way.
//!
//! The test asserts the promise, as it will once the bug is fixed, and still runs. The mark names
//! an entry of docs/known-issues, and `scripts/known-issues.sh` checks that it is there.
//!
//! A mark holds for the test's own thread.

use std::any::Any;
use std::cell::RefCell;
use std::io::Write;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

pub use flotilla_known_issue_macro::known_issue;

struct Mark {
    /// A panic whose message holds this is the known issue.
    fails_with: Option<&'static str>,
    has_shown: bool,
    other_failures: Vec<String>,
}

thread_local! {
    static MARK: RefCell<Option<Mark>> = const { RefCell::new(None) };
}

/// What the attribute turns a test into. `test` says whether it needed an excuse of another kind.
#[doc(hidden)]
pub fn run(
    id: &str,
    fails_with: Option<&'static str>,
    may_pass: bool,
    test: impl FnOnce() -> bool,
) {
    MARK.set(Some(Mark { fails_with, has_shown: false, other_failures: Vec::new() }));
    let mut shows = false;
    past_the_known_failure(|| shows = test());
    let Mark { has_shown, other_failures, .. } = MARK.take().expect("marks are not nested");
    assert!(other_failures.is_empty(), "the mark does not excuse {other_failures:#?}");
    shows |= has_shown;
    assert!(shows || may_pass, "this test passes now: take off its mark, and the known issue {id}");
    let outcome = if shows { "still shows" } else { "did not show this time" };
    // Unlike `eprintln!`, a write is not captured by the test harness.
    _ = std::io::stderr().write_all(format!("known issue {outcome}: {id}\n").as_bytes());
}

/// Runs one of a test's cases, and returns even if that fails as the mark says, so that the others run.
pub fn past_the_known_failure(case: impl FnOnce()) {
    let Err(panic) = catch_unwind(AssertUnwindSafe(case)) else { return };
    MARK.with_borrow_mut(|mark| match mark {
        Some(mark) if mark.fails_with.is_some_and(|it| message(&*panic).contains(it)) => {
            mark.has_shown = true;
        }
        _ => resume_unwind(panic),
    });
}

/// In a marked test, runs a check whose failure the mark does not excuse. In any other, does nothing.
///
/// It never panics, so a harness may call it as it is dropped, after the known failure has ended the test.
pub fn check_despite_the_mark(check: impl FnOnce()) {
    if MARK.with_borrow(Option::is_some)
        && let Err(panic) = catch_unwind(AssertUnwindSafe(check))
    {
        let failure = message(&*panic).to_owned();
        MARK.with_borrow_mut(|mark| mark.as_mut().map(|it| it.other_failures.push(failure)));
    }
}

fn message(panic: &(dyn Any + Send)) -> &str {
    let formatted = panic.downcast_ref::<String>().map(String::as_str);
    formatted.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default()
}
