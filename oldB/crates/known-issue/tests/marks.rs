use flotilla_known_issue::known_issue;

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
