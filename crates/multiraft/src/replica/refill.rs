//! A leader sends its state to a follower that is damaged or log-only, beside the live stream.
//!
//! The follower goes on acknowledging entries. From the moment that the snapshot is captured, it
//! keeps those that follow in memory, so that it can apply them as soon as the snapshot is in.

use super::Replica;
use super::followers::{Lag, StoppedFollower};
use super::leadership::Leadership;
use crate::StopReason;
use crate::catch_up::Need;
use crate::env::Env;
use crate::format::frame::Urgency;
use crate::format::message::Body;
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

    /// The follower has no entries at hand from before its applied one, so an older state is of no use.
    fn can_refill(&self, follower: &StoppedFollower) -> bool {
        follower.reason != StopReason::Malformed
            && self.stopped.is_none()
            && self.consensus.entries().applied() >= follower.applied
    }

    pub(super) fn end_refill(&self, lead: &mut Leadership, id: ReplicaId, out: &mut Outbox) {
        if lead.followers.end_refill(id) {
            out.needs.push((self.shard, id, None));
        }
    }

    /// Call on each tick. Returns whether a snapshot is on its way, so that the next must come soon.
    pub(super) fn renew_refills(&self, lead: &Leadership, env: &Env, out: &mut Outbox) -> bool {
        lead.followers.refills().for_each(|(id, _)| self.renew_refill(lead, id, env, out));
        lead.followers.refills().any(|(_, captured)| captured.is_some())
    }

    /// What `to` must be told as soon as its snapshot has been captured.
    pub fn refill_notice(&self, to: ReplicaId) -> Option<Body> {
        Some(Body::Refill { captured: self.role.leader()?.followers.refill(to)? })
    }

    fn renew_refill(&self, lead: &Leadership, id: ReplicaId, env: &Env, out: &mut Outbox) {
        let need = self.need(Lag::AwaitsSnapshot, env);
        let need = Need { urgency: need.urgency.max(Urgency::AtRisk), ..need };
        out.needs.push((self.shard, id, Some(need)));
        self.tell(id, Body::Refill { captured: lead.followers.refill(id).flatten() }, out);
    }
}
