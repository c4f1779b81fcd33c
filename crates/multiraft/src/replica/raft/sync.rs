//! The one door to the `raft` crate. Between calls, what `raft` holds of the row is out of date.

use std::cell::Cell;
use std::sync::LazyLock;

use raft::eraftpb::HardState;
use raft::{ProgressState, Raft, RaftState, StateRole};

use super::storage::Storage;
use super::translate::{self, raft_id, replica_id};
use super::{Consensus, Progress, Standing};
use crate::format::record::Vote;
use crate::raft_types::entries::Entries;
use crate::raft_types::membership::{Membership, ReplicaId};
use crate::raft_types::numbers::{LogIndex, Term};

/// An append ends with the entry that takes it past this size.
pub const APPEND_BYTES: usize = 256 << 10;

static SILENT: LazyLock<slog::Logger> =
    LazyLock::new(|| slog::Logger::root(slog::Discard, slog::o!()));

pub fn start_raft(
    id: ReplicaId,
    vote: Vote,
    commit: LogIndex,
    membership: &Membership,
    entries: Entries,
) -> Box<Raft<Storage>> {
    let config = raft::Config {
        id: raft_id(id),
        applied: entries.applied().0,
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
    let (term, vote) = (vote.term.0, vote.candidate.map_or(0, raft_id));
    let hard_state = HardState { term, vote, commit: commit.0, ..Default::default() };
    let initial = RaftState::new(hard_state, translate::conf_state(membership));
    let storage = Storage { entries, first_new: None, initial: Cell::new(Some(Box::new(initial))) };
    Box::new(Raft::new(&config, storage, &SILENT).expect("the settings are valid"))
}

impl Consensus {
    pub(super) fn with_raft<T>(&mut self, call: impl FnOnce(&mut Raft<Storage>) -> T) -> T {
        self.load();
        let outcome = call(&mut self.raft);
        self.store();
        outcome
    }

    /// Only `raft` changes the term, the vote, the role and how a follower is fed. The rest is here.
    fn load(&mut self) {
        let log = &mut self.raft.r.raft_log;
        let committed_by_raft = LogIndex(std::mem::replace(&mut log.committed, self.commit.0));
        log.persisted = self.durable.0;
        log.applied = self.entries.applied().max(self.obeyed).0;
        log.unstable.offset = self.entries.last().next().0;
        std::mem::swap(&mut log.store.entries, &mut self.entries);
        if self.standing != Standing::Leader {
            return;
        }
        for (&id, progress) in self.raft.mut_prs().iter_mut() {
            let Some(follower) = self.followers.iter().find(|it| raft_id(it.id) == id) else {
                progress.matched = self.durable.0;
                continue;
            };
            progress.matched = follower.matched.0;
            progress.next_idx = follower.next.0;
            progress.committed_index = follower.commit.0;
            progress.ins.free_to(follower.matched.0);
        }
        assert!(
            self.commit == committed_by_raft
                || self.commit <= LogIndex(self.raft.mut_prs().maximal_committed_index().0),
            "the fast path committed what Raft would not have"
        );
    }

    pub(super) fn store(&mut self) {
        let raft = &mut *self.raft;
        std::mem::swap(&mut raft.mut_store().entries, &mut self.entries);
        assert!(raft.raft_log.unstable.entries.is_empty(), "Raft appended what the log lacks");
        self.vote = Vote { term: Term(raft.term), candidate: replica_id(raft.vote) };
        self.leader = replica_id(raft.leader_id);
        self.standing = match raft.state {
            StateRole::Follower => Standing::Follower,
            StateRole::PreCandidate => Standing::PreCandidate,
            StateRole::Candidate => Standing::Candidate,
            StateRole::Leader => Standing::Leader,
        };
        self.commit = LogIndex(raft.raft_log.committed);
        self.durable = LogIndex(raft.raft_log.persisted);
        self.last_membership = LogIndex(raft.pending_conf_index);
        self.followers.clear();
        let others = raft.prs().iter().filter(|&(&id, _)| id != raft.id);
        self.followers.extend(others.map(|(&id, progress)| Progress {
            id: replica_id(id).expect("members have ids"),
            matched: LogIndex(progress.matched),
            next: LogIndex(progress.next_idx),
            commit: LogIndex(progress.committed_index),
            streaming: progress.state == ProgressState::Replicate,
            paused: progress.is_paused(),
        }));
        if let Some(first) = raft.mut_store().first_new.take() {
            self.note_new_entries(first);
        }
    }
}
