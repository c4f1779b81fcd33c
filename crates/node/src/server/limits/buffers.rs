//! Bounds the memory of messages that are half received, or that wait for their client to read them.
//!
//! Admission sees a request only once it is whole, and lets go as soon as it is answered. Before and
//! after that, the client sets the pace. A message that does not fit ends its call as `Overloaded`.
//! The outcome of a write is never turned away.
//!
//! What a client can hold at will is limited in amount and in time. A credential may hold no more
//! than the node still has free, however many connections it opens, and each of those no more than
//! the credential still has free. A request that is begun must be finished within a deadline.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::BoxError;
use bytes::Bytes;
use flotilla_multiraft::admission::{Budget, Load, Permit};
use flotilla_proto::status_from_error;
use flotilla_security::{Need, Pass, Role};
use flotilla_types::{Error, Limit};
use hyper::Response;
use hyper::body::{Body, Frame};
use tokio::time::{Sleep, sleep};
use tonic::Status;

use super::by_pass::ByPass;
use super::refusals::refuse;
use crate::api::grpc::framing::trailers_of;
use crate::server::grpc_rules;

/// A call may have one message smaller than this in transit without its being counted.
pub const FREE_BYTES: usize = 8 << 10;
/// A gRPC message follows a flag and its length.
pub const PREFIX_BYTES: usize = 5;
/// For a request to arrive, or on the batched stream for one message. The largest batch needs 0.6 Mbit/s.
pub const ARRIVAL_LIMIT: Duration = Duration::from_secs(60);

/// A node's, with a share for each credential.
pub struct BufferBudget {
    node: Buffers,
    credentials: ByPass<Buffers>,
}

impl BufferBudget {
    pub fn new(bytes: usize) -> BufferBudget {
        let node = Buffers(Budget::new(Limit::Buffers, Load::bytes(bytes)));
        BufferBudget { node, credentials: ByPass::default() }
    }
}

/// One connection's shares.
pub struct ConnectionBuffers {
    budget: Arc<BufferBudget>,
    without_pass: Buffers,
    by_pass: ByPass<Buffers>,
}

impl ConnectionBuffers {
    pub fn new(budget: Arc<BufferBudget>) -> ConnectionBuffers {
        ConnectionBuffers { without_pass: budget.node.share(), budget, by_pass: ByPass::default() }
    }

    pub fn of(&self, pass: Option<&Arc<Pass>>) -> Buffers {
        let Some(pass) = pass else { return self.without_pass.clone() };
        let BufferBudget { node, credentials } = &*self.budget;
        self.by_pass.get_or_make(pass, || credentials.get_or_make(pass, || node.share()).share())
    }
}

/// The budget that a call's messages are charged to.
#[derive(Clone)]
pub struct Buffers(Arc<Budget>);

impl Buffers {
    fn share(&self) -> Buffers {
        Buffers(self.0.share(1))
    }

    pub fn permit(&self) -> Permit {
        self.0.permit()
    }

    pub fn room_bytes(&self) -> usize {
        self.0.room().bytes
    }

    /// A budget that no other call can take from. The permit pays for it, and must outlast its use.
    pub fn set_aside(&self, bytes: usize) -> Result<(Buffers, Permit), Limit> {
        let permit = self.0.acquire(Load::bytes(bytes))?;
        Ok((Buffers(Budget::new(Limit::Buffers, permit.load())), permit))
    }

    /// `is_stream` says that each message is a request of its own.
    pub fn receive<B>(&self, body: B, is_stream: bool, most_bytes: usize) -> Arriving<B> {
        Arriving {
            body,
            is_stream,
            most_bytes,
            prefix: [0; PREFIX_BYTES],
            prefix_filled: 0,
            missing: 0,
            permit: self.permit(),
            time_limit: ARRIVAL_LIMIT,
            deadline: None,
        }
    }

    /// Charges whole messages for as long as they are kept.
    pub fn weigh(&self, data: Bytes, sheddable: Sheddable) -> Result<Bytes, Status> {
        if data.len() < FREE_BYTES {
            return Ok(data);
        }
        let (mut permit, load) = (self.permit(), Load::bytes(data.len()));
        match sheddable {
            Sheddable::Yes => permit.grow(load).map_err(refusal)?,
            Sheddable::No => permit.resize(load),
        }
        Ok(Bytes::from_owner(Charged { data, _permit: permit }))
    }

    /// `held` is kept until the answer has ended.
    pub fn send<B, H>(
        self,
        answer: Response<B>,
        sheddable: Sheddable,
        held: H,
    ) -> Response<Leaving<B, H>> {
        answer.map(|body| Leaving { body, sheddable, buffers: self, _held: held })
    }
}

/// Whether a call's messages may be replaced by a refusal.
#[derive(Clone, Copy)]
pub enum Sheddable {
    /// They are only answers.
    Yes,
    /// They hold the outcomes of writes too. A stream's mailbox turns further answers away instead.
    No,
}

impl Sheddable {
    /// Any call that a reader may make changes nothing, but for the batched stream.
    pub fn of(path: &str, pass: Option<&Pass>) -> Sheddable {
        let only_reads = matches!(Need::of_grpc(path), Need::Nothing | Need::Role(Role::Read))
            && path != "/flotilla.v1.Store/Stream";
        // A member of a group needs the right to write, but is sent only changes, which it can ask for again.
        let only_reads = only_reads || path == "/flotilla.v1.Groups/Consume";
        if only_reads { Sheddable::Yes } else { Sheddable::for_outcomes(pass) }
    }

    /// For a call that may carry writes.
    pub fn for_outcomes(pass: Option<&Pass>) -> Sheddable {
        match pass.is_some_and(|pass| !pass.covers_data(Role::Write)) {
            true => Sheddable::Yes,
            false => Sheddable::No,
        }
    }
}

/// Charges more to a call's `permit`. Only what goes past [`FREE_BYTES`] can be refused.
pub fn grow(permit: &mut Permit, bytes: usize) -> Result<(), Error> {
    let total = permit.load() + Load::bytes(bytes);
    if total.bytes >= FREE_BYTES {
        return permit.grow(Load::bytes(bytes)).map_err(refuse);
    }
    permit.resize(total);
    Ok(())
}

pub fn overdue() -> Status {
    Status::deadline_exceeded("the request is overdue")
}

fn refusal(limit: Limit) -> Status {
    status_from_error(refuse(limit))
}

/// A request's body. A message is charged from its prefix, since the decoder then makes room for
/// it, until the request is whole: the decoder keeps a unary call's message until the body ends.
pub struct Arriving<B> {
    body: B,
    is_stream: bool,
    /// Of one message.
    most_bytes: usize,
    prefix: [u8; PREFIX_BYTES],
    prefix_filled: usize,
    /// Of the message under way.
    missing: usize,
    permit: Permit,
    time_limit: Duration,
    /// Set when the request first has to be waited for, which most never do.
    deadline: Option<Pin<Box<Sleep>>>,
}

impl<B> Arriving<B> {
    fn note(&mut self, mut bytes: &[u8]) -> Result<(), Status> {
        while !bytes.is_empty() {
            if self.missing > 0 {
                let taken = self.missing.min(bytes.len());
                self.missing -= taken;
                bytes = &bytes[taken..];
                if self.missing == 0 && self.is_stream {
                    self.permit.resize(Load::default());
                    self.deadline = None;
                }
                continue;
            }
            self.prefix[self.prefix_filled] = bytes[0];
            self.prefix_filled = (self.prefix_filled + 1) % PREFIX_BYTES;
            bytes = &bytes[1..];
            if self.prefix_filled == 0 {
                self.missing = grpc_rules::length_in(self.prefix, self.most_bytes)?;
                if self.missing >= FREE_BYTES {
                    self.permit.grow(Load::bytes(self.missing)).map_err(refusal)?;
                }
            }
        }
        Ok(())
    }

    /// Ready once the request under way is overdue. A stream may rest between messages.
    fn poll_overdue(&mut self, context: &mut Context) -> Poll<()> {
        if self.is_stream && self.missing == 0 {
            return Poll::Pending;
        }
        self.deadline.get_or_insert_with(|| Box::pin(sleep(self.time_limit))).as_mut().poll(context)
    }
}

impl<B: Body<Data = Bytes, Error: Into<BoxError>> + Unpin> Body for Arriving<B> {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let Poll::Ready(frame) = Pin::new(&mut self.body).poll_frame(context) else {
            ready!(self.poll_overdue(context));
            return Poll::Ready(Some(Err(overdue())));
        };
        Poll::Ready(frame.map(|frame| {
            let frame = frame.map_err(|error| Status::from_error(error.into()))?;
            self.note(frame.data_ref().map_or(&[], |data| data))?;
            Ok(frame)
        }))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }
}

/// An answer's body, whose messages are charged until HTTP/2 has sent them, which it does one at a time.
pub struct Leaving<B, H> {
    body: B,
    sheddable: Sheddable,
    buffers: Buffers,
    _held: H,
}

struct Charged {
    data: Bytes,
    _permit: Permit,
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

impl<B, H> Leaving<B, H> {
    /// A frame of data holds whole messages, so the call can end in its place.
    fn weigh(&self, frame: Frame<Bytes>) -> Frame<Bytes> {
        match frame.into_data().map(|data| self.buffers.weigh(data, self.sheddable)) {
            Ok(Ok(data)) => Frame::data(data),
            Ok(Err(refusal)) => Frame::trailers(trailers_of(&refusal)),
            Err(trailers) => trailers,
        }
    }
}

impl<B: Body<Data = Bytes, Error = Status> + Unpin, H: Unpin> Body for Leaving<B, H> {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        Poll::Ready(frame.map(|frame| Ok(self.weigh(frame?))))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }
}

#[cfg(test)]
mod tests {
    use futures::channel::mpsc::{UnboundedSender, unbounded};
    use futures::{FutureExt, StreamExt};
    use http_body_util::BodyExt;
    use tokio::time::timeout;

    use super::*;

    const LIMIT_BYTES: usize = 1 << 20;
    const TIME_LIMIT: Duration = Duration::from_millis(50);

    fn call(
        is_stream: bool,
    ) -> (Arc<Budget>, UnboundedSender<Vec<u8>>, Arriving<axum::body::Body>) {
        let (node, (client, pieces)) = (BufferBudget::new(LIMIT_BYTES).node, unbounded());
        let body = axum::body::Body::from_stream(pieces.map(Ok::<_, BoxError>));
        let body = Arriving {
            time_limit: TIME_LIMIT,
            ..node.share().receive(body, is_stream, LIMIT_BYTES)
        };
        (node.0, client, body)
    }

    fn message() -> Vec<u8> {
        [&[0][..], &(FREE_BYTES as u32).to_be_bytes(), &[0; FREE_BYTES]].concat()
    }

    #[test]
    fn every_public_methods_answers_can_be_refused_unless_they_are_outcomes_or_backups() {
        let kept = "Put Delete Increment Append Trim SetMaxAge Batch BatchIf Stream ChangeNodes SetMaxAges \
                    ConfirmMaxAges Purge GiveUpDamage FinalizeUpgrade Hold Release Export ExportSince Completed Import \
                    WriteMany ResetGroup DeleteGroup Rebalance SetRacks ChangeUsers ListUsers Audit";
        let schema: prost_types::FileDescriptorSet =
            prost::Message::decode(flotilla_proto::DESCRIPTOR_SET).unwrap();
        let public = schema.file.iter().filter(|it| it.package() == "flotilla.v1");
        for service in public.flat_map(|it| &it.service) {
            for method in &service.method {
                let path = format!("/flotilla.v1.{}/{}", service.name(), method.name());
                let is_kept = kept.split(' ').any(|it| it == method.name());
                assert_eq!(matches!(Sheddable::of(&path, None), Sheddable::No), is_kept, "{path}");
            }
        }
    }

    #[tokio::test]
    async fn a_request_that_trickles_in_is_ended_at_its_deadline() {
        for is_stream in [false, true] {
            let (_, client, mut body) = call(is_stream);
            tokio::spawn(async move {
                for piece in message().chunks(100) {
                    _ = client.unbounded_send(piece.to_vec());
                    sleep(TIME_LIMIT / 10).await;
                }
            });
            while body.frame().await.expect("it was let in").is_ok() {}
        }
    }

    #[tokio::test]
    async fn only_a_stream_may_stay_open_after_a_message_and_it_holds_nothing_then() {
        for (is_stream, held_bytes) in [(true, 0), (false, FREE_BYTES)] {
            let (node, client, mut body) = call(is_stream);
            client.unbounded_send(message()).unwrap();
            assert!(matches!(body.frame().now_or_never(), Some(Some(Ok(_)))));
            assert_eq!(node.room().bytes, LIMIT_BYTES - held_bytes);
            assert_eq!(timeout(4 * TIME_LIMIT, body.frame()).await.is_err(), is_stream);
            drop(body);
            assert_eq!(node.room().bytes, LIMIT_BYTES);
        }
    }
}
