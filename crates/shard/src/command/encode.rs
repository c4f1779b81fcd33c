//! Writes a client's guards and mutations as [the bytes of a command](super).

use bytes::Bytes;
use flotilla_types::codec::Encode;
use flotilla_types::{Condition, Mutation, Record, RecordKind, Restoring, Write};

use super::{
    APPEND, APPEND_AT, BEGIN_LOG, DELETE, DROP_KEYS, DROP_LOG, DROP_PARTITION, ERASE, INCREMENT,
    PASS_COUNTER, PUT, PUT_WITH_TTL, REPLACE, RESTORE_RECORD, SET_MAX_AGE, TRIM,
};
use crate::seal::{SEAL, SEALED};
use crate::values::age_code;

/// All that comes before the body, with room for the rest.
#[inline]
pub(super) fn start(kind: u8, body_bytes: usize, values_bytes: usize) -> Vec<u8> {
    let mut length = Length(SEAL.end + body_bytes + values_bytes);
    length.varint(body_bytes as u64);
    let mut bytes = Vec::with_capacity(length.0);
    bytes.resize(SEAL.end, 0);
    bytes[0] = SEALED + kind;
    bytes.varint(body_bytes as u64);
    bytes
}

pub(super) fn encode_batch<'a>(
    write: &'a Write,
    out: &mut impl Encode,
    mut set_apart: impl FnMut(&'a [u8]),
) {
    out.blob(&write.partition);
    out.varint(write.guards.len() as u64);
    for guard in &write.guards {
        out.blob(&guard.key);
        match guard.condition {
            Condition::Absent => out.varint(0),
            Condition::Version(version) => [1, version].into_iter().for_each(|n| out.varint(n)),
            Condition::Exists => out.varint(2),
            Condition::LogEndsAt(end) => [3, end].into_iter().for_each(|n| out.varint(n)),
            Condition::Below(bound) => [4, bound as u64].into_iter().for_each(|n| out.varint(n)),
        }
    }
    out.varint(write.mutations.len() as u64);
    for mutation in &write.mutations {
        let (kind, name, value, number) = match mutation {
            Mutation::Put { key, value } => (PUT, key, Some(value), None),
            Mutation::PutWithTtl { key, value, ttl } => {
                (PUT_WITH_TTL, key, Some(value), Some(age_code(Some(*ttl))))
            }
            Mutation::Delete { key } => (DELETE, key, None, None),
            Mutation::Increment { key, delta } => (INCREMENT, key, None, Some(*delta as u64)),
            Mutation::Append { log, record } => (APPEND, log, Some(record), None),
            Mutation::Trim { log, before } => (TRIM, log, None, Some(*before)),
            Mutation::SetMaxAge { log, max_age } => {
                (SET_MAX_AGE, log, None, Some(age_code(*max_age)))
            }
            Mutation::Erase { log, position } => (ERASE, log, None, Some(*position)),
            Mutation::Replace { log, position, record } => {
                (REPLACE, log, Some(record), Some(*position))
            }
            Mutation::AppendAt { log, record, time } => {
                (APPEND_AT, log, Some(record), Some(time.0))
            }
            Mutation::DropLog { log } => (DROP_LOG, log, None, None),
            Mutation::DropKeys { prefix } => (DROP_KEYS, prefix, None, None),
            Mutation::DropPartition => (DROP_PARTITION, &Bytes::new(), None, None),
            Mutation::Restore { log, step } => {
                encode_restoring(log, step, out, &mut set_apart);
                continue;
            }
        };
        out.varint(kind.into());
        out.blob(name);
        if let Some(value) = value {
            set_apart(value);
        }
        if let Some(number) = number {
            out.varint(number);
        }
    }
}

fn encode_restoring<'a>(
    log: &[u8],
    step: &'a Restoring,
    out: &mut impl Encode,
    set_apart: &mut impl FnMut(&'a [u8]),
) {
    let (kind, numbers): (_, &[u64]) = match *step {
        Restoring::PassCounter { counter, random } => (PASS_COUNTER, &[counter, random.into()]),
        Restoring::Begin { trimmed_before, max_age, ref past_shards } => {
            set_apart(past_shards);
            (BEGIN_LOG, &[trimmed_before, age_code(max_age)])
        }
        Restoring::Record(Record { position, time, kind, ref value }) => {
            set_apart(value);
            let code = match kind {
                RecordKind::Data => 0,
                RecordKind::Erased => 1,
                RecordKind::Erasure(_) => 2,
                RecordKind::Replacement(_) => 3,
            };
            (RESTORE_RECORD, &[position, time.0, code, kind.target().unwrap_or(0)])
        }
    };
    out.varint(kind.into());
    out.blob(log);
    numbers.iter().for_each(|&number| out.varint(number));
}

/// Counts the bytes that it is given.
pub(super) struct Length(pub usize);

impl Encode for Length {
    fn varint(&mut self, value: u64) {
        self.0 += (value | 1).ilog2() as usize / 7 + 1;
    }

    fn fixed(&mut self, value: u64) {
        self.0 += size_of_val(&value);
    }

    fn blob(&mut self, bytes: &[u8]) {
        self.varint(bytes.len() as u64);
        self.0 += bytes.len();
    }
}
