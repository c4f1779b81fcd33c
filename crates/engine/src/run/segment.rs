//! A stretch of a run, in one blob. It is the unit in which space is taken, shared and freed.
//!
//! ```text
//! segment   stored block* │ [catalogue] │ index block
//! index     (where the block ends u32 │ where its fence ends u32)* │ fence* │ number of blocks u32
//! ```
//!
//! A block's *fence* is above its keys, and not above any key of the next block. Fences are stored
//! without the prefix that the segment's two bounds share. Integers are little-endian.
//!
//! A *catalogue* (format 7) is a stored block with the first key that the segment has of each group, and
//! empty values. A listing reads it in place of the others.

use std::ops::Range;

use bytes::Bytes;
use flotilla_types::codec::Malformed;

use super::block::{ALTERED, check_of, encode_entry, for_each_check};
use crate::blob::Blob;
use crate::key::common_prefix_len;
use crate::storage::{Cached, Reader};
use crate::{Key, Result};

#[derive(Debug)]
pub(crate) struct Segment {
    pub keys: Range<Key>,
    pub blob: Blob,
    /// Where the blocks of entries, and any catalogue, end.
    pub index_offset: usize,
    /// Of the chunks that its pointers name.
    pub sealed_bytes: u64,
}

impl Segment {
    pub fn index(&self, reader: &mut Reader) -> Result<Index> {
        let place = self.index_offset..self.blob.len;
        let bytes = reader.cached(Cached::Metadata, &self.blob, place.clone(), |reader| {
            let bytes = self.blob.read(place, reader)?;
            Index::validate(&bytes, self.index_offset)?;
            Ok(bytes)
        })?;
        let len = word(&bytes, bytes.len() - 4);
        Ok(Index { bytes, len, prefix_len: common_prefix_len(&self.keys.start, &self.keys.end) })
    }

    /// The blocks that may hold keys of `range`, which overlaps this segment.
    pub fn blocks_within(&self, index: &Index, range: Range<&[u8]>) -> Range<usize> {
        // A key that is strictly within the bounds has their prefix.
        let suffix = |key| -> &[u8] { <[u8]>::split_at(key, index.prefix_len).1 };
        let first = match range.start > &self.keys.start[..] {
            true => index.count_while(|block| index.fence(block) <= suffix(range.start)),
            false => 0,
        };
        let is_beyond = |block| index.fence(block) >= suffix(range.end);
        let last = match range.end < &self.keys.end[..] {
            true if first < index.len && is_beyond(first) => first,
            true => index.count_while(|block| !is_beyond(block)),
            false => index.len,
        };
        first..index.len.min(last + 1)
    }

    /// Where its catalogue lies, if it has one.
    pub fn catalogue(&self, index: &Index) -> Option<Range<usize>> {
        Some(index.blocks_end()..self.index_offset).filter(|it| !it.is_empty())
    }

    /// The keys that a block may hold.
    pub fn keys_of(&self, index: &Index, block: usize) -> Range<Key> {
        let prefix = &self.keys.start[..index.prefix_len];
        let fence = |block| prefix.iter().chain(index.fence(block)).copied().collect();
        block.checked_sub(1).map_or_else(|| self.keys.start.clone(), fence)..fence(block)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Index {
    bytes: Bytes,
    len: usize,
    prefix_len: usize,
}

fn word(bytes: &[u8], offset: usize) -> usize {
    u32::from_le_bytes(bytes[offset..offset + 4].try_into().expect("four bytes")) as usize
}

impl Index {
    /// After this, no access can be out of bounds.
    fn validate(bytes: &[u8], index_offset: usize) -> Result<(), Malformed> {
        let is_sound = || {
            let body = bytes.len().checked_sub(4)?;
            let len = word(bytes, body);
            let fences_len = body.checked_sub(8 * len)?;
            let ends = |at| (0..len).map(move |block| word(bytes, 8 * block + at));
            let last = |at| ends(at).next_back().filter(|_| ends(at).is_sorted());
            Some((1..=index_offset).contains(&last(0)?) && last(4)? == fences_len)
        };
        if is_sound() == Some(true) { Ok(()) } else { Err(Malformed("an index is inconsistent")) }
    }

    /// Where some blocks lie in the blob.
    pub fn place_of(&self, blocks: Range<usize>) -> Range<usize> {
        self.start_of(blocks.start, 0)..self.start_of(blocks.end, 0)
    }

    pub fn blocks_end(&self) -> usize {
        self.start_of(self.len, 0)
    }

    /// The first block for which `holds` does not.
    pub fn count_while(&self, holds: impl Fn(usize) -> bool) -> usize {
        let (mut low, mut high) = (0, self.len);
        while low < high {
            let middle = low.midpoint(high);
            if holds(middle) { low = middle + 1 } else { high = middle }
        }
        low
    }

    fn fence(&self, block: usize) -> &[u8] {
        &self.bytes[8 * self.len..][self.start_of(block, 4)..self.start_of(block + 1, 4)]
    }

    fn start_of(&self, block: usize, field: usize) -> usize {
        block.checked_sub(1).map_or(0, |before| word(&self.bytes, 8 * before + field))
    }
}

#[derive(Debug, Default)]
pub(super) struct IndexBuilder {
    /// Where each block ends, and where its fence ends in `fences`.
    ends: Vec<(usize, usize)>,
    fences: Vec<u8>,
}

impl IndexBuilder {
    pub fn push(&mut self, block_end: usize, fence: &[u8]) {
        self.fences.extend_from_slice(fence);
        self.ends.push((block_end, self.fences.len()));
    }

    /// No less than its size when encoded.
    pub fn bytes(&self) -> usize {
        8 * self.ends.len() + self.fences.len() + 4
    }

    /// Encodes the index of a segment with these bounds, and starts afresh.
    pub fn finish(&mut self, keys: &Range<Key>, out: &mut Vec<u8>) {
        let prefix_len = common_prefix_len(&keys.start, &keys.end);
        for (block, &(block_end, fence_end)) in self.ends.iter().enumerate() {
            out.extend((block_end as u32).to_le_bytes());
            out.extend(((fence_end - prefix_len * (block + 1)) as u32).to_le_bytes());
        }
        let mut fence_start = 0;
        for &(_, fence_end) in &self.ends {
            out.extend_from_slice(&self.fences[fence_start + prefix_len..fence_end]);
            fence_start = fence_end;
        }
        out.extend((self.ends.len() as u32).to_le_bytes());
        self.ends.clear();
        self.fences.clear();
    }
}

/// A catalogue takes no more than this fraction of its segment. Otherwise the blocks are read as quickly.
const BYTES_FOR_A_CATALOGUED_BYTE: usize = 16;

#[derive(Debug, Default)]
pub(super) struct CatalogueBuilder {
    block: Vec<u8>,
    groups: usize,
    last_key: Vec<u8>,
    /// The sum of its entries' checks.
    check: u64,
    is_too_long: bool,
}

impl CatalogueBuilder {
    pub fn is_empty(&self) -> bool {
        self.groups == 0
    }

    pub fn bytes(&self) -> usize {
        if self.is_too_long { 0 } else { self.block.len() }
    }

    pub fn add(&mut self, key: &[u8], segment_bytes: usize) {
        self.groups += 1;
        self.is_too_long |= self.block.len() > segment_bytes / BYTES_FOR_A_CATALOGUED_BYTE;
        if !self.is_too_long {
            encode_entry(&mut self.block, key, common_prefix_len(key, &self.last_key), Some(&[]));
            self.check = self.check.wrapping_add(check_of(key, Some(&[])));
            key.clone_into(&mut self.last_key);
        }
    }

    /// Its entries, if they are worth having beside blocks of so many bytes. It starts afresh.
    pub fn finish(&mut self, blocks_bytes: usize) -> Option<Vec<u8>> {
        let CatalogueBuilder { block, groups, mut check, is_too_long, .. } = std::mem::take(self);
        // A listing seeks past a segment of one group.
        if is_too_long || groups < 2 || block.len() > blocks_bytes / BYTES_FOR_A_CATALOGUED_BYTE {
            return None;
        }
        let decoded = for_each_check(&block, |it| check = check.wrapping_sub(it));
        assert!(decoded.is_ok() && check == 0, "{ALTERED}");
        Some(block)
    }
}
