//! Which changes to the cluster are allowed, and the delta that they add up to. Pure.

mod operator;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use flotilla_placement::{
    ClusterMap, Delta, Naming, NodeInfo, NodeState, Planner, Preferences, Weight,
};
use flotilla_proto::v1::SetMaxAgesRequest;
use flotilla_proto::v1::change_nodes_request::Action;
use flotilla_types::{
    Epoch, EpochStart, FormatVersion, Incarnation, MaxAgeRule, MaxAgeRules, NodeId, ShardId, Users,
    WallTime,
};
use tonic::Status;

use crate::ballot::{TOO_OLD_TO_RECOVER, outbid};
use crate::capacity::ReplicaSize;
use crate::new_rack::{Arrivals, seat_for, weight_of};
use crate::rule_changes::RuleChanges;
use crate::survey::{Survey, holders_beside, is_outage};
use crate::wire::{self, change::Kind};
use crate::{hold, max_ages, names, rebalance, refill, upgrade, users};

/// A refusal carries its reason. It is `Aborted` if time will cure it, so that callers ask again.
type Verdict = Result<(), Status>;

fn refusal(reason: impl Into<String>) -> Status {
    Status::failed_precondition(reason)
}

pub(crate) struct Decision {
    /// One for each change.
    pub verdicts: Vec<Verdict>,
    /// The delta and the map that it leads to, unless nothing changes.
    pub outcome: Option<(Delta, ClusterMap)>,
}

/// Whether `change` may give shards other nodes, which can take seconds to plan.
fn may_move_replicas(map: &ClusterMap, change: &Kind) -> bool {
    let holds = |id: &u32| map.node(NodeId(*id)).is_some_and(|node| node.state.holds_replicas());
    match change {
        Kind::Operator(request) => match request.action() {
            Action::Decommission => true,
            Action::Resume => !request.nodes.iter().all(holds),
            Action::Drain | Action::Unspecified => false,
        },
        Kind::Silent(id) | Kind::Undialable(id) => holds(id),
        Kind::Emptied(emptied) => holds(&emptied.node),
        Kind::Join(_) | Kind::Returned(_) | Kind::Lost(_) | Kind::Replan(_) => true,
        Kind::Weight(_) | Kind::Rebalance(_) => true,
        Kind::Racks(request) => request.standby.is_some(),
        Kind::Settled(_)
        | Kind::FarCopies(_)
        | Kind::Epoch(_)
        | Kind::MaxAges(_)
        | Kind::ConfirmedMaxAges(_)
        | Kind::ProposedMaxAges(_)
        | Kind::Format(_)
        | Kind::Hold(_)
        | Kind::Release(_)
        | Kind::Holders(_)
        | Kind::Users(_)
        | Kind::Restore(_)
        | Kind::BackedUpMs(_) => false,
    }
}

/// An operator's changes of nodes keep their order, or a `resume` could pass what it is meant to call off.
pub(crate) fn waits_for_moves(map: &ClusterMap, change: &Kind) -> bool {
    matches!(change, Kind::Operator(request) if !request.nodes.is_empty())
        || may_move_replicas(map, change)
}

/// Whether deciding on `change` depends on how the nodes are now.
pub(crate) fn needs_survey(map: &ClusterMap, change: &Kind) -> bool {
    let is_drain = matches!(change, Kind::Operator(request) if request.action() == Action::Drain);
    is_drain
        || matches!(change, Kind::Format(_) | Kind::Hold(_) | Kind::Release(_))
        || may_move_replicas(map, change)
}

/// If the changes begin an epoch, `random` decides where it starts. `rule_changes` is brought up to the outcome.
pub(crate) fn decide(
    map: &ClusterMap,
    survey: &Survey,
    planner: &mut Planner,
    rule_changes: &mut RuleChanges,
    changes: &[Kind],
    now: WallTime,
    random: u64,
) -> Decision {
    let newcomers = changes.iter().filter_map(|change| match change {
        Kind::Join(newcomer) if map.node_at(&newcomer.addr).is_none() => Some(newcomer),
        _ => None,
    });
    *rule_changes = rule_changes.up_to(map.max_ages().version);
    let mut draft = Draft {
        map,
        survey,
        planner,
        arrivals: Arrivals::new(map.nodes(), map.preferences(), newcomers),
        nodes: map.nodes().to_vec(),
        settled: BTreeSet::new(),
        holders: Vec::new(),
        is_behind: BTreeMap::new(),
        preferences: map.preferences().clone(),
        replan: false,
        measured: None,
        format: map.format(),
        epoch: map.epoch(),
        max_ages: map.max_ages().clone(),
        proposed_max_ages: None,
        rule_changes,
        backup: None,
        restored_backup: None,
        now,
        held_until: None,
        held_disks: BTreeMap::new(),
        naming: None,
        users: None,
    };
    let verdicts = changes.iter().map(|change| draft.consider(change.clone())).collect();
    Decision { verdicts, outcome: draft.finish(random) }
}

/// The map's seats, with the changes accepted so far.
struct Draft<'a> {
    map: &'a ClusterMap,
    survey: &'a Survey,
    planner: &'a mut Planner,
    arrivals: Arrivals,
    nodes: Vec<NodeInfo>,
    settled: BTreeSet<ShardId>,
    holders: Vec<(ShardId, NodeId)>,
    /// Of far copies.
    is_behind: BTreeMap<ShardId, bool>,
    preferences: Preferences,
    replan: bool,
    measured: Option<wire::Rebalance>,
    format: FormatVersion,
    epoch: Epoch,
    /// At the next version once any change has been accepted, even one that altered no rule: that
    /// is what refuses a delayed call.
    max_ages: MaxAgeRules,
    proposed_max_ages: Option<Vec<MaxAgeRule>>,
    rule_changes: &'a mut RuleChanges,
    backup: Option<WallTime>,
    restored_backup: Option<u64>,
    now: WallTime,
    held_until: Option<WallTime>,
    held_disks: BTreeMap<NodeId, Incarnation>,
    naming: Option<Naming>,
    /// If any change of them has been accepted.
    users: Option<Users>,
}

impl Draft<'_> {
    fn consider(&mut self, change: Kind) -> Verdict {
        hold::check_turn(self.map, &change, self.now)?;
        match change {
            Kind::Join(newcomer) => return self.seat(&newcomer),
            Kind::Replan(_) => self.replan = true,
            Kind::Weight(weight) => return self.set_weight(weight),
            Kind::Rebalance(measured) => {
                rebalance::check(self.map, self.survey, &measured)?;
                self.measured = Some(measured);
            }
            Kind::Racks(request) => return self.set_racks(request),
            Kind::Users(change) => {
                self.check_format("keeping users in the cluster")?;
                let before = self.users.as_ref().unwrap_or(self.map.users());
                self.users = Some(users::rules::amend(before, &change).map_err(refusal)?);
            }
            Kind::FarCopies(news) if news.map_version < self.map.moves_version() => {}
            Kind::FarCopies(wire::FarCopies { fell_behind, caught_up, .. }) => {
                let news = [(fell_behind, true), (caught_up, false)].into_iter();
                self.is_behind.extend(
                    news.flat_map(|(shards, is)| {
                        shards.into_iter().map(move |it| (ShardId(it), is))
                    }),
                );
            }
            Kind::Operator(request) => {
                let before = self.nodes.clone();
                if let Err(refusal) = self.obey(&request) {
                    self.nodes = before;
                    return Err(refusal);
                }
            }
            Kind::Silent(id) => return self.on_silence(NodeId(id)),
            Kind::Undialable(id) => return self.give_up_on(NodeId(id)),
            Kind::Lost(lost) => return self.recover(&lost),
            Kind::Holders(holders) => return self.add_holders(&holders),
            Kind::Format(format) if format <= self.format.0 => {}
            Kind::Format(format) => {
                upgrade::check_marked(&self.nodes, self.survey, format)?;
                if self.map.name().is_none() && self.naming.is_none() {
                    let name = names::agreed(self.nodes.iter(), self.survey)?;
                    self.naming = Some(Naming { name, rescued: Vec::new() });
                }
                self.format = FormatVersion(format);
            }
            Kind::Epoch(epoch) => {
                let epoch = Epoch::try_from(epoch).map_err(|error| refusal(error.to_string()))?;
                self.epoch = self.epoch.max(epoch);
            }
            Kind::Hold(request) => {
                let until = hold::place(self.map, request, self.now)?;
                self.held_disks = hold::disks_to_hold(self.map, self.survey)?;
                self.held_until = Some(until);
            }
            Kind::Release(request) => {
                hold::check_release(self.map, self.survey, request)?;
                self.held_until = self.map.hold().map(|_| WallTime(0));
            }
            Kind::BackedUpMs(time) => self.backup = Some(WallTime(time)),
            Kind::Restore(restore) => return self.begin_restore(restore),
            Kind::MaxAges(request) => return self.change_max_ages(request, false),
            Kind::ConfirmedMaxAges(request) => return self.change_max_ages(request, true),
            Kind::ProposedMaxAges(request) => return self.propose_max_ages(request),
            Kind::Emptied(wire::Emptied { node, refill_bytes }) => {
                if refill::is_better_rebuilt(self.map, self.survey, NodeId(node), refill_bytes) {
                    return self.give_up_on(NodeId(node));
                }
            }
            Kind::Returned(id) if refill::awaits_rebuild(self.map, self.survey, NodeId(id)) => {
                return Err(Status::aborted(format!("node {id}'s replicas are being rebuilt")));
            }
            Kind::Returned(id) => {
                let node = self.node(NodeId(id))?;
                if node.state == NodeState::Dead {
                    node.state = NodeState::Active;
                }
            }
            // An older map may have had other targets. The leader will report again.
            Kind::Settled(settled) if settled.map_version < self.map.moves_version() => {}
            Kind::Settled(settled) => {
                let shards = settled.shards.into_iter().map(ShardId);
                self.settled.extend(shards.filter(|&s| !self.map.previous_replicas(s).is_empty()));
            }
        }
        Ok(())
    }

    fn change_max_ages(&mut self, request: SetMaxAgesRequest, confirms: bool) -> Verdict {
        self.rule_changes.check_guard(&request)?;
        let next = max_ages::amend(&self.max_ages, request.clone())?;
        max_ages::check_turn(self.proposal().is_some(), confirms)?;
        self.proposed_max_ages = None;
        self.max_ages = MaxAgeRules { version: self.map.version() + 1, ..next };
        self.rule_changes.note(&request.rules, self.max_ages.version);
        Ok(())
    }

    /// The cluster's own rules leave force too, since a proposed one may be what spares records from them.
    fn propose_max_ages(&mut self, mut request: SetMaxAgesRequest) -> Verdict {
        self.rule_changes.check_guard(&request)?;
        let own = self.proposal().unwrap_or(&self.max_ages.rules);
        request.rules.extend(own.iter().cloned().map(Into::into));
        let proposal = max_ages::amend(&MaxAgeRules::default(), request.clone())?;
        self.proposed_max_ages = Some(proposal.rules);
        self.max_ages = MaxAgeRules { version: self.map.version() + 1, rules: Vec::new() };
        self.rule_changes.note(&request.rules, self.max_ages.version);
        Ok(())
    }

    /// Only the first run adds the backup's rules, since a later one would put back any that an operator has removed.
    /// The epoch rises in the same version, for a leader tells by its epoch whether its map has had them.
    fn begin_restore(&mut self, restore: wire::Restore) -> Verdict {
        let wire::Restore { backup, mut rules, are_proposed, epoch } = restore;
        if self.map.format() < FormatVersion::V8 {
            return Err(refusal("a restore needs format 8. Finalize the upgrade first"));
        }
        let to_epoch = |it: u32| Epoch::try_from(it).map_err(|error| refusal(error.to_string()));
        let mut epoch = to_epoch(epoch)?;
        if self.restored_backup.or(self.map.restored_backup()) != Some(backup) {
            epoch = epoch.max(to_epoch(u32::from(self.map.epoch().0) + 1)?);
            let own = &self.max_ages.rules;
            rules.retain(|rule| !own.iter().any(|own| own.has_scope_of(&rule.clone().into())));
            let request = SetMaxAgesRequest { rules, ..Default::default() };
            match are_proposed {
                _ if request.rules.is_empty() => {}
                true => self.propose_max_ages(request)?,
                false => self.change_max_ages(request, false)?,
            }
            self.restored_backup = Some(backup);
        }
        self.epoch = self.epoch.max(epoch);
        Ok(())
    }

    fn proposal(&self) -> Option<&[MaxAgeRule]> {
        match self.max_ages.version > self.map.version() {
            true => self.proposed_max_ages.as_deref(),
            false => self.map.proposed_max_ages(),
        }
    }

    fn node(&mut self, id: NodeId) -> Result<&mut NodeInfo, Status> {
        let found = self.nodes.iter_mut().find(|node| node.id == id);
        found.ok_or_else(|| refusal(format!("there is no node {id}")))
    }

    fn check_format(&self, what: &str) -> Verdict {
        match self.format >= FormatVersion::V7 {
            true => Ok(()),
            false => Err(refusal(format!("{what} needs format 7. Finalize the upgrade first"))),
        }
    }

    fn set_weight(&mut self, wire::NodeWeight { node, hundredths }: wire::NodeWeight) -> Verdict {
        self.check_format("a weight")?;
        let weight = Weight::from_hundredths(hundredths).map_err(|it| refusal(it.to_string()))?;
        let node = self.node(NodeId(node))?.id;
        self.preferences.set_weight(node, weight);
        Ok(())
    }

    fn seat(&mut self, newcomer: &wire::Newcomer) -> Verdict {
        let has_seat = |it: &NodeInfo| it.addr == newcomer.addr && it.state != NodeState::Removed;
        if self.nodes.iter().any(has_seat) {
            return Ok(());
        }
        upgrade::check_newcomer(self.format, newcomer)?;
        self.arrivals.check(&self.nodes, newcomer).map_err(refusal)?;
        let id = NodeId(self.nodes.len() as u32 + 1);
        self.nodes.push(seat_for(newcomer, id));
        if self.format >= FormatVersion::V7 {
            self.preferences.set_weight(id, weight_of(newcomer));
        }
        if let Some(disk) = newcomer.disk {
            self.planner.set_capacity(id, ReplicaSize::estimate(self.survey).capacity(disk));
        }
        Ok(())
    }

    fn on_silence(&mut self, id: NodeId) -> Verdict {
        let is_alive = self.survey.is_up(id) || self.survey.is_heard_by_a_neighbour(id);
        if is_alive && self.node(id)?.state.holds_replicas() {
            return Err(refusal(format!("node {id} is alive")));
        }
        self.give_up_on(id)
    }

    fn give_up_on(&mut self, id: NodeId) -> Verdict {
        if !self.node(id)?.state.holds_replicas() {
            return Ok(());
        }
        let down = holders_beside(self.map, id).filter(|&node| !self.survey.is_up(node)).count();
        if is_outage(self.map, id, down) {
            return Err(refusal(format!("{down} nodes are down, which looks like an outage")));
        }
        self.node(id)?.state = NodeState::Dead;
        Ok(())
    }

    /// Removes the lost nodes, and begins an epoch under the run's name. A rescued directory has that already.
    fn recover(&mut self, wire::Lost { nodes: lost, name, rescued }: &wire::Lost) -> Verdict {
        let name = name.parse().map_err(|_| refusal(TOO_OLD_TO_RECOVER))?;
        for id in lost.iter().copied().map(NodeId) {
            self.node(id)?;
            if self.survey.is_up(id) {
                return Err(refusal(format!("node {id} is alive")));
            }
        }
        if self.map.name() != Some(name) {
            let others = self.nodes.iter().filter(|node| !lost.contains(&node.id.0));
            if names::agreed(others, self.survey)? != name {
                return Err(outbid());
            }
            let rescued = rescued.iter().copied().map(ShardId);
            let rescued = rescued.filter(|&shard| !self.map.replicas(shard).is_empty()).collect();
            self.naming = Some(Naming { name, rescued });
        }
        let lost = self.nodes.iter_mut().filter(|node| lost.contains(&node.id.0));
        lost.for_each(|node| node.state = NodeState::Removed);
        self.preferences = self.preferences.after_loss(&self.nodes);
        self.revive_last_nodes();
        self.epoch = self.epoch.plus(1);
        let marked = upgrade::format_after_loss(&self.nodes, self.survey);
        self.format = self.format.max(marked.unwrap_or_default()).max(FormatVersion::V7);
        Ok(())
    }

    /// A dead node returns once a node with voters has dialled it. If none is left, the survey must do.
    fn revive_last_nodes(&mut self) {
        let roles = self.preferences.roles(&self.nodes);
        if roles.iter().any(|role| role.has_voters) {
            return;
        }
        for (node, role) in self.nodes.iter_mut().zip(roles) {
            if node.state == NodeState::Dead && !role.is_far && self.survey.is_up(node.id) {
                node.state = NodeState::Active;
            }
        }
    }

    /// A node that has been removed is about to exit, so no shard may be rescued on it.
    fn add_holders(&mut self, wire::Holders { replicas }: &wire::Holders) -> Verdict {
        let holders =
            Vec::from_iter(replicas.iter().map(|it| (ShardId(it.shard), NodeId(it.node))));
        self.check_format("a recovery")?;
        for &(shard, node) in &holders {
            if self.map.replicas(shard).is_empty() {
                return Err(refusal(format!("there is no shard {shard}")));
            }
            if self.node(node)?.state == NodeState::Removed {
                return Err(refusal(format!("node {node} has just been removed")));
            }
        }
        self.holders.extend(holders);
        Ok(())
    }

    fn finish(self, random: u64) -> Option<(Delta, ClusterMap)> {
        let map = self.map;
        let change = Delta {
            nodes: self.nodes.into_iter().filter(|n| map.node(n.id) != Some(n)).collect(),
            preferences: Some(self.preferences).filter(|it| it != map.preferences()),
            ..map.next_delta()
        };
        // Measurements that came together with another change are dropped. They will be taken again.
        let mut delta = match self.measured {
            _ if self.replan => self.planner.replan(map, change),
            _ if change != map.next_delta() => self.planner.complete(map, change),
            Some(measured) => rebalance::plan_round(map, self.survey, self.planner, measured),
            None => change,
        };
        delta.format = self.format;
        if self.epoch > map.epoch() {
            delta.epoch = EpochStart::drawn(self.epoch, random);
        }
        delta.max_ages = (self.max_ages.version > map.version()).then_some(self.max_ages.rules);
        delta.proposed_max_ages = self.proposed_max_ages;
        (delta.backup, delta.restored_backup) = (self.backup, self.restored_backup);
        (delta.held_until, delta.held_disks) = (self.held_until, self.held_disks);
        delta.holders = self.holders;
        for (shard, is_behind) in self.is_behind {
            if map.standby(shard).is_some() && map.lacks_far_copy(shard) != is_behind {
                if is_behind { &mut delta.fell_behind } else { &mut delta.caught_up }.push(shard);
            }
        }
        delta.naming = self.naming;
        let entries = self.users.into_iter().flat_map(|it| it.by_name);
        delta.users = entries.filter(|it| map.users().by_name.get(&it.0) != Some(&it.1)).collect();
        delta.settled = self.settled.into_iter().collect();
        if delta == map.next_delta() {
            return None;
        }
        delta.nodes.extend(departed(&applied(map, &delta)));
        let next = applied(map, &delta);
        Some((delta, next))
    }
}

fn applied(map: &ClusterMap, delta: &Delta) -> ClusterMap {
    let mut next = map.clone();
    next.apply(delta).expect("the delta was made for this map");
    next
}

/// Removes the leaving nodes that every group is confirmed to have let go of.
fn departed(map: &ClusterMap) -> Vec<NodeInfo> {
    let mut leaving: Vec<_> =
        map.nodes().iter().filter(|n| n.state == NodeState::Leaving).collect();
    for shard in map.shards() {
        leaving.retain(|node| map.all_holders(shard).all(|holder| holder != node.id));
    }
    leaving.into_iter().map(|node| NodeInfo { state: NodeState::Removed, ..node.clone() }).collect()
}
