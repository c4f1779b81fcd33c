//! Reads a page of a partition's items.

use std::ops::Range;

use bytes::Bytes;
use flotilla_types::{Item, ScanPage, ShardTime};

use super::Room;
use crate::keys::Key;
use crate::{Direction, EngineError, View, stored};

/// A trip to the disk costs as much as reading tens of KiB more, so a scan guesses high.
const GUESSED_ITEM_BYTES: usize = 2 << 10;
const MOST_GUESSED_BYTES: usize = 48 << 10;
const MOST_RESERVED_BYTES: usize = 128 << 10;

#[derive(Clone, Debug)]
pub(super) struct ItemScan {
    pub range: Range<Key>,
    /// Where an item's name begins in its key.
    pub name_at: usize,
    pub direction: Direction,
    pub room: Room,
}

impl ItemScan {
    pub fn expected_bytes(&self) -> usize {
        (self.room.items * GUESSED_ITEM_BYTES).min(MOST_GUESSED_BYTES)
    }

    /// The page's names and values share one allocation, which another thread will free.
    pub fn run(
        self,
        view: &dyn View,
        now: ShardTime,
        last_drop: u64,
    ) -> Result<ScanPage, EngineError> {
        let ItemScan { range, name_at, direction, mut room } = self;
        let (mut bytes, mut found, mut next) = (Vec::new(), Vec::new(), None);
        stored::items(view, &range, direction, last_drop, |key, item| {
            let (name, len) = (&key[name_at..], key.len() - name_at + item.value.len());
            if item.expiry <= now {
                return true;
            } else if room.is_spent() {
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
}
