//! A shard's changes since a checkpoint: pages of entries, and a hash index over them.
//!
//! A write is one copy and one probe. The index finds a key's last entry and a log's last record,
//! which links to the one before. Nothing is kept in key order: a reader that needs order shares
//! the full pages, copies what it wants from the last one, and merges them on its own thread. So no
//! call here takes time in proportion to the buffer's contents.

mod index;
mod overlay;
mod page;
mod stack;

use std::cmp::Reverse;
use std::hash::BuildHasher;
use std::mem;
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use foldhash::fast::RandomState;

use self::index::Index;
pub(crate) use self::overlay::Overlay;
pub(crate) use self::page::Entry;
use self::page::{Page, Place};
use crate::drops::Drops;
use crate::keys::{self, Key, Space};
use crate::{CheckedChunk, Segments};

/// Up to this size a buffer is one page, which moves as it grows. Then it adds pages.
const FIRST_PAGE_BYTES: usize = 8 << 10;
/// Bounds what a scan looks through on the caller's thread.
const LARGEST_PAGE_BYTES: usize = 128 << 10;
/// So that a page's end, which is too short for the next entry, wastes little.
const LEAST_ENTRIES_PER_PAGE: usize = 4;
/// Room for an entry's preamble, its leading numbers and its checksum.
const ENTRY_OVERHEAD: usize = 36;
/// Bounds the work of a watch that resumes.
const MOST_LISTED_DELETES: usize = 1024;

/// Random, so that clients cannot choose colliding keys. No result depends on the index's order.
static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::default);

#[derive(Debug, Default)]
pub(crate) struct Buffer {
    index: Index,
    pub filter: GroupFilter,
    open: Page,
    full: Vec<Arc<Page>>,
    full_bytes: usize,
    /// The marks of dropped keys once more, in order, since a reader knows no mark's prefix.
    pub drops: Drops,
    /// Up to one more than are ever listed.
    deletes: Vec<Place>,
    /// Records came from a snapshot, newest first, so their links run the wrong way.
    pub installed: bool,
    /// Of a snapshot. Nothing can read them until the checkpoint.
    pub segments: Vec<Arc<Segments>>,
    /// Likewise, of a backup. A buffer that has any has no entries.
    chunks: Vec<CheckedChunk>,
    /// Once it is frozen: how many those and the earlier checkpoints' are.
    pub chunks_held: u32,
}

/// A Bloom filter of a buffer's groups, with one bit for each. Most buffers have about ten.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct GroupFilter([u64; 2]);

#[derive(Clone, Copy)]
pub(crate) struct GroupHash(pub u32);

impl GroupFilter {
    #[inline]
    pub fn may_hold(self, GroupHash(hash): GroupHash) -> bool {
        self.0[(hash >> 22 & 1) as usize] >> (hash >> 16 & 63) & 1 == 1
    }

    #[inline]
    fn add(&mut self, GroupHash(hash): GroupHash) {
        self.0[(hash >> 22 & 1) as usize] |= 1 << (hash >> 16 & 63);
    }
}

impl GroupHash {
    #[inline]
    pub fn of(group: &[u8]) -> GroupHash {
        GroupHash(HASHER.hash_one(group) as u32)
    }
}

/// The memory in which entries are sorted.
pub(crate) type Sorting<'a> = Vec<Ranked<'a>>;
/// With its key's rank among the tokens and within its token, and its age.
type Ranked<'a> = ([u64; 2], Entry<'a>, Reverse<usize>);

/// The entries of one group in a shard's buffers, newest first.
pub(crate) struct History<'a, G> {
    group: G,
    hash: GroupHash,
    buffer: Option<&'a Buffer>,
    next: Place,
    older: Option<&'a Buffer>,
}

impl<'a, G> History<'a, G> {
    #[inline(always)]
    pub fn new(
        group: G,
        hash: GroupHash,
        newer: Option<&'a Buffer>,
        older: Option<&'a Buffer>,
    ) -> Self {
        let (buffer, older) = if newer.is_some() { (newer, older) } else { (older, None) };
        let next = buffer.map_or(Place::NOWHERE, |it| it.index.last(hash));
        History { group, hash, buffer, next, older }
    }
}

impl<'a, G: AsRef<[u8]>> Iterator for History<'a, G> {
    type Item = Entry<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Entry<'a>> {
        loop {
            if let Some((_, entry)) = self.buffer?.follow(&mut self.next, self.group.as_ref()) {
                return Some(entry);
            }
            self.buffer = self.older.take();
            self.next = self.buffer?.index.last(self.hash);
        }
    }
}

/// An entry that is being fetched, from which the group's earlier ones can be.
#[derive(Clone, Copy)]
pub(crate) struct Trail<'a>(&'a Buffer, Place);

impl<'a> Trail<'a> {
    #[inline]
    fn to(buffer: &'a Buffer, place: Place) -> Option<Trail<'a>> {
        (place != Place::NOWHERE).then(|| {
            buffer.page(place).prefetch_entry(place.offset);
            Trail(buffer, place)
        })
    }

    #[inline]
    pub fn prefetch_previous(self) -> Option<Trail<'a>> {
        let Trail(buffer, place) = self;
        Trail::to(buffer, buffer.page(place).previous(place.offset))
    }
}

impl Buffer {
    /// Makes room for about `entries` of `bytes` in all, up to the first page.
    pub fn reserve(&mut self, entries: usize, bytes: usize) {
        self.index.reserve(entries);
        self.open.reserve(bytes.min(FIRST_PAGE_BYTES));
    }

    pub fn has_memory(&self) -> bool {
        self.open.len() + self.open.room() > 0
    }

    /// Whether it is one page, of which little would lie unused if it were filled again.
    pub fn is_small(&self) -> bool {
        self.full.is_empty() && self.open.len() <= FIRST_PAGE_BYTES && !self.installed
    }

    /// An empty buffer in the same memory, unless that is far more than the `expected_bytes`.
    pub fn recycle(self, expected_bytes: usize) -> Buffer {
        let Buffer { mut index, open, .. } = self;
        if open.len() + open.room() > expected_bytes * 3 / 2 + 256 {
            return Buffer::default();
        }
        index.clear();
        Buffer { index, open: open.recycle(), ..Buffer::default() }
    }

    /// Gets ready for [`entries`](Buffer::entries). The processor sees the rest of a long page coming.
    #[inline]
    pub fn prefetch_entries(&self) {
        self.open.prefetch_start(2 << 10);
    }

    /// The page that is being filled, for [`crate::bad_memory`].
    pub fn open_bytes(&mut self) -> &mut [u8] {
        self.open.bytes_mut()
    }

    pub fn groups(&self) -> usize {
        self.index.len()
    }

    pub fn bytes(&self) -> usize {
        self.full_bytes + self.open.len() + self.index.bytes()
    }

    #[inline]
    pub fn prefetch_end(&self) {
        self.open.prefetch();
    }

    #[inline]
    pub fn prefetch_index(&self) {
        self.index.prefetch_if_small();
    }

    #[inline]
    pub fn prefetch_index_for(&self, group: GroupHash) {
        self.index.prefetch(group);
    }

    #[inline]
    pub fn prefetch_last(&self, group: GroupHash) -> Option<Trail<'_>> {
        Trail::to(self, self.index.last(group))
    }

    #[inline]
    fn page(&self, place: Place) -> &Page {
        self.full.get(place.page as usize).map_or(&self.open, |page| page)
    }

    /// `write_value` adds a few numbers to `value_bytes`.
    #[inline]
    pub fn put_sized(
        &mut self,
        key: &[u8],
        value_bytes: usize,
        write_value: impl FnOnce(&mut Vec<u8>),
    ) {
        self.push(key, value_bytes, Some(write_value));
    }

    pub fn put(&mut self, key: &[u8], write_value: impl FnOnce(&mut Vec<u8>)) {
        self.put_sized(key, 0, write_value);
    }

    /// Stores a mark beside its partition's items, and its copy.
    pub fn put_mark(&mut self, key: &[u8], write_value: impl Fn(&mut Vec<u8>)) {
        self.put(key, &write_value);
        self.put(&Space::Marks.twin(key), &write_value);
    }

    pub fn add_chunk(&mut self, chunk: CheckedChunk) {
        (self.full_bytes, self.installed) =
            (self.full_bytes + chunk.bytes().len() + chunk.head.len(), true);
        self.chunks.push(chunk);
    }

    #[inline]
    pub fn chunks(&self) -> &[CheckedChunk] {
        &self.chunks
    }

    pub fn delete(&mut self, key: &[u8]) {
        self.push(key, 0, None::<fn(&mut Vec<u8>)>);
        if self.deletes.len() <= MOST_LISTED_DELETES {
            let pushed = self.follow(&mut self.index.last(GroupHash::of(key)), key);
            self.deletes.extend(pushed.map(|(place, _)| place));
        }
    }

    /// Each key that has been deleted, even if it was then put again. `None` if they are too many, or unknown.
    pub fn deleted_keys(&self) -> Option<impl Iterator<Item = &[u8]>> {
        let key_at = |&Place { page, offset }: &Place| {
            self.full.get(page as usize).map_or(&self.open, |page| page).entry(offset).key
        };
        (!self.installed && self.deletes.len() <= MOST_LISTED_DELETES)
            .then(|| self.deletes.iter().map(key_at))
    }

    /// The last entry of `group` in the chain from `next`, which is left at the one before.
    #[inline(always)]
    fn follow(&self, next: &mut Place, group: &[u8]) -> Option<(Place, Entry<'_>)> {
        while *next != Place::NOWHERE {
            let (place, page) = (*next, self.page(*next));
            *next = page.previous(place.offset);
            let entry = page.entry(place.offset);
            if group_of(entry.key) == group {
                return Some((place, entry));
            }
        }
        None
    }

    /// Every entry, oldest first.
    pub fn entries(&self) -> impl Iterator<Item = Entry<'_>> {
        let pages = self.full.iter().map(|page| &**page).chain([&self.open]);
        pages.flat_map(Page::entries).map(|(_, entry)| entry)
    }

    /// Each key's last entry, in order.
    #[inline]
    pub fn sorted<'a>(&'a self, entries: &mut Sorting<'a>) -> impl Iterator<Item = Entry<'a>> {
        let numbered = self.entries().enumerate();
        entries.extend(numbered.map(|(age, it)| ([keys::rank(it.key), 0], it, Reverse(age))));
        entries.sort_unstable_by_key(|&([of_token, _], ..)| of_token);
        for of_token in entries.chunk_by_mut(|a, b| a.0[0] == b.0[0]).filter(|it| it.len() > 1) {
            rank_by_first_difference(of_token);
            // A key's last change comes first, and `dedup` keeps it.
            of_token.sort_unstable_by_key(|&([_, within], entry, age)| (within, entry.key, age));
        }
        entries.dedup_by_key(|&mut (rank, entry, _)| (rank, entry.key));
        entries.drain(..).map(|(_, entry, _)| entry)
    }

    /// Lays at least the entries within `ranges` over what `overlay` already has.
    pub fn share(&self, ranges: &[Range<Key>], overlay: &mut Overlay) {
        self.share_from_page(0, ranges, overlay);
    }

    /// The same, but it may leave out what was written before the last entry of `key`.
    pub fn share_since(&self, key: &[u8], ranges: &[Range<Key>], overlay: &mut Overlay) {
        let last = self.follow(&mut self.index.last(GroupHash::of(key)), key);
        self.share_from_page(last.map_or(0, |(place, _)| place.page as usize), ranges, overlay);
    }

    pub fn full_pages(&self) -> usize {
        self.full.len()
    }

    pub fn share_from_page(&self, first: usize, ranges: &[Range<Key>], overlay: &mut Overlay) {
        overlay.pages.extend(self.full[first..].iter().cloned());
        let extract = self.open.extract(ranges);
        if extract.len() > 0 {
            overlay.copied_bytes += extract.len();
            overlay.pages.push(Arc::new(extract));
        }
    }

    #[inline]
    fn push(&mut self, key: &[u8], value_bytes: usize, write: Option<impl FnOnce(&mut Vec<u8>)>) {
        let bytes = ENTRY_OVERHEAD + key.len() + value_bytes;
        if bytes > self.open.room() {
            self.make_room(bytes);
        }
        let place = Place { page: self.full.len() as u32, offset: self.open.len() as u32 };
        let group = GroupHash::of(group_of(key));
        self.filter.add(group);
        let previous = self.index.replace(group, place);
        self.open.push(key, previous, write);
        if !self.full.is_empty() {
            // So busy a shard's next write probably follows at once.
            self.open.prefetch_far_ahead();
        }
    }

    /// Takes memory in small steps, since no gauge counts what is taken and not yet used.
    #[inline(never)]
    fn make_room(&mut self, bytes: usize) {
        let used = self.open.len();
        if self.full.is_empty() && used + bytes <= FIRST_PAGE_BYTES {
            return self.open.reserve((bytes + used / 4).min(FIRST_PAGE_BYTES - used));
        }
        let page = mem::take(&mut self.open).numbered(self.full.len() + 1);
        self.full.extend((used > 0).then(|| Arc::new(page)));
        self.full_bytes += used;
        let wanted = (self.full_bytes / 4).next_power_of_two().max(FIRST_PAGE_BYTES);
        // A buffer's first large entry may well be its last.
        let for_more = (LEAST_ENTRIES_PER_PAGE * bytes).min(self.full_bytes);
        self.open.reserve(wanted.max(for_more).min(LARGEST_PAGE_BYTES).max(bytes));
    }
}

/// Ranks each key by the eight bytes that follow what all of them share. A busy partition's keys lie
/// all over a large buffer, and would otherwise be fetched again for each comparison.
fn rank_by_first_difference(entries: &mut [Ranked]) {
    let mut shared = entries[0].1.key;
    for (_, Entry { key, .. }, _) in &entries[1..] {
        if !key.starts_with(shared) {
            shared = &shared[..shared.iter().zip(*key).take_while(|(a, b)| a == b).count()];
        }
    }
    for ([_, rank], entry, _) in entries {
        let rest = entry.key[shared.len()..].iter().chain(&[0; 8]).take(8);
        *rank = rest.fold(0, |rank, &byte| rank << 8 | u64::from(byte));
    }
}

/// A log's records are one group, and any other key is a group by itself.
#[inline]
fn group_of(key: &[u8]) -> &[u8] {
    if Space::of(key) == Some(Space::Records) { keys::without_position(key) } else { key }
}

#[cfg(test)]
mod tests {
    use crate::keys::Partition;
    use crate::{Shard, Slot};

    #[test]
    fn a_buffer_takes_little_more_memory_than_its_entries() {
        for value_bytes in [30, 200, 1000, 4096, 50_000, 200_000] {
            let (mut buffer, value) = (super::Buffer::default(), vec![0; value_bytes]);
            for number in 0..200u32 {
                let key = Partition::new(Slot(1), b"room").item(&number.to_be_bytes());
                buffer.put_sized(&key, value_bytes, |out| out.extend(&value));
                let pages = buffer.full.iter().map(|page| &**page).chain([&buffer.open]);
                let unused: usize = pages.map(|page| page.room()).sum();
                assert!(
                    unused <= buffer.bytes() + super::FIRST_PAGE_BYTES,
                    "{number} of {value_bytes} bytes"
                );
            }
        }
    }

    #[test]
    fn a_busy_shard_fills_the_same_two_pages_in_turn() {
        let mut shard = Shard::new(Slot(1));
        let key = |number: u8| Partition::new(Slot(1), b"room").item(&[number]);
        let pages = [0, 1, 2, 3].map(|number| {
            shard.change().active.delete(&key(number));
            shard.checkpointed();
            let held = [0, 1, 2, 3].map(|other| shard.buffered_item(&key(other)).is_some());
            assert_eq!(held, [0, 1, 2, 3].map(|other| other == number));
            shard.freeze().unwrap().buffer.entries().next().unwrap().key.as_ptr()
        });
        assert_eq!(pages[..2], pages[2..]);
    }

    #[test]
    fn only_a_shard_that_is_still_busy_sets_aside_as_much_as_it_last_took() {
        let room_after_a_burst = |has_gone_quiet| {
            let mut shard = Shard::new(Slot(1));
            for number in 0..1000u32 {
                shard
                    .change()
                    .active
                    .delete(&Partition::new(Slot(1), b"room").item(&number.to_be_bytes()));
            }
            shard.freeze();
            if has_gone_quiet {
                shard.checkpointed();
            }
            shard.change().active.index.capacity()
        };
        assert!(room_after_a_burst(false) >= 1000);
        assert!(room_after_a_burst(true) < 16);
    }
}
