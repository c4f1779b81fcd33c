//! The judge can fail: each test doctors an honest history in one way.

use std::time::Duration;

use flotilla_types::{
    Answer, Effect, Error, Item, Limit, LogPage, LogRange, Moment, Mutation, NodeId, Query, Record,
    RequestId, ShardId, Subscription, Write, Written,
};

use super::{Followed, History, LEDGER, ReadRecord, Stream, WriteNo, order};

const KEY: &str = "key";

/// Puts "one" and then "two", each signed, and reads "two" and the ledger.
fn honest() -> History {
    let mut history = History::default();
    let mut signatures = Vec::new();
    for (number, value) in [(1, "one"), (2, "two")] {
        let id = RequestId([number; 16]);
        let signature = Record::undated(2 * u64::from(number), id.0.to_vec().into());
        let put = Mutation::Put { key: KEY.into(), value: value.into() };
        let sign = Mutation::Append { log: LEDGER, record: signature.value.clone() };
        let mutations = vec![put, sign].into();
        let write = history.add_write(Write {
            id,
            partition: "room".into(),
            guards: Vec::new(),
            mutations,
        });
        let began = history.tick(Moment(0));
        history.writes[write.0].attempts.push(began);
        acknowledge(&mut history, write, NodeId(1), signature.position);
        signatures.push(signature);
    }
    let ledger =
        Query::Read { partition: "room".into(), log: LEDGER, range: LogRange::From(0), limit: 0 };
    let page = LogPage { records: signatures.clone(), ..LogPage::default() };
    let get = Query::Get { partition: "room".into(), key: KEY.into() };
    for (query, answer) in [(get, item("two", 3)), (ledger, Answer::Log(page))] {
        let (began, ended) = (history.tick(Moment(0)), history.tick(Moment(0)));
        history.reads.push(ReadRecord { query, answer, began, ended });
    }
    let steps = signatures.into_iter().map(Followed::Record).collect();
    history.streams.push(Stream { wanted: Subscription::log("room", LEDGER, 0), steps });
    history
}

fn acknowledge(history: &mut History, write: WriteNo, leader: NodeId, signed_at: u64) {
    let effects = [signed_at - 1, signed_at].map(|version| Effect { version, counter: None });
    let written = Written { effects: effects[..].into(), shard: ShardId(0), term: 1, leader };
    let ended = history.tick(Moment(0));
    history.acknowledged(write, leader, ShardId(0), &written, ended);
}

fn item(value: &'static str, version: u64) -> Answer {
    Answer::Item(Some(Item::new(KEY.into(), value.into(), version)))
}

fn ledger(history: &mut History) -> &mut LogPage {
    let Answer::Log(page) = &mut history.reads[1].answer else { unreachable!() };
    page
}

fn judge(doctor: impl FnOnce(&mut History)) {
    let mut history = honest();
    doctor(&mut history);
    order::check(&history, Duration::ZERO);
}

#[test]
fn an_honest_history_passes_even_with_an_unknown_outcome() {
    judge(|_| {});
    judge(|history| history.writes[1].outcome = None);
}

#[test]
#[should_panic(expected = "a stale answer, or a lost write")]
fn a_stale_read_is_caught() {
    judge(|history| history.reads[0].answer = item("one", 1));
}

#[test]
#[should_panic(expected = "no order of the writes explains")]
fn a_read_from_the_future_is_caught() {
    judge(|history| (history.reads[0].began, history.reads[0].ended) = Default::default());
}

#[test]
#[should_panic(expected = "a stale answer, or a lost write")]
fn half_a_batch_is_caught() {
    judge(|history| _ = ledger(history).records.pop());
}

#[test]
#[should_panic(expected = "took effect twice")]
fn a_write_applied_twice_is_caught() {
    judge(|history| {
        let records = &mut ledger(history).records;
        records.push(Record { position: 9, ..records[0].clone() });
    });
}

#[test]
#[should_panic(expected = "\"not applied\" was untrue")]
fn an_untrue_refusal_is_caught() {
    judge(|history| {
        let (began, ended) = (history.writes[1].attempts[0], history.tick(Moment(0)));
        history.writes[1].outcome = None;
        history.failed(WriteNo(1), &Error::Overloaded(Limit::Requests), began, ended);
    });
}

#[test]
#[should_panic(expected = "a retry got a different outcome")]
fn a_changed_outcome_is_caught() {
    judge(|history| acknowledge(history, WriteNo(0), NodeId(1), 8));
}

#[test]
#[should_panic(expected = "two leaders")]
fn two_leaders_in_one_term_are_caught() {
    judge(|history| acknowledge(history, WriteNo(0), NodeId(2), 2));
}

#[test]
#[should_panic(expected = "trimmed for no reason")]
fn a_record_that_vanished_is_caught() {
    judge(|history| {
        ledger(history).records.remove(0);
        ledger(history).trimmed_before = Some(3);
    });
}

#[test]
#[should_panic(expected = "a gap or a repeat")]
fn a_gap_in_a_follow_is_caught() {
    judge(|history| _ = history.streams[0].steps.remove(0));
}
