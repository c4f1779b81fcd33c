//! What we have the `raft` crate do, and the rules for driving it safely.

use raft::eraftpb::{self, MessageType};
use raft::{ProgressState, Raft, StateRole};
use smallvec::SmallVec;

use super::storage::{Storage, stand_in};
use super::sync::APPEND_BYTES;
use super::translate::{self, raft_id};
use super::{Consensus, Standing};
use crate::balance::{LeaderChanges, Reason};
use crate::format::message::{Ballot, Body, Message};
use crate::format::run::{Entry, EntryKind, Run};
use crate::raft_types::entries::EntryId;
use crate::raft_types::membership::{Membership, ReplicaId};
use crate::raft_types::numbers::{LogIndex, Term};

impl Consensus {
    pub fn step(&mut self, message: Message) {
        let last = self.entries.last();
        let is_unsound = match message.body {
            Body::Ping { commit, .. } => commit > last && message.term >= self.term(),
            Body::Appended { index, .. } => index > last && message.term == self.term(),
            // Raft would count a pre-vote for the term that we are in toward the next one.
            Body::Voted { ballot: Ballot::PreVote, granted: true, .. } => {
                message.term != self.term().next()
            }
            _ => false,
        };
        let (from, rejected) = (message.from, matches!(message.body, Body::Rejected { .. }));
        let agrees_through = match message.body {
            // Index 0 only tells the sender of a late message what the term is now.
            Body::Appended { index, .. } if index > LogIndex::ZERO => Some(index),
            Body::Pong { .. } => Some(last),
            _ => None,
        };
        let agrees_through = agrees_through.filter(|_| message.term == self.term());
        let inbound = translate::inbound(&message, self.commit).filter(|_| !is_unsound);
        self.with_raft(|raft| {
            if let Some(inbound) = inbound {
                if let (Body::Appended { .. }, Some(index)) = (&message.body, agrees_through) {
                    withdraw_probe(raft, from, index);
                }
                raft.step(inbound).expect("only proposals can be refused");
                match &message.body {
                    Body::Append { previous, entries, .. } => {
                        absorb(raft, previous.index.next(), entries.as_slice().iter())
                    }
                    _ => absorb_opening_entry(raft),
                }
            }
            if let Some(index) = agrees_through {
                end_probe(raft, from, index);
            }
            // A stale rejection can leave `next_idx` at or below what is known to match.
            if rejected && let Some(progress) = raft.mut_prs().get_mut(raft_id(from)) {
                progress.next_idx = progress.next_idx.max(progress.matched + 1);
            }
        });
    }

    /// Asks for pre-votes. The caller must be a voter: Raft does not check.
    pub fn campaign(&mut self) {
        // Raft insists that a new leader's log is durable. A sole voter would win at once, and any
        // other asks for votes only after a sync. It must not wait here too, while entries keep coming.
        let is_sole = self.raft.prs().has_quorum(&[self.raft.id].into_iter().collect());
        if !is_sole || self.durable == self.entries.last() {
            let hup = eraftpb::Message { msg_type: MessageType::MsgHup, ..Default::default() };
            self.with_raft(|raft| {
                raft.step(hup).expect("only proposals can be refused");
                absorb_opening_entry(raft);
            });
        }
    }

    /// For a candidate that has yet to send its requests for votes. It asks for `term` instead.
    pub fn stand_in(&mut self, term: Term) {
        assert!(self.standing == Standing::Candidate && term > self.term());
        self.with_raft(|raft| {
            raft.msgs.retain(|it| it.msg_type != MessageType::MsgRequestVote);
            raft.become_follower(term.0 - 1, raft::INVALID_ID);
            raft.campaign(raft::CAMPAIGN_ELECTION);
        });
    }

    /// Takes in a message from the leader of this term, and goes on with the pre-vote against it.
    pub fn step_as_pre_candidate(&mut self, message: Message) {
        assert_eq!((self.standing, self.term()), (Standing::PreCandidate, message.term));
        let votes = self.raft.prs().votes().clone();
        self.step(message);
        let queued = self.raft.msgs.len();
        // Raft refuses this if the message has committed a change of membership.
        self.campaign();
        self.with_raft(|raft| {
            // They have all been asked, and the leader would answer again.
            raft.msgs.truncate(queued);
            if raft.state == StateRole::PreCandidate {
                votes.into_iter().for_each(|(id, vote)| raft.mut_prs().record_vote(id, vote));
            }
        });
    }

    /// Does the same as [`Self::forget_leader`], for a replica that may lead.
    pub fn step_down(&mut self, reason: Reason, changes: &mut LeaderChanges) {
        if self.standing == Standing::Leader {
            changes.count(reason);
        }
        self.with_raft(|raft| raft.become_follower(raft.term, raft::INVALID_ID));
    }

    /// Becomes a follower of no one in the same term, and so willing to hear candidates.
    pub fn forget_leader(&mut self) {
        assert_ne!(self.standing, Standing::Leader, "a leader steps down, and says why");
        self.with_raft(|raft| raft.become_follower(raft.term, raft::INVALID_ID));
    }

    /// Undoes [`Self::forget_leader`]. `leader` must be the one that was followed in this term.
    pub fn recall_leader(&mut self, leader: ReplicaId) {
        assert!(matches!(self.standing, Standing::Follower | Standing::PreCandidate));
        self.with_raft(|raft| raft.become_follower(raft.term, raft_id(leader)));
    }

    /// Moves on to `term`, if that is later, and grants nobody a vote in it that has none yet.
    pub fn enter_term_without_vote(&mut self, term: Term) {
        self.with_raft(|raft| {
            raft.become_follower(term.0.max(raft.term), raft::INVALID_ID);
            if raft.vote == raft::INVALID_ID {
                raft.vote = raft.id;
            }
        });
    }

    /// Appends to the leader's log, from index `last + 1`, and sends to the followers.
    pub fn propose(&mut self, kind: EntryKind, proposals: &[impl AsRef<[u8]>]) {
        assert_eq!(self.standing, Standing::Leader);
        let is_change = kind == EntryKind::Membership;
        assert!(
            !is_change || self.may_change_membership() && proposals.len() == 1,
            "one at a time"
        );
        let (term, first) = (self.term(), self.entries.last().next());
        let entries = proposals.iter().map(|data| Entry { term, kind, data: data.as_ref() });
        let mut stand_ins: SmallVec<[_; 2]> =
            entries.clone().map(|it| stand_in(it, LogIndex::ZERO)).collect();
        self.with_raft(|raft| {
            if is_change {
                raft.pending_conf_index = first.0;
            }
            assert!(raft.append_entry(&mut stand_ins), "we set Raft no limit of its own");
            absorb(raft, first, entries);
            raft.bcast_append();
        });
    }

    /// Puts `command` in the empty entry that opens this leader's term, unless that has been logged and so may have
    /// been sent. It is then an entry of its own.
    pub fn propose_in_opening(&mut self, command: &[u8]) {
        let (term, last) = (self.term(), self.entries.last());
        let is_new = self.first_new.is_some_and(|first| first <= last);
        let opening = Entry { term, kind: EntryKind::Command, data: &[] };
        if is_new && self.entries.from(last).iter().next() == Some(opening) {
            self.entries.truncate(last);
            self.entries.push(Entry { data: command, ..opening });
        } else {
            self.propose(EntryKind::Command, &[command]);
        }
    }

    /// Enters `term`, puts `entries` in place of whatever follows index `after`, and commits them
    /// without asking anyone. This is outside Raft, and only for a rescue.
    pub fn decree(&mut self, term: Term, after: LogIndex, entries: &[(EntryKind, Vec<u8>)]) {
        let entries = entries.iter().map(|(kind, data)| Entry { term, kind: *kind, data });
        let indexed = entries.clone().zip(after.next().onwards());
        let stand_ins: Vec<_> = indexed.map(|(entry, index)| stand_in(entry, index)).collect();
        self.with_raft(|raft| {
            raft.become_follower(term.0, raft::INVALID_ID);
            let log = &mut raft.raft_log;
            log.persisted = log.persisted.min(after.0);
            let last = log.append(&stand_ins);
            log.commit_to(last);
            absorb(raft, after.next(), entries);
        });
    }

    pub fn change_membership(&mut self, old: &Membership, new: &Membership) {
        let change = translate::conf_change(old, new);
        let outcome = self.with_raft(|raft| raft.apply_conf_change(&change));
        outcome.expect("leaders propose only valid steps");
    }

    pub fn on_durable(&mut self, through: EntryId) {
        self.with_raft(|raft| raft.on_persist_entries(through.index.0, through.term.0));
    }

    pub fn limit_appends(&mut self, bytes: usize) {
        self.raft.max_msg_size = bytes.min(APPEND_BYTES) as u64;
    }

    /// Calls `send` with each message, and an append's entries beside it.
    pub fn take_messages(
        &mut self,
        replicated: LogIndex,
        mut send: impl FnMut(&Message, Option<Run<&[u8]>>),
    ) {
        for queued in &std::mem::take(&mut self.raft.msgs) {
            let message = translate::outbound(queued, replicated);
            match message.body {
                // We have been deposed since, and our log may no longer hold what it meant to send.
                Body::Append { .. } if message.term != self.term() => {}
                Body::Append { .. } if queued.entries.is_empty() => send(&message, None),
                Body::Append { previous, .. } => {
                    let first = previous.index.next();
                    let entries = self.entries.range(first..first + queued.entries.len() as u64);
                    send(&message, Some(entries));
                }
                _ => send(&message, None),
            }
        }
        if self.standing == Standing::Leader {
            self.with_raft(forget_short_windows);
        }
    }

    /// Whether the last step granted a vote or pre-vote.
    pub fn just_granted(&self) -> bool {
        use MessageType::{MsgRequestPreVoteResponse, MsgRequestVoteResponse};
        self.raft.msgs.last().is_some_and(|message| {
            matches!(message.msg_type, MsgRequestPreVoteResponse | MsgRequestVoteResponse)
                && !message.reject
        })
    }

    /// Sends `id` the entries that it has yet to be sent, unless it is paused.
    pub fn send_unsent(&mut self, id: ReplicaId) {
        let follower = self.follower(id);
        if !follower.paused && follower.next <= self.entries.last() {
            self.with_raft(|raft| raft.send_append(raft_id(id)));
        }
    }

    /// Sends `id` nothing more until it answers something.
    pub fn pause(&mut self, id: ReplicaId) {
        self.with_raft(|raft| {
            let progress = progress(raft, id);
            if progress.state == ProgressState::Replicate {
                progress.become_probe();
            }
            progress.pause();
        });
    }

    /// Sends `id` nothing more, whatever it answers, until [`Self::resume`].
    pub fn suspend(&mut self, id: ReplicaId) {
        self.with_raft(|raft| progress(raft, id).become_snapshot(u64::MAX));
    }

    /// Finds out afresh where the log of `id` ends, starting from what it is known to hold.
    pub fn resume(&mut self, id: ReplicaId) {
        let last = self.entries.last();
        self.with_raft(|raft| {
            let progress = progress(raft, id);
            progress.snapshot_failure();
            progress.become_probe();
            if progress.matched == 0 {
                progress.next_idx = last.next().0;
            }
            raft.send_append(raft_id(id));
        });
    }
}

fn progress(raft: &mut Raft<Storage>, id: ReplicaId) -> &mut raft::Progress {
    raft.mut_prs().get_mut(raft_id(id)).expect("Raft tracks every member")
}

/// A probe that is answered before it has left could only be rejected, and have everything sent twice.
fn withdraw_probe(raft: &mut Raft<Storage>, id: ReplicaId, index: LogIndex) {
    let is_answered =
        |it: &raft::Progress| it.state == ProgressState::Probe && it.matched < index.0;
    if raft.state == StateRole::Leader && raft.prs().get(raft_id(id)).is_some_and(is_answered) {
        raft.msgs.retain(|it| it.to != raft_id(id) || it.msg_type != MessageType::MsgAppend);
    }
}

/// Raft ends a probe only when the follower acknowledges something new, which in an idle group is
/// never. An answer that shows it where we knew it to be is just as good.
fn end_probe(raft: &mut Raft<Storage>, id: ReplicaId, index: LogIndex) {
    let leads = raft.state == StateRole::Leader;
    let Some(progress) = raft.mut_prs().get_mut(raft_id(id)) else { return };
    if leads && progress.state == ProgressState::Probe && progress.matched == index.0 {
        progress.become_replicate();
        if index.0 < raft.raft_log.last_index() {
            raft.send_append(raft_id(id));
        }
    }
}

/// Raft counts appends in flight in memory of its own. A follower this near needs no limit.
fn forget_short_windows(raft: &mut Raft<Storage>) {
    for (_, progress) in raft.mut_prs().iter_mut() {
        if progress.next_idx <= progress.matched + 3 {
            progress.ins.reset();
        }
    }
}

/// Puts into the log those of `offered`, which start at `index`, whose stand-ins Raft has just
/// appended. It follows every call that can append, so the two logs never differ.
fn absorb<'a>(raft: &mut Raft<Storage>, index: LogIndex, offered: impl Iterator<Item = Entry<'a>>) {
    let raft::RaftLog { unstable, store, .. } = &mut raft.r.raft_log;
    let Some(first) = unstable.entries.first().map(|entry| LogIndex(entry.index)) else { return };
    store.entries.truncate(first);
    let mut offered = offered.skip((first - index) as usize);
    for appended in std::mem::take(&mut unstable.entries) {
        let entry = offered.next().filter(|entry| entry.term == Term(appended.term));
        store.entries.push(entry.expect("Raft appends only what it is offered"));
    }
    unstable.offset = store.entries.last().next().0;
    unstable.entries_size = 0;
    store.first_new = Some(first);
}

/// The empty entry that Raft appends on winning an election.
fn absorb_opening_entry(raft: &mut Raft<Storage>) {
    let entry = Entry { term: Term(raft.term), kind: EntryKind::Command, data: &[] };
    absorb(raft, raft.store().entries.last().next(), [entry].into_iter());
}
