//! The first map of a cluster.

use std::collections::BTreeMap;

use flotilla_types::{ClusterId, MaxAgeRules, NodeId, TokenMap};

use crate::balance::Balancer;
use crate::budget::Budget;
use crate::layout::{Layout, Rule};
use crate::plan::repair;
use crate::shares::{Capacities, Shares};
use crate::{ClusterMap, NodeInfo, NodeState, Preferences, REPLICAS, Role, leaders};

/// Few enough that frames carry many groups, and enough to spread a dead node's work.
pub const DEFAULT_NEIGHBOURS: usize = 16;
/// Keeps the whole map within one batch of the directory.
pub const MAX_SHARDS: u32 = 100_000;
/// No data exists yet, so a close balance costs nothing.
const TOLERANCE: f64 = 0.02;
/// For placing the shards, and again for balancing them. Only `init` waits for this.
const STEPS: usize = 1_000_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FoundError {
    #[error("a cluster needs at least one node, and its nodes must be active and numbered from 1")]
    Nodes,
    #[error("the number of shards must be from 1 to {MAX_SHARDS}")]
    Shards,
    #[error("a node needs at least 4 neighbours")]
    Neighbours,
}

/// Cuts the tokens into `shards` equal ranges, and places those and the directory on `nodes`, whose
/// ids must be 1, 2, 3 and so on.
pub fn found(
    cluster: ClusterId,
    nodes: Vec<NodeInfo>,
    shards: u32,
    max_neighbours: usize,
) -> Result<ClusterMap, FoundError> {
    found_with(cluster, nodes, Preferences::default(), shards, max_neighbours)
}

/// The same for a cluster that begins in format 7, and whose nodes may have weights.
pub fn found_with(
    cluster: ClusterId,
    mut nodes: Vec<NodeInfo>,
    preferences: Preferences,
    shards: u32,
    max_neighbours: usize,
) -> Result<ClusterMap, FoundError> {
    nodes.sort_by_key(|node| node.id);
    let fit =
        |(node, id): (&NodeInfo, u32)| (node.id, node.state) == (NodeId(id), NodeState::Active);
    if nodes.is_empty() || !nodes.iter().zip(1..).all(fit) {
        return Err(FoundError::Nodes);
    }
    if !(1..=MAX_SHARDS).contains(&shards) {
        return Err(FoundError::Shards);
    }
    if max_neighbours < 4 {
        return Err(FoundError::Neighbours);
    }
    let roles = preferences.roles(&nodes);
    let layout = draw(&nodes, &roles, shards as usize, max_neighbours);
    let targets = leaders::rank(&roles, layout.into_placement(), &[]);
    let previous = BTreeMap::new();
    Ok(ClusterMap {
        hold: None,
        format: Default::default(),
        cluster,
        version: 1,
        moves_version: 1,
        epochs: Vec::new(),
        max_neighbours,
        nodes,
        tokens: TokenMap::equal(shards),
        targets,
        previous,
        max_ages: MaxAgeRules::default(),
        proposed_max_ages: None,
        last_backup: Default::default(),
        restored_backup: None,
        reached: BTreeMap::new(),
        lineage: Default::default(),
        preferences,
        roles,
        standbys: Vec::new(),
        behind: Default::default(),
        users: Default::default(),
    })
}

fn draw(nodes: &[NodeInfo], roles: &[Role], shards: usize, neighbours: usize) -> Layout {
    let mut layout = Layout::new(Shares::new(nodes, roles, shards, &Capacities::new()), shards);
    let budget = Budget::new(STEPS);
    for shard in 0..=shards {
        let per_rack = (layout.shares.ideal_per_rack..=REPLICAS)
            .find(|&per_rack| layout.can_complete(shard, &[], per_rack))
            .expect("the limits add up to twice the replicas");
        let mut chosen = Vec::new();
        layout.complete(shard, &mut chosen, Rule { neighbours, per_rack }, &budget);
        layout.put(shard, chosen);
    }
    let budget = Budget::new(STEPS);
    Balancer::new(&mut layout, TOLERANCE, &budget).run(&[neighbours]);
    Balancer::new(&mut layout, TOLERANCE, &budget).with_elbow_room().run(&[neighbours]);
    // Balancing may have made room in a small rack.
    repair(&mut layout, [neighbours; 3], &budget);
    layout
}
