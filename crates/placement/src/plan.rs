//! Redraws the map after nodes have joined, left, died, returned, or been drained.
//!
//! The plan keeps racks apart, and ends with every node within 8% of its share. It lets a node have
//! up to half as many neighbours again as the map asks for, since otherwise replacing one node would
//! mean breaking up the copysets of many others.

use flotilla_types::NodeId;

use crate::balance::{Balancer, band};
use crate::layout::Layout;
use crate::{ClusterMap, Delta, NodeInfo, leaders};

const TOLERANCE: f64 = 0.08;

/// The delta that records `changed` seats, and the moves that they call for.
///
/// # Panics
/// If new seats are not numbered on from [`ClusterMap::next_node_id`].
pub fn plan(map: &ClusterMap, changed: Vec<NodeInfo>) -> Delta {
    let mut delta = Delta { nodes: changed, ..map.next_delta() };
    let mut next = map.clone();
    next.apply(&delta).expect("new seats are numbered in order");
    let placement = if holders(map).eq(holders(&next)) || holders(&next).next().is_none() {
        map.targets.iter().map(|target| seats(target).collect()).collect()
    } else {
        place(&next)
    };
    let targets = map.shards().zip(leaders::rank(&next.nodes, placement, &map.targets));
    delta.targets = targets.filter(|(shard, target)| map.replicas(*shard) != &**target).collect();
    delta
}

fn holders(map: &ClusterMap) -> impl Iterator<Item = (NodeId, &str)> {
    let holders = map.nodes.iter().filter(|node| node.state.holds_replicas());
    holders.map(|node| (node.id, node.rack.as_str()))
}

fn seats(target: &[NodeId]) -> impl Iterator<Item = usize> {
    target.iter().map(|node| node.0 as usize - 1)
}

fn place(map: &ClusterMap) -> Vec<Vec<usize>> {
    let wanted = map.max_neighbours;
    let limits = [wanted, wanted.saturating_add(wanted / 4), wanted.saturating_add(wanted / 2)];
    let mut layout = Layout::new(&map.nodes, map.shard_count() as usize);
    for (shard, target) in map.targets.iter().enumerate() {
        let mut kept = Vec::new();
        for node in seats(target) {
            if layout.suits(&kept, node) {
                kept.push(node);
            }
        }
        layout.put(shard, kept);
    }
    // The directory goes first, while there is still room for the neighbours that it brings.
    for shard in (0..map.targets.len()).rev() {
        if layout.nodes_of(shard).len() < layout.replicas_per_shard() {
            let kept = layout.take(shard);
            layout.put(shard, refill(&layout, kept, &limits));
        }
    }
    Balancer::new(&mut layout, TOLERANCE).run(&limits);

    // With too few nodes to replace it, an absent node keeps its place: a group never shrinks.
    let mut placement = layout.into_placement();
    for (nodes, target) in placement.iter_mut().zip(&map.targets) {
        for node in seats(target) {
            if nodes.len() < target.len() && !nodes.contains(&node) {
                nodes.push(node);
            }
        }
    }
    placement
}

/// Completes a copyset, giving up in turn: few new neighbours, balance, and the replicas `kept`.
fn refill(layout: &Layout, mut kept: Vec<usize>, limits: &[usize; 3]) -> Vec<usize> {
    let has_room = |node| layout.load(node) < *band(layout.share(node), TOLERANCE).end();
    if limits.iter().any(|&limit| layout.extend(&mut kept, limit, &has_room)) {
        return kept;
    }
    let fewer = (0..=kept.len()).rev().find_map(|count| {
        let mut nodes = kept[..count].to_vec();
        layout.extend(&mut nodes, limits[2], &|_| true).then_some(nodes)
    });
    fewer.unwrap_or_else(|| layout.complete(kept, limits[2]))
}
