//! What a map asks of each node, and where it falls short.

use std::collections::BTreeSet;

use flotilla_types::{NodeId, ShardId};

use crate::shares::rack_numbers;
use crate::{ClusterMap, NodeSet, REPLICAS};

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

    /// The shards of which `node` is meant to hold a voter or the standby. Some may come twice.
    pub fn shards_held_on(&self, node: NodeId) -> impl Iterator<Item = ShardId> {
        let standbys = self.shards().zip(&self.standbys).filter(move |it| *it.1 == Some(node));
        self.shards_voting_on(node).chain(standbys.map(|(shard, _)| shard))
    }

    /// The nodes that `node` shares a shard with, or did before a move that is not yet confirmed. It is one of them.
    pub fn fellow_holders(&self, node: NodeId) -> BTreeSet<NodeId> {
        let mut nodes = NodeSet::default();
        for shard in self.shards_held_on(node) {
            nodes.extend(self.replicas(shard).iter().copied().chain(self.standby(shard)));
        }
        for (&shard, previous) in &self.previous {
            let present = || self.replicas(shard).iter().copied().chain(self.standby(shard));
            if previous.contains(&node) || present().any(|it| it == node) {
                nodes.extend(previous.iter().copied().chain(present()));
            }
        }
        nodes.into()
    }

    /// Whether a chain of nodes that share a target leads from `node` to the directory.
    pub fn is_linked_to_directory(&self, node: NodeId) -> bool {
        let (mut linked, mut has_grown) = (vec![false; self.nodes.len() + 1], true);
        linked[self.replicas(ShardId::DIRECTORY)[0].0 as usize] = true;
        while !linked[node.0 as usize] && std::mem::take(&mut has_grown) {
            for target in &self.targets {
                if target.iter().any(|it| linked[it.0 as usize]) {
                    for it in target.iter() {
                        has_grown |= !std::mem::replace(&mut linked[it.0 as usize], true);
                    }
                }
            }
        }
        linked[node.0 as usize]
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

#[cfg(test)]
mod tests {
    use flotilla_types::{ClusterId, Incarnation};

    use super::*;
    use crate::{Delta, NodeInfo, NodeState};

    /// Shard 0 is moving from node 9 to node 8. Nodes 6 to 8 reach the directory only through the others' shards.
    fn chain() -> ClusterMap {
        let node = |id| NodeInfo {
            id: NodeId(id),
            addr: format!("node-{id}"),
            rack: String::new(),
            incarnation: Incarnation(1),
            state: NodeState::Active,
        };
        let mut map = crate::found(ClusterId(1), (1..=9).map(node).collect(), 3, 16).unwrap();
        let target = |nodes: [u32; 3]| nodes.into_iter().map(NodeId).collect();
        map.targets = [[6, 7, 9], [4, 5, 6], [2, 3, 4], [1, 2, 3]].map(target).into();
        let targets = vec![(ShardId(0), target([6, 7, 8]))];
        map.apply(&Delta { targets, ..map.next_delta() }).unwrap();
        map
    }

    #[test]
    fn a_moving_shard_makes_fellows_of_its_old_nodes_and_its_new_ones() {
        let fellows = |id| Vec::from_iter(chain().fellow_holders(NodeId(id)).iter().map(|it| it.0));
        assert_eq!([8, 9].map(fellows), [[6, 7, 8, 9]; 2]);
        assert_eq!(fellows(4), [2, 3, 4, 5, 6]);
    }

    #[test]
    fn a_node_is_linked_to_the_directory_through_any_chain_of_targets() {
        let is_linked = |id| chain().is_linked_to_directory(NodeId(id));
        assert_eq!([1, 8, 9].map(is_linked), [true, true, false]);
    }
}
