//! Finds the copysets whose requests wait much longer than the node's others.
//!
//! It looks only at what goes in and what comes out, so the cause does not matter: a slow or paused
//! peer, a follower that is catching up, or an election. If all wait alike, the node is the cause.

use std::sync::Arc;
use std::time::Duration;

use flotilla_placement::ClusterMap;
use flotilla_types::{Limit, NodeId, ShardId};

use super::budget::{Budget, Load};
use super::queue_limit::{QUEUE_TIME, QueueLimit};

/// A copyset is slow if its requests wait this many times longer than those of a quick one.
const SLOWER: f64 = 4.0;
/// It then counts as slow for this long, so that a peer which stutters is not found out afresh each time.
const SLOW_FOR: Duration = Duration::from_secs(2);
/// Stands for every shard that the map does not put on this node, and for any copysets beyond 255.
const ELSEWHERE: u8 = 0;

pub struct Copyset {
    /// Sorted. Empty if the place is free.
    nodes: Vec<NodeId>,
    slow_for: Duration,
    /// In flight, and charged to the node because the copyset was not slow when they came.
    pub on_node: usize,
    /// For the others.
    pub budget: Arc<Budget>,
    /// With success, since the last `adapt`.
    pub finished: usize,
    limit: QueueLimit,
}

impl Copyset {
    fn new(limit: QueueLimit) -> Copyset {
        let budget = Budget::new(Limit::Copyset, Load::requests(limit.get()));
        let (nodes, slow_for) = Default::default();
        Copyset { nodes, slow_for, on_node: 0, budget, finished: 0, limit }
    }

    #[inline]
    pub fn is_slow(&self) -> bool {
        !self.slow_for.is_zero()
    }

    fn in_flight(&self) -> usize {
        self.on_node + self.budget.used().requests
    }
}

pub struct Copysets {
    me: NodeId,
    map: Option<Arc<ClusterMap>>,
    /// By shard. Filled in as shards are asked for.
    places: Vec<Option<u8>>,
    all: Vec<Copyset>,
    first_limit: QueueLimit,
}

impl Copysets {
    pub fn new(me: NodeId, first_limit: QueueLimit) -> Copysets {
        let all = vec![Copyset::new(first_limit)];
        Copysets { me, map: None, places: Vec::new(), all, first_limit }
    }

    #[inline]
    pub fn place_of(&mut self, shard: ShardId) -> u8 {
        match self.places.get(shard.0 as usize) {
            Some(&Some(place)) => place,
            Some(None) => self.find_place(shard),
            None => ELSEWHERE,
        }
    }

    #[inline]
    pub fn at(&mut self, place: u8) -> &mut Copyset {
        &mut self.all[usize::from(place)]
    }

    #[cold]
    fn find_place(&mut self, shard: ShardId) -> u8 {
        let mut nodes = self.map.as_ref().expect("it has shards").replicas(shard).to_vec();
        nodes.sort_unstable();
        let holding =
            |nodes: &[NodeId]| (1..self.all.len()).find(|&it| self.all[it].nodes == nodes);
        let place = holding(&nodes).or_else(|| holding(&[])).unwrap_or(self.all.len());
        let place = u8::try_from(place).ok().filter(|_| nodes.contains(&self.me));
        if let Some(place) = place {
            let count = self.all.len().max(usize::from(place) + 1);
            self.all.resize_with(count, || Copyset::new(self.first_limit));
            self.at(place).nodes = nodes;
        }
        *self.places[shard.0 as usize].insert(place.unwrap_or(ELSEWHERE))
    }

    pub fn follow(&mut self, map: &Arc<ClusterMap>) {
        // A rebuild has many versions that only say which moves have ended.
        let layout = |map: &ClusterMap| (map.moves_version(), map.shard_count());
        if self.map.as_deref().is_none_or(|known| layout(known) != layout(map)) {
            self.places = vec![None; map.shard_count() as usize];
            self.map = Some(map.clone());
            let idle = self.all.iter_mut().filter(|it| it.in_flight() == 0 && !it.is_slow());
            idle.for_each(|copyset| copyset.nodes.clear());
        }
    }

    /// Returns how many of the requests that are charged to the node wait for slow copysets.
    pub fn adapt(&mut self, elapsed: Duration, least_limit: usize) -> usize {
        let flows = Vec::from_iter(self.all.iter().map(|it| (it.in_flight(), it.finished)));
        for (copyset, is_slow) in self.all.iter_mut().zip(find_slow(&flows, elapsed)) {
            let left = copyset.slow_for.saturating_sub(elapsed);
            copyset.slow_for = if is_slow { SLOW_FOR } else { left };
            let (held, finished) = (copyset.budget.used(), std::mem::take(&mut copyset.finished));
            copyset.limit.set_least(least_limit);
            let limit = copyset.limit.adapt(held.requests, finished, elapsed);
            copyset.budget.set_request_capacity(limit);
        }
        self.all.iter().filter(|it| it.is_slow()).map(|it| it.on_node).sum()
    }

    pub fn in_flight(&self) -> usize {
        self.all.iter().map(Copyset::in_flight).sum()
    }
}

/// Takes the requests that each copyset has in flight, and those that it finished in `elapsed`.
/// The *quick* wait is the one that a quarter of the finished requests beat.
fn find_slow(flows: &[(usize, usize)], elapsed: Duration) -> impl Iterator<Item = bool> {
    // With nothing finished it is taken to be long, and not endless, so one stray request is not slow.
    let wait_s = move |(in_flight, finished): (usize, usize)| {
        elapsed.as_secs_f64() * in_flight as f64 / (finished + 2) as f64
    };
    let mut by_wait = Vec::from_iter(flows.iter().copied().filter(|&(_, finished)| finished > 0));
    by_wait.sort_by(|&a, &b| wait_s(a).total_cmp(&wait_s(b)));
    let (total, mut so_far) = (by_wait.iter().map(|&(_, finished)| finished).sum(), 0);
    let quick = by_wait.into_iter().find(|&(_, finished)| {
        so_far += finished;
        4 * so_far >= total
    });
    let slow_s = quick.map(|quick| (SLOWER * wait_s(quick)).max(QUEUE_TIME.as_secs_f64()));
    flows.iter().map(move |&flow| slow_s.is_some_and(|slow_s| wait_s(flow) > slow_s))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copyset_is_slow_only_beside_quicker_ones() {
        const QUICK: (usize, usize) = (50, 1000);
        const CROWDED: (usize, usize) = (900, 1000);
        const STALLED: (usize, usize) = (1000, 0);
        // Each has in flight, and has finished in a tenth of a second; then which are slow.
        let cases: [(&str, &[_], &[usize]); 9] = [
            ("healthy", &[QUICK, QUICK, (0, 0)], &[]),
            ("a paused peer", &[QUICK, STALLED, QUICK], &[1]),
            ("a peer that trails", &[QUICK, CROWDED, QUICK], &[1]),
            ("most peers trail", &[QUICK, CROWDED, CROWDED], &[1, 2]),
            ("slower, but quick enough", &[(10, 1000), (400, 1000)], &[]),
            ("one stray request", &[QUICK, (1, 0)], &[]),
            ("this node is overloaded", &[CROWDED, (1200, 900), (0, 3)], &[]),
            ("and has a paused peer", &[CROWDED, CROWDED, STALLED], &[2]),
            ("this node is stalled", &[STALLED, STALLED, (0, 0)], &[]),
        ];
        for (name, flows, expected) in cases {
            let verdicts = find_slow(flows, Duration::from_millis(100)).enumerate();
            let slow = Vec::from_iter(verdicts.filter_map(|(place, is)| is.then_some(place)));
            assert_eq!(slow, expected, "{name}");
        }
    }
}
