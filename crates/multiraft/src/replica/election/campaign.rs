//! When to give up on a leader, and when to stand.

use std::time::Duration;

use super::handle::Elector;
use super::policy::{
    ballot_end, can_elect_without, has_slow_disk, may_yet_ask, may_yet_vote, rank,
    reason_to_replace, wins_tie_with,
};
use super::{Election, FIRST_RETRY, STAGGER, ask_if_removed};
use crate::balance::Reason;
use crate::format::message::{Ballot, Body, Message};
use crate::raft_types::entries::EntryId;
use crate::raft_types::membership::{Member, ReplicaId};
use crate::replica::env::Env;
use crate::replica::group::Group;
use crate::replica::outbox::Outbox;
use crate::replica::raft::Standing;
use crate::replica::replication::altered::would_lead_in_vain;

/// For each shard that a node leads. When it fails, the answer queues behind those for all the others.
const RETRY_PER_LEADER: Duration = Duration::from_micros(10);
/// For each replica of the node that has no leader. After a restart of all, a request queues behind all of theirs,
/// and a retry or a rival would only lengthen that queue.
const WAIT_PER_LEADERLESS: Duration = Duration::from_micros(25);
const LONGEST_RETRY: Duration = Duration::from_millis(800);

impl Election {
    /// Ends a visit of a replica that has no leader, or has reason to replace it.
    pub(super) fn seek_leader(&mut self, me: &mut Elector, env: &Env, out: &mut Outbox) {
        self.relent_if_heard(me, env);
        self.give_up_on_leader(me, env);
        if me.group().consensus.leader().is_none() {
            ask_if_removed(me.group(), &mut self.ask_if_removed_at, env, out);
            self.campaign_when_due(me, env);
        }
    }

    /// A replica in quarantine never stands.
    pub(super) fn stand_aside(&mut self, group: Group, env: &Env, out: &mut Outbox) {
        self.campaign_at = None;
        ask_if_removed(group, &mut self.ask_if_removed_at, env, out);
    }

    /// Forgets a leader that is down, or that makes no progress where the others could.
    pub(super) fn give_up_on_leader(&mut self, me: &mut Elector, env: &Env) {
        let Some(leader) = me.group().consensus.leader() else { return };
        let Some(reason) = reason_to_replace(me.group(), leader, env) else { return };
        me.forget_leader();
        let has_slow_link = reason == Reason::NoProgress
            && env.peers.up(leader.node).is_some_and(|it| !it.heartbeat.health.disk_stalled);
        let is_quiet = env.peers.is_quiet(leader.node);
        self.reason = reason;
        self.slow_leader = has_slow_link.then_some(leader);
        self.quiet_leader = is_quiet.then_some((leader, me.group().consensus.term()));
    }

    /// A distant leader is allowed gaps, and the pre-vote against it runs meanwhile. If it is heard before
    /// that has ended, it is followed again, unless a rival is counting on our vote.
    fn relent_if_heard(&mut self, me: &mut Elector, env: &Env) {
        if me.group().consensus.leader().is_none()
            && let Some((leader, term)) =
                self.quiet_leader.take_if(|it| !env.peers.is_quiet(it.0.node))
            && term == me.group().consensus.term()
            && env.peers.up(leader.node).is_some()
        {
            match self.made_way {
                None => me.recall_leader(leader),
                Some(_) => me.forget_leader(),
            }
        }
    }

    /// `id` has said that it does not lead.
    pub(super) fn stop_following(&mut self, me: &mut Elector, id: ReplicaId) {
        match me.group().consensus.leader() {
            Some(leader) if leader == id => me.forget_leader(),
            Some(_) => {}
            None => _ = self.quiet_leader.take_if(|(leader, _)| *leader == id),
        }
    }

    fn campaign_when_due(&mut self, me: &mut Elector, env: &Env) {
        let group = me.group();
        if !is_able_to_lead(me, env) {
            (self.campaign_at, self.tries) = (None, 0);
            return;
        }
        if self.ballot_of.is_some_and(|it| env.peers.up(it.node).is_none()) {
            self.give_up_on_ballot(env.now);
        }
        let queued = (WAIT_PER_LEADERLESS * env.leaderless).min(LONGEST_RETRY);
        let stagger = STAGGER.max(queued);
        let due = *self.campaign_at.get_or_insert_with(|| env.now + stagger * rank(group, env));
        if due > env.now {
            return;
        }
        let standing = group.consensus.standing();
        let is_unsent = standing == Standing::Candidate && !me.has_synced_vote(env);
        if is_unsent {
            // The voters' time begins only once they have been asked.
            self.ballot_began_at = Some(env.now);
        }
        if is_unsent
            || self.ballot_began_at.is_some_and(|it| may_yet_vote(group, env.now - it, env))
        {
            return self.wait_until(ballot_end(group, env));
        }
        if self.has_rival(group, env) {
            self.campaign_at = Some(env.now + env.config.heartbeat_interval);
            return;
        }
        (self.ballot_began_at, self.ballot_of) = (None, None);
        if standing != Standing::PreCandidate {
            self.pre_candidate_since = env.now;
        }
        let first = FIRST_RETRY.max(RETRY_PER_LEADER.mul_f64(env.even_share)).max(queued);
        let pause = (first * (1 << self.tries.min(5))).min(LONGEST_RETRY);
        self.campaign_at = Some(env.now + pause + group.jitter(pause / 2, env));
        self.tries = self.tries.saturating_add(1);
        me.campaign();
    }

    /// Whether its vote is promised to another, with which a campaign of its own would split the rest.
    pub(super) fn has_rival(&self, group: Group, env: &Env) -> bool {
        self.made_way.is_some_and(|(rival, at)| may_yet_ask(group, rival, env.now - at, env))
    }

    /// Returns whether Raft should count this grant of a pre-vote.
    pub(super) fn on_pre_vote_granted(
        &mut self,
        me: &mut Elector,
        grant: &Message,
        env: &Env,
    ) -> bool {
        self.resume_if_both_made_way(me, grant, env);
        !self.can_wait_for_better(me.group(), grant, env)
    }

    /// Over a long link each of two may make way for the other. One of them has then granted an earlier
    /// request of ours since it last asked, and so is waiting for us.
    fn resume_if_both_made_way(&mut self, me: &mut Elector, grant: &Message, env: &Env) {
        let group = me.group();
        let is_waiting = group.consensus.standing() == Standing::Follower
            && group.consensus.leader().is_none()
            && group.stopped.is_none()
            && grant.term == group.consensus.term().next();
        if is_waiting
            && wins_tie_with(group, grant.from, env)
            && self.made_way.take_if(|(rival, _)| *rival == grant.from).is_some()
        {
            self.campaign_at = Some(env.now.max(self.ballot_ends_at));
            self.campaign_when_due(me, env);
        }
    }

    /// A node with a stalled disk grants pre-votes at once, to both rivals, and its vote may never come. So for
    /// a while only the others count, if they are a majority.
    fn can_wait_for_better(&self, group: Group, grant: &Message, env: &Env) -> bool {
        let can_sync = |it: &Member| env.health_of(it).is_some_and(|it| !it.disk_stalled);
        let Some(from) = group.membership.get(grant.from) else { return false };
        // Beside one that has hung, a slow disk that is in the middle of a sync will do.
        let is_better = |it: &Member| {
            can_sync(it) || env.is_ailing(from) && env.is_up(it) && !env.is_ailing(it)
        };
        !can_sync(from)
            && group.membership.has_quorum(|it| is_better(it) && !env.is_stalled(it))
            && env.now < self.pre_candidate_since + env.config.disk_stall_after
    }

    /// A copy of what a candidate has asked, since that or its answer may have been lost.
    pub fn vote_request(&self, group: Group) -> Option<Body> {
        let is_handed = self.handed_term == group.consensus.term();
        let ballot = if is_handed { Ballot::Handover } else { Ballot::Election };
        let (last, commit) = (group.consensus.last(), EntryId::default());
        (group.consensus.standing() == Standing::Candidate).then_some(Body::Vote {
            ballot,
            last,
            commit,
        })
    }

    /// Whether `message` is from the leader that this replica's pre-vote is to replace. It answers each
    /// request with a ping, so if that ended the pre-vote, a leader that is near could never be replaced.
    pub fn is_pre_candidate_against(&self, group: Group, message: &Message, env: &Env) -> bool {
        let is_too_slow =
            || self.reason == Reason::NoProgress && has_slow_disk(group, message.from, env);
        group.consensus.standing() == Standing::PreCandidate
            && message.term == group.consensus.term()
            && (reason_to_replace(group, message.from, env).is_some() || is_too_slow())
    }

    /// A node that has just returned may not have heard from the leader yet. While it catches up it campaigns
    /// last, so it would not ask for two staggers.
    pub fn is_out_of_touch(&self, group: Group, env: &Env) -> bool {
        env.health.catching_up
            && group.consensus.standing() == Standing::Follower
            && self.ballot_began_at.is_none()
            && self.made_way.is_none()
    }
}

/// Each of these changes only with an event that brings another visit.
fn is_able_to_lead(me: &Elector, env: &Env) -> bool {
    let group = me.group();
    // A congested node could serve only reads, and each campaign would add to a log that is full.
    let is_full = env.health.congested && !group.may_use_reserve(0, env);
    // A stalled one leaves the shard to the others, unless one of them has yet to take part.
    let is_stalled = env.trouble.is_some_and(Reason::is_stall) && !me.has_unconfirmed_peer();
    group.may_lead()
        && !(is_full || is_stalled && can_elect_without(group, group.id, env))
        && !would_lead_in_vain(group, env)
        && group.reaches_quorum(env)
        // The gate holds back the votes of others, but a sole voter needs none.
        && !env.awaits_witnesses
}
