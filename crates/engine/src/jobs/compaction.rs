//! Merges some adjacent runs of one partition into one.
//!
//! A bad block does not stop it. The block's keys are recorded as lost, in the same step that
//! replaces the runs, so that older entries under them are never taken for the newest.

use std::ops::Range;
use std::sync::{Arc, Weak};

use rangemap::RangeSet;

use super::policy;
use crate::heap::Purpose;
use crate::key::{borrowed, intersection, owned};
use crate::merge::Merge;
use crate::partition::Partition;
use crate::run::{ReadAhead, Run, RunWriter};
use crate::storage::Reader;
use crate::store::Shared;
use crate::{Direction, Error, Key, Result, Rewriter, Rule, Snapshot};

/// A step of small entries would otherwise hold its core for milliseconds.
const STEP_ENTRIES: usize = 512;

pub(super) struct Compaction {
    /// Of the partition.
    keys: Range<Key>,
    inputs: Range<usize>,
    input_bytes: u64,
    prepends: bool,
    /// The last checkpoint when it began, and that of its output.
    began_at: u64,
    output_checkpoint: u64,
    merge: Merge,
    rule: Option<Rule>,
    rewriter: Option<Box<dyn Rewriter>>,
    /// What the rewriter judges by.
    judged_by: Weak<Snapshot>,
    writer: RunWriter,
    lost: RangeSet<Key>,
}

impl Compaction {
    /// Nothing else may compact, split or join the partition that begins at `start` until this ends.
    pub fn new(shared: &Shared, start: &[u8], inputs: Range<usize>) -> Compaction {
        let family = *shared.context.family_of(start).expect("a partition has a family");
        // First, so that it dates its output no later than what it knows of garbage.
        let mut writer = shared.context.run_writer(family, Purpose::Compaction);
        let version = shared.version();
        let partition = &version.partitions[version.position(start)];
        // What other runs have overwritten stays in its output, so that does not count for a purge.
        if inputs.len() < partition.runs.len() {
            partition.runs[inputs.clone()].iter().for_each(|run| writer.backdate(run.epoch()));
        }
        let keys = borrowed(&partition.keys);
        let cursor = |run| partition.cursor(run, keys.clone(), Direction::Forward, ReadAhead::Full);
        Compaction {
            keys: partition.keys.clone(),
            input_bytes: partition.runs[inputs.clone()].iter().map(|run| run.bytes).sum(),
            prepends: partition.runs[inputs.clone()].iter().all(|run| run.prepends),
            began_at: version.checkpoint,
            // It applies every tombstone so far, so its output can be dated as late as order allows.
            output_checkpoint: partition
                .runs
                .get(inputs.end)
                .map_or(version.checkpoint, |it| it.checkpoint),
            merge: Merge::new(inputs.clone().map(cursor).collect(), Direction::Forward),
            rule: family.rule,
            rewriter: None,
            judged_by: Weak::new(),
            inputs,
            writer,
            lost: RangeSet::new(),
        }
    }

    /// The same for the oldest runs, if there are some whose dates show that they are all garbage.
    /// It reads none of them. Nothing lies beneath them, so they need leave no tombstone.
    pub fn of_expired(shared: &Shared, start: &[u8]) -> Option<Compaction> {
        let family = shared.context.family_of(start).filter(|it| it.date.is_some())?;
        let snapshot = shared.snapshot();
        let rewriter = family.rule?(snapshot.clone());
        let has_expired = |run: &&Arc<Run>| {
            run.date.is_some_and(|date| rewriter.condemns_all(borrowed(&run.keys), date))
        };
        let count =
            snapshot.version.partition_of(start)?.runs.iter().take_while(has_expired).count();
        let merge = Merge::new(Vec::new(), Direction::Forward);
        (count > 0).then(|| Compaction { merge, ..Compaction::new(shared, start, 0..count) })
    }

    pub fn written_bytes(&self) -> u64 {
        self.writer.written_bytes()
    }

    /// Returns how many bytes it has freed, once it has ended.
    pub fn step(&mut self, shared: &Shared, reader: &mut Reader) -> Result<Option<u64>> {
        let is_bottom = self.inputs.start == 0;
        let writer = &mut self.writer;
        let mut output = |key: &[u8], value: Option<&[u8]>| match value {
            None if is_bottom => Ok(()),
            _ => writer.push(key, value),
        };
        // A rewriter's snapshot would keep every run of its time from being freed, so none is kept long.
        let snapshot = shared.snapshot();
        if self.judged_by.as_ptr() != Arc::as_ptr(&snapshot) {
            self.judged_by = Arc::downgrade(&snapshot);
            self.rewriter.take().map_or(Ok(()), |it| it.finish(&mut output))?;
            self.rewriter = self.rule.map(|rule| rule(snapshot));
        }
        for _ in 0..STEP_ENTRIES {
            if reader.read_bytes > shared.context.options.segment_bytes as u64 / 4 {
                break;
            }
            match self.merge.advance(reader) {
                Ok(true) => match &mut self.rewriter {
                    Some(rewriter) => {
                        rewriter.push(self.merge.key(), self.merge.value(), &mut output)?
                    }
                    None => output(self.merge.key(), self.merge.value())?,
                },
                Ok(false) => {
                    self.rewriter.take().map_or(Ok(()), |it| it.finish(&mut output))?;
                    return self.install(shared).map(Some);
                }
                Err(Error::Damaged(damage)) if shared.context.waits_for(&damage, self.began_at) => {
                    return Err(Error::Damaged(damage));
                }
                Err(Error::Damaged(damage)) => {
                    // Keys that were dropped from that run are no loss.
                    let span = self.merge.failed().span();
                    let keys = damage.keys.as_ref().unwrap_or(span);
                    self.lost.extend(intersection(borrowed(keys), borrowed(span)).map(owned));
                }
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }

    fn install(&mut self, shared: &Shared) -> Result<u64> {
        let output = self.writer.finish(self.output_checkpoint)?;
        let output = output.map(|run| Arc::new(Run { prepends: self.prepends, ..run }));
        if let Some(run) = &output {
            assert!(self.keys.start <= run.keys.start && run.keys.end <= self.keys.end);
        }
        let freed = self.input_bytes.saturating_sub(output.as_ref().map_or(0, |run| run.bytes));
        shared.rearrange(|version, partitions| {
            let at = version.position(&self.keys.start);
            let mut partition = Partition::clone(&partitions[at]);
            assert_eq!(
                partition.keys, self.keys,
                "a partition was reshaped while it was compacted"
            );
            let lost = std::mem::take(&mut self.lost);
            if freed > self.input_bytes / 2 {
                let (family, now) = (shared.context.family(&partition), version.checkpoint);
                let age = now - partition.runs[self.inputs.end - 1].checkpoint;
                partition.lifetime = policy::lifetime(partition.lifetime, age, now, family);
            }
            partition.replace(self.inputs.clone(), output, lost, self.began_at);
            partitions[at] = partition.seal();
        });
        Ok(freed)
    }
}
