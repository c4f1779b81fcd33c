//! The bytes of a Raft entry. The first byte names the kind and, with it, the format.
//!
//! ```text
//! 0xe0 + kind u8 │ stamp │ seal u32 │ body blob │ values
//!
//! stamp     elapsed ms u32 │ wall time u48 │ its lag in ms u16, or all ones │ id window ms u32
//! 5 write   request id, or zeros │ partition │ count │ guards │ count │ mutations
//!             guard      key or log │ 0 (absent), 1 │ version, 2 (exists), or 3 │ the log's end
//!                        or, from format 7 on, 4 │ the number that it must be below, in two's complement
//!             mutation   kind u8 │ key, prefix or log │ [number]     it may take the next value
//!                        kind 20, from format 6 on, renews a key: see `Command::renewals`
//!                        kinds 14 to 16, from format 7 on, restore a log, and have more numbers:
//!                          14 the backup's counter │ random,   15 trim mark │ maximum age, and a value,
//!                          16 position │ time │ 0 (data), 1 (erased), 2 (erasure) or 3 │ target or 0
//! 7 write   the same bytes, in format 6: see `Batch::is_of_format_6`
//! 8 write   the same bytes, from format 7 on: see `Batch::is_of_format_7`
//! 16 write  the same bytes, from format 8 on: see `Batch::is_of_format_8`
//! 2 jump    count of versions to skip │ epoch to reach
//! 6 start   count of versions to skip │ epoch │ its offset       a jump that starts a span
//! 14 leap   term │ settled │ skips, 0 or 1 │ random │ count │ (term │ index)*     from format 7 on; its stamp is blank
//! 17 leap   the same bytes, from format 8 on. The shard then keeps the gap of every skip and every loss
//! 13 skip   count of versions to skip     format 6. It starts a span too, but undoes nothing
//! 9         the same, but the span is not noted as a skip's. No longer written
//! 3 ages    the list of rules for maximum ages
//! 10 stop   version of a list that is on its way                 from format 6 on
//! 11 review nothing                                              from format 6 on
//! 15 review where its step ends: see `Review::new`               from format 7 on
//! 12 date   one that has certainly come                          from format 6 on
//! 4 restore backup's id │ 0 (ask), 1 (claim) │ epoch, 2 │ chunk, 3 (finish) │ count of chunks,
//!           or 4 │ a chunk's head
//! ```
//!
//! Numbers in a body are varints, and byte strings are blobs. [`crate::seal`] describes the seal.
//!
//! Formats 3 and 4 began with the bare kind, and had neither a seal nor the body's length. A value
//! followed its mutation's name. A write of format 3 is of kind 1: its id is scoped in the old way,
//! and the date does not decide where in an epoch it begins. In both, the lag is always 0.

mod contents;
mod decode;
mod encode;
pub(crate) mod plain;

use bytes::Bytes;
use flotilla_types::codec::{Decoder, Encode};
use flotilla_types::feed::GROUPS_PREFIX;
use flotilla_types::prefetch::prefetch_start;
use flotilla_types::{
    Condition, Epoch, EpochStart, FormatVersion, MaxAgeRules, Mutation, RequestId, Token, WallTime,
    Write, limits,
};
use smallvec::SmallVec;

pub use self::contents::Stamp;
pub(crate) use self::contents::{Batch, Body, Change, RestoredRecord};
pub(crate) use self::decode::{Undecodable, decode};
use self::decode::{decode_stamp, scope};
use self::encode::{Length, encode_batch, start};
use crate::fetch::READ_BYTES;
use crate::header::{LEAP, LEAST_SKIP};
use crate::numbers::Leap;
use crate::request_ids::IdExpiry;
use crate::scoped_id::ScopedId;
use crate::seal::{Fingerprint, SEAL, SEALED};
use crate::stream_review::STEP_STREAMS;
use crate::{RestoreStep, seal};

const WRITE_OF_FORMAT_3: u8 = 1;
const JUMP: u8 = 2;
const SET_MAX_AGES: u8 = 3;
const RESTORE: u8 = 4;
const WRITE: u8 = 5;
const START_EPOCH: u8 = 6;
const WRITE_OF_FORMAT_6: u8 = 7;
const WRITE_OF_FORMAT_7: u8 = 8;
const UNNOTED_SKIP: u8 = 9;
const STOP_MAX_AGES: u8 = 10;
const REVIEW_STREAMS: u8 = 11;
const CONFIRM_DATE: u8 = 12;
const SKIP: u8 = 13;
const LEAP_NUMBERS: u8 = 14;
const REVIEW_UNTIL: u8 = 15;
const WRITE_OF_FORMAT_8: u8 = 16;
const LEAP_OF_FORMAT_8: u8 = 17;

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
const REPLACE: u8 = 12;
const APPEND_AT: u8 = 13;
const PASS_COUNTER: u8 = 14;
const BEGIN_LOG: u8 = 15;
const RESTORE_RECORD: u8 = 16;
const RENEW: u8 = 20;

const WALL_TIME_BITS: u32 = 48;
/// In the year 10889.
const LAST_WALL_TIME: u64 = (1 << WALL_TIME_BITS) - 1;

/// About what a shard adds to an operation, besides its partition.
const OPERATION_BYTES: usize = 32;

/// The most versions that a guard or a mutation takes, with those that the rules of streams and restores add.
pub const NUMBERS_PER_OPERATION: u64 = 4;

/// An encoded write or chore that the leader has yet to stamp.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Command {
    bytes: Vec<u8>,
    fingerprint: Fingerprint,
    only_frees_space: bool,
    sets_max_age: bool,
    cuts_logs: bool,
    restores: bool,
    compares_numbers: bool,
    counts_time: bool,
    /// What its operations take when each has a whole key.
    growth_bytes: u32,
    most_read_mib: u16,
    further_numbers: u16,
}

impl Command {
    pub fn write(write: &Write) -> Command {
        // Sized exactly, so that the buffer becomes `Bytes` without another allocation.
        let (mut body, mut values) = (Length(write.id.0.len()), Length(0));
        encode_batch(write, &mut body, |value| values.blob(value));
        let mut bytes = start(WRITE, body.0, values.0);
        bytes.extend_from_slice(&write.id.0);
        let mut values = SmallVec::<[&[u8]; 4]>::new();
        encode_batch(write, &mut bytes, |value| values.push(value));
        values.iter().for_each(|value| bytes.blob(value));
        let further = (write.guards.len() + write.mutations.len()).saturating_sub(1);
        let growth_bytes = (further * (write.partition.len() + OPERATION_BYTES)) as u32;
        let sets_max_age =
            write.mutations.iter().any(|it| matches!(it, Mutation::SetMaxAge { .. }));
        let cuts = |it: &Mutation| {
            matches!(it, Mutation::Trim { .. } | Mutation::DropLog { .. } | Mutation::DropPartition)
        };
        Command {
            fingerprint: seal::fingerprint(&bytes),
            bytes,
            only_frees_space: write.only_frees_space(),
            sets_max_age,
            cuts_logs: write.mutations.iter().any(cuts),
            restores: write.restores(),
            compares_numbers: write
                .guards
                .iter()
                .any(|it| matches!(it.condition, Condition::Below(_))),
            counts_time: true,
            growth_bytes,
            most_read_mib: most_read_mib(write),
            further_numbers: further_numbers(further + 1),
        }
    }

    /// As a leader proposes it while `format` is in force.
    #[inline]
    pub fn in_format(mut self, format: impl FnOnce() -> FormatVersion) -> Command {
        if is_write(self.bytes[0]) {
            match format() {
                FormatVersion(8..) => self.bytes[0] = SEALED + WRITE_OF_FORMAT_8,
                FormatVersion::V7 => self.bytes[0] = SEALED + WRITE_OF_FORMAT_7,
                FormatVersion::V6 => self.bytes[0] = SEALED + WRITE_OF_FORMAT_6,
                _ => {}
            }
        } else if Command::is_leap(&self.bytes) && format() >= FormatVersion::V8 {
            self.bytes[0] = SEALED + LEAP_OF_FORMAT_8;
        }
        self
    }

    /// Any command but a client's write.
    fn chore(kind: u8, body: &[u8]) -> Command {
        let mut bytes = start(kind, body.len(), 0);
        bytes.extend_from_slice(body);
        Command::sealed_by(seal::fingerprint(&bytes), bytes)
    }

    /// One that takes no room, and has nothing else that a leader must know of.
    #[inline]
    fn sealed_by(fingerprint: Fingerprint, bytes: Vec<u8>) -> Command {
        Command {
            fingerprint,
            bytes,
            only_frees_space: true,
            sets_max_age: false,
            cuts_logs: false,
            restores: false,
            compares_numbers: false,
            counts_time: true,
            growth_bytes: 0,
            most_read_mib: 0,
            further_numbers: 0,
        }
    }

    /// Has the shard go on from `start`, unless it is past that.
    pub fn start_epoch(start: EpochStart) -> Command {
        Command::start_epoch_past(0, start)
    }

    /// The same, but a shard that is past it also skips whatever writes it may have lost.
    pub fn start_epoch_after_loss(start: EpochStart) -> Command {
        Command::start_epoch_past(LEAP, start)
    }

    fn start_epoch_past(count: u64, start: EpochStart) -> Command {
        // Such an epoch began before format 5, and its other shards began it so.
        if start.offset() == 0 {
            return Command::jump(count, start.epoch());
        }
        let mut body = Vec::new();
        [count, start.epoch().0.into(), start.offset()].into_iter().for_each(|it| body.varint(it));
        Command { counts_time: false, ..Command::chore(START_EPOCH, &body) }
    }

    /// It must be stamped with [`Stamp::default`], since it neither counts time nor reads a clock.
    pub fn leap(leap: &Leap) -> Command {
        let mut body = Vec::new();
        let (skips, count) = (leap.skips.into(), leap.term_leaps.len() as u64);
        let first = [leap.term, leap.settled, skips, leap.random.into(), count];
        let term_leaps = leap.term_leaps.iter().flat_map(|it| [it.0, it.1]);
        first.into_iter().chain(term_leaps).for_each(|it| body.varint(it));
        Command::chore(LEAP_NUMBERS, &body)
    }

    /// What format 6 has in place of a [`Leap`] that skips.
    pub fn skip(random: u32) -> Command {
        let mut body = Vec::new();
        body.varint(LEAST_SKIP + u64::from(random));
        Command { counts_time: false, ..Command::chore(SKIP, &body) }
    }

    #[inline]
    pub fn is_leap(stamped: &[u8]) -> bool {
        let kind = stamped.first().map(|it| it.wrapping_sub(SEALED));
        matches!(kind, Some(LEAP_NUMBERS | LEAP_OF_FORMAT_8))
    }

    /// For checkers.
    pub fn leap_in(stamped: &[u8]) -> Option<Leap> {
        match Command::is_leap(stamped).then(|| decode(stamped, &IdExpiry::default()))? {
            Ok((_, Body::Leap(leap, _))) => Some(*leap),
            _ => None,
        }
    }

    /// Whether a leader that must skip has done so by the time that it has proposed this.
    #[inline]
    pub fn follows_any_skip(stamped: &[u8]) -> bool {
        stamped.first().is_some_and(|&first| {
            is_write(first)
                || matches!(first.wrapping_sub(SEALED), SKIP | LEAP_NUMBERS | LEAP_OF_FORMAT_8)
        })
    }

    /// The most versions that it may take, beyond [those of one operation](NUMBERS_PER_OPERATION).
    #[inline]
    pub fn further_numbers(&self) -> u32 {
        self.further_numbers.into()
    }

    /// The same for one in a log. One that cannot be decoded may yet be mended, and so counts as the largest.
    pub fn further_numbers_in(stamped: &[u8]) -> u32 {
        let operations = match decode(stamped, &IdExpiry::default()) {
            _ if stamped.is_empty() => 0,
            Ok((_, Body::Write(batch))) => batch.guards.len() + batch.changes.len(),
            Ok((_, Body::ReviewStreams(_))) => STEP_STREAMS,
            Ok(_) => 0,
            Err(_) => limits::BATCH_OPERATIONS,
        };
        further_numbers(operations).into()
    }

    /// Whether applying a stamped command may take a shard into an epoch that a recovery or restore began.
    pub fn may_begin_epoch(stamped: &[u8]) -> bool {
        let kinds = [START_EPOCH, RESTORE, SEALED + START_EPOCH, SEALED + RESTORE];
        stamped.first().is_some_and(|kind| kinds.contains(kind))
    }

    /// Skips `count` versions and positions, and any more that lie before `epoch`.
    pub fn jump(count: u64, epoch: Epoch) -> Command {
        let mut body = Vec::new();
        body.varint(count);
        body.varint(epoch.0.into());
        Command { counts_time: epoch == Epoch(0), ..Command::chore(JUMP, &body) }
    }

    /// Gives a key, if it exists, a new version. Its value and expiry stay. It takes format 6.
    pub(crate) fn renew(partition: &[u8], key: &[u8]) -> Command {
        let mut body = RequestId::NONE.0.to_vec();
        body.blob(partition);
        [0, 1, RENEW.into()].into_iter().for_each(|it| body.varint(it));
        body.blob(key);
        Command::chore(WRITE, &body)
    }

    /// Only delivers its stamp.
    pub fn tick() -> Command {
        Command::jump(0, Epoch(0))
    }

    /// `backup` names the backup, and is not 0. The outcome is a [`crate::RestoreProgress`].
    pub fn restore(backup: u64, step: RestoreStep) -> Command {
        let mut body = Vec::new();
        body.varint(backup);
        match step {
            RestoreStep::Ask => body.push(0),
            RestoreStep::Claim(epoch) => {
                body.push(1);
                body.varint(epoch.0.into());
            }
            RestoreStep::Chunk(chunk) | RestoreStep::Head(chunk) => {
                body.push(if matches!(step, RestoreStep::Chunk(_)) { 2 } else { 4 });
                body.blob(chunk);
            }
            RestoreStep::Finish { chunks } => {
                body.push(3);
                body.varint(chunks.into());
            }
        }
        Command { only_frees_space: false, counts_time: false, ..Command::chore(RESTORE, &body) }
    }

    /// Replaces the shard's rules, unless it has this version or a later one. The list must be
    /// [valid](MaxAgeRules::validate), or the command would stop every replica.
    pub fn set_max_ages(list: &MaxAgeRules) -> Command {
        let mut body = Vec::new();
        list.encode(&mut body);
        Command::chore(SET_MAX_AGES, &body)
    }

    /// The shard's rules expire nothing more until it takes another list, unless it has this version already.
    /// Only from format 6 on.
    pub fn stop_max_ages(version: u64) -> Command {
        let mut body = Vec::new();
        body.varint(version);
        Command::chore(STOP_MAX_AGES, &body)
    }

    /// Format 6's [step of a review](crate::Shard::next_review), which passes any number of other marks.
    pub fn review_streams() -> Command {
        let further_numbers = further_numbers(STEP_STREAMS);
        Command { further_numbers, ..Command::chore(REVIEW_STREAMS, &[]) }
    }

    /// The same for a step that goes no further than `end`. Only from format 7 on.
    pub(crate) fn review_streams_until(end: &[u8]) -> Command {
        let (mut body, further_numbers) = (Vec::new(), further_numbers(STEP_STREAMS));
        body.blob(end);
        Command { further_numbers, ..Command::chore(REVIEW_UNTIL, &body) }
    }

    /// Request ids expire by `date` from then on, if the stamp bears it out. Only from format 6 on.
    pub fn confirm_date(date: WallTime) -> Command {
        let mut body = Vec::new();
        body.varint(date.0);
        Command::chore(CONFIRM_DATE, &body)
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
        self.id_and_rest().map(|(id, _)| id)
    }

    /// `None` if it has no [id](Command::id).
    pub fn partition(&self) -> Option<&[u8]> {
        self.id_and_rest()?.1.blob().ok()
    }

    /// As a shard that has these `ids` would remember it.
    pub(crate) fn scoped_id(&self, ids: &IdExpiry) -> Option<ScopedId> {
        let (id, mut rest) = self.id_and_rest()?;
        let partition = rest.blob().ok()?;
        Some(scope(id, partition, Token::of(partition), false, ids))
    }

    #[inline]
    fn id_and_rest(&self) -> Option<(RequestId, Decoder<'_>)> {
        let mut body = Decoder(Decoder(&self.bytes[SEAL.end..]).blob().ok()?);
        let id = RequestId(body.array().ok()?);
        (is_write(self.bytes[0]) && id != RequestId::NONE).then_some((id, body))
    }

    /// The same for a write and its retries, however each was sent.
    #[inline]
    pub fn fingerprint(&self) -> Fingerprint {
        self.fingerprint
    }

    /// Whether `stamped` is this very command, but for its format, its stamp and its seal.
    #[inline]
    pub fn repeats(&self, stamped: &[u8]) -> bool {
        let own = &self.bytes;
        own.len() == stamped.len()
            && (own[0] == stamped[0] || is_write(own[0]) && is_write(stamped[0]))
            && own[SEAL.end..] == stamped[SEAL.end..]
    }

    #[inline]
    pub fn prefetch(&self) {
        prefetch_start(&self.bytes[..], self.len().min(256));
    }

    pub fn only_frees_space(&self) -> bool {
        self.only_frees_space
    }

    /// Whether it writes a consumer group's leases and cursors, which replace earlier ones.
    #[inline]
    pub fn keeps_a_group(&self) -> bool {
        self.partition().is_some_and(|it| it.starts_with(GROUPS_PREFIX.as_bytes()))
    }

    /// Of one log.
    pub fn sets_max_age(&self) -> bool {
        self.sets_max_age
    }

    /// Whether it trims or drops any, which leaves a mark for good.
    pub fn cuts_logs(&self) -> bool {
        self.cuts_logs
    }

    /// Whether it has a step of a partition's restore, which must not be proposed before format 7.
    #[inline]
    pub fn restores(&self) -> bool {
        self.restores
    }

    /// Whether it has a [`Condition::Below`], which must not be proposed before format 7 either.
    #[inline]
    pub fn compares_numbers(&self) -> bool {
        self.compares_numbers
    }

    /// A step of a restore counts no time, since the shard then has the backup's maximum ages, which
    /// may be shorter than the cluster's. Nor does a new epoch, which may come between two steps.
    #[inline]
    pub fn stamp(mut self, stamp: Stamp) -> Bytes {
        let elapsed_ms = if self.counts_time { stamp.elapsed_ms } else { 0 };
        self.bytes[1..5].copy_from_slice(&elapsed_ms.to_le_bytes());
        let lag_ms = u64::from(stamp.lag_ms.unwrap_or(u16::MAX));
        let wall = stamp.wall.0.min(LAST_WALL_TIME) | lag_ms << WALL_TIME_BITS;
        self.bytes[5..13].copy_from_slice(&wall.to_le_bytes());
        self.bytes[13..SEAL.start].copy_from_slice(&stamp.id_window_ms.to_le_bytes());
        seal::set(&mut self.bytes, self.fingerprint);
        self.bytes.into()
    }
}

#[inline]
fn is_write(first_byte: u8) -> bool {
    matches!(
        first_byte.wrapping_sub(SEALED),
        WRITE | WRITE_OF_FORMAT_6 | WRITE_OF_FORMAT_7 | WRITE_OF_FORMAT_8
    )
}

fn further_numbers(operations: usize) -> u16 {
    (operations.saturating_sub(1) as u64 * NUMBERS_PER_OPERATION).try_into().unwrap_or(u16::MAX)
}

/// Any key or record that it names may hold the largest value, and no read is of less than a block.
/// Only what it reads of keys has a limit.
fn most_read_mib(write: &Write) -> u16 {
    let of_logs = write.guards.iter().filter(|it| matches!(it.condition, Condition::LogEndsAt(_)));
    let mut records = of_logs.count();
    let (mut keys, mut marks, mut dated_log) = (write.guards.len() - records, 0, None);
    for mutation in &write.mutations {
        match mutation {
            Mutation::Increment { .. } => keys += 1,
            Mutation::Erase { .. } | Mutation::Replace { .. } => records += 1,
            Mutation::AppendAt { log, .. } | Mutation::Restore { log, .. }
                if dated_log.replace(log) != Some(log) =>
            {
                records += 1
            }
            Mutation::Trim { .. } | Mutation::SetMaxAge { .. } => marks += 1,
            _ => {}
        }
    }
    let value_bytes =
        (keys * limits::VALUE_BYTES).min(limits::BATCH_READ_BYTES) + records * limits::VALUE_BYTES;
    ((value_bytes + (keys + records + marks) * READ_BYTES) >> 20).try_into().unwrap_or(u16::MAX)
}
