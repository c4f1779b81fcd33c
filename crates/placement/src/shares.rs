//! How many replicas each node should hold, and how many it may.
//!
//! Three things decide, in this order. No node gets more than its limit. A shard's replicas are
//! spread over as many racks as those limits allow. And shares are as nearly in proportion to the nodes'
//! weights as that leaves them.

use std::collections::BTreeMap;

use flotilla_types::NodeId;

use crate::{NodeInfo, Preferences, REPLICAS, Role};

/// The replicas that each node's disk can hold. A node that is left out can hold any number.
pub type Capacities = BTreeMap<NodeId, u32>;

/// Whatever its disk can hold, a node gets at most this many times the replicas that its weight calls for,
/// since its cores and memory were chosen for those...
const MAX_SKEW: f64 = 2.0;
/// ...unless that is under this many, which any node is built to carry.
const MODEST_REPLICAS: f64 = 500.0;
/// The share of a node that has no room. Loads are divided by it.
const TINY_SHARE: f64 = 1e-6;

/// Indexed by seat. A node that should hold no replicas has a share and a limit of 0.
pub(crate) struct Shares {
    /// The nodes that should hold replicas.
    pub holders: Vec<usize>,
    /// Racks are named by their first seat.
    pub rack: Vec<usize>,
    /// The most replicas of a shard that one rack should hold, if nodes had no limits.
    pub ideal_per_rack: usize,
    /// The most that it must hold of some shards, given the limits.
    pub needed_per_rack: usize,
    pub share: Vec<f64>,
    pub limit: Vec<u32>,
    /// As a multiple of the holders' mean.
    weight: Vec<f64>,
}

impl Shares {
    pub fn new(
        nodes: &[NodeInfo],
        roles: &[Role],
        shards: usize,
        capacities: &Capacities,
    ) -> Shares {
        Shares::with_limits(nodes, roles, shards, |node, mean| {
            let fair = (mean * MAX_SKEW).max(MODEST_REPLICAS).ceil() as u32;
            capacities.get(&node).map_or(fair, |&capacity| capacity.min(fair))
        })
    }

    /// `limit` is given a node, and the number of replicas that its weight calls for.
    pub fn with_limits(
        nodes: &[NodeInfo],
        roles: &[Role],
        shards: usize,
        limit: impl Fn(NodeId, f64) -> u32,
    ) -> Shares {
        let rack = rack_numbers(nodes);
        let holders: Vec<_> = (0..nodes.len()).filter(|&node| roles[node].has_voters).collect();
        let total: u64 =
            holders.iter().map(|&node| u64::from(roles[node].weight.hundredths())).sum();
        let relative =
            |it: &Role| f64::from(it.weight.hundredths()) * holders.len() as f64 / total as f64;
        let mut racks = BTreeMap::<usize, Vec<usize>>::new();
        holders.iter().for_each(|&node| racks.entry(rack[node]).or_default().push(node));
        let ideal_per_rack = REPLICAS.div_ceil(racks.len().max(1));
        let mut shares = Shares {
            needed_per_rack: ideal_per_rack,
            share: vec![0.0; nodes.len()],
            limit: vec![0; nodes.len()],
            weight: roles.iter().map(relative).collect(),
            ideal_per_rack,
            holders,
            rack,
        };
        let mean = shares.replicas(shards) / shares.holders.len() as f64;
        for &node in &shares.holders {
            // A node holds a shard only once.
            shares.limit[node] =
                limit(nodes[node].id, mean * shares.weight[node]).min(shards as u32);
        }
        shares.divide(&Vec::from_iter(racks.into_values()), shards);
        shares
    }

    fn replicas(&self, shards: usize) -> f64 {
        (shards * REPLICAS.min(self.holders.len())) as f64
    }

    /// What `nodes` hold if each has `level` replicas times its weight, or its limit if that is lower.
    fn filled_to(&self, nodes: &[usize], level: f64) -> f64 {
        nodes.iter().map(|&node| (level * self.weight[node]).min(self.limit[node].into())).sum()
    }

    /// Divides the replicas among the racks, and then each rack's among its nodes.
    fn divide(&mut self, racks: &[Vec<usize>], shards: usize) {
        let (replicas, full) = (self.replicas(shards), shards as f64);
        // At this level every node is at its limit.
        let top = full / self.holders.iter().map(|&node| self.weight[node]).fold(1.0, f64::min);
        let most = |rack: &[usize], per_rack| self.filled_to(rack, top).min(full * per_rack as f64);
        let suffices =
            |&it: &usize| racks.iter().map(|rack| most(rack, it)).sum::<f64>() >= replicas;
        let per_rack = (self.ideal_per_rack..REPLICAS).find(suffices).unwrap_or(REPLICAS);
        // A rack takes an extra replica of a shard only once every rack has all that it can without.
        let per_rack_first = if per_rack > self.ideal_per_rack { per_rack - 1 } else { 0 };
        let taken = |rack: &[usize], level| {
            self.filled_to(rack, level).clamp(most(rack, per_rack_first), most(rack, per_rack))
        };
        let level = solve(replicas, top, |it| racks.iter().map(|rack| taken(rack, it)).sum());
        let levels: Vec<_> = (racks.iter())
            .map(|rack| solve(taken(rack, level), top, |it| self.filled_to(rack, it)))
            .collect();
        for (rack, level) in racks.iter().zip(levels) {
            for &node in rack {
                // Rounding takes out the error of `solve`, so that whole shares are whole.
                let share = (level * self.weight[node] * 1e6).round() / 1e6;
                self.share[node] = share.min(self.limit[node].into()).max(TINY_SHARE);
            }
        }
        self.needed_per_rack = per_rack;
    }
}

/// The least argument up to `most` for which the rising function `f` reaches `target`.
fn solve(target: f64, most: f64, f: impl Fn(f64) -> f64) -> f64 {
    let (mut low, mut high) = (0.0, most);
    for _ in 0..60 {
        let middle = (low + high) / 2.0;
        *(if f(middle) >= target { &mut high } else { &mut low }) = middle;
    }
    high
}

/// For each seat, the first seat of its rack.
pub(crate) fn rack_numbers(nodes: &[NodeInfo]) -> Vec<usize> {
    let mut first_in_rack = BTreeMap::new();
    (nodes.iter().enumerate())
        .map(|(node, info)| match info.rack.as_str() {
            "" => node,
            name => *first_in_rack.entry(name).or_insert(node),
        })
        .collect()
}

/// How many times the replicas that its weight calls for each of `nodes` would need, to keep all racks apart.
pub fn skews(nodes: &[NodeInfo], preferences: &Preferences) -> Vec<f64> {
    let shares = Shares::with_limits(nodes, &preferences.roles(nodes), 1, |_, _| u32::MAX);
    let mean = shares.replicas(1) / shares.holders.len() as f64;
    shares.share.iter().zip(&shares.weight).map(|(share, weight)| share / (mean * weight)).collect()
}

/// Whether the disks of those `nodes` that hold voters have room for every voter of `shards`.
pub fn have_room(
    nodes: &[NodeInfo],
    preferences: &Preferences,
    shards: u32,
    capacities: &Capacities,
) -> bool {
    let shares = Shares::new(nodes, &preferences.roles(nodes), shards as usize, capacities);
    shares.filled_to(&shares.holders, f64::INFINITY) >= shares.replicas(shards as usize)
}
