//! How a caller wants one read to reach its blocks.

use std::sync::atomic::AtomicUsize;

use bytes::Bytes;
use flotilla_disk::ReadBatch;

use crate::{Trail, Windows};

/// By default it waits for the disk, and keeps nothing.
#[derive(Default)]
pub struct Access<'a> {
    /// With one, a read never waits for the disk, and may fail with [`crate::Error::WouldBlock`].
    pub batch: Option<&'a mut ReadBatch>,
    /// With one, a read that is tried again does not repeat its work.
    pub trail: Option<&'a mut Trail>,
    pub blocks: Option<&'a dyn BlockCache>,
    /// About how much a scan will visit, which it then reads in its first trip to the disk.
    pub expected_bytes: usize,
    /// It takes no index or block from the store's caches, so its success shows that the disk has them.
    pub is_uncached: bool,
    /// For a long scan that names no group, and waits for the disk.
    pub windows: Option<&'a mut Windows>,
    /// A scan may leave out the entries at lower [positions](crate::Numbering), or give older values of them.
    pub least_position: u64,
    /// A scan that names no group is after the groups that there are. In a [catalogued](crate::Family::catalogued)
    /// family it may visit as little as one key of each, with an empty value.
    pub wants_only_groups: bool,
    /// A scan is given the [outline](crate::Sealer::outline) of each sealed value in its place, and reads no chunk.
    pub wants_outlines: bool,
    /// Counts the deletions that a scan passes over, as it does. Its visitor may add the garbage that it is given.
    /// All that it gains meanwhile goes toward the price of a compaction.
    pub removed: Option<&'a AtomicUsize>,
}

/// Holds blocks that have been checked and expanded. The store has none of its own, since only its
/// caller knows which reads are cached elsewhere.
pub trait BlockCache: Sync {
    fn get(&self, id: BlockId) -> Option<Bytes>;

    /// `block` may lie in a much larger buffer.
    fn offer(&self, id: BlockId, block: &Bytes);

    /// The same for a sealed value.
    fn offer_chunk(&self, id: BlockId, value: &Bytes) {
        self.offer(id, value);
    }
}

/// No other contents ever have the same.
#[derive(Clone, Copy, Debug)]
pub struct BlockId {
    pub blob: u64,
    pub offset: u32,
}

impl Access<'_> {
    pub fn reborrow(&mut self) -> Access<'_> {
        Access {
            batch: self.batch.as_deref_mut(),
            trail: self.trail.as_deref_mut(),
            windows: self.windows.as_deref_mut(),
            ..*self
        }
    }
}

impl<'a> From<Option<&'a mut ReadBatch>> for Access<'a> {
    fn from(batch: Option<&'a mut ReadBatch>) -> Access<'a> {
        Access { batch, ..Access::default() }
    }
}
