//! A session, against a host that the tests play.

use std::time::Duration;

use flotilla_shard::Lacks;
use flotilla_types::{
    Answer, Error, Event, Item, Limit, LogPage, LogRange, Moment, Query, Record, ScanPage, ShardId,
    Start, Subscription,
};

use super::{Audience, Notice, Session, Wish};

#[test]
fn a_stream_is_reassured_only_if_every_worker_is_sure() {
    for answers in [[true, true], [true, false], [false, true]] {
        let mut session = Session::default();
        let heartbeats = answers.map(|is_sure| {
            session.on_notices(vec![Notice::Polled { is_sure, workers: 2 }], 0, Moment(0));
            session.take(Moment(0)).unwrap().is_some_and(|it| it.is_heartbeat)
        });
        assert_eq!(heartbeats, [false, answers == [true, true]]);
    }
}

#[test]
fn subscriptions_whose_reads_hang_are_ended_and_a_late_answer_is_ignored() {
    let mut session =
        following(&[3, 5], |id| Notice::Behind { id, through: 9, may_be_restored: false });
    assert_eq!(reads(&mut session), [(0, 3)]);

    // A read has hung by then, but no subscription is yet ended merely for being unserved.
    let later = Moment(0) + Duration::from_millis(3200);
    let events = session.take(later).unwrap().map(|mut it| Vec::from_iter(it.unshared()));
    assert_eq!(events, Some([0, 1].map(|id| (id, Event::Ended(Error::DeadlinePassed))).into()));
    assert!(session.take(later).unwrap().is_none());
    assert_eq!((session.joining(), session.held_bytes()), (0, 0));

    let mut reads = Vec::new();
    session.add(2, ShardId(0), Subscription::log("room", "log", 7));
    session.start(later, Ok(()), &mut Vec::new(), &mut reads);
    session.on_notices(
        vec![Notice::Behind { id: 2, through: 9, may_be_restored: false }],
        0,
        later,
    );
    session.start(later, Ok(()), &mut Vec::new(), &mut reads);
    assert!(matches!(reads[..], [(2, _, Query::Read { range: LogRange::From(7), .. })]));

    session.on_answer(0, page(&record(3, 10), false));
    assert!(session.take(later).unwrap().is_none());
    session.cancel(2);
    assert_eq!((session.joining(), session.held_bytes()), (0, 0));
}

fn record(position: u64, bytes: usize) -> Record {
    Record::undated(position, vec![7; bytes].into())
}

/// Follows one log from each of `starts`, with ids from 0, and has the host `answer` each add.
fn following(starts: &[u64], answer: impl Fn(u64) -> Notice) -> Session {
    let mut session = Session::default();
    for (id, &from) in (0..).zip(starts) {
        session.add(id, ShardId(0), Subscription::log("room", "log", from));
    }
    assert_eq!(reads(&mut session), []);
    session.on_notices((0..starts.len() as u64).map(answer).collect(), 0, Moment(0));
    deliveries(&mut session);
    session
}

/// The ids and first positions of those that it begins.
fn reads(session: &mut Session) -> Vec<(u64, u64)> {
    let mut reads = Vec::new();
    session.start(Moment(0), Ok(()), &mut Vec::new(), &mut reads);
    Vec::from_iter(reads.into_iter().map(|(id, _, query)| match query {
        Query::Read { range: LogRange::From(from), .. } => (id, from),
        other => panic!("{other:?}"),
    }))
}

/// Each event with its audience.
fn deliveries(session: &mut Session) -> Vec<Vec<(Vec<u64>, Event)>> {
    let all = std::iter::from_fn(|| session.take(Moment(0)).unwrap());
    all.map(|it| it.events.into_iter().map(|(ids, it)| (ids.to_vec(), it)).collect()).collect()
}

fn page(record: &Record, more: bool) -> Result<Answer, Error> {
    Ok(Answer::Log(LogPage { records: vec![record.clone()], more, ..LogPage::default() }))
}

#[test]
fn followers_at_one_position_share_a_read_even_if_the_first_is_cancelled() {
    let mut session =
        following(&[3, 3, 3, 5], |id| Notice::Behind { id, through: 9, may_be_restored: false });
    assert_eq!(reads(&mut session), [(0, 3)]);
    session.cancel(0);
    session.on_answer(0, page(&record(3, 10), true));
    assert_eq!(deliveries(&mut session), [[(vec![1, 2], Event::Record(record(3, 10)))]]);
    assert_eq!(reads(&mut session), [(3, 5), (1, 4)]);

    session.on_answer(1, Err(Error::NoQuorum));
    let ended = [1, 2].map(|id| (vec![id], Event::Ended(Error::NoQuorum)));
    assert_eq!(deliveries(&mut session), [ended]);
}

#[test]
fn followers_for_which_a_shared_page_is_too_large_read_it_again() {
    let mut session =
        following(&[3; 5], |id| Notice::Behind { id, through: 9, may_be_restored: false });
    let large = record(3, 400_000);
    assert_eq!(reads(&mut session), [(0, 3)]);
    session.on_answer(0, page(&large, true));
    assert!(deliveries(&mut session) == [[(vec![0, 1], Event::Record(large))]]);
    assert_eq!(reads(&mut session), [(2, 3)]);
}

#[test]
fn a_record_waits_once_for_all_its_followers_and_those_still_owed_it_lose_it_when_it_is_edited() {
    let mut session =
        following(&[0; 5], |id| Notice::Joined { id, through: 0, lacks: Lacks::Nothing });
    let large = Event::Record(record(1, 400_000));
    let notice = Notice::Event(Audience::from_iter(0..5), ShardId(0), large.clone());
    session.on_notices(vec![notice], 500_000, Moment(0));
    let mut first = session.take(Moment(0)).unwrap().unwrap();
    assert!(first.unshared().eq([0, 1, 2].map(|id| (id, large.clone()))));

    let edits = (0..5).map(|id| Notice::Edited { id, position: 1 });
    session.on_notices(edits.collect(), 0, Moment(0));
    let ended = [3, 4].map(|id| (vec![id], Event::Ended(Error::Overloaded(Limit::Buffers))));
    assert!(deliveries(&mut session) == [ended]);
    let cancelled = Vec::from_iter(session.cancellations());
    assert!(matches!(cancelled[..], [Wish::Cancel(3), Wish::Cancel(4)]));
    assert_eq!(session.backlog_bytes(), 0);
}

/// Runs the session at a time in milliseconds, for a client that takes all at once. Returns the events.
fn run_at(session: &mut Session, ms: u64, notices: Vec<Notice>) -> Vec<Event> {
    let (now, mut events, mut wishes) =
        (Moment(0) + Duration::from_millis(ms), Vec::new(), Vec::new());
    session.on_notices(notices, 0, now);
    while let Some(mut delivery) = session.take(now).unwrap() {
        events.extend(delivery.unshared().map(|it| it.1));
    }
    session.start(now, Ok(()), &mut wishes, &mut Vec::new());
    if wishes.iter().any(|it| matches!(it, Wish::Poll)) {
        session.on_notices(vec![Notice::Polled { is_sure: true, workers: 1 }], 0, now);
    }
    events
}

#[test]
fn a_watch_whose_slow_probe_is_followed_by_a_slow_read_is_ended_in_time() {
    let mut session = Session::default();
    session.add(1, ShardId(0), Subscription::prefix("room", ""));
    run_at(&mut session, 0, vec![]);
    let joined = Notice::Joined { id: 1, through: 9, lacks: Lacks::State };
    assert_eq!(run_at(&mut session, 3400, vec![joined]), [Event::Reset]);
    assert_eq!(session.wake_at(Moment(0)), Moment(0) + Duration::from_millis(3500));
    assert_eq!(run_at(&mut session, 3500, vec![]), [Event::Ended(Error::DeadlinePassed)]);
}

#[test]
fn an_add_that_waited_to_be_read_is_ended_that_much_sooner() {
    let mut session = Session::default();
    session.add(1, ShardId(0), Subscription::log("room", "log", 0));
    session.note_wait(1, Duration::from_secs(2), Moment(0) + Duration::from_secs(2));
    assert_eq!(run_at(&mut session, 2000, vec![]), []);
    assert_eq!(run_at(&mut session, 3500, vec![]), [Event::Ended(Error::DeadlinePassed)]);
}

#[test]
fn a_subscription_whose_add_goes_unanswered_is_ended_and_gets_nothing_after_that() {
    let event = Notice::Event(Audience::from_iter([1]), ShardId(0), Event::Record(record(1, 1)));
    let joined = Notice::Joined { id: 1, through: 9, lacks: Lacks::Nothing };
    let left = Notice::Left { id: 1, name_bytes: 7, error: None };
    for late in [
        vec![event, joined, left],
        vec![Notice::Behind { id: 1, through: 9, may_be_restored: false }],
    ] {
        let mut session = Session::default();
        session.add(1, ShardId(0), Subscription::log("room", "log", 0));
        run_at(&mut session, 0, vec![]);
        assert_eq!(run_at(&mut session, 3500, vec![]), [Event::Ended(Error::DeadlinePassed)]);
        assert_eq!(run_at(&mut session, 3600, late), []);
        assert_eq!((session.joining(), session.held_bytes()), (0, 0));
    }
}

#[test]
fn the_time_that_a_client_takes_over_a_page_does_not_end_its_subscription() {
    let mut session =
        following(&[3], |id| Notice::Behind { id, through: 9, may_be_restored: false });
    assert_eq!(reads(&mut session), [(0, 3)]);
    session.on_answer(0, page(&record(3, 10), true));
    assert!(session.take(Moment(0)).unwrap().is_some());
    assert_eq!(run_at(&mut session, 60_000, vec![]), []);
    assert_eq!(session.joining(), 1);
}

#[test]
fn a_page_that_has_waited_behind_other_events_is_read_again_but_a_slow_read_is_not() {
    let mut session =
        following(&[3], |id| Notice::Behind { id, through: 9, may_be_restored: false });
    assert_eq!(reads(&mut session), [(0, 3)]);
    session.on_answer(0, page(&record(3, 10), true));
    let mut now = Moment(0);
    // Each delivery is taken promptly, and is full of another subscription's events.
    for position in 10..30 {
        let event = Event::Record(record(position, 1 << 20));
        let notice = Notice::Event(Audience::from_slice(&[1]), ShardId(0), event);
        session.on_notices(vec![notice], usize::MAX, now);
        assert_eq!(session.take(now).unwrap().unwrap().events.len(), 1);
        now = now + Duration::from_millis(50);
    }
    assert!(session.take(now).unwrap().is_none(), "its record may have been erased");

    session.start(now, Ok(()), &mut Vec::new(), &mut Vec::new());
    assert!(session.take(now).unwrap().is_none());
    session.on_answer(0, page(&record(4, 10), true));
    let mut delivery = session.take(now + Duration::from_secs(1)).unwrap().unwrap();
    assert!(delivery.unshared().eq([(0, Event::Record(record(4, 10)))]));
}

#[test]
fn a_node_that_is_short_of_room_sends_and_reads_less_at_a_time() {
    let mut session =
        following(&[3], |id| Notice::Behind { id, through: 9, may_be_restored: false });
    session.set_room_for_deliveries(128 * 25_000, usize::MAX);
    assert_eq!(reads(&mut session), [(0, 3)]);
    let records = Vec::from_iter((3..=9).map(|position| record(position, 10_000)));
    session.on_answer(0, Ok(Answer::Log(LogPage { records, ..LogPage::default() })));
    assert!(
        deliveries(&mut session) == [[3, 4].map(|it| (vec![0], Event::Record(record(it, 10_000))))]
    );

    let mut reads = Vec::new();
    session.start(Moment(0), Ok(()), &mut Vec::new(), &mut reads);
    assert!(matches!(reads[..], [(0, _, Query::Read { range: LogRange::From(5), limit: 2, .. })]));
    session.on_answer(0, Err(Error::Overloaded(Limit::Buffers)));
    assert!(deliveries(&mut session).is_empty());
    session.start(Moment(0) + Duration::from_millis(50), Ok(()), &mut Vec::new(), &mut reads);
    assert!(matches!(reads[1], (0, _, Query::Read { range: LogRange::From(5), limit: 1, .. })));
}

/// A client takes a delivery each `pause`, while a watch has `bytes` of new events for each. Returns what
/// subscription 0 is sent in 4 s, and how many events the watch is.
fn beside_a_busy_watch(
    session: &mut Session,
    pause: Duration,
    bytes: usize,
) -> (Vec<Event>, usize) {
    let (mut now, mut followed, mut watched) = (Moment(0), Vec::new(), 0);
    let notice = |id, event| Notice::Event(Audience::from_slice(&[id]), ShardId(0), event);
    let mut client_was_away = true;
    while now < Moment(0) + Duration::from_secs(4) {
        if client_was_away {
            let item = Event::Item(Item::new("key".into(), vec![7; bytes / 4].into(), 1));
            session.on_notices(
                [(); 4].iter().map(|()| notice(9, item.clone())).collect(),
                usize::MAX,
                now,
            );
            now = now + pause;
        }
        let delivery = session.take(now).unwrap();
        client_was_away = delivery.is_some();
        for (id, event) in delivery.into_iter().flat_map(|mut it| it.unshared()) {
            if id == 0 { followed.push(event) } else { watched += 1 }
        }
        let (mut wishes, mut reads) = (Vec::new(), Vec::new());
        session.start(now, Ok(()), &mut wishes, &mut reads);
        now = now + Duration::from_millis(1);
        for (id, _, query) in reads {
            let answer = match query {
                Query::Scan { .. } => Ok(Answer::Scan(ScanPage { items: stored(), next: None })),
                _ => page(&record(3, 10), false),
            };
            session.on_answer(id, answer);
        }
        let answers = wishes.iter().flat_map(|wish| match wish {
            Wish::Poll => vec![Notice::Polled { is_sure: true, workers: 1 }],
            Wish::Add(..) if followed.contains(&Event::Record(record(3, 10))) => vec![
                notice(0, Event::Record(record(4, 10))),
                Notice::Joined { id: 0, through: 9, lacks: Lacks::Nothing },
            ],
            _ => Vec::new(),
        });
        session.on_notices(answers.collect(), usize::MAX, now);
    }
    (followed, watched)
}

#[test]
fn a_follow_joins_and_goes_live_beside_a_watch_that_keeps_the_client_busy() {
    for (pause_ms, bytes) in [(50, 100), (50, 1_200_000), (300, 100), (600, 1_500_000)] {
        let mut session =
            following(&[3], |id| Notice::Behind { id, through: 9, may_be_restored: false });
        let (followed, watched) =
            beside_a_busy_watch(&mut session, Duration::from_millis(pause_ms), bytes);
        let [read, remembered] = [3, 4].map(|it| Event::Record(record(it, 10)));
        assert_eq!(followed, [read, remembered, Event::CaughtUp { shard: ShardId(0), through: 9 }]);
        assert!(watched > 8, "the watch had {watched} events");
    }
}

fn stored() -> Vec<Item> {
    ["changed", "quiet"].map(|key| Item::new(key.into(), "old".into(), 1)).into()
}

#[test]
fn a_watch_gets_its_state_beside_one_that_keeps_the_client_busy() {
    for (pause_ms, bytes) in [(50, 100), (50, 1_200_000), (300, 100), (600, 1_000_000)] {
        let mut session = Session::default();
        session.add(0, ShardId(0), Subscription::prefix("room", ""));
        assert_eq!(reads(&mut session), []);
        let change = Event::Item(Item::new("changed".into(), "new".into(), 10));
        let notices = vec![
            Notice::Joined { id: 0, through: 9, lacks: Lacks::State },
            Notice::Event(Audience::from_slice(&[0]), ShardId(0), change.clone()),
        ];
        session.on_notices(notices, usize::MAX, Moment(0));
        let (events, others) =
            beside_a_busy_watch(&mut session, Duration::from_millis(pause_ms), bytes);
        let caught_up = Event::CaughtUp { shard: ShardId(0), through: 9 };
        assert_eq!(events, [Event::Reset, change, Event::Item(stored().remove(1)), caught_up]);
        assert!(others > 8, "the busy watch had {others} events");
    }
}

#[test]
fn a_page_that_overtakes_a_watchs_own_change_leaves_caught_up_behind_it() {
    let (mut session, mut reads) = (Session::default(), Vec::new());
    let at = |ms| Moment(0) + Duration::from_millis(ms);
    let notice = |id, event| Notice::Event(Audience::from_slice(&[id]), ShardId(0), event);
    session.add(0, ShardId(0), Subscription::prefix("room", ""));
    session.start(at(0), Ok(()), &mut Vec::new(), &mut reads);
    let joined = Notice::Joined { id: 0, through: 9, lacks: Lacks::State };
    session.on_notices(vec![joined, notice(9, Event::Absent("key".into()))], usize::MAX, at(0));
    assert_eq!(session.take(at(0)).unwrap().unwrap().unshared().count(), 2);

    let change = Event::Absent("changed".into());
    session.on_notices(vec![notice(0, change.clone())], usize::MAX, at(1));
    assert!(session.take(at(600)).unwrap().is_none());
    session.start(at(600), Ok(()), &mut Vec::new(), &mut reads);
    session.on_answer(0, Ok(Answer::Scan(ScanPage { items: stored(), next: None })));
    let deliveries = std::iter::from_fn(|| session.take(at(601)).unwrap());
    let events = Vec::from_iter(deliveries.flat_map(|mut it| it.unshared()).map(|it| it.1));
    let caught_up = Event::CaughtUp { shard: ShardId(0), through: 9 };
    assert_eq!(events, [Event::Item(stored().remove(1)), change, caught_up]);
}

#[test]
fn a_record_overtakes_a_watch_only_once_that_is_behind() {
    for (waited_ms, order) in [(50, [9, 0]), (200, [0, 9])] {
        let mut session =
            following(&[0], |id| Notice::Joined { id, through: 0, lacks: Lacks::Nothing });
        let events = [(9, Event::Absent("key".into())), (0, Event::Record(record(1, 1)))];
        let notices =
            events.map(|(id, it)| Notice::Event(Audience::from_slice(&[id]), ShardId(0), it));
        session.on_notices(notices.into(), usize::MAX, Moment(0));
        let mut delivery =
            session.take(Moment(0) + Duration::from_millis(waited_ms)).unwrap().unwrap();
        assert!(delivery.unshared().map(|it| it.0).eq(order));
    }
}

/// What a watch with a cursor at 5 is given, if its pages have these keys and versions.
fn resumed(
    deleted: &[&'static str],
    change: Option<Event>,
    pages: Vec<Vec<(String, u64)>>,
) -> Vec<Event> {
    let (mut session, mut events) = (Session::default(), Vec::new());
    session.add(
        0,
        ShardId(0),
        Subscription { start: Start::at(6), ..Subscription::prefix("room", "") },
    );
    assert_eq!(reads(&mut session), []);
    let lacks = Lacks::Changes { deleted: deleted.iter().map(|&it| it.into()).collect() };
    let change = change.map(|it| Notice::Event(Audience::from_slice(&[0]), ShardId(0), it));
    let notices = [Notice::Joined { id: 0, through: 9, lacks }].into_iter().chain(change);
    session.on_notices(notices.collect(), usize::MAX, Moment(0));
    for (number, page) in pages.iter().enumerate() {
        session.start(Moment(0), Ok(()), &mut Vec::new(), &mut Vec::new());
        let items =
            page.iter().map(|(key, version)| Item::new(key.clone().into(), "".into(), *version));
        let next = pages.get(number + 1).map(|it| it[0].0.clone().into());
        session.on_answer(0, Ok(Answer::Scan(ScanPage { items: items.collect(), next })));
        let deliveries = std::iter::from_fn(|| session.take(Moment(0)).unwrap());
        events.extend(deliveries.flat_map(|mut it| it.unshared()).map(|it| it.1));
    }
    assert_eq!((session.joining(), session.key_bytes()), (0, 0));
    events
}

#[test]
fn a_watch_that_resumes_gets_only_what_it_lacks_and_nothing_older_than_a_live_change() {
    let pages = [[("b", 5), ("c", 6)], [("e", 2), ("g", 8)]];
    let pages = pages.map(|page| page.map(|(key, version)| (key.to_string(), version)).into());
    let item = |key: &'static str, version| Event::Item(Item::new(key.into(), "".into(), version));
    let events = resumed(&["a", "b", "d", "e", "f", "h"], Some(item("f", 10)), pages.into());
    let absent = |key: &'static str| Event::Absent(key.into());
    let caught_up = Event::CaughtUp { shard: ShardId(0), through: 9 };
    let of_pages = [absent("a"), absent("d"), item("c", 6), absent("h"), item("g", 8)];
    assert_eq!(events, [&[item("f", 10)], &of_pages[..], &[caught_up]].concat());
}

#[test]
fn a_watch_that_resumes_shows_signs_of_life_and_is_reset_if_it_lacks_more_than_a_client_keeps() {
    let pages = |version| {
        let page = |page| (0..500).map(|key| (format!("{page:03} {key:03}"), version)).collect();
        (0..40).map(page).collect()
    };
    let quiet = resumed(&[], None, pages(1));
    assert!(matches!(quiet[..], [Event::Item(_), _, _, _, Event::CaughtUp { .. }]), "{quiet:?}");
    let busy = resumed(&[], None, pages(6));
    assert!(busy.len() < 5000);
    assert!(busy.ends_with(&[Event::Reset, Event::Ended(Error::Overloaded(Limit::Buffers))]));
}
