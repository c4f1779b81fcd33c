//! A leader sends its state to a follower that is damaged or log-only, beside the live stream.
//!
//! The follower goes on acknowledging entries, and stores them. See `tail` for its side, and `gap`
//! for a follower that can do without a snapshot.

use std::time::Duration;

use super::{Followers, GapFeed, Lag, StoppedFollower};
use crate::StopReason;
use crate::catch_up::{Need, Notice};
use crate::format::frame::Urgency;
use crate::format::message::{Body, LogOnlyMessage};
use crate::raft_types::membership::ReplicaId;
use crate::replica::env::Env;
use crate::replica::group::Group;
use crate::replica::outbox::Outbox;
use crate::replica::replication::followers::needs::need_of;

/// A follower that has taken nothing of what was sent for this long has missed some of it.
const RESEND_AFTER: Duration = Duration::from_secs(5);

impl Followers {
    /// Starts, restarts or ends the follower's refill, as its last word on being stopped calls for.
    pub fn tend_refill(&mut self, group: Group, id: ReplicaId, env: &Env, out: &mut Outbox) {
        if self.tend_gap_feed(group, id, env, out) {
            return;
        }
        let stopped = self.stopped(id).filter(|it| can_refill(group, it));
        let captured = self.refill(id).flatten();
        let is_outrun = |it: StoppedFollower| captured.is_some_and(|at| at < it.applied);
        if stopped.is_none_or(is_outrun) {
            self.end_refill(group, id, out);
        }
        if stopped.is_some() && !self.needs().any(|to| to == id) {
            self.set_refill(id, None);
            self.renew_refill(group, id, env, out);
        }
    }

    pub fn end_refill(&mut self, group: Group, id: ReplicaId, out: &mut Outbox) {
        if let Some(kind) = self.take_refill(id) {
            out.notes.needs.push((group.shard, id, Notice::Ended(kind)));
        }
    }

    /// Refreshes each need. Returns whether there are any.
    pub fn renew_refills(&self, group: Group, env: &Env, out: &mut Outbox) -> bool {
        let refills = self.refills().map(|(id, _)| self.renew_refill(group, id, env, out));
        let refills = refills.count();
        let gaps = self.gap_feeds().map(|id| self.renew_gap_feed(group, id, env, out));
        refills + gaps.count() > 0
    }

    fn renew_refill(&self, group: Group, id: ReplicaId, env: &Env, out: &mut Outbox) {
        let need = need_of(group, id, Lag::AwaitsSnapshot, env);
        let need = Need { urgency: need.urgency.max(Urgency::AtRisk), ..need };
        out.notes.needs.push((group.shard, id, Notice::Stands(need)));
        // Any other is log-only already, and its answer would only bring the next tick forward.
        if self.stopped(id).is_some_and(|it| it.reason == StopReason::Damaged) {
            group.tell(id, Body::LogOnly(LogOnlyMessage::Refill), out);
        }
    }

    /// Whether `follower` needs no snapshot, since it has all that it skipped, or this WAL has the rest.
    pub fn can_fill_gap(&self, group: Group, follower: ReplicaId) -> bool {
        let Some(stopped) = self.stopped(follower) else { return false };
        let Some(filled) = stopped.gap_filled_to else { return false };
        let sent = self.gap_feed(follower).map_or(filled, |it| it.sent.index);
        let entries = group.consensus.entries();
        filled >= stopped.applied || entries.locate(sent.next()).and(entries.id_at(sent)).is_some()
    }

    /// Starts, restarts or ends the feed of a gap. Returns whether that takes the place of a snapshot.
    pub fn tend_gap_feed(
        &mut self,
        group: Group,
        id: ReplicaId,
        env: &Env,
        out: &mut Outbox,
    ) -> bool {
        let (stopped, now) = (self.stopped(id), env.heartbeat.awake);
        let lacks = stopped.and_then(|it| Some((it.gap_filled_to?, it.applied)));
        let lacks = lacks.filter(|(filled, base)| filled < base);
        if let Some(feed) = self.gap_feed(id) {
            let going_on = lacks.filter(|_| self.can_fill_gap(group, id));
            match going_on.and_then(|(filled, base)| feed.after_report(filled, base, now)) {
                Some(feed) if feed.awaited_since.is_none_or(|since| now < since + RESEND_AFTER) => {
                    self.set_gap_feed(id, feed)
                }
                _ => self.end_refill(group, id, out),
            }
        }
        // A snapshot that is on its way is left to arrive.
        if self.refill(id).is_some() || !self.can_fill_gap(group, id) {
            return false;
        }
        if let Some((filled, base)) = lacks.filter(|_| !self.needs().any(|to| to == id)) {
            let sent = group.consensus.entries().id_at(filled).expect("the WAL goes on from it");
            self.set_gap_feed(id, GapFeed { sent, base, filled, awaited_since: None });
            self.renew_gap_feed(group, id, env, out);
        }
        true
    }

    fn renew_gap_feed(&self, group: Group, id: ReplicaId, env: &Env, out: &mut Outbox) {
        let Some(feed) = self.gap_feed(id) else { return };
        let need = need_of(group, id, Lag::FromLog(feed.sent), env);
        // A group whose leader is stopped serves nobody until then.
        let least = if group.stopped.is_some() { Urgency::Stalled } else { Urgency::AtRisk };
        out.notes.needs.push((
            group.shard,
            id,
            Notice::Stands(Need { urgency: need.urgency.max(least), ..need }),
        ));
    }
}

/// The follower has no entries from before `applied`, so an older state is of no use.
fn can_refill(group: Group, follower: &StoppedFollower) -> bool {
    matches!(follower.reason, StopReason::Damaged | StopReason::Behind)
        && group.stopped.is_none()
        && group.consensus.entries().applied() >= follower.applied
}
