//! Carries out the merges that [`tiers`](super::tiers) plans, in place of RocksDB's own compaction.
//!
//! Each merge has a thread of its own at a low CPU priority, so an idle engine has none.
//! RocksDB checks and completes every request, so a stale plan costs a retry and never data.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use flotilla_disk::{IoScheduler, lower_priority};
use parking_lot::{Condvar, Mutex};
use rocksdb::{
    BottommostLevelCompaction, CompactOptions, CompactionCancellationToken, CompactionOptions, DB,
    DBCompressionType, ErrorKind, properties,
};

use super::damage::Damage;
use super::options::{FILE_BYTES, PIECE_BYTES};
use super::shredder::Shredder;
use super::tiers::{self, DEEPEST, Plan, Shelf, Tiers};
use super::view::approximate_bytes;
use crate::keys::Key;
use crate::{Debt, EngineError};

const FREE_DISK_SHARE: u64 = 3;
const FLOOD_BYTES_PER_S: f64 = 16e6;

pub(super) struct Compactor {
    db: Arc<DB>,
    /// Besides one for the newest runs, which must never wait behind long merges.
    most_threads: usize,
    cancel: Arc<CompactionCancellationToken>,
    scheduler: Arc<IoScheduler>,
    damage: Damage,
    state: Mutex<State>,
    merge_ended: Condvar,
    /// Apart from `state`, which is held while RocksDB is asked for its files.
    debt: Mutex<Debt>,
}

#[derive(Default)]
struct State {
    claims: Vec<RangeInclusive<usize>>,
    merging_bytes: u64,
    bulk_load: bool,
    last_checkpoint: Option<Instant>,
    threads: Vec<JoinHandle<()>>,
    failure: Option<EngineError>,
    stopping: bool,
}

impl Compactor {
    pub fn new(
        db: Arc<DB>,
        scheduler: Arc<IoScheduler>,
        damage: Damage,
        most_threads: usize,
    ) -> Arc<Compactor> {
        let cancel = Arc::new(CompactionCancellationToken::new());
        Arc::new(Compactor {
            db,
            most_threads,
            cancel,
            scheduler,
            damage,
            state: Mutex::default(),
            merge_ended: Condvar::new(),
            debt: Mutex::default(),
        })
    }

    pub fn merging_bytes(&self) -> u64 {
        self.state.lock().merging_bytes
    }

    pub fn shelves(&self) -> Result<Vec<Shelf>, EngineError> {
        let mut shelves = BTreeMap::new();
        for file in self.db.live_files()? {
            let level = file.level as usize;
            let shelf =
                shelves.entry(level).or_insert(Shelf { level, bytes: 0, files: Vec::new() });
            shelf.bytes += file.size as u64;
            shelf.files.push(file.name);
        }
        Ok(shelves.into_values().collect())
    }

    pub fn debt(&self) -> Debt {
        *self.debt.lock()
    }

    /// Fails if a merge has, other than for damage.
    pub fn check(&self) -> Result<(), EngineError> {
        self.state.lock().failure.clone().map_or(Ok(()), Err)
    }

    /// A flood ends with a checkpoint that comes late, so its last files are not left unmerged.
    pub fn on_checkpoint(self: &Arc<Self>, bytes: u64, is_read: bool) -> Result<(), EngineError> {
        let mut state = self.state.lock();
        let is_soon =
            |last: Instant| bytes as f64 >= FLOOD_BYTES_PER_S * last.elapsed().as_secs_f64();
        state.bulk_load =
            state.last_checkpoint.replace(Instant::now()).is_some_and(is_soon) && !is_read;
        self.start_merges_in(&mut state)
    }

    pub fn start_merges(self: &Arc<Self>) -> Result<(), EngineError> {
        self.start_merges_in(&mut self.state.lock())
    }

    /// Rewrites all that lies in `range` without its garbage, on the caller's time.
    pub fn reclaim(self: &Arc<Self>, range: Range<Key>) {
        let mut state = self.state.lock();
        while !state.claims.is_empty() {
            self.merge_ended.wait(&mut state);
        }
        if !self.can_merge(&state) {
            return;
        }
        state.claims.push(0..=DEEPEST);
        drop(state);
        self.finish(DEEPEST, 0, self.push_down(Some(range)));
    }

    pub fn stop(&self) {
        let mut state = self.state.lock();
        state.stopping = true;
        let threads = std::mem::take(&mut state.threads);
        drop(state);
        self.cancel.cancel();
        self.db.disable_manual_compaction();
        threads.into_iter().for_each(|thread| _ = thread.join());
    }

    fn can_merge(&self, state: &State) -> bool {
        state.failure.is_none() && self.damage.get().is_none()
    }

    fn start_merges_in(self: &Arc<Self>, state: &mut State) -> Result<(), EngineError> {
        if state.stopping || !self.can_merge(state) {
            // Slowing writers would not help.
            *self.debt.lock() = Debt::default();
            return Ok(());
        }
        state.threads.retain(|thread| !thread.is_finished());
        let shelves = self.shelves()?;
        let all_room_bytes = self.room_bytes()?;
        loop {
            let room_bytes = all_room_bytes.saturating_sub(state.merging_bytes);
            let deep = state.claims.iter().filter(|claim| *claim.start() > 0).count();
            let tiers =
                Tiers { shelves: &shelves, claims: &state.claims, bulk_load: state.bulk_load };
            // With only one, a merge that takes minutes would let runs pile up until commits wait.
            let has_thread = deep < self.most_threads.max(2);
            let (levels, inputs) = match tiers.plan(has_thread.then_some(room_bytes)) {
                Some(Plan::Merge { shelves: group, levels }) => {
                    (levels, Some(shelves[group].to_vec()))
                }
                Some(Plan::PushDown) => (0..=DEEPEST, None),
                None => {
                    self.debt.lock().compaction = tiers.debt();
                    return Ok(());
                }
            };
            let (this, output) = (self.clone(), *levels.end());
            let bytes = inputs.as_deref().map_or(PIECE_BYTES, tiers::bytes);
            state.threads.push(thread::Builder::new().name("merge".into()).spawn(move || {
                lower_priority();
                match inputs {
                    Some(inputs) => this.merge_and_shred(&inputs, output),
                    None => this.finish(output, bytes, this.push_down(None)),
                }
            })?);
            state.claims.push(levels);
            state.merging_bytes += bytes;
        }
    }

    fn merge_and_shred(self: &Arc<Self>, shelves: &[Shelf], level: usize) {
        let names = shelves.iter().flat_map(|shelf| &shelf.files);
        let shredder =
            Shredder::hold(names.map(|name| self.db.path().join(name.trim_start_matches('/'))));
        self.finish(level, tiers::bytes(shelves), self.merge(shelves, level));
        shredder.run(&self.scheduler, || self.state.lock().stopping);
    }

    fn merge(&self, shelves: &[Shelf], level: usize) -> Result<(), EngineError> {
        let mut options = CompactionOptions::default();
        options.set_compression(DBCompressionType::None);
        options.set_output_file_size_limit(FILE_BYTES);
        options.set_max_subcompactions(self.most_threads as u32);
        options.set_canceled(self.cancel.clone());
        let files: Vec<_> = shelves.iter().flat_map(|shelf| shelf.files.clone()).collect();
        match self.db.compact_files(&options, &files, level as i32) {
            Ok(_) => Ok(()),
            Err(error)
                if matches!(error.kind(), ErrorKind::Aborted | ErrorKind::InvalidArgument) =>
            {
                // The files changed after the plan was made.
                thread::sleep(Duration::from_millis(10));
                Ok(())
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Merges level 0, if it is among `shelves`, and as many more of the first as fit in `bytes`.
    fn merge_newest(&self, shelves: &[Shelf], bytes: u64) -> Result<(), EngineError> {
        let fits =
            |&end: &usize| shelves[end - 1].level == 0 || tiers::bytes(&shelves[..end]) <= bytes;
        let Some(end) = (1..=shelves.len()).take_while(fits).last() else { return Ok(()) };
        self.merge(
            &shelves[..end],
            Tiers { shelves, claims: &[], bulk_load: false }.output_level(&(0..end)),
        )
    }

    /// How much of the disk all the merges together may borrow.
    fn room_bytes(&self) -> Result<u64, EngineError> {
        let disk = rustix::fs::statvfs(self.db.path()).map_err(std::io::Error::from)?;
        Ok((disk.f_bavail * disk.f_frsize / FREE_DISK_SHARE).max(PIECE_BYTES))
    }

    /// The caller has claimed every level.
    fn push_down(&self, range: Option<Range<Key>>) -> Result<(), EngineError> {
        // RocksDB would merge level 0 straight into the next run, however large, in one piece.
        self.merge_newest(&self.shelves()?, 0)?;
        // Checkpoints that arrive from now on are merged above the claim.
        let mut shelves = self.shelves()?;
        shelves.retain(|shelf| shelf.level > 0);
        self.state.lock().claims = vec![shelves.first().map_or(DEEPEST, |s| s.level)..=DEEPEST];
        // RocksDB rewrites what it pushes at every level, empty or not. Small runs can jump those.
        let range_bytes =
            range.as_ref().map_or(u64::MAX, |range| approximate_bytes(&self.db, range));
        self.merge_newest(&shelves, self.room_bytes()?.min(range_bytes))?;

        let mut options = CompactOptions::default();
        options.set_exclusive_manual_compaction(false);
        // Not `ForceOptimized`, which gives up at the first piece that holds only fresh files.
        options.set_bottommost_level_compaction(match range {
            Some(_) => BottommostLevelCompaction::Force,
            None => BottommostLevelCompaction::Skip,
        });
        let (start, end) = range.map(|range| (range.start, range.end)).unzip();
        self.db.compact_range_opt(start, end, &options);
        // That call reports nothing. RocksDB keeps its error, and refuses even an empty write with it.
        if self.db.property_int_value(properties::BACKGROUND_ERRORS)? != Some(0) {
            self.db.write_without_wal(&rocksdb::WriteBatch::default())?;
        }
        Ok(())
    }

    fn finish(self: &Arc<Self>, output: usize, bytes: u64, result: Result<(), EngineError>) {
        let mut state = self.state.lock();
        state.claims.retain(|claim| *claim.end() != output);
        state.merging_bytes -= bytes;
        let result = result.or_else(|error| self.damage.absorb(error));
        if let Err(failure) = result.and_then(|()| self.start_merges_in(&mut state)) {
            state.failure.get_or_insert(failure);
        }
        self.merge_ended.notify_all();
    }
}
