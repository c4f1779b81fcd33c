//! One of a feed's calls, on a connection of its own.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use flotilla_proto::v1::feed_client::FeedClient;
use flotilla_proto::{MAX_MESSAGE_BYTES, error_from_status};
use flotilla_security::Channel;
use flotilla_types::{Error, NodeId};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use tonic::{Request, Response, Status, Streaming};

use super::{Feed, NO_LEADER, TICK};
use crate::history::History;

/// A node that sends no byte for this long is given up.
pub(super) const SILENCE: Duration = Duration::from_millis(2500);

pub(super) struct Call<Reply> {
    replies: BoxStream<'static, Result<Reply, Status>>,
    /// Bytes, since the last tick.
    received: Arc<AtomicU64>,
    silence: Duration,
}

impl<Reply: Send + 'static> Call<Reply> {
    pub fn open<Message: Send + 'static, Opened>(
        Feed { routes, options, .. }: &Feed,
        node: NodeId,
        message: Message,
        method: impl FnOnce(FeedClient<Channel>, Request<Message>) -> Opened + Send + 'static,
    ) -> Call<Reply>
    where
        Opened: Future<Output = Result<Response<Streaming<Reply>>, Status>> + Send,
    {
        let received = Arc::<AtomicU64>::default();
        let dialer = options.dialer.clone().counting(received.clone());
        let endpoint = routes.addr(node).and_then(|addr| options.endpoint(addr).ok());
        let request = History::new(routes.cluster(), routes.epoch()).request(message);
        let call = async move {
            let unreachable = || Status::unavailable("");
            let channel = dialer.connect(endpoint.ok_or_else(unreachable)?).await;
            let stub = FeedClient::new(channel.map_err(|_| unreachable())?);
            method(stub.max_decoding_message_size(MAX_MESSAGE_BYTES), request)
                .await
                .map(Response::into_inner)
        };
        Call {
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
    pub fn poll(&mut self, context: &mut Context) -> Poll<Result<Reply, Error>> {
        Poll::Ready(match self.replies.poll_next_unpin(context) {
            Poll::Ready(Some(Ok(reply))) => {
                self.silence = Duration::ZERO;
                Ok(reply)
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
