//! A review keeps streams until their dates though clocks go back, and finds when the last with a TTL has gone.

use std::time::Duration;

use bytes::Bytes;
use flotilla_shard::{Command, MemEngine};
use flotilla_types::*;
use jiff::Timestamp;

use crate::replica::*;

type Room = Replica<MemEngine>;

const MINUTE: Duration = Duration::from_secs(60);
const SECOND: Duration = Duration::from_secs(1);
const HOUR_MS: i64 = 3_600_000;

fn send(room: &mut Room, mutations: Vec<Mutation>) {
    let write = Write { mutations: mutations.into(), ..room.new_write(room.wall(), append(0)) };
    room.send_in_format(6, &write).unwrap();
}

fn make(room: &mut Room, log: &str, terms: String, ttl: Duration) {
    let key = |part| stream_keys::name(log.as_bytes(), part).into();
    let value = format!(r#"{{"id":7,{terms},"closed":false}}"#).into();
    let alive = Mutation::PutWithTtl { key: key("alive"), value: Bytes::new(), ttl };
    let record = Mutation::Append { log: log.to_owned().into(), record: Bytes::new() };
    send(room, vec![Mutation::Put { key: key("config"), value }, alive, record]);
}

/// Its date is `ttl` away by the clocks as they are.
fn make_dated(room: &mut Room, log: &str, ttl: Duration) {
    let date = Timestamp::from_millisecond((room.wall() + ttl).0 as i64).unwrap();
    make(room, log, format!(r#""ttl_s":null,"expires_at":"{date}""#), ttl);
}

fn make_idle(room: &mut Room, log: &str, ttl: Duration) {
    make(room, log, format!(r#""ttl_s":{},"expires_at":null"#, ttl.as_secs()), ttl);
}

fn lives(room: &Room, log: &str) -> bool {
    let key = stream_keys::name(log.as_bytes(), "alive").into();
    let is_alive = room.read(Query::Get { partition: ROOM, key }) != Answer::Item(None);
    let (log, range) = (log.to_owned().into(), LogRange::LATEST);
    let Answer::Log(page) = room.read(Query::Read { partition: ROOM, log, range, limit: 1 }) else {
        panic!()
    };
    assert_eq!(is_alive, !page.records.is_empty());
    is_alive
}

/// As a leader would. Returns how many reviews it took.
fn lead_for(room: &mut Room, span: Duration) -> usize {
    let mut reviews = 0;
    for _ in 0..span.as_secs() {
        room.wait(SECOND);
        while room.shard.awaits_review() {
            room.propose(Command::review_streams()).unwrap();
            reviews += 1;
        }
    }
    reviews
}

#[test]
fn streams_that_were_made_while_the_clocks_were_ahead_end_at_their_dates() {
    for relocate in MOVES {
        let room = &mut Replica::in_memory();
        room.clock_error_ms = HOUR_MS;
        make_dated(room, "soon", 5 * SECOND);
        make_dated(room, "later", 20 * MINUTE);
        make_idle(room, "idle", 10 * MINUTE);
        relocate(room);
        room.clock_error_ms = 0;
        room.wait(MINUTE);
        relocate(room);
        assert!(lives(room, "soon") && room.shard.awaits_review());

        let mut reviews = lead_for(room, 11 * MINUTE);
        assert!(!lives(room, "idle"), "the shard's time stands still");
        relocate(room);
        make_dated(room, "right", 10 * SECOND);
        reviews += lead_for(room, 12 * SECOND);
        assert!(!lives(room, "right"));
        for (log, date) in
            [("soon", START + 60 * MINUTE + 5 * SECOND), ("later", START + 80 * MINUTE)]
        {
            reviews += lead_for(room, date - SECOND - room.now);
            assert!(lives(room, log), "{log} ended before its date");
            reviews += lead_for(room, MINUTE);
            assert!(!lives(room, log), "{log} outlived its date");
        }
        assert!(reviews < 20, "{reviews}");
    }
}

#[test]
fn a_copy_of_a_stream_with_too_little_left_lasts_until_its_date_and_does_not_stop_time() {
    for (left, lasts) in
        [(5 * SECOND, 3 * MINUTE), (5 * SECOND, 30 * MINUTE), (8 * MINUTE, 30 * MINUTE)]
    {
        let room = &mut Replica::in_memory();
        let date = Timestamp::from_millisecond((START + lasts).0 as i64).unwrap();
        make(room, "log", format!(r#""ttl_s":null,"expires_at":"{date}""#), left);
        assert_eq!(lead_for(room, 2 * MINUTE), 0);
        lead_for(room, lasts - 2 * MINUTE - SECOND);
        assert!(lives(room, "log"), "it ended before its date");
        lead_for(room, MINUTE);
        assert!(!lives(room, "log"));
    }
}

#[test]
fn clocks_that_go_back_in_two_steps_end_no_stream_early() {
    let room = &mut Replica::in_memory();
    room.clock_error_ms = 120_000;
    make_dated(room, "log", 10 * SECOND);
    for error_ms in [60_000, 0] {
        room.clock_error_ms = error_ms;
        lead_for(room, MINUTE);
    }
    assert!(lives(room, "log"));
    lead_for(room, 20 * SECOND);
    assert!(!lives(room, "log"));
}

#[test]
fn clocks_that_are_a_year_behind_for_a_while_prolong_a_stream_by_minutes() {
    let room = &mut Replica::in_memory();
    make_dated(room, "log", MINUTE);
    room.clock_error_ms = -365 * 24 * HOUR_MS;
    lead_for(room, 30 * MINUTE);
    room.clock_error_ms = 0;
    lead_for(room, 11 * MINUTE);
    assert!(!lives(room, "log"));
}

#[test]
fn a_slow_clock_that_stamps_only_writes_does_not_stop_time() {
    let room = &mut Replica::in_memory();
    make_dated(room, "dated", MINUTE);
    make_idle(room, "idle", MINUTE);
    for _ in 0..65 {
        (room.now, room.clock_error_ms) = (room.now + SECOND, -300_000);
        room.write(put("key", 0));
        room.clock_error_ms = 0;
        room.propose(Command::review_streams()).unwrap();
    }
    assert!(!lives(room, "idle"));
}

#[test]
fn thousands_of_streams_are_reviewed_in_steps_and_all_last_until_their_dates() {
    let room = &mut Replica::in_memory();
    room.clock_error_ms = 100_000;
    let logs = Vec::from_iter((0..3000).map(|number| number.to_string()));
    logs.iter().for_each(|log| make_dated(room, log, 2 * SECOND));
    room.checkpoint();
    room.clock_error_ms = 0;
    assert_eq!(lead_for(room, MINUTE), 12);
    assert!(logs.iter().all(|log| lives(room, log)));
}

/// Writes wait for each step, and a fetch goes through 8,192 marks.
#[test]
fn a_step_of_a_review_is_short_beside_many_trimmed_logs() {
    let room = &mut Replica::in_memory();
    room.clock_error_ms = HOUR_MS;
    for log in (0..50_000).map(|number| Bytes::from(number.to_string())) {
        let position = room.write(Mutation::Append { log: log.clone(), record: Bytes::new() });
        room.write(Mutation::Trim { log, before: position + 1 });
    }
    make_dated(room, "dated", MINUTE);
    room.checkpoint();
    room.clock_error_ms = 0;
    room.wait(2 * MINUTE);
    assert!(room.shard.awaits_review());
    while room.shard.awaits_review() {
        let before = room.fetches;
        room.propose(room.shard.next_review(FormatVersion::V7)).unwrap();
        assert!(room.fetches - before <= 4, "one step took {} fetches", room.fetches - before);
    }
    lead_for(room, MINUTE);
    assert!(lives(room, "dated"));
}

/// One replica has compacted away the marks of many logs that were dropped, and the other has not.
#[test]
fn replicas_agree_on_each_step_of_a_review_whatever_garbage_they_hold_and_whichever_leads() {
    let mut rooms = [(); 2].map(|()| {
        let mut room = Replica::in_memory();
        room.clock_error_ms = HOUR_MS;
        for log in (0..20_000).map(|number| Bytes::from(format!("{number:05}"))) {
            let position = room.write(Mutation::Append { log: log.clone(), record: Bytes::new() });
            room.write(Mutation::Trim { log, before: position + 1 });
        }
        room.write(Mutation::DropPartition);
        (0..300).for_each(|number| make_dated(&mut room, &format!("{:05}", 70 * number), MINUTE));
        room.clock_error_ms = 0;
        room.wait(2 * MINUTE);
        room
    });
    MOVES[3](&mut rooms[1]);
    let (mut steps, mut would_differ) = (0, false);
    while rooms[0].shard.awaits_review() {
        let own = rooms.each_ref().map(|room| room.shard.next_review(FormatVersion::V7));
        would_differ |= own[0].fingerprint() != own[1].fingerprint();
        let step = &own[steps / 2 % 2];
        let digests = rooms.each_mut().map(|room| {
            room.propose(step.clone()).unwrap();
            room.shard.snapshot(&room.view).digest().unwrap()
        });
        assert_eq!(digests[0], digests[1], "after step {steps}");
        steps += 1;
    }
    assert!(steps > 2 && would_differ);
    rooms[0].wait(2 * MINUTE);
    assert!((0..300).all(|number| lives(&rooms[0], &format!("{:05}", 70 * number))));
}

#[test]
fn a_review_misses_no_stream_that_is_made_or_removed_between_its_steps() {
    for relocate in MOVES {
        let room = &mut Replica::in_memory();
        room.clock_error_ms = HOUR_MS;
        (0..600).for_each(|number| make_dated(room, &format!("{number:03}"), MINUTE));
        make_idle(room, "first", MINUTE);
        room.clock_error_ms = HOUR_MS / 2;
        room.wait(2 * MINUTE);
        room.propose(Command::review_streams()).unwrap();
        assert!(room.shard.is_in_review());
        // These sort before all that is left.
        make_idle(room, "i", 60 * MINUTE);
        room.clock_error_ms = 2 * HOUR_MS;
        make_dated(room, "d", 10 * SECOND);
        room.clock_error_ms = HOUR_MS / 2;
        relocate(room);
        lead_for(room, 3 * MINUTE);
        assert!(["000", "599", "d"].iter().all(|log| lives(room, log)) && !lives(room, "first"));
        assert!(room.shard.has_idle_streams());

        send(room, vec![Mutation::DropKeys { prefix: "other".into() }]);
        room.propose(Command::review_streams()).unwrap();
        send(room, vec![Mutation::DropKeys { prefix: stream_keys::name(b"i", "").into() }]);
        relocate(room);
        lead_for(room, SECOND);
        assert!(!room.shard.is_in_review() && room.shard.may_have_lost_idle_streams());
    }
}

#[test]
fn a_review_finds_that_the_last_stream_with_a_ttl_has_gone_and_no_sooner() {
    let key = |part| Bytes::from(stream_keys::name(b"long", part));
    let removals = [
        vec![Mutation::DropKeys { prefix: key("") }, Mutation::DropLog { log: "long".into() }],
        vec![Mutation::DropKeys { prefix: "flotilla/stream/4".into() }],
        vec![Mutation::Delete { key: key("config") }],
        vec![Mutation::DropLog { log: "long".into() }, Mutation::Delete { key: key("alive") }],
    ];
    for (relocate, removal) in MOVES.iter().flat_map(|it| removals.iter().map(move |r| (it, r))) {
        let room = &mut Replica::in_memory();
        make_idle(room, "long", 60 * MINUTE);
        make_idle(room, "short", MINUTE);
        make_dated(room, "dated", 60 * MINUTE);
        assert!(!room.shard.may_have_lost_idle_streams());
        send(room, removal.clone());
        relocate(room);
        assert!(room.shard.may_have_lost_idle_streams());
        room.propose(Command::review_streams()).unwrap();
        assert!(room.shard.has_idle_streams() && !room.shard.may_have_lost_idle_streams());
        room.wait(MINUTE + SECOND);
        assert!(!room.shard.has_idle_streams());

        make_idle(room, "long", 60 * MINUTE);
        relocate(room);
        send(room, vec![Mutation::DropPartition]);
        room.propose(Command::review_streams()).unwrap();
        assert!(!room.shard.has_idle_streams());
    }
}
