//! What the node knows of itself as a whole, and of a shard whose worker it is lent between turns.

use std::collections::BTreeMap;
use std::sync::Arc;

use flotilla_placement::ClusterMap;
use flotilla_shard::{Read, RowCache, SnapshotReader};
use flotilla_types::{AwaitedPeer, NodeId, Query, ShardId};

use super::Supervisor;
use super::refill::Refill;
use super::stoppable::RoundNo;
use crate::StoredLog;
use crate::api::report::{Condition, Counters, PeerReport, Report, ShardReport};
use crate::balance::Capacity;
use crate::catch_up::{Clients, IoUrgency};
use crate::format::frame::Want;
use crate::peers::{Peer, Progress};
use crate::raft_types::numbers::LogIndex;
use crate::worker::Worker;
use crate::{Suspicion, WorkerCount};

impl Supervisor {
    /// As of each worker's last turn.
    pub fn counters(&self) -> Counters {
        let mut counters = self.counters;
        self.desks.iter().for_each(|desk| counters += &desk.last.counters);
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
            loop_stalled: self.has_stuck_worker(),
            is_needed: !self.near_neighbours().all(|it| working(it).is_some_and(is_quick)),
            lost_peers: self.near_neighbours().filter(|it| working(it).is_none()).count(),
            damaged: self.refill != Refill::NotNeeded,
            stoppable: self.stoppable.verdict,
            about_to_stop: self.is_about_to_stop(),
            purge: self.purge_report(),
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
        let are_held_up = self.intake.arrivals.is_held_up(self.vitals.now.moment);
        let urgency = IoUrgency::of(sending, self.intake.snapshot_want(), are_held_up, clients);
        let is_restoring = self.vitals.now.moment < self.intake.restoring_until;
        if is_restoring { IoUrgency { writing: 1.0, ..urgency } } else { urgency }
    }

    /// A report that no worker has [added to](Worker::add_to_report) yet.
    pub fn begin_report(&self) -> Report {
        let env = self.env();
        Report {
            counters: self.counters(),
            map_version: env.map.map_or(0, |map| map.version()),
            epoch: env.epoch(),
            peers: self.peers(),
            condition: self.condition(),
            waits_for: self.awaited_peers().into_keys().collect(),
            ..Report::default()
        }
    }

    pub fn node(&self) -> NodeId {
        self.me.node
    }

    pub fn workers(&self) -> WorkerCount {
        self.config.workers
    }

    /// The newest that it has been given.
    pub fn map(&self) -> Option<&Arc<ClusterMap>> {
        self.map.as_ref()
    }

    /// For whoever measures it, or shares out memory.
    pub fn row_cache(&self) -> &RowCache {
        &self.checkpointer.rows
    }

    /// Has the other replicas asked whether they could do without this node. The verdict appears
    /// in [`Condition::stoppable`] within a few seconds.
    pub fn check_stoppable(&mut self) -> RoundNo {
        self.stoppable.request()
    }

    /// The silent peers that replicas here wait to be confirmed by, and how many wait for each.
    pub fn awaited_peers(&self) -> BTreeMap<AwaitedPeer, u64> {
        let mut all = BTreeMap::new();
        for (&peer, count) in self.awaited.iter().flatten() {
            *all.entry(peer).or_default() += count;
        }
        all
    }

    pub fn shard_report(&self, worker: &Worker, shard: ShardId) -> Option<ShardReport> {
        let replica = worker.replicas.replica(shard)?;
        let first = replica.first_to_lend(self.vitals.storage.oldest_batch);
        let synced = self.desks[worker.number()].synced(self.syncs.synced);
        Some(replica.report(synced, self.retention.kept(shard, first)))
    }

    pub fn stored_log(&self, worker: &Worker, shard: ShardId, after: u64) -> Option<StoredLog> {
        Some(worker.replicas.replica(shard)?.stored_log(LogIndex(after), &self.view))
    }

    /// This node's own copy as it is now. It is as recent as any read that was answered here.
    pub fn snapshot(&self, worker: &mut Worker, shard: ShardId) -> Option<SnapshotReader> {
        let replica = worker.replicas.replica_mut(shard)?;
        replica.stop_reason().is_none().then(|| replica.state().snapshot(&self.view))
    }

    /// Reads this node's own copy, however stale. It is for comparing replicas, never for clients.
    pub fn peek(&self, worker: &Worker, shard: ShardId, query: Query) -> Option<Read> {
        worker.replicas.replica(shard)?.peek(query, &self.view)
    }
}
