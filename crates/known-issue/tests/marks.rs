use flotilla_known_issue::{check_despite_the_mark, known_issue, past_the_known_failure};

#[test]
#[known_issue("an-example", fails_with = "the bug")]
fn a_marked_test_may_fail_as_its_mark_says() {
    panic!("{} shows", String::from("the bug"));
}

#[test]
#[should_panic(expected = "a write was lost")]
#[known_issue("an-example", fails_with = "the bug", sometimes)]
fn a_marked_test_that_fails_in_another_way_fails_the_suite() {
    panic!("a write was lost");
}

#[test]
#[should_panic(expected = "take off its mark")]
#[known_issue("an-example", fails_with = "the bug")]
fn a_marked_test_that_passes_fails_the_suite() {}

#[test]
#[known_issue("an-example", fails_with = "the bug", sometimes)]
fn a_bug_that_shows_only_sometimes_need_not_show() {}

/// A harness that finds something else wrong as the known failure unwinds the test.
struct Harness;

impl Drop for Harness {
    fn drop(&mut self) {
        check_despite_the_mark(|| panic!("a node crashed"));
    }
}

#[test]
#[should_panic(expected = "a node crashed")]
#[known_issue("an-example", fails_with = "the bug")]
fn the_known_failure_hides_no_other() {
    let _harness = Harness;
    panic!("the bug");
}

#[test]
#[should_panic(expected = "a write was lost")]
#[known_issue("an-example", fails_with = "the bug")]
fn the_cases_after_one_that_shows_the_bug_still_run() {
    for failure in ["the bug", "a write was lost"] {
        past_the_known_failure(|| panic!("{failure}"));
    }
}
