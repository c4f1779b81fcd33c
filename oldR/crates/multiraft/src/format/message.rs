//! What the replicas of one group say to each other.
//!
//! ```text
//! shard, sender's serial, receiver's serial, term, tag: u8, the body's fields in order
//! ```
//!
//! The link supplies both node ids. The decoder admits only what we send, because the `raft`
//! crate trusts its input.

use bytes::Bytes;
use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{NodeId, ShardId};

use super::run::{Entry, Run};
use crate::entries::EntryId;
use crate::membership::{Membership, ReplicaId};
use crate::numbers::{LogIndex, Term};
use crate::{Shortfall, StopReason};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message {
    pub from: ReplicaId,
    pub to: ReplicaId,
    pub term: Term,
    pub body: Body,
}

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
    TakeOver,
    /// The sender does not lead, so a replica that thought so must find another leader.
    NotLeading,
    /// Has any later term begun? Rounds count up within a leader's term, so none is reused.
    Confirm {
        round: u64,
    },
    Confirmed {
        round: u64,
    },
    /// The node does not hold the replica that was addressed.
    Absent,
    /// The receiver's removal from the group has committed.
    Removed,
    /// The same, but the group is short of copies, so the receiver must keep its own.
    Fenced,
    /// The sender is rejoining strictly, and asks where the receiver stands.
    Enquire {
        round: u64,
    },
    /// The answer. `membership` is as of `commit`.
    Attest {
        round: u64,
        last: EntryId,
        commit: LogIndex,
        membership: Box<Membership>,
    },
    /// Digest the state as of this entry.
    Scrub {
        index: LogIndex,
    },
    Digest {
        index: LogIndex,
        digest: u128,
    },
    /// The state of `replica` differs from that on which the others agree.
    Diverged {
        replica: ReplicaId,
    },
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
    /// Become log-only, with a log that begins after this committed entry.
    Rebase {
        base: EntryId,
        membership: Box<Membership>,
    },
    /// The sender has a state for the receiver, and will send it.
    Refill,
    AskIfComplete,
    /// The sender is not log-only, and has synced the committed log up to here.
    Complete {
        through: LogIndex,
    },
    /// Can the receiver read all of its state? It answers only if so, once it has.
    AskIfReadable,
    Readable,
    /// The sender is about to be rescued, or has met a newcomer, and wants the receiver's entries past this one.
    Borrow {
        after: LogIndex,
    },
    /// As an append, but from a replica that does not lead. It has no entries if none are left.
    Lent {
        previous: EntryId,
        commit: LogIndex,
        entries: Run,
    },
    /// Could the receiver carry on without the sender's node? `membership` is the committed one.
    AskStatus {
        round: u64,
        membership: Box<Membership>,
    },
    Status(Box<ReplicaStatus>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplicaStatus {
    pub round: u64,
    pub last: EntryId,
    pub committed: EntryId,
    pub shortfall: Option<Shortfall>,
}

impl Body {
    pub fn answers_a_leader(&self) -> bool {
        matches!(self, Body::Appended { .. } | Body::Rejected { .. } | Body::Pong { .. })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ballot {
    /// A pre-vote: would you? It changes nobody's term.
    Trial,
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
        out.varint(shard.0.into());
        out.varint(self.from.serial.into());
        out.varint(self.to.serial.into());
        self.term.encode(out);
        let mut put = |tag: u8, fields: &[u64]| {
            out.push(tag);
            fields.iter().for_each(|&field| out.varint(field));
        };
        match self.body {
            Body::Append { previous, commit, replicated, ref entries } => {
                put(0, &[previous.term.0, previous.index.0, commit.0, replicated.0]);
                lent.unwrap_or(entries.as_slice()).encode(out);
            }
            Body::Appended { index, commit } => put(1, &[index.0, commit.0]),
            Body::Rejected { index, hint, commit } => {
                put(2, &[index.0, hint.term.0, hint.index.0, commit.0])
            }
            Body::Ping { commit, replicated } => put(3, &[commit.0, replicated.0]),
            Body::Pong { commit } => put(4, &[commit.0]),
            Body::Vote { ballot, last, commit } => {
                put(5, &[ballot as u64, last.term.0, last.index.0, commit.term.0, commit.index.0])
            }
            Body::Voted { ballot, granted, commit } => {
                put(6, &[ballot as u64, granted.into(), commit.term.0, commit.index.0])
            }
            Body::TakeOver => put(7, &[]),
            Body::NotLeading => put(8, &[]),
            Body::Confirm { round } => put(9, &[round]),
            Body::Confirmed { round } => put(10, &[round]),
            Body::Absent => put(11, &[]),
            Body::Removed => put(12, &[]),
            Body::Fenced => put(21, &[]),
            Body::Enquire { round } => put(13, &[round]),
            Body::Attest { round, last, commit, ref membership } => {
                put(14, &[round, last.term.0, last.index.0, commit.0]);
                membership.encode(out);
            }
            Body::Scrub { index } => put(15, &[index.0]),
            Body::Digest { index, digest } => {
                put(16, &[index.0, digest as u64, (digest >> 64) as u64])
            }
            Body::Diverged { replica } => put(17, &[replica.node.0.into(), replica.serial.into()]),
            Body::AskStatus { round, ref membership } => {
                put(19, &[round]);
                membership.encode(out);
            }
            Body::Status(ref status) => {
                let ReplicaStatus { round, last, committed, shortfall } = **status;
                let shortfall = shortfall.map_or(0, |it| it as u64 + 1);
                put(
                    20,
                    &[
                        round,
                        last.term.0,
                        last.index.0,
                        committed.term.0,
                        committed.index.0,
                        shortfall,
                    ],
                )
            }
            Body::Stopped { reason, applied, is_full, is_log_only, gap_filled_to, logged_from } => {
                let (full, log_only) = (is_full.into(), is_log_only.into());
                let filled = gap_filled_to.map_or(0, |it| it.0);
                put(18, &[reason as u64, applied.0, full, log_only, filled, logged_from.0])
            }
            Body::Rebase { base, ref membership } => {
                put(30, &[base.term.0, base.index.0]);
                membership.encode(out);
            }
            Body::Refill => put(31, &[]),
            Body::AskIfComplete => put(32, &[]),
            Body::Complete { through } => put(33, &[through.0]),
            Body::AskIfReadable => put(40, &[]),
            Body::Readable => put(41, &[]),
            Body::Borrow { after } => put(44, &[after.0]),
            Body::Lent { previous, commit, ref entries } => {
                put(45, &[previous.term.0, previous.index.0, commit.0]);
                entries.as_slice().encode(out);
            }
        }
    }

    /// `input` must lie within `section`.
    pub fn decode(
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
        let body = match input.byte()? {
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
            7 => Body::TakeOver,
            8 => Body::NotLeading,
            9 => Body::Confirm { round: input.varint()? },
            10 => Body::Confirmed { round: input.varint()? },
            11 => Body::Absent,
            12 => Body::Removed,
            21 => Body::Fenced,
            13 => Body::Enquire { round: input.varint()? },
            14 => Body::Attest {
                round: input.varint()?,
                last: EntryId::decode(input)?,
                commit: LogIndex::decode(input)?,
                membership: Box::new(Membership::decode(input)?),
            },
            15 => Body::Scrub { index: LogIndex::decode(input)? },
            16 => Body::Digest {
                index: LogIndex::decode(input)?,
                digest: u128::from(input.varint()?) | u128::from(input.varint()?) << 64,
            },
            17 => Body::Diverged { replica: ReplicaId::decode(input)? },
            18 => Body::Stopped {
                reason: decode_stop_reason(input)?,
                applied: LogIndex::decode(input)?,
                is_full: input.byte()? != 0,
                is_log_only: input.byte()? != 0,
                gap_filled_to: Some(LogIndex::decode(input)?).filter(|&it| it > LogIndex::ZERO),
                logged_from: LogIndex::decode(input)?,
            },
            30 => decode_rebase(input, term)?,
            31 => Body::Refill,
            32 => Body::AskIfComplete,
            33 => Body::Complete { through: LogIndex::decode(input)? },
            40 => Body::AskIfReadable,
            41 => Body::Readable,
            44 => Body::Borrow { after: LogIndex::decode(input)? },
            45 => decode_lent(input, section, term)?,
            19 => Body::AskStatus {
                round: input.varint()?,
                membership: Box::new(Membership::decode(input)?),
            },
            20 => Body::Status(Box::new(ReplicaStatus {
                round: input.varint()?,
                last: EntryId::decode(input)?,
                committed: EntryId::decode(input)?,
                shortfall: decode_shortfall(input)?,
            })),
            _ => return Err(Malformed("unknown kind of message")),
        };
        Ok((shard, Message { from, to, term, body }))
    }
}

fn decode_append(input: &mut Decoder, section: &Bytes, term: Term) -> Result<Body, Malformed> {
    let previous = EntryId::decode(input)?;
    let commit = LogIndex::decode(input)?;
    let replicated = LogIndex::decode(input)?;
    let entries = Run::decode(input)?;
    check_terms(previous, entries, term)?;
    Ok(Body::Append { previous, commit, replicated, entries: entries.share(section) })
}

fn decode_lent(input: &mut Decoder, section: &Bytes, term: Term) -> Result<Body, Malformed> {
    let (previous, commit) = (EntryId::decode(input)?, LogIndex::decode(input)?);
    let entries = Run::decode(input)?;
    check_terms(previous, entries, term)?;
    Ok(Body::Lent { previous, commit, entries: entries.share(section) })
}

/// For an append from the leader of `term`.
#[inline]
pub fn check_terms(previous: EntryId, entries: Run<&[u8]>, term: Term) -> Result<(), Malformed> {
    let rise = |before: Term, entry: Entry| (before <= entry.term).then_some(entry.term);
    let last = entries.iter().try_fold(previous.term, rise);
    let is_sorted = Term::FIRST <= previous.term && last.is_some_and(|last| last <= term);
    is_sorted.then_some(()).ok_or(Malformed("an append's terms are out of order"))
}

fn decode_rebase(input: &mut Decoder, term: Term) -> Result<Body, Malformed> {
    let (base, membership) = (EntryId::decode(input)?, Box::new(Membership::decode(input)?));
    check_terms(base, Run::default(), term)?;
    Ok(Body::Rebase { base, membership })
}

pub fn decode_stop_reason(input: &mut Decoder) -> Result<StopReason, Malformed> {
    use StopReason::{Behind, Damaged, Replaying};
    let reasons = [Damaged, StopReason::Malformed, Behind, Replaying];
    reasons.get(usize::from(input.byte()?)).copied().ok_or(Malformed("unknown reason to stop"))
}

fn decode_shortfall(input: &mut Decoder) -> Result<Option<Shortfall>, Malformed> {
    use Shortfall::*;
    let all = [Silent, Lost, Behind, Stopped, Rejoining, Retiring, Disk, OtherMembers, CutOff];
    let decode = |index: u8| all.get(usize::from(index)).copied().ok_or(Malformed("bad shortfall"));
    input.byte()?.checked_sub(1).map(decode).transpose()
}

impl Ballot {
    fn decode(input: &mut Decoder) -> Result<Ballot, Malformed> {
        let ballots = [Ballot::Trial, Ballot::Election, Ballot::Handover];
        ballots.get(usize::from(input.byte()?)).copied().ok_or(Malformed("unknown ballot"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::run::{Entry, EntryKind};

    #[test]
    fn every_message_round_trips_and_keeps_its_bytes() {
        let id = EntryId { term: Term(2), index: LogIndex(300) };
        let entry = Entry { term: Term(3), kind: EntryKind::Command, data: b"hi" };
        let membership = Membership::founding([(NodeId(1), Default::default())].into_iter());
        let bodies = [
            Body::Append {
                previous: id,
                commit: LogIndex(9),
                replicated: LogIndex(8),
                entries: Run::from_iter([entry]),
            },
            Body::Appended { index: LogIndex(1), commit: LogIndex(2) },
            Body::Rejected { index: LogIndex(1), hint: id, commit: LogIndex(2) },
            Body::Ping { commit: LogIndex(1), replicated: LogIndex(2) },
            Body::Pong { commit: LogIndex(1) },
            Body::Vote { ballot: Ballot::Handover, last: id, commit: EntryId::default() },
            Body::Voted { ballot: Ballot::Trial, granted: true, commit: id },
            Body::TakeOver,
            Body::NotLeading,
            Body::Confirm { round: 4 },
            Body::Confirmed { round: 5 },
            Body::Absent,
            Body::Removed,
            Body::Fenced,
            Body::Enquire { round: 6 },
            Body::Attest {
                round: 6,
                last: id,
                commit: LogIndex(7),
                membership: Box::new(membership.clone()),
            },
            Body::Scrub { index: LogIndex(8) },
            Body::Digest { index: LogIndex(8), digest: u128::MAX - 9 },
            Body::Diverged { replica: ReplicaId { node: NodeId(3), serial: 4 } },
            Body::Stopped {
                reason: StopReason::Malformed,
                applied: LogIndex(9),
                is_full: true,
                is_log_only: true,
                gap_filled_to: Some(LogIndex(5)),
                logged_from: LogIndex(10),
            },
            Body::Rebase { base: id, membership: Box::new(membership.clone()) },
            Body::Refill,
            Body::AskIfReadable,
            Body::Readable,
            Body::Borrow { after: LogIndex(9) },
            Body::Lent { previous: id, commit: LogIndex(9), entries: Run::from_iter([entry]) },
            Body::AskIfComplete,
            Body::Complete { through: LogIndex(9) },
            Body::AskStatus { round: 10, membership: Box::new(membership) },
            Body::Status(Box::new(ReplicaStatus {
                round: 10,
                last: id,
                committed: id,
                shortfall: Some(Shortfall::CutOff),
            })),
        ];
        let [from, to] = [1, 2].map(|n| ReplicaId { node: NodeId(n), serial: n + 5 });
        let mut hex = String::new();
        for body in bodies {
            let message = Message { from, to, term: Term(3), body };
            let mut bytes = Vec::new();
            message.encode(ShardId(7), None, &mut bytes);
            let bytes = Bytes::from(bytes);
            let decoded = Message::decode(&mut Decoder(&bytes), &bytes, from.node, to.node);
            assert_eq!(decoded, Ok((ShardId(7), message)));
            hex += &format!("{bytes:x}\n");
        }
        expect_test::expect_file!["../../tests/fixtures/v3/messages.hex"].assert_eq(&hex);
    }
}
