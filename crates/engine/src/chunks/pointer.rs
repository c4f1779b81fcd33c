//! What a run has in the place of a sealed value.
//!
//! ```text
//! pointer   255 │ id of the volume u64 │ first page │ length of the chunk │ outline
//! ```

use std::ops::Range;

use flotilla_disk::PAGE_BYTES;
use flotilla_types::codec::{Decoder, Encode, Malformed};

const MARK: u8 = u8::MAX;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Pointer<'a> {
    pub volume: u64,
    pub page: u32,
    /// With its checksum, and without its padding.
    pub len: u32,
    pub outline: &'a [u8],
}

impl<'a> Pointer<'a> {
    /// For a value of a family that seals.
    #[inline]
    pub fn is_one(value: &[u8]) -> bool {
        value.first() == Some(&MARK)
    }

    pub fn decode(value: &'a [u8]) -> Result<Pointer<'a>, Malformed> {
        let mut rest = Decoder(&value[1..]);
        let (volume, page, len) = (rest.fixed()?, rest.varint32()?, rest.varint32()?);
        if len == 0 || page.checked_add(len).is_none() {
            return Err(Malformed("a chunk is out of bounds"));
        }
        Ok(Pointer { volume, page, len, outline: rest.0 })
    }

    pub fn encode(self, out: &mut Vec<u8>) {
        out.push(MARK);
        out.fixed(self.volume);
        out.varint(self.page.into());
        out.varint(self.len.into());
        out.extend_from_slice(self.outline);
    }

    pub fn pages(self) -> Range<u32> {
        self.page..self.page + self.len.div_ceil(PAGE_BYTES as u32)
    }

    /// Where the chunk lies in its volume.
    pub fn place(self) -> Range<usize> {
        let start = self.page as usize * PAGE_BYTES;
        start..start + self.len as usize
    }

    pub fn disk_bytes(self) -> u64 {
        (self.pages().len() * PAGE_BYTES) as u64
    }
}
