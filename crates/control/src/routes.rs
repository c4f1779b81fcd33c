//! The map as clients see it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use flotilla_placement::{ClusterMap, Delta, NodeState};
use flotilla_proto::{ROUTE_WIDTH, v1};
use flotilla_types::{HistoryName, ShardId};

/// A reply with no more routes than this costs little more than any other call.
const CHEAP_ROUTES: usize = 1000;
/// Several times what it takes to list and encode one, which leaves the threads to other calls.
const COST_PER_ROUTE: Duration = Duration::from_nanos(200);

/// What to charge for a [`reply`], unless it is cheap.
pub(crate) fn cost(map: &ClusterMap, deltas: Option<&[Arc<Delta>]>) -> Option<Duration> {
    let changed = |deltas: &[Arc<Delta>]| {
        deltas.iter().map(|delta| delta.targets.len() + delta.splits.len()).sum()
    };
    let routes = deltas.map_or(map.shard_count() as usize, changed);
    (routes > CHEAP_ROUTES).then(|| COST_PER_ROUTE * routes as u32)
}

/// The routes that `deltas` changed on the way to `map`, or without them every route.
pub(crate) fn reply(map: &ClusterMap, deltas: Option<Vec<Arc<Delta>>>) -> v1::RoutesReply {
    let mut splits = map.tokens().splits();
    let mut shards: BTreeSet<_> = match &deltas {
        Some(deltas) => {
            let new: usize = deltas.iter().map(|delta| delta.splits.len()).sum();
            splits = &splits[splits.len() - new..];
            let moved = deltas.iter().flat_map(|delta| &delta.targets).map(|&(shard, _)| shard);
            moved.chain((map.shard_count() - new as u32..map.shard_count()).map(ShardId)).collect()
        }
        None => map.shards().collect(),
    };
    shards.remove(&ShardId::DIRECTORY);
    let route =
        |&shard| (0..ROUTE_WIDTH).map(move |rank| map.replicas(shard).get(rank).map_or(0, |n| n.0));
    let nodes = map.nodes().iter().filter(|node| node.state != NodeState::Removed);
    v1::RoutesReply {
        cluster_id: map.cluster().0,
        version: map.version(),
        shard_count: map.shard_count(),
        nodes: nodes
            .map(|n| v1::NodeAddress { id: n.id.0, addr: n.addr.clone(), rack: n.rack.clone() })
            .collect(),
        delta: deltas.is_some(),
        changed: shards.iter().filter(|_| deltas.is_some()).map(|shard| shard.0).collect(),
        replicas: shards.iter().flat_map(route).collect(),
        equal_shards: map.tokens().equal_shards(),
        first_tokens: splits.iter().map(|token| token.0).collect(),
        epoch: map.epoch().0.into(),
        name: HistoryName::to_field(map.name()),
    }
}

#[cfg(test)]
mod tests {
    use flotilla_types::Token;

    use super::*;

    #[test]
    fn a_delta_has_the_first_tokens_and_the_nodes_of_the_new_shards_only() {
        let mut map = crate::fixtures::map(5, 3);
        let founded = map.shard_count();
        let deltas = [7, 9].map(|token| {
            let delta = Delta { splits: vec![Token(token)], ..map.next_delta() };
            map.apply(&delta).unwrap();
            Arc::new(delta)
        });
        let (whole, last) = (reply(&map, None), reply(&map, Some(deltas[1..].to_vec())));
        assert_eq!((whole.equal_shards, whole.first_tokens), (founded, vec![7, 9]));
        assert_eq!((last.changed, last.first_tokens), (vec![founded + 1], vec![9]));
        assert_eq!(last.replicas, whole.replicas[..ROUTE_WIDTH]);
    }
}
