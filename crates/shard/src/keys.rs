//! Where everything lies in the engine's one ordered key space (format 2).
//!
//! ```text
//! Engine   0
//! Host     1 │ number u64
//! Headers  2 │ slot u32
//! Logs     3 │ slot u32 │ partition blob │ log blob
//! Ids      4 │ slot u32 │ period u64     │ newest scoped id in the pack
//! Items    5 │ slot u32 │ partition blob │ key
//! Records  6 │ slot u32 │ partition blob │ log blob │ !position u64
//! ```
//!
//! Integers are big-endian. Positions are inverted, so that the latest records are a forward scan.
//! The space comes before the slot, so that data with like lifetimes share blocks and files:
//! loading reads only headers, and expired ids go without rewriting any record.

use std::ops::Range;
use std::time::Duration;

use flotilla_types::codec::{Decoder, Malformed};
use flotilla_types::{WallTime, limits};
use smallvec::SmallVec;

use crate::scoped_id::ScopedId;

/// Where one replica's data lies on one node. Never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Slot(pub u32);

pub(crate) type Key = SmallVec<[u8; 64]>;

/// The length of the space and the slot.
pub(crate) const HEAD: usize = 5;
const POSITION: usize = 8;

/// Request ids are grouped in periods of about two seconds.
const PERIOD_BITS: u32 = 11;
pub(crate) const ID_PERIOD: Duration = Duration::from_millis(1 << PERIOD_BITS);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Space {
    Host = 1,
    Headers,
    Logs,
    Ids,
    Items,
    Records,
}

impl Space {
    /// Those that a shard has a part of, in key order.
    pub const OF_SHARDS: [Space; 5] =
        [Space::Headers, Space::Logs, Space::Ids, Space::Items, Space::Records];

    pub fn of(key: &[u8]) -> Option<Space> {
        use Space::*;
        let number = usize::from(*key.first()?);
        [Host, Headers, Logs, Ids, Items, Records].get(number.checked_sub(1)?).copied()
    }

    pub fn range(self) -> Range<Key> {
        Key::from_slice(&[self as u8])..Key::from_slice(&[self as u8 + 1])
    }

    #[inline]
    pub fn head(self, slot: Slot) -> Key {
        let [a, b, c, d] = slot.0.to_be_bytes();
        Key::from_slice(&[self as u8, a, b, c, d])
    }

    pub fn slot_range(self, slot: Slot) -> Range<Key> {
        starting_with(self.head(slot))
    }
}

pub(crate) fn host(number: u64) -> Key {
    [Space::Host as u8].into_iter().chain(number.to_be_bytes()).collect()
}

#[inline]
pub(crate) fn item(slot: Slot, partition: &[u8], name: &[u8]) -> Key {
    let mut key = Space::Items.head(slot);
    push_name(&mut key, partition);
    key.extend_from_slice(name);
    key
}

#[inline]
pub(crate) fn log(slot: Slot, partition: &[u8], name: &[u8]) -> Key {
    let mut key = Space::Logs.head(slot);
    push_name(&mut key, partition);
    push_name(&mut key, name);
    key
}

#[inline]
pub(crate) fn record(log: &[u8], position: u64) -> Key {
    let mut key = Key::from_slice(log);
    key[0] = Space::Records as u8;
    key.extend_from_slice(&(!position).to_be_bytes());
    key
}

/// The keys of a log's records at `positions`.
pub(crate) fn records(log: &[u8], positions: Range<u64>) -> Range<Key> {
    record(log, positions.end.saturating_sub(1))..record(log, positions.start.saturating_sub(1))
}

/// The key of the log that a record belongs to.
pub(crate) fn log_of(record: &[u8]) -> Key {
    let mut key = Key::from_slice(group(record));
    key[0] = Space::Logs as u8;
    key
}

pub(crate) fn id_period(time: WallTime) -> u64 {
    time.0 >> PERIOD_BITS
}

#[inline]
pub(crate) fn id_period_start(time: WallTime) -> WallTime {
    WallTime(id_period(time) << PERIOD_BITS)
}

pub(crate) fn id_pack(slot: Slot, period: u64, newest: ScopedId) -> Key {
    let mut key = Space::Ids.head(slot);
    key.extend_from_slice(&period.to_be_bytes());
    key.extend_from_slice(&newest.0);
    key
}

/// Every pack that holds an id made at or after `time` has this key or a later one.
pub(crate) fn first_id_pack(slot: Slot, time: WallTime) -> Key {
    id_pack(slot, id_period(time), ScopedId::first_at(time))
}

/// What the keys that are looked up together share: a log's records, or a period's ids. Any other
/// key is a group by itself.
#[inline]
pub(crate) fn group(key: &[u8]) -> &[u8] {
    let suffix = match Space::of(key) {
        Some(Space::Records) if key.len() > HEAD + POSITION => POSITION,
        Some(Space::Ids) if key.len() > HEAD + size_of::<ScopedId>() => size_of::<ScopedId>(),
        _ => 0,
    };
    &key[..key.len() - suffix]
}

pub(crate) fn slot_of(key: &[u8]) -> Result<Slot, Malformed> {
    let [_, slot @ ..] = Decoder(key).array::<HEAD>()?;
    Ok(Slot(u32::from_be_bytes(slot)))
}

#[inline]
pub(crate) fn position_of(record: &[u8]) -> Result<u64, Malformed> {
    suffix(record).map(|bytes| !u64::from_be_bytes(bytes))
}

#[inline]
pub(crate) fn suffix<const N: usize>(key: &[u8]) -> Result<[u8; N], Malformed> {
    key.last_chunk().copied().ok_or(Malformed("a key is too short"))
}

/// The first key after `key`.
pub(crate) fn successor(key: &[u8]) -> Key {
    key.iter().copied().chain([0]).collect()
}

pub(crate) fn starting_with(prefix: Key) -> Range<Key> {
    let last = prefix.iter().rposition(|&byte| byte < u8::MAX).expect("no space is 255");
    let mut end = Key::from_slice(&prefix[..=last]);
    end[last] += 1;
    prefix..end
}

/// Reads a partition, a key or a log's name, and holds it to the published limit.
#[inline]
pub(crate) fn decode_name<'a>(decoder: &mut Decoder<'a>) -> Result<&'a [u8], Malformed> {
    let name = decoder.blob()?;
    if name.len() > limits::NAME_BYTES {
        return Err(Malformed("a name is too long"));
    }
    Ok(name)
}

#[inline]
fn push_name(key: &mut Key, name: &[u8]) {
    let mut length = name.len();
    while length >= 0x80 {
        key.push(length as u8 | 0x80);
        length >>= 7;
    }
    key.push(length as u8);
    key.extend_from_slice(name);
}
