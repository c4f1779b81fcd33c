//! A block of entries, in key order.
//!
//! ```text
//! entry   bytes shared with the key before │ rest of the key, blob │ value length + 1 │ value
//! ```
//!
//! A value length of "0" marks a deletion. Blocks are small enough to be searched from the start.

use std::ops::Range;

use bytes::Bytes;
use flotilla_types::codec::{Decoder, Encode, Malformed};

use crate::key::common_prefix_len;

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
}

impl BlockCursor {
    pub fn reset(&mut self, block: Bytes) {
        (self.block, self.offset) = (block, 0);
        self.key.clear();
        self.key.reserve(64);
        self.stack.clear();
        self.stacked_keys.clear();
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
        let mut entry = Decoder(&self.block[self.offset..]);
        if entry.is_empty() {
            return Ok(false);
        }
        self.key.truncate(entry.varint()? as usize);
        self.key.extend_from_slice(entry.blob()?);
        let len = (entry.varint()? as usize).checked_sub(1);
        entry.take(len.unwrap_or(0))?;
        self.offset = self.block.len() - entry.0.len();
        self.value = len.map(|len| self.offset - len..self.offset);
        Ok(true)
    }
}
