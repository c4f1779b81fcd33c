//! What the node knows of itself as a whole, and who its neighbours are.

use std::collections::BTreeSet;

use flotilla_placement::NodeState;

use super::Supervisor;
use super::balance::Capacity;
use super::peers::{Peer, Progress};
use super::refill::Refill;
use crate::Suspicion;
use crate::api::report::{Condition, Counters, PeerReport, Report};
use crate::catch_up::{Clients, IoUrgency};
use crate::format::frame::Want;
use crate::worker::Worker;
use crate::worker::lane::Lane;

impl Supervisor {
    pub fn counters(&self, worker: &Worker) -> Counters {
        let mut counters = self.counters;
        worker.lanes.iter().for_each(|lane| counters += &lane.out.counters);
        counters
    }

    pub fn peers(&self) -> Vec<PeerReport> {
        self.peers.report(self.vitals.awake.now())
    }

    pub fn condition(&self) -> Condition {
        let meter = &self.vitals.meter;
        let is_cut = meter.controller.capacity < Capacity::FULL;
        let working = |&node| self.peers.up(node).filter(|it| it.progress != Progress::Stalled);
        let is_quick = |Peer { heartbeat, .. }: &Peer| {
            let is_left_out = heartbeat.health.congested || heartbeat.health.keeps_room;
            !(is_left_out
                || heartbeat.health.disk_critical
                || self.config.is_slow_sync(heartbeat.wait))
        };
        Condition {
            pressure: self.vitals.pressure,
            snapshots: self.snapshot_urgency(),
            disk_full: self.vitals.health.disk_low,
            disk_stalled: self.vitals.health.disk_stalled,
            is_needed: !self.neighbours.iter().all(|it| working(it).is_some_and(is_quick)),
            lost_peers: self.neighbours.iter().filter(|it| working(it).is_none()).count(),
            damaged: self.refill != Refill::NotNeeded,
            stoppable: self.stoppable.verdict,
            capacity: meter.capacity(),
            limited_by: meter.trouble.or(is_cut.then_some(meter.controller.reason)),
            clock_skew_ms: self.peers.clock_skew_ms(self.vitals.now.wall, self.vitals.awake.now()),
            max_ages_unconfirmed: self
                .map
                .as_ref()
                .is_some_and(|it| it.proposed_max_ages().is_some()),
            catch_up: self.intake.report(),
            unproved: self.is_unproved,
            restored: self.suspicion == Some(Suspicion::Restored),
            duplicate: self.gate.check.duplicates().next(),
        }
    }

    fn snapshot_urgency(&self) -> IoUrgency {
        let sending = Want::sum(self.sessions.values().filter_map(|session| session.feed.want()));
        let here = self.vitals.traffic.requests_per_s > 0;
        let clients = Clients { here, nearby: self.peers.any_has_load() };
        IoUrgency::of(sending, self.intake.snapshot_want(), clients)
    }

    pub fn begin_report(&self, worker: &Worker) -> Report {
        let env = self.env();
        Report {
            counters: self.counters(worker),
            map_version: env.map.map_or(0, |map| map.version()),
            epoch: env.epoch(),
            peers: self.peers(),
            condition: self.condition(),
            waits_for: self.awaited.keys().copied().collect(),
            ..Report::default()
        }
    }

    /// Returns whether they have changed.
    pub(super) fn find_neighbours(&mut self, worker: &Worker) -> bool {
        let Some(map) = self.map.as_deref() else { return false };
        let env = self.env();
        let mut nodes = BTreeSet::new();
        for (shard, replica) in worker.lanes.iter().flat_map(Lane::replicas) {
            nodes.extend(replica.membership().members.iter().map(|member| member.id.node));
            nodes.extend(env.target(shard));
        }
        map.shards_on(self.me.node).for_each(|shard| nodes.extend(map.replicas(shard)));
        let is_gone = |node| map.node(node).is_some_and(|it| it.state == NodeState::Removed);
        let found: Vec<_> =
            nodes.into_iter().filter(|&it| it != self.me.node && !is_gone(it)).collect();
        self.neighbours_are_stale = false;
        self.await_witnesses(&found);
        let has_changed = found != self.neighbours;
        self.neighbours = found;
        has_changed
    }
}
