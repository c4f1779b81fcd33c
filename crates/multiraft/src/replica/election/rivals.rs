//! What to do about another replica's campaign: whether to let Raft hear it, and when to stand afterwards.
//!
//! Only a request for a pre-vote is ever kept from Raft. Raft decides what each request is answered.

use super::handle::Elector;
use super::policy::{
    can_elect_without_newcomer, has_had_its_turn, has_slow_disk, is_vote_needed, wins_tie_with,
};
use super::transfer::has_stayed;
use super::{Election, FIRST_RETRY, STAGGER};
use crate::balance::Reason;
use crate::format::message::Ballot;
use crate::raft_types::entries::EntryId;
use crate::raft_types::membership::{Member, ReplicaId};
use crate::raft_types::numbers::Term;
use crate::replica::env::Env;
use crate::replica::group::Group;
use crate::replica::raft::Standing;

/// A request for a vote or a pre-vote.
#[derive(Clone, Copy)]
pub struct Bid {
    pub candidate: ReplicaId,
    pub ballot: Ballot,
    pub term: Term,
    /// Where the candidate's log ends.
    pub last: EntryId,
}

/// What Raft made of a [`Bid`].
#[derive(Clone, Copy)]
pub struct Answer {
    pub granted: bool,
    pub is_new_term: bool,
}

impl Election {
    /// Returns whether Raft should hear `bid`.
    pub(super) fn on_bid(&mut self, me: &mut Elector, bid: Bid, env: &Env) -> bool {
        self.give_up_on_leader(me, env);
        if bid.ballot == Ballot::PreVote {
            self.give_up_on_slow_leader(me, bid.candidate, env);
            // One that is rejoining may have no other candidate whose log it can vote for.
            return me.group().is_rejoining
                || !(can_elect_without_newcomer(me.group(), bid.candidate, env)
                    || self.passes_over(me.group(), bid.candidate, env));
        }
        let group = me.group();
        if bid.term > group.consensus.term()
            && group.consensus.leader().is_some()
            && group.membership.get(bid.candidate).is_some_and(Member::votes)
        {
            // A majority has given up on our leader, which that term will depose whatever we do.
            me.forget_leader();
        }
        true
    }

    /// A slow leader that does not reach `candidate` takes it for dead, and so will not hand over.
    /// A node that has just returned asks for pre-votes too, for all its shards, and shows no such thing.
    fn give_up_on_slow_leader(&mut self, me: &mut Elector, candidate: ReplicaId, env: &Env) {
        let group = me.group();
        let is_left_out = group.membership.get(candidate).is_some_and(|it| has_stayed(it, env));
        let leader = group.consensus.leader().filter(|&it| it != candidate && is_left_out);
        if leader.is_some_and(|it| has_slow_disk(group, it, env)) {
            me.forget_leader();
            self.reason = Reason::NoProgress;
        }
    }

    /// A node that ails, or whose link is slow, would win back the shard that it has just lost, since its log is
    /// the longest, or would spoil its successor's election. So it gets no pre-vote until the others have had
    /// their chance.
    fn passes_over(&mut self, group: Group, candidate: ReplicaId, env: &Env) -> bool {
        let is_better = |it: &Member| {
            let has_stayed = it.id == group.id || has_stayed(it, env);
            it.id != candidate && has_stayed && !env.is_ailing(it) && !env.is_stalled(it)
        };
        let Some(health) = group.membership.get(candidate).and_then(|it| env.health_of(it)) else {
            return false;
        };
        if group.consensus.leader().is_some() || !group.membership.has_quorum(is_better) {
            return false;
        }
        let is_voting = self.ballot_began_at.is_some() && env.now < self.ballot_ends_at;
        if health.is_ailing() || self.slow_leader == Some(candidate) {
            let since = *self.passing_over_since.get_or_insert(env.now);
            is_voting || env.now < since + env.config.disk_stall_after
        } else {
            is_voting && health.disk_stalled
        }
    }

    /// Plans the next campaign of a replica that has answered a request for a real vote, and has no leader.
    pub(super) fn after_vote(&mut self, group: Group, bid: Bid, answer: Answer, env: &Env) {
        let has_lost_our_vote = answer.is_new_term && bid.last < group.consensus.last();
        let peer = env.peers.up(bid.candidate.node);
        let is_slow = peer.is_some_and(|it| env.config.is_slow_sync(it.heartbeat.wait));
        if has_lost_our_vote && is_vote_needed(group, env) {
            // It has lost, and on a slow disk it would take seconds to be sure that it had.
            (self.ballot_began_at, self.made_way) = (None, None);
            self.wait_until(env.now);
        } else if has_lost_our_vote && is_slow {
            // The log has grown while it synced its vote, most likely on the third voter too.
            self.give_up_on_ballot(env.now);
        } else if answer.granted || answer.is_new_term {
            self.await_ballot(group, env);
            self.ballot_of = Some(bid.candidate);
        }
    }

    /// The same, after a request for a pre-vote.
    pub(super) fn after_pre_vote(&mut self, me: &mut Elector, bid: Bid, answer: Answer, env: &Env) {
        let (ours, standing) = (me.group().consensus.last(), me.group().consensus.standing());
        if answer.granted {
            self.make_way_for(me, bid.candidate, bid.last > ours, env);
        } else if standing == Standing::Follower && bid.last < ours {
            // The first in rank cannot win, so there is no point in waiting for it.
            self.campaign_at = Some(env.now.max(self.ballot_ends_at));
        } else if standing == Standing::PreCandidate && bid.last < ours {
            // It may have followed the leader until now, and our tries have grown far apart.
            self.campaign_at = self.campaign_at.min(Some(env.now + FIRST_RETRY));
        }
    }

    /// Of two replicas that ask for pre-votes at once, exactly one stops, so the vote is not split.
    fn make_way_for(
        &mut self,
        me: &mut Elector,
        rival: ReplicaId,
        has_better_log: bool,
        env: &Env,
    ) {
        let group = me.group();
        let since = self.first_made_way.iter().find_map(|&(it, at)| (it == rival).then_some(at));
        if since.is_some_and(|it| has_had_its_turn(group, rival, env.now - it, env)) {
            self.made_way.take_if(|it| it.0 == rival);
            return;
        }
        let not_before = env.now + STAGGER + group.jitter(STAGGER, env);
        if group.consensus.standing() == Standing::PreCandidate {
            if !has_better_log && group.stopped.is_none() && wins_tie_with(group, rival, env) {
                return;
            }
            me.forget_leader();
        }
        self.campaign_at = self.campaign_at.max(Some(not_before));
        self.made_way = Some((rival, env.now));
        self.first_made_way.extend(self.made_way.filter(|_| since.is_none()));
    }
}
