//! The steps of a partition's restore, to and from the wire.

use flotilla_types::{Error, Restoring};

use crate::request::{max_age, max_age_ms};
use crate::v1;
use crate::v1::restoring::{Begin, PassCounter, Step};

impl TryFrom<v1::Restoring> for Restoring {
    type Error = Error;

    fn try_from(v1::Restoring { step }: v1::Restoring) -> Result<Restoring, Error> {
        Ok(match step.ok_or_else(|| Error::Invalid("a step of a restore has no kind".into()))? {
            Step::PassCounter(PassCounter { counter, random }) => {
                Restoring::PassCounter { counter, random }
            }
            Step::Begin(Begin { trimmed_before, max_age_ms, past_shards }) => {
                Restoring::Begin { trimmed_before, max_age: max_age(max_age_ms), past_shards }
            }
            Step::Record(record) => Restoring::Record(record.into()),
        })
    }
}

impl From<Restoring> for v1::Restoring {
    fn from(step: Restoring) -> v1::Restoring {
        let step = match step {
            Restoring::PassCounter { counter, random } => {
                Step::PassCounter(PassCounter { counter, random })
            }
            Restoring::Begin { trimmed_before, max_age, past_shards } => {
                Step::Begin(Begin { trimmed_before, max_age_ms: max_age_ms(max_age), past_shards })
            }
            Restoring::Record(record) => Step::Record(record.into()),
        };
        v1::Restoring { step: Some(step) }
    }
}
