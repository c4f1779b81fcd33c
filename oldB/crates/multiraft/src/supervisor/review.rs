//! Reviews: every replica looks at its surroundings again, a few in each turn.
//!
//! After a failure clients wait for that, so it goes as fast as turns allow. When a node returns they do
//! not, and its visits, with the messages that those set off, would only be in the way. So it is spread out.

use std::time::Duration;

use flotilla_types::{Moment, NodeId};

use super::Supervisor;
use super::balance::Capacity;
use super::health::Health;
use super::peers::Progress;
use crate::catch_up::Strain;
use crate::format::frame::Heartbeat;
use crate::worker::Worker;
use crate::worker::env::Review;
use crate::worker::lane::Lane;

/// How long a review takes if nothing waits for it, at most. And if the node is strained throughout.
const SPREAD_OVER: Duration = Duration::from_secs(3);
const STRAINED_SLOWDOWN: u32 = 3;
/// A node's return gives several causes in quick succession, and one review will do for all.
const RESTART_WITHIN: Duration = Duration::from_millis(600);
const STEP_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Reviews {
    /// The one under way, or else the last.
    pub current: Review,
    /// How many replicas each lane visits in this turn.
    pub stride: usize,
    /// Replicas wait for the next, or for this one, to carry on applying.
    pub is_urgent: bool,
    began_at: Moment,
    stepped_at: Moment,
    next_step_at: Moment,
}

impl Supervisor {
    /// Returns whether one has begun.
    pub(super) fn tend_review(&mut self, worker: &mut Worker) -> bool {
        let began = self.begin_review_if_due(worker);
        if !worker.is_reviewing() {
            return began;
        }
        let (now, most) = (self.vitals.now.moment, self.config.review_stride);
        let is_strained = self.vitals.traffic.strain == Strain::Present;
        let slowdown = if is_strained { STRAINED_SLOWDOWN } else { 1 };
        let interval = STEP_INTERVAL * slowdown;
        let (can_wait, reviews) = (self.can_review_wait(), &mut self.reviews);
        (reviews.stride, reviews.next_step_at) = if !can_wait {
            (most, Moment(0))
        } else if began || reviews.stepped_at + interval <= now {
            let share = (now - reviews.stepped_at).div_duration_f64(SPREAD_OVER * slowdown);
            let due = (worker.lanes[0].out.counters.replicas as f64 * share).round() as usize;
            (if began { 1 } else { due.clamp(1, most) }, now + interval)
        } else {
            (0, reviews.stepped_at + interval)
        };
        if reviews.stride > 0 {
            reviews.stepped_at = now;
        }
        began
    }

    pub(super) fn review_due_at(&self, worker: &Worker) -> Moment {
        match worker.is_reviewing() {
            true => self.reviews.next_step_at,
            false if self.needs_review || self.peers.has_changed() => Moment(0),
            false => self.resync_due_at(),
        }
    }

    fn resync_due_at(&self) -> Moment {
        self.sessions.values().map(|it| it.link.resync_due()).min().unwrap_or(Moment::NEVER)
    }

    /// Every shard has a leader and a majority, as long as no more than one node is behind.
    fn can_review_wait(&self) -> bool {
        let is_well = |heartbeat: &Heartbeat| {
            Health { catching_up: false, ..heartbeat.health.without_ailments() }.is_willing()
                && heartbeat.capacity > Capacity::NONE
                && self.config.is_prompt(heartbeat.wait)
        };
        let am_behind = self.vitals.lacks_leaders || self.vitals.health.catching_up;
        let may_have_missed = |node: &NodeId| {
            self.reviews.current.resync.contains(node)
                || self.sessions.get(node).is_some_and(|it| it.link.resync_due() < Moment::NEVER)
        };
        let mut behind = usize::from(am_behind);
        for node in &self.neighbours {
            let peer = self
                .peers
                .up(*node)
                .filter(|it| it.progress == Progress::Prompt && is_well(&it.heartbeat));
            let Some(peer) = peer else { return false };
            let is_behind = peer.heartbeat.lacks_leaders || peer.heartbeat.health.catching_up;
            behind += usize::from(is_behind || (!am_behind && may_have_missed(node)));
        }
        behind <= 1
            && self.neighbours.len() >= 2
            && self.peers.any_has_load()
            && is_well(&self.own_heartbeat())
            && !self.reviews.is_urgent
    }

    /// Whatever happens during one review waits for the next, unless that one is slow and has barely begun.
    fn begin_review_if_due(&mut self, worker: &mut Worker) -> bool {
        let (now, is_restart) = (self.vitals.now.moment, worker.is_reviewing());
        let is_slow = self.reviews.next_step_at > Moment(0);
        if is_restart && !(is_slow && now < self.reviews.began_at + RESTART_WITHIN) {
            return false;
        }
        self.reviews.is_urgent &= self.needs_review;
        let sessions = self.sessions.iter_mut();
        let mut resync: Vec<_> =
            sessions.filter_map(|(&peer, it)| it.link.take_resync(now).then_some(peer)).collect();
        let has_changed = self.peers.take_changed() | std::mem::take(&mut self.needs_review);
        if !has_changed && resync.is_empty() {
            return false;
        }
        // Its leaders are about to step down, and their reads would go on waiting, and fill the node.
        let is_cut_off = self.vitals.meter.links_stalled;
        for &peer in self.sessions.keys() {
            if is_cut_off || resync.contains(&peer) || self.peers.up(peer).is_none() {
                worker.multi_appends.sender.abandon_reads(peer, &mut worker.lanes);
            }
        }
        if is_restart {
            resync.append(&mut self.reviews.current.resync);
            resync.sort_unstable();
            resync.dedup();
        } else {
            self.reviews.began_at = now;
        }
        self.reviews.current = Review { resync };
        worker.lanes.iter_mut().for_each(Lane::begin_review);
        true
    }
}
