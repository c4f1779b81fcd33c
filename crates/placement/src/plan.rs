//! Redraws the map after nodes have joined, left, died, returned, or been drained, or the preferences have changed.
//!
//! The plan gives no node a replica beyond its limit, keeps racks apart as far as that allows, and
//! ends with every node within 8% of its share. It lets a node have up to half as many neighbours
//! again as the map asks for, since otherwise replacing one node would mean breaking up the
//! copysets of many others.
//!
//! Every search has a budget of steps. Once that is spent, missing replicas are placed in one greedy
//! pass and the rest stay where they are. That may cost balance and neighbours, and nothing else.

use flotilla_types::{NodeId, ShardId};

use crate::balance::{Balancer, band};
use crate::budget::Budget;
use crate::layout::{Layout, Rule};
use crate::shares::{Capacities, Shares};
use crate::{
    ClusterMap, Delta, Measures, NodeInfo, NodeState, REPLICAS, Replicas, Weight, leaders,
    rebalance, standby,
};

pub(crate) const TOLERANCE: f64 = 0.08;
/// Of its share. It is far outside the tolerance, so that free space which comes and goes moves nothing.
const SPARE_BELOW: f64 = 0.8;
/// A hundred million steps take about a second. These are enough to grow from 3 nodes to 300.
const STEPS: Steps = Steps { repair: 200_000_000, balance: 1_500_000_000 };

/// Each phase has a budget of its own, so that a hard repair does not rule out balancing.
struct Steps {
    repair: usize,
    balance: usize,
}

/// Each shard's seats, with the directory last.
pub(crate) type Placement = Vec<Vec<usize>>;

/// [`Planner::plan`], for disks that can hold anything.
pub fn plan(map: &ClusterMap, changed: Vec<NodeInfo>) -> Delta {
    Planner::new(Capacities::new()).plan(map, changed)
}

/// Plans for one cluster. It remembers its last placement, so that a plan is cheap to make again
/// on a newer map in which no replica has moved.
pub struct Planner {
    capacities: Capacities,
    last: Option<((Basis, Vec<usize>), Placement)>,
}

/// All that calls for a new placement.
#[derive(PartialEq)]
struct Basis {
    moves_version: u64,
    /// Each with its rack, its weight, and whether it is in the standby region.
    holders: Vec<(NodeId, String, Weight, bool)>,
}

impl Basis {
    fn of(map: &ClusterMap) -> Basis {
        let holders =
            map.nodes.iter().zip(&map.roles).filter(|(node, _)| node.state.holds_replicas());
        let holders = holders
            .map(|(node, role)| (node.id, node.rack.clone(), role.weight, role.is_far))
            .collect();
        Basis { moves_version: map.moves_version, holders }
    }
}

impl Planner {
    pub fn new(capacities: Capacities) -> Planner {
        Planner { capacities, last: None }
    }

    pub fn capacities(&self) -> &Capacities {
        &self.capacities
    }

    /// For a node that is about to join.
    pub fn set_capacity(&mut self, node: NodeId, replicas: u32) {
        if self.capacities.insert(node, replicas) != Some(replicas) {
            self.last = None;
        }
    }

    /// The delta that records `changed` seats, and the moves that they call for.
    ///
    /// # Panics
    /// If new seats are not numbered on from [`ClusterMap::next_node_id`].
    pub fn plan(&mut self, map: &ClusterMap, changed: Vec<NodeInfo>) -> Delta {
        self.complete(map, Delta { nodes: changed, ..map.next_delta() })
    }

    /// The same for a `change` of seats, preferences or both.
    pub fn complete(&mut self, map: &ClusterMap, change: Delta) -> Delta {
        let next = changed(map, &change);
        // With no other node to take them, a far node's standbys depend on why it holds none.
        let is_far = |node: &NodeInfo| next.role(node.id).is_far && !node.state.holds_replicas();
        match Basis::of(map) == Basis::of(&next) && !change.nodes.iter().any(is_far) {
            true => with_targets(&next, change, current_placement(map)),
            false => self.replan(map, change),
        }
    }

    /// Like [`complete`](Planner::complete), but moves replicas even if the same nodes are to hold them,
    /// as when their disks have more room than before.
    pub fn replan(&mut self, map: &ClusterMap, change: Delta) -> Delta {
        let next = changed(map, &change);
        let basis = (Basis::of(&next), drained_together(&next));
        self.last.take_if(|(last, _)| *last != basis);
        let (_, placement) =
            self.last.get_or_insert_with(|| (basis, place(&next, &self.capacities, STEPS)));
        let standbys = standby::changes(&next, placement, &self.capacities);
        Delta { standbys, ..with_targets(&next, change, placement.clone()) }
    }

    /// Evens out bytes by moving at most `most_shards`, and then load by choosing other leaders.
    /// If no node stores too much, it fills any that [lacks replicas](Planner::has_spare_node).
    pub fn rebalance(&self, map: &ClusterMap, measures: &Measures, most_shards: usize) -> Delta {
        let by_number = || self.has_spare_node(map).then(|| place(map, &self.capacities, STEPS));
        let placement =
            rebalance::even_out_bytes(map, &self.capacities, measures, most_shards, by_number);
        let mut targets = leaders::rank(&map.roles, placement, &map.targets);
        rebalance::even_out_load(map, measures, &mut targets);
        Delta { targets: differing(map, targets), ..map.next_delta() }
    }

    /// Whether some node has far fewer replicas than its share, as when its disk was full and no longer is.
    pub fn has_spare_node(&self, map: &ClusterMap) -> bool {
        let shards = map.shard_count() as usize;
        let shares = Shares::new(&map.nodes, &map.roles, shards, &self.capacities);
        let is_short = |(held, share): (u32, f64)| f64::from(held + 1) < SPARE_BELOW * share;
        map.survey().iter().map(|it| it.replicas).zip(shares.share).any(is_short)
    }
}

/// The map with the seats and the preferences of `change`, and its old targets.
fn changed(map: &ClusterMap, change: &Delta) -> ClusterMap {
    let mut next = map.clone();
    next.apply(change).expect("new seats are numbered in order");
    next
}

fn with_targets(next: &ClusterMap, change: Delta, placement: Placement) -> Delta {
    let targets = leaders::rank(&next.roles, placement, &next.targets);
    Delta { targets: differing(next, targets), ..change }
}

fn differing(map: &ClusterMap, targets: Vec<Replicas>) -> Vec<(ShardId, Replicas)> {
    map.shards().zip(targets).filter(|(shard, target)| map.replicas(*shard) != &**target).collect()
}

pub(crate) fn current_placement(map: &ClusterMap) -> Placement {
    let seats = |target: &[NodeId]| target.iter().map(|node| node.0 as usize - 1).collect();
    map.targets.iter().map(|target| seats(target)).collect()
}

fn place(map: &ClusterMap, capacities: &Capacities, steps: Steps) -> Placement {
    let (wanted, shards) = (map.max_neighbours, map.shard_count() as usize);
    let limits = [wanted, wanted.saturating_add(wanted / 4), wanted.saturating_add(wanted / 2)];
    let current = current_placement(map);
    let mut layout = Layout::new(Shares::new(&map.nodes, &map.roles, shards, capacities), shards);
    for (shard, nodes) in current.iter().enumerate() {
        let holds = |&node: &usize| map.roles[node].has_voters;
        // If the regions have changed places, the standby has the data already.
        let standby = map.standbys.get(shard).copied().flatten().map(|node| node.0 as usize - 1);
        let nodes = nodes.iter().copied().chain(standby.filter(|it| !nodes.contains(it)));
        layout.put(shard, nodes.filter(holds).take(REPLICAS).collect());
    }
    let (repair_budget, balance_budget) = (Budget::new(steps.repair), Budget::new(steps.balance));
    repair(&mut layout, limits, &repair_budget);
    Balancer::new(&mut layout, TOLERANCE, &balance_budget).run(&limits);
    // Balancing may have made room on nodes that were at their limit.
    repair(&mut layout, limits, &repair_budget);
    keep_drained_apart(&mut layout, &drained_together(map), &current, limits[2], &repair_budget);

    // With no node to replace it, an absent node keeps its place: a group never shrinks.
    let mut placement = layout.into_placement();
    for (nodes, before) in placement.iter_mut().zip(&current) {
        for node in before {
            if nodes.len() < before.len() && !nodes.contains(node) {
                nodes.push(*node);
            }
        }
    }
    placement
}

/// The seats that are drained, if there are several. Each may be stopped at any moment.
fn drained_together(map: &ClusterMap) -> Vec<usize> {
    let is_drained = |&seat: &usize| map.nodes[seat].state == NodeState::Drained;
    let drained: Vec<_> = (0..map.nodes.len()).filter(is_drained).collect();
    if drained.len() > 1 { drained } else { Vec::new() }
}

/// Gives another node each new replica that would put a shard on two `drained` ones. That comes before
/// balance and neighbours, but after racks and room.
fn keep_drained_apart(
    layout: &mut Layout,
    drained: &[usize],
    before: &Placement,
    neighbours: usize,
    budget: &Budget,
) {
    for (shard, before) in before.iter().enumerate() {
        if layout.nodes_of(shard).iter().filter(|node| drained.contains(node)).count() < 2 {
            continue;
        }
        let planned = layout.take(shard);
        let mut nodes = planned.clone();
        nodes.retain(|node| before.contains(node) || !drained.contains(node));
        let per_rack = layout.per_rack_of(&planned);
        let admit = |node| !drained.contains(&node) && layout.can_take(node, shard);
        let is_whole = [neighbours, usize::MAX].into_iter().any(|neighbours| {
            layout.extend(&mut nodes, Rule { neighbours, per_rack }, &admit, budget)
        });
        layout.put(shard, if is_whole { nodes } else { planned });
    }
}

/// Gives shards the replicas that they lack, and then spreads those that have too many in one rack.
pub(crate) fn repair(layout: &mut Layout, limits: [usize; 3], budget: &Budget) {
    // The directory goes first, while there is still room for the neighbours that it brings.
    let (short, whole): (Vec<_>, Vec<_>) = (0..=layout.shard_count())
        .rev()
        .partition(|&shard| layout.nodes_of(shard).len() < layout.replicas_per_shard());
    let is_crowded =
        |&it: &usize| layout.per_rack_of(layout.nodes_of(it)) > layout.shares.ideal_per_rack;
    let crowded: Vec<_> = whole.into_iter().filter(is_crowded).collect();
    for shard in short.into_iter().chain(crowded) {
        let nodes = layout.take(shard);
        let nodes = Repair { layout, shard, limits, budget }.best_copyset(nodes);
        layout.put(shard, nodes);
    }
}

/// The search for one shard's copyset, while the shard is off its nodes.
struct Repair<'a> {
    layout: &'a Layout,
    shard: usize,
    /// Rising limits on neighbours.
    limits: [usize; 3],
    budget: &'a Budget,
}

impl Repair<'_> {
    /// Over as many racks as have room. It falls short of a whole copyset if no node has any.
    fn best_copyset(&self, mut nodes: Vec<usize>) -> Vec<usize> {
        let (layout, shares) = (self.layout, &self.layout.shares);
        for per_rack in shares.ideal_per_rack..=REPLICAS {
            let mut kept = self.kept(&nodes, per_rack);
            if !layout.can_complete(self.shard, &kept, per_rack) {
                continue;
            }
            if self.extend_in_balance(&mut kept, per_rack) {
                return kept;
            }
            // While some shards must crowd a rack anyway, it may as well be this one.
            if per_rack >= shares.needed_per_rack {
                return self.extend_at_any_cost(kept, per_rack);
            }
        }
        let rule = Rule { neighbours: self.limits[2], per_rack: REPLICAS };
        layout.extend_greedily(self.shard, &mut nodes, rule);
        nodes
    }

    /// As many of `nodes` as `per_rack` allows. Of one rack's, the emptiest are kept.
    fn kept(&self, nodes: &[usize], per_rack: usize) -> Vec<usize> {
        let mut kept = nodes.to_vec();
        if self.layout.per_rack_of(nodes) > per_rack {
            kept.sort_by_key(|&node| self.layout.fullness(node));
        }
        kept.into_iter().fold(Vec::new(), |mut kept, node| {
            kept.extend(self.layout.suits(&kept, node, per_rack).then_some(node));
            kept
        })
    }

    /// Adds only nodes that stay near their share, with as few new neighbours as it can.
    fn extend_in_balance(&self, kept: &mut Vec<usize>, per_rack: usize) -> bool {
        let has_room = |node| self.layout.load(node) < *band(self.layout, node, TOLERANCE).end();
        self.limits.into_iter().any(|neighbours| {
            self.layout.extend(kept, Rule { neighbours, per_rack }, &has_room, self.budget)
        })
    }

    /// Gives up in turn: balance, the replicas `kept`, and the limit on neighbours.
    fn extend_at_any_cost(&self, mut kept: Vec<usize>, per_rack: usize) -> Vec<usize> {
        let Repair { layout, shard, budget, .. } = *self;
        let rule = Rule { neighbours: self.limits[2], per_rack };
        let fewer = (0..=kept.len()).rev().find_map(|count| {
            let mut nodes = kept[..count].to_vec();
            layout
                .extend(&mut nodes, rule, &|it| layout.can_take(it, shard), budget)
                .then_some(nodes)
        });
        fewer.unwrap_or_else(|| {
            layout.complete(shard, &mut kept, rule, budget);
            kept
        })
    }
}

#[cfg(test)]
mod tests {
    use flotilla_types::{ClusterId, Incarnation};

    use super::*;
    use crate::NodeState::{Active, Dead, Drained, Leaving};

    fn node(id: u32, state: NodeState) -> NodeInfo {
        let (addr, rack) = (id.to_string(), (id % 3).to_string());
        NodeInfo { id: NodeId(id), addr, rack, incarnation: Incarnation(1), state }
    }

    #[test]
    fn a_plan_that_runs_out_of_steps_at_any_point_still_places_every_replica() {
        let nodes = (1..=30).map(|id| node(id, Active)).collect();
        let map = crate::found(ClusterId(1), nodes, 900, 8).unwrap();
        let nodes = vec![node(3, Dead), node(6, Dead), node(9, Dead), node(31, Active)];
        let change = Delta { nodes, ..map.next_delta() };
        let next = changed(&map, &change);
        let capacities: Capacities = (1..=31).map(|id| (NodeId(id), 135)).collect();
        for steps in [0, 100, 1000, 10_000, 100_000] {
            let placement = place(&next, &capacities, Steps { repair: steps, balance: steps });
            let mut planned = map.clone();
            planned.apply(&with_targets(&next, change.clone(), placement)).unwrap();
            assert_eq!((planned.unplaced(), planned.crowded()), (0, 0), "{steps} steps");
            assert!(planned.survey().iter().all(|node| node.replicas <= 135), "{steps} steps");
        }
    }

    #[test]
    fn no_move_puts_a_shard_on_two_drained_nodes() {
        let node = |id, state| NodeInfo { rack: String::new(), ..node(id, state) };
        let nodes = (1..=9).map(|id| node(id, Active)).collect();
        let founded = crate::found(ClusterId(1), nodes, 9, 16).unwrap();
        let share_a_shard = |map: &ClusterMap, a, b| {
            map.shards_voting_on(NodeId(a)).any(|shard| map.replicas(shard).contains(&NodeId(b)))
        };
        let pairs = (1..=9).flat_map(|a| (1..a).map(move |b| (a, b)));
        let pairs: Vec<_> = pairs.filter(|&(a, b)| !share_a_shard(&founded, a, b)).collect();
        assert!(!pairs.is_empty());
        for (a, b) in pairs {
            let nodes = vec![node(a, Drained), node(b, Drained)];
            let drained = changed(&founded, &Delta { nodes, ..founded.next_delta() });
            for gone in (1..=9).filter(|id| ![a, b].contains(id)) {
                for state in [Dead, Leaving] {
                    let mut map = drained.clone();
                    map.apply(&plan(&drained, vec![node(gone, state)])).unwrap();
                    assert_eq!(map.unplaced(), 0);
                    assert!(!share_a_shard(&map, a, b), "{a} and {b}, without {gone}");
                }
            }
        }
    }
}
