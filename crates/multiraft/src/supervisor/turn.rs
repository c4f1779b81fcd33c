//! The two ends of a turn, between which any set of workers runs without the supervisor.
//!
//! Whichever turn comes next also does what the node's own timers and inputs call for.

use std::time::Duration;

use flotilla_types::{BatchNo, Moment, Now};

use super::desk::Standing;
use super::pressure::THROTTLED;
use super::refill::Refill;
use super::{Supervisor, batching};
use crate::worker::Brief;
use crate::{Outlook, Output, Worker, WorkerSet};

/// A turn that has begun. Its workers [run](Worker::run) with it, and then it must be ended.
#[must_use]
pub struct Turn {
    pub(crate) outlook: Outlook,
    is_timer_due: bool,
}

impl Supervisor {
    /// Returns `None` if the disk is convicted, and the node must do nothing more.
    pub fn begin_turn(
        &mut self,
        now: Now,
        workers: &mut [&mut Worker],
        out: &mut Output,
    ) -> Option<Turn> {
        let (now, awake) = self.read_clocks(now);
        self.has_news = false;
        if !self.tend_gate(out) {
            return None;
        }
        self.next_suspicion_at =
            now + self.peers.suspect(awake, self.config.suspect_after, &self.neighbours);
        self.peers.note_overdue(awake, &self.config);
        if self.next_heartbeat_at <= now {
            self.heartbeat(awake);
        }
        workers.iter_mut().for_each(|worker| self.run_errands(worker));
        self.take_stock(awake);
        self.install_snapshots();
        self.tend_review();
        let fires = workers.iter().any(|it| self.desks[it.number()].fires_at <= now);
        let sharers = workers.len();
        workers.iter_mut().for_each(|worker| self.brief(worker, fires, sharers));
        Some(Turn { outlook: self.outlook(), is_timer_due: self.batching.fires_at() <= now })
    }

    /// The timer starts again only if requests have gone. Workers that fire later join the same period.
    fn restart_batching_timer(&mut self, fired_at: Moment, workers: &[&mut Worker]) {
        if self.batching.fires_at() <= fired_at {
            let in_flight = self.in_flight();
            self.batching.fire(fired_at, in_flight, self.neighbours.len(), &self.config);
        }
        workers.iter().for_each(|it| self.desks[it.number()].fires_at = self.batching.fires_at());
    }

    /// `sharers` is the number of workers in the turn, which is to be no longer for that.
    fn brief(&mut self, worker: &mut Worker, fires: bool, sharers: usize) {
        if std::mem::take(&mut self.desks[worker.number()].missed_heartbeat) {
            self.heartbeat_for(worker);
        }
        let review_stride = self.review_stride(worker.number(), sharers);
        let desk = &mut self.desks[worker.number()];
        assert!(!desk.is_in_turn, "a worker is in one turn at a time");
        (desk.is_in_turn, desk.has_synced, desk.began_at) = (true, false, self.vitals.now.moment);
        desk.turns += 1;
        desk.new_sessions.clear();
        desk.ended_sessions.clear();
        std::mem::swap(&mut desk.mail, &mut worker.mail);
        let seen_bytes = &mut desk.seen_log_bytes;
        worker.brief = Brief {
            checkpoint_stride: self.checkpointer.stride(seen_bytes, sharers, &self.config),
            synced: desk.synced(self.syncs.synced),
            fires,
            sends_first: self.batching.has_short_rounds(),
            review_stride,
            finds_neighbours: self.neighbour_search.awaited.contains(worker.number()),
            // Only this node's own stop refuses writes. Another's must still hold them back.
            pressure: self.vitals.slowing_pressure().max(self.vitals.majority_pressure.min(0.99)),
            is_backed_up: self.vitals.pressure.backlog() > THROTTLED,
        };
    }

    /// Makes one log batch and one frame for each peer of what the turn's workers have produced.
    /// Batches, and each peer's frames, must keep the order in which they leave here.
    pub fn end_turn(
        &mut self,
        now: Now,
        turn: Turn,
        workers: &mut [&mut Worker],
        out: &mut Output,
    ) {
        let (now, _) = self.read_clocks(now);
        for worker in workers.iter_mut() {
            assert!(worker.mail.is_empty(), "each worker runs before its turn ends");
            let desk = &mut self.desks[worker.number()];
            (desk.is_in_turn, desk.called_at, desk.last) = (false, None, Standing::of(worker));
            self.timekeeper = worker.number();
            self.note_review(worker);
        }
        let has_fired = workers.iter().any(|it| it.has_fired);
        if has_fired {
            self.restart_batching_timer(turn.outlook.facts.now, workers);
        }
        let was_log_full = self.is_log_full();
        self.issue_batch(workers, turn.outlook.facts.log.current, out);
        out.release = self.release.take().or(out.release);
        self.collect(workers, out);
        let testimony = self.gate.check.testimony();
        // A hurried checkpoint takes a core from the node's clients, which is more than a repair's budget.
        let may_hurry = self.vitals.traffic.requests_per_s == 0 || self.intake.is_awaited();
        let is_awaited = self.vitals.health.catching_up && may_hurry || self.vitals.health.disk_low;
        self.checkpointer.advance(
            &self.syncs,
            testimony,
            &mut self.retention,
            &mut self.intake,
            is_awaited,
            out,
        );
        self.let_batches_through(was_log_full);
        let is_disk_slow = self.config.is_slow_sync(self.syncs.usual_wait);
        self.checkpointer.write_snapshots_if_due(now, &mut self.intake, is_disk_slow, out);
        self.check_healing(workers, out);
        out.refill_due = self.refill == Refill::Due;
        let is_heartbeat = std::mem::take(&mut self.owes_heartbeat);
        self.catch_up(workers, is_heartbeat, out);
        self.send_frames(is_heartbeat, turn.is_timer_due || has_fired, out);
        out.neighbours_changed |= self.search_for_neighbours(workers);
    }

    /// The workers that should take a turn now, and are not in one.
    pub fn due(&self) -> WorkerSet {
        let is_free = |worker: &usize| !self.desks[*worker].is_in_turn;
        let all = 0..self.desks.len();
        let due: WorkerSet = all.filter(is_free).filter(|&it| self.desks[it].has_news()).collect();
        match self.has_news && due.is_empty() {
            true => Some(self.timekeeper).filter(is_free).into_iter().collect(),
            false => due,
        }
    }

    /// When `worker` needs a turn even if no input comes. In the past if work is left over.
    pub fn next_turn(&self, worker: usize) -> Moment {
        let desk = &self.desks[worker];
        let times = [
            desk.last.has_requests.then_some(desk.fires_at),
            desk.review.due_at(),
            self.due().contains(worker).then_some(Moment(0)),
            (worker == self.timekeeper).then(|| self.next_own_turn()),
        ];
        times.into_iter().flatten().fold(desk.last.wake_at, Moment::min)
    }

    /// When the node's own timers need a turn, of any workers or of none.
    pub fn next_own_turn(&self) -> Moment {
        let feeds = self.sessions.values().map(|it| it.feed.wake_at(&self.config));
        let has_unhurried = self.sessions.values().any(|it| !it.link.unhurried.is_empty());
        let own = [
            (has_unhurried || self.batching.is_holding()).then(|| self.batching.fires_at()),
            self.does_gate_count_time().then(|| self.gate.next_deadline()),
            Some(self.review_due_at()),
            Some(self.next_suspicion_at),
            Some(self.intake.wake_at()),
            self.sessions
                .values()
                .find_map(|it| it.pieces.look_again_after())
                .map(|pause| self.vitals.now.moment + pause),
        ];
        feeds.chain(own.into_iter().flatten()).fold(self.next_heartbeat_at, Moment::min)
    }

    /// The driver keeps any later [batch](Output::batch) back, in order, until a turn raises this.
    /// Those that it then lets go should share one sync, after that turn's release.
    pub fn writable_through(&self) -> BatchNo {
        self.syncs.writable
    }

    /// Requests given to `worker` before this moment wait until then, so the driver need not hurry with them.
    pub fn takes_requests_at(&self, worker: usize) -> Moment {
        self.desks[worker].fires_at
    }

    /// How long the node lets work gather at present. Zero unless it is busy.
    pub fn batching_period(&self) -> Duration {
        self.batching.period(self.vitals.now.moment)
    }

    /// Whether enough requests are in flight that one which waits for a sync is likely to share it.
    pub fn has_crowd(&self) -> bool {
        batching::is_crowd(self.in_flight())
    }

    fn in_flight(&self) -> usize {
        self.desks.iter().map(|desk| desk.last.in_flight).sum()
    }

    /// How long a busy client should gather its calls to this node. Zero unless the CPU is nearly full.
    pub fn gathering_period(&self) -> Duration {
        self.batching.gathering_period()
    }

    /// The next turn of `worker` should not begin before this, whatever arrives. Call it after a turn.
    pub fn rests_until(&self, worker: usize) -> Moment {
        let desk = &self.desks[worker];
        match desk.last.has_put_off_steps {
            true => desk.began_at,
            false => self.batching.rests_until(desk.began_at).min(desk.fires_at),
        }
    }

    /// Whether the last turn of `worker` only logged and sent, so that its next should follow at once, to apply and
    /// to answer. Peers and clients are best left out of that one.
    pub fn is_half_done(&self, worker: usize) -> bool {
        self.desks[worker].last.has_put_off_steps
    }

    /// Whether a sync is under way whose report ends the rest early. Peers and clients
    /// are best left out of that turn, since what they bring would need a sync of its own.
    pub fn awaits_sync(&self) -> bool {
        self.syncs.synced < self.syncs.issued && self.batching.wakes_for_sync()
    }

    pub fn holds_frames(&self) -> bool {
        self.batching.is_holding()
    }
}
