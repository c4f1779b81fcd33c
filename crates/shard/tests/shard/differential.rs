//! Gives the same commands to many shards on two engines, and compares outcomes, answers and digests.
//!
//! Each side checkpoints, restarts and takes snapshots from the other when it pleases. The engine of
//! runs has its own threads here, and real files. `SEED_RANGE=first..end`, `ROUNDS` and `SCALE` make it
//! longer and larger: from a scale of 64 the engine has the sizes that a node gives it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_disk::RealDisk;
use flotilla_shard::*;
use flotilla_types::*;
use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};

use crate::batches::run_together;
use crate::replica::{Outcome, START, request_id};

const SHARDS: u32 = 12;

#[test]
fn runs_agree_with_the_engine_in_memory() {
    compare(FormatVersion::V6);
}

#[test]
fn runs_that_seal_agree_with_the_engine_in_memory() {
    compare(FormatVersion::V7);
}

fn in_memory() -> Opener {
    let engine = Arc::new(MemEngine::new());
    Box::new(move || engine.clone())
}

/// Opens the same engine each time.
type Opener = Box<dyn Fn() -> Arc<dyn Engine>>;

fn runs(scale: usize, format: FormatVersion) -> Opener {
    let directory = tempfile::tempdir().unwrap();
    let mut options = RunsOptions { threads: 3, ..RunsOptions::new(scale << 16) };
    options.writers = Writers::new(3, 16 << 10, |work| work());
    let store = &mut options.store;
    store.survey_interval = Duration::from_millis(20 * scale as u64);
    if scale < 64 {
        (store.segment_bytes, store.file_bytes) = (scale << 12, 4 << 20);
        store.partition_bytes = (scale as u64) << 16..=1 << 30;
        store.families.iter_mut().for_each(|it| (it.fan_in, it.block_bytes) = (3, 512));
        let sealings = store.families.iter_mut().flat_map(|it| &mut it.sealing);
        sealings.for_each(|it| it.chunk_bytes = 600);
    }
    Box::new(move || {
        let disk = Arc::new(RealDisk::new(directory.path()).unwrap());
        let engine = RunsEngine::open(disk, "state", options.clone()).unwrap();
        engine.store().allow_format(format);
        Arc::new(engine)
    })
}

struct Side {
    open: Opener,
    engine: Arc<dyn Engine>,
    view: Arc<dyn View>,
    /// Each one's slot is its place here, plus a multiple of [`SHARDS`].
    shards: Vec<Shard>,
    dropped: Vec<SlotRange>,
}

impl Side {
    fn new(open: Opener) -> Side {
        let (engine, shards) = (open(), (0..SHARDS).map(|it| Shard::new(Slot(it))).collect());
        Side { open, view: engine.view(), engine, shards, dropped: Vec::new() }
    }

    fn apply(&mut self, shard: usize, command: &Bytes) -> Outcome {
        let shard = &mut self.shards[shard];
        loop {
            match shard.apply(command, &self.view, None) {
                Applied::Done(outcome) => return outcome,
                Applied::Needs(fetch) => shard.supply(fetch.run().unwrap()),
                Applied::Malformed(error) => panic!("{error}"),
            }
        }
    }

    fn read(&self, shard: usize, query: Query, is_batched: bool) -> Answer {
        match self.shards[shard].read(query, &self.view).unwrap() {
            Read::Ready(answer) => answer,
            Read::Deferred(it) if is_batched => {
                run_together(vec![((), it)]).0.remove(0).1.unwrap().into()
            }
            Read::Deferred(lookup) => lookup.run().unwrap(),
        }
    }

    fn digest(&mut self, shard: usize) -> u128 {
        self.copy(shard, SnapshotReader::digest)
    }

    /// A purge that is late withdraws a reader's first try, and never its second.
    fn copy<T>(
        &mut self,
        shard: usize,
        read: impl Fn(SnapshotReader) -> Result<T, EngineError>,
    ) -> T {
        let mut attempt = || read(self.shards[shard].snapshot(&self.view));
        match attempt() {
            Err(EngineError::Withdrawn) => attempt().unwrap(),
            outcome => outcome.unwrap(),
        }
    }

    fn checkpoint(&mut self) {
        let shards = self.shards.iter_mut().filter_map(Shard::freeze).collect();
        let dropped = std::mem::take(&mut self.dropped);
        self.view =
            self.engine.commit(Checkpoint { shards, dropped, ..Checkpoint::default() }).unwrap();
        self.shards.iter_mut().for_each(Shard::checkpointed);
    }

    fn restart(mut self) -> Side {
        self.checkpoint();
        let open = { self }.open;
        let mut side = Side::new(open);
        for shard in load(&side.view).unwrap().shards {
            let place = (shard.slot().0 % SHARDS) as usize;
            assert!(side.shards[place].time() == ShardTime(0), "a dropped slot has come back");
            side.shards[place] = shard;
        }
        side
    }

    /// Puts a snapshot from `other` in a new slot, over several checkpoints.
    fn refill(&mut self, shard: usize, other: &mut Side, chunk_bytes: usize) {
        let old = self.shards[shard].slot();
        self.shards[shard] = Shard::new(Slot(old.0 + SHARDS));
        self.dropped.push(old.into());
        let chunks = other.copy(shard, |mut reader| {
            std::iter::from_fn(|| reader.next_chunk(chunk_bytes).transpose())
                .collect::<Result<Vec<_>, _>>()
        });
        for part in chunks.chunks(chunks.len().div_ceil(4)) {
            part.iter().for_each(|it| self.shards[shard].install(it, &*self.engine).unwrap());
            self.checkpoint();
        }
    }
}

struct Load {
    rng: SmallRng,
    scale: usize,
    now: WallTime,
    stamped_at: [WallTime; SHARDS as usize],
    /// Each shard's latest version.
    versions: [u64; SHARDS as usize],
}

impl Load {
    /// Low numbers are by far the likeliest, so some logs outgrow a partition of the engine.
    fn skewed(&mut self, end: usize) -> usize {
        (self.rng.random::<f64>().powi(5) * end as f64) as usize
    }

    fn name(&mut self, count: usize) -> Bytes {
        format!("n{}", self.skewed(count)).into()
    }

    fn value(&mut self) -> Bytes {
        let longest = if self.rng.random_ratio(1, 2000) { 100_000 } else { 400 };
        let mut value = vec![0; self.rng.random_range(0..longest)];
        // Some blocks are worth compressing, and some are not.
        let random = value.len() - self.skewed(value.len());
        self.rng.fill_bytes(&mut value[..random]);
        value.into()
    }

    fn mutation(&mut self, shard: usize) -> Mutation {
        let (key, log, value) = (self.name(200), self.name(3), self.value());
        let position = self.rng.random_range(0..=self.versions[shard]);
        let age = Duration::from_secs(self.rng.random_range(1..200));
        // So that a larger run keeps more.
        let is_drastic = self.rng.random_ratio(1, 4 * self.scale as u32);
        match self.rng.random_range(0..100) {
            0..20 => Mutation::Put { key, value },
            20..25 => Mutation::PutWithTtl { key, value, ttl: age },
            25..33 => Mutation::Delete { key },
            33..36 => Mutation::Increment { key: self.name(9).slice(1..), delta: 3 },
            36..39 => Mutation::Erase { log, position },
            46..49 => Mutation::Replace { log, position, record: value },
            39 | 40 if is_drastic => Mutation::Trim { log, before: position },
            41 if is_drastic => Mutation::SetMaxAge { log, max_age: Some(age) },
            42 if is_drastic => Mutation::SetMaxAge { log, max_age: None },
            43 if is_drastic => Mutation::DropKeys { prefix: key },
            44 if is_drastic && position % 8 == 0 => Mutation::DropLog { log },
            45 if is_drastic && position % 8 == 0 => Mutation::DropPartition,
            _ => Mutation::Append { log, record: value },
        }
    }

    fn write(&mut self, shard: usize) -> Write {
        self.now.0 += u64::from(self.rng.random_ratio(1, self.scale as u32)) * 3;
        let id = request_id(self.now, self.rng.random());
        let (partition, mutation) = (self.name(40 * self.scale), self.mutation(shard));
        Write { id, partition, guards: Vec::new(), mutations: [mutation].into() }
    }

    fn stamp(&mut self, shard: usize, write: &Write) -> Bytes {
        let elapsed = self.now - std::mem::replace(&mut self.stamped_at[shard], self.now);
        let elapsed_ms = elapsed.as_millis() as u32;
        Command::write(write).stamp(Stamp {
            elapsed_ms,
            wall: self.now,
            lag_ms: Some(0),
            id_window_ms: 30_000,
        })
    }

    fn query(&mut self, shard: usize) -> Query {
        let (partition, key, log) = (self.name(40 * self.scale), self.name(200), self.name(3));
        let position = self.rng.random_range(0..=self.versions[shard]);
        let limit = [1, 10, 1000][self.rng.random_range(0..3)];
        let range = match self.rng.random_range(0..8) {
            0 | 1 => return Query::Get { partition, key },
            2 => return Query::Scan { partition, start: key, end: None, limit },
            3 => return Query::ListLogs { partition, after: None, limit },
            4 => LogRange::From(position),
            5 => LogRange::Before(position),
            6 => LogRange::Since(WallTime(self.rng.random_range(START.0..=self.now.0))),
            _ => LogRange::LATEST,
        };
        Query::Read { partition, log, range, limit }
    }
}

fn compare(format: FormatVersion) {
    let setting = |name, usual: &str| std::env::var(name).unwrap_or(usual.into());
    let (seeds, scale) = (setting("SEED_RANGE", "0..1"), setting("SCALE", "1").parse().unwrap());
    let (first, end) = seeds.split_once("..").expect("a range");
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let (rng, stamped_at, versions) = (SmallRng::seed_from_u64(seed), [START; _], [0; _]);
        let mut load = Load { rng, scale, now: START, stamped_at, versions };
        let (mut sides, mut sent) = ([runs(scale, format), in_memory()].map(Side::new), Vec::new());
        for _ in 0..setting("ROUNDS", "80").parse().unwrap() {
            write_and_read(&mut sides, &mut load, &mut sent);
            sides = disturb(sides, &mut load);
        }
        for shard in 0..SHARDS as usize {
            assert_eq!(sides[0].digest(shard), sides[1].digest(shard));
        }
        let stats = sides[0].engine.stats();
        println!("seed {seed}: {stats:?}");
        assert_eq!(stats.sealed_bytes > 0, format >= FormatVersion::V7);
    }
}

/// `sent` keeps some writes, to be retried.
fn write_and_read([a, b]: &mut [Side; 2], load: &mut Load, sent: &mut Vec<(usize, Write)>) {
    for number in 0..500 * load.scale {
        let shard = load.skewed(SHARDS as usize);
        let (shard, write) = match number % 50 {
            49 => sent[sent.len() - 1 - load.skewed(sent.len())].clone(),
            _ => (shard, load.write(shard)),
        };
        let command = load.stamp(shard, &write);
        let outcome = a.apply(shard, &command);
        assert_eq!(outcome, b.apply(shard, &command), "{write:?}");
        load.versions[shard] = load.versions[shard].max(outcome.map_or(0, |it| it[0].version));
        if number % 500 == 0 {
            sent.push((shard, write));
        }
        if number % 10 == 0 {
            let (query, is_batched) = (load.query(shard), load.rng.random());
            let answer = a.read(shard, query.clone(), is_batched);
            assert_eq!(answer, b.read(shard, query.clone(), is_batched), "{query:?}");
        }
    }
}

fn disturb(sides: [Side; 2], load: &mut Load) -> [Side; 2] {
    let (shard, rng) = (load.skewed(SHARDS as usize), &mut load.rng);
    let [mut a, mut b] = sides.map(|mut side| {
        match rng.random_range(0..40) {
            0 => return side.restart(),
            1 => side.engine.purge(Duration::from_millis(100)),
            2..8 => {}
            _ => side.checkpoint(),
        }
        side
    });
    match rng.random_range(0..20) {
        0 => a.refill(shard, &mut b, load.scale << 12),
        1 => b.refill(shard, &mut a, load.scale << 12),
        2..6 => assert_eq!(a.digest(shard), b.digest(shard)),
        _ => {}
    }
    [a, b]
}
