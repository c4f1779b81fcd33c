//! Stands in for the control plane: redraws the map with the real planner, and tells nodes of it late.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use flotilla_multiraft::Input;
use flotilla_placement::{
    Capacities, ClusterMap, DEFAULT_NEIGHBOURS, Delta, NodeInfo, NodeState, Planner, Preferences,
    found, plan,
};
use flotilla_types::{ClusterId, EpochStart, FormatVersion, MaxAgeRule, NodeId, ShardId};

use crate::coverage::Rare;
use crate::dice::{ms, us};
use crate::machine::{Ending, Machine, Machines};
use crate::shape::Shape;
use crate::sim::{Event, Sim};
use crate::trace::trace;

/// What an operator, or the directory's controller, can do to the map.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    Join,
    /// Its replicas move off, and then it is shut down for good.
    Leave(NodeId),
    /// Its replicas are rebuilt elsewhere.
    Dead(NodeId),
    Drain(NodeId),
    Resume(NodeId),
}

/// These begin in format 6 or 7, and half of them may finalize the upgrade among their faults.
pub const UPGRADING_SEEDS: Range<u64> = 4_000_080_000_000..4_000_081_000_000;

pub(crate) fn founding_map(shape: &Shape, machines: &Machines) -> Arc<ClusterMap> {
    let seats = machines.iter().map(|machine| seat(shape, machine)).collect();
    let map = found(ClusterId(1), seats, shape.shards, DEFAULT_NEIGHBOURS);
    Arc::new(map.expect("the shape is valid").with_format(shape.format))
}

fn seat(shape: &Shape, machine: &Machine) -> NodeInfo {
    let (id, incarnation) = (machine.id, machine.data.incarnation);
    let rack = id.0.checked_rem(shape.racks).map(|rack| format!("rack-{rack}")).unwrap_or_default();
    NodeInfo { id, addr: format!("node-{id}"), rack, incarnation, state: NodeState::Active }
}

impl Sim {
    /// Refuses, as the controller does, to leave fewer than three nodes for replicas or none to lead.
    pub fn change(&mut self, change: Change) -> bool {
        let (node, state) = match change {
            Change::Join => {
                self.join(None);
                return true;
            }
            Change::Leave(node) => (node, NodeState::Leaving),
            Change::Dead(node) => (node, NodeState::Dead),
            Change::Drain(node) => (node, NodeState::Drained),
            Change::Resume(node) => (node, NodeState::Active),
        };
        let others =
            || self.map.nodes().iter().filter(|it| it.id != node).map(|it| self.map.role(it.id));
        let enough_hold =
            state.holds_replicas() || others().filter(|it| it.has_voters).count() >= 3;
        let one_leads = state == NodeState::Active || others().any(|it| it.may_lead);
        if enough_hold && one_leads {
            self.set_state(node, state);
        }
        enough_hold && one_leads
    }

    /// With no `rack`, the node is in the one that the shape deals it.
    pub(crate) fn join(&mut self, rack: Option<&str>) -> NodeId {
        let machine = Machine::new(self.map.next_node_id(), &self.shape, &mut self.dice);
        let mut seat = seat(&self.shape, &machine);
        rack.inspect(|&rack| seat.rack = rack.into());
        self.machines.nodes.push(machine);
        self.publish(plan(&self.map, vec![seat.clone()]));
        seat.id
    }

    /// As `flotilla racks --lead` and `--then` do.
    pub fn rank_racks(&mut self, ranks: &[&[&str]]) {
        let ranks = ranks.iter().map(|racks| racks.iter().map(|&it| it.into()).collect()).collect();
        self.prefer(Preferences { ranks, ..self.map.preferences().clone() });
    }

    pub(crate) fn prefer(&mut self, preferences: Preferences) {
        let change = Delta { preferences: Some(preferences), ..self.map.next_delta() };
        self.publish(Planner::new(Capacities::new()).complete(&self.map, change));
    }

    /// The final check does not know of these, and would take what they expire for lost.
    pub fn set_max_ages(&mut self, rules: Vec<MaxAgeRule>) {
        self.publish(Delta { max_ages: Some(rules), ..self.map.next_delta() });
    }

    pub(crate) fn revive_dead_nodes(&mut self) {
        for node in self.nodes_in(NodeState::Dead) {
            self.set_state(node, NodeState::Active);
        }
    }

    pub(crate) fn resume_drained_nodes(&mut self) {
        for node in self.nodes_in(NodeState::Drained) {
            self.set_state(node, NodeState::Active);
        }
    }

    pub fn finalize_upgrade(&mut self) {
        self.publish(Delta { format: FormatVersion::newest(), ..self.map.next_delta() });
    }

    pub(crate) fn begin_epoch(&mut self) {
        // The moment is as good as a draw, and leaves the dice as they were.
        let random = self.now().0.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let epoch = EpochStart::drawn(self.map.epoch().plus(1), random);
        self.publish(Delta { epoch, ..self.map.next_delta() });
    }

    /// As `flotilla recover` does, before a shard comes to depend on nodes that its target lacks.
    pub(crate) fn record_holders(&mut self, shard: ShardId, nodes: &[NodeId]) {
        let outside = nodes.iter().filter(|node| !self.map.replicas(shard).contains(node));
        let holders = Vec::from_iter(outside.map(|&node| (shard, node)));
        if !holders.is_empty() {
            self.publish(Delta { holders, ..self.map.next_delta() });
        }
    }

    fn nodes_in(&self, state: NodeState) -> Vec<NodeId> {
        self.map.nodes().iter().filter(|info| info.state == state).map(|info| info.id).collect()
    }

    fn set_state(&mut self, node: NodeId, state: NodeState) {
        let seat = self.map.node(node).expect("the node has a seat").clone();
        self.publish(plan(&self.map, vec![NodeInfo { state, ..seat }]));
    }

    pub(crate) fn publish(&mut self, delta: Delta) {
        let states: Vec<_> = delta.nodes.iter().map(|info| (info.id, info.state)).collect();
        trace!(
            self,
            Story,
            "MAP {}: {states:?} {:?} standbys {:?} settled {:?}",
            delta.version,
            delta.targets,
            delta.standbys,
            delta.settled
        );
        let is_moving = |(shard, _): &(_, _)| !self.map.previous_replicas(*shard).is_empty();
        self.coverage.hit_if(delta.targets.iter().any(is_moving), Rare::MoveRedirected);
        Arc::make_mut(&mut self.map).apply(&delta).expect("the delta follows the map");
        self.spread_map(self.shape.map_delay);
    }

    pub(crate) fn spread_map(&mut self, longest_delay: Duration) {
        for node in self.nodes() {
            self.send_map(node, longest_delay);
        }
    }

    pub(crate) fn send_map(&mut self, node: NodeId, longest_delay: Duration) {
        let delay = self.dice.span(us(100), longest_delay);
        self.agenda.after(delay, Event::Map(node, self.map.clone()));
    }

    /// From now on `node` hears of no other map than `map`, until [`Sim::release_maps`].
    pub fn hold_map(&mut self, node: NodeId, map: &ClusterMap) {
        self.machines[node].map_held_at = Some(Arc::new(map.clone()));
    }

    pub fn release_maps(&mut self) {
        self.machines.nodes.iter_mut().for_each(|machine| machine.map_held_at = None);
        self.spread_map(self.shape.map_delay);
    }

    pub(crate) fn on_map(&mut self, node: NodeId, map: Arc<ClusterMap>) {
        let machine = &mut self.machines[node];
        let map = machine.map_held_at.clone().unwrap_or(map);
        if machine.paused {
            return self.agenda.after(ms(200), Event::Map(node, map));
        }
        if machine.data.map.as_ref().is_none_or(|known| known.version() < map.version()) {
            machine.data.map = Some(map.clone());
            if machine.process.is_some() {
                self.give(node, Input::Map(map))
            } else {
                self.boot(node)
            }
        }
    }

    /// Takes leaders' word that their moves are done, and then shuts down the nodes that have left.
    pub(crate) fn confirm_moves(&mut self) {
        self.agenda.after(ms(500), Event::ConfirmMoves);
        let has_arrived = |shard: &_| {
            let Some(host) = self.leader(*shard).and_then(|node| self.host(node)) else {
                return false;
            };
            let report = host.report();
            report.map_version >= self.map.moves_version()
                && report.led.contains(shard)
                && !report.moving.contains(shard)
        };
        let settled: Vec<_> = self.map.moving().filter(has_arrived).collect();
        if !settled.is_empty() {
            self.coverage.add(Rare::ShardMoved, settled.len() as u64);
            self.publish(Delta { settled, ..self.map.next_delta() });
        }
        self.record_far_copies();
        for node in self.nodes_in(NodeState::Leaving) {
            let is_named =
                self.map.shards().any(|it| self.map.all_holders(it).any(|it| it == node));
            if self.map.moving().len() == 0 && !is_named {
                self.set_state(node, NodeState::Removed);
                self.machines[node].removed = true;
                self.end(node, Ending::Exit);
            }
        }
    }
}
