//! All that an [`Election`](super::Election) may do to its replica.
//!
//! It can ask for pre-votes, and change its mind about who leads. Neither touches the log, and Raft alone
//! decides every vote. So a mistake in an election's timing can cost time, but cannot lose a write.

use crate::raft_types::membership::ReplicaId;
use crate::replica::Replica;
use crate::replica::env::Env;
use crate::replica::group::Group;

pub struct Elector<'a>(&'a mut Replica);

impl<'a> Elector<'a> {
    pub fn of(replica: &'a mut Replica) -> Elector<'a> {
        Elector(replica)
    }

    pub fn group(&self) -> Group<'_> {
        self.0.group()
    }

    /// Until then a candidate's requests for votes have not left.
    pub fn has_synced_vote(&self, env: &Env) -> bool {
        self.0.disk.has_synced_vote(env)
    }

    /// Whether a peer has asked to be confirmed, and has taken no part since.
    pub fn has_unconfirmed_peer(&self) -> bool {
        self.0.asker.is_some()
    }

    /// Asks for pre-votes.
    pub fn campaign(&mut self) {
        assert!(self.group().may_lead(), "{:?}: only a confirmed voter campaigns", self.0.shard);
        self.0.consensus.campaign();
    }

    /// Follows no one, ends any campaign, and so is willing to hear candidates.
    pub fn forget_leader(&mut self) {
        self.0.consensus.forget_leader();
    }

    /// Undoes that. Only the real leader of a term sends its entries, so naming another would only stall.
    pub fn recall_leader(&mut self, leader: ReplicaId) {
        self.0.consensus.recall_leader(leader);
    }
}
