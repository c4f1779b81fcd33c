//! What `/metrics` exports. Nothing is labelled by shard or by peer, so the output stays small.
//!
//! `docs/operating/monitoring.md` lists every metric, and a test holds it to that.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use flotilla_multiraft::admission::Admission;
use flotilla_multiraft::{Condition, Counters, LeaderChanges, Reason};
use flotilla_shard::{Engine, RowCache};
use flotilla_types::{NodeId, WallTime};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::metrics::{MetricType, TypedMetric};
use prometheus_client::registry::Registry;
use tokio::runtime::Handle;

use super::loop_meter::{LoopMeter, MOST_LOOPS};
use crate::driver::{HostHandle, Status};
use crate::feed::metrics::FeedMetrics;
use crate::groups::metrics::GroupMetrics;
use crate::os::{clock, process};
use crate::server::limits::connections::ConnectionBudget;
use crate::server::limits::refusals::Refusals;
use crate::subscribe::metrics::SubscriptionMetrics;

/// What the node's own threads count. The host keeps its own counters.
pub struct Metrics {
    pub turn_seconds: Histogram,
    pub loops: [LoopMeter; MOST_LOOPS],
    /// The share of its time that it has lately spent in turns.
    pub busiest_loop: Gauge<f64, AtomicU64>,
    pub fsync_seconds: Histogram,
    pub fsyncs: Counter,
    pub log_written_bytes: Counter,
    pub frames_dropped: Counter,
    pub subscriptions: SubscriptionMetrics,
    pub feeds: FeedMetrics,
    pub groups: GroupMetrics,
    pub forwarded: Counter,
    pub forwarded_on_streams: Counter,
    pub lookups: PoolMetrics,
    pub fetches: PoolMetrics,
    pub log_bytes: Gauge,
    pub disk_free_bytes: Gauge,
    pub purged_through_seconds: Gauge,
    pub purge_overdue_seconds: Gauge,
    pub background_budget: Gauge,
}

/// Of a pool that reads from the engine. Clones share the counts.
#[derive(Clone, Default)]
pub struct PoolMetrics {
    pub tasks: Counter,
    pub disk_reads: Counter,
    pub submissions: Counter,
}

impl Default for Metrics {
    fn default() -> Metrics {
        let from_50_microseconds = || Histogram::new(exponential_buckets(50e-6, 2.0, 17));
        Metrics {
            turn_seconds: from_50_microseconds(),
            loops: Default::default(),
            busiest_loop: Gauge::default(),
            fsync_seconds: from_50_microseconds(),
            fsyncs: Counter::default(),
            log_written_bytes: Counter::default(),
            frames_dropped: Counter::default(),
            subscriptions: SubscriptionMetrics::default(),
            feeds: FeedMetrics::default(),
            groups: GroupMetrics::default(),
            forwarded: Counter::default(),
            forwarded_on_streams: Counter::default(),
            lookups: PoolMetrics::default(),
            fetches: PoolMetrics::default(),
            log_bytes: Gauge::default(),
            disk_free_bytes: Gauge::default(),
            purged_through_seconds: Gauge::default(),
            purge_overdue_seconds: Gauge::default(),
            background_budget: Gauge::default(),
        }
    }
}

/// Gathers every metric when it is scraped.
pub struct Exporter {
    pub metrics: Arc<Metrics>,
    pub host: Arc<HostHandle>,
    pub rows: Arc<OnceLock<RowCache>>,
    pub admission: Arc<Admission>,
    pub connections: Arc<ConnectionBudget>,
    pub engine: Arc<OnceLock<Arc<dyn Engine>>>,
}

impl Exporter {
    /// Encoding the registry waits for the disk and for the loops, so it needs a blocking task.
    pub fn into_registry(self) -> Registry {
        let mut registry = Registry::default();
        registry.register_collector(Box::new(self));
        registry
    }

    /// Left out if a loop does not answer promptly, since no figure would be true.
    #[rustfmt::skip]
    fn encode_shards(&self, out: &mut Page) -> fmt::Result {
        let ask = async { tokio::time::timeout(Duration::from_secs(1), self.host.report()).await };
        let Ok(Some(report)) = Handle::current().block_on(ask) else { return Ok(()) };
        let hottest = report.loads.iter().map(|&(_, load)| load).max().unwrap_or(0);
        out.gauge("flotilla_under_replicated", "Shards led here with a voter missing, down, stopped or catching up", report.under_replicated.len() as u64)?;
        out.gauge("flotilla_standbys_behind", "Shards led here whose copy in the standby region is missing, or over 5 s behind", report.standbys.behind.into())?;
        let lag_ms = if report.standbys.is_lag_unknown { f64::INFINITY } else { report.standbys.lag.as_millis() as f64 };
        out.add("flotilla_standby_lag_milliseconds", "The longest that such a copy has been behind, or infinity if one has been since before it was led here", &ConstGauge::new(lag_ms))?;
        out.gauge("flotilla_hottest_shard_requests_per_second", "The load of the busiest shard led here", hottest)
    }

    #[rustfmt::skip]
    fn encode_node(&self, out: &mut Page) -> fmt::Result {
        let (own, load, refusals) = (&self.metrics, self.admission.in_flight(), Refusals::so_far());
        out.add("flotilla_write_seconds", "Time that a write spent in its leader", &self.host.latencies.writes)?;
        out.add("flotilla_read_seconds", "Time that a read spent in its leader", &self.host.latencies.reads)?;
        out.add("flotilla_turn_seconds", "Time that a turn of a loop took", &own.turn_seconds)?;
        out.gauge("flotilla_loops", "Threads that run the node's replicas at present", self.host.loops() as u64)?;
        out.add("flotilla_busiest_loop_share", "The share of its time that the busiest of them has lately spent in turns", &own.busiest_loop)?;
        let (meters, now) = (&own.loops[..=self.host.workers().get()], clock::moment());
        out.by_loop("flotilla_loop_busy_seconds", "Time that each loop has spent in turns", meters.iter().map(|it| ConstCounter::new(it.in_turns().as_secs_f64())))?;
        out.by_loop("flotilla_loop_turn_age_seconds", "How long each loop's turn under way has taken so far", meters.iter().map(|it| ConstGauge::new(it.in_this_turn(now).as_secs_f64())))?;
        out.add("flotilla_fsync_seconds", "Time to write and sync the shared log", &own.fsync_seconds)?;
        out.add("flotilla_fsyncs", "Syncs of the shared log", &own.fsyncs)?;
        out.add("flotilla_log_written_bytes", "Bytes appended to the shared log", &own.log_written_bytes)?;
        out.add("flotilla_frames_dropped", "Frames that found no link or a full queue", &own.frames_dropped)?;
        out.counter("flotilla_overloaded", "Requests refused as overloaded, at any limit", refusals.total())?;
        out.refusals("flotilla_refusals", "The same, by the limit that was reached", refusals)?;
        out.counter("flotilla_audit_left_out", "Events that the audit log only counted, or could not write", crate::audit::left_out())?;
        out.counter("flotilla_requests_failed", "Requests that failed here for want of a leader, a majority, time or space", self.host.latencies.failures.load(Relaxed))?;
        out.counter("flotilla_requests_dropped", "Requests dropped unread, because their time was up or their caller had left", self.host.dropped.load(Relaxed))?;
        out.gauge("flotilla_wait_limit_milliseconds", "Writes with a shorter timeout are taken only as fast as they can be answered in time; 0 if none are", self.admission.limits_waits_below().as_millis() as u64)?;
        out.add("flotilla_follows_refused", "Follows and subscriptions refused or ended because a node was overloaded, or their client was too slow", &own.subscriptions.refused)?;
        out.add("flotilla_subscriptions_catching_up", "Subscriptions that are not yet live", &own.subscriptions.joining)?;
        out.add("flotilla_subscription_reads", "Pages that subscriptions read to catch up", &own.subscriptions.reads)?;
        out.counter("flotilla_deliveries", "Records and changes of keys sent to subscribers by this node as leader", self.host.latencies.deliveries.counts().iter().sum())?;
        out.add("flotilla_delivery_lag_seconds", "The same, by how long the oldest in its message had waited", &self.host.latencies.deliveries)?;
        out.add("flotilla_feeds", "Change feeds that this node serves as a leader", &own.feeds.feeds)?;
        out.add("flotilla_feed_shards_behind", "Their shards here that are catching up", &own.feeds.shards_behind)?;
        out.add("flotilla_feed_fell_behind", "Times that a shard's changes were thrown away because a consumer was too slow", &own.feeds.fell_behind)?;
        out.add("flotilla_feed_changes", "Changes sent to feeds", &own.feeds.changes)?;
        out.add("flotilla_feed_read_bytes", "What feeds read of the store, to catch up and to find what has expired", &own.feeds.read_bytes)?;
        out.gauge_by_group("flotilla_group_lag_seconds", "A consumer group has acknowledged every change that is older than this", own.groups.lags())?;
        out.gauge_by_group("flotilla_group_members", "Its members", own.groups.members())?;
        out.add("flotilla_forwarded", "Calls passed on to another node", &own.forwarded)?;
        out.add("flotilla_forwarded_on_streams", "Those that shared a stream to that node", &own.forwarded_on_streams)?;
        out.add("flotilla_log_bytes", "Size of the shared log on disk", &own.log_bytes)?;
        out.add("flotilla_disk_free_bytes", "Free space on the data directory's disk", &own.disk_free_bytes)?;
        out.add("flotilla_purged_through_seconds", "Nothing that was removed before this time is in the node's files; 0 if it cannot say", &own.purged_through_seconds)?;
        out.add("flotilla_purge_overdue_seconds", "For how long past erase_within the node may have held removed data", &own.purge_overdue_seconds)?;
        out.add("flotilla_background_budget_bytes_per_second", "What the disk is believed to have to spare for background I/O", &own.background_budget)?;
        let engine = self.engine.get().map(|engine| engine.stats()).unwrap_or_default();
        out.gauge("flotilla_engine_bytes", "Size of the state engine on disk", engine.disk_bytes)?;
        out.gauge("flotilla_engine_sealed_bytes", "The part of that which is sealed history", engine.sealed_bytes)?;
        out.gauge("flotilla_engine_sorted_runs", "Places that a read may have to look", engine.sorted_runs)?;
        out.gauge("flotilla_engine_merging_bytes", "What the compactions that are due or under way have to rewrite", engine.compaction_debt_bytes)?;
        out.gauge("flotilla_engine_cache_bytes", "Memory that holds the engine's filters, indexes and blocks", engine.cache_bytes)?;
        let rows = self.rows.get().map(RowCache::stats).unwrap_or_default();
        out.gauge("flotilla_row_cache_bytes", "Memory that holds rows", rows.bytes)?;
        out.gauge("flotilla_row_cache_rows", "Partitions, items, logs and blocks that have a row", rows.rows)?;
        out.counter("flotilla_row_cache_evictions", "Rows evicted for want of memory", rows.evictions)?;
        out.add("flotilla_lookups", "Short reads that memory could not answer", &own.lookups.tasks)?;
        out.add("flotilla_lookup_disk_reads", "Reads of the disk that they made in batches", &own.lookups.disk_reads)?;
        out.add("flotilla_lookup_batches", "Times that they waited for the disk together", &own.lookups.submissions)?;
        out.add("flotilla_fetches", "Times that a write waited for what memory did not know", &own.fetches.tasks)?;
        out.add("flotilla_fetch_disk_reads", "Reads of the disk that they made in batches", &own.fetches.disk_reads)?;
        out.gauge("flotilla_requests_in_flight", "Requests admitted and not yet answered, but for those that wait for slow copysets, another leader or the disk", load.requests as u64)?;
        out.gauge("flotilla_request_bytes_in_flight", "Bytes charged for those requests", load.bytes as u64)?;
        out.gauge("flotilla_connection_bytes", "Bytes charged for open connections, calls and followers", self.connections.bytes() as u64)?;
        out.gauge("process_resident_memory_bytes", "Resident memory", process::resident_bytes().unwrap_or(0))?;
        out.add("process_cpu_seconds", "User and system time", &ConstCounter::new(process::cpu_seconds()))
    }
}

#[rustfmt::skip]
fn encode_host(host: &Counters, out: &mut Page) -> fmt::Result {
    out.counter("flotilla_writes", "Writes served as leader", host.writes)?;
    out.counter("flotilla_reads", "Reads served as leader", host.reads)?;
    out.counter("flotilla_retries_remembered", "Retries of finished writes that were answered from memory", host.retries_remembered)?;
    out.counter("flotilla_retries_joined", "Retries that were joined to a write still in the log", host.retries_joined)?;
    out.counter("flotilla_fast_path_writes", "Writes proposed on the fast path", host.fast_writes)?;
    out.counter("flotilla_fast_path_reads", "Reads confirmed on the fast path", host.fast_reads)?;
    out.counter("flotilla_fast_path_exceptions", "Appends that a follower here handed to the ordinary path", host.exceptions)?;
    out.counter("flotilla_ordinary_path_visits", "Times that the ordinary path has run a replica", host.visits)?;
    out.counter("flotilla_refused", "Requests that the host refused or redirected", host.refused)?;
    out.counter("flotilla_proposed_bytes", "Bytes proposed as leader", host.proposed_bytes)?;
    out.counter("flotilla_commit_microseconds", "Time from proposal to reply, over all writes", host.commit_micros)?;
    out.counter("flotilla_entries_applied", "Raft entries applied, in any role", host.entries_applied)?;
    out.counter("flotilla_elections", "Elections won, other than by a leader transfer", host.elections)?;
    out.counter("flotilla_transfers", "Leaderships received by a leader transfer", host.transfers)?;
    out.leader_changes(&host.leader_changes)?;
    out.counter("flotilla_frames_sent", "Frames sent to other nodes", host.frames_sent)?;
    out.counter("flotilla_frames_received", "Frames received from other nodes", host.frames_received)?;
    out.counter("flotilla_bad_frames", "Frames dropped as malformed", host.bad_frames)?;
    out.counter("flotilla_altered_appends", "Appends refused because memory, here or at their leader, had altered an entry", host.altered_appends)?;
    out.counter("flotilla_checkpoints", "Checkpoints written", host.checkpoints)?;
    out.counter("flotilla_snapshots_sent", "Snapshots sent", host.snapshots_sent)?;
    out.counter("flotilla_snapshots_installed", "Snapshots installed", host.snapshots_installed)?;
    out.counter("flotilla_rebases", "Times that a replica here skipped to its leader's log, and became log-only", host.rebases)?;
    out.counter("flotilla_bad_blocks", "Blocks of the state engine that failed a checksum or could not be read", host.bad_blocks)?;
    out.counter("flotilla_catch_up_received_bytes", "Bytes received to catch up", host.catch_up_bytes_received)?;
    out.counter("flotilla_scrubs", "Scrubs completed as leader", host.scrubs)?;
    out.counter("flotilla_scrub_mismatches", "Scrubs that found replicas to differ", host.scrub_mismatches)?;
    out.gauge("flotilla_replicas", "Replicas on this node", host.replicas)?;
    out.gauge("flotilla_leaders", "Shards that this node leads", host.leaders)?;
    out.gauge("flotilla_leaderless", "Replicas on this node that know no leader", host.leaderless)?;
    out.gauge("flotilla_rejoining", "Replicas on this node whose strict rejoin is not over", host.rejoining)?;
    out.gauge("flotilla_quarantined", "Replicas on this node that an old or damaged disk left or that recover passed over, and that never vote", host.quarantined)?;
    out.gauge("flotilla_stopped_replicas", "Replicas on this node that vote, but neither apply nor answer", host.stopped)?;
    out.gauge("flotilla_log_only_replicas", "Replicas on this node that vote with their log alone, while they are refilled", host.log_only)?;
    out.gauge("flotilla_buffered_bytes", "State that the next checkpoint will take", host.buffered_bytes)?;
    out.gauge("flotilla_subscriptions", "Live subscriptions and follows of shards led here", host.subscriptions)?;
    out.gauge("flotilla_cached_entry_bytes", "Applied entries kept for followers", host.cached_bytes)?;
    out.gauge("flotilla_piece_bytes", "Large appends that wait for room on a link, or have partly come", host.piece_bytes)?;
    out.gauge("flotilla_unflushed_bytes", "Log or state that awaits a checkpoint", host.unflushed_bytes)
}

#[rustfmt::skip]
fn encode_condition(condition: &Condition, out: &mut Page) -> fmt::Result {
    let catch_up = condition.catch_up.unwrap_or_default();
    let pressure = condition.pressure;
    out.add("flotilla_storage_pressure", "The highest of its three parts. Writers are slowed from 0.5, and refused at 1", &ConstGauge::new(pressure.level()))?;
    out.add("flotilla_checkpoint_pressure", "The part of storage pressure that is due to checkpoints", &ConstGauge::new(pressure.checkpoints))?;
    out.add("flotilla_compaction_pressure", "The part that is due to compaction", &ConstGauge::new(pressure.compaction))?;
    out.add("flotilla_space_pressure", "The part that is due to a lack of free space", &ConstGauge::new(pressure.space))?;
    out.gauge("flotilla_disk_full", "1 while free space is below the reserve", condition.disk_full.into())?;
    out.gauge("flotilla_max_ages_unconfirmed", "1 while no rule for maximum ages is in force, since the directory was recovered", condition.max_ages_unconfirmed.into())?;
    out.gauge("flotilla_disk_stalled", "1 while the disk takes too long to answer", condition.disk_stalled.into())?;
    out.gauge("flotilla_unproved", "1 from a start that could not prove the disk current, until every shard has confirmed it", condition.unproved.into())?;
    out.gauge("flotilla_duplicate_peer", "1 while a peer is kept out because a second process runs under its id", condition.duplicate.is_some().into())?;
    out.gauge("flotilla_disk_damaged", "1 while the state engine is damaged and the node waits to be refilled", condition.damaged.into())?;
    out.gauge("flotilla_leader_capacity_sixteenths", "How much of its share of leadership the node can carry", condition.capacity.0.into())?;
    let is_slow = !matches!(condition.limited_by, None | Some(Reason::Retiring | Reason::DiskFull));
    out.gauge("flotilla_yielded_sixteenths", "How much of its leadership the node has given up for being slow", if is_slow { 16 - u64::from(condition.capacity.0) } else { 0 })?;
    out.add("flotilla_clock_seconds", "This node's wall clock", &ConstGauge::new(WallTime::now().0 as f64 / 1e3))?;
    out.add("flotilla_clock_skew_seconds", "How far that is ahead of its neighbours' median", &ConstGauge::new(condition.clock_skew_ms as f64 / 1e3))?;
    out.gauge("flotilla_catch_up_shards", "Replicas on this node that are catching up", catch_up.shards_left)?;
    out.gauge("flotilla_catch_up_remaining_bytes", "What they have yet to receive, roughly", catch_up.bytes_left)
}

impl Collector for Exporter {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        // Nothing is proved until the log has been read.
        let condition = Condition { unproved: true, ..Condition::default() };
        let status = self.host.status().unwrap_or(Status { condition, ..Status::default() });
        let mut out = Page(encoder);
        let up = status.neighbours_up().count();
        out.gauge(
            "flotilla_peers",
            "Nodes that share a shard with this one",
            status.neighbours.len() as u64,
        )?;
        out.gauge("flotilla_peers_up", "Those of them that it hears from", up as u64)?;
        let awaited = |is_emptied| {
            let peers = status.awaited_peers.iter().filter(|it| it.0.is_emptied() == is_emptied);
            let zeros = status.neighbours.iter().map(|&it| (it, 0));
            BTreeMap::from_iter(zeros.chain(peers.map(|(peer, &count)| (peer.node(), count))))
        };
        out.gauge_by_peer(
            "flotilla_awaiting_peer",
            "Replicas here that wait to be confirmed by this peer, which is out of reach",
            &awaited(false),
        )?;
        out.gauge_by_peer(
            "flotilla_awaiting_emptied_peer",
            "Replicas here that this peer cannot confirm, since it is back without its data",
            &awaited(true),
        )?;
        encode_host(&status.counters, &mut out)?;
        encode_condition(&status.condition, &mut out)?;
        self.encode_shards(&mut out)?;
        self.encode_node(&mut out)
    }
}

impl fmt::Debug for Exporter {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Exporter").finish_non_exhaustive()
    }
}

struct Page<'a>(DescriptorEncoder<'a>);

impl Page<'_> {
    fn add(&mut self, name: &str, help: &str, metric: &impl EncodeMetric) -> fmt::Result {
        metric.encode(self.0.encode_descriptor(name, help, None, metric.metric_type())?)
    }

    fn counter(&mut self, name: &str, help: &str, value: u64) -> fmt::Result {
        self.add(name, help, &ConstCounter::new(value))
    }

    fn by_loop<M: EncodeMetric + TypedMetric>(
        &mut self,
        name: &str,
        help: &str,
        metrics: impl Iterator<Item = M>,
    ) -> fmt::Result {
        let mut family = self.0.encode_descriptor(name, help, None, M::TYPE)?;
        metrics
            .zip(0u32..)
            .try_for_each(|(it, number)| it.encode(family.encode_family(&[("loop", number)])?))
    }

    fn refusals(&mut self, name: &str, help: &str, refusals: Refusals) -> fmt::Result {
        let mut family = self.0.encode_descriptor(name, help, None, MetricType::Counter)?;
        refusals.by_limit().try_for_each(|(limit, count)| {
            ConstCounter::new(count).encode(family.encode_family(&[("limit", limit.name())])?)
        })
    }

    fn leader_changes(&mut self, changes: &LeaderChanges) -> fmt::Result {
        let (name, help) = ("flotilla_leader_changes", "Leaderships given up, and elections won");
        let mut family = self.0.encode_descriptor(name, help, None, MetricType::Counter)?;
        Reason::ALL.iter().try_for_each(|&reason| {
            let count = ConstCounter::new(changes.of(reason));
            count.encode(family.encode_family(&[("reason", reason.name())])?)
        })
    }

    fn gauge_by_peer(
        &mut self,
        name: &str,
        help: &str,
        values: &BTreeMap<NodeId, u64>,
    ) -> fmt::Result {
        let mut family = self.0.encode_descriptor(name, help, None, MetricType::Gauge)?;
        values.iter().try_for_each(|(peer, &value)| {
            ConstGauge::new(value as i64).encode(family.encode_family(&[("peer", peer.0)])?)
        })
    }

    fn gauge_by_group(
        &mut self,
        name: &str,
        help: &str,
        values: Vec<(String, u64)>,
    ) -> fmt::Result {
        let mut family = self.0.encode_descriptor(name, help, None, MetricType::Gauge)?;
        values.into_iter().try_for_each(|(group, value)| {
            ConstGauge::new(value as i64).encode(family.encode_family(&[("group", group)])?)
        })
    }

    fn gauge(&mut self, name: &str, help: &str, value: u64) -> fmt::Result {
        self.add(name, help, &ConstGauge::new(value as i64))
    }
}
