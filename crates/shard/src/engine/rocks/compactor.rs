//! Carries out the merges that [`tiers`](super::tiers) plans, in place of RocksDB's own compaction.
//!
//! Each merge has a thread of its own at the lowest CPU priority, so an idle engine has none.
//! RocksDB checks and completes every request, so a stale plan costs a retry and never data.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use rocksdb::{
    BottommostLevelCompaction, CompactOptions, CompactionCancellationToken, CompactionOptions, DB,
    DBCompressionType, ErrorKind, properties,
};

use super::options::{FILE_BYTES, PIECE_BYTES};
use super::tiers::{self, DEEPEST, MOST_RUNS, Plan, Shelf, Tiers};
use crate::EngineError;
use crate::keys::Key;

/// Merges together may borrow a third of the free disk.
const FREE_DISK_SHARE: u64 = 3;

pub(super) struct Compactor {
    db: Arc<DB>,
    /// Besides one for the newest runs, which must never wait behind long merges.
    most_threads: usize,
    cancel: Arc<CompactionCancellationToken>,
    state: Mutex<State>,
    merge_ended: Condvar,
}

#[derive(Default)]
struct State {
    claims: Vec<RangeInclusive<usize>>,
    merging_bytes: u64,
    threads: Vec<JoinHandle<()>>,
    failure: Option<EngineError>,
    stopping: bool,
}

impl Compactor {
    pub fn new(db: Arc<DB>, most_threads: usize) -> Arc<Compactor> {
        let cancel = Arc::new(CompactionCancellationToken::new());
        let (state, merge_ended) = Default::default();
        Arc::new(Compactor { db, most_threads, cancel, state, merge_ended })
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

    /// Waits until there may be one more run. Fails if a merge has.
    pub fn wait_for_room(self: &Arc<Self>) -> Result<(), EngineError> {
        let mut state = self.state.lock();
        while state.failure.is_none() && tiers::runs(&self.shelves()?) >= MOST_RUNS {
            self.start_merges_in(&mut state)?;
            self.merge_ended.wait(&mut state);
        }
        state.failure.clone().map_or(Ok(()), Err)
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

    fn start_merges_in(self: &Arc<Self>, state: &mut State) -> Result<(), EngineError> {
        if state.stopping || state.failure.is_some() {
            return Ok(());
        }
        state.threads.retain(|thread| !thread.is_finished());
        let shelves = self.shelves()?;
        let disk = rustix::fs::statvfs(self.db.path()).map_err(std::io::Error::from)?;
        loop {
            let share = disk.f_bavail * disk.f_frsize / FREE_DISK_SHARE;
            let room_bytes = share.max(PIECE_BYTES).saturating_sub(state.merging_bytes);
            let deep = state.claims.iter().filter(|claim| *claim.start() > 0).count();
            let tiers = Tiers { shelves: &shelves, claims: &state.claims };
            let (levels, inputs) =
                match tiers.plan((deep < self.most_threads).then_some(room_bytes)) {
                    Some(Plan::Merge { shelves: group, levels }) => {
                        (levels, Some(shelves[group].to_vec()))
                    }
                    Some(Plan::PushDown) => (0..=DEEPEST, None),
                    None => return Ok(()),
                };
            let (this, output) = (self.clone(), *levels.end());
            let bytes = inputs.as_deref().map_or(PIECE_BYTES, tiers::bytes);
            state.threads.push(thread::Builder::new().name("merge".into()).spawn(move || {
                lower_priority();
                let result =
                    inputs.map_or_else(|| this.push_down(None), |i| this.merge(&i, output));
                this.finish(output, bytes, result);
            })?);
            state.claims.push(levels);
            state.merging_bytes += bytes;
        }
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

    /// The caller has claimed every level.
    fn push_down(self: &Arc<Self>, range: Option<Range<Key>>) -> Result<(), EngineError> {
        // RocksDB would merge level 0 straight into the next run, however large, in one piece.
        let shelves = self.shelves()?;
        if shelves.first().is_some_and(|shelf| shelf.level == 0) {
            let level = Tiers { shelves: &shelves, claims: &[] }.output_level(&(0..1));
            self.merge(&shelves[..1], level)?;
        }
        // Checkpoints that arrive meanwhile are merged above.
        let top = self.shelves()?.iter().map(|shelf| shelf.level).find(|&level| level > 0);
        self.state.lock().claims = vec![top.unwrap_or(DEEPEST)..=DEEPEST];

        let mut options = CompactOptions::default();
        options.set_exclusive_manual_compaction(false);
        options.set_bottommost_level_compaction(BottommostLevelCompaction::ForceOptimized);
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
        if let Err(failure) = result.and_then(|()| self.start_merges_in(&mut state)) {
            state.failure.get_or_insert(failure);
        }
        self.merge_ended.notify_all();
    }
}

/// Elsewhere, a priority belongs to the whole process.
fn lower_priority() {
    #[cfg(target_os = "linux")]
    let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), 19);
}
