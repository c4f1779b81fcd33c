//! The nodes that each replica has members on, kept apart from the replicas.
//!
//! A refill changes some membership all the time, and a walk through every replica holds up a turn for 10 ms.

use flotilla_types::{NodeId, ShardId};
use smallvec::SmallVec;

use super::Replicas;
use crate::Map;

#[derive(Default)]
pub struct MemberNodes {
    by_shard: Map<ShardId, SmallVec<[NodeId; 4]>>,
    outdated: Vec<ShardId>,
}

impl MemberNodes {
    /// Call when a replica comes or goes, or its members change.
    pub fn outdate(&mut self, shard: ShardId) {
        self.outdated.push(shard);
    }
}

impl Replicas {
    /// For each replica. It reads only those that have changed since the last call.
    pub fn member_nodes(&mut self) -> impl Iterator<Item = (ShardId, &[NodeId])> {
        let MemberNodes { by_shard, outdated } = &mut self.member_nodes;
        for shard in std::mem::take(outdated) {
            self.out.counters.memberships_read += 1;
            match self.seats.get(shard) {
                Some(seat) => by_shard.insert(shard, seat.replica.member_nodes().collect()),
                None => by_shard.remove(&shard),
            };
        }
        by_shard.iter().map(|(&shard, nodes)| (shard, nodes.as_slice()))
    }
}
