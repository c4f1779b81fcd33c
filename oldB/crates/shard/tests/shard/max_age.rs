//! Records go once they are too old, and never before.

use std::time::Duration;

use bytes::Bytes;
use flotilla_shard::{Command, MemEngine};
use flotilla_types::{Answer, LogRange, MaxAgeRule, MaxAgeRules, Mutation, Write};

use crate::replica::*;

const MINUTE: Duration = Duration::from_secs(60);

fn set_max_age(max_age: Option<Duration>) -> Mutation {
    Mutation::SetMaxAge { log: LOG, max_age }
}

/// For every log, or for none.
fn set_rule(replica: &mut Replica<MemEngine>, max_age: Option<Duration>) {
    let rules = max_age.map(|max_age| MaxAgeRule { prefix: Bytes::new(), log: None, max_age });
    let list =
        MaxAgeRules { version: replica.shard.max_ages().version + 1, rules: Vec::from_iter(rules) };
    replica.propose(Command::set_max_ages(&list)).unwrap();
}

fn trimmed_before(replica: &Replica<MemEngine>, from: u64) -> Option<u64> {
    let Answer::Log(page) = replica.read(read_log(LogRange::From(from), 0)) else { panic!() };
    page.trimmed_before
}

#[test]
fn records_go_when_they_are_too_old_and_then_the_shard_falls_idle() {
    let mut replica = Replica::in_memory();
    replica.write(append(1));
    replica.write(set_max_age(Some(MINUTE * 10)));
    replica.wait(MINUTE * 5);
    let second = replica.write(append(1));
    replica.reload();

    replica.wait(MINUTE * 4);
    assert_eq!(replica.positions(), [1, second]);
    replica.wait(MINUTE * 2);
    assert_eq!(replica.positions(), [second]);
    assert!(replica.wait(MINUTE * 60) <= 2);
    assert_eq!((replica.positions(), replica.shard.chores_due()), (vec![], None));

    replica.write(append(1));
    replica.wait(MINUTE * 11);
    assert_eq!(replica.positions(), []);
}

#[test]
fn one_rule_expires_any_number_of_logs_and_a_busy_shard_needs_no_command_for_it() {
    let mut replica = Replica::in_memory();
    set_rule(&mut replica, Some(MINUTE));
    for room in 0..1000 {
        let write = replica.new_write(replica.now, append(1000));
        replica.send(&Write { partition: room.to_string().into(), ..write }).unwrap();
    }
    for _ in 0..61 {
        assert_eq!(replica.wait(Duration::from_millis(999)), 0);
        replica.write(put("key", 1));
    }
    replica.checkpoint();
    assert!(replica.engine.stored_bytes() < 70_000);
    assert_eq!(replica.fetches, 0);
}

#[test]
fn a_thousand_logs_with_ages_of_their_own_all_give_their_space_back() {
    let mut replica = Replica::in_memory();
    let mut write = replica.new_write(replica.now, set_max_age(Some(MINUTE)));
    for number in 0..1000 {
        let log = Bytes::from(number.to_string());
        write.mutations.push(Mutation::SetMaxAge { log: log.clone(), max_age: Some(MINUTE) });
        write.mutations.push(Mutation::Append { log, record: vec![0; 1000].into() });
    }
    replica.send(&write).unwrap();
    replica.wait(MINUTE * 2);
    replica.checkpoint();
    let bytes = replica.engine.stored_bytes();
    assert!(bytes < 100_000, "{bytes} bytes, where only each log's age and end should stay");
}

#[test]
fn a_reader_is_told_of_expired_records_only_if_it_missed_one() {
    let mut replica = Replica::in_memory();
    set_rule(&mut replica, Some(MINUTE));
    let last = replica.write(append(1));
    (0..9).for_each(|key| _ = replica.write(put(key, 1)));
    replica.wait(MINUTE * 60);
    for _ in ["buffered", "compacted"] {
        assert_eq!(trimmed_before(&replica, last), Some(last + 1));
        assert_eq!(trimmed_before(&replica, last + 1), None);
        replica.reload();
    }
}

#[test]
fn what_has_expired_does_not_come_back_when_an_age_is_lifted() {
    for is_own in [false, true] {
        let mut replica = Replica::in_memory();
        let set = |replica: &mut Replica<_>, age| match is_own {
            true => _ = replica.write(set_max_age(age)),
            false => set_rule(replica, age),
        };
        set(&mut replica, Some(MINUTE));
        replica.write(append(1));
        replica.wait(MINUTE * 2);
        let kept = replica.write(append(1));
        set(&mut replica, None);
        replica.wait(MINUTE * 60);
        assert_eq!((replica.positions(), replica.shard.chores_due()), (vec![kept], None));
    }
}

#[test]
fn a_log_is_not_expired_by_a_rule_that_ended_while_it_had_its_own_age() {
    let mut replica = Replica::in_memory();
    replica.write(set_max_age(Some(MINUTE * 1000)));
    set_rule(&mut replica, Some(MINUTE));
    let kept = replica.write(append(1));
    replica.wait(MINUTE * 10);
    set_rule(&mut replica, Some(MINUTE * 100));
    replica.write(set_max_age(None));
    replica.reload();
    assert_eq!(replica.positions(), [kept]);
    replica.wait(MINUTE * 100);
    assert_eq!(replica.positions(), []);
}

#[test]
fn changing_a_rule_again_and_again_takes_no_more_space() {
    let mut replica = Replica::in_memory();
    let mut sizes = (0..100).map(|round| {
        set_rule(&mut replica, [Some(MINUTE), Some(MINUTE * 100), None][round % 3]);
        replica.wait(MINUTE * 10);
        replica.checkpoint();
        replica.engine.stored_bytes()
    });
    assert!(sizes.all(|bytes| bytes < 120));
}
