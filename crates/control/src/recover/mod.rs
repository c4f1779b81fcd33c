//! Brings back shards that have lost their majority for good, at the cost of any writes that only
//! the lost replicas had. Only an operator starts it.
//!
//! The directory goes first, since the lost nodes must be removed from the map, and so shut out of
//! every link, before any other shard carries on without them. Every step is safe to repeat,
//! and runs that overlap are kept apart by their [ballots](crate::ballot).
//!
//! It also begins a new epoch in every shard, since nothing shows which of them have lost history.
//!
//! And it gives the history a new [name](crate::names). Every node must promise that or be declared lost, so a disk
//! that the run never found stays out. Every node has stored the name before any shard is rescued, so none
//! serves a rescued shard to a caller with an earlier one.

mod discovery;
mod error;
mod fence;
mod gaps;
mod holders;
mod loans;
mod lost_nodes;
mod rescue;
mod set_aside;
#[cfg(test)]
mod tests;
mod unapplied;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_multiraft::{Kept, Remains, Remnant, Survivor};
use flotilla_placement::{ClusterMap, Naming};
use flotilla_security::Dialer;
use flotilla_types::{ClusterAddress, ClusterId, Epoch, HistoryName, NodeId, ShardId};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};
use tonic::Status;

pub(crate) use self::discovery::find_replicas;
use self::discovery::{best_informed, newest_map};
pub use self::error::RecoverError;
pub use self::gaps::{Gap, GapError, Gaps};
use self::lost_nodes::{Machine, check_lost, check_silent};
pub(crate) use self::set_aside::{SetAsideParts, read_set_aside};
use self::unapplied::Unsaved;
pub use self::unapplied::{Keeper, Unapplied};
use crate::ballot::{Ballot, outbid};
use crate::dial::{FAN_OUT, call};
use crate::survey::{Survey, present};
use crate::wire::change::Kind;
use crate::{controller, names, spread, wire};

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// What a recovery would do. Making one changes nothing.
#[derive(Debug)]
pub struct Recovery {
    dialer: Dialer,
    map: ClusterMap,
    /// Those that answered when the plan was made.
    up: BTreeSet<NodeId>,
    /// Once the run has taken one, a node that has not promised it counts as down.
    ballot: Option<Ballot>,
    has_confirmed_silence: bool,
    /// That of the map on the directory's leader, if it has one.
    directory_version: Option<u64>,
    /// The directory may lack versions that other nodes have, so it is rescued even if it has a majority.
    must_leap: bool,
    /// They will be removed from the cluster.
    pub lost: BTreeSet<NodeId>,
    /// Of those that the map had yet to remove.
    machines: BTreeMap<NodeId, Machine>,
    /// The operator's word that none of them can start again, even if its machine is on.
    pub are_disks_gone: bool,
    pub rescues: Vec<Rescue>,
    /// For each rescue, the replicas whose later entries the survivor takes first, if they follow on.
    pub lenders: BTreeMap<ShardId, Vec<Remnant>>,
    /// Shards that resume by themselves once these nodes stop waiting for lost peers. A rescue would
    /// drop entries that a disk still holds.
    pub excused: Vec<(ShardId, Vec<NodeId>)>,
    /// Nodes that have set aside files that they could not read. No rescue can use those, so the
    /// nodes are told to keep them.
    pub unreadable: BTreeSet<NodeId>,
    /// The operator's choice: a shard is rescued even if one of its loans stands still.
    pub may_abandon_loans: bool,
    /// The operator's word that the disks have gone back in time, so that no shard may take an earlier name.
    pub has_gone_back: bool,
    /// It is given the entries that a rescue would drop, before that rescue.
    pub keeper: Option<Arc<dyn Keeper>>,
    /// These shards were left down, unless loans may be abandoned.
    pub unsaved: Unsaved,
    /// Shards that would lose more than their latest writes, and those that may.
    pub gaps: Gaps,
    /// The [age](crate::in_touch) of the oldest standby, when the plan was first made. `None` if that is not known.
    pub alone_for: Option<Duration>,
    /// The racks of the standby region, if it becomes the cluster because no other node is left.
    pub promoted: BTreeSet<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rescue {
    pub shard: ShardId,
    /// Where it carries on.
    pub node: NodeId,
    /// `None` if no replica is left, so that the shard begins again empty.
    pub survivor: Option<Survivor>,
}

impl Recovery {
    /// Works out which shards cannot go on without the `lost` nodes, or without disks that have
    /// come back empty, old or damaged.
    ///
    /// If `dialer` has a name, nodes that have never had it are passed over.
    pub async fn plan(
        dialer: &Dialer,
        addrs: &[String],
        lost: BTreeSet<NodeId>,
    ) -> Result<Recovery, RecoverError> {
        let informed = best_informed(dialer, dialer.name(), addrs, !lost.is_empty()).await?;
        Recovery::plan_from(dialer, newest_map(dialer, informed, None).await?, lost).await
    }

    /// The same where every node outside the standby region is lost too, so that region becomes the cluster.
    pub async fn plan_promotion(
        dialer: &Dialer,
        addrs: &[String],
        mut lost: BTreeSet<NodeId>,
    ) -> Result<Recovery, RecoverError> {
        let informed = best_informed(dialer, dialer.name(), addrs, true).await?;
        let (map, survey) = newest_map(dialer, informed, None).await?;
        let is_standby = |&node: &NodeId| map.role(node).is_far && !lost.contains(&node);
        if !present(&map).map(|seat| seat.id).any(|node| is_standby(&node)) {
            return Err(RecoverError::NoStandby);
        }
        lost.extend(present(&map).map(|seat| seat.id).filter(|&node| !map.role(node).is_far));
        if let Some(&node) = lost.iter().find(|&&it| {
            !map.role(it).is_far && (survey.is_up(it) || survey.is_heard_by_a_neighbour(it))
        }) {
            return Err(RecoverError::HomeIsAlive(node));
        }
        Recovery::plan_from(dialer, (map, survey), lost).await
    }

    async fn plan_from(
        dialer: &Dialer,
        (map, survey): (ClusterMap, Survey),
        lost: BTreeSet<NodeId>,
    ) -> Result<Recovery, RecoverError> {
        check_lost(&map, &survey, &lost)?;
        let machines = check_silent(dialer, &map, &lost).await?;
        let alone_for = survey.oldest_far_copy(&map, &lost);
        Ok(Recovery {
            alone_for,
            machines,
            ..Recovery::look(dialer, (map, survey), lost, None).await?
        })
    }

    async fn look(
        dialer: &Dialer,
        (map, survey): (ClusterMap, Survey),
        lost: BTreeSet<NodeId>,
        ballot: Option<Ballot>,
    ) -> Result<Recovery, RecoverError> {
        let leaders = survey.leaders();
        let directory_version =
            leaders.get(&ShardId::DIRECTORY).map(|leader| survey.reports[leader].map_version);
        let leaderless = map.shards().filter(|shard| !leaders.contains_key(shard)).collect();
        let (remains, unreadable) = find_replicas(dialer, &map, &survey, leaderless).await?;
        let left = present(&map).filter(|seat| !lost.contains(&seat.id));
        let preferences = map.preferences();
        let mut recovery = Recovery {
            promoted: &preferences.standby - &preferences.after_loss(left).standby,
            dialer: dialer.clone(),
            map,
            up: survey.reports.keys().copied().collect(),
            ballot,
            lost,
            machines: BTreeMap::new(),
            are_disks_gone: false,
            rescues: Vec::new(),
            lenders: BTreeMap::new(),
            excused: Vec::new(),
            unreadable,
            may_abandon_loans: false,
            has_gone_back: false,
            has_confirmed_silence: false,
            directory_version,
            must_leap: false,
            keeper: None,
            unsaved: Unsaved::new(),
            gaps: Gaps::default(),
            alone_for: None,
        };
        recovery.check_all_answer(&survey)?;
        remains.iter().try_for_each(|(&shard, remains)| recovery.judge(shard, remains, &survey))?;
        Ok(recovery)
    }

    /// Any node may know of an earlier recovery, and each must take the new name.
    fn check_all_answer(&self, survey: &Survey) -> Result<(), RecoverError> {
        check_none(self.absent(present(&self.map).map(|seat| seat.id), survey))
    }

    /// Those that may have a copy of `shard`, and do not answer. The best may be a standby, or one that a move left on
    /// any node. A node that has joined during this run counts only if it votes.
    fn absent_from(&self, shard: ShardId, remains: &Remains, survey: &Survey) -> BTreeSet<NodeId> {
        if shard == ShardId::DIRECTORY {
            return self.absent(present(&self.map).map(|seat| seat.id), survey);
        }
        let known = present(&self.map).map(|seat| seat.id).filter(|&node| self.has_promised(node));
        self.absent(known.chain(remains.voters()), survey)
    }

    /// Those of `nodes` that neither answer nor are declared lost.
    fn absent(&self, nodes: impl Iterator<Item = NodeId>, survey: &Survey) -> BTreeSet<NodeId> {
        let is_gone = |node| self.lost.contains(&node) || spread::is_removed(&self.map, node);
        let answers = |node| survey.is_up(node) && self.has_promised(node);
        nodes.filter(|&node| !is_gone(node) && !answers(node)).collect()
    }

    fn has_promised(&self, node: NodeId) -> bool {
        self.ballot.as_ref().is_none_or(|it| it.nodes.contains(&node))
    }

    fn judge(
        &mut self,
        shard: ShardId,
        remains: &Remains,
        survey: &Survey,
    ) -> Result<(), RecoverError> {
        let must_leap = self.must_leap && shard == ShardId::DIRECTORY;
        if !must_leap && !remains.needs_rescue() {
            return Ok(());
        }
        check_none(self.absent_from(shard, remains, survey))?;
        // The directory goes on from the newest map in any case.
        let excused = remains.to_excuse();
        if shard != ShardId::DIRECTORY && !excused.is_empty() {
            self.excused.push((shard, excused));
        } else {
            self.choose_survivor(shard, remains, survey);
        }
        Ok(())
    }

    fn choose_survivor(&mut self, shard: ShardId, remains: &Remains, survey: &Survey) {
        let anywhere =
            || survey.reports.keys().cycle().nth(shard.0 as usize % survey.reports.len());
        let survivor = remains.survivor();
        let node = survivor.map(|it| it.node).or_else(|| anywhere().copied());
        let node = node.expect("some node answered");
        let lenders = remains.lenders().into_iter().filter(|_| shard != ShardId::DIRECTORY);
        self.lenders.insert(shard, lenders.cloned().collect());
        self.rescues.push(Rescue { shard, node, survivor });
    }

    /// Looks once more for a sign of life from the lost nodes. It is the first step of [`Recovery::carry_out`], and is
    /// taken once.
    pub async fn confirm_silence(&mut self) -> Result<(), RecoverError> {
        if !self.has_confirmed_silence {
            self.machines = check_silent(&self.dialer, &self.map, &self.lost).await?;
            self.check_switched_off()?;
        }
        self.has_confirmed_silence = true;
        Ok(())
    }

    /// Shuts out every earlier run, and then plans again, since one may have acted meanwhile. Returns the
    /// latest epoch that any node or replica is in.
    async fn take_ballot(&mut self) -> Result<Epoch, RecoverError> {
        let addrs = Vec::from_iter(self.up.iter().take(3).map(|&it| addr(&self.map, it).into()));
        let informed = best_informed(&self.dialer, self.map.name(), &addrs, false).await?;
        self.plan_again(informed, None).await?;
        self.refuse_gaps().await?;
        let known = Ballot::ask(&self.dialer, &self.map, &self.up).await?;
        let ballot = known.outbid(&self.dialer, &self.map).await?;
        let epoch = ballot.epoch;
        self.plan_again(self.map.clone(), Some(ballot)).await?;
        Ok(epoch.max(self.map.epoch()))
    }

    /// A directory that has gone back would give other contents to versions that some nodes hold already, and those
    /// would not take them. Nor would a shard take its rules, which may seem older than the shard's own.
    async fn plan_leap(&mut self, patience: Duration) -> Result<(), RecoverError> {
        let rules_version = self.ballot.as_ref().map_or(0, |it| it.max_ages.version);
        let (newest, is_planned) = (self.map.clone(), self.rescues_directory());
        let known = newest.version().max(rules_version);
        self.must_leap = self.has_gone_back;
        if !self.must_leap && !is_planned && self.directory_version < Some(known) {
            // A leader's own map may lag, until it decides on a change.
            self.submit(Kind::Operator(Default::default()), patience).await?;
            self.must_leap = self.map.version() < known;
        }
        if self.must_leap && !is_planned {
            self.map = newest;
            let survey;
            (self.map, survey) = self.newest_map().await?;
            let directory = vec![ShardId::DIRECTORY];
            let (remains, _) = find_replicas(&self.dialer, &self.map, &survey, directory).await?;
            self.judge(ShardId::DIRECTORY, &remains[&ShardId::DIRECTORY], &survey)?;
        }
        Ok(())
    }

    async fn plan_again(
        &mut self,
        map: ClusterMap,
        ballot: Option<Ballot>,
    ) -> Result<(), RecoverError> {
        let (map, survey) = newest_map(&self.dialer, map, None).await?;
        check_lost(&map, &survey, &self.lost)?;
        let plan = Recovery::look(&self.dialer, (map, survey), self.lost.clone(), ballot).await?;
        *self = Recovery {
            may_abandon_loans: self.may_abandon_loans,
            has_gone_back: self.has_gone_back,
            alone_for: self.alone_for,
            machines: std::mem::take(&mut self.machines),
            are_disks_gone: self.are_disks_gone,
            gaps: std::mem::take(&mut self.gaps),
            keeper: self.keeper.take(),
            ..plan
        };
        Ok(())
    }

    pub fn cluster(&self) -> ClusterId {
        self.map.cluster()
    }

    /// By the newest map that the run has seen. It has the new name once the run has succeeded.
    pub fn address(&self) -> ClusterAddress {
        self.map.address()
    }

    /// Whether the run puts format 7 in force, which ends the way back to release 0.3.
    pub fn finalizes_upgrade(&self) -> bool {
        self.map.name().is_none()
    }

    /// Whether the run has come far enough for any node to promise it anything.
    pub fn has_begun(&self) -> bool {
        self.ballot.is_some()
    }

    /// The shards that will take no earlier name. One that resumes by itself after it has been named stays among them.
    pub fn renamed_shards(&self) -> Vec<ShardId> {
        if self.ballot.as_ref().is_some_and(|ballot| ballot.name == self.map.name()) {
            return self.map.lineage().last_rescued();
        }
        if self.has_gone_back {
            return self.map.shards().collect();
        }
        self.rescues.iter().map(|it| it.shard).chain(self.excused.iter().map(|it| it.0)).collect()
    }

    fn name(&self) -> HistoryName {
        self.ballot.as_ref().and_then(|it| it.name).expect("a run that acts has a ballot")
    }

    /// Whether it recovers the directory, after which no rule for maximum ages is in force.
    pub fn rescues_directory(&self) -> bool {
        self.rescues.iter().any(|rescue| rescue.shard == ShardId::DIRECTORY)
    }

    /// Whether the cluster's users may go back to an earlier list. The newest map that any node has is kept.
    pub fn may_lose_users(&self) -> bool {
        self.dialer.is_secure() && (self.rescues_directory() || self.has_gone_back)
    }

    /// Returns the new epoch, which is `least_epoch` or later, once every rescued shard has a leader
    /// and no shard can use an older one. Each step is given `patience`.
    ///
    /// The plan is brought up to date first.
    pub async fn carry_out(
        &mut self,
        least_epoch: Epoch,
        patience: Duration,
    ) -> Result<Epoch, RecoverError> {
        self.confirm_silence().await?;
        let epoch = self.take_ballot().await?.plus(1).max(least_epoch);
        self.mark_lost()?;
        self.plan_leap(patience).await?;
        let naming = Naming { name: self.name(), rescued: self.renamed_shards() };
        let (directory, shards): (Vec<_>, Vec<_>) =
            self.rescues.iter().map(|it| it.shard).partition(|&it| it == ShardId::DIRECTORY);
        if !self.rescues.is_empty() {
            let keepers = self.unreadable.iter().map(|&node| (node, order_with(&self.map)));
            self.send(&self.map, keepers.collect()).await?;
        }
        self.keep_logs().await?;
        self.rescue(directory, self.map.epoch(), &naming, patience).await?;
        let lost = Kind::Lost(wire::Lost {
            nodes: self.lost.iter().map(|node| node.0).collect(),
            name: naming.name.to_string(),
            rescued: naming.rescued.iter().map(|shard| shard.0).collect(),
        });
        for change in [lost, Kind::Epoch(epoch.0.into())] {
            self.submit(change, patience).await?;
        }
        self.spread_name(epoch).await?;
        self.record_members(patience).await?;
        let held_up = self.rescue(shards, epoch, &naming, patience).await?;
        self.excuse(epoch, patience).await?;
        if let Some((&shard, (node, why))) =
            self.unsaved.first_key_value().filter(|_| !self.may_abandon_loans)
        {
            let (shards, node, why) = (self.unsaved.len(), *node, why.clone());
            return Err(RecoverError::Unsaved { shards, shard, node, why });
        }
        // The most pressing, and last of all one that nothing can mend, since the way on abandons every loan.
        let rank =
            |kept| [Kept::No, Kept::Durably, Kept::Recycled].iter().position(|&it| it == kept);
        let shards = held_up.len();
        match held_up.into_iter().min_by_key(|&(_, (.., kept))| rank(kept)) {
            None => self.await_epoch(epoch, patience).await,
            Some((shard, (_, lender, Kept::Recycled))) => {
                Err(RecoverError::Recycled { shards, shard, lender })
            }
            Some((shard, (borrower, lender, kept))) => {
                let is_kept = kept == Kept::Durably;
                Err(RecoverError::HeldUp { shards, shard, borrower, lender, is_kept })
            }
        }
    }

    /// Returns once every node has stored a map with the new name.
    async fn spread_name(&mut self, epoch: Epoch) -> Result<(), RecoverError> {
        let survey;
        (self.map, survey) = self.map_in(epoch).await?;
        if self.map.name() != Some(self.name()) {
            return Err(outbid().into());
        }
        let order = wire::RescueOrder { is_only_the_map: true, ..order_with(&self.map) };
        // Any other has joined since the name came into force, and has never had a map without it.
        let is_known = |node| self.up.contains(&node) || survey.is_up(node);
        let nodes = present(&self.map).filter(|seat| is_known(seat.id));
        Ok(self.send(&self.map, nodes.map(|seat| (seat.id, order.clone())).collect()).await?)
    }

    /// Only to nodes that have answered, since a machine that is off would use up all the `patience`.
    async fn submit(&mut self, change: Kind, patience: Duration) -> Result<(), Status> {
        let deadline = Instant::now() + patience;
        loop {
            let holders = self.map.possible_voters(ShardId::DIRECTORY);
            let candidates = holders.filter(|node| self.up.contains(node)).collect();
            match controller::submit_to(&self.dialer, &self.map, candidates, change.clone()).await {
                Err(_) if Instant::now() < deadline => sleep(RETRY_PAUSE).await,
                Err(status) => return Err(status),
                // The next call must carry any new name.
                Ok((_, leader)) => {
                    self.map = spread::whole_map(&self.dialer, &leader, CALL_TIMEOUT).await?;
                    return Ok(());
                }
            }
            // The directory may have moved, or one of its nodes may have been slow to answer.
            if let Ok((map, survey)) = self.newest_map().await {
                self.up.extend(survey.reports.keys().filter(|node| !self.lost.contains(node)));
                self.map = map;
            }
        }
    }

    async fn await_epoch(&self, epoch: Epoch, patience: Duration) -> Result<Epoch, RecoverError> {
        let deadline = Instant::now() + patience;
        loop {
            let (map, survey) = self.newest_map().await?;
            let left = survey.not_in_epoch(&map, epoch.max(map.epoch())).len();
            if left == 0 {
                return Ok(epoch.max(map.epoch()));
            }
            if Instant::now() >= deadline {
                let problem = format!("{left} shards have yet to begin epoch {epoch}");
                return Err(RecoverError::Interrupted(problem));
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// The newest map, which nodes are handed so that they have shut the lost nodes out.
    async fn map_in(&self, epoch: Epoch) -> Result<(ClusterMap, Survey), RecoverError> {
        let (map, survey) = self.newest_map().await?;
        if map.epoch() < epoch {
            return Err(RecoverError::Interrupted("no node that answers has the new map".into()));
        }
        Ok((map, survey))
    }

    async fn newest_map(&self) -> Result<(ClusterMap, Survey), Status> {
        newest_map(&self.dialer, self.map.clone(), Some(self.name())).await
    }

    async fn send(
        &self,
        map: &ClusterMap,
        orders: BTreeMap<NodeId, wire::RescueOrder>,
    ) -> Result<(), Status> {
        let ballot = self.ballot.as_ref().map_or(0, |it| it.number);
        let sent = stream::iter(orders).map(|(node, order)| {
            let order = names::to_node(wire::RescueOrder { ballot, ..order }, map, node);
            let sent = call(&self.dialer, addr(map, node), CALL_TIMEOUT, |mut node| async move {
                node.rescue(order).await
            });
            sent.map_err(move |it| Status::new(it.code(), format!("node {node}: {}", it.message())))
        });
        sent.buffer_unordered(FAN_OUT).try_collect::<Vec<_>>().await.map(drop)
    }
}

fn check_none(absent: BTreeSet<NodeId>) -> Result<(), RecoverError> {
    let absent = Vec::from_iter(absent.iter().map(|node| node.0));
    if absent.is_empty() { Ok(()) } else { Err(RecoverError::Waits(absent)) }
}

fn order_with(map: &ClusterMap) -> wire::RescueOrder {
    wire::RescueOrder { map: Bytes::from(map.encode()), ..Default::default() }
}

fn addr(map: &ClusterMap, node: NodeId) -> &str {
    &map.node(node).expect("the node is from this map or an older one").addr
}
