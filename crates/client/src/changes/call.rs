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
        Call {
            node,
            replies: stream::once(call).try_flatten().boxed(),
            received,
            silence: Duration::ZERO,
        }
    }

    /// Only while a reply is awaited.
    pub fn tick(&mut self) {
        let is_heard = self.received.swap(0, Relaxed) > 0;
        self.silence = if is_heard { Duration::ZERO } else { self.silence + TICK };
    }

    /// An error is final.
    pub fn poll<Reply: FeedReply>(
        &mut self,
        context: &mut Context,
    ) -> Poll<Result<(Vec<Change>, Reply), Error>> {
        Poll::Ready(match self.replies.poll_next_unpin(context) {
            Poll::Ready(Some(Ok(reply))) => {
                self.silence = Duration::ZERO;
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
