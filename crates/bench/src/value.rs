//! Values that prove where they belong, so that checking a read needs no copy of what was written.
//!
//! ```text
//! │ random body │ stamp ^ low (8) │ mix(stamp) ^ high (8) │     (high, low) = XXH3_128(body, seed: place)
//! ```
//!
//! Every byte looks random, so nothing compresses, unless the workload asks for [JSON](crate::json). The proof
//! does not depend on the run, so values left by earlier runs pass too, of either kind.

use std::sync::LazyLock;

use bytes::Bytes;
use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use crate::json;
use crate::workload::Values;

pub const MIN_VALUE_BYTES: usize = 24;
const PROOF_BYTES: usize = 16;
pub const ROOM_PREFIX: &str = "bench-";
pub const LOG: Bytes = Bytes::from_static(b"messages");
pub const HISTORY: Bytes = Bytes::from_static(b"history");
/// Sorts just after every `Key` and `NewKeyAfter`.
pub const END_OF_KEYS: Bytes = Bytes::from_static(b"cursor.");

/// Where a value goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub room: u32,
    pub slot: Slot,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Slot {
    Log,
    /// One of the keys that are overwritten.
    Key(u16),
    /// A key of its own, named after the value's stamp.
    NewKey,
    /// Likewise, but sorted just after one of the keys, where scans come across it.
    NewKeyAfter(u16),
    Counter(u16),
    /// The log of old messages, which only the preload writes.
    History,
}

/// Names one write: its writer, drawn at random, above a serial number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stamp(pub u64);

impl Stamp {
    const SERIAL_BITS: u32 = 34;
    pub const PRELOADED: Stamp = Stamp(0);

    pub fn first(rng: &mut impl Rng) -> Stamp {
        Stamp(rng.random::<u64>() << Self::SERIAL_BITS)
    }

    pub fn has_same_writer(self, other: Stamp) -> bool {
        (self.0 ^ other.0) >> Self::SERIAL_BITS == 0
    }
}

/// The names of the first keys, which are all that most workloads have.
static KEY_NAMES: LazyLock<[String; 256]> =
    LazyLock::new(|| std::array::from_fn(|key| key_name(key as u16)));

fn key_name(key: u16) -> String {
    format!("cursor-{key}")
}

pub fn write_room_name(room: u32, name: &mut Vec<u8>) {
    let mut digits = itoa::Buffer::new();
    let digits = digits.format(room).as_bytes();
    // With room to spare, `Bytes` would need a second allocation.
    name.reserve_exact(ROOM_PREFIX.len() + digits.len());
    name.extend_from_slice(ROOM_PREFIX.as_bytes());
    name.extend_from_slice(digits);
}

pub fn room_name(room: u32) -> Bytes {
    let mut name = Vec::new();
    write_room_name(room, &mut name);
    name.into()
}

impl Place {
    /// Distinct for each place.
    pub fn id(self) -> u64 {
        let slot = match self.slot {
            Slot::Log => 1,
            Slot::NewKey => 2,
            Slot::Key(key) => 3 + u64::from(key),
            Slot::NewKeyAfter(key) => 1 << 17 | u64::from(key),
            Slot::Counter(key) => 1 << 18 | u64::from(key),
            Slot::History => 1 << 19,
        };
        u64::from(self.room) << 32 | slot
    }

    /// Its cell in a table of `2^bits`.
    pub fn cell(self, bits: u32) -> usize {
        (xxh3_64(&self.id().to_le_bytes()) >> (64 - bits)) as usize
    }

    /// The place of a key that a scan returned.
    pub fn of_key(room: u32, name: &[u8]) -> Option<Place> {
        let name = str::from_utf8(name).ok()?.strip_prefix("cursor-")?;
        let slot = match name.split_once('+') {
            Some((key, _)) => Slot::NewKeyAfter(key.parse().ok()?),
            None => Slot::Key(name.parse().ok()?),
        };
        Some(Place { room, slot })
    }

    /// The name of the log or key.
    pub fn name(self, stamp: Stamp) -> Bytes {
        match self.slot {
            Slot::Log => LOG,
            Slot::History => HISTORY,
            Slot::Key(key) => match KEY_NAMES.get(usize::from(key)) {
                Some(name) => Bytes::from_static(name.as_bytes()),
                None => key_name(key).into(),
            },
            Slot::NewKey => [u64::from(self.room), stamp.0].map(u64::to_be_bytes).concat().into(),
            Slot::NewKeyAfter(key) => format!("cursor-{key}+{:016x}", stamp.0).into(),
            Slot::Counter(key) => format!("counter-{key}").into(),
        }
    }

    pub fn make_value(
        self,
        stamp: Stamp,
        bytes: usize,
        values: Values,
        rng: &mut impl Rng,
    ) -> Bytes {
        let prove = |body: &[u8]| xxh3_128_with_seed(body, self.id()) ^ seal(stamp);
        if values == Values::Json && bytes >= json::LEAST_BYTES {
            return json::make(bytes, rng, prove).into();
        }
        let mut value = vec![0; bytes];
        let (body, proof) =
            value.split_last_chunk_mut::<PROOF_BYTES>().expect("sizes are validated");
        rng.fill_bytes(body);
        *proof = prove(body).to_le_bytes();
        value.into()
    }

    /// The value's stamp, if a load generator wrote this value for this place.
    pub fn stamp_of(self, value: &[u8]) -> Option<Stamp> {
        let (body, proof) = json::split(value).or_else(|| {
            let (body, proof) = value.split_last_chunk::<PROOF_BYTES>()?;
            Some((body, u128::from_le_bytes(*proof)))
        })?;
        let sealed = proof ^ xxh3_128_with_seed(body, self.id());
        let stamp = Stamp(sealed as u64);
        (seal(stamp) == sealed).then_some(stamp)
    }
}

fn seal(stamp: Stamp) -> u128 {
    u128::from(xxh3_64(&stamp.0.to_le_bytes())) << 64 | u128::from(stamp.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_end_with_their_number_in_decimal() {
        assert_eq!([0, u32::MAX].map(room_name), ["bench-0", "bench-4294967295"]);
        let name = |key| Place { room: 1, slot: Slot::Key(key) }.name(Stamp(0));
        assert_eq!([0, 255, 256].map(name), ["cursor-0", "cursor-255", "cursor-256"]);
    }

    #[test]
    fn a_value_passes_only_intact_and_in_its_place() {
        let place = Place { room: 5, slot: Slot::Key(3) };
        for (bytes, values) in [(32, Values::Random), (32, Values::Json), (200, Values::Json)] {
            let value = place.make_value(Stamp(42), bytes, values, &mut rand::rng());
            assert_eq!(place.stamp_of(&value), Some(Stamp(42)));
            assert_eq!(Place { room: 6, ..place }.stamp_of(&value), None);
            assert_eq!(Place { slot: Slot::Key(4), ..place }.stamp_of(&value), None);
            for at in 0..value.len() {
                let mut damaged = value.to_vec();
                damaged[at] ^= 1;
                assert_eq!(place.stamp_of(&damaged), None);
                assert_eq!(place.stamp_of(&value[..at]), None);
            }
        }
    }
}
