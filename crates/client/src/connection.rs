//! The task that keeps a stream open to one node, and redials when it breaks.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::task::{Context, Waker};
use std::time::Duration;

use flotilla_proto::{Outcome, Replies};
use flotilla_security::{Dialer, names, root_cause};
use flotilla_types::NodeId;
use futures::future::{FusedFuture, FutureExt, poll_fn};
use h2::RecvStream;
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep, timeout};
use tonic::codegen::http::HeaderMap;
use tonic::transport::Endpoint;
use tonic::{Code, Status};

use crate::history::History;
use crate::http2::{Line, Messages, poll_frame};
use crate::message::{Splitter, StreamRequest};
use crate::retry::backoff;

/// For a dial, and for the answer to a ping. Redialling beats TCP's own backoff after an outage.
const GIVE_UP_AFTER: Duration = Duration::from_secs(2);
/// At a shared address the next connection may well lead to another node.
const SHARED_GIVE_UP_AFTER: Duration = Duration::from_secs(1);
/// Silence before the first answer is counted in steps, so that a pause of this process is not blamed on the node.
const STEPS: u32 = 4;
const MIN_REDIAL_PAUSE: Duration = Duration::from_millis(20);
/// The longest pause while calls are waiting for the node.
const HURRIED_REDIAL_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE_FOR_A_CROWD: Duration = Duration::from_secs(2);
const MAX_REDIAL_PAUSE: Duration = Duration::from_secs(1);

static NEXT_ID: AtomicU32 = AtomicU32::new(1);

pub const NO_ANSWER: &str = "no answer";
const SHUTTING_DOWN: &str = "it is shutting down";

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
    pub stream: Messages,
    /// The stream's own connection, so that its pings speak for other calls too.
    pub channel: Line,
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
    /// Each ends the connection, for that cause.
    pub useless: Notify,
    pub silent: Notify,
    /// Bytes. They show that the node is there while a large reply is still on its way.
    pub received: AtomicU64,
}

impl Connection {
    pub async fn run(self) {
        let (mut failures, mut down_since) = (0, Instant::now());
        loop {
            let dialled = Instant::now();
            failures += 1;
            let Err(cause) = self.serve(&mut failures).await;
            if failures == 0 {
                down_since = Instant::now();
            }
            let was_turned_away = failures > 0 && cause != NO_ANSWER;
            if self.events.send(Event::Closed(self.node, cause)).await.is_err() {
                return;
            }
            if was_turned_away {
                // A node that is down refuses at once. One that took long has a crowd at its door,
                // which only gets in if it thins out.
                sleep(backoff(1, 4 * dialled.elapsed(), LONGEST_PAUSE_FOR_A_CROWD)).await;
            }
            failures = failures.max(1);
            sleep(least_pause(down_since.elapsed())).await;
            let pause = backoff(failures - 1, MIN_REDIAL_PAUSE, MAX_REDIAL_PAUSE);
            let _ = timeout(pause, self.signals.wanted.notified()).await;
        }
    }

    /// How long a ping may go unanswered before the connection is given up.
    pub fn patience(&self) -> Duration {
        if self.is_shared { SHARED_GIVE_UP_AFTER } else { GIVE_UP_AFTER }
    }

    /// Dials, and reads and writes the socket until the stream ends. Returns why it did.
    async fn serve(&self, failures: &mut u32) -> Result<Infallible, String> {
        let dial = Line::dial(self.endpoint.uri(), &self.dialer, &self.signals);
        let (line, driver) =
            timeout(GIVE_UP_AFTER, dial).await.or(Err(NO_ANSWER))?.map_err(cause)?;
        let mut driver = driver.fuse();
        let ended = {
            let mut relay = pin!(self.relay(&line, failures));
            // When the connection ends, the stream still gives the replies that came before.
            let both = poll_fn(|context| {
                _ = driver.poll_unpin(context);
                relay.as_mut().poll(context)
            });
            tokio::select! {
                biased;
                ended = both => ended,
                () = self.signals.useless.notified() => Err("it serves no shard".into()),
                () = self.signals.silent.notified() => Err(NO_ANSWER.into()),
                () = line.spent() => Err(SHUTTING_DOWN.into()),
            }
        };
        if !driver.is_terminated() {
            // Calls that were forwarded may yet succeed. It closes when the last has ended.
            tokio::spawn(timeout(self.timeout, driver));
        }
        ended
    }

    /// Opens a stream and passes its replies on. It must be polled after each poll of the line's driver.
    async fn relay(&self, line: &Line, failures: &mut u32) -> Result<Infallible, String> {
        let first = async {
            let headers = self.history.request(()).into_parts().0.into_headers();
            let (response, mut stream) = line.open_stream(headers).await.map_err(cause)?;
            stream.send(StreamRequest::ping());
            let (head, body) = response.await.map_err(cause)?.into_parts();
            if let Some(why) = why_ended(&head.headers) {
                return Err(why);
            } else if !head.status.is_success() {
                return Err(format!("it answers with HTTP status {}", head.status));
            }
            let mut replies = ReplyStream { body, piece: <_>::default(), splitter: <_>::default() };
            Ok((replies.next().await?, replies, stream))
        };
        let (mut reply, mut replies, stream) = self.unless_silent(first).await?;

        // From here on the link judges silence, since it knows whether anything has been asked.
        let id = NEXT_ID.fetch_add(2, Relaxed);
        let mut unannounced = Some(Open { id, stream, channel: line.clone() });
        loop {
            self.history.admit(reply.epoch)?;
            if let Some(open) = unannounced.take() {
                *failures = 0;
                let _ = self.events.send(Event::Opened(self.node, open)).await;
            }
            // The link ends this task when the pipeline goes.
            let _ = self.events.send(Event::Replies(self.node, reply)).await;
            reply = replies.next().await?;
        }
    }

    async fn unless_silent<T>(
        &self,
        answer: impl Future<Output = Result<T, String>>,
    ) -> Result<T, String> {
        let (mut answer, mut silent_steps) = (pin!(answer), 0);
        while silent_steps < STEPS {
            let before = self.signals.received.load(Relaxed);
            if let Ok(answer) = timeout(self.patience() / STEPS, &mut answer).await {
                return answer;
            }
            let is_silent = self.signals.received.load(Relaxed) == before;
            silent_steps = if is_silent { silent_steps + 1 } else { 0 };
        }
        Err(NO_ANSWER.into())
    }
}

/// It grows with the outage, so that a node which returns is not met by each of its clients ten times a second.
fn least_pause(down_for: Duration) -> Duration {
    backoff(1, MIN_REDIAL_PAUSE + down_for / 4, HURRIED_REDIAL_PAUSE)
}

struct ReplyStream {
    body: RecvStream,
    piece: bytes::Bytes,
    splitter: Splitter,
}

impl ReplyStream {
    /// It asks for no wake-up: only the driver brings replies, and this task has then just polled that.
    async fn next(&mut self) -> Result<Replies, String> {
        loop {
            if let Some(message) = self.splitter.next(&mut self.piece)? {
                return Replies::decode(message).map_err(cause);
            }
            let frame =
                poll_fn(|_| poll_frame(&mut self.body, &mut Context::from_waker(Waker::noop())));
            self.piece =
                frame.await.ok_or(SHUTTING_DOWN)?.map_err(cause)?.into_data().map_err(|end| {
                    end.trailers_ref().and_then(why_ended).unwrap_or(SHUTTING_DOWN.into())
                })?;
        }
    }
}

fn why_ended(headers: &HeaderMap) -> Option<String> {
    let status = Status::from_header_map(headers)?;
    Some(if status.code() == Code::Ok { SHUTTING_DOWN } else { status.message() }.into())
}

fn cause(error: impl std::error::Error) -> String {
    root_cause(&error)
}

/// Why nothing has been heard from `addr`.
pub fn why_silent(addr: &str) -> String {
    names::why_unresolved(addr).unwrap_or_else(|| NO_ANSWER.into())
}

/// A status with a source was made on our side, and itself says no more than "transport error".
pub fn explain(status: &Status) -> String {
    std::error::Error::source(status).map_or_else(|| status.message().into(), root_cause)
}
