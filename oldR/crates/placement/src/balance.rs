//! Evens out the replicas of a layout with as few moves as it can.
//!
//! Each node may stray from its share by a tolerance. Only nodes beyond it cause moves, and no move
//! pushes another node beyond it, so a balanced layout is left alone and nothing oscillates.
//! No move puts more of a shard in one rack, so the work can stop at any point, as it does when its
//! budget is spent.

use std::ops::RangeInclusive;

use crate::budget::Budget;
use crate::layout::{Layout, Rule};

/// What it costs to take a shard off its nodes, weigh them up, and put it back.
const STEPS_PER_OFFER: usize = 32;

pub(crate) struct Balancer<'a> {
    layout: &'a mut Layout,
    budget: &'a Budget,
    /// The loads that each node may have.
    tolerated: Vec<RangeInclusive<u32>>,
    /// The loads at which each node stops asking for moves.
    wanted: Vec<RangeInclusive<u32>>,
}

/// The loads within `tolerance` of a node's share, and always the whole numbers on either side of
/// it, up to the node's limit.
pub(crate) fn band(layout: &Layout, node: usize, tolerance: f64) -> RangeInclusive<u32> {
    let share = layout.share(node);
    let low = (share * (1.0 - tolerance)).ceil().min(share.floor());
    let high = (share * (1.0 + tolerance)).floor().max(share.ceil());
    low as u32..=layout.shares.limit[node].min(high as u32)
}

fn distance(load: u32, band: &RangeInclusive<u32>) -> u32 {
    band.start().saturating_sub(load) + load.saturating_sub(*band.end())
}

impl<'a> Balancer<'a> {
    pub fn new(layout: &'a mut Layout, tolerance: f64, budget: &'a Budget) -> Balancer<'a> {
        let seats = 0..layout.holders().last().map_or(0, |last| last + 1);
        let tolerated: Vec<_> = seats.map(|node| band(layout, node, tolerance)).collect();
        // A node that has to be put right anyway is taken all the way to its share.
        let wanted = (tolerated.iter().enumerate())
            .map(|(node, tolerated)| match tolerated.contains(&layout.load(node)) {
                true => tolerated.clone(),
                false => band(layout, node, 0.0),
            })
            .collect();
        Balancer { layout, budget, tolerated, wanted }
    }

    /// Lets every node go one past its share. A node that is short cannot take a shard if all of
    /// its neighbours are exactly full.
    pub fn with_elbow_room(mut self) -> Balancer<'a> {
        for (node, tolerated) in self.tolerated.iter_mut().enumerate() {
            let high =
                self.layout.shares.limit[node].min(self.layout.share(node).ceil() as u32 + 1);
            *tolerated = *tolerated.start()..=high.max(*tolerated.end());
        }
        self
    }

    /// Moves one replica of a shard at a time, under each of the rising neighbour `limits` in turn.
    /// What that cannot mend is mended by moving two or three, which costs more copying.
    pub fn run(mut self, limits: &[usize]) {
        for &limit in limits {
            while self.sweep(1, limit) {}
        }
        self.wanted.clone_from(&self.tolerated);
        let limit = *limits.last().expect("there is a limit");
        while (1..=self.layout.replicas_per_shard()).any(|moved| self.sweep(moved, limit)) {}
    }

    /// Offers every shard one move of `moved` replicas. Returns whether any took it.
    fn sweep(&mut self, moved: usize, limit: usize) -> bool {
        let holders = self.layout.holders();
        let mut short: Vec<_> =
            holders.iter().copied().filter(|&node| self.is_short(node)).collect();
        let mut progress = false;
        for shard in 0..self.layout.shard_count() {
            if self.budget.is_spent() {
                return false;
            }
            self.budget.spend(1);
            let relieves = self.layout.nodes_of(shard).iter().any(|&node| self.is_over(node));
            if !relieves && short.is_empty() {
                continue;
            }
            self.budget.spend(STEPS_PER_OFFER + short.len());
            let old = self.layout.take(shard);
            let rule = Rule { neighbours: limit, per_rack: self.layout.per_rack_of(&old) };
            let new = self.best_move(&old, moved, rule, &short);
            let changed = new.is_some();
            self.layout.put(shard, new.unwrap_or(old));
            if changed {
                short.retain(|&node| self.is_short(node));
                progress = true;
            }
        }
        progress
    }

    fn is_short(&self, node: usize) -> bool {
        self.layout.load(node) < *self.wanted[node].start()
    }

    fn is_over(&self, node: usize) -> bool {
        self.layout.load(node) > *self.wanted[node].end()
    }

    /// Better nodes for a shard that has been taken off `old`, whose busiest nodes give way first.
    fn best_move(
        &self,
        old: &[usize],
        moved: usize,
        rule: Rule,
        short: &[usize],
    ) -> Option<Vec<usize>> {
        let layout = &*self.layout;
        let has_room = |node: usize| layout.load(node) < *self.tolerated[node].end();
        let mut idlest_first = old.to_vec();
        idlest_first.sort_by_key(|&node| layout.fullness(node));
        (0..old.len()).find_map(|turn| {
            let mut new = idlest_first.clone();
            new.rotate_right(turn);
            let donors = new.split_off(old.len().checked_sub(moved)?);
            if donors.iter().any(|&node| layout.load(node) < *self.tolerated[node].start()) {
                return None;
            }
            if !donors.iter().any(|&node| layout.load(node) >= *self.wanted[node].end()) {
                // No donor needs the move, so it is only worth making for a node that is short.
                let takers = short.iter().filter(|&&node| layout.may_join(&new, node, rule));
                new.push(*takers.min_by_key(|&&node| layout.fullness(node))?);
            }
            let is_whole = layout.extend(&mut new, rule, &has_room, self.budget);
            (is_whole && self.improves(old, &new)).then_some(new)
        })
    }

    fn improves(&self, old: &[usize], new: &[usize]) -> bool {
        let gain = |&node: &usize| {
            let (load, wanted) = (self.layout.load(node), &self.wanted[node]);
            i64::from(distance(load, wanted)) - i64::from(distance(load + 1, wanted))
        };
        new.iter().map(gain).sum::<i64>() > old.iter().map(gain).sum()
    }
}
