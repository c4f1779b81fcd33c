//! A leader brings its group's members into line with the map, and replaces those whose disk is gone.
//!
//! Each step is chosen afresh from the committed membership, so any leader can carry on from any
//! point: add a learner, wait until it has caught up, swap it for a voter through a joint
//! configuration, and remove the learner that the old voter has become. Last of all it adds any
//! [standby](super::standby), so no move at home waits for the other region.
//!
//! The first step waits for the shard's [turn](crate::catch_up), unless the shard is down to one copy.

use flotilla_types::{NodeId, ShardId};

use super::leadership::Leadership;
use super::standby::{self, is_standby};
use crate::format::frame::Urgency;
use crate::format::run::EntryKind;
use crate::raft_types::membership::{Member, MemberRole, Membership, ReplicaId};
use crate::raft_types::numbers::LogIndex;
use crate::replica::Replica;
use crate::replica::env::Env;
use crate::replica::group::Group;
use crate::replica::log_only::doubts::Doubts;
use crate::replica::outbox::Outbox;

pub struct Reconfiguration {
    /// The members may differ from what the map asks for.
    misplaced: bool,
    /// The group has grown, and a crash could undo that until this entry is committed. It is out of reach
    /// until it has been proposed.
    growth_index: LogIndex,
    /// An empty entry, proposed once a learner was no longer wanted, that shows who else has a state.
    roll_call: Option<LogIndex>,
    /// The learners that this leader has added or doubted. An earlier one may have rebased any other.
    vetted: Vec<ReplicaId>,
    /// Where it waits to add a learner.
    turn: Option<(NodeId, Turn)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Turn {
    Asked(Urgency),
    /// The session on which it was asked for may have ended.
    InDoubt,
    Come,
}

impl Default for Reconfiguration {
    fn default() -> Reconfiguration {
        Reconfiguration {
            misplaced: true,
            growth_index: LogIndex::ZERO,
            roll_call: None,
            vetted: Vec::new(),
            turn: None,
        }
    }
}

impl Reconfiguration {
    pub fn is_pending(&self) -> bool {
        self.misplaced
    }

    /// The map, or what is known of the members, has changed.
    pub fn reconsider(&mut self) {
        self.misplaced = true;
        if let Some((_, turn @ Turn::Asked(_))) = &mut self.turn {
            *turn = Turn::InDoubt;
        }
    }

    /// Whether nothing is left to do until the feed calls.
    pub fn awaits_turn(&self) -> bool {
        matches!(self.turn, Some((_, Turn::Asked(_))))
    }

    pub fn on_turn(&mut self, node: NodeId) {
        if let Some((_, turn)) = self.turn.as_mut().filter(|it| it.0 == node) {
            *turn = Turn::Come;
        }
    }

    pub fn withdraw(&mut self, shard: ShardId, out: &mut Outbox) {
        out.notes.moves.extend(self.turn.take().map(|(node, _)| (shard, node, None)));
    }

    /// Returns whether the learner may be added now. If not, its turn has been asked for.
    fn take_turn(
        &mut self,
        shard: ShardId,
        node: NodeId,
        urgency: Urgency,
        out: &mut Outbox,
    ) -> bool {
        if self.turn.take_if(|it| *it == (node, Turn::Come)).is_some() {
            return true;
        }
        if self.turn != Some((node, Turn::Asked(urgency))) {
            self.withdraw(shard, out);
            self.turn = Some((node, Turn::Asked(urgency)));
            out.notes.moves.push((shard, node, Some(urgency)));
        }
        false
    }

    pub fn on_adopted(&mut self, last: &Membership, next: &Membership) {
        // Any other joint step leaves a learner, whose removal follows.
        if last.is_joint() && next.learners().next().is_none() {
            self.growth_index = LogIndex::MAX;
        }
    }

    pub fn is_growing(&self, group: Group) -> bool {
        group.consensus.commit() < self.growth_index
    }
}

impl Replica {
    pub(in crate::replica) fn reconfigure(
        &mut self,
        lead: &mut Leadership,
        env: &Env,
        out: &mut Outbox,
    ) {
        if lead.reconfiguration.growth_index == LogIndex::MAX {
            // The commit index is logged only with entries. Without one more, a restart would go back to
            // the joint step, and need the old voters.
            self.consensus.propose(EntryKind::Command, &[[]]);
            lead.reconfiguration.growth_index = self.consensus.last().index;
        }
        if !lead.reconfiguration.misplaced
            || env.backlogged
            || !self.consensus.may_change_membership()
        {
            return;
        }
        lead.reconfiguration.misplaced =
            !is_placed(self.group(), env) || standby::missing(self.group(), env).is_some();
        self.doubt_inherited_learners(lead, env);
        let unwanted =
            self.membership.learners().find(|it| !is_kept(self.group(), lead, it, env)).copied();
        lead.reconfiguration.roll_call.take_if(|_| unwanted.is_none());
        let next = next_membership(self.group(), lead, &self.doubts, env);
        if let Some(mut next) = self.in_its_turn(next, lead, env, out) {
            lead.reconfiguration.roll_call = None;
            let added = next.learners().filter(|it| self.membership.get(it.id).is_none());
            for learner in added {
                lead.reconfiguration.vetted.push(learner.id);
                lead.newborns.note(learner.id, self.consensus.last().index.next(), env);
            }
            next.map_version = next.map_version.max(env.map_version());
            self.consensus.propose(EntryKind::Membership, &[next.to_entry()]);
        } else if lead.reconfiguration.roll_call.is_none()
            && unwanted.is_some_and(|it| may_be_needed(self.group(), lead, &it, env))
        {
            self.consensus.propose(EntryKind::Command, &[[]]);
            lead.reconfiguration.roll_call = Some(self.consensus.last().index);
        }
    }

    /// Holds back a step that adds a learner, until its turn has come.
    fn in_its_turn(
        &self,
        next: Option<Membership>,
        lead: &mut Leadership,
        env: &Env,
        out: &mut Outbox,
    ) -> Option<Membership> {
        let is_new = |it: &&Member| self.membership.get(it.id).is_none();
        let node = next.as_ref().and_then(|it| Some(it.learners().find(is_new)?.id.node));
        match node.and_then(|node| Some((node, urgency_of_move(self.group(), lead, env)?))) {
            Some((node, urgency)) => {
                next.filter(|_| lead.reconfiguration.take_turn(self.shard, node, urgency, out))
            }
            None => {
                lead.reconfiguration.withdraw(self.shard, out);
                next
            }
        }
    }

    /// A stopped leader with no voter to hand over to gives a vote to a learner that has a state, whatever the
    /// map says. That one leads until it has refilled the others, and the move then goes on.
    pub(in crate::replica) fn promote_last_donor(&mut self, lead: &mut Leadership, env: &Env) {
        let has_donor =
            self.others().any(|it| it.votes() && lead.followers.is_complete(self.group(), it, env));
        if has_donor || self.membership.is_joint() || !self.consensus.may_change_membership() {
            return;
        }
        self.doubt_inherited_learners(lead, env);
        let is_ready = |it: &&Member| {
            !is_standby(self.group(), it, env)
                && may_promote(self.group(), lead, &self.doubts, it, env)
        };
        let Some(donor) = self.membership.learners().find(is_ready) else { return };
        let joint = self.membership.entering_joint(Some(donor.id), None);
        if joint.has_quorum(|member| self.group().is_sound(member, env)) {
            self.consensus.propose(EntryKind::Membership, &[joint.to_entry()]);
        }
    }

    /// Rule 8. Each must say that it is complete as far as an entry of this term, after which it obeys
    /// no earlier leader.
    fn doubt_inherited_learners(&mut self, lead: &mut Leadership, env: &Env) {
        let is_due = |it: &&Member| {
            !lead.reconfiguration.vetted.contains(&it.id)
                && (is_wanted(self.group(), it, env) || self.stopped.is_some())
                && has_caught_up(self.group(), lead, it, env)
        };
        for id in self.membership.learners().filter(is_due).map(|it| it.id).collect::<Vec<_>>() {
            self.doubts.doubt(id, self.consensus.commit());
            lead.reconfiguration.vetted.push(id);
        }
    }
}

/// `None` if it must not wait at all: it is down to one copy, or is the directory. A voter that only lags counts as a
/// copy, or an overload would set all moves off at once.
fn urgency_of_move(group: Group, lead: &Leadership, env: &Env) -> Option<Urgency> {
    let is_copy = |it: &&Member| {
        env.is_up(it) && !group.is_discarded(it) && lead.followers.stopped(it.id).is_none()
    };
    match group.membership.voters().filter(is_copy).count() {
        _ if group.shard == ShardId::DIRECTORY => None,
        0 | 1 => None,
        copies if copies < env.target(group.shard).len() => Some(Urgency::AtRisk),
        _ => Some(Urgency::Spare),
    }
}

/// Whether the group is exactly where the map wants it. It may still lack its standby.
pub fn is_placed(group: Group, env: &Env) -> bool {
    let is_in_place = |member: &Member| match member.role {
        MemberRole::Voter => is_wanted(group, member, env),
        MemberRole::Learner => is_standby(group, member, env),
        MemberRole::Incoming | MemberRole::Outgoing => false,
    };
    group.membership.voters().count() == env.target(group.shard).len()
        && group.membership.members.iter().all(is_in_place)
}

/// Whether the group could move on if only this replica did not lead it.
pub fn is_in_the_way(group: Group, env: &Env) -> bool {
    if group.membership.is_joint() {
        // Anyone else can end the joint step, wanted or not.
        return is_outgoing(group);
    }
    let me = group.membership.get(group.id);
    has_current_map(group, env) && me.is_some_and(|me| !is_wanted(group, me, env))
}

fn has_current_map(group: Group, env: &Env) -> bool {
    env.map.is_some_and(|map| map.version() >= group.membership.map_version)
}

fn is_wanted(group: Group, member: &Member, env: &Env) -> bool {
    env.target(group.shard).contains(&member.id.node)
        && !env.has_lost(member)
        && !group.is_discarded(member)
}

fn is_kept(group: Group, lead: &Leadership, learner: &Member, env: &Env) -> bool {
    is_wanted(group, learner, env) || standby::must_stay(group, lead, learner, env)
}

fn next_membership(
    group: Group,
    lead: &Leadership,
    doubts: &Doubts,
    env: &Env,
) -> Option<Membership> {
    let current = group.membership;
    if current.is_joint() {
        return Some(current.leaving_joint())
            .filter(|it| !is_outgoing(group) && doubts.are_covered(group, it));
    }
    // A node that has just woken has yet to read what became of its peers and of the map.
    if !has_current_map(group, env) || env.peers.any_may_be_stale(env.now) {
        return None;
    }
    let is_spare =
        |it: &&Member| !is_kept(group, lead, it, env) && !may_be_needed(group, lead, it, env);
    if let Some(learner) = current.learners().find(is_spare) {
        return Some(current.without_learner(learner.id));
    }
    next_swap(group, lead, doubts, env).or_else(|| {
        let holds =
            |node| current.members.iter().any(|it| it.id.node == node && is_wanted(group, it, env));
        let voters = env.target(group.shard).iter().copied().filter(|&node| !holds(node));
        let mut lacking = voters.chain(standby::missing(group, env));
        lacking.find_map(|node| Some(current.with_learner(node, env.peers.up(node)?.incarnation)))
    })
}

fn is_outgoing(group: Group) -> bool {
    group.membership.get(group.id).is_some_and(|me| me.role == MemberRole::Outgoing)
}

/// Rule 4 of `docs/internals/log-only-voters.md`. An earlier leader may have rebased a voter without this
/// one's knowing, and a learner that replaces a voter must hold what was skipped then.
fn holds_earlier_terms(group: Group, lead: &Leadership, learner: &Member) -> bool {
    let matched = group.consensus.follower(learner.id).matched;
    group.consensus.entries().id_at(matched).is_some_and(|it| it.term == lead.term)
}

fn has_caught_up(group: Group, lead: &Leadership, learner: &Member, env: &Env) -> bool {
    lead.followers.is_complete(group, learner, env) && holds_earlier_terms(group, lead, learner)
}

/// Only once [inherited learners](Replica::doubt_inherited_learners) have been doubted.
fn may_promote(
    group: Group,
    lead: &Leadership,
    doubts: &Doubts,
    learner: &Member,
    env: &Env,
) -> bool {
    has_caught_up(group, lead, learner, env) && doubts.open().iter().all(|it| it.peer != learner.id)
}

/// While a voter lacks a state, a learner that may have one stays until a complete follower has answered
/// the roll call. A leader's own damage shows only when it reads, and a follower may have died unnoticed.
fn may_be_needed(group: Group, lead: &Leadership, learner: &Member, env: &Env) -> bool {
    let has_answered = |it: &Member| {
        lead.reconfiguration
            .roll_call
            .is_some_and(|index| group.consensus.follower(it.id).matched >= index)
    };
    let is_complete = |it: &Member| lead.followers.is_complete(group, it, env);
    !env.has_lost(learner)
        && !group.is_discarded(learner)
        && !group.membership.voters().all(is_complete)
        && !group.others().any(|it| it.votes() && is_complete(it) && has_answered(it))
}

fn share_a_rack(one: NodeId, other: NodeId, env: &Env) -> bool {
    let rack = |node| Some(&env.map?.node(node)?.rack).filter(|it| !it.is_empty());
    rack(one).is_some() && rack(one) == rack(other)
}

/// Promotes a learner that has caught up, demotes a voter that is one too many, or both.
fn next_swap(group: Group, lead: &Leadership, doubts: &Doubts, env: &Env) -> Option<Membership> {
    let current = group.membership;
    let is_ready =
        |it: &&Member| is_wanted(group, it, env) && may_promote(group, lead, doubts, it, env);
    let unwanted = || group.others().filter(|it| it.votes() && !is_wanted(group, it, env));
    let is_complete = |it: &Member| lead.followers.is_complete(group, it, env);
    // A leader cannot demote itself. So its rack's learner waits for the next leader, and not for ever,
    // since a learner of another rack does not.
    let would_crowd = |learner: &Member| {
        let is_beside = |node| share_a_rack(learner.id.node, node, env);
        is_beside(group.id.node)
            && is_in_the_way(group, env)
            && env.target(group.shard).iter().filter(|&&node| is_beside(node)).count() == 1
            && unwanted().next().is_some()
            && unwanted().all(|it| is_complete(it) && !is_beside(it.id.node))
    };
    let promote = current.learners().find(|it| is_ready(it) && !would_crowd(it)).map(|it| it.id);
    let voters = current.voters().count() + usize::from(promote.is_some());
    let makes_room = |it: &Member| {
        let mut others = current.voters().map(|it| it.id).chain(promote);
        others.any(|other| other != it.id && share_a_rack(other.node, it.id.node, env))
    };
    // Just after an election, one may merely have yet to answer.
    let is_useful = |it: &Member| {
        is_complete(it)
            || env.health_of(it).is_some_and(|it| !it.disk_stalled && !it.catching_up)
                && group.consensus.follower(it.id).matched == LogIndex::ZERO
                && lead.followers.stopped(it.id).is_none()
                && !lead.followers.is_lagging(it.id)
                && !group.is_discarded(it)
    };
    // A damaged voter still counts toward a majority, and a lost one never will.
    let least_useful = unwanted()
        .min_by_key(|it| (!env.has_lost(it), is_useful(it), !makes_room(it)))
        .map(|it| it.id);
    let demote = least_useful.filter(|_| voters > env.target(group.shard).len());
    promote.or(demote)?;
    let joint = current.entering_joint(promote, demote);
    // Never step into a configuration that could not commit its way out again.
    joint.has_quorum(|member| group.is_sound(member, env)).then_some(joint)
}
