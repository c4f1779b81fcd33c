//! This node, as the control plane sees it. Its calls skip admission, so load cannot starve them.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use flotilla_control::LocalNode;
use flotilla_disk::Disk;
use flotilla_multiraft::admission::Admitted;
use flotilla_multiraft::{
    Condition, HighWater, Input, MaxAgeHistory, Operation, Order, PeerReport, PurgeStatus,
    ReplicaOrder, Reply, Report, ShardReport, StoredLog,
};
use flotilla_placement::ClusterMap;
use flotilla_proto::internal::v1::{Activity, DiskUsage};
use flotilla_proto::v1;
use flotilla_proto::v1::PartitionLoad;
use flotilla_shard::{Command, Engine, SlotRange};
use flotilla_types::{Answer, Error, MaxAgeRules, NodeId, Query, ShardId, Write, Written};
use tonic::Status;

use crate::driver::{Call, HostHandle, Mailbox};
use crate::lifecycle::never_restored::Declaration;
use crate::lifecycle::stamp_places::StampPlaces;
use crate::lifecycle::torn_log::TornLog;
use crate::os::{clock, process};
use crate::purge::Purges;
use crate::server::limits::refusals::Refusals;

#[derive(Clone)]
pub struct Local(pub Arc<HostHandle>, pub Storage);

#[derive(Clone)]
pub struct Storage {
    pub disk: Arc<dyn Disk>,
    /// Empty until the node is a member.
    pub engine: Arc<OnceLock<Arc<dyn Engine>>>,
    pub reserve_bytes: u64,
    pub purges: Arc<Purges>,
    pub stamp_places: Arc<StampPlaces>,
    /// As the node has started, but for its declaration.
    pub safeguards: v1::Safeguards,
    pub declaration: Arc<Declaration>,
    pub torn_log: Arc<TornLog>,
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
        match self.call(shard, Operation::Read(query), timeout).await?.decoded() {
            Reply::Answer(answer) => Ok(answer),
            other => unreachable!("a read got {other:?}"),
        }
    }

    async fn report(&self) -> Option<Report> {
        self.0.report().await
    }

    async fn shard_reports(&self, shards: Vec<ShardId>) -> Option<Vec<(ShardId, ShardReport)>> {
        let workers = self.0.workers();
        let reports = self.0.ask_each(move |worker, hub| {
            let owned = shards.iter().filter(|&&shard| workers.owner(shard) == worker.number());
            let report = |&shard| Some((shard, hub.lock().supervisor.shard_report(worker, shard)?));
            Vec::from_iter(owned.filter_map(report))
        });
        let mut reports = Vec::from_iter(reports.await?.into_iter().flatten());
        reports.sort_by_key(|&(shard, _)| shard);
        Some(reports)
    }

    async fn departed_reports(&self, shards: Vec<ShardId>) -> Option<Vec<(ShardId, ShardReport)>> {
        let reports = self.0.ask_each(move |worker, _| worker.departed_reports(&shards)).await?;
        Some(reports.into_iter().flatten().collect())
    }

    async fn removed_serials(&self, shards: Vec<ShardId>) -> Option<Vec<(ShardId, u32)>> {
        Some(self.0.ask_each(move |worker, _| worker.removed_serials(&shards)).await?.concat())
    }

    async fn held_shards(&self) -> Option<Vec<ShardId>> {
        Some(self.0.ask_each(|worker, _| worker.held_shards()).await?.concat())
    }

    async fn max_age_history(&self) -> Option<MaxAgeHistory> {
        let histories = self.0.ask_each(|worker, _| worker.max_age_history()).await?;
        Some(histories.into_iter().flatten().max_by_key(|&(version, _)| version)?.1)
    }

    async fn newest_max_ages(&self) -> Option<MaxAgeRules> {
        let lists = self.0.ask_each(|worker, _| worker.newest_max_ages()).await?;
        lists.into_iter().flatten().max_by_key(|list| list.version)
    }

    async fn check_stoppable(&self) -> Result<(), String> {
        self.0.check_stoppable().await
    }

    fn give_map(&self, map: Arc<ClusterMap>) {
        self.0.input(Input::Map(map));
    }

    fn rescue(&self, shard: ShardId, high_water: HighWater) {
        self.0.input(Input::Order(shard, Order::Replica(ReplicaOrder::Rescue(high_water))));
    }

    fn start_afresh(&self, shard: ShardId) {
        self.0.input(Input::Order(shard, Order::StartAfresh));
    }

    fn borrow_log(&self, shard: ShardId, node: NodeId, serial: u32, highest_term: u64) {
        let borrow = ReplicaOrder::Borrow { node, serial, planned_in: highest_term };
        self.0.input(Input::Order(shard, Order::Replica(borrow)));
    }

    async fn stored_log(&self, shard: ShardId, after: u64) -> Option<StoredLog> {
        let owner = self.0.workers().owner(shard);
        self.0
            .ask(owner, move |worker, hub| hub.lock().supervisor.stored_log(worker, shard, after))
            .await?
    }

    fn keep_log(&self, shard: ShardId) {
        self.0.input(Input::Order(shard, Order::KeepLog));
    }

    fn fence(&self, shard: ShardId) {
        self.0.input(Input::Order(shard, Order::Replica(ReplicaOrder::Fence)));
    }

    fn excuse(&self, shard: ShardId) {
        self.0.input(Input::Order(shard, Order::Replica(ReplicaOrder::Excuse)));
    }

    fn safeguards(&self) -> v1::Safeguards {
        let disk_never_restored = self.1.declaration.is_in_force();
        let waits_after_reboot = self.1.safeguards.waits_after_reboot && !disk_never_restored;
        // A declaration stands only if a synced stamp has shown that nothing acknowledged is missing.
        let torn_log = self.1.torn_log.is_noted() && !disk_never_restored;
        v1::Safeguards { disk_never_restored, waits_after_reboot, torn_log, ..self.1.safeguards }
    }

    async fn vouch(&self) -> Option<Result<Condition, String>> {
        let condition = self.0.inspect(|host| host.condition()).await?;
        if condition.unproved && !condition.restored {
            let places = self.1.stamp_places.clone();
            let deleted = tokio::task::spawn_blocking(move || places.delete_others()).await.ok()?;
            if let Err(refusal) = deleted {
                return Some(Err(refusal.to_string()));
            }
        }
        self.0.input(Input::Vouch);
        Some(Ok(condition))
    }

    fn peers(&self) -> Vec<PeerReport> {
        self.0.status().unwrap_or_default().peers
    }

    fn peers_heard(&self) -> Vec<NodeId> {
        self.0.status().unwrap_or_default().peers_heard
    }

    async fn purge(&self, ticket: u64, seal: bool) -> Option<(u64, bool)> {
        self.1.purges.ask(ticket, seal).await
    }

    async fn purge_status(&self) -> Option<PurgeStatus> {
        self.1.purges.status().await
    }

    async fn give_up_damage(
        &self,
        request: v1::GiveUpDamageRequest,
    ) -> Result<v1::GiveUpDamageReply, Status> {
        let this = self.clone();
        // A caller that leaves must not leave the work half done.
        let work = tokio::spawn(async move {
            let starting = || Status::unavailable("the node is still starting");
            let _turn = this.1.purges.giving_up.lock().await;
            let shards = this.held_shards().await.ok_or_else(starting)?;
            let replicas = this.shard_reports(shards).await.ok_or_else(starting)?;
            let engine = this.1.engine.get().ok_or_else(starting)?.clone();
            let (host, disk) = (this.0.clone(), this.1.disk.clone());
            crate::give_up::GiveUp { host, engine, disk, replicas }.run(request).await
        });
        work.await.map_err(|it| Status::internal(it.to_string()))?
    }

    async fn shard_bytes(&self) -> Option<Vec<(ShardId, u64)>> {
        let mut replicas = self.shard_reports(self.held_shards().await?).await?;
        replicas.retain(|(_, it)| it.stopped.is_none() && !it.quarantined);
        let view = self.1.engine.get()?.view();
        let size = move |(shard, ShardReport { slot, tokens, .. })| {
            (shard, SlotRange { slot, tokens }.stored_bytes(&*view))
        };
        tokio::task::spawn_blocking(|| replicas.into_iter().map(size).collect()).await.ok()
    }

    fn disk_usage(&self) -> Option<DiskUsage> {
        let Storage { disk, engine, reserve_bytes, .. } = &self.1;
        let free_bytes = disk.free_bytes().ok()?;
        Some(DiskUsage {
            data_bytes: engine.get().map_or(0, |engine| engine.stats().disk_bytes),
            free_bytes: free_bytes.saturating_sub(*reserve_bytes),
            short_bytes: reserve_bytes.saturating_sub(free_bytes),
        })
    }

    async fn sample_partitions(&self, window: Duration) -> Vec<PartitionLoad> {
        self.0.sampler.sample(window).await
    }

    async fn audit_lines(
        &self,
        wanted: v1::AuditRequest,
        most_bytes: usize,
    ) -> std::io::Result<(Vec<String>, bool)> {
        // While the disk hangs, each read would keep one of the few threads, even once its caller has gone.
        static ONE_AT_A_TIME: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
        let turn = ONE_AT_A_TIME.lock().await;
        let read = move || (crate::audit::read(&wanted, most_bytes), turn).0;
        tokio::task::spawn_blocking(read).await?
    }

    fn slow_requests(&self, user: Option<&str>) -> Vec<v1::SlowRequest> {
        self.0.slow.requests(user)
    }

    fn activity(&self) -> Activity {
        Activity {
            uptime_micros: clock::moment().0,
            cpu_micros: (process::cpu_seconds() * 1e6) as u64,
            writes: self.0.latencies.writes.counts(),
            reads: self.0.latencies.reads.counts(),
            deliveries: self.0.latencies.deliveries.counts(),
            subscriptions: self.0.status().map_or(0, |it| it.counters.subscriptions),
            subscriptions_behind: self.0.subscriptions.joining.get() as u64,
            subscriptions_shed: self.0.subscriptions.refused.get(),
            failures: self.0.latencies.failures.load(std::sync::atomic::Ordering::Relaxed),
            resident_bytes: process::resident_bytes().unwrap_or(0),
            refusals: (Refusals::so_far().by_limit().filter(|&(_, count)| count > 0))
                .map(|(limit, count)| (limit.name().into(), count))
                .collect(),
        }
    }
}
