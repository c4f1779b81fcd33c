//! Reaching a leader that its group can reach and we cannot.
//!
//! A node forwards unary calls to the leader, so such a call is made to the replica that named it.
//! Every call asks that replica first, and so goes straight to the leader again once it answers.

use std::time::Duration;

use bytes::Bytes;
use flotilla_proto::v1::store_client::StoreClient;
use flotilla_proto::v1::{self, call, reply};
use flotilla_proto::{MAX_MESSAGE_BYTES, Request, error_from_status, metadata};
use flotilla_security::Channel;
use flotilla_types::{ClusterId, Error, NodeId};
use prost::Message;
use tokio::time::{Instant, timeout};
use tonic::Status;

use super::{PATIENCE, Pipeline};
use crate::calls::{Place, Tag};
use crate::connection::Event;

impl<T> Pipeline<T> {
    /// Has `node` forward a call.
    pub(super) fn relay(&mut self, tag: Tag, node: NodeId, now: Instant) {
        let Some(link) = self.nodes.usable(node, now) else { return self.hold(tag, node, now) };
        let channel = link.attach().channel;
        let (cluster, events) = (self.routes().cluster(), self.nodes.events());
        let Some(call) = self.calls.get(tag) else { return };
        call.place = Place::Sent(node, now);
        let (encoded, limit) = (call.encoded.clone(), PATIENCE.min(call.deadline - now));
        tokio::spawn(async move {
            // Without an answer, the call is taken back like any that a node sits on.
            let Ok(result) = timeout(limit, unary(channel, cluster, limit, encoded)).await else {
                return;
            };
            let result = result.unwrap_or_else(|status| match error_from_status(&status) {
                // A hint would only send the call round again, with no pause.
                Some(Error::NotLeader { .. }) => Error::NotLeader { leader: None }.into(),
                error => error.unwrap_or(Error::Interrupted).into(),
            });
            let _ = events.send(Event::Relayed(node, v1::Reply::new(tag.0, result))).await;
        });
    }
}

async fn unary(
    channel: Channel,
    cluster: ClusterId,
    limit: Duration,
    encoded: Bytes,
) -> Result<reply::Result, Status> {
    fn headed<M>(message: M, cluster: ClusterId, limit: Duration) -> tonic::Request<M> {
        let mut request = metadata::pinned(message, cluster);
        request.set_timeout(limit);
        request
    }
    let mut store = StoreClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES);
    let call = v1::Call::decode(encoded).expect("we encoded it");
    let query = match Request::try_from(call).expect("it was valid when it was submitted") {
        Request::Read(query) => query,
        Request::Write(write) => {
            let batch = headed(v1::BatchRequest::from(write), cluster, limit);
            return Ok(reply::Result::Write(store.batch(batch).await?.into_inner()));
        }
    };
    Ok(match query.into() {
        call::Request::Get(get) => {
            reply::Result::Get(store.get(headed(get, cluster, limit)).await?.into_inner())
        }
        call::Request::Scan(scan) => {
            reply::Result::Scan(store.scan(headed(scan, cluster, limit)).await?.into_inner())
        }
        call::Request::Read(read) => {
            reply::Result::Read(store.read(headed(read, cluster, limit)).await?.into_inner())
        }
        _ => unreachable!("a query is a get, a scan or a read"),
    })
}
