//! No command makes a replica read much, and none holds a fetch's thread for long.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use flotilla_shard::{Applied, Command, Direction, EngineError, MemEngine, View, Visitor};
use flotilla_types::limits::{BATCH_OPERATIONS, BATCH_READ_BYTES, VALUE_BYTES};
use flotilla_types::{Condition, Error, Guard, Mutation, Write};
use smallvec::SmallVec;

use crate::replica::*;

const MIB: usize = 1 << 20;

#[derive(Debug)]
struct Metered {
    view: Arc<dyn View>,
    reads: AtomicUsize,
    bytes: AtomicUsize,
}

impl View for Metered {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, EngineError> {
        let value = self.view.get(key)?;
        self.reads.fetch_add(1, Relaxed);
        self.bytes.fetch_add(value.as_ref().map_or(0, Bytes::len), Relaxed);
        Ok(value)
    }

    fn scan(
        &self,
        range: &Range<SmallVec<[u8; 64]>>,
        direction: Direction,
        visit: &mut Visitor,
    ) -> Result<(), EngineError> {
        self.reads.fetch_add(1, Relaxed);
        self.view.scan(range, direction, &mut |key, value| {
            self.bytes.fetch_add(value.len(), Relaxed);
            visit(key, value)
        })
    }

    fn approximate_bytes(&self, _: &Range<SmallVec<[u8; 64]>>) -> u64 {
        0
    }
}

/// Applies `write` with the `later` ones behind it, and checks that each fetch is short. Also
/// returns the bytes that they read in all.
fn send_metered(
    replica: &mut Replica<MemEngine>,
    write: &Write,
    later: &[Write],
) -> (Outcome, usize) {
    let metered =
        Arc::new(Metered { view: replica.view.clone(), reads: 0.into(), bytes: 0.into() });
    let view: Arc<dyn View> = metered.clone();
    let command = replica.stamp(Command::write(write));
    let later: Vec<_> = later.iter().map(|it| replica.stamp(Command::write(it))).collect();
    let mut total = 0;
    loop {
        let mut fetch = match replica.shard.apply(&command, &view, None) {
            Applied::Done(outcome) => return (outcome, total),
            Applied::Needs(fetch) => fetch,
            Applied::Malformed(error) => panic!("{error}"),
        };
        replica.shard.read_ahead(&mut fetch, later.iter().map(|command| &command[..]));
        replica.shard.supply(fetch.run().unwrap());
        let (reads, bytes) = (metered.reads.swap(0, Relaxed), metered.bytes.swap(0, Relaxed));
        assert!(reads <= 128 && bytes < 4 * MIB, "a fetch made {reads} reads of {bytes} bytes");
        total += bytes;
    }
}

/// Keys from "0" up hold the largest value, each at the version after its number.
fn with_large_values(count: u64) -> Replica<MemEngine> {
    let mut replica = Replica::in_memory();
    (0..count).for_each(|key| _ = replica.write(put(key, VALUE_BYTES)));
    replica
}

fn guarded(replica: &mut Replica<MemEngine>, keys: impl IntoIterator<Item = u64>) -> Write {
    let guard =
        |key: u64| Guard { key: key.to_string().into(), condition: Condition::Version(key + 1) };
    let guards = keys.into_iter().map(guard).collect();
    Write { guards, ..replica.new_write(replica.now, append(1)) }
}

fn increments(replica: &mut Replica<MemEngine>, keys: impl IntoIterator<Item = u64>) -> Write {
    let increment = |key: u64| Mutation::Increment { key: key.to_string().into(), delta: -1 };
    let mutations = keys.into_iter().map(increment).collect();
    Write { mutations, ..replica.new_write(replica.now, append(1)) }
}

#[test]
fn a_key_is_read_once_however_often_a_batch_names_it() {
    let mut replica = with_large_values(1);
    replica.reload();
    let guards = guarded(&mut replica, [0; BATCH_OPERATIONS - 1]);
    let (outcome, bytes) = send_metered(&mut replica, &guards, &[]);
    assert!(outcome.is_ok() && bytes < 2 * MIB, "{outcome:?} after {bytes} bytes");

    let increments = increments(&mut replica, [0; BATCH_OPERATIONS]);
    let (outcome, bytes) = send_metered(&mut replica, &increments, &[]);
    assert!(outcome == Err(Error::NotACounter) && bytes < 2 * MIB, "{outcome:?}, {bytes} bytes");
}

#[test]
fn a_batch_that_reads_too_much_is_refused_wherever_the_values_are() {
    let most = (BATCH_READ_BYTES / VALUE_BYTES) as u64;
    for stored in [0, most / 2, 2 * most] {
        let mut replica = with_large_values(stored);
        replica.checkpoint();
        (stored..2 * most).for_each(|key| _ = replica.write(put(key, VALUE_BYTES)));

        let (fits, excessive) =
            (guarded(&mut replica, 0..most), guarded(&mut replica, 0..2 * most));
        assert!(send_metered(&mut replica, &fits, std::slice::from_ref(&excessive)).0.is_ok());
        let (refusal, bytes) = send_metered(&mut replica, &excessive, &[]);
        assert!(matches!(refusal, Err(Error::Invalid(_))), "{refusal:?}");
        assert!(bytes < BATCH_READ_BYTES + 2 * MIB, "it read {bytes} bytes");

        // It was said not to be applied, so no copy of it may be.
        (0..2 * most).for_each(|key| _ = replica.write(put(key, 1)));
        replica.reload();
        assert_eq!(replica.send(&excessive), refusal);
    }
}

#[test]
fn many_keys_are_read_in_short_fetches() {
    let mut replica = Replica::in_memory();
    for round in 1..=2 {
        let write = increments(&mut replica, 0..BATCH_OPERATIONS as u64);
        let effects = send_metered(&mut replica, &write, &[]).0.unwrap();
        assert!(effects.iter().all(|effect| effect.counter == Some(-round)));
        replica.reload();
    }
}

#[test]
fn reading_ahead_does_not_make_a_fetch_long() {
    let mut replica = with_large_values(20);
    replica.reload();
    let writes: Vec<_> = (0..20).map(|key| guarded(&mut replica, [key])).collect();
    assert!(send_metered(&mut replica, &writes[0], &writes[1..]).0.is_ok());
}

#[test]
fn an_id_is_sought_among_many_in_short_fetches() {
    let mut replica = Replica::in_memory();
    // A date that no stored id has would need no read.
    let first = replica.new_write(START, append(1));
    replica.send(&first).unwrap();
    replica.now.0 += 1;
    // Ids are packed only while a checkpoint has few, and the clock has not moved on.
    let writes: Vec<_> = (0..200).map(|_| increments(&mut replica, [0; 2000])).collect();
    let outcomes = Vec::from_iter(writes.iter().map(|write| {
        let outcome = replica.send(write);
        replica.checkpoint();
        outcome
    }));
    replica.now = replica.now + WINDOW / 10;
    replica.write(append(1));
    replica.reload();
    assert!(replica.shard.is_idle());

    // It sorts before all the others, so every pack of its period must be read.
    let late = Write { id: request_id(START, 0), ..writes[0].clone() };
    let (outcome, bytes) = send_metered(&mut replica, &late, &writes);
    assert!(outcome.is_ok() && bytes > 4 * MIB, "it read {bytes} bytes");
    for (write, outcome) in writes.iter().zip(outcomes) {
        assert_eq!(send_metered(&mut replica, write, &[]).0, outcome);
    }
}

#[test]
fn a_date_that_is_used_for_many_checkpoints_makes_no_search_long() {
    for date in [START, START + WINDOW / 12] {
        let (mut replica, mut done) = (Replica::in_memory(), Vec::new());
        for _ in 0..100 {
            for _ in 0..100 {
                let write = replica.new_write(date, put("key", 0));
                done.push((replica.send(&write), write));
            }
            replica.checkpoint();
            replica.now.0 += 2000;
        }
        replica.reload();
        for (outcome, write) in done.iter().step_by(37) {
            let (again, bytes) = send_metered(&mut replica, write, &[]);
            assert_eq!(again, *outcome);
            assert!(bytes < 16 << 10, "it read {bytes} bytes");
        }
    }
}

#[test]
fn one_fetch_serves_many_commands_that_need_both_an_id_and_a_key() {
    let mut replica = Replica::in_memory();
    replica.write(put("key", 1));
    replica.reload();
    let writes = Vec::from_iter((0..100).map(|key| increments(&mut replica, [key])));
    assert!(send_metered(&mut replica, &writes[0], &writes[1..]).0.is_ok());
    writes[1..40].iter().for_each(|write| _ = replica.send(write).unwrap());
    assert_eq!(replica.fetches, 0);
}
