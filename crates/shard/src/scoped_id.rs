//! A request id within its partition, which is what a shard remembers.
//!
//! ```text
//! hashed   the id's date, 6 bytes │ first 10 bytes of SHA-256(id │ partition) │ token u32
//! summed   first 8 bytes of the id │ last 8 bytes of the id + hash, u64 │ token u32      big-endian
//! ```
//!
//! The token is the top 32 bits of the partition's XXH3-64, so the ids of a range of tokens can be
//! picked out.
//!
//! Two hashed ids of one millisecond and one token are the same with one chance in 2^80, which is
//! less than that of two random UUIDv7s. Nobody can choose an id to match another.
//!
//! Format 3 summed them, with an XXH3-64 of the partition that was seeded with the id's first 8 bytes.
//! A caller could subtract the difference between two partitions' hashes. Which dates still go that
//! way is [part of a shard's state](crate::request_ids::IdExpiry::is_summed). A write of format 6 is remembered hashed
//! whatever its date, so an id of those dates is looked for in both forms.

use flotilla_types::{RequestId, Token, WallTime};
use sha2::{Digest, Sha256};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Sorts by age, as a [`RequestId`] does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct ScopedId(pub [u8; 20]);

impl ScopedId {
    pub const MAX: ScopedId = ScopedId([u8::MAX; _]);

    #[inline]
    pub fn hashed(id: RequestId, partition: &[u8], token: Token) -> ScopedId {
        let hash = Sha256::new().chain_update(id.0).chain_update(partition).finalize();
        let mut bytes = [0; 20];
        bytes[..6].copy_from_slice(&id.0[..6]);
        bytes[6..16].copy_from_slice(&hash[..10]);
        bytes[16..].copy_from_slice(&token.0.to_be_bytes());
        ScopedId(bytes)
    }

    pub fn summed(id: RequestId, partition: &[u8], token: Token) -> ScopedId {
        let id = u128::from_be_bytes(id.0);
        let (high, low) = ((id >> 64) as u64, id as u64);
        let low = low.wrapping_add(xxh3_64_with_seed(partition, high));
        ScopedId::from_parts(high, low, token.0)
    }

    /// No id made at `time` or later sorts before this.
    pub fn first_at(time: WallTime) -> ScopedId {
        ScopedId::from_parts(time.0 << 16, 0, 0)
    }

    /// No id of the same date sorts after this.
    pub fn last_of_its_date(mut self) -> ScopedId {
        self.0[6..].fill(u8::MAX);
        self
    }

    /// When the id was made, by its maker's clock.
    #[inline]
    pub fn time(self) -> WallTime {
        WallTime((self.rank().0 >> 80) as u64)
    }

    pub fn token(self) -> Token {
        Token(self.rank().1)
    }

    /// Orders ids as their bytes do, in a few instructions.
    #[inline]
    pub fn rank(self) -> (u128, u32) {
        let [id @ .., a, b, c, d] = self.0;
        (u128::from_be_bytes(id), u32::from_be_bytes([a, b, c, d]))
    }

    #[inline]
    fn from_parts(high: u64, low: u64, token: u32) -> ScopedId {
        let mut bytes = [0; 20];
        bytes[..8].copy_from_slice(&high.to_be_bytes());
        bytes[8..16].copy_from_slice(&low.to_be_bytes());
        bytes[16..].copy_from_slice(&token.to_be_bytes());
        ScopedId(bytes)
    }
}
