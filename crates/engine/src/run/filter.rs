//! A run's Bloom filter of groups, split into blocks so that a probe touches one cache line.
//!
//! ```text
//! filter   page*
//! page     a block of up to 64 lines
//! line     8 words of 64 bits, little-endian; a group sets one bit in each
//! ```
//!
//! It is either resident, or read a page at a time through the cache. Both give the same answers.

use std::ops::Range;
use std::sync::Arc;

use flotilla_types::codec::Malformed;
use flotilla_types::prefetch::prefetch;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use crate::blob::{Blob, BlobWriter, CHECKSUM_BYTES};
use crate::storage::{Cached, Reader};
use crate::{Error, Result};

/// About one false positive in 400.
const BITS_PER_GROUP: usize = 14;
const LINE_BYTES: usize = 64;
const PAGE_LINES: usize = 64;
const PAGE_STRIDE: usize = PAGE_LINES * LINE_BYTES + CHECKSUM_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct GroupHash(u64);

impl GroupHash {
    #[inline]
    pub fn of(group: &[u8]) -> GroupHash {
        GroupHash(xxh3_64(group))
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
    fn may_hold(&self, hash: GroupHash) -> bool {
        hash.bits().iter().zip(&self.0).fold(0, |missing, (bit, word)| missing | (bit & !word)) == 0
    }
}

/// A filter in memory.
#[derive(Clone, Debug)]
pub(crate) struct Resident(Arc<[Line]>);

impl Resident {
    #[inline]
    pub fn prefetch(&self, hash: GroupHash) {
        prefetch(&self.0[hash.line(self.0.len())].0[0]);
    }

    #[inline]
    pub fn may_hold(&self, hash: GroupHash) -> bool {
        self.0[hash.line(self.0.len())].may_hold(hash)
    }
}

#[derive(Debug)]
pub(crate) struct Filter {
    pub blob: Blob,
    lines: usize,
    resident: Mutex<Option<Resident>>,
}

impl Filter {
    pub fn write(hashes: &[GroupHash], writer: &mut BlobWriter) -> Result<Filter> {
        let count = (hashes.len() * BITS_PER_GROUP).div_ceil(8 * LINE_BYTES);
        let mut resident: Arc<[Line]> = std::iter::repeat_n(Line([0; 8]), count).collect();
        let lines = Arc::get_mut(&mut resident).expect("not yet shared");
        for hash in hashes {
            let words = &mut lines[hash.line(count)].0;
            words.iter_mut().zip(hash.bits()).for_each(|(word, bit)| *word |= bit);
        }
        let mut page = Vec::new();
        for lines in resident.chunks(PAGE_LINES) {
            page.clear();
            page.extend(lines.iter().flat_map(|line| line.0).map(u64::to_le_bytes));
            writer.push_block(page.as_flattened());
        }
        let resident = Mutex::new(Some(Resident(resident)));
        Ok(Filter { blob: writer.finish(false)?, lines: count, resident })
    }

    pub fn open(blob: Blob) -> Result<Filter, Malformed> {
        let checksum_bytes = blob.len.div_ceil(PAGE_STRIDE) * CHECKSUM_BYTES;
        let bytes = blob.len.saturating_sub(checksum_bytes);
        if bytes == 0 || !bytes.is_multiple_of(LINE_BYTES) {
            return Err(Malformed("a filter is not made of lines"));
        }
        Ok(Filter { blob, lines: bytes / LINE_BYTES, resident: Mutex::default() })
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
        *self.resident.lock() = Some(Resident(lines.into()));
        Ok(())
    }

    /// Reads the page that it needs, unless that is cached.
    pub fn may_hold(&self, hash: GroupHash, reader: &mut Reader) -> Result<bool> {
        let line = hash.line(self.lines);
        let place = self.place_of(line / PAGE_LINES);
        match reader.cached(Cached::Metadata, &self.blob, place.start, |reader| {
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
