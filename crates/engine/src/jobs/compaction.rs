//! Merges some adjacent runs of one partition into one.
//!
//! Its memory does not grow with the data. It reads only so many runs at once, and where its output
//! would have too many keys for one filter, it begins another run and splits the partition there.
//!
//! A bad block does not stop it. The block's keys are recorded as lost, in the same step that
//! replaces the runs, so that older entries under them are never taken for the newest. Only a block that has been
//! [given up](crate::Store::give_up) is passed over with no trace.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use flotilla_types::codec::Malformed;
use rangemap::RangeSet;

use super::output::Output;
use super::policy;
use super::rewriting::{Inputs, Rewriting};
use super::room::Room;
use crate::key::{borrowed, intersection, owned};
use crate::merge::Merge;
use crate::partition::Partition;
use crate::run::{ReadAhead, Run};
use crate::storage::Reader;
use crate::store::Shared;
use crate::{Direction, Error, Family, Key, Result};

/// A step of small entries would otherwise hold its core for milliseconds.
const STEP_ENTRIES: usize = 512;

pub(super) struct Compaction {
    /// Of the partition.
    keys: Range<Key>,
    inputs: Range<usize>,
    /// With their chunks.
    input_bytes: u64,
    prepends: bool,
    pub is_for_lookups: bool,
    /// Of its output, which has one only if it is merged for lookups while all its inputs are expected to die.
    life: Option<Range<Duration>>,
    /// The last checkpoint when it began.
    began_at: u64,
    merge: Merge,
    /// How many it has merged.
    pub entries: u64,
    rewriting: Rewriting,
    output: Output,
    lost: RangeSet<Key>,
    /// A block that it has given up on for now: the checkpoint of its run, and its keys that are wanted.
    pub unreadable: Option<(u64, Range<Key>)>,
}

impl Compaction {
    /// Nothing else may compact, split or join the partition that begins at `start` until this ends.
    /// If `runs` are too many for one compaction, it takes the oldest stretch of them that is about as small as
    /// any. Small runs that were left behind its output would join no tier until the next size's.
    pub fn new(shared: &Shared, start: &[u8], runs: Range<usize>) -> Compaction {
        let (version, most) = (shared.version(), shared.context.options.most_inputs());
        let all = &version.partitions[version.position(start)].runs;
        let len = runs.len().min(most);
        let mut stretches = (runs.start..=runs.end - len).map(|first| first..first + len);
        let bytes = |it: &Range<usize>| all[it.clone()].iter().map(|run| run.bytes).sum::<u64>();
        let least_bytes = stretches.clone().map(|it| bytes(&it)).min().unwrap_or(0);
        let chosen = stretches.find(|it| bytes(it) <= least_bytes + least_bytes / 2);
        let chosen = chosen.expect("one is the smallest");
        // A restart forgets holes. An older one that could then be read would show what a newer one had hidden.
        let closed = &shared.context.storage.closed;
        let has_hole = |run: &Arc<Run>| run.segments.iter().any(|it| closed.has_any_in(it.blob.id));
        let holed = all[..chosen.start].iter().position(|run| closed.has_any() && has_hole(run));
        Compaction::of_all(shared, start, holed.map_or(chosen, |first| first..first + len))
    }

    fn of_all(shared: &Shared, start: &[u8], inputs: Range<usize>) -> Compaction {
        let family = *shared.context.family_of(start).expect("a partition has a family");
        // First, so that it dates its output no later than what it knows of garbage.
        let mut output = Output::new(&shared.context, family);
        let version = shared.version();
        let partition = &version.partitions[version.position(start)];
        // What other runs have overwritten stays in its output, so that does not count for a purge.
        if inputs.len() < partition.runs.len() {
            partition.runs[inputs.clone()].iter().for_each(|run| output.backdate(run.epoch()));
        }
        // It applies every tombstone so far, so its output can be dated as late as order allows.
        let next = partition.runs.get(inputs.end);
        output.checkpoint = next.map_or(version.checkpoint, |it| it.checkpoint);
        let keys = borrowed(&partition.keys);
        let cursor = |run| partition.cursor(run, keys.clone(), Direction::Forward, ReadAhead::Full);
        output.is_bottom = inputs.start == 0;
        let which = match (output.is_bottom, next) {
            (true, None) => Inputs::Every,
            (true, Some(_)) => Inputs::Oldest,
            (false, _) => Inputs::Other,
        };
        let mut rewriting =
            Rewriting::new(shared, family, partition.lost.clone(), which, output.epoch());
        let runs = &partition.runs[inputs.clone()];
        // Moving chunks frees no bytes, so it must not take the room of a job that does.
        if runs.iter().any(|run| run.sealed_bytes > 0) && !Room::measure(shared).is_scarce() {
            rewriting.movable_bytes = runs.iter().map(|run| run.bytes).sum();
        }
        Compaction {
            keys: partition.keys.clone(),
            input_bytes: runs.iter().map(|run| run.stored_bytes()).sum(),
            // Without groups, a join of partitions may yet put older neighbours beneath it.
            prepends: (inputs.start == 0 && family.group.is_some())
                || partition.runs[inputs.clone()].iter().all(|run| run.prepends),
            is_for_lookups: false,
            life: None,
            began_at: version.checkpoint,
            merge: Merge::new(inputs.clone().map(cursor).collect(), Direction::Forward),
            entries: 0,
            rewriting,
            inputs,
            output,
            lost: RangeSet::new(),
            unreadable: None,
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
        (count > 0).then(|| Compaction { merge, ..Compaction::of_all(shared, start, 0..count) })
    }

    pub fn for_lookups(mut self, partition: &Partition, family: &Family) -> Compaction {
        self.is_for_lookups = true;
        if self.inputs.start >= partition.runs.len() - policy::doomed(partition, family) {
            self.life = partition.runs[self.inputs.end - 1].life.clone();
            self.rewriting.seal_nothing();
        } else {
            self.output.keep_heads_apart();
        }
        self
    }

    pub fn written_bytes(&self) -> u64 {
        self.output.written_bytes()
    }

    /// Returns how many bytes it has freed, once it has ended.
    pub fn step(&mut self, shared: &Shared, reader: &mut Reader) -> Result<Option<u64>> {
        self.rewriting.judge_by(&shared.snapshot(), shared, &mut self.output)?;
        for _ in 0..STEP_ENTRIES {
            if reader.read_bytes > shared.context.options.segment_bytes as u64 / 4 {
                break;
            }
            self.entries += 1;
            match self.merge.advance(reader) {
                Ok(true) => self.rewriting.push(&self.merge, reader, &mut self.output)?,
                Ok(false) => {
                    self.rewriting.finish(shared, &mut self.output)?;
                    return self.install(shared).map(Some);
                }
                Err(Error::Damaged(damage)) if shared.context.is_given_up(&damage) => {}
                Err(Error::Damaged(damage)) => {
                    // Keys that were dropped from that run are no loss.
                    let span = self.merge.failed().span();
                    let keys = damage.keys.as_ref().unwrap_or(span);
                    let lost = intersection(borrowed(keys), borrowed(span)).map(owned);
                    let is_partly_dropped = lost.as_ref() != Some(keys);
                    if shared.context.waits_for(&damage, self.began_at, is_partly_dropped) {
                        let run = self.merge.failed().run().checkpoint;
                        self.unreadable = Some((run, lost.unwrap_or_else(|| span.clone())));
                        return Err(Error::Damaged(damage));
                    }
                    self.rewriting.lost.extend(lost.clone());
                    self.lost.extend(lost);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }

    fn install(&mut self, shared: &Shared) -> Result<u64> {
        let (output, cuts) = self.output.finish(self.prepends)?;
        let output: Vec<_> = output
            .into_iter()
            .map(|run| Arc::new(Run { life: self.life.clone(), ..run }))
            .collect();
        if output.iter().any(|run| run.keys.start < self.keys.start || self.keys.end < run.keys.end)
        {
            return Err(Malformed("a key is outside its partition").into());
        }
        // What sealing saves was no garbage, and says nothing of how long runs live.
        let left: u64 = output.iter().map(|run| run.stored_bytes()).sum();
        let freed = self.input_bytes.saturating_sub(left + self.output.saved_bytes());
        let (is_cut, has_lost_keys) = (!cuts.is_empty(), !self.lost.is_empty());
        let bounds = [vec![self.keys.start.clone()], cuts, vec![self.keys.end.clone()]].concat();
        // The planner counts on partitions keeping their places while it works.
        let _planner = is_cut.then(|| shared.planner.lock());
        shared.rearrange(|version, partitions| {
            let at = version.position(&self.keys.start);
            let mut partition = Partition::clone(&partitions[at]);
            assert_eq!(
                partition.keys, self.keys,
                "a partition was reshaped while it was compacted"
            );
            let lost = std::mem::take(&mut self.lost);
            let newest = &partition.runs[self.inputs.end - 1];
            if freed > self.input_bytes / 2 && !policy::has_died(newest, &partition) {
                let (family, now) = (shared.context.family(&partition), version.checkpoint);
                let age = now - newest.checkpoint;
                partition.lifetime = policy::lifetime(partition.lifetime, age, now, family);
            }
            if self.output.is_bottom {
                let sealed_bytes = output.iter().map(|run| run.sealed_bytes).sum();
                let last =
                    policy::sealing_yield(&partition.runs[self.inputs.clone()], sealed_bytes);
                partition.sealing_yield = last.or(partition.sealing_yield);
            }
            partition.replace(self.inputs.clone(), output, lost, self.began_at);
            if is_cut {
                let part = |ends: &[Key]| partition.clip(ends[0].clone()..ends[1].clone()).seal();
                partitions.splice(at..=at, bounds.windows(2).map(part));
            } else {
                partitions[at] = partition.seal();
            }
        });
        if has_lost_keys {
            shared.context.count_damage();
        }
        Ok(freed)
    }
}
