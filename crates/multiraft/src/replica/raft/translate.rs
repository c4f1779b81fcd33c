//! Between our ids, messages and memberships and those of the `raft` crate.

use flotilla_types::NodeId;
use raft::eraftpb::{
    self, ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState,
    MessageType::*,
};

use super::storage::stand_in;
use crate::format::message::{Ballot, Body, Message};
use crate::format::run::Run;
use crate::raft_types::entries::EntryId;
use crate::raft_types::membership::{MemberRole, Membership, ReplicaId};
use crate::raft_types::numbers::{LogIndex, Term};

pub fn raft_id(id: ReplicaId) -> u64 {
    u64::from(id.node.0) << 32 | u64::from(id.serial)
}

pub fn replica_id(id: u64) -> Option<ReplicaId> {
    (id != 0).then_some(ReplicaId { node: NodeId((id >> 32) as u32), serial: id as u32 })
}

fn entry_id(term: u64, index: u64) -> EntryId {
    EntryId { term: Term(term), index: LogIndex(index) }
}

/// `None` for a message that Raft has no part in. `committed` is the receiver's commit index.
pub fn inbound(message: &Message, committed: LogIndex) -> Option<eraftpb::Message> {
    let Message { from, to, term: Term(term), ref body } = *message;
    let mut m = eraftpb::Message { from: raft_id(from), to: raft_id(to), term, ..<_>::default() };
    m.msg_type = match *body {
        Body::Append { previous, commit, ref entries, .. } => {
            (m.log_term, m.index, m.commit) = (previous.term.0, previous.index.0, commit.0);
            let indexed = entries.as_slice().iter().zip(previous.index.next().onwards());
            m.entries = indexed.map(|(entry, index)| stand_in(entry, index)).collect();
            skip_committed(&mut m, committed);
            MsgAppend
        }
        Body::Appended { index, commit } => {
            (m.index, m.commit) = (index.0, commit.0);
            MsgAppendResponse
        }
        Body::Rejected { index, hint, commit } => {
            (m.index, m.commit, m.reject) = (index.0, commit.0, true);
            (m.log_term, m.reject_hint) = (hint.term.0, hint.index.0);
            MsgAppendResponse
        }
        Body::Ping { commit, .. } => {
            m.commit = commit.0;
            MsgHeartbeat
        }
        Body::Pong { commit } => {
            m.commit = commit.0;
            MsgHeartbeatResponse
        }
        Body::Vote { ballot, last, commit } => {
            (m.log_term, m.index) = (last.term.0, last.index.0);
            (m.commit_term, m.commit) = (commit.term.0, commit.index.0);
            if ballot == Ballot::Handover {
                m.context = raft::CAMPAIGN_TRANSFER.into();
            }
            if ballot == Ballot::PreVote { MsgRequestPreVote } else { MsgRequestVote }
        }
        Body::Voted { ballot, granted, commit } => {
            (m.commit_term, m.commit, m.reject) = (commit.term.0, commit.index.0, !granted);
            if ballot == Ballot::PreVote {
                MsgRequestPreVoteResponse
            } else {
                MsgRequestVoteResponse
            }
        }
        Body::TimeoutNow => MsgTimeoutNow,
        _ => return None,
    };
    Some(m)
}

/// Raft throws away the whole of an append that begins below the commit index, new entries too.
/// A catch-up that overlaps an earlier one would never send those again.
fn skip_committed(append: &mut eraftpb::Message, LogIndex(committed): LogIndex) {
    if (append.index + 1..append.index + append.entries.len() as u64).contains(&committed) {
        let mut entries = append.take_entries().into_vec();
        let skipped = entries.drain(..(committed - append.index) as usize).next_back();
        (append.log_term, append.index) = (skipped.expect("at least one").term, committed);
        append.entries = entries.into();
    }
}

/// An append comes without its entries.
pub fn outbound(m: &eraftpb::Message, replicated: LogIndex) -> Message {
    let at = entry_id(m.log_term, m.index);
    let commit = entry_id(m.commit_term, m.commit);
    let vote = |ballot| Body::Vote { ballot, last: at, commit };
    let voted = |ballot| Body::Voted { ballot, granted: !m.reject, commit };
    let body = match m.msg_type {
        MsgAppend => Body::Append {
            previous: at,
            commit: LogIndex(m.commit),
            replicated,
            entries: Run::default(),
        },
        MsgAppendResponse if m.reject => {
            let hint = entry_id(m.log_term, m.reject_hint);
            Body::Rejected { index: LogIndex(m.index), hint, commit: LogIndex(m.commit) }
        }
        MsgAppendResponse => {
            Body::Appended { index: LogIndex(m.index), commit: LogIndex(m.commit) }
        }
        MsgHeartbeatResponse => Body::Pong { commit: LogIndex(m.commit) },
        MsgRequestPreVote => vote(Ballot::PreVote),
        MsgRequestVote if m.context.is_empty() => vote(Ballot::Election),
        MsgRequestVote => vote(Ballot::Handover),
        MsgRequestPreVoteResponse => voted(Ballot::PreVote),
        MsgRequestVoteResponse => voted(Ballot::Election),
        other => unreachable!("nothing that we feed Raft makes it send {other:?}"),
    };
    let [from, to] = [m.from, m.to].map(|id| replica_id(id).expect("Raft addresses its messages"));
    Message { from, to, term: Term(m.term), body }
}

pub fn conf_state(membership: &Membership) -> ConfState {
    let ids = |roles: &[MemberRole]| {
        let members = membership.members.iter().filter(|member| roles.contains(&member.role));
        members.map(|member| raft_id(member.id)).collect()
    };
    let old_half: &[MemberRole] =
        if membership.is_joint() { &[MemberRole::Voter, MemberRole::Outgoing] } else { &[] };
    ConfState {
        voters: ids(&[MemberRole::Voter, MemberRole::Incoming]),
        voters_outgoing: ids(old_half),
        learners: ids(&[MemberRole::Learner]),
        learners_next: ids(&[MemberRole::Outgoing]),
        ..Default::default()
    }
}

/// The step from `old` to `new`: into or out of a joint configuration, or one learner more or less.
pub fn conf_change(old: &Membership, new: &Membership) -> ConfChangeV2 {
    let mut change = ConfChangeV2::default();
    if old.is_joint() {
        return change;
    }
    if new.is_joint() {
        change.transition = ConfChangeTransition::Explicit;
    }
    let mut push = |change_type, id| {
        change.changes.push(ConfChangeSingle {
            change_type,
            node_id: raft_id(id),
            ..<_>::default()
        })
    };
    for member in new.members.iter().filter(|&member| old.get(member.id) != Some(member)) {
        match member.role {
            MemberRole::Voter | MemberRole::Incoming => push(ConfChangeType::AddNode, member.id),
            MemberRole::Learner | MemberRole::Outgoing => {
                push(ConfChangeType::AddLearnerNode, member.id)
            }
        }
    }
    for member in old.members.iter().filter(|member| new.get(member.id).is_none()) {
        push(ConfChangeType::RemoveNode, member.id);
    }
    change
}
