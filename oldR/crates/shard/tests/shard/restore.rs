//! A restore by commands: exact, repeatable, and never over anything else.

use bytes::Bytes;
use flotilla_shard::{Command, MemEngine, RestoreProgress, RestoreStep, check_chunk};
use flotilla_types::{Epoch, Error, LogRange, Mutation, Query, RequestId, Write, limits};

use crate::replica::*;

const BACKUP: u64 = 7;

fn step(replica: &mut Replica<MemEngine>, step: RestoreStep) -> Result<u32, Error> {
    Ok(RestoreProgress::of(&replica.propose(Command::restore(BACKUP, step))?).chunks)
}

/// With its last write, and its chunks.
fn original() -> (Replica<MemEngine>, Write, Vec<Bytes>) {
    let mut replica = Replica::in_memory();
    (0..9).for_each(|key| _ = (replica.write(put(key, 20)), replica.write(append(20))));
    replica.write(Mutation::Trim { log: LOG, before: 5 });
    replica.write(Mutation::SetMaxAge { log: LOG, max_age: Some(WINDOW * 9) });
    let write = replica.new_write(replica.now, append(1));
    replica.send(&write).unwrap();
    let chunks = chunks(replica.shard.snapshot(&replica.view), 100);
    (replica, write, chunks)
}

#[test]
fn a_restore_keeps_everything_through_repeats_and_restarts() {
    let (mut original, last_write, chunks) = original();
    let mut copy = Replica::in_memory();
    for (number, chunk) in (0..).zip(&chunks) {
        assert_eq!(step(&mut copy, RestoreStep::Claim(Epoch(1))), Ok(number));
        assert!(copy.send(&last_write).is_err() && copy.shard.check_serving().is_err());
        assert!(step(&mut copy, RestoreStep::Finish { chunks: chunks.len() as u32 }).is_err());
        assert_eq!(step(&mut copy, RestoreStep::Chunk(chunk)), Ok(number + 1));
        assert_eq!(step(&mut copy, RestoreStep::Chunk(chunk)), Ok(number + 1));
        if number % 2 == 0 {
            copy.reload();
        }
    }
    step(&mut copy, RestoreStep::Finish { chunks: chunks.len() as u32 }).unwrap();

    assert_eq!(copy.send(&last_write), original.send(&last_write), "a retry");
    let scan = Query::Scan { partition: ROOM, start: Bytes::new(), end: None, limit: 0 };
    for query in [scan, read_log(LogRange::From(0), 0), read_log(LogRange::LATEST, 3)] {
        assert_eq!(copy.read(query.clone()), original.read(query));
    }
    copy.now = original.now;
    assert!(copy.write(append(1)) > original.write(append(1)) + 1_000_000_000);
    copy.wait(WINDOW * 11);
    assert_eq!(copy.positions(), [], "the maximum age still holds");

    step(&mut copy, RestoreStep::Claim(Epoch(1))).unwrap();
    chunks.iter().for_each(|chunk| _ = step(&mut copy, RestoreStep::Chunk(chunk)).unwrap());
    assert_eq!((copy.positions(), copy.shard.check_serving()), (vec![], Ok(())), "late steps");
}

#[test]
fn a_restore_needs_a_blank_shard_and_its_chunks_in_order() {
    let (mut original, _, chunks) = original();
    assert!(step(&mut original, RestoreStep::Ask).is_err());
    assert!(step(&mut original, RestoreStep::Claim(Epoch(1))).is_err());

    let mut copy = Replica::in_memory();
    assert!(step(&mut copy, RestoreStep::Chunk(&chunks[0])).is_err(), "not claimed");
    step(&mut copy, RestoreStep::Claim(Epoch(1))).unwrap();
    assert!(step(&mut copy, RestoreStep::Chunk(&chunks[1])).is_err());
    assert!(copy.propose(Command::restore(BACKUP + 1, RestoreStep::Claim(Epoch(1)))).is_err());
}

/// Restores `chunks` into a new shard, and checks that `check_chunk` foresees each verdict.
fn is_restorable(chunks: &[Bytes]) -> bool {
    let mut copy = Replica::in_memory();
    step(&mut copy, RestoreStep::Claim(Epoch(1))).unwrap();
    (0..).zip(chunks).all(|(number, chunk)| {
        let command = copy.stamp(Command::restore(BACKUP, RestoreStep::Chunk(chunk)));
        let is_taken = matches!(copy.try_apply(&command), Ok(Ok(_)));
        assert_eq!(check_chunk(chunk, number).is_ok(), is_taken, "chunk {number}");
        is_taken
    })
}

#[test]
fn a_chunk_stays_small_however_large_the_remembered_outcomes_are() {
    let mut replica = Replica::in_memory();
    for _ in 0..100 {
        let mut write = replica.new_write(START, Mutation::Increment { key: LOG, delta: -1 });
        write.mutations = vec![write.mutations[0].clone(); limits::BATCH_OPERATIONS].into();
        replica.send(&write).unwrap();
    }
    replica.checkpoint();
    let chunks = chunks(replica.shard.snapshot(&replica.view), 256 << 10);
    let largest = chunks.iter().map(Bytes::len).max().unwrap();
    assert!(largest < 512 << 10, "a chunk has {largest} bytes");
    assert!(is_restorable(&chunks));
}

#[test]
fn the_check_of_a_backup_refuses_whatever_a_restore_would() {
    let mut large = Replica::in_memory();
    (0..5).for_each(|_| _ = large.write(append(limits::VALUE_BYTES)));
    assert!(is_restorable(&chunks(large.shard.snapshot(&large.view), 256 << 10)));
    assert!(!is_restorable(&chunks(large.shard.snapshot(&large.view), usize::MAX)));

    let mut exhausted = Replica::in_memory();
    exhausted.propose(Command::jump(u64::MAX, Epoch(0))).unwrap();
    exhausted.write(append(1));
    assert!(!is_restorable(&chunks(exhausted.shard.snapshot(&exhausted.view), 100)));
}

#[test]
fn a_shard_never_goes_back_whatever_epoch_it_is_given() {
    let mut replica = Replica::in_memory();
    let mut last = 0;
    for epoch in [3, 3, 1, 4].map(Epoch) {
        replica.propose(Command::begin_epoch(epoch)).unwrap();
        let next = replica.write(append(1));
        assert!(next > epoch.base() && next > last + (1 << 40));
        last = next;
    }
}

#[test]
fn a_new_epoch_makes_a_shard_neither_blank_nor_used() {
    let (mut blank, mut used) = (Replica::in_memory(), Replica::in_memory());
    let write = used.new_write(used.wall(), append(1));
    used.send(&Write { id: RequestId::NONE, ..write }).unwrap();
    let takes_a_backup = [&mut blank, &mut used].map(|replica| {
        for epoch in [1, 2].map(Epoch) {
            replica.propose(Command::jump(0, epoch)).unwrap();
            assert_eq!(replica.shard.epoch(), epoch);
        }
        step(replica, RestoreStep::Claim(Epoch(32))).is_ok()
    });
    assert_eq!(takes_a_backup, [true, false]);
}

/// Its header would say that nothing was ever dropped, and readers would pass over the marks.
#[test]
fn a_chunk_from_another_snapshot_cannot_undo_a_drop() {
    let ((mut later, _, earlier), mut copy) = (original(), Replica::in_memory());
    later.write(Mutation::DropPartition);
    let later = chunks(later.shard.snapshot(&later.view), 100);
    step(&mut copy, RestoreStep::Claim(Epoch(1))).unwrap();
    step(&mut copy, RestoreStep::Chunk(&later[0])).unwrap();
    assert!(step(&mut copy, RestoreStep::Chunk(&earlier[1])).is_err());
}
