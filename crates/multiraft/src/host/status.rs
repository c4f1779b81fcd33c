//! The questions that reach replicas, each put to the right workers.

use flotilla_shard::{MaxAgeHistory, Read, SnapshotReader};
use flotilla_types::{MaxAgeRules, Query, ShardId};

use super::Host;
use crate::{Pledge, Report, ShardReport, StoredLog, Worker};

impl Host {
    fn owner(&self, shard: ShardId) -> &Worker {
        &self.workers[self.supervisor.workers().owner(shard)]
    }

    pub fn retries_found(&self) -> u64 {
        self.workers.iter().map(Worker::retries_found).sum()
    }

    /// Walks every replica, so it is for operators and not for every turn.
    pub fn report(&self) -> Report {
        let mut report = self.begin_report();
        (0..Worker::REPORT_PARTS).for_each(|part| self.add_to_report(part, &mut report));
        report
    }

    pub fn add_to_report(&self, part: usize, report: &mut Report) {
        let outlook = self.outlook();
        self.workers.iter().for_each(|it| it.add_to_report(&outlook, part, report));
    }

    pub fn shard_report(&self, shard: ShardId) -> Option<ShardReport> {
        self.supervisor.shard_report(self.owner(shard), shard)
    }

    /// `None` if it has no replica.
    pub fn max_age_history(&self) -> Option<MaxAgeHistory> {
        let histories = self.workers.iter().filter_map(Worker::max_age_history);
        histories.max_by_key(|&(version, _)| version).map(|(_, history)| history)
    }

    pub fn newest_max_ages(&self) -> Option<MaxAgeRules> {
        self.workers.iter().filter_map(Worker::newest_max_ages).max_by_key(|list| list.version)
    }

    pub fn pledge(&self, shard: ShardId) -> Option<Pledge> {
        self.owner(shard).pledge(shard)
    }

    pub fn snapshot(&mut self, shard: ShardId) -> Option<SnapshotReader> {
        self.supervisor.snapshot(&mut self.workers[self.supervisor.workers().owner(shard)], shard)
    }

    pub fn stored_log(&self, shard: ShardId, after: u64) -> Option<StoredLog> {
        self.supervisor.stored_log(self.owner(shard), shard, after)
    }

    pub fn peek(&self, shard: ShardId, query: Query) -> Option<Read> {
        self.supervisor.peek(self.owner(shard), shard, query)
    }
}
