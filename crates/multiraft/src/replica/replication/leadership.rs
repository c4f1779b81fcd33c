//! What a replica keeps and does while it leads.
//!
//! A leader has one slow timer, the *tick*. It runs about once a second while anything is
//! unfinished, less often while all is routine, and stops when the group is quiet.

use std::time::Duration;

use flotilla_types::{Error, Moment, ShardId};

use super::followers::Followers;
use super::newborn::Newborns;
use super::reconfigure::Reconfiguration;
use super::standby::{self, FarLag};
use crate::balance::Reason;
use crate::catch_up::{Kind, Notice};
use crate::format::message::Body;
use crate::raft_types::numbers::Term;
use crate::replica::Replica;
use crate::replica::chores::ChoresDone;
use crate::replica::chores::max_ages::{ListWait, newer_max_ages};
use crate::replica::election::ask_if_removed;
use crate::replica::election::transfer::{Succession, Transfer, choose_leader, may_transfer_later};
use crate::replica::env::Env;
use crate::replica::numbers::Numbering;
use crate::replica::outbox::Outbox;
use crate::replica::serve::proposals::Proposals;
use crate::replica::serve::read_budget::ReadBudget;
use crate::replica::serve::read_index::{ClientRead, ReadIndex};
use crate::{Operation, Request};

pub(in crate::replica) const TICK: Duration = Duration::from_secs(1);
/// Ticks fall on this grid, so that many groups share a wake-up and a frame.
pub(in crate::replica) const TICK_GRID: Duration = Duration::from_millis(125);
/// A shard with this many requests since its last tick may be hot enough to move.
const MANY_REQUESTS: u64 = 256;

pub struct NextTick(Moment);

impl NextTick {
    #[inline]
    pub fn by(&mut self, moment: Moment) {
        self.0 = self.0.min(Moment(moment.0.next_multiple_of(TICK_GRID.as_micros() as u64)));
    }
}

/// The fast path uses what comes before `since`, and to ask about a read only the first line.
#[repr(C, align(64))]
pub struct Leadership {
    pub transfer: Option<Transfer>,
    pub term: Term,
    pub next_tick: NextTick,
    /// Since the last tick.
    pub requests: u64,
    pub proposed: bool,
    pub proposals: Proposals,
    pub list_wait: ListWait,
    pub reads: ReadIndex,
    pub followers: Followers,
    pub read_budget: ReadBudget,
    pub since: Moment,
    /// By a transfer, and not an election.
    pub was_handed: bool,
    /// The last visit may have had to leave some reads unanswered.
    pub has_ready_reads: bool,
    pub succession: Succession,
    pub reconfiguration: Reconfiguration,
    pub newborns: Newborns,
    pub far_lag: FarLag,
    pub numbering: Numbering,
    pub chores: ChoresDone,
    /// Requests a second, between the last two ticks.
    load: u64,
    ticked_at: Moment,
    ask_if_removed_at: Option<Moment>,
}

impl Leadership {
    /// What most writes need.
    pub const HOT_BYTES: usize = std::mem::offset_of!(Leadership, followers) + Followers::HOT_BYTES;

    pub fn new(term: Term, was_handed: bool, now: Moment) -> Leadership {
        Leadership {
            term,
            since: now,
            was_handed,
            proposals: Proposals::default(),
            read_budget: ReadBudget::default(),
            reads: ReadIndex::default(),
            has_ready_reads: false,
            followers: Followers::default(),
            transfer: None,
            succession: Succession::new(now),
            reconfiguration: Reconfiguration::default(),
            newborns: Newborns::default(),
            far_lag: FarLag::default(),
            numbering: Numbering::default(),
            chores: ChoresDone::default(),
            list_wait: ListWait::default(),
            requests: 0,
            proposed: false,
            load: 0,
            ticked_at: now,
            next_tick: NextTick(Moment::NEVER),
            ask_if_removed_at: None,
        }
    }

    pub fn wake_at(&self) -> Moment {
        self.next_tick.0.min(self.transfer.as_ref().map_or(Moment::NEVER, |it| it.abandon_at))
    }

    /// Requests a second. A group that has stopped ticking has none.
    pub fn load(&self, env: &Env) -> u64 {
        if env.now - self.ticked_at < 3 * env.routine_tick { self.load } else { 0 }
    }

    /// For a request that brings no visit.
    #[inline]
    pub fn count_request(&mut self, shard: ShardId, env: &Env) {
        self.requests += 1;
        let is_routine = self.requests < MANY_REQUESTS && env.heartbeat.capacity.covers(shard);
        self.tick_by(env.now + if is_routine { env.routine_tick } else { TICK });
    }

    /// After a review thousands of leaders tick, and on the grid they would all be in a few long turns.
    fn tick_spread_by(&mut self, moment: Moment, env: &Env) {
        match env.routine_tick > TICK && env.heartbeat.load > 0 {
            true => self.next_tick.0 = self.next_tick.0.min(moment),
            false => self.tick_by(moment),
        }
    }

    #[inline]
    pub fn tick_by(&mut self, moment: Moment) {
        self.next_tick.by(moment);
    }
}

impl Replica {
    pub(in crate::replica) fn wind_up(
        &mut self,
        mut lead: Leadership,
        env: &Env,
        out: &mut Outbox,
    ) {
        self.as_candidate(|election, me| {
            election.take_over_timer(lead.ask_if_removed_at);
            // Any answer from the successor may have deposed us, and arrive before its request for our vote.
            if lead.transfer.is_some_and(|it| it.told) {
                election.await_ballot(me.group(), env);
            }
        });
        // These are in our log, and the next leader may or may not commit them.
        lead.proposals.unanswered().iter().for_each(|it| out.fail(it.ticket, Error::Interrupted));
        out.subscriptions.end_shard(self.shard, Error::NotLeader { leader: None });
        for id in lead.followers.needs() {
            out.notes
                .needs
                .extend([Kind::Log, Kind::Snapshot].map(|it| (self.shard, id, Notice::Ended(it))));
        }
        lead.reconfiguration.withdraw(self.shard, out);
        self.waiting.restart_clock(env.now);
        for ClientRead { ticket, query, deadline } in lead.reads.into_unanswered() {
            let (shard, operation) = (self.shard, Operation::Read(query));
            self.waiting.push(Request { ticket, shard, deadline, operation }, env.now, out);
        }
        self.others().for_each(|member| self.tell(member.id, Body::NotLeading, out));
    }

    /// A leader that cannot reach a majority stops so that clients look elsewhere.
    pub(in crate::replica) fn keep_quorum(&mut self, env: &Env, out: &mut Outbox) {
        let Some(lead) = self.role.leader() else { return };
        let is_due = env.review.is_some() || lead.next_tick.0 <= env.now;
        if is_due && (!self.group().reaches_quorum(env) || self.unconfirmed(env).is_some()) {
            self.step_down(Reason::NoQuorum, env, out);
        }
    }

    /// Returns a reason to step down, if there is one.
    pub(in crate::replica) fn lead_on(
        &mut self,
        lead: &mut Leadership,
        env: &Env,
        out: &mut Outbox,
    ) -> Option<Reason> {
        self.leap_numbers(lead, env);
        if let Some(review) = env.review {
            self.ping_idle_followers(lead, env, out);
            self.chores(lead).count_time_for_returners(review, env);
            if env.health.retiring {
                self.chores(lead).count_time_before_leaving(env);
            }
            // Spread out, so that leadership returns to a node in several batches.
            let soon = env.now + self.group().jitter(TICK, env);
            lead.tick_spread_by(soon, env);
            lead.reconfiguration.reconsider();
        }
        let is_tick = lead.next_tick.0 <= env.now;
        if is_tick {
            self.tick(lead, env, out);
        } else {
            lead.tick_spread_by(env.now + TICK, env);
        }
        self.tend_followers(lead, env, out);
        self.serve_reads(lead, env, out);
        out.notes.is_held_up |=
            self.fetching && lead.succession.is_held_up_by_reads(self.group(), env);
        let was_transferring = lead.transfer.is_some();
        if let Some(reason) = choose_leader(self.group(), lead, is_tick, env) {
            return Some(reason);
        }
        if !was_transferring {
            self.prepare_transfer(lead, env);
        }
        self.continue_transfer(lead, env, out);
        if lead.transfer.is_none() && self.stopped.is_none() {
            self.chores(lead).follow_epoch(env);
            self.chores(lead).follow_max_ages(env, out);
            self.propose_waiting(lead, env, out);
            self.reconfigure(lead, env, out);
        } else if lead.transfer.is_none() {
            self.promote_last_donor(lead, env);
        }
        None
    }

    fn tick(&mut self, lead: &mut Leadership, env: &Env, out: &mut Outbox) {
        let elapsed = env.now - std::mem::replace(&mut lead.ticked_at, env.now);
        lead.load = std::mem::take(&mut lead.requests) * 1000 / (elapsed.as_millis() as u64).max(1);
        let was_busy = std::mem::take(&mut lead.proposed);
        lead.next_tick.0 = Moment::NEVER;
        lead.succession.on_tick(self.group(), env);
        standby::on_tick(self.group(), lead, env);

        ask_if_removed(self.group(), &mut lead.ask_if_removed_at, env, out);
        self.rebase_the_outrun(lead, env, out);
        // Thousands of shards lag together, and a review brings their ticks forward if need be.
        if lead.followers.nudge_lagging(self.group(), env, out)
            | lead.followers.renew_refills(self.group(), env, out)
            | was_busy
        {
            lead.tick_by(env.now + env.routine_tick);
        }
        let unfinished = [
            self.expire_requests(lead, env, out),
            lead.followers.settle(self.group(), was_busy, env, out),
            may_transfer_later(self.group(), env),
            // A learner that is being fed will be heard from, and a move is told of its turn.
            lead.reconfiguration.is_pending()
                && !lead.reconfiguration.awaits_turn()
                && lead.followers.lags().len() == 0,
            self.stopped.is_some(),
            newer_max_ages(self.group(), env).is_some(),
        ];
        if unfinished.contains(&true) {
            lead.tick_spread_by(env.now + TICK, env);
        }
        self.chores(lead).on_tick(env);
    }
}
