//! Reads of one checkpoint.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use crate::key::{borrowed, intersection, owned, successor};
use crate::merge::Merge;
use crate::partition::Partition;
use crate::run::{Probe, ReadAhead};
use crate::storage::Reader;
use crate::store::Context;
use crate::version::Version;
use crate::{Access, Direction, Error, Excerpt, Key, Result};

/// A batched scan opens this many runs at a time, where it need not open all. Fewer would save
/// reads, and take more trips to the disk.
const BATCHED_STAGE_RUNS: usize = 4;

/// What it shows never changes, garbage included: a rewriter may move data from one key to another,
/// and a reader that saw that happen between two scans would miss the data. So holding it keeps space
/// from being reused. Whoever holds one for long should swap it for a [refreshed](Self::refreshed) one,
/// or take an [excerpt](Self::excerpt).
pub struct Snapshot {
    context: Arc<Context>,
    pub(crate) version: Arc<Version>,
}

#[derive(Clone, Debug)]
pub struct Scan<'a> {
    pub keys: Range<&'a [u8]>,
    pub direction: Direction,
    /// If all those keys are in one group, naming it lets filters rule runs out.
    pub group: Option<&'a [u8]>,
}

impl Snapshot {
    /// It becomes the newest.
    pub(crate) fn new(context: Arc<Context>, version: Arc<Version>) -> Arc<Snapshot> {
        let snapshot = Arc::new(Snapshot { context, version });
        *snapshot.context.newest.lock() = Arc::downgrade(&snapshot);
        snapshot.context.holders.add_snapshot(&snapshot);
        snapshot
    }

    /// `ranges` must be in order, and apart.
    pub fn excerpt(self: &Arc<Self>, ranges: &[Range<Key>]) -> Arc<Excerpt> {
        self.context.holders.add_excerpt(self.clone(), ranges)
    }

    /// It has only the segments that hold keys of `ranges`.
    pub(crate) fn narrowed(&self, ranges: &[Range<Key>]) -> Arc<Snapshot> {
        let mut parts = Vec::new();
        for range in ranges.iter().map(borrowed) {
            for partition in &self.version.partitions[self.version.overlapping(range.clone())] {
                let keys = intersection(borrowed(&partition.keys), range.clone()).map(owned);
                parts.extend(keys.map(|keys| partition.clip(keys).seal()));
            }
        }
        let version = Version::new(self.checkpoint(), parts);
        Arc::new(Snapshot { context: self.context.clone(), version })
    }

    /// The same checkpoint as it is stored now, if it is still the last and jobs have changed that.
    pub fn refreshed(&self) -> Option<Arc<Snapshot>> {
        let newest = self.context.newest.lock().upgrade();
        newest.filter(|it| it.checkpoint() == self.checkpoint() && !std::ptr::eq(&**it, self))
    }

    /// How many commits it holds.
    pub fn checkpoint(&self) -> u64 {
        self.version.checkpoint
    }

    /// `false` if it surely holds no key of `key`'s group. Never reads the disk.
    pub fn may_contain(&self, key: &[u8]) -> bool {
        let Some(group) = self.context.group_of(key) else { return true };
        let (version, probe) = (&self.version, Probe::group(group));
        // A large group may lie in several partitions.
        let later = version.partitions[version.position(group)..].iter();
        let is_in_reach =
            |it: &&Arc<Partition>| it.keys.start.starts_with(group) || &it.keys.start[..] < group;
        later.take_while(is_in_reach).any(|partition| partition.may_hold(probe))
    }

    /// `false` if it surely does not hold `key`. Never reads the disk.
    pub fn may_contain_key(&self, key: &[u8]) -> bool {
        let Some(probe) = self.context.probe_for(key) else { return true };
        self.version.partition_of(key).is_some_and(|partition| partition.may_hold(probe))
    }

    pub fn get<'a>(&'a self, key: &[u8], access: impl Into<Access<'a>>) -> Result<Option<Bytes>> {
        let version = &self.version;
        let Some(partition) = version.partition_of(key) else { return Ok(None) };
        let reader = &mut Reader::new(&self.context.storage, access);
        let (end, probe) = (successor(key), self.context.probe_for(key));
        partition.check_not_lost(key..&end)?;
        let mut find = || {
            for run in partition.candidates(key..&end, probe, reader)?.into_iter().rev() {
                let mut cursor =
                    partition.cursor(run, key..&end, Direction::Forward, ReadAhead::Growing(0));
                if cursor.advance(reader)? {
                    return Ok(cursor.value().map(Bytes::copy_from_slice));
                }
            }
            Ok(None)
        };
        find().inspect_err(|error| self.context.note(error, version.checkpoint))
    }

    /// Visits keys in order until `visit` returns `false`. Its errors end the scan too.
    pub fn scan<'a, E: From<Error>>(
        &'a self,
        Scan { keys, direction, group }: Scan,
        access: impl Into<Access<'a>>,
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<bool, E>,
    ) -> Result<(), E> {
        let (version, access) = (&self.version, access.into());
        let (is_batched, expected_bytes) = (access.batch.is_some(), access.expected_bytes as u64);
        let is_wide = group.is_none() && !is_batched;
        let stage_len = if is_batched { BATCHED_STAGE_RUNS } else { 1 };
        let reader = &mut Reader::new(&self.context.storage, access);
        let note = |error: &Error| self.context.note(error, version.checkpoint);
        let partitions = &version.partitions[version.overlapping(keys.clone())];
        for partition in in_order(partitions.iter(), direction) {
            partition.check_not_lost(keys.clone())?;
            let runs = partition.candidates(keys.clone(), group.map(Probe::group), reader)?;
            let is_in_turn = |run: &&usize| group.is_some() && partition.runs[**run].prepends;
            let in_turn = runs.iter().rev().take_while(is_in_turn).count();
            for stage in in_order(stages(&runs, in_turn, stage_len), direction) {
                let stage_bytes: u64 = stage.iter().map(|run| partition.runs[*run].bytes).sum();
                let cursor = |run: &usize| {
                    let share_of = |bytes| bytes * partition.runs[*run].bytes / stage_bytes.max(1);
                    let read_ahead = if is_wide {
                        // Half goes by size, since a scan gets through a large run the quickest.
                        let half = self.context.storage.read_ahead_bytes() / 2;
                        ReadAhead::Shared(half / stage.len() + share_of(half as u64) as usize)
                    } else {
                        ReadAhead::Growing(share_of(expected_bytes) as usize)
                    };
                    partition.cursor(*run, keys.clone(), direction, read_ahead)
                };
                let mut merge = Merge::new(stage.iter().map(cursor).collect(), direction);
                while merge.advance(reader).inspect_err(note)? {
                    if let Some(value) = merge.value()
                        && !visit(merge.key(), value)?
                    {
                        return Ok(());
                    }
                }
            }
        }
        Ok(())
    }

    /// The size on disk of the keys in `range`, garbage included, to the nearest block of each run.
    /// It may read indexes, and counts nothing for those that it cannot.
    pub fn approximate_bytes(&self, range: Range<&[u8]>) -> u64 {
        let (version, reader) = (&self.version, &mut Reader::new(&self.context.storage, None));
        let mut bytes = 0;
        for partition in &version.partitions[version.overlapping(range.clone())] {
            for run in &partition.runs {
                for span in partition.visible(run, range.clone()) {
                    bytes += run.bytes_within(&span.start..&span.end, reader).unwrap_or(0);
                }
            }
        }
        bytes
    }
}

/// Divides `runs`, which are oldest first, so that each stage's keys come before the next one's.
/// Each of the last `in_turn` has its keys before those of all the runs before it.
fn stages(runs: &[usize], in_turn: usize, len: usize) -> impl DoubleEndedIterator<Item = &[usize]> {
    let (mixed, in_turn) = runs.split_at(runs.len() - in_turn);
    in_turn.rchunks(len).chain([mixed])
}

fn in_order<I: DoubleEndedIterator>(
    mut items: I,
    direction: Direction,
) -> impl Iterator<Item = I::Item> {
    std::iter::from_fn(move || match direction {
        Direction::Forward => items.next(),
        Direction::Backward => items.next_back(),
    })
}

impl fmt::Debug for Snapshot {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "Snapshot({})", self.checkpoint())
    }
}
