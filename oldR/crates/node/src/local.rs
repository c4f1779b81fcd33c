//! This node, as the control plane sees it. Its calls skip admission, so load cannot starve them.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use flotilla_control::LocalNode;
use flotilla_disk::Disk;
use flotilla_multiraft::admission::Admitted;
use flotilla_multiraft::{
    HighWater, Host, Input, MaxAgeHistory, Operation, PeerReport, Reply, Report, ShardReport,
};
use flotilla_proto::internal::v1::{Activity, DiskUsage};
use flotilla_shard::{Command, Engine};
use flotilla_types::{Answer, Epoch, Error, MaxAgeRules, NodeId, Query, ShardId, Write, Written};

use crate::host::{Call, HostHandle, Mailbox};
use crate::limits::refusals::Refusals;
use crate::{clock, process};

pub struct Local(pub Arc<HostHandle>, pub Storage);

pub struct Storage {
    pub disk: Arc<dyn Disk>,
    /// Empty until the node is a member.
    pub engine: Arc<OnceLock<Arc<dyn Engine>>>,
    pub reserve_bytes: u64,
}

impl Local {
    async fn call(
        &self,
        shard: ShardId,
        operation: Operation,
        timeout: Duration,
    ) -> Result<Reply, Error> {
        self.0.check_running()?;
        let call = Call { tag: 0, shard, operation };
        self.0.call(call, Admitted::default(), clock::moment() + timeout, Mailbox::default()).await
    }
}

impl LocalNode for Local {
    async fn write(
        &self,
        shard: ShardId,
        write: Write,
        timeout: Duration,
    ) -> Result<Written, Error> {
        write.validate()?;
        match self.call(shard, Operation::Write(Command::write(&write)), timeout).await? {
            Reply::Written(written) => Ok(written),
            other => unreachable!("a write got {other:?}"),
        }
    }

    async fn read(&self, shard: ShardId, query: Query, timeout: Duration) -> Result<Answer, Error> {
        match self.call(shard, Operation::Read(query), timeout).await? {
            Reply::Answer(answer) => Ok(answer),
            other => unreachable!("a read got {other:?}"),
        }
    }

    async fn report(&self) -> Option<Report> {
        self.0.report().await
    }

    async fn shard_reports(&self, shards: Vec<ShardId>) -> Option<Vec<(ShardId, ShardReport)>> {
        let report = |host: &Host, shard| Some((shard, host.shard_report(shard)?));
        self.0.inspect(move |host| shards.iter().filter_map(|&it| report(host, it)).collect()).await
    }

    async fn max_age_history(&self) -> Option<MaxAgeHistory> {
        self.0.inspect(|host| host.max_age_history()).await.flatten()
    }

    async fn newest_max_ages(&self) -> Option<MaxAgeRules> {
        self.0.inspect(|host| host.newest_max_ages()).await.flatten()
    }

    async fn max_ages_to_keep(&self) -> Option<(ShardId, MaxAgeRules)> {
        self.0.inspect(|host| host.max_ages_to_keep()).await.flatten()
    }

    async fn check_stoppable(&self) -> Result<(), String> {
        self.0.check_stoppable().await
    }

    fn rescue(&self, shard: ShardId, high_water: HighWater, epoch: Epoch) {
        self.0.input(Input::Rescue(shard, high_water, epoch));
    }

    fn start_afresh(&self, shard: ShardId, epoch: Epoch) {
        self.0.input(Input::StartAfresh(shard, epoch));
    }

    fn borrow_log(&self, shard: ShardId, node: NodeId, serial: u32, highest_term: u64) {
        self.0.input(Input::Borrow(shard, node, serial, highest_term));
    }

    fn keep_log(&self, shard: ShardId) {
        self.0.input(Input::KeepLog(shard));
    }

    fn fence(&self, shard: ShardId) {
        self.0.input(Input::Fence(shard));
    }

    fn excuse(&self, shard: ShardId) {
        self.0.input(Input::Excuse(shard));
    }

    fn peers(&self) -> Vec<PeerReport> {
        self.0.status().unwrap_or_default().peers
    }

    fn disk_usage(&self) -> Option<DiskUsage> {
        let Storage { disk, engine, reserve_bytes } = &self.1;
        Some(DiskUsage {
            data_bytes: engine.get().map_or(0, |engine| engine.stats().disk_bytes),
            free_bytes: disk.free_bytes().ok()?.saturating_sub(*reserve_bytes),
        })
    }

    fn activity(&self) -> Activity {
        Activity {
            uptime_micros: clock::moment().0,
            cpu_micros: (process::cpu_seconds() * 1e6) as u64,
            writes: self.0.latencies.writes.counts(),
            reads: self.0.latencies.reads.counts(),
            resident_bytes: process::resident_bytes().unwrap_or(0),
            refusals: (Refusals::so_far().by_limit().filter(|&(_, count)| count > 0))
                .map(|(limit, count)| (limit.name().into(), count))
                .collect(),
        }
    }
}
