use flotilla_known_issue::known_issue;

#[test]
#[known_issue("An example")]
fn a_marked_test_may_fail() {
    panic!("the bug");
}

#[test]
#[should_panic(expected = "take off its mark")]
#[known_issue("An example")]
fn a_marked_test_that_passes_fails_the_suite() {}

#[test]
#[known_issue("An example", sometimes)]
fn a_bug_that_shows_only_sometimes_need_not_show() {}
