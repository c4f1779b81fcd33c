//! One sealed value: how it is compressed.
//!
//! ```text
//! chunk   the value │ 0 │ CRC-32,  padded to a whole page
//!     or  length of the value │ the value, as a frame of Zstandard │ 2 │ CRC-32
//! ```
//!
//! The checksum is that of a [blob](crate::blob)'s block, with the volume for the blob. There is no
//! dictionary, since one would keep users' text beyond a purge.

use std::cell::RefCell;

use bytes::Bytes;
use flotilla_types::codec::{Decoder, Encode, Malformed};
use zstd::bulk::{Compressor, Decompressor};

use crate::Result;
use crate::blob::CHECKSUM_BYTES;

const PLAIN: u8 = 0;
const ZSTANDARD: u8 = 2;
const LEVEL: i32 = 3;
/// A larger value is left plain, so that no wrong length can cost more memory than this.
const MOST_EXPANDED_BYTES: usize = 64 << 20;

thread_local! {
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// A value as it would be sealed.
#[derive(Debug)]
pub struct Chunk {
    pub(super) contents: Bytes,
    pub(super) value_bytes: usize,
}

impl Chunk {
    /// Without its padding.
    pub fn stored_bytes(&self) -> usize {
        self.contents.len() + CHECKSUM_BYTES
    }
}

/// Makes chunks.
#[derive(Default)]
pub(crate) struct Press(Option<Compressor<'static>>);

impl std::fmt::Debug for Press {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Press").finish_non_exhaustive()
    }
}

impl Press {
    pub fn compress(&mut self, value: &[u8], may_compress: bool) -> Result<Chunk> {
        let mut contents = Vec::with_capacity(value.len() + 1);
        if may_compress && value.len() <= MOST_EXPANDED_BYTES {
            let compressor = match &mut self.0 {
                Some(compressor) => compressor,
                unmade => unmade.insert(Compressor::new(LEVEL)?),
            };
            contents.varint(value.len() as u64);
            contents.extend(compressor.compress(value)?);
            contents.push(ZSTANDARD);
        }
        if contents.is_empty() || contents.len() > value.len() / 16 * 15 {
            contents.clear();
            contents.extend_from_slice(value);
            contents.push(PLAIN);
        }
        Ok(Chunk { contents: contents.into(), value_bytes: value.len() })
    }
}

pub(super) fn expand(contents: &[u8]) -> Result<Bytes, Malformed> {
    const BAD: Malformed = Malformed("a chunk does not decompress");
    match contents.split_last() {
        Some((&PLAIN, value)) => Ok(Bytes::copy_from_slice(value)),
        Some((&ZSTANDARD, rest)) => {
            let mut rest = Decoder(rest);
            let len = Some(rest.varint()? as usize).filter(|len| *len <= MOST_EXPANDED_BYTES);
            let mut value = Vec::with_capacity(len.ok_or(BAD)?);
            let got =
                DECOMPRESSOR.with_borrow_mut(|it| it.decompress_to_buffer(rest.0, &mut value));
            (got.ok() == len).then(|| value.into()).ok_or(BAD)
        }
        _ => Err(BAD),
    }
}
