//! Exchanges the leadership of a busy shard for that of a quiet one, between two nodes that share both.
//!
//! No data moves, and each node leads as many shards as before.

use std::collections::BTreeMap;

use super::{LEAST_LOAD, LOAD, Measures, Scales, seat};
use crate::leaders::{replicas, standing};
use crate::{ClusterMap, Replicas};

/// An exchange must take at least this much of its allowance off a node.
const LEAST_RELIEF: f64 = 0.005;

pub(crate) fn even_out_load(map: &ClusterMap, measures: &Measures, targets: &mut [Replicas]) {
    let burdens = measures.burdens_under(map, targets);
    let scales =
        Scales::new(LOAD, burdens.iter().map(|it| (it.load as f64, it.share_load.max(LEAST_LOAD))));
    let mut shards_on = vec![Vec::new(); map.nodes.len()];
    for (shard, target) in targets.iter().enumerate().take(measures.shard_loads.len()) {
        target.iter().for_each(|&node| shards_on[seat(node)].push(shard));
    }
    let mut leaders = Leaders { map, loads: &measures.shard_loads, targets, shards_on, scales };
    while leaders.round() {}
}

struct Leaders<'a> {
    map: &'a ClusterMap,
    loads: &'a [u64],
    targets: &'a mut [Replicas],
    shards_on: Vec<Vec<usize>>,
    scales: Scales,
}

struct Exchange {
    busy: usize,
    quiet: usize,
    heir: usize,
    relief: f64,
    gain: f64,
}

impl Leaders<'_> {
    /// Returns whether anything has changed.
    fn round(&mut self) -> bool {
        let mut has_changed = false;
        self.scales.begin_round();
        while let Some(worst) = self.scales.worst() {
            let Some(Exchange { busy, quiet, heir, relief, .. }) = self.best_exchange(worst) else {
                self.scales.give_up_on(worst);
                continue;
            };
            self.appoint(busy, heir);
            self.appoint(quiet, worst);
            self.scales.amounts[worst] -= relief;
            self.scales.amounts[heir] += relief;
            has_changed = true;
        }
        has_changed
    }

    fn best_exchange(&self, worst: usize) -> Option<Exchange> {
        let (roles, scales) = (&self.map.roles, &self.scales);
        let leader = |shard: usize| seat(self.targets[shard][0]);
        let (led, followed): (Vec<usize>, Vec<_>) =
            self.shards_on[worst].iter().partition(|&&shard| leader(shard) == worst);
        let mut quietest = BTreeMap::new();
        for shard in
            followed.into_iter().filter(|&it| standing(roles[leader(it)]) == standing(roles[worst]))
        {
            let known = quietest.entry(leader(shard)).or_insert(shard);
            *known = std::cmp::min_by_key(*known, shard, |&it| self.loads[it]);
        }
        let offers = led
            .into_iter()
            .flat_map(|busy| self.targets[busy][1..].iter().map(move |&heir| (busy, seat(heir))));
        let exchanges = offers.filter_map(|(busy, heir)| {
            let quiet = *quietest.get(&heir)?;
            let relief = self.loads[busy] as f64 - self.loads[quiet] as f64;
            let gain = scales.gain(worst, -relief) + scales.gain(heir, relief);
            let helps = gain > 0.0 && relief >= LEAST_RELIEF * scales.allowances[worst];
            (helps && scales.can_take(heir, relief, worst)).then_some(Exchange {
                busy,
                quiet,
                heir,
                relief,
                gain,
            })
        });
        exchanges.max_by(|a, b| a.gain.total_cmp(&b.gain))
    }

    /// The old leader takes the new one's place among the successors.
    fn appoint(&mut self, shard: usize, leader: usize) {
        let mut order = Vec::from_iter(self.targets[shard].iter().map(|&node| seat(node)));
        let place = order.iter().position(|&node| node == leader).expect("it has a replica");
        order.swap(0, place);
        self.targets[shard] = replicas(&order);
    }
}
