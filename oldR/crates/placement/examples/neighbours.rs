//! Prints what the neighbour limit buys and costs, for 40,000 shards on 300 nodes in 10 racks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use flotilla_placement::{ClusterMap, NodeInfo, NodeState, found, plan};
use flotilla_types::{ClusterId, Life, NodeId};

const NODES: u32 = 300;

fn node(id: u32, state: NodeState) -> NodeInfo {
    let rack = (id % 10).to_string();
    NodeInfo { id: NodeId(id), addr: id.to_string(), rack, life: Life(1), state }
}

fn main() {
    for limit in [8, 16, 32, NODES as usize] {
        let nodes = (1..=NODES).map(|id| node(id, NodeState::Active)).collect();
        let started = Instant::now();
        let map = found(ClusterId(1), nodes, 40_000, limit).expect("the cluster is valid");
        println!("at most {limit} neighbours (founded in {:.0?})", started.elapsed());
        print_risk(&map);
        print_change(&map, "one node dies", node(1, NodeState::Dead));
        print_change(&map, "one node joins", node(NODES + 1, NodeState::Active));
    }
}

fn print_risk(map: &ClusterMap) {
    let mut copysets = BTreeSet::new();
    let mut inherited = BTreeMap::<_, u32>::new();
    for target in map.shards().map(|shard| map.replicas(shard)) {
        copysets.insert(target.iter().collect::<BTreeSet<_>>());
        *inherited.entry(&target[..2]).or_default() += 1;
    }
    let (n, shards) = (f64::from(NODES), f64::from(map.shard_count()));
    let links = map.survey().iter().map(|node| node.neighbours.len()).sum::<usize>() as f64;
    let copysets = copysets.len() as f64;
    println!("  {:.1} neighbours a node, {copysets} copysets", links / n);
    println!(
        "  two nodes down: {:.1}% chance that shards stall, and then {:.1} do",
        100.0 * links / (n * (n - 1.0)),
        6.0 * shards / links,
    );
    println!(
        "  three nodes lost: {:.3}% chance that shards are lost, and then {:.1} are",
        600.0 * copysets / (n * (n - 1.0) * (n - 2.0)),
        shards / copysets,
    );
    println!(
        "  failover: {:.1} successors a node, the busiest inheriting {} leaders",
        inherited.len() as f64 / n,
        inherited.values().max().expect("there are shards"),
    );
}

fn print_change(map: &ClusterMap, title: &str, changed: NodeInfo) {
    let started = Instant::now();
    let delta = plan(map, vec![changed]);
    let took = started.elapsed();
    let (mut senders, mut receivers) = (BTreeSet::<NodeId>::new(), BTreeMap::<_, u32>::new());
    for (shard, target) in &delta.targets {
        for added in target.iter().filter(|node| !map.replicas(*shard).contains(node)) {
            *receivers.entry(added).or_default() += 1;
            senders.extend(target.iter().filter(|node| map.replicas(*shard).contains(node)));
        }
    }
    println!(
        "  {title}: {} replicas copied from {} nodes to {}, at most {} to one (planned in {took:.0?})",
        receivers.values().sum::<u32>(),
        senders.len(),
        receivers.len(),
        receivers.values().max().expect("something moves"),
    );
}
