//! How a command shows that it is still what the first node made (format 5).
//!
//! ```text
//! kind u8 │ stamp, 16 bytes │ seal u32 │ body blob │ value blob*
//!
//! fingerprint   XXH3-64 of the body, which seeds that of the first value's XXH3-64, and so on;
//!               the two halves of the last, each 1 if it is 0
//! seal          its low half ^ low 32 bits of the XXH3-64 of the kind and the stamp
//! ```
//!
//! The values lie apart, so that a command can be checked without being understood, and so that one
//! pass over each value both checks it and gives the hash from which its [checksum](crate::checksum) is made.
//!
//! Commands of formats 3 and 4 have no seal, and their kinds are 1 to 5. Any other first byte must
//! pass its seal. Three bits of a sealed kind would have to flip for it to go unchecked.

use std::num::NonZeroU32;
use std::ops::Range;

use flotilla_types::codec::Decoder;
use smallvec::SmallVec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::checksum::Value;

/// Added to the number of a command's kind.
pub(crate) const SEALED: u8 = 0xe0;
pub(crate) const SEAL: Range<usize> = 17..21;

/// Tells a retry from another write under the same request id, but for one chance in 2^64.
///
/// Shards remember it, so any later kind of command must give the same write the same fingerprint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Fingerprint {
    pub(crate) low: NonZeroU32,
    /// A write of format 5 is remembered without it.
    pub(crate) high: Option<NonZeroU32>,
}

impl From<Fingerprint> for u32 {
    fn from(fingerprint: Fingerprint) -> u32 {
        fingerprint.low.get()
    }
}

impl Fingerprint {
    #[inline]
    fn of(hash: u64) -> Fingerprint {
        let half = |bits| NonZeroU32::new(bits as u32).unwrap_or(NonZeroU32::MIN);
        Fingerprint { low: half(hash), high: Some(half(hash >> 32)) }
    }

    pub(crate) fn matches(self, other: Fingerprint) -> bool {
        self.low == other.low && self.high.zip(other.high).is_none_or(|(own, other)| own == other)
    }
}

/// What follows a seal.
pub(crate) struct Contents<'a> {
    pub body: &'a [u8],
    pub values: SmallVec<[Value<'a>; 1]>,
    pub fingerprint: Fingerprint,
}

/// Whether a stamped command is unaltered, as far as that can be told.
#[inline]
pub fn is_intact(command: &[u8]) -> bool {
    !is_sealed(command) || walk(command, |_, _| {}).is_some_and(|it| matches(command, it.1))
}

/// Seals a stamped command as it now is. Tests use it to make what no node would.
pub fn reseal(command: &mut [u8]) {
    if let Some((_, fingerprint)) = walk(command, |_, _| {}).filter(|_| is_sealed(command)) {
        set(command, fingerprint);
    }
}

#[inline]
pub(crate) fn is_sealed(command: &[u8]) -> bool {
    !matches!(command, [] | [1..=5, ..])
}

/// For a command that has just been encoded.
#[inline]
pub(crate) fn fingerprint(command: &[u8]) -> Fingerprint {
    walk(command, |_, _| {}).expect("it has just been encoded").1
}

/// Once its kind and stamp are in place.
#[inline]
pub(crate) fn set(command: &mut [u8], fingerprint: Fingerprint) {
    let seal = seal(command, fingerprint);
    command[SEAL].copy_from_slice(&seal);
}

/// `None` if it has been altered.
#[inline]
pub(crate) fn open(command: &[u8]) -> Option<Contents<'_>> {
    let mut values = SmallVec::new();
    let (body, fingerprint) =
        walk(command, |bytes, hash| values.push(Value { bytes, hash: Some(hash) }))?;
    matches(command, fingerprint).then_some(Contents { body, values, fingerprint })
}

/// The fingerprint of a command with just this value, and the value with its hash.
#[inline(always)]
pub(crate) fn of_one_value<'a>(body: &[u8], value: &'a [u8]) -> (Fingerprint, Value<'a>) {
    let hash = xxh3_64(value);
    let all = xxh3_64_with_seed(&hash.to_le_bytes(), xxh3_64(body));
    (Fingerprint::of(all), Value { bytes: value, hash: Some(hash) })
}

#[inline]
pub(crate) fn matches(command: &[u8], fingerprint: Fingerprint) -> bool {
    command[SEAL] == seal(command, fingerprint)
}

#[inline]
fn seal(command: &[u8], fingerprint: Fingerprint) -> [u8; 4] {
    (fingerprint.low.get() ^ xxh3_64(&command[..SEAL.start]) as u32).to_le_bytes()
}

/// Visits each value with its hash, and returns the body and the fingerprint.
#[inline]
fn walk<'a>(
    command: &'a [u8],
    mut visit: impl FnMut(&'a [u8], u64),
) -> Option<(&'a [u8], Fingerprint)> {
    let mut rest = Decoder(command.get(SEAL.end..)?);
    let body = rest.blob().ok()?;
    let mut all = xxh3_64(body);
    while !rest.is_empty() {
        let value = rest.blob().ok()?;
        let hash = xxh3_64(value);
        all = xxh3_64_with_seed(&hash.to_le_bytes(), all);
        visit(value, hash);
    }
    Some((body, Fingerprint::of(all)))
}
