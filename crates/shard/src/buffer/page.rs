//! An append-only run of changes, in the form that the engine stores them.
//!
//! ```text
//! key length u16 │ value length u32, or all ones for a deletion │ previous Place, 48 bits │ check u16 │ key │ value
//! ```
//!
//! Pages never leave memory. One that is shared never changes, and the first reader that needs it
//! in key order sorts it, on that reader's thread.
//!
//! The check covers the key and what comes before it. If it fails the process stops, since an altered key
//! would pass for absent, and the next start rebuilds the buffer from the log.

use std::ops::Range;
use std::sync::OnceLock;

use flotilla_types::prefetch::{CACHE_LINE, Reach, prefetch, prefetch_end};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::keys::Key;

const PREAMBLE: usize = 14;
const CHECK_AT: usize = 12;
/// The rest of a packed [`Place`] is its page.
pub(super) const OFFSET_BITS: u32 = 26;
const DELETED: u32 = u32::MAX;

/// Where an entry lies in a buffer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Place {
    pub page: u32,
    pub offset: u32,
}

impl Place {
    pub const NOWHERE: Place =
        Place { page: (1 << (48 - OFFSET_BITS)) - 1, offset: (1 << OFFSET_BITS) - 1 };

    #[inline]
    fn pack(self) -> u64 {
        assert!(self.page <= Place::NOWHERE.page && self.offset <= Place::NOWHERE.offset);
        u64::from(self.page) << OFFSET_BITS | u64::from(self.offset)
    }
}

/// `fields` are those that come before the check, as one little-endian number.
#[inline(always)]
fn check_of(fields: u128, key: &[u8]) -> u16 {
    xxh3_64_with_seed(key, fields as u64 ^ ((fields >> 64) as u64).rotate_left(16)) as u16
}

#[derive(Clone, Copy)]
pub(crate) struct Entry<'a> {
    pub key: &'a [u8],
    /// `None` deletes the key.
    pub value: Option<&'a [u8]>,
}

impl Entry<'_> {
    #[inline]
    pub fn prefetch(&self, reach: Reach) {
        if reach == Reach::Near {
            let value = self.value.unwrap_or_default();
            prefetch(self.key);
            prefetch(&value[..value.len().min(512)]);
        }
    }
}

/// A key after its first bytes as a number. The order is the keys', and few comparisons need the rest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Ranked<'a>(u128, &'a [u8]);

impl Ranked<'_> {
    #[inline]
    pub fn of(key: &[u8]) -> Ranked<'_> {
        let padded = || std::array::from_fn(|at| key.get(at).copied().unwrap_or(0));
        Ranked(u128::from_be_bytes(key.first_chunk().copied().unwrap_or_else(padded)), key)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Page {
    bytes: Vec<u8>,
    /// The offset of each key's last entry, in key order.
    sorted: OnceLock<Box<[u32]>>,
    /// Once it is full: how many pages its buffer has up to here.
    pub(super) number: usize,
    /// The same as `sorted`, for the [stack](super::stack) that it ends.
    pub(super) stacked: OnceLock<Box<[u32]>>,
}

impl Page {
    pub(super) fn len(&self) -> usize {
        self.bytes.len()
    }

    #[inline]
    pub(super) fn prefetch(&self) {
        prefetch_end(&self.bytes, 3);
    }

    #[inline]
    pub(super) fn prefetch_far_ahead(&self) {
        prefetch_end(&self.bytes, 10);
    }

    /// Enough of it for a typical message.
    #[inline]
    pub(super) fn prefetch_entry(&self, offset: u32) {
        let rest = &self.bytes[offset as usize..];
        prefetch(&rest[..rest.len().min(3 * CACHE_LINE)]);
    }

    pub(super) fn bytes_mut(&mut self) -> &mut [u8] {
        &mut self.bytes
    }

    pub(super) fn reserve(&mut self, bytes: usize) {
        self.bytes.reserve_exact(bytes);
    }

    pub(super) fn recycle(mut self) -> Page {
        self.bytes.clear();
        Page { bytes: self.bytes, ..Page::default() }
    }

    pub(super) fn numbered(self, number: usize) -> Page {
        Page { number, ..self }
    }

    #[inline]
    pub(super) fn room(&self) -> usize {
        self.bytes.capacity() - self.bytes.len()
    }

    #[inline]
    pub(super) fn prefetch_start(&self, bytes: usize) {
        prefetch(&self.bytes[..bytes.min(self.len())]);
    }

    /// Adds an entry, whose value is what `write_value` appends.
    #[inline]
    pub(super) fn push(
        &mut self,
        key: &[u8],
        previous: Place,
        write_value: Option<impl FnOnce(&mut Vec<u8>)>,
    ) {
        let start = self.bytes.len();
        let key_length = u16::try_from(key.len()).expect("names are limited when decoded");
        self.bytes.extend_from_slice(&[0; PREAMBLE]);
        self.bytes.extend_from_slice(key);
        let value_length = write_value.map_or(DELETED, |write_value| {
            write_value(&mut self.bytes);
            (self.bytes.len() - start - PREAMBLE - key.len()) as u32
        });
        // Made in registers. Reading it back from the page would wait for that cold memory.
        let fields = u128::from(key_length)
            | u128::from(value_length) << 16
            | u128::from(previous.pack()) << 48;
        let preamble = fields | u128::from(check_of(fields, key)) << (8 * CHECK_AT);
        self.bytes[start..][..PREAMBLE].copy_from_slice(&preamble.to_le_bytes()[..PREAMBLE]);
    }

    #[inline]
    pub(super) fn entry(&self, offset: u32) -> Entry<'_> {
        let bytes = &self.bytes[offset as usize..];
        let key_length = u16::from_le_bytes([bytes[0], bytes[1]]);
        let (key, rest) = bytes[PREAMBLE..].split_at(key_length.into());
        let fields = u128::from(self.word(offset))
            | u128::from(self.word(offset + 4)) << 32
            | u128::from(self.word(offset + 8)) << 64;
        let check = u16::from_le_bytes([bytes[CHECK_AT], bytes[CHECK_AT + 1]]);
        assert!(check == check_of(fields, key), "a key was altered in memory");
        let value_length = self.word(offset + 2);
        Entry { key, value: (value_length != DELETED).then(|| &rest[..value_length as usize]) }
    }

    /// The entry of the same group that came before this one.
    #[inline]
    pub(super) fn previous(&self, offset: u32) -> Place {
        let (low, high) = (self.word(offset + 6), self.word(offset + 8));
        Place { page: high >> (OFFSET_BITS - 16), offset: low & Place::NOWHERE.offset }
    }

    /// Each entry with its offset, oldest first.
    pub fn entries(&self) -> impl Iterator<Item = (u32, Entry<'_>)> {
        let mut next = 0;
        std::iter::from_fn(move || {
            let offset = next as u32;
            let entry = (next < self.bytes.len()).then(|| self.entry(offset))?;
            next += PREAMBLE + entry.key.len() + entry.value.map_or(0, <[u8]>::len);
            Some((offset, entry))
        })
    }

    /// A copy of the entries within `ranges`.
    pub(super) fn extract(&self, ranges: &[Range<Key>]) -> Page {
        let mut page = Page::default();
        for (_, Entry { key, value }) in self.entries() {
            if ranges.iter().any(|range| (&range.start[..]..&range.end[..]).contains(&key)) {
                let copy = value.map(|value| |out: &mut Vec<u8>| out.extend_from_slice(value));
                page.push(key, Place::NOWHERE, copy);
            }
        }
        page
    }

    /// The offsets of the last entry of each key, in key order.
    pub(super) fn sorted(&self) -> &[u32] {
        self.sorted.get_or_init(|| {
            let mut keys: Vec<_> =
                self.entries().map(|(at, entry)| (Ranked::of(entry.key), !at)).collect();
            keys.sort_unstable();
            keys.dedup_by_key(|(key, _)| *key);
            keys.into_iter().map(|(_, inverted)| !inverted).collect()
        })
    }

    #[inline]
    fn word(&self, offset: u32) -> u32 {
        u32::from_le_bytes(self.bytes[offset as usize..][..4].try_into().expect("four bytes"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flipped_bit_of_a_key_or_its_preamble_goes_unnoticed() {
        let previous = Place { page: 0x2a_0001, offset: 0x300_0002 };
        for bit in 0..8 * (PREAMBLE + 3) {
            let mut page = Page::default();
            page.push(b"key", previous, Some(|out: &mut Vec<u8>| out.extend([7; 300])));
            assert_eq!((page.entry(0).key, page.previous(0)), (&b"key"[..], previous));
            page.bytes[bit / 8] ^= 1 << (bit % 8);
            assert!(std::panic::catch_unwind(|| _ = page.entry(0)).is_err(), "bit {bit}");
        }
    }
}
