//! A cache of what reads have found: items, absent items, and the [tails](Tail) of logs.
//!
//! A row takes a hundred bytes where its block takes thousands, and stays warm when a merge
//! rewrites that block. Each commit brings the rows up to date before its view exists.
//!
//! Invariant: a row is right for every view from its `since` on. So a row is admitted only from the
//! newest view, and not once the next commit has begun to update the rows, which might miss it.

use std::hash::BuildHasher;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use bytes::Bytes;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use parking_lot::Mutex;

use crate::buffer::{Entry, widen};
use crate::checkpoint::prefetched;
use crate::keys::{self, Kind, Parts, Space};
use crate::pack::{self, Origin};
use crate::read::tail::Tail;
use crate::values::LogState;
use crate::{Frozen, Slot};

const STRIPE_BYTES: usize = 1 << 20;
const LARGEST_ROW_BYTES: usize = 64 << 10;
/// A row's share of a table that may be half empty, and the allocator's rounding.
const ROW_OVERHEAD: usize = 2 * size_of::<Row>() + 8;
const MOST_CREDIT: u8 = 3;
/// Odd, so that the hand comes to every bucket. Long, so that it empties the table evenly.
const STRIDE: usize = 0x9e37_79b1;

#[derive(Debug)]
pub(super) struct Rows {
    stripes: Box<[Mutex<Stripe>]>,
    stripe_bytes: usize,
    hasher: RandomState,
    /// The last checkpoint that has begun to update the rows.
    checkpoint: AtomicU64,
    /// Whether a slot with these low bits ever had a row. Followers' slots cost a commit nothing.
    slots_read: Box<[AtomicBool]>,
}

#[derive(Debug, Default)]
struct Stripe {
    rows: HashTable<Row>,
    bytes: usize,
    hand: usize,
}

#[derive(Debug)]
struct Row {
    /// The key and then the value.
    bytes: Box<[u8]>,
    since: u64,
    hash: u32,
    key_length: u16,
    /// Earned by each hit, and spent each time that the hand passes.
    credit: u8,
}

impl Rows {
    pub fn new(bytes: usize, checkpoint: u64) -> Rows {
        let stripes = bytes.div_ceil(STRIPE_BYTES).max(1);
        Rows {
            stripes: (0..stripes).map(|_| Mutex::default()).collect(),
            stripe_bytes: bytes / stripes,
            hasher: RandomState::default(),
            checkpoint: checkpoint.into(),
            slots_read: (0..=u16::MAX).map(|_| AtomicBool::default()).collect(),
        }
    }

    pub fn bytes(&self) -> usize {
        self.stripes.iter().map(|stripe| stripe.lock().bytes).sum()
    }

    /// Would rather miss than wait for a lock, whose holder may have lost its core.
    pub fn get(&self, key: &[u8], view: u64) -> Option<Bytes> {
        let (stripe, hash) = self.place(key);
        let mut stripe = stripe.try_lock()?;
        let row = stripe.rows.find_mut(widen(hash), |row| row.is(hash, key))?;
        row.credit = MOST_CREDIT.min(row.credit + 1);
        (row.since <= view).then(|| Bytes::copy_from_slice(row.value()))
    }

    pub fn offer(&self, key: &[u8], value: &[u8], view: u64) {
        let Ok(slot) = keys::slot_of(key) else { return };
        if !self.was_read(slot).load(SeqCst) {
            self.was_read(slot).store(true, SeqCst);
        }
        let (stripe, hash) = self.place(key);
        let mut stripe = stripe.lock();
        if self.checkpoint.load(SeqCst) == view {
            let credit = stripe.remove(hash, key).map_or(0, |old| old.credit);
            stripe.insert(Row { credit, ..Row::new(hash, key, value, view) }, self.stripe_bytes);
        }
    }

    /// Applies a checkpoint's changes to the rows that they concern, and adds none.
    pub fn update(&self, checkpoint: u64, shards: &[Frozen]) {
        self.checkpoint.store(checkpoint, SeqCst);
        let read = shards.iter().filter(|frozen| self.was_read(frozen.slot).load(SeqCst));
        let read: Vec<_> = read.collect();
        let read = prefetched(&read, |frozen, reach| frozen.prefetch_entries(reach));
        for Entry { key, value } in read.flat_map(|frozen| frozen.buffer.entries()) {
            match Parts::of(key).map(|parts| parts.kind) {
                Ok(Kind::Item) => self.change(key, checkpoint, |_| Some(value.unwrap_or_default())),
                Ok(Kind::Pack) => self.change(&keys::log_of(key), checkpoint, |tail| {
                    with_record(Tail::decode(tail), key, value?)
                }),
                Ok(Kind::Erasure) => self.change(&keys::log_of(key), checkpoint, |_| None::<&[u8]>),
                Ok(Kind::Log) if Space::of(key) == Some(Space::Items) => {
                    self.change(key, checkpoint, |tail| {
                        let mut tail = Tail::decode(tail);
                        tail.state = LogState::decode(value?).ok()?;
                        Some(tail.encode(None))
                    });
                }
                // Readers trust no row that may be older than a drop.
                _ => {}
            }
        }
    }

    /// If `new_value` cannot tell, the row goes.
    fn change<V: AsRef<[u8]>>(
        &self,
        key: &[u8],
        checkpoint: u64,
        new_value: impl FnOnce(&[u8]) -> Option<V>,
    ) {
        let (stripe, hash) = self.place(key);
        let mut stripe = stripe.lock();
        if let Some(old) = stripe.remove(hash, key)
            && let Some(value) = new_value(old.value())
        {
            let row = Row { credit: old.credit, ..Row::new(hash, key, value.as_ref(), checkpoint) };
            stripe.insert(row, self.stripe_bytes);
        }
    }

    fn place(&self, key: &[u8]) -> (&Mutex<Stripe>, u32) {
        let hash = self.hasher.hash_one(key);
        (&self.stripes[(hash >> 32) as usize % self.stripes.len()], hash as u32)
    }

    fn was_read(&self, slot: Slot) -> &AtomicBool {
        &self.slots_read[usize::from(slot.0 as u16)]
    }
}

/// Only a snapshot brings records out of order.
fn with_record(tail: Tail, key: &[u8], stored: &[u8]) -> Option<Vec<u8>> {
    let record = pack::newest(key, stored).ok()?;
    (pack::origin(stored) == Origin::Appended).then(|| tail.encode(Some(record)))
}

impl Stripe {
    fn remove(&mut self, hash: u32, key: &[u8]) -> Option<Row> {
        let (row, _) = self.rows.find_entry(widen(hash), |row| row.is(hash, key)).ok()?.remove();
        self.bytes -= row.size();
        Some(row)
    }

    fn insert(&mut self, row: Row, most_bytes: usize) {
        if row.size() > LARGEST_ROW_BYTES.min(most_bytes) {
            return;
        }
        self.bytes += row.size();
        while self.bytes > most_bytes {
            self.hand = self.hand.wrapping_add(STRIDE) & (self.rows.num_buckets() - 1);
            let Ok(mut entry) = self.rows.get_bucket_entry(self.hand) else { continue };
            match entry.get().credit {
                0 => self.bytes -= entry.remove().0.size(),
                _ => entry.get_mut().credit -= 1,
            }
        }
        self.rows.insert_unique(widen(row.hash), row, |row| widen(row.hash));
    }
}

impl Row {
    fn new(hash: u32, key: &[u8], value: &[u8], since: u64) -> Row {
        let key_length = u16::try_from(key.len()).expect("names are limited when decoded");
        Row { bytes: [key, value].concat().into(), since, hash, key_length, credit: 0 }
    }

    fn is(&self, hash: u32, key: &[u8]) -> bool {
        self.hash == hash && self.bytes[..self.key_length.into()] == *key
    }

    fn value(&self) -> &[u8] {
        &self.bytes[self.key_length.into()..]
    }

    fn size(&self) -> usize {
        ROW_OVERHEAD + self.bytes.len() + self.bytes.len() / 16
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Shard;

    const SLOT: Slot = Slot(1);

    fn key(number: u32) -> keys::Key {
        keys::Partition::new(SLOT, b"room").item(&number.to_be_bytes())
    }

    fn putting(key: &[u8], value: &[u8]) -> [Frozen; 1] {
        let mut shard = Shard::new(SLOT);
        shard.change().active.put(key, |out| out.extend(value));
        [shard.freeze().unwrap()]
    }

    #[test]
    fn an_older_view_never_sees_a_newer_row() {
        let rows = Rows::new(1 << 20, 1);
        rows.offer(&key(0), b"old", 1);
        rows.update(2, &putting(&key(0), b"new"));
        assert_eq!(rows.get(&key(0), 1), None);
        assert_eq!(rows.get(&key(0), 2).unwrap(), "new");
    }

    #[test]
    fn a_slow_reader_cannot_leave_a_row_that_a_commit_has_passed() {
        let rows = Rows::new(1 << 20, 1);
        rows.update(2, &putting(&key(0), b"new"));
        rows.offer(&key(0), b"old", 1);
        assert_eq!(rows.get(&key(0), 2), None);
    }

    #[test]
    fn a_flood_of_cold_rows_stays_within_bounds_and_spares_a_hot_one() {
        let rows = Rows::new(64 << 10, 1);
        rows.offer(&key(0), b"hot", 1);
        for number in 1..10_000 {
            assert!(rows.get(&key(0), 1).is_some());
            rows.offer(&key(number), &[0; 100], 1);
        }
        assert!(rows.bytes() <= 64 << 10);
    }
}
