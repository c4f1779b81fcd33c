//! Reviews: every replica looks at its surroundings again, a few in each turn.
//!
//! If clients may be waiting for that, it goes as fast as turns allow. When a node returns they are
//! not, and its visits, with the messages that those set off, would only be in the way. So it is spread out.
//! When just one node fails they wait only for the shards that it led. Those go first, and the rest is spread out too.
//!
//! A [resync](super::link) waits for no review. It begins here as soon as it is due.

use std::sync::Arc;
use std::time::Duration;

use flotilla_types::{Moment, NodeId};

use super::Supervisor;
use crate::Worker;
use crate::balance::Capacity;
use crate::catch_up::Strain;
use crate::format::frame::Heartbeat;
use crate::format::health::Health;
use crate::peers::Progress;
use crate::replica::env::Review;
use crate::worker::mail::Mail;

/// How long a review takes if nothing waits for it, at most. And if the node is strained throughout.
const SPREAD_OVER: Duration = Duration::from_secs(3);
const STRAINED_SLOWDOWN: u32 = 3;
/// A node's return gives several causes in quick succession, and one review will do for all.
const RESTART_WITHIN: Duration = Duration::from_millis(600);
const STEP_INTERVAL: Duration = Duration::from_millis(1);
/// Replicas in each step, on the whole node.
const LEAST_STEP: usize = 16;

#[derive(Default)]
pub struct Reviews {
    /// The one under way, or else the last.
    current: Arc<Review>,
    /// Replicas wait for the next, or for this one, to carry on applying.
    pub is_urgent: bool,
    is_slow: bool,
    /// It follows the loss of a peer, and nothing on this node has called for it.
    is_only_for_loss: bool,
    /// The peers that were lively as it began.
    lively: Vec<NodeId>,
    began_at: Moment,
    /// Since it began.
    resynced: Vec<NodeId>,
}

/// How far one worker is with the review.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum ReviewPace {
    #[default]
    Finished,
    Posted,
    Underway {
        stepped_at: Moment,
        next_step_at: Moment,
    },
}

impl ReviewPace {
    pub fn due_at(self) -> Option<Moment> {
        match self {
            ReviewPace::Underway { next_step_at, .. } => Some(next_step_at),
            ReviewPace::Finished | ReviewPace::Posted => None,
        }
    }
}

impl Supervisor {
    pub(super) fn tend_review(&mut self) {
        self.begin_resyncs();
        self.begin_review_if_due();
        self.reviews.is_slow = self.is_reviewing() && self.can_review_wait();
    }

    fn begin_resyncs(&mut self) {
        for (&peer, session) in &mut self.sessions {
            if session.link.take_resync(self.vitals.now.moment) {
                self.desks.post_to_all(|| Mail::Resync(peer));
                if !self.reviews.resynced.contains(&peer) {
                    self.reviews.resynced.push(peer);
                }
            }
        }
    }

    pub(super) fn is_reviewing(&self) -> bool {
        self.desks.iter().any(|desk| desk.review != ReviewPace::Finished)
    }

    /// How many replicas `worker` visits in the turn that begins, which has `sharers` workers.
    pub(super) fn review_stride(&mut self, worker: usize, sharers: usize) -> usize {
        let (now, most) = (self.vitals.now.moment, self.config.review_stride.div_ceil(sharers));
        let least = (LEAST_STEP / self.desks.len()).min(most);
        let is_strained = self.vitals.traffic.strain == Strain::Present;
        let slowdown = if is_strained { STRAINED_SLOWDOWN } else { 1 };
        let (interval, desk) = (STEP_INTERVAL * slowdown, &mut self.desks[worker]);
        let (stride, stepped_at) = match desk.review {
            ReviewPace::Finished => return 0,
            _ if !self.reviews.is_slow => (most, now),
            ReviewPace::Posted => (least, now),
            ReviewPace::Underway { stepped_at, .. } if now < stepped_at + interval => {
                (0, stepped_at)
            }
            ReviewPace::Underway { stepped_at, .. } => {
                let share = (now - stepped_at).div_duration_f64(SPREAD_OVER * slowdown);
                let due = (desk.last.counters.replicas as f64 * share).round() as usize;
                (due.clamp(least, most), now)
            }
        };
        let next_step_at = if self.reviews.is_slow { stepped_at + interval } else { Moment(0) };
        desk.review = ReviewPace::Underway { stepped_at, next_step_at };
        stride
    }

    /// Call as the worker's turn ends.
    pub(super) fn note_review(&mut self, worker: &Worker) {
        let pace = &mut self.desks[worker.number()].review;
        if *pace != ReviewPace::Posted && !worker.replicas.is_reviewing() {
            *pace = ReviewPace::Finished;
        }
    }

    /// When the next review or resync may begin.
    pub(super) fn review_due_at(&self) -> Moment {
        if !self.is_reviewing() && (self.needs_review || self.peers.has_changed()) {
            return Moment(0);
        }
        self.sessions.values().map(|it| it.link.resync_due()).min().unwrap_or(Moment::NEVER)
    }

    /// Every shard has a leader and a majority, as long as no more than one node is behind.
    fn can_review_wait(&self) -> bool {
        let is_well = |heartbeat: &Heartbeat| {
            Health { catching_up: false, ..heartbeat.health.without_ailments() }.is_willing()
                && heartbeat.capacity > Capacity::NONE
                && self.config.is_prompt(heartbeat.wait)
        };
        // After a loss, replicas that lack a leader are electing one, and have missed nothing.
        let is_for_loss = self.reviews.is_only_for_loss;
        let is_behind = |it: &Heartbeat| it.lacks_leaders && !is_for_loss || it.health.catching_up;
        let mut behind = usize::from(is_behind(&self.own_heartbeat()));
        for node in self.near_neighbours() {
            if is_for_loss && !self.peers.is_lively(*node) {
                behind += 1;
                continue;
            }
            let peer = self
                .peers
                .up(*node)
                .filter(|it| it.progress == Progress::Prompt && is_well(&it.heartbeat));
            let Some(peer) = peer else { return false };
            behind += usize::from(is_behind(&peer.heartbeat));
        }
        behind <= 1
            && self.neighbours.len() >= 2
            && self.peers.any_has_load()
            && is_well(&self.own_heartbeat())
            && !(self.reviews.is_urgent || is_for_loss && self.needs_review)
    }

    /// Whatever happens during one review waits for the next, unless that one is slow and has barely begun,
    /// or the peer whose loss it follows may be back.
    fn begin_review_if_due(&mut self) {
        let (now, is_restart) = (self.vitals.now.moment, self.is_reviewing());
        let may_restart = || {
            now < self.reviews.began_at + RESTART_WITHIN
                || self.reviews.is_only_for_loss && self.peers.has_changed()
        };
        if is_restart && !(self.reviews.is_slow && may_restart()) {
            return;
        }
        self.reviews.is_urgent &= self.needs_review;
        let has_own_cause = std::mem::take(&mut self.needs_review);
        if !self.peers.take_changed() && !has_own_cause {
            return;
        }
        let is_lively = |node: &NodeId| self.peers.is_lively(*node);
        let follows_loss = !self.reviews.lively.iter().all(is_lively);
        self.reviews.lively = self.sessions.keys().copied().filter(is_lively).collect();
        self.reviews.is_only_for_loss =
            !has_own_cause && if is_restart { self.reviews.is_only_for_loss } else { follows_loss };
        // Its leaders are about to step down, and their reads would go on waiting, and fill the node.
        let is_cut_off = self.vitals.meter.links_stalled;
        let answers = |peer| !is_cut_off && self.peers.up(peer).is_some();
        let unanswering = self.sessions.keys().copied().filter(|&peer| !answers(peer)).collect();
        let mut resynced = std::mem::take(&mut self.reviews.resynced);
        if is_restart {
            resynced.extend(&self.reviews.current.resynced);
            resynced.sort_unstable();
            resynced.dedup();
        } else {
            self.reviews.began_at = now;
        }
        self.reviews.current = Arc::new(Review { resynced, unanswering, follows_loss });
        for desk in self.desks.iter_mut() {
            desk.mail.push(Mail::Review(self.reviews.current.clone()));
            desk.review = ReviewPace::Posted;
        }
        self.begin_search_if_due();
    }
}
