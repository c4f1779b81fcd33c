//! The engine of immutable runs, told what a shard stores. docs/internals/engine.md has its design.

mod families;
mod sealer;
mod threads;
mod view;

use std::ops::Range;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use flotilla_disk::{Disk, IoClass, IoScheduler, STEP_BYTES};
use flotilla_engine::{Batch, Error, Options, Part, Snapshot, Store};

use self::threads::Threads;
use self::view::RunsView;
use crate::checkpoint::{Pacer, write_shards};
use crate::keys::Space;
use crate::{
    ChangeList, Checkpoint, Damage, Debt, Engine, EngineError, EngineStats, Entries, Losses,
    Segments, Slot, View, Writers,
};

/// How long a checkpoint waits for room before it tries again.
const FULL_DISK_PAUSE: Duration = Duration::from_millis(500);
const LARGE_DROP_BYTES: u64 = 128 << 10;

#[derive(Debug)]
pub struct RunsEngine {
    store: Store,
    scheduler: Arc<IoScheduler>,
    threads: Option<Threads>,
    writers: Writers,
}

#[derive(Clone, Debug)]
pub struct RunsOptions {
    pub store: Options,
    /// With none, the caller must run the [store](RunsEngine::store)'s jobs, and a commit that finds
    /// the disk full fails. Otherwise it waits for room.
    pub threads: usize,
    pub scheduler: Arc<IoScheduler>,
    pub writers: Writers,
}

impl RunsOptions {
    /// Filters and indexes take no more than `memory_bytes`.
    pub fn new(memory_bytes: usize) -> RunsOptions {
        let (filter_bytes, cache_bytes) = (memory_bytes / 5 * 3, memory_bytes / 5 * 2);
        let store =
            Options { families: families::all(), filter_bytes, cache_bytes, ..Options::default() };
        RunsOptions { store, threads: 1, scheduler: Arc::default(), writers: Writers::default() }
    }
}

impl RunsEngine {
    /// Opens the engine in the directory `dir`, or creates one if nothing was ever committed there.
    pub fn open(disk: Arc<dyn Disk>, dir: &str, options: RunsOptions) -> Result<Self, EngineError> {
        let RunsOptions { store, threads, scheduler, writers } = options;
        let store = Store::open(disk, dir, store)?;
        let threads = (threads > 0).then(|| Threads::start(threads, &store, &scheduler));
        Ok(RunsEngine { store, scheduler, threads: threads.transpose()?, writers })
    }

    pub fn store(&self) -> &Store {
        &self.store
    }

    fn try_commit(&self, checkpoint: &mut Checkpoint) -> Result<Arc<dyn View>, Error> {
        self.store.allow_format(checkpoint.format);
        let mut batch = self.store.batch();
        checkpoint.sort();
        checkpoint.dropped_ranges().for_each(|range| batch.drop_range(&range.start..&range.end));
        drop_large_prefixes(checkpoint, &self.store.snapshot(), &mut batch);
        promise_prepended(checkpoint, &mut batch);
        if let Some(age) = checkpoint.usual_max_age() {
            batch.expect_lifetime(Space::Records as u8, age);
        }
        batch.adopt(checkpoint.segments().map(|segments| match segments {
            Segments::OnDisk(segments) => segments,
            Segments::InMemory(_) => panic!("another engine wrote them"),
        }))?;
        let shares = checkpoint.divide(&self.writers).into_iter().enumerate();
        let mut shares: Vec<_> =
            shares.map(|share| (share, batch.part(), ChangeList::default(), Ok(()))).collect();
        self.writers.for_each(&mut shares, |((number, shards), part, list, outcome)| {
            *outcome = self.write_part(part, checkpoint.pacer(self), |store| {
                write_shards(shards, list, store)?;
                if *number == 0 { checkpoint.write_rest(store) } else { Ok(()) }
            });
        });
        let mut changes = ChangeList::default();
        for (_, part, list, outcome) in shares {
            outcome.and_then(|()| batch.join(part))?;
            changes.append(list);
        }
        checkpoint.list.get_or_init(|| changes.finish());
        Ok(Arc::new(RunsView(batch.commit()?)))
    }

    fn write_part(
        &self,
        part: &mut Part,
        mut pacer: Pacer,
        write: impl FnOnce(&mut crate::checkpoint::Store) -> Result<(), EngineError>,
    ) -> Result<(), Error> {
        through_store(write, &mut |key, value| {
            let before = part.written_bytes();
            part.put(key, value)?;
            pacer.count(value);
            if part.written_bytes() > before {
                self.scheduler.admit(IoClass::Checkpoint, (part.written_bytes() - before) as usize);
            }
            Ok(())
        })?;
        part.flush()
    }
}

impl Engine for RunsEngine {
    fn view(&self) -> Arc<dyn View> {
        Arc::new(RunsView(self.store.snapshot()))
    }

    fn commit(&self, mut checkpoint: Checkpoint) -> Result<Arc<dyn View>, EngineError> {
        let Some(threads) = &self.threads else { return Ok(self.try_commit(&mut checkpoint)?) };
        loop {
            threads.check()?;
            let outcome = self.try_commit(&mut checkpoint);
            threads.wake();
            match outcome {
                // Storage pressure has stopped the writers, and compaction may yet make room.
                Err(Error::Full) => thread::sleep(FULL_DISK_PAUSE),
                outcome => return Ok(outcome?),
            }
        }
    }

    fn write_segments(&self, write: &mut Entries) -> Result<Segments, EngineError> {
        let (mut load, mut bytes) = (self.store.load(), 0);
        let written = through_store(write, &mut |key, value| {
            bytes += key.len() + value.map_or(0, <[u8]>::len);
            if bytes >= STEP_BYTES {
                self.scheduler.admit(IoClass::Checkpoint, std::mem::take(&mut bytes));
            }
            load.put(key, value)
        });
        self.scheduler.admit(IoClass::Checkpoint, bytes);
        match written.and_then(|()| load.finish()) {
            Err(Error::Full) => Err(EngineError::Withdrawn),
            segments => Ok(Segments::OnDisk(segments?)),
        }
    }

    fn writers(&self) -> Writers {
        self.writers.clone()
    }

    fn give_way(&self, bytes: usize) {
        self.scheduler.give_way(IoClass::Checkpoint, bytes);
    }

    fn debt(&self) -> Debt {
        let stats = self.store.stats();
        Debt { compaction: stats.debt, reusable_bytes: stats.spare_bytes + stats.borrowed_bytes }
    }

    fn damage(&self) -> Vec<Damage> {
        self.store.damage().into_iter().map(locate).collect()
    }

    fn take_mended(&self) -> Vec<Damage> {
        self.store.take_mended().into_iter().map(locate).collect()
    }

    fn find_losses(&self, suspects: &[Range<Bytes>]) -> Result<Losses, EngineError> {
        let view = RunsView(self.store.snapshot());
        let known = self.store.damage().into_iter().filter_map(|it| it.keys);
        let suspects = suspects.iter().map(|it| it.start[..].into()..it.end[..].into());
        Losses::find(&view.0, &view, known.chain(suspects))
    }

    fn close_off(&self, losses: &Losses) {
        self.store.close_off(&losses.holes);
    }

    fn give_up(&self, losses: Losses) {
        self.store.give_up(losses.holes);
        self.threads.iter().for_each(Threads::wake);
    }

    fn damage_count(&self) -> u64 {
        self.store.damage_count()
    }

    fn check(&self) -> Result<(), EngineError> {
        Ok(self.threads.iter().try_for_each(Threads::check)?)
    }

    fn purge(&self, within: Duration) {
        self.store.purge(within);
    }

    fn is_purging(&self) -> bool {
        self.store.is_purging()
    }

    fn has_kept_unjudged(&self) -> bool {
        self.store.has_kept_unjudged()
    }

    fn stats(&self) -> EngineStats {
        let stats = self.store.stats();
        EngineStats {
            disk_bytes: stats.used_bytes + stats.spare_bytes,
            sealed_bytes: stats.sealed_bytes,
            sorted_runs: stats.most_runs as u64,
            compaction_debt_bytes: stats.due_bytes,
            cache_bytes: stats.filter_bytes + stats.cache_bytes,
        }
    }
}

/// A mark hides all that `stored` has under its prefix. Where that is much, scans should not have to
/// pass over it. Small drops are left to compaction, since a partition keeps only so many ranges.
fn drop_large_prefixes(checkpoint: &Checkpoint, stored: &Snapshot, batch: &mut Batch) {
    for Range { start, end } in checkpoint.shards.iter().flat_map(|it| it.buffer.drops.ranges()) {
        if stored.may_contain(&start) && stored.approximate_bytes(&start..&end) >= LARGE_DROP_BYTES
        {
            batch.drop_range(&start..&end);
        }
    }
}

/// Records are keyed newest first, and only a snapshot brings older ones after newer.
fn promise_prepended(checkpoint: &Checkpoint, batch: &mut Batch) {
    let installed = checkpoint.shards.iter().filter(|frozen| frozen.buffer.installed);
    let mut slots: Vec<Slot> = installed.map(|frozen| frozen.slot).collect();
    slots.sort_unstable();
    let Range { mut start, end } = Space::Records.range();
    for excepted in slots.into_iter().map(|slot| Space::Records.slot_range(slot)) {
        batch.promise_prepended(&start..&excepted.start);
        start = excepted.end;
    }
    batch.promise_prepended(&start..&end);
}

/// Lets code that writes to one of our [`Store`](crate::checkpoint::Store)s write to the engine's
/// `sink`, whose errors come back as they were.
fn through_store(
    write: impl FnOnce(&mut crate::checkpoint::Store) -> Result<(), EngineError>,
    sink: &mut (impl FnMut(&[u8], Option<&[u8]>) -> Result<(), Error> + ?Sized),
) -> Result<(), Error> {
    let mut failure = None;
    let outcome = write(&mut |key, value| {
        sink(key, value).map_err(|error| failure.insert(error).clone().into())
    });
    outcome.map_err(|error| match (failure, error) {
        (Some(failure), _) => failure,
        (None, EngineError::Malformed(malformed)) => malformed.into(),
        (None, error) => Error::Io(error.to_string()),
    })
}

fn locate(flotilla_engine::Damage { keys, detail, .. }: flotilla_engine::Damage) -> Damage {
    match keys {
        Some(keys) => Damage::within(&keys.start..&keys.end, detail),
        None => Damage::everywhere(detail),
    }
}

impl From<Error> for EngineError {
    fn from(error: Error) -> EngineError {
        match error {
            Error::Damaged(it) if it.is_unreadable => EngineError::Unreadable(locate(*it).into()),
            Error::Damaged(damage) => EngineError::Damaged(locate(*damage).into()),
            Error::Malformed(malformed) => EngineError::Malformed(malformed),
            Error::WouldBlock => EngineError::WouldBlock,
            Error::Full | Error::Io(_) => EngineError::Io(error.to_string()),
        }
    }
}
