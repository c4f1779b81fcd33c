//! What other threads hold of the host thread: its inbox, and its last published status.
//!
//! The inbox needs no bound of its own. Admission bounds the requests, and all else answers
//! something that the host asked for, or comes a few times a second.

use std::collections::BTreeMap;
use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use flotilla_multiraft::admission::Admitted;
use flotilla_multiraft::{
    Condition, Counters, Host, Input, Operation, PeerReport, Reply, Report, Ticket,
};
use flotilla_types::{Error, Moment, NodeId};
use mio::{Registry, Token, Waker};
use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

use super::mailbox::Mailbox;
use super::submission::{Call, Submission};
use super::subscribers::Wishes;
use crate::os::clock;
use crate::os::runtime::Pause;
use crate::telemetry::latency::Latencies;
use crate::transport::Established;

/// No socket has this token, since node ids start at 1.
pub(super) const WAKE: Token = Token(0);

const ANSWER_BYTES: usize = 4 << 20;
/// Longer than a starting node takes to find its neighbours.
const CUT_OFF_AFTER: Duration = Duration::from_secs(1);
const VERDICT_POLL: Duration = Duration::from_millis(50);
/// The longest wait for a verdict, which may queue behind another and then takes seconds itself.
const VERDICT_PATIENCE: Duration = Duration::from_secs(20);

/// Anything but a request. These are all taken at the start of the next turn.
pub enum Message {
    Input(Input),
    Connected(Established),
    Inspect(Box<dyn FnOnce(&mut Host) + Send>),
}

/// Refreshed several times a second.
#[derive(Clone, Default)]
pub struct Status {
    pub counters: Counters,
    pub peers: Vec<PeerReport>,
    /// The peers that matter now. Others have left, or no longer share a shard with this node.
    pub neighbours: Vec<NodeId>,
    pub condition: Condition,
    /// See [`Host::awaited_peers`].
    pub awaited_peers: BTreeMap<NodeId, u64>,
}

impl Status {
    pub fn of(host: &Host) -> Status {
        Status {
            counters: host.counters(),
            peers: host.peers(),
            neighbours: host.neighbours(),
            condition: host.condition(),
            awaited_peers: host.awaited_peers().clone(),
        }
    }

    pub fn neighbours_up(&self) -> impl Iterator<Item = NodeId> {
        let up = self.peers.iter().filter(|peer| peer.up).map(|peer| peer.node);
        up.filter(|node| self.neighbours.contains(node))
    }
}

pub struct HostHandle {
    inbox: Mutex<Inbox>,
    taken: Condvar,
    /// For a host thread that waits for messages alone, and not for its sockets.
    posted: Condvar,
    waker: Waker,
    status: Mutex<Option<Status>>,
    /// Both follow from the status.
    alone_since: Mutex<Option<Instant>>,
    is_cut_off: AtomicBool,
    pub latencies: Latencies,
    /// Calls that never reached the host, because their time was up or their caller had left.
    pub dropped: AtomicU64,
    pub(super) front_pause: Arc<Pause>,
}

#[derive(Default)]
struct Inbox {
    messages: Vec<Message>,
    /// From lookups. Like submissions, they wait for the next turn while requests gather.
    answers: Vec<(Ticket, Reply)>,
    answer_bytes: usize,
    submissions: VecDeque<(Submission, Instant)>,
    /// They too wait while requests gather. Each session bounds its own.
    wishes: VecDeque<Wishes>,
    /// Only for this is it worth a system call to wake the host thread.
    host_awaits: Awaited,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Awaited {
    #[default]
    Nothing,
    Messages,
    MessagesAndSubmissions,
}

impl HostHandle {
    pub fn new(registry: &Registry, front_pause: Arc<Pause>) -> io::Result<HostHandle> {
        Ok(HostHandle {
            inbox: Mutex::default(),
            taken: Condvar::new(),
            posted: Condvar::new(),
            waker: Waker::new(registry, WAKE)?,
            status: Mutex::default(),
            alone_since: Mutex::default(),
            is_cut_off: AtomicBool::new(false),
            latencies: Latencies::default(),
            dropped: AtomicU64::new(0),
            front_pause,
        })
    }

    pub fn send(&self, message: Message) {
        self.post(Awaited::Messages, |inbox| inbox.messages.push(message));
        self.posted.notify_one();
    }

    /// First waits while the answers that the host has not yet taken hold too many `bytes`. Nothing
    /// else counts them until then, and many threads can read faster than one host delivers.
    pub fn send_answers(&self, replies: Vec<(Ticket, Reply)>, bytes: usize) {
        self.taken.wait_while(&mut self.inbox.lock(), |inbox| inbox.answer_bytes > ANSWER_BYTES);
        let is_large = bytes > ANSWER_BYTES / 16;
        let wakes = if is_large { Awaited::Messages } else { Awaited::MessagesAndSubmissions };
        self.post(wakes, |inbox| {
            inbox.answer_bytes += bytes;
            inbox.answers.extend(replies);
        });
    }

    pub fn send_all(&self, mut messages: Vec<Message>) {
        self.post(Awaited::Messages, |inbox| inbox.messages.append(&mut messages));
    }

    pub fn input(&self, input: Input) {
        self.send(Message::Input(input));
    }

    pub fn submit(&self, submission: Submission) {
        let now = Instant::now();
        self.post(Awaited::MessagesAndSubmissions, |inbox| {
            inbox.submissions.push_back((submission, now))
        });
    }

    pub fn wish(&self, wishes: Wishes) {
        self.post(Awaited::MessagesAndSubmissions, |inbox| inbox.wishes.push_back(wishes));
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
        self.submit(Submission::of(call, admitted, deadline, mailbox.clone()));
        let replies = tokio::time::timeout(clock::until(deadline), mailbox.collect()).await;
        match replies.or(Err(late))?.remove(0) {
            (_, Reply::Failed(error)) => Err(error),
            (_, reply) => Ok(reply),
        }
    }

    /// Runs `question` on the host thread, between turns. `None` if there is no host yet.
    pub async fn inspect<T: Send + 'static>(
        &self,
        question: impl FnOnce(&Host) -> T + Send + 'static,
    ) -> Option<T> {
        self.visit(|host| question(host)).await
    }

    /// Each part waits for a turn of its own: 40,000 replicas at once held up writes for 12 ms.
    pub async fn report(&self) -> Option<Report> {
        let mut report = self.inspect(Host::begin_report).await?;
        for part in 0..Host::REPORT_PARTS {
            let add = move |host: &Host| {
                host.add_to_report(part, &mut report);
                report
            };
            report = self.inspect(add).await?;
        }
        Some(report)
    }

    /// Like [`Self::inspect`], for a question that must borrow the host mutably.
    pub async fn visit<T: Send + 'static>(
        &self,
        question: impl FnOnce(&mut Host) -> T + Send + 'static,
    ) -> Option<T> {
        self.check_running().ok()?;
        let (sender, answer) = oneshot::channel();
        self.send(Message::Inspect(Box::new(|host| drop(sender.send(question(host))))));
        answer.await.ok()
    }

    /// Asks the other replicas, now, whether they could do without this node. An error says why not.
    pub async fn check_stoppable(&self) -> Result<(), String> {
        let verdict = async {
            let round = self.visit(Host::check_stoppable).await?;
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

    pub fn status(&self) -> Option<Status> {
        self.status.lock().clone()
    }

    fn post(&self, wakes: Awaited, add: impl FnOnce(&mut Inbox)) {
        let mut inbox = self.inbox.lock();
        add(&mut inbox);
        if inbox.host_awaits >= wakes {
            inbox.host_awaits = Awaited::Nothing;
            drop(inbox);
            self.waker.wake().expect("an event file can always be written");
        }
    }
}

/// The host thread's side.
impl HostHandle {
    pub(super) fn publish(&self, status: Status) {
        let is_alone = status.counters.leaders == 0 && status.neighbours_up().next().is_none();
        let (mut alone_since, now) = (self.alone_since.lock(), Instant::now());
        *alone_since = is_alone.then(|| alone_since.unwrap_or(now));
        let is_cut_off = alone_since.is_some_and(|since| now > since + CUT_OFF_AFTER);
        self.is_cut_off.store(is_cut_off && !status.neighbours.is_empty(), Relaxed);
        *self.status.lock() = Some(status);
    }

    /// Returns whether there is nothing to take. If so, whatever comes next wakes the host thread,
    /// except a submission or a short answer while requests are gathering.
    pub(super) fn prepare_to_wait(&self, is_gathering: bool) -> bool {
        let mut inbox = self.inbox.lock();
        let has_gathered =
            !inbox.submissions.is_empty() || !inbox.answers.is_empty() || !inbox.wishes.is_empty();
        let is_empty = inbox.messages.is_empty() && (is_gathering || !has_gathered);
        inbox.host_awaits = match (is_empty, is_gathering) {
            (false, _) => Awaited::Nothing,
            (true, true) => Awaited::Messages,
            (true, false) => Awaited::MessagesAndSubmissions,
        };
        is_empty
    }

    /// Returns whether a message is there in time.
    pub(super) fn await_message(&self, patience: Duration) -> bool {
        let is_empty = |inbox: &mut Inbox| inbox.messages.is_empty();
        !self.posted.wait_while_for(&mut self.inbox.lock(), is_empty, patience).timed_out()
    }

    /// Swaps the messages for an empty vector.
    pub(super) fn take_messages(&self, empty: &mut Vec<Message>) {
        let mut inbox = self.inbox.lock();
        inbox.host_awaits = Awaited::Nothing;
        std::mem::swap(&mut inbox.messages, empty);
    }

    pub(super) fn take_answers(&self) -> Vec<(Ticket, Reply)> {
        let mut inbox = self.inbox.lock();
        inbox.answer_bytes = 0;
        self.taken.notify_all();
        std::mem::take(&mut inbox.answers)
    }

    pub(super) fn take_wishes(&self) -> Option<Wishes> {
        self.inbox.lock().wishes.pop_front()
    }

    /// With the time at which it was submitted.
    pub(super) fn take_submission(&self) -> Option<(Submission, Instant)> {
        self.inbox.lock().submissions.pop_front()
    }
}
