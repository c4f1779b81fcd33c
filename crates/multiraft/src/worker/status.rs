//! What can be asked of a worker, with no help from the supervisor.

use std::collections::BTreeSet;

use flotilla_placement::NodeSet;
use flotilla_shard::MaxAgeHistory;
use flotilla_types::{MaxAgeRules, NodeId, ShardId};

use super::Worker;
use crate::replica::env::Env;
use crate::{Kept, Outlook, Pledge, Report, ShardReport};

impl Worker {
    pub const REPORT_PARTS: usize = 16;

    /// Turns may come between the parts, so that a worker with many replicas need not pause for all.
    pub fn add_to_report(&self, outlook: &Outlook, part: usize, report: &mut Report) {
        let env = outlook.env(self.brief.synced);
        self.replicas.part(part, Self::REPORT_PARTS).for_each(|it| it.add_to_report(&env, report));
        // Last, since one may leave between two parts.
        if part + 1 == Self::REPORT_PARTS {
            report.departed += self.replicas.departed_count() as u32;
            report
                .departed_behind
                .extend(self.replicas.departed_behind(report.condition.purge.round));
        }
    }

    /// The writes so far that it has found to be retries. Each gets a [marked](crate::Ticket::split_retry) reply.
    pub fn retries_found(&self) -> u64 {
        let counters = &self.replicas.out.counters;
        counters.retries_remembered + counters.retries_joined
    }

    /// Shards have much the same, so it takes the most recent of a few, and gives its version.
    pub fn max_age_history(&self) -> Option<(u64, MaxAgeHistory)> {
        let histories = self.replicas.iter().take(64).map(|(_, it)| it.max_age_history());
        histories.max_by_key(|&(version, _)| version)
    }

    /// The latest list that any of its replicas goes by.
    pub fn newest_max_ages(&self) -> Option<MaxAgeRules> {
        let lists = self.replicas.iter().filter_map(|(_, replica)| replica.max_ages());
        lists.max_by_key(|list| list.version).cloned()
    }

    /// The nodes that have any of its shards, or are meant to. It walks the map, so not under the lock.
    pub(super) fn find_neighbours(&mut self, env: &Env) -> BTreeSet<NodeId> {
        let (mut nodes, stripes) = (NodeSet::default(), self.replicas.stripes());
        let wanted = env.map.into_iter().flat_map(|map| map.shards_held_on(env.me.node));
        let wanted = wanted.filter(|&shard| stripes.contains(shard)).map(|shard| (shard, &[][..]));
        for (shard, members) in wanted.chain(self.replicas.member_nodes()) {
            nodes.extend(members.iter().chain(env.target(shard)).copied());
            nodes.extend(env.standby(shard));
        }
        nodes.into()
    }

    pub fn departed_reports(&self, shards: &[ShardId]) -> Vec<(ShardId, ShardReport)> {
        let report = |shard| {
            let report = self.replicas.departed_replica(shard)?.report(self.brief.synced, Kept::No);
            Some((shard, ShardReport { fenced: true, ..report }))
        };
        shards.iter().copied().filter_map(report).collect()
    }

    /// For those of `shards` whose groups have removed a replica from this disk, the serial of the last.
    pub fn removed_serials(&self, shards: &[ShardId]) -> Vec<(ShardId, u32)> {
        shards.iter().filter_map(|&it| Some((it, self.replicas.removed_serial(it)?))).collect()
    }

    pub fn held_shards(&self) -> Vec<ShardId> {
        self.replicas.iter().map(|(shard, _)| shard).collect()
    }

    /// What a restart must find, so a replica that has moved away counts while it is kept.
    pub fn pledge(&self, shard: ShardId) -> Option<Pledge> {
        self.replicas
            .replica(shard)
            .or(self.replicas.departed_replica(shard))
            .map(|replica| replica.pledge())
    }
}
