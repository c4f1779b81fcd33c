//! What a replica keeps and does while it leads.
//!
//! A leader has one slow timer, the *tick*. It runs about once a second while anything is
//! unfinished, less often while all is routine, and stops when the group is quiet.

use std::collections::VecDeque;
use std::time::Duration;

use flotilla_types::{Error, Moment};

use super::Replica;
use super::election::Election;
use super::handover::Handover;
use super::lagging::Lag;
use super::reads::Reads;
use super::requests::Proposal;
use super::stopped::StoppedFollower;
use super::watches::Watches;
use crate::consensus::Standing;
use crate::env::Env;
use crate::format::message::Body;
use crate::numbers::{LogIndex, Term};
use crate::outbox::Outbox;

const TICK: Duration = Duration::from_secs(1);
/// Ticks fall on this grid, so that many groups share a wake-up and a frame.
const TICK_GRID: Duration = Duration::from_millis(125);
/// A shard with this many requests since its last tick may be hot enough to move.
const MANY_REQUESTS: u64 = 256;

pub struct Leadership {
    pub term: Term,
    pub since: Moment,
    pub proposals: VecDeque<Proposal>,
    /// The last proposal that outlasted its deadline.
    pub overdue_index: LogIndex,
    pub reads: Reads,
    pub watches: Watches,
    pub lags: Vec<Lag>,
    pub stopped_followers: Vec<StoppedFollower>,
    pub handover: Option<Handover>,
    /// A handover that failed is not tried again before this.
    pub next_handover_at: Moment,
    /// The members may differ from what the map asks for.
    pub misplaced: bool,
    pub doing_chores: bool,
    /// Since the last tick.
    pub requests: u64,
    pub proposed: bool,
    /// Requests a second, between the last two ticks.
    load: u64,
    ticked_at: Moment,
    tick_at: Moment,
}

impl Leadership {
    fn new(term: Term, now: Moment) -> Leadership {
        Leadership {
            term,
            since: now,
            proposals: VecDeque::new(),
            overdue_index: LogIndex::ZERO,
            reads: Reads::default(),
            watches: Watches::default(),
            lags: Vec::new(),
            stopped_followers: Vec::new(),
            handover: None,
            next_handover_at: now,
            misplaced: true,
            doing_chores: false,
            requests: 0,
            proposed: false,
            load: 0,
            ticked_at: now,
            tick_at: Moment::NEVER,
        }
    }

    pub fn wake_at(&self) -> Moment {
        self.tick_at.min(self.handover.as_ref().map_or(Moment::NEVER, |it| it.abandon_at))
    }

    /// Requests a second. A group that has stopped ticking has none.
    pub fn load(&self, env: &Env) -> u64 {
        if env.now - self.ticked_at < 3 * env.routine_tick { self.load } else { 0 }
    }

    #[inline]
    fn tick_by(&mut self, moment: Moment) {
        let on_grid = moment.0.next_multiple_of(TICK_GRID.as_micros() as u64);
        self.tick_at = self.tick_at.min(Moment(on_grid));
    }
}

impl Replica {
    pub(super) fn leading(&mut self) -> &mut Leadership {
        self.lead.as_mut().expect("called only on a leader")
    }

    /// Brings `self.lead` into line with Raft. Follows everything that can change Raft's standing.
    pub(super) fn track_leadership(&mut self, env: &Env, out: &mut Outbox) {
        let term = self.consensus.term();
        let leads = self.consensus.standing() == Standing::Leader;
        if let Some(ended) = self.lead.take_if(|lead| !leads || lead.term != term) {
            self.wind_up(*ended, env, out);
        }
        if leads && self.lead.is_none() {
            if self.election.was_handed(term) {
                out.counters.transfers += 1;
            } else {
                out.counters.elections += 1;
            }
            self.election = Election::default();
            self.lead = Some(Box::new(Leadership::new(term, env.now)));
            self.inherit_time(env);
            for request in self.waiting.take_all() {
                self.on_request(request, env, out);
            }
        }
    }

    fn wind_up(&mut self, lead: Leadership, env: &Env, out: &mut Outbox) {
        // Any answer from the successor may have deposed us, and arrive before its request for our vote.
        if lead.handover.is_some_and(|it| it.told) {
            self.await_ballot(env);
        }
        // These are in our log, and the next leader may or may not commit them.
        lead.proposals.into_iter().for_each(|it| out.fail(it.ticket, Error::Interrupted));
        lead.watches.end_all(Error::NotLeader { leader: None }, out);
        out.needs.extend(lead.lags.iter().map(|lag| (self.shard, lag.to, None)));
        self.waiting.restart_clock(env.now);
        for request in lead.reads.into_requests(self.shard) {
            self.waiting.push(request, env.now, out);
        }
        self.others().for_each(|member| self.tell(member.id, Body::NotLeading, out));
    }

    /// A leader that cannot reach a majority, or is in its way, stops so that clients look elsewhere.
    pub(super) fn keep_quorum(&mut self, env: &Env, out: &mut Outbox) {
        let Some(lead) = &self.lead else { return };
        let is_due = env.review.is_some() || lead.tick_at <= env.now;
        if is_due && (!self.reaches_quorum(env) || self.should_resign(env)) {
            self.consensus.stand_down();
            self.track_leadership(env, out);
        }
    }

    pub(super) fn lead_on(&mut self, env: &Env, out: &mut Outbox) {
        if let Some(review) = env.review {
            self.resync_followers(review, env, out);
            self.count_time_for_returners(review, env);
            // Spread out, so that leadership returns to a node in several batches.
            let soon = env.now + self.jitter(TICK, env);
            self.leading().tick_by(soon);
            self.leading().misplaced = true;
        }
        if self.leading().tick_at <= env.now {
            self.tick(env, out);
        } else {
            self.leading().tick_by(env.now + TICK);
        }
        self.tend_followers(env, out);
        self.serve_reads(env, out);
        self.hand_over(env, out);
        if self.leading().handover.is_none() && self.stopped.is_none() {
            self.propose_waiting(env, out);
            self.reconfigure(env);
        }
    }

    /// For a request that brings no visit.
    #[inline]
    pub(super) fn count_request(&mut self, env: &Env) {
        let may_move = env.pace.yields(self.shard);
        let lead = self.leading();
        lead.requests += 1;
        let is_routine = lead.requests < MANY_REQUESTS && !may_move;
        lead.tick_by(env.now + if is_routine { env.routine_tick } else { TICK });
    }

    fn tick(&mut self, env: &Env, out: &mut Outbox) {
        let lead = self.leading();
        let elapsed = env.now - std::mem::replace(&mut lead.ticked_at, env.now);
        let load = std::mem::take(&mut lead.requests) * 1000 / (elapsed.as_millis() as u64).max(1);
        let was_busy = std::mem::take(&mut lead.proposed);
        lead.load = load;
        lead.tick_at = Moment::NEVER;

        self.ask_if_removed(env, out);
        if was_busy {
            self.leading().tick_by(env.now + env.routine_tick);
        }
        let unfinished = [
            self.expire_requests(env, out),
            self.settle_followers(was_busy, env, out),
            self.nudge_lagging(env, out),
            self.balance(load, env),
            self.leading().misplaced,
            self.stopped.is_some(),
        ];
        if unfinished.contains(&true) {
            self.leading().tick_by(env.now + TICK);
        }
        if let Some(wait) = self.start_due_chores(env, out) {
            self.leading().tick_by(env.now + wait.max(TICK));
        }
    }
}
