//! Which followers are sent entries as they are proposed, and how far they have come.

use super::{Followers, Lag};
use crate::format::health::Health;
use crate::peers::Progress;
use crate::raft_types::membership::{Member, ReplicaId};
use crate::raft_types::numbers::LogIndex;
use crate::replica::env::Env;
use crate::replica::group::Group;
use crate::replica::outbox::Outbox;
use crate::replica::serve::conditions::has_disk_room;

impl Followers {
    /// How far every follower in touch has the committed log.
    #[inline]
    pub fn replicated_index(&self, group: Group, env: &Env) -> LogIndex {
        let mut replicated = group.consensus.commit();
        for follower in group.consensus.followers() {
            // Entries that were kept for one that is spared would all reach it at once.
            let is_in_touch = |member: &Member| {
                env.health_of(member).is_some_and(|it| !is_spared(group, it, env))
                    && !group.is_discarded(member)
            };
            if follower.matched < replicated
                && group.membership.get(follower.id).is_some_and(is_in_touch)
                && self.lag(follower.id).is_none_or(Lag::is_ending)
            {
                replicated = follower.matched;
            }
        }
        replicated
    }

    /// Tells followers of the last commit once no further entry is going to, and restarts any that
    /// are stuck. Returns whether one still has something to learn.
    pub fn settle(&self, group: Group, was_busy: bool, env: &Env, out: &mut Outbox) -> bool {
        let (last, commit) = (group.consensus.last().index, group.consensus.commit());
        let mut unsettled = false;
        for member in group.others().filter(|member| !self.is_lagging(member.id)) {
            let follower = group.consensus.follower(member.id);
            let listens = env.health_of(member).is_some_and(|it| takes_entries(group, it, env))
                && self.stopped(member.id).is_none_or(|it| !it.is_full || it.is_backlogged());
            if listens && (follower.matched < last || follower.commit < commit) {
                unsettled = true;
                if !was_busy || follower.paused || !follower.streaming {
                    group.ping(member.id, out);
                }
            }
        }
        unsettled
    }

    /// Whether, as its leader sees it, `member` keeps up and has a state that it could serve.
    pub fn is_complete(&self, group: Group, member: &Member, env: &Env) -> bool {
        let is_stopped = match member.id == group.id {
            true => group.stopped.is_some(),
            false => self.stopped(member.id).is_some(),
        };
        !is_stopped && group.is_sound(member, env)
    }
}

/// A full disk is left behind while the others have room. Otherwise the group accepts only
/// writes that free space, and those it must get.
pub fn takes_entries(group: Group, health: Health, env: &Env) -> bool {
    let is_left_behind = health.disk_critical && has_disk_room(group, env);
    // It may take the first entry of this term out of its reserve.
    let is_awaited = || {
        !group.consensus.has_committed_in_term()
            && !group.membership.voters().all(|it| env.is_up(it))
    };
    (!health.congested || is_awaited()) && !is_left_behind && !is_spared(group, health, env)
}

/// So is a slow disk that has fallen behind, or it would be congested by the time it is needed.
#[inline]
fn is_spared(group: Group, health: Health, env: &Env) -> bool {
    let can_commit = |it: &Member| {
        env.health_of(it).is_some_and(|it| !(it.keeps_room || it.congested || it.disk_critical))
            && group.is_sound(it, env)
            && env.peers.holding(it).is_none_or(|it| it.progress != Progress::Stalled)
    };
    health.keeps_room && group.membership.has_quorum(can_commit)
}

/// Whether a visit would leave `id` streaming.
#[inline]
pub fn may_send_entries(group: Group, id: ReplicaId, env: &Env) -> bool {
    let member = group.membership.get(id).filter(|member| !group.is_discarded(member));
    let health = member.and_then(|member| env.health_of(member));
    health.is_some_and(|health| takes_entries(group, health, env))
}
