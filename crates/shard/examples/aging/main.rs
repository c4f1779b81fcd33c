//! What lookups and compaction cost one node as its store ages, without Raft.
//!
//! `cargo run --release -p flotilla-shard --example aging -- DIR --rooms 400000 --fill 20`
//!
//! One thread does everything, in simulated time, so the counts of reads, runs and bytes repeat
//! whatever the machine. The traffic is `chat`'s. The node leads a third of its shards, and only
//! those are read. `--max-age 120` makes it `chat-steady`. With `--erasures` it ends by measuring the history:
//!
//! `... --rooms 10000 --offset 4 --fill 2000 --skewed-fill --text FILE --seconds 0 --erasures 3000`

mod history;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use clap::Parser;
use flotilla_disk::{ReadMethod, RealDisk};
use flotilla_shard::{
    Applied, Batcher, Checkpoint, Command, Engine, Lookup, Read, RowCache, RunsEngine, RunsOptions,
    Shard, Slot, Stamp, View,
};
use flotilla_types::{
    FormatVersion, LogRange, MaxAgeRule, MaxAgeRules, Mutation, Query, RequestId, TokenMap,
    WallTime, Write,
};
use rand::prelude::*;
use rand::rngs::SmallRng;
use rand_distr::LogNormal;
use rustix::time::{ClockId, clock_gettime};

use self::history::io_counter;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const LOG: Bytes = Bytes::from_static(b"messages");
const CURSORS: u64 = 16;
/// At the usual rate, a turn has as many calls as that of a node under ten times the load.
const TURN_MS: u64 = 20;

#[derive(Parser)]
struct Args {
    /// The store is made in a new folder here, and deleted afterwards.
    dir: PathBuf,
    #[arg(long, default_value_t = 400)]
    shards: u32,
    #[arg(long, default_value_t = 1_000_000)]
    rooms: u64,
    /// The room of rank k has weight 1 / (k + this). Scale it with the rooms to keep each room's rate.
    #[arg(long, default_value_t = 40.0)]
    offset: f64,
    /// First gives every room its cursors, and about this many records that arrive far apart.
    #[arg(long, default_value_t = 0)]
    fill: u64,
    /// The fill has the traffic's own skew, so that most rooms get few records or none.
    #[arg(long)]
    skewed_fill: bool,
    /// Writes in a simulated second.
    #[arg(long, default_value_t = 12_000)]
    rate: u64,
    #[arg(long, default_value_t = 1)]
    reads_per_write: u64,
    #[arg(long, default_value_t = 600)]
    seconds: u64,
    /// The seconds of each line of the table.
    #[arg(long, default_value_t = 100)]
    every: u64,
    /// Of every record, in seconds.
    #[arg(long)]
    max_age: Option<u64>,
    /// Shared out as in a node.
    #[arg(long, default_value_t = 200)]
    memory_mib: usize,
    /// The merging that one read saved is worth, in place of the engine's own figure.
    #[arg(long)]
    detour_kib: Option<u64>,
    /// Such merges do not keep logs' heads apart.
    #[arg(long)]
    no_heads: bool,
    /// The format in force. History is sealed from 7 on.
    #[arg(long, default_value_t = FormatVersion::newest().0)]
    format: u32,
    /// Records are JSON messages with passages of this prose, and not random bytes.
    #[arg(long)]
    text: Option<PathBuf>,
    /// In the end, measures old pages, snapshots, and a purge after so many erasures.
    #[arg(long)]
    erasures: Option<usize>,
}

/// Of some kind of work, since the last line of the table.
#[derive(Clone, Copy, Default)]
struct Cost {
    count: u64,
    reads: u64,
    written_bytes: u64,
    cpu_s: f64,
}

#[derive(Default)]
struct Costs {
    writes: u64,
    value_bytes: u64,
    queries: u64,
    gets: Cost,
    latest: Cost,
    checkpoints: Cost,
    jobs: Cost,
}

struct Node {
    engine: RunsEngine,
    rows: RowCache,
    view: Arc<dyn View>,
    /// Each with the time of its last command.
    shards: Vec<(Shard, u64)>,
    batcher: Batcher,
    now_ms: u64,
    buffered_bytes: usize,
    checkpoint_bytes: usize,
    random: SmallRng,
    noise: Bytes,
    text: String,
    /// For each shard.
    last_versions: Vec<u64>,
    costs: Costs,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let directory = tempfile::tempdir_in(&args.dir)?;
    let mut node = Node::new(&args, RealDisk::new(directory.path())?)?;
    println!(
        "seconds  missed | get: reads, us | latest ten: reads, us | for a write, us: lookups, \
         checkpoints, jobs | written for a byte: checkpoints, jobs | runs: most, all | MB"
    );
    node.fill(&args)?;
    let began_ms = node.now_ms;
    while node.now_ms < began_ms + args.seconds * 1000 {
        node.turn(&args)?;
        if (node.now_ms - began_ms).is_multiple_of(args.every * 1000) {
            node.report(&((node.now_ms - began_ms) / 1000).to_string());
        }
    }
    args.erasures.map_or(Ok(()), |count| node.measure_history(&args, count))
}

impl Node {
    fn new(args: &Args, disk: RealDisk) -> Result<Node> {
        let memory_bytes = args.memory_mib << 20;
        let mut options = RunsOptions { threads: 0, ..RunsOptions::new(memory_bytes / 16 * 3) };
        let store = &mut options.store;
        store.detour_bytes = args.detour_kib.map_or(store.detour_bytes, |kib| kib << 10);
        store.families.iter_mut().filter(|_| args.no_heads).for_each(|it| it.head_bytes = None);
        let engine = RunsEngine::open(Arc::new(disk), "state", options)?;
        engine.store().allow_format(FormatVersion(args.format));
        let text = args.text.iter().map(std::fs::read_to_string).collect::<Result<String, _>>()?;
        let (rows, mut random) =
            (RowCache::new(memory_bytes / 5 * 2, 1), SmallRng::seed_from_u64(1));
        let mut node = Node {
            view: rows.in_front_of(engine.view()),
            engine,
            rows,
            shards: (0..args.shards).map(|slot| (Shard::new(Slot(slot)), 0)).collect(),
            batcher: Batcher::new(ReadMethod::best()),
            now_ms: 0,
            buffered_bytes: 0,
            checkpoint_bytes: memory_bytes / 16,
            noise: (0..1 << 24).map(|_| random.random::<u8>()).collect(),
            text: text.replace(|it: char| !it.is_ascii() || "\"\\\n".contains(it), " "),
            last_versions: vec![1; args.shards as usize],
            random,
            costs: Costs::default(),
        };
        if let Some(max_age) = args.max_age.map(Duration::from_secs) {
            let rules = vec![MaxAgeRule { prefix: "room-".into(), log: Some(LOG), max_age }];
            let list = MaxAgeRules { version: 1, rules };
            for shard in 0..node.shards.len() {
                node.apply(shard, Command::set_max_ages(&list))?;
            }
        }
        Ok(node)
    }

    fn fill(&mut self, args: &Args) -> Result<()> {
        let puts = if args.fill > 0 { args.rooms * CURSORS } else { 0 };
        for number in 0..puts + args.rooms * args.fill {
            let room = match (number < puts, args.skewed_fill) {
                (true, _) => number / CURSORS,
                (false, true) => self.skewed_room(args),
                (false, false) => self.random.random_range(0..args.rooms),
            };
            let mutation =
                if number < puts { self.put(number % CURSORS) } else { self.append(room) };
            self.write(room, mutation)?;
            if number.is_multiple_of(args.rate * TURN_MS / 1000) {
                self.pass_time()?;
            }
        }
        self.report("fill");
        Ok(())
    }

    fn turn(&mut self, args: &Args) -> Result<()> {
        let (writes, mut lookups) = (args.rate * TURN_MS / 1000, [Vec::new(), Vec::new()]);
        for _ in 0..writes {
            let (room, cursor) = (self.skewed_room(args), self.random.random_range(0..CURSORS));
            let mutation = if self.random.random() { self.append(room) } else { self.put(cursor) };
            self.write(room, mutation)?;
        }
        for _ in 0..writes * args.reads_per_write {
            let room = self.skewed_room(args);
            let (shard, partition) = self.place(room);
            let is_latest = self.random.random_bool(0.2);
            let query = match is_latest {
                true => Query::Read { partition, log: LOG, range: LogRange::LATEST, limit: 10 },
                false => {
                    Query::Get { partition, key: cursor(self.random.random_range(0..CURSORS)) }
                }
            };
            if shard.is_multiple_of(3) {
                self.costs.queries += 1;
                if let Read::Deferred(lookup) = self.shards[shard].0.read(query, &self.view)? {
                    lookups[usize::from(is_latest)].push(((), lookup));
                }
            }
        }
        let Costs { gets, latest, .. } = &mut self.costs;
        for (cost, lookups) in [gets, latest].into_iter().zip(lookups) {
            look_up(&mut self.batcher, lookups, cost);
        }
        self.pass_time()
    }

    fn pass_time(&mut self) -> Result<()> {
        self.now_ms += TURN_MS;
        let is_full = self.buffered_bytes >= self.checkpoint_bytes;
        if is_full {
            self.checkpoint()?;
        }
        if is_full || self.now_ms.is_multiple_of(500) {
            self.run_jobs()?;
        }
        Ok(())
    }

    fn run_jobs(&mut self) -> Result<()> {
        let (began, jobs) = (cpu_s(), &mut self.costs.jobs);
        while let Some(mut job) = self.engine.store().next_job(Duration::from_millis(self.now_ms)) {
            loop {
                let step = job.step()?;
                jobs.written_bytes += step.written_bytes;
                if step.is_last {
                    break;
                }
            }
            self.view = self.view.refreshed().unwrap_or(self.view.clone());
        }
        jobs.cpu_s += cpu_s() - began;
        Ok(())
    }

    fn checkpoint(&mut self) -> Result<()> {
        let (began, written_before) = (cpu_s(), io_counter("wchar")?);
        let shards = self.shards.iter_mut().filter_map(|(shard, _)| shard.freeze()).collect();
        self.view =
            self.rows.commit(&self.engine, Checkpoint { shards, ..Checkpoint::default() })?;
        self.shards.iter_mut().for_each(|(shard, _)| shard.checkpointed());
        self.buffered_bytes = 0;
        self.costs.checkpoints.written_bytes += io_counter("wchar")? - written_before;
        self.costs.checkpoints.cpu_s += cpu_s() - began;
        Ok(())
    }

    fn write(&mut self, room: u64, mutation: Mutation) -> Result<()> {
        let (shard, partition) = self.place(room);
        let id = RequestId::from_parts(self.wall(), &self.random.random());
        let write = Write { id, partition, guards: Vec::new(), mutations: [mutation].into() };
        self.costs.writes += 1;
        self.last_versions[shard] += 1;
        self.apply(shard, Command::write(&write))
    }

    fn apply(&mut self, shard: usize, command: Command) -> Result<()> {
        let (wall, (shard, stamped_ms)) = (self.wall(), &mut self.shards[shard]);
        let elapsed_ms = (self.now_ms - std::mem::replace(stamped_ms, self.now_ms)) as u32;
        let command =
            command.stamp(Stamp { elapsed_ms, wall, lag_ms: Some(0), id_window_ms: 600_000 });
        let before = shard.buffered_bytes();
        while let Applied::Needs(fetch) = shard.apply(&command, &self.view, None) {
            shard.supply(fetch.run()?);
        }
        self.buffered_bytes += shard.buffered_bytes() - before;
        Ok(())
    }

    fn wall(&self) -> WallTime {
        WallTime(1_800_000_000_000 + self.now_ms)
    }

    fn place(&self, room: u64) -> (usize, Bytes) {
        let name = Bytes::from(format!("room-{room}"));
        (TokenMap::equal(self.shards.len() as u32).shard_of(&name).0 as usize, name)
    }

    fn skewed_room(&mut self, args: &Args) -> u64 {
        let span = 1.0 + args.rooms as f64 / args.offset;
        (args.offset * (span.powf(self.random.random()) - 1.0)) as u64
    }

    fn append(&mut self, room: u64) -> Mutation {
        if !self.text.is_empty() {
            return Mutation::Append { log: LOG, record: self.message(room) };
        }
        let sizes = LogNormal::new(150f64.ln(), 0.75).expect("a valid spread");
        let size = sizes.sample(&mut self.random) as usize;
        Mutation::Append { log: LOG, record: self.value(size.min(64 << 10)) }
    }

    fn put(&mut self, number: u64) -> Mutation {
        Mutation::Put { key: cursor(number), value: self.value(32) }
    }

    fn value(&mut self, size: usize) -> Bytes {
        self.costs.value_bytes += size as u64;
        let start = self.random.random_range(0..self.noise.len() - size);
        self.noise.slice(start..start + size)
    }

    fn report(&mut self, label: &str) {
        let Costs { writes, value_bytes, queries, gets, latest, checkpoints, jobs } =
            std::mem::take(&mut self.costs);
        let per = |sum: f64, count: u64| sum / count.max(1) as f64;
        let each = |it: Cost| {
            format!("{:5.2} {:6.1}", per(it.reads as f64, it.count), per(it.cpu_s * 1e6, it.count))
        };
        let us = |cpu_s: f64| format!("{:5.2}", per(cpu_s * 1e6, writes));
        let written = |it: Cost| format!("{:5.2}", per(it.written_bytes as f64, value_bytes));
        let stats = self.engine.store().stats();
        println!(
            "{label:>7} {:6.1}% | {} | {} | {} {} {} | {} {} | {:3} {:5} | {}",
            per(100.0 * (gets.count + latest.count) as f64, queries),
            each(gets),
            each(latest),
            us(gets.cpu_s + latest.cpu_s),
            us(checkpoints.cpu_s),
            us(jobs.cpu_s),
            written(checkpoints),
            written(jobs),
            stats.most_runs,
            stats.runs,
            (stats.used_bytes + stats.spare_bytes) / 1_000_000,
        );
    }
}

fn look_up(batcher: &mut Batcher, lookups: Vec<((), Lookup)>, cost: &mut Cost) {
    if !lookups.is_empty() {
        let began = cpu_s();
        cost.count += lookups.len() as u64;
        cost.reads +=
            batcher.run(lookups, |done| assert!(done.iter().all(|it| it.1.is_ok()))).reads;
        cost.cpu_s += cpu_s() - began;
    }
}

fn cpu_s() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn cursor(number: u64) -> Bytes {
    format!("cursor-{number}").into()
}
