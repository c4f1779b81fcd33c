//! The host thread, which feeds the pure host and carries out what it decides.
//!
//! It works in turns: take what has arrived, let the host run, and hand out one log batch, one
//! frame for each peer and one delivery for each caller. It waits for nothing but its next input.
//! Peers and the disk are heard before clients, and a turn takes only so many requests, so no
//! load can keep a node from its heartbeats.

mod alarm;
mod callers;
mod handle;
mod mailbox;
pub mod pools;
mod submission;
mod subscribers;
mod wal_writer;

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::{Duration, Instant};

use flotilla_disk::Disk;
use flotilla_multiraft::admission::{Admission, Ledger};
use flotilla_multiraft::{Host, Input, MalformedCommand, Output};
use flotilla_types::{Moment, Now};
use mio::{Events, Poll};

pub use self::alarm::Alarm;
use self::callers::Callers;
pub use self::handle::{HostHandle, Message, Status};
pub use self::mailbox::{Mailbox, to_wire};
use self::pools::{Batch, Crew, Workers};
pub use self::submission::{Call, Calls, Submission, confine};
pub use self::subscribers::{Subscriber, Wishes};
use crate::lifecycle::failure;
use crate::lifecycle::failure::Failure;
use crate::os::clock;
use crate::os::process::CpuMeter;
use crate::server::limits::refusals::Refusals;
use crate::telemetry::chronicle::Chronicle;
use crate::telemetry::metrics::Metrics;
use crate::transport::Links;

/// A turn takes no further submission once the requests that it has cost this much.
const TURN_COST: usize = 2 << 20;
/// Likewise for subscriptions that are added or cancelled.
const TURN_WISHES: usize = 4096;
/// Upkeep rides on any turn this long after the last, and gets one of its own after twice as long.
const UPKEEP_INTERVAL: Duration = Duration::from_millis(100);
/// A node that can only refuse calls reads its sockets this seldom, since waking is most of their cost.
const CUT_OFF_PAUSE: Duration = Duration::from_millis(25);
/// No `recover` gives a node up after a shorter silence than this.
const LONG_PAUSE: Duration = Duration::from_secs(2);

pub struct HostThread {
    pub host: Host,
    pub handle: Arc<HostHandle>,
    pub poll: Poll,
    pub links: Links,
    pub workers: Workers,
    /// Batches that wait for room in the log. The host takes no entries meanwhile, so they are small.
    pub unwritten: Vec<Batch>,
    pub crew: Crew,
    pub alarm: Alarm,
    pub cpu: CpuMeter,
    /// Since the last upkeep. Unlike processor time, it counts what a busy machine takes away.
    pub in_turns: Duration,
    pub admission: Arc<Admission>,
    pub metrics: Arc<Metrics>,
    pub chronicle: Chronicle,
    pub disk: Arc<dyn Disk>,
    /// Called once the node is a full member of all its groups. It must not block.
    pub on_healed: Box<dyn Fn()>,
    /// Returns unless another node says that this one has been removed. It takes half a second at most.
    pub confirm_seat: Box<dyn Fn()>,
}

impl HostThread {
    pub fn run(mut self) -> ! {
        let mut events = Events::with_capacity(256);
        let mut callers = Callers::new(Ledger::new(self.admission.clone(), self.host.node()));
        let mut messages = Vec::new();
        let mut out = Output::default();
        let mut last_upkeep = Instant::now();
        let mut last_awake = clock::since_boot();
        self.follow_neighbours();
        loop {
            self.wait(&mut events);
            let (began, now) = (Instant::now(), clock::now());
            // Two nodes that were given up while they were frozen would be a majority of their old groups.
            let awake = clock::since_boot();
            if awake.saturating_sub(std::mem::replace(&mut last_awake, awake)) >= LONG_PAUSE {
                (self.confirm_seat)();
                last_awake = clock::since_boot();
                continue;
            }

            self.hear_node(began, now, &mut messages, &mut callers);
            self.links.receive(began).for_each(|input| self.host.handle(now, input));
            if began - last_upkeep >= UPKEEP_INTERVAL {
                self.do_upkeep(began, began - last_upkeep, now, &mut callers);
                last_upkeep = began;
            }
            if self.host.takes_requests_at() <= now.moment {
                self.hear_clients(now, &mut callers);
            }

            self.take_turn(began, now, &mut out, &mut callers);

            // Past the rest, the process may have been paused, and peers must be heard first.
            while self.host.awaits_sync()
                && self.handle.await_message(clock::until(self.host.rests_until()))
                && let (began, now) = (Instant::now(), clock::now())
                && now.moment < self.host.rests_until()
            {
                self.hear_node(began, now, &mut messages, &mut callers);
                self.take_turn(began, now, &mut out, &mut callers);
            }
            // Nothing wakes this sleep: whatever arrives meanwhile costs no system call.
            std::thread::sleep(clock::until(self.host.rests_until()));
        }
    }

    fn take_turn(&mut self, began: Instant, now: Now, out: &mut Output, callers: &mut Callers) {
        self.host.turn(now, &self.crew, out);
        let until_requests = clock::until(self.host.takes_requests_at());
        let pause =
            if self.handle.is_cut_off() { CUT_OFF_PAUSE } else { self.host.batching_period() };
        self.handle.front_pause.allow(pause, until_requests);
        self.carry_out(began, out, callers);
        if callers.are_owed() {
            callers.deliver(&self.handle);
        }
        let took = began.elapsed();
        self.in_turns += took;
        self.metrics.turn_seconds.observe(took.as_secs_f64());
    }

    /// Returns when there is something to do. While requests gather, their arrival wakes nobody.
    fn wait(&mut self, events: &mut Events) {
        let (now, requests_at) = (clock::now().moment, self.host.takes_requests_at());
        let is_gathering = now < requests_at;
        let due = self.host.next_turn().min(if is_gathering { requests_at } else { Moment::NEVER });
        let is_idle =
            now < due && !self.links.has_unread() && self.handle.prepare_to_wait(is_gathering);
        if is_idle {
            self.alarm.ring_by(due, now).unwrap_or_else(|error| failure::stop(error));
        }
        let mut timeout = if is_idle { 2 * UPKEEP_INTERVAL } else { Duration::ZERO };
        while let Err(error) = self.poll.poll(events, Some(timeout)) {
            if error.kind() != ErrorKind::Interrupted {
                failure::stop(error);
            }
            // The process was paused. See what came meanwhile, before judging anyone silent.
            timeout = Duration::ZERO;
        }
        events.iter().for_each(|event| self.links.note(event));
    }

    fn hear_node(
        &mut self,
        began: Instant,
        now: Now,
        messages: &mut Vec<Message>,
        callers: &mut Callers,
    ) {
        self.handle.take_messages(messages);
        for message in messages.drain(..) {
            match message {
                Message::Input(input) => self.host.handle(now, input),
                Message::Connected(connection) => self.links.adopt(connection, began),
                Message::Inspect(question) => question(&mut self.host),
            }
        }
        self.handle.take_answers().into_iter().for_each(|(to, reply)| callers.reply(to, reply));
    }

    fn hear_clients(&mut self, now: Now, callers: &mut Callers) {
        let mut wished = 0;
        while wished < TURN_WISHES
            && let Some(wishes) = self.handle.take_wishes()
        {
            wished += callers.subscribers.enter(wishes, |wish| self.host.handle(now, wish));
        }
        let mut cost = 0;
        while cost < TURN_COST
            && let Some((submission, submitted)) = self.handle.take_submission()
        {
            let host = |request| self.host.handle(now, request);
            cost += callers.enter(submission, submitted, now.moment, host);
        }
    }

    fn do_upkeep(&mut self, began: Instant, elapsed: Duration, now: Now, callers: &mut Callers) {
        self.links.tend(began);
        let share = self.cpu.share_of(elapsed);
        let host_share = std::mem::take(&mut self.in_turns).div_duration_f64(elapsed);
        callers.ledger.adapt(elapsed, host_share, self.host.map());
        self.host.handle(now, Input::CpuUsed { share, host_share });
        let status = Status::of(&self.host);
        for (class, urgency) in status.condition.urgencies() {
            self.workers.scheduler.set_urgency(class, urgency);
        }
        if let Some(turns) = self.disk.sync_turns() {
            turns.set_need(status.condition.is_needed, status.condition.lost_peers);
            turns.set_backlogged(status.condition.pressure.backlog() >= 1.0);
        }
        self.chronicle.observe(began, &status, Refusals::so_far());
        self.handle.publish(status);
    }

    fn carry_out(&mut self, began: Instant, out: &mut Output, callers: &mut Callers) {
        if let Some(conviction) = out.convicted {
            failure::stop(conviction);
        }
        for MalformedCommand { shard, index, error } in out.malformed.drain(..) {
            tracing::error!(%shard, index, %error, "a committed command cannot be decoded");
        }
        if out.refill_due {
            failure::stop(Failure::RefillDue);
        }
        if std::mem::take(&mut out.confirmed) {
            tracing::info!("every group has been rejoined");
            self.workers.log.confirm_stamps();
        }
        if std::mem::take(&mut out.healed) {
            (self.on_healed)();
        }
        // Frames go first, since a follower's sync ends later than ours.
        let dropped = self.links.send(out.frames.drain(..), began);
        self.metrics.frames_dropped.inc_by(dropped);
        if let Some(release) = out.release.take() {
            self.workers.log.release(release);
        }
        self.unwritten.extend(out.batch.take());
        let through = self.host.writable_through();
        let writable = self.unwritten.partition_point(|&(number, _)| number <= through);
        if writable > 0 {
            self.workers.log.append(self.unwritten.drain(..writable).collect());
        }

        if !out.news.is_empty() {
            let now = clock::now();
            callers
                .subscribers
                .deliver(out.news.drain(..), now.moment, |it| self.host.handle(now, it));
            self.handle.front_pause.end();
        }
        out.replies.drain(..).for_each(|(ticket, reply)| callers.reply(ticket, reply));
        callers.ledger.count_retries(self.host.retries_found());

        out.lookups.retain_mut(|(ticket, ..)| callers.look_up(ticket));
        let is_large = |(ticket, ..): &mut (_, _, _)| callers::charge_of(*ticket).is_large_read();
        self.workers.scan(out.lookups.extract_if(.., is_large));
        self.workers.look_up(out.lookups.drain(..));
        self.workers.run(&mut out.jobs);
        if std::mem::take(&mut out.neighbours_changed) {
            self.follow_neighbours();
        }
    }

    fn follow_neighbours(&mut self) {
        self.links.set_neighbours(self.host.neighbours());
        self.handle.publish(Status::of(&self.host));
    }
}
