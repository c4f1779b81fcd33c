//! A leader sends its state to a follower that is damaged or log-only, beside the live stream.
//!
//! The follower goes on acknowledging entries, and stores them. See `tail` for its side, and `gap`
//! for a follower that can do without a snapshot.

use super::Replica;
use super::followers::{Lag, StoppedFollower};
use super::leadership::Leadership;
use crate::StopReason;
use crate::catch_up::{Need, Notice};
use crate::env::Env;
use crate::format::frame::Urgency;
use crate::format::message::{Body, Message};
use crate::membership::ReplicaId;
use crate::outbox::Outbox;

impl Replica {
    /// Starts, restarts or ends the follower's refill, as its last word on being stopped calls for.
    pub(super) fn tend_refill(
        &mut self,
        lead: &mut Leadership,
        id: ReplicaId,
        env: &Env,
        out: &mut Outbox,
    ) {
        if self.tend_gap_feed(lead, id, env, out) {
            return;
        }
        let stopped = lead.followers.stopped(id).filter(|it| self.can_refill(it));
        let captured = lead.followers.refill(id).flatten();
        let is_outrun = |it: StoppedFollower| captured.is_some_and(|at| at < it.applied);
        if stopped.is_none_or(is_outrun) {
            self.end_refill(lead, id, out);
        }
        if stopped.is_some() && !lead.followers.needs().any(|to| to == id) {
            lead.followers.set_refill(id, None);
            self.renew_refill(lead, id, env, out);
        }
    }

    /// The follower has no entries from before `applied`, so an older state is of no use.
    fn can_refill(&self, follower: &StoppedFollower) -> bool {
        matches!(follower.reason, StopReason::Damaged | StopReason::Behind)
            && self.stopped.is_none()
            && self.consensus.entries().applied() >= follower.applied
    }

    pub(super) fn end_refill(&self, lead: &mut Leadership, id: ReplicaId, out: &mut Outbox) {
        if let Some(kind) = lead.followers.end_refill(id) {
            out.needs.push((self.shard, id, Notice::Ended(kind)));
        }
    }

    /// Refreshes each need. Returns whether there are any.
    pub(super) fn renew_refills(&self, lead: &Leadership, env: &Env, out: &mut Outbox) -> bool {
        let refills = lead.followers.refills().map(|(id, _)| self.renew_refill(lead, id, env, out));
        let refills = refills.count();
        let gaps = lead.followers.gap_feeds().map(|id| self.renew_gap_feed(lead, id, env, out));
        refills + gaps.count() > 0
    }

    fn renew_refill(&self, lead: &Leadership, id: ReplicaId, env: &Env, out: &mut Outbox) {
        let need = self.need(id, Lag::AwaitsSnapshot, env);
        let need = Need { urgency: need.urgency.max(Urgency::AtRisk), ..need };
        out.needs.push((self.shard, id, Notice::Stands(need)));
        // Any other is log-only already, and its answer would only bring the next tick forward.
        if lead.followers.stopped(id).is_some_and(|it| it.reason == StopReason::Damaged) {
            self.tell(id, Body::Refill, out);
        }
    }

    /// Only a leader that has the state may make a damaged replica log-only. So the last copy of a
    /// shard never is, and after a restart it runs again as far as it can.
    pub(super) fn on_refill(&mut self, message: &Message, env: &Env, out: &mut Outbox) {
        if self.consensus.follows(message.from, message.term) {
            self.become_log_only_if_damaged();
            self.stopped.iter_mut().for_each(|it| it.refill_promised_in = message.term);
            self.abandon_damaged_tail(out);
            self.tell_if_complete(message.from, env, out);
            self.tell_stopped(message.from, env, out);
        }
    }
}
