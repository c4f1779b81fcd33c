//! One call of a feed or of a group's member, on a connection of its own.

use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::{Buf, Bytes};
use flotilla_proto::{FeedReply, MAX_MESSAGE_BYTES, error_from_status, metadata};
use flotilla_types::feed::Change;
use flotilla_types::{Error, NodeId};
use futures::stream::{self, BoxStream, Stream, StreamExt, TryStreamExt};
use prost::Message;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;
use tonic::client::Grpc;
use tonic::codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder};
use tonic::{Response, Status};

use super::{NO_LEADER, TICK};
use crate::Client;

/// A node that sends no byte for this long is given up.
pub(super) const SILENCE: Duration = Duration::from_millis(2500);

pub(super) struct Call {
    pub node: NodeId,
    replies: BoxStream<'static, Result<Bytes, Status>>,
    /// Bytes, since the last tick.
    received: Arc<AtomicU64>,
    silence: Duration,
    ticked_at: Instant,
    /// The time before the last tick. It counts one tick late, since this process may itself have been paused, and
    /// have yet to read what came meanwhile.
    uncounted: Duration,
}

impl Call {
    pub fn open(
        client: &Client,
        user: Option<&metadata::OnBehalf>,
        node: NodeId,
        path: &'static str,
        requests: impl Stream<Item: Message + 'static> + Send + 'static,
    ) -> Call {
        let routes = &client.routes();
        let (received, options) = (Arc::<AtomicU64>::default(), &client.options);
        let dialer = options.dialer.clone().counting(received.clone());
        let endpoint = routes.addr(node).and_then(|addr| options.endpoint(addr).ok());
        let mut request = client.known.history.at(node, routes).request(requests);
        if let Some(user) = user {
            user.mark(request.metadata_mut());
        }
        let call = async move {
            let unreachable = || Status::unavailable("");
            let channel = dialer.connect(endpoint.ok_or_else(unreachable)?).await;
            let node = Grpc::new(channel.map_err(|_| unreachable())?);
            let mut node = node.max_decoding_message_size(MAX_MESSAGE_BYTES);
            node.ready().await.map_err(|_| unreachable())?;
            let path = path.parse().expect("it is a method's");
            node.streaming(request, path, Undecoded(PhantomData)).await.map(Response::into_inner)
        };
        // It connects while the consumer works, since that time counts as the node's silence.
        let call = AbortOnDropHandle::new(tokio::spawn(call));
        let call = async { call.await.unwrap_or_else(|_| Err(Status::unavailable(""))) };
        Call::new(node, stream::once(call).try_flatten().boxed(), received)
    }

    fn new(
        node: NodeId,
        replies: BoxStream<'static, Result<Bytes, Status>>,
        received: Arc<AtomicU64>,
    ) -> Call {
        let (silence, ticked_at) = (Duration::ZERO, Instant::now());
        Call { node, replies, received, silence, ticked_at, uncounted: TICK }
    }

    /// The node's silence counts from now.
    pub fn await_reply(&mut self) {
        (self.silence, self.ticked_at, self.uncounted) = (Duration::ZERO, Instant::now(), TICK);
    }

    /// Only while a reply is awaited. A node then sends one each second, however long the consumer works.
    pub fn tick(&mut self) {
        if self.received.swap(0, Relaxed) > 0 {
            return self.await_reply();
        }
        self.silence += std::mem::replace(&mut self.uncounted, self.ticked_at.elapsed());
        self.ticked_at = Instant::now();
    }

    /// An error is final.
    pub fn poll<Reply: FeedReply>(
        &mut self,
        context: &mut Context,
    ) -> Poll<Result<(Vec<Change>, Reply), Error>> {
        Poll::Ready(match self.replies.poll_next_unpin(context) {
            Poll::Ready(Some(Ok(reply))) => {
                self.await_reply();
                Reply::decode_apart(reply).or(Err(NO_LEADER))
            }
            // A feed has no outcome that could be unknown.
            Poll::Ready(Some(Err(status))) => Err(error_from_status(&status)
                .filter(|it| !it.is_outcome_unknown())
                .unwrap_or(NO_LEADER)),
            Poll::Pending if self.silence < SILENCE => return Poll::Pending,
            Poll::Ready(None) | Poll::Pending => Err(NO_LEADER),
        })
    }
}

/// Sends `T`, and leaves each reply as its bytes.
struct Undecoded<T>(PhantomData<T>);

impl<T: Message + 'static> Codec for Undecoded<T> {
    type Encode = T;
    type Decode = Bytes;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Undecoded(PhantomData)
    }

    fn decoder(&mut self) -> Self {
        Undecoded(PhantomData)
    }
}

impl<T: Message> Encoder for Undecoded<T> {
    type Item = T;
    type Error = Status;

    fn encode(&mut self, request: T, out: &mut EncodeBuf) -> Result<(), Status> {
        request.encode_raw(out);
        Ok(())
    }
}

impl<T> Decoder for Undecoded<T> {
    type Item = Bytes;
    type Error = Status;

    fn decode(&mut self, reply: &mut DecodeBuf) -> Result<Option<Bytes>, Status> {
        Ok(Some(reply.copy_to_bytes(reply.remaining())))
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use flotilla_proto::v1::LedChangesReply;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_node_is_given_up_if_it_was_silent_while_the_consumer_worked_but_not_if_the_consumer_was_frozen()
     {
        for was_frozen in [false, true] {
            let mut call = Call::new(NodeId(1), stream::pending().boxed(), Arc::default());
            let mut is_given_up_after = async |pause, bytes| {
                tokio::time::sleep(pause).await;
                call.received.store(bytes, Relaxed);
                call.tick();
                call.poll::<LedChangesReply>(&mut Context::from_waker(Waker::noop())).is_ready()
            };
            assert!(!is_given_up_after(SILENCE, 0).await);
            assert_eq!(is_given_up_after(TICK, was_frozen.into()).await, !was_frozen);
        }
    }
}
