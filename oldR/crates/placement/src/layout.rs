//! A placement being worked on, and the one rule by which a replica is given a node.
//!
//! Nodes are indexes into the map's seats, and shards are indexes with the directory last. Two nodes
//! are neighbours when they share a shard. Copysets are not stored: once nodes have all the
//! neighbours they may, a shard can only sit on three that already know each other.

use crate::REPLICAS;
use crate::budget::Budget;
use crate::shares::Shares;

pub(crate) struct Layout {
    pub shares: Shares,
    /// Each node's replicas, not counting the directory.
    load: Vec<u32>,
    /// The shards that each pair of nodes has in common, as a square matrix.
    shared: Vec<u32>,
    neighbours: Vec<Vec<usize>>,
    placement: Vec<Vec<usize>>,
}

/// What a copyset must satisfy.
#[derive(Clone, Copy)]
pub(crate) struct Rule {
    /// It takes no node past this many neighbours.
    pub neighbours: usize,
    /// It has at most this many nodes of one rack.
    pub per_rack: usize,
}

impl Layout {
    /// An empty layout for `shards` and the directory.
    pub fn new(shares: Shares, shards: usize) -> Layout {
        let seats = shares.share.len();
        Layout {
            shares,
            load: vec![0; seats],
            shared: vec![0; seats * seats],
            neighbours: vec![Vec::new(); seats],
            placement: vec![Vec::new(); shards + 1],
        }
    }

    pub fn replicas_per_shard(&self) -> usize {
        REPLICAS.min(self.holders().len())
    }

    pub fn holders(&self) -> &[usize] {
        &self.shares.holders
    }

    pub fn share(&self, node: usize) -> f64 {
        self.shares.share[node]
    }

    /// Whether `node` is under its limit. The directory is small enough to go anywhere.
    pub fn can_take(&self, node: usize, shard: usize) -> bool {
        self.load[node] < self.shares.limit[node] || shard == self.shard_count()
    }

    pub fn load(&self, node: usize) -> u32 {
        self.load[node]
    }

    /// A key that sorts nodes by their load for their share.
    pub fn fullness(&self, node: usize) -> u64 {
        // The bits of positive floats sort as the floats do.
        (f64::from(self.load[node]) / self.share(node)).to_bits()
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

    /// Adds nodes to `chosen` until it is a whole copyset, which [`can_complete`] must allow. Racks
    /// come before the neighbour limit, which rises until a copyset is found or the budget is spent.
    ///
    /// [`can_complete`]: Layout::can_complete
    pub fn complete(&self, shard: usize, chosen: &mut Vec<usize>, mut rule: Rule, budget: &Budget) {
        let wanted = rule;
        while !self.extend(chosen, rule, &|node| self.can_take(node, shard), budget) {
            if budget.is_spent() {
                return self.extend_greedily(shard, chosen, wanted);
            }
            rule.neighbours += 1 + rule.neighbours / 16;
        }
    }

    /// Whether enough nodes have room to complete `chosen`, however many neighbours that makes.
    pub fn can_complete(&self, shard: usize, chosen: &[usize], per_rack: usize) -> bool {
        let mut chosen = chosen.to_vec();
        self.holders().iter().any(|&node| {
            if self.can_take(node, shard) && self.suits(&chosen, node, per_rack) {
                chosen.push(node);
            }
            chosen.len() >= self.replicas_per_shard()
        })
    }

    /// Adds as many nodes as have room, in one pass over the nodes for each. Those that keep to the
    /// neighbour limit come first.
    pub fn extend_greedily(&self, shard: usize, chosen: &mut Vec<usize>, rule: Rule) {
        while chosen.len() < self.replicas_per_shard() {
            let best = (self.holders().iter().copied())
                .filter(|&it| self.can_take(it, shard) && self.suits(chosen, it, rule.per_rack))
                .min_by_key(|&it| (!self.may_join(chosen, it, rule), self.cost(chosen, it)));
            let Some(best) = best else { return };
            chosen.push(best);
        }
    }

    /// Searches, with backtracking, for nodes that `admit` allows and that complete `chosen` within
    /// `rule`. Returns false, with `chosen` as it was, if there are none or the budget is spent.
    pub fn extend(
        &self,
        chosen: &mut Vec<usize>,
        rule: Rule,
        admit: &impl Fn(usize) -> bool,
        budget: &Budget,
    ) -> bool {
        if chosen.len() >= self.replicas_per_shard() {
            return true;
        }
        if budget.is_spent() {
            return false;
        }
        let saturated = chosen.iter().find(|&&it| self.neighbours[it].len() >= rule.neighbours);
        let pool = saturated.map_or(self.holders(), |&node| &self.neighbours[node]);
        let mut candidates: Vec<_> = (pool.iter().copied())
            .filter(|&node| admit(node) && self.may_join(chosen, node, rule))
            .map(|node| (self.cost(chosen, node), node))
            .collect();
        budget.spend(pool.len());
        while let Some(best) = (0..candidates.len()).min_by_key(|&index| candidates[index]) {
            budget.spend(candidates.len());
            chosen.push(candidates.swap_remove(best).1);
            if self.extend(chosen, rule, admit, budget) {
                return true;
            }
            chosen.pop();
        }
        false
    }

    /// Whether `node` holds replicas, and could be added to `chosen` with racks kept apart.
    pub fn suits(&self, chosen: &[usize], node: usize, per_rack: usize) -> bool {
        self.share(node) > 0.0
            && self.rack_mates(chosen, node) < per_rack
            && !chosen.contains(&node)
    }

    /// The strictest limit on replicas in one rack that `nodes` keep to, or else the ideal one.
    pub fn per_rack_of(&self, nodes: &[usize]) -> usize {
        let in_rack = nodes.iter().map(|&node| self.rack_mates(nodes, node));
        in_rack.fold(self.shares.ideal_per_rack, usize::max)
    }

    fn rack_mates(&self, nodes: &[usize], node: usize) -> usize {
        let rack = &self.shares.rack;
        nodes.iter().filter(|&&other| rack[other] == rack[node]).count()
    }

    /// Whether `node` suits `chosen`, and would take nobody past the neighbour limit.
    pub fn may_join(&self, chosen: &[usize], node: usize, rule: Rule) -> bool {
        let is_stranger = |a: usize, b: usize| a != b && self.shared(a, b) == 0;
        let fits = |member: usize, strangers: usize| {
            strangers == 0 || self.neighbours[member].len() + strangers <= rule.neighbours
        };
        // Only the rows of `chosen` are read from the matrix, as they stay in the cache.
        let strangers_in_chosen = |to| chosen.iter().filter(|&&it| is_stranger(it, to)).count();
        fits(node, strangers_in_chosen(node))
            && self.suits(chosen, node, rule.per_rack)
            && chosen.iter().all(|&member| {
                fits(member, strangers_in_chosen(member) + usize::from(is_stranger(member, node)))
            })
    }

    /// Lightly loaded nodes come first, and so do those that have least in common with `chosen`:
    /// that spreads a node's shards, and with them its failover and rebuild, over its neighbours.
    fn cost(&self, chosen: &[usize], node: usize) -> u64 {
        let common: u32 = chosen.iter().map(|&other| self.shared(other, node)).sum();
        let replicas = f64::from(2 * self.load[node] + 1 + common) / 2.0;
        ((replicas + scatter(node, self.load[node])) / self.share(node)).to_bits()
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
