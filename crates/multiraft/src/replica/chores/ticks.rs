//! Commands that only let the shard's time pass, so that things expire while nobody writes, and reviews of its streams.

use std::time::Duration;

use flotilla_shard::{Command, Shard};

use super::Chores;
use super::max_ages::may_have_waited_for_max_ages;
use crate::replica::env::{Env, Review};
use crate::replica::replication::leadership::{Leadership, TICK, TICK_GRID};
use crate::replica::uncounted::{Uncounted, is_stamped};

/// A crash, a backup and a new replica all lack the time that no command has counted. So while anything
/// waits to expire, an otherwise idle leader counts it this often, or as the shard's lifetimes ask.
const MAX_UNCOUNTED: Duration = Duration::from_secs(3600);
/// It counts sooner when a member returns, which may have restarted and may be about to lead.
const MAX_UNCOUNTED_AT_A_RETURN: Duration = Duration::from_secs(10);
/// Or at this part of the usual interval, since what many returns lose adds up.
const PARTS_AT_A_RETURN: u32 = 32;
/// Each drop of keys on full disks calls for another, and holds the next ones up while it reads.
const REVIEW_PAUSE_IN_NO_ROOM: Duration = Duration::from_secs(10);

impl Chores<'_> {
    /// Takes over the shard's time, on winning an election. A new shard gets its first stamp here.
    pub fn inherit_time(&mut self, env: &Env) {
        let (uncounted, group) = self.leader.uncounted();
        if may_have_waited_for_max_ages(group, env) {
            // Nobody knows for how much of that time the last leader had it queued.
            uncounted.restart(env);
            // Its wait has been counted, and there is no end to how many successors may draw another.
            self.list_wait.begin(env);
        }
        let entries = group.consensus.entries();
        let first = entries.applied().next();
        let unapplied = || first.onwards().zip(entries.from(first).iter());
        if unapplied().any(|(index, entry)| uncounted.may_overlap(index, entry)) {
            uncounted.restart(env);
        } else if !unapplied().any(|(_, entry)| is_stamped(entry))
            && group.stopped.is_none()
            && group.state.chores_due().is_some_and(|due| due <= group.state.time())
        {
            // It shares a record with the term's first entry.
            self.propose_now(Command::tick(), env);
        }
    }

    pub fn count_time_for_returners(&mut self, review: &Review, env: &Env) {
        let (uncounted, group) = self.leader.uncounted();
        let uncounted = uncounted.read(group, env);
        let is_much = |interval| uncounted >= interval / PARTS_AT_A_RETURN;
        if group.others().any(|member| review.resynced.contains(&member.id.node))
            && (uncounted >= MAX_UNCOUNTED_AT_A_RETURN
                || group.state.count_interval().is_some_and(is_much))
            && group.state.chores_due().is_some()
        {
            self.propose_if_room(Command::tick(), env);
        }
    }

    /// Its successor may not have measured all of that time, and a restart would lose it.
    pub fn count_time_before_leaving(&mut self, env: &Env) {
        let (uncounted, group) = self.leader.uncounted();
        if group.state.count_interval().is_some() && uncounted.read(group, env) >= TICK_GRID {
            self.propose_if_room(Command::tick(), env);
        }
    }

    /// Call at each of the leader's ticks.
    pub fn on_tick(&mut self, env: &Env) {
        self.review_streams_if_due(env);
        if let Some(wait) = self.count_time_if_due(env) {
            self.leader.tick_by(env.now + wait);
        }
    }

    fn review_streams_if_due(&mut self, env: &Env) {
        let (uncounted, group) = self.leader.uncounted();
        let Some(pause) = pause_between_reviews(group.state, uncounted) else { return };
        let due = self.done.reviewed_at.map_or(env.now, |last| last + pause);
        if group.consensus.entries().applied() < self.done.review_index {
            return self.leader.tick_by(env.now + TICK);
        } else if env.now < due {
            return self.leader.tick_by(due);
        }
        let review = group.state.next_review(env.map.map(|map| map.format()).unwrap_or_default());
        if self.propose_if_room(review, env) {
            self.done.reviewed_at = Some(env.now);
            self.done.review_index = self.leader.group().consensus.last().index;
        }
        self.leader.tick_by(env.now + TICK);
    }

    /// Lets request ids, records and keys expire in an idle shard. Returns how soon to ask again.
    fn count_time_if_due(&mut self, env: &Env) -> Option<Duration> {
        let (measure, group) = self.leader.uncounted();
        let (due, uncounted) = (group.state.chores_due()?, measure.read(group, env));
        let for_data = group.state.count_interval();
        let interval = for_data.map_or(MAX_UNCOUNTED, |it| it.min(MAX_UNCOUNTED));
        let wait = (due - group.state.time()).min(interval).saturating_sub(uncounted);
        if wait.is_zero() {
            self.propose_if_room(Command::tick(), env);
            return Some(interval.min(TICK));
        }
        let is_awaited = for_data.is_some() && measure.is_running();
        Some(if is_awaited { wait } else { wait.max(TICK) })
    }
}

/// A command may have begun a lifetime that is shorter than the wait for the leader's next tick.
#[inline]
pub fn tick_for_lifetimes(lead: &mut Leadership, state: &Shard, uncounted: &Uncounted, env: &Env) {
    if let Some(pause) = pause_between_reviews(state, uncounted) {
        lead.tick_by(lead.chores.reviewed_at.map_or(env.now, |last| env.now.max(last + pause)));
    }
    if let Some(interval) = state.count_interval() {
        lead.tick_by(env.now + interval.min(MAX_UNCOUNTED));
    }
}

/// `None` unless the shard's time waits for a review of its streams.
#[inline]
fn pause_between_reviews(state: &Shard, uncounted: &Uncounted) -> Option<Duration> {
    if state.awaits_review() {
        return Some(if state.is_in_review() { Duration::ZERO } else { TICK });
    }
    (uncounted.awaits_room() && state.may_have_lost_idle_streams())
        .then_some(REVIEW_PAUSE_IN_NO_ROOM)
}
