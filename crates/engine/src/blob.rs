//! Bytes that are written once, to one extent or mirrored in two files, and read a block at a time.
//!
//! ```text
//! blob    block*, padded to a whole page
//! block   contents │ CRC-32, little-endian
//! handle  id u64 │ length │ number of copies │ (address / 4096)*
//! ```
//!
//! Each checksum is seeded with the blob's id and the block's offset. No two blobs have the same id,
//! so a write that was lost, or went to the wrong place, fails as a flipped bit does.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use flotilla_disk::{AlignedBuf, PAGE_BYTES};
use flotilla_types::codec::{Decoder, Encode, Malformed};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::heap::{Extent, Heap, Purpose};
use crate::storage::{Reader, Storage};
use crate::{Damage, Error, Result};

pub(crate) const CHECKSUM_BYTES: usize = 4;

#[derive(Debug)]
pub(crate) struct Blob {
    pub id: u64,
    /// Without the padding.
    pub len: usize,
    copies: SmallVec<[Extent; 1]>,
}

pub(crate) fn checksum(id: u64, offset: usize, contents: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let seed = xxh3_64_with_seed(&(offset as u64).to_le_bytes(), id);
    let mut hasher = crc32fast::Hasher::new_with_initial(seed as u32);
    hasher.update(contents);
    hasher.finalize().to_le_bytes()
}

/// The contents of the block at `place`, if it is whole in what was `read` from `offset` on.
pub(crate) fn checked(
    id: u64,
    place: &Range<usize>,
    (offset, read): (usize, &Bytes),
) -> Option<Bytes> {
    let block = read.get(place.start - offset..place.end - offset)?;
    let (contents, sum) = block.split_last_chunk()?;
    (*sum == checksum(id, place.start, contents)).then(|| read.slice_ref(contents))
}

/// For a block that fails its checksum, or that the disk has refused as `unreadable`.
pub(crate) fn bad_block(id: u64, file: &str, at: u64, unreadable: Option<Box<Damage>>) -> Error {
    let detail = match &unreadable {
        Some(damage) => format!("{damage}, at byte {at} of {file}"),
        None => format!("the block at byte {at} of {file} fails its checksum"),
    };
    let (is_unreadable, blob) = (unreadable.is_some(), Some(id));
    Error::Damaged(Damage { keys: None, detail, is_unreadable, blob }.into())
}

impl Drop for Blob {
    fn drop(&mut self) {
        self.copies[0].heap.freed_blobs.lock().push(self.id);
    }
}

impl Blob {
    pub fn disk_bytes(&self) -> u64 {
        (self.len.next_multiple_of(PAGE_BYTES) * self.copies.len()) as u64
    }

    pub fn epoch(&self) -> u32 {
        self.copies[0].epoch()
    }

    /// It has been found to hold nothing that was garbage when `epoch` began.
    pub fn redate(&self, epoch: u32) {
        self.copies.iter().for_each(|copy| copy.redate(epoch));
    }

    /// Reads whole blocks, and does not check them.
    pub fn read_unchecked(&self, range: Range<usize>, reader: &mut Reader) -> Result<Bytes> {
        match reader.read(self.id, &self.copies[0], range) {
            // Each block will then fail, or be found in the mirror, by itself.
            Err(Error::Damaged(_)) => Ok(Bytes::new()),
            outcome => outcome,
        }
    }

    /// The contents of the block at `range`, given what was read from `offset` on.
    pub fn check(
        &self,
        range: Range<usize>,
        (offset, read): (usize, &Bytes),
        reader: &mut Reader,
    ) -> Result<Bytes> {
        let contents = |offset: usize, read: &Bytes| checked(self.id, &range, (offset, read));
        if let Some(contents) = contents(offset, read) {
            return Ok(contents);
        }
        // The first copy is read again, since a longer read may have failed for another block.
        let mut unreadable = None;
        for copy in &self.copies {
            match reader.read(self.id, copy, range.clone()).map(|read| contents(range.start, &read))
            {
                Ok(Some(contents)) => return Ok(contents),
                Err(Error::Damaged(damage)) if damage.is_unreadable => unreadable = Some(damage),
                Ok(None) | Err(Error::Damaged(_)) => {}
                Err(error) => return Err(error),
            }
        }
        let (file, at) = (self.copies[0].file_name(), self.copies[0].offset() + range.start as u64);
        Err(bad_block(self.id, &file, at, unreadable))
    }

    /// The contents of one block.
    pub fn read(&self, range: Range<usize>, reader: &mut Reader) -> Result<Bytes> {
        let read = self.read_unchecked(range.clone(), reader)?;
        self.check(range.clone(), (range.start, &read), reader)
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.fixed(self.id);
        out.varint(self.len as u64);
        out.varint(self.copies.len() as u64);
        self.copies.iter().for_each(|copy| out.varint(copy.addresses.start / PAGE_BYTES as u64));
    }
}

/// Where a blob lies, before its extents have been claimed.
pub(crate) struct Handle {
    pub id: u64,
    len: u32,
    pages: SmallVec<[u64; 2]>,
}

impl Handle {
    pub fn decode(decoder: &mut Decoder) -> Result<Handle, Malformed> {
        let (id, len) = (decoder.fixed()?, decoder.varint32()?);
        let copies @ 1..=2 = decoder.varint()? else {
            return Err(Malformed("a blob has no copy, or too many"));
        };
        let pages = (0..copies).map(|_| decoder.varint()).collect::<Result<_, _>>()?;
        Ok(Handle { id, len, pages })
    }

    pub fn claim(self, heap: &Arc<Heap>) -> Result<Blob> {
        let claim =
            |page: &u64| heap.claim(page.saturating_mul(PAGE_BYTES as u64), self.len.into());
        let copies = self.pages.iter().map(claim).collect::<Result<_>>()?;
        Ok(Blob { id: self.id, len: self.len as usize, copies })
    }
}

/// Writes one blob after another.
#[derive(Debug)]
pub(crate) struct BlobWriter {
    storage: Arc<Storage>,
    purpose: Purpose,
    pub epoch: u32,
    id: u64,
    pages: AlignedBuf,
    pub written_bytes: u64,
}

impl BlobWriter {
    pub fn new(storage: Arc<Storage>, purpose: Purpose) -> BlobWriter {
        let (epoch, id, pages) = (storage.heap.epoch(), storage.new_id(), AlignedBuf::default());
        BlobWriter { storage, purpose, epoch, id, pages, written_bytes: 0 }
    }

    pub fn len(&self) -> usize {
        self.pages.len()
    }

    pub fn push_block(&mut self, contents: &[u8]) {
        let sum = checksum(self.id, self.pages.len(), contents);
        self.pages.extend_from_slice(contents);
        self.pages.extend_from_slice(&sum);
    }

    pub fn finish(&mut self, mirrored: bool) -> Result<Blob> {
        let (id, len) = (std::mem::replace(&mut self.id, self.storage.new_id()), self.len());
        assert!(u32::try_from(len).is_ok(), "a blob of {len} bytes is too long");
        self.pages.pad_to_page();
        let (heap, pages) = (&self.storage.heap, &self.pages);
        let copies = heap.write(pages, self.purpose, self.epoch).and_then(|first| {
            let second = mirrored.then(|| heap.mirror(&first, pages, self.purpose)).transpose()?;
            Ok([first].into_iter().chain(second).collect())
        });
        self.pages.clear();
        let blob = Blob { id, len, copies: copies? };
        self.written_bytes += blob.disk_bytes();
        Ok(blob)
    }
}
