//! Reads [the bytes of a command](super), of every format that was ever written.

use flotilla_types::codec::{Decoder, Malformed};
use flotilla_types::{
    Condition, EpochStart, FormatVersion, MaxAgeRules, RecordKind, RequestId, Token, WallTime,
    limits,
};
use smallvec::SmallVec;

use super::{
    APPEND, APPEND_AT, BEGIN_LOG, Batch, Body, CONFIRM_DATE, Change, DELETE, DROP_KEYS, DROP_LOG,
    DROP_PARTITION, ERASE, INCREMENT, JUMP, LAST_WALL_TIME, LEAP_NUMBERS, LEAP_OF_FORMAT_8,
    PASS_COUNTER, PUT, PUT_WITH_TTL, RENEW, REPLACE, RESTORE, RESTORE_RECORD, REVIEW_STREAMS,
    REVIEW_UNTIL, RestoredRecord, SET_MAX_AGE, SET_MAX_AGES, SKIP, START_EPOCH, STOP_MAX_AGES,
    Stamp, TRIM, UNNOTED_SKIP, WALL_TIME_BITS, WRITE, WRITE_OF_FORMAT_3, WRITE_OF_FORMAT_6,
    WRITE_OF_FORMAT_7, WRITE_OF_FORMAT_8,
};
use crate::checksum::Value;
use crate::keys::decode_name;
use crate::numbers::Leap;
use crate::request_ids::IdExpiry;
use crate::scoped_id::ScopedId;
use crate::seal::{Contents, Fingerprint, SEALED};
use crate::values::decode_age;
use crate::{RestoreStep, seal};

/// Why a command cannot be applied.
pub(crate) enum Undecodable {
    /// It fails its seal, so this copy is damaged.
    Altered,
    Malformed(Malformed),
}

impl From<Malformed> for Undecodable {
    fn from(malformed: Malformed) -> Undecodable {
        Undecodable::Malformed(malformed)
    }
}

/// A write's id is scoped for a shard that has these `ids`.
#[inline]
pub(crate) fn decode<'a>(
    command: &'a [u8],
    ids: &IdExpiry,
) -> Result<(Stamp, Body<'a>), Undecodable> {
    let is_sealed = seal::is_sealed(command);
    let sealed = is_sealed.then(|| seal::open(command).ok_or(Undecodable::Altered)).transpose()?;
    let decoder = &mut Decoder(command);
    let mut kind = decoder.byte()?;
    let stamp = decode_stamp(decoder)?;
    let mut values = None;
    if let Some(Contents { body, values: all, .. }) = &sealed {
        (kind, decoder.0, values) = (kind.wrapping_sub(SEALED), body, Some(all.iter()));
    }
    let body = match (kind, is_sealed) {
        (WRITE, _)
        | (WRITE_OF_FORMAT_6 | WRITE_OF_FORMAT_7 | WRITE_OF_FORMAT_8, true)
        | (WRITE_OF_FORMAT_3, false) => {
            let fingerprint = sealed.as_ref().map(|it| Fingerprint {
                high: it.fingerprint.high.filter(|_| kind >= WRITE_OF_FORMAT_6),
                ..it.fingerprint
            });
            let value = |decoder: &mut Decoder<'a>| match &mut values {
                Some(values) => values.next().copied().ok_or(Malformed("a value is missing")),
                None => decoder.blob().map(|bytes| Value { bytes, hash: None }),
            };
            Body::Write(decode_batch(decoder, value, fingerprint, kind, ids)?)
        }
        (JUMP, _) => Body::Jump(decoder.varint()?, decoder.varint32()?.try_into()?),
        (START_EPOCH, _) => {
            let (count, epoch) = (decoder.varint()?, decoder.varint32()?.try_into()?);
            Body::StartEpoch(count, EpochStart::from_parts(epoch, decoder.varint()?)?)
        }
        (SKIP, true) => Body::Skip(decoder.varint()?),
        (LEAP_NUMBERS, true) => Body::Leap(decode_leap(decoder)?.into(), FormatVersion::V7),
        (LEAP_OF_FORMAT_8, true) => Body::Leap(decode_leap(decoder)?.into(), FormatVersion::V8),
        (UNNOTED_SKIP, true) => Body::StartEpoch(decoder.varint()?, EpochStart::default()),
        (SET_MAX_AGES, _) => Body::SetMaxAges(MaxAgeRules::decode(decoder)?),
        (STOP_MAX_AGES, true) => Body::StopMaxAges(decoder.varint()?),
        (REVIEW_STREAMS, true) => Body::ReviewStreams(None),
        (REVIEW_UNTIL, true) => Body::ReviewStreams(Some(decoder.blob()?)),
        (CONFIRM_DATE, true) => Body::ConfirmDate(WallTime(decoder.varint()?)),
        (RESTORE, _) => Body::Restore(decoder.varint()?, decode_step(decoder)?),
        _ => return Err(Malformed("unknown kind of command").into()),
    };
    if !decoder.is_empty() || values.is_some_and(|left| left.len() > 0) {
        return Err(Malformed("bytes follow the command").into());
    }
    Ok((stamp, body))
}

#[inline(always)]
pub(super) fn decode_stamp(decoder: &mut Decoder) -> Result<Stamp, Malformed> {
    let (elapsed_ms, wall) = (u32::from_le_bytes(decoder.array()?), decoder.fixed()?);
    Ok(Stamp {
        elapsed_ms,
        wall: WallTime(wall & LAST_WALL_TIME),
        lag_ms: Some((wall >> WALL_TIME_BITS) as u16).filter(|&it| it != u16::MAX),
        id_window_ms: u32::from_le_bytes(decoder.array()?),
    })
}

#[inline]
fn decode_batch<'a>(
    decoder: &mut Decoder<'a>,
    mut value: impl FnMut(&mut Decoder<'a>) -> Result<Value<'a>, Malformed>,
    fingerprint: Option<Fingerprint>,
    kind: u8,
    ids: &IdExpiry,
) -> Result<Batch<'a>, Malformed> {
    let is_of_format_3 = kind == WRITE_OF_FORMAT_3;
    let id = RequestId(decoder.array()?);
    let partition = decode_name(decoder)?;
    let token = Token::of(partition);
    let id = Some(id).filter(|&id| id != RequestId::NONE);
    let old = id.filter(|id| fingerprint.is_some() && ids.is_summed(id.time(), false));
    let mut other_id = old.map(|id| ScopedId::hashed(id, partition, token));
    let mut id = id.map(|id| scope(id, partition, token, is_of_format_3, ids));
    if other_id.is_some() && kind >= WRITE_OF_FORMAT_6 {
        (id, other_id) = (other_id, id);
    }
    let mut batch = Batch {
        id,
        other_id,
        is_of_format_3,
        is_of_format_6: kind >= WRITE_OF_FORMAT_6,
        is_of_format_7: kind >= WRITE_OF_FORMAT_7,
        is_of_format_8: kind >= WRITE_OF_FORMAT_8,
        fingerprint,
        partition,
        token,
        guards: Vec::new(),
        changes: SmallVec::new(),
    };
    for _ in 0..decode_count(decoder)? {
        let key = decode_name(decoder)?;
        let condition = match decoder.byte()? {
            0 => Condition::Absent,
            1 => Condition::Version(decoder.varint()?),
            2 => Condition::Exists,
            3 => Condition::LogEndsAt(decoder.varint()?),
            4 => Condition::Below(decoder.varint()? as i64),
            _ => return Err(Malformed("unknown kind of guard")),
        };
        batch.guards.push((key, condition));
    }
    for _ in 0..decode_count(decoder)? {
        let kind = decoder.byte()?;
        let name = decode_name(decoder)?;
        let change = match kind {
            PUT => Change::Put(value(decoder)?, None),
            PUT_WITH_TTL => Change::Put(value(decoder)?, decode_age(decoder)?),
            DELETE => Change::Delete,
            INCREMENT => Change::Increment(decoder.varint()? as i64),
            APPEND => Change::Append(value(decoder)?),
            TRIM => Change::Trim(decoder.varint()?),
            SET_MAX_AGE => Change::SetMaxAge(decode_age(decoder)?),
            ERASE => Change::Edit(None, decoder.varint()?),
            REPLACE if fingerprint.is_some() => {
                Change::Edit(Some(value(decoder)?), decoder.varint()?)
            }
            APPEND_AT if fingerprint.is_some() => {
                Change::AppendAt(value(decoder)?, WallTime(decoder.varint()?))
            }
            RENEW if fingerprint.is_some() => Change::Renew,
            PASS_COUNTER if batch.is_of_format_7 => {
                Change::PassCounter(decoder.varint()?, decoder.varint32()?)
            }
            BEGIN_LOG if batch.is_of_format_7 => {
                Change::BeginLog(decoder.varint()?, decode_age(decoder)?, value(decoder)?.bytes)
            }
            RESTORE_RECORD if batch.is_of_format_7 => {
                Change::Restored(decode_restored(value(decoder)?, decoder)?)
            }
            DROP_LOG => Change::DropLog,
            DROP_KEYS => Change::DropKeys,
            DROP_PARTITION => Change::DropPartition,
            _ => return Err(Malformed("unknown kind of mutation")),
        };
        batch.changes.push((name, change));
    }
    Ok(batch)
}

fn decode_restored<'a>(
    value: Value<'a>,
    decoder: &mut Decoder,
) -> Result<RestoredRecord<'a>, Malformed> {
    let (position, date) = (decoder.varint()?, WallTime(decoder.varint()?));
    let kind = match (decoder.varint()?, decoder.varint()?, value.bytes) {
        (0, 0, _) => RecordKind::Data,
        (1, 0, []) => RecordKind::Erased,
        (2, target, []) if target < position => RecordKind::Erasure(target),
        (3, target, []) if target < position => RecordKind::Replacement(target),
        _ => return Err(Malformed("no log has such a record")),
    };
    Ok(RestoredRecord { position, date, kind, value })
}

#[inline]
pub(super) fn scope(
    id: RequestId,
    partition: &[u8],
    token: Token,
    is_of_format_3: bool,
    ids: &IdExpiry,
) -> ScopedId {
    match ids.is_summed(id.time(), is_of_format_3) {
        true => ScopedId::summed(id, partition, token),
        false => ScopedId::hashed(id, partition, token),
    }
}

fn decode_leap(decoder: &mut Decoder) -> Result<Leap, Malformed> {
    let (term, settled, skips) = (decoder.varint()?, decoder.varint()?, decoder.byte()? != 0);
    let (random, count) = (decoder.varint32()?, decode_count(decoder)?);
    let term_leaps = (0..count).map(|_| Ok((decoder.varint()?, decoder.varint()?)));
    Ok(Leap { term, settled, skips, random, term_leaps: term_leaps.collect::<Result<_, _>>()? })
}

fn decode_step<'a>(decoder: &mut Decoder<'a>) -> Result<RestoreStep<'a>, Malformed> {
    Ok(match decoder.byte()? {
        0 => RestoreStep::Ask,
        1 => RestoreStep::Claim(decoder.varint32()?.try_into()?),
        2 => RestoreStep::Chunk(decoder.blob()?),
        3 => RestoreStep::Finish { chunks: decoder.varint32()? },
        4 => RestoreStep::Head(decoder.blob()?),
        _ => return Err(Malformed("unknown step of a restore")),
    })
}

#[inline]
fn decode_count(decoder: &mut Decoder) -> Result<u64, Malformed> {
    let count = decoder.varint()?;
    if count > limits::BATCH_OPERATIONS as u64 {
        return Err(Malformed("too many operations"));
    }
    Ok(count)
}
