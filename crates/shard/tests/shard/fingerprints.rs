//! A request id that is used again for a different write is refused, and the first write stands.

use std::collections::HashMap;
use std::time::Duration;

use flotilla_shard::{Command, Engine};
use flotilla_types::{Condition, Guard, Mutation, Write};

use crate::replica::*;

fn digest(replica: &mut Replica<impl Engine>) -> u128 {
    replica.shard.snapshot(&replica.view).digest().unwrap()
}

/// Writes that share an id, and differ from one another as little as they can.
fn variants(write: &Write) -> Vec<Write> {
    let put = |key: &'static str, value: &'static str| Mutation::Put {
        key: key.into(),
        value: value.into(),
    };
    let with_ttl = |ms| Mutation::PutWithTtl {
        key: "a".into(),
        value: "1".into(),
        ttl: Duration::from_millis(ms),
    };
    let mutations = [
        vec![put("a", "1")],
        vec![put("a", "2")],
        vec![put("b", "1")],
        vec![put("a1", "")],
        vec![put("a", "1"), put("a", "1")],
        vec![put("a", "1"), put("a", "2")],
        vec![put("a", "2"), put("a", "1")],
        vec![put("a", "12"), put("a", "")],
        vec![with_ttl(60_000)],
        vec![with_ttl(60_001)],
        vec![Mutation::Append { log: "a".into(), record: "1".into() }],
        vec![Mutation::Delete { key: "a".into() }],
        vec![Mutation::Increment { key: "a".into(), delta: 1 }],
        vec![Mutation::Increment { key: "a".into(), delta: -1 }],
        vec![Mutation::Trim { log: "a".into(), before: 1 }],
        // Its outcome is too large to stay in memory.
        vec![put("a", "1"); 100],
    ];
    let unguarded = mutations.map(|it| Write { mutations: it.into(), ..write.clone() });
    let guarded = [Condition::Absent, Condition::Version(1), Condition::Version(2)].map(|it| {
        Write { guards: vec![Guard { key: "a".into(), condition: it }], ..unguarded[0].clone() }
    });
    unguarded.into_iter().chain(guarded).collect()
}

#[test]
fn another_write_with_the_same_id_is_refused_wherever_the_id_is_kept() {
    for (move_state, ahead) in MOVES.into_iter().flat_map(|it| [(it, 0), (it, 30)]) {
        let made = START + Duration::from_secs(ahead);
        let writes = variants(&Replica::in_memory().new_write(made, append(1)));
        for first in &writes {
            let mut replica = Replica::in_memory();
            let outcome = replica.send(first);
            move_state(&mut replica);
            assert_eq!(replica.send(first), outcome);
            let before = digest(&mut replica);
            for other in writes.iter().filter(|&it| it != first) {
                assert_eq!(replica.send(other), reused_id(), "{first:?}, then {other:?}");
            }
            assert_eq!(replica.send(first), outcome);
            assert_eq!(digest(&mut replica), before);
        }
    }
}

#[test]
fn no_other_write_with_the_same_id_is_taken_for_a_retry() {
    reuse_an_id_with_half_the_fingerprint(6);
}

#[test]
fn no_other_write_is_taken_for_a_retry_of_one_in_format_5() {
    reuse_an_id_with_half_the_fingerprint(5);
}

fn reuse_an_id_with_half_the_fingerprint(first_format: u8) {
    let (mut replica, mut seen) = (Replica::in_memory(), HashMap::new());
    let write = replica.new_write(START, append(1));
    let numbered = |number: u32| {
        let put = Mutation::Put { key: "a".into(), value: number.to_string().into() };
        Write { mutations: vec![put].into(), ..write.clone() }
    };
    let most_alike = (0..1_000_000).find_map(|number| {
        let fingerprint = u32::from(Command::write(&numbered(number)).fingerprint());
        Some([seen.insert(fingerprint, number)?, number])
    });
    let [first, other] = most_alike.unwrap_or([0, 1]).map(numbered);
    for move_state in MOVES {
        let mut replica = Replica::in_memory();
        let unknown = Err(flotilla_types::Error::ExpiredRequestId);
        let outcome = replica.send_in_format(first_format, &first);
        move_state(&mut replica);
        let get = flotilla_types::Query::Get { partition: ROOM, key: "a".into() };
        let item = replica.read(get.clone());
        assert_eq!(
            replica.send_in_format(6, &other),
            if first_format == 5 { unknown.clone() } else { reused_id() },
            "acknowledged, and never applied"
        );
        assert_eq!(replica.send_in_format(5, &first), outcome);
        assert_eq!(
            replica.send_in_format(6, &first),
            if first_format == 5 { unknown } else { outcome.clone() }
        );
        assert_eq!(replica.read(get), item, "a retry ran");
    }
}

#[test]
fn an_id_from_format_3_or_4_runs_no_write_again_and_acknowledges_none_from_format_6_on() {
    for (move_state, format) in MOVES.into_iter().flat_map(|it| [(it, 3), (it, 4)]) {
        let mut replica = Replica::in_memory();
        let write = replica.new_write(START, append(1));
        let outcome = replica.send_in_format(format, &write);
        move_state(&mut replica);
        for other in variants(&write) {
            assert_eq!(replica.send_in_format(5, &other), outcome);
            assert_eq!(replica.shard.remembered_outcome(&Command::write(&other)), None);
            let answer = replica.send_in_format(6, &other);
            assert_eq!(answer, Err(flotilla_types::Error::ExpiredRequestId));
        }
        assert_eq!(replica.positions(), [1]);
    }
}

#[test]
fn only_a_true_retry_is_answered_from_memory() {
    let mut replica = Replica::in_memory();
    let writes = variants(&replica.new_write(START, append(1)));
    let remembered =
        |replica: &Replica<_>, write| replica.shard.remembered_outcome(&Command::write(write));
    assert_eq!(remembered(&replica, &writes[0]), None);
    let outcome = replica.send_in_format(6, &writes[0]);
    assert_eq!(remembered(&replica, &writes[0]), Some(outcome));
    assert!(writes[1..].iter().all(|other| remembered(&replica, other).is_none()));
    let elsewhere = Write { partition: "elsewhere".into(), ..writes[0].clone() };
    assert_eq!(remembered(&replica, &elsewhere), None);
}
