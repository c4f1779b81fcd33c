//! A write's outcome, as it is remembered (format 5).
//!
//! ```text
//! 1 │ low u32 │ 1 │ high u32 │ outcome     the fingerprint's halves: format 5 has one, and earlier ones none
//!
//! varint 2 × version                  one effect and no counter: nearly every write
//! varint 2 × length + 1 │ details     anything else
//!
//! details   0 │ (version │ 0, or 1 │ counter)*     effects
//!           1 │ guard │ version, or 0 if absent    a guard failed
//!           2                                      not a counter
//!           3                                      the counter would overflow
//!           4                                      it would read too much
//!           5                                      no such record
//!           6                                      a time is out of order (format 5)
//!           7                                      a trim is from another history (format 5)
//!           8 │ (version │ 0)*                     effects with no new version (format 5)
//!           9                                      the stream is closed (format 6)
//!           10 │ where to read again               the same as 7, if that is not 0 (format 7)
//!           11 │ step │ 2, 3, 5 or 6               that failure, at a step of a longer batch (format 7)
//!           12                                     it drops the keys of too many streams (format 8)
//! ```

use std::num::NonZeroU32;

use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{Effect, Effects, Error, limits};

use crate::seal::Fingerprint;

/// Comes before each half of a fingerprint. As an outcome it would be [`Encoded::IN_ENGINE`], which is never stored.
const FINGERPRINTED: u8 = 1;

pub(crate) type Outcome = Result<Effects, Error>;

/// The write that first used a request id.
#[derive(Clone, Debug)]
pub(crate) struct FirstWrite {
    fingerprint: Option<Fingerprint>,
    outcome: Outcome,
}

impl FirstWrite {
    /// Whether a later write with the same id is this one again. `None` if too little was stored to tell: formats 3
    /// and 4 kept no fingerprint, and format 5 half of one. A write of those formats asks for no more than it has.
    pub fn is_repeated_by(&self, later: Option<Fingerprint>) -> Option<bool> {
        if self.fingerprint.zip(later).is_some_and(|(first, later)| !first.matches(later)) {
            return Some(false);
        }
        let is_whole =
            |fingerprint: Option<Fingerprint>| fingerprint.is_some_and(|it| it.high.is_some());
        (is_whole(self.fingerprint) || !is_whole(later)).then_some(true)
    }

    /// The later write never runs. In doubt its outcome is unknown, as if the id had been forgotten.
    pub fn answer(self, later: Option<Fingerprint>) -> Outcome {
        match self.is_repeated_by(later) {
            Some(true) => self.outcome,
            Some(false) => Err(Error::reused_request_id()),
            None => Err(Error::ExpiredRequestId),
        }
    }
}

/// A [`FirstWrite`] as it is kept.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Remembered<'a> {
    pub fingerprint: Option<Fingerprint>,
    pub outcome: Encoded<'a>,
}

impl<'a> Remembered<'a> {
    pub fn first_write(self) -> Result<FirstWrite, Malformed> {
        Ok(FirstWrite { fingerprint: self.fingerprint, outcome: self.outcome.outcome()? })
    }

    /// If it is known: a value that the shard's counter had not reached before the write.
    pub fn last_version(self) -> Option<u64> {
        match self.fingerprint.map(|_| self.outcome)? {
            Encoded::Version(version) => Some(version),
            Encoded::Details([0, effects @ ..]) => {
                decode_effects(Decoder(effects)).ok()?.iter().map(|it| it.version).max()
            }
            Encoded::Details(_) => None,
        }
    }

    #[inline]
    pub fn encode(self, out: &mut Vec<u8>) {
        if let Some(fingerprint) = self.fingerprint {
            for half in [fingerprint.low].into_iter().chain(fingerprint.high) {
                let [a, b, c, d] = half.get().to_le_bytes();
                out.extend_from_slice(&[FINGERPRINTED, a, b, c, d]);
            }
        }
        self.outcome.encode(out);
    }

    #[inline]
    pub fn decode(decoder: &mut Decoder<'a>) -> Result<Remembered<'a>, Malformed> {
        let mut half = || {
            let [FINGERPRINTED, rest @ ..] = decoder.0 else { return Ok(None) };
            decoder.0 = rest;
            let half = NonZeroU32::new(u32::from_le_bytes(decoder.array()?));
            half.map(Some).ok_or(Malformed("a fingerprint is 0"))
        };
        let (low, high) = (half()?, half()?);
        let fingerprint = low.map(|low| Fingerprint { low, high });
        Ok(Remembered { fingerprint, outcome: Encoded::decode(decoder)? })
    }
}

/// An [`Outcome`] as it is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Encoded<'a> {
    Version(u64),
    Details(&'a [u8]),
}

impl<'a> Encoded<'a> {
    /// Stands in memory for an outcome that only the engine has. No real one is empty.
    pub const IN_ENGINE: Self = Encoded::Details(&[]);

    /// `scratch` holds the details, if there are any. A write `looks_old` if it answers with no new
    /// version, as a trim may.
    #[inline]
    pub fn new(outcome: &Outcome, looks_old: bool, scratch: &'a mut Vec<u8>) -> Encoded<'a> {
        match outcome.as_deref() {
            Ok(&[Effect { version, counter: None }]) if !looks_old => {
                return Encoded::Version(version);
            }
            Ok(effects) => {
                scratch.push(if looks_old { 8 } else { 0 });
                for effect in effects {
                    scratch.varint(effect.version);
                    scratch.push(effect.counter.is_some().into());
                    if let Some(counter) = effect.counter {
                        scratch.varint(counter as u64);
                    }
                }
            }
            Err(&Error::GuardFailed { guard, version }) => {
                scratch.push(1);
                scratch.varint(guard.into());
                scratch.varint(version.unwrap_or(0));
            }
            Err(&Error::AtStep { step, cause }) => {
                scratch.push(11);
                scratch.varint(step.into());
                return Encoded::new(&Err(cause.into()), false, scratch);
            }
            Err(Error::NotACounter) => scratch.push(2),
            Err(Error::CounterOverflow) => scratch.push(3),
            Err(error) if *error == reads_too_much() => scratch.push(4),
            Err(error) if *error == drops_too_many_streams() => scratch.push(12),
            Err(Error::NoSuchRecord) => scratch.push(5),
            Err(Error::TimeOutOfOrder) => scratch.push(6),
            Err(Error::ForeignPosition { resume_from: 0 }) => scratch.push(7),
            Err(&Error::ForeignPosition { resume_from }) => {
                scratch.push(10);
                scratch.varint(resume_from);
            }
            Err(error) if *error == Error::closed_stream() => scratch.push(9),
            Err(other) => unreachable!("running a batch cannot fail with {other:?}"),
        }
        Encoded::Details(scratch)
    }

    fn outcome(self) -> Result<Outcome, Malformed> {
        let mut decoder = match self {
            Encoded::Version(version) => {
                return Ok(Ok([Effect { version, counter: None }].into()));
            }
            Encoded::Details(details) => Decoder(details),
        };
        Ok(match decoder.byte()? {
            0 | 8 => Ok(decode_effects(decoder)?),
            1 => Err(Error::GuardFailed {
                guard: decoder.varint32()?,
                version: Some(decoder.varint()?).filter(|&version| version > 0),
            }),
            2 => Err(Error::NotACounter),
            3 => Err(Error::CounterOverflow),
            4 => Err(reads_too_much()),
            12 => Err(drops_too_many_streams()),
            5 => Err(Error::NoSuchRecord),
            6 => Err(Error::TimeOutOfOrder),
            7 => Err(Error::from_another_history()),
            9 => Err(Error::closed_stream()),
            10 => Err(Error::ForeignPosition { resume_from: decoder.varint()? }),
            11 => match (decoder.varint32()?, decoder.0) {
                (step, cause @ [2 | 3 | 5 | 6]) => {
                    Encoded::Details(cause).outcome()?.map_err(|it| it.at_step(step))
                }
                _ => return Err(Malformed("no step fails so")),
            },
            _ => return Err(Malformed("unknown kind of outcome")),
        })
    }

    #[inline]
    pub fn details_bytes(self) -> usize {
        if let Encoded::Details(details) = self { details.len() } else { 0 }
    }

    #[inline]
    pub fn encode(self, out: &mut Vec<u8>) {
        match self {
            Encoded::Version(version) => out.varint(version << 1),
            Encoded::Details(details) => {
                out.varint((details.len() as u64) << 1 | 1);
                out.extend_from_slice(details);
            }
        }
    }

    #[inline]
    pub fn decode(decoder: &mut Decoder<'a>) -> Result<Encoded<'a>, Malformed> {
        let code = decoder.varint()?;
        Ok(match code & 1 {
            0 => Encoded::Version(code >> 1),
            _ => Encoded::Details(decoder.take((code >> 1) as usize)?),
        })
    }
}

pub(crate) fn reads_too_much() -> Error {
    let limit = limits::BATCH_READ_BYTES;
    Error::Invalid(format!("the keys that the batch guards or increments hold over {limit} bytes"))
}

pub(crate) fn drops_too_many_streams() -> Error {
    Error::Invalid(
        "the batch drops the keys of more streams with lifetimes than one write can. Drop narrower \
         prefixes, such as `flotilla/stream/1`, or the whole partition"
            .into(),
    )
}

fn decode_effects(mut decoder: Decoder) -> Result<Effects, Malformed> {
    let mut effects = Effects::new();
    while !decoder.is_empty() {
        let version = decoder.varint()?;
        let counter = if decoder.byte()? == 0 { None } else { Some(decoder.varint()? as i64) };
        effects.push(Effect { version, counter });
    }
    Ok(effects)
}
