//! A block of entries, in key order.
//!
//! ```text
//! entry   bytes shared with the key before │ rest of the key, blob │ value length + 1 │ value
//! ```
//!
//! A value length of "0" marks a deletion. Blocks are small enough to be searched from the start.
//!
//! A block's checksum ends where it is decoded, and the next begins once a new block is whole. So keys that
//! are being rewritten have checks of their own in between. If one fails the process stops, before the result is installed.

use std::ops::Range;

use bytes::Bytes;
use flotilla_types::codec::{Decoder, Encode, Malformed};
use xxhash_rust::xxh3::xxh3_64;

use crate::key::common_prefix_len;

pub(super) const ALTERED: &str = "a key was altered in memory";

/// Covers all of an entry but the bytes of its value, which has a checksum of its own.
#[inline]
pub(super) fn check_of(key: &[u8], value: Option<&[u8]>) -> u64 {
    xxh3_64(key) ^ value.map_or(0, |it| it.len() as u64 + 1)
}

/// Calls `each` with the check of every entry, in order.
pub(super) fn for_each_check(block: &[u8], mut each: impl FnMut(u64)) -> Result<(), Malformed> {
    let (mut entries, mut key) = (Decoder(block), Vec::with_capacity(64));
    while !entries.is_empty() {
        let value = decode_entry(&mut entries, &mut key)?;
        each(check_of(&key, value));
    }
    Ok(())
}

/// Turns `key` from the one before into this entry's, and returns its value.
#[inline]
fn decode_entry<'a>(
    entry: &mut Decoder<'a>,
    key: &mut Vec<u8>,
) -> Result<Option<&'a [u8]>, Malformed> {
    key.truncate(entry.varint()? as usize);
    key.extend_from_slice(entry.blob()?);
    (entry.varint()? as usize).checked_sub(1).map(|len| entry.take(len)).transpose()
}

#[inline]
pub(super) fn encode_entry(block: &mut Vec<u8>, key: &[u8], shared: usize, value: Option<&[u8]>) {
    block.varint(shared as u64);
    block.blob(&key[shared..]);
    block.varint(value.map_or(0, |value| value.len() as u64 + 1));
    block.extend_from_slice(value.unwrap_or_default());
}

/// Starts before the first entry.
#[derive(Debug, Default)]
pub(crate) struct BlockCursor {
    block: Bytes,
    /// Where the next entry starts.
    pub offset: usize,
    key: Vec<u8>,
    value: Option<Range<usize>>,
    /// Once reversed: the entries that are still to come, the next one last, and their keys.
    stack: Vec<(usize, Option<Range<usize>>)>,
    stacked_keys: Vec<u8>,
    /// Once guarded: the checks of the entries that have yet to be left, the present one last.
    checks: Vec<u64>,
}

impl BlockCursor {
    pub fn reset(&mut self, block: Bytes) {
        self.check_present_entry();
        self.checks.clear();
        (self.block, self.offset) = (block, 0);
        self.key.clear();
        self.key.reserve(64);
        self.stack.clear();
        self.stacked_keys.clear();
    }

    /// For a block that has just passed its checksum, and will be read forward from its start. Each entry is
    /// checked as it is left, and so after it has been used.
    pub fn guard(&mut self) -> Result<(), Malformed> {
        let outcome = for_each_check(&self.block, |check| self.checks.push(check));
        outcome.inspect_err(|_| self.checks.clear())?;
        self.checks.reverse();
        Ok(())
    }

    #[inline]
    fn check_present_entry(&mut self) {
        if self.offset > 0
            && let Some(check) = self.checks.pop()
        {
            assert!(check == check_of(&self.key, self.value()), "{ALTERED}");
        }
    }

    /// Passes over the entries before `target`. It follows how much of `target` each key shares, so
    /// most keys are neither put together nor compared.
    pub fn seek(&mut self, target: &[u8]) -> Result<(), Malformed> {
        let (mut entry, mut matched) = (Decoder(&self.block[self.offset..]), 0);
        while !entry.is_empty() {
            let (shared, rest) = (entry.varint()? as usize, entry.blob()?);
            if shared <= matched {
                let common = common_prefix_len(rest, &target[shared..]);
                if rest.get(common) >= target.get(shared + common) {
                    break;
                }
                matched = shared + common;
            }
            let len = (entry.varint()? as usize).saturating_sub(1);
            entry.take(len)?;
            self.offset = self.block.len() - entry.0.len();
        }
        // The next key shares no more than this with the one before it.
        self.key.extend_from_slice(&target[..matched]);
        Ok(())
    }

    /// Starts after the last entry instead, and moves backward.
    pub fn reverse(&mut self) -> Result<(), Malformed> {
        while self.decode_next()? {
            self.stack.push((self.stacked_keys.len(), self.value.clone()));
            self.stacked_keys.extend_from_slice(&self.key);
        }
        Ok(())
    }

    #[inline]
    pub fn key(&self) -> &[u8] {
        &self.key
    }

    #[inline]
    pub fn value(&self) -> Option<&[u8]> {
        self.value.clone().map(|range| &self.block[range])
    }

    pub fn shared_value(&self) -> Option<Bytes> {
        self.value.clone().map(|range| self.block.slice(range))
    }

    /// Returns whether there was another entry.
    #[inline]
    pub fn advance(&mut self) -> Result<bool, Malformed> {
        let Some((key_start, value)) = self.stack.pop() else { return self.decode_next() };
        self.key.clear();
        self.key.extend(self.stacked_keys.drain(key_start..));
        self.value = value;
        Ok(true)
    }

    #[inline]
    fn decode_next(&mut self) -> Result<bool, Malformed> {
        self.check_present_entry();
        let mut entry = Decoder(&self.block[self.offset..]);
        if entry.is_empty() {
            assert!(self.checks.is_empty(), "{ALTERED}");
            return Ok(false);
        }
        let len = decode_entry(&mut entry, &mut self.key)?.map(<[u8]>::len);
        self.offset = self.block.len() - entry.0.len();
        self.value = len.map(|len| self.offset - len..self.offset);
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use super::*;

    #[test]
    fn no_flipped_bit_of_a_guarded_block_or_of_its_present_key_goes_unnoticed() {
        let mut block = Vec::new();
        encode_entry(&mut block, b"room-1", 0, Some(b""));
        encode_entry(&mut block, b"room-2", 5, None);
        encode_entry(&mut block, b"room-3", 5, Some(b""));
        let passes = |flip: &dyn Fn(&mut BlockCursor)| {
            let mut cursor = BlockCursor::default();
            cursor.reset(block.clone().into());
            cursor.guard().unwrap();
            flip(&mut cursor);
            let walk = || -> Result<(), Malformed> {
                while cursor.advance()? {}
                Ok(())
            };
            matches!(catch_unwind(AssertUnwindSafe(walk)), Ok(Ok(())))
        };
        assert!(passes(&|_| {}));
        // The first key shares nothing, whatever its first byte says.
        for bit in 8..8 * block.len() {
            let mut altered = block.clone();
            altered[bit / 8] ^= 1 << (bit % 8);
            assert!(!passes(&|it| it.block = altered.clone().into()), "bit {bit} of the block");
        }
        for (steps, bit) in (1..=3).flat_map(|steps| (0..48).map(move |bit| (steps, bit))) {
            let flip = |it: &mut BlockCursor| {
                (0..steps).for_each(|_| assert!(it.advance().unwrap()));
                it.key[bit / 8] ^= 1 << (bit % 8);
            };
            assert!(!passes(&flip), "bit {bit} of key {steps}");
        }
    }
}
