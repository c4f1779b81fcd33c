//! What other threads hold of the loops: their inboxes and bells, and the last published status.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{
    AtomicBool, AtomicU32, AtomicU64, AtomicUsize,
    Ordering::{Relaxed, SeqCst},
};
use std::time::{Duration, Instant};

use flotilla_multiraft::admission::{Admitted, Load};
use flotilla_multiraft::{
    Condition, Counters, Input, Operation, PeerReport, Reply, Report, Supervisor, Ticket, Worker,
    WorkerCount, WorkerSet,
};
use flotilla_types::{AwaitedPeer, Error, Moment, NodeId, ShardId};
use mio::{Registry, Token, Waker};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::bell::{Bell, Ring};
use super::grouping::Grouping;
use super::hub::Hub;
use super::inbox::Inbox;
use super::mailbox::Mailbox;
use super::parts::over_turns;
use super::submission::{Call, Requester, Submission};
use super::subscribers::Wishes;
use crate::os::clock;
use crate::os::runtime::Pause;
use crate::subscribe::metrics::SubscriptionMetrics;
use crate::telemetry::latency::Latencies;
use crate::telemetry::sampler::Sampler;
use crate::telemetry::slow::SlowLog;
use crate::transport::Established;

/// No socket has this token, since node ids start at 1.
pub(super) const WAKE: Token = Token(0);

/// Longer than a starting node takes to find its neighbours.
const CUT_OFF_AFTER: Duration = Duration::from_secs(1);
const VERDICT_POLL: Duration = Duration::from_millis(50);
/// The longest wait for a verdict, which may queue behind another and then takes seconds itself.
const VERDICT_PATIENCE: Duration = Duration::from_secs(20);

/// For the node as a whole. The first loop takes them all at the start of its next turn.
pub enum Message {
    Input(Input),
    Connected(Established),
    Inspect(Box<dyn FnOnce(&mut Supervisor) + Send>),
}

/// Refreshed several times a second.
#[derive(Clone, Default)]
pub struct Status {
    pub counters: Counters,
    pub peers: Vec<PeerReport>,
    /// The peers that matter now. Others have left, or no longer share a shard with this node.
    pub neighbours: Vec<NodeId>,
    pub peers_heard: Vec<NodeId>,
    pub condition: Condition,
    /// See [`Supervisor::awaited_peers`].
    pub awaited_peers: BTreeMap<AwaitedPeer, u64>,
}

impl Status {
    pub fn of(host: &Supervisor) -> Status {
        Status {
            counters: host.counters(),
            peers: host.peers(),
            neighbours: host.neighbours(),
            peers_heard: host.peers_heard(),
            condition: host.condition(),
            awaited_peers: host.awaited_peers(),
        }
    }

    pub fn neighbours_up(&self) -> impl Iterator<Item = NodeId> {
        let up = self.peers.iter().filter(|peer| peer.up).map(|peer| peer.node);
        up.filter(|node| self.neighbours.contains(node))
    }
}

pub struct HostHandle {
    /// Each answers something that the node asked for, or comes a few times a second.
    messages: Mutex<Vec<Message>>,
    /// By the workers' numbers.
    inboxes: Vec<Inbox>,
    /// By the loops' numbers.
    bells: Vec<Bell>,
    workers: WorkerCount,
    loops: AtomicUsize,
    /// As in [`Grouping`].
    pub(super) seated_fronts: AtomicUsize,
    status: Mutex<Option<Status>>,
    /// Both follow from the status.
    alone_since: Mutex<Option<Instant>>,
    is_cut_off: AtomicBool,
    pub latencies: Latencies,
    pub subscriptions: SubscriptionMetrics,
    pub sampler: Sampler,
    pub slow: SlowLog,
    /// Calls that never reached the host, because their time was up or their caller had left.
    pub dropped: AtomicU64,
    /// See [`Supervisor::gathering_period`].
    pub gather_micros: AtomicU32,
    pub(super) front_pause: Arc<Pause>,
}

impl HostHandle {
    pub fn new(
        registry: &Registry,
        front_pause: Arc<Pause>,
        workers: WorkerCount,
        loops: usize,
    ) -> io::Result<HostHandle> {
        let first = Bell::beside_sockets(Waker::new(registry, WAKE)?);
        Ok(HostHandle {
            messages: Mutex::default(),
            inboxes: (0..workers.get()).map(|_| Inbox::one_of(workers.get())).collect(),
            bells: [first].into_iter().chain((0..workers.get()).map(|_| Bell::default())).collect(),
            workers,
            loops: loops.into(),
            seated_fronts: AtomicUsize::new(0),
            status: Mutex::default(),
            alone_since: Mutex::default(),
            is_cut_off: AtomicBool::new(false),
            sampler: Sampler::default(),
            slow: SlowLog::default(),
            latencies: Latencies::default(),
            subscriptions: SubscriptionMetrics::default(),
            gather_micros: AtomicU32::new(0),
            dropped: AtomicU64::new(0),
            front_pause,
        })
    }

    pub fn workers(&self) -> WorkerCount {
        self.workers
    }

    /// How many run the workers at present.
    pub fn loops(&self) -> usize {
        self.loops.load(SeqCst)
    }

    pub fn send(&self, messages: impl IntoIterator<Item = Message>) {
        self.messages.lock().extend(messages);
        self.bell(0).ring(Ring::Message);
    }

    pub fn input(&self, input: Input) {
        self.send([Message::Input(input)]);
    }

    /// Each with its size. It may [wait](Inbox::answer) for a worker to take earlier ones.
    pub fn send_answers(&self, mut answers: Vec<(ShardId, Ticket, Reply, usize)>) {
        let owners = WorkerSet::from_iter(answers.iter().map(|it| self.workers.owner(it.0)));
        for worker in owners.iter() {
            let (inbox, is_own) = (self.inbox(worker), |shard| self.workers.owner(shard) == worker);
            let bytes = answers.iter().filter(|it| is_own(it.0)).map(|it| it.3).sum();
            inbox.answer(answers.extract_if(.., |it| is_own(it.0)).map(|it| (it.1, it.2)), bytes);
            inbox.urgency().inspect(|&ring| self.ring_for(worker, ring));
        }
    }

    /// `admitted` is for all of `calls`.
    pub fn submit(
        &self,
        mut calls: Vec<Call>,
        mut admitted: Admitted,
        deadline: Moment,
        reply_to: &Arc<Mailbox>,
    ) {
        let owner = |call: &Call| self.workers.owner(call.shard);
        self.submit_sorted(WorkerSet::from_iter(calls.iter().map(owner)).iter().map(|worker| {
            let own = match calls.iter().all(|call| owner(call) == worker) {
                true => std::mem::take(&mut calls),
                false => calls.extract_if(.., |call| owner(call) == worker).collect(),
            };
            let cost = own.iter().fold(Load::default(), |sum, call| sum + call.operation.cost());
            let (admitted, reply_to) = (admitted.split_off(cost), Arc::downgrade(reply_to));
            (worker, Submission::Checked(own, Requester { admitted, deadline, reply_to }))
        }));
    }

    /// Each with the number of its worker. No loop is woken until all are in, so they can share a turn.
    pub fn submit_sorted(&self, submissions: impl Iterator<Item = (usize, Submission)>) {
        let (now, mut workers) = (Instant::now(), WorkerSet::default());
        for (worker, submission) in submissions {
            self.inbox(worker).submit(submission, now);
            workers.insert(worker);
        }
        workers.iter().for_each(|worker| self.ring_for(worker, Ring::Requests));
    }

    pub fn wish(&self, Wishes { stream, subscriber, wishes }: Wishes) {
        let mut sorted = vec![Vec::new(); self.workers.get()];
        for wish in wishes {
            match wish.shard() {
                Some(shard) => sorted[self.workers.owner(shard)].push(wish),
                None => sorted.iter_mut().for_each(|own| own.push(wish.clone())),
            }
        }
        for (worker, wishes) in sorted.into_iter().enumerate().filter(|(_, it)| !it.is_empty()) {
            self.inbox(worker).wish(Wishes { stream, subscriber: subscriber.clone(), wishes });
            self.ring_for(worker, Ring::Requests);
        }
    }

    /// Makes one call. If the deadline passes first, a write's outcome is unknown.
    pub async fn call(
        &self,
        call: Call,
        admitted: Admitted,
        deadline: Moment,
        mailbox: Mailbox,
    ) -> Result<Reply, Error> {
        let late = match call.operation {
            Operation::Write(_) => Error::Interrupted,
            _ => Error::DeadlinePassed,
        };
        let mailbox = Arc::new(mailbox);
        self.submit(vec![call], admitted, deadline, &mailbox);
        let replies = tokio::time::timeout(clock::until(deadline), mailbox.collect()).await;
        match replies.or(Err(late))?.remove(0) {
            (_, Reply::Failed(error)) => Err(error),
            (_, reply) => Ok(reply),
        }
    }

    /// Runs `question` under the hub's lock, so it must be quick. `None` if the node has not recovered yet.
    pub async fn inspect<T: Send + 'static>(
        &self,
        question: impl FnOnce(&mut Supervisor) -> T + Send + 'static,
    ) -> Option<T> {
        self.check_running().ok()?;
        let (sender, answer) = oneshot::channel();
        self.send([Message::Inspect(Box::new(|host| drop(sender.send(question(host)))))]);
        answer.await.ok()
    }

    /// Likewise for a question that reaches a worker's replicas. It runs on that worker's loop, between turns.
    pub async fn ask<T: Send + 'static>(
        &self,
        worker: usize,
        question: impl FnOnce(&mut Worker, &Mutex<Hub>) -> T + Send + 'static,
    ) -> Option<T> {
        self.check_running().ok()?;
        let (sender, answer) = oneshot::channel();
        self.inbox(worker).ask(Box::new(|worker, hub| drop(sender.send(question(worker, hub)))));
        self.ring_for(worker, Ring::Work);
        answer.await.ok()
    }

    pub async fn ask_each<T: Send + 'static>(
        &self,
        question: impl FnOnce(&mut Worker, &Mutex<Hub>) -> T + Clone + Send + 'static,
    ) -> Option<Vec<T>> {
        let asked = (0..self.workers.get()).map(move |worker| self.ask(worker, question.clone()));
        futures::future::join_all(asked).await.into_iter().collect()
    }

    /// It is made in parts, since 40,000 replicas at once hold up writes for 12 ms.
    pub async fn report(&self) -> Option<Report> {
        let report = Arc::new(Mutex::new(self.inspect(|it| it.begin_report()).await?));
        for parts in over_turns(Worker::REPORT_PARTS) {
            let report = report.clone();
            let add = self.ask_each(move |worker, hub| {
                let outlook = hub.lock().supervisor.outlook();
                parts.for_each(|part| worker.add_to_report(&outlook, part, &mut report.lock()));
            });
            add.await?;
        }
        Some(std::mem::take(&mut report.lock()))
    }

    /// Asks the other replicas, now, whether they could do without this node. An error says why not.
    pub async fn check_stoppable(&self) -> Result<(), String> {
        let verdict = async {
            let round = self.inspect(|host| host.check_stoppable()).await?;
            loop {
                tokio::time::sleep(VERDICT_POLL).await;
                if let Some(verdict) = self.status.lock().as_ref()?.condition.stoppable.since(round)
                {
                    return Some(verdict);
                }
            }
        };
        match tokio::time::timeout(VERDICT_PATIENCE, verdict).await {
            Ok(Some(verdict)) => verdict.map_err(|reason| reason.to_string()),
            Ok(None) => Err("the node is not yet part of a cluster, or is recovering".into()),
            Err(_) => Err("the node could not ask its peers in time".into()),
        }
    }

    /// Until the node has joined a cluster and recovered, it leads nothing.
    pub fn check_running(&self) -> Result<(), Error> {
        if self.status.lock().is_some() { Ok(()) } else { Err(Error::NotLeader { leader: None }) }
    }

    /// Whether the node has led nothing and heard no neighbour for a while, so that it can only refuse.
    pub fn is_cut_off(&self) -> bool {
        self.is_cut_off.load(Relaxed)
    }

    /// Whether `node` is a neighbour that is not heard, or whose disk makes no progress.
    pub fn suspects(&self, node: NodeId) -> bool {
        self.status.lock().as_ref().is_some_and(|status| {
            status.neighbours.contains(&node) && !status.neighbours_up().any(|it| it == node)
        })
    }

    pub fn status(&self) -> Option<Status> {
        self.status.lock().clone()
    }
}

/// The loops' side.
impl HostHandle {
    pub(super) fn publish(&self, status: Status) {
        let is_alone = status.counters.leaders == 0 && status.neighbours_up().next().is_none();
        let (mut alone_since, now) = (self.alone_since.lock(), Instant::now());
        *alone_since = is_alone.then(|| alone_since.unwrap_or(now));
        let is_cut_off = alone_since.is_some_and(|since| now > since + CUT_OFF_AFTER);
        self.is_cut_off.store(is_cut_off && !status.neighbours.is_empty(), Relaxed);
        *self.status.lock() = Some(status);
    }

    pub(super) fn take_messages(&self) -> Vec<Message> {
        std::mem::take(&mut self.messages.lock())
    }

    pub(super) fn inbox(&self, worker: usize) -> &Inbox {
        &self.inboxes[worker]
    }

    pub(super) fn bell(&self, number: usize) -> &Bell {
        &self.bells[number]
    }

    pub(super) fn ring_for(&self, worker: usize, ring: Ring) {
        self.bell(self.grouping().loop_of(worker)).ring(ring);
    }

    pub(super) fn grouping(&self) -> Grouping {
        Grouping {
            workers: self.workers,
            loops: self.loops(),
            fronts: self.seated_fronts.load(Relaxed),
        }
    }

    /// Every bell must then be rung, since earlier rings went by the old grouping.
    pub(super) fn set_loops(&self, loops: usize) -> Grouping {
        self.loops.store(loops, SeqCst);
        self.grouping()
    }
}
