//! Moving leadership on purpose: off an unfit or slow node, back home, or to even out load.
//!
//! The map deals preferred leaders out evenly, so going home balances by count with no
//! coordination and nothing to oscillate between. A hot shard stays away from a busy home, as far
//! as each node's [quota](crate::quota) allows, and any shard from a home that [yields](crate::pace) it.
//!
//! A handover fails no request. The leader stops proposing, finishes what it has begun, and only
//! then tells its successor to campaign. Requests that arrive meanwhile wait and are redirected.

use std::sync::atomic::Ordering;
use std::time::Duration;

use flotilla_types::Moment;

use super::Replica;
use super::leadership::Leadership;
use crate::env::Env;
use crate::format::message::Body;
use crate::health::Health;
use crate::membership::{Member, MemberRole, ReplicaId};
use crate::outbox::Outbox;
use crate::peers::Peer;

const HANDOVER_TIME: Duration = Duration::from_millis(500);
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// A node must have been up, and a leader have led, this long before leadership moves by choice.
const STEADY_TIME: Duration = Duration::from_secs(2);
/// Below this many requests a second, a node's load is not worth evening out.
const BUSY_LOAD: u64 = 5000;

pub struct Handover {
    to: ReplicaId,
    /// Of the map that `to` was chosen by.
    map_version: u64,
    pub told: bool,
    pub abandon_at: Moment,
}

impl Leadership {
    fn begin_handover(&mut self, to: ReplicaId, env: &Env) {
        if self.handover.is_none() && self.next_handover_at <= env.now {
            let (map_version, abandon_at) = (env.map_version(), env.now + HANDOVER_TIME);
            self.handover = Some(Handover { to, map_version, told: false, abandon_at });
        }
    }
}

impl Replica {
    pub(super) fn hand_over(&self, lead: &mut Leadership, env: &Env, out: &mut Outbox) {
        if lead.handover.take_if(|handover| handover.abandon_at <= env.now).is_some() {
            lead.next_handover_at = env.now + RETRY_AFTER;
        }
        // A newer map may no longer want the successor.
        lead.handover.take_if(|it| !it.told && it.map_version != env.map_version());
        if let Some(to) = self.forced_successor(lead, env) {
            lead.begin_handover(to, env);
        }
        let Some(handover) = lead.handover.as_mut().filter(|it| !it.told) else { return };
        let (to, last) = (handover.to, self.consensus.last().index);
        // If it is stopped, or has a stalled disk or full buffers, what it has begun may never finish.
        let has_finished = self.consensus.entries().applied() == last
            || self.stopped.is_some()
            || env.health.disk_stalled
            || (env.health.overwhelmed && env.buffers_full);
        if self.membership.get(to).is_some()
            && has_finished
            && self.consensus.follower(to).matched == last
        {
            self.ping(to, out);
            self.tell(to, Body::TakeOver, out);
            handover.told = true;
        }
    }

    /// Whether this leader's disk holds the group up, no handover can end that, and the others might
    /// elect a leader by themselves.
    pub(super) fn should_resign(&self, lead: &Leadership, env: &Env) -> bool {
        if !env.health.disk_stalled {
            return false;
        }
        let can_hand_over = lead.handover.is_some()
            || (lead.next_handover_at <= env.now && self.forced_successor(lead, env).is_some());
        // A voter that is out of our reach may be within the others'.
        let may_work = |member: &Member| env.health_of(member).is_none_or(|it| !it.disk_slow);
        !can_hand_over && self.membership.has_quorum(may_work)
    }

    /// The best voter that has caught up, is not on its way out, and is `acceptable`.
    fn successor(
        &self,
        lead: &Leadership,
        env: &Env,
        acceptable: impl Fn(&Member, Health) -> bool,
    ) -> Option<ReplicaId> {
        self.others()
            .filter(|member| matches!(member.role, MemberRole::Voter | MemberRole::Incoming))
            .filter(|member| self.is_complete(lead, member, env))
            .filter(|member| env.health_of(member).is_some_and(|it| acceptable(member, it)))
            .min_by_key(|member| self.precedence(member, env))
            .map(|member| member.id)
    }

    fn forced_successor(&self, lead: &Leadership, env: &Env) -> Option<ReplicaId> {
        if self.stopped.is_some() {
            // Even a voter on its way out can serve, and can repair the others.
            let able = self.others().filter(|it| it.votes() && self.is_complete(lead, it, env));
            return able.min_by_key(|member| self.precedence(member, env)).map(|member| member.id);
        }
        if !lead.misplaced && !env.health.is_unfit() {
            return None;
        }
        let target = env.target(self.shard);
        // A voter that the map no longer wants would hand it straight back to one that it does.
        let would_keep_it = |member: &Member| {
            target.contains(&member.id.node)
                || !target.contains(&env.me.node)
                || env.health.disk_stalled
        };
        let is_only_overwhelmed = !Health { overwhelmed: false, ..env.health }.is_unfit();
        let would_help = |it: Health| !(is_only_overwhelmed && it.falling_behind);
        if env.health.is_unfit()
            && let Some(to) = self.successor(lead, env, |member, it| {
                !it.is_unfit() && !it.disk_slow && would_help(it) && would_keep_it(member)
            })
        {
            Some(to)
        } else if lead.misplaced && self.is_in_the_way(env) {
            // By another map the successor may be the one in the way, or take us for its own successor.
            let shares_our_map = |member: &Member| {
                env.peers.holding(member).is_some_and(|it| it.beat.map_version == env.map_version())
            };
            self.successor(lead, env, |member, _| {
                (target.contains(&member.id.node) && shares_our_map(member))
                    || self.membership.is_joint()
            })
        } else {
            None
        }
    }

    /// Looks for a better place for this leadership, given the shard's requests a second. Returns
    /// whether to look again soon.
    pub(super) fn balance(&self, lead: &mut Leadership, load: u64, env: &Env) -> bool {
        let home = env.target(self.shard).first().copied();
        let is_steady = |since: Moment| since + STEADY_TIME <= env.now;
        let peer = |member: &Member| env.peers.holding(member);
        let is_ready = |member: &Member, health: Health| {
            let is_fit =
                |it: &Peer| it.up_since.is_some_and(is_steady) && !it.beat.pace.yields(self.shard);
            health.is_willing() && peer(member).is_some_and(is_fit)
        };
        let load_with_ours = |member: &Member| peer(member).map_or(0, |it| it.beat.load) + load;
        let quota = |member: &Member| peer(member).map(|it| it.beat.quota).unwrap_or_default();
        let is_hot = env.load >= BUSY_LOAD && load * 100 >= env.load * 2;

        // Each limit for going home is short of its twin for shedding, so a shard stays where it went.
        let going_home = self.successor(lead, env, |member, health| {
            let at_home = load_with_ours(member);
            let has_room = at_home < BUSY_LOAD * 4 / 5
                || load * 100 < at_home
                || at_home * 100 <= env.load * 115;
            let is_owed = env.quota.too_many || quota(member).too_few;
            Some(member.id.node) == home && is_ready(member, health) && (has_room || is_owed)
        });
        let shedding = || {
            let is_far_lighter = |member: &Member| load_with_ours(member) * 130 < env.load * 100;
            let to = self.successor(lead, env, |it, health| {
                is_ready(it, health) && is_far_lighter(it) && quota(it).may_take
            })?;
            (is_hot && env.quota.may_shed && env.shed_permit.swap(false, Ordering::Relaxed))
                .then_some(to)
        };
        let yielding = || {
            let is_quicker = |it: &Peer| it.beat.pace.commit_micros < env.pace.commit_micros;
            // A shard that is much of a node's load would take the slowness with it.
            (env.pace.yields(self.shard) && load < BUSY_LOAD.max(env.load / 4)).then_some(())?;
            self.successor(lead, env, |it, health| {
                is_ready(it, health) && peer(it).is_some_and(is_quicker)
            })
        };
        if is_steady(lead.since)
            && let Some(to) = going_home
                .filter(|_| env.transfer_budget.take(load))
                .or_else(yielding)
                .or_else(shedding)
        {
            lead.begin_handover(to, env);
        }
        let home_is_willing = self.others().any(|member| {
            Some(member.id.node) == home && env.health_of(member).is_some_and(Health::is_willing)
        });
        home_is_willing || env.health.is_unfit()
    }
}
