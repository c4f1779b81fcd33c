//! What every map promises, whatever the cluster's size and history.

use std::collections::{BTreeMap, BTreeSet};

use flotilla_known_issue::known_issue;
use flotilla_placement::NodeState::{self, *};
use flotilla_placement::{
    Capacities, ClusterMap, Delta, DeltaError, NodeInfo, NodeSurvey, Planner, found, plan, skews,
};
use flotilla_types::{ClusterId, Incarnation, NodeId, ShardId};
use proptest::prelude::*;

/// Nodes are dealt to `racks` in turn. With 0, none is given a rack.
fn node(id: u32, racks: u32, state: NodeState) -> NodeInfo {
    let rack = if racks == 0 { String::new() } else { format!("rack-{}", id % racks) };
    NodeInfo {
        id: NodeId(id),
        addr: format!("node-{id}:7400"),
        rack,
        incarnation: Incarnation(id.into()),
        state,
    }
}

fn cluster(nodes: u32, racks: u32, shards: u32) -> ClusterMap {
    let nodes = (1..=nodes).map(|id| node(id, racks, Active)).collect();
    found(ClusterId(7), nodes, shards, 16).unwrap()
}

/// Plans a change and applies it. Returns the number of replicas that must be copied.
fn change(map: &mut ClusterMap, nodes: impl IntoIterator<Item = NodeInfo>) -> u32 {
    commit(map, plan(map, nodes.into_iter().collect()))
}

fn commit(map: &mut ClusterMap, delta: Delta) -> u32 {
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

/// Rack 0 is none, and the higher a rack, the fewer nodes it tends to get.
fn uneven_rack() -> impl Strategy<Value = u32> {
    prop_oneof![1 => Just(0), 12 => Just(1), 8 => Just(2), 4 => Just(3), 2 => 4..7u32]
}

fn in_rack(id: u32, rack: u32, state: NodeState) -> NodeInfo {
    let rack = if rack == 0 { String::new() } else { format!("rack-{rack}") };
    NodeInfo { rack, ..node(id, 0, state) }
}

/// What a plan that led from `before` to `map` promises, however uneven the racks and disks.
#[track_caller]
fn assert_within_limits(before: &ClusterMap, map: &ClusterMap, capacities: &Capacities) {
    let count = holders(map).len();
    let mean = f64::from(map.shard_count()) * count.min(3) as f64 / count as f64;
    let fair = (2.0 * mean).max(500.0).ceil() as u32;
    let had = before.survey();
    for (index, (seat, now)) in map.nodes().iter().zip(map.survey()).enumerate() {
        let limit = capacities.get(&seat.id).map_or(fair, |&capacity| capacity.min(fair));
        let most = had.get(index).map_or(0, |it| it.replicas).max(limit);
        assert!(
            now.replicas <= most,
            "node {} has {} replicas, over {most}",
            seat.id,
            now.replicas
        );
    }
    for shard in map.shards() {
        let target = map.replicas(shard);
        assert_eq!(target.iter().collect::<BTreeSet<_>>().len(), target.len());
        assert!(target.len() >= before.replicas(shard).len());
    }
    if capacities.is_empty() && count >= 3 {
        assert_eq!(map.unplaced(), 0);
        let racks_can_stay_apart = map.shard_count() <= 500
            || skews(map.nodes(), map.preferences()).into_iter().all(|skew| skew <= 1.8);
        assert!(map.crowded() == 0 || !racks_can_stay_apart, "{} crowded", map.crowded());
    }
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
    fn any_history_in_uneven_racks_overloads_no_node_and_keeps_racks_apart_if_it_can(
        founders in prop::collection::vec(uneven_rack(), 1..50), shards in 1..2500u32,
        disks in prop_oneof![Just(Vec::new()), prop::collection::vec(0..600u32, 1..5)],
        steps in prop::collection::vec((
            prop::collection::vec(uneven_rack(), 0..4),
            prop::collection::vec((any::<u32>(), prop::sample::select(&[Active, Drained, Leaving, Dead][..])), 0..6),
        ), 1..8),
    ) {
        let founders = founders.into_iter().zip(1..).map(|(rack, id)| in_rack(id, rack, Active));
        let mut map = found(ClusterId(7), founders.collect(), shards, 16).unwrap();
        assert_within_limits(&map, &map, &Capacities::new());
        let capacities: Capacities = (1..100).map(NodeId).zip(disks.into_iter().cycle()).collect();
        for (joins, picks) in steps {
            let (before, next) = (map.clone(), map.next_node_id().0);
            let seat = |pick| map.node(NodeId(1 + pick % (next - 1))).unwrap().clone();
            let mut changed: Vec<_> =
                picks.into_iter().map(|(pick, state)| NodeInfo { state, ..seat(pick) }).collect();
            changed.extend(joins.into_iter().zip(next..).map(|(rack, id)| in_rack(id, rack, Active)));
            let delta = Planner::new(capacities.clone()).plan(&map, changed);
            commit(&mut map, delta);
            assert_within_limits(&before, &map, &capacities);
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
    let lost = map.shards_voting_on(NodeId(17)).count() as u32;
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
    assert!(map.shards_voting_on(NodeId(4)).all(|shard| map.replicas(shard)[2] == NodeId(4)));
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

fn most_replicas(map: &ClusterMap) -> u32 {
    holders(map).iter().map(|node| node.replicas).max().unwrap()
}

#[test]
fn a_third_zone_fills_as_its_nodes_join_and_none_is_given_over_twice_the_mean() {
    let mut map = cluster(20, 2, 2600);
    for id in 21..=30 {
        change(&mut map, [in_rack(id, 3, Active)]);
        assert!(map.survey()[id as usize - 1].replicas <= (2 * 7800u32).div_ceil(id));
    }
    assert_eq!(map.crowded(), 0);
    assert_sound(&map, 0.10, 29);
}

#[test]
fn when_most_of_a_zone_dies_replicas_go_only_where_there_is_room() {
    let mut map = cluster(30, 3, 4000);
    let planner = |room| Planner::new((1..=30).map(|id| (NodeId(id), room)).collect());

    let delta = planner(480).plan(&map, (1..=7).map(|n| node(3 * n, 3, Dead)).collect());
    commit(&mut map, delta);
    assert_eq!((most_replicas(&map), map.unplaced()), (480, 12_000 - 23 * 480));

    let delta = planner(600).replan(&map, map.next_delta());
    commit(&mut map, delta);
    assert_eq!((most_replicas(&map), map.unplaced(), map.crowded()), (600, 0, 4000 - 3 * 600));

    let delta = planner(600).plan(&map, (1..=7).map(|n| node(3 * n, 3, Active)).collect());
    commit(&mut map, delta);
    assert_sound(&map, 0.10, 29);
}

#[test]
fn room_that_balancing_makes_in_a_small_rack_is_used_to_keep_racks_apart() {
    let founders =
        [1, 1, 4, 2, 2, 3].into_iter().zip(1..).map(|(rack, id)| in_rack(id, rack, Active));
    let mut map = found(ClusterId(7), founders.collect(), 802, 16).unwrap();
    change(&mut map, [7, 8].map(|id| in_rack(id, 1, Active)));
    let newcomers = [9, 10, 11].map(|id| in_rack(id, 3, Active));
    change(&mut map, newcomers.into_iter().chain([in_rack(4, 2, Leaving)]));
    assert_eq!(map.crowded(), 0);
}

#[test]
fn a_node_with_a_small_disk_gets_a_small_share() {
    let mut map = cluster(6, 0, 600);
    let mut planner = Planner::new([(NodeId(7), 40), (NodeId(8), 0)].into());
    let delta = planner.plan(&map, vec![node(7, 0, Active), node(8, 0, Active)]);
    commit(&mut map, delta);
    assert_eq!([6, 7].map(|index| map.survey()[index].replicas), [40, 0]);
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

#[test]
#[known_issue("rebuild-on-drained-nodes", fails_with = "needs a drained node")]
fn nodes_that_were_safe_to_stop_stay_so_though_one_is_the_last_of_its_rack() {
    let mut map = cluster(6, 3, 2);
    let holds_both = |map: &ClusterMap, [a, b]: [u32; 2]| {
        map.shards_voting_on(NodeId(a)).any(|shard| map.replicas(shard).contains(&NodeId(b)))
    };
    let drained = [[1, 2], [1, 5]].into_iter().find(|&pair| !holds_both(&map, pair)).unwrap();
    change(&mut map, drained.map(|id| node(id, 3, Drained)));
    change(&mut map, [node(4, 3, Dead)]);
    assert!(!holds_both(&map, drained), "a shard needs a drained node");
}
