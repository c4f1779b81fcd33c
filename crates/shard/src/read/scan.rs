//! Reads a page of a partition's items.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use flotilla_types::{Item, RawAnswer, ScanPage, ShardTime};
use smallvec::SmallVec;

use super::{Plan, Read, Room, Since, Vacancies};
use crate::keys::{self, Key, Partition};
use crate::values::StoredItem;
use crate::{Access, Direction, EngineError, Shard, View, stored};

/// A trip to the disk costs as much as reading tens of KiB more, so a scan guesses high.
const GUESSED_ITEM_BYTES: usize = 2 << 10;
const MOST_GUESSED_BYTES: usize = 48 << 10;
const MOST_RESERVED_BYTES: usize = 128 << 10;
/// A range with so many removed items or marks, and no live item, is remembered as vacant.
const MANY_REMOVED: usize = 64;

#[derive(Clone, Debug)]
pub(super) struct ItemScan {
    range: Range<Key>,
    /// Where an item's name begins in its key.
    name_at: usize,
    direction: Direction,
    room: Room,
    /// An idle shard has none.
    vacancies: Option<Arc<Vacancies>>,
    began: Since,
    vacant: Option<Vacant>,
}

/// The parts of a range that were vacant, in order, and a view of the changes since.
type Vacant = (Vec<Range<Key>>, Arc<dyn View>);
/// A part of a range, with the changes since, if it was vacant.
type Part<'a> = (Range<Key>, Option<&'a dyn View>);

impl Shard {
    pub(super) fn scan_items(
        &self,
        partition: Partition,
        range: Range<Key>,
        direction: Direction,
        room: Room,
        view: &Arc<dyn View>,
    ) -> Read<RawAnswer> {
        let vacancies =
            self.memory.as_ref().map(|it| it.vacancies.get_or_init(Arc::default).clone());
        let vacant = vacancies
            .as_ref()
            .and_then(|it| it.within(&range, |since| self.has_buffered_all(since)));
        let vacant = vacant.map(|(parts, since)| {
            (parts, self.changes_since(since, &[stored::drop_marks(partition), range.clone()]))
        });
        let view = self.overlay_of_items(partition, &range, view);
        let (name_at, began) = (partition.item(&[]).len(), self.present_page());
        let scan = ItemScan { range, name_at, direction, room, vacancies, began, vacant };
        self.defer(view, Plan::Scan(scan.into()))
    }
}

impl ItemScan {
    pub fn expected_bytes(&self) -> usize {
        (self.room.items * GUESSED_ITEM_BYTES).min(MOST_GUESSED_BYTES)
    }

    pub fn copied_bytes(&self) -> usize {
        self.vacant.as_ref().map_or(0, |it| it.1.copied_bytes())
    }

    /// The page's names and values share one allocation, which another thread will free.
    pub fn run(
        self,
        view: &dyn View,
        now: ShardTime,
        last_drop: u64,
    ) -> Result<ScanPage, EngineError> {
        let (name_at, direction, mut room) = (self.name_at, self.direction, self.room.clone());
        let (mut bytes, mut found, mut next) = (Vec::new(), Vec::new(), None);
        self.for_each_live(view, now, last_drop, |key, item| {
            let (name, len) = (&key[name_at..], key.len() - name_at + item.value.len());
            if room.is_spent() {
                next = Some(Bytes::copy_from_slice(name));
                return false;
            } else if found.is_empty() {
                bytes.reserve(((len + len / 16) * room.items).min(MOST_RESERVED_BYTES));
            }
            room.spend(len);
            found.push((bytes.len(), name.len(), item.value.len(), item.version, item.expiry));
            bytes.extend_from_slice(name);
            bytes.extend_from_slice(item.value);
            true
        })?;
        // The `end` of a range is not part of it.
        if direction == Direction::Backward && next.is_some() {
            next = found.last().map(|&(at, len, ..)| Bytes::copy_from_slice(&bytes[at..at + len]));
        }
        // Only what a page holds is counted against the node's memory.
        let is_mostly_unused = bytes.len() < bytes.capacity() / 2;
        let bytes = if is_mostly_unused { Bytes::copy_from_slice(&bytes) } else { bytes.into() };
        let items = found.into_iter().map(|(start, name_len, value_len, version, expiry)| {
            let middle = start + name_len;
            let (key, value) =
                (bytes.slice(start..middle), bytes.slice(middle..middle + value_len));
            Item { key, value, version, expiry }
        });
        Ok(ScanPage { items: items.collect(), next })
    }

    /// Visits them until `visit` returns false, and remembers the vacancies between them.
    fn for_each_live(
        &self,
        whole: &dyn View,
        now: ShardTime,
        last_drop: u64,
        mut visit: impl FnMut(&[u8], StoredItem) -> bool,
    ) -> Result<(), EngineError> {
        // What has been passed over in all, and up to the last live item.
        let mut removed_before = 0;
        let (removed, mut last, mut going) = (AtomicUsize::new(0), Key::new(), true);
        for (range, changes) in self.parts() {
            // A vacancy that is crossed is renewed, at both of its ends.
            let known = changes.map_or(0, |_| MANY_REMOVED);
            let view = changes.unwrap_or(whole);
            removed.fetch_add(known, Relaxed);
            stored::with_drops(view, range, self.direction, last_drop, |part, drops| {
                let access = Access { removed: Some(&removed), ..Access::default() };
                view.scan_with(part, self.direction, access, &mut |key, stored| {
                    let item = StoredItem::checked(key, stored)?;
                    if item.expiry <= now || drops.hide(key, item.version) {
                        removed.fetch_add(1, Relaxed);
                        return Ok(true);
                    }
                    if removed.load(Relaxed) >= removed_before + MANY_REMOVED {
                        self.remember_vacancy(&last, Some(key));
                    }
                    removed_before = removed.load(Relaxed);
                    last.clear();
                    last.extend_from_slice(key);
                    going = visit(key, item);
                    Ok(going)
                })?;
                removed.fetch_add(drops.len(), Relaxed);
                Ok(going)
            })?;
            if !going {
                return Ok(());
            }
            removed.fetch_add(known, Relaxed);
        }
        if removed.into_inner() >= removed_before + MANY_REMOVED {
            self.remember_vacancy(&last, None);
        }
        Ok(())
    }

    /// Its range, in the order of reading. The parts that were vacant come with their changes since.
    fn parts(&self) -> SmallVec<[Part<'_>; 1]> {
        let (mut parts, mut start) = (SmallVec::new(), &self.range.start);
        if let Some((vacant, changes)) = &self.vacant {
            for part in vacant {
                parts.extend([
                    (start.clone()..part.start.clone(), None),
                    (part.clone(), Some(&**changes)),
                ]);
                start = &part.end;
            }
        }
        parts.push((start.clone()..self.range.end.clone(), None));
        parts.retain(|it: &mut Part| !it.0.is_empty());
        if self.direction == Direction::Backward {
            parts.reverse();
        }
        parts
    }

    /// No item is live after `last`, which is empty at first, until `next` or the end of the range.
    fn remember_vacancy(&self, last: &[u8], next: Option<&[u8]>) {
        let last = Some(last).filter(|it| !it.is_empty());
        let (below, above) =
            if self.direction == Direction::Forward { (last, next) } else { (next, last) };
        let start = below.map_or_else(|| self.range.start.clone(), keys::successor);
        let end = above.map_or_else(|| self.range.end.clone(), Key::from_slice);
        self.vacancies.iter().for_each(|it| it.remember(start.clone()..end.clone(), self.began));
    }
}
