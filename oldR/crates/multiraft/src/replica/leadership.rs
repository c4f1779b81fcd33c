//! What a replica keeps and does while it leads.
//!
//! A leader has one slow timer, the *tick*. It runs about once a second while anything is
//! unfinished, less often while all is routine, and stops when the group is quiet.

use std::collections::VecDeque;
use std::time::Duration;

use flotilla_types::{Epoch, Error, Moment, ShardId};

use super::Replica;
use super::followers::Followers;
use super::read_budget::ReadBudget;
use super::read_index::{ClientRead, ReadIndex};
use super::requests::Proposal;
use super::transfer::Transfer;
use super::watches::Watches;
use crate::balance::Reason;
use crate::catch_up::{Kind, Notice};
use crate::env::Env;
use crate::format::message::Body;
use crate::membership::ReplicaId;
use crate::numbers::{LogIndex, Term};
use crate::outbox::Outbox;
use crate::{Operation, Request};

const TICK: Duration = Duration::from_secs(1);
/// Ticks fall on this grid, so that many groups share a wake-up and a frame.
pub(super) const TICK_GRID: Duration = Duration::from_millis(125);
/// A shard with this many requests since its last tick may be hot enough to move.
const MANY_REQUESTS: u64 = 256;

pub struct Leadership {
    pub term: Term,
    pub since: Moment,
    /// By a transfer, and not an election.
    pub was_handed: bool,
    pub proposals: VecDeque<Proposal>,
    /// The last proposal that outlasted its deadline.
    pub overdue_index: LogIndex,
    pub read_budget: ReadBudget,
    pub reads: ReadIndex,
    /// The last visit may have had to leave some unanswered.
    pub has_ready_reads: bool,
    pub watches: Watches,
    pub followers: Followers,
    pub transfer: Option<Transfer>,
    /// A transfer that failed is not tried again before this.
    pub next_transfer_at: Moment,
    /// Whom that transfer was to.
    pub failed_successor: Option<ReplicaId>,
    /// When it first read for an entry. Those that it inherits may have had to commit first.
    pub first_fetch_at: Option<Moment>,
    /// The members may differ from what the map asks for.
    pub misplaced: bool,
    /// The group has grown, and a crash could undo that until this entry is committed. It is out of reach
    /// until it has been proposed.
    pub growth_index: LogIndex,
    /// What it proposes from now on is of this epoch, or a later one.
    pub epoch: Epoch,
    /// Where it last proposed maximum ages.
    pub max_ages_index: LogIndex,
    /// When it will propose the map's, if it is waiting to.
    pub max_ages_at: Option<Moment>,
    /// The map's list could undo a raise that a recovered directory has missed.
    pub holds_back_max_ages: bool,
    /// While that list is queued, held back or inherited: until when the wait has been taken off the shard's time, on `Env::unpaused`.
    pub queued_since: Option<Moment>,
    /// Since the last tick.
    pub requests: u64,
    pub proposed: bool,
    /// Requests a second, between the last two ticks.
    load: u64,
    ticked_at: Moment,
    tick_at: Moment,
    ask_if_removed_at: Option<Moment>,
    /// The commit index at a tick, and when that was. It stays until that much is applied.
    pub to_apply: (LogIndex, Moment),
}

impl Leadership {
    pub fn new(term: Term, was_handed: bool, now: Moment) -> Leadership {
        Leadership {
            term,
            since: now,
            was_handed,
            proposals: VecDeque::new(),
            overdue_index: LogIndex::ZERO,
            read_budget: ReadBudget::default(),
            reads: ReadIndex::default(),
            has_ready_reads: false,
            watches: Watches::default(),
            followers: Followers::default(),
            transfer: None,
            next_transfer_at: now,
            failed_successor: None,
            first_fetch_at: None,
            misplaced: true,
            growth_index: LogIndex::ZERO,
            epoch: Epoch(0),
            max_ages_index: LogIndex::ZERO,
            max_ages_at: None,
            holds_back_max_ages: false,
            queued_since: None,
            requests: 0,
            proposed: false,
            load: 0,
            ticked_at: now,
            tick_at: Moment::NEVER,
            ask_if_removed_at: None,
            to_apply: (LogIndex::ZERO, now),
        }
    }

    pub fn wake_at(&self) -> Moment {
        self.tick_at.min(self.transfer.as_ref().map_or(Moment::NEVER, |it| it.abandon_at))
    }

    /// Requests a second. A group that has stopped ticking has none.
    pub fn load(&self, env: &Env) -> u64 {
        if env.now - self.ticked_at < 3 * env.routine_tick { self.load } else { 0 }
    }

    /// For a request that brings no visit.
    #[inline]
    pub fn count_request(&mut self, shard: ShardId, env: &Env) {
        self.requests += 1;
        let is_routine = self.requests < MANY_REQUESTS && env.beat.capacity.covers(shard);
        self.tick_by(env.now + if is_routine { env.routine_tick } else { TICK });
    }

    /// After a review thousands of leaders tick, and on the grid they would all be in a few long turns.
    fn tick_spread_by(&mut self, moment: Moment, env: &Env) {
        match env.routine_tick > TICK && env.beat.load > 0 {
            true => self.tick_at = self.tick_at.min(moment),
            false => self.tick_by(moment),
        }
    }

    #[inline]
    pub fn tick_by(&mut self, moment: Moment) {
        let on_grid = moment.0.next_multiple_of(TICK_GRID.as_micros() as u64);
        self.tick_at = self.tick_at.min(Moment(on_grid));
    }
}

impl Replica {
    pub(super) fn wind_up(&mut self, lead: Leadership, env: &Env, out: &mut Outbox) {
        self.as_candidate(|_, election| election.ask_if_removed_at = lead.ask_if_removed_at);
        // Any answer from the successor may have deposed us, and arrive before its request for our vote.
        if lead.transfer.is_some_and(|it| it.told) {
            self.await_ballot(env);
        }
        // These are in our log, and the next leader may or may not commit them.
        lead.proposals.into_iter().for_each(|it| out.fail(it.ticket, Error::Interrupted));
        lead.watches.end_all(Error::NotLeader { leader: None }, out);
        for id in lead.followers.needs() {
            out.needs
                .extend([Kind::Log, Kind::Snapshot].map(|it| (self.shard, id, Notice::Ended(it))));
        }
        self.waiting.restart_clock(env.now);
        for ClientRead { ticket, query, deadline } in lead.reads.into_unanswered() {
            let (shard, operation) = (self.shard, Operation::Read(query));
            self.waiting.push(Request { ticket, shard, deadline, operation }, env.now, out);
        }
        self.others().for_each(|member| self.tell(member.id, Body::NotLeading, out));
    }

    /// A leader that cannot reach a majority stops so that clients look elsewhere.
    pub(super) fn keep_quorum(&mut self, env: &Env, out: &mut Outbox) {
        let Some(lead) = self.role.leader() else { return };
        let is_due = env.review.is_some() || lead.tick_at <= env.now;
        if is_due && !self.reaches_quorum(env) {
            self.step_down(Reason::NoQuorum, env, out);
        }
    }

    /// Returns a reason to step down, if there is one.
    pub(super) fn lead_on(
        &mut self,
        lead: &mut Leadership,
        env: &Env,
        out: &mut Outbox,
    ) -> Option<Reason> {
        if let Some(review) = env.review {
            self.resync_followers(lead, review, env, out);
            self.count_time_for_returners(lead, review, env);
            // Spread out, so that leadership returns to a node in several batches.
            let soon = env.now + self.jitter(TICK, env);
            lead.tick_spread_by(soon, env);
            lead.misplaced = true;
        }
        let is_tick = lead.tick_at <= env.now;
        if is_tick {
            self.tick(lead, env, out);
        } else {
            lead.tick_spread_by(env.now + TICK, env);
        }
        self.tend_followers(lead, env, out);
        self.serve_reads(lead, env, out);
        out.is_held_up |= self.fetching && self.is_held_up_by_reads(lead, env);
        if let Some(reason) = self.choose_leader(lead, is_tick, env) {
            return Some(reason);
        }
        self.continue_transfer(lead, env, out);
        if lead.transfer.is_none() && self.stopped.is_none() {
            self.follow_epoch(lead, env);
            self.follow_max_ages(lead, env, out);
            self.propose_waiting(lead, env, out);
            self.reconfigure(lead, env);
        }
        None
    }

    fn tick(&mut self, lead: &mut Leadership, env: &Env, out: &mut Outbox) {
        let elapsed = env.now - std::mem::replace(&mut lead.ticked_at, env.now);
        lead.load = std::mem::take(&mut lead.requests) * 1000 / (elapsed.as_millis() as u64).max(1);
        let was_busy = std::mem::take(&mut lead.proposed);
        lead.tick_at = Moment::NEVER;
        if lead.to_apply.0 <= self.consensus.entries().applied() {
            lead.to_apply = (self.consensus.commit(), env.now);
        }

        self.ask_if_removed(&mut lead.ask_if_removed_at, env, out);
        self.rebase_the_outrun(lead, env, out);
        // Thousands of shards lag together, and a review brings their ticks forward if need be.
        if self.nudge_lagging(lead, env, out) | self.renew_refills(lead, env, out) | was_busy {
            lead.tick_by(env.now + env.routine_tick);
        }
        let unfinished = [
            self.expire_requests(lead, env, out),
            self.settle_followers(lead, was_busy, env, out),
            self.may_transfer_later(env),
            // A learner that is being fed will be heard from.
            lead.misplaced && lead.followers.lags().len() == 0,
            self.stopped.is_some(),
            self.newer_max_ages(env).is_some(),
        ];
        if unfinished.contains(&true) {
            lead.tick_spread_by(env.now + TICK, env);
        }
        if let Some(wait) = self.tick_if_due(lead, env) {
            lead.tick_by(env.now + wait.max(TICK));
        }
    }
}
