//! Moves heavy shards off the nodes that store too much.
//!
//! A shard goes either to a copyset that exists, or has one replica moved if that takes no node past the limit on
//! neighbours. If the numbers of replicas would stray too far, the lightest shard that can goes the other way.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use smallvec::SmallVec;

use super::{BYTES, FILL, Measures, Scales};
use crate::balance::band;
use crate::budget::Budget;
use crate::layout::{Layout, Rule};
use crate::plan::{Placement, TOLERANCE, current_placement};
use crate::shares::{Capacities, Shares};
use crate::{ClusterMap, REPLICAS};

/// A step is one destination for one shard. These take a few seconds.
const STEPS: usize = 50_000_000;
/// Of the worst node's shards, this many of the heaviest are tried, and as many that weigh about its excess.
const SHARDS_TRIED: usize = 4;
const MOST_SHARDS_TRIED: usize = 256;
/// Of a node's lightest shards, this many are tried for the way back.
const RETURNS_TRIED: usize = 8;
/// A step must take at least this part of what it copies off the worst node.
const LEAST_YIELD: f64 = 1.0 / 8.0;
/// However badly off the worst node is, no other is filled beyond this part of its disk.
const FULLEST: f64 = 0.9;

type Nodes = SmallVec<[usize; REPLICAS]>;
/// Shards with their sizes, the lightest first.
type BySize = BTreeSet<(u64, usize)>;

/// If nothing needs to move for its size, it takes what it can of any placement `by_number`.
pub(crate) fn even_out_bytes(
    map: &ClusterMap,
    capacities: &Capacities,
    measures: &Measures,
    most_shards: usize,
    by_number: impl FnOnce() -> Option<Placement>,
) -> Placement {
    let mut stores = Stores::new(map, capacities, measures);
    while stores.round(most_shards) {}
    if stores.moved.is_empty()
        && let Some(wanted) = by_number()
    {
        stores.approach(&wanted, most_shards);
    }
    stores.relieve_directory();
    stores.layout.into_placement()
}

struct Stores<'a> {
    map: &'a ClusterMap,
    measures: &'a Measures,
    layout: Layout,
    scales: Scales,
    /// The numbers of replicas that each node may have.
    counts: Vec<RangeInclusive<u32>>,
    /// The most replicas of a shard that one rack must hold, since the others' disks lack room.
    needed_per_rack: usize,
    mean_bytes: f64,
    /// By node, before any of these moves. Such a disk may take no entries, so a shard that is sent there would stick.
    is_past_reserve: Vec<bool>,
    /// Only the shards that may move: those whose nodes are all meant to hold voters.
    on_node: Vec<BySize>,
    on_copyset: BTreeMap<Nodes, BySize>,
    moved: BTreeSet<usize>,
    budget: Budget,
}

/// A shard gives up the nodes `from` for the nodes `to`. Any shard that goes `back` does the opposite.
struct Step {
    shard: usize,
    back: Option<usize>,
    from: Nodes,
    to: Nodes,
}

impl<'a> Stores<'a> {
    fn new(map: &'a ClusterMap, capacities: &Capacities, measures: &'a Measures) -> Stores<'a> {
        let (shards, seats) = (map.shard_count() as usize, 0..map.nodes.len());
        let layout = Layout::new(Shares::new(&map.nodes, &map.roles, shards, capacities), shards);
        let burdens = measures.burdens(map);
        let weigh = |node: usize| match map.roles[node].has_voters {
            true => (burdens[node].bytes as f64, measures.allowance(node, &burdens[node])),
            false => (0.0, 1.0),
        };
        let mut stores = Stores {
            scales: Scales::new(BYTES, seats.clone().map(weigh)),
            counts: seats.clone().map(|node| band(&layout, node, TOLERANCE)).collect(),
            needed_per_rack: measures.shares_of_bytes(map, &burdens).0.needed_per_rack,
            mean_bytes: measures.shard_bytes.iter().sum::<u64>() as f64 / shards as f64,
            is_past_reserve: seats
                .clone()
                .map(|node| weigh(node).0 > measures.room(node) / FILL)
                .collect(),
            on_node: vec![BySize::new(); seats.len()],
            on_copyset: BTreeMap::new(),
            moved: BTreeSet::new(),
            budget: Budget::new(STEPS),
            layout,
            map,
            measures,
        };
        for (shard, nodes) in current_placement(map).into_iter().enumerate() {
            stores.put(shard, nodes);
        }
        stores
    }

    fn put(&mut self, shard: usize, nodes: Vec<usize>) {
        if let Some(&bytes) = self.measures.shard_bytes.get(shard)
            && nodes.iter().all(|&node| self.map.roles[node].has_voters)
        {
            nodes.iter().for_each(|&node| _ = self.on_node[node].insert((bytes, shard)));
            self.on_copyset.entry(sorted(&nodes)).or_default().insert((bytes, shard));
        }
        self.layout.put(shard, nodes);
    }

    fn shift(&mut self, shard: usize, from: &[usize], to: &[usize]) {
        let (old, bytes) = (self.layout.take(shard), self.measures.shard_bytes[shard]);
        old.iter().for_each(|&node| _ = self.on_node[node].remove(&(bytes, shard)));
        let left = self.on_copyset.get_mut(&sorted(&old)).expect("it may move");
        left.remove(&(bytes, shard));
        if left.is_empty() {
            self.on_copyset.remove(&sorted(&old));
        }
        self.put(shard, without(&old, from).into_iter().chain(to.iter().copied()).collect());
        from.iter().for_each(|&node| self.scales.amounts[node] -= bytes as f64);
        to.iter().for_each(|&node| self.scales.amounts[node] += bytes as f64);
        self.moved.insert(shard);
    }

    /// Returns whether anything has moved.
    fn round(&mut self, most_shards: usize) -> bool {
        let mut has_moved = false;
        self.scales.begin_round();
        while self.moved.len() + 2 <= most_shards
            && !self.budget.is_spent()
            && let Some(worst) = self.scales.worst()
        {
            let Some(Step { shard, back, from, to }) = self.best_step(worst) else {
                self.scales.give_up_on(worst);
                continue;
            };
            self.shift(shard, &from, &to);
            back.into_iter().for_each(|back| self.shift(back, &to, &from));
            has_moved = true;
        }
        has_moved
    }

    /// It weighs nothing, but a disk that is full takes no entries, and so would leave it a voter short.
    fn relieve_directory(&mut self) {
        let (directory, roles) = (self.layout.shard_count(), &self.map.roles);
        let mut nodes = self.layout.take(directory);
        let rule =
            Rule { neighbours: self.map.max_neighbours, per_rack: self.layout.per_rack_of(&nodes) };
        let has_room = |node: usize, fullest: f64| {
            self.scales.amounts[node] < fullest * self.measures.room(node)
        };
        for place in 0..nodes.len() {
            if has_room(nodes[place], BYTES.act_above) {
                continue;
            }
            let (layout, stays) = (&self.layout, without(&nodes, &nodes[place..=place]));
            let takers = layout
                .holders()
                .iter()
                .copied()
                .filter(|&it| roles[it].may_lead && has_room(it, 1.0));
            let takers = takers.filter(|&it| layout.suits(&stays, it, rule.per_rack));
            nodes[place] =
                takers.min_by_key(|&it| !layout.may_join(&stays, it, rule)).unwrap_or(nodes[place]);
        }
        self.layout.put(directory, nodes);
    }

    /// Makes the moves toward `wanted` that leave no node storing too much. A planner that goes by numbers alone would
    /// give a node the very shard that it has just been relieved of.
    fn approach(&mut self, wanted: &Placement, most_shards: usize) {
        for (shard, &bytes) in self.measures.shard_bytes.iter().enumerate() {
            let (old, roles) = (self.layout.nodes_of(shard), &self.map.roles);
            let (from, to) = (without(old, &wanted[shard]), without(&wanted[shard], old));
            let fits = |&node: &usize| {
                roles[node].may_lead && self.scales.ratio(node, bytes as f64) <= BYTES.goal
            };
            let may_move =
                self.moved.len() < most_shards && old.iter().all(|&node| roles[node].has_voters);
            if may_move && !to.is_empty() && to.iter().all(fits) {
                self.shift(shard, &from, &to);
            }
        }
    }

    /// Of the likeliest shards, or else of the next heaviest that have any.
    fn best_step(&self, worst: usize) -> Option<Step> {
        let excess = (self.scales.amounts[worst] - self.scales.allowances[worst]) as u64;
        let mut heaviest = self.on_node[worst].iter().rev().take(MOST_SHARDS_TRIED).peekable();
        let mut fitting = self.on_node[worst].range(..(excess, 0)).rev().take(SHARDS_TRIED);
        while heaviest.peek().is_some() {
            let shards = heaviest.by_ref().take(SHARDS_TRIED).chain(fitting.by_ref());
            let shards = BTreeSet::from_iter(shards.map(|&(_, shard)| shard));
            self.budget.spend(shards.len() * (self.on_copyset.len() + self.layout.holders().len()));
            let steps = shards.into_iter().flat_map(|shard| self.steps(shard, worst));
            let scored = steps.filter_map(|step| Some((self.score(&step, worst)?, step)));
            if let Some((_, step)) = scored.max_by(|a, b| a.0.total_cmp(&b.0)) {
                return Some(step);
            }
        }
        None
    }

    /// The ways to take `shard` off `worst` that keep to the rules for racks, neighbours and numbers of replicas.
    fn steps(&self, shard: usize, worst: usize) -> impl Iterator<Item = Step> {
        let (layout, old) = (&self.layout, self.layout.nodes_of(shard));
        let per_rack = self.per_rack(shard, worst);
        let whole = self.on_copyset.iter().filter(move |(nodes, _)| {
            nodes.len() == old.len()
                && !nodes.contains(&worst)
                && layout.per_rack_of(nodes) <= per_rack
        });
        let whole = whole.filter_map(move |(nodes, shards)| {
            // What goes back must not have its racks crowded for this shard's sake.
            let is_no_worse = layout.per_rack_of(old) <= layout.per_rack_of(nodes);
            let back = || shards.first().filter(|_| is_no_worse).map(|&(_, back)| back);
            self.step(shard, without(old, nodes), without(nodes, old), back)
        });
        let stays = without(old, &[worst]);
        let rule = Rule { neighbours: self.map.max_neighbours, per_rack };
        let takers = layout
            .holders()
            .iter()
            .filter(move |&&it| it != worst && layout.may_join(&stays, it, rule));
        let single = takers.filter_map(move |&taker| {
            let can_go_back = |&back: &usize| {
                let nodes = layout.nodes_of(back);
                let rule = Rule { per_rack: layout.per_rack_of(nodes), ..rule };
                layout.may_join(&without(nodes, &[taker]), worst, rule)
            };
            let back =
                || self.on_node[taker].iter().take(RETURNS_TRIED).map(|it| it.1).find(can_go_back);
            self.step(shard, Nodes::from_slice(&[worst]), Nodes::from_slice(&[taker]), back)
        });
        whole.chain(single)
    }

    /// `back` is asked for only if the numbers of replicas call for it. A disk that is filling sheds any number.
    fn step(
        &self,
        shard: usize,
        from: Nodes,
        to: Nodes,
        back: impl Fn() -> Option<usize>,
    ) -> Option<Step> {
        let can_spare = |&node: &usize| {
            self.layout.load(node) > *self.counts[node].start() || self.is_beyond_room(node)
        };
        let can_hold = |&node: &usize| self.layout.load(node) < *self.counts[node].end();
        let back = if from.iter().all(can_spare) && to.iter().all(can_hold) {
            None
        } else {
            Some(back()?)
        };
        // A drained node may be stopped at any moment.
        let mut takers = to.iter().chain(back.iter().flat_map(|_| &from));
        takers
            .all(|&node| self.map.roles[node].may_lead && !self.is_past_reserve[node])
            .then_some(Step { shard, back, from, to })
    }

    /// Racks give way to a disk that is filling. But once a shard that is far above the mean had left it, there would
    /// seem to be room for one more, and the planner would bring that same shard back.
    fn per_rack(&self, shard: usize, worst: usize) -> usize {
        let own = self.layout.per_rack_of(self.layout.nodes_of(shard));
        let most_bytes = self.mean_bytes + (BYTES.act_above - 1.0) * self.measures.room(worst);
        let may_crowd =
            self.is_beyond_room(worst) && self.measures.shard_bytes[shard] as f64 <= most_bytes;
        if may_crowd { own.max(self.needed_per_rack) } else { own }
    }

    fn is_beyond_room(&self, node: usize) -> bool {
        self.scales.amounts[node] > self.measures.room(node)
    }

    /// What `step` gains for each byte that it copies. `None` if it is not worth making.
    fn score(&self, step: &Step, worst: usize) -> Option<f64> {
        let size = |shard: usize| self.measures.shard_bytes[shard] as f64;
        let relief = size(step.shard) - step.back.map_or(0.0, size);
        let shards = [step.shard].into_iter().chain(step.back);
        let copied = step.to.len() as f64 * shards.clone().map(size).sum::<f64>();
        let can_take = |&node: &usize| {
            let (bytes, disk_bytes) = (self.scales.amounts[node], self.measures.room(node) / FILL);
            // What goes back is still there when the shard arrives.
            self.scales.can_take(node, relief, worst)
                && bytes + relief <= disk_bytes * FULLEST
                && bytes + size(step.shard) <= disk_bytes
        };
        // On a disk that fills, even the smallest shard would refuse writes.
        let is_escape = step.back.is_none() && self.is_beyond_room(worst);
        let least = (LEAST_YIELD * copied).max(if is_escape { 0.0 } else { self.mean_bytes / 4.0 });
        if relief <= least || !step.to.iter().all(can_take) {
            return None;
        }
        let gains = step.from.iter().map(|&node| self.scales.gain(node, -relief));
        let gain: f64 =
            gains.chain(step.to.iter().map(|&node| self.scales.gain(node, relief))).sum();
        // Each replica that moves costs something whatever its size, or the smallest would always be chosen.
        let overhead = (step.to.len() * shards.count()) as f64 * self.mean_bytes;
        (gain > 0.0).then_some(gain / (copied + overhead))
    }
}

fn sorted(nodes: &[usize]) -> Nodes {
    let mut nodes = Nodes::from_slice(nodes);
    nodes.sort_unstable();
    nodes
}

fn without(nodes: &[usize], others: &[usize]) -> Nodes {
    nodes.iter().copied().filter(|node| !others.contains(node)).collect()
}
