//! Brings the rows up to date with a checkpoint.
//!
//! A partition or a log that the filters show to be new gets its row now, from the checkpoint alone.
//! So a room that is read needs no disk at all until it has once been evicted.

use std::ops::Range;
use std::sync::Arc;

use flotilla_types::prefetch::{Reach, prefetch};

use super::{Rows, items, tail};
use crate::buffer::{Buffer, Entry, Sorting};
use crate::checkpoint::{Pacer, prefetched};
use crate::keys::{self, Key, Kind, Parts, Space};
use crate::max_ages::Expiry;
use crate::values::LogState;
use crate::{Checkpoint, Slot, View, Writers};

/// So many changes are gathered from small shards, so that their rows can be fetched ahead.
const GATHERED_CHANGES: usize = 256;
const WELL_FORMED: &str = "buffered entries are well formed";

/// What a checkpoint changes, kept while the engine consumes it.
pub(super) struct Changes(Vec<ShardChanges>);

type ShardChanges = (Slot, Arc<Buffer>, Expiry);

/// What becomes of one row.
struct Change<'a> {
    row_key: Key,
    kind: Kind,
    entries: Range<usize>,
    /// Whether to make the row, if its partition or log turns out to be new.
    may_add: bool,
    expiry: &'a Expiry,
}

struct Update<'a> {
    rows: Rows<'a>,
    before: &'a dyn View,
    pacer: Pacer<'a>,
    sorting: Sorting<'a>,
    entries: Vec<Entry<'a>>,
    changes: Vec<Change<'a>>,
    items_row: Vec<u8>,
    tail_row: tail::Scratch,
}

impl Changes {
    pub fn of(checkpoint: &Checkpoint) -> Changes {
        let shards = checkpoint.shards.iter();
        Changes(shards.map(|it| (it.slot, it.buffer.clone(), it.expiry.clone())).collect())
    }

    /// `before` is the view of the checkpoint before. The rows of slots that were dropped are left to
    /// be evicted, since nothing asks for them again.
    pub fn apply(mut self, rows: Rows, before: &dyn View, pacer: Pacer, writers: &Writers) {
        self.0.retain(|(slot, buffer, _)| {
            let state = rows.cache.slots.get(*slot);
            // What a snapshot or a restore brings is not in the order of writing.
            let is_kept = state.in_use.spend() && !buffer.installed;
            if !is_kept {
                state.forget(rows.number);
            }
            is_kept
        });
        let mut shares = writers.divide(&self.0, |(_, buffer, _)| buffer.bytes(), |_, _| false);
        writers.for_each(&mut shares, |share| Update::run(share, rows, before, pacer.clone()));
    }
}

impl<'a> Update<'a> {
    fn run(buffers: &[ShardChanges], rows: Rows, before: &dyn View, pacer: Pacer) {
        let (sorting, entries, changes, items_row, tail_row) = Default::default();
        let mut update =
            Update { rows, before, pacer, sorting, entries, changes, items_row, tail_row };
        let fetch = |(_, buffer, _): &ShardChanges, reach| match reach {
            Reach::Near => prefetch(&**buffer),
            Reach::Far => buffer.prefetch_entries(),
        };
        for (slot, buffer, expiry) in prefetched(buffers, fetch) {
            update.gather(*slot, buffer, expiry);
            if update.changes.len() >= GATHERED_CHANGES {
                update.flush();
            }
        }
        update.flush();
    }

    fn gather(&mut self, slot: Slot, buffer: &'a Buffer, expiry: &'a Expiry) {
        let state = self.rows.cache.slots.get(slot);
        state.note_time(expiry.now);
        let (adds_items, adds_tails) = (state.in_items.spend(), state.in_tails.spend());
        let mut at = self.entries.len();
        self.entries.extend(buffer.sorted(&mut self.sorting));
        let entries = &self.entries[at..];
        let marks = &entries[..entries.partition_point(|it| it.key[0] == Space::Marks as u8)];
        for entries in entries.chunk_by(|a, b| share_a_row(a.key, b.key)) {
            let (key, range) = (entries[0].key, at..at + entries.len());
            at = range.end;
            let kind = Parts::of(key).expect(WELL_FORMED).kind;
            let (row_key, adds) = match (Space::of(key), kind) {
                (_, Kind::Item) => (Key::from_slice(items::split(key).0), adds_items),
                (_, Kind::Pack) => (keys::log_of(key), adds_tails),
                (_, Kind::Erasure) => (keys::log_of(key), false),
                (Some(Space::Marks), _) => continue,
                (_, Kind::KeysDropped) => (Key::from_slice(keys::group(key)), false),
                (_, Kind::Log | Kind::LogsDropped) => (Key::from_slice(key), false),
            };
            let may_add = adds && !has_marks(marks, key);
            self.changes.push(Change { row_key, kind, entries: range, may_add, expiry });
        }
    }

    fn flush(&mut self) {
        let Update { rows, before, .. } = *self;
        let fetch = |change: &Change, reach| rows.prefetch(&change.row_key, reach);
        for Change { row_key, kind, entries, may_add, expiry } in prefetched(&self.changes, fetch) {
            let (entries, table) = (&self.entries[entries.clone()], &rows.cache.table);
            entries.iter().for_each(|entry| self.pacer.count(entry.value));
            match kind {
                Kind::Item => {
                    let is_new = || *may_add && !before.may_contain(entries[0].key);
                    rows.update_items(entries, is_new, &mut self.items_row);
                }
                Kind::Pack => {
                    let is_new = || *may_add && tail::is_unwritten(before, row_key);
                    rows.update_tail(row_key, None, entries, expiry, is_new, &mut self.tail_row);
                }
                Kind::Log => {
                    let state = LogState::decode(entries[0].value.expect(WELL_FORMED));
                    let state = Some(state.expect(WELL_FORMED));
                    rows.update_tail(row_key, state, &[], expiry, || false, &mut self.tail_row);
                }
                Kind::KeysDropped | Kind::Erasure => {
                    table.entry(row_key, table.hash(row_key)).remove()
                }
                Kind::LogsDropped => rows.cache.slots.forget_tails(row_key, rows.number),
            }
        }
        self.entries.clear();
        self.changes.clear();
    }
}

/// Whether both are items of one partition, or records of one log.
fn share_a_row(a: &[u8], b: &[u8]) -> bool {
    match Space::of(a) {
        Some(Space::Records) => keys::without_position(a) == keys::without_position(b),
        Some(Space::Items) => {
            let kind_at = keys::group(a).len();
            a[kind_at] == Kind::Item as u8 && b.starts_with(&a[..=kind_at])
        }
        _ => false,
    }
}

/// Whether any of `marks`, which are in order, is of `key`'s partition.
fn has_marks(marks: &[Entry], key: &[u8]) -> bool {
    !marks.is_empty() && {
        let twin = Space::Marks.twin(key);
        marks.binary_search_by(|mark| keys::group(mark.key).cmp(keys::group(&twin))).is_ok()
    }
}
