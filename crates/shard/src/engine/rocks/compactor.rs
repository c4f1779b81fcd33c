//! Carries out the merges that [`tiers`](super::tiers) plans, in place of RocksDB's own compaction.
//!
//! Each merge has a thread of its own at a low CPU priority, so an idle engine has none.
//! RocksDB checks and completes every request, so a stale plan costs a retry and never data.

use std::collections::{BTreeMap, HashSet};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use flotilla_disk::{IoScheduler, lower_priority};
use parking_lot::{Condvar, Mutex};
use rocksdb::{
    BottommostLevelCompaction, CompactOptions, CompactionCancellationToken, CompactionOptions, DB,
    ErrorKind, LiveFile, properties,
};

use super::damage::Damage;
use super::options::{FILE_BYTES, PIECE_BYTES};
use super::pieces::{self, File};
use super::shredder::Shredder;
use super::tiers::{self, DEEPEST, Plan, Shelf, Tiers};
use crate::keys::Key;
use crate::{Debt, EngineError};

/// Merges may borrow a third of the free disk beyond this. Writers go on meanwhile.
const SPARED_DISK_BYTES: u64 = 1 << 30;
const FREE_DISK_SHARE: u64 = 3;
/// Enough for a run to be merged in many pieces.
const FILES_PER_RUN: u64 = 128;
const LEAST_FILE_BYTES: u64 = 512 << 10;
/// However much room there is, a piece is no more than this share of a large engine.
const PIECE_ONE_IN: u64 = 8;
/// At once, besides that of level 0. With only one, runs would pile up over a merge that takes minutes.
const DEEP_MERGES: usize = 2;
const BYTES_PER_RARE_READ: u64 = 32 << 10;
const FLOOD_BYTES_PER_S: f64 = 16e6;

pub(super) struct Compactor {
    db: Arc<DB>,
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
    /// What merges have dropped since the janitor last asked.
    shed_bytes: u64,
    threads: Vec<JoinHandle<()>>,
    failure: Option<EngineError>,
    stopping: bool,
}

impl Compactor {
    pub fn new(db: Arc<DB>, scheduler: Arc<IoScheduler>, damage: Damage) -> Arc<Compactor> {
        let cancel = Arc::new(CompactionCancellationToken::new());
        Arc::new(Compactor {
            db,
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
        let mut files = self.db.live_files()?;
        files.sort_by_key(|file| file.largest_seqno);
        for file in files {
            let level = file.level as usize;
            let shelf =
                shelves.entry(level).or_insert(Shelf { level, bytes: 0, files: Vec::new() });
            shelf.bytes += file.size as u64;
            shelf.files.push(file.name);
        }
        Ok(shelves.into_values().collect())
    }

    pub fn take_shed_bytes(&self) -> u64 {
        std::mem::take(&mut self.state.lock().shed_bytes)
    }

    pub fn debt(&self) -> Debt {
        *self.debt.lock()
    }

    /// Fails if a merge has, other than for damage.
    pub fn check(&self) -> Result<(), EngineError> {
        self.state.lock().failure.clone().map_or(Ok(()), Err)
    }

    /// A flood ends with a checkpoint that comes late, so its last files are not left unmerged.
    pub fn on_checkpoint(self: &Arc<Self>, bytes: u64, reads: u64) -> Result<(), EngineError> {
        let is_read = reads >= bytes / BYTES_PER_RARE_READ;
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
            self.debt.lock().compaction = 0.0;
            return Ok(());
        }
        state.threads.retain(|thread| !thread.is_finished());
        let shelves = self.shelves()?;
        let all_room_bytes = self.room_bytes()?;
        loop {
            let room_bytes = all_room_bytes / (state.claims.len() as u64 + 1);
            let deep = state.claims.iter().filter(|claim| *claim.start() > 0).count();
            let tiers =
                Tiers { shelves: &shelves, claims: &state.claims, bulk_load: state.bulk_load };
            let has_thread = deep < DEEP_MERGES;
            let (levels, inputs) = match tiers.plan(has_thread.then_some(room_bytes)) {
                Some(Plan::Merge { shelves: group, levels }) => {
                    let mut inputs = shelves[group].to_vec();
                    inputs[0].narrow_if_newest(room_bytes);
                    (levels, Some(inputs))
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
                    Some(inputs) => this.merge_as_planned(&inputs, output),
                    None => this.finish(output, bytes, this.push_down(None)),
                }
            })?);
            state.claims.push(levels);
            state.merging_bytes += bytes;
        }
    }

    /// Merges the files of `shelves` that reach into `range`, and whatever lies below them.
    fn merge(
        &self,
        shelves: &[Shelf],
        level: usize,
        range: Option<&Range<Key>>,
    ) -> Result<(), EngineError> {
        let file_bytes =
            (tiers::bytes(shelves) / FILES_PER_RUN).clamp(LEAST_FILE_BYTES, FILE_BYTES);
        let names = shelves.iter().flat_map(|shelf| &shelf.files);
        if shelves[0].level == 0 {
            return self.merge_piece(names.collect(), level, file_bytes).map(drop);
        }
        let (mut pending, levels): (HashSet<_>, _) =
            (names.cloned().collect(), shelves[0].level..=level);
        loop {
            let live = self.db.live_files()?;
            let all_bytes: u64 = live.iter().map(|file| file.size as u64).sum();
            let most_bytes =
                self.room_bytes()?.min((all_bytes / PIECE_ONE_IN).max(4 * PIECE_BYTES));
            let describe = |file: LiveFile| {
                let keys = file.start_key.unwrap_or_default()..=file.end_key.unwrap_or_default();
                let is_wanted = range.is_none_or(|it| {
                    it.start[..] <= keys.end()[..] && keys.start()[..] < it.end[..]
                });
                let is_pending = is_wanted && pending.contains(&file.name);
                File {
                    name: file.name,
                    level: file.level as usize,
                    bytes: file.size as u64,
                    keys,
                    is_pending,
                }
            };
            let mut files: Vec<_> =
                live.into_iter().map(describe).filter(|it| levels.contains(&it.level)).collect();
            files.sort_by(|a, b| (a.level, a.keys.start()).cmp(&(b.level, b.keys.start())));
            let Some(piece) = pieces::next(&files, most_bytes) else { return Ok(()) };
            piece.iter().for_each(|file| _ = pending.remove(&file.name));
            if !self.merge_piece(
                piece.iter().map(|file| &file.name).collect(),
                level,
                file_bytes,
            )? {
                return Ok(());
            }
        }
    }

    /// Returns false if the files changed after the plan was made.
    fn merge_piece(
        &self,
        names: Vec<&String>,
        level: usize,
        file_bytes: u64,
    ) -> Result<bool, EngineError> {
        let mut options = CompactionOptions::default();
        options.set_output_file_size_limit(file_bytes);
        options.set_canceled(self.cancel.clone());
        let shredder = Shredder::hold(
            names.iter().map(|name| self.db.path().join(name.trim_start_matches('/'))),
        );
        let borrowed_bytes = shredder.bytes();
        self.debt.lock().reusable_bytes += borrowed_bytes;
        let outcome = self.db.compact_files(&options, names, level as i32);
        shredder.run(&self.scheduler, || self.state.lock().stopping);
        self.debt.lock().reusable_bytes -= borrowed_bytes;
        match outcome {
            Ok(_) => Ok(true),
            Err(error)
                if matches!(error.kind(), ErrorKind::Aborted | ErrorKind::InvalidArgument) =>
            {
                thread::sleep(Duration::from_millis(10));
                Ok(false)
            }
            Err(error) => Err(error.into()),
        }
    }

    fn merge_as_planned(self: &Arc<Self>, shelves: &[Shelf], level: usize) {
        let result = self.merge(shelves, level, None);
        let output = self.shelves().into_iter().flatten().find(|shelf| shelf.level == level);
        self.state.lock().shed_bytes +=
            output.map_or(0, |it| tiers::bytes(shelves).saturating_sub(it.bytes));
        self.finish(level, tiers::bytes(shelves), result);
    }

    /// Merges the first `count` shelves.
    fn merge_newest(&self, shelves: &[Shelf], count: usize) -> Result<(), EngineError> {
        let level = Tiers { shelves, claims: &[], bulk_load: false }.output_level(&(0..count));
        self.merge(&shelves[..count], level, None)
    }

    /// How much of the disk all the merges together may borrow.
    fn room_bytes(&self) -> Result<u64, EngineError> {
        Ok((self.free_bytes()?.saturating_sub(SPARED_DISK_BYTES) / FREE_DISK_SHARE)
            .max(PIECE_BYTES))
    }

    pub fn free_bytes(&self) -> Result<u64, EngineError> {
        let disk = rustix::fs::statvfs(self.db.path()).map_err(std::io::Error::from)?;
        Ok(disk.f_bavail * disk.f_frsize)
    }

    /// The caller has claimed every level.
    fn push_down(&self, range: Option<Range<Key>>) -> Result<(), EngineError> {
        // RocksDB would merge level 0 straight into the next run, however large, in one piece.
        let mut left =
            self.shelves()?.first().filter(|it| it.level == 0).map_or(0, |it| it.files.len());
        while left > 0 {
            let mut shelves = self.shelves()?;
            shelves[0].narrow_if_newest(self.room_bytes()?);
            left = left.saturating_sub(shelves[0].files.len());
            self.merge_newest(&shelves, 1)?;
        }
        // Checkpoints that arrive from now on are merged above the claim.
        let top = self.shelves()?.iter().map(|it| it.level).find(|&it| it > 0).unwrap_or(DEEPEST);
        self.state.lock().claims = vec![top..=DEEPEST];
        // A small run has few files, and so makes large pieces, until it has joined a larger one.
        for _ in top..=DEEPEST {
            let (mut shelves, room_bytes) = (self.shelves()?, self.room_bytes()?);
            shelves.retain(|shelf| shelf.level >= top);
            let fits = |&count: &usize| tiers::piece_bytes(&shelves[..count]) <= room_bytes;
            let Some(count) = (1..=shelves.len()).rfind(fits) else { break };
            if count == shelves.len() {
                return self.merge(&shelves, DEEPEST, range.as_ref());
            }
            self.merge_newest(&shelves, count)?;
            if count == 1 {
                break;
            }
        }
        self.push_level_by_level(range)
    }

    /// RocksDB cuts what it pushes to suit the next run, but rewrites it at every level on the way.
    fn push_level_by_level(&self, range: Option<Range<Key>>) -> Result<(), EngineError> {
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
