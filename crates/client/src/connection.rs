//! The task that keeps a stream open to one node, and redials when it breaks.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use flotilla_proto::{MAX_MESSAGE_BYTES, Outcome, Replies};
use flotilla_security::{Channel, Dialer, names, root_cause};
use flotilla_types::NodeId;
use tokio::sync::{Notify, mpsc};
use tokio::time::{sleep, timeout};
use tokio_stream::wrappers::ReceiverStream;
use tonic::Status;
use tonic::client::Grpc;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::transport::Endpoint;

use crate::history::History;
use crate::message::{StreamCodec, StreamRequest};
use crate::retry::backoff;

/// Messages on their way to the socket. When it is full, calls wait in the link's outbox.
const SEND_QUEUE: usize = 64;
/// A stream is pinged more often than this. Redialling beats TCP's own backoff after an outage.
const GIVE_UP_AFTER: Duration = Duration::from_secs(2);
/// At a shared address the next connection may well lead to another node.
const SHARED_GIVE_UP_AFTER: Duration = Duration::from_secs(1);
/// That silence is counted in steps, so that a pause of this process is not blamed on the node.
const STEPS: u32 = 4;
const MIN_REDIAL_PAUSE: Duration = Duration::from_millis(20);
/// The longest pause while calls are waiting for the node.
const HURRIED_REDIAL_PAUSE: Duration = Duration::from_millis(100);
const MAX_REDIAL_PAUSE: Duration = Duration::from_secs(1);

static NEXT_ID: AtomicU32 = AtomicU32::new(1);

pub const NO_ANSWER: &str = "no answer";

/// What the pipeline hears from its tasks. A node's events arrive in order.
pub enum Event {
    /// The node has answered a first ping. No call is sent before that, so a node that is down, or
    /// of another history, never leaves a write in doubt.
    Opened(NodeId, Open),
    Replies(NodeId, Replies),
    /// The outcome of a call that was not on the stream.
    Unary(NodeId, Outcome),
    /// With the cause.
    Closed(NodeId, String),
    /// A refresh of the routes has ended.
    Refreshed,
}

pub struct Open {
    /// Never 0, and no other stream's.
    pub id: u32,
    pub stream: mpsc::Sender<StreamRequest>,
    /// The stream's own connection, so that its pings speak for other calls too.
    pub channel: Channel,
}

#[derive(Clone)]
pub struct Connection {
    pub node: NodeId,
    /// No node advertises the address, so it may lead to many, even for each call.
    pub is_shared: bool,
    /// Of each call.
    pub timeout: Duration,
    pub history: History,
    pub endpoint: Endpoint,
    pub dialer: Dialer,
    pub events: mpsc::Sender<Event>,
    pub signals: Arc<Signals>,
}

#[derive(Default)]
pub struct Signals {
    /// Cuts the pause before the next dial short.
    pub wanted: Notify,
    pub hang_up: Notify,
    /// Bytes. They show that the node is there while a large reply is still on its way.
    pub received: Arc<AtomicU64>,
}

impl Connection {
    pub async fn run(self) {
        let mut failures = 0;
        loop {
            let cause = tokio::select! {
                Err(cause) = self.relay(&mut failures) => cause,
                () = self.signals.hang_up.notified() => "it serves no shard".into(),
            };
            if self.events.send(Event::Closed(self.node, cause)).await.is_err() {
                return;
            }
            failures += 1;
            sleep(backoff(failures, MIN_REDIAL_PAUSE, HURRIED_REDIAL_PAUSE)).await;
            let pause = backoff(failures - 1, MIN_REDIAL_PAUSE, MAX_REDIAL_PAUSE);
            let _ = timeout(pause, self.signals.wanted.notified()).await;
        }
    }

    /// Opens a stream and passes its replies on. Returns why it ended.
    async fn relay(&self, failures: &mut u32) -> Result<Infallible, String> {
        let (stream, queue) = mpsc::channel(SEND_QUEUE);
        stream.try_send(StreamRequest::default()).expect("the queue is new");
        let dialer = self.dialer.clone().counting(self.signals.received.clone());
        let dial = timeout(GIVE_UP_AFTER, dialer.connect(self.endpoint.clone()));
        let channel = dial.await.or(Err(NO_ANSWER))?.map_err(|error| root_cause(&error))?;
        let mut store = Grpc::new(channel.clone()).max_decoding_message_size(MAX_MESSAGE_BYTES);
        store.ready().await.map_err(|error| root_cause(&error))?;
        let request = self.history.request(ReceiverStream::new(queue));
        let path = PathAndQuery::from_static("/flotilla.v1.Store/Stream");
        let call = store.streaming(request, path, StreamCodec);
        let mut replies = self.unless_silent(call).await?.into_inner();

        let mut unannounced = Some(Open { id: NEXT_ID.fetch_add(2, Relaxed), stream, channel });
        loop {
            let reply: Replies =
                self.unless_silent(replies.message()).await?.ok_or("it is shutting down")?;
            self.history.admit(reply.epoch)?;
            if let Some(open) = unannounced.take() {
                *failures = 0;
                let _ = self.events.send(Event::Opened(self.node, open)).await;
            }
            // The link ends this task when the pipeline goes.
            let _ = self.events.send(Event::Replies(self.node, reply)).await;
        }
    }

    async fn unless_silent<T>(
        &self,
        answer: impl Future<Output = Result<T, Status>>,
    ) -> Result<T, String> {
        let (mut answer, mut silent_steps) = (pin!(answer), 0);
        let limit = if self.is_shared { SHARED_GIVE_UP_AFTER } else { GIVE_UP_AFTER };
        while silent_steps < STEPS {
            let before = self.signals.received.load(Relaxed);
            if let Ok(answer) = timeout(limit / STEPS, &mut answer).await {
                return answer.map_err(|status| explain(&status));
            }
            let is_silent = self.signals.received.load(Relaxed) == before;
            silent_steps = if is_silent { silent_steps + 1 } else { 0 };
        }
        Err(NO_ANSWER.into())
    }
}

/// Why nothing has been heard from `addr`.
pub fn why_silent(addr: &str) -> String {
    names::why_unresolved(addr).unwrap_or_else(|| NO_ANSWER.into())
}

/// A status with a source was made on our side, and itself says no more than "transport error".
pub fn explain(status: &Status) -> String {
    std::error::Error::source(status).map_or_else(|| status.message().into(), root_cause)
}
