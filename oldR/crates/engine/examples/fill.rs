//! Fills a store with records shaped like `chat`'s, and shows how its costs grow with its size.
//!
//! ```sh
//! cargo run --release -p flotilla-engine --example fill -- DIR --gigabytes 40
//! ```
//!
//! Everything runs on one thread, and time is simulated, so runs with the same flags do the same work.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Parser;
use flotilla_disk::{ReadBatch, ReadMethod, RealDisk};
use flotilla_engine::{Direction, Error, Family, Options, Rewriter, Scan, Sink, Snapshot, Store};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ROOMS: f64 = 1e7;
const ROOM_BYTES: usize = 28;
const VALUE_BYTES: usize = 200;
const LOOKUPS: usize = 4096;

/// Records from before this checkpoint have expired, in this percentage of the rooms.
static FLOOR: AtomicU64 = AtomicU64::new(0);
static EXPIRING_PERCENT: AtomicU64 = AtomicU64::new(0);

#[derive(Parser)]
struct Args {
    dir: PathBuf,
    /// How much to write in all.
    #[arg(long, default_value_t = 4)]
    gigabytes: u64,
    #[arg(long, default_value_t = 64)]
    checkpoint_megabytes: u64,
    /// The simulated time between checkpoints.
    #[arg(long, default_value_t = 1)]
    checkpoint_seconds: u64,
    #[arg(long, default_value_t = 24)]
    fan_in: u32,
    /// In checkpoints. By default records never expire.
    #[arg(long)]
    max_age: Option<u64>,
    /// The rooms that have that age.
    #[arg(long, default_value_t = 100)]
    expiring_percent: u64,
    /// For filters, and as much again for the cache.
    #[arg(long, default_value_t = 128)]
    filter_megabytes: usize,
    #[arg(long, default_value_t = 8)]
    reports: u64,
}

struct Expiry;

impl Rewriter for Expiry {
    fn push(&mut self, key: &[u8], value: Option<&[u8]>, output: &mut Sink) -> Result<(), Error> {
        let position = !u64::from_be_bytes(*key.last_chunk().expect("a position"));
        let expires = u64::from(key[8]) * 100 / 256 < EXPIRING_PERCENT.load(Relaxed);
        if expires && position >> 32 < FLOOR.load(Relaxed) { Ok(()) } else { output(key, value) }
    }
}

fn open(args: &Args) -> Result<Store> {
    let records = Family {
        group: Some(|key| &key[..key.len().min(ROOM_BYTES)]),
        fan_in: args.fan_in,
        overwrites: false,
        rule: Some(|_| Box::new(Expiry)),
        ..Family::new(1)
    };
    let (filter_bytes, cache_bytes) = (args.filter_megabytes << 20, args.filter_megabytes << 20);
    let options =
        Options { families: vec![records], filter_bytes, cache_bytes, ..Options::default() };
    Ok(Store::open(Arc::new(RealDisk::new(&args.dir)?), "state", options)?)
}

/// The room of rank k has weight 1 / (k + 40).
fn random_room(rng: &mut SmallRng) -> u64 {
    let rank = (40.0 * (ROOMS / 40.0).powf(rng.random())) as u64;
    rank.wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

fn key(room: u64, position: u64) -> [u8; ROOM_BYTES + 8] {
    let mut key = [1; ROOM_BYTES + 8];
    key[1..9].copy_from_slice(&room.to_be_bytes());
    key[ROOM_BYTES..].copy_from_slice(&(!position).to_be_bytes());
    key
}

/// Adds the CPU time that `work` takes, in µs, to `total`.
fn timed<T>(total: &mut f64, work: impl FnOnce() -> T) -> T {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("positive");
    let (began, outcome) = (now(), work());
    *total += (now() - began).as_secs_f64() * 1e6;
    outcome
}

/// Reads the latest ten records of some rooms, in batches. Returns the disk reads that each took.
fn look_up(snapshot: &Snapshot, rng: &mut SmallRng) -> Result<f64> {
    let (mut batch, mut reads) = (ReadBatch::new(ReadMethod::best()), 0);
    for _ in 0..LOOKUPS / 16 {
        // The busiest rooms would be in the row cache.
        let mut rooms = Vec::from_iter((0..16).map(|_| rng.random_range(100_000..ROOMS as u64)));
        while !rooms.is_empty() {
            rooms.retain(|rank| {
                let room = rank.wrapping_mul(0x9e37_79b9_7f4a_7c15);
                let (start, end, mut found) = (key(room, u64::MAX), key(room, 0), 0);
                let group = Some(&start[..ROOM_BYTES]);
                let scan = Scan { keys: &start..&end, direction: Direction::Forward, group };
                let outcome = snapshot.scan(scan, Some(&mut batch), |_, _| {
                    found += 1;
                    Ok(found < 10)
                });
                outcome.inspect_err(|error: &Error| assert_eq!(*error, Error::WouldBlock)).is_err()
            });
            reads += batch.submit();
        }
        batch.clear();
    }
    Ok(reads as f64 / LOOKUPS as f64)
}

/// Since the last report.
#[derive(Default)]
struct Costs {
    records: u64,
    commit_us: f64,
    job_us: f64,
    rewritten_bytes: u64,
    released_bytes: u64,
    most_disk_bytes: u64,
    /// The most in any one second.
    most_rewritten_bytes: u64,
}

impl Costs {
    fn run_jobs(&mut self, store: &Store, now: Duration) -> Result<()> {
        let before = self.rewritten_bytes;
        while let Some(mut job) = timed(&mut self.job_us, || store.next_job(now)) {
            loop {
                let step = timed(&mut self.job_us, || job.step())?;
                self.rewritten_bytes += step.written_bytes;
                self.released_bytes += step.released_bytes;
                if step.is_last {
                    break;
                }
            }
        }
        let stats = store.stats();
        self.most_disk_bytes = self.most_disk_bytes.max(stats.used_bytes + stats.spare_bytes);
        self.most_rewritten_bytes = self.most_rewritten_bytes.max(self.rewritten_bytes - before);
        Ok(())
    }

    fn report(self, store: &Store, rng: &mut SmallRng) -> Result<()> {
        let (stats, records, mut lookup_us) = (store.stats(), self.records as f64, 0.0);
        // Once to warm the cache.
        (0..16).try_for_each(|_| look_up(&store.snapshot(), rng).map(drop))?;
        let reads = timed(&mut lookup_us, || look_up(&store.snapshot(), rng))?;
        println!(
            "{:7} {:6} {:6.1} {:7} {:7.2} {:7.2} {:9.2} {:6} {:9} {:10.1} {:6.2}",
            self.most_disk_bytes >> 20,
            stats.spare_bytes >> 20,
            stats.runs as f64 / stats.partitions as f64,
            stats.filter_bytes >> 20,
            self.commit_us / records,
            self.job_us / records,
            self.rewritten_bytes as f64 / records / (VALUE_BYTES + 20) as f64,
            self.most_rewritten_bytes >> 20,
            self.released_bytes >> 20,
            lookup_us / LOOKUPS as f64,
            reads,
        );
        Ok(())
    }
}

fn main() -> Result<()> {
    let args = Args::parse();
    EXPIRING_PERCENT.store(args.expiring_percent, Relaxed);
    let (store, mut rng, mut costs) = (open(&args)?, SmallRng::seed_from_u64(1), Costs::default());
    let (first, count) =
        (store.snapshot().checkpoint(), (args.gigabytes << 10) / args.checkpoint_megabytes);
    let records = (args.checkpoint_megabytes << 20) / (VALUE_BYTES + 20) as u64;
    println!("Sizes are in MiB, and CPU times in µs for a record or a cold latest-ten.");
    println!(
        "   disk  spare   runs filters  commit    jobs  rewrites  burst  released     lookup  reads"
    );
    for number in first + 1..=first + count {
        let mut keys =
            Vec::from_iter((0..records).map(|at| (random_room(&mut rng), !(number << 32 | at))));
        keys.sort_unstable();
        timed(&mut costs.commit_us, || {
            let mut batch = store.batch();
            batch.promise_prepended(&[1]..&[2]);
            let mut put = |&(room, inverse): &(u64, u64)| {
                batch.put(&key(room, !inverse), Some(&[7; VALUE_BYTES]))
            };
            keys.iter().try_for_each(&mut put)?;
            batch.commit()
        })?;
        costs.records += records;
        FLOOR.store(args.max_age.map_or(0, |age| number.saturating_sub(age)), Relaxed);
        for second in number * args.checkpoint_seconds..(number + 1) * args.checkpoint_seconds {
            costs.run_jobs(&store, Duration::from_secs(second))?;
        }
        if (number - first).is_multiple_of((count / args.reports).max(1)) {
            std::mem::take(&mut costs).report(&store, &mut rng)?;
        }
    }
    drop(store);
    let began = Instant::now();
    let store = open(&args)?;
    println!("Opened again in {:?}: {:?}", began.elapsed(), store.stats());
    Ok(())
}
