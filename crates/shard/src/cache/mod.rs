//! The row cache: what reads have found, kept up to date by each checkpoint. It stands in front of
//! any engine, and holds a row for each partition's [items] and for each log's [tail]. Reads that
//! no row can serve keep their [blocks] in the same memory.
//!
//! Invariant: a valid row is as of the last checkpoint that has updated the rows, or of the one
//! that is updating them. So a row is admitted only from the newest view, and not once the next
//! update has begun, which might miss it.
//!
//! A row may therefore be one checkpoint *newer* than the view that asks. That is harmless to a
//! shard, which looks in its buffers first and keeps what a checkpoint wrote there until it has that
//! checkpoint's view. A lookup on another thread has no buffers, and trusts rows only while its view
//! is the newest.

mod blocks;
pub(crate) mod items;
mod slots;
mod table;
pub(crate) mod tail;
mod update;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;
use flotilla_engine::{Access, Landmark};
use flotilla_types::prefetch::Reach;

pub use self::blocks::Blocks;
pub(crate) use self::blocks::Offered;
use self::slots::Slots;
pub use self::table::CacheStats;
use self::table::{Entry, Table};
use crate::keys::{self, Key, Space};
use crate::{Checkpoint, Direction, Engine, EngineError, View, Visitor};

/// Counts the checkpoints since the cache was made. Each row begins with the one as of which it was
/// first known.
type Number = u32;

/// Serves one engine, all of whose commits must go through it. Clones share the rows.
#[derive(Clone, Debug)]
pub struct RowCache(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    table: Table,
    slots: Arc<Slots>,
    /// The last checkpoint that has begun to update the rows.
    updating: AtomicU32,
}

/// The cache, as one view sees it.
#[derive(Clone, Copy, Debug)]
pub struct Rows<'a> {
    cache: &'a Shared,
    number: Number,
}

impl RowCache {
    /// Clients that knew `seed` could choose keys that collide.
    pub fn new(most_bytes: usize, seed: u64) -> RowCache {
        let slots = Arc::new(Slots::new(most_bytes));
        let table = Table::new(most_bytes, seed, slots.clone());
        RowCache(Arc::new(Shared { table, slots, updating: AtomicU32::new(0) }))
    }

    /// Puts the rows in front of the engine's last `view`. No commit may be under way.
    pub fn in_front_of(&self, view: Arc<dyn View>) -> Arc<dyn View> {
        Arc::new(CachedView { cache: self.0.clone(), number: self.0.updating.load(SeqCst), view })
    }

    /// As [`Engine::commit`]. It keeps no view afterwards, which would keep space from being reclaimed.
    pub fn commit(
        &self,
        engine: &dyn Engine,
        checkpoint: Checkpoint,
    ) -> Result<Arc<dyn View>, EngineError> {
        let (before, changes) = (engine.view(), update::Changes::of(&checkpoint));
        let pacer = checkpoint.pacer(engine);
        // The commit comes first, since it takes long and rows can be admitted meanwhile.
        let view = engine.commit(checkpoint)?;
        let number = self.0.updating.fetch_add(1, SeqCst).strict_add(1);
        changes.apply(Rows { cache: &self.0, number }, &*before, pacer, &engine.writers());
        Ok(self.in_front_of(view))
    }

    /// Evicts at once whatever no longer fits, and gives its memory back to the kernel. The capacity
    /// never exceeds what the cache was made with.
    pub fn set_capacity(&self, bytes: usize) {
        self.0.table.set_capacity(bytes);
    }

    pub fn stats(&self) -> CacheStats {
        self.0.table.stats()
    }
}

/// A row that is about to be wanted.
#[derive(Clone, Copy)]
pub(crate) struct RowAhead<'a>(&'a Table, table::Hash);

impl RowAhead<'_> {
    #[inline]
    pub fn prefetch(self, reach: Reach) {
        self.0.prefetch(self.1, reach);
    }
}

impl<'a> Rows<'a> {
    /// Gets ready for the row of a partition or a log.
    #[inline]
    pub(crate) fn prefetch(self, row_key: &[u8], reach: Reach) {
        match reach {
            Reach::Near => _ = self.ahead(row_key),
            Reach::Far => self.cache.table.prefetch(self.cache.table.hash(row_key), reach),
        }
    }

    /// Does the [near](Reach::Near) part of that.
    #[inline]
    pub(crate) fn ahead(self, row_key: &[u8]) -> RowAhead<'a> {
        self.cache.slots.prefetch(row_key);
        let row = RowAhead(&self.cache.table, self.cache.table.hash(row_key));
        row.prefetch(Reach::Near);
        row
    }

    #[inline]
    pub(crate) fn tail_ahead(self, log: &[u8]) -> RowAhead<'a> {
        self.cache.slots.prefetch_drops(log);
        self.ahead(log)
    }

    /// Drops the row that an item's or a log's damaged value may have come from.
    #[cold]
    pub(crate) fn forget(self, key: &[u8]) {
        for row_key in [key, keys::group(key)] {
            let entry = self.cache.table.try_entry(row_key, self.cache.table.hash(row_key));
            entry.into_iter().for_each(|entry| entry.remove());
        }
    }

    fn is_newest(self) -> bool {
        self.cache.updating.load(SeqCst) == self.number
    }

    /// Gives `read` the row of `key` and its number, unless that is below `valid_from`. The row earns
    /// credit. Never waits.
    #[inline]
    fn probe<T>(
        self,
        key: &[u8],
        valid_from: Number,
        read: impl FnOnce(Number, &[u8]) -> T,
    ) -> Option<T> {
        let mut entry = self.cache.table.try_entry(key, self.cache.table.hash(key))?;
        let found = valid(&entry, valid_from).map(|(since, row)| read(since, row))?;
        entry.earn_credit();
        Some(found)
    }

    /// Admits what was read from this view, if that is still the newest. `make` is given any row that
    /// is there, valid or not, and returns the one to put in its place.
    pub(crate) fn offer<R: AsRef<[u8]>>(
        self,
        key: &[u8],
        make: impl FnOnce(Option<(Number, &[u8])>) -> Option<R>,
    ) {
        let entry = self.cache.table.try_entry(key, self.cache.table.hash(key));
        // Checked under the lock, which an update takes after it has said that it has begun.
        if let Some(mut entry) = entry.filter(|_| self.is_newest())
            && let Some(row) = make(valid(&entry, 0))
        {
            if entry.admits(row.as_ref().len()) {
                store(entry, self.number, &[row.as_ref()]);
            } else if let Some(remnant) = self.cache.slots.cut_short(key, row.as_ref(), true) {
                store(entry, self.number, &[&remnant]);
            }
        }
    }
}

#[inline]
fn valid<'a>(entry: &'a Entry, valid_from: Number) -> Option<(Number, &'a [u8])> {
    let (since, row) = entry.value()?.split_first_chunk()?;
    Some((Number::from_ne_bytes(*since), row)).filter(|&(since, _)| since >= valid_from)
}

fn store(entry: Entry, since: Number, row: &[&[u8]]) {
    entry.set(&since.to_ne_bytes(), row);
}

/// Whether the filters show that the partition of `key` has no marks, and so its logs no states.
pub(crate) fn has_no_marks(view: &dyn View, key: &[u8]) -> bool {
    !view.may_contain(keys::group(&Space::Marks.twin(key)))
}

#[derive(Debug)]
struct CachedView {
    cache: Arc<Shared>,
    number: Number,
    view: Arc<dyn View>,
}

#[deny(clippy::missing_trait_methods)]
impl View for CachedView {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, EngineError> {
        self.view.get(key)
    }

    fn scan(
        &self,
        range: &Range<Key>,
        direction: Direction,
        visit: &mut Visitor,
    ) -> Result<(), EngineError> {
        self.view.scan(range, direction, visit)
    }

    fn get_with(&self, key: &[u8], access: Access) -> Result<Option<Bytes>, EngineError> {
        self.view.get_with(key, access)
    }

    fn scan_with(
        &self,
        range: &Range<Key>,
        direction: Direction,
        access: Access,
        visit: &mut Visitor,
    ) -> Result<(), EngineError> {
        self.view.scan_with(range, direction, access, visit)
    }

    fn may_contain_key(&self, key: &[u8]) -> bool {
        self.view.may_contain_key(key)
    }

    fn may_contain(&self, key: &[u8]) -> bool {
        self.view.may_contain(key)
    }

    fn approximate_bytes(&self, range: &Range<Key>) -> u64 {
        self.view.approximate_bytes(range)
    }

    fn runs_with_group(&self, key: &[u8]) -> usize {
        self.view.runs_with_group(key)
    }

    fn landmarks(&self, range: &Range<Key>) -> Vec<Landmark> {
        self.view.landmarks(range)
    }

    fn refreshed(&self) -> Option<Arc<dyn View>> {
        let view = self.view.refreshed()?;
        Some(Arc::new(CachedView { cache: self.cache.clone(), number: self.number, view }))
    }

    fn excerpt(&self, ranges: &[Range<Key>]) -> Option<Arc<dyn View>> {
        self.view.excerpt(ranges)
    }

    fn pass(&self, key: &[u8]) {
        self.view.pass(key)
    }

    fn copied_bytes(&self) -> usize {
        self.view.copied_bytes()
    }

    fn rows(&self) -> Option<Rows<'_>> {
        Some(Rows { cache: &self.cache, number: self.number })
    }

    fn blocks(&self) -> Option<Blocks<'_>> {
        Some(Blocks::new(&self.cache.table))
    }
}
