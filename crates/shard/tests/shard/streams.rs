//! From format 6 on, a shard holds every client to the rules of the gateway's streams.

use std::time::Duration;

use bytes::Bytes;
use flotilla_shard::{CheckedChunk, Command, MemEngine};
use flotilla_types::*;

use crate::replica::*;

pub type Room = Replica<MemEngine>;

pub const TTL: Duration = Duration::from_secs(100);
/// That long after `START`.
pub const DATE: &str = r#""2027-01-15T08:01:40Z""#;

pub fn key(part: &str) -> Bytes {
    format!("flotilla/stream/3:log/{part}").into()
}

fn mark(part: &str) -> Mutation {
    Mutation::Put { key: key(part), value: Bytes::new() }
}

pub fn config(ttl_s: &str, date: &str, closed: bool) -> Mutation {
    let terms = format!(r#""ttl_s":{ttl_s},"expires_at":{date},"closed":{closed}"#);
    let value = format!(r#"{{"id":7,"content_type":"text/plain",{terms},"closed_by":null}}"#);
    Mutation::Put { key: key("config"), value: value.into() }
}

pub fn alive() -> Mutation {
    Mutation::PutWithTtl { key: key("alive"), value: Bytes::new(), ttl: TTL }
}

pub fn send_in(format: u32, room: &mut Room, mutations: &[Mutation]) -> Outcome {
    let write = Write { mutations: mutations.into(), ..room.new_write(room.wall(), append(0)) };
    room.propose(Command::write(&write).in_format(|| FormatVersion(format)))
}

/// Returns the last mutation's version.
fn send(room: &mut Room, mutations: &[Mutation]) -> u64 {
    let effects = send_in(6, room, mutations).unwrap();
    assert_eq!(effects.len(), mutations.len());
    effects.last().unwrap().version
}

pub fn has(room: &Room, part: &str) -> bool {
    room.read(Query::Get { partition: ROOM, key: key(part) }) != Answer::Item(None)
}

#[test]
fn any_append_renews_a_stream_and_its_records_go_with_it_but_no_later_one() {
    for relocate in MOVES {
        let room = &mut Replica::in_memory();
        let mut kept = vec![send(room, &[config("100", "null", false), alive(), append(1)])];
        for _ in 0..3 {
            room.wait(TTL * 9 / 10);
            room.clock_error_ms += 200_000;
            relocate(room);
            kept.push(send(room, &[append(1)]));
        }
        room.wait(TTL * 9 / 10);
        assert!(room.positions() == kept && has(room, "alive"));

        room.wait(TTL / 5);
        assert!(room.positions().is_empty() && !has(room, "alive"));
        relocate(room);
        let late = send(room, &[append(1)]);
        room.wait(TTL * 2);
        relocate(room);
        assert!(room.positions() == [late] && !has(room, "config"));
    }
}

#[test]
fn buffered_records_of_a_stream_that_has_reached_its_date_are_not_read() {
    let room = &mut Replica::in_memory();
    send(room, &[config("null", DATE, false), alive()]);
    room.checkpoint();
    room.wait(TTL / 2);
    send(room, &[append(1)]);
    room.wait(TTL * 6 / 10);
    let Answer::Log(page) = room.read(read_log(LogRange::LATEST, 1)) else { panic!() };
    assert!(page.records.is_empty());
}

#[test]
fn in_format_6_a_record_that_comes_after_a_streams_date_stays_though_an_outage_has_held_the_end_back()
 {
    let room = &mut Replica::in_memory();
    send(room, &[config("null", DATE, true), alive()]);
    room.clock_error_ms = 200_000;
    let late = send(room, &[append(1)]);
    room.wait(TTL * 2);
    assert_eq!(room.positions(), [late]);
}

/// As a gateway does: one of the guards must fail, and the second if the append finds the stream over.
pub fn asks_whether_it_is_over(format: u32, room: &mut Room) -> Outcome {
    let guard = |condition| Guard { key: key("config"), condition };
    let guards = [Condition::Absent, Condition::Exists].map(guard).into();
    let write = Write { guards, ..room.new_write(room.wall(), append(1)) };
    room.send_in_format(format as u8, &write)
}

#[test]
fn in_format_7_a_stream_that_an_outage_has_held_past_its_date_takes_no_record_and_still_ends() {
    for relocate in MOVES {
        let room = &mut Replica::in_memory();
        let first = send(room, &[config("null", DATE, false), alive(), append(1)]);
        assert!(matches!(
            asks_whether_it_is_over(7, room),
            Err(Error::GuardFailed { guard: 0, .. })
        ));
        room.clock_error_ms = 200_000;
        relocate(room);
        assert_eq!(send_in(7, room, &[append(1)]), Err(Error::closed_stream()));
        assert!(matches!(
            asks_whether_it_is_over(7, room),
            Err(Error::GuardFailed { guard: 1, .. })
        ));
        send_in(7, room, &[mark("seq")]).unwrap();
        assert!(room.positions() == [first] && has(room, "config"));

        room.wait(TTL * 2);
        assert!(room.positions().is_empty());
        let late = send_in(7, room, &[append(1)]).unwrap()[0].version;
        room.wait(TTL * 2);
        assert!(room.positions() == [late] && !has(room, "config"));
    }
}

#[test]
fn in_format_7_a_record_that_an_earlier_format_took_after_a_streams_date_stays() {
    for format in [5, 6] {
        let room = &mut Replica::in_memory();
        send_in(format, room, &[config("null", DATE, false), alive()]).unwrap();
        room.clock_error_ms = 200_000;
        let late = send_in(format, room, &[append(1)]).unwrap()[0].version;
        assert!(matches!(
            asks_whether_it_is_over(7, room),
            Err(Error::GuardFailed { guard: 0, .. })
        ));
        send_in(7, room, &[mark("seq")]).unwrap();
        room.wait(TTL * 2);
        assert_eq!(room.positions(), [late]);
    }
}

#[test]
fn in_format_7_a_stream_that_is_made_or_copied_after_its_date_takes_its_records_with_it() {
    let config = || config("null", DATE, false);
    for batches in [
        vec![vec![config(), alive(), append(1)]],
        vec![vec![append(1)], vec![alive()], vec![config()]],
        vec![vec![append(1)], vec![mark("alive"), config()], vec![alive()]],
    ] {
        let room = &mut Replica::in_memory();
        room.clock_error_ms = 200_000;
        batches.iter().for_each(|batch| _ = send_in(7, room, batch).unwrap());
        assert_eq!(room.positions().len(), 1);
        room.wait(TTL * 2);
        assert!(room.positions().is_empty(), "{batches:?}");
    }
}

#[test]
fn in_format_7_an_import_fills_a_stream_whose_keys_came_first_and_whose_date_has_passed() {
    let room = &mut Replica::in_memory();
    room.clock_error_ms = 200_000;
    send_in(7, room, &[config("null", DATE, false), alive()]).unwrap();
    let guards = vec![
        Guard { key: "flotilla/import/log".into(), condition: Condition::Absent },
        Guard { key: key("config"), condition: Condition::Exists },
    ];
    let write = Write { guards, ..room.new_write(room.wall(), append(1)) };
    room.send_in_format(7, &write).unwrap();
    room.wait(TTL * 2);
    assert!(room.positions().is_empty());
}

/// Its source may have taken them after that date. A gateway drops the log of a stream that the shard calls over.
#[test]
fn in_format_7_the_records_stay_if_an_import_brings_a_streams_keys_after_its_date() {
    let config = || config("null", DATE, false);
    for batches in [
        vec![vec![append(1)], vec![alive(), config()]],
        vec![vec![append(1)], vec![config()], vec![alive()]],
        vec![vec![mark("alive")], vec![config()], vec![append(1)]],
    ] {
        let room = &mut Replica::in_memory();
        room.clock_error_ms = 200_000;
        for batch in &batches {
            let guards =
                vec![Guard { key: "flotilla/import/log".into(), condition: Condition::Absent }];
            let write = room.new_write(room.wall(), append(0));
            room.send_in_format(7, &Write { guards, mutations: batch[..].into(), ..write })
                .unwrap();
        }
        assert!(matches!(
            asks_whether_it_is_over(7, room),
            Err(Error::GuardFailed { guard: 0, .. })
        ));
        room.wait(TTL * 2);
        assert_eq!(room.positions().len(), 1, "{batches:?}");
    }
}

#[test]
fn in_format_7_an_append_to_the_copy_of_an_ended_stream_begins_a_plain_log_unless_it_has_records() {
    for (relocate, has_records) in MOVES.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let room = &mut Replica::in_memory();
        let mut kept = Vec::from_iter(has_records.then(|| send(room, &[append(1)])));
        send_in(7, room, &[config("100", "null", true)]).unwrap();
        relocate(room);
        kept.push(send_in(7, room, &[append(1)]).unwrap()[0].version);
        room.wait(TTL * 2);
        assert_eq!((room.positions(), has(room, "config")), (kept, has_records));
    }
}

#[test]
fn a_log_that_is_in_use_does_not_expire_once_its_streams_keys_are_gone() {
    let drop_all = Mutation::DropKeys { prefix: Bytes::new() };
    let deletes = ["config", "alive"].map(|part| Mutation::Delete { key: key(part) });
    for removal in deletes.into_iter().chain([drop_all]) {
        let room = &mut Replica::in_memory();
        let first = send(room, &[config("100", "null", true), alive(), append(1)]);
        send(room, &[removal]);
        let second = send(room, &[append(1)]);
        room.wait(TTL * 2);
        assert_eq!(room.positions(), [first, second]);
    }
}

#[test]
fn a_closed_stream_refuses_a_whole_batch_and_its_retry_but_can_be_erased_from() {
    for relocate in MOVES {
        let room = &mut Replica::in_memory();
        let last = send(room, &[config("null", "null", true), append(1)]);
        relocate(room);
        let mut write = room.new_write(room.wall(), mark("seq"));
        write.mutations.push(append(1));
        assert_eq!(room.send(&write), Err(Error::closed_stream()));
        assert!(room.positions() == [last] && !has(room, "seq"));

        send(room, &[Mutation::Erase { log: LOG, position: last }]);
        send(room, &[Mutation::DropKeys { prefix: key("") }, append(1)]);
        relocate(room);
        assert_eq!(room.send(&write), Err(Error::closed_stream()));
    }
}

#[test]
fn a_log_with_no_type_loses_its_producers_only_if_it_was_empty() {
    let trim = |before| Mutation::Trim { log: LOG, before };
    for (earlier, later, keeps_them) in [
        (Mutation::DropLog { log: LOG }, vec![append(1)], false),
        (trim(2), vec![append(1)], false),
        (Mutation::SetMaxAge { log: LOG, max_age: Some(TTL / 2) }, vec![append(1)], false),
        (trim(1), vec![trim(2), append(1)], true),
        (trim(1), vec![append(1), trim(2)], true),
    ] {
        let room = &mut Replica::in_memory();
        send(room, &[append(1), mark("bare"), mark("producer/p")]);
        send(room, &[earlier]);
        room.wait(TTL);
        room.reload();
        send(room, &later);
        assert_eq!((has(room, "producer/p"), room.positions().len()), (keeps_them, 1));
    }
}

#[test]
fn a_stream_of_format_5_has_no_rules_until_a_write_of_format_6_changes_a_key_of_its() {
    let room = &mut Replica::in_memory();
    let format = |room: &mut Room| {
        let first = chunks(room.shard.snapshot(&room.view), 80).remove(0);
        CheckedChunk::new(first).unwrap().format.0
    };
    send_in(5, room, &[config("null", "null", true)]).unwrap();
    send_in(5, room, &[append(1)]).unwrap();
    assert_eq!(format(room), 3);
    send(room, &[append(1)]);
    assert_eq!(room.fetches, 0);

    send(room, &[Mutation::Delete { key: key("bare") }]);
    assert_eq!(send_in(5, room, &[append(1)]), Err(Error::closed_stream()));
    assert_eq!(format(room), 6);
}

#[test]
fn an_idle_log_outlasts_its_streams_end_only_if_a_wide_drop_took_that_streams_keys() {
    let prefixes =
        [("", 1), ("flotilla/", 1), ("flotilla/stream/3:l", 1), ("flotilla/stream/4", 0)];
    for (relocate, (prefix, left)) in
        MOVES.into_iter().flat_map(|it| prefixes.map(|case| (it, case)))
    {
        let room = &mut Replica::in_memory();
        send(room, &[config("100", "null", false), alive(), append(1)]);
        relocate(room);
        send(room, &[Mutation::DropKeys { prefix: prefix.into() }]);
        room.wait(TTL * 2);
        assert_eq!(room.positions().len(), left, "{prefix}");
    }
}

#[test]
fn an_append_between_a_streams_date_and_the_end_of_alive_is_all_that_stays() {
    let room = &mut Replica::in_memory();
    room.wait(Duration::from_millis(20));
    send(room, &[config("null", DATE, false), alive(), append(1)]);
    room.wait(TTL - Duration::from_millis(10));
    let late = send(room, &[append(1)]);
    room.wait(TTL);
    assert!(room.positions() == [late] && !has(room, "config"));
}

fn send_unless_restoring(room: &mut Room, keys: usize, mutations: &[Mutation]) -> Outcome {
    let exists = |it: usize| Guard { key: it.to_string().into(), condition: Condition::Exists };
    let first = Guard { key: RESTORE_KEY, condition: Condition::Absent };
    let guards = [first].into_iter().chain((0..keys).map(exists)).collect();
    let write = room.new_write(room.wall(), append(0));
    room.send_in_format(6, &Write { guards, mutations: mutations.into(), ..write })
}

#[test]
fn a_write_that_only_guards_against_a_restore_is_not_taken_for_one() {
    let room = &mut Replica::in_memory();
    let age = |age| Mutation::SetMaxAge { log: LOG, max_age: Some(age) };
    send(room, &[config("null", "null", true), append(1), age(TTL * 9)]);
    assert_eq!(send_unless_restoring(room, 0, &[append(1)]), Err(Error::closed_stream()));
    send_unless_restoring(room, 0, &[age(TTL)]).unwrap();
    room.wait(TTL * 2);
    assert!(room.positions().is_empty());
}

#[test]
fn a_write_of_a_restore_or_to_a_stream_is_refused_if_it_reads_too_much() {
    let room = &mut Replica::in_memory();
    send(room, &[config("100", "null", false), alive()]);
    (0..17).for_each(|key| _ = room.write(put(key, 1 << 20)));
    room.reload();
    let age = Mutation::SetMaxAge { log: LOG, max_age: Some(TTL) };
    for first in [age, append(1), Mutation::DropKeys { prefix: Bytes::new() }] {
        let outcome =
            send_unless_restoring(room, 17, &[first, Mutation::Delete { key: RESTORE_KEY }]);
        assert!(matches!(outcome, Err(Error::Invalid(_))), "{outcome:?}");
    }
}

#[test]
fn an_import_fills_a_closed_stream_whose_keys_came_first() {
    let room = &mut Replica::in_memory();
    send(room, &[config("null", "null", true)]);
    let guards = vec![Guard { key: "flotilla/import/log".into(), condition: Condition::Absent }];
    let blind = Write { guards: guards.clone(), ..room.new_write(room.wall(), append(1)) };
    assert_eq!(room.send_in_format(6, &blind).unwrap_err(), Error::closed_stream());
    let Mutation::Put { key, .. } = config("null", "null", true) else { unreachable!() };
    let guards = [guards, vec![Guard { key, condition: Condition::Exists }]].concat();
    let write = Write { guards, ..room.new_write(room.wall(), append(1)) };
    room.send_in_format(6, &write).unwrap();
}

#[test]
fn an_append_to_thousands_of_ended_streams_costs_about_as_much_as_to_live_ones() {
    let cost = |pause| {
        let room = &mut Replica::in_memory();
        let Mutation::Put { value, .. } = config("100", "null", false) else { unreachable!() };
        let appends = Vec::from_iter((0..4000).map(|number| {
            let log = Bytes::from(format!("{number:0500}"));
            let key = |part| stream_keys::name(&log, part).into();
            let alive = Mutation::PutWithTtl { key: key("alive"), value: Bytes::new(), ttl: TTL };
            send(room, &[Mutation::Put { key: key("config"), value: value.clone() }, alive]);
            Mutation::Append { log, record: Bytes::new() }
        }));
        room.wait(pause);
        let began = std::time::Instant::now();
        send(room, &appends);
        began.elapsed()
    };
    let least = |pause| (0..5).map(|_| cost(pause)).min().unwrap();
    let (ended, live) = (least(TTL * 2), least(TTL / 2));
    assert!(ended < 10 * live, "{ended:?}, against {live:?}");
}

#[test]
fn a_drop_of_an_expired_streams_log_does_not_bring_the_stream_back() {
    let room = &mut Replica::in_memory();
    send(room, &[config("100", "null", false), alive(), append(1)]);
    room.wait(TTL * 2);
    send(room, &[Mutation::DropLog { log: LOG }]);
    send(room, &[append(1)]);
    assert!(!has(room, "config"));
}

/// Each has one record, and is named by its number in `digits` digits.
fn room_of_streams(count: usize, digits: usize) -> Room {
    let mut room = Replica::in_memory();
    let Mutation::Put { value, .. } = config("100", "null", false) else { unreachable!() };
    for number in 0..count {
        let log = Bytes::from(format!("{number:0digits$}"));
        let key = |part| stream_keys::name(&log, part).into();
        let alive = Mutation::PutWithTtl { key: key("alive"), value: Bytes::new(), ttl: TTL };
        let config = Mutation::Put { key: key("config"), value: value.clone() };
        send(&mut room, &[config, alive, Mutation::Append { log, record: Bytes::new() }]);
    }
    room
}

fn has_records(room: &Room, log: impl Into<Bytes>) -> bool {
    let query = Query::Read { partition: ROOM, log: log.into(), range: LogRange::LATEST, limit: 1 };
    matches!(room.read(query), Answer::Log(page) if !page.records.is_empty())
}

#[test]
fn all_keys_can_be_dropped_beside_thousands_of_streams_that_can_expire() {
    let room = &mut room_of_streams(4100, 4);
    send(room, &[Mutation::DropKeys { prefix: Bytes::new() }]);
    room.wait(TTL * 2);
    assert!(has_records(room, "0000") && has_records(room, "4099"));
}

#[test]
fn a_drop_frees_only_the_streams_under_its_prefix_and_keeps_what_else_its_batch_did() {
    for relocate in MOVES {
        let room = &mut room_of_streams(20, 3);
        relocate(room);
        let drop = Mutation::DropKeys { prefix: "flotilla/stream/3:01".into() };
        let trim = Mutation::Trim { log: "011".into(), before: u64::MAX };
        let Mutation::Put { value, .. } = config("100", "null", false) else { unreachable!() };
        let key = |part| stream_keys::name(b"013", part).into();
        let alive = Mutation::PutWithTtl { key: key("alive"), value: Bytes::new(), ttl: TTL };
        let again = Mutation::Put { key: key("config"), value };
        send(room, &[trim, drop, Mutation::DropLog { log: "012".into() }, again, alive]);
        relocate(room);
        assert_eq!(
            ["009", "011", "012", "013"].map(|it| has_records(room, it)),
            [true, false, false, true]
        );
        room.wait(TTL * 2);
        assert_eq!(["009", "010", "013"].map(|it| has_records(room, it)), [false, true, false]);
    }
}

#[test]
fn all_keys_can_be_dropped_beside_streams_whose_names_come_to_megabytes() {
    let room = &mut room_of_streams(27_000, 500);
    send(room, &[Mutation::DropKeys { prefix: Bytes::new() }]);
    room.reload();
    assert!(room.shard.awaits_review());
    while room.shard.awaits_review() {
        room.now = room.now + TTL * 2;
        room.propose(Command::tick()).unwrap();
        assert_eq!(room.shard.time(), ShardTime(0));
        room.propose(Command::review_streams()).unwrap();
    }
    room.reload();
    room.wait(TTL * 2);
    assert!(room.shard.time() >= ShardTime(0) + TTL);
    assert!((0..27_000).all(|number| has_records(room, format!("{number:0500}"))));
}

#[test]
fn in_format_8_a_drop_of_too_many_streams_keys_is_refused_and_the_shards_time_goes_on() {
    let room = &mut room_of_streams(27_000, 500);
    let write = room.new_write(room.wall(), Mutation::DropKeys { prefix: Bytes::new() });
    let refusal = room.send_in_format(8, &write);
    assert!(
        matches!(&refusal, Err(Error::Invalid(why)) if why.contains("narrower")),
        "{refusal:?}"
    );
    room.reload();
    assert_eq!(room.send_in_format(8, &write), refusal, "a retry is told the same");
    assert!(!room.shard.awaits_review());

    let [dropped, kept] = [1, 26_999].map(|number| format!("{number:0500}"));
    let prefix = format!("flotilla/stream/500:{}", &dropped[..496]).into();
    send_in(8, room, &[Mutation::DropKeys { prefix }]).unwrap();
    room.wait(TTL * 2);
    assert_eq!([dropped, kept].map(|it| has_records(room, it)), [true, false]);
}
