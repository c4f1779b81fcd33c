//! The pipeline's view of one node: what to send to it and when, and whether it is still there.
//!
//! Silence is judged for the node, not for each call. A node that is merely busy still answers
//! pings, so a slow call is never mistaken for a dead leader.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use flotilla_security::{Channel, Dialer};
use flotilla_types::NodeId;
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::JoinHandle;
use tokio::time::Instant;
use tonic::transport::Endpoint;

use crate::calls::{Calls, Place, Tag};
use crate::connection::{Connection, GIVE_UP_AFTER, StreamRequest};

/// A node that owes replies is pinged after this much quiet.
const BUSY_PING_AFTER: Duration = Duration::from_millis(100);
const IDLE_PING_AFTER: Duration = Duration::from_secs(1);
/// A node is lost when a ping, or the first dial, has had no answer for this long.
const ANSWER_WITHIN: Duration = Duration::from_millis(300);
/// By then a node that has really failed leads nothing.
const OUT_OF_REACH_AFTER: Duration = Duration::from_secs(2);
/// How long a refusal is taken to mean that the node is still overloaded.
const REFUSAL_LIFETIME: Duration = Duration::from_millis(500);
/// With fewer calls than this in flight, there is too little to gain from waiting for more.
const BUSY_CALLS: usize = 8;
/// A message ends with the call that takes it past this size.
const MESSAGE_BYTES: usize = 256 << 10;

pub struct Link {
    node: NodeId,
    endpoint: Endpoint,
    dialer: Dialer,
    task: JoinHandle<()>,
    wanted: Arc<Notify>,
    stream: Option<mpsc::Sender<StreamRequest>>,

    outbox: VecDeque<Tag>,
    in_flight: usize,
    /// The earliest that a busy link may send again.
    next_message: Instant,
    /// The node reads more slowly than we write.
    backed_up: bool,
    refusing_until: Instant,

    heard: Instant,
    /// When the unanswered ping, or the first dial, was made.
    asked: Option<Instant>,
    lost: bool,
    /// The connection that followers share, and the signal, given by dropping it, for them to leave.
    followers: Option<(Channel, watch::Sender<()>)>,
}

/// A way to follow logs on a node.
pub struct Attachment {
    pub channel: Channel,
    /// Closes when the node is lost.
    pub alive: watch::Receiver<()>,
}

impl Link {
    pub fn dial(connection: Connection, now: Instant) -> Link {
        Link {
            node: connection.node,
            endpoint: connection.endpoint.clone(),
            dialer: connection.dialer.clone(),
            wanted: connection.wanted.clone(),
            task: tokio::spawn(connection.run()),
            stream: None,
            outbox: VecDeque::new(),
            in_flight: 0,
            next_message: now,
            backed_up: false,
            refusing_until: now,
            heard: now,
            asked: Some(now),
            lost: false,
            followers: None,
        }
    }

    pub fn is_lost(&self) -> bool {
        self.lost
    }

    pub fn is_out_of_reach(&self, now: Instant) -> bool {
        self.lost && now >= self.heard + OUT_OF_REACH_AFTER
    }

    pub fn is_answering(&self) -> bool {
        !self.lost && self.stream.is_some()
    }

    /// Redials soon, if the connection is down.
    pub fn hurry(&self) {
        self.wanted.notify_one();
    }

    pub fn on_opened(&mut self, stream: mpsc::Sender<StreamRequest>) {
        self.stream = Some(stream);
    }

    pub fn on_closed(&mut self) {
        (self.stream, self.in_flight) = (None, 0);
    }

    pub fn on_replies(&mut self, count: usize, now: Instant) {
        self.in_flight = self.in_flight.saturating_sub(count);
        (self.heard, self.asked, self.lost) = (now, None, false);
    }

    pub fn on_overloaded(&mut self, now: Instant) {
        self.refusing_until = now + REFUSAL_LIFETIME;
    }

    /// The node cannot even refuse calls as fast as they come. More would only queue here, out of
    /// its sight, and keep it buried after the load had dropped.
    pub fn is_swamped(&self, now: Instant) -> bool {
        self.backed_up && now < self.refusing_until
    }

    /// Takes no calls until the node is heard from. The pipeline reroutes those that it had.
    pub fn lose(&mut self) {
        (self.lost, self.followers) = (true, None);
        self.outbox.clear();
        self.backed_up = false;
    }

    /// Pings a quiet node. True if it has now been silent for too long.
    pub fn check_silence(&mut self, now: Instant) -> bool {
        if let Some(asked) = self.asked {
            return !self.lost && now >= asked + ANSWER_WITHIN;
        }
        let followed = self.followers.as_ref().is_some_and(|(_, alive)| !alive.is_closed());
        let busy = self.in_flight > 0 || followed;
        if let Some(stream) = &self.stream
            && now >= self.heard + if busy { BUSY_PING_AFTER } else { IDLE_PING_AFTER }
        {
            // If the queue is full, the replies to what fills it will do as an answer.
            let _ = stream.try_send(StreamRequest::default());
            self.asked = Some(now);
        }
        false
    }

    pub fn attach(&mut self) -> Attachment {
        let (channel, alive) = self.followers.get_or_insert_with(|| {
            // This connection can die alone, unseen by the pings on the other.
            let endpoint = self.endpoint.clone().http2_keep_alive_interval(IDLE_PING_AFTER);
            (
                self.dialer.connect_lazy(endpoint.keep_alive_timeout(GIVE_UP_AFTER)),
                watch::Sender::new(()),
            )
        });
        Attachment { channel: channel.clone(), alive: alive.subscribe() }
    }

    /// True if the outbox was empty.
    pub fn enqueue(&mut self, tag: Tag) -> bool {
        self.outbox.push_back(tag);
        self.outbox.len() == 1
    }

    pub fn has_queued(&self) -> bool {
        !self.outbox.is_empty()
    }

    /// Sends the outbox if it is time to. Returns when to call again, if waiting for time alone.
    pub fn flush<T>(
        &mut self,
        calls: &mut Calls<T>,
        linger: Duration,
        now: Instant,
    ) -> Option<Instant> {
        let stream = self.stream.as_ref()?;
        if self.in_flight >= BUSY_CALLS && now < self.next_message {
            return Some(self.next_message);
        }
        while !self.outbox.is_empty() {
            let Ok(permit) = stream.try_reserve() else {
                self.backed_up = true;
                return Some(now + Duration::from_millis(1));
            };
            let message = next_message(self.node, &mut self.outbox, calls, now);
            self.in_flight += message.calls.len();
            permit.send(message);
        }
        (self.next_message, self.backed_up) = (now + linger, false);
        None
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}

fn next_message<T>(
    node: NodeId,
    outbox: &mut VecDeque<Tag>,
    calls: &mut Calls<T>,
    now: Instant,
) -> StreamRequest {
    let mut batch = Vec::with_capacity(outbox.len().min(1024));
    let (mut bytes, mut deadline) = (0, now);
    while bytes < MESSAGE_BYTES
        && let Some(tag) = outbox.pop_front()
    {
        // It may have finished, or moved elsewhere, while it waited.
        let Some(call) = calls.get(tag).filter(|call| call.place == Place::Queued(node)) else {
            continue;
        };
        call.place = Place::Sent(node, now);
        bytes += call.encoded.len();
        deadline = deadline.max(call.deadline);
        batch.push(call.encoded.clone());
    }
    let timeout_ms = (deadline - now).as_millis().clamp(1, u32::MAX.into()) as u32;
    StreamRequest { timeout_ms, calls: batch }
}
