//! Lookups and fetches that share their trips to the disk.

use std::hash::{BuildHasher, RandomState};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use flotilla_disk::{Disk, File, ReadMethod, SimDisk};
use flotilla_shard::*;
use flotilla_types::*;

use crate::replica::*;

type Key = smallvec::SmallVec<[u8; 64]>;

/// An engine in which a batched call needs a block for each key that it finds.
#[derive(Debug)]
pub struct Cold<T>(pub T, Arc<dyn File>, RandomState);

impl Cold<MemEngine> {
    pub fn new() -> Cold<MemEngine> {
        let file = SimDisk::new(0).create("blocks").unwrap();
        file.set_len(1 << 20).unwrap();
        Cold(with_filters(), file, RandomState::new())
    }
}

impl Engine for Cold<MemEngine> {
    fn view(&self) -> Arc<dyn View> {
        Arc::new(Cold(self.0.view(), self.1.clone(), self.2.clone()))
    }

    fn commit(&self, checkpoint: Checkpoint) -> Result<Arc<dyn View>, EngineError> {
        self.0.commit(checkpoint).map(|_| self.view())
    }

    fn write_segments(&self, write: &mut Entries) -> Result<Segments, EngineError> {
        self.0.write_segments(write)
    }
}

impl Cold<Arc<dyn View>> {
    fn need(&self, key: &[u8], value: &[u8], access: Access) -> Result<(), EngineError> {
        let Some(batch) = access.batch else { return Ok(()) };
        let length = value.len().min(1 << 19);
        let block = batch.read(&self.1, 0, self.2.hash_one(key) % (1 << 19), length);
        block.map(drop).or(Err(EngineError::WouldBlock))
    }
}

impl View for Cold<Arc<dyn View>> {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, EngineError> {
        self.0.get(key)
    }

    fn scan(
        &self,
        range: &Range<Key>,
        way: Direction,
        visit: &mut Visitor,
    ) -> Result<(), EngineError> {
        self.0.scan(range, way, visit)
    }

    fn get_with(&self, key: &[u8], access: Access) -> Result<Option<Bytes>, EngineError> {
        self.get(key)?.map(|value| self.need(key, &value, access).map(|()| value)).transpose()
    }

    fn scan_with(
        &self,
        range: &Range<Key>,
        way: Direction,
        mut access: Access,
        visit: &mut Visitor,
    ) -> Result<(), EngineError> {
        self.scan(range, way, &mut |key, value| {
            self.need(key, value, access.reborrow())?;
            visit(key, value)
        })
    }

    fn may_contain(&self, key: &[u8]) -> bool {
        self.0.may_contain(key)
    }

    fn approximate_bytes(&self, range: &Range<Key>) -> u64 {
        self.0.approximate_bytes(range)
    }
}

/// What came of each task, in the order in which they finished.
pub fn run_together<L, T: Task>(tasks: Vec<(L, T)>) -> (Vec<Finished<L, T>>, DiskReads) {
    let mut all = Vec::new();
    let reads = Batcher::new(ReadMethod::Plain).run(tasks, |finished| all.extend(finished));
    (all, reads)
}

fn lookup(replica: &Replica<Cold<MemEngine>>, query: Query) -> (Query, Lookup) {
    let Ok(Read::Deferred(lookup)) = replica.shard.read(query.clone(), &replica.view) else {
        panic!("{query:?} needs no lookup");
    };
    (query, lookup)
}

fn stored(keys: u32, bytes: usize) -> Replica<Cold<MemEngine>> {
    let mut replica = Replica::new(Cold::new());
    (0..keys).for_each(|key| _ = replica.write(put(key, bytes)));
    replica.checkpoint();
    replica
}

fn get(key: u32) -> Query {
    Query::Get { partition: ROOM, key: key.to_string().into() }
}

#[test]
fn gets_share_one_trip_to_the_disk_and_do_not_wait_for_a_long_scan() {
    let replica = stored(100, 10);
    let scan = Query::Scan { partition: ROOM, start: "".into(), end: None, limit: 100 };
    let gets = || (0..50).map(|key| lookup(&replica, get(key)));
    assert_eq!(run_together(gets().collect()).1.submissions, 1);

    let (finished, _) =
        run_together([lookup(&replica, scan.clone())].into_iter().chain(gets()).collect());
    assert_eq!((finished.len(), &finished[50].0), (51, &scan));
    finished
        .into_iter()
        .for_each(|(query, answer)| assert_eq!(answer.map(Into::into), Ok(replica.read(query))));
}

#[test]
fn large_values_are_read_a_few_at_a_time() {
    let replica = stored(20, 1 << 19);
    let (finished, reads) = run_together((0..20).map(|key| lookup(&replica, get(key))).collect());
    assert_eq!((finished.len(), reads), (20, DiskReads { reads: 20, submissions: 10 }));
}

#[test]
fn a_fetch_asks_for_all_its_keys_at_once() {
    let mut replica = stored(50, 10);
    let guard = |key: u32| Guard { key: key.to_string().into(), condition: Condition::Exists };
    let write =
        Write { guards: (0..50).map(guard).collect(), ..replica.new_write(START, append(1)) };
    let command = replica.stamp(Command::write(&write));
    let Applied::Needs(fetch) = replica.shard.apply(&command, &replica.view, None) else {
        panic!("the keys are only in the engine");
    };
    let (mut finished, reads) = run_together(vec![((), fetch)]);
    assert_eq!(reads.submissions, 1);
    replica.shard.supply(finished.remove(0).1.unwrap());
    assert!(replica.apply(&command).is_ok() && replica.fetches == 0);
}
