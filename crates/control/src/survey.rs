//! How the cluster is now, learnt by asking its nodes. It needs no directory, and a node that does
//! not answer promptly counts as down. So does one whose disk is of another history.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use flotilla_multiraft::{Kept, Report, ShardReport, StopReason};
use flotilla_placement::{ClusterMap, DiskNames, NodeInfo, NodeState, NodeSurvey};
use flotilla_proto::metadata::pinned;
use flotilla_proto::v1;
use flotilla_security::Dialer;
use flotilla_types::{Epoch, EpochStart, FormatVersion, HistoryName, NodeId, ShardId, WallTime};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::timeout;
use tonic::Status;

use crate::control::Shared;
use crate::dial::{Client, FAN_OUT, call};
use crate::{LocalNode, blocking, hold, names, overview, racks, spread, wire};

const PATIENCE: Duration = Duration::from_secs(1);
/// How much longer a survey waits for a node that it has reached and a neighbour hears, and so is only slow.
const GRACE: Duration = Duration::from_secs(2);
/// Answers queue behind each other at the node that asks.
const PATIENCE_PER_NODE: Duration = Duration::from_millis(2);
/// Between the surveys that clients ask a node for, so that it makes at most 250 calls a second.
const INTERVAL_PER_NODE: Duration = Duration::from_millis(4);
const SHORTEST_INTERVAL: Duration = Duration::from_millis(50);
/// A question about one shard dials its nodes, so a node answers at most 100 a second.
pub(crate) const LOCATE_COST: Duration = Duration::from_millis(10);
/// When more than one node in this many has failed, it is an outage to wait out, not a death to mend.
const OUTAGE_ONE_IN: usize = 4;

/// Each region is judged by itself: `failed_nodes` are of the one that `node` is in.
pub(crate) fn is_outage(map: &ClusterMap, node: NodeId, failed_nodes: usize) -> bool {
    failed_nodes > (holders_beside(map, node).count() / OUTAGE_ONE_IN).max(1)
}

/// The nodes of the same region as `node` that are meant to hold replicas.
pub(crate) fn holders_beside(map: &ClusterMap, node: NodeId) -> impl Iterator<Item = NodeId> {
    let holders = map.nodes().iter().filter(|it| it.state.holds_replicas()).map(|it| it.id);
    holders.filter(move |&it| map.role(it).is_far == map.role(node).is_far)
}

/// How long a survey of so many nodes waits for each.
pub(crate) fn patience(nodes: usize) -> Duration {
    PATIENCE + PATIENCE_PER_NODE * nodes as u32
}

/// A survey, with the map that it followed.
pub(crate) struct Snapshot {
    pub map: Arc<ClusterMap>,
    pub survey: Survey,
    pub status: v1::ClusterStatus,
}

/// A survey that began after this call, and that other callers may share.
pub(crate) async fn shared<L>(node: &Shared<L>) -> Arc<Snapshot> {
    let (dialer, seat) = (node.settings.dialer.clone(), node.seat.clone());
    let take = async move {
        let mut map = seat.membership().expect("a member stays a member").map;
        let (mut survey, mut strangers) = Survey::take_with_strangers(&dialer, &map, None).await;
        // This node may be unable to store maps, and would miss the shards that newer nodes lead.
        if let Some(newer) = survey.newer_map(&dialer, &map).await
            && !present(&newer).map(|it| it.id).eq(present(&map).map(|it| it.id))
        {
            (survey, strangers) = Survey::take_with_strangers(&dialer, &newer, None).await;
            map = Arc::new(newer);
        }
        // With 40,000 shards this takes over 10 ms, and clients' calls share this thread.
        blocking(move || {
            let mut status = survey.status(&map);
            for node in &mut status.nodes {
                node.other_name = strangers.remove(&NodeId(node.id)).map(HistoryName::to_field);
            }
            Snapshot { status, map, survey }
        })
        .await
    };
    node.surveys.run(interval(&node.member().map), take).await
}

/// The least time between two occasions on which a client has this node call all the others.
pub(crate) fn interval(map: &ClusterMap) -> Duration {
    (INTERVAL_PER_NODE * present(map).count() as u32).max(SHORTEST_INTERVAL)
}

#[derive(Default)]
pub(crate) struct Survey {
    pub reports: BTreeMap<NodeId, wire::NodeReport>,
}

impl Survey {
    pub async fn take(dialer: &Dialer, map: &ClusterMap) -> Survey {
        Survey::take_with_strangers(dialer, map, None).await.0
    }

    /// Also returns the nodes that answered from a disk of another history, with its name. A node under the name
    /// `expected` is not one of those, and nor is one under any name that a node of `map`'s has promised.
    pub async fn take_with_strangers(
        dialer: &Dialer,
        map: &ClusterMap,
        expected: Option<HistoryName>,
    ) -> (Survey, BTreeMap<NodeId, Option<HistoryName>>) {
        let patience = patience(map.nodes().len());
        let (mut asks, heard) = (Vec::new(), &Mutex::new(BTreeSet::<u32>::new()));
        for seat in present(map) {
            let request = pinned(wire::Empty {}, map.cluster());
            asks.push(async move {
                let is_connected = &AtomicBool::new(false);
                let ask = |mut node: Client| async move {
                    is_connected.store(true, Relaxed);
                    node.report(request).await
                };
                let is_slow = || is_connected.load(Relaxed) && heard.lock().contains(&seat.id.0);
                let report = {
                    let mut answer = pin!(call(dialer, &seat.addr, patience + GRACE, ask));
                    match timeout(patience, &mut answer).await {
                        Ok(answer) => answer.ok()?,
                        Err(_) if is_slow() => answer.await.ok()?,
                        Err(_) => return None,
                    }
                };
                heard.lock().extend(&report.neighbours_up);
                (report.id == seat.id.0).then_some((seat.id, report))
            });
        }
        let answers: Vec<_> = stream::iter(asks).buffer_unordered(FAN_OUT).collect().await;
        let mut reports = BTreeMap::from_iter(answers.into_iter().flatten());
        let disks = reports.values().map(|report| names::from_wire(&report.names));
        let ours = disks.filter(|disk| map.lineage().includes(disk));
        let next = BTreeSet::from_iter(ours.flat_map(|disk| disk.promised).chain(expected));
        let mut strangers = BTreeMap::new();
        reports.retain(|&node, report| {
            let disk = names::from_wire(&report.names);
            let is_ahead = disk.held.is_some_and(|name| next.contains(&name));
            let is_kin = is_ahead || is_of(map, node, &disk, report);
            strangers.extend((!is_kin).then_some((node, disk.held)));
            is_kin
        });
        (Survey { reports }, strangers)
    }

    async fn newer_map(&self, dialer: &Dialer, map: &ClusterMap) -> Option<ClusterMap> {
        let ahead = self.reports.iter().filter(|(_, it)| it.map_version > map.version());
        let (&node, _) = ahead.max_by_key(|(_, it)| it.map_version)?;
        let newer = spread::whole_map(dialer, &map.node(node)?.addr, PATIENCE).await.ok()?;
        (newer.cluster() == map.cluster()).then_some(newer)
    }

    pub fn is_up(&self, node: NodeId) -> bool {
        self.reports.contains_key(&node)
    }

    pub fn is_about_to_stop(&self, node: NodeId) -> bool {
        self.reports.get(&node).is_some_and(|report| report.about_to_stop)
    }

    pub fn is_heard_by_a_neighbour(&self, node: NodeId) -> bool {
        self.reports.values().any(|report| report.neighbours_up.contains(&node.0))
    }

    /// As their leaders see it.
    pub fn under_replicated(&self) -> BTreeSet<ShardId> {
        self.reports.values().flat_map(|r| &r.under_replicated).copied().map(ShardId).collect()
    }

    /// The leader of each shard that has one.
    pub fn leaders(&self) -> BTreeMap<ShardId, NodeId> {
        self.reports
            .iter()
            .flat_map(|(&node, r)| r.led.iter().map(move |&s| (ShardId(s), node)))
            .collect()
    }

    /// The same for showing to an operator. A shard that changed hands between two nodes' answers is in
    /// neither's list, so it counts as its successor's.
    pub fn leaders_and_successors(&self) -> BTreeMap<ShardId, NodeId> {
        let mut leaders = self.leaders();
        let handed_over = self.reports.values().flat_map(|report| &report.handed_over);
        for (&shard, &to) in handed_over.filter(|&(_, &to)| self.is_up(NodeId(to))) {
            leaders.entry(ShardId(shard)).or_insert(NodeId(to));
        }
        leaders
    }

    /// The shards that could still hand out a position from before `epoch`. A leader that has the
    /// map begins its epoch before any write, so a shard with no leader is safe if all its nodes have it.
    pub fn not_in_epoch(&self, map: &ClusterMap, epoch: Epoch) -> Vec<ShardId> {
        let knows = |report: &wire::NodeReport| report.epoch >= epoch.0.into();
        let is_told =
            |node| spread::is_removed(map, node) || self.reports.get(&node).is_some_and(knows);
        let behind = self
            .reports
            .values()
            .flat_map(|it| if knows(it) { &it.in_older_epoch } else { &it.led });
        let (behind, leaders): (BTreeSet<_>, _) = (behind.collect(), self.leaders());
        let is_behind = |shard: &ShardId| match leaders.contains_key(shard) {
            true => behind.contains(&shard.0),
            false => !map.possible_voters(*shard).all(is_told),
        };
        map.shards().filter(is_behind).collect()
    }

    /// The shards that lack a leader, or have a voter missing, down or catching up.
    /// The directory is listed only if no other is, so that the count stays within the number of shards.
    pub fn at_risk(&self, map: &ClusterMap, leaders: &BTreeMap<ShardId, NodeId>) -> Vec<ShardId> {
        let lagging = self.under_replicated();
        let is_short = |&shard: &ShardId| {
            // A leader takes a moment to notice that a voter is down.
            let lacks_a_node = map.replicas(shard).iter().any(|&node| !self.is_up(node));
            lagging.contains(&shard) || !leaders.contains_key(&shard) || lacks_a_node
        };
        let mut shards: Vec<_> = map.shards().filter(is_short).collect();
        if shards.len() > 1 {
            shards.retain(|&shard| shard != ShardId::DIRECTORY);
        }
        shards
    }

    pub fn status(&self, map: &ClusterMap) -> v1::ClusterStatus {
        let leaders = self.leaders_and_successors();
        let count = |test: &dyn Fn(ShardId) -> bool| {
            (0..map.shard_count()).filter(|&s| test(ShardId(s))).count() as u32
        };
        let mut moving_off = BTreeMap::<NodeId, Vec<ShardId>>::new();
        for shard in map.moving() {
            let losers =
                map.previous_replicas(shard).iter().filter(|n| !map.replicas(shard).contains(n));
            losers.for_each(|&node| moving_off.entry(node).or_default().push(shard));
        }
        let plans = map.survey();
        let node_status = |seat: &NodeInfo| {
            let moving_off = moving_off.get(&seat.id).map_or(&[][..], Vec::as_slice);
            let status = self.node_status(seat, &plans[seat.id.0 as usize - 1], moving_off);
            v1::NodeStatus { weight: map.role(seat.id).weight.into(), ..status }
        };
        let purged = |seat: &NodeInfo| self.reports.get(&seat.id)?.purged_through_ms;
        v1::ClusterStatus {
            name: HistoryName::to_field(map.name()),
            address: map.address().to_string(),
            cluster: map.cluster().to_string(),
            map_version: map.version(),
            format: map.format().0,
            shards: map.shard_count(),
            leaderless: count(&|shard| !leaders.contains_key(&shard)),
            under_replicated: self.at_risk(map, &leaders).len() as u32,
            moving: count(&|shard| !map.previous_replicas(shard).is_empty()),
            stalls: tally(self.reports.values().flat_map(|it| it.stalls.clone())),
            held_for_ms: hold::time_left(map, WallTime::now()).map(|it| it.as_millis() as u64),
            ranks: map.preferences().ranks.iter().map(racks::to_wire).collect(),
            standby: self.standby(map, &leaders),
            unplaced: map.unplaced(),
            crowded: map.crowded(),
            restoring: self
                .reports
                .values()
                .map(|it| it.restoring)
                .fold(0, u32::saturating_add)
                .min(map.shard_count()),
            purged_through_ms: present(map).map(purged).min().flatten(),
            max_ages_unconfirmed: map.proposed_max_ages().is_some(),
            directory_leader: leaders.get(&ShardId::DIRECTORY).map(|node| node.0),
            nodes: present(map).map(node_status).collect(),
        }
    }

    /// The map may have yet to hear from the leaders. A shard whose leader has not answered may be behind by any time.
    fn standby(
        &self,
        map: &ClusterMap,
        leaders: &BTreeMap<ShardId, NodeId>,
    ) -> Option<v1::Standby> {
        let racks = Vec::from_iter(map.preferences().standby.iter().cloned());
        let (heard, unheard): (Vec<_>, Vec<_>) =
            map.shards().partition(|it| leaders.contains_key(it));
        let by_map = heard.iter().filter(|&&it| map.lacks_far_copy(it)).count() as u32;
        let by_leaders =
            self.reports.values().map(|it| it.standbys_behind).fold(0, u32::saturating_add);
        let shards_behind =
            by_map.max(by_leaders).saturating_add(unheard.len() as u32).min(map.shard_count());
        let is_known =
            unheard.is_empty() && !self.reports.values().any(|it| it.is_standby_lag_unknown);
        let lag_ms = self.reports.values().map(|it| it.standby_lag_ms).max().filter(|_| is_known);
        let oldest_copy_ms =
            self.oldest_far_copy(map, &BTreeSet::new()).map(|it| it.as_millis() as u64);
        (!racks.is_empty()).then_some(v1::Standby { racks, shards_behind, lag_ms, oldest_copy_ms })
    }

    /// Its [age](crate::in_touch) by now, on the nodes that are not `lost`. `None` if any is silent or cannot say.
    pub fn oldest_far_copy(&self, map: &ClusterMap, lost: &BTreeSet<NodeId>) -> Option<Duration> {
        let shards = (0..map.shard_count()).map(ShardId);
        let holders = BTreeSet::from_iter(shards.filter_map(|shard| map.standby(shard)));
        // Both clocks of a virtual machine may have stood still, which only another machine's can show.
        let now = WallTime::now().0;
        let ages = holders.difference(lost).map(|node| {
            let report = self.reports.get(node)?;
            Some(report.alone_for_ms?.saturating_add(now.saturating_sub(report.clock_ms)))
        });
        ages.collect::<Option<Vec<_>>>()?.into_iter().max().map(Duration::from_millis)
    }

    fn node_status(
        &self,
        seat: &NodeInfo,
        plan: &NodeSurvey,
        moving_off: &[ShardId],
    ) -> v1::NodeStatus {
        // The disk of a node that is down is needed until its replicas have been rebuilt.
        let unmoved = moving_off.iter().filter(|&&shard| shard != ShardId::DIRECTORY).count();
        let planned = v1::NodeStatus {
            id: seat.id.0,
            addr: seat.addr.clone(),
            rack: seat.rack.clone(),
            state: seat.state.name().into(),
            replicas: plan.replicas + unmoved as u32,
            moving_off: moving_off.len() as u32,
            neighbours: plan.neighbours.len() as u32,
            target_replicas: plan.replicas,
            ..Default::default()
        };
        let Some(report) = self.reports.get(&seat.id) else { return planned };
        v1::NodeStatus {
            up: true,
            release: report.release.clone(),
            commit: report.commit.clone(),
            newest_format: report.newest_format,
            directory_format: report.directory_format,
            safeguards: report.safeguards,
            about_to_stop: report.about_to_stop,
            replicas: report.replicas,
            leaders: report.led.iter().filter(|&&shard| shard != ShardId::DIRECTORY.0).count()
                as u32,
            map_version: report.map_version,
            disk_full: report.disk_full,
            disk_stalled: report.disk_stalled,
            leadership: report.leadership.clone(),
            disk_damaged: report.disk_damaged,
            purged_through_ms: report.purged_through_ms,
            purge_overdue_ms: report.purge_overdue_ms,
            purge_holdup: report.purge_holdup.clone(),
            stopped_replicas: report.stopped_replicas,
            log_only_replicas: report.log_only_replicas,
            catch_up: report.catch_up,
            quarantined_replicas: report.quarantined_replicas,
            data_bytes: report.disk.unwrap_or_default().data_bytes,
            free_bytes: report.disk.unwrap_or_default().free_bytes,
            clock_ms: report.clock_ms,
            clock_skew_ms: report.clock_skew_ms,
            unproved: report.unproved,
            restored: report.restored,
            rejoining_replicas: report.rejoining_replicas,
            waits_for: report.waits_for.clone(),
            waits_for_emptied: report.waits_for_emptied.clone(),
            ..planned
        }
    }
}

/// Whether the disk from which `node` made `report` is of `map`'s history.
fn is_of(map: &ClusterMap, node: NodeId, disk: &DiskNames, report: &wire::NodeReport) -> bool {
    let epochs = Vec::from_iter(report.epoch_starts.iter().copied().map(EpochStart));
    map.lineage().includes(disk)
        && !report.epoch_start.is_some_and(|start| map.disowns(node, EpochStart(start)))
        && !map.has_parted_from(&epochs)
}

pub(crate) fn present(map: &ClusterMap) -> impl Iterator<Item = &NodeInfo> {
    map.nodes().iter().filter(|seat| seat.state != NodeState::Removed)
}

fn tally(counts: impl Iterator<Item = (String, u32)>) -> std::collections::HashMap<String, u32> {
    counts.fold(Default::default(), |mut sums, (name, count)| {
        let sum: &mut u32 = sums.entry(name).or_default();
        *sum = sum.saturating_add(count);
        sums
    })
}

fn leadership(Report { counters, condition, .. }: &Report) -> v1::Leadership {
    let changes = counters.leader_changes.since(Default::default());
    v1::Leadership {
        capacity_sixteenths: condition.capacity.0.into(),
        limited_by: condition.limited_by.map(|reason| reason.name().into()),
        changes: changes.map(|(reason, count)| (reason.name().into(), count)).collect(),
    }
}

/// This node's answer to a survey.
pub(crate) async fn own_report<L: LocalNode>(
    node: &Shared<L>,
    me: NodeId,
) -> Option<wire::NodeReport> {
    let local = &node.local;
    // Each waits for a turn of the loops, which is long on a busy node.
    let directory = local.shard_reports(vec![ShardId::DIRECTORY]);
    let (directory, report, purged) = tokio::join!(directory, local.report(), local.purge_status());
    let (directory, report, purged) = (directory?, report?, purged?);
    let Report { counters, peers, condition, .. } = &report;
    let awaited = |is_emptied| {
        let peers = report.waits_for.iter().filter(|peer| peer.is_emptied() == is_emptied);
        peers.map(|peer| peer.node().0).collect()
    };
    let stalled = report.stalled.iter().filter(|(shard, _)| *shard != ShardId::DIRECTORY);
    let oldest_copy = node.far_copies.oldest(&node.seat.membership()?.map, me);
    Some(wire::NodeReport {
        id: me.0,
        incarnation: Some(node.incarnation.0),
        standbys_behind: report.standbys.behind,
        standby_lag_ms: report.standbys.lag.as_millis() as u64,
        is_standby_lag_unknown: report.standbys.is_lag_unknown,
        alone_for_ms: oldest_copy.map(|it| it.as_millis() as u64),
        release: node.settings.build.release.into(),
        commit: node.settings.build.commit.into(),
        newest_format: FormatVersion::newest().0,
        directory_format: node.seat.mark.get().0,
        safeguards: Some(local.safeguards()),
        about_to_stop: condition.about_to_stop,
        map_version: report.map_version,
        replicas: (counters.replicas as u32).saturating_sub(directory.len() as u32),
        led: report.led.iter().map(|shard| shard.0).collect(),
        handed_over: report.handed_over.iter().map(|(shard, to)| (shard.0, to.0)).collect(),
        epoch: report.epoch.0.into(),
        epoch_start: Some(node.member().map.epoch_start().0),
        names: names::to_wire(node.seat.names()),
        epoch_starts: node.member().map.epochs().iter().map(|it| it.0).collect(),
        restoring: report.restoring,
        departed_replicas: report.departed,
        in_older_epoch: report.in_older_epoch.iter().map(|shard| shard.0).collect(),
        under_replicated: report.under_replicated.iter().map(|shard| shard.0).collect(),
        stale_max_ages: report.stale_max_ages.iter().map(|shard| shard.0).collect(),
        neighbours_up: peers.iter().filter(|peer| peer.up).map(|peer| peer.node.0).collect(),
        quarantined_replicas: counters.quarantined as u32,
        hottest: overview::hottest(&report.loads),
        activity: Some(local.activity()),
        disk: local.disk_usage(),
        clock_ms: WallTime::now().0,
        clock_skew_ms: condition.clock_skew_ms,
        disk_full: condition.disk_full,
        disk_stalled: condition.disk_stalled,
        leadership: Some(leadership(&report)),
        disk_damaged: condition.damaged,
        purged_through_ms: purged.through.map(|time| time.0),
        purge_overdue_ms: purged.overdue.as_millis() as u64,
        purge_holdup: purged.reason().unwrap_or_default(),
        unproved: condition.unproved,
        restored: condition.restored,
        rejoining_replicas: counters.rejoining as u32,
        stalls: tally(stalled.map(|(_, stall)| (stall.to_string(), 1))),
        waits_for: awaited(false),
        waits_for_emptied: awaited(true),
        stopped_replicas: counters.stopped as u32,
        log_only_replicas: counters.log_only as u32,
        catch_up: condition.catch_up.map(|progress| v1::CatchUp {
            shards_left: progress.shards_left,
            bytes_left: progress.bytes_left,
            bytes_per_s: progress.bytes_per_s,
            seconds_left: progress.bytes_left.checked_div(progress.bytes_per_s),
        }),
    })
}

/// This node's view of those of `shards` that it has a replica of.
pub(crate) async fn own_shard_reports(
    local: &impl LocalNode,
    shards: &[u32],
) -> Option<Vec<wire::ShardReport>> {
    local.shard_reports(shards.iter().copied().map(ShardId).collect()).await.map(to_wire)
}

pub(crate) fn to_wire(reports: Vec<(ShardId, ShardReport)>) -> Vec<wire::ShardReport> {
    let ids = |nodes: &[NodeId]| nodes.iter().map(|node| node.0).collect();
    let reports = reports.into_iter().map(|(shard, report)| wire::ShardReport {
        shard: shard.0,
        leader: report.leader.unwrap_or_default().0,
        term: report.term,
        voters: ids(&report.voters),
        learners: ids(&report.learners),
        serial: report.serial,
        membership: report.membership.to_entry().into(),
        rejoining: report.rejoining,
        quarantined: report.quarantined || report.fenced,
        committed: report.committed,
        damaged: report.stopped == Some(StopReason::Damaged),
        diverged: report.diverged,
        old_state_term: report.log_only.unwrap_or_default().0,
        old_state_index: report.log_only.unwrap_or_default().1,
        gap_filled_to: report.gap_filled_to.unwrap_or(0),
        logged_from: report.logged_from,
        beyond_log: ids(&report.beyond_log),
        lender: report.loan.map_or(0, |it| it.lender.0),
        is_loan_over: report.loan.is_some_and(|it| it.is_over),
        is_kept: report.kept == Kept::Durably,
        is_recycled: report.kept == Kept::Recycled,
        epoch: report.epoch.0.into(),
        ends_in_epoch: report.ends_in_epoch,
        last_term: report.last_term,
        last_index: report.last_index,
    });
    reports.collect()
}

/// `None` if `node` has no replica of the shard.
pub(crate) async fn ask_about(
    dialer: &Dialer,
    map: &ClusterMap,
    node: NodeId,
    shard: ShardId,
) -> Result<Option<wire::ShardReport>, Status> {
    Ok(ask_about_all(dialer, map, node, vec![shard.0]).await?.pop())
}

/// Of those of the shards `ids` that `node` has a replica of.
pub(crate) async fn ask_about_all(
    dialer: &Dialer,
    map: &ClusterMap,
    node: NodeId,
    ids: Vec<u32>,
) -> Result<Vec<wire::ShardReport>, Status> {
    let seat = map.node(node).expect("a map names only its own nodes");
    let request = names::to_node(wire::Shards { ids }, map, node);
    let ask = |mut node: Client| async move { node.report_shards(request).await };
    Ok(call(dialer, &seat.addr, PATIENCE, ask).await?.reports)
}

/// Asks the nodes that may hold `shard` who leads it. A deposed leader may not know yet, so the
/// search ends early only when a second node agrees.
pub(crate) async fn locate(dialer: &Dialer, map: &ClusterMap, shard: ShardId) -> v1::Location {
    let target = map.replicas(shard);
    let holders: BTreeSet<_> = map.possible_voters(shard).collect();
    let mut asks = FuturesUnordered::new();
    for node in holders {
        let report = ask_about(dialer, map, node, shard);
        asks.push(async move { (node.0, report.await.ok().flatten().unwrap_or_default()) });
    }
    let mut reports = Vec::new();
    let mut location = v1::Location {
        shard: shard.0,
        replicas: target.iter().map(|n| n.0).collect(),
        ..Default::default()
    };
    while let Some((node, report)) = asks.next().await {
        if report.leader == node && report.term >= location.term {
            location.leader = Some(node);
            location.term = report.term;
            location.replicas = report.voters.clone();
            location.learners = report.learners.clone();
        }
        reports.push(report);
        let agrees = |it: &&wire::ShardReport| {
            (Some(it.leader), it.term) == (location.leader, location.term)
        };
        if reports.iter().filter(agrees).count() > 1 {
            break;
        }
    }
    location
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cluster_is_not_whole_while_its_directory_lacks_a_voter() {
        let map = crate::fixtures::map(1, 3);
        let count = |under_replicated: Vec<u32>| {
            let led = map.shards().map(|shard| shard.0).collect();
            let leader = wire::NodeReport { led, under_replicated, ..Default::default() };
            let reports = (1..).map(NodeId).zip([leader, <_>::default(), <_>::default()]).collect();
            Survey { reports }.status(&map).under_replicated
        };
        let directory = ShardId::DIRECTORY.0;
        assert_eq!([vec![], vec![directory], vec![0, 1, directory]].map(count), [0, 1, 2]);
    }

    #[test]
    fn the_oldest_far_copy_is_of_unknown_age_while_a_far_node_that_is_not_lost_is_silent() {
        let mut map = crate::fixtures::map(1, 5);
        let standbys = map.shards().zip([5].into_iter().chain([4; 99]).map(|it| Some(NodeId(it))));
        let standbys = standbys.collect();
        map.apply(&flotilla_placement::Delta { standbys, ..map.next_delta() }).unwrap();
        // Its clocks have stood still for a minute.
        let clock_ms = WallTime::now().0 - 60_000;
        let report = wire::NodeReport { alone_for_ms: Some(3000), clock_ms, ..Default::default() };
        let survey = Survey { reports: [(NodeId(4), report)].into() };
        assert_eq!(survey.oldest_far_copy(&map, &BTreeSet::new()), None);
        let age = survey.oldest_far_copy(&map, &[NodeId(5)].into());
        assert!(age >= Some(Duration::from_secs(63)), "{age:?}");
    }

    #[test]
    fn a_shard_that_was_just_handed_over_counts_as_led_if_its_successor_is_up() {
        let giver = wire::NodeReport {
            led: vec![0],
            handed_over: [(0, 2), (1, 2), (2, 3)].into(),
            ..Default::default()
        };
        let survey = Survey { reports: [(NodeId(1), giver), (NodeId(2), <_>::default())].into() };
        let [kept, given] = [(ShardId(0), NodeId(1)), (ShardId(1), NodeId(2))];
        assert_eq!(survey.leaders_and_successors(), [kept, given].into());
        assert_eq!(survey.leaders(), [kept].into());
    }
}
