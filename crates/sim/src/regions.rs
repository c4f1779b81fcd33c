//! A standby region, and the other things that an operator can ask of placement.

use std::collections::BTreeSet;
use std::ops::Range;

use flotilla_placement::{Capacities, Delta, Measures, Planner, Preferences, Weight};
use flotilla_types::NodeId;

use crate::dice::{ms, secs};
use crate::faults::Fault;
use crate::network::Quality;
use crate::sim::Sim;

/// These have a standby region if they have three nodes at home. Ranks, weights and measurements change among their faults.
pub const SEEDS_WITH_REGIONS: Range<u64> = 4_000_170_000_000..4_000_171_000_000;

const FAR_RACKS: [&str; 3] = ["far-0", "far-1", "far-2"];

impl Sim {
    /// As `flotilla racks --standby` does, followed by the start of so many `nodes`, which it returns.
    pub fn add_standby_region(&mut self, nodes: usize) -> Vec<NodeId> {
        let standby = FAR_RACKS.map(String::from).into();
        self.prefer(Preferences { standby, ..self.map.preferences().clone() });
        FAR_RACKS.iter().cycle().take(nodes).map(|rack| self.join(Some(rack))).collect()
    }

    /// The nodes of the standby region, and the others.
    pub fn regions(&self) -> (Vec<NodeId>, Vec<NodeId>) {
        self.nodes().into_iter().partition(|&node| self.map.role(node).is_far)
    }

    /// Whether the standby region has enough nodes to be the cluster.
    pub(crate) fn can_promote(&self) -> bool {
        let nodes = self.regions().0.into_iter().filter_map(|node| self.map.node(node));
        nodes.filter(|it| it.state == flotilla_placement::NodeState::Active).count() >= 3
    }

    /// Has the regions change places. Returns false if the controller would refuse.
    pub fn swap_regions(&mut self) -> bool {
        let home = self.regions().1.into_iter().filter_map(|node| self.map.node(node));
        let standby = BTreeSet::from_iter(home.map(|node| node.rack.clone()));
        let is_allowed = self.can_promote() && !standby.contains("");
        if is_allowed {
            self.prefer(Preferences { standby, ..self.map.preferences().clone() });
        }
        is_allowed
    }

    /// Takes leaders' word for which far copies are behind.
    pub(crate) fn record_far_copies(&mut self) {
        if self.map.preferences().standby.is_empty() {
            return;
        }
        let mut delta = self.map.next_delta();
        let reports = self.nodes().into_iter().filter_map(|node| Some(self.host(node)?.report()));
        for report in reports.filter(|it| it.map_version >= self.map.moves_version()) {
            let is_behind = |shard: &_| self.map.lacks_far_copy(*shard);
            delta
                .fell_behind
                .extend(report.standbys.fell_behind.into_iter().filter(|it| !is_behind(it)));
            delta.caught_up.extend(report.standbys.caught_up.into_iter().filter(is_behind));
        }
        if delta != self.map.next_delta() {
            self.publish(delta);
        }
    }

    pub(crate) fn spoil_far_link(&mut self, _: NodeId) {
        let (far, home) = self.regions();
        let faults = match self.dice.index(5) {
            0 => vec![Fault::partition(&home, &far)],
            1 => vec![self.dice.pick(&[Fault::one_way(&home, &far), Fault::one_way(&far, &home)])],
            2 => far.into_iter().map(Fault::PowerLoss).collect(),
            3 => far.into_iter().map(|node| Fault::SlowLink(node, 16 << 10)).collect(),
            _ => {
                let (delay, loss) = (self.dice.span(ms(30), secs(3)), self.dice.pick(&[0.0, 0.2]));
                let quality = Quality { live_delay: delay, bulk_delay: delay, loss };
                far.into_iter().map(|node| Fault::BadNetwork(node, quality)).collect()
            }
        };
        faults.into_iter().for_each(|fault| drop(self.inject(fault)));
    }

    pub(crate) fn change_preferences(&mut self, node: NodeId) {
        let mut preferences = self.map.preferences().clone();
        match self.dice.index(6) {
            0 | 1 => _ = self.swap_regions(),
            2 if self.machines.nodes.len() < 10 && !preferences.standby.is_empty() => {
                let rack = self.dice.pick(&Vec::from_iter(preferences.standby));
                self.join(Some(&rack));
            }
            2 | 3 => {
                let rack =
                    self.map.node(node).map(|it| it.rack.clone()).filter(|it| !it.is_empty());
                preferences.ranks = Vec::from_iter(rack.map(|rack| [rack].into()));
                self.prefer(preferences);
            }
            4 => {
                let weight = Weight::from_hundredths(self.dice.pick(&[25, 100, 400]))
                    .expect("it is in range");
                preferences.set_weight(node, weight);
                self.prefer(preferences);
            }
            _ => self.rebalance(),
        }
    }

    /// By made-up measurements, since the simulator's shards are all small.
    fn rebalance(&mut self) {
        let mut draw =
            || (0..self.map.shard_count()).map(|_| 1 << self.dice.within(4..=16)).collect();
        let measures = Measures { shard_bytes: draw(), shard_loads: draw(), ..Measures::default() };
        let delta: Delta = Planner::new(Capacities::new()).rebalance(&self.map, &measures, 16);
        self.publish(delta);
    }
}
