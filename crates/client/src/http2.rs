//! A link's HTTP/2 connection, directly on `h2`.
//!
//! A process that shares a node with hundreds of others has a packet for nearly every call, and through tonic's
//! channel each would pass through three more tasks. Here the pipeline hands its messages to `h2` itself, and the
//! task that reads the socket decodes the replies. Other calls share the connection through a [`Line`].

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use flotilla_security::{Dialer, Stream, names};
use futures::future::{BoxFuture, FutureExt, poll_fn};
use h2::client::{ResponseFuture, SendRequest};
use h2::{RecvStream, SendStream};
use http_body::{Body, Frame};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};
use tokio_util::io::InspectReader;
use tokio_util::task::AbortOnDropHandle;
use tonic::client::GrpcService;
use tonic::codegen::http::{HeaderMap, HeaderValue, Request, Response, Uri, header, uri};
use tonic::codegen::{Service, StdError};

use crate::connection::Signals;
use crate::message::StreamRequest;
use crate::options::{CALL_WINDOW_BYTES, CONNECTION_WINDOW_BYTES, FRAME_BYTES};

/// Messages on their way to the socket. With so many, calls wait in the link's outbox.
const SEND_QUEUE: usize = 64;

type Socket = InspectReader<Stream, Box<dyn FnMut(&[u8]) + Send>>;
/// Reads and writes the socket for as long as it is polled.
pub type Driver = h2::client::Connection<Socket, Piece>;

/// Part of a request's body. `h2` drops it once it is written.
pub struct Piece {
    bytes: Bytes,
    _counted: Option<Arc<()>>,
}

impl From<Bytes> for Piece {
    fn from(bytes: Bytes) -> Piece {
        Piece { bytes, _counted: None }
    }
}

impl Buf for Piece {
    fn remaining(&self) -> usize {
        self.bytes.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes
    }

    fn advance(&mut self, count: usize) {
        self.bytes.advance(count);
    }
}

/// A [`Line`], or tonic's channel.
pub trait StoreChannel:
    GrpcService<
        tonic::body::Body,
        Error: Into<StdError>,
        ResponseBody: Body<Data = Bytes, Error: Into<StdError> + Send> + Send + 'static,
    >
{
}

impl StoreChannel for Line {}
impl StoreChannel for flotilla_security::Channel {}

/// As a request's extension, it limits the wait for the reply to begin.
#[derive(Clone, Copy)]
pub struct BeginBy(pub Instant);

/// Makes calls on one connection, and never on another.
#[derive(Clone)]
pub struct Line {
    sender: SendRequest<Piece>,
    origin: Uri,
    headers: Arc<HeaderMap>,
    spent: Arc<Notify>,
}

impl Line {
    /// `origin` is `http://HOST:PORT`. If the host has several addresses, the connection is to the first at
    /// which a server speaks, since a frozen one still accepts connections.
    pub async fn dial(
        origin: &Uri,
        dialer: &Dialer,
        signals: &Arc<Signals>,
    ) -> io::Result<(Line, Driver)> {
        let (host, port) = (origin.host().unwrap_or_default(), origin.port_u16().unwrap_or(80));
        let targets = dialer.resolve(&format!("{host}:{port}")).await?;
        let has_choice = targets.len() > 1;
        let attempt = |target| async move {
            let socket = dialer.open_grpc(dialer.connect_tcp(target).await?).await?;
            handshake(socket, signals.clone(), has_choice).await.map_err(io::Error::other)
        };
        let (sender, driver) = names::first_to_answer(targets, attempt).await?;
        let mut headers = dialer.headers();
        headers.insert(header::CONTENT_TYPE, HeaderValue::from_static("application/grpc"));
        headers.insert(header::TE, HeaderValue::from_static("trailers"));
        let (origin, headers) = (origin.clone(), headers.into());
        Ok((Line { sender, origin, headers, spent: Arc::default() }, driver))
    }

    /// Returns once a call could not even begin.
    pub async fn spent(&self) {
        self.spent.notified().await;
    }

    /// Begins the `Stream` call. Its reply is to be read by the task that polls the [`Driver`].
    pub async fn open_stream(
        &self,
        headers: HeaderMap,
    ) -> Result<(ResponseFuture, Messages), h2::Error> {
        let mut head = Request::post("/flotilla.v1.Store/Stream").body(()).expect("it is valid");
        *head.headers_mut() = headers;
        let (response, stream) = self.begin(head).await?;
        Ok((response, Messages { stream, unsent: Arc::default() }))
    }

    async fn begin(
        &self,
        mut head: Request<()>,
    ) -> Result<(ResponseFuture, SendStream<Piece>), h2::Error> {
        let mut parts: uri::Parts = self.origin.clone().into_parts();
        parts.path_and_query = head.uri().path_and_query().cloned();
        *head.uri_mut() = Uri::from_parts(parts).expect("it has every part");
        head.headers_mut().extend(HeaderMap::clone(&self.headers));
        self.sender.clone().ready().await?.send_request(head, false)
    }
}

async fn handshake(
    socket: Stream,
    signals: Arc<Signals>,
    awaits_answer: bool,
) -> Result<(SendRequest<Piece>, Driver), h2::Error> {
    let count = move |bytes: &[u8]| _ = signals.received.fetch_add(bytes.len() as u64, Relaxed);
    let (sender, mut driver) = h2::client::Builder::new()
        .enable_push(false)
        .initial_window_size(CALL_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES)
        .max_header_list_size(16 << 10)
        .handshake(InspectReader::new(socket, Box::new(count) as _))
        .await?;
    if awaits_answer {
        let mut pings = driver.ping_pong().expect("it is the first to ask");
        tokio::select! {
            pong = pings.ping(h2::Ping::opaque()) => pong.map(|_| ())?,
            ended = &mut driver => return ended.and(Err(h2::Reason::NO_ERROR.into())),
        }
    }
    Ok((sender, driver))
}

/// The sending half of the `Stream` call.
pub struct Messages {
    stream: SendStream<Piece>,
    /// Each message holds a clone until it has been written.
    unsent: Arc<()>,
}

impl Messages {
    pub fn has_room(&self) -> bool {
        Arc::strong_count(&self.unsent) <= SEND_QUEUE
    }

    /// If the call has ended, its replies say why.
    pub fn send(&mut self, message: StreamRequest) {
        let piece = Piece { bytes: message.finish(), _counted: Some(self.unsent.clone()) };
        _ = self.stream.send_data(piece, false);
    }
}

impl Service<Request<tonic::body::Body>> for Line {
    type Response = Response<ReplyBody>;
    type Error = StdError;
    type Future = BoxFuture<'static, Result<Self::Response, StdError>>;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<Result<(), StdError>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: Request<tonic::body::Body>) -> Self::Future {
        let (line, (mut head, body)) = (self.clone(), request.into_parts());
        let begin_by = head.extensions.remove::<BeginBy>();
        let call = async move {
            let begun = line.begin(Request::from_parts(head, ())).await;
            // A proxy may let the stream go on, and take no more calls on its connection.
            let (response, stream) = begun.inspect_err(|_| line.spent.notify_one())?;
            let _sending = AbortOnDropHandle::new(tokio::spawn(send_body(body, stream)));
            Ok(response.await?.map(|stream| ReplyBody { stream, _sending }))
        };
        match begin_by {
            Some(BeginBy(limit)) => async move { timeout_at(limit, call).await? }.boxed(),
            None => call.boxed(),
        }
    }
}

/// It need not wait for a window: a call that comes here is small, and subscriptions keep a limit of their own.
async fn send_body(mut body: tonic::body::Body, mut stream: SendStream<Piece>) -> Option<()> {
    while let Some(frame) = poll_fn(|context| Pin::new(&mut body).poll_frame(context)).await {
        let Ok(Ok(bytes)) = frame.map(Frame::into_data) else {
            stream.send_reset(h2::Reason::CANCEL);
            return None;
        };
        stream.send_data(bytes.into(), false).ok()?;
    }
    stream.send_data(Bytes::new().into(), true).ok()
}

/// Dropping it cancels the call.
pub struct ReplyBody {
    stream: RecvStream,
    _sending: AbortOnDropHandle<Option<()>>,
}

impl Body for ReplyBody {
    type Data = Bytes;
    type Error = h2::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        poll_frame(&mut self.stream, context)
    }
}

/// The node may send as much again as this gives.
pub fn poll_frame(
    stream: &mut RecvStream,
    context: &mut Context,
) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
    let Some(bytes) = ready!(stream.poll_data(context)?) else {
        return stream.poll_trailers(context).map(|it| Some(it.transpose()?.map(Frame::trailers)));
    };
    _ = stream.flow_control().release_capacity(bytes.len());
    Poll::Ready(Some(Ok(Frame::data(bytes))))
}
