//! What the rule must keep when it is given only some of the runs.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use flotilla_types::{Mutation, RequestId, Write};

use super::*;
use crate::keys::{self, Key, Kind, Parts};
use crate::{
    Applied, Checkpoint, Command, Direction, Engine, MemEngine, Shard, Slot, Stamp, Visitor, pack,
};

#[derive(Clone, Debug, Default)]
struct Run(BTreeMap<Key, Option<Vec<u8>>>);

impl Run {
    /// `runs` are oldest first.
    fn merged(runs: &[Run]) -> Run {
        Run(runs.iter().flat_map(|run| run.0.clone()).collect())
    }

    fn store(&mut self) -> impl FnMut(&[u8], Option<&[u8]>) -> Result<(), EngineError> {
        |key, value| {
            self.0.insert(key.into(), value.map(Vec::from));
            Ok(())
        }
    }

    fn of_kind(&self, kind: Kind) -> impl Iterator<Item = (&Key, &Option<Vec<u8>>)> {
        self.0.iter().filter(move |(key, _)| Parts::of(key).is_ok_and(|it| it.kind == kind))
    }
}

impl View for Run {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, EngineError> {
        Ok(self.0.get(key).cloned().flatten().map(Bytes::from))
    }

    fn scan(
        &self,
        keys: &Range<Key>,
        _: Direction,
        visit: &mut Visitor,
    ) -> Result<(), EngineError> {
        for (key, value) in self.0.range(keys.clone()) {
            if !value.as_ref().map_or(Ok(true), |value| visit(key, value))? {
                break;
            }
        }
        Ok(())
    }

    fn approximate_bytes(&self, _: &Range<Key>) -> u64 {
        0
    }
}

/// Each takes a second.
fn write(shard: &mut Shard, mutation: Mutation) {
    let (partition, mutations) = ("room".into(), [mutation].into());
    let write = Write { id: RequestId::NONE, partition, guards: Vec::new(), mutations };
    let command = Command::write(&write).stamp(Stamp { elapsed_ms: 1000, ..Stamp::default() });
    let applied = shard.apply(&command, &MemEngine::new().view(), None);
    assert!(matches!(applied, Applied::Done(Ok(_))));
}

fn checkpoint(shard: &mut Shard) -> Run {
    let (shards, mut run) = (Vec::from_iter(shard.freeze()), Run::default());
    let mut checkpoint = Checkpoint { shards, ..Checkpoint::default() };
    checkpoint.write(&mut run.store()).unwrap();
    for segments in checkpoint.segments() {
        let crate::Segments::InMemory(entries) = segments else { unreachable!() };
        entries.iter().for_each(|(key, value)| run.store()(key, Some(value)).unwrap());
    }
    shard.checkpointed();
    run
}

fn compact(runs: &mut Vec<Run>, inputs: Range<usize>) {
    let (mut compaction, mut output) =
        (Compaction::new(Arc::new(Run::merged(runs))), Run::default());
    for (key, value) in Run::merged(&runs[inputs.clone()]).0 {
        compaction.push(&key, value.as_deref(), &mut output.store()).unwrap();
    }
    compaction.flush(&mut output.store()).unwrap();
    runs.splice(inputs, [output]);
}

fn one_run_each(mutations: impl IntoIterator<Item = Mutation>) -> Vec<Run> {
    let mut shard = Shard::new(Slot(1));
    let run = |mutation| {
        write(&mut shard, mutation);
        checkpoint(&mut shard)
    };
    mutations.into_iter().map(run).collect()
}

fn put() -> Mutation {
    Mutation::Put { key: "key".into(), value: "old".into() }
}

#[test]
fn a_mark_stays_for_as_long_as_another_run_holds_a_key_that_it_dropped() {
    let mut runs = one_run_each([put(), Mutation::DropKeys { prefix: "k".into() }]);
    let left = [1, 0, 1].map(|run| {
        compact(&mut runs, run..run + 1);
        [Kind::Item, Kind::KeysDropped].map(|kind| Run::merged(&runs).of_kind(kind).count())
    });
    assert_eq!(left, [[1, 2], [0, 2], [0, 0]]);
}

#[test]
fn an_expired_key_does_not_uncover_its_older_value() {
    let (key, ttl) = (Bytes::from("key"), Duration::ZERO);
    let brief = Mutation::PutWithTtl { key, value: "new".into(), ttl };
    let mut runs = one_run_each([put(), brief, Mutation::DropLog { log: "log".into() }]);
    compact(&mut runs, 1..3);
    let all = Run::merged(&runs);
    assert_eq!(Vec::from_iter(all.of_kind(Kind::Item).map(|(_, value)| value)), [&None]);
}

/// A snapshot comes newest first, so the run that it ends with is next to records much newer.
#[test]
fn no_pack_is_joined_across_a_record_in_another_run() {
    let append = || Mutation::Append { log: "log".into(), record: "record".into() };
    let (mut source, mut copy) = (Shard::new(Slot(1)), Shard::new(Slot(2)));
    (0..3).for_each(|_| write(&mut source, append()));
    let (mut reader, mut runs) = (source.snapshot(&MemEngine::new().view()), Vec::new());
    while let Some(chunk) = reader.next_chunk(1).unwrap() {
        copy.install(&chunk, &MemEngine::new()).unwrap();
        runs.push(checkpoint(&mut copy));
    }
    for _ in 0..2 {
        write(&mut copy, append());
        runs.push(checkpoint(&mut copy));
    }
    compact(&mut runs, 1..5);
    let positions = |(key, pack): (&Key, &Option<Vec<u8>>)| {
        let records = pack::records(keys::position_of(key).unwrap(), pack.as_ref().unwrap());
        Vec::from_iter(records.map(|record| record.unwrap().position))
    };
    let packs = Vec::from_iter(Run::merged(&runs).of_kind(Kind::Pack).map(positions));
    assert_eq!(packs, [&[5, 4][..], &[3], &[2], &[1]]);
}

/// A survey does that for each of its samples.
#[test]
fn judging_one_item_reads_few_of_its_partitions_marks() {
    #[derive(Debug)]
    struct Counting(Run, AtomicUsize);

    impl View for Counting {
        fn get(&self, key: &[u8]) -> Result<Option<Bytes>, EngineError> {
            self.0.get(key)
        }

        fn scan(
            &self,
            keys: &Range<Key>,
            way: Direction,
            visit: &mut Visitor,
        ) -> Result<(), EngineError> {
            self.0.scan(keys, way, &mut |key, value| {
                self.1.fetch_add(1, Relaxed);
                visit(key, value)
            })
        }

        fn approximate_bytes(&self, _: &Range<Key>) -> u64 {
            0
        }
    }

    let mut shard = Shard::new(Slot(1));
    write(&mut shard, Mutation::Put { key: "1500/key".into(), value: "old".into() });
    let older = checkpoint(&mut shard);
    (0..3000)
        .for_each(|it| write(&mut shard, Mutation::DropKeys { prefix: format!("{it}/").into() }));
    let view = Counting(Run::merged(&[older.clone(), checkpoint(&mut shard)]), 0.into());
    let (key, value) = older.of_kind(Kind::Item).next().unwrap();
    assert_eq!(Sieve::default().judge(key, value.as_ref().unwrap(), &view), Ok(Verdict::Drop));
    assert!(view.1.load(Relaxed) < 200, "{:?}", view.1);
}
