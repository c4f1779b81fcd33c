//! Compresses blocks of entries, for as long as that pays.
//!
//! ```text
//! stored block   entries │ 0
//!            or  length of the entries │ the entries, in LZ4's block format │ 1
//! ```

use bytes::Bytes;
use flotilla_types::codec::{Decoder, Encode, Malformed};
use lz4_flex::block::{compress_into, decompress_into, get_maximum_output_size};

const PLAIN: u8 = 0;
const LZ4: u8 = 1;
/// LZ4 cannot do better.
const BEST_RATIO: usize = 255;
const MOST_SKIPPED: u32 = 128;

#[derive(Debug, Default)]
pub(super) struct Compressor {
    compressed: Vec<u8>,
    /// Each block that does not shrink doubles how many are then left as they are, untried. So
    /// values that are random, or already compressed, cost next to nothing.
    backoff: u32,
    skips: u32,
}

impl Compressor {
    /// Turns `block` into its stored form.
    pub fn store(&mut self, block: &mut Vec<u8>, may_compress: bool) {
        let is_compressed = may_compress && self.try_compress(block);
        block.push(if is_compressed { LZ4 } else { PLAIN });
    }

    fn try_compress(&mut self, block: &mut Vec<u8>) -> bool {
        if self.skips > 0 {
            self.skips -= 1;
            return false;
        }
        self.compressed.resize(get_maximum_output_size(block.len()), 0);
        let len = compress_into(block, &mut self.compressed).expect("there is room for the worst");
        if len > block.len() / 5 * 4 {
            self.backoff = MOST_SKIPPED.min(2 * self.backoff + 1);
            self.skips = self.backoff;
            return false;
        }
        let plain_len = block.len() as u64;
        block.clear();
        block.varint(plain_len);
        block.extend_from_slice(&self.compressed[..len]);
        self.backoff = 0;
        true
    }
}

/// The entries of a stored block.
pub(crate) fn expand(mut stored: Bytes) -> Result<Bytes, Malformed> {
    const BAD: Malformed = Malformed("a block does not decompress");
    match stored.split_last() {
        Some((&PLAIN, entries)) => {
            stored.truncate(entries.len());
            Ok(stored)
        }
        Some((&LZ4, rest)) => {
            let mut rest = Decoder(rest);
            let len =
                Some(rest.varint32()? as usize).filter(|len| len / BEST_RATIO <= rest.0.len());
            let mut entries = vec![0; len.ok_or(BAD)?];
            let is_whole = decompress_into(rest.0, &mut entries).is_ok_and(|got| Some(got) == len);
            is_whole.then(|| entries.into()).ok_or(BAD)
        }
        _ => Err(BAD),
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn random_blocks_are_seldom_tried_and_compression_resumes_after_them() {
        let (mut compressor, mut rng) = (Compressor::default(), SmallRng::seed_from_u64(1));
        let mut is_compressed = |is_random: bool| {
            let mut block = vec![7; 1000];
            rng.fill_bytes(&mut block[..if is_random { 1000 } else { 10 }]);
            let mut stored = block.clone();
            compressor.store(&mut stored, true);
            assert_eq!(expand(stored.clone().into()).unwrap(), block);
            stored.len() < block.len()
        };
        assert!(is_compressed(false));
        assert!((0..1000).all(|_| !is_compressed(true)));
        let skipped = (0..1000).filter(|_| !is_compressed(false)).count() as u32;
        assert!((1..=MOST_SKIPPED).contains(&skipped));
    }
}
