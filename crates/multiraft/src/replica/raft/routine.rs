//! The few cases of Raft that the fast path needs, done on the row with no call to `raft`.

use super::{Consensus, Progress, Standing};
use crate::format::run::{Entry, EntryKind, Run};
use crate::raft_types::entries::EntryId;
use crate::raft_types::membership::ReplicaId;
use crate::raft_types::numbers::{LogIndex, Term};
use crate::raft_types::pool::Pool;

impl Consensus {
    /// Whether this replica leads, has applied an entry of its term, and has no change of membership
    /// pending. So its state holds every acknowledged write, and every later entry is of its term.
    #[inline]
    pub fn is_established_leader(&self) -> bool {
        self.standing == Standing::Leader
            && self.last_membership <= self.entries.applied()
            && self.entries.applied_id().term == self.term()
    }

    #[inline]
    pub fn follows(&self, leader: ReplicaId, term: Term) -> bool {
        self.standing == Standing::Follower && self.leader == Some(leader) && self.term() == term
    }

    #[inline]
    pub fn followers(&self) -> &[Progress] {
        &self.followers
    }

    /// Appends to the leader's log, and sends nothing.
    #[inline]
    pub fn append_command(&mut self, data: &[u8], spare: &mut Pool) {
        assert_eq!(self.standing, Standing::Leader);
        self.entries.borrow_from(spare);
        self.note_new_entries(self.entries.last().next());
        self.entries.push(Entry { term: self.term(), kind: EntryKind::Command, data });
    }

    /// The whole log has been sent to `id`.
    #[inline]
    pub fn mark_sent(&mut self, id: ReplicaId) {
        let last = self.entries.last();
        self.progress_mut(id).expect("it is a member").next = last.next();
    }

    /// A follower's part in AppendEntries, where nothing conflicts.
    #[inline]
    pub fn extend(
        &mut self,
        previous: EntryId,
        entries: Run<&[u8]>,
        leader_commit: LogIndex,
        spare: &mut Pool,
    ) {
        assert_eq!(previous, self.last(), "only `raft` may cut or overlap a log");
        self.entries.borrow_from(spare);
        self.note_new_entries(previous.index.next());
        entries.iter().for_each(|entry| self.entries.push(entry));
        self.commit = self.commit.max(leader_commit.min(self.entries.last()));
    }

    /// Does nothing if `id` has since been replaced, or this replica has left the followers.
    #[inline]
    pub fn learn_commit(&mut self, id: EntryId) {
        if self.standing == Standing::Follower && self.holds(id) {
            self.commit = self.commit.max(id.index);
        }
    }

    /// `id` has synced the leader's log up to `index`, and knows it to be committed up to `commit`.
    #[inline]
    pub fn raise_matched(&mut self, id: ReplicaId, index: LogIndex, commit: LogIndex) {
        assert!(index <= self.entries.last(), "an acknowledgement is of what was sent");
        if let Some(progress) = self.progress_mut(id) {
            progress.matched = progress.matched.max(index);
            progress.next = progress.next.max(index.next());
            progress.commit = progress.commit.max(commit);
        }
    }

    /// `id` was expected to commit by itself (rule 7). Now it must be told, once the leader has.
    pub fn forget_expected_commit(&mut self, id: ReplicaId) {
        let commit = self.commit;
        let progress = self.progress_mut(id).expect("it is a member");
        progress.commit = progress.commit.min(commit);
    }

    #[inline]
    pub fn raise_durable(&mut self, through: EntryId) {
        if self.holds(through) {
            self.durable = self.durable.max(through.index);
        }
    }

    /// Commits what two of three voters have synced. The other two are given.
    #[inline]
    pub fn commit_by_majority(&mut self, voters: [ReplicaId; 2]) {
        debug_assert!(self.is_established_leader());
        let [a, b] = voters.map(|id| self.follower(id).matched);
        let median = a.min(b).max(a.max(b).min(self.durable));
        self.commit = self.commit.max(median);
    }

    fn progress_mut(&mut self, id: ReplicaId) -> Option<&mut Progress> {
        self.followers.iter_mut().find(|it| it.id == id)
    }
}
