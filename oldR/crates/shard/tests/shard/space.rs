//! Space comes back without any further write, and never from under a reader.

use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use flotilla_shard::{
    Checkpoint, Direction, Engine, EngineError, RunsEngine, Shard, Slot, View, Visitor, load,
};
use flotilla_types::{LogRange, Mutation};
use smallvec::SmallVec;
use tempfile::TempDir;

use crate::replica::*;

const MB: u64 = 1_000_000;

fn filled_with(mutation: impl Fn(usize) -> Mutation) -> (Replica<RunsEngine>, TempDir) {
    let directory = tempfile::tempdir().unwrap();
    let mut replica = Replica::new(open_on_disk(directory.path()).unwrap());
    (0..1000).for_each(|number| _ = replica.write(mutation(number)));
    replica.checkpoint();
    assert!(replica.engine.stats().disk_bytes > 4 * MB);
    (replica, directory)
}

pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !holds() {
        assert!(Instant::now() < deadline, "never happened: {what}");
        thread::sleep(Duration::from_millis(5));
    }
}

/// As a host does, it keeps swapping its view for one without the garbage.
fn await_engine(replica: &mut Replica<RunsEngine>, holds: impl Fn(&RunsEngine) -> bool) {
    eventually("the engine shrinks", || {
        replica.view = replica.engine.view();
        holds(&replica.engine)
    });
}

fn shrinks_below(bytes: u64, replica: &mut Replica<RunsEngine>) {
    await_engine(replica, |engine| engine.stats().disk_bytes < bytes);
}

/// Leaves out the reserve, with which a store of some megabytes can compact on a full disk.
fn needs_less_than(bytes: u64, replica: &mut Replica<RunsEngine>) {
    await_engine(replica, |engine| engine.store().stats().used_bytes < bytes);
    shrinks_below(bytes + (bytes / 32).max(4 << 20), replica);
}

#[test]
fn a_snapshot_lets_go_of_what_it_has_read() {
    #[derive(Debug)]
    struct Noting(Arc<dyn View>, Mutex<Vec<Vec<u8>>>);

    impl View for Noting {
        fn get(&self, key: &[u8]) -> Result<Option<Bytes>, EngineError> {
            self.0.get(key)
        }

        fn scan(
            &self,
            range: &Range<SmallVec<[u8; 64]>>,
            direction: Direction,
            visit: &mut Visitor,
        ) -> Result<(), EngineError> {
            self.0.scan(range, direction, visit)
        }

        fn approximate_bytes(&self, range: &Range<SmallVec<[u8; 64]>>) -> u64 {
            self.0.approximate_bytes(range)
        }

        fn pass(&self, key: &[u8]) {
            self.1.lock().unwrap().push(key.into());
        }
    }

    let mut replica = Replica::in_memory();
    (0..100).for_each(|key| _ = replica.write(put(key, 4000)));
    let view = Arc::new(Noting(replica.view.clone(), Mutex::default()));
    let mut reader = replica.shard.snapshot(&(view.clone() as Arc<dyn View>));
    while reader.next_chunk(40_000).unwrap().is_some() {}
    let passed = view.1.lock().unwrap();
    assert!(passed.len() >= 10 && passed.is_sorted());
}

#[test]
fn overwritten_values_give_their_space_back() {
    let (mut replica, _directory) = filled_with(|key| put(key, 4000));
    (0..1000).for_each(|key| _ = replica.write(put(key, 1)));
    replica.checkpoint();
    shrinks_below(MB / 5, &mut replica);
}

#[test]
fn deleted_keys_give_their_space_back() {
    let (mut replica, _directory) = filled_with(|key| put(key, 4000));
    (0..1000).for_each(|key| _ = replica.write(Mutation::Delete { key: key.to_string().into() }));
    replica.checkpoint();
    shrinks_below(MB / 5, &mut replica);
}

#[test]
fn trimmed_records_give_their_space_back_even_across_a_restart() {
    let (mut replica, directory) = filled_with(|_| append(4000));
    let reader = replica.view.clone();
    replica.write(Mutation::Trim { log: LOG, before: 991 });
    replica.checkpoint();
    drop((replica, reader));

    let mut replica = Replica::new(open_on_disk(directory.path()).unwrap());
    shrinks_below(MB / 5, &mut replica);
    assert_eq!(replica.positions(), Vec::from_iter(991..=1000));
}

#[test]
fn trimmed_records_give_their_space_back_from_behind_many_newer_ones() {
    let directory = tempfile::tempdir().unwrap();
    let mut replica = Replica::new(open_on_disk(directory.path()).unwrap());
    (0..20).for_each(|key| _ = replica.write(put(key, MB as usize)));
    replica.checkpoint();
    (0..160).for_each(|_| _ = replica.write(append(MB as usize)));
    (0..6).for_each(|_| replica.checkpoint());
    eventually("all is compacted", || replica.engine.stats().compaction_debt_bytes == 0);
    (0..300).for_each(|_| _ = replica.write(append(MB as usize)));
    replica.write(Mutation::Trim { log: LOG, before: 171 });
    replica.checkpoint();
    needs_less_than(340 * MB, &mut replica);
}

#[test]
fn a_dropped_slot_gives_its_space_back() {
    let (mut replica, _directory) =
        filled_with(|n| if n % 2 == 0 { append(4000) } else { put(n, 4000) });
    let dropped = vec![replica.shard.slot_range()];
    replica.view = replica.engine.commit(Checkpoint { dropped, ..Checkpoint::default() }).unwrap();
    shrinks_below(MB / 5, &mut replica);
}

#[test]
fn dropping_a_slot_spares_its_neighbours() {
    let directory = tempfile::tempdir().unwrap();
    let mut replica = Replica::new(open_on_disk(directory.path()).unwrap());
    for slot in [254, 255, 256, u32::MAX] {
        replica.shard = Shard::new(Slot(slot));
        (0..100).for_each(|_| _ = replica.write(append(10_000)));
        replica.checkpoint();
    }
    let dropped = vec![Slot(255).into(), Slot(u32::MAX).into()];
    replica.view = replica.engine.commit(Checkpoint { dropped, ..Checkpoint::default() }).unwrap();
    shrinks_below(5 * MB / 2, &mut replica);

    let shards = load(&replica.view).unwrap().shards;
    assert_eq!(Vec::from_iter(shards.iter().map(Shard::slot)), [Slot(254), Slot(256)]);
    for shard in shards {
        replica.shard = shard;
        assert_eq!(replica.positions().len(), 100);
    }
}

#[test]
fn expired_request_ids_give_their_space_back() {
    let directory = tempfile::tempdir().unwrap();
    let mut replica = Replica::new(open_on_disk(directory.path()).unwrap());
    (0..100_000).for_each(|_| _ = replica.write(put("key", 1)));
    replica.checkpoint();
    assert!(replica.engine.stats().disk_bytes > MB);
    replica.wait(WINDOW * 2);
    replica.checkpoint();
    shrinks_below(MB / 20, &mut replica);
}

#[test]
fn compaction_leaves_what_an_older_snapshot_or_lookup_still_needs() {
    let (mut replica, _directory) = filled_with(|_| append(4000));
    let digest = replica.shard.snapshot(&replica.view).digest();
    let answer = replica.read(read_log(LogRange::From(0), 0));
    let snapshot = replica.shard.snapshot(&replica.view);
    let lookup = replica.shard.read(read_log(LogRange::From(0), 0), &replica.view);

    replica.write(Mutation::Trim { log: LOG, before: u64::MAX });
    replica.wait(WINDOW * 2);
    // More checkpoints than there may be sorted runs, each spanning the records and the ids.
    for _ in 0..64 {
        replica.write(Mutation::Append { log: "zzz".into(), record: vec![0; 125_000].into() });
        replica.checkpoint();
    }
    assert_eq!(snapshot.digest(), digest);
    assert_eq!(finish(lookup), Ok(answer));
    needs_less_than(9 * MB, &mut replica);
}
