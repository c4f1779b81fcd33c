//! What runs a fixed share of a node's shards. All that is paid for each write or read is paid here.
//!
//! A worker shares nothing with the others. At the start of a turn the supervisor gives it its `mail`
//! and an [`Env`](env::Env), and at the end takes its records and messages. [`Worker::run`] is the outline.

pub mod mail;
pub mod multi_append;
pub mod replicas;
mod status;
mod subscribers;
pub mod throttle;

use std::collections::BTreeSet;
use std::sync::Arc;

use flotilla_shard::LossStep;
use flotilla_types::{BatchNo, Error, Limit, Moment, NodeId, ShardId};

use self::mail::Mail;
use self::multi_append::{Receiver, Sender};
use self::replicas::Replicas;
use self::throttle::{Throttle, Verdict};
use crate::replica::Event;
use crate::replica::env::Review;
use crate::subscribe::StreamId;
use crate::supervisor::checkpoint::Stride;
use crate::{Operation, Output, Request, Turn, WorkerCount};

#[repr(align(128))] // Keeps workers off each other's cache lines.
pub struct Worker {
    number: usize,
    count: WorkerCount,
    pub(crate) replicas: Replicas,
    pub(crate) sender: Sender,
    pub(crate) receiver: Receiver,
    pub(crate) mail: Vec<Mail>,
    pub(crate) brief: Brief,
    /// The requests that were unanswered as its latest turn began.
    pub(crate) in_flight: usize,
    /// That turn has sent requests on their way.
    pub(crate) has_fired: bool,
    /// That turn has left its steps for the next, which should follow at once.
    pub(crate) has_put_off_steps: bool,
    /// That turn has left reads for the disk.
    pub(crate) has_looked_up: bool,
    /// As that turn found them, if it was told to.
    pub(crate) neighbours: BTreeSet<NodeId>,
    /// The one under way, or else the last.
    review: Arc<Review>,
    throttle: Throttle<Request>,
    /// The streams that have polled since the last turn, and whether all their shards are confirmed.
    polled: Vec<(StreamId, bool)>,
}

/// What the supervisor has told this worker alone, for its latest turn.
#[derive(Clone, Copy, Default)]
pub struct Brief {
    /// As in [`Env`](env::Env).
    pub synced: BatchNo,
    /// The batching timer has come due, so requests go.
    pub fires: bool,
    /// Turns are long, so what has to go to the log or to peers should not wait for the steps.
    pub sends_first: bool,
    pub review_stride: usize,
    pub finds_neighbours: bool,
    pub checkpoint_stride: Stride,
    /// What the throttle goes by.
    pub pressure: f64,
    /// This node's own checkpoints or compaction are behind.
    pub is_backed_up: bool,
}

impl Worker {
    pub(crate) fn new(
        number: usize,
        count: WorkerCount,
        replicas: Replicas,
        now: Moment,
    ) -> Worker {
        Worker {
            number,
            count,
            sender: Sender::new(number, replicas.stripes()),
            receiver: Receiver::default(),
            replicas,
            mail: Vec::new(),
            brief: Brief::default(),
            in_flight: 0,
            has_fired: false,
            has_put_off_steps: false,
            has_looked_up: false,
            neighbours: BTreeSet::new(),
            review: Arc::default(),
            throttle: Throttle::new(now),
            polled: Vec::new(),
        }
    }

    pub fn number(&self) -> usize {
        self.number
    }

    /// Has a shard's only replica make this step in the next turn, if it can. Repeat it until that is stored.
    pub fn give_up(&mut self, shard: ShardId, step: LossStep) {
        self.replicas.push(shard, Event::GiveUp(step));
    }

    /// Does this worker's part of a `turn` that was begun with it. It adds news, replies and lookups to `out`.
    pub fn run(&mut self, turn: &Turn, out: &mut Output) {
        let brief = self.brief;
        let env = &turn.outlook.env(brief.synced);
        let mut mail = std::mem::take(&mut self.mail);
        mail.drain(..).for_each(|mail| self.read(mail, env));
        self.mail = mail;
        self.replicas.out.trickle.renew(env);
        self.throttle.workers = env.busy_workers.max(1);
        self.tend_throttle(env.now, brief.pressure);
        self.queue_due_probes(env.now);

        let Worker { replicas, sender, receiver, .. } = self;
        replicas.continue_checkpoint(brief.checkpoint_stride, env);
        replicas.on_synced(env.synced);
        sender.begin_turn(replicas, env);
        receiver.check_lists(replicas, env);
        (self.in_flight, self.has_fired) =
            (sender.in_flight(), brief.fires && sender.has_requests());
        if self.has_fired {
            sender.send_requests(replicas, env);
        }
        let has_something_to_send = self.has_fired || !replicas.out.records.is_empty();
        let may_put_off = brief.sends_first && !self.has_put_off_steps && brief.review_stride == 0;
        self.has_put_off_steps = may_put_off && has_something_to_send && replicas.has_only_steps();
        if !self.has_put_off_steps && (replicas.wake_at() <= env.now || replicas.is_reviewing()) {
            replicas.take_steps(env);
            replicas.run(&self.review, brief.review_stride, env);
        }
        if brief.finds_neighbours {
            self.neighbours = self.find_neighbours(env);
        }
        self.collect_answers(out);
    }

    fn collect_answers(&mut self, out: &mut Output) {
        self.collect_news(out);
        let made = &mut self.replicas.out;
        (made.spent.read_bytes, made.spent.applied_bytes, made.spent.vain_comparisons) = (0, 0, 0);
        self.has_looked_up = !made.answers.lookups.is_empty();
        out.replies.append(&mut made.answers.replies);
        out.lookups.append(&mut made.answers.lookups);
        out.malformed.append(&mut made.answers.malformed);
        out.split.append(&mut made.answers.split);
    }

    /// Queues a request for a shard that this worker [owns](WorkerCount::owner).
    ///
    /// The directory is never slowed: it is small, and it takes a write there to add nodes.
    /// Writes that free space, or keep a consumer group going, are slowed only for this node's own backlog.
    #[inline]
    pub fn request(&mut self, now: Moment, request: Request) {
        assert!(self.replicas.stripes().contains(request.shard), "a request goes to its owner");
        let verdict = match &request.operation {
            Operation::Write(command)
                if request.shard != ShardId::DIRECTORY
                    && (self.brief.is_backed_up
                        || !(command.only_frees_space() || command.keeps_a_group())) =>
            {
                let bytes = command.len();
                self.throttle.offer(now, request, bytes)
            }
            _ => Some(Verdict::Pass(request)),
        };
        verdict.into_iter().for_each(|verdict| self.on_verdict(verdict));
    }

    fn tend_throttle(&mut self, now: Moment, pressure: f64) {
        self.throttle.revise(now, pressure);
        while let Some(verdict) = self.throttle.poll(now) {
            self.on_verdict(verdict);
        }
    }

    #[inline]
    fn on_verdict(&mut self, verdict: Verdict<Request>) {
        match verdict {
            Verdict::Pass(request) => self.sender.queue(request),
            Verdict::Refuse(request)
                if matches!(&request.operation, Operation::Write(command)
                    if self.replicas.out.trickle.reserve(request.shard, command)) =>
            {
                self.sender.queue(request)
            }
            Verdict::Refuse(Request { ticket, .. }) => {
                self.replicas.out.fail(ticket, Error::Overloaded(Limit::Storage))
            }
        }
    }

    /// When it needs a turn, apart from mail, reviews and the batching timer.
    pub(crate) fn wake_at(&self) -> Moment {
        let probes_at = self.replicas.out.subscriptions.probes_due_at();
        self.replicas.wake_at().min(self.throttle.wake_at()).min(probes_at)
    }
}
