//! What is stored about log-only voters: by one that is, and by a replica that may have made one.
//!
//! ```text
//! log-only  reason: u8, base (term, index), the state's last entry (term, index), the tail's slot
//! doubts    count, (node, serial, index) * count
//! unproven  the index before those that are stored, the index before the rest, the rest. From version 8
//! segment   the term of the entry before, entries
//! ```

use std::ops::Range;

use bytes::Bytes;
use flotilla_shard::{Slot, SlotRange, TailSegment};
use flotilla_types::codec::{Decoder, Encode, Malformed};

use super::message::decode_stop_reason;
use super::run::{Entry, Run};
use crate::StopReason;
use crate::raft_types::entries::{Entries, EntryId};
use crate::raft_types::membership::ReplicaId;
use crate::raft_types::numbers::{LogIndex, Term};

const EARLIER_SEGMENT_BYTES: usize = 64 << 10;

/// A log-only replica's entries after `base` are its *tail*. Those that count as applied are in the engine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogOnly {
    pub reason: StopReason,
    pub base: EntryId,
    /// The last entry that its state reflects. Until it is refilled, only a rescue can use that.
    pub state: EntryId,
    /// Where its state lay at first.
    pub tail: Slot,
}

/// Entries that a rebase took out of a log, and that its replica cannot apply: it could not tell whether they were
/// committed, or they lay beyond a gap. They may have been acknowledged, and this may be their last copy, so
/// `recover` saves them.
#[derive(Clone, Debug)]
pub struct Unproven {
    /// Those after this index are in the slot of its tail, as far as the next.
    pub stored_after: LogIndex,
    pub after: LogIndex,
    pub entries: Run,
}

impl Unproven {
    /// What `log` has of these `indexes`.
    pub fn of(log: &Entries, indexes: Range<LogIndex>) -> Unproven {
        let stored_after = indexes.start.previous().min(log.last());
        let after = stored_after.max(log.applied());
        let end = indexes.end.clamp(after.next(), log.last().next());
        Unproven { stored_after, after, entries: log.range(after.next()..end).iter().collect() }
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        self.stored_after.encode(out);
        self.after.encode(out);
        self.entries.as_slice().encode(out);
    }

    pub fn decode(input: &mut Decoder) -> Result<Unproven, Malformed> {
        let (stored_after, after) = (LogIndex::decode(input)?, LogIndex::decode(input)?);
        Ok(Unproven { stored_after, after, entries: Run::decode(input)?.iter().collect() })
    }
}

/// `peer` may be log-only, until it says that it is complete as far as `index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Doubt {
    pub peer: ReplicaId,
    pub index: LogIndex,
}

impl LogOnly {
    /// For a replica whose state in `slot` stands at `applied`. It has skipped nothing yet.
    pub fn new(reason: StopReason, applied: EntryId, slot: Slot) -> LogOnly {
        LogOnly { reason, base: applied, state: applied, tail: slot }
    }

    /// Whether its tail begins beyond its state.
    pub fn has_gap(self) -> bool {
        self.state.index < self.base.index
    }

    pub fn rebased(self, base: EntryId) -> LogOnly {
        let is_damaged = self.reason == StopReason::Damaged;
        LogOnly { base, reason: if is_damaged { self.reason } else { StopReason::Behind }, ..self }
    }

    pub fn refilled(self, state: EntryId) -> LogOnly {
        LogOnly { state, reason: StopReason::Replaying, ..self }
    }

    pub fn encode(self, out: &mut Vec<u8>) {
        out.push(self.reason as u8);
        self.base.encode(out);
        self.state.encode(out);
        out.varint(self.tail.0.into());
    }

    pub fn decode(input: &mut Decoder) -> Result<LogOnly, Malformed> {
        let reason = decode_stop_reason(input)?;
        let (base, state) = (EntryId::decode(input)?, EntryId::decode(input)?);
        Ok(LogOnly { reason, base, state, tail: Slot(input.varint32()?) })
    }
}

pub fn encode_doubts(doubts: &[Doubt], out: &mut Vec<u8>) {
    out.varint(doubts.len() as u64);
    for Doubt { peer, index } in doubts {
        peer.encode(out);
        index.encode(out);
    }
}

pub fn decode_doubts(input: &mut Decoder) -> Result<Vec<Doubt>, Malformed> {
    let count = input.byte()?;
    let decode = |_| Ok(Doubt { peer: ReplicaId::decode(input)?, index: LogIndex::decode(input)? });
    (0..count).map(decode).collect()
}

pub fn encode_segment(previous: Term, entries: Run<&[u8]>) -> Bytes {
    let mut out = Vec::with_capacity(entries.byte_len() + 16);
    previous.encode(&mut out);
    entries.encode(&mut out);
    out.into()
}

/// For committed entries that come after `previous`, and before the base.
pub fn earlier_segments(
    replica: SlotRange,
    mut previous: EntryId,
    mut rest: Run<&[u8]>,
) -> Vec<TailSegment> {
    let mut segments = Vec::new();
    while rest.len() > 0 {
        let mut bytes = 0;
        let fits = |entry: &Entry| {
            let had_room = bytes < EARLIER_SEGMENT_BYTES;
            bytes += entry.data.len() + 8;
            had_room
        };
        let (entries, later) = rest.split_at(rest.iter().take_while(fits).count());
        let bytes = encode_segment(previous.term, entries);
        segments.push(TailSegment { replica, first_index: previous.index.next().0, bytes });
        let term = entries.iter().last().expect("one always fits").term;
        (previous, rest) = (EntryId { term, index: previous.index + entries.len() as u64 }, later);
    }
    segments
}

/// The entries of `segment` after index `after`, and the id of that one. `None` if it has none.
pub fn decode_segment(
    segment: &TailSegment,
    after: LogIndex,
) -> Result<Option<(EntryId, Run)>, Malformed> {
    let input = &mut Decoder(&segment.bytes);
    let (term, entries) = (Term::decode(input)?, Run::decode(input)?);
    let (skipped, rest) = entries.split_at((after.next().0 - segment.first_index) as usize);
    let term = skipped.iter().last().map_or(term, |entry| entry.term);
    Ok((rest.len() > 0).then(|| (EntryId { term, index: after }, rest.share(&segment.bytes))))
}
