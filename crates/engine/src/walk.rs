//! One get or scan, on its way through the partitions and their runs.
//!
//! It opens runs in *stages*, and as few as can hold the next key. When a block has yet to be read
//! it stops, and it can go on from there.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;

use crate::chunks::ChunkReader;
use crate::key::{borrowed, owned};
use crate::merge::Merge;
use crate::partition::Candidates;
use crate::run::{Probe, ReadAhead};
use crate::storage::Reader;
use crate::version::Version;
use crate::{Direction, Error, Key, Result, Snapshot};

/// How many runs a batched walk opens in each stage, where it need not open all. Most want only one,
/// and the others should not take a trip to the disk for each.
const BATCHED_STAGE_RUNS: [usize; 3] = [1, 4, 6];
/// A trail keeps no more. Whatever is beyond these begins again at each attempt.
const MOST_WALKS: usize = 32;
const MOST_ENTRIES: usize = 4096;

/// What the earlier attempts at one lookup have done. A get or a scan that is repeated with it is
/// given the entries that it has found so far, and goes on where it stopped.
#[derive(Debug, Default)]
pub struct Trail(Vec<(Arc<Version>, Walk)>);

/// What all the keys of a walk have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reach {
    Key(Option<Probe>),
    Group(Probe),
    Wide,
    /// Wide, and [after groups](crate::Access::wants_only_groups).
    Listing,
}

#[derive(Debug)]
pub(crate) struct Walk {
    keys: Range<Key>,
    direction: Direction,
    reach: Reach,
    pub expected_bytes: usize,
    pub wants_outlines: bool,
    /// No entry at another is wanted.
    pub positions: Range<u64>,
    /// Those that are left, and the one that it is in.
    partitions: Range<usize>,
    partition: usize,
    /// That one's runs that are left, oldest first. The first `mixed` of them must be opened together.
    /// Each of the others has its keys before those of all older runs, or overrules them.
    runs: Candidates,
    mixed: usize,
    /// The runs of a stage that waits for pages of their filters.
    chosen: Candidates,
    stages: usize,
    /// Whether it has gone to the disk for any run of this partition.
    has_read: bool,
    merge: Merge,
    chunks: ChunkReader,
    /// The value, if `merge` is at a pointer.
    unsealed: Option<Bytes>,
    /// It is at a pointer whose chunk has yet to be read.
    awaits_chunk: bool,
    /// If it is in a trail: all that it has found.
    found: Vec<(Key, Option<Bytes>)>,
    /// Of all the blocks that it has opened, which `found` and `merge` may keep.
    opened_bytes: usize,
}

impl Trail {
    /// The most that it keeps of expanded blocks.
    pub fn bytes(&self) -> usize {
        self.0.iter().map(|(_, walk)| walk.opened_bytes).sum()
    }

    pub(crate) fn take(
        &mut self,
        version: &Arc<Version>,
        keys: Range<&[u8]>,
        direction: Direction,
        reach: Reach,
        wants_outlines: bool,
    ) -> Option<Walk> {
        let at = self.0.iter().position(|(of, it)| {
            (it.reach, it.direction, it.wants_outlines) == (reach, direction, wants_outlines)
                && borrowed(&it.keys) == keys
                && Arc::ptr_eq(of, version)
        })?;
        Some(self.0.swap_remove(at).1)
    }
}

impl Walk {
    pub fn new(version: &Version, keys: Range<&[u8]>, direction: Direction, reach: Reach) -> Walk {
        Walk {
            partitions: version.overlapping(keys.clone()),
            keys: owned(keys),
            direction,
            reach,
            expected_bytes: 0,
            wants_outlines: false,
            positions: 0..u64::MAX,
            partition: 0,
            runs: Candidates::new(),
            mixed: 0,
            chosen: Candidates::new(),
            stages: 0,
            has_read: false,
            merge: Merge::new(Vec::new(), direction),
            chunks: ChunkReader::default(),
            unsealed: None,
            awaits_chunk: false,
            found: Vec::new(),
            opened_bytes: 0,
        }
    }

    /// Visits its entries from the first, deletions too, until `visit` returns `false`.
    #[inline]
    pub fn run<E: From<Error>>(
        mut self,
        snapshot: &Snapshot,
        reader: &mut Reader,
        mut trail: Option<&mut Trail>,
        mut visit: impl FnMut(&[u8], Option<&[u8]>) -> Result<bool, E>,
    ) -> Result<(), E> {
        let mut visits = self.found.iter().map(|(key, value)| visit(key, value.as_deref()));
        let mut visited = visits.find(|it| !matches!(it, Ok(true))).unwrap_or(Ok(true));
        let (mut advanced, opened_before) = (Ok(true), reader.opened_bytes);
        while matches!(visited, Ok(true)) {
            advanced = self.advance(snapshot, reader);
            if !matches!(advanced, Ok(true)) {
                break;
            }
            trail.take_if(|_| self.found.len() == MOST_ENTRIES);
            if trail.is_some() {
                let value = self.unsealed.clone().or_else(|| self.merge.shared_value());
                self.found.push((Key::from_slice(self.merge.key()), value));
            }
            visited = visit(self.merge.key(), self.unsealed.as_deref().or(self.merge.value()));
        }
        if let Some(windows) = reader.windows.as_mut().filter(|_| self.reach == Reach::Wide) {
            windows.keep(self.merge.cursors().map(|it| it.window().clone()));
        }
        self.opened_bytes += reader.opened_bytes - opened_before;
        // After damage a merge would go on past the bad keys, as if they were absent.
        let may_go_on = matches!(advanced, Ok(_) | Err(Error::WouldBlock));
        if let Some(Trail(walks)) = trail.filter(|_| may_go_on && self.stages > 0)
            && walks.len() < MOST_WALKS
        {
            walks.push((snapshot.version.clone(), self));
        }
        advanced?;
        visited.map(drop)
    }

    /// Returns whether there was another entry.
    #[inline]
    fn advance(&mut self, snapshot: &Snapshot, reader: &mut Reader) -> Result<bool> {
        self.unsealed = None;
        while self.awaits_chunk || self.advance_in_runs(snapshot, reader)? {
            if self.merge.sealed()?.is_none() || self.unseal(snapshot, reader)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Finds what is shown for the pointer that it is at. Returns false if that entry is not wanted.
    fn unseal(&mut self, snapshot: &Snapshot, reader: &mut Reader) -> Result<bool> {
        let (key, sealed) = (self.merge.key(), self.merge.sealed()?.expect("it is at a pointer"));
        let family = snapshot.context.family(&snapshot.version.partitions[self.partition]);
        if family.numbering.is_some_and(|it| (it.position)(key) < self.positions.start) {
            return Ok(false);
        }
        self.unsealed = Some(if self.wants_outlines {
            Bytes::copy_from_slice(sealed.pointer.outline)
        } else if self.reach == Reach::Listing && family.catalogued {
            Bytes::new()
        } else {
            // A long scan keeps its windows while it pauses.
            let mut windows = reader.windows.take_if(|_| self.reach == Reach::Wide);
            let chunks = match &mut windows {
                Some(windows) => {
                    windows.chunks.most_bytes = windows.allowance(reader.storage);
                    &mut windows.chunks
                }
                None => &mut self.chunks,
            };
            chunks.is_in_a_group = matches!(self.reach, Reach::Group(_));
            let value = chunks.value(key, sealed, reader);
            if value.is_ok() && self.direction == Direction::Forward {
                chunks.pass(sealed);
            }
            reader.windows = windows.or(reader.windows.take());
            self.awaits_chunk = value.is_err();
            value.inspect_err(|error| snapshot.note(error))?
        });
        Ok(true)
    }

    #[inline]
    fn advance_in_runs(&mut self, snapshot: &Snapshot, reader: &mut Reader) -> Result<bool> {
        let version = &snapshot.version;
        while !self.merge.advance(reader).inspect_err(|error| snapshot.note(error))? {
            while self.chosen.is_empty() {
                if !self.runs.is_empty() {
                    self.choose_stage(version, reader.is_batched());
                } else if !self.enter_partition(version)? {
                    return Ok(false);
                }
            }
            self.open_stage(snapshot, reader)?;
        }
        Ok(true)
    }

    fn enter_partition(&mut self, version: &Version) -> Result<bool> {
        let Some(next) = self.direction.take_next(&mut self.partitions) else { return Ok(false) };
        let partition = &version.partitions[next];
        partition.check_not_lost(borrowed(&self.keys))?;
        self.runs = partition.candidates(borrowed(&self.keys), self.reach.probe());
        // A whole log begins at 1, and searching the landmarks for it would rule out no run.
        if self.positions.start > 1 || self.positions.end < u64::MAX {
            self.runs.retain(|run| {
                let landmarks = partition.runs[*run].landmarks.as_ref();
                landmarks.is_none_or(|it| it.may_hold(borrowed(&self.keys), &self.positions))
            });
        }
        let is_mixed = |run: &usize| match self.reach {
            Reach::Key(_) => false,
            Reach::Group(_) => !partition.runs[*run].prepends,
            Reach::Wide | Reach::Listing => true,
        };
        self.mixed = self.runs.iter().rposition(is_mixed).map_or(0, |newest| newest + 1);
        (self.partition, self.has_read) = (next, false);
        Ok(true)
    }

    fn choose_stage(&mut self, version: &Version, is_batched: bool) {
        let widest = BATCHED_STAGE_RUNS.len() - 1;
        let number = if self.expected_bytes > 0 { widest } else { self.stages.min(widest) };
        let (most, left) =
            (if is_batched { BATCHED_STAGE_RUNS[number] } else { 1 }, self.runs.len());
        let stage = match self.direction {
            Direction::Forward if self.mixed < left => {
                // Few lookups go on beyond a run of heads.
                let (runs, first) = (
                    &version.partitions[self.partition].runs,
                    self.mixed.max(left.saturating_sub(most)),
                );
                (first..left).rfind(|&at| runs[self.runs[at]].has_heads).unwrap_or(first)..left
            }
            Direction::Backward if self.mixed == 0 => 0..most.min(left),
            _ => 0..std::mem::take(&mut self.mixed),
        };
        self.chosen.extend(self.runs.drain(stage));
        self.stages += 1;
    }

    fn open_stage(&mut self, snapshot: &Snapshot, reader: &mut Reader) -> Result<()> {
        let partition = &snapshot.version.partitions[self.partition];
        let stage = partition.confirm(&self.chosen, self.reach.probe(), reader)?;
        let is_wide = matches!(self.reach, Reach::Wide | Reach::Listing);
        let is_lookup = !is_wide && self.direction == Direction::Forward;
        // A filter that has yet to be loaded will soon cost no read, so that is no reason to merge.
        let is_paged = reader.storage.has_paged_filters.load(Relaxed);
        let is_read = |run: &usize| is_lookup && (is_paged || stage.contains(run));
        for run in self.chosen.drain(..).rev().filter(is_read) {
            if std::mem::replace(&mut self.has_read, true) {
                partition.runs[run].count_detour();
            }
        }
        let stage_bytes: u64 = stage.iter().map(|run| partition.runs[*run].bytes).sum();
        let (storage, waits) = (reader.storage, is_wide && !reader.is_batched());
        let shared = (waits && !reader.is_uncached).then(|| storage.read_ahead_bytes());
        let own = reader.windows.as_mut().filter(|_| waits).map(|it| it.allowance(storage));
        let listed =
            (self.reach == Reach::Listing).then(|| snapshot.context.family(partition).group);
        let cursor = |run: &usize| {
            let share = partition.runs[*run].bytes as f64 / stage_bytes.max(1) as f64;
            let share_of = |bytes: usize| (bytes as f64 * share) as usize;
            // Half goes by size, since a scan gets through a large run the quickest.
            let part_of = |bytes: usize| bytes / 2 / stage.len() + share_of(bytes / 2);
            let read_ahead = match (own.map(part_of), shared.map(part_of)) {
                (Some(bytes), shared) => ReadAhead::Own { bytes, shared },
                (None, Some(bytes)) => ReadAhead::Shared(bytes),
                (None, None) => ReadAhead::Growing(share_of(self.expected_bytes)),
            };
            let cursor = partition.cursor(*run, borrowed(&self.keys), self.direction, read_ahead);
            cursor.listing(listed.flatten())
        };
        self.merge.restart(stage.iter().map(cursor));
        Ok(())
    }
}

impl Reach {
    fn probe(self) -> Option<Probe> {
        match self {
            Reach::Key(probe) => probe,
            Reach::Group(probe) => Some(probe),
            Reach::Wide | Reach::Listing => None,
        }
    }
}
