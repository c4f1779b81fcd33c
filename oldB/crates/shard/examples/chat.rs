//! The CPU and disk that one replica of every shard spends on the chat workload, without Raft.
//!
//! `cargo run --release -p flotilla-shard --example chat -- --shards 40000`
//!
//! As in a node, one thread applies and reads, one commits checkpoints, and others run lookups.
//! It leads a third of the shards, and only those are read.
//! Stamps advance as if at 300,000 writes/s, however fast the run goes.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Instant;
use std::{fs, thread};

use anyhow::Result;
use bytes::Bytes;
use clap::Parser;
use flotilla_disk::RealDisk;
use flotilla_shard::{
    Applied, Checkpoint, Command, Engine, Lookup, Read, RunsEngine, RunsOptions, Shard, Slot,
    Stamp, View,
};
use flotilla_types::{LogRange, Mutation, Query, RequestId, TokenMap, WallTime, Write};
use rand::prelude::*;
use rand::rngs::SmallRng;
use rand_distr::LogNormal;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ROOMS: f64 = 10e6;
const WRITES_PER_MS: u64 = 300;
const REPLICAS: usize = 3;
const TURN: u64 = 1000;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 400)]
    shards: u32,
    #[arg(long, default_value_t = 20_000_000)]
    writes: u64,
    #[arg(long, default_value_t = 1)]
    reads_per_write: u64,
    #[arg(long, default_value_t = 256)]
    cache_mib: usize,
    #[arg(long, default_value_t = 64)]
    checkpoint_mib: usize,
    /// Every room is as busy as any other.
    #[arg(long)]
    flat: bool,
    /// The median size of a record.
    #[arg(long, default_value_t = 150.0)]
    record_bytes: f64,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let directory = tempfile::tempdir()?;
    let disk = Arc::new(RealDisk::new(directory.path())?);
    let engine = &RunsEngine::open(disk, "state", RunsOptions::new(args.cache_mib << 20))?;
    let named = |name: &str| thread::Builder::new().name(name.into());
    let started = Instant::now();
    let (lookups, lookup_queue) = crossbeam_channel::bounded(16);
    let (checkpoints, checkpoint_queue) = sync_channel(1);
    let (views, view_queue) = sync_channel(1);
    let (host, (commit, runs), looked_up) = thread::scope(|scope| {
        let readers = [(); 4].map(|()| {
            named("read").spawn_scoped(scope, || look_up(&lookup_queue)).expect("a thread")
        });
        let committer = named("commit")
            .spawn_scoped(scope, move || {
                let mut runs = Vec::new();
                for checkpoint in checkpoint_queue {
                    views.send(engine.commit(checkpoint).expect("commit")).expect("the host waits");
                    runs.push(engine.stats().sorted_runs);
                }
                (cpu(ClockId::ThreadCPUTime), runs.iter().sum::<u64>() as f64 / runs.len() as f64)
            })
            .expect("a thread");
        let host = Host::new(&args, engine.view(), checkpoints, view_queue).run(&args, lookups);
        (host, committer.join().expect("commit"), readers.map(|r| r.join().expect("lookup")))
    });
    let seconds = started.elapsed().as_secs_f64();
    let stats = engine.stats();

    let [gets, logs] = [0, 1].map(|kind| looked_up.iter().map(|reader| reader[kind]).sum::<f64>());
    let others = cpu(ClockId::ThreadCPUTime) + commit + gets + logs;
    let compaction = cpu(ClockId::ProcessCPUTime) - others;
    let each = |seconds: f64| seconds * 1e6 / args.writes as f64;
    let per_read = |seconds: f64, share: f64| {
        each(seconds) * REPLICAS as f64 / args.reads_per_write.max(1) as f64 / share
    };
    let (write, read) = (host.apply + host.freeze + commit + compaction, host.read + gets + logs);
    println!("{} shards, {} writes in {seconds:.0} s; CPU in µs", args.shards, args.writes);
    println!(
        "write {:.2} = apply {:.2} + freeze {:.2} + commit {:.2} + compaction {:.2}",
        each(write),
        each(host.apply),
        each(host.freeze),
        each(commit),
        each(compaction)
    );
    println!(
        "read {:.2} = host {:.2} + 80% get {:.2} + 20% latest ten {:.2}",
        per_read(read, 1.0),
        per_read(host.read, 1.0),
        per_read(gets, 0.8),
        per_read(logs, 0.2)
    );
    println!("all replicas, for a write and its reads {:.2}", each(write + read) * REPLICAS as f64);
    println!(
        "values {} MB, written {} MB, read from disk {} MB, on disk {} MB, {runs:.1} sorted runs on average",
        host.value_bytes / 1_000_000,
        io_counter("wchar: ")? / 1_000_000,
        io_counter("read_bytes: ")? / 1_000_000,
        stats.disk_bytes / 1_000_000
    );
    Ok(())
}

struct Host {
    shards: Vec<Shard>,
    view: Arc<dyn View>,
    checkpoints: SyncSender<Checkpoint>,
    views: Receiver<Arc<dyn View>>,
    committing: bool,
    buffered_bytes: usize,
    spent: Spent,
}

/// Seconds of CPU.
#[derive(Default)]
struct Spent {
    apply: f64,
    freeze: f64,
    read: f64,
    value_bytes: u64,
}

impl Host {
    fn new(
        args: &Args,
        view: Arc<dyn View>,
        checkpoints: SyncSender<Checkpoint>,
        views: Receiver<Arc<dyn View>>,
    ) -> Host {
        let shards = (0..args.shards).map(|slot| Shard::new(Slot(slot))).collect();
        let spent = Spent::default();
        Host { shards, view, checkpoints, views, committing: false, buffered_bytes: 0, spent }
    }

    fn run(mut self, args: &Args, lookups: crossbeam_channel::Sender<[Vec<Lookup>; 2]>) -> Spent {
        let mut chat = Chat::new(args);
        for _ in 0..args.writes / TURN {
            let commands: Vec<_> = (0..TURN).map(|_| chat.write()).collect();
            let queries = (0..TURN * args.reads_per_write).map(|_| chat.query());
            let queries: Vec<_> = queries.filter(|(shard, _)| shard % REPLICAS == 0).collect();
            let mut deferred = [Vec::new(), Vec::new()];
            self.spent.apply += timed(|| commands.iter().for_each(|(s, c)| self.apply(*s, c)));
            self.spent.read += timed(|| {
                for (shard, query) in queries {
                    let kind = usize::from(matches!(query, Query::Read { .. }));
                    if let Ok(Read::Deferred(lookup)) = self.shards[shard].read(query, &self.view) {
                        deferred[kind].push(lookup);
                    }
                }
            });
            lookups.send(deferred).expect("readers outlive the host");
            self.spent.freeze += timed(|| self.checkpoint(args.checkpoint_mib << 20));
        }
        self.checkpoint(0);
        self.views.recv().expect("the last checkpoint");
        Spent { value_bytes: chat.value_bytes, ..self.spent }
    }

    fn apply(&mut self, shard: usize, command: &Bytes) {
        let shard = &mut self.shards[shard];
        let before = shard.buffered_bytes();
        while let Applied::Needs(fetch) = shard.apply(command, &self.view, None) {
            shard.supply(fetch.run().expect("fetch"));
        }
        self.buffered_bytes += shard.buffered_bytes() - before;
    }

    fn checkpoint(&mut self, at_bytes: usize) {
        let full = self.buffered_bytes >= at_bytes;
        let view = match full && self.committing {
            true => self.views.recv().ok(),
            false => self.views.try_recv().ok(),
        };
        if let Some(view) = view {
            (self.view, self.committing) = (view, false);
            self.shards.iter_mut().for_each(Shard::checkpointed);
        }
        if full {
            let shards = self.shards.iter_mut().filter_map(Shard::freeze).collect();
            self.checkpoints.send(Checkpoint { shards, ..Checkpoint::default() }).expect("commit");
            (self.buffered_bytes, self.committing) = (0, true);
        }
    }
}

/// Returns the CPU seconds spent on gets and on logs.
fn look_up(queue: &crossbeam_channel::Receiver<[Vec<Lookup>; 2]>) -> [f64; 2] {
    let mut spent = [0.0; 2];
    for kinds in queue {
        for (spent, lookups) in spent.iter_mut().zip(kinds) {
            *spent += timed(|| lookups.into_iter().for_each(|l| drop(l.run().expect("lookup"))));
        }
    }
    spent
}

struct Chat {
    random: SmallRng,
    noise: Bytes,
    sizes: LogNormal<f64>,
    /// The room of rank k has weight 1 / (k + offset).
    offset: f64,
    writes: u64,
    value_bytes: u64,
    /// How many writes each shard has had, which is about its counter.
    counters: Vec<u64>,
    /// When each shard's last write was stamped.
    stamped_ms: Vec<u64>,
}

impl Chat {
    fn new(args: &Args) -> Chat {
        let mut random = SmallRng::seed_from_u64(1);
        let noise = (0..1 << 20).map(|_| random.random::<u8>()).collect();
        let sizes = LogNormal::new(args.record_bytes.ln(), 0.75).expect("a valid spread");
        let (offset, counters) =
            (if args.flat { 1e12 } else { 40.0 }, vec![0; args.shards as usize]);
        let stamped_ms = vec![0; counters.len()];
        Chat { random, noise, sizes, offset, writes: 0, value_bytes: 0, counters, stamped_ms }
    }

    fn write(&mut self) -> (usize, Bytes) {
        let (shard, partition) = self.room();
        let elapsed_ms = self.writes / WRITES_PER_MS;
        self.writes += 1;
        self.counters[shard] += 1;
        let log = Bytes::from_static(b"messages");
        let mutation = if self.writes.is_multiple_of(1000) {
            let before =
                self.counters[shard] * elapsed_ms.saturating_sub(60_000) / (elapsed_ms + 1);
            Mutation::Trim { log, before }
        } else if self.random.random() {
            let size = self.sizes.sample(&mut self.random) as usize;
            Mutation::Append { log, record: self.value(size.min(64 << 10)) }
        } else {
            Mutation::Put { key: self.cursor(), value: self.value(32) }
        };
        let time = WallTime(1_800_000_000_000 + elapsed_ms);
        let made = WallTime(time.0 - self.random.random_range(0..3));
        let id = RequestId::from_parts(made, &self.random.random());
        let write = Write { id, partition, guards: Vec::new(), mutations: [mutation].into() };
        let elapsed_ms = elapsed_ms - std::mem::replace(&mut self.stamped_ms[shard], elapsed_ms);
        let stamp = Stamp { elapsed_ms: elapsed_ms as u32, wall: time, id_window_ms: 600_000 };
        (shard, Command::write(&write).stamp(stamp))
    }

    fn query(&mut self) -> (usize, Query) {
        let (shard, partition) = self.room();
        if self.random.random_bool(0.8) {
            return (shard, Query::Get { partition, key: self.cursor() });
        }
        let log = Bytes::from_static(b"messages");
        (shard, Query::Read { partition, log, range: LogRange::LATEST, limit: 10 })
    }

    fn room(&mut self) -> (usize, Bytes) {
        let rank = self.offset * ((1.0 + ROOMS / self.offset).powf(self.random.random()) - 1.0);
        let name = Bytes::from(format!("room-{}", rank as u64));
        (TokenMap::equal(self.counters.len() as u32).shard_of(&name).0 as usize, name)
    }

    fn cursor(&mut self) -> Bytes {
        format!("cursor-{}", self.random.random_range(0..16)).into()
    }

    fn value(&mut self, size: usize) -> Bytes {
        self.value_bytes += size as u64;
        let start = self.random.random_range(0..self.noise.len() - size);
        self.noise.slice(start..start + size)
    }
}

fn cpu(clock: ClockId) -> f64 {
    let time = clock_gettime(clock);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn timed(work: impl FnOnce()) -> f64 {
    let before = cpu(ClockId::ThreadCPUTime);
    work();
    cpu(ClockId::ThreadCPUTime) - before
}

fn io_counter(label: &str) -> Result<u64> {
    let counters = fs::read_to_string("/proc/self/io")?;
    Ok(counters.lines().find_map(|line| line.strip_prefix(label)).unwrap_or("0").parse()?)
}
