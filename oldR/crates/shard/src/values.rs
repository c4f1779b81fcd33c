//! What the engine holds under the keys of items and marks (format 3). Numbers are varints.
//!
//! ```text
//! item      version × 2, + 1 with a TTL │ [shard time of its expiry] │ value
//! log       version │ trim mark │ maximum age │ expired before │ first generation │ last erased
//! drop      version
//! erasure   shard time of the record
//! ```

use std::time::Duration;

use flotilla_types::ShardTime;
use flotilla_types::codec::{Decoder, Encode, Malformed};

#[derive(Clone, Copy, Debug)]
pub(crate) struct StoredItem<'a> {
    pub version: u64,
    /// The first time at which it is absent.
    pub expiry: ShardTime,
    pub value: &'a [u8],
}

impl<'a> StoredItem<'a> {
    #[inline]
    pub fn decode(stored: &'a [u8]) -> Result<StoredItem<'a>, Malformed> {
        let mut decoder = Decoder(stored);
        let code = decoder.varint()?;
        let expiry = if code & 1 == 1 { ShardTime(decoder.varint()?) } else { ShardTime::NEVER };
        Ok(StoredItem { version: code >> 1, expiry, value: decoder.0 })
    }

    #[inline]
    pub fn encode(self, out: &mut Vec<u8>) {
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

/// The value of a drop or an erasure.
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
    pub max_age: Option<Duration>,
    /// Records appended before this had expired when `max_age` last changed.
    pub expired_before: ShardTime,
    /// That of the shard's [rules](crate::max_ages) when `max_age` last changed.
    pub first_generation: u64,
    /// No later record is erased.
    pub last_erased: u64,
}

impl LogState {
    pub fn dropped_at(version: u64) -> LogState {
        LogState { version, mark: version, ..LogState::default() }
    }

    /// Given that the partition's logs were last dropped at `version`, or 0 if never.
    pub fn after_drop(self, version: u64) -> LogState {
        if self.version < version { LogState::dropped_at(version) } else { self }
    }

    pub fn decode(stored: &[u8]) -> Result<LogState, Malformed> {
        let mut decoder = Decoder(stored);
        Ok(LogState {
            version: decoder.varint()?,
            mark: decoder.varint()?,
            max_age: decode_age(&mut decoder)?,
            expired_before: ShardTime(decoder.varint()?),
            first_generation: decoder.varint()?,
            last_erased: decoder.varint()?,
        })
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.varint(self.version);
        out.varint(self.mark);
        out.varint(age_code(self.max_age));
        out.varint(self.expired_before.0);
        out.varint(self.first_generation);
        out.varint(self.last_erased);
    }
}

/// 0 for no age; otherwise its milliseconds, rounded up, plus one.
pub(crate) fn age_code(age: Option<Duration>) -> u64 {
    age.map_or(0, |age| (age.as_nanos().div_ceil(1_000_000) + 1).try_into().unwrap_or(u64::MAX))
}

pub(crate) fn decode_age(decoder: &mut Decoder) -> Result<Option<Duration>, Malformed> {
    Ok(decoder.varint()?.checked_sub(1).map(Duration::from_millis))
}
