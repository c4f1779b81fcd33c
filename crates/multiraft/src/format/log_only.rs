//! What is stored about log-only voters: by one that is, and by a replica that may have made one.
//!
//! ```text
//! log-only  reason: u8, base (term, index), the old state's last entry (term, index)
//! doubts    count, (node, serial, index) * count
//! segment   the term of the entry before, entries
//! ```

use bytes::Bytes;
use flotilla_shard::TailSegment;
use flotilla_types::codec::{Decoder, Encode, Malformed};

use super::message::decode_stop_reason;
use super::run::Run;
use crate::StopReason;
use crate::entries::EntryId;
use crate::membership::ReplicaId;
use crate::numbers::{LogIndex, Term};

/// A log-only replica's entries after `base` are its *tail*. Those that count as applied are in the engine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogOnly {
    pub reason: StopReason,
    pub base: EntryId,
    /// Where the state that it once applied to stands. That is kept only for a rescue.
    pub old_state: EntryId,
}

/// `peer` may be log-only, until it says that it is complete as far as `index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Doubt {
    pub peer: ReplicaId,
    pub index: LogIndex,
}

impl LogOnly {
    /// What a replica that was `earlier`, and had applied up to `applied`, becomes by skipping to `base`.
    pub fn rebased(earlier: Option<LogOnly>, applied: EntryId, base: EntryId) -> LogOnly {
        let first = LogOnly { reason: StopReason::Behind, base, old_state: applied };
        LogOnly { base, ..earlier.unwrap_or(first) }
    }

    pub fn encode(self, out: &mut Vec<u8>) {
        out.push(self.reason as u8);
        self.base.encode(out);
        self.old_state.encode(out);
    }

    pub fn decode(input: &mut Decoder) -> Result<LogOnly, Malformed> {
        let reason = decode_stop_reason(input)?;
        Ok(LogOnly { reason, base: EntryId::decode(input)?, old_state: EntryId::decode(input)? })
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
