//! One partition's part in a purge: reads all of it, and rewrites only the segments that hold garbage.
//!
//! The others are dated anew, as if they had been rewritten. Every overwritten entry goes in the same
//! step that installs the result, so no tombstone is needed afterwards.
//!
//! Of the chunks, it reads and rewrites only those whose outlines leave a doubt. A run that may have lost
//! a pointer gets new holds, on just the chunks that it still names.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use rangemap::RangeSet;

use super::output::Target;
use super::rewriting::{Inputs, Rewriting};
use crate::chunks::HoldsBuilder;
use crate::heap::Purpose;
use crate::key::borrowed;
use crate::merge::Merge;
use crate::partition::Partition;
use crate::run::{Cursor, Landmarks, ReadAhead, Run, RunWriter, Segment};
use crate::storage::Reader;
use crate::store::Shared;
use crate::{Direction, Error, Result};

/// A step of small entries would otherwise hold its core for milliseconds.
const STEP_ENTRIES: usize = 512;

/// The numbers of a run in the partition, and of a segment in that run.
type Place = (usize, usize);

pub(super) struct Sift {
    /// As it was at the beginning.
    pub partition: Arc<Partition>,
    epoch: u32,
    stage: Stage,
    /// How many it has judged or rewritten.
    pub entries: u64,
    rewriting: Rewriting,
    /// The segments that have yet to be rewritten, and whether a later run has any of their keys.
    soiled: BTreeMap<Place, bool>,
    soiled_bytes: u64,
    writer: RunWriter,
    rewritten: BTreeMap<Place, Vec<Arc<Segment>>>,
    /// Of each run, with what has been rewritten of it.
    landmarks: Vec<Option<Landmarks>>,
    /// By the number of each run that gets new holds.
    new_holds: BTreeMap<usize, HoldsBuilder>,
    /// Their segments that stay, and whose pointers have yet to be counted.
    uncounted: Vec<Place>,
}

enum Stage {
    /// Looks for entries that were dropped or are another partition's, from this segment on.
    Hidden(Place),
    /// Looks for entries that were overwritten, or that the rule condemns.
    Visible(Merge),
    /// The merge's first cursor is over the segment.
    Rewriting(Place, Merge),
    /// Finds the pointers of a segment that stays, in this run.
    Counting(usize, Merge),
    Finished,
}

pub(super) enum Sifted {
    NotYet,
    Done,
    /// Most of it would be rewritten anyway, or it has a bad block, which only a compaction can pass.
    NeedsCompaction,
}

impl Sift {
    /// Nothing else may compact, split or join the partition that begins at `start` until this ends.
    pub fn new(shared: &Shared, start: &[u8]) -> Sift {
        let family = *shared.context.family_of(start).expect("a partition has a family");
        // First, so that it dates nothing later than what it knows of garbage.
        let epoch = shared.context.storage.heap.epoch();
        let mut writer = shared.context.run_writer(family, Purpose::Compaction);
        writer.backdate(epoch);
        let version = shared.version();
        let partition = &version.partitions[version.position(start)];
        Sift {
            partition: partition.clone(),
            epoch,
            stage: Stage::Hidden((0, 0)),
            entries: 0,
            rewriting: Rewriting::new(shared, family, partition.lost.clone(), Inputs::Other, epoch),
            soiled: BTreeMap::new(),
            soiled_bytes: 0,
            writer,
            rewritten: BTreeMap::new(),
            landmarks: partition.runs.iter().map(|run| run.landmarks.clone()).collect(),
            new_holds: BTreeMap::new(),
            uncounted: Vec::new(),
        }
    }

    pub fn written_bytes(&self) -> u64 {
        self.writer.written_bytes()
    }

    pub fn step(&mut self, shared: &Shared, reader: &mut Reader) -> Result<Sifted> {
        let options = &shared.context.options;
        if self.partition.runs.len() > options.most_inputs() {
            return Ok(Sifted::NeedsCompaction);
        }
        // A rewriter's snapshot would keep every run of its time from being freed, so none is kept long.
        let snapshot = shared.snapshot();
        let most_bytes = self.partition.runs.iter().map(|run| run.bytes).sum::<u64>() / 2;
        for _ in 0..STEP_ENTRIES {
            if reader.read_bytes > options.segment_bytes as u64 / 4 {
                break;
            }
            self.rewriting.judge_by(&snapshot, shared, &mut self.writer)?;
            self.entries += 1;
            match self.advance(shared, reader) {
                Err(Error::Damaged(_)) => return Ok(Sifted::NeedsCompaction),
                outcome => outcome?,
            }
            if self.soiled_bytes > most_bytes {
                return Ok(Sifted::NeedsCompaction);
            }
            if let Stage::Finished = self.stage {
                self.install(shared);
                return Ok(Sifted::Done);
            }
        }
        Ok(Sifted::NotYet)
    }

    fn advance(&mut self, shared: &Shared, reader: &mut Reader) -> Result<()> {
        let partition = &self.partition;
        match &mut self.stage {
            &mut Stage::Hidden(place @ (number, at)) => match partition.runs.get(number) {
                None => {
                    self.stage = Stage::Visible(self.merge(0..number, borrowed(&partition.keys)))
                }
                Some(run) if at == run.segments.len() => {
                    self.stage = Stage::Hidden((number + 1, 0))
                }
                Some(run) => {
                    if has_hidden_entries(partition, run, &run.segments[at], reader)? {
                        self.soil(place, false);
                    }
                    self.stage = Stage::Hidden((number, at + 1));
                }
            },
            Stage::Visible(merge) => {
                if !merge.advance(reader)? {
                    self.rewriting.finish(shared, &mut self.writer)?;
                    self.plan_counting();
                    self.stage = self.next_rewrite();
                    return Ok(());
                }
                let (key, newest) = (merge.key(), merge.source());
                let is_garbage = self.rewriting.condemns(merge, reader)?;
                let runs = merge.overwritten().chain(is_garbage.then_some(newest));
                let places = runs.map(|run| Ok((run, partition.runs[run].segment_of(key)?)));
                let places = places.collect::<Result<Vec<_>>>()?;
                places.into_iter().for_each(|place| self.soil(place, place.0 != newest));
            }
            Stage::Rewriting(place, merge) => {
                if !merge.advance(reader)? {
                    let place = *place;
                    self.rewriting.finish(shared, &mut self.writer)?;
                    let run = self.writer.finish(0)?;
                    if let Some(Run { landmarks: new, .. }) = &run {
                        let old = &mut self.landmarks[place.0];
                        *old = old.as_ref().zip(new.as_ref()).and_then(|(old, new)| old.join(new));
                    }
                    for hold in run.iter().flat_map(|it| it.holds.all()) {
                        self.new_holds.entry(place.0).or_default().add_hold(hold);
                    }
                    self.rewritten.insert(place, run.map(|it| it.segments).unwrap_or_default());
                    self.stage = self.next_rewrite();
                } else if merge.source() == 0 {
                    self.rewriting.push(merge, reader, &mut self.writer)?;
                }
            }
            Stage::Counting(run, merge) => {
                if !merge.advance(reader)? {
                    self.stage = self.next_rewrite();
                } else if let Some(sealed) = merge.sealed()? {
                    self.new_holds.entry(*run).or_default().add_chunk(merge.key(), sealed);
                }
            }
            Stage::Finished => {}
        }
        Ok(())
    }

    fn soil(&mut self, place @ (run, at): Place, is_overwritten: bool) {
        *self.soiled.entry(place).or_insert_with(|| {
            self.soiled_bytes += self.partition.runs[run].segments[at].blob.disk_bytes();
            false
        }) |= is_overwritten;
    }

    fn merge(&self, runs: Range<usize>, keys: Range<&[u8]>) -> Merge {
        let cursor =
            |run| self.partition.cursor(run, keys.clone(), Direction::Forward, ReadAhead::Full);
        Merge::new(runs.map(cursor).collect(), Direction::Forward)
    }

    /// A run gets new holds if it has strays, or if a segment is rewritten, which may drop chunks or seal some.
    fn plan_counting(&mut self) {
        for (number, run) in self.partition.runs.iter().enumerate() {
            if run.holds.has_strays
                || self.soiled.range((number, 0)..(number + 1, 0)).next().is_some()
            {
                self.new_holds.insert(number, HoldsBuilder::default());
                let with_pointers =
                    (0..run.segments.len()).filter(|&at| run.segments[at].sealed_bytes > 0);
                let places = with_pointers.map(|at| (number, at));
                self.uncounted.extend(places.filter(|place| !self.soiled.contains_key(place)));
            }
        }
    }

    fn next_rewrite(&mut self) -> Stage {
        let runs = &self.partition.runs;
        let Some((place @ (run, at), is_overwritten)) = self.soiled.pop_first() else {
            let Some((run, at)) = self.uncounted.pop() else { return Stage::Finished };
            return Stage::Counting(
                run,
                self.merge(run..run + 1, borrowed(&runs[run].segments[at].keys)),
            );
        };
        let end = if is_overwritten { runs.len() } else { run + 1 };
        Stage::Rewriting(place, self.merge(run..end, borrowed(&runs[run].segments[at].keys)))
    }

    /// Commits may have added runs meanwhile, and dropped segments, but every run has kept its place.
    fn install(&mut self, shared: &Shared) {
        let new_holds = self.new_holds.iter_mut().map(|(run, it)| (*run, it.finish()));
        let (new_holds, mut successors) = (BTreeMap::from_iter(new_holds), BTreeMap::new());
        for (number, run) in self.partition.runs.iter().enumerate() {
            new_holds.get(&number).unwrap_or(&run.holds).redate(self.epoch);
            // It has only hashes, and those of keys that have gone do no harm.
            run.filter.iter().for_each(|filter| filter.blob.redate(self.epoch));
            for (at, segment) in run.segments.iter().enumerate() {
                match self.rewritten.get(&(number, at)) {
                    Some(new) => _ = successors.insert((number, segment.blob.id), new),
                    None => segment.blob.redate(self.epoch),
                }
            }
        }
        if new_holds.is_empty() {
            return;
        }
        let sifted = |(number, run): (usize, &Arc<Run>)| {
            let holds = match new_holds.get(&number) {
                None => return run.clone(),
                Some(holds) if Arc::ptr_eq(run, &self.partition.runs[number]) => holds.clone(),
                Some(holds) => holds.narrowed(|_| true),
            };
            let parts =
                run.segments.iter().map(|old| match successors.get(&(number, old.blob.id)) {
                    Some(new) => &new[..],
                    None => std::slice::from_ref(old),
                });
            let landmarks = self.landmarks.get(number).unwrap_or(&run.landmarks).clone();
            run.rewritten(run.keys.clone(), parts.flatten().cloned().collect(), landmarks, holds)
        };
        shared.rearrange(|version, partitions| {
            let at = version.position(&self.partition.keys.start);
            let mut partition = Partition::clone(&partitions[at]);
            let runs = Vec::from_iter(partition.runs.iter().enumerate().map(sifted));
            partition.replace(0..runs.len(), runs, RangeSet::new(), version.checkpoint);
            partitions[at] = partition.seal();
        });
    }
}

impl Target for RunWriter {
    fn writer_for(&mut self, _: &[u8], _: usize) -> Result<&mut RunWriter> {
        Ok(self)
    }

    fn keeps_tombstones(&self) -> bool {
        false
    }
}

fn has_hidden_entries(
    partition: &Partition,
    run: &Arc<Run>,
    segment: &Segment,
    reader: &mut Reader,
) -> Result<bool> {
    let mut hidden = RangeSet::from_iter([segment.keys.clone()]);
    partition.visible(run, borrowed(&segment.keys)).into_iter().for_each(|it| hidden.remove(it));
    let spans = hidden.into_iter().collect();
    Cursor::new(run.clone(), spans, Direction::Forward, ReadAhead::Growing(0)).advance(reader)
}
