//! A whole snapshot and the increments after it merge into the snapshot that the shard would give.
//! The [model](crate::model) checks that too, all through each of its histories.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use flotilla_shard::*;
use flotilla_types::{Epoch, Mutation, TokenRange};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use smallvec::SmallVec;

use crate::replica::*;

#[derive(Default)]
pub struct Chain {
    pub layers: Vec<Vec<Bytes>>,
}

impl Chain {
    /// Returns the size of the new layer.
    pub fn add(&mut self, mut reader: SnapshotReader) -> usize {
        let counter = self.layers.last().map(|last| ChunkHead::of(&last[0]).unwrap().counter);
        if !counter.is_some_and(|counter| reader.since(counter)) {
            self.layers.clear();
        }
        self.layers.push(chunks(reader, 700));
        self.layers[self.layers.len() - 1].iter().map(Bytes::len).sum()
    }

    fn merged(&self) -> Result<Vec<Bytes>, flotilla_types::codec::Malformed> {
        if let [whole] = &self.layers[..] {
            return Ok(whole.clone());
        }
        let mut removals = Removals::default();
        self.layers[1..].iter().flatten().try_for_each(|chunk| removals.note(chunk))?;
        let (mut merge, mut merged) = (Merge::new(removals)?, Vec::new());
        let mut layers = Vec::from_iter(self.layers.iter().map(|layer| layer.iter()));
        loop {
            match merge.advance(900)? {
                Merged::Needs(layer) => merge.supply(layers[layer].next())?,
                Merged::Chunk(chunk) => merged.push(chunk),
                Merged::Done => return Ok(merged),
            }
        }
    }

    pub fn digest(&self, tokens: TokenRange) -> u128 {
        let mut copy = Replica::in_memory();
        copy.shard = Shard::new(SlotRange { slot: Slot(3), tokens });
        copy.install(&self.merged().unwrap()).unwrap();
        snapshot(&mut copy).digest().unwrap()
    }
}

fn snapshot(replica: &mut Replica<MemEngine>) -> SnapshotReader {
    replica.shard.snapshot(&replica.view)
}

/// The numbers of the texts whose bytes are anywhere in the chunks.
fn texts(chunks: &[Bytes]) -> Vec<&[u8]> {
    let found = chunks.iter().flat_map(|chunk| chunk.windows(12));
    let mut found = Vec::from_iter(found.filter_map(|it| it.strip_prefix(b"secret")));
    found.sort();
    found
}

#[test]
fn a_base_and_ten_increments_hold_the_state_and_the_very_texts_of_a_whole_snapshot() {
    for seed in 0..300 {
        let (mut rng, mut chain) = (SmallRng::seed_from_u64(seed), Chain::default());
        let (mut replica, mut records) = (Replica::in_memory(), vec![(LOG, 0)]);
        for number in 0..330 {
            let value = Bytes::from(format!("secret{number:06}"));
            let name = Bytes::from(format!("n{}", rng.random_range(0..3)));
            let (log, position) = records[rng.random_range(0..records.len())].clone();
            let age = Duration::from_millis(rng.random_range(1..300));
            let mutation = match rng.random_range(0..100) {
                0..10 => Mutation::Erase { log, position },
                10..35 => Mutation::Replace { log, position, record: value },
                35..40 => Mutation::Put { key: name.clone(), value },
                40..45 => Mutation::PutWithTtl { key: name.clone(), value, ttl: age },
                45..48 => Mutation::Delete { key: name.clone() },
                48..50 => Mutation::Trim { log, before: position },
                50..52 => Mutation::SetMaxAge { log, max_age: rng.random::<bool>().then_some(age) },
                52 if seed % 2 == 0 => Mutation::DropLog { log },
                53 if seed % 3 == 0 => Mutation::DropPartition,
                54 => Mutation::DropKeys { prefix: "n".into() },
                _ => Mutation::Append { log: name.clone(), record: value },
            };
            replica.now.0 += 1;
            let write = replica.new_write(replica.now, mutation.clone());
            if let (Ok(effects), Mutation::Append { .. }) = (replica.send(&write), mutation) {
                records.push((name, effects[0].version));
            }
            if number % 30 == 29 {
                MOVES[rng.random_range(0..4)](&mut replica);
                chain.add(snapshot(&mut replica));
                let digest = snapshot(&mut replica).digest().unwrap();
                let whole = chunks(snapshot(&mut replica), 900);
                assert_eq!(texts(&chain.merged().unwrap()), texts(&whole), "seed {seed}");
                assert_eq!(chain.digest(TokenRange::ALL), digest, "seed {seed}");
            }
        }
        assert_eq!(chain.layers.len(), 11);
    }
}

#[test]
fn a_shard_that_lost_writes_is_copied_whole_so_that_they_do_not_come_back() {
    let losses: [fn(&mut Replica<MemEngine>); 3] = [
        |it| _ = it.propose(Command::start_epoch_after_loss(Epoch(1).into())).unwrap(),
        |it| _ = it.propose(Command::start_epoch_after_loss(Epoch(0).into())).unwrap(),
        MOVES[4],
    ];
    for lose in losses {
        let (mut ahead, mut behind) = (Replica::in_memory(), Replica::in_memory());
        let mut chain = Chain::default();
        (0..3).for_each(|_| _ = ahead.write(append(1)));
        chain.add(snapshot(&mut ahead));
        behind.write(append(1));
        assert!(!snapshot(&mut behind).since(3));
        lose(&mut behind);
        (0..3).for_each(|_| _ = behind.write(append(2)));

        let layers = vec![chain.layers[0].clone(), chunks(snapshot(&mut behind), 700)];
        assert!(Chain { layers }.merged().is_err());
        chain.add(snapshot(&mut behind));
        assert_eq!(chain.digest(TokenRange::ALL), snapshot(&mut behind).digest().unwrap());
    }
}

#[test]
fn an_increment_repeats_no_record_replacement_or_request_id() {
    let (mut replica, mut chain) = (Replica::in_memory(), Chain::default());
    for _ in 0..100 {
        let mut batch = replica.new_write(replica.now, append(100));
        batch.mutations.push(append(100));
        let position = replica.send(&batch).unwrap()[0].version;
        replica.write(Mutation::Replace { log: LOG, position, record: vec![1; 100].into() });
    }
    assert!(chain.add(snapshot(&mut replica)) > 20_000);
    replica.write(Mutation::Replace { log: LOG, position: 1, record: vec![2; 100].into() });
    replica.write(append(100));
    replica.checkpoint();
    let bytes = chain.add(snapshot(&mut replica));
    assert!(bytes < 500, "{bytes}");
}

/// Counts the bytes that scans visit.
#[derive(Debug)]
struct Counting(Arc<dyn View>, Arc<AtomicUsize>);

type Keys = std::ops::Range<SmallVec<[u8; 64]>>;

impl View for Counting {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, EngineError> {
        self.0.get(key)
    }

    fn scan(&self, keys: &Keys, way: Direction, visit: &mut Visitor) -> Result<(), EngineError> {
        self.0.scan(keys, way, &mut |key, value| {
            self.1.fetch_add(value.len(), Relaxed);
            visit(key, value)
        })
    }

    fn approximate_bytes(&self, keys: &Keys) -> u64 {
        self.0.approximate_bytes(keys)
    }
}

#[test]
fn an_increment_reads_little_of_a_long_log() {
    let (mut replica, mut chain) = (Replica::in_memory(), Chain::default());
    let append =
        |log: &'static str| Mutation::Append { log: log.into(), record: vec![7; 1000].into() };
    ["a", "b", "c"].repeat(1000).into_iter().for_each(|log| _ = replica.write(append(log)));
    chain.add(snapshot(&mut replica));
    ["a", "c", "d"].into_iter().for_each(|log| _ = replica.write(append(log)));
    replica.checkpoint();
    let read = Arc::new(AtomicUsize::new(0));
    let view: Arc<dyn View> = Arc::new(Counting(replica.view.clone(), read.clone()));
    chain.add(replica.shard.snapshot(&view));
    assert!(read.load(Relaxed) < 300_000, "{read:?} of 3 MB");
    assert_eq!(chain.digest(TokenRange::ALL), snapshot(&mut replica).digest().unwrap());
}

#[test]
fn an_increment_reads_new_records_only_once_in_a_log_with_no_new_edit() {
    let (mut replica, mut chain) = (Replica::in_memory(), Chain::default());
    let position = replica.write(append(10));
    replica.write(Mutation::Replace { log: LOG, position, record: "mended".into() });
    chain.add(snapshot(&mut replica));
    (0..100).for_each(|_| _ = replica.write(append(1000)));
    replica.checkpoint();
    let read = Arc::new(AtomicUsize::new(0));
    let view: Arc<dyn View> = Arc::new(Counting(replica.view.clone(), read.clone()));
    chain.add(replica.shard.snapshot(&view));
    assert!(read.load(Relaxed) < 150_000, "{read:?} for 100 KB");
    assert_eq!(chain.digest(TokenRange::ALL), snapshot(&mut replica).digest().unwrap());
}
