//! A write's outcome, as it is remembered (format 3).
//!
//! ```text
//! varint 2 × version                  one effect and no counter: nearly every write
//! varint 2 × length + 1 │ details     anything else
//!
//! details   0 │ (version │ 0, or 1 │ counter)*     effects
//!           1 │ guard │ version, or 0 if absent    a guard failed
//!           2                                      not a counter
//!           3                                      the counter would overflow
//!           4                                      it would read too much
//!           5                                      no such record
//! ```

use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{Effect, Effects, Error, limits};

pub(crate) type Outcome = Result<Effects, Error>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Remembered<'a> {
    Version(u64),
    Details(&'a [u8]),
}

impl<'a> Remembered<'a> {
    /// Stands in memory for an outcome that only the engine has. No real one is empty.
    pub const IN_ENGINE: Self = Remembered::Details(&[]);

    /// `scratch` holds the details, if there are any.
    #[inline]
    pub fn new(outcome: &Outcome, scratch: &'a mut Vec<u8>) -> Remembered<'a> {
        match outcome.as_deref() {
            Ok(&[Effect { version, counter: None }]) => return Remembered::Version(version),
            Ok(effects) => {
                scratch.push(0);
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
            Err(Error::NotACounter) => scratch.push(2),
            Err(Error::CounterOverflow) => scratch.push(3),
            Err(error) if *error == reads_too_much() => scratch.push(4),
            Err(Error::NoSuchRecord) => scratch.push(5),
            Err(other) => unreachable!("running a batch cannot fail with {other:?}"),
        }
        Remembered::Details(scratch)
    }

    pub fn outcome(self) -> Result<Outcome, Malformed> {
        let mut decoder = match self {
            Remembered::Version(version) => {
                return Ok(Ok([Effect { version, counter: None }].into()));
            }
            Remembered::Details(details) => Decoder(details),
        };
        Ok(match decoder.byte()? {
            0 => Ok(decode_effects(decoder)?),
            1 => Err(Error::GuardFailed {
                guard: decoder.varint32()?,
                version: Some(decoder.varint()?).filter(|&version| version > 0),
            }),
            2 => Err(Error::NotACounter),
            3 => Err(Error::CounterOverflow),
            4 => Err(reads_too_much()),
            5 => Err(Error::NoSuchRecord),
            _ => return Err(Malformed("unknown kind of outcome")),
        })
    }

    #[inline]
    pub fn details_bytes(self) -> usize {
        if let Remembered::Details(details) = self { details.len() } else { 0 }
    }

    #[inline]
    pub fn encode(self, out: &mut Vec<u8>) {
        match self {
            Remembered::Version(version) => out.varint(version << 1),
            Remembered::Details(details) => {
                out.varint((details.len() as u64) << 1 | 1);
                out.extend_from_slice(details);
            }
        }
    }

    #[inline]
    pub fn decode(decoder: &mut Decoder<'a>) -> Result<Remembered<'a>, Malformed> {
        let code = decoder.varint()?;
        Ok(match code & 1 {
            0 => Remembered::Version(code >> 1),
            _ => Remembered::Details(decoder.take((code >> 1) as usize)?),
        })
    }
}

pub(crate) fn reads_too_much() -> Error {
    let limit = limits::BATCH_READ_BYTES;
    Error::Invalid(format!("the keys that the batch guards or increments hold over {limit} bytes"))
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
