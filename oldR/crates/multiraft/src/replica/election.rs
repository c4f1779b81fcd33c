//! Finding a leader.
//!
//! A follower has no timer while its leader's node is up. When that node goes quiet or stalls, the others
//! campaign in the order that the map ranks them, so the usual election has one candidate and a
//! dead node's groups spread over all its neighbours. Pre-votes keep a replica that is merely out
//! of touch from disturbing a healthy leader.

use std::time::Duration;

use flotilla_types::Moment;

use super::Replica;
use super::last_moment::{Enquiries, may_answer};
use super::transfer::{STEADY_TIME, has_stayed};
use crate::balance::Reason;
use crate::consensus::Standing;
use crate::entries::EntryId;
use crate::env::Env;
use crate::format::message::{Ballot, Body, Message};
use crate::format::record::Vote;
use crate::membership::{Member, ReplicaId};
use crate::numbers::Term;
use crate::outbox::Outbox;
use crate::peers::{Peer, Progress};

/// Each rank's head start over the next. More than a beat, the most by which two survivors can
/// differ on when their leader fell silent, plus the time that an election takes.
const STAGGER: Duration = Duration::from_millis(300);
/// Doubles with each try. A first pre-vote often comes just before the voter notices the failure.
const FIRST_RETRY: Duration = Duration::from_millis(40);
const LONGEST_RETRY: Duration = Duration::from_millis(800);
/// A voter's pre-vote that has not come by then may be withheld for a later log.
const TRIES_BEFORE_ASKING: u8 = 3;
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
    /// When it last became a candidate.
    stood_at: Moment,
    /// Whose election that is, if another's.
    ballot_of: Option<ReplicaId>,
    /// When it began to ask for pre-votes.
    sounding_since: Moment,
    /// Whose pre-vote it last granted, and when.
    made_way: Option<(ReplicaId, Moment)>,
    /// When it first withheld a pre-vote from a node that ails.
    passing_over_since: Option<Moment>,
    /// Each voter's latest, and the term that it is for.
    pre_votes: Vec<(ReplicaId, Term)>,
    pub enquiries: Enquiries,
    /// The leader that it gave up on for a silence that may yet turn out to be a gap, and its term.
    quiet_leader: Option<(ReplicaId, Term)>,
    pub reason: Reason,
    /// The term that a leader handed over to this replica.
    pub handed_term: Term,
}

impl Election {
    pub fn wake_at(&self) -> Moment {
        let timers = [self.campaign_at, self.ask_if_removed_at, self.enquiries.wake_at()];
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
        self.tend_enquiries(env.review.is_some(), env, out);
        if self.is_quarantined() {
            return self.as_candidate(|this, election| {
                election.campaign_at = None;
                this.ask_if_removed(&mut election.ask_if_removed_at, env, out);
            });
        }
        if let Some(review) = env.review {
            for member in self.others().filter(|member| review.resync.contains(&member.id.node)) {
                self.tell(member.id, Body::NotLeading, out);
                if member.votes()
                    && self.was_up_when_it_stood(member, env)
                    && self.is_all_durable(env)
                {
                    self.vote_request().into_iter().for_each(|it| self.tell(member.id, it, out));
                }
            }
        }
        self.relent_if_heard(env);
        self.give_up_on_leader(env);
        if self.consensus.leader().is_some() {
            return self.become_follower();
        }
        self.as_candidate(|this, election| {
            this.ask_if_removed(&mut election.ask_if_removed_at, env, out);
            this.campaign_when_due(election, env, out);
        });
        self.track_leadership(env, out);
    }

    /// A voter that has come up since may be an image that lacks a write: see [`Self::counts_pre_vote`].
    fn was_up_when_it_stood(&self, voter: &Member, env: &Env) -> bool {
        let up_since = env.peers.holding(voter).and_then(|peer| peer.up_since);
        up_since.zip(self.role.election()).is_some_and(|(since, it)| since < it.stood_at)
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
        let Some(reason) = self.reason_to_replace(leader, env) else { return };
        self.consensus.forget_leader();
        let is_quiet = env.peers.is_quiet(leader.node);
        self.as_candidate(|this, election| {
            election.reason = reason;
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

    fn reason_to_replace(&self, leader: ReplicaId, env: &Env) -> Option<Reason> {
        let is_quiet = |id: ReplicaId| env.peers.is_quiet(id.node);
        match env.peers.up(leader.node).map(|peer| peer.progress) {
            None => Some(Reason::NoLeader),
            Some(Progress::Stalled) if self.can_elect_without(leader, env) => {
                Some(Reason::NoProgress)
            }
            Some(_) if is_quiet(leader) => {
                let has_majority =
                    self.membership.has_quorum(|it| env.is_up(it) && !is_quiet(it.id));
                has_majority.then_some(Reason::NoLeader)
            }
            Some(_) => None,
        }
    }

    /// Whether `message` is from the leader that this replica's pre-vote is to replace. It answers each
    /// request with a ping, so if that ended the pre-vote, a leader that is near could never be replaced.
    pub(super) fn is_sounding_against(&self, message: &Message, env: &Env) -> bool {
        let is_too_slow = || {
            self.role.election().is_some_and(|it| it.reason == Reason::NoProgress)
                && self.has_slow_disk(message.from, env)
        };
        self.consensus.standing() == Standing::Sounding
            && message.term == self.consensus.term()
            && (self.reason_to_replace(message.from, env).is_some() || is_too_slow())
    }

    /// Only beside a majority that is much quicker, or disks that are about alike would depose each other in turn.
    fn has_slow_disk(&self, leader: ReplicaId, env: &Env) -> bool {
        let Some(Peer { beat, .. }) = env.peers.up(leader.node) else { return false };
        let is_quick = |it: &Member| {
            env.is_prompt(it) && env.beat_of(it).is_some_and(|it| !env.config.is_slow_sync(it.wait))
        };
        // A leader that reaches nobody else waits for this disk too, and its own may have hung.
        let is_excused = |it: &Member| it.id == self.id && beat.health.disk_stalled;
        !env.config.is_prompt(beat.wait)
            && self.membership.has_quorum(|it| is_quick(it) || is_excused(it))
    }

    /// A slow leader that does not reach `candidate` takes it for dead, and so will not hand over.
    /// A node that has just returned asks for pre-votes too, for all its shards, and shows no such thing.
    fn give_up_on_slow_leader(&mut self, candidate: ReplicaId, env: &Env) {
        let is_left_out = self.membership.get(candidate).is_some_and(|it| has_stayed(it, env));
        let leader = self.consensus.leader().filter(|&it| it != candidate && is_left_out);
        if leader.is_some_and(|it| self.has_slow_disk(it, env)) {
            self.consensus.forget_leader();
            self.as_candidate(|_, election| election.reason = Reason::NoProgress);
        }
    }

    /// If all are slow, another leader would be no quicker.
    pub(super) fn can_elect_without(&self, slow: ReplicaId, env: &Env) -> bool {
        // One whose disk is slow still counts, if its link is prompt and the leader is slower by far.
        let delay = env.peers.up(slow.node).map_or(Duration::ZERO, Peer::delay);
        let is_quicker = |it: &Member| {
            env.beat_of(it).is_some_and(|beat| beat.wait < delay)
                && env.peers.holding(it).is_none_or(|it| it.lag < env.config.suspect_after / 2)
        };
        let is_prompt = |it: &Member| match slow == self.id {
            // Our own links say nothing of theirs.
            true => env.beat_of(it).is_some_and(|beat| env.config.is_prompt(beat.wait)),
            false => env.is_prompt(it) || is_quicker(it),
        };
        let leader = self.membership.get(slow);
        let is_quick = |it: &Member| {
            env.beat_of(it)
                .is_some_and(|it| !it.health.syncs_ail && !env.config.is_slow_sync(it.wait))
        };
        // A successor whose own disk is quick would wait for one slow disk, and not for two.
        let would_gain = self.membership.voters().any(|it| it.id != slow && is_quick(it));
        let is_as_bad =
            |it: &Member| !would_gain && leader.is_some_and(|leader| env.are_alike(leader, it));
        self.membership.has_quorum(|it| it.id != slow && is_prompt(it) && !is_as_bad(it))
    }

    fn campaign_when_due(&mut self, election: &mut Election, env: &Env, out: &mut Outbox) {
        // Each of these changes only with an event that brings another visit.
        // A congested node could not serve, and each campaign would add to a log that is full.
        let is_stalled = env.trouble.is_some_and(Reason::is_stall);
        let is_able = !(env.health.congested || is_stalled && self.can_elect_without(self.id, env));
        // The gate holds back the votes of others, but a sole voter needs none.
        if !self.may_lead() || !is_able || !self.reaches_quorum(env) || env.awaits_witnesses {
            election.campaign_at = None;
            election.tries = 0;
            return;
        }
        if election.ballot_of.is_some_and(|it| env.peers.up(it.node).is_none()) {
            election.give_up_on_ballot(env.now);
        }
        let due = election.campaign_at.unwrap_or_else(|| env.now + STAGGER * self.rank(env));
        election.campaign_at = Some(due);
        if due > env.now {
            return;
        }
        let is_unsent =
            self.consensus.standing() == Standing::Candidate && !self.has_synced_vote(env);
        if is_unsent {
            // The voters' time begins only once they have been asked.
            election.ballot_began_at = Some(env.now);
        }
        if is_unsent
            || election.ballot_began_at.is_some_and(|it| self.may_yet_vote(env.now - it, env))
        {
            return election.await_ballot(self.ballot_end(env));
        }
        if election.made_way.is_some_and(|(rival, at)| self.may_yet_ask(rival, env.now - at, env)) {
            election.campaign_at = Some(env.now + env.config.beat_interval);
            return;
        }
        (election.ballot_began_at, election.ballot_of) = (None, None);
        if self.consensus.standing() != Standing::Sounding {
            election.sounding_since = env.now;
        }
        self.ask_newcomers(&mut election.enquiries, env, out);
        self.consensus.campaign();
        let pause = (FIRST_RETRY * (1 << election.tries.min(5))).min(LONGEST_RETRY);
        election.campaign_at = Some(env.now + pause + self.jitter(pause / 2, env));
        election.tries = election.tries.saturating_add(1);
        let term = self.consensus.term().next();
        if election.tries >= TRIES_BEFORE_ASKING && election.pre_votes.iter().all(|it| it.1 != term)
        {
            for voter in self.others().filter(|it| it.votes()) {
                self.ask_silent_voter(&election.enquiries, voter, env, out);
            }
        }
    }

    /// Whether a ballot that has `lasted` so long needs a voter whose answer may still be on its way.
    /// A vote waits for the sync under way, and then for its own. So did the request, on our disk, and
    /// it takes a beat or two to hear of either wait.
    fn may_yet_vote(&self, lasted: Duration, env: &Env) -> bool {
        let lag = |it: &Member| env.peers.holding(it).map_or(Duration::ZERO, |peer| peer.lag);
        let delay = env.beat.wait + 2 * env.config.beat_interval;
        let has_had_time = |it: &Member| {
            env.beat_of(it).is_some_and(|beat| delay + 3 * beat.wait.max(lag(it)) < lasted)
        };
        // One that came up later was never asked. It counts once it seems to be staying.
        let is_newcomer = |it: &Member| {
            let since = env.peers.holding(it).and_then(|peer| peer.up_since);
            since.is_some_and(|since| env.now - since < lasted.min(BALLOT_TIME))
        };
        !self.membership.has_quorum(|it| has_had_time(it) && !is_newcomer(it))
    }

    /// Whether `rival`, which was granted our pre-vote so long ago, may still ask for the real one. That
    /// takes a round trip, and two of its syncs. If there is a majority without it, we wait only a little.
    fn may_yet_ask(&self, rival: ReplicaId, lasted: Duration, env: &Env) -> bool {
        let peer = self.membership.get(rival).and_then(|it| env.peers.holding(it));
        let is_needed = || !self.membership.has_quorum(|it| it.id != rival && env.is_up(it));
        peer.is_some_and(|it| lasted < STAGGER + 2 * it.lag.max(it.beat.wait))
            && (lasted < 2 * env.config.disk_stall_after || is_needed())
    }

    pub(super) fn may_lead(&self) -> bool {
        self.is_voter() && self.rejoin.is_none() && self.diverged() != Some(self.id)
    }

    /// How many voters in reach should campaign before this one.
    fn rank(&self, env: &Env) -> u32 {
        let Some(me) = self.membership.get(self.id) else { return 0 };
        if self.stopped.is_some() {
            // One that has just led in vain goes after any other that is stopped.
            let has_stood = self.consensus.vote().candidate == Some(self.id);
            let has_led_in_vain =
                !self.beyond_log().is_empty() || has_stood && self.gap_filled_to().is_some();
            return self.membership.voters().count() as u32 + 2 * u32::from(has_led_in_vain);
        }
        let mine = self.precedence(me, env);
        let rivals = self.membership.voters().filter(|voter| env.is_up(voter));
        rivals.filter(|voter| self.precedence(voter, env) < mine).count() as u32
    }

    /// Lowest first. A node that would rather not lead goes last but still campaigns, since its log
    /// may be the only one that can win.
    fn precedence(&self, member: &Member, env: &Env) -> impl Ord + use<> {
        (self.voter(member, env).precedence(self.shard), member.id.serial)
    }

    pub(super) fn await_ballot(&mut self, env: &Env) {
        self.as_candidate(|this, election| {
            (election.ballot_began_at, election.ballot_of) = (Some(env.now), None);
            election.await_ballot(this.ballot_end(env));
        });
    }

    fn ballot_end(&self, env: &Env) -> Moment {
        env.now + BALLOT_TIME + self.jitter(BALLOT_TIME, env)
    }

    pub(super) fn on_vote_request(&mut self, message: Message, env: &Env, out: &mut Outbox) {
        let Body::Vote { ballot, last, .. } = message.body else { return };
        let (candidate, term) = (message.from, self.consensus.term());
        let asked_for = Vote { term: message.term, candidate: Some(candidate) };
        if self.role.leads() && ballot == Ballot::Trial {
            return self.ping(candidate, out);
        }
        self.give_up_on_leader(env);
        if ballot == Ballot::Trial {
            self.give_up_on_slow_leader(candidate, env);
            if self.can_elect_without_newcomer(candidate, env)
                || self.passes_over(candidate, env)
                || self.holds_request(&message, last, env, out)
            {
                return;
            }
        }
        self.consensus.step(message);
        self.track_leadership(env, out);
        if self.consensus.leader().is_some() {
            return;
        }
        let (granted, standing) = (self.consensus.just_granted(), self.consensus.standing());
        if ballot != Ballot::Trial {
            let is_new = self.consensus.term() > term;
            let peer = env.peers.up(candidate.node);
            let is_slow = peer.is_some_and(|it| env.config.is_slow_sync(it.beat.wait));
            if is_new && last < self.consensus.last() && self.is_vote_needed(env) {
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
                if standing == Standing::Sounding {
                    self.consensus.forget_leader();
                }
                self.answer_probe_with_vote(candidate, last, env, out);
            }
        } else if granted {
            self.make_way_for(candidate, last > self.consensus.last(), env);
            self.note_log_end(candidate, last, env);
        } else if standing == Standing::Follower && last < self.consensus.last() {
            // The first in rank cannot win, so there is no point in waiting for it.
            self.as_candidate(|_, it| it.campaign_at = Some(env.now.max(it.ballot_ends_at)));
        } else if standing == Standing::Sounding && last < self.consensus.last() {
            // It may have followed the leader until now, and our tries have grown far apart.
            let soon = Some(env.now + FIRST_RETRY);
            self.as_candidate(|_, it| it.campaign_at = it.campaign_at.min(soon));
        }
    }

    /// Whether the others that make progress are no majority without this replica.
    fn is_vote_needed(&self, env: &Env) -> bool {
        let may_vote =
            |it: &Member| env.peers.holding(it).is_some_and(|it| it.progress != Progress::Stalled);
        !self.membership.has_quorum(may_vote)
    }

    /// A node that has only just come up may be about to go again, and would spoil each election.
    /// It may also lack a write that it has acknowledged: see [`Self::counts_pre_vote`].
    fn can_elect_without_newcomer(&self, candidate: ReplicaId, env: &Env) -> bool {
        let up_since = |it: &Member| env.peers.holding(it).and_then(|peer| peer.up_since);
        let Some(newcomer) = self.membership.get(candidate).filter(|it| !has_stayed(it, env))
        else {
            return false;
        };
        let came_at = up_since(newcomer).unwrap_or(env.now);
        let came_before =
            |it: &Member| up_since(it).is_some_and(|since| since + BALLOT_TIME <= came_at);
        self.consensus.leader().is_none()
            && self.membership.has_quorum(|it| it.id == self.id || came_before(it))
    }

    /// A node that ails would win back the shard that it has just lost, since its log is the longest, or
    /// would spoil its successor's election. So it gets no pre-vote until the others have had their chance.
    /// None of those may be a newcomer: see [`Self::counts_pre_vote`].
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
            passes_over = if health.is_ailing() {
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
        if self.consensus.standing() == Standing::Sounding {
            if !has_better_log && self.stopped.is_none() && self.wins_tie_with(candidate, env) {
                return;
            }
            self.consensus.forget_leader();
        }
        let not_before = env.now + STAGGER + self.jitter(STAGGER, env);
        self.as_candidate(|_, it| {
            it.campaign_at = it.campaign_at.max(Some(not_before));
            it.made_way = Some((candidate, env.now));
        });
    }

    /// Both must come to the same order, and over a slow link each takes the other to be unfit.
    fn wins_tie_with(&self, rival: ReplicaId, env: &Env) -> bool {
        let precedence = |id: ReplicaId| {
            let place = env.target(self.shard).iter().position(|&node| node == id.node);
            (place.unwrap_or(usize::MAX), id.serial)
        };
        precedence(self.id) < precedence(rival)
    }

    /// Over a long link each of two may make way for the other. One of them has then granted an earlier
    /// request of ours since it last asked, and so is waiting for us.
    fn resume_if_both_made_way(&mut self, pre_vote: &Message, env: &Env, out: &mut Outbox) {
        let is_waiting = self.consensus.standing() == Standing::Follower
            && self.consensus.leader().is_none()
            && self.stopped.is_none()
            && pre_vote.term == self.consensus.term().next();
        if is_waiting && self.wins_tie_with(pre_vote.from, env) {
            self.as_candidate(|this, election| {
                if election.made_way.take_if(|(rival, _)| *rival == pre_vote.from).is_some() {
                    election.campaign_at = Some(env.now.max(election.ballot_ends_at));
                    this.campaign_when_due(election, env, out);
                }
            });
        }
    }

    pub(super) fn on_voted(&mut self, mut message: Message, env: &Env, out: &mut Outbox) {
        // The others have moved on. An old pre-vote would raise our term and depose their leader.
        if env.peers.may_be_stale(message.from.node, env.now) {
            return;
        }
        if matches!(message.body, Body::Voted { ballot: Ballot::Trial, granted: true, .. }) {
            self.resume_if_both_made_way(&message, env, out);
            if !self.counts_pre_vote(&message, env, out) || self.can_wait_for_better(&message, env)
            {
                return;
            }
        }
        let term = self.consensus.term();
        // Raft ignores an earlier term, and a pre-vote does not raise the voter's. But what it has
        // committed may be the change after which its vote is not needed.
        if let Body::Voted { ballot: Ballot::Trial, granted: false, commit } = message.body
            && commit.index > self.consensus.commit()
            && self.consensus.holds(commit)
        {
            message.term = message.term.max(term);
        }
        self.consensus.step(message);
        if self.consensus.standing() == Standing::Candidate && self.consensus.term() > term {
            self.as_candidate(|_, election| election.stood_at = env.now);
            self.await_ballot(env);
        }
    }

    /// A node that has only just come up may be an image from the moment before it stopped, which no stamp
    /// can expose, and so may this one. A write of that moment is then on one other disk alone. So a
    /// newcomer's pre-vote counts only once every voter that may answer has given one. It is enough for one
    /// whose disk has hung to say that it holds nothing later. See `last_moment`.
    fn counts_pre_vote(&mut self, pre_vote: &Message, env: &Env, out: &mut Outbox) -> bool {
        let mut counts = true;
        // Whoever grants a group's first pre-vote has never led it.
        if self.consensus.standing() == Standing::Sounding && self.consensus.term() > Term::FIRST {
            self.as_candidate(|this, election| {
                election.pre_votes.retain(|&(from, _)| from != pre_vote.from);
                election.pre_votes.push((pre_vote.from, pre_vote.term));
                if this.membership.get(pre_vote.from).is_none_or(|it| has_stayed(it, env)) {
                    return;
                }
                if this.misses_a_voter(env) && !election.enquiries.has_asked {
                    // It was lost since the request, so nobody has waited for it.
                    counts = false;
                    election.campaign_at = election.campaign_at.min(Some(env.now));
                }
                let up_since = env.peers.up(pre_vote.from.node).and_then(|peer| peer.up_since);
                let is_silent =
                    |it: &&Member| !election.pre_votes.contains(&(it.id, pre_vote.term));
                for voter in
                    this.membership.voters().filter(|it| may_answer(it, env) && is_silent(it))
                {
                    let end = election.enquiries.log_end(voter.id, up_since.unwrap_or(env.now));
                    let has_hung =
                        env.peers.holding(voter).is_some_and(|it| it.progress == Progress::Stalled);
                    counts &= has_hung && end.is_some_and(|it| it <= this.consensus.last());
                    if has_hung || election.tries >= TRIES_BEFORE_ASKING {
                        this.ask_for_later_entries(&election.enquiries, voter.id, end, env, out);
                    }
                }
                // Tries are up to a second apart by then.
                let counts_at = up_since.map(|since| since + STEADY_TIME);
                if !counts && counts_at > Some(env.now) {
                    election.campaign_at = election.campaign_at.min(counts_at);
                }
            });
        }
        counts
    }

    /// A node with a stalled disk grants pre-votes at once, to both rivals, and its vote may never come. So for
    /// a while only the others count, if they are a majority.
    fn can_wait_for_better(&self, pre_vote: &Message, env: &Env) -> bool {
        let can_sync = |it: &Member| env.health_of(it).is_some_and(|it| !it.disk_stalled);
        let is_early = |it: &Election| env.now < it.sounding_since + env.config.disk_stall_after;
        let Some(from) = self.membership.get(pre_vote.from) else { return false };
        // Beside one that has hung, a slow disk that is in the middle of a sync will do.
        let is_better = |it: &Member| {
            can_sync(it) || env.is_ailing(from) && env.is_up(it) && !env.is_ailing(it)
        };
        !can_sync(from)
            && self.membership.has_quorum(|it| is_better(it) && !env.is_stalled(it))
            && self.role.election().is_some_and(is_early)
    }

    pub(super) fn on_take_over(&mut self, message: Message, env: &Env, out: &mut Outbox) {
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
            made_way.is_some_and(|(rival, at)| self.may_yet_ask(rival, env.now - at, env));
        if !self.may_lead() || self.stopped.is_some() && !is_meant || is_stale || has_rival {
            return;
        }
        let term = self.consensus.term();
        self.consensus.step(message);
        self.track_leadership(env, out);
        // Raft ignores it if this replica stands already.
        if self.consensus.standing() == Standing::Candidate && self.consensus.term() > term {
            self.as_candidate(|this, election| {
                (election.handed_term, election.stood_at) = (this.consensus.term(), env.now);
            });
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

    /// A replica that was away while its group moved may know none of the present members. They
    /// answer a removed replica with `Removed`.
    pub(super) fn ask_if_removed(&self, next_at: &mut Option<Moment>, env: &Env, out: &mut Outbox) {
        let target = env.target(self.shard);
        if target.is_empty() || target.contains(&env.me.node) {
            *next_at = None;
        } else if next_at.is_none_or(|due| due <= env.now) {
            *next_at = Some(env.now + ORPHAN_INTERVAL);
            for &node in target {
                self.tell(ReplicaId { node, serial: 0 }, Body::NotLeading, out);
            }
        }
    }
}
