//! What the engine holds under the keys of items and marks (format 5). Numbers are varints.
//!
//! ```text
//! item      1 │ checksum u32 │ version × 2, + 1 with a TTL │ [shard time of its expiry] │ value
//! log       version │ trim mark │ maximum age │ expired before │ first generation │ last erased
//!           │ [the end of its stream]                                                        format 6
//!           │ [restored at │ shown mark], and then 0 stands for no stream                     format 7
//!           │ [the room's past shards], in the log that stands for a restored room           format 7
//! drop      version
//! erasure   shard time of the record │ [1 │ checksum u32 │ the bytes that replace it]
//! ```
//!
//! An item of format 3 or 4 begins with its version, and an erasure has only the time.

use std::time::Duration;

use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{ShardTime, lifetime_ms};

use crate::checksum::{Checksum, Value};
use crate::{Damage, keys};

/// No version is 0. With a bit flipped it is still odd, or 0, so it cannot pass for an old item unless
/// that has a TTL, which no release of format 3 or 4 offered.
const CHECKED: u8 = 1;

#[derive(Clone, Copy, Debug)]
pub(crate) struct StoredItem<'a> {
    pub version: u64,
    /// The first time at which it is absent.
    pub expiry: ShardTime,
    pub value: &'a [u8],
    pub checksum: Option<Checksum>,
}

impl<'a> StoredItem<'a> {
    #[inline]
    pub fn new(key: &[u8], version: u64, expiry: ShardTime, value: Value<'a>) -> StoredItem<'a> {
        let item = StoredItem { version, expiry, value: value.bytes, checksum: None };
        StoredItem { checksum: value.checksum(key, item.number()), ..item }
    }

    /// For whoever only moves it, or judges whether it is garbage.
    #[inline]
    pub fn decode(stored: &'a [u8]) -> Result<StoredItem<'a>, Malformed> {
        match stored {
            [CHECKED, rest @ ..] => StoredItem::decode_rest(rest, true),
            _ => StoredItem::decode_rest(stored, false),
        }
    }

    /// For whoever hands on its value or acts on it.
    #[inline]
    pub fn checked(key: &[u8], stored: &'a [u8]) -> Result<StoredItem<'a>, Box<Damage>> {
        let fitting = |rest| {
            let item = StoredItem::decode_rest(rest, true).ok()?;
            item.checksum?.fits(item.value, key, item.number()).then_some(item)
        };
        let item = match *stored {
            [CHECKED, ref rest @ ..] => fitting(rest),
            [0, ..] => None,
            [first, ref rest @ ..] if first & 1 == 1 && fitting(rest).is_some() => None,
            _ => StoredItem::decode_rest(stored, false).ok(),
        };
        item.ok_or_else(|| Damage::altered(key, "a key's value"))
    }

    #[inline]
    fn decode_rest(rest: &'a [u8], has_checksum: bool) -> Result<StoredItem<'a>, Malformed> {
        let mut decoder = Decoder(rest);
        let checksum = has_checksum.then(|| Checksum::decode(&mut decoder)).transpose()?;
        let code = decoder.varint()?;
        let expiry = if code & 1 == 1 { ShardTime(decoder.varint()?) } else { ShardTime::NEVER };
        Ok(StoredItem { version: code >> 1, expiry, value: decoder.0, checksum })
    }

    /// What its checksum is bound to, besides its key.
    #[inline]
    fn number(self) -> u64 {
        self.version ^ self.expiry.0.rotate_left(32)
    }

    #[inline]
    pub fn encode(self, out: &mut Vec<u8>) {
        if let Some(Checksum([a, b, c, d])) = self.checksum {
            out.extend_from_slice(&[CHECKED, a, b, c, d]);
        }
        let expires = self.expiry != ShardTime::NEVER;
        out.varint(self.version << 1 | u64::from(expires));
        if expires {
            out.varint(self.expiry.0);
        }
        out.extend_from_slice(self.value);
    }
}

/// The number that a counter's value spells.
pub(crate) fn parse_counter(value: &[u8]) -> Option<i64> {
    const LONGEST: usize = "-9223372036854775808".len();
    if value.len() > LONGEST {
        return None;
    }
    str::from_utf8(value).ok()?.parse().ok()
}

/// What became of a record. Its pack only ever loses its bytes, so no pack grows: those that replace
/// them stay here for as long as the record lasts.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Erasure<'a> {
    pub appended_at: ShardTime,
    /// Its checksum is bound to the record's log and position.
    pub replacement: Option<(&'a [u8], Checksum)>,
}

impl<'a> Erasure<'a> {
    pub fn decode(stored: &'a [u8]) -> Result<Erasure<'a>, Malformed> {
        let mut decoder = Decoder(stored);
        let appended_at = ShardTime(decoder.varint()?);
        match decoder.0 {
            [] => Ok(Erasure { appended_at, replacement: None }),
            &[1, a, b, c, d, ref bytes @ ..] => {
                Ok(Erasure { appended_at, replacement: Some((bytes, Checksum([a, b, c, d]))) })
            }
            _ => Err(Malformed("unknown kind of erasure")),
        }
    }

    /// Of the one that is stored under `key`.
    pub fn check(self, key: &[u8]) -> Result<(), Box<Damage>> {
        let (log, position) = (keys::without_position(key), keys::position_of(key).unwrap_or(0));
        let fits = self.replacement.is_none_or(|(bytes, sum)| sum.fits(bytes, log, position));
        if fits { Ok(()) } else { Err(Damage::altered(key, "a record")) }
    }

    pub fn encode(self, out: &mut Vec<u8>) {
        out.varint(self.appended_at.0);
        if let Some((bytes, Checksum([a, b, c, d]))) = self.replacement {
            out.extend_from_slice(&[1, a, b, c, d]);
            out.extend_from_slice(bytes);
        }
    }
}

/// The value of a drop, or the time in an erasure.
pub(crate) fn number(stored: &[u8]) -> Result<u64, Malformed> {
    Decoder(stored).varint()
}

/// Stored only for logs that had more done to them than appends, so that appends can be blind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct LogState {
    /// The shard's counter when this was written.
    pub version: u64,
    /// Records below this position are gone, whether or not the engine still holds them.
    pub mark: u64,
    /// The trim mark that clients are told. It differs only in a log that was restored.
    pub shown_mark: u64,
    /// The version at which a [restore](crate::apply::restored_log) began it, or 0.
    pub restored_at: u64,
    pub max_age: Option<Duration>,
    /// Records appended before this had expired when `max_age` last changed.
    pub expired_before: ShardTime,
    /// That of the shard's [rules](crate::max_ages) when `max_age` last changed.
    pub first_generation: u64,
    /// No later record is erased.
    pub last_erased: u64,
    /// If it is the log of a stream that has rules: when all the records before then expire.
    pub stream_end: Option<ShardTime>,
}

impl LogState {
    pub fn dropped_at(version: u64) -> LogState {
        LogState { version, mark: version, shown_mark: version, ..LogState::default() }
    }

    /// When its stream ended, if it has.
    #[inline]
    pub fn ended_by(&self, now: ShardTime) -> Option<ShardTime> {
        self.stream_end.filter(|&end| end <= now)
    }

    /// When its stream will end, if it is yet to.
    pub fn ends_after(&self, now: ShardTime) -> Option<ShardTime> {
        self.stream_end.filter(|&end| now < end && end != ShardTime::NEVER)
    }

    /// Given that the partition's logs were last dropped at `version`, or 0 if never.
    pub fn after_drop(self, version: u64) -> LogState {
        if self.version < version { LogState::dropped_at(version) } else { self }
    }

    pub fn decode(stored: &[u8]) -> Result<LogState, Malformed> {
        LogState::decode_from(&mut Decoder(stored))
    }

    /// It leaves any [past shards](crate::past_shards) unread.
    #[inline]
    pub fn decode_from(decoder: &mut Decoder) -> Result<LogState, Malformed> {
        let (version, mark) = (decoder.varint()?, decoder.varint()?);
        let mut state = LogState {
            version,
            mark,
            shown_mark: mark,
            restored_at: 0,
            max_age: decode_age(decoder)?,
            expired_before: ShardTime(decoder.varint()?),
            first_generation: decoder.varint()?,
            last_erased: decoder.varint()?,
            stream_end: (!decoder.is_empty())
                .then(|| decoder.varint().map(ShardTime))
                .transpose()?,
        };
        if !decoder.is_empty() {
            state.stream_end.take_if(|end| *end == ShardTime(0));
            (state.restored_at, state.shown_mark) = (decoder.varint()?, decoder.varint()?);
        }
        Ok(state)
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.varint(self.version);
        out.varint(self.mark);
        out.varint(age_code(self.max_age));
        out.varint(self.expired_before.0);
        out.varint(self.first_generation);
        out.varint(self.last_erased);
        if self.restored_at > 0 {
            let stream_end = self.stream_end.map_or(0, |end| end.0.max(1));
            [stream_end, self.restored_at, self.shown_mark]
                .into_iter()
                .for_each(|it| out.varint(it));
        } else if let Some(end) = self.stream_end {
            out.varint(end.0);
        }
    }
}

/// 0 for no age; otherwise its milliseconds, rounded up, plus one.
pub(crate) fn age_code(age: Option<Duration>) -> u64 {
    age.map_or(0, |age| lifetime_ms(age).saturating_add(1))
}

pub(crate) fn decode_age(decoder: &mut Decoder) -> Result<Option<Duration>, Malformed> {
    Ok(decoder.varint()?.checked_sub(1).map(Duration::from_millis))
}
