//! A range of one family's keys, and the runs that hold them.
//!
//! Partitions keep compactions small. They are split and joined without reading or writing a run.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use flotilla_types::prefetch::prefetch;
use rangemap::{RangeMap, RangeSet};
use smallvec::{SmallVec, smallvec};

use crate::jobs::Due;
use crate::key::{borrowed, intersection, overlap, owned};
use crate::run::{Cursor, Probe, ReadAhead, Resident, Run, Spans};
use crate::storage::Reader;
use crate::{Direction, Error, Key, Result};

/// The numbers of some of a partition's runs, oldest first.
pub(crate) type Candidates = SmallVec<[usize; 12]>;

#[derive(Clone, Debug, Default)]
pub(crate) struct Partition {
    pub keys: Range<Key>,
    /// Oldest first, so that a new run moves no other.
    pub runs: Vec<Arc<Run>>,
    /// Range tombstones. Each hides its keys in the runs of checkpoints before its own.
    pub dropped: RangeMap<Key, u64>,
    /// Keys whose newest entries may have been in a block that a compaction could not read.
    /// Reading them is an error until they are dropped.
    pub lost: RangeSet<Key>,
    /// If its runs have been seen to die young. A restart forgets it.
    pub lifetime: Option<Lifetime>,
    /// What the last merge of its oldest run sealed, for each byte of the younger ones. A restart forgets it.
    pub sealing_yield: Option<f64>,
    /// For each run. They are kept side by side, so that a lookup need not visit the runs.
    filters: Vec<Option<Resident>>,
    pub memo: Memo,
}

/// What is worked out once from the runs of a sealed partition, so that planning need not visit them again.
#[derive(Debug, Default)]
pub(crate) struct Memo {
    /// Of its segments and chunks, of its filters, of those on the disk, of its stray chunks, and of its own.
    sizes: OnceLock<[u64; 5]>,
    pub due: OnceLock<Option<Due>>,
    pub can_split: OnceLock<bool>,
    /// It has been found to hold nothing from before this epoch.
    clean_from: AtomicU32,
}

/// A copy is made to be changed.
impl Clone for Memo {
    fn clone(&self) -> Memo {
        Memo::default()
    }
}

/// The age, in checkpoints, at which runs were last found to be mostly garbage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Lifetime {
    pub checkpoints: u64,
    pub seen_at: u64,
}

impl Partition {
    pub fn new(keys: Range<Key>) -> Partition {
        Partition { keys, ..Partition::default() }
    }

    /// Ends a change.
    pub fn seal(mut self) -> Arc<Partition> {
        self.filters = self.runs.iter().map(|run| run.filter.as_ref()?.resident()).collect();
        self.memo = Memo::default();
        Arc::new(self)
    }

    /// Whether a filter has been loaded or evicted since it was sealed.
    pub fn has_stale_filters(&self) -> bool {
        let is_resident = |run: &Run| run.filter.as_ref().is_some_and(|it| it.resident().is_some());
        self.runs.iter().zip(&self.filters).any(|(run, seen)| is_resident(run) != seen.is_some())
    }

    /// With its chunks.
    pub fn bytes(&self) -> u64 {
        self.sizes()[0]
    }

    pub fn filter_bytes(&self) -> u64 {
        self.sizes()[1]
    }

    /// With their padding.
    pub fn filter_disk_bytes(&self) -> u64 {
        self.sizes()[2]
    }

    /// Of the chunks that its runs hold and no longer name.
    pub fn stray_bytes(&self) -> u64 {
        self.sizes()[3]
    }

    /// Of its chunks.
    pub fn sealed_bytes(&self) -> u64 {
        self.sizes()[4]
    }

    fn sizes(&self) -> &[u64; 5] {
        let filters = || self.runs.iter().flat_map(|run| &run.filter).map(|it| &it.blob);
        self.memo.sizes.get_or_init(|| {
            [
                self.runs.iter().map(|run| run.stored_bytes()).sum(),
                filters().map(|it| it.len as u64).sum(),
                filters().map(|it| it.disk_bytes()).sum(),
                self.runs.iter().map(|run| run.stray_bytes()).sum(),
                self.runs.iter().map(|run| run.sealed_bytes).sum(),
            ]
        })
    }

    /// Whether any of its bytes date from before `epoch`. Once none does, none will again.
    pub fn is_before(&self, epoch: u32) -> bool {
        let is_before = self.memo.clean_from.load(Relaxed) < epoch
            && self.runs.iter().any(|run| run.epoch() < epoch);
        if !is_before {
            self.memo.clean_from.fetch_max(epoch, Relaxed);
        }
        is_before
    }

    /// Hides what the runs now hold in `range`. Runs keep their places, even if they become empty.
    pub fn drop_range(&mut self, range: &Range<Key>, checkpoint: u64) {
        let Some(range) = intersection(borrowed(range), borrowed(&self.keys)).map(owned) else {
            return;
        };
        self.lost.remove(range.clone());
        if self.runs.iter().any(|run| overlap(&run.keys, &range)) {
            self.runs.iter_mut().for_each(|run| *run = run.without(&range));
            self.dropped.insert(range, checkpoint);
        }
    }

    /// Puts the output of a compaction in the place of its inputs. It began at `checkpoint`.
    pub fn replace(
        &mut self,
        inputs: Range<usize>,
        output: Vec<Arc<Run>>,
        mut lost: RangeSet<Key>,
        checkpoint: u64,
    ) {
        let since = self.dropped.iter().filter(|(_, dropped_at)| **dropped_at > checkpoint);
        since.for_each(|(range, _)| lost.remove(range.clone()));
        self.lost.extend(lost);
        self.runs.splice(inputs, output);
        self.runs.retain(|run| !run.segments.is_empty());
        let hides_any = |(range, dropped_at): &(Range<Key>, u64)| {
            self.runs.iter().any(|run| run.checkpoint < *dropped_at && overlap(&run.keys, range))
        };
        self.dropped = std::mem::take(&mut self.dropped).into_iter().filter(hides_any).collect();
    }

    /// The part of it that is within `keys`.
    pub fn clip(&self, keys: Range<Key>) -> Partition {
        let clip = |range| intersection(borrowed(range), borrowed(&keys)).map(owned);
        let dropped = self.dropped.iter().filter_map(|(range, at)| Some((clip(range)?, *at)));
        Partition {
            runs: self.runs.iter().filter_map(|run| run.clip(&keys)).collect(),
            dropped: dropped.collect(),
            lost: self.lost.iter().filter_map(clip).collect(),
            lifetime: self.lifetime,
            sealing_yield: self.sealing_yield,
            ..Partition::new(keys.clone())
        }
    }

    /// With the partition that follows it, and has none of its groups.
    pub fn join(&self, next: &Partition) -> Partition {
        let mut both =
            Partition { keys: self.keys.start.clone()..next.keys.end.clone(), ..self.clone() };
        both.runs.extend(next.runs.iter().cloned());
        // Each side keeps its order, since the sort is stable. The two have no key in common.
        both.runs.sort_by_key(|run| run.checkpoint);
        both.dropped.extend(next.dropped.clone());
        both.lost.extend(next.lost.clone());
        both
    }

    pub fn check_not_lost(&self, range: Range<&[u8]>) -> Result<()> {
        if self.lost.is_empty() {
            return Ok(());
        }
        match self.lost.overlapping(owned(range)).next() {
            Some(lost) => Err(lost_with_a_block(lost)),
            None => Ok(()),
        }
    }

    /// From memory alone.
    #[inline]
    pub fn may_hold(&self, probe: Probe) -> bool {
        self.filters.iter().flatten().for_each(|filter| filter.prefetch(probe));
        let may_hold =
            |filter: &Option<Resident>| filter.as_ref().is_none_or(|it| it.may_hold(probe));
        !self.lost.is_empty() || self.filters.iter().any(may_hold)
    }

    /// The runs that may hold keys of `range`, by those filters that are in memory.
    pub fn candidates(&self, range: Range<&[u8]>, probe: Option<Probe>) -> Candidates {
        if let Some(probe) = probe {
            self.filters.iter().flatten().for_each(|filter| filter.prefetch(probe));
        }
        let mut candidates = Candidates::new();
        for (number, resident) in self.filters.iter().enumerate() {
            if probe.zip(resident.as_ref()).is_none_or(|(probe, filter)| filter.may_hold(probe)) {
                prefetch(&*self.runs[number]);
                candidates.push(number);
            }
        }
        candidates
            .retain(|it| intersection(borrowed(&self.runs[*it].keys), range.clone()).is_some());
        candidates
    }

    /// Those of some `candidates` that the filters on the disk do not rule out either.
    pub fn confirm(
        &self,
        candidates: &[usize],
        probe: Option<Probe>,
        reader: &mut Reader,
    ) -> Result<Candidates> {
        let (mut confirmed, mut outcome) = (Candidates::new(), Ok(()));
        for &number in candidates {
            let paged =
                self.runs[number].filter.as_ref().filter(|_| self.filters[number].is_none());
            match paged
                .zip(probe)
                .map_or(Ok(true), |(filter, probe)| filter.may_hold(probe, reader))
            {
                Ok(true) => confirmed.push(number),
                Ok(false) => {}
                // The other runs note their pages too, so that all are read together.
                Err(Error::WouldBlock) => outcome = Err(Error::WouldBlock),
                Err(error) => return Err(error),
            }
        }
        outcome.map(|()| confirmed)
    }

    /// Over a run's keys in `range`. It neither shows nor reads what has been dropped.
    pub fn cursor(
        &self,
        run: usize,
        range: Range<&[u8]>,
        direction: Direction,
        read_ahead: ReadAhead,
    ) -> Cursor {
        let run = &self.runs[run];
        Cursor::new(run.clone(), self.visible(run, range), direction, read_ahead)
    }

    /// The parts of `range` in which `run` counts.
    pub fn visible(&self, run: &Run, range: Range<&[u8]>) -> Spans {
        let Some(range) = intersection(borrowed(&run.keys), range).map(owned) else {
            return Spans::new();
        };
        if self.dropped.is_empty() {
            return smallvec![range];
        }
        let (mut spans, mut start) = (Spans::new(), &range.start);
        for (hidden, _) in self.dropped.overlapping(&range).filter(|(_, at)| run.checkpoint < **at)
        {
            spans.push(start.clone()..hidden.start.clone());
            start = &hidden.end;
        }
        spans.push(start.clone()..range.end.clone());
        spans.retain(|span| !span.is_empty());
        spans
    }
}

pub(crate) fn lost_with_a_block(keys: &Range<Key>) -> Error {
    Error::damaged("a compaction could not read a block with these keys").within(keys.clone())
}
