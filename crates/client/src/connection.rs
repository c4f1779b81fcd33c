//! The task that keeps a stream open to one node, and redials when it breaks.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_proto::v1::{Reply, RoutesReply, StreamReply};
use flotilla_proto::{MAX_MESSAGE_BYTES, metadata};
use flotilla_security::Dialer;
use flotilla_types::{ClusterId, NodeId};
use tokio::sync::{Notify, mpsc};
use tokio::time::{sleep, timeout};
use tokio_stream::wrappers::ReceiverStream;
use tonic::client::Grpc;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::transport::Endpoint;
use tonic_prost::ProstCodec;

use crate::retry::backoff;

/// Messages on their way to the socket. When it is full, calls wait in the link's outbox.
const SEND_QUEUE: usize = 16;
/// A stream is pinged far more often than this. Redialling beats TCP's own backoff after an outage.
pub const GIVE_UP_AFTER: Duration = Duration::from_secs(5);
const MIN_REDIAL_PAUSE: Duration = Duration::from_millis(20);
const MAX_REDIAL_PAUSE: Duration = Duration::from_secs(1);

/// `v1::StreamRequest`, with each call already encoded. The bytes on the wire are the same, and a
/// call that is kept for retries is then one buffer instead of four.
#[derive(prost::Message)]
pub struct StreamRequest {
    #[prost(uint32, tag = 1)]
    pub timeout_ms: u32,
    #[prost(bytes = "bytes", repeated, tag = 2)]
    pub calls: Vec<Bytes>,
}

/// What the pipeline hears from its tasks. A node's events arrive in order.
pub enum Event {
    /// The node has answered a first ping. No call is sent before that, so a node that is down, or
    /// of another cluster, never leaves a write in doubt.
    Opened(NodeId, mpsc::Sender<StreamRequest>),
    Replies(NodeId, StreamReply),
    /// The outcome of a call that the node was asked to forward.
    Relayed(NodeId, Reply),
    Closed(NodeId),
    /// A refresh has ended.
    Routes(Option<RoutesReply>),
}

pub struct Connection {
    pub node: NodeId,
    pub cluster: ClusterId,
    pub endpoint: Endpoint,
    pub dialer: Dialer,
    pub events: mpsc::Sender<Event>,
    /// Cuts the pause before the next dial short.
    pub wanted: Arc<Notify>,
}

impl Connection {
    pub async fn run(self) {
        let mut failures = 0;
        loop {
            self.relay(&mut failures).await;
            if self.events.send(Event::Closed(self.node)).await.is_err() {
                return;
            }
            sleep(MIN_REDIAL_PAUSE).await;
            let pause = backoff(failures, MIN_REDIAL_PAUSE, MAX_REDIAL_PAUSE);
            let _ = timeout(pause, self.wanted.notified()).await;
            failures += 1;
        }
    }

    /// Opens a stream and passes its replies on until it ends.
    async fn relay(&self, failures: &mut u32) -> Option<()> {
        let (requests, queue) = mpsc::channel(SEND_QUEUE);
        requests.try_send(StreamRequest::default()).ok()?;
        let channel = self.dialer.connect(self.endpoint.clone()).await.ok()?;
        let mut store = Grpc::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES);
        store.ready().await.ok()?;
        let request = metadata::pinned(ReceiverStream::new(queue), self.cluster);
        let path = PathAndQuery::from_static("/flotilla.v1.Store/Stream");
        let call = store.streaming(request, path, ProstCodec::default());
        let mut replies = timeout(GIVE_UP_AFTER, call).await.ok()?.ok()?.into_inner();

        let mut unannounced = Some(requests);
        loop {
            let reply = timeout(GIVE_UP_AFTER, replies.message()).await.ok()?.ok()??;
            if let Some(requests) = unannounced.take() {
                *failures = 0;
                self.events.send(Event::Opened(self.node, requests)).await.ok()?;
            }
            self.events.send(Event::Replies(self.node, reply)).await.ok()?;
        }
    }
}
