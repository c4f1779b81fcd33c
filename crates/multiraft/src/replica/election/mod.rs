//! Finding a leader.
//!
//! A follower has no timer while its leader's node is up. When that node goes quiet or stalls, the others
//! campaign in the order that the map ranks them, so the usual election has one candidate and a
//! dead node's groups spread over all its neighbours. Pre-votes keep a replica that is merely out
//! of touch from disturbing a healthy leader.

mod leap;
pub mod policy;
pub mod rejoin;
pub mod transfer;

use std::time::Duration;

use flotilla_types::Moment;
use smallvec::SmallVec;

use self::transfer::has_stayed;
use super::Replica;
use crate::format::message::{Ballot, Body, Message};
use crate::format::record::Vote;
use crate::replica::election::policy::{
    ballot_end, can_elect_without, can_elect_without_newcomer, has_had_its_turn, has_slow_disk,
    is_vote_needed, may_yet_ask, may_yet_vote, rank, reason_to_replace, wins_tie_with,
};
use crate::replica::group::Group;
use crate::replica::raft::Standing;
use crate::replica::raft::entries::EntryId;
use crate::replica::raft::membership::{Member, ReplicaId};
use crate::replica::raft::numbers::Term;
use crate::replica::replication::altered::would_lead_in_vain;
use crate::supervisor::balance::Reason;
use crate::worker::env::Env;
use crate::worker::outbox::Outbox;

/// Each rank's head start over the next. More than a heartbeat, the most by which two survivors can
/// differ on when their leader fell silent, plus the time that an election takes.
const STAGGER: Duration = Duration::from_millis(300);
/// Doubles with each try. A first pre-vote often comes just before the voter notices the failure.
const FIRST_RETRY: Duration = Duration::from_millis(40);
/// For each shard that a node leads. When it fails, the answer queues behind those for all the others.
const RETRY_PER_LEADER: Duration = Duration::from_micros(10);
const LONGEST_RETRY: Duration = Duration::from_millis(800);
/// How long a real election may take, and up to as long again, before another begins. It takes
/// longer while its majority is waiting for a disk or a link.
const BALLOT_TIME: Duration = Duration::from_millis(500);
/// How often a replica that the map no longer wants asks whether it has been removed.
const ORPHAN_INTERVAL: Duration = Duration::from_secs(3);

/// What a replica keeps while it knows of no live leader.
#[derive(Default)]
pub struct Election {
    campaign_at: Option<Moment>,
    pub ask_if_removed_at: Option<Moment>,
    tries: u8,
    /// A real election that this replica voted in may take until then.
    ballot_ends_at: Moment,
    /// When it last asked for a real vote, or granted one.
    ballot_began_at: Option<Moment>,
    /// Whose election that is, if another's.
    ballot_of: Option<ReplicaId>,
    /// When it began to ask for pre-votes.
    pre_candidate_since: Moment,
    /// Whose pre-vote it last granted, and when.
    made_way: Option<(ReplicaId, Moment)>,
    /// When it first granted each rival's.
    first_made_way: SmallVec<[(ReplicaId, Moment); 2]>,
    /// When it first withheld a pre-vote from a node that ails.
    passing_over_since: Option<Moment>,
    /// The leader that it gave up on for a silence that may yet turn out to be a gap, and its term.
    quiet_leader: Option<(ReplicaId, Term)>,
    /// The leader that it gave up on for a slow link, which seems well again as soon as it carries no entries.
    slow_leader: Option<ReplicaId>,
    pub reason: Reason,
    /// The term that a leader handed over to this replica.
    pub handed_term: Term,
}

impl Election {
    pub fn wake_at(&self) -> Moment {
        let timers = [self.campaign_at, self.ask_if_removed_at];
        timers.into_iter().flatten().min().unwrap_or(Moment::NEVER)
    }

    /// Brings another visit, unless a campaign is planned already.
    pub fn reconsider(&mut self, now: Moment) {
        self.campaign_at.get_or_insert(now);
    }

    /// The election under way will have no winner, so the voters campaign in the order of their ranks.
    fn give_up_on_ballot(&mut self, now: Moment) {
        (self.ballot_began_at, self.ballot_of, self.made_way) = (None, None, None);
        (self.ballot_ends_at, self.campaign_at) = (now, None);
    }

    fn await_ballot(&mut self, ends_at: Moment) {
        self.ballot_ends_at = ends_at;
        self.campaign_at = Some(ends_at);
    }
}

impl Replica {
    pub(super) fn seek_leader(&mut self, env: &Env, out: &mut Outbox) {
        if self.role.leads() {
            return;
        }
        if self.is_quarantined() {
            return self.as_candidate(|this, election| {
                election.campaign_at = None;
                ask_if_removed(this.group(), &mut election.ask_if_removed_at, env, out);
            });
        }
        if let Some(review) = env.review {
            for member in self.others().filter(|member| review.resync.contains(&member.id.node)) {
                self.tell(member.id, Body::NotLeading, out);
                // Until its vote is synced, the first request has not left.
                if member.votes()
                    && self.is_all_durable(env)
                    && let Some(request) = self.vote_request()
                {
                    self.send(member.id, request, env, out);
                }
            }
        }
        self.relent_if_heard(env);
        self.give_up_on_leader(env);
        if self.consensus.leader().is_some() {
            return self.become_follower();
        }
        self.as_candidate(|this, election| {
            ask_if_removed(this.group(), &mut election.ask_if_removed_at, env, out);
            this.campaign_when_due(election, env);
        });
        self.track_leadership(env, out);
    }

    #[inline]
    pub fn has_live_leader(&self, env: &Env) -> bool {
        self.consensus.leader().is_some_and(|it| it == self.id || env.peers.is_lively(it.node))
    }

    /// A node that has just returned may not have heard from the leader yet. While it catches up it campaigns
    /// last, so it would not ask for two staggers.
    pub(super) fn is_out_of_touch(&self, env: &Env) -> bool {
        let knows_of_none = |it: &Election| it.ballot_began_at.is_none() && it.made_way.is_none();
        env.health.catching_up
            && self.consensus.standing() == Standing::Follower
            && self.role.election().is_some_and(knows_of_none)
    }

    /// A copy of what a candidate has asked, since that or its answer may have been lost.
    fn vote_request(&self) -> Option<Body> {
        let is_handed = self.role.election()?.handed_term == self.consensus.term();
        let ballot = if is_handed { Ballot::Handover } else { Ballot::Election };
        let is_asking = self.consensus.standing() == Standing::Candidate;
        is_asking.then(|| Body::Vote {
            ballot,
            last: self.consensus.last(),
            commit: EntryId::default(),
        })
    }

    /// Forgets a leader that is down, or that makes no progress where the others could.
    fn give_up_on_leader(&mut self, env: &Env) {
        let Some(leader) = self.consensus.leader().filter(|&it| it != self.id) else { return };
        let Some(reason) = reason_to_replace(self.group(), leader, env) else { return };
        self.consensus.forget_leader();
        let is_quiet = env.peers.is_quiet(leader.node);
        let has_slow_link = reason == Reason::NoProgress
            && env.peers.up(leader.node).is_some_and(|it| !it.heartbeat.health.disk_stalled);
        self.as_candidate(|this, election| {
            election.reason = reason;
            election.slow_leader = has_slow_link.then_some(leader);
            election.quiet_leader = is_quiet.then_some((leader, this.consensus.term()));
        });
    }

    /// A distant leader is allowed gaps, and the pre-vote against it runs meanwhile. If it is heard before
    /// that has ended, it is followed again, unless a rival is counting on our vote.
    fn relent_if_heard(&mut self, env: &Env) {
        if self.consensus.leader().is_some() {
            return;
        }
        self.as_candidate(|this, election| {
            if let Some((leader, term)) =
                election.quiet_leader.take_if(|it| !env.peers.is_quiet(it.0.node))
                && term == this.consensus.term()
                && env.peers.up(leader.node).is_some()
            {
                match election.made_way {
                    None => this.consensus.recall_leader(leader),
                    Some(_) => this.consensus.forget_leader(),
                }
            }
        });
    }

    /// Whether `message` is from the leader that this replica's pre-vote is to replace. It answers each
    /// request with a ping, so if that ended the pre-vote, a leader that is near could never be replaced.
    pub(super) fn is_pre_candidate_against(&self, message: &Message, env: &Env) -> bool {
        let is_too_slow = || {
            self.role.election().is_some_and(|it| it.reason == Reason::NoProgress)
                && has_slow_disk(self.group(), message.from, env)
        };
        self.consensus.standing() == Standing::PreCandidate
            && message.term == self.consensus.term()
            && (reason_to_replace(self.group(), message.from, env).is_some() || is_too_slow())
    }

    /// A slow leader that does not reach `candidate` takes it for dead, and so will not hand over.
    /// A node that has just returned asks for pre-votes too, for all its shards, and shows no such thing.
    fn give_up_on_slow_leader(&mut self, candidate: ReplicaId, env: &Env) {
        let is_left_out = self.membership.get(candidate).is_some_and(|it| has_stayed(it, env));
        let leader = self.consensus.leader().filter(|&it| it != candidate && is_left_out);
        if leader.is_some_and(|it| has_slow_disk(self.group(), it, env)) {
            self.consensus.forget_leader();
            self.as_candidate(|_, election| election.reason = Reason::NoProgress);
        }
    }

    fn campaign_when_due(&mut self, election: &mut Election, env: &Env) {
        // Each of these changes only with an event that brings another visit.
        // A congested node could serve only reads, and each campaign would add to a log that is full.
        // A stalled one leaves the shard to the others, unless one of them has yet to take part.
        let is_stalled = env.trouble.is_some_and(Reason::is_stall) && self.asker.is_none();
        let is_full = env.health.congested && !self.may_use_reserve(0, env);
        let is_able = !(is_full || is_stalled && can_elect_without(self.group(), self.id, env));
        // The gate holds back the votes of others, but a sole voter needs none.
        let is_able = is_able && !would_lead_in_vain(self.group(), env);
        if !self.group().may_lead()
            || !is_able
            || !self.group().reaches_quorum(env)
            || env.awaits_witnesses
        {
            election.campaign_at = None;
            election.tries = 0;
            return;
        }
        if election.ballot_of.is_some_and(|it| env.peers.up(it.node).is_none()) {
            election.give_up_on_ballot(env.now);
        }
        let due =
            election.campaign_at.unwrap_or_else(|| env.now + STAGGER * rank(self.group(), env));
        election.campaign_at = Some(due);
        if due > env.now {
            return;
        }
        let is_unsent =
            self.consensus.standing() == Standing::Candidate && !self.disk.has_synced_vote(env);
        if is_unsent {
            // The voters' time begins only once they have been asked.
            election.ballot_began_at = Some(env.now);
        }
        if is_unsent
            || election
                .ballot_began_at
                .is_some_and(|it| may_yet_vote(self.group(), env.now - it, env))
        {
            return election.await_ballot(ballot_end(self.group(), env));
        }
        if election
            .made_way
            .is_some_and(|(rival, at)| may_yet_ask(self.group(), rival, env.now - at, env))
        {
            election.campaign_at = Some(env.now + env.config.heartbeat_interval);
            return;
        }
        (election.ballot_began_at, election.ballot_of) = (None, None);
        if self.consensus.standing() != Standing::PreCandidate {
            election.pre_candidate_since = env.now;
        }
        self.consensus.campaign();
        let first = FIRST_RETRY.max(RETRY_PER_LEADER.mul_f64(env.even_share));
        let pause = (first * (1 << election.tries.min(5))).min(LONGEST_RETRY);
        election.campaign_at = Some(env.now + pause + self.group().jitter(pause / 2, env));
        election.tries = election.tries.saturating_add(1);
    }

    pub(super) fn await_ballot(&mut self, env: &Env) {
        self.as_candidate(|this, election| {
            (election.ballot_began_at, election.ballot_of) = (Some(env.now), None);
            election.await_ballot(ballot_end(this.group(), env));
        });
    }

    pub(super) fn on_vote_request(&mut self, message: Message, env: &Env, out: &mut Outbox) {
        let Body::Vote { ballot, last, .. } = message.body else { return };
        let (candidate, term) = (message.from, self.consensus.term());
        let asked_for = Vote { term: message.term, candidate: Some(candidate) };
        if self.role.leads() && ballot == Ballot::PreVote {
            return self.group().ping(candidate, out);
        }
        self.give_up_on_leader(env);
        if ballot == Ballot::PreVote {
            self.give_up_on_slow_leader(candidate, env);
            // One that is rejoining may have no other candidate whose log it can vote for.
            if self.rejoin.is_none()
                && (can_elect_without_newcomer(self.group(), candidate, env)
                    || self.passes_over(candidate, env))
            {
                return;
            }
        } else if message.term > term
            && self.consensus.leader().is_some_and(|it| it != self.id)
            && self.membership.get(candidate).is_some_and(Member::votes)
        {
            // A majority has given up on our leader, which that term will depose whatever we do.
            self.consensus.forget_leader();
        }
        self.consensus.step(message);
        self.track_leadership(env, out);
        if self.consensus.leader().is_some() {
            return;
        }
        let (granted, standing) = (self.consensus.just_granted(), self.consensus.standing());
        if ballot != Ballot::PreVote {
            let is_new = self.consensus.term() > term;
            let peer = env.peers.up(candidate.node);
            let is_slow = peer.is_some_and(|it| env.config.is_slow_sync(it.heartbeat.wait));
            if is_new && last < self.consensus.last() && is_vote_needed(self.group(), env) {
                // It has lost, and on a slow disk it would take seconds to be sure that it had.
                self.as_candidate(|_, it| {
                    (it.ballot_began_at, it.made_way) = (None, None);
                    it.await_ballot(env.now);
                });
            } else if is_new && last < self.consensus.last() && is_slow {
                // The log has grown while it synced its vote, most likely on the third voter too.
                self.as_candidate(|_, it| it.give_up_on_ballot(env.now));
            } else if granted || is_new {
                self.await_ballot(env);
                self.as_candidate(|_, it| it.ballot_of = Some(candidate));
            }
            // Raft does not answer an old request, so what it just granted may have been another.
            if granted && self.consensus.vote() == asked_for {
                // Its own pre-vote, if it was won, would depose the leader that it is electing.
                if standing == Standing::PreCandidate {
                    self.consensus.forget_leader();
                }
                self.answer_probe_with_vote(candidate, last, env, out);
            }
        } else if granted {
            self.make_way_for(candidate, last > self.consensus.last(), env);
        } else if standing == Standing::Follower && last < self.consensus.last() {
            // The first in rank cannot win, so there is no point in waiting for it.
            self.as_candidate(|_, it| it.campaign_at = Some(env.now.max(it.ballot_ends_at)));
        } else if standing == Standing::PreCandidate && last < self.consensus.last() {
            // It may have followed the leader until now, and our tries have grown far apart.
            let soon = Some(env.now + FIRST_RETRY);
            self.as_candidate(|_, it| it.campaign_at = it.campaign_at.min(soon));
        }
    }

    /// A node that ails, or whose link is slow, would win back the shard that it has just lost, since its log is
    /// the longest, or would spoil its successor's election. So it gets no pre-vote until the others have had
    /// their chance.
    fn passes_over(&mut self, candidate: ReplicaId, env: &Env) -> bool {
        let is_better = |it: &Member| {
            let has_stayed = it.id == self.id || has_stayed(it, env);
            it.id != candidate && has_stayed && !env.is_ailing(it) && !env.is_stalled(it)
        };
        let Some(health) = self.membership.get(candidate).and_then(|it| env.health_of(it)) else {
            return false;
        };
        if self.consensus.leader().is_some() || !self.membership.has_quorum(is_better) {
            return false;
        }
        let mut passes_over = false;
        self.as_candidate(|_, it| {
            let is_voting = it.ballot_began_at.is_some() && env.now < it.ballot_ends_at;
            passes_over = if health.is_ailing() || it.slow_leader == Some(candidate) {
                let since = *it.passing_over_since.get_or_insert(env.now);
                is_voting || env.now < since + env.config.disk_stall_after
            } else {
                is_voting && health.disk_stalled
            };
        });
        passes_over
    }

    /// Of two replicas that ask for pre-votes at once, exactly one stops, so the vote is not split.
    fn make_way_for(&mut self, candidate: ReplicaId, has_better_log: bool, env: &Env) {
        let earlier = self.role.election().into_iter().flat_map(|it| &it.first_made_way);
        let since = earlier.copied().find_map(|(rival, at)| (rival == candidate).then_some(at));
        if since.is_some_and(|it| has_had_its_turn(self.group(), candidate, env.now - it, env)) {
            return self.as_candidate(|_, it| _ = it.made_way.take_if(|it| it.0 == candidate));
        }
        if self.consensus.standing() == Standing::PreCandidate {
            if !has_better_log
                && self.stopped.is_none()
                && wins_tie_with(self.group(), candidate, env)
            {
                return;
            }
            self.consensus.forget_leader();
        }
        let not_before = env.now + STAGGER + self.group().jitter(STAGGER, env);
        self.as_candidate(|_, it| {
            it.campaign_at = it.campaign_at.max(Some(not_before));
            it.made_way = Some((candidate, env.now));
            it.first_made_way.extend(it.made_way.filter(|_| since.is_none()));
        });
    }

    /// Over a long link each of two may make way for the other. One of them has then granted an earlier
    /// request of ours since it last asked, and so is waiting for us.
    fn resume_if_both_made_way(&mut self, pre_vote: &Message, env: &Env) {
        let is_waiting = self.consensus.standing() == Standing::Follower
            && self.consensus.leader().is_none()
            && self.stopped.is_none()
            && pre_vote.term == self.consensus.term().next();
        if is_waiting && wins_tie_with(self.group(), pre_vote.from, env) {
            self.as_candidate(|this, election| {
                if election.made_way.take_if(|(rival, _)| *rival == pre_vote.from).is_some() {
                    election.campaign_at = Some(env.now.max(election.ballot_ends_at));
                    this.campaign_when_due(election, env);
                }
            });
        }
    }

    pub(super) fn on_voted(&mut self, mut message: Message, env: &Env) {
        // The others have moved on. An old pre-vote would raise our term and depose their leader.
        if env.peers.may_be_stale(message.from.node, env.now) {
            return;
        }
        if matches!(message.body, Body::Voted { ballot: Ballot::PreVote, granted: true, .. }) {
            self.resume_if_both_made_way(&message, env);
            if self.can_wait_for_better(&message, env) {
                return;
            }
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
            self.await_ballot(env);
        }
    }

    /// A node with a stalled disk grants pre-votes at once, to both rivals, and its vote may never come. So for
    /// a while only the others count, if they are a majority.
    fn can_wait_for_better(&self, pre_vote: &Message, env: &Env) -> bool {
        let can_sync = |it: &Member| env.health_of(it).is_some_and(|it| !it.disk_stalled);
        let is_early =
            |it: &Election| env.now < it.pre_candidate_since + env.config.disk_stall_after;
        let Some(from) = self.membership.get(pre_vote.from) else { return false };
        // Beside one that has hung, a slow disk that is in the middle of a sync will do.
        let is_better = |it: &Member| {
            can_sync(it) || env.is_ailing(from) && env.is_up(it) && !env.is_ailing(it)
        };
        !can_sync(from)
            && self.membership.has_quorum(|it| is_better(it) && !env.is_stalled(it))
            && self.role.election().is_some_and(is_early)
    }

    pub(super) fn on_timeout_now(&mut self, message: Message, env: &Env, out: &mut Outbox) {
        // A move hands over right after a change of membership, and nobody campaigns with one unapplied.
        self.record_changes(env, out);
        self.apply_committed(env, out);
        self.obey_membership_changes(env, out);
        // If the request is stale, the leader gave up waiting long ago and has carried on.
        let is_stale = env.peers.may_be_stale(message.from.node, env.now);
        // A leader that ails may want a tail passed on. Any other did not know that this replica had stopped.
        let is_meant = self.log_only().is_some()
            && self.membership.get(message.from).is_some_and(|it| env.is_ailing(it));
        // Its vote is promised to a rival, and the two would split the rest.
        let made_way = self.role.election().and_then(|it| it.made_way);
        let has_rival =
            made_way.is_some_and(|(rival, at)| may_yet_ask(self.group(), rival, env.now - at, env));
        if !self.group().may_lead() || self.stopped.is_some() && !is_meant || is_stale || has_rival
        {
            return;
        }
        let term = self.consensus.term();
        self.consensus.step(message);
        self.track_leadership(env, out);
        // Raft ignores it if this replica stands already.
        if self.consensus.standing() == Standing::Candidate && self.consensus.term() > term {
            self.as_candidate(|this, election| election.handed_term = this.consensus.term());
            self.await_ballot(env);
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

    pub(super) fn on_not_leading(&mut self, message: &Message) {
        if message.term >= self.consensus.term() {
            self.stop_following(message.from);
        }
    }

    /// `id` has said that it does not lead.
    pub(super) fn stop_following(&mut self, id: ReplicaId) {
        if self.consensus.leader() == Some(id) {
            self.consensus.forget_leader();
        } else if self.consensus.leader().is_none() {
            self.as_candidate(|_, it| _ = it.quiet_leader.take_if(|(leader, _)| *leader == id));
        }
    }
}

/// A replica that was away while its group moved may know none of the present members. They
/// answer a removed replica with `Removed`.
pub fn ask_if_removed(group: Group, next_at: &mut Option<Moment>, env: &Env, out: &mut Outbox) {
    let target = env.target(group.shard);
    if target.is_empty() || target.contains(&env.me.node) {
        *next_at = None;
    } else if next_at.is_none_or(|due| due <= env.now) {
        *next_at = Some(env.now + ORPHAN_INTERVAL);
        for &node in target {
            group.tell(ReplicaId { node, serial: 0 }, Body::NotLeading, out);
        }
    }
}
