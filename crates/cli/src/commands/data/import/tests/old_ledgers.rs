//! Ledgers as releases 0.2 and 0.3 stored them.

use super::ledger::{Digest, name_hash};
use super::*;

const LOG: &str = "flotilla/import/3e9db079ffc99ceb";
const KEYS: &str = "flotilla/import/keys";
const JANUARY: &str = "topic=boats a@1";
const FEBRUARY: &str = "topic=trains b@2 c@2";

fn with(ledgers: &[(&str, &str)], records: &str) -> Model {
    let model = Model::default();
    ledgers.iter().for_each(|&(key, text)| model.put("room", key.to_owned(), text.to_owned()));
    model.written.borrow_mut().extend(lines(records).into_iter().map(|line| (0, line)));
    model.put("room", "topic", "live");
    model
}

/// What release 0.3 left after those two files, each under its name. With `pages`, as if there had been 500.
fn of_0_3(pages: bool) -> Model {
    let january = "run 1 1cc22610d11c1015 1 1cc22610d11c1015 c712ed31a2c8b12b 174876e83e8\n";
    let february = "run 1 7cff85491a65220c 2 c905734b7047d54c 29904b2f93d0f992 174876e87d0\n";
    let claims =
        "claim 82d7ba6bb1efff15 c712ed31a2c8b12b 0\nclaim c78ef26509800367 29904b2f93d0f992 1\n";
    let tail = "tail 174876e87d0 0 77a930793c6964e9 ca1dc813df4548e0\n";
    let keys = format!(
        "run 1 d1bf960f5da1c2a 1 d1bf960f5da1c2a c712ed31a2c8b12b 174876e83e8\n\
         run 1 373726413908676e 1 373726413908676e 29904b2f93d0f992 174876e87d0\n{claims}\
         tail 0 0 d1d39f39081dcc12 b68c42d2b64c820c\nnames dfcf80027cfbf46 dfcf80027cfbf46\n"
    );
    let log =
        if pages { ["pages 1\n", february, "", tail] } else { [january, february, claims, tail] };
    let page = (&format!("{LOG}/page-0")[..], &[january, claims].concat()[..]);
    with(&[(LOG, &log.concat()[..]), (KEYS, &keys), page][..2 + usize::from(pages)], "a@1 b@2 c@2")
}

/// A line of release 0.2, for a run that has taken these lines.
fn run_of_0_2(name: &str, opening: &str, all: &str) -> String {
    let digest = |words: &str| {
        let hash = |(_, mutation): Line| match mutation {
            Mutation::Put { key, value } => [key, value, Bytes::from_iter([0; 8])],
            Mutation::AppendAt { log, record, time } => {
                [log, record, Bytes::from_iter(time.0.to_le_bytes())]
            }
            _ => unreachable!(),
        };
        let hashes =
            lines(words).into_iter().map(hash).map(|[a, b, c]| lines::hash(0, &[&a, &b, &c]));
        let Digest { entries, hash } = hashes.fold(Digest::default(), Digest::then);
        format!("{entries:x} {hash:x}")
    };
    let name = if name.is_empty() { 0 } else { name_hash(name) };
    format!("{name:x} {} {}\n", digest(opening), digest(all))
}

#[tokio::test]
async fn parts_that_release_0_3_imported_are_passed_over_finished_and_followed() {
    for pages in [false, true] {
        let model = of_0_3(pages);
        let rerun = async |february| {
            assert_eq!(
                model.takes(JANUARY, "january").await + model.takes(february, "february").await,
                0
            );
        };
        rerun(FEBRUARY).await;
        model.refuses("topic=trains b@2 x@2", "february", "edited copy").await;
        model.refuses(FEBRUARY, "2 earlier-releases", "may repeat").await;
        model.refuses("c@2 d@3", "3", "may repeat").await;
        model.refuses("topic=ships", "3", "add --after").await;
        model.refuses("topic=boats a@1 b@2 c@2 d@3", "january", "a further part").await;
        let longer = "topic=trains b@2 c@2 d@2 pin=1";
        assert_eq!(model.takes(longer, "february").await, 2);
        assert_eq!(model.value("topic"), "live");
        assert_eq!(model.takes("topic=ships e@3", "march").await, 2);
        rerun(longer).await;
        assert_eq!(model.value("topic"), "ships");
    }
    assert_eq!(of_0_3(false).takes("topic=ships x@2 d@3", "3 earlier-releases").await, 3);
    assert_eq!(of_0_3(false).takes("topic=ships", "3 earlier-releases").await, 1);
}

/// `role=member a@3` as part 3.
const KEYS_OF_PART_3: &str = "run 1 b2091e186b7802fe 1 b2091e186b7802fe 856a53e5178f7c2 174876e8bb8\n\
    claim 7324dc1e7e9474f0 856a53e5178f7c2 0\n";

#[tokio::test]
async fn later_times_do_not_let_a_lower_number_go_over_the_keys_of_release_0_3() {
    let model = with(&[(KEYS, KEYS_OF_PART_3)], "a@3");
    model.refuses("role=admin b@5", "2", "--after earlier-releases").await;
    model.takes("ann=1 joins:a@4", "members earlier-releases").await;
    model.refuses("role=admin b@5", "2", "--after earlier-releases").await;
    assert_eq!(model.takes("role=admin b@5", "4 earlier-releases").await, 2);
    assert_eq!(model.takes("role=owner", "5").await, 1);
}

#[tokio::test]
async fn naming_one_part_does_not_vouch_for_keys_whose_part_release_0_2_forgot() {
    let model = with(&[(KEYS, &run_of_0_2("", "topic=three", "topic=three"))], "a@1");
    model.refuses("topic=two", "2 1", "--after earlier-releases").await;
    assert_eq!(model.takes("topic=four", "4 earlier-releases").await, 1);
}

#[tokio::test]
async fn no_part_goes_in_behind_one_that_an_earlier_release_may_have_left_unfinished() {
    let model = of_0_3(false);
    for flags in ["3", "march", "march february"] {
        model.refuses("e@9", flags, "whether it finished").await;
    }
    assert_eq!(model.takes("b@2 c@2 d@3", "february").await, 1);
    assert_eq!(model.takes("e@9", "march").await, 1);
}

#[tokio::test]
async fn a_part_that_release_0_3_let_in_late_does_not_go_on_over_the_later_one() {
    // `role=member a@3` as part 3, and then `other=x` as part 2.
    let keys = "run 1 b2091e186b7802fe 1 b2091e186b7802fe 856a53e5178f7c2 174876e8bb8\n\
        run 1 83acc8f9d0f57170 1 83acc8f9d0f57170 e4d786feeeb996e6 ffffffffffffffff\n\
        claim 7324dc1e7e9474f0 856a53e5178f7c2 0\nclaim fb95a7322f5da314 e4d786feeeb996e6 1\n\
        tail 0 0 2ff12f7890d99d07 c41ea301145c8657\nnames 9899248e016e0df5 7681e38b2de7c582\n";
    let model = with(&[(KEYS, keys)], "a@3");
    assert_eq!(model.takes("other=x", "2").await, 0);
    model.refuses("other=x role=admin", "2", "release 0.2 or 0.3").await;
    model.refuses("role=admin", "1", "release 0.2 or 0.3").await;
}

#[tokio::test]
async fn a_later_part_is_not_passed_over_though_its_keys_are_just_those_that_release_0_2_imported()
{
    let (log, keys) = (run_of_0_2("1", "a@1", "a@1"), run_of_0_2("", "topic=boats", "topic=boats"));
    let model = with(&[(LOG, &log), (KEYS, &keys)], "a@1");
    assert_eq!(model.takes(JANUARY, "1").await, 0);
    assert_eq!(model.value("topic"), "live");
    model.refuses("topic=boats b@2", "2", "add --after").await;
    assert_eq!(model.takes("topic=boats b@2", "2 earlier-releases").await, 2);
    assert_eq!(model.value("topic"), "boats");

    model.put("room", "topic", "live");
    assert_eq!(model.takes(JANUARY, "1").await + model.takes("topic=boats b@2", "2 1").await, 0);
    assert_eq!(model.value("topic"), "live");
}

#[tokio::test]
async fn a_part_whose_keys_release_0_2_has_forgotten_does_not_put_them_again() {
    let log = run_of_0_2("1", "a@1", "a@1") + &run_of_0_2("2", "b@2", "b@2");
    let model = with(&[(LOG, &log), (KEYS, &run_of_0_2("", "ann=1", "ann=1"))], "a@1 b@2");
    for keys in ["topic=boats", "ann=1 bob=1"] {
        model.refuses(&format!("{keys} a@1"), "1", "finish it with that release").await;
        model.refuses(keys, "", "finish it with that release").await;
    }
    assert_eq!(model.takes("a@1", "1").await, 0);
}

#[tokio::test]
async fn an_import_that_release_0_2_began_is_finished_and_no_record_of_it_goes_in_twice() {
    let (log, keys) = (run_of_0_2("", "a@1", "a@1 b@2"), run_of_0_2("", "x=1 y=1 z=1", "x=1"));
    let model = with(&[(LOG, &log), (KEYS, &keys)], "a@1 b@2");
    model.refuses("b@2 c@3", "2", "may repeat").await;
    assert_eq!(model.takes("a@1 x=1 b@2 y=1 c@3 z=1", "").await, 3);
    model.refuses("x=0", "1", "release 0.2 or 0.3").await;

    // Its log has been dropped.
    let model = with(&[(LOG, &log)], "other:a@1");
    model.refuses("a@1 b@2", "2", "may repeat").await;
}

#[tokio::test]
async fn a_ledger_that_no_release_wrote_stops_the_import() {
    for text in ["", "hello", "{}", "pages 1\n", "claim 1 1 0\n"] {
        with(&[(LOG, text)], "a@1").refuses("b@2", "2", "has changed or removed the key").await;
    }
}
