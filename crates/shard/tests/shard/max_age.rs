//! Records go once they are too old, and never before.

use std::time::Duration;

use flotilla_types::Mutation;

use crate::replica::*;

const MINUTE: Duration = Duration::from_secs(60);

fn set_max_age(max_age: Option<Duration>) -> Mutation {
    Mutation::SetMaxAge { log: LOG, max_age }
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
fn a_sweep_spares_a_log_whose_age_was_lifted_while_it_ran() {
    let mut replica = Replica::in_memory();
    replica.write(append(1));
    replica.write(set_max_age(Some(MINUTE)));
    replica.now = replica.now + MINUTE * 2;
    let sweep = replica.find_chores().remove(0);

    replica.write(set_max_age(None));
    replica.propose(sweep).unwrap();
    replica.wait(MINUTE * 60);
    assert_eq!((replica.positions(), replica.shard.chores_due()), (vec![1], None));
}

#[test]
fn a_record_appended_while_a_sweep_ran_is_not_forgotten() {
    let mut replica = Replica::in_memory();
    replica.write(set_max_age(Some(MINUTE)));
    replica.now = replica.now + MINUTE;
    let sweep = replica.find_chores().remove(0);

    replica.write(append(1));
    replica.propose(sweep).unwrap();
    replica.wait(MINUTE * 2);
    assert_eq!(replica.positions(), []);
}

#[test]
fn a_sweep_that_ran_ahead_of_the_shards_time_trims_nothing_early() {
    let mut replica = Replica::in_memory();
    replica.write(append(1));
    replica.write(set_max_age(Some(MINUTE)));
    let ahead = replica.shard_time() + MINUTE * 60;
    let sweep = replica.shard.chores(ahead, &replica.view).run().unwrap().remove(0);
    replica.propose(sweep).unwrap();
    assert_eq!(replica.positions(), [1]);
    replica.wait(MINUTE * 2);
    assert_eq!(replica.positions(), []);
}

#[test]
fn more_aged_logs_than_fit_in_one_sweep_are_all_trimmed() {
    let mut replica = Replica::in_memory();
    let mut write = replica.new_write(START, set_max_age(Some(MINUTE)));
    for number in 0..1000 {
        let log = bytes::Bytes::from(number.to_string());
        write.mutations.push(Mutation::SetMaxAge { log: log.clone(), max_age: Some(MINUTE) });
        write.mutations.push(Mutation::Append { log, record: vec![0; 1000].into() });
    }
    replica.send(&write).unwrap();
    replica.wait(MINUTE * 2);
    replica.checkpoint();
    assert!(replica.engine.stored_bytes() < 50_000);
}
