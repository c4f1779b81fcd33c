//! What a map asks of each node.

use std::collections::BTreeSet;

use flotilla_types::{NodeId, ShardId};

use crate::ClusterMap;

/// A node's part in the map's targets. The directory brings neighbours, but is not counted.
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
            for node in target.iter() {
                let entry = &mut survey[node.0 as usize - 1];
                entry.replicas += counted;
                entry.neighbours.extend(target.iter().filter(|&other| other != node));
            }
        }
        survey
    }
}
