//! What is refused, and that each refusal's way out works.

use super::*;

#[tokio::test]
async fn a_part_that_comes_late_puts_no_key_over_that_of_a_later_part() {
    for (later, late, cause) in [
        ("3", "2", "no higher number"),
        ("march", "february", "--after"),
        ("3", "", "is the first"),
    ] {
        for first in ["role=member", "role=member other:hi@3"] {
            let model = Model::default();
            model.takes(first, later).await;
            model.refuses("hi@2 role=admin", late, cause).await;
            assert_eq!(model.takes("hi@2", late).await, 1);
            assert_eq!(model.value("role"), "member");
        }
    }
}

#[tokio::test]
async fn a_part_puts_its_keys_if_its_number_its_times_or_the_user_shows_that_it_is_later() {
    let model = Model::default();
    for (words, flags) in [
        ("topic=boats", ""),
        ("topic=boats a@1", "january"),
        ("topic=boats b@2", "february"),
        ("topic=boats", "9 february"),
        ("topic=boats", "10"),
    ] {
        model.put("room", "topic", "live");
        model.takes(words, flags).await;
        assert_eq!(model.value("topic"), "boats", "{flags}");
    }
    model.refuses("topic=ships", "members february", "comes after part 10").await;
}

#[tokio::test]
async fn a_named_part_does_not_hide_those_before_it_from_a_part_that_comes_late() {
    for (first, later, late, cause) in [
        ("topic=three", "3", "2", "part 3 came first"),
        ("topic=three", "3", "2 members", "part 3 came first"),
        ("topic=three", "march", "february", "--after"),
        ("topic=three other:c@9", "march", "february", "--after"),
    ] {
        let model = Model::default();
        model.takes(first, later).await;
        model.takes("ann=1 bob=1 cy=1 joins:a@1", &format!("members {later}")).await;
        model.refuses("topic=two b@5", late, cause).await;
        assert_eq!(model.takes("topic=four", "4 members").await, 1);
    }
}

#[tokio::test]
async fn the_first_file_is_not_put_again_when_it_is_given_a_name() {
    let model = Model::default();
    model.takes("topic=boats", "").await;
    model.refuses("topic=boats", "january", "comes after the file without --part").await;
    for part in ["0", "1"] {
        model.refuses("topic=boats", part, "was the first part").await;
        model.refuses("topic=boats other:topic=new", part, "was the first part").await;
    }
    assert_eq!(model.takes("topic=boats", "1 0").await, 1);
}

#[tokio::test]
async fn no_part_goes_in_behind_one_that_has_not_ended() {
    for rest in ["a@1 b@2 c@3", "a@1 b@2"] {
        let model = Model::default();
        model.is_killed("a@1 b@2 c@3", "1", 1).await;
        model.refuses("other:d@4 d@4", "2", "the import of part 1 has not ended").await;
        model.takes(rest, "1").await;
        assert_eq!(model.takes("other:d@4 d@4", "2").await, 2);
    }
}

#[tokio::test]
async fn only_the_last_part_may_be_made_longer_and_an_edit_anywhere_changes_nothing() {
    let model = Model::default();
    model.takes("a@1 b@2", "1").await;
    model.refuses("other:new@1 x@1 b@2 c@3", "1", "may be an edited copy").await;
    assert_eq!(model.takes("a@1 b@2 c@3", "1").await, 1);
    model.takes("d@4", "2").await;
    model.refuses("a@1 b@2 c@3 d@4", "1", "a further part has been imported since").await;
    model.refuses("a@1 b@2", "1", "took 1 more lines").await;
}

#[tokio::test]
async fn a_part_that_may_repeat_the_last_records_is_refused_until_it_is_added_to_their_file() {
    let model = Model::default();
    model.takes("a@1 b@2 c@2", "1").await;
    model.refuses("b@2 c@2 d@3", "2", "may repeat").await;
    model.refuses("a@1", "2", "its time is before").await;
    model.refuses("x@2", "0", "no higher number").await;
    assert_eq!(model.takes("a@1 b@2 c@2 b@2 c@2 d@3", "1").await, 3);
    assert_eq!(model.takes("e@3", "2").await, 1);
}

#[tokio::test]
async fn an_import_stops_if_its_partition_is_dropped_under_it() {
    let (model, lines) = (Model::default(), lines("a@1 b@2 c@3 d@4 e@5"));
    let drop = async {
        while model.written.borrow().is_empty() {
            tokio::task::yield_now().await;
        }
        model.keys.take();
    };
    let error = tokio::join!(model.run(0, &lines, "", 1), drop).0.unwrap_err();
    assert!(error.contains("has changed or removed the key"), "{error}");
    assert_eq!(model.written.borrow().len(), 1);
}

#[tokio::test]
async fn no_key_grows_with_the_number_of_parts() {
    let model = Model::default();
    for part in (0..200).chain([0, 100, 199]) {
        model.takes(&format!("hi@{part}"), &part.to_string()).await;
    }
    assert_eq!(model.written.borrow().len(), 200);
    let largest = model.keys.borrow().values().map(|it| it.value.len()).max().unwrap();
    assert!(largest < 300, "a key holds {largest} bytes");
}

#[tokio::test]
async fn a_part_is_refused_if_it_repeats_any_of_the_records_that_share_the_last_time() {
    let model = Model::default();
    model.takes("v@1 w@2 x@2 y@2 z@2", "1").await;
    assert_eq!(model.takes("new@2", "2").await, 1);
    for repeated in ["w@2 a@3", "y@2 a@2", "z@2"] {
        model.refuses(repeated, "3", "may repeat").await;
    }
    // So many are not noted, and nothing then shows that a record is new.
    model.takes(&Vec::from_iter((0..200).map(|it| format!("{it}@3"))).join(" "), "3").await;
    model.refuses("0@3", "4", "may repeat").await;
    assert_eq!(model.takes("later@4", "4").await, 1);
}
