//! Gives each shard a learner in the standby region.
//!
//! Nodes there share the shards by weight, as far as their disks allow. Each is filled in turn from a run of copysets
//! that have nodes in common, so that few nodes need links between the regions.

use flotilla_types::{NodeId, ShardId};

use crate::plan::{Placement, TOLERANCE};
use crate::{Capacities, ClusterMap, NodeState};

/// The shards whose standby is to change. `map` has the new seats and the old targets, and `placement` the new ones.
pub(crate) fn changes(
    map: &ClusterMap,
    placement: &Placement,
    capacities: &Capacities,
) -> Vec<(ShardId, Option<NodeId>)> {
    if map.preferences.standby.is_empty() && map.standbys.is_empty() {
        return Vec::new();
    }
    let copyset = |nodes: &Vec<usize>| {
        let mut nodes = nodes.clone();
        nodes.sort_unstable();
        nodes
    };
    let mut shards = Vec::from_iter(placement.iter().map(copyset).zip(map.shards()));
    shards.sort_unstable();
    let mut region = Region::new(map, capacities);
    let kept = Vec::from_iter(shards.iter().map(|&(_, shard)| region.keep(map, shard)));
    let is_uneven = region.0.iter().any(Holder::is_astray);

    let (mut changes, mut usual) = (Vec::new(), None);
    for ((_, shard), kept) in shards.iter().zip(kept) {
        let taker = match kept {
            Some(donor) if is_uneven && region.0[donor].has_too_many() => {
                region.hand_on(donor, usual)
            }
            Some(_) => None,
            None => region.take(usual, |it| it.held < it.limit),
        };
        usual = taker.or(usual);
        let old = map.standby(*shard);
        let new = taker
            .or(kept)
            .map(|place| region.0[place].node)
            .or(old.filter(|&it| region.may_stay(map, it)));
        changes.extend((new != old).then_some((*shard, new)));
    }
    changes.sort_unstable();
    changes
}

struct Holder {
    node: NodeId,
    held: u32,
    share: f64,
    limit: u32,
}

impl Holder {
    fn is_astray(&self) -> bool {
        (f64::from(self.held) - self.share).abs() > 1.0 + TOLERANCE * self.share
    }

    fn has_too_many(&self) -> bool {
        f64::from(self.held) > self.share
    }

    fn has_too_few(&self) -> bool {
        f64::from(self.held) < self.share
    }
}

/// The nodes that are meant to hold standbys, in order of id.
struct Region(Vec<Holder>);

impl Region {
    fn new(map: &ClusterMap, capacities: &Capacities) -> Region {
        let nodes = map.nodes.iter().map(|it| it.id).filter(|&node| map.role(node).has_standbys);
        let holder = |node| Holder {
            node,
            held: 0,
            share: 0.0,
            limit: capacities.get(&node).copied().unwrap_or(u32::MAX),
        };
        let mut holders = Vec::from_iter(nodes.map(holder));
        let weight = |it: &Holder| f64::from(map.role(it.node).weight);
        // What the tightest disks cannot take is shared by the rest.
        holders.sort_by(|a, b| {
            (f64::from(a.limit) / weight(a)).total_cmp(&(f64::from(b.limit) / weight(b)))
        });
        let (mut shards, mut weights) =
            (map.targets.len() as f64, holders.iter().map(weight).sum::<f64>());
        for holder in &mut holders {
            holder.share = (shards * weight(holder) / weights).min(holder.limit.into());
            (shards, weights) = (shards - holder.share, weights - weight(holder));
        }
        holders.sort_by_key(|it| it.node);
        Region(holders)
    }

    fn place_of(&self, node: NodeId) -> Option<usize> {
        self.0.binary_search_by_key(&node, |it| it.node).ok()
    }

    /// Counts the shard for a node that has its data already: its standby, or else one of its voters until now.
    fn keep(&mut self, map: &ClusterMap, shard: ShardId) -> Option<usize> {
        let standby = map.standby(shard).and_then(|node| self.place_of(node));
        let voters = map.replicas(shard).iter().filter_map(|&node| self.place_of(node));
        let place = standby.or(self.emptiest(voters))?;
        self.0[place].held += 1;
        Some(place)
    }

    fn emptiest(&self, places: impl Iterator<Item = usize>) -> Option<usize> {
        let fullness = |&place: &usize| f64::from(self.0[place].held + 1) / self.0[place].share;
        places.min_by(|a, b| fullness(a).total_cmp(&fullness(b)))
    }

    /// Counts a shard for the `usual` node while its share has room, or else for the emptiest that `can_take` it.
    fn take(&mut self, usual: Option<usize>, can_take: impl Fn(&Holder) -> bool) -> Option<usize> {
        let fits = |it: &Holder| f64::from(it.held + 1) <= it.share && can_take(it);
        let usual = usual.filter(|&it| fits(&self.0[it]));
        let taker = usual
            .or_else(|| self.emptiest((0..self.0.len()).filter(|&it| can_take(&self.0[it]))))?;
        self.0[taker].held += 1;
        Some(taker)
    }

    /// One of the two must be a whole shard from its share, or they would only change places.
    fn hand_on(&mut self, donor: usize, usual: Option<usize>) -> Option<usize> {
        let excess = f64::from(self.0[donor].held) - self.0[donor].share;
        let can_take =
            |it: &Holder| it.has_too_few() && excess.max(it.share - f64::from(it.held)) >= 1.0;
        let taker = self.take(usual, can_take)?;
        self.0[donor].held -= 1;
        Some(taker)
    }

    /// For a standby that no other node can take. A dead node may return, and a leaving one waits for room unless it
    /// is the region's last.
    fn may_stay(&self, map: &ClusterMap, node: NodeId) -> bool {
        let state = map.nodes[node.0 as usize - 1].state;
        map.role(node).is_far
            && (state == NodeState::Dead || state == NodeState::Leaving && !self.0.is_empty())
    }
}
