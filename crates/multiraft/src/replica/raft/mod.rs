//! One replica's Raft state, and the `raft` crate that changes it in all the difficult cases.
//!
//! Each fact has one home: the *row*, which is [`Consensus`]'s own fields. Nothing reads a fact from
//! `raft`. One function, in `sync`, loads `raft` from the row, calls it, and stores the facts back.
//! `operations` has everything that is done that way, and `routine` the little that is not.
//!
//! We drive `Raft` itself, without `RawNode`, `Ready` or ticks. The caller therefore owns every
//! timer, and the order of writing and sending, which is in `replica/durability.rs` and `replica/promise.rs`.

mod operations;
mod routine;
mod storage;
mod sync;
#[cfg(test)]
mod tests;
mod translate;

use flotilla_types::prefetch::{Reach, prefetch};
use raft::Raft;
use smallvec::SmallVec;

use self::storage::Storage;
use crate::format::record::Vote;
use crate::format::run::Entry;
use crate::raft_types::entries::{Entries, EntryId, LogSpan};
use crate::raft_types::membership::{Membership, ReplicaId};
use crate::raft_types::numbers::{LogIndex, Term};
use crate::raft_types::pool::Pool;

/// The first three fields say whom it follows, and come first so that they share a cache line.
#[repr(C)]
pub struct Consensus {
    vote: Vote,
    standing: Standing,
    leader: Option<ReplicaId>,
    commit: LogIndex,
    /// This node's disk holds the log up to here.
    durable: LogIndex,
    /// The first entry that has changed since [`Self::take_new_entries`].
    first_new: Option<LogIndex>,
    /// On a leader, no later entry changes the membership.
    last_membership: LogIndex,
    entries: Entries,
    /// The changes of membership up to here have been made, even if they are not applied.
    obeyed: LogIndex,
    /// One for each other member. Only a leader's mean anything.
    followers: SmallVec<[Progress; 3]>,
    raft: Box<Raft<Storage>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Follower,
    /// Asking for pre-votes.
    PreCandidate,
    Candidate,
    Leader,
}

/// What a leader knows of one follower.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    pub id: ReplicaId,
    /// It has synced the leader's log up to here.
    pub matched: LogIndex,
    pub next: LogIndex,
    pub commit: LogIndex,
    /// Entries go to it as they are proposed.
    pub streaming: bool,
    /// Nothing goes to it until it answers.
    pub paused: bool,
}

impl Consensus {
    pub const TERM_BYTES: usize = std::mem::offset_of!(Consensus, commit);
    pub const LOG_BYTES: usize = std::mem::offset_of!(Consensus, entries) + Entries::HOT_BYTES;

    pub fn new(
        id: ReplicaId,
        vote: Vote,
        commit: LogIndex,
        membership: &Membership,
        entries: Entries,
    ) -> Consensus {
        let raft = sync::start_raft(id, vote, commit, membership, entries);
        let mut consensus = Consensus {
            vote,
            standing: Standing::Follower,
            leader: None,
            entries: Entries::new(EntryId::default()),
            commit,
            durable: LogIndex::ZERO,
            first_new: None,
            last_membership: LogIndex::ZERO,
            obeyed: LogIndex::ZERO,
            followers: SmallVec::new(),
            raft,
        };
        consensus.store();
        consensus
    }

    pub fn term(&self) -> Term {
        self.vote.term
    }

    pub fn vote(&self) -> Vote {
        self.vote
    }

    pub fn leader(&self) -> Option<ReplicaId> {
        self.leader
    }

    pub fn standing(&self) -> Standing {
        self.standing
    }

    pub fn commit(&self) -> LogIndex {
        self.commit
    }

    /// Until then, a new leader does not know how much of its log is committed.
    pub fn has_committed_in_term(&self) -> bool {
        self.holds(EntryId { term: self.term(), index: self.commit })
    }

    pub fn may_change_membership(&self) -> bool {
        self.last_membership <= self.entries.applied().max(self.obeyed)
            && self.has_committed_in_term()
    }

    /// On a leader, an entry of its term whose commit would commit the change that may be under way.
    pub fn uncommitted_change(&self) -> Option<LogIndex> {
        let index = self.last_membership;
        (self.standing == Standing::Leader && index > self.commit).then(|| {
            // Raft takes the last entry that a leader inherits for a change.
            if self.holds(EntryId { term: self.term(), index }) { index } else { index.next() }
        })
    }

    pub fn durable(&self) -> LogIndex {
        self.durable
    }

    pub fn last(&self) -> EntryId {
        self.entries.last_id()
    }

    pub fn holds(&self, id: EntryId) -> bool {
        self.entries.id_at(id.index) == Some(id)
    }

    pub fn entries(&self) -> &Entries {
        &self.entries
    }

    pub fn flip_in_entries(&mut self, text: &[u8]) -> bool {
        self.entries.flip(text)
    }

    /// See [`Entries::mend`].
    pub fn mend(&mut self, index: LogIndex, copy: Entry) {
        self.entries.mend(index, copy);
    }

    pub fn follower(&self, id: ReplicaId) -> Progress {
        *self.followers.iter().find(|it| it.id == id).expect("Raft tracks every member")
    }

    #[inline]
    pub fn prefetch_raft(&self, reach: Reach) {
        match reach {
            Reach::Near => prefetch(&*self.raft),
            Reach::Far => self.raft.prs().iter().for_each(|(_, progress)| prefetch(progress)),
        }
    }

    /// The first index that has changed since the last call. The caller must log from there on.
    pub fn take_new_entries(&mut self, log: LogSpan) -> Option<LogIndex> {
        let first = self.first_new.take()?;
        self.entries.mark(first, log);
        Some(first)
    }

    /// See [`Entries::forget_marks_through`].
    pub fn forget_marks_through(&mut self, index: LogIndex) {
        self.entries.forget_marks_through(index);
    }

    pub fn unrecorded_bytes(&self) -> usize {
        self.first_new.map_or(0, |first| self.entries.from(first).byte_len())
    }

    /// An entry is committed once any majority has synced it, so we apply without waiting for our
    /// own disk.
    pub fn mark_next_applied(&mut self) {
        self.entries.mark_next_applied();
        assert!(self.entries.applied() <= self.commit, "applied an entry that is not committed");
    }

    /// For a replica that applies no more commands, but has made every committed change of
    /// membership. Those are all that Raft wants applied before a campaign.
    pub fn mark_membership_current(&mut self) {
        self.obeyed = self.commit;
    }

    #[inline]
    pub fn evict(&mut self, replicated: LogIndex, window_bytes: usize, spare: &mut Pool) {
        self.entries.evict(replicated, self.durable, window_bytes, spare);
    }

    fn note_new_entries(&mut self, first: LogIndex) {
        self.first_new = Some(self.first_new.map_or(first, |earlier| earlier.min(first)));
    }
}
