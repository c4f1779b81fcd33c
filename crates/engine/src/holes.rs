//! Finds what cannot be read, and gives it up when the store's owner says so.
//!
//! Giving up a hole uncovers whatever older runs hold of its keys. So the owner must first [close it off](Store::close_off),
//! make each group that it [may have held](Snapshot::may_have_held) harmless, and commit that.
//!
//! An error may pass, and a cache may still have what the disk has lost. If one job read a hole that another then
//! passed over, a delete could be lost and its older value kept. So a hole that is closed off fails for every reader.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::RwLock;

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
    damage: Damage,
    /// Of its run. A lost range has none.
    filter: Option<Arc<Filter>>,
}

impl PartialEq for Hole {
    fn eq(&self, other: &Hole) -> bool {
        (&self.keys, self.damage.blob) == (&other.keys, other.damage.blob)
    }
}

impl Hole {
    fn of(damage: Damage, filter: Option<Arc<Filter>>) -> Hole {
        let keys = damage.keys.clone().expect("a cursor names the keys that it cannot read");
        Hole { keys, damage, filter }
    }

    /// Where it is, in words.
    pub fn place(&self) -> &str {
        &self.damage.detail
    }
}

/// The holes that no reader may see into. A restart forgets them.
#[derive(Debug, Default)]
pub(crate) struct ClosedHoles {
    /// Spares readers the lock.
    has_any: AtomicBool,
    /// Each with whether it has been given up.
    all: RwLock<Vec<(Damage, bool)>>,
}

impl ClosedHoles {
    /// In place of any that were closed off and not given up.
    fn close(&self, holes: &[Hole], is_given_up: bool) {
        let mut all = self.all.write();
        all.retain(|it| it.1);
        let in_blobs = holes.iter().filter(|it| it.damage.blob.is_some());
        all.extend(in_blobs.map(|it| (it.damage.clone(), is_given_up)));
        self.has_any.store(!all.is_empty(), SeqCst);
    }

    #[inline]
    pub fn has_any(&self) -> bool {
        self.has_any.load(SeqCst)
    }

    /// The hole that has all these keys of a blob or a volume, and whether it has been given up.
    fn covering(&self, blob: u64, keys: Range<&[u8]>) -> Option<(Damage, bool)> {
        let covers = |all: Range<&[u8]>| all.start <= keys.start && keys.end <= all.end;
        let is_it = |it: &Damage| {
            it.blob == Some(blob) && it.keys.as_ref().map(borrowed).is_some_and(covers)
        };
        self.has_any().then(|| self.all.read().iter().find(|it| is_it(&it.0)).cloned())?
    }

    /// Fails as the read did that found the hole, if these keys are in one.
    pub fn check(&self, blob: u64, keys: Range<&[u8]>) -> Result<()> {
        self.covering(blob, keys).map_or(Ok(()), |(damage, _)| Err(Error::Damaged(damage.into())))
    }

    pub fn is_given_up(&self, blob: u64, keys: Range<&[u8]>) -> bool {
        self.covering(blob, keys).is_some_and(|it| it.1)
    }

    pub fn has_any_in(&self, blob: u64) -> bool {
        self.has_any() && self.all.read().iter().any(|it| it.0.blob == Some(blob))
    }
}

impl Snapshot {
    /// Reads `keys` from the disk, past any damage. It visits every key of every run, whether overwritten or
    /// deleted, and with its value if that can be read. The oldest run comes first. Returns the holes that it meets, and that are not yet given up.
    pub fn inspect(
        &self,
        keys: Range<&[u8]>,
        mut visit: impl FnMut(&[u8], Option<&[u8]>) -> Result<()>,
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
                        Ok(true) => {
                            let value = match run.sealed(cursor.value())? {
                                Some(it) => chunks.value(cursor.key(), it, reader).map(Some),
                                None => Ok(cursor.shared_value()),
                            };
                            visit(cursor.key(), value.as_ref().ok().and_then(|it| it.as_deref()))?;
                            value.map(drop)
                        }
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
    /// Makes every read of these holes fail from now on. It opens any others that have not been given up.
    pub fn close_off(&self, holes: &[Hole]) {
        self.0.context.storage.closed.close(holes, false);
    }

    /// Purges, which rewrites the segments of these holes without them. Until then reads of them still fail,
    /// and a restart forgets that they were given up.
    pub fn give_up(&self, holes: Vec<Hole>) {
        let lost = holes.iter().filter(|it| it.damage.blob.is_none());
        self.0.rearrange(|version, partitions| {
            for hole in lost {
                for at in version.overlapping(borrowed(&hole.keys)) {
                    let mut partition = Partition::clone(&partitions[at]);
                    partition.lost.remove(hole.keys.clone());
                    partitions[at] = partition.seal();
                }
            }
        });
        self.0.context.storage.closed.close(&holes, true);
        self.0.context.count_all_as_mended();
        self.purge(Duration::ZERO);
    }
}
