//! The short way into and out of the bytes of a [plain write](PlainWrite), which nearly every command is.
//!
//! Invariant: it makes and reads exactly what the general way does, and leaves anything unusual to that. What a write
//! does to a shard is not here: both ways lead to the same [`Batch`].

use flotilla_types::codec::{Decoder, Encode};
use flotilla_types::{PlainWrite, RequestId, Token};
use smallvec::SmallVec;

use super::{
    APPEND, Batch, Change, Command, Length, PUT, Stamp, WRITE, WRITE_OF_FORMAT_6,
    WRITE_OF_FORMAT_7, WRITE_OF_FORMAT_8, decode_stamp, scope, start,
};
use crate::keys::decode_name;
use crate::request_ids::IdExpiry;
use crate::seal::{self, SEAL, SEALED};

impl Command {
    /// The same as [`Command::write`] of that write.
    #[inline]
    pub fn plain(PlainWrite { id, partition, is_append, name, value }: PlainWrite) -> Command {
        let counts_and_kind = [0, 1, if is_append { APPEND } else { PUT }];
        let (mut body, mut values) = (Length(id.0.len() + counts_and_kind.len()), Length(0));
        [partition, name].into_iter().for_each(|it| body.blob(it));
        values.blob(value);
        let mut bytes = start(WRITE, body.0, values.0);
        let body_at = bytes.len();
        bytes.extend_from_slice(&id.0);
        bytes.blob(partition);
        bytes.extend_from_slice(&counts_and_kind);
        bytes.blob(name);
        bytes.blob(value);
        // The value is hashed where it came from, since reading the copy would wait for those stores.
        let (fingerprint, _) = seal::of_one_value(&bytes[body_at..][..body.0], value);
        Command { only_frees_space: false, ..Command::sealed_by(fingerprint, bytes) }
    }
}

/// With the command's body. `None` if it is not plain, or is of format 5 or earlier.
#[inline(always)]
fn parse(command: &[u8]) -> Option<(PlainWrite<'_>, &[u8])> {
    let kind = command.first()?.wrapping_sub(SEALED);
    matches!(kind, WRITE_OF_FORMAT_6 | WRITE_OF_FORMAT_7 | WRITE_OF_FORMAT_8).then_some(())?;
    let mut rest = Decoder(command.get(SEAL.end..)?);
    let body = rest.blob().ok()?;
    let mut fields = Decoder(body);
    let (id, partition) = (RequestId(fields.array().ok()?), decode_name(&mut fields).ok()?);
    let [0, 1, kind @ (PUT | APPEND)] = fields.array().ok()? else { return None };
    let (name, value) = (decode_name(&mut fields).ok()?, rest.blob().ok()?);
    (fields.is_empty() && rest.is_empty() && id != RequestId::NONE).then_some(())?;
    Some((PlainWrite { id, partition, is_append: kind == APPEND, name, value }, body))
}

/// As [`super::decode`], or `None` to leave it to that.
#[inline(always)]
pub(crate) fn decode<'a>(command: &'a [u8], ids: &IdExpiry) -> Option<(Stamp, Batch<'a>)> {
    let (PlainWrite { id, partition, is_append, name, value }, body) = parse(command)?;
    let (fingerprint, value) = seal::of_one_value(body, value);
    if !seal::matches(command, fingerprint) || ids.is_summed(id.time(), false) {
        return None;
    }
    let (stamp, token) = (decode_stamp(&mut Decoder(&command[1..])).ok()?, Token::of(partition));
    let change = if is_append { Change::Append(value) } else { Change::Put(value, None) };
    let batch = Batch {
        id: Some(scope(id, partition, token, false, ids)),
        other_id: None,
        is_of_format_3: false,
        is_of_format_6: true,
        is_of_format_7: command[0] >= SEALED + WRITE_OF_FORMAT_7,
        is_of_format_8: command[0] >= SEALED + WRITE_OF_FORMAT_8,
        fingerprint: Some(fingerprint),
        partition,
        token,
        guards: Vec::new(),
        changes: SmallVec::from_buf([(name, change)]),
    };
    Some((stamp, batch))
}

#[cfg(test)]
mod tests {
    use flotilla_types::{FormatVersion, Mutation, WallTime, Write};
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::super::Body;
    use super::*;

    /// Returns whether the short way took it.
    fn compare(command: &[u8], ids: &IdExpiry) -> bool {
        let Some(short) = decode(command, ids) else { return false };
        let Ok((stamp, Body::Write(batch))) = super::super::decode(command, ids) else {
            panic!("only the short way decodes {command:?}");
        };
        assert_eq!(format!("{short:?}"), format!("{:?}", (stamp, batch)));
        true
    }

    proptest! {
        #[test]
        fn the_short_way_makes_and_reads_what_the_general_way_does(
            [partition, name, value] in [vec(any::<u8>(), 0..200), vec(any::<u8>(), 0..200), vec(any::<u8>(), 0..300)],
            (is_append, was_summed, format) in (any::<bool>(), any::<bool>(), 6..=7_u8),
            (at, byte) in (any::<prop::sample::Index>(), any::<u8>()),
        ) {
            let id = RequestId::generate();
            let short = Command::plain(PlainWrite { id, partition: &partition, is_append, name: &name, value: &value });
            let mutation = match is_append {
                true => Mutation::Append { log: name.into(), record: value.into() },
                false => Mutation::Put { key: name.into(), value: value.into() },
            };
            let write = Write { id, partition: partition.into(), guards: vec![], mutations: [mutation].into() };
            prop_assert_eq!(&short, &Command::write(&write));

            let mut ids = IdExpiry::default();
            if was_summed {
                ids.remember(id.time(), true);
            }
            let stamp = Stamp { elapsed_ms: 3, wall: WallTime(77), lag_ms: Some(5), id_window_ms: 9 };
            let mut command = short.in_format(|| FormatVersion(format.into())).stamp(stamp).to_vec();
            prop_assert_eq!(compare(&command, &ids), !was_summed);

            let at = at.index(command.len());
            let was_changed = std::mem::replace(&mut command[at], byte) != byte;
            prop_assert_eq!(compare(&command, &ids), !was_summed && !was_changed);
            seal::reseal(&mut command);
            compare(&command, &ids);
        }
    }
}
