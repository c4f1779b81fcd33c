//! A placement being worked on, and the one rule by which a replica is given a node.
//!
//! Nodes are indexes into the map's seats, and shards are indexes with the directory last. Two nodes
//! are neighbours when they share a shard. Copysets are not stored: once nodes have all the
//! neighbours they may, a shard can only sit on three that already know each other.

use std::collections::BTreeMap;

use crate::{NodeInfo, REPLICAS};

pub(crate) struct Layout {
    /// The nodes that should hold replicas.
    holders: Vec<usize>,
    rack: Vec<usize>,
    /// The most replicas of a shard that one rack should hold.
    per_rack: usize,
    /// Each node's fair number of replicas.
    share: Vec<f64>,
    /// Each node's replicas, not counting the directory.
    load: Vec<u32>,
    /// The shards that each pair of nodes has in common, as a square matrix.
    shared: Vec<u32>,
    neighbours: Vec<Vec<usize>>,
    placement: Vec<Vec<usize>>,
}

impl Layout {
    /// An empty layout for `shards` and the directory.
    pub fn new(nodes: &[NodeInfo], shards: usize) -> Layout {
        let holders: Vec<_> =
            (0..nodes.len()).filter(|&node| nodes[node].state.holds_replicas()).collect();
        let mut first_in_rack = BTreeMap::new();
        let rack: Vec<_> = (nodes.iter().enumerate())
            .map(|(node, info)| match info.rack.as_str() {
                "" => node,
                name => *first_in_rack.entry(name).or_insert(node),
            })
            .collect();
        let mut racks = BTreeMap::<usize, Vec<usize>>::new();
        holders.iter().for_each(|&node| racks.entry(rack[node]).or_default().push(node));
        let mut layout = Layout {
            per_rack: REPLICAS.div_ceil(racks.len().max(1)),
            share: vec![0.0; nodes.len()],
            load: vec![0; nodes.len()],
            shared: vec![0; nodes.len() * nodes.len()],
            neighbours: vec![Vec::new(); nodes.len()],
            placement: vec![Vec::new(); shards + 1],
            holders,
            rack,
        };
        layout.divide(racks.into_values().collect(), shards);
        layout
    }

    /// Shares are equal, except that a very large rack cannot use all its nodes to the full.
    fn divide(&mut self, mut racks: Vec<Vec<usize>>, shards: usize) {
        racks.sort_by_key(|rack| std::cmp::Reverse(rack.len()));
        let mut replicas_left = (shards * self.replicas_per_shard()) as f64;
        let mut nodes_left = self.holders.len() as f64;
        for rack in racks {
            let size = rack.len() as f64;
            let share = (replicas_left / nodes_left).min((shards * self.per_rack) as f64 / size);
            rack.iter().for_each(|&node| self.share[node] = share);
            replicas_left -= share * size;
            nodes_left -= size;
        }
    }

    pub fn replicas_per_shard(&self) -> usize {
        REPLICAS.min(self.holders.len())
    }

    pub fn holders(&self) -> &[usize] {
        &self.holders
    }

    pub fn share(&self, node: usize) -> f64 {
        self.share[node]
    }

    pub fn load(&self, node: usize) -> u32 {
        self.load[node]
    }

    /// Not counting the directory, whose index this is.
    pub fn shard_count(&self) -> usize {
        self.placement.len() - 1
    }

    pub fn nodes_of(&self, shard: usize) -> &[usize] {
        &self.placement[shard]
    }

    pub fn into_placement(self) -> Vec<Vec<usize>> {
        self.placement
    }

    /// Places a shard that has no nodes.
    pub fn put(&mut self, shard: usize, nodes: Vec<usize>) {
        for &node in &nodes {
            self.load[node] += u32::from(shard + 1 < self.placement.len());
            for &other in nodes.iter().filter(|&&other| other != node) {
                let shared = &mut self.shared[node * self.load.len() + other];
                *shared += 1;
                if *shared == 1 {
                    self.neighbours[node].push(other);
                }
            }
        }
        self.placement[shard] = nodes;
    }

    /// Takes a shard off its nodes, and returns them.
    pub fn take(&mut self, shard: usize) -> Vec<usize> {
        let nodes = std::mem::take(&mut self.placement[shard]);
        for &node in &nodes {
            self.load[node] -= u32::from(shard + 1 < self.placement.len());
            for &other in nodes.iter().filter(|&&other| other != node) {
                let shared = &mut self.shared[node * self.load.len() + other];
                *shared -= 1;
                if *shared == 0 {
                    self.neighbours[node].retain(|&neighbour| neighbour != other);
                }
            }
        }
        nodes
    }

    /// Adds nodes to `chosen` until it is a whole copyset. Racks come before the neighbour limit.
    pub fn complete(&self, mut chosen: Vec<usize>, mut limit: usize) -> Vec<usize> {
        while !self.extend(&mut chosen, limit, &|_| true) {
            limit += 1 + limit / 16;
        }
        chosen
    }

    /// Like `complete`, with only nodes that `admit` allows and no node past `limit` neighbours.
    /// Returns false, with `chosen` as it was, if that cannot be done.
    pub fn extend(
        &self,
        chosen: &mut Vec<usize>,
        limit: usize,
        admit: &impl Fn(usize) -> bool,
    ) -> bool {
        if chosen.len() >= self.replicas_per_shard() {
            return true;
        }
        let saturated = chosen.iter().find(|&&node| self.neighbours[node].len() >= limit);
        let pool = saturated.map_or(&self.holders, |&node| &self.neighbours[node]);
        let mut candidates: Vec<_> = (pool.iter().copied())
            .filter(|&node| admit(node) && self.may_join(chosen, node, limit))
            .map(|node| (self.cost(chosen, node), node))
            .collect();
        while let Some(best) = (0..candidates.len()).min_by_key(|&index| candidates[index]) {
            chosen.push(candidates.swap_remove(best).1);
            if self.extend(chosen, limit, admit) {
                return true;
            }
            chosen.pop();
        }
        false
    }

    /// Whether `node` holds replicas, and could be added to `chosen` with racks kept apart.
    pub fn suits(&self, chosen: &[usize], node: usize) -> bool {
        let rack_mates = chosen.iter().filter(|&&other| self.rack[other] == self.rack[node]);
        self.share[node] > 0.0 && rack_mates.count() < self.per_rack && !chosen.contains(&node)
    }

    /// Whether `node` suits `chosen`, and would take nobody past `limit` neighbours.
    pub fn may_join(&self, chosen: &[usize], node: usize, limit: usize) -> bool {
        let fits = |member: usize| {
            let others = chosen.iter().chain([&node]).filter(|&&other| other != member);
            let strangers = others.filter(|&&other| self.shared(member, other) == 0).count();
            strangers == 0 || self.neighbours[member].len() + strangers <= limit
        };
        self.suits(chosen, node) && fits(node) && chosen.iter().all(|&member| fits(member))
    }

    /// Lightly loaded nodes come first, and so do those that have least in common with `chosen`:
    /// that spreads a node's shards, and with them its failover and rebuild, over its neighbours.
    fn cost(&self, chosen: &[usize], node: usize) -> u64 {
        let common: u32 = chosen.iter().map(|&other| self.shared(other, node)).sum();
        let replicas = f64::from(2 * self.load[node] + 1 + common) / 2.0;
        // The bits of positive floats sort as the floats do.
        ((replicas + scatter(node, self.load[node])) / self.share[node]).to_bits()
    }

    fn shared(&self, a: usize, b: usize) -> u32 {
        self.shared[a * self.load.len() + b]
    }
}

/// A tie-break of less than a quarter of a replica, so that copysets do not follow the order of ids.
fn scatter(node: usize, load: u32) -> f64 {
    const MIX: u64 = 0x9e37_79b9_7f4a_7c15;
    let bits = ((node as u64) << 32 | u64::from(load)).wrapping_mul(MIX);
    ((bits ^ bits >> 32).wrapping_mul(MIX) >> 48) as f64 / f64::from(1 << 18)
}
