//! The end of a joint step that cannot do without its leader, as in a refill or a growth from two voters.
//!
//! Once the *closing* entry is committed, any two of the three voters must be able to go on. If only the leader
//! knew of that commit, the other two would wait for its vote. So it sends that entry only once it has synced
//! it, and says so. A follower that is a majority with it then commits the entry on its own sync.

use crate::format::message::Body;
use crate::format::run::Run;
use crate::raft_types::entries::EntryId;
use crate::raft_types::membership::ReplicaId;
use crate::raft_types::numbers::LogIndex;
use crate::replica::Replica;
use crate::replica::env::Env;
use crate::replica::outbox::Outbox;

impl Replica {
    /// The uncommitted closing entry, if this replica leads, has proposed one, and is in every majority in reach.
    pub(in crate::replica) fn closing_index(&self, env: &Env) -> Option<LogIndex> {
        self.consensus.uncommitted_change().filter(|_| {
            self.membership.is_joint()
                && !self.membership.has_quorum(|it| it.id != self.id && env.is_up(it))
        })
    }

    /// Follows each append that is sent meanwhile, and so shares its frame.
    pub(in crate::replica) fn let_follower_commit(
        &mut self,
        follower: ReplicaId,
        through: LogIndex,
        env: &Env,
        out: &mut Outbox,
    ) {
        if self.membership.has_quorum(|it| it.id == self.id || it.id == follower) {
            self.promise(follower, Body::Synced { through }, env, out);
        }
    }

    /// Does just what the leader will, once our acknowledgement reaches it.
    pub(in crate::replica) fn commit_with_leader(&mut self, env: &Env, out: &mut Outbox) {
        let Some(id) = self.synced_by_leader.take() else { return };
        if id.term != self.consensus.term()
            || id.index <= self.consensus.commit()
            || !self.consensus.holds(id)
        {
            return;
        }
        // What a snapshot's replica takes over counts as durable at once, but is so only with its vote.
        if self.consensus.durable() < id.index || !self.disk.has_synced_vote(env) {
            self.synced_by_leader = Some(id);
            return;
        }
        self.consensus.learn_commit(id);
        // Or a restart would go back to the joint step.
        self.record_changes(env, out);
        let next = self.consensus.last().index.next();
        self.records(out).entries(next, self.consensus.commit(), Run::default());
        self.disk.note_recorded(env);
    }

    pub(in crate::replica) fn on_leader_synced(&mut self, id: EntryId) {
        self.synced_by_leader = self.synced_by_leader.max(Some(id));
    }
}
