//! What the host can be asked.

use std::collections::BTreeSet;
use std::sync::Arc;

use flotilla_placement::{ClusterMap, NodeState};
use flotilla_shard::{MaxAgeHistory, Read, RowCache, SnapshotReader};
use flotilla_types::{MaxAgeRules, NodeId, Query, ShardId};

use super::Host;
use crate::balance::Capacity;
use crate::catch_up::{Clients, IoUrgency};
use crate::format::frame::Want;
use crate::format::{LANES, lane_of};
use crate::lane::Lane;
use crate::peers::{Peer, Progress};
use crate::refill::Refill;
use crate::report::{Condition, Counters, PeerReport, Pledge, Report, ShardReport};
use crate::stoppable::RoundNo;

impl Host {
    pub const REPORT_PARTS: usize = LANES;

    /// The nodes to keep links to: those that share a group with this one, or are meant to.
    pub fn neighbours(&self) -> Vec<NodeId> {
        self.neighbours.clone()
    }

    pub fn node(&self) -> NodeId {
        self.me.node
    }

    /// The newest that it has been given.
    pub fn map(&self) -> Option<&Arc<ClusterMap>> {
        self.map.as_ref()
    }

    pub fn counters(&self) -> Counters {
        let mut counters = self.counters;
        self.lanes.iter().for_each(|lane| counters += &lane.out.counters);
        counters
    }

    /// For whoever measures it, or shares out memory.
    pub fn row_cache(&self) -> &RowCache {
        &self.checkpointer.rows
    }

    pub fn peers(&self) -> Vec<PeerReport> {
        self.peers.report(self.vitals.awake.now())
    }

    pub fn condition(&self) -> Condition {
        let meter = &self.vitals.meter;
        let is_cut = meter.controller.capacity < Capacity::FULL;
        let working = |&node| self.peers.up(node).filter(|it| it.progress != Progress::Stalled);
        let is_quick = |Peer { beat, .. }: &Peer| {
            let is_left_out = beat.health.congested || beat.health.keeps_room;
            !(is_left_out || beat.health.disk_critical || self.config.is_slow_sync(beat.wait))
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
            catch_up: self.intake.report(),
            duplicate: self.gate.check.duplicates().next(),
        }
    }

    fn snapshot_urgency(&self) -> IoUrgency {
        let sending = Want::sum(self.sessions.values().filter_map(|session| session.feed.want()));
        let here = self.vitals.traffic.requests_per_s > 0;
        let clients = Clients { here, nearby: self.peers.any_has_load() };
        IoUrgency::of(sending, self.intake.snapshot_want(), clients)
    }

    /// Has the other replicas asked whether they could do without this node. The verdict appears
    /// in [`Condition::stoppable`] within a few seconds.
    pub fn check_stoppable(&mut self) -> RoundNo {
        self.stoppable.request()
    }

    /// Walks every replica, so it is for operators and not for every turn.
    pub fn report(&self) -> Report {
        let mut report = self.begin_report();
        (0..Self::REPORT_PARTS).for_each(|part| self.add_to_report(part, &mut report));
        report
    }

    /// A report with no replica in it yet.
    pub fn begin_report(&self) -> Report {
        let env = self.env();
        Report {
            counters: self.counters(),
            map_version: env.map.map_or(0, |map| map.version()),
            epoch: env.epoch(),
            peers: self.peers(),
            condition: self.condition(),
            ..Report::default()
        }
    }

    /// Turns may come between the parts, so that a node with many replicas need not pause for all.
    pub fn add_to_report(&self, part: usize, report: &mut Report) {
        let env = self.env();
        self.lanes[part].replicas().for_each(|(_, replica)| replica.add_to_report(&env, report));
    }

    pub fn shard_report(&self, shard: ShardId) -> Option<ShardReport> {
        let replica = self.lanes[lane_of(shard)].replica(shard)?;
        let first = replica.first_to_lend(self.vitals.storage.oldest_batch);
        Some(replica.report(self.syncs.synced, self.retention.kept(shard, first)))
    }

    /// Shards have much the same, so it takes the most recent of a few. `None` if it has no replica.
    pub fn max_age_history(&self) -> Option<MaxAgeHistory> {
        let few = self.lanes.iter().flat_map(|lane| lane.replicas().take(4));
        let histories = few.map(|(_, replica)| replica.max_age_history());
        histories.max_by_key(|&(version, _)| version).map(|(_, history)| history)
    }

    /// The latest list that any replica here goes by.
    pub fn newest_max_ages(&self) -> Option<MaxAgeRules> {
        let replicas = self.lanes.iter().flat_map(|lane| lane.replicas());
        let lists = replicas.filter_map(|(_, replica)| replica.max_ages());
        lists.max_by_key(|list| list.version).cloned()
    }

    /// One shard that is led here and holds back the map's list, with its own.
    pub fn max_ages_to_keep(&self) -> Option<(ShardId, MaxAgeRules)> {
        let mut replicas = self.lanes.iter().flat_map(|lane| lane.replicas());
        replicas.find_map(|(shard, replica)| Some((shard, replica.max_ages_to_keep()?.clone())))
    }

    pub fn pledge(&self, shard: ShardId) -> Option<Pledge> {
        self.lanes[lane_of(shard)].replica(shard).map(|replica| replica.pledge())
    }

    /// This node's own copy as it is now. It is as recent as any read that was answered here.
    pub fn snapshot(&mut self, shard: ShardId) -> Option<SnapshotReader> {
        let replica = self.lanes[lane_of(shard)].replica_mut(shard)?;
        replica.stop_reason().is_none().then(|| replica.state().snapshot(&self.view))
    }

    /// Reads this node's own copy, however stale. It is for comparing replicas, never for clients.
    pub fn peek(&self, shard: ShardId, query: Query) -> Option<Read> {
        self.lanes[lane_of(shard)].replica(shard)?.peek(query, &self.view)
    }

    /// Returns whether they have changed.
    pub(super) fn find_neighbours(&mut self) -> bool {
        let Some(map) = self.map.as_deref() else { return false };
        let env = self.env();
        let mut nodes = BTreeSet::new();
        for (shard, replica) in self.lanes.iter().flat_map(Lane::replicas) {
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
