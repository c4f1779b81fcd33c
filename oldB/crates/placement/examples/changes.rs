//! Prints what the planner makes of hard changes, and how long it takes.

use std::time::Instant;

use flotilla_placement::NodeState::{self, Active, Dead};
use flotilla_placement::{Capacities, ClusterMap, NodeInfo, NodeSurvey, Planner, found};
use flotilla_types::{ClusterId, Incarnation, NodeId};

fn node(id: u32, rack: &str, state: NodeState) -> NodeInfo {
    NodeInfo {
        id: NodeId(id),
        addr: id.to_string(),
        rack: rack.into(),
        incarnation: Incarnation(1),
        state,
    }
}

fn zoned(id: u32, zones: u32, state: NodeState) -> NodeInfo {
    node(id, &format!("zone-{}", id % zones), state)
}

fn cluster(nodes: u32, shards: u32, zones: u32) -> ClusterMap {
    let (seats, started) =
        ((1..=nodes).map(|id| zoned(id, zones, Active)).collect(), Instant::now());
    let map = found(ClusterId(1), seats, shards, 16).expect("the cluster is valid");
    println!("{nodes} nodes, {shards} shards, {zones} zones: founded in {:.1?}", started.elapsed());
    map
}

fn main() {
    let two_zones = cluster(300, 40_000, 2);
    print_change(&two_zones, "one joins a zone", [zoned(301, 2, Active)], None);
    print_change(&two_zones, "one joins with no rack", [node(301, "", Active)], None);
    for count in [30, 150] {
        let zone = (301..301 + count).map(|id| node(id, "new", Active));
        print_change(&two_zones, &format!("a third zone of {count} joins"), zone, None);
    }
    for (nodes, shards, zones) in [(60, 8000, 2), (100, 13_000, 2), (300, 40_000, 1)] {
        let map = cluster(nodes, shards, zones);
        print_change(&map, "one joins with no rack", [node(nodes + 1, "", Active)], None);
    }
    let three_zones = cluster(300, 40_000, 3);
    print_change(&three_zones, "one joins with no rack", [node(301, "", Active)], None);
    for (count, room) in [(70, None), (75, None), (75, Some(600)), (75, Some(480)), (100, None)] {
        let dead = (1..=count).map(|n| zoned(3 * n, 3, Dead));
        print_change(&three_zones, &format!("{count} of a zone die, room {room:?}"), dead, room);
    }
    for (from, to, shards) in
        [(3, 300, 40_000), (300, 330, 40_000), (500, 1000, 40_000), (500, 1000, 100_000)]
    {
        let newcomers = (from + 1..=to).map(|id| zoned(id, 10, Active));
        print_change(&cluster(from, shards, 10), &format!("grow to {to}"), newcomers, None);
    }
}

/// Each node's disk has `room` for so many replicas.
fn print_change(
    map: &ClusterMap,
    name: &str,
    changed: impl IntoIterator<Item = NodeInfo>,
    room: Option<u32>,
) {
    let capacities: Capacities = map.nodes().iter().filter_map(|it| Some((it.id, room?))).collect();
    let started = Instant::now();
    let delta = Planner::new(capacities).plan(map, changed.into_iter().collect());
    let took = started.elapsed();
    let copies = (delta.targets.iter())
        .flat_map(|(shard, target)| target.iter().filter(|it| !map.replicas(*shard).contains(it)));
    let (copies, mut map) = (copies.count(), map.clone());
    map.apply(&delta).expect("the delta was planned for this map");
    let seats = map.survey().into_iter().zip(map.nodes());
    let nodes: Vec<_> = seats.filter(|(_, seat)| seat.state == Active).map(|(it, _)| it).collect();
    let range = |of: fn(&NodeSurvey) -> u32| {
        nodes.iter().map(of).min().unwrap_or(0)..=nodes.iter().map(of).max().unwrap_or(0)
    };
    println!(
        "  {name}: {took:.2?}, {copies} copies; replicas {:?}, leaders {:?}, neighbours {:?}; \
         {} crowded, {} unplaced",
        range(|node| node.replicas),
        range(|node| node.preferred_leaders),
        range(|node| node.neighbours.len() as u32),
        map.crowded(),
        map.unplaced(),
    );
}
