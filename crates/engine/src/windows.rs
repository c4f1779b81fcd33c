//! What one long scan has read ahead of each of its runs, kept while it pauses.
//!
//! A shared cache would let scans that run side by side push out what the others have yet to use.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use crate::Key;
use crate::chunks::ChunkReader;
use crate::storage::Storage;

/// For a reader that stops a [scan](crate::Snapshot::scan) and opens another where that one ended.
/// It then reads each block from the disk once. It holds only bytes, and keeps no run from being freed.
#[derive(Debug, Default)]
pub struct Windows {
    kept: Vec<Window>,
    pub(crate) chunks: ChunkReader,
    /// It counts among the scans that share the memory.
    share: Option<Arc<()>>,
}

/// Some adjacent blocks of a segment, as they were read.
#[derive(Clone, Debug, Default)]
pub(crate) struct Window {
    pub blob: u64,
    pub blocks: Range<usize>,
    pub bytes: Bytes,
    /// If it is known: every key in the segment's earlier blocks is below this.
    pub floor: Option<Key>,
}

impl Windows {
    /// What it may hold. All scans together hold about as much as the cache of what is read ahead.
    pub(crate) fn allowance(&mut self, storage: &Storage) -> usize {
        let share = self.share.get_or_insert_with(|| storage.long_scans.clone());
        storage.read_ahead_bytes_among(Arc::strong_count(share) - 1)
    }

    pub(crate) fn take(&mut self, blob: u64, block: usize) -> Option<Window> {
        let at = self.kept.iter().position(|it| it.blob == blob && it.blocks.contains(&block))?;
        Some(self.kept.swap_remove(at))
    }

    /// Whether `block` is known to end before `key`. Its fence may not show that, and a scan that goes on
    /// would read it again for each run that had just left it.
    pub(crate) fn ends_before(&self, blob: u64, block: usize, key: &Key) -> bool {
        let is_later = |it: &&Window| it.blob == blob && block < it.blocks.start;
        self.kept.iter().filter(is_later).any(|it| it.floor.as_ref().is_some_and(|it| it <= key))
    }

    /// In place of any others.
    pub(crate) fn keep(&mut self, windows: impl Iterator<Item = Window>) {
        self.kept = windows.collect();
        if self.kept.is_empty() {
            self.share = None;
        }
    }
}
