//! What a map asks of each node, and where it falls short.

use std::collections::BTreeSet;

use flotilla_types::{NodeId, ShardId};

use crate::shares::rack_numbers;
use crate::{ClusterMap, REPLICAS};

/// A node's part in the map's targets and standbys. The directory brings neighbours, but is not counted.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NodeSurvey {
    pub replicas: u32,
    pub preferred_leaders: u32,
    pub neighbours: BTreeSet<NodeId>,
}

impl ClusterMap {
    /// One entry for each of [`nodes`](ClusterMap::nodes), in the same order.
    pub fn survey(&self) -> Vec<NodeSurvey> {
        let mut survey = vec![NodeSurvey::default(); self.nodes.len()];
        for (shard, target) in self.shards().zip(&self.targets) {
            let counted = u32::from(shard != ShardId::DIRECTORY);
            survey[target[0].0 as usize - 1].preferred_leaders += counted;
            let nodes = || target.iter().copied().chain(self.standby(shard));
            for node in nodes() {
                let entry = &mut survey[node.0 as usize - 1];
                entry.replicas += counted;
                entry.neighbours.extend(nodes().filter(|&other| other != node));
            }
        }
        survey
    }

    /// The shards that lack a replica, or keep one on a node that is dead, leaving or removed,
    /// because no other node can take it. The directory is not counted.
    pub fn unplaced(&self) -> u32 {
        let holders = self.roles.iter().filter(|role| role.has_voters).count();
        let holds = |node: &NodeId| self.role(*node).has_voters;
        self.count_shards(|target| {
            target.len() < holders.min(REPLICAS) || !target.iter().all(holds)
        })
    }

    /// The shards that have more replicas in one rack than the number of racks calls for, because
    /// the other racks have no room. The directory is not counted.
    pub fn crowded(&self) -> u32 {
        let racks = rack_numbers(&self.nodes);
        let rack_of = |node: &NodeId| {
            let seat = node.0 as usize - 1;
            self.roles[seat].has_voters.then_some(racks[seat])
        };
        let in_use: BTreeSet<_> = self.nodes.iter().filter_map(|node| rack_of(&node.id)).collect();
        let per_rack = REPLICAS.div_ceil(in_use.len().max(1));
        self.count_shards(|target| {
            let racks = || target.iter().filter_map(rack_of);
            racks().any(|rack| racks().filter(|&other| other == rack).count() > per_rack)
        })
    }

    /// Whether some shard has no standby, or one on a node that is dead or leaving, though there are nodes to hold them.
    pub fn has_unplaced_standbys(&self) -> bool {
        let is_placed =
            |shard| self.standby(shard).is_some_and(|node| self.role(node).has_standbys);
        self.roles.iter().any(|role| role.has_standbys) && !self.shards().all(is_placed)
    }

    fn count_shards(&self, test: impl Fn(&[NodeId]) -> bool) -> u32 {
        self.targets[..self.shard_count() as usize].iter().filter(|it| test(it)).count() as u32
    }
}
