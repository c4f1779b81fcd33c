//! Placement follows weights, ranks, sizes and load.

use std::collections::BTreeSet;

use flotilla_placement::NodeState::{self, *};
use flotilla_placement::{
    Burden, Capacities, ClusterMap, Delta, FILL, Measures, NodeInfo, Planner, Preferences,
    found_with, plan,
};
use flotilla_types::{ClusterId, FormatVersion, Incarnation, NodeId, ShardId, Token};
use proptest::prelude::*;

const GIB: u64 = 1 << 30;

/// Nodes are dealt to the racks `0`, `1` and so on in turn. With none, each is a rack of its own.
fn node(id: u32, racks: u32, state: NodeState) -> NodeInfo {
    let rack = id.checked_rem(racks).map(|rack| rack.to_string()).unwrap_or_default();
    NodeInfo { id: NodeId(id), addr: id.to_string(), rack, incarnation: Incarnation(1), state }
}

fn cluster(nodes: u32, racks: u32, shards: u32, preferences: Preferences) -> ClusterMap {
    let nodes = (1..=nodes).map(|id| node(id, racks, Active)).collect();
    found_with(ClusterId(1), nodes, preferences, shards, 16).unwrap().with_format(FormatVersion::V7)
}

/// Returns the shards that have a replica to copy, once for each.
fn commit(map: &mut ClusterMap, delta: Delta) -> Vec<ShardId> {
    assert_eq!(Delta::decode(&delta.encode()).as_ref(), Ok(&delta));
    let before = map.clone();
    map.apply(&delta).unwrap();
    assert_eq!(ClusterMap::decode(&map.encode()).as_ref(), Ok(&*map));
    let copies = delta.targets.iter().flat_map(|(shard, target)| {
        target.iter().filter(|node| !before.replicas(*shard).contains(node)).map(|_| *shard)
    });
    copies.collect()
}

fn prefer(map: &mut ClusterMap, preferences: Preferences) -> Vec<ShardId> {
    let change = Delta { preferences: Some(preferences), ..map.next_delta() };
    commit(map, Planner::new(Capacities::new()).complete(map, change))
}

fn rebalance(map: &mut ClusterMap, measures: &Measures, capacities: &Capacities) -> Vec<ShardId> {
    commit(map, Planner::new(capacities.clone()).rebalance(map, measures, usize::MAX))
}

#[track_caller]
fn assert_is_at_rest(map: &ClusterMap, measures: &Measures, capacities: &Capacities) {
    assert_eq!(
        Planner::new(capacities.clone()).rebalance(map, measures, usize::MAX),
        map.next_delta()
    );
}

fn worst(measures: &Measures, map: &ClusterMap, ratio: fn(&Burden) -> f64) -> f64 {
    measures.burdens(map).iter().map(ratio).fold(0.0, f64::max)
}

fn of_bytes(burden: &Burden) -> f64 {
    burden.bytes as f64 / burden.share_bytes
}

fn of_load(burden: &Burden) -> f64 {
    burden.load as f64 / burden.share_load
}

/// The rooms of the workload `chat`, with 4 TB and 6 million requests a second in all.
fn chat(map: &ClusterMap, prefix: &str) -> Measures {
    let mut weights = vec![0.0; map.shard_count() as usize];
    for rank in 1..=2_000_000 {
        let shard = map.tokens().shard_at(Token::of(format!("{prefix}{rank}").as_bytes()));
        weights[shard.0 as usize] += 1.0 / f64::from(rank + 40);
    }
    let total: f64 = weights.iter().sum();
    let parts_of = |whole: f64| weights.iter().map(|it| (whole * it / total) as u64).collect();
    Measures {
        shard_bytes: parts_of(4e12),
        shard_loads: parts_of(6e6),
        least_bytes: GIB,
        ..Measures::default()
    }
}

fn sized(shard_bytes: Vec<u64>) -> Measures {
    Measures { shard_loads: vec![0; shard_bytes.len()], shard_bytes, ..Measures::default() }
}

fn weights(of_nodes: &[&str]) -> Preferences {
    let mut preferences = Preferences::default();
    (1..)
        .zip(of_nodes)
        .for_each(|(id, it)| preferences.set_weight(NodeId(id), it.parse().unwrap()));
    preferences
}

fn ranks(ranks: &[&[&str]]) -> Preferences {
    let ranks = ranks.iter().map(|racks| racks.iter().map(|it| it.to_string()).collect()).collect();
    Preferences { ranks, ..Preferences::default() }
}

#[test]
fn three_hundred_nodes_are_evened_out_by_copying_under_a_tenth_of_their_bytes() {
    let founded = cluster(300, 3, 40_000, Preferences::default());
    for prefix in ["bench-", "chat/", "room/"] {
        let (mut map, none) = (founded.clone(), &Capacities::new());
        let measures = chat(&map, prefix);
        let before = [of_bytes, of_load].map(|ratio| worst(&measures, &map, ratio));
        let copies = rebalance(&mut map, &measures, none);
        let after = [of_bytes, of_load].map(|ratio| worst(&measures, &map, ratio));
        let copied: u64 = copies.iter().map(|shard| measures.shard_bytes[shard.0 as usize]).sum();
        let neighbours = map.survey().iter().map(|it| it.neighbours.len()).max().unwrap();
        println!(
            "{prefix}: {before:.2?} to {after:.2?}; {} copies, {:.1}% of the bytes; {neighbours} neighbours",
            copies.len(),
            copied as f64 / 12e10
        );
        assert!(before[0] > 1.35 && after[0] <= 1.1 && copied < 12e11 as u64);
        assert!(before[1] > 1.6 && after[1] <= 1.25);
        assert!(map.crowded() == 0 && neighbours <= 18);
        assert_is_at_rest(&map, &measures, none);
        let by_number = Planner::new(Capacities::new()).replan(&map, map.next_delta());
        assert_eq!(by_number, map.next_delta(), "the planner undoes some of it");
    }
}

#[test]
fn a_round_moves_no_more_shards_than_it_may_and_relieves_the_worst_node_first() {
    let mut map = cluster(60, 3, 8000, Preferences::default());
    let measures = chat(&map, "room/");
    let before = worst(&measures, &map, of_bytes);
    let delta = Planner::new(Capacities::new()).rebalance(&map, &measures, 4);
    commit(&mut map, delta);
    assert!((1..=4).contains(&map.moving().len()) && worst(&measures, &map, of_bytes) < before);
}

#[test]
fn replicas_leave_a_disk_that_fills_and_return_once_it_has_room() {
    for racks in [0, 3] {
        let mut map = cluster(6, racks, 240, Preferences::default());
        let mut measures = sized(vec![GIB; 240]);
        // With racks, these two are a whole one.
        measures.disk_bytes = [(NodeId(1), 100 * GIB), (NodeId(4), 0)].into();
        let capacities = [(NodeId(1), 75), (NodeId(4), 0)].into();
        rebalance(&mut map, &measures, &capacities);
        let held = |map: &ClusterMap| [0, 3].map(|seat| map.survey()[seat].replicas);
        assert!(held(&map)[0] <= 78 && held(&map)[1] == 0, "{:?}", held(&map));
        assert!(
            racks > 0 || map.shards_voting_on(NodeId(4)).next().is_none(),
            "the directory stays"
        );
        assert_is_at_rest(&map, &measures, &capacities);

        measures.disk_bytes.clear();
        while !rebalance(&mut map, &measures, &Capacities::new()).is_empty() {}
        assert!(held(&map).iter().all(|&it| it >= 96), "{:?}", held(&map));
    }
}

#[test]
fn no_shard_is_sent_in_exchange_to_a_disk_that_is_past_its_reserve() {
    let mut map = cluster(6, 0, 24, Preferences::default());
    let mut measures =
        sized((0..24).map(|shard| if shard % 2 == 0 { GIB } else { 1 << 20 }).collect());
    let full = [1, 2].map(NodeId);
    measures.disk_bytes = full.map(|node| (node, GIB)).into();
    // By their number, the others have no room for more replicas.
    let capacities = (1..=6).map(|node| (NodeId(node), 12)).collect();
    let before = map.clone();
    rebalance(&mut map, &measures, &capacities);
    for node in full {
        let gained = map.shards_voting_on(node).filter(|&it| !before.replicas(it).contains(&node));
        assert_eq!(Vec::from_iter(gained), [], "node {node}");
    }
}

#[test]
fn a_small_store_is_left_as_it_is() {
    let map = cluster(6, 0, 24, Preferences::default());
    let measures = sized((0..24).map(|shard| 1 << shard).collect());
    assert_is_at_rest(&map, &Measures { least_bytes: GIB, ..measures.clone() }, &Capacities::new());
    assert!(!rebalance(&mut map.clone(), &measures, &Capacities::new()).is_empty());
}

#[test]
fn replicas_and_leaders_follow_weights_from_the_founding_or_from_a_change() {
    let preferences = weights(&["1", "1", "1", "2", "2", "2", "4", "4", "4"]);
    let mut changed = cluster(9, 3, 700, Preferences::default());
    prefer(&mut changed, preferences.clone());
    for map in [cluster(9, 3, 700, preferences), changed] {
        for (survey, share) in map.survey().iter().zip([100, 200, 400].map(|it| [it; 3]).concat()) {
            assert!(survey.replicas.abs_diff(share) * 100 <= 8 * share, "{survey:?}");
            assert!((3 * survey.preferred_leaders).abs_diff(share) <= 6, "{survey:?}");
        }
        assert_eq!(map.crowded(), 0);
    }
}

#[test]
fn the_best_rank_leads_and_succeeds_and_ranks_move_no_replica() {
    let mut map = cluster(9, 3, 900, Preferences::default());
    let order =
        |map: &ClusterMap, shard| Vec::from_iter(map.replicas(shard).iter().map(|it| it.0 % 3));
    let leaders =
        |map: &ClusterMap| Vec::from_iter(map.survey().iter().map(|it| it.preferred_leaders));
    assert_eq!(prefer(&mut map, ranks(&[&["1", "2"]])), []);
    assert!(map.shards().all(|shard| order(&map, shard)[2] == 0));
    assert_eq!(leaders(&map), [150, 150, 0].repeat(3));

    prefer(&mut map, ranks(&[&["2"], &["0"]]));
    assert!(map.shards().all(|shard| order(&map, shard) == [2, 0, 1]));
    let drain = plan(&map, vec![node(2, 3, Drained)]);
    commit(&mut map, drain);
    assert!(map.shards_voting_on(NodeId(2)).all(|shard| order(&map, shard) == [0, 1, 2]));

    let resume = plan(&map, vec![node(2, 3, Active)]);
    commit(&mut map, resume);
    assert_eq!(prefer(&mut map, Preferences::default()), []);
    assert_eq!(leaders(&map), [100; 9]);
}

#[test]
fn load_gives_no_shard_to_a_worse_rank() {
    let mut map = cluster(3, 3, 60, ranks(&[&["1", "2"]]));
    let is_on_first = |shard| map.replicas(ShardId(shard))[0] == NodeId(1);
    let shard_loads = (0..60).map(|shard| if is_on_first(shard) { 1000 } else { 10 }).collect();
    let measures = Measures { shard_loads, ..sized(vec![1; 60]) };
    assert_eq!(rebalance(&mut map, &measures, &Capacities::new()), []);
    let loads = Vec::from_iter(measures.burdens(&map).iter().map(|it| it.load));
    assert!(loads[0] < 17_000 && loads[2] == 0, "{loads:?}");
}

proptest! {
    #[test]
    fn any_plan_makes_the_worst_node_no_worse_fills_no_disk_and_is_the_last(
        nodes in 4..14u32,
        racks in prop_oneof![Just(0), Just(3), Just(4)],
        sizes in prop::collection::vec((0..24u32, 0..14u32), 3..120),
        disks in prop::collection::vec(1..2000u64, 14),
        drained in 1..20u32,
    ) {
        let mut map = cluster(nodes, racks, sizes.len() as u32, Preferences::default());
        let drain = plan(&map, Vec::from_iter((drained <= nodes).then(|| node(drained, racks, Drained))));
        commit(&mut map, drain);
        let mut measures = sized(sizes.iter().map(|it| 1000 + (1 << it.0)).collect());
        measures.shard_loads = sizes.iter().map(|it| 1 << it.1).collect();
        let total: u64 = measures.shard_bytes.iter().sum();
        measures.disk_bytes = (1..=nodes).map(NodeId).zip(disks.iter().map(|it| total * it / 1000)).collect();
        // As the control plane works them out: a node that is beyond its room may keep what it has, and no more.
        let capacities = |map: &ClusterMap| {
            let capacity = |((survey, burden), (&node, &disk)): ((flotilla_placement::NodeSurvey, Burden), (&NodeId, &u64))| {
                let (room, mean) = (FILL * disk as f64, total as f64 / sizes.len() as f64);
                (node, ((room / mean) as u32).min(survey.replicas + ((room - burden.bytes as f64) / mean) as u32))
            };
            Capacities::from_iter(map.survey().into_iter().zip(measures.burdens(map)).zip(&measures.disk_bytes).map(capacity))
        };

        // The numbers of replicas that disks can hold change as shards move, so it may take a few plans.
        for round in 0.. {
            let (before, capacities) = (map.clone(), capacities(&map));
            rebalance(&mut map, &measures, &capacities);
            if map.shards().all(|shard| map.replicas(shard) == before.replicas(shard)) {
                break;
            }
            prop_assert!(round < 40, "it never comes to rest");
            prop_assert!(map.shards().all(|shard| BTreeSet::from_iter(map.replicas(shard)).len() == 3));
            prop_assert!(worst(&measures, &map, of_bytes) <= worst(&measures, &before, of_bytes).max(1.05));
            let burdens = measures.burdens(&before).into_iter().zip(measures.burdens(&map));
            for ((was, is), (&node, &disk)) in burdens.zip(&measures.disk_bytes) {
                prop_assert!(is.bytes <= was.bytes.max(disk), "node {node} is filled");
                let has_gained = map.shards_voting_on(node).any(|it| !before.replicas(it).contains(&node));
                prop_assert!(node.0 != drained || !has_gained);
            }
        }
    }
}
