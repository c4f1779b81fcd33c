//! Hands the messages of an election to Raft, and tells the replica's [`Election`](super::Election) what came of them.

use super::policy::reason_to_replace;
use super::rivals::{Answer, Bid};
use crate::format::message::{Ballot, Body, Message};
use crate::format::record::Vote;
use crate::raft_types::membership::ReplicaId;
use crate::replica::Replica;
use crate::replica::env::Env;
use crate::replica::outbox::Outbox;
use crate::replica::raft::Standing;

impl Replica {
    pub(in crate::replica) fn seek_leader(&mut self, env: &Env, out: &mut Outbox) {
        if self.role.leads() {
            return;
        }
        if self.is_quarantined() {
            self.as_candidate(|election, me| election.stand_aside(me.group(), env, out));
            return;
        }
        // Nearly every follower is content, and needs no `Election`.
        let is_content = |leader| reason_to_replace(self.group(), leader, env).is_none();
        if !self.consensus.leader().is_some_and(is_content) {
            self.as_candidate(|election, me| election.seek_leader(me, env, out));
            self.track_leadership(env, out);
        }
        if self.consensus.standing() == Standing::Follower && self.consensus.leader().is_some() {
            self.role.become_follower();
        }
    }

    pub(in crate::replica) fn on_vote_request(
        &mut self,
        message: Message,
        env: &Env,
        out: &mut Outbox,
    ) {
        let Body::Vote { ballot, last, .. } = message.body else { return };
        let bid = Bid { candidate: message.from, ballot, term: message.term, last };
        if self.role.leads() && ballot == Ballot::PreVote {
            return self.group().ping(bid.candidate, out);
        }
        if self.as_candidate(|election, me| election.on_bid(me, bid, env)) == Some(false) {
            return;
        }
        let term = self.consensus.term();
        self.consensus.step(message);
        self.track_leadership(env, out);
        if self.consensus.leader().is_some() {
            return;
        }
        let (granted, is_new_term) = (self.consensus.just_granted(), self.consensus.term() > term);
        let answer = Answer { granted, is_new_term };
        self.as_candidate(|election, me| match ballot {
            Ballot::PreVote => election.after_pre_vote(me, bid, answer, env),
            Ballot::Election | Ballot::Handover => {
                election.after_vote(me.group(), bid, answer, env)
            }
        });
        // Raft does not answer an old request, so what it just granted may have been another.
        let asked_for = Vote { term: bid.term, candidate: Some(bid.candidate) };
        if ballot != Ballot::PreVote && granted && self.consensus.vote() == asked_for {
            // Its own pre-vote, if it was won, would depose the leader that it is electing.
            if self.consensus.standing() == Standing::PreCandidate {
                self.consensus.forget_leader();
            }
            self.answer_probe_with_vote(bid.candidate, last, env, out);
        }
    }

    pub(in crate::replica) fn on_voted(&mut self, mut message: Message, env: &Env) {
        // The others have moved on. An old pre-vote would raise our term and depose their leader.
        if env.peers.may_be_stale(message.from.node, env.now) {
            return;
        }
        if matches!(message.body, Body::Voted { ballot: Ballot::PreVote, granted: true, .. })
            && self.as_candidate(|it, me| it.on_pre_vote_granted(me, &message, env)) == Some(false)
        {
            return;
        }
        let term = self.consensus.term();
        // Raft ignores an earlier term, and a pre-vote does not raise the voter's. But what it has
        // committed may be the change after which its vote is not needed.
        if let Body::Voted { ballot: Ballot::PreVote, granted: false, commit } = message.body
            && commit.index > self.consensus.commit()
            && self.consensus.holds(commit)
        {
            message.term = message.term.max(term);
        }
        self.consensus.step(message);
        if self.consensus.standing() == Standing::Candidate && self.consensus.term() > term {
            self.leap_as_candidate(env);
            self.as_candidate(|election, me| election.await_ballot(me.group(), env));
        }
    }

    pub(in crate::replica) fn on_timeout_now(
        &mut self,
        message: Message,
        env: &Env,
        out: &mut Outbox,
    ) {
        // A move hands over right after a change of membership, and nobody campaigns with one unapplied.
        self.record_changes(env, out);
        self.apply_committed(env, out);
        self.obey_membership_changes(env, out);
        // If the request is stale, the leader gave up waiting long ago and has carried on.
        let is_stale = env.peers.may_be_stale(message.from.node, env.now);
        // A leader that ails may want a tail passed on. Any other did not know that this replica had stopped.
        let is_meant = self.log_only().is_some()
            && self.membership.get(message.from).is_some_and(|it| env.is_ailing(it));
        let has_rival = self.role.election().is_some_and(|it| it.has_rival(self.group(), env));
        if !self.group().may_lead() || self.stopped.is_some() && !is_meant || is_stale || has_rival
        {
            return;
        }
        let term = self.consensus.term();
        self.consensus.step(message);
        self.track_leadership(env, out);
        // Raft ignores it if this replica stands already.
        if self.consensus.standing() == Standing::Candidate && self.consensus.term() > term {
            self.as_candidate(|election, me| election.on_handed_over(me.group(), env));
        }
    }

    /// `id` has said that it does not lead.
    pub(in crate::replica) fn stop_following(&mut self, id: ReplicaId) {
        if self.consensus.leader().is_none_or(|leader| leader == id) {
            self.as_candidate(|election, me| election.stop_following(me, id));
        }
    }

    /// A resync brings such a message for every shard, and nearly all can do without a visit.
    pub fn knows_not_leading(&self, message: &Message) -> bool {
        self.consensus.leader().is_some_and(|leader| leader != message.from)
            && message.term <= self.consensus.term()
            && message.to == self.id
            && self.membership.get(message.from).is_some()
            && !self.is_quarantined()
    }

    #[inline]
    pub fn has_live_leader(&self, env: &Env) -> bool {
        self.consensus.leader().is_some_and(|it| it == self.id || env.peers.is_lively(it.node))
    }
}
