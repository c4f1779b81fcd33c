//! One replica's Raft core: the `raft` crate, and the rules for driving it safely.
//!
//! We drive `Raft` itself, without `RawNode`, `Ready` or ticks. The caller therefore owns every
//! timer, and the order of writing and sending, which is all in `replica/durability.rs`.

mod storage;
mod translate;

use std::cell::Cell;
use std::sync::LazyLock;

use flotilla_types::prefetch::{Hint, Reach};
use raft::eraftpb::{self, HardState, MessageType};
use raft::{Progress, ProgressState, Raft, RaftState, StateRole};
use smallvec::SmallVec;

use self::storage::{Storage, stand_in};
use self::translate::{raft_id, replica_id};
use crate::entries::{Entries, EntryId, LogSpan};
use crate::format::message::{Ballot, Body, Message};
use crate::format::record::Vote;
use crate::format::run::{Entry, EntryKind, Run};
use crate::membership::{Membership, ReplicaId};

/// An append ends with the entry that takes it past this size.
const APPEND_BYTES: usize = 256 << 10;

static SILENT: LazyLock<slog::Logger> =
    LazyLock::new(|| slog::Logger::root(slog::Discard, slog::o!()));

pub struct Consensus {
    raft: Raft<Storage>,
    /// The first entry that has changed since [`Self::take_new_entries`].
    first_new: Option<u64>,
    /// Where a leader keeps its followers' progress. Asking Raft would itself wait for memory.
    tables: Hint,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Follower,
    /// Asking for pre-votes.
    Sounding,
    Candidate,
    Leader,
}

/// What a leader knows of one follower.
#[derive(Clone, Copy, Debug)]
pub struct Follower {
    /// It has synced the leader's log up to here.
    pub matched: u64,
    pub next: u64,
    pub commit: u64,
    /// Entries go to it as they are proposed.
    pub streaming: bool,
    /// Nothing goes to it until it answers.
    pub paused: bool,
}

/// Space for what Raft produces, lent to each replica in turn so that it stays in the cache.
#[derive(Default)]
pub struct Scratch {
    messages: Vec<eraftpb::Message>,
    entries: Vec<eraftpb::Entry>,
}

impl Consensus {
    pub fn new(
        id: ReplicaId,
        vote: Vote,
        commit: u64,
        membership: &Membership,
        entries: Entries,
    ) -> Consensus {
        let config = raft::Config {
            id: raft_id(id),
            applied: entries.applied(),
            pre_vote: true,
            // Without ticks, this only makes a replica that knows a leader ignore candidates.
            check_quorum: true,
            // Followers learn of a commit with the next entry, which halves the messages.
            skip_bcast_commit: true,
            // Never: it can commit an entry that only the leader holds.
            batch_append: false,
            max_inflight_msgs: 32,
            max_size_per_msg: APPEND_BYTES as u64,
            ..Default::default()
        };
        let (term, vote) = (vote.term, vote.candidate.map_or(0, raft_id));
        let hard_state = HardState { term, vote, commit, ..Default::default() };
        let initial = RaftState::new(hard_state, translate::conf_state(membership));
        let storage = Storage { entries, initial: Cell::new(Some(Box::new(initial))) };
        let raft = Raft::new(&config, storage, &SILENT).expect("the settings are valid");
        Consensus { raft, first_new: None, tables: Hint::default() }
    }

    pub fn term(&self) -> u64 {
        self.raft.term
    }

    pub fn vote(&self) -> Vote {
        Vote { term: self.raft.term, candidate: replica_id(self.raft.vote) }
    }

    pub fn leader(&self) -> Option<ReplicaId> {
        replica_id(self.raft.leader_id)
    }

    pub fn standing(&self) -> Standing {
        match self.raft.state {
            StateRole::Follower => Standing::Follower,
            StateRole::PreCandidate => Standing::Sounding,
            StateRole::Candidate => Standing::Candidate,
            StateRole::Leader => Standing::Leader,
        }
    }

    pub fn commit(&self) -> u64 {
        self.raft.raft_log.committed
    }

    /// Until then, a new leader does not know how much of its log is committed.
    pub fn has_committed_in_term(&self) -> bool {
        self.raft.commit_to_current_term()
    }

    /// This node's disk holds the log up to here.
    pub fn durable(&self) -> u64 {
        self.raft.raft_log.persisted
    }

    pub fn last(&self) -> EntryId {
        EntryId { term: self.raft.raft_log.last_term(), index: self.raft.raft_log.last_index() }
    }

    pub fn holds(&self, id: EntryId) -> bool {
        self.raft.raft_log.match_term(id.index, id.term)
    }

    pub fn entries(&self) -> &Entries {
        &self.raft.store().entries
    }

    #[inline]
    pub fn prefetch(&self, reach: Reach) {
        match reach {
            Reach::Near => {
                self.entries().prefetch();
                self.tables.prefetch();
            }
            // Raft does not show where its voters are, so we can only read them early.
            Reach::Far if self.raft.state == StateRole::Leader => {
                std::hint::black_box(self.raft.prs().conf().voters().contains(self.raft.id));
            }
            Reach::Far => {}
        }
    }

    pub fn step(&mut self, message: Message) {
        let last = self.raft.raft_log.last_index();
        let is_unsound = match message.body {
            Body::Ping { commit, .. } => commit > last && message.term >= self.term(),
            Body::Appended { index, .. } => index > last && message.term == self.term(),
            // Raft would count a pre-vote for the term that we are in toward the next one.
            Body::Voted { ballot: Ballot::Trial, granted: true, .. } => {
                message.term != self.term() + 1
            }
            _ => false,
        };
        let (from, rejected) = (message.from, matches!(message.body, Body::Rejected { .. }));
        let agrees_through = match message.body {
            Body::Appended { index, .. } => Some(index),
            Body::Pong { .. } => Some(last),
            _ => None,
        };
        let agrees_through = agrees_through.filter(|_| message.term == self.term());
        if let Some(inbound) = translate::inbound(&message, self.commit()).filter(|_| !is_unsound) {
            self.raft.step(inbound).expect("only proposals can be refused");
            match &message.body {
                Body::Append { previous, entries, .. } => {
                    self.absorb(previous.index + 1, entries.as_slice().iter())
                }
                _ => self.absorb_opening_entry(),
            }
        }
        if let Some(index) = agrees_through {
            self.end_probe(from, index);
        }
        // A stale rejection can leave `next_idx` at or below what is known to match.
        if rejected && let Some(progress) = self.raft.mut_prs().get_mut(raft_id(from)) {
            progress.next_idx = progress.next_idx.max(progress.matched + 1);
        }
    }

    /// Raft ends a probe only when the follower acknowledges something new, which in an idle group
    /// is never. An answer that shows it where we knew it to be is just as good.
    fn end_probe(&mut self, id: ReplicaId, index: u64) {
        let leads = self.standing() == Standing::Leader;
        let Some(progress) = self.raft.mut_prs().get_mut(raft_id(id)) else { return };
        if leads && progress.state == ProgressState::Probe && progress.matched == index {
            progress.become_replicate();
            if index < self.last().index {
                self.raft.send_append(raft_id(id));
            }
        }
    }

    /// Asks for pre-votes. The caller must be a voter: Raft does not check.
    pub fn campaign(&mut self) {
        // A sole voter wins at once, and Raft insists that a new leader's log is durable.
        if self.durable() == self.raft.raft_log.last_index() {
            let hup = eraftpb::Message { msg_type: MessageType::MsgHup, ..Default::default() };
            self.raft.step(hup).expect("only proposals can be refused");
            self.absorb_opening_entry();
        }
    }

    /// Becomes a follower of no one in the same term, and so willing to hear candidates.
    pub fn stand_down(&mut self) {
        self.raft.become_follower(self.raft.term, raft::INVALID_ID);
    }

    /// Moves on to `term`, if that is later, and grants nobody a vote in it that has none yet.
    pub fn enter_term_without_vote(&mut self, term: u64) {
        self.raft.become_follower(term.max(self.raft.term), raft::INVALID_ID);
        if self.raft.vote == raft::INVALID_ID {
            self.raft.vote = self.raft.id;
        }
    }

    /// Appends to the leader's log, from index `last + 1`, and sends to the followers.
    pub fn propose(&mut self, kind: EntryKind, proposals: &[impl AsRef<[u8]>]) {
        assert_eq!(self.standing(), Standing::Leader);
        let (term, first) = (self.term(), self.entries().last() + 1);
        if kind == EntryKind::Membership {
            assert!(self.may_change_membership() && proposals.len() == 1, "one change at a time");
            self.raft.pending_conf_index = first;
        }
        let entries = proposals.iter().map(|data| Entry { term, kind, data: data.as_ref() });
        let mut stand_ins: SmallVec<[_; 2]> = entries.clone().map(|it| stand_in(it, 0)).collect();
        assert!(self.raft.append_entry(&mut stand_ins), "we set Raft no limit of its own");
        self.absorb(first, entries);
        self.raft.bcast_append();
    }

    /// Enters `term`, puts `entries` in place of whatever follows index `after`, and commits them
    /// without asking anyone. This is outside Raft, and only for a rescue.
    pub fn decree(&mut self, term: u64, after: u64, entries: &[(EntryKind, Vec<u8>)]) {
        let entries = entries.iter().map(|(kind, data)| Entry { term, kind: *kind, data });
        let indexed = entries.clone().zip(after + 1..);
        let stand_ins: Vec<_> = indexed.map(|(entry, index)| stand_in(entry, index)).collect();
        self.raft.become_follower(term, raft::INVALID_ID);
        let log = &mut self.raft.raft_log;
        log.persisted = log.persisted.min(after);
        let last = log.append(&stand_ins);
        log.commit_to(last);
        self.absorb(after + 1, entries);
    }

    /// Puts into [`Entries`] those of `offered`, which start at `index`, whose stand-ins Raft has
    /// just appended. It follows every call that can append, so the two logs never differ.
    fn absorb<'a>(&mut self, index: u64, offered: impl Iterator<Item = Entry<'a>>) {
        let raft::RaftLog { unstable, store, .. } = &mut self.raft.r.raft_log;
        let Some(first) = unstable.entries.first().map(|entry| entry.index) else { return };
        store.entries.truncate(first);
        let mut offered = offered.skip((first - index) as usize);
        for appended in unstable.entries.drain(..) {
            let entry = offered.next().filter(|entry| entry.term == appended.term);
            store.entries.push(entry.expect("Raft appends only what it is offered"));
        }
        unstable.offset = store.entries.last() + 1;
        unstable.entries_size = 0;
        self.first_new = Some(self.first_new.map_or(first, |earlier| earlier.min(first)));
    }

    /// The empty entry that Raft appends on winning an election.
    fn absorb_opening_entry(&mut self) {
        let entry = Entry { term: self.term(), kind: EntryKind::Command, data: &[] };
        self.absorb(self.entries().last() + 1, [entry].into_iter());
    }

    pub fn may_change_membership(&self) -> bool {
        !self.raft.has_pending_conf() && self.has_committed_in_term()
    }

    pub fn change_membership(&mut self, old: &Membership, new: &Membership) {
        let change = translate::conf_change(old, new);
        self.raft.apply_conf_change(&change).expect("leaders propose only valid steps");
    }

    /// The first index that has changed since the last call. The caller must log from there on.
    pub fn take_new_entries(&mut self, log: LogSpan) -> Option<u64> {
        let first = self.first_new.take()?;
        self.raft.mut_store().entries.mark(first, log);
        Some(first)
    }

    pub fn unrecorded_bytes(&self) -> usize {
        self.first_new.map_or(0, |first| self.entries().from(first).byte_len())
    }

    pub fn on_durable(&mut self, through: EntryId) {
        self.raft.on_persist_entries(through.index, through.term);
    }

    /// An entry is committed once any majority has synced it, so we apply without waiting for our
    /// own disk. Raft's `commit_apply` forbids that, hence the field is set directly.
    pub fn mark_next_applied(&mut self) {
        let log = &mut self.raft.r.raft_log;
        log.store.entries.mark_next_applied();
        log.applied = log.store.entries.applied();
        assert!(log.applied <= log.committed, "applied an entry that is not committed");
    }

    /// For a replica that applies no more commands, but has made every committed change of
    /// membership. Those are all that Raft wants applied before a campaign.
    pub fn mark_membership_current(&mut self) {
        self.raft.raft_log.applied = self.commit();
    }

    pub fn evict(&mut self, replicated: u64, window_bytes: usize) {
        let durable = self.durable();
        self.raft.mut_store().entries.evict(replicated, durable, window_bytes);
    }

    pub fn limit_appends(&mut self, bytes: usize) {
        self.raft.max_msg_size = bytes.min(APPEND_BYTES) as u64;
    }

    pub fn swap_scratch(&mut self, scratch: &mut Scratch) {
        std::mem::swap(&mut self.raft.msgs, &mut scratch.messages);
        std::mem::swap(&mut self.raft.r.raft_log.unstable.entries, &mut scratch.entries);
    }

    /// Calls `send` with each message, and an append's entries beside it.
    pub fn take_messages(
        &mut self,
        replicated: u64,
        mut send: impl FnMut(&Message, Option<Run<&[u8]>>),
    ) {
        for queued in &self.raft.msgs {
            let message = translate::outbound(queued, replicated);
            match message.body {
                // We have been deposed since, and our log may no longer hold what it meant to send.
                Body::Append { .. } if message.term != self.term() => {}
                Body::Append { .. } if queued.entries.is_empty() => send(&message, None),
                Body::Append { previous, .. } => {
                    let first = previous.index + 1;
                    send(
                        &message,
                        Some(self.entries().range(first..first + queued.entries.len() as u64)),
                    );
                }
                _ => send(&message, None),
            }
        }
        self.raft.msgs.clear();
        self.tables = Hint::default();
        if self.raft.state == StateRole::Leader {
            for (_, progress) in self.raft.mut_prs().iter_mut() {
                // Raft counts appends in flight in memory of its own. A follower this near needs no limit.
                if progress.next_idx <= progress.matched + 3 {
                    progress.ins.reset();
                }
                self.tables.cover(progress);
            }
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

    pub fn follower(&self, id: ReplicaId) -> Follower {
        let progress = self.raft.prs().get(raft_id(id)).expect("Raft tracks every member");
        Follower {
            matched: progress.matched,
            next: progress.next_idx,
            commit: progress.committed_index,
            streaming: progress.state == ProgressState::Replicate,
            paused: progress.is_paused(),
        }
    }

    /// Sends `id` nothing more until it answers something.
    pub fn pause(&mut self, id: ReplicaId) {
        let progress = self.progress(id);
        if progress.state == ProgressState::Replicate {
            progress.become_probe();
        }
        progress.pause();
    }

    /// Sends `id` nothing more, whatever it answers, until [`Self::resume`].
    pub fn suspend(&mut self, id: ReplicaId) {
        self.progress(id).become_snapshot(u64::MAX);
    }

    /// Finds out afresh where the log of `id` ends, starting from what it is known to hold.
    pub fn resume(&mut self, id: ReplicaId) {
        let last = self.raft.raft_log.last_index();
        let progress = self.progress(id);
        progress.snapshot_failure();
        progress.become_probe();
        if progress.matched == 0 {
            progress.next_idx = last + 1;
        }
        self.raft.send_append(raft_id(id));
    }

    fn progress(&mut self, id: ReplicaId) -> &mut Progress {
        self.raft.mut_prs().get_mut(raft_id(id)).expect("Raft tracks every member")
    }
}

#[cfg(test)]
mod tests {
    use flotilla_types::{Life, NodeId};

    use super::*;

    #[test]
    fn an_append_that_overlaps_the_commit_index_still_adds_its_new_entries() {
        let membership = Membership::founding((1..=3).map(|node| (NodeId(node), Life(0))));
        let [from, to] = [0, 1].map(|member| membership.members[member].id);
        let (vote, start) = (Vote { term: 2, candidate: None }, EntryId { term: 1, index: 1 });
        let mut follower = Consensus::new(to, vote, 1, &membership, Entries::new(start));
        for count in [2, 5] {
            let entry = Entry { term: 2, kind: EntryKind::Command, data: &[] };
            let entries = std::iter::repeat_n(entry, count).collect();
            let body = Body::Append { previous: start, commit: 3, replicated: 0, entries };
            follower.step(Message { from, to, term: 2, body });
        }
        assert_eq!(follower.last().index, 6);
    }

    /// Raft is told of a joint configuration in one way when it is entered, and in another at a start.
    #[test]
    fn a_replica_that_starts_in_a_joint_configuration_needs_a_majority_of_each_half() {
        let old = Membership::founding((1..=3).map(|node| (NodeId(node), Life(0))));
        let grown = old.with_learner(NodeId(4), Life(0));
        let ids = [0, 1, 2, 3].map(|member| grown.members[member].id);
        let joint = grown.entering_joint(Some(ids[3]), Some(ids[2]));
        let (vote, start) = (Vote { term: 1, candidate: None }, EntryId { term: 1, index: 1 });
        for subset in 0..8 {
            let grants = |id: ReplicaId| id == ids[0] || subset >> (id.serial - 2) & 1 == 1;
            let mut replica = Consensus::new(ids[0], vote, 1, &joint, Entries::new(start));
            replica.campaign();
            for from in ids[1..].iter().copied().filter(|&id| grants(id)) {
                let body = Body::Voted { ballot: Ballot::Trial, granted: true, commit: start };
                replica.step(Message { from, to: ids[0], term: 2, body });
            }
            let has_won = replica.standing() == Standing::Candidate;
            assert_eq!(has_won, joint.has_quorum(|member| grants(member.id)), "{subset:03b}");
        }
    }

    /// Its members could be two changes old, and a majority of those need not meet the present one.
    #[test]
    fn a_replica_does_not_campaign_until_it_has_applied_every_committed_change_of_membership() {
        let membership = Membership::founding((1..=3).map(|node| (NodeId(node), Life(0))));
        let data = &membership.with_learner(NodeId(4), Life(0)).to_entry();
        let vote = Vote { term: 1, candidate: None };
        for (commit, standing) in [(1, Standing::Sounding), (2, Standing::Follower)] {
            let mut entries = Entries::new(EntryId { term: 1, index: 1 });
            entries.push(Entry { term: 1, kind: EntryKind::Membership, data });
            let id = membership.members[0].id;
            let mut replica = Consensus::new(id, vote, commit, &membership, entries);
            replica.campaign();
            assert_eq!(replica.standing(), standing);
        }
    }

    #[test]
    fn a_pre_vote_for_an_earlier_term_starts_no_election() {
        let membership = Membership::founding((1..=3).map(|node| (NodeId(node), Life(0))));
        let [from, to] = [0, 1].map(|member| membership.members[member].id);
        let (vote, start) = (Vote { term: 3, candidate: Some(to) }, EntryId { term: 1, index: 1 });
        let mut replica = Consensus::new(to, vote, 1, &membership, Entries::new(start));
        replica.campaign();
        for (term, standing) in [(3, Standing::Sounding), (4, Standing::Candidate)] {
            let body = Body::Voted { ballot: Ballot::Trial, granted: true, commit: start };
            replica.step(Message { from, to, term, body });
            assert_eq!(replica.standing(), standing);
        }
    }
}
