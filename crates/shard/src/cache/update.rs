//! Brings the rows up to date with a checkpoint.
//!
//! A partition or a log that the filters show to be new gets its row now, from the checkpoint alone.
//! So a room that is read needs no disk at all until it has once been evicted.
//!
//! A writer holds some stripe's lock for much of its time, so it often loses its core with one. The others
//! put off that stripe's changes, in their order, and go on. If they waited, all would run only when all had cores.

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
/// With this many put off, a writer waits.
const MOST_DEFERRED: usize = 2048;
const WELL_FORMED: &str = "buffered entries are well formed";

/// What a checkpoint changes, kept while the engine consumes it.
pub(super) struct Changes(Vec<ShardChanges>);

type ShardChanges = (Slot, Arc<Buffer>, Expiry);

/// What becomes of one row.
#[derive(Clone)]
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
        let mut shares = writers.divide(&self.0, 0, |(_, buffer, _)| buffer.bytes(), |_, _| false);
        writers.for_each(&mut shares, |share| Update::run(share, rows, before, pacer.clone()));
    }
}

impl<'a> Update<'a> {
    fn new(rows: Rows<'a>, before: &'a dyn View, pacer: Pacer<'a>) -> Update<'a> {
        let (sorting, entries, changes, items_row, tail_row) = Default::default();
        Update { rows, before, pacer, sorting, entries, changes, items_row, tail_row }
    }

    fn run(buffers: &[ShardChanges], rows: Rows, before: &dyn View, pacer: Pacer) {
        let mut update = Update::new(rows, before, pacer);
        let fetch = |(_, buffer, _): &ShardChanges, reach| match reach {
            Reach::Near => prefetch(&**buffer),
            Reach::Far => buffer.prefetch_entries(),
        };
        let mut deferred = 0;
        for (slot, buffer, expiry) in prefetched(buffers, fetch) {
            update.gather(*slot, buffer, expiry);
            if update.changes.len() >= deferred + GATHERED_CHANGES {
                // Dropping logs affects rows in any stripe.
                let drops_logs =
                    update.changes.iter().any(|it| matches!(it.kind, Kind::LogsDropped));
                update.flush(deferred < MOST_DEFERRED && !drops_logs);
                deferred = update.changes.len();
            }
        }
        update.flush(false);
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

    /// Leaves only the changes that it puts off.
    fn flush(&mut self, may_defer: bool) {
        let Update { rows, before, .. } = *self;
        let fetch = |change: &Change, reach| rows.prefetch(&change.row_key, reach);
        let (mut locked_stripes, mut later_changes, mut later_entries) = (vec![], vec![], vec![]);
        for change in prefetched(&self.changes, fetch) {
            let Change { row_key, kind, entries, may_add, expiry } = change;
            let (entries, table) = (&self.entries[entries.clone()], &rows.cache.table);
            let hash = table.hash(row_key);
            let stripe = table.stripe_number(hash);
            let is_behind_another = locked_stripes.contains(&stripe);
            if is_behind_another || may_defer && table.is_locked(hash) {
                locked_stripes.extend((!is_behind_another).then_some(stripe));
                let first = later_entries.len();
                later_entries.extend_from_slice(entries);
                later_changes
                    .push(Change { entries: first..later_entries.len(), ..change.clone() });
                continue;
            }
            entries.iter().for_each(|entry| self.pacer.count(entry.value));
            self.pacer.count_row();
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
        self.entries.append(&mut later_entries);
        self.changes.append(&mut later_changes);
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

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    use std::sync::mpsc;

    use super::*;
    use crate::cache::store;
    use crate::keys::Partition;
    use crate::engine::Entries;
    use crate::{Engine, EngineError, MemEngine, RowCache, Segments};

    /// Adds up the work that it is told of.
    #[derive(Debug, Default)]
    struct Timekeeper(AtomicUsize);

    impl Engine for Timekeeper {
        fn view(&self) -> Arc<dyn View> {
            MemEngine::new().view()
        }
        fn commit(&self, _: Checkpoint) -> Result<Arc<dyn View>, EngineError> {
            unreachable!()
        }
        fn write_segments(&self, _: &mut Entries) -> Result<Segments, EngineError> {
            unreachable!()
        }
        fn give_way(&self, bytes: usize) {
            self.0.fetch_add(bytes, Relaxed);
        }
    }

    #[test]
    fn a_checkpoint_is_allowed_far_longer_for_many_rows_than_for_the_same_keys_in_one() {
        let work = |rooms: u32| {
            let (cache, engine) = (RowCache::new(1 << 20, 1), Timekeeper::default());
            let mut buffer = Buffer::default();
            for number in 0..10_000u32 {
                let room = (number % rooms).to_be_bytes();
                let key = Partition::new(Slot(1), &room).item(&number.to_be_bytes());
                buffer.put(&key, |out| out.extend([0; 32]));
            }
            let pacer = Checkpoint { is_unhurried: true, ..Checkpoint::default() }.pacer(&engine);
            let changes = [(Slot(1), Arc::new(buffer), Expiry::default())];
            Update::run(&changes, Rows { cache: &cache.0, number: 1 }, &*engine.view(), pacer);
            engine.0.into_inner()
        };
        assert!(work(10_000) > 4 * work(1));
    }

    #[test]
    fn a_locked_stripe_holds_up_only_its_own_rows_whose_changes_keep_their_order() {
        let (cache, engine) = (RowCache::new(64 << 20, 1), MemEngine::new());
        let (rows, table) = (Rows { cache: &cache.0, number: 1 }, &cache.0.table);
        let keys = Vec::from_iter((0..32).map(|room| Partition::new(Slot(1), &[room]).item(b"k")));
        let entry = |room: usize| {
            let row_key = items::split(&keys[room]).0;
            table.entry(row_key, table.hash(row_key))
        };
        let stripe = |room: usize| table.stripe_number(table.hash(items::split(&keys[room]).0));
        let holds = |room, value: &[u8]| entry(room).value().unwrap().ends_with(value);
        (0..32).for_each(|room| store(entry(room), 0, &[&[items::WHOLE]]));
        let buffers = [b"old", b"new"].map(|value| {
            let mut buffer = Buffer::default();
            keys.iter().for_each(|key| buffer.put(key, |out| out.extend(value)));
            buffer
        });
        let before = engine.view();
        let expiry = Expiry::default();
        let mut update = Update::new(rows, &*before, Checkpoint::default().pacer(&engine));

        let locked = entry(0);
        update.gather(Slot(1), &buffers[0], &expiry);
        update.flush(true);
        let (waiting, others): (Vec<_>, Vec<_>) = (0..32).partition(|&it| stripe(it) == stripe(0));
        assert!(!others.is_empty() && others.into_iter().all(|room| holds(room, b"old")));
        assert_eq!(update.changes.len(), waiting.len());

        drop(locked);
        update.gather(Slot(1), &buffers[1], &expiry);
        update.flush(true);
        assert!((0..32).all(|room| holds(room, b"new")));

        // The lock now comes and goes between a row's two changes.
        std::thread::scope(|scope| {
            let (_running, ended) = mpsc::channel::<()>();
            scope.spawn(move || {
                while ended.try_recv() == Err(mpsc::TryRecvError::Empty) {
                    drop(entry(0));
                }
            });
            for _ in 0..5000 {
                buffers.iter().for_each(|buffer| update.gather(Slot(1), buffer, &expiry));
                update.flush(true);
                update.flush(false);
                assert!(waiting.iter().all(|&room| holds(room, b"new")));
            }
        });
    }
}
