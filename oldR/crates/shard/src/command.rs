//! The bytes of a Raft entry. The first byte names the kind and, with it, the format.
//!
//! ```text
//! kind u8 │ elapsed ms u32 │ wall time u64 │ id window ms u32 │ body
//!
//! 5 write   request id, or zeros │ partition │ count │ guards │ count │ mutations
//!             guard      key or log │ 0 (absent), 1 │ version, 2 (exists), or 3 │ the log's end
//!             mutation   kind u8 │ key, prefix or log │ [value] │ [number]
//! 2 jump    count of versions to skip │ epoch to reach
//! 3 ages    the list of rules for maximum ages
//! 4 restore backup's id │ 0 (ask), 1 (claim) │ epoch, 2 │ chunk, or 3 (finish) │ count of chunks
//! 1 write   as format 3 made it: the same bytes, but its id is scoped in the old way, and the date
//!           does not decide where in an epoch it begins
//! ```
//!
//! Numbers in a body are varints, and byte strings are blobs.

use std::time::Duration;

use bytes::Bytes;
use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::prefetch::prefetch_start;
use flotilla_types::{
    Condition, Epoch, MaxAgeRules, Mutation, RequestId, Token, WallTime, Write, limits,
};
use smallvec::SmallVec;

use crate::RestoreStep;
use crate::fetch::READ_BYTES;
use crate::header::LEAP;
use crate::keys::decode_name;
use crate::request_ids::IdExpiry;
use crate::scoped_id::ScopedId;
use crate::values::{age_code, decode_age};

const WRITE_OF_FORMAT_3: u8 = 1;
const JUMP: u8 = 2;
const SET_MAX_AGES: u8 = 3;
const RESTORE: u8 = 4;
const WRITE: u8 = 5;

const PUT: u8 = 1;
const DELETE: u8 = 2;
const INCREMENT: u8 = 3;
const APPEND: u8 = 4;
const TRIM: u8 = 5;
const SET_MAX_AGE: u8 = 6;
const PUT_WITH_TTL: u8 = 7;
const ERASE: u8 = 8;
const DROP_LOG: u8 = 9;
const DROP_KEYS: u8 = 10;
const DROP_PARTITION: u8 = 11;

const BODY_AT: usize = 17;
/// About what a shard adds to an operation, besides its partition.
const OPERATION_BYTES: usize = 32;

/// An encoded write or chore that the leader has yet to stamp.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Command {
    bytes: Vec<u8>,
    only_frees_space: bool,
    sets_max_age: bool,
    cuts_logs: bool,
    counts_time: bool,
    /// What its operations take when each has a whole key.
    growth_bytes: u32,
    most_read_mib: u8,
}

impl Command {
    pub fn write(write: &Write) -> Command {
        // Sized exactly, so that the buffer becomes `Bytes` without another allocation.
        let mut length = Length(BODY_AT + write.id.0.len());
        encode_batch(write, &mut length);
        let mut bytes = start(WRITE, length.0);
        bytes.extend_from_slice(&write.id.0);
        encode_batch(write, &mut bytes);
        let further = (write.guards.len() + write.mutations.len()).saturating_sub(1);
        let growth_bytes = (further * (write.partition.len() + OPERATION_BYTES)) as u32;
        let sets_max_age =
            write.mutations.iter().any(|it| matches!(it, Mutation::SetMaxAge { .. }));
        let cuts = |it: &Mutation| matches!(it, Mutation::Trim { .. } | Mutation::DropLog { .. });
        Command {
            bytes,
            only_frees_space: write.only_frees_space(),
            sets_max_age,
            cuts_logs: write.mutations.iter().any(cuts),
            counts_time: true,
            growth_bytes,
            most_read_mib: most_read_mib(write),
        }
    }

    /// Moves a shard that may have lost its latest writes past their versions and positions.
    pub fn begin_epoch(epoch: Epoch) -> Command {
        Command::jump(LEAP, epoch)
    }

    /// Skips `count` versions and positions, and any more that lie before `epoch`.
    pub fn jump(count: u64, epoch: Epoch) -> Command {
        let mut bytes = start(JUMP, BODY_AT + 2);
        bytes.varint(count);
        bytes.varint(epoch.0.into());
        Command {
            bytes,
            only_frees_space: true,
            sets_max_age: false,
            cuts_logs: false,
            counts_time: epoch == Epoch(0),
            growth_bytes: 0,
            most_read_mib: 0,
        }
    }

    /// Only delivers its stamp.
    pub fn tick() -> Command {
        Command::jump(0, Epoch(0))
    }

    /// `backup` names the backup, and is not 0. The outcome is a [`crate::RestoreProgress`].
    pub fn restore(backup: u64, step: RestoreStep) -> Command {
        let mut bytes = start(RESTORE, BODY_AT);
        bytes.varint(backup);
        match step {
            RestoreStep::Ask => bytes.push(0),
            RestoreStep::Claim(epoch) => {
                bytes.push(1);
                bytes.varint(epoch.0.into());
            }
            RestoreStep::Chunk(chunk) => {
                bytes.push(2);
                bytes.blob(chunk);
            }
            RestoreStep::Finish { chunks } => {
                bytes.push(3);
                bytes.varint(chunks.into());
            }
        }
        Command {
            bytes,
            only_frees_space: false,
            sets_max_age: false,
            cuts_logs: false,
            counts_time: false,
            growth_bytes: 0,
            most_read_mib: 0,
        }
    }

    /// Replaces the shard's rules, unless it has this version or a later one. The list must be
    /// [valid](MaxAgeRules::validate), or the command would stop every replica.
    pub fn set_max_ages(list: &MaxAgeRules) -> Command {
        let mut bytes = start(SET_MAX_AGES, BODY_AT);
        list.encode(&mut bytes);
        Command {
            bytes,
            only_frees_space: true,
            sets_max_age: false,
            cuts_logs: false,
            counts_time: true,
            growth_bytes: 0,
            most_read_mib: 0,
        }
    }

    /// In bytes, the same before and after stamping.
    #[expect(clippy::len_without_is_empty, reason = "a command is never empty")]
    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    /// Roughly the memory that applying it takes. A batch names its partition once, and the shard
    /// stores it with every key. Never much over the largest batch, which must always be admitted.
    pub fn footprint(&self) -> usize {
        (self.len() + self.growth_bytes as usize).min(limits::BATCH_BYTES).max(self.len())
    }

    /// The most that applying it may have to read, besides a search for its id.
    pub fn most_read_mib(&self) -> u32 {
        self.most_read_mib.into()
    }

    /// Chores have none, nor has a write with [`RequestId::NONE`].
    pub fn id(&self) -> Option<RequestId> {
        let id = self.bytes[BODY_AT..].first_chunk().filter(|_| self.bytes[0] == WRITE)?;
        Some(RequestId(*id)).filter(|&id| id != RequestId::NONE)
    }

    #[inline]
    pub fn prefetch(&self) {
        prefetch_start(&self.bytes[..], self.len().min(256));
    }

    pub fn only_frees_space(&self) -> bool {
        self.only_frees_space
    }

    /// Of one log.
    pub fn sets_max_age(&self) -> bool {
        self.sets_max_age
    }

    /// Whether it trims or drops any, which leaves a mark for good.
    pub fn cuts_logs(&self) -> bool {
        self.cuts_logs
    }

    pub(crate) fn unstamped(&self) -> &[u8] {
        &self.bytes
    }

    /// A step of a restore counts no time, since the shard then has the backup's maximum ages, which
    /// may be shorter than the cluster's. Nor does a new epoch, which may come between two steps.
    #[inline]
    pub fn stamp(mut self, stamp: Stamp) -> Bytes {
        let elapsed_ms = if self.counts_time { stamp.elapsed_ms } else { 0 };
        self.bytes[1..5].copy_from_slice(&elapsed_ms.to_le_bytes());
        self.bytes[5..13].copy_from_slice(&stamp.wall.0.to_le_bytes());
        self.bytes[13..BODY_AT].copy_from_slice(&stamp.id_window_ms.to_le_bytes());
        self.bytes.into()
    }
}

/// Any key that it names may hold the largest value, and no read is of less than a block.
fn most_read_mib(write: &Write) -> u8 {
    let (mut values, mut marks) = (write.guards.len(), 0);
    for mutation in &write.mutations {
        match mutation {
            Mutation::Increment { .. } | Mutation::Erase { .. } => values += 1,
            Mutation::Trim { .. } | Mutation::SetMaxAge { .. } => marks += 1,
            _ => {}
        }
    }
    let value_bytes = (values * limits::VALUE_BYTES).min(limits::BATCH_READ_BYTES);
    ((value_bytes + (values + marks) * READ_BYTES) >> 20).try_into().unwrap_or(u8::MAX)
}

fn start(kind: u8, capacity: usize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(capacity);
    bytes.resize(BODY_AT, 0);
    bytes[0] = kind;
    bytes
}

fn encode_batch(write: &Write, out: &mut impl Encode) {
    out.blob(&write.partition);
    out.varint(write.guards.len() as u64);
    for guard in &write.guards {
        out.blob(&guard.key);
        match guard.condition {
            Condition::Absent => out.varint(0),
            Condition::Version(version) => [1, version].into_iter().for_each(|n| out.varint(n)),
            Condition::Exists => out.varint(2),
            Condition::LogEndsAt(end) => [3, end].into_iter().for_each(|n| out.varint(n)),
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
            Mutation::DropLog { log } => (DROP_LOG, log, None, None),
            Mutation::DropKeys { prefix } => (DROP_KEYS, prefix, None, None),
            Mutation::DropPartition => (DROP_PARTITION, &Bytes::new(), None, None),
        };
        out.varint(kind.into());
        out.blob(name);
        if let Some(value) = value {
            out.blob(value);
        }
        if let Some(number) = number {
            out.varint(number);
        }
    }
}

/// Counts the bytes that it is given.
struct Length(usize);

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

/// All that a replica learns of time. The default tells it nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stamp {
    /// At least this long has really passed since the log's previous command was stamped.
    pub elapsed_ms: u32,
    /// What the group's wall clocks said. It may be wrong by any amount, and may go back.
    pub wall: WallTime,
    /// How long request ids are remembered.
    pub id_window_ms: u32,
}

impl Stamp {
    #[inline]
    pub(crate) fn elapsed(self) -> Duration {
        Duration::from_millis(self.elapsed_ms.into())
    }
}

pub(crate) enum Body<'a> {
    Write(Batch<'a>),
    Jump(u64, Epoch),
    SetMaxAges(MaxAgeRules),
    Restore(u64, RestoreStep<'a>),
}

/// A [`Write`] that borrows from its command.
pub(crate) struct Batch<'a> {
    pub id: Option<ScopedId>,
    pub is_of_format_3: bool,
    pub partition: &'a [u8],
    pub token: Token,
    pub guards: Vec<(&'a [u8], Condition)>,
    /// Each with the name of its key or log, or its prefix.
    pub changes: SmallVec<[(&'a [u8], Change<'a>); 1]>,
}

#[derive(Clone, Copy)]
pub(crate) enum Change<'a> {
    /// With its TTL.
    Put(&'a [u8], Option<Duration>),
    Delete,
    Increment(i64),
    Append(&'a [u8]),
    Trim(u64),
    SetMaxAge(Option<Duration>),
    Erase(u64),
    DropLog,
    DropKeys,
    DropPartition,
}

impl<'a> Batch<'a> {
    /// Most batches are one put or append, whose outcome depends on nothing that is stored.
    #[inline]
    pub fn blind_change(&self) -> Option<(&'a [u8], Change<'a>)> {
        match self.changes[..] {
            [only @ (_, Change::Put(..) | Change::Append(_))] if self.guards.is_empty() => {
                Some(only)
            }
            _ => None,
        }
    }
}

impl Change<'_> {
    #[inline]
    pub fn takes_a_version(self) -> bool {
        !matches!(self, Change::Trim(_))
    }
}

/// A write's id is scoped for a shard that has these `ids`.
#[inline]
pub(crate) fn decode<'a>(
    command: &'a [u8],
    ids: &IdExpiry,
) -> Result<(Stamp, Body<'a>), Malformed> {
    let decoder = &mut Decoder(command);
    let kind = decoder.byte()?;
    let stamp = Stamp {
        elapsed_ms: u32::from_le_bytes(decoder.array()?),
        wall: WallTime(decoder.fixed()?),
        id_window_ms: u32::from_le_bytes(decoder.array()?),
    };
    let body = match kind {
        WRITE | WRITE_OF_FORMAT_3 => Body::Write(decode_batch(decoder, kind != WRITE, ids)?),
        JUMP => Body::Jump(decoder.varint()?, decoder.varint32()?.try_into()?),
        SET_MAX_AGES => Body::SetMaxAges(MaxAgeRules::decode(decoder)?),
        RESTORE => Body::Restore(decoder.varint()?, decode_step(decoder)?),
        _ => return Err(Malformed("unknown kind of command")),
    };
    if !decoder.is_empty() {
        return Err(Malformed("bytes follow the command"));
    }
    Ok((stamp, body))
}

#[inline]
fn decode_batch<'a>(
    decoder: &mut Decoder<'a>,
    is_of_format_3: bool,
    ids: &IdExpiry,
) -> Result<Batch<'a>, Malformed> {
    let id = RequestId(decoder.array()?);
    let partition = decode_name(decoder)?;
    let token = Token::of(partition);
    let id = (id != RequestId::NONE).then(|| match ids.is_summed(id.time(), is_of_format_3) {
        true => ScopedId::summed(id, partition, token),
        false => ScopedId::hashed(id, partition, token),
    });
    let mut batch = Batch {
        id,
        is_of_format_3,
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
            _ => return Err(Malformed("unknown kind of guard")),
        };
        batch.guards.push((key, condition));
    }
    for _ in 0..decode_count(decoder)? {
        let kind = decoder.byte()?;
        let name = decode_name(decoder)?;
        let change = match kind {
            PUT => Change::Put(decoder.blob()?, None),
            PUT_WITH_TTL => Change::Put(decoder.blob()?, decode_age(decoder)?),
            DELETE => Change::Delete,
            INCREMENT => Change::Increment(decoder.varint()? as i64),
            APPEND => Change::Append(decoder.blob()?),
            TRIM => Change::Trim(decoder.varint()?),
            SET_MAX_AGE => Change::SetMaxAge(decode_age(decoder)?),
            ERASE => Change::Erase(decoder.varint()?),
            DROP_LOG => Change::DropLog,
            DROP_KEYS => Change::DropKeys,
            DROP_PARTITION => Change::DropPartition,
            _ => return Err(Malformed("unknown kind of mutation")),
        };
        batch.changes.push((name, change));
    }
    Ok(batch)
}

fn decode_step<'a>(decoder: &mut Decoder<'a>) -> Result<RestoreStep<'a>, Malformed> {
    Ok(match decoder.byte()? {
        0 => RestoreStep::Ask,
        1 => RestoreStep::Claim(decoder.varint32()?.try_into()?),
        2 => RestoreStep::Chunk(decoder.blob()?),
        3 => RestoreStep::Finish { chunks: decoder.varint32()? },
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
