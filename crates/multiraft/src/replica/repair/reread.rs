//! A replica reads all of its stored state, to find out whether it can.
//!
//! One that a failed read has stopped does so when no snapshot is promised. The error may have
//! passed, and nobody else may be left to refill it. It runs again only if every block can be read,
//! so real damage never makes it come and go. In the same way a log-only voter goes on with its gap,
//! whether the read failed before its rebase or after.
//!
//! One that runs does so in place of a scrub while its group is not whole, and for a peer whose node is
//! about to give up its own copy. If that meets damage, it is stopped as after any other read, and is
//! refilled while that copy still exists.

use std::time::Duration;

use flotilla_shard::Slot;
use flotilla_types::Moment;

use super::scrub::Digested;
use crate::format::message::{Body, ScrubMessage};
use crate::format::run::EntryKind;
use crate::raft_types::membership::ReplicaId;
use crate::replica::Replica;
use crate::replica::env::Env;
use crate::replica::log_only::gap::Gap;
use crate::replica::outbox::Outbox;
use crate::{Job, StopReason};

/// Time for a leader to promise a snapshot. It doubles each time that the read fails.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

pub struct Reread {
    /// `NEVER` while it is reading.
    due: Moment,
    pause: Duration,
    askers: Vec<ReplicaId>,
}

impl Reread {
    fn at(due: Moment) -> Box<Reread> {
        Box::new(Reread { due, pause: FIRST_PAUSE, askers: Vec::new() })
    }

    /// The cause of its failures is about to go.
    pub fn hurry(&mut self, now: Moment) {
        self.pause = FIRST_PAUSE;
        if self.due != Moment::NEVER {
            self.due = now + FIRST_PAUSE;
        }
    }

    pub fn wake_at(&self) -> Moment {
        self.due
    }
}

impl Replica {
    pub(in crate::replica) fn on_ask_if_readable(&mut self, from: ReplicaId, env: &Env) {
        if self.stopped.is_none() {
            let askers = &mut self.reread.get_or_insert_with(|| Reread::at(env.now)).askers;
            askers.retain(|asker| asker.node != from.node);
            askers.push(from);
        }
    }

    #[inline]
    pub(in crate::replica) fn reread_if_due(&mut self, env: &Env, out: &mut Outbox) {
        if self.stopped.is_none() && self.reread.is_none() {
            return;
        }
        let is_asked = self.reread.as_ref().is_some_and(|it| !it.askers.is_empty());
        if !(self.might_run_again() || is_asked && self.stopped.is_none()) {
            self.reread = None;
            return;
        }
        let failures = self.stopped.as_ref().map_or(0, |it| it.earlier.failed_reads);
        let pause = LONGEST_PAUSE.min(FIRST_PAUSE * (1 << failures.saturating_sub(1).min(8)));
        let reread = self.reread.get_or_insert_with(|| Reread::at(env.now + pause));
        if reread.due > env.now {
            return;
        }
        let damaged = self.stopped.as_deref().filter(|it| it.reason == StopReason::Damaged);
        match damaged.filter(|it| it.is_tail_damaged).and_then(|it| it.log_only) {
            // First the part of its tail at which a replay would go on.
            Some(log_only) => {
                reread.due = env.now + reread.pause;
                reread.pause = LONGEST_PAUSE.min(2 * reread.pause);
                self.read_tail(self.id, log_only.state.index, env, out);
            }
            None => {
                reread.due = Moment::NEVER;
                let reader = Box::new(self.state.snapshot(env.view));
                out.notes.jobs.push(Job::reread(self.shard, self.state.slot(), reader));
            }
        }
    }

    /// Whether only a failed read keeps it stopped, and no leader has said that it will refill it.
    fn might_run_again(&self) -> bool {
        let Some(stopped) = self.stopped.as_deref() else { return false };
        // Only a replay could tell whether a tail can be read again, and a gap comes before that.
        let is_damaged = stopped.reason == StopReason::Damaged
            && !(stopped.has_gap() && stopped.is_tail_damaged);
        (is_damaged || stopped.gap.has_met_a_failed_read())
            && stopped.refill_promised_in < self.consensus.term()
            && self.group().diverged != Some(self.id)
    }

    /// `step` is `None` if the read failed.
    pub(in crate::replica) fn on_reread(
        &mut self,
        slot: Slot,
        step: Option<Digested>,
        env: &Env,
        out: &mut Outbox,
    ) {
        let Some(mut reread) = self.reread.take_if(|it| it.due == Moment::NEVER) else { return };
        match step {
            // A snapshot has replaced the state that was being read.
            _ if slot != self.state.slot() => return,
            Some(Digested::Partly(reader)) => {
                out.notes.jobs.push(Job::reread(self.shard, slot, reader))
            }
            Some(Digested::Wholly(_)) if self.stopped.is_none() => {
                return reread
                    .askers
                    .iter()
                    .filter(|&&to| to != self.id)
                    .for_each(|&to| self.tell(to, Body::Scrub(ScrubMessage::Readable), out));
            }
            Some(Digested::Wholly(_)) if self.run_again(env, out) => return,
            Some(Digested::Wholly(_) | Digested::Withdrawn) => reread.due = env.now + reread.pause,
            None => {
                reread.pause = LONGEST_PAUSE.min(2 * reread.pause);
                reread.due = env.now + reread.pause;
                reread.askers.clear();
            }
        }
        self.reread = Some(reread);
    }

    /// Returns whether it could.
    fn run_again(&mut self, env: &Env, out: &mut Outbox) -> bool {
        if let Some(stopped) = self.stopped.as_mut().filter(|it| it.gap.has_met_a_failed_read()) {
            stopped.gap = Gap::default();
            self.tell_leader_stopped(env, out);
            return true;
        }
        let stopped = self.stopped.as_deref().filter(|it| !it.is_tail_damaged);
        let stopped = stopped.filter(|it| !it.has_given_up || self.state.is_stored());
        let Some(stopped) = stopped.filter(|_| self.might_run_again()) else {
            return false;
        };
        if stopped.has_gap() {
            let stopped = self.stopped.as_mut().expect("it is stopped");
            stopped.reason = StopReason::Behind;
            stopped.log_only.iter_mut().for_each(|it| it.reason = StopReason::Behind);
            self.tell_leader_stopped(env, out);
            return true;
        }
        let entries = self.consensus.entries();
        let obeyed = entries.range(entries.applied().next()..stopped.obeyed.next());
        let has_same_members = obeyed.iter().all(|it| it.kind != EntryKind::Membership);
        if stopped.log_only.is_none() && has_same_members {
            self.stopped = None;
            self.uncounted.restart(env);
            self.announce_complete(env, out);
            return true;
        }
        // Only a replay passes over the changes of membership that it has obeyed. The record of one
        // says that the state is durable.
        if !self.state.is_stored() {
            (out.to_save.has_replayed, out.to_save.awaits_checkpoint) = (true, true);
            return false;
        }
        self.become_log_only_if_damaged();
        let state = self.state_that_tail_follows().expect("it has skipped nothing");
        self.begin_replay(state, env, out);
        true
    }
}
