//! A retry gets its first outcome for as long as its id is remembered, whatever the clocks say.

use std::time::Duration;

use flotilla_shard::{Command, Engine, Stamp};
use flotilla_types::{Condition, Epoch, Error, Guard, Write};

use crate::replica::*;

/// Writes every millisecond, with a checkpoint under way all the time.
pub fn stay_busy(replica: &mut Replica<impl Engine>, seconds: u64) {
    for _ in 0..seconds * 2 {
        let shards = replica.shard.freeze().into_iter().collect();
        (0..500).for_each(|_| _ = replica.write(put("key", 1)));
        let checkpoint = flotilla_shard::Checkpoint { shards, ..Default::default() };
        replica.view = replica.engine.commit(checkpoint).unwrap();
        replica.shard.checkpointed();
    }
}

#[test]
fn a_retry_gets_the_first_outcome_even_if_that_was_a_failure() {
    let mut replica = Replica::in_memory();
    let mut write = replica.new_write(START, append(1));
    write.guards.push(Guard { key: "key".into(), condition: Condition::Version(1) });
    let failure = Err(Error::GuardFailed { guard: 0, version: None });
    assert_eq!(replica.send(&write), failure);

    assert_eq!(replica.write(put("key", 1)), 1);
    assert_eq!(replica.send(&write), failure);
    replica.reload();
    assert_eq!(replica.send(&write), failure);
}

/// More partitions than a pack holds ids, the last two of which have the same token.
#[test]
fn one_id_is_applied_once_in_each_partition() {
    let twins = ["room-19517", "room-97292"];
    let [one, other] = twins.map(|name| xxhash_rust::xxh3::xxh3_64(name.as_bytes()) >> 32);
    assert_eq!(one, other);
    let partitions = (0..600).map(|room| format!("room-{room}")).chain(twins.map(String::from));

    let mut replica = Replica::in_memory();
    let write = replica.new_write(START, append(1));
    let writes: Vec<_> =
        partitions.map(|name| Write { partition: name.into(), ..write.clone() }).collect();
    let send_all = |replica: &mut Replica<_>| {
        for (position, write) in (1..).zip(&writes) {
            assert_eq!(replica.send(write).unwrap()[0].version, position, "{write:?}");
        }
    };
    send_all(&mut replica);
    send_all(&mut replica);
    replica.reload();
    send_all(&mut replica);

    let mut copy = Replica::in_memory();
    copy.install(&chunks(replica.shard.snapshot(&replica.view), 1000)).unwrap();
    send_all(&mut copy);
    let [original, copied] = [replica, copy].map(|mut it| it.shard.snapshot(&it.view).digest());
    assert_eq!(original.unwrap(), copied.unwrap());
}

#[test]
fn an_expired_id_stays_expired_when_a_leader_with_a_slower_clock_takes_over() {
    let mut replica = Replica::in_memory();
    let write = replica.new_write(START, append(1));
    replica.send(&write).unwrap();
    assert_eq!(replica.wait(WINDOW * 2), 1);
    assert_eq!(replica.shard.chores_due(), None);
    replica.reload();

    replica.now = START;
    assert_eq!(replica.send(&write), Err(Error::ExpiredRequestId));
    assert_eq!(replica.positions(), [1]);
}

#[test]
fn fresh_ids_need_no_read_despite_one_from_the_future() {
    let mut replica = Replica::in_memory();
    let early = replica.new_write(START + Duration::from_secs(60), append(1));
    let outcome = replica.send(&early);
    stay_busy(&mut replica, 5);
    replica.reload();
    stay_busy(&mut replica, 5);
    replica.checkpoint();
    stay_busy(&mut replica, 1);
    assert_eq!(replica.send(&early), outcome);
    assert_eq!(replica.fetches, 0);
}

#[test]
fn a_lagging_client_pays_for_its_own_reads_and_is_still_deduplicated() {
    let mut replica = Replica::in_memory();
    stay_busy(&mut replica, 10);
    replica.wait(Duration::from_secs(290));
    stay_busy(&mut replica, 5);
    let slightly = replica.new_write(replica.now - Duration::from_secs(1), append(1));
    replica.send(&slightly).unwrap();
    assert_eq!(replica.fetches, 0);

    let badly = replica.new_write(replica.now - Duration::from_secs(300), append(1));
    let outcome = replica.send(&badly);
    assert!(outcome.is_ok());
    stay_busy(&mut replica, 5);
    assert_eq!(replica.fetches, 1);
    assert_eq!(replica.send(&badly), outcome);
    assert_eq!(replica.positions().len(), 2);
}

#[test]
fn a_shard_that_falls_idle_lets_go_of_its_memory() {
    let mut replica = Replica::in_memory();
    stay_busy(&mut replica, 3);
    assert!(!replica.shard.is_idle());
    replica.checkpoint();
    assert!(replica.shard.is_idle());
    assert!(size_of_val(&replica.shard) <= 256);
}

#[test]
fn positions_skipped_by_a_jump_are_never_handed_out() {
    let mut replica = Replica::in_memory();
    replica.write(append(1));
    replica.propose(Command::jump(1 << 40, Epoch(0))).unwrap();
    replica.reload();
    assert_eq!(replica.write(append(1)), (1 << 40) + 2);

    replica.apply(&Command::jump(u64::MAX, Epoch(0)).stamp(Stamp::default())).unwrap();
    let last = replica.write(append(1));
    replica.reload();
    assert_eq!(replica.write(append(1)), last + 1);
}

/// The engine asserts that a checkpoint's keys are in order, and such a failure would stop every replica.
#[test]
fn crowds_of_ids_with_odd_dates_keep_their_outcomes_through_every_move() {
    use rand::{RngExt, SeedableRng};
    for seed in 0..12 {
        let mut dice = rand::rngs::SmallRng::seed_from_u64(seed);
        let (mut replica, mut sent) = (Replica::in_memory(), Vec::new());
        for _ in 0..8 {
            for _ in 0..dice.random_range(1..4) {
                // Around the edges of periods, of the window and of the lead.
                let edges = [0, -1, -600_000, -65_536, -4096, 250, 2000, 60_000];
                let date = replica.wall().0.strict_add_signed(edges[dice.random_range(0..8)]);
                let date = date & !((1 << [0, 0, 10, 12, 16][dice.random_range(0..5)]) - 1);
                let spread = [0, 1, 40, 5000][dice.random_range(0..4)];
                for _ in 0..[1, 30, 1700][dice.random_range(0..3)] {
                    let made = flotilla_types::WallTime(date - dice.random_range(0..=spread));
                    let mut write = replica.new_write(made, put("key", 1));
                    write.partition = format!("room {}", dice.random_range(0..5)).into();
                    let format = [3, 4, 5, 6, 6][dice.random_range(0..5)];
                    let outcome = replica.send_in_format(format, &write);
                    sent.extend(
                        outcome.ok().map(|it| (write, it)).filter(|_| dice.random_ratio(1, 20)),
                    );
                }
            }
            replica.now.0 += [0, 1, 3000, 70_000][dice.random_range(0..4)];
            MOVES[dice.random_range(0..MOVES.len())](&mut replica);
        }
        replica.checkpoint();
        for (write, first) in sent {
            let again = replica.send(&write);
            assert!(
                again == Ok(first) || again == Err(Error::ExpiredRequestId),
                "seed {seed}: {again:?}"
            );
        }
    }
}
