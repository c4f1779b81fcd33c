//! What the cache knows of each slot: whether it is being read, and from when its rows are valid.
//!
//! Raising that number forgets any number of rows at once, and they are evicted in time. Slots share
//! a cell when there are many, which only makes the cache forget or update more than it had to.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU8, AtomicU32, AtomicU64};

use flotilla_types::ShardTime;
use flotilla_types::prefetch::prefetch;

use super::Number;
use crate::keys::{self, Slot};

/// A slot counts as being read until this many checkpoints have changed it since the last read.
const PATIENCE: u8 = 32;
/// There is a cell for each this many bytes of rows, up to `MOST_CELLS`.
const BYTES_PER_CELL: usize = 4 << 10;
const MOST_CELLS: usize = 1 << 16;
const WELL_FORMED: &str = "the keys of rows are a partition's";

#[derive(Debug)]
pub(super) struct Slots {
    slots: Box<[SlotState]>,
    /// By a partition's slot and token: the last checkpoint that dropped all its logs.
    logs_dropped: Box<[AtomicU32]>,
}

#[derive(Debug, Default)]
pub(super) struct SlotState {
    valid_from: AtomicU32,
    /// In any rows, for a read or a guard. Without it, a checkpoint forgets the slot's rows rather
    /// than update them. So followers cost nothing, and a former leader soon stops costing.
    pub in_use: Interest,
    /// With these, a checkpoint makes rows for partitions and logs that are new.
    pub in_items: Interest,
    pub in_tails: Interest,
    /// How many records were last asked for.
    tail_capacity: AtomicU8,
    /// The shard's, at its last checkpoint or lookup. Only a hint.
    time: AtomicU64,
}

/// How many more checkpoints it lasts. It is only a hint, so races do no harm.
#[derive(Debug, Default)]
pub(super) struct Interest(AtomicU8);

impl Slots {
    pub fn new(cache_bytes: usize) -> Slots {
        let count = (cache_bytes / BYTES_PER_CELL).next_power_of_two().clamp(4, MOST_CELLS);
        Slots {
            slots: (0..count).map(|_| SlotState::default()).collect(),
            logs_dropped: (0..count).map(|_| AtomicU32::default()).collect(),
        }
    }

    #[inline]
    pub fn get(&self, slot: Slot) -> &SlotState {
        &self.slots[slot.0 as usize & (self.slots.len() - 1)]
    }

    #[inline]
    pub fn of(&self, key: &[u8]) -> &SlotState {
        self.get(keys::slot_of(key).expect(WELL_FORMED))
    }

    #[inline]
    pub fn prefetch(&self, key: &[u8]) {
        prefetch(self.of(key));
    }

    #[inline]
    pub fn prefetch_drops(&self, key: &[u8]) {
        prefetch(self.logs_dropped(key));
    }

    #[inline]
    pub fn tails_valid_from(&self, key: &[u8]) -> Number {
        self.of(key).valid_from().max(self.logs_dropped(key).load(SeqCst))
    }

    /// Those of `key`'s partition.
    pub fn forget_tails(&self, key: &[u8], checkpoint: Number) {
        self.logs_dropped(key).store(checkpoint, SeqCst);
    }

    #[inline]
    fn logs_dropped(&self, key: &[u8]) -> &AtomicU32 {
        let (slot, token) = (keys::slot_of(key), keys::token_of(key));
        let mixed = slot.expect(WELL_FORMED).0 ^ token.expect(WELL_FORMED).0;
        &self.logs_dropped[mixed as usize & (self.logs_dropped.len() - 1)]
    }
}

impl SlotState {
    #[inline]
    pub fn valid_from(&self) -> Number {
        self.valid_from.load(SeqCst)
    }

    pub fn time(&self) -> ShardTime {
        ShardTime(self.time.load(Relaxed))
    }

    pub fn note_time(&self, time: ShardTime) {
        self.time.store(time.0, Relaxed);
    }

    pub fn forget(&self, checkpoint: Number) {
        self.valid_from.store(checkpoint, SeqCst);
    }

    #[inline]
    pub fn note_tail_read(&self, capacity: u8) {
        self.in_use.renew();
        self.in_tails.renew();
        if self.tail_capacity() != capacity {
            self.tail_capacity.store(capacity, Relaxed);
        }
    }

    #[inline]
    pub fn tail_capacity(&self) -> u8 {
        self.tail_capacity.load(Relaxed)
    }
}

impl Interest {
    #[inline]
    pub fn renew(&self) {
        if self.0.load(Relaxed) != PATIENCE {
            self.0.store(PATIENCE, Relaxed);
        }
    }

    /// Counts a checkpoint, and returns whether there was any interest left.
    pub fn spend(&self) -> bool {
        self.0.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok()
    }
}
