//! One partition's part in a purge: reads all of it, and rewrites only the segments that hold garbage.
//!
//! The others are dated anew, as if they had been rewritten. Every overwritten entry goes in the same
//! step that installs the result, so no tombstone is needed afterwards.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use rangemap::RangeSet;

use super::rewriting::Rewriting;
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
    rewriting: Rewriting,
    /// The segments that have yet to be rewritten, and whether a later run has any of their keys.
    soiled: BTreeMap<Place, bool>,
    soiled_bytes: u64,
    writer: RunWriter,
    rewritten: BTreeMap<Place, Vec<Arc<Segment>>>,
    /// Of each run, with what has been rewritten of it.
    landmarks: Vec<Option<Landmarks>>,
}

enum Stage {
    /// Looks for entries that were dropped or are another partition's, from this segment on.
    Hidden(Place),
    /// Looks for entries that were overwritten, or that the rule condemns.
    Visible(Merge),
    /// The merge's first cursor is over the segment.
    Rewriting(Place, Merge),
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
        let writer = shared.context.run_writer(family, Purpose::Compaction);
        let version = shared.version();
        let partition = &version.partitions[version.position(start)];
        Sift {
            partition: partition.clone(),
            epoch,
            stage: Stage::Hidden((0, 0)),
            rewriting: Rewriting::new(family.rule, partition.lost.clone()),
            soiled: BTreeMap::new(),
            soiled_bytes: 0,
            writer,
            rewritten: BTreeMap::new(),
            landmarks: partition.runs.iter().map(|run| run.landmarks.clone()).collect(),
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
        let (snapshot, most_bytes) = (shared.snapshot(), self.partition.bytes() / 2);
        for _ in 0..STEP_ENTRIES {
            if reader.read_bytes > options.segment_bytes as u64 / 4 {
                break;
            }
            self.rewriting.judge_by(
                &snapshot,
                shared,
                &mut without_tombstones(&mut self.writer),
            )?;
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
                    self.finish_rewriter(shared)?;
                    self.stage = self.next_rewrite();
                    return Ok(());
                }
                let (key, newest) = (merge.key(), merge.source());
                let condemns = |value| self.rewriting.condemns(key, value);
                let is_garbage = merge.value().is_none_or(condemns);
                let runs = merge.overwritten().chain(is_garbage.then_some(newest));
                let places = runs.map(|run| Ok((run, partition.runs[run].segment_of(key)?)));
                let places = places.collect::<Result<Vec<_>>>()?;
                places.into_iter().for_each(|place| self.soil(place, place.0 != newest));
            }
            Stage::Rewriting(place, merge) => {
                if !merge.advance(reader)? {
                    let place = *place;
                    self.finish_rewriter(shared)?;
                    let run = self.writer.finish(0)?;
                    if let Some(Run { landmarks: new, .. }) = &run {
                        let old = &mut self.landmarks[place.0];
                        *old = old.as_ref().zip(new.as_ref()).and_then(|(old, new)| old.join(new));
                    }
                    self.rewritten.insert(place, run.map(|it| it.segments).unwrap_or_default());
                    self.stage = self.next_rewrite();
                } else if merge.source() == 0 {
                    let mut output = without_tombstones(&mut self.writer);
                    self.rewriting.push(merge.key(), merge.value(), &mut output)?;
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

    fn next_rewrite(&mut self) -> Stage {
        let Some((place @ (run, at), is_overwritten)) = self.soiled.pop_first() else {
            return Stage::Finished;
        };
        let runs = &self.partition.runs;
        let end = if is_overwritten { runs.len() } else { run + 1 };
        Stage::Rewriting(place, self.merge(run..end, borrowed(&runs[run].segments[at].keys)))
    }

    fn finish_rewriter(&mut self, shared: &Shared) -> Result<()> {
        self.rewriting.finish(shared, &mut without_tombstones(&mut self.writer))
    }

    /// Commits may have added runs meanwhile, and dropped segments, but every run has kept its place.
    fn install(&self, shared: &Shared) {
        let mut successors = BTreeMap::new();
        for (number, run) in self.partition.runs.iter().enumerate() {
            // It has only hashes, and those of keys that have gone do no harm.
            run.filter.iter().for_each(|filter| filter.blob.redate(self.epoch));
            for (at, segment) in run.segments.iter().enumerate() {
                match self.rewritten.get(&(number, at)) {
                    Some(new) => _ = successors.insert((number, segment.blob.id), new),
                    None => segment.blob.redate(self.epoch),
                }
            }
        }
        if successors.is_empty() {
            return;
        }
        let sifted = |(number, run): (usize, &Arc<Run>)| {
            let parts =
                run.segments.iter().map(|old| match successors.get(&(number, old.blob.id)) {
                    Some(new) => &new[..],
                    None => std::slice::from_ref(old),
                });
            let landmarks = self.landmarks.get(number).unwrap_or(&run.landmarks).clone();
            run.rewritten(run.keys.clone(), parts.flatten().cloned().collect(), landmarks)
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

fn without_tombstones(writer: &mut RunWriter) -> impl FnMut(&[u8], Option<&[u8]>) -> Result<()> {
    |key, value| value.map_or(Ok(()), |_| writer.push(key, value))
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
