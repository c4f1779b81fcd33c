//! What the replicas of one group say to each other.
//!
//! ```text
//! length of the rest, shard, sender's serial, receiver's serial, term, tag: u8, the body's fields in order
//! ```
//!
//! The link supplies both node ids. The decoder admits only what we send, because the `raft`
//! crate trusts its input. The length lets it go on past a message that it does not admit.

mod loan;
mod log_only;
mod rejoin;
mod scrub;
mod survey;
#[cfg(test)]
mod tests;

use bytes::Bytes;
use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{NodeId, ShardId};

pub use self::loan::LoanMessage;
pub use self::log_only::LogOnlyMessage;
pub use self::rejoin::RejoinMessage;
pub use self::scrub::ScrubMessage;
pub use self::survey::{ReplicaStatus, SurveyMessage};
use super::run::{Entry, Run};
use crate::StopReason;
use crate::raft_types::entries::EntryId;
use crate::raft_types::membership::ReplicaId;
use crate::raft_types::numbers::{LogIndex, Term};

const UNKNOWN_KIND: Malformed = Malformed("unknown kind of message");

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message {
    pub from: ReplicaId,
    pub to: ReplicaId,
    pub term: Term,
    pub body: Body,
}

/// Raft's own messages, and then those of each feature that is built on it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Body {
    /// Every follower in touch has the entries up to `replicated`, so no one need cache them.
    Append {
        previous: EntryId,
        commit: LogIndex,
        replicated: LogIndex,
        entries: Run,
    },
    Appended {
        index: LogIndex,
        commit: LogIndex,
    },
    /// The follower's log does not hold the entry at `index`, but may agree up to `hint`.
    Rejected {
        index: LogIndex,
        hint: EntryId,
        commit: LogIndex,
    },
    /// Sent only when a follower may have missed something, never to show that the leader lives.
    Ping {
        commit: LogIndex,
        replicated: LogIndex,
    },
    Pong {
        commit: LogIndex,
    },
    Vote {
        ballot: Ballot,
        last: EntryId,
        commit: EntryId,
    },
    Voted {
        ballot: Ballot,
        granted: bool,
        commit: EntryId,
    },
    /// The leader hands over: campaign now.
    TimeoutNow,
    /// The sender does not lead, so a replica that thought so must find another leader.
    NotLeading,
    /// Has any later term begun? Rounds count up within a leader's term, so none is reused.
    ReadIndex {
        round: u64,
    },
    ReadIndexReply {
        round: u64,
    },
    /// The node does not hold the replica that was addressed.
    Absent,
    /// The receiver's removal from the group has committed.
    Removed,
    /// The same, from a log that has these committed leaps of terms. From version 8.
    RemovedAfter {
        leaps: Vec<EntryId>,
    },
    /// As `Removed`, but the group is short of copies, so the receiver must keep its own.
    Fenced,
    /// The sender applies nothing and must not be made leader. If it is full, it takes no entries.
    /// It has the entries after `applied`, which is its base if it is log-only.
    Stopped {
        reason: StopReason,
        applied: LogIndex,
        is_full: bool,
        is_log_only: bool,
        /// If it is log-only and its old state can be used, how far it has the log before its base.
        gap_filled_to: Option<LogIndex>,
        /// The first entry that its WAL may still have.
        logged_from: LogIndex,
    },
    /// A follower has dropped an append, since an entry in it fails its seal.
    Altered,
    /// The leader has synced its log up to this entry of its term, and is a majority with the receiver.
    /// From version 6.
    Synced {
        through: LogIndex,
    },
    /// The sender's process shows that the group has not gone back as a whole since its last skip. From version 7.
    Continuous,
    Rejoin(RejoinMessage),
    Scrub(ScrubMessage),
    LogOnly(LogOnlyMessage),
    Loan(LoanMessage),
    Survey(SurveyMessage),
}

impl Body {
    pub fn answers_a_leader(&self) -> bool {
        matches!(self, Body::Appended { .. } | Body::Rejected { .. } | Body::Pong { .. })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ballot {
    /// A pre-vote: would you? It changes nobody's term.
    PreVote,
    Election,
    /// An election that the leader asked for, so its followers take part.
    Handover,
}

impl Message {
    pub fn reply(&self, term: Term, body: Body) -> Message {
        Message { from: self.to, to: self.from, term, body }
    }

    /// An append carries `lent`, if given, in place of its own entries. That spares the leader a copy.
    pub fn encode(&self, shard: ShardId, lent: Option<Run<&[u8]>>, out: &mut Vec<u8>) {
        let start = out.len();
        out.push(0);
        self.encode_fields(shard, lent, out);
        match out.len() - start - 1 {
            short @ ..0x80 => out[start] = short as u8,
            long => {
                let mut length = Vec::new();
                length.varint(long as u64);
                out.splice(start..=start, length);
            }
        }
    }

    fn encode_fields(&self, shard: ShardId, lent: Option<Run<&[u8]>>, out: &mut Vec<u8>) {
        out.varint(shard.0.into());
        out.varint(self.from.serial.into());
        out.varint(self.to.serial.into());
        self.term.encode(out);
        match self.body {
            Body::Append { previous, commit, replicated, ref entries } => {
                put(out, 0, &[previous.term.0, previous.index.0, commit.0, replicated.0]);
                lent.unwrap_or(entries.as_slice()).encode(out);
            }
            Body::Appended { index, commit } => put(out, 1, &[index.0, commit.0]),
            Body::Rejected { index, hint, commit } => {
                put(out, 2, &[index.0, hint.term.0, hint.index.0, commit.0])
            }
            Body::Ping { commit, replicated } => put(out, 3, &[commit.0, replicated.0]),
            Body::Pong { commit } => put(out, 4, &[commit.0]),
            Body::Vote { ballot, last, commit } => put(
                out,
                5,
                &[ballot as u64, last.term.0, last.index.0, commit.term.0, commit.index.0],
            ),
            Body::Voted { ballot, granted, commit } => {
                put(out, 6, &[ballot as u64, granted.into(), commit.term.0, commit.index.0])
            }
            Body::TimeoutNow => put(out, 7, &[]),
            Body::NotLeading => put(out, 8, &[]),
            Body::ReadIndex { round } => put(out, 9, &[round]),
            Body::ReadIndexReply { round } => put(out, 10, &[round]),
            Body::Absent => put(out, 11, &[]),
            Body::Removed => put(out, 12, &[]),
            Body::RemovedAfter { ref leaps } => {
                put(out, 56, &[leaps.len() as u64]);
                leaps.iter().for_each(|leap| leap.encode(out));
            }
            Body::Fenced => put(out, 21, &[]),
            Body::Stopped { reason, applied, is_full, is_log_only, gap_filled_to, logged_from } => {
                let (full, log_only) = (is_full.into(), is_log_only.into());
                let filled = gap_filled_to.map_or(0, |it| it.0);
                put(out, 18, &[reason as u64, applied.0, full, log_only, filled, logged_from.0])
            }
            Body::Altered => put(out, 50, &[]),
            Body::Synced { through } => put(out, 51, &[through.0]),
            Body::Continuous => put(out, 55, &[]),
            Body::Rejoin(ref message) => message.encode(out),
            Body::Scrub(ref message) => message.encode(out),
            Body::LogOnly(ref message) => message.encode(out),
            Body::Loan(ref message) => message.encode(out),
            Body::Survey(ref message) => message.encode(out),
        }
    }

    /// `input` must lie within `section`. After an error it is at the next message, or else empty.
    pub fn decode(
        input: &mut Decoder,
        section: &Bytes,
        sender: NodeId,
        receiver: NodeId,
    ) -> Result<(ShardId, Message), Malformed> {
        let fields = &mut Decoder(input.blob().inspect_err(|_| input.0 = &[])?);
        let decoded = Message::decode_fields(fields, section, sender, receiver)?;
        fields.is_empty().then_some(decoded).ok_or(Malformed("a message is longer than its fields"))
    }

    fn decode_fields(
        input: &mut Decoder,
        section: &Bytes,
        sender: NodeId,
        receiver: NodeId,
    ) -> Result<(ShardId, Message), Malformed> {
        let shard = ShardId(input.varint32()?);
        let from = ReplicaId { node: sender, serial: input.varint32()? };
        let to = ReplicaId { node: receiver, serial: input.varint32()? };
        let term = Term::decode(input)?;
        if term < Term::FIRST {
            return Err(Malformed("terms start at 1"));
        }
        let tag = input.byte()?;
        let body = match tag {
            0 => decode_append(input, section, term)?,
            1 => {
                Body::Appended { index: LogIndex::decode(input)?, commit: LogIndex::decode(input)? }
            }
            2 => Body::Rejected {
                index: LogIndex::decode(input)?,
                hint: EntryId::decode(input)?,
                commit: LogIndex::decode(input)?,
            },
            3 => Body::Ping {
                commit: LogIndex::decode(input)?,
                replicated: LogIndex::decode(input)?,
            },
            4 => Body::Pong { commit: LogIndex::decode(input)? },
            5 => Body::Vote {
                ballot: Ballot::decode(input)?,
                last: EntryId::decode(input)?,
                commit: EntryId::decode(input)?,
            },
            6 => Body::Voted {
                ballot: Ballot::decode(input)?,
                granted: input.byte()? != 0,
                commit: EntryId::decode(input)?,
            },
            7 => Body::TimeoutNow,
            8 => Body::NotLeading,
            9 => Body::ReadIndex { round: input.varint()? },
            10 => Body::ReadIndexReply { round: input.varint()? },
            11 => Body::Absent,
            12 => Body::Removed,
            56 => {
                let leaps = (0..input.varint()?).map(|_| EntryId::decode(input));
                Body::RemovedAfter { leaps: leaps.collect::<Result<_, _>>()? }
            }
            21 => Body::Fenced,
            18 => Body::Stopped {
                reason: decode_stop_reason(input)?,
                applied: LogIndex::decode(input)?,
                is_full: input.byte()? != 0,
                is_log_only: input.byte()? != 0,
                gap_filled_to: Some(LogIndex::decode(input)?).filter(|&it| it > LogIndex::ZERO),
                logged_from: LogIndex::decode(input)?,
            },
            50 => Body::Altered,
            51 => Body::Synced { through: LogIndex::decode(input)? },
            55 => Body::Continuous,
            13 | 14 | 52 | 53 | 54 => {
                Body::Rejoin(RejoinMessage::decode(tag, input, section, term)?)
            }
            15..=17 | 40 | 41 => Body::Scrub(ScrubMessage::decode(tag, input)?),
            30..=33 => Body::LogOnly(LogOnlyMessage::decode(tag, input, term)?),
            44 | 45 => Body::Loan(LoanMessage::decode(tag, input, section, term)?),
            19 | 20 | 60 | 61 => Body::Survey(SurveyMessage::decode(tag, input)?),
            _ => return Err(UNKNOWN_KIND),
        };
        Ok((shard, Message { from, to, term, body }))
    }
}

fn put(out: &mut Vec<u8>, tag: u8, fields: &[u64]) {
    out.push(tag);
    fields.iter().for_each(|&field| out.varint(field));
}

fn decode_append(input: &mut Decoder, section: &Bytes, term: Term) -> Result<Body, Malformed> {
    let previous = EntryId::decode(input)?;
    let commit = LogIndex::decode(input)?;
    let replicated = LogIndex::decode(input)?;
    let entries = Run::decode(input)?;
    check_terms(previous, entries, term)?;
    Ok(Body::Append { previous, commit, replicated, entries: entries.share(section) })
}

/// For an append from the leader of `term`.
#[inline]
pub fn check_terms(previous: EntryId, entries: Run<&[u8]>, term: Term) -> Result<(), Malformed> {
    let rise = |before: Term, entry: Entry| (before <= entry.term).then_some(entry.term);
    let last = entries.iter().try_fold(previous.term, rise);
    let is_sorted = Term::FIRST <= previous.term && last.is_some_and(|last| last <= term);
    is_sorted.then_some(()).ok_or(Malformed("an append's terms are out of order"))
}

pub fn decode_stop_reason(input: &mut Decoder) -> Result<StopReason, Malformed> {
    use StopReason::{Behind, Damaged, Replaying};
    let reasons = [Damaged, StopReason::Malformed, Behind, Replaying];
    reasons.get(usize::from(input.byte()?)).copied().ok_or(Malformed("unknown reason to stop"))
}

impl Ballot {
    fn decode(input: &mut Decoder) -> Result<Ballot, Malformed> {
        let ballots = [Ballot::PreVote, Ballot::Election, Ballot::Handover];
        ballots.get(usize::from(input.byte()?)).copied().ok_or(Malformed("unknown ballot"))
    }
}
