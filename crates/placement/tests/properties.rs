//! What every map promises, whatever the cluster's size and history.

use std::collections::{BTreeMap, BTreeSet};

use flotilla_placement::NodeState::{self, *};
use flotilla_placement::{ClusterMap, Delta, DeltaError, NodeInfo, NodeSurvey, found, plan};
use flotilla_types::{ClusterId, Life, NodeId, ShardId};
use proptest::prelude::*;

/// Nodes are dealt to `racks` in turn. With 0, none is given a rack.
fn node(id: u32, racks: u32, state: NodeState) -> NodeInfo {
    let rack = if racks == 0 { String::new() } else { format!("rack-{}", id % racks) };
    NodeInfo { id: NodeId(id), addr: format!("node-{id}:7400"), rack, life: Life(id.into()), state }
}

fn cluster(nodes: u32, racks: u32, shards: u32) -> ClusterMap {
    let nodes = (1..=nodes).map(|id| node(id, racks, Active)).collect();
    found(ClusterId(7), nodes, shards, 16).unwrap()
}

/// Plans a change and applies it. Returns the number of replicas that must be copied.
fn change(map: &mut ClusterMap, nodes: impl IntoIterator<Item = NodeInfo>) -> u32 {
    let delta = plan(map, nodes.into_iter().collect());
    assert_eq!(Delta::decode(&delta.encode()).as_ref(), Ok(&delta));
    let copies = (delta.targets.iter())
        .flat_map(|(shard, target)| target.iter().filter(|n| !map.replicas(*shard).contains(n)))
        .count();
    map.apply(&delta).unwrap();
    assert_eq!(ClusterMap::decode(&map.encode()).as_ref(), Ok(&*map));
    copies as u32
}

fn holders(map: &ClusterMap) -> Vec<NodeSurvey> {
    let seats = map.survey().into_iter().zip(map.nodes());
    seats.filter(|(_, node)| node.state.holds_replicas()).map(|(survey, _)| survey).collect()
}

#[track_caller]
fn assert_even(counts: impl Iterator<Item = u32>, tolerance: f64) {
    let counts: Vec<_> = counts.map(f64::from).collect();
    let mean = counts.iter().sum::<f64>() / counts.len() as f64;
    let even = counts.iter().all(|count| (count - mean).abs() <= (mean * tolerance).max(1.99));
    assert!(even, "{counts:?} strays too far from {mean}");
}

#[track_caller]
fn assert_sound(map: &ClusterMap, tolerance: f64, neighbours: usize) {
    let holders = holders(map);
    for shard in map.shards() {
        let nodes: Vec<_> = map.replicas(shard).iter().map(|&id| map.node(id).unwrap()).collect();
        let racks = nodes.iter().map(|n| if n.rack.is_empty() { &n.addr } else { &n.rack });
        assert_eq!(racks.collect::<BTreeSet<_>>().len(), holders.len().min(3), "{nodes:?}");
        assert!(nodes.iter().all(|node| node.state.holds_replicas()));
    }
    assert_even(holders.iter().map(|node| node.replicas), tolerance);
    assert_even(holders.iter().map(|node| node.preferred_leaders), tolerance);
    let most = holders.iter().map(|node| node.neighbours.len()).max().unwrap();
    assert!(most <= neighbours, "a node has {most} neighbours");
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn a_founding_map_is_even_and_keeps_racks_apart(
        nodes in 1..120u32, racks in prop_oneof![Just(0), 6..12u32], shards in 1..4000u32,
    ) {
        assert_sound(&cluster(nodes, racks, shards), 0.03, 16);
    }

    #[test]
    fn any_history_of_joins_and_deaths_ends_balanced(
        nodes in 3..60u32, shards in 1..3000u32,
        steps in prop::collection::vec((0..8u32, prop::collection::vec(any::<u32>(), 0..4)), 1..8),
    ) {
        let mut map = cluster(nodes, 0, shards);
        for (joins, picks) in steps {
            let next = map.next_node_id().0;
            let mut changed: Vec<_> = (next..next + joins).map(|id| node(id, 0, Active)).collect();
            let spare = holders(&map).len() - 3;
            for id in picks.iter().take(spare).map(|pick| 1 + pick % (next - 1)) {
                let died = map.node(NodeId(id)).unwrap().state == Active;
                changed.push(node(id, 0, if died { Dead } else { Active }));
            }
            change(&mut map, changed);
            assert_sound(&map, 0.10, 24);
        }
    }

    #[test]
    fn damaged_bytes_never_panic(at in any::<usize>(), byte in any::<u8>()) {
        let mut bytes = cluster(5, 3, 20).encode();
        let at = at % bytes.len();
        prop_assert!(ClusterMap::decode(&bytes[..at]).is_err());
        bytes[at] = byte;
        let _ = (ClusterMap::decode(&bytes).map(|map| map.survey()), Delta::decode(&bytes));
    }
}

#[test]
fn a_founder_whose_neighbours_are_all_full_still_gets_its_share() {
    assert_sound(&cluster(119, 7, 1863), 0.03, 16);
}

#[test]
fn growing_to_twelve_and_shrinking_to_six_copies_little_more_than_it_must() {
    let mut map = cluster(3, 3, 1200);
    assert_eq!(change(&mut map, (4..=12).map(|id| node(id, 3, Active))), 9 * 300);
    assert_sound(&map, 0.10, 16);
    assert!(change(&mut map, (1..=6).map(|id| node(id, 3, Leaving))) <= 6 * 300 + 20);
    assert_sound(&map, 0.10, 16);
}

#[test]
fn a_death_among_three_hundred_copies_only_what_was_lost() {
    let mut map = cluster(300, 10, 40_000);
    assert_sound(&map, 0.02, 16);
    let lost = map.shards_on(NodeId(17)).count() as u32;
    assert_eq!(change(&mut map, [node(17, 10, Dead)]), lost);
    assert_sound(&map, 0.10, 20);
    assert_eq!(map.moving().len() as u32, lost);
}

#[test]
fn a_dead_nodes_leaders_spread_over_its_neighbours() {
    let map = cluster(100, 10, 13_000);
    let mut inherited = BTreeMap::<_, u32>::new();
    for shard in map.shards() {
        *inherited.entry(&map.replicas(shard)[..2]).or_default() += 1;
    }
    // Each node leads 130 shards, and its successors lead as many of their own.
    assert!(*inherited.values().max().unwrap() <= 130 / 5);
}

#[test]
fn a_drained_node_keeps_its_replicas_and_comes_last_in_each() {
    let mut map = cluster(9, 3, 600);
    assert_eq!(change(&mut map, [node(4, 3, Drained)]), 0);
    assert!(map.shards_on(NodeId(4)).all(|shard| map.replicas(shard)[2] == NodeId(4)));
    assert_eq!(change(&mut map, [node(4, 3, Active)]), 0);
    assert_sound(&map, 0.03, 16);
}

#[test]
fn groups_grow_to_three_replicas_and_never_shrink() {
    let mut map = cluster(1, 0, 10);
    change(&mut map, [node(2, 0, Active), node(3, 0, Active)]);
    assert_sound(&map, 0.10, 16);
    assert_eq!(change(&mut map, [node(1, 0, Dead)]), 0);
    assert!(map.shards().all(|shard| map.replicas(shard)[2] == NodeId(1)));
}

#[test]
fn racks_come_before_balance() {
    let racked = |id, rack: &str| NodeInfo { rack: rack.into(), ..node(id, 0, Active) };
    let two_racks = (1..=4).map(|id| racked(id, if id == 1 { "a" } else { "b" })).collect();
    let mut map = found(ClusterId(7), two_racks, 300, 16).unwrap();
    let replicas = |map: &ClusterMap| holders(map).iter().map(|n| n.replicas).collect::<Vec<_>>();
    assert_eq!(replicas(&map), [300, 200, 200, 200]);
    change(&mut map, [racked(5, "c")]);
    assert_eq!(replicas(&map), [300, 100, 100, 100, 300]);
}

#[test]
fn a_moving_shard_remembers_everywhere_it_may_be_until_it_settles() {
    let mut map = cluster(3, 0, 1);
    change(&mut map, [node(4, 0, Active), node(1, 0, Leaving)]);
    change(&mut map, [node(5, 0, Active), node(4, 0, Leaving)]);
    let mut previous = map.previous_replicas(ShardId(0)).to_vec();
    previous.sort();
    assert_eq!(previous, [1, 2, 3, 4].map(NodeId));

    let settled = Delta { settled: vec![ShardId(0)], ..map.next_delta() };
    map.apply(&settled).unwrap();
    assert_eq!(map.previous_replicas(ShardId(0)), []);
    assert_eq!(map.apply(&settled), Err(DeltaError::OutOfOrder { map: 4, delta: 4 }));
}
