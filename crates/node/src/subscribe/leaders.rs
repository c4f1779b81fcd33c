//! The calls to the leaders, for one stream whose subscriptions this node forwards.
//!
//! All that they hold is charged to the stream's user, whether or not it reads: each call with its window,
//! and each reply from its first bytes. The leaders charge that user too.
//!
//! A stream that is not read only holds its calls back, by their windows. Each has a task that keeps a
//! delivery's worth of whole replies ready, and so knows how long they have waited. The leader keeps one more, from a share that
//! the user's other calls need too. Only if one of those finds no room are the unread calls ended.

use std::convert::Infallible;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use axum::body::Body;
use bytes::Bytes;
use flotilla_multiraft::admission::Permit;
use flotilla_multiraft::subscribe::delivery_bytes;
use flotilla_proto::metadata::NO_FORWARD;
use flotilla_proto::v1::{SubscribeReply, SubscribeRequest, event};
use flotilla_proto::{decode, error_from_status, status_from_error};
use flotilla_types::{Error, Limit, NodeId};
use futures::stream::{self, BoxStream, Stream, StreamExt, TryStreamExt};
use http_body_util::{BodyStream, StreamBody};
use hyper::HeaderMap;
use hyper::header::{CONTENT_TYPE, HeaderValue, TE};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use tonic::client::GrpcService;
use tonic::metadata::GRPC_CONTENT_TYPE;
use tonic::{Request, Status};

use crate::api::grpc::framing::{Messages, encode};
use crate::api::{Context, Front};
use crate::server::limits::buffers::{Buffers, grow};
use crate::server::limits::connections::Class;
use crate::server::limits::refusals::refuse;

/// A call whose reply has been ready for this long gives way to one that has no room.
const UNREAD_AFTER: Duration = Duration::from_secs(1);
/// A leader may also end a subscription for having been read slowly, if it was within this time.
const PROMPT_AFTER: Duration = Duration::from_secs(1);
/// How often the stream is told that a large reply is still arriving.
const SIGN_INTERVAL: Duration = Duration::from_millis(250);
/// Of one call, however small they are.
const MOST_READY: usize = 512;
const NO_ROOM: Error = Error::Overloaded(Limit::Buffers);

type Requests = Request<BoxStream<'static, SubscribeRequest>>;

pub struct Leaders {
    front: Arc<Front>,
    context: Context,
    last_wait: Mutex<Duration>,
}

/// A whole reply that the stream has yet to take.
struct Arrival {
    message: Bytes,
    /// It has been held up for no longer than since then. Its time on the link is left out.
    waits_since: Instant,
    _permit: Permit,
}

/// Reads one call's replies.
struct Reader {
    messages: Messages,
    buffers: Buffers,
    signs_of_life: mpsc::Sender<()>,
    /// Whatever the leader has sent since then may have waited in the window.
    behind_since: Option<Instant>,
}

impl Leaders {
    pub fn new(front: Arc<Front>, context: Context) -> Arc<Leaders> {
        Arc::new(Leaders { front, context, last_wait: Mutex::default() })
    }

    /// How long the reply that was last taken from any call may have waited for that.
    pub fn last_wait(&self) -> Duration {
        *self.last_wait.lock()
    }

    pub fn call(
        self: Arc<Self>,
        leader: NodeId,
        requests: Requests,
    ) -> BoxStream<'static, Result<SubscribeReply, Status>> {
        stream::once(self.begin(leader, requests)).try_flatten().boxed()
    }

    async fn begin(
        self: Arc<Self>,
        leader: NodeId,
        mut requests: Requests,
    ) -> Result<impl Stream<Item = Result<SubscribeReply, Status>>, Status> {
        let Leaders { front, context, .. } = &*self;
        let permit = front.connections.acquire(Class::LEADERS_STREAM, context.pass.as_ref());
        let permit = permit.map_err(|limit| status_from_error(refuse(limit)))?;
        let unreachable = || Status::unavailable("the leader is out of reach");
        let map = front.membership().map_err(status_from_error)?.map;
        let upstream = front.subscriber.upstream(leader, &map, context).ok_or_else(unreachable)?;
        let mut channel = upstream.channel(Duration::MAX).await.ok_or_else(unreachable)?;

        // On a detour, each of the two nodes has half the time for which a record may wait.
        let is_detour = context.is_relayed || !requests.metadata().contains_key(NO_FORWARD);
        context.user().mark(requests.metadata_mut());
        let requests = flotilla_proto::metadata::named(requests, map.name());
        let ended = CancellationToken::new();
        let requests = requests.map(|it| it.take_until(ended.clone().cancelled_owned()).boxed());
        // HTTP/2 keeps a stream for as long as either half is held.
        let held = (permit, ended.drop_guard());
        poll_fn(|task| channel.poll_ready(task)).await.map_err(|_| unreachable())?;
        let response = channel.call(to_http(requests)).await.map_err(|_| unreachable())?;
        check_status(response.headers()).inspect_err(|it| upstream.note_refusal(it))?;
        let frames = BodyStream::new(response.into_body()).map(|frame| {
            let frame = frame?;
            frame.trailers_ref().map_or(Ok(()), check_status).map(|()| frame)
        });
        let messages = Messages::new(Body::new(StreamBody::new(frames)));
        let (signs_of_life, mut signs) = mpsc::channel(1);
        let reader = Reader {
            messages,
            signs_of_life,
            buffers: context.buffers.clone(),
            behind_since: None,
        };
        let ((ready, mut arrivals), lacks_room) =
            (mpsc::channel(MOST_READY), upstream.lacks_room.clone());
        let task =
            AbortOnDropHandle::new(tokio::spawn(reader.run(ready, lacks_room.clone(), held)));
        let mut served_at = None;
        let signs = stream::poll_fn(move |task| signs.poll_recv(task));
        let replies = stream::poll_fn(move |task| arrivals.poll_recv(task)).map(move |arrival| {
            let (_held, Arrival { message, waits_since, .. }) = (&task, arrival?);
            let reply: SubscribeReply = decode(message)?;
            *self.last_wait.lock() = waits_since.elapsed() * (1 + u32::from(is_detour));
            if shows_lack_of_room(&reply, &mut served_at) {
                lacks_room.notify_waiters();
            }
            Ok(reply)
        });
        Ok(stream::select(replies, signs.map(|()| Ok(SubscribeReply::default()))))
    }
}

impl Reader {
    async fn run(
        mut self,
        ready: mpsc::Sender<Result<Arrival, Status>>,
        lacks_room: Arc<Notify>,
        _held: impl Send,
    ) {
        // Of the replies since the stream last took them all.
        let mut ahead_bytes = 0;
        loop {
            let is_full = ahead_bytes >= delivery_bytes(self.buffers.room_bytes());
            let is_in_the_way = async {
                sleep(UNREAD_AFTER).await;
                lacks_room.notified().await;
            };
            let place = tokio::select! {
                biased;
                Ok(mut places) = ready.reserve_many(if is_full { MOST_READY } else { 1 }) => {
                    places.next().expect("some were reserved")
                }
                () = is_in_the_way => return,
            };
            match self.next().await {
                Ok(arrival) => {
                    let were_all_taken = ready.capacity() == MOST_READY - 1;
                    let bytes = size_of::<Arrival>() + arrival.message.len();
                    ahead_bytes = bytes + if were_all_taken { 0 } else { ahead_bytes };
                    place.send(Ok(arrival));
                }
                Err(status) => {
                    if error_from_status(&status) == Some(NO_ROOM) {
                        lacks_room.notify_waiters();
                    }
                    return place.send(Err(status));
                }
            }
        }
    }

    async fn next(&mut self) -> Result<Arrival, Status> {
        let mut waited = self.behind_since.map_or(Duration::ZERO, |since| since.elapsed());
        let (mut permit, mut sign_at) = (self.buffers.permit(), Instant::now() + SIGN_INTERVAL);
        let message = poll_fn(|task| {
            let message = self.messages.poll_next(task)?;
            let length = match &message {
                Poll::Ready(whole) => whole.as_ref().map_or(0, Bytes::len),
                Poll::Pending => {
                    self.behind_since = None;
                    if !self.messages.is_within_one() {
                        (waited, sign_at) = (Duration::ZERO, Instant::now() + SIGN_INTERVAL);
                    } else if Instant::now() >= sign_at {
                        sign_at = Instant::now() + SIGN_INTERVAL;
                        _ = self.signs_of_life.try_send(());
                    }
                    self.messages.length_under_way()
                }
            };
            let more = length.saturating_sub(permit.load().bytes);
            grow(&mut permit, more).map_err(status_from_error)?;
            message.map(|it| it.ok_or_else(|| Status::unavailable("the leader has hung up")))
        });
        let (message, now) = (message.await?, Instant::now());
        self.behind_since.get_or_insert(now);
        Ok(Arrival { message, waits_since: now - waited, _permit: permit })
    }
}

/// Whether it ends a subscription at `buffers` on a call that has lately had no changes to be slow over.
fn shows_lack_of_room(reply: &SubscribeReply, served_at: &mut Option<Instant>) -> bool {
    let mut kinds = reply.events.iter().filter_map(|it| it.kind.as_ref());
    let is_change = |it: &event::Kind| {
        !matches!(it, event::Kind::Ended(_) | event::Kind::Reset(_) | event::Kind::CaughtUp(_))
    };
    if kinds.clone().any(is_change) {
        *served_at = Some(Instant::now());
    }
    served_at.is_none_or(|it| it.elapsed() >= PROMPT_AFTER)
        && kinds
            .any(|it| matches!(it, event::Kind::Ended(why) if Error::from(why.clone()) == NO_ROOM))
}

fn to_http(requests: Requests) -> hyper::Request<tonic::body::Body> {
    let (metadata, _, messages) = requests.into_parts();
    let body = Body::from_stream(messages.map(|it| Ok::<_, Infallible>(encode(&it))));
    let call = hyper::Request::post("/flotilla.v1.Subscriptions/Subscribe");
    let mut call = call.body(tonic::body::Body::new(body)).expect("the path is valid");
    *call.headers_mut() = metadata.into_headers();
    call.headers_mut().insert(CONTENT_TYPE, GRPC_CONTENT_TYPE);
    call.headers_mut().insert(TE, HeaderValue::from_static("trailers"));
    call
}

/// The call has no good end, so any status is an error.
fn check_status(headers: &HeaderMap) -> Result<(), Status> {
    Status::from_header_map(headers).map_or(Ok(()), Err)
}
