//! Buffered changes laid over a checkpoint, read as one view.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use flotilla_engine::{Access, Landmark};

use super::page::{Entry, Page};
use super::stack::{self, Merge, Stack};
use crate::batch::through;
use crate::header::Header;
use crate::keys::{self, Key, Space};
use crate::{Blocks, Direction, EngineError, View, Visitor};

#[derive(Debug)]
pub(crate) struct Overlay {
    /// Oldest first. The base may hold some of the oldest already.
    pub(super) pages: Vec<Arc<Page>>,
    pub(super) copied_bytes: usize,
    /// No page has a record at this position or before.
    pub stored_position: u64,
    base: Arc<dyn View>,
    frozen: Option<FrozenPages>,
}

/// The pages of a checkpoint that is under way.
#[derive(Debug)]
struct FrozenPages {
    count: usize,
    header: Key,
    freeze: u32,
    are_in_base: OnceLock<bool>,
}

impl Overlay {
    pub fn new(base: Arc<dyn View>) -> Overlay {
        Overlay { pages: Vec::new(), copied_bytes: 0, stored_position: 0, base, frozen: None }
    }

    /// Says that the pages so far are those of `freeze`, which is saved under `header`.
    pub fn end_frozen(&mut self, header: Key, freeze: u32) {
        let (count, are_in_base) = (self.pages.len(), OnceLock::new());
        self.frozen = Some(FrozenPages { count, header, freeze, are_in_base });
    }

    /// An item may be laid over itself. A record may not, since the base has packed it with others
    /// under another key.
    fn pages_for(&self, range: &Range<Key>, base: &dyn View) -> Result<&[Arc<Page>], EngineError> {
        let Some(frozen) = &self.frozen else { return Ok(&self.pages) };
        let (old, new) = self.pages.split_at(frozen.count);
        let is_of_records = Space::of(&range.start) == Some(Space::Records);
        if !is_of_records
            || stack::newest_first(old)
                .all(|it| it.within(&range.start, &range.end).first().is_none())
        {
            return Ok(&self.pages);
        }
        if frozen.are_in_base.get().is_none() {
            let stored = base.get(&frozen.header)?;
            let saved = stored.map(|stored| Header::decode_stored(&stored)).transpose()?;
            _ = frozen.are_in_base.set(saved.is_some_and(|(_, freeze)| freeze == frozen.freeze));
        }
        Ok(if frozen.are_in_base.get() == Some(&true) { new } else { &self.pages })
    }

    /// Every entry of its pages, deletes included, oldest first.
    pub fn entries(&self) -> impl Iterator<Item = Entry<'_>> {
        self.pages.iter().flat_map(|page| page.entries()).map(|(_, entry)| entry)
    }

    pub fn into_view(self) -> Arc<dyn View> {
        if self.pages.is_empty() { self.base } else { Arc::new(self) }
    }

    fn get_over(&self, base: &dyn View, key: &[u8]) -> Result<Option<Bytes>, EngineError> {
        let end = keys::successor(key);
        let find = |stack: Stack<'_>| {
            Some(stack.within(key, &end).first()?.value.map(Bytes::copy_from_slice))
        };
        stack::newest_first(&self.pages).find_map(find).map_or_else(|| base.get(key), Ok)
    }

    /// Searching the pages takes long, so a log is read from the base for as far as that goes.
    fn scan_over(
        &self,
        base: &dyn View,
        range: &Range<Key>,
        direction: Direction,
        removed: Option<&AtomicUsize>,
        visit: &mut Visitor,
    ) -> Result<(), EngineError> {
        let is_oldest_first =
            direction == Direction::Backward && Space::of(&range.start) == Some(Space::Records);
        let log = is_oldest_first.then(|| keys::group_of_range(range)).flatten();
        let border = log.map(|log| keys::record(log, self.stored_position));
        let Some(border) = border.filter(|border| range.contains(border)) else {
            return self.merge_over(base, range, direction, removed, visit);
        };
        let mut going = true;
        base.scan(&(border.clone()..range.end.clone()), direction, &mut |key, value| {
            visit(key, value).inspect(|&wants_more| going = wants_more)
        })?;
        if going {
            self.merge_over(base, &(range.start.clone()..border), direction, removed, visit)?;
        }
        Ok(())
    }

    fn merge_over(
        &self,
        base: &dyn View,
        range: &Range<Key>,
        direction: Direction,
        removed: Option<&AtomicUsize>,
        visit: &mut Visitor,
    ) -> Result<(), EngineError> {
        let mut changes = Merge::new(self.pages_for(range, base)?, range, direction);
        let apply = |change: Entry, visit: &mut Visitor| match change.value {
            Some(value) => visit(change.key, value),
            None => {
                removed.inspect(|it| _ = it.fetch_add(1, Relaxed));
                Ok(true)
            }
        };
        let mut going = true;
        base.scan(range, direction, &mut |key, value| {
            let mut replaced = false;
            while going && let Some(change) = changes.next_through(Some(key)) {
                replaced = change.key == key;
                going = apply(change, visit)?;
            }
            going = going && (replaced || visit(key, value)?);
            Ok(going)
        })?;
        while going && let Some(change) = changes.next_through(None) {
            going = apply(change, visit)?;
        }
        Ok(())
    }
}

impl View for Overlay {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, EngineError> {
        self.get_over(&*self.base, key)
    }

    fn scan(
        &self,
        range: &Range<Key>,
        direction: Direction,
        visit: &mut Visitor,
    ) -> Result<(), EngineError> {
        self.scan_over(&*self.base, range, direction, None, visit)
    }

    fn get_with(&self, key: &[u8], access: Access) -> Result<Option<Bytes>, EngineError> {
        through(&*self.base, access, |base| self.get_over(base, key))
    }

    fn scan_with(
        &self,
        range: &Range<Key>,
        direction: Direction,
        access: Access,
        visit: &mut Visitor,
    ) -> Result<(), EngineError> {
        let removed = access.removed;
        through(&*self.base, access, |base| self.scan_over(base, range, direction, removed, visit))
    }

    fn approximate_bytes(&self, range: &Range<Key>) -> u64 {
        self.base.approximate_bytes(range)
    }

    fn landmarks(&self, range: &Range<Key>) -> Vec<Landmark> {
        self.base.landmarks(range)
    }

    fn pass(&self, key: &[u8]) {
        self.base.pass(key)
    }

    fn copied_bytes(&self) -> usize {
        self.copied_bytes
    }

    fn blocks(&self) -> Option<Blocks<'_>> {
        self.base.blocks()
    }
}
