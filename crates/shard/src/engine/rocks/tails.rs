//! On trial: a cache of the latest stored records of logs that are costly to scan.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU64, Ordering};

use flotilla_types::codec::{Decoder, Encode};
use foldhash::fast::FixedState;
use parking_lot::Mutex;

use crate::keys::{self, Key};

pub(super) const RECORDS: usize = 10;

#[derive(Debug)]
pub(super) struct Tails {
    slots: Vec<Mutex<Option<Tail>>>,
    /// The newest checkpoint that has begun to update the cache.
    checkpoint: AtomicU64,
}

#[derive(Debug)]
struct Tail {
    hash: u64,
    group: Key,
    valid_from: u64,
    credit: u8,
    /// Pairs of blobs, key and value, newest first.
    records: Vec<u8>,
}

impl Tails {
    pub fn new(slots: usize) -> Tails {
        Tails { slots: (0..slots).map(|_| Mutex::default()).collect(), checkpoint: 0.into() }
    }

    pub fn is_on(&self) -> bool {
        !self.slots.is_empty()
    }

    pub fn get(&self, group: &[u8], view: u64) -> Option<Vec<u8>> {
        let (hash, slot) = self.slot(group);
        let mut slot = slot.lock();
        let tail = slot.as_mut().filter(|t| t.hash == hash && *t.group == *group)?;
        tail.credit = (tail.credit + 1).min(3);
        (tail.valid_from <= view).then(|| tail.records.clone())
    }

    pub fn offer(&self, group: &[u8], view: u64, records: Vec<u8>) {
        let (hash, slot) = self.slot(group);
        match &mut *slot.lock() {
            _ if view != self.checkpoint.load(Ordering::SeqCst) => {}
            Some(tail) if tail.credit > 0 => tail.credit -= 1,
            slot => {
                *slot =
                    Some(Tail { hash, group: group.into(), valid_from: view, credit: 0, records })
            }
        }
    }

    /// `records` are a checkpoint's, in key order.
    pub fn update(&self, checkpoint: u64, records: &[crate::buffer::Entry]) {
        self.checkpoint.store(checkpoint, Ordering::SeqCst);
        for log in records.chunk_by(|a, b| keys::group(a.key) == keys::group(b.key)) {
            let group = keys::group(log[0].key);
            let (hash, slot) = self.slot(group);
            let mut slot = slot.lock();
            let Some(tail) = slot.as_mut().filter(|t| t.hash == hash && *t.group == *group) else {
                continue;
            };
            let new = log.iter().map(|entry| (entry.key, entry.value.unwrap_or_default()));
            let mut merged = Vec::with_capacity(tail.records.len() + 512);
            for (key, value) in new.chain(pairs(&tail.records)).take(RECORDS) {
                merged.blob(key);
                merged.blob(value);
            }
            (tail.records, tail.valid_from) = (merged, checkpoint);
        }
    }

    fn slot(&self, group: &[u8]) -> (u64, &Mutex<Option<Tail>>) {
        let hash = FixedState::default().hash_one(group);
        (hash, &self.slots[hash as usize % self.slots.len()])
    }
}

pub(super) fn pairs(records: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    let mut decoder = Decoder(records);
    std::iter::from_fn(move || Some((decoder.blob().ok()?, decoder.blob().ok()?)))
}
