//! What a shard does with request ids when wall clocks are wrong for longer than a simulation lasts.

use std::time::Duration;

use flotilla_shard::{Command, MemEngine, RestoreStep};
use flotilla_types::{Epoch, Error, Mutation, Write};

use crate::replica::*;
use crate::request_ids::stay_busy;

const MINUTE: Duration = Duration::from_secs(60);
const DAY_MS: i64 = 86_400_000;
const YEAR_MS: i64 = 365 * DAY_MS;

/// Appends twice a minute, each time with success, from a client whose clock is the servers'.
fn keep_writing(replica: &mut Replica<MemEngine>, minutes: u32) -> Vec<Write> {
    let write = |_| {
        replica.wait(MINUTE / 2);
        let write = replica.new_write(replica.wall(), append(1));
        replica.send(&write).unwrap();
        replica.reload();
        write
    };
    (0..2 * minutes).map(write).collect()
}

fn assert_none_runs_again(replica: &mut Replica<MemEngine>, writes: &[Write]) {
    let before = replica.write(put("key", 1));
    writes.iter().for_each(|write| _ = replica.send(write));
    assert_eq!(replica.write(put("key", 1)), before + 1);
}

/// Compares the ids that the shard holds with those of one whose clocks were always right. After a
/// step back it also holds the last window's from before the step.
fn assert_holds_two_windows_of_ids_at_most(replica: &mut Replica<MemEngine>) {
    let mut control = Replica::in_memory();
    keep_writing(&mut control, 30);
    let size = |replica: &mut Replica<MemEngine>| {
        replica.write(Mutation::Trim { log: LOG, before: u64::MAX });
        replica.checkpoint();
        replica.engine.stored_bytes()
    };
    let (size, expected) = (size(replica), size(&mut control));
    assert!(size < expected * 5 / 2, "{size} bytes, against {expected}");
}

#[test]
fn a_step_that_lasts_is_believed_in_the_end_and_is_still_undone_at_once() {
    for error_ms in [YEAR_MS, -YEAR_MS] {
        let mut replica = Replica::in_memory();
        let mut writes = keep_writing(&mut replica, 30);
        replica.clock_error_ms = error_ms;
        writes.extend(keep_writing(&mut replica, 150));
        assert_holds_two_windows_of_ids_at_most(&mut replica);
        assert_none_runs_again(&mut replica, &writes);

        replica.clock_error_ms = 0;
        writes.extend(keep_writing(&mut replica, 150));
        assert_none_runs_again(&mut replica, &writes);
    }
}

#[test]
fn dates_that_only_the_servers_clocks_have_visited_stay_usable() {
    let mut replica = Replica::in_memory();
    let writes = keep_writing(&mut replica, 5);
    replica.clock_error_ms = DAY_MS / 24;
    for _ in 0..300 {
        replica.wait(MINUTE);
        replica.propose(Command::tick()).unwrap();
    }
    replica.clock_error_ms = 0;
    keep_writing(&mut replica, 120);
    assert_none_runs_again(&mut replica, &writes);
}

#[test]
fn an_id_is_kept_for_its_whole_window_whenever_the_clock_steps() {
    for minutes in (1..130).step_by(7) {
        let mut replica = Replica::in_memory();
        let write = keep_writing(&mut replica, minutes).pop().unwrap();
        let outcome = replica.send(&write);
        replica.clock_error_ms = YEAR_MS;
        keep_writing(&mut replica, 9);
        assert!(outcome.is_ok() && replica.send(&write) == outcome);
    }
}

#[test]
fn ids_forgotten_in_a_wrong_future_are_refused_when_it_comes_and_only_those() {
    let mut replica = Replica::in_memory();
    keep_writing(&mut replica, 5);
    replica.clock_error_ms = DAY_MS;
    let writes = keep_writing(&mut replica, 180);
    replica.clock_error_ms = 0;
    keep_writing(&mut replica, 20 * 60);

    replica.now = writes[0].id.time();
    assert_eq!(replica.send(&writes[0]), Err(Error::ExpiredRequestId));
    replica.now = writes.last().unwrap().id.time();
    assert_none_runs_again(&mut replica, &writes);
}

#[test]
fn memory_is_let_go_and_fresh_ids_need_no_read_after_a_step_either_way() {
    let mut replica = Replica::in_memory();
    for error_ms in [0, YEAR_MS, 0, -YEAR_MS, 0] {
        replica.clock_error_ms = error_ms;
        stay_busy(&mut replica, 3);
    }
    replica.checkpoint();
    assert!(replica.shard.is_idle());
    replica.reload();
    assert!(replica.shard.is_idle());
    stay_busy(&mut replica, 3);
    assert_eq!(replica.fetches, 0);
}

#[test]
fn memory_is_let_go_while_every_clock_stands_still() {
    let mut replica = Replica::in_memory();
    let first = replica.new_write(START + MINUTE / 2, append(1));
    let outcome = replica.send(&first);
    for _ in 0..3 {
        replica.checkpoint();
        replica.now = replica.now + MINUTE;
        replica.clock_error_ms -= MINUTE.as_millis() as i64;
        replica.propose(Command::tick()).unwrap();
    }
    replica.checkpoint();
    assert!(replica.shard.is_idle());
    assert_eq!(replica.send(&first), outcome);
}

#[test]
fn a_backup_taken_under_wrong_clocks_restores_its_ids_and_ages_and_takes_writes() {
    let mut original = Replica::in_memory();
    let age = Mutation::SetMaxAge { log: LOG, max_age: Some(MINUTE * 600) };
    original.write(age);
    original.clock_error_ms = YEAR_MS;
    let writes = keep_writing(&mut original, 150);
    let chunks = chunks(original.shard.snapshot(&original.view), 500);

    // The new cluster has been waiting for much longer than the records may live.
    let mut restored = Replica::in_memory();
    restored.now = START + MINUTE * 10_000;
    let finish = RestoreStep::Finish { chunks: chunks.len() as u32 };
    let steps = chunks.iter().map(|chunk| RestoreStep::Chunk(chunk));
    for step in [RestoreStep::Claim(Epoch(0))].into_iter().chain(steps).chain([finish]) {
        restored.propose(Command::restore(7, step)).unwrap();
    }
    assert_none_runs_again(&mut restored, &writes);
    restored.wait(MINUTE * 450);
    assert_eq!(restored.positions().len(), writes.len());
    restored.wait(MINUTE * 200);
    assert_eq!(restored.positions(), []);
}
