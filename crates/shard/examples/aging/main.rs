//! What lookups and compaction cost one node as its store ages, without Raft.
//!
//! `cargo run --release -p flotilla-shard --example aging -- DIR --rooms 400000 --fill 20`
//!
//! One thread does everything, in simulated time, so the counts of reads, runs and bytes repeat
//! whatever the machine. The traffic is `chat`'s. The node leads a third of its shards, and only
//! those are read. `--max-age 120` makes it `chat-steady`. With `--erasures` it ends by measuring the history:
//!
//! `... --rooms 10000 --offset 4 --fill 2000 --skewed-fill --text FILE --seconds 0 --erasures 3000`
//!
//! This is `fleet` at a quarter of its size:
//!
//! `... --rooms 250000 --offset 10 --shards 100 --memory-mib 256 --history 200 --max-age 120 --rate 18000 --reads-per-write 3`

mod history;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use clap::Parser;
use flotilla_disk::{ReadMethod, RealDisk};
use flotilla_engine::Cause;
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
/// It never expires.
const HISTORY: Bytes = Bytes::from_static(b"history");
/// One room in so many has one, and is given so many records at a time.
const HISTORY_EVERY: u64 = 10;
const HISTORY_BATCH: u64 = 20;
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
    /// As `fleet` does, first gives every room its cursors and a tenth of them so many old records. One read in
    /// 50 is then of the latest page of those, and one in 500 of an older page.
    #[arg(long, default_value_t = 0)]
    history: u64,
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
    /// The row cache's share of that.
    #[arg(long, default_value_t = 40)]
    rows_percent: usize,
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
    /// After each line, lists the jobs by their family and cause.
    #[arg(long)]
    jobs: bool,
}

/// Of some kind of work, since the last line of the table.
#[derive(Clone, Copy, Default)]
struct Cost {
    count: u64,
    reads: u64,
    read_bytes: u64,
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
    pages: Cost,
    checkpoints: Cost,
    jobs: BTreeMap<(Option<u8>, Cause), Cost>,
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
        "seconds missed, % of reads | get: reads, us | latest ten: reads, us | history: reads, us | \
         for a write, us: lookups, checkpoints, jobs | written for a byte: checkpoints, jobs | runs: most, all | MB"
    );
    node.fill(&args)?;
    let began_ms = node.now_ms;
    while node.now_ms < began_ms + args.seconds * 1000 {
        node.turn(&args)?;
        if (node.now_ms - began_ms).is_multiple_of(args.every * 1000) {
            node.report(&args, &((node.now_ms - began_ms) / 1000).to_string());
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
            (RowCache::new(memory_bytes / 100 * args.rows_percent, 1), SmallRng::seed_from_u64(1));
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
        for _ in 0..args.history / HISTORY_BATCH {
            for room in (0..args.rooms).step_by(HISTORY_EVERY as usize) {
                let batch = (0..HISTORY_BATCH).map(|_| self.append_to(HISTORY, room)).collect();
                self.write_all(room, batch)?;
                if room.is_multiple_of(50 * HISTORY_EVERY) {
                    self.pass_time()?;
                }
            }
        }
        let puts = if args.fill + args.history > 0 { args.rooms * CURSORS } else { 0 };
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
        self.report(args, "fill");
        Ok(())
    }

    fn turn(&mut self, args: &Args) -> Result<()> {
        let (writes, mut lookups) = (args.rate * TURN_MS / 1000, [(); 3].map(|()| Vec::new()));
        for _ in 0..writes {
            let (room, cursor) = (self.skewed_room(args), self.random.random_range(0..CURSORS));
            let mutation = if self.random.random() { self.append(room) } else { self.put(cursor) };
            self.write(room, mutation)?;
        }
        for _ in 0..writes * args.reads_per_write {
            let (kind, shard, query) = self.query(args);
            if shard.is_multiple_of(3) {
                self.costs.queries += 1;
                if let Read::Deferred(lookup) = self.shards[shard].0.read(query, &self.view)? {
                    lookups[kind].push(((), lookup));
                }
            }
        }
        let Costs { gets, latest, pages, .. } = &mut self.costs;
        for (cost, lookups) in [gets, latest, pages].into_iter().zip(lookups) {
            look_up(&mut self.batcher, lookups, cost);
        }
        self.pass_time()
    }

    /// With its column among the lookups, and its shard.
    fn query(&mut self, args: &Args) -> (usize, usize, Query) {
        if args.history > 0 && self.random.random_bool(0.022) {
            let room = self.random.random_range(0..args.rooms / HISTORY_EVERY) * HISTORY_EVERY;
            let (shard, partition) = self.place(room);
            let records = args.rooms / HISTORY_EVERY * args.history / u64::from(args.shards);
            let range = match self.random.random_bool(1.0 / 11.0) {
                true => LogRange::Before(self.random.random_range(records / 4..records)),
                false => LogRange::LATEST,
            };
            return (2, shard, Query::Read { partition, log: HISTORY, range, limit: 50 });
        }
        let room = self.skewed_room(args);
        let (shard, partition) = self.place(room);
        if self.random.random_bool(0.2) {
            return (
                1,
                shard,
                Query::Read { partition, log: LOG, range: LogRange::LATEST, limit: 10 },
            );
        }
        (0, shard, Query::Get { partition, key: cursor(self.random.random_range(0..CURSORS)) })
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
        let mut began = cpu_s();
        while let Some(mut job) = self.engine.store().next_job(Duration::from_millis(self.now_ms)) {
            let cost = self.costs.jobs.entry((job.family(), job.cause())).or_default();
            loop {
                let step = job.step()?;
                cost.read_bytes += step.read_bytes;
                cost.written_bytes += step.written_bytes;
                if step.is_last {
                    break;
                }
            }
            self.view = self.view.refreshed().unwrap_or(self.view.clone());
            let now = cpu_s();
            cost.cpu_s += now - std::mem::replace(&mut began, now);
        }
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
        self.write_all(room, vec![mutation])
    }

    fn write_all(&mut self, room: u64, mutations: Vec<Mutation>) -> Result<()> {
        let (shard, partition) = self.place(room);
        let id = RequestId::from_parts(self.wall(), &self.random.random());
        self.costs.writes += mutations.len() as u64;
        self.last_versions[shard] += mutations.len() as u64;
        let write = Write { id, partition, guards: Vec::new(), mutations: mutations.into() };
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
        self.append_to(LOG, room)
    }

    fn append_to(&mut self, log: Bytes, room: u64) -> Mutation {
        if !self.text.is_empty() {
            return Mutation::Append { log, record: self.message(room) };
        }
        let sizes = LogNormal::new(150f64.ln(), 0.75).expect("a valid spread");
        let size = sizes.sample(&mut self.random) as usize;
        Mutation::Append { log, record: self.value(size.min(64 << 10)) }
    }

    fn put(&mut self, number: u64) -> Mutation {
        Mutation::Put { key: cursor(number), value: self.value(32) }
    }

    fn value(&mut self, size: usize) -> Bytes {
        self.costs.value_bytes += size as u64;
        let start = self.random.random_range(0..self.noise.len() - size);
        self.noise.slice(start..start + size)
    }

    fn report(&mut self, args: &Args, label: &str) {
        let Costs { writes, value_bytes, queries, gets, latest, pages, checkpoints, jobs } =
            std::mem::take(&mut self.costs);
        let all_jobs = Cost {
            written_bytes: jobs.values().map(|it| it.written_bytes).sum(),
            cpu_s: jobs.values().map(|it| it.cpu_s).sum(),
            ..Cost::default()
        };
        let per = |sum: f64, count: u64| sum / count.max(1) as f64;
        let each = |it: Cost| {
            format!("{:5.2} {:6.1}", per(it.reads as f64, it.count), per(it.cpu_s * 1e6, it.count))
        };
        let us = |cpu_s: f64| format!("{:5.2}", per(cpu_s * 1e6, writes));
        let written = |it: Cost| format!("{:5.2}", per(it.written_bytes as f64, value_bytes));
        let stats = self.engine.store().stats();
        println!(
            "{label:>7} {:>14} | {} | {} | {} | {} {} {} | {} {} | {:3} {:5} | {}",
            [gets, latest, pages]
                .map(|it| format!("{:4.1}", per(100.0 * it.count as f64, queries)))
                .join(" "),
            each(gets),
            each(latest),
            each(pages),
            us(gets.cpu_s + latest.cpu_s + pages.cpu_s),
            us(checkpoints.cpu_s),
            us(all_jobs.cpu_s),
            written(checkpoints),
            written(all_jobs),
            stats.most_runs,
            stats.runs,
            (stats.used_bytes + stats.spare_bytes) / 1_000_000,
        );
        for ((family, cause), cost) in jobs.iter().filter(|_| args.jobs) {
            let [read, written] =
                [cost.read_bytes, cost.written_bytes].map(|it| per(it as f64, writes));
            let (family, us) = (family.unwrap_or(0), us(cost.cpu_s));
            println!("{family:>16} {cause:?}: {us} us, {read:.0} B read, {written:.0} B written");
        }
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
