//! A store on a simulated disk, with parts so small that a few kilobytes exercise all of it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use flotilla_disk::{Disk, SimDisk};
use flotilla_engine::{
    Batch, Direction, Error, Family, Fate, Options, Result, Rewriter, Scan, Scope, Sealer, Sealing,
    Shelf, Sink, Snapshot, Store,
};

pub type Contents = BTreeMap<Vec<u8>, Vec<u8>>;
pub type Changes = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

pub const MIRRORED: u8 = 1;
pub const PLAIN: u8 = 2;
/// An entry here is garbage once the first byte of its value is below that of [`FLOOR`]'s.
pub const EXPIRING: u8 = 4;
/// Keys here usually come before the older ones of their group.
pub const LOGS: u8 = 5;
pub const FLOOR: &[u8] = &[MIRRORED, 255, 255, 255];
pub const EVERYTHING: Range<&[u8]> = &[]..&[255];

pub fn group(key: &[u8]) -> &[u8] {
    &key[..key.len().min(3)]
}

/// What follows the group in the keys of [`LOGS`] that a checkpoint prepends.
pub fn log_suffix(checkpoint: u64) -> [u8; 2] {
    (!(checkpoint as u16)).to_be_bytes()
}

pub fn options() -> Options {
    let family =
        |prefix| Family { group: Some(group), block_bytes: 512, fan_in: 4, ..Family::new(prefix) };
    Options {
        families: vec![
            Family { compressed: true, mirrored: true, group: None, ..family(MIRRORED) },
            family(PLAIN),
            Family { rule: Some(expiry), ..family(EXPIRING) },
            Family { head_bytes: Some(300), ..family(LOGS) },
        ],
        filter_bytes: 2 << 10,
        cache_bytes: 256 << 10,
        segment_bytes: 16 << 10,
        file_bytes: 512 << 10,
        partition_bytes: 64 << 10..=1 << 20,
        ..Options::default()
    }
}

pub fn roomy_options() -> Options {
    let (segment_bytes, file_bytes, partition_bytes) = (64 << 10, 4 << 20, 2 << 20..=4 << 20);
    Options { segment_bytes, file_bytes, partition_bytes, ..options() }
}

/// For [`EXPIRING`].
pub fn date(_: &[u8], value: Option<&[u8]>) -> u64 {
    value.and_then(<[u8]>::first).map_or(0, |&date| date.into())
}

/// Holds the floor.
struct Expiry(Option<u8>);

fn expiry(snapshot: Arc<Snapshot>) -> Box<dyn Rewriter> {
    let floor = snapshot.get(FLOOR, None).ok().flatten();
    Box::new(Expiry(floor.and_then(|floor| floor.first().copied())))
}

impl Rewriter for Expiry {
    fn push(&mut self, key: &[u8], value: Option<&[u8]>, output: &mut Sink) -> Result<()> {
        output(key, value.filter(|value| value.first().copied() >= self.0))
    }

    fn push_outline(&mut self, key: &[u8], outline: &[u8], output: &mut Sink) -> Result<Fate> {
        match *outline {
            [expiry] if Some(expiry) >= self.0 => Ok(Fate::Kept),
            [_] => output(key, None).map(|()| Fate::Gone),
            _ => Ok(Fate::Unknown),
        }
    }

    fn condemns_all(&self, _: Range<&[u8]>, date: u64) -> bool {
        self.0.is_some_and(|floor| date < floor.into())
    }
}

/// Batches and loads seal the values of such lengths.
const READY_IF_MULTIPLE_OF: usize = 7;

/// [`EXPIRING`] and [`LOGS`] seal each value of at least `chunk_bytes`, once the store is allowed to.
pub fn with_sealing(mut options: Options, chunk_bytes: usize, compressed: bool) -> Options {
    let sealing = Sealing {
        chunk_bytes,
        compressed,
        sealer: |scope| Box::new(Large(scope, None)),
        ready: |_, value| value.len().is_multiple_of(READY_IF_MULTIPLE_OF).then(|| outline(value)),
    };
    let families = options.families.iter_mut().filter(|it| [EXPIRING, LOGS].contains(&it.prefix));
    families.for_each(|family| family.sealing = Some(sealing));
    options
}

/// It holds each entry back until the next, as a sealer that joins them would.
struct Large(Scope, Option<(Vec<u8>, Vec<u8>)>);

impl Sealer for Large {
    fn push(&mut self, key: &[u8], value: &[u8], shelf: &mut dyn Shelf) -> Result<()> {
        self.flush(None, shelf)?;
        self.1 = Some((key.into(), value.into()));
        Ok(())
    }

    fn flush(&mut self, _: Option<&[u8]>, shelf: &mut dyn Shelf) -> Result<()> {
        let Some((key, value)) = self.1.take() else { return Ok(()) };
        if value.len() < self.0.chunk_bytes {
            return shelf.keep_inline(&key, &value);
        }
        let chunk = shelf.compress(&value)?;
        shelf.seal(&key, &self.outline(&key, &value)?, &chunk)
    }

    fn outline(&mut self, _: &[u8], value: &[u8]) -> Result<Vec<u8>> {
        Ok(outline(value))
    }
}

/// The rule must read a value of odd length to judge it.
fn outline(value: &[u8]) -> Vec<u8> {
    vec![value[0]; 1 + value.len() % 2]
}

pub struct Rig {
    pub disk: Arc<SimDisk>,
    pub store: Store,
    pub now: Duration,
    pub read_bytes: u64,
    pub written_bytes: u64,
    pub released_bytes: u64,
}

impl Rig {
    pub fn new(seed: u64) -> Rig {
        Rig::open(Arc::new(SimDisk::new(seed))).unwrap()
    }

    pub fn open(disk: Arc<SimDisk>) -> Result<Rig> {
        Rig::open_with(disk, options())
    }

    /// Its runs are large enough that the padding of their pages hardly counts.
    pub fn roomy() -> Rig {
        Rig::roomy_on(Arc::new(SimDisk::new(1)))
    }

    pub fn roomy_on(disk: Arc<SimDisk>) -> Rig {
        Rig::open_with(disk, roomy_options()).unwrap()
    }

    pub fn open_with(disk: Arc<SimDisk>, options: Options) -> Result<Rig> {
        let store = Store::open(disk.clone(), "state", options)?;
        Ok(Rig {
            disk,
            store,
            now: Duration::ZERO,
            read_bytes: 0,
            written_bytes: 0,
            released_bytes: 0,
        })
    }

    pub fn commit(&self, dropped: &[Range<Vec<u8>>], changes: &Changes) -> Result<Arc<Snapshot>> {
        write(&self.store, dropped, changes)?.commit()
    }

    /// Lets time pass, and runs every job to its end.
    pub fn idle(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.now += Duration::from_secs(1);
            while let Some(mut job) = self.store.next_job(self.now) {
                loop {
                    let step = job.step().unwrap();
                    self.read_bytes += step.read_bytes;
                    self.written_bytes += step.written_bytes;
                    self.released_bytes += step.released_bytes;
                    if step.is_last {
                        break;
                    }
                }
            }
        }
    }

    /// Where these bytes are in the files.
    pub fn find(&self, needle: &[u8]) -> Vec<(String, usize)> {
        let mut found = Vec::new();
        for (path, bytes) in files(&self.disk) {
            let places = bytes.windows(needle.len()).enumerate().filter(|(_, it)| *it == needle);
            found.extend(places.map(|(at, _)| (path.clone(), at)));
        }
        found
    }
}

/// All of a checkpoint but its commit.
pub fn write<'a>(
    store: &'a Store,
    dropped: &[Range<Vec<u8>>],
    changes: &Changes,
) -> Result<Batch<'a>> {
    let mut batch = store.batch();
    dropped.iter().for_each(|range| batch.drop_range(&range.start..&range.end));
    let first = log_suffix(store.snapshot().checkpoint() + 1);
    let is_prepended = |key: &Vec<u8>| key[3..].starts_with(&first);
    if changes.keys().filter(|key| key[0] == LOGS).all(is_prepended) {
        batch.promise_prepended(&[LOGS]..&[LOGS + 1]);
    }
    // A third of the random histories' batches have most of their keys from loads, some of which overlap.
    let has_loads = changes.contains_key(FLOOR) && changes.len().is_multiple_of(3);
    let may_load = |key: &[u8]| has_loads && key[0] != LOGS;
    let (loaded, changes): (Vec<_>, Vec<_>) = changes.iter().partition(|(key, _)| may_load(key));
    let mut loads = Vec::new();
    for (piece, stride) in loaded.chunks(loaded.len() / 3 + 1).zip([1, 2, 1]) {
        for first in 0..stride {
            let (mut load, mut own) = (store.load(), piece.iter().skip(first).step_by(stride));
            own.try_for_each(|(key, value)| load.put(key, value.as_deref()))?;
            loads.push(load.finish()?);
        }
    }
    batch.adopt(loads.iter().rev())?;
    // The rest are in one to four pieces, of which all but the first are parts, and are written before it.
    let mut pieces = changes.chunks(changes.len() / (changes.len() % 4 + 1) + 1);
    let (first, mut parts) = (pieces.next().unwrap_or_default(), Vec::new());
    for piece in pieces {
        let mut part = batch.part();
        piece.iter().try_for_each(|(key, value)| part.put(key, value.as_deref()))?;
        parts.push(part);
    }
    first.iter().try_for_each(|(key, value)| batch.put(key, value.as_deref()))?;
    parts.into_iter().try_for_each(|part| batch.join(part))?;
    Ok(batch)
}

pub fn contents(snapshot: &Snapshot, keys: Range<&[u8]>) -> Result<Contents> {
    let mut found = Contents::new();
    let scan = Scan { keys, direction: Direction::Forward, group: None };
    snapshot.scan(scan, None, |key, value| {
        Ok::<_, Error>(found.insert(key.into(), value.into()).is_none())
    })?;
    Ok(found)
}

pub fn key(family: u8, number: u32) -> Vec<u8> {
    // Spread out, as tokens are.
    [&[family], &number.wrapping_mul(0x9e37_79b9).to_be_bytes()[..]].concat()
}

pub fn puts(family: u8, numbers: Range<u32>, value: &[u8]) -> Changes {
    numbers.map(|number| (key(family, number), Some(value.to_vec()))).collect()
}

/// Each file's path and bytes, or nothing if the disk has no power.
pub fn files(disk: &SimDisk) -> Vec<(String, Vec<u8>)> {
    let read = |name| {
        let path = format!("state/{name}");
        let file = disk.open(&path).unwrap();
        let mut bytes = vec![0; file.metadata().unwrap().len as usize];
        file.read_at(0, &mut bytes).unwrap();
        (path, bytes)
    };
    disk.list("state").unwrap_or_default().into_iter().map(read).collect()
}

/// Runs the first `count` seeds, or those that `SEED_RANGE=first..end` names.
pub fn for_seeds(count: u64, run: impl Fn(u64) + Sync) {
    let seeds = std::env::var("SEED_RANGE").unwrap_or(format!("0..{count}"));
    let (first, end) = seeds.split_once("..").expect("a range");
    for_each("seed", first.parse().unwrap()..end.parse().unwrap(), run);
}

/// Runs a few cases at a time, and names the first that fails.
pub fn for_each(what: &str, cases: Range<u64>, run: impl Fn(u64) + Sync) {
    let next = AtomicU64::new(cases.start);
    let work = || {
        while let Some(case) = Some(next.fetch_add(1, Relaxed)).filter(|it| *it < cases.end) {
            if catch_unwind(AssertUnwindSafe(|| run(case))).is_err() {
                next.store(cases.end, Relaxed);
                panic!("{what} {case} failed");
            }
        }
    };
    std::thread::scope(|scope| (0..4).for_each(|_| _ = scope.spawn(work)));
}
