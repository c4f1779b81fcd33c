//! What a replica has handed to the shared log, and how much of that is synced.
//!
//! Whatever Raft changed during a visit goes into that turn's batch. A leader's own copy of an entry counts
//! toward a majority only once that batch is synced. `promise` says which messages must wait for it too.

use flotilla_shard::Shard;
use flotilla_types::{BatchNo, Error, ShardId};
use smallvec::SmallVec;

use super::Replica;
use crate::StopReason;
use crate::balance::Reason;
use crate::format::frame::SnapshotHeader;
use crate::format::record::{Image, ImageRef, RecordWriter, Saved, Vote};
use crate::raft_types::entries::{Entries, EntryId};
use crate::raft_types::membership::{Membership, ReplicaId};
use crate::raft_types::numbers::{LogIndex, Term};
use crate::replica::env::Env;
use crate::replica::group::group;
use crate::replica::outbox::Outbox;
use crate::replica::raft::Consensus;

/// What a replica has handed to the shared log.
pub struct Durability {
    pub vote: LoggedVote,
    last_batch: BatchNo,
    /// The last entry of each batch that is not yet known to be synced.
    unsynced: SmallVec<[(BatchNo, EntryId); 2]>,
}

/// The last vote that was recorded, with its term.
#[derive(Clone, Copy)]
pub struct LoggedVote {
    vote: Vote,
    batch: BatchNo,
}

impl LoggedVote {
    pub fn is_on_disk(&self, current: Vote, env: &Env) -> bool {
        self.vote == current && self.batch <= env.synced
    }
}

/// Changes whenever [`Replica::save`] has something new to say that matters.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct SavedProgress {
    last_batch: BatchNo,
    pub applied: LogIndex,
}

impl Durability {
    fn new(vote: Vote, batch: BatchNo) -> Durability {
        Durability {
            vote: LoggedVote { vote, batch },
            last_batch: batch,
            unsynced: SmallVec::new(),
        }
    }

    /// The entries from `first` to `last` are in `batch`.
    #[inline]
    fn note_entries(&mut self, first: LogIndex, last: EntryId, batch: BatchNo) {
        self.last_batch = batch;
        // An earlier sync says nothing about entries that have just been replaced.
        let is_superseded = |it: &(BatchNo, EntryId)| it.0 == batch || it.1.index >= first;
        while self.unsynced.last().is_some_and(is_superseded) {
            self.unsynced.pop();
        }
        self.unsynced.push((batch, last));
    }

    /// For a record that is neither a vote nor entries.
    pub fn note_recorded(&mut self, env: &Env) {
        self.last_batch = env.log.current;
    }

    pub fn is_synced_by(&self, synced: BatchNo) -> bool {
        self.last_batch <= synced
    }

    pub fn has_synced_vote(&self, env: &Env) -> bool {
        self.vote.batch <= env.synced
    }

    pub fn has_synced_all(&self, env: &Env) -> bool {
        self.last_batch <= env.synced
    }

    /// The last entry of each batch that is not synced yet.
    pub fn unsynced_entries(&self, env: &Env) -> impl Iterator<Item = EntryId> {
        self.unsynced.iter().filter(|(batch, _)| *batch > env.synced).map(|&(_, last)| last)
    }

    /// The last entry that has become durable since the last call.
    #[inline]
    pub fn take_synced(&mut self, synced: BatchNo) -> Option<EntryId> {
        let done = self.unsynced.iter().take_while(|(batch, _)| *batch <= synced).count();
        let (_, through) = *self.unsynced.get(done.checked_sub(1)?)?;
        if done == self.unsynced.len() {
            self.unsynced = SmallVec::new();
        } else {
            self.unsynced.drain(..done);
        }
        Some(through)
    }
}

impl Replica {
    /// A replica read back from the disk, whose last record was in batch `as_of`.
    pub fn recovered(
        shard: ShardId,
        id: ReplicaId,
        image: Image,
        state: Shard,
        as_of: BatchNo,
    ) -> Self {
        let disk = Durability::new(image.vote, as_of);
        Replica::new(shard, id, image, state, disk)
    }

    /// One of a new cluster's first replicas. All of them begin after the same imaginary entry.
    pub fn found(
        shard: ShardId,
        membership: Membership,
        state: Shard,
        env: &Env,
        out: &mut Outbox,
    ) -> Self {
        let me = membership.members.iter().find(|member| member.id.node == env.me.node);
        let id = me.expect("a node founds only its own replicas").id;
        let entries = Entries::new(EntryId { term: Term::FIRST, index: LogIndex::FIRST });
        let vote = Vote { term: Term::FIRST, candidate: None };
        let image = Image {
            slot: state.slot(),
            tokens: state.tokens(),
            vote,
            commit: LogIndex::FIRST,
            membership,
            entries,
            doubts: Vec::new(),
            log_only: None,
            fenced: false,
            promoted_at: LogIndex::ZERO,
            unproven: Vec::new(),
        };
        // A disk that lacks it may be a copy if its node cannot prove it current.
        let is_continuous = env.suspicion.is_none();
        Replica { is_continuous, ..Replica::start(shard, id, image, state, env, out) }
    }

    /// For a founder whose shard may have had another history all the same, and so must skip.
    pub fn doubt_continuity(&mut self) {
        self.is_continuous = false;
    }

    /// A replica made from a snapshot whose `state` is already durable. It takes the place of
    /// `earlier`, and keeps that one's vote and later entries if it is the same member.
    pub fn from_snapshot(
        header: &SnapshotHeader,
        state: Shard,
        earlier: Option<&Replica>,
        env: &Env,
        out: &mut Outbox,
    ) -> Self {
        let same = earlier.filter(|it| it.is_member(header.to));
        let earlier = same.map(|it| &it.consensus);
        let vote = earlier.map(Consensus::vote).filter(|vote| vote.term >= header.term);
        let mut image = Image {
            slot: state.slot(),
            tokens: state.tokens(),
            vote: vote.unwrap_or(Vote { term: header.term, candidate: None }),
            commit: header.applied.index,
            membership: header.membership.clone(),
            entries: Entries::new(header.applied),
            doubts: Vec::new(),
            log_only: None,
            fenced: false,
            promoted_at: LogIndex::ZERO,
            unproven: Vec::new(),
        };
        if let Some(earlier) = earlier.filter(|it| it.holds(header.applied)) {
            let later = earlier.entries().from(header.applied.index.next());
            later.iter().for_each(|entry| image.entries.push(entry));
            image.commit = image.commit.max(earlier.commit());
        }
        let mut replica = Replica::start(header.shard, header.to, image, state, env, out);
        same.inspect(|it| replica.doubts.inherit(&it.doubts));
        if replica.group().is_full_voter() && !same.is_some_and(|it| it.group().is_full_voter()) {
            replica.doubts.doubt_everyone(group!(replica), &replica.membership);
        }
        if same.is_some_and(|it| it.stopped.is_some()) {
            replica.announce_complete(env, out);
        }
        replica
    }

    /// Whether it is the member `id` of this incarnation. One that is left over from a history that was given
    /// up may merely have the same id.
    pub(super) fn is_member(&self, id: ReplicaId) -> bool {
        self.id == id && !self.participation.is_left_over()
    }

    /// A replica whose log reaches the snapshot has no need of it, unless its state is damaged.
    pub fn is_superseded_by(&self, header: &SnapshotHeader) -> bool {
        if self.participation.is_left_over() {
            return true;
        }
        if header.to != self.id {
            return header.to.serial > self.id.serial;
        }
        // It may have found a split since the snapshot was begun. Only a successor replaces it.
        if self.participation.is_fenced() {
            return false;
        }
        if self.stop_reason() == Some(StopReason::Damaged) && self.log_only().is_none() {
            return header.applied.index >= self.consensus.entries().applied();
        }
        header.applied.index > self.consensus.commit() && !self.consensus.holds(header.applied)
    }

    fn start(
        shard: ShardId,
        id: ReplicaId,
        image: Image,
        state: Shard,
        env: &Env,
        out: &mut Outbox,
    ) -> Self {
        let replica = Replica::recovered(shard, id, image, state, env.log.current);
        replica.records(out).start(replica.image());
        replica
    }

    /// Empties the log, which goes on after the committed entry `after`. The caller must record that.
    pub(super) fn restart_log(
        &mut self,
        term: Term,
        after: EntryId,
        membership: &Membership,
        env: &Env,
        out: &mut Outbox,
    ) {
        let vote = Some(self.consensus.vote()).filter(|vote| vote.term >= term);
        let vote = vote.unwrap_or(Vote { term, candidate: None });
        self.consensus =
            Consensus::new(self.id, vote, after.index, membership, Entries::new(after));
        self.membership = membership.clone();
        self.disk = Durability::new(vote, env.log.current);
        self.records(out).vote(vote);
    }

    /// Gives up a log-only replica's tail, and makes its old state stand for all that is committed.
    pub(super) fn return_to_old_state(&mut self, env: &Env, out: &mut Outbox) {
        self.obey_membership_changes(env, out);
        let (after, membership) = (self.committed_id(), self.membership.clone());
        self.restart_log(self.consensus.term(), after, &membership, env, out);
        self.end_log_only(out);
        self.records(out).start(self.image());
        if self.participation.is_fenced() {
            self.records(out).fenced(true);
        }
    }

    /// Answers everyone who waits on this replica, before it is removed or replaced.
    pub fn close(&mut self, env: &Env, out: &mut Outbox) {
        self.step_down(Reason::Removed, env, out);
        self.waiting.fail_all(Error::NotLeader { leader: None }, out);
    }

    pub fn records<'a>(&self, out: &'a mut Outbox) -> RecordWriter<'a> {
        self.group().records(out)
    }

    /// This replica's record for a checkpoint. All that it has logged is in batches up to `as_of`.
    pub fn save(&self, as_of: BatchNo) -> Vec<u8> {
        Saved::encode(self.id.serial, as_of, Some(self.image()))
    }

    #[inline]
    pub fn progress(&self) -> SavedProgress {
        let applied = self.consensus.entries().applied();
        SavedProgress { last_batch: self.disk.last_batch, applied }
    }

    /// The batch whose sync would commit something. Any other sync can wait to be noticed at the
    /// next visit: a leader's usually ends before its followers answer, and a follower's
    /// acknowledgements are released by the link.
    #[inline]
    pub fn awaited_sync(&self) -> Option<BatchNo> {
        let &(batch, _) = self.disk.unsynced.first().filter(|_| self.role.leads())?;
        let commit = self.consensus.commit();
        let is_any_ahead = self.consensus.followers().iter().any(|it| it.matched > commit);
        if !is_any_ahead && self.membership.other_two_voters(self.id).is_some() {
            return None;
        }
        let is_ahead = |id| id == self.id || self.consensus.follower(id).matched > commit;
        self.membership.has_quorum(|voter| is_ahead(voter.id)).then_some(batch)
    }

    /// A rescue waits for this, so it must not be said of a fence that a crash could undo.
    pub(super) fn is_durably_fenced(&self, synced: BatchNo) -> bool {
        self.participation.is_fenced() && self.disk.is_synced_by(synced)
    }

    /// Whether the disk has this very vote and log, counting changes made during this visit.
    pub(super) fn is_all_durable(&self, env: &Env) -> bool {
        self.disk.has_synced_all(env) && self.is_all_recorded()
    }

    fn image(&self) -> ImageRef<'_> {
        ImageRef {
            slot: self.state.slot(),
            tokens: self.state.tokens(),
            vote: self.disk.vote.vote,
            commit: self.consensus.commit(),
            membership: self.stopped.as_ref().map_or(&self.membership, |it| &it.applied_membership),
            entries: self.consensus.entries(),
            doubts: self.doubts.open(),
            log_only: self.log_only(),
            fenced: self.participation.is_fenced(),
            unproven: self.stopped.as_ref().map_or(&[], |it| &it.unproven),
        }
    }

    pub(super) fn note_synced(&mut self, synced: BatchNo) {
        if let Some(through) = self.disk.take_synced(synced) {
            self.consensus.on_durable(through);
        }
    }

    #[inline]
    pub(crate) fn record_changes(&mut self, env: &Env, out: &mut Outbox) {
        let batch = env.log.current;
        let vote = self.consensus.vote();
        if vote != self.disk.vote.vote {
            self.records(out).vote(vote);
            self.disk.vote = LoggedVote { vote, batch };
            self.disk.last_batch = batch;
        }
        if let Some(first) = self.consensus.take_new_entries(env.log) {
            // So that a salvage can tell whether they follow on, if a batch before them is lost.
            let term_at = |index| self.consensus.entries().id_at(index).map(|it| it.term);
            if let Some(term) = term_at(first.previous()).filter(|&it| Some(it) != term_at(first)) {
                self.records(out).term_before(term, vote);
            }
            // The commit index goes with the entries. So a replica that holds one change of
            // membership never forgets that the change before it committed.
            let entries = self.consensus.entries().from(first);
            self.records(out).entries(first, self.consensus.commit(), entries);
            self.disk.note_entries(first, self.consensus.last(), batch);
        }
    }

    /// Whether [`Self::record_changes`] would find nothing to do.
    #[inline]
    pub(super) fn is_all_recorded(&self) -> bool {
        self.disk.vote.vote == self.consensus.vote() && self.consensus.unrecorded_bytes() == 0
    }

    /// In place of that, for new entries whose append the worker will log as it is.
    #[inline]
    pub(super) fn note_append_logged(&mut self, env: &Env, out: &mut Outbox) {
        out.records.appended_bytes += self.consensus.unrecorded_bytes();
        let first = self.consensus.take_new_entries(env.log).expect("an append has entries");
        self.disk.note_entries(first, self.consensus.last(), env.log.current);
    }
}
