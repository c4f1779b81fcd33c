//! The rare work that needs both the supervisor and some replicas. It waits for their worker's next turn.

use std::sync::Arc;

use flotilla_placement::ClusterMap;
use flotilla_shard::{Shard, SlotRange};
use flotilla_types::ShardId;

use super::Supervisor;
use crate::Worker;
use crate::raft_types::membership::Membership;
use crate::worker::replicas::{Birth, Replicas};

pub enum Errand {
    /// With the founding map.
    Found(Arc<ClusterMap>),
    KeepLog(ShardId),
    /// A checkpoint has ended, and some replica may no longer need its log kept.
    ReviewLenders,
    /// A feed's next snapshot is of this worker's. It is captured as the turn ends.
    Capture,
}

impl Supervisor {
    pub(super) fn run_errands(&mut self, worker: &mut Worker) {
        for errand in std::mem::take(&mut self.desks[worker.number()].errands) {
            match errand {
                Errand::Found(map) => self.found(&map, &mut worker.replicas),
                Errand::KeepLog(shard) => self.keep_log(shard, &worker.replicas),
                Errand::ReviewLenders => self.review_lenders(worker),
                Errand::Capture => {}
            }
        }
    }

    /// Call before the founding map is given, if an earlier process was told of it first. Every disk may then be a
    /// copy from before its first replica was made, and the stamps may have been copied too.
    pub fn note_late_founding(&mut self) {
        self.founds_late = true;
    }

    fn found(&mut self, map: &ClusterMap, replicas: &mut Replicas) {
        for shard in map.shards_voting_on(self.me.node) {
            if replicas.stripes().contains(shard) && !replicas.has_ever_held(shard) {
                let nodes = map.replicas(shard).iter().filter_map(|&node| map.node(node));
                let membership =
                    Membership::founding(nodes.map(|node| (node.id, node.incarnation)));
                let slot = self.checkpointer.new_slot();
                let state = Shard::new(SlotRange { slot, tokens: map.range(shard) });
                replicas.push_birth(Birth::Founding(shard, membership, state, self.founds_late));
            }
        }
    }

    fn keep_log(&mut self, shard: ShardId, replicas: &Replicas) {
        if let Some(replica) = replicas.replica(shard) {
            let first = replica.first_to_lend(self.vitals.storage.oldest_batch);
            self.retention.keep(shard, first);
            self.release = Some(self.retention.release());
        }
    }

    fn review_lenders(&mut self, worker: &Worker) {
        let (mut lenders, env) = (self.retention.lenders.clone(), self.env());
        lenders.retain(|&shard, _| {
            !worker.replicas.stripes().contains(shard)
                || worker.replicas.replica(shard).is_some_and(|it| it.may_have_to_lend(&env))
        });
        self.retention.lenders = lenders;
        let mut errands = self.desks.iter().flat_map(|desk| &desk.errands);
        if !errands.any(|it| matches!(it, Errand::ReviewLenders)) {
            self.release = Some(self.retention.release());
        }
    }
}
