//! Buffered changes laid over a checkpoint, read as one view.

use std::cmp::Ordering;
use std::collections::binary_heap::{BinaryHeap, PeekMut};
use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use flotilla_engine::Access;

use super::page::{Entry, Page, Ranked};
use crate::batch::through;
use crate::header::Header;
use crate::keys::{self, Key, Space};
use crate::{Blocks, Direction, EngineError, View, Visitor};

/// Opening a scan searches every page. After this many, as a snapshot makes, one index of all is cheaper.
const SCANS_BEFORE_INDEXING: u32 = 64;

/// The page and the offset of each key's last entry, in key order.
type Index = Box<[(u32, u32)]>;

#[derive(Debug)]
pub(crate) struct Overlay {
    /// Oldest first. The base may hold some of the oldest already.
    pub(super) pages: Vec<Arc<Page>>,
    pub(super) copied_bytes: usize,
    /// No page has a record at this position or before.
    pub stored_position: u64,
    base: Arc<dyn View>,
    frozen: Option<FrozenPages>,
    scans: AtomicU32,
    /// Of all the pages, and of those that are not frozen.
    indexes: [OnceLock<Index>; 2],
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
        let (scans, indexes) = Default::default();
        Overlay {
            pages: Vec::new(),
            copied_bytes: 0,
            stored_position: 0,
            base,
            frozen: None,
            scans,
            indexes,
        }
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
        if !is_of_records || old.iter().all(|it| it.sorted(&range.start, &range.end).is_empty()) {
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
        let find = |page: &'_ Arc<Page>| {
            let &offset = page.sorted(key, &end).first()?;
            Some(page.entry(offset).value.map(Bytes::copy_from_slice))
        };
        self.pages.iter().rev().find_map(find).map_or_else(|| base.get(key), Ok)
    }

    fn changes<'a>(
        &'a self,
        pages: &'a [Arc<Page>],
        range: &Range<Key>,
        way: Direction,
    ) -> Changes<'a> {
        let is_worth_it =
            || pages.len() > 1 && self.scans.fetch_add(1, Relaxed) >= SCANS_BEFORE_INDEXING;
        if way == Direction::Backward || !is_worth_it() {
            return Changes::Merged(Merge::new(pages, range, way));
        }
        let index = &self.indexes[usize::from(pages.len() < self.pages.len())];
        let index = index.get_or_init(|| Merge::index(pages));
        let before = |bound: &[u8]| {
            index.partition_point(|&(page, at)| pages[page as usize].entry(at).key < bound)
        };
        let start = before(&range.start);
        Changes::Indexed(pages, &index[start..before(&range.end).max(start)])
    }

    /// Searching every page takes long, so a log is read from the base for as far as that goes.
    fn scan_over(
        &self,
        base: &dyn View,
        range: &Range<Key>,
        direction: Direction,
        visit: &mut Visitor,
    ) -> Result<(), EngineError> {
        let is_oldest_first =
            direction == Direction::Backward && Space::of(&range.start) == Some(Space::Records);
        let log = is_oldest_first.then(|| keys::group_of_range(range)).flatten();
        let border = log.map(|log| keys::record(log, self.stored_position));
        let Some(border) = border.filter(|border| range.contains(border)) else {
            return self.merge_over(base, range, direction, visit);
        };
        let mut going = true;
        base.scan(&(border.clone()..range.end.clone()), direction, &mut |key, value| {
            visit(key, value).inspect(|&wants_more| going = wants_more)
        })?;
        if going {
            self.merge_over(base, &(range.start.clone()..border), direction, visit)?;
        }
        Ok(())
    }

    fn merge_over(
        &self,
        base: &dyn View,
        range: &Range<Key>,
        direction: Direction,
        visit: &mut Visitor,
    ) -> Result<(), EngineError> {
        let mut changes = self.changes(self.pages_for(range, base)?, range, direction);
        let mut going = true;
        base.scan(range, direction, &mut |key, value| {
            let mut replaced = false;
            while going && let Some(change) = changes.next_through(Some(key)) {
                replaced = change.key == key;
                going = change.value.map_or(Ok(true), |value| visit(change.key, value))?;
            }
            going = going && (replaced || visit(key, value)?);
            Ok(going)
        })?;
        while going && let Some(change) = changes.next_through(None) {
            going = change.value.map_or(Ok(true), |value| visit(change.key, value))?;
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
        self.scan_over(&*self.base, range, direction, visit)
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
        through(&*self.base, access, |base| self.scan_over(base, range, direction, visit))
    }

    fn approximate_bytes(&self, range: &Range<Key>) -> u64 {
        self.base.approximate_bytes(range)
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

enum Changes<'a> {
    Merged(Merge<'a>),
    /// Only forward.
    Indexed(&'a [Arc<Page>], &'a [(u32, u32)]),
}

impl<'a> Changes<'a> {
    /// The next entry, unless it lies past `limit`.
    fn next_through(&mut self, limit: Option<&[u8]>) -> Option<Entry<'a>> {
        match self {
            Changes::Merged(merge) => merge.next_through(limit),
            Changes::Indexed(pages, left) => {
                let (&(page, offset), rest) = left.split_first()?;
                let entry = pages[page as usize].entry(offset);
                limit.is_none_or(|limit| entry.key <= limit).then_some(())?;
                *left = rest;
                Some(entry)
            }
        }
    }
}

/// Each key's last entry among several pages, in order.
struct Merge<'a>(BinaryHeap<Cursor<'a>>);

struct Cursor<'a> {
    key: Ranked<'a>,
    entry: Entry<'a>,
    offset: u32,
    rest: &'a [u32],
    page: &'a Page,
    page_number: usize,
    direction: Direction,
}

impl<'a> Merge<'a> {
    fn new(pages: &'a [Arc<Page>], range: &Range<Key>, direction: Direction) -> Merge<'a> {
        let cursors = pages.iter().enumerate().filter_map(|(number, page)| {
            Cursor::new(page, number, page.sorted(&range.start, &range.end), direction)
        });
        Merge(cursors.collect())
    }

    fn index(pages: &'a [Arc<Page>]) -> Index {
        let everything = Key::new()..Key::from_slice(&[u8::MAX]);
        let mut merge = Merge::new(pages, &everything, Direction::Forward);
        let next = || {
            let place = merge.0.peek().map(|it| (it.page_number as u32, it.offset))?;
            merge.next_through(None).map(|_| place)
        };
        std::iter::from_fn(next).collect()
    }

    /// The next entry, unless it lies past `limit`.
    fn next_through(&mut self, limit: Option<&[u8]>) -> Option<Entry<'a>> {
        let first @ &Cursor { key, entry, direction, .. } = self.0.peek()?;
        if limit.is_some_and(|limit| first.sooner_than(Ranked::of(limit)).is_lt()) {
            return None;
        }
        while let Some(mut cursor) = self.0.peek_mut().filter(|cursor| cursor.key == key) {
            match Cursor::new(cursor.page, cursor.page_number, cursor.rest, direction) {
                Some(next) => *cursor = next,
                None => _ = PeekMut::pop(cursor),
            }
        }
        Some(entry)
    }
}

impl<'a> Cursor<'a> {
    fn new(page: &'a Page, number: usize, offsets: &'a [u32], way: Direction) -> Option<Self> {
        let (&offset, rest) = match way {
            Direction::Forward => offsets.split_first()?,
            Direction::Backward => offsets.split_last()?,
        };
        let entry = page.entry(offset);
        Some(Cursor {
            key: Ranked::of(entry.key),
            entry,
            offset,
            rest,
            page,
            page_number: number,
            direction: way,
        })
    }

    /// Greater if the scan comes to its key before `key`.
    #[inline]
    fn sooner_than(&self, key: Ranked) -> Ordering {
        match self.direction {
            Direction::Forward => key.cmp(&self.key),
            Direction::Backward => self.key.cmp(&key),
        }
    }
}

/// The greatest is the one with the next key, and among those the one on the newest page.
impl Ord for Cursor<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        self.sooner_than(other.key).then(self.page_number.cmp(&other.page_number))
    }
}

impl PartialOrd for Cursor<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Cursor<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Cursor<'_> {}
