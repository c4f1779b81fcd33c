//! The checksum that a value keeps for as long as it is stored (format 5).
//!
//! It is the low 32 bits of the XXH3-64 of the item's or the log's key, after the slot. The seed is the
//! value's own XXH3-64, plus the version and expiry or the position. So a value that turns up under
//! another name or number fails too.
//!
//! Invariant: a value's hash is one that has just passed its command's [seal](crate::seal), and nothing
//! makes a checksum again from stored bytes. Checkpoints, compactions, caches and snapshots copy it, and
//! whatever hands the value on checks it. Values of formats 3 and 4 have none.

use flotilla_types::codec::{Decoder, Malformed};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::keys;

/// The bytes of an item or a record, on their way from a command to a buffer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Value<'a> {
    pub bytes: &'a [u8],
    /// `None` if the command is of format 3 or 4, which must lead to the state that it always has.
    pub hash: Option<u64>,
}

impl<'a> Value<'a> {
    /// That of a marker.
    pub const NONE: Value<'static> = Value { bytes: &[], hash: None };

    /// For one that the shard has worked out itself.
    pub fn computed(bytes: &'a [u8], is_checked: bool) -> Value<'a> {
        Value { bytes, hash: is_checked.then(|| xxh3_64(bytes)) }
    }

    #[inline]
    pub fn checksum(self, key: &[u8], number: u64) -> Option<Checksum> {
        self.hash.map(|hash| Checksum::bound(hash, key, number))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Checksum(pub [u8; 4]);

impl Checksum {
    #[inline]
    pub fn decode(decoder: &mut Decoder) -> Result<Checksum, Malformed> {
        decoder.array().map(Checksum)
    }

    #[inline]
    pub fn fits(self, value: &[u8], key: &[u8], number: u64) -> bool {
        self == Checksum::bound(xxh3_64(value), key, number)
    }

    #[inline]
    fn bound(hash: u64, key: &[u8], number: u64) -> Checksum {
        let bound = xxh3_64_with_seed(&key[keys::HEAD..], hash.wrapping_add(number));
        Checksum((bound as u32).to_le_bytes())
    }
}

#[cfg(test)]
mod tests {
    use flotilla_types::{RecordKind, ShardTime};

    use super::*;
    use crate::Slot;
    use crate::keys::Partition;
    use crate::pack::{self, Origin, Packed, Times};
    use crate::values::StoredItem;

    const VALUES: [&[u8]; 4] = [b"", b"7", b"\0\0\0\0\0\0\0\0\0", &[1; 300]];

    fn each_flip(sound: &[u8]) -> impl Iterator<Item = Vec<u8>> {
        (0..8 * sound.len()).map(|bit| {
            let mut flipped = sound.to_vec();
            flipped[bit / 8] ^= 1 << (bit % 8);
            flipped
        })
    }

    #[test]
    fn no_flipped_bit_makes_an_item_pass_as_sound_or_as_old() {
        let key = Partition::new(Slot(1), b"room").item(b"key");
        for bytes in VALUES {
            for (version, expiry) in [(1, ShardTime::NEVER), (1 << 45, ShardTime(900))] {
                let mut sound = Vec::new();
                StoredItem::new(&key, version, expiry, Value::computed(bytes, true))
                    .encode(&mut sound);
                assert_eq!(StoredItem::checked(&key, &sound).unwrap().value, bytes);
                assert!(each_flip(&sound).all(|it| StoredItem::checked(&key, &it).is_err()));
            }
        }
    }

    #[test]
    fn a_pack_with_checksums_is_not_joined_to_one_with_old_records() {
        let log = Partition::new(Slot(1), b"room").log(b"log");
        let packs_left = |are_checked: [bool; 2]| {
            let (mut joiner, mut packs) = (pack::Joiner::default(), 0);
            let mut count = |_: &[u8], _: Option<&[u8]>| {
                packs += 1;
                Ok(())
            };
            for (position, is_checked) in [9, 5].into_iter().zip(are_checked) {
                let (times, kind, value) = (Times::default(), RecordKind::Data, VALUES[1]);
                let checksum = Value::computed(value, is_checked).checksum(&log, position);
                let mut one = pack::Builder::default();
                one.push(
                    Packed {
                        position,
                        shown: position,
                        stored_target: 0,
                        times,
                        kind,
                        value,
                        checksum,
                    },
                    Origin::Appended,
                );
                joiner.push(&crate::keys::record(&log, position), one.bytes(), &mut count).unwrap();
            }
            joiner.flush(&mut count).unwrap();
            packs
        };
        let pairs = [[true, true], [false, false], [true, false], [false, true]];
        assert_eq!(pairs.map(packs_left), [1, 1, 2, 2]);
    }

    /// Its times are not covered.
    #[test]
    fn no_flipped_bit_makes_a_pack_give_other_bytes() {
        let log = Partition::new(Slot(1), b"room").log(b"log");
        for value in VALUES {
            let mut sound = pack::Builder::default();
            for position in [9, 5] {
                let checksum = Value::computed(value, true).checksum(&log, position);
                let (times, kind) = (Times::default(), RecordKind::Data);
                sound.push(
                    Packed {
                        position,
                        shown: position,
                        stored_target: 0,
                        times,
                        kind,
                        value,
                        checksum,
                    },
                    Origin::Appended,
                );
            }
            for flipped in each_flip(sound.bytes()) {
                // A read ends at the first that is undecodable or fails.
                let records = pack::records(9, &flipped).map_while(Result::ok);
                for (it, position) in records.take_while(|it| it.check(&log).is_ok()).zip([9, 5]) {
                    let is_sound = (it.position, it.value) == (position, value);
                    assert!(is_sound || it.kind != RecordKind::Data, "{flipped:?} gives {it:?}");
                }
            }
        }
    }
}
