//! What the engine holds under the keys of items, records and logs (format 2).
//!
//! ```text
//! item     version varint    │ value
//! record   shard time varint │ value
//! log      trim mark varint  │ maximum age
//! ```

use std::time::Duration;

use flotilla_types::codec::{Decoder, Encode, Malformed};

use crate::{EngineError, View};

/// Splits an item into its version and value, or a record into its time and value.
#[inline]
pub(crate) fn split(stored: &[u8]) -> Result<(u64, &[u8]), Malformed> {
    let mut decoder = Decoder(stored);
    Ok((decoder.varint()?, decoder.0))
}

/// The number that a counter's value spells.
pub(crate) fn parse_counter(value: &[u8]) -> Option<i64> {
    const LONGEST: usize = "-9223372036854775808".len();
    if value.len() > LONGEST {
        return None;
    }
    str::from_utf8(value).ok()?.parse().ok()
}

/// Stored only for logs that were trimmed or given a maximum age, so that appends can be blind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct LogState {
    /// Records below this position are gone, whether or not the engine still holds them.
    pub mark: u64,
    pub max_age: Option<Duration>,
}

impl LogState {
    pub fn read(view: &dyn View, key: &[u8]) -> Result<LogState, EngineError> {
        Ok(view.get(key)?.map(|stored| LogState::decode(&stored)).transpose()?.unwrap_or_default())
    }

    pub fn decode(stored: &[u8]) -> Result<LogState, Malformed> {
        let mut decoder = Decoder(stored);
        Ok(LogState { mark: decoder.varint()?, max_age: decode_age(&mut decoder)? })
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.varint(self.mark);
        out.varint(age_code(self.max_age));
    }
}

/// 0 for no age; otherwise its milliseconds, rounded up, plus one.
pub(crate) fn age_code(age: Option<Duration>) -> u64 {
    age.map_or(0, |age| (age.as_nanos().div_ceil(1_000_000) + 1).try_into().unwrap_or(u64::MAX))
}

pub(crate) fn decode_age(decoder: &mut Decoder) -> Result<Option<Duration>, Malformed> {
    Ok(decoder.varint()?.checked_sub(1).map(Duration::from_millis))
}
