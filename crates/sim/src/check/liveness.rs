//! The promises about time: failover within 5 s, no needless elections, and a cluster that comes to rest.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use flotilla_multiraft::StopReason;
use flotilla_types::{Moment, NodeId, Query, ShardId};

use super::WriteNo;
use super::stalls::PROMISE;
use crate::coverage::Rare;
use crate::dice::{ms, secs};
use crate::network::Quality;
use crate::sim::Sim;
use crate::trace::trace;

/// Probing sooner could reach a leader that is about to be lost, and so prove nothing.
const FIRST_PROBE: Duration = secs(3);
/// The share of its frames that a leader may lose, and still be held to the promise.
const SLIGHT_LOSS: f64 = 0.02;
/// A node whose disk and links are better than this is held to the promise, even where it is needed.
const MILD_DELAY: Duration = ms(300);
const MILD_BYTES_PER_S: u64 = 256 << 10;
const SETTLE_LIMIT: Duration = secs(60);
const FAST_PATH_TRIES: usize = 5;
const QUIET_SPELL: Duration = secs(2);

impl Sim {
    /// Checks that every shard with a connected majority takes a write within 5 s of the last failure.
    /// Returns whether that was every shard.
    ///
    /// Probes go only to nodes that already lead, so an idle shard has to fail over by itself.
    pub fn expect_progress(&mut self) -> bool {
        loop {
            let since = self.disturbed_at;
            self.run_for(since + FIRST_PROBE - self.now());
            let promised: Vec<_> =
                self.map.shards().filter(|shard| self.has_majority(*shard)).collect();
            let mut waiting: BTreeMap<_, _> =
                promised.iter().map(|shard| (*shard, self.new_probe(*shard))).collect();
            let began = self.now();
            let limit = (since + PROMISE - began).max(PROMISE - FIRST_PROBE);
            self.probe_until_disturbed(&mut waiting, limit);
            if self.disturbed_at != since {
                continue;
            }
            let stalled: Vec<_> =
                waiting.keys().copied().filter(|it| self.has_majority(*it)).collect();
            let owed = || stalled.iter().copied().filter(|it| !self.lacks_committed_voters(*it));
            let cleared = |shard| self.narrow_backlog_end(shard, since);
            if let Some(shard) = owed().find(|it| cleared(*it).is_none()) {
                let state = self.describe(shard);
                let late: BTreeSet<_> = owed().filter(|it| cleared(*it).is_none()).collect();
                waiting.retain(|shard, _| late.contains(shard));
                assert!(
                    self.resumes_as_excused(|sim, it| sim.probe_until_disturbed(&mut waiting, it)),
                    "shard {shard} has a majority, but took no write within 5 s: {state}"
                );
                return false;
            }
            if let Some(cleared) = owed().filter_map(cleared).min() {
                self.run_for(cleared - self.now());
                self.disturbed_at = self.disturbed_at.max(cleared);
                continue;
            }
            let is_hurt =
                |shard: &&ShardId| self.members(**shard).iter().any(|node| !self.is_healthy(*node));
            self.coverage.add(Rare::PromiseChecked, promised.iter().filter(is_hurt).count() as u64);
            return stalled.is_empty() && promised.len() == self.map.shards().count();
        }
    }

    /// Sends each probe to its shard's leader, until all are acknowledged or something else fails.
    /// Returns whether that was within `limit`.
    fn probe_until_disturbed(
        &mut self,
        probes: &mut BTreeMap<ShardId, WriteNo>,
        limit: Duration,
    ) -> bool {
        let since = self.disturbed_at;
        self.run_until(ms(100), limit, |sim| {
            probes.retain(|_, probe| !sim.is_acknowledged(*probe));
            for (&shard, &probe) in &*probes {
                if let Some(leader) = sim.leader(shard) {
                    sim.send_to(leader, probe);
                }
            }
            probes.is_empty() || sim.disturbed_at != since
        })
    }

    /// Checks that every group of three is back on the fast path, once the cluster has settled. It
    /// has a few tries, since a chore or a handover may come just then.
    pub(crate) fn expect_fast_path(&mut self) {
        let is_three = |shard: &ShardId| self.map.replicas(*shard).len() == 3;
        let shards: Vec<_> = self.map.shards().filter(is_three).collect();
        let paths = [Rare::FastWrite, Rare::FastRead, Rare::Exception];
        let mut counts = [0; 3];
        for _ in 0..FAST_PATH_TRIES {
            let before = paths.map(|path| self.coverage.count(path));
            for &shard in &shards {
                let Some(leader) = self.leader(shard) else { continue };
                let (probe, partition) = (self.new_probe(shard), self.partition_in(shard));
                self.send_to(leader, probe);
                self.ask(leader, Query::Get { partition, key: "probe".into() });
            }
            self.run_for(ms(300));
            counts = [0, 1, 2].map(|place| self.coverage.count(paths[place]) - before[place]);
            let [writes, reads, exceptions] = counts;
            if writes.min(reads) >= shards.len() as u64 && exceptions == 0 {
                return;
            }
        }
        panic!("not back on the fast path: {} shards had {counts:?} of {paths:?}", shards.len());
    }

    /// Handing leadership over is allowed, and is not an election. Nor is winning a term that is over already.
    pub fn expect_no_election(&mut self, during: impl FnOnce(&mut Sim)) {
        let elections = |sim: &Sim| sim.coverage.count(Rare::Election) - sim.groups.late_wins;
        let before = elections(self);
        during(self);
        assert_eq!(elections(self), before, "an election deposed a healthy leader");
    }

    /// Heals every fault, and checks that the return of `node` deposes no leader.
    ///
    /// Raft allows one exception: a node that left in the middle of a real election has a later term.
    pub fn expect_quiet_return(&mut self, node: NodeId) {
        self.heal_all();
        let is_ahead = |shard| {
            let term = |node| Some(self.host(node)?.pledge(shard)?.term);
            term(node) > self.leader(shard).and_then(term)
        };
        if !self.map.shards().any(is_ahead) {
            self.expect_no_election(|sim| sim.run_for(secs(2)));
            self.coverage.hit(Rare::ReturnChecked);
        }
    }

    pub(crate) fn is_healthy(&self, node: NodeId) -> bool {
        let machine = &self.machines[node];
        self.is_working(node)
            && !machine.data.suspected
            && !machine.data.engine.is_spoiled()
            && machine.slow_disk.is_none()
            && self.slow_read_time(node).is_none()
            && !self.network.bandwidth.contains_key(&node)
            && !self.network.slow_bulk.contains_key(&node)
            && !self.network.degraded.contains_key(&node)
    }

    /// Whether `node` counts toward a majority. Neither damaged data nor mild slowness is an excuse.
    fn is_fit(&self, node: NodeId) -> bool {
        let (network, quality) = (&self.network, self.network.degraded.get(&node));
        let delays = [
            self.machines[node].slow_disk,
            self.slow_read_time(node),
            network.slow_bulk.get(&node).copied(),
            quality.map(|it| it.live_delay.max(it.bulk_delay)),
        ];
        self.is_working(node)
            && delays.into_iter().flatten().all(|it| it < MILD_DELAY)
            && quality.is_none_or(|it| it.loss == 0.0)
            && network.bandwidth.get(&node).is_none_or(|&it| it >= MILD_BYTES_PER_S)
    }

    fn is_working(&self, node: NodeId) -> bool {
        let machine = &self.machines[node];
        machine.process.as_ref().is_some_and(|process| process.retire_by.is_none())
            && !(machine.paused || machine.rebuilding || machine.hung_disk)
            && !self.has_stuck_loop(node)
            && self.free_bytes(node) > 0
            && !self.is_in_debt(node)
    }

    /// A node that cannot prove its disk current counts once its replica has been confirmed. It is owed
    /// that as soon as all the members are fit and connected, whatever it reports.
    fn is_confirmed(&self, shard: ShardId, node: NodeId) -> bool {
        let can_all_answer = || {
            let members = self.members(shard);
            let reaches_all = |a| members.iter().all(|&b| self.network.connects(a, b));
            members.iter().all(|&it| self.is_fit(it) && reaches_all(it))
        };
        !self.machines[node].data.suspected
            || self.replicas(shard).any(|(at, it)| at == node && !it.rejoining)
            || can_all_answer()
    }

    /// Every node that may be a voter of `shard`, as far as anyone knows.
    fn members(&self, shard: ShardId) -> BTreeSet<NodeId> {
        let planned = self.map.replicas(shard).iter().chain(self.map.previous_replicas(shard));
        self.replicas(shard).flat_map(|(_, report)| report.voters).chain(planned.copied()).collect()
    }

    /// Whether some fit and connected members are a majority of each membership that may be in force.
    fn has_majority(&self, shard: ShardId) -> bool {
        self.has_majority_among(shard, |_| true)
    }

    fn has_majority_among(&self, shard: ShardId, counts: impl Fn(NodeId) -> bool) -> bool {
        let members = self.members(shard);
        let planned = [self.map.replicas(shard), self.map.previous_replicas(shard)].map(Vec::from);
        let reported = self.replicas(shard).map(|(_, report)| report.voters);
        let memberships: Vec<_> = reported.chain(planned).filter(|it| !it.is_empty()).collect();
        let reserve = self.shape.config.disk_reserve_bytes;
        let can_serve = |node: &NodeId| {
            self.is_fit(*node)
                && self.is_confirmed(shard, *node)
                && self.free_bytes(*node) >= reserve
        };
        let fit: Vec<_> =
            members.iter().copied().filter(|it| counts(*it) && can_serve(it)).collect();
        let is_majority = |chosen: u32| {
            let nodes = || (0..fit.len()).filter(move |it| chosen >> it & 1 == 1).map(|it| fit[it]);
            let carries = |voters: &Vec<NodeId>| {
                2 * nodes().filter(|it| voters.contains(it)).count() > voters.len()
            };
            memberships.iter().all(carries)
                && nodes().all(|a| nodes().all(|b| self.network.connects(a, b)))
        };
        !self.are_behind(members.iter().copied())
            && !self.has_lossy_leader(shard)
            && (0..1 << fit.len()).any(is_majority)
    }

    /// The voters that were last committed may be known only to replicas that are down. In a joint step,
    /// both halves need a majority.
    fn lacks_committed_voters(&self, shard: ShardId) -> bool {
        let is_short = |voters: &Vec<_>| {
            let fit = self
                .replicas(shard)
                .filter(|&(node, _)| self.is_fit(node) && self.is_confirmed(shard, node));
            2 * fit.filter(|(_, report)| voters.contains(&report.serial)).count() <= voters.len()
        };
        self.groups.voters(shard).is_some_and(|it| is_short(&it.old) || is_short(&it.new))
    }

    /// When the members' links will have carried what was queued under a limit that was not mild, and
    /// that another has replaced. It keeps its old pace, so that fault lasts until then. Like the limit
    /// itself, it is no excuse if the others are a majority.
    fn narrow_backlog_end(&self, shard: ShardId, since: Moment) -> Option<Moment> {
        let end = |node| {
            let backlogs = self.network.old_backlogs.get(&node)?.iter();
            let narrow = backlogs.filter(|it| it.bytes_per_s < MILD_BYTES_PER_S);
            narrow.map(|it| it.end).max().filter(|end| *end > since)
        };
        let last = self.members(shard).into_iter().filter_map(end).max();
        last.filter(|_| !self.has_majority_among(shard, |node| end(node).is_none()))
    }

    /// A node that loses frames at random has neither failed nor is it connected. While it leads, or
    /// is about to again, how long a write takes is a matter of luck.
    fn has_lossy_leader(&self, shard: ShardId) -> bool {
        self.leader_links(shard).any(|quality| quality.loss > SLIGHT_LOSS)
    }

    /// The node that leads `shard`, and the one that is preferred to.
    fn leaders(&self, shard: ShardId) -> impl Iterator<Item = NodeId> {
        self.leader(shard).into_iter().chain([self.map.replicas(shard)[0]])
    }

    fn leader_links(&self, shard: ShardId) -> impl Iterator<Item = &Quality> {
        self.leaders(shard).filter_map(|node| self.network.degraded.get(&node))
    }

    /// Runs until every shard is on the nodes that the map names, caught up, and led by the first of them.
    pub fn wait_until_settled(&mut self) {
        if !self.run_until(ms(100), SETTLE_LIMIT, |sim| sim.is_settled()) {
            let (shard, why) = self.unsettled().expect("it did not settle");
            panic!("shard {shard} did not settle, for {why}: {}", self.describe(shard));
        }
        trace!(self, Story, "settled");
        self.has_settled = true;
        self.note_rebuilt();
    }

    pub(crate) fn is_settled(&self) -> bool {
        self.unsettled().is_none()
    }

    fn unsettled(&self) -> Option<(ShardId, &'static str)> {
        self.map
            .shards()
            .find_map(|shard| Some((shard, self.unfinished(shard).or_else(|| self.untidy(shard))?)))
    }

    /// What keeps `shard` from having all of its replicas.
    fn unfinished(&self, shard: ShardId) -> Option<&'static str> {
        let target = BTreeSet::from_iter(self.map.replicas(shard));
        let Some(leader) = self.leader(shard).and_then(|node| self.host(node)?.shard_report(shard))
        else {
            return Some("it has no leader");
        };
        if !self.map.previous_replicas(shard).is_empty() {
            return Some("it is still moving");
        }
        let standby = self.map.standby(shard);
        target.iter().copied().chain(&standby).find_map(|node| {
            match self.host(*node).and_then(|host| host.shard_report(shard)) {
                None => Some("a replica is missing"),
                Some(replica) if replica.quarantined => Some("a replica is in quarantine"),
                Some(replica)
                    if replica.voters.len() != target.len()
                        || BTreeSet::from_iter(&replica.voters) != target
                        || replica.learners != standby.as_slice() =>
                {
                    Some("its members are not the map's")
                }
                Some(replica)
                    if replica.term != leader.term || replica.applied < leader.last_index =>
                {
                    Some("a replica lags")
                }
                Some(replica) if replica.log_only.is_some() => Some("a replica is log-only"),
                Some(replica) if replica.stopped == Some(StopReason::Replaying) => {
                    Some("a replica is replaying")
                }
                Some(_) => None,
            }
        })
    }

    fn untidy(&self, shard: ShardId) -> Option<&'static str> {
        let target = self.map.replicas(shard);
        let may_lead = |node: &&NodeId| self.map.role(**node).may_lead;
        if self.replicas(shard).any(|(node, _)| self.map.all_holders(shard).all(|it| it != node)) {
            Some("a removed replica lingers")
        } else if self.map.standby(shard).is_some() && self.map.lacks_far_copy(shard) {
            Some("the map says that its standby is behind")
        } else if target
            .iter()
            .find(may_lead)
            .is_some_and(|first| self.leader(shard) != Some(*first))
        {
            Some("its preferred leader does not lead")
        } else {
            None
        }
    }

    /// Whether every shard has all its replicas, and each has applied its leader's whole log.
    pub(crate) fn is_whole(&self) -> bool {
        self.map.shards().all(|shard| self.unfinished(shard).is_none())
    }

    /// Notices when wiped nodes have been made whole, after which another disk may safely be lost.
    pub(crate) fn note_rebuilt(&mut self) {
        if self.machines.iter().any(|machine| machine.rebuilding) && self.is_whole() {
            self.coverage.hit(Rare::WipedNodeRebuilt);
            self.machines.nodes.iter_mut().for_each(|machine| machine.rebuilding = false);
        }
    }

    /// Runs until, for a whole spell, nodes exchange only heartbeats and sync nothing.
    pub fn wait_until_quiet(&mut self) {
        let heartbeats =
            QUIET_SPELL.div_duration_f64(self.shape.config.heartbeat_interval) as u64 + 2;
        let mut noise = None;
        for _ in 0..SETTLE_LIMIT.as_secs() / QUIET_SPELL.as_secs() {
            let before = self.activity();
            self.run_for(QUIET_SPELL);
            noise =
                self.activity().into_iter().zip(before).find_map(|((node, after), (_, before))| {
                    let [syncs, frames, turns] =
                        [0, 1, 2].map(|count| after[count] - before[count]);
                    let links = self.machines[node].running().links.len() as u64;
                    let quiet = syncs == 0
                        && frames <= links * heartbeats
                        && turns <= 3 * (links + 1) * heartbeats;
                    (!quiet).then(|| {
                        format!("node {node} made {syncs} syncs, {frames} frames and {turns} turns")
                    })
                });
            if noise.is_none() {
                break;
            }
        }
        assert!(
            noise.is_none(),
            "an idle cluster never went quiet: in {QUIET_SPELL:?}, {}",
            noise.unwrap_or_default()
        );
    }

    /// Of all running processes, so far.
    pub fn syncs_and_frames(&self) -> [u64; 2] {
        [0, 1].map(|kind| self.activity().iter().map(|(_, counts)| counts[kind]).sum())
    }

    fn activity(&self) -> Vec<(NodeId, [u64; 3])> {
        let running = self
            .machines
            .iter()
            .filter_map(|machine| Some((machine.id, machine.process.as_ref()?)));
        running
            .map(|(node, process)| {
                (node, [process.log.syncs, process.counters.frames_sent, process.turns])
            })
            .collect()
    }

    pub(crate) fn describe(&self, shard: ShardId) -> String {
        let replicas =
            self.replicas(shard).map(|(node, report)| format!("\n  n{node}: {report:?}"));
        format!("its target is {:?}{}", self.map.replicas(shard), replicas.collect::<String>())
    }
}
