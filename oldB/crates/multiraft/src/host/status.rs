//! What the host can be asked.

use std::collections::BTreeMap;
use std::sync::Arc;

use flotilla_placement::ClusterMap;
use flotilla_shard::{MaxAgeHistory, Read, RowCache, SnapshotReader};
use flotilla_types::{MaxAgeRules, NodeId, Query, ShardId};

use super::Host;
use crate::api::report::{Condition, Counters, PeerReport, Pledge, Report, ShardReport};
use crate::format::LANES;
use crate::supervisor::stoppable::RoundNo;

impl Host {
    pub const REPORT_PARTS: usize = LANES;

    pub fn counters(&self) -> Counters {
        self.supervisor.counters(&self.worker)
    }

    pub fn peers(&self) -> Vec<PeerReport> {
        self.supervisor.peers()
    }

    pub fn condition(&self) -> Condition {
        self.supervisor.condition()
    }

    /// A report with no replica in it yet.
    pub fn begin_report(&self) -> Report {
        self.supervisor.begin_report(&self.worker)
    }

    /// The nodes to keep links to: those that share a group with this one, or are meant to.
    pub fn neighbours(&self) -> Vec<NodeId> {
        self.supervisor.neighbours.clone()
    }

    pub fn node(&self) -> NodeId {
        self.supervisor.me.node
    }

    /// The newest that it has been given.
    pub fn map(&self) -> Option<&Arc<ClusterMap>> {
        self.supervisor.map.as_ref()
    }

    /// The writes so far that it has found to be retries. Each gets a [marked](crate::Ticket::split_retry) reply.
    pub fn retries_found(&self) -> u64 {
        let counters = self.worker.lanes.iter().map(|lane| &lane.out.counters);
        counters.map(|it| it.retries_remembered + it.retries_joined).sum()
    }

    /// For whoever measures it, or shares out memory.
    pub fn row_cache(&self) -> &RowCache {
        &self.supervisor.checkpointer.rows
    }

    /// Has the other replicas asked whether they could do without this node. The verdict appears
    /// in [`Condition::stoppable`] within a few seconds.
    pub fn check_stoppable(&mut self) -> RoundNo {
        self.supervisor.stoppable.request()
    }

    /// Walks every replica, so it is for operators and not for every turn.
    pub fn report(&self) -> Report {
        let mut report = self.begin_report();
        (0..Self::REPORT_PARTS).for_each(|part| self.add_to_report(part, &mut report));
        report
    }

    /// Turns may come between the parts, so that a node with many replicas need not pause for all.
    pub fn add_to_report(&self, part: usize, report: &mut Report) {
        let env = self.supervisor.env();
        self.worker.lanes[part]
            .replicas()
            .for_each(|(_, replica)| replica.add_to_report(&env, report));
    }

    pub fn shard_report(&self, shard: ShardId) -> Option<ShardReport> {
        let replica = self.worker.replica(shard)?;
        let first = replica.first_to_lend(self.supervisor.vitals.storage.oldest_batch);
        Some(
            replica
                .report(self.supervisor.syncs.synced, self.supervisor.retention.kept(shard, first)),
        )
    }

    /// Shards have much the same, so it takes the most recent of a few. `None` if it has no replica.
    pub fn max_age_history(&self) -> Option<MaxAgeHistory> {
        let few = self.worker.lanes.iter().flat_map(|lane| lane.replicas().take(4));
        let histories = few.map(|(_, replica)| replica.max_age_history());
        histories.max_by_key(|&(version, _)| version).map(|(_, history)| history)
    }

    /// The latest list that any replica here goes by.
    pub fn newest_max_ages(&self) -> Option<MaxAgeRules> {
        let replicas = self.worker.lanes.iter().flat_map(|lane| lane.replicas());
        let lists = replicas.filter_map(|(_, replica)| replica.max_ages());
        lists.max_by_key(|list| list.version).cloned()
    }

    pub fn pledge(&self, shard: ShardId) -> Option<Pledge> {
        self.worker.replica(shard).map(|replica| replica.pledge())
    }

    /// This node's own copy as it is now. It is as recent as any read that was answered here.
    pub fn snapshot(&mut self, shard: ShardId) -> Option<SnapshotReader> {
        let replica = self.worker.replica_mut(shard)?;
        replica.stop_reason().is_none().then(|| replica.state().snapshot(&self.supervisor.view))
    }

    /// Reads this node's own copy, however stale. It is for comparing replicas, never for clients.
    pub fn peek(&self, shard: ShardId, query: Query) -> Option<Read> {
        self.worker.replica(shard)?.peek(query, &self.supervisor.view)
    }

    /// The peers out of reach that replicas here wait to be confirmed by, and how many wait for each.
    pub fn awaited_peers(&self) -> &BTreeMap<NodeId, u64> {
        &self.supervisor.awaited
    }
}
