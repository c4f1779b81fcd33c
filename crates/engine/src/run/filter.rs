//! A run's Bloom filter, split into blocks so that a probe touches one cache line. It holds the
//! run's groups, and its whole keys too where those are worth their memory.
//!
//! ```text
//! filter   page*
//! page     a block of up to 64 lines
//! line     8 words of 64 bits, little-endian; a hash sets one bit in each
//! ```
//!
//! It is either resident, or read a page at a time through the cache. Both give the same answers.

use std::ops::Range;
use std::sync::Arc;

use flotilla_types::codec::Malformed;
use flotilla_types::prefetch::prefetch;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::block::ALTERED;
use crate::blob::{Blob, BlobWriter, CHECKSUM_BYTES};
use crate::storage::{Cached, Reader};
use crate::{Error, Result};

/// About one false positive in 400.
const BITS_PER_HASH: usize = 14;
const LARGE_ENTRY_BYTES: u64 = 128;
const FEW_ENTRIES: usize = 10;
const MANY_ENTRIES: usize = 24;
const LINE_BYTES: usize = 64;
const PAGE_LINES: usize = 64;
const PAGE_STRIDE: usize = PAGE_LINES * LINE_BYTES + CHECKSUM_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Hash(u64);

impl Hash {
    #[inline]
    pub fn of(bytes: &[u8]) -> Hash {
        Hash(xxh3_64(bytes))
    }

    #[inline]
    fn line(self, lines: usize) -> usize {
        (((self.0 >> 32) * lines as u64) >> 32) as usize
    }

    #[inline]
    fn bits(self) -> [u64; 8] {
        let mixed = self.0.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        std::array::from_fn(|word| 1 << ((mixed >> (16 + 6 * word)) & 63))
    }
}

/// What a lookup asks of each filter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Probe {
    /// For a filter without whole keys, and for one with them.
    hashes: [Hash; 2],
}

impl Probe {
    #[inline]
    pub fn group(group: &[u8]) -> Probe {
        Probe { hashes: [Hash::of(group); 2] }
    }

    #[inline]
    pub fn key(group: &[u8], key: &[u8]) -> Probe {
        Probe { hashes: [Hash::of(group), Hash::of(key)] }
    }

    #[inline]
    fn hash(self, has_keys: bool) -> Hash {
        self.hashes[usize::from(has_keys)]
    }
}

#[derive(Clone, Copy, Debug)]
#[repr(align(64))]
struct Line([u64; 8]);

impl Line {
    /// Stands in for a line that cannot be read. That costs time, and loses nothing.
    const FULL: Line = Line([u64::MAX; 8]);

    fn decode(bytes: &[u8; LINE_BYTES]) -> Line {
        Line(std::array::from_fn(|word| u64::from_le_bytes(bytes.as_chunks().0[word])))
    }

    #[inline]
    fn may_hold(&self, hash: Hash) -> bool {
        hash.bits().iter().zip(&self.0).fold(0, |missing, (bit, word)| missing | (bit & !word)) == 0
    }
}

/// A filter in memory.
#[derive(Clone, Debug)]
pub(crate) struct Resident {
    lines: Arc<[Line]>,
    has_keys: bool,
}

impl Resident {
    #[inline]
    pub fn prefetch(&self, probe: Probe) {
        prefetch(&self.lines[probe.hash(self.has_keys).line(self.lines.len())].0[0]);
    }

    #[inline]
    pub fn may_hold(&self, probe: Probe) -> bool {
        let hash = probe.hash(self.has_keys);
        self.lines[hash.line(self.lines.len())].may_hold(hash)
    }
}

fn parity_of(hashes: &[Hash]) -> u64 {
    hashes.iter().fold(0, |parity, hash| parity ^ hash.0)
}

/// Gathers the hashes for a run's filter.
#[derive(Debug, Default)]
pub(super) struct FilterBuilder {
    groups: Vec<Hash>,
    keys: Vec<Hash>,
    /// The parity of each bit of them all. They are held for as long as a run is written.
    parity: u64,
    /// It has been settled that this run's filter has no whole keys.
    skips_keys: bool,
}

impl FilterBuilder {
    #[inline]
    pub fn add_group(&mut self, group: &[u8]) {
        let hash = Hash::of(group);
        self.groups.push(hash);
        self.parity ^= hash.0;
    }

    /// For every key of the run, or for none.
    #[inline]
    pub fn add_key(&mut self, key: &[u8]) {
        if !self.skips_keys {
            let hash = Hash::of(key);
            self.keys.push(hash);
            self.parity ^= hash.0;
        }
    }

    #[cfg(test)]
    pub fn flip_a_hash(&mut self) {
        self.groups[0].0 ^= 1;
    }

    /// Neither may have [weighed](Self::weigh_keys) its keys.
    pub fn absorb(&mut self, other: &FilterBuilder) {
        assert!(!self.skips_keys && !other.skips_keys, "some of the run's keys would be missing");
        self.groups.extend(&other.groups);
        self.keys.extend(&other.keys);
        self.parity ^= other.parity;
    }

    #[inline]
    pub fn hashes(&self) -> usize {
        self.groups.len() + self.keys.len()
    }

    /// Gives up whole keys for the rest of the run, unless its first `run_bytes` make them worth it.
    pub fn weigh_keys(&mut self, run_bytes: u64) {
        // Up to a mean of ten, most groups have only a few of their keys in a run, which then seldom has
        // the one that is wanted. With a dozen small ones it probably does, and the memory is better saved.
        let are_few = self.keys.len() <= FEW_ENTRIES * self.groups.len();
        let are_large = run_bytes >= LARGE_ENTRY_BYTES * self.keys.len() as u64;
        let are_many = self.keys.len() >= MANY_ENTRIES * self.groups.len();
        if !(are_few || are_large || are_many) {
            self.parity ^= parity_of(&self.keys);
            (self.keys, self.skips_keys) = (Vec::new(), true);
        }
    }

    /// Writes the filter of a run of `run_bytes`, and starts afresh.
    pub fn finish(&mut self, run_bytes: u64, writer: &mut BlobWriter) -> Result<Filter> {
        self.weigh_keys(run_bytes);
        let filter = Filter::write(&self.groups, &self.keys, writer);
        let parity = parity_of(&self.groups) ^ parity_of(&self.keys);
        assert!(parity == std::mem::take(&mut self.parity), "{ALTERED}");
        self.groups.clear();
        self.keys.clear();
        self.skips_keys = false;
        filter
    }
}

#[derive(Debug)]
pub(crate) struct Filter {
    pub blob: Blob,
    pub has_keys: bool,
    lines: usize,
    resident: Mutex<Option<Resident>>,
}

impl Filter {
    /// About the size of a filter of so many.
    pub fn bytes_for(hashes: usize) -> usize {
        (hashes * BITS_PER_HASH).div_ceil(8)
    }

    fn write(groups: &[Hash], keys: &[Hash], writer: &mut BlobWriter) -> Result<Filter> {
        let has_keys = !keys.is_empty();
        let count = Filter::bytes_for(groups.len() + keys.len()).div_ceil(LINE_BYTES);
        let mut resident: Arc<[Line]> = std::iter::repeat_n(Line([0; 8]), count).collect();
        let lines = Arc::get_mut(&mut resident).expect("not yet shared");
        for hash in groups.iter().chain(keys) {
            let words = &mut lines[hash.line(count)].0;
            words.iter_mut().zip(hash.bits()).for_each(|(word, bit)| *word |= bit);
        }
        let mut page = Vec::new();
        for lines in resident.chunks(PAGE_LINES) {
            page.clear();
            page.extend(lines.iter().flat_map(|line| line.0).map(u64::to_le_bytes));
            writer.push_block(page.as_flattened());
        }
        let resident = Mutex::new(Some(Resident { lines: resident, has_keys }));
        Ok(Filter { blob: writer.finish(false)?, has_keys, lines: count, resident })
    }

    pub fn open(blob: Blob, has_keys: bool) -> Result<Filter, Malformed> {
        let checksum_bytes = blob.len.div_ceil(PAGE_STRIDE) * CHECKSUM_BYTES;
        let bytes = blob.len.saturating_sub(checksum_bytes);
        if bytes == 0 || !bytes.is_multiple_of(LINE_BYTES) {
            return Err(Malformed("a filter is not made of lines"));
        }
        Ok(Filter { blob, has_keys, lines: bytes / LINE_BYTES, resident: Mutex::default() })
    }

    pub fn resident(&self) -> Option<Resident> {
        self.resident.lock().clone()
    }

    pub fn evict(&self) {
        *self.resident.lock() = None;
    }

    pub fn load(&self, reader: &mut Reader) -> Result<()> {
        let read = self.blob.read_unchecked(0..self.blob.len, reader)?;
        let mut lines = Vec::with_capacity(self.lines);
        for page in 0..self.lines.div_ceil(PAGE_LINES) {
            match self.blob.check(self.place_of(page), (0, &read), reader) {
                Ok(page) => lines.extend(page.as_chunks().0.iter().map(Line::decode)),
                Err(Error::Damaged(_)) => {
                    lines.resize(self.lines.min((page + 1) * PAGE_LINES), Line::FULL);
                }
                Err(error) => return Err(error),
            }
        }
        *self.resident.lock() = Some(Resident { lines: lines.into(), has_keys: self.has_keys });
        Ok(())
    }

    /// Reads the page that it needs, unless that is cached.
    pub fn may_hold(&self, probe: Probe, reader: &mut Reader) -> Result<bool> {
        let hash = probe.hash(self.has_keys);
        let line = hash.line(self.lines);
        let place = self.place_of(line / PAGE_LINES);
        match reader.cached(Cached::Metadata, &self.blob, place.clone(), |reader| {
            self.blob.read(place, reader)
        }) {
            Ok(page) => Ok(Line::decode(&page.as_chunks().0[line % PAGE_LINES]).may_hold(hash)),
            Err(Error::Damaged(_)) => Ok(true),
            Err(error) => Err(error),
        }
    }

    fn place_of(&self, page: usize) -> Range<usize> {
        page * PAGE_STRIDE..self.blob.len.min((page + 1) * PAGE_STRIDE)
    }
}
