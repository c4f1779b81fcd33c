//! Finds what cannot be read, and gives it up when the store's owner says so.
//!
//! Giving up a hole uncovers whatever older runs hold of its keys. So the owner must first make each group
//! that the hole [may have held](Snapshot::may_have_held) harmless, and commit that.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use crate::chunks::ChunkReader;
use crate::key::{borrowed, intersection, owned};
use crate::partition::{Partition, lost_with_a_block};
use crate::run::{Filter, Probe, ReadAhead};
use crate::storage::Reader;
use crate::{Damage, Direction, Error, Key, Result, Snapshot, Store};

/// Some keys of one run that cannot be read, or a range that a compaction has recorded as lost.
/// No purge ends while one is held, since it keeps its run's filter.
#[derive(Clone, Debug)]
pub struct Hole {
    pub keys: Range<Key>,
    pub detail: String,
    /// The segment's blob, and the filter of its run. A lost range has neither.
    blob: Option<u64>,
    filter: Option<Arc<Filter>>,
}

impl PartialEq for Hole {
    fn eq(&self, other: &Hole) -> bool {
        (&self.keys, self.blob) == (&other.keys, other.blob)
    }
}

impl Hole {
    fn of(damage: Damage, filter: Option<Arc<Filter>>) -> Hole {
        let keys = damage.keys.expect("a cursor names the keys that it cannot read");
        Hole { keys, detail: damage.detail, blob: damage.blob, filter }
    }
}

impl Snapshot {
    /// Reads `keys` from the disk, past any damage. It visits every key of every run, whether overwritten or
    /// deleted, and in order only within a run. Returns the holes that it meets, and that are not yet given up.
    pub fn inspect(
        &self,
        keys: Range<&[u8]>,
        mut visit: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<Vec<Hole>> {
        let (mut holes, reader) = (Vec::new(), &mut Reader::new(&self.context.storage, None));
        reader.is_uncached = true;
        let mut chunks = ChunkReader::default();
        for partition in &self.version.partitions[self.version.overlapping(keys.clone())] {
            for lost in partition.lost.overlapping(owned(keys.clone())) {
                if let Error::Damaged(damage) = lost_with_a_block(lost) {
                    holes.push(Hole::of(*damage, None));
                }
            }
            for (number, run) in partition.runs.iter().enumerate() {
                let mut cursor = partition.cursor(
                    number,
                    keys.clone(),
                    Direction::Forward,
                    ReadAhead::Growing(0),
                );
                loop {
                    let checked = match cursor.advance(reader) {
                        Ok(true) => visit(cursor.key()).map(|()| chunks.check(&cursor, reader))?,
                        Ok(false) => break,
                        Err(error) => Err(error),
                    };
                    match checked {
                        Ok(()) => {}
                        Err(Error::Damaged(it)) if self.context.is_given_up(&it) => {}
                        Err(Error::Damaged(it)) => holes.push(Hole::of(*it, run.filter.clone())),
                        Err(error) => return Err(error),
                    }
                }
            }
        }
        Ok(holes)
    }

    /// False only if `hole` held none of `keys`, which are all of one group.
    pub fn may_have_held(&self, hole: &Hole, keys: Range<&[u8]>) -> Result<bool> {
        if intersection(borrowed(&hole.keys), keys.clone()).is_none() {
            return Ok(false);
        }
        let Some((filter, group)) = hole.filter.as_ref().zip(self.context.group_of(keys.start))
        else {
            return Ok(true);
        };
        filter.may_hold(Probe::group(group), &mut Reader::new(&self.context.storage, None))
    }
}

impl Store {
    /// Takes these holes for empty, and purges, which rewrites their segments without them. Until then reads
    /// of a bad block still fail, and a restart forgets that it was given up.
    pub fn give_up(&self, holes: Vec<Hole>) {
        let (blocks, lost): (Vec<_>, Vec<_>) = holes.iter().partition(|it| it.blob.is_some());
        self.0.rearrange(|version, partitions| {
            for hole in lost {
                for at in version.overlapping(borrowed(&hole.keys)) {
                    let mut partition = Partition::clone(&partitions[at]);
                    partition.lost.remove(hole.keys.clone());
                    partitions[at] = partition.seal();
                }
            }
        });
        self.0.context.give_up(blocks.iter().filter_map(|it| Some((it.blob?, it.keys.clone()))));
        self.purge(Duration::ZERO);
    }
}
