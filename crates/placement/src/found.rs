//! The first map of a cluster.

use std::collections::BTreeMap;

use flotilla_types::{ClusterId, NodeId};

use crate::balance::Balancer;
use crate::layout::Layout;
use crate::{ClusterMap, NodeInfo, NodeState, leaders};

/// Few enough that frames carry many groups, and enough to spread a dead node's work.
pub const DEFAULT_NEIGHBOURS: usize = 16;
/// Keeps the whole map within one batch of the directory.
pub const MAX_SHARDS: u32 = 100_000;
/// No data exists yet, so a close balance costs nothing.
const TOLERANCE: f64 = 0.02;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FoundError {
    #[error("a cluster needs at least one node, and its nodes must be active and numbered from 1")]
    Nodes,
    #[error("the number of shards must be from 1 to {MAX_SHARDS}")]
    Shards,
    #[error("a node needs at least 4 neighbours")]
    Neighbours,
}

/// Places `shards` and the directory on `nodes`, whose ids must be 1, 2, 3 and so on.
pub fn found(
    cluster: ClusterId,
    mut nodes: Vec<NodeInfo>,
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
    let mut layout = Layout::new(&nodes, shards as usize);
    for shard in 0..=shards as usize {
        layout.put(shard, layout.complete(Vec::new(), max_neighbours));
    }
    Balancer::new(&mut layout, TOLERANCE).run(&[max_neighbours]);
    Balancer::new(&mut layout, TOLERANCE).with_elbow_room().run(&[max_neighbours]);
    let targets = leaders::rank(&nodes, layout.into_placement(), &[]);
    let previous = BTreeMap::new();
    Ok(ClusterMap {
        cluster,
        version: 1,
        moves_version: 1,
        max_neighbours,
        nodes,
        targets,
        previous,
    })
}
