//! What `Follow`, `Subscribe` and the feed share: how such a call begins, and how it is ended from outside.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Request as Call, State};
use bytes::Bytes;
use flotilla_proto::{error_from_status, status_from_error, v1};
use flotilla_types::Error;
use flotilla_types::limits::REPLY_BYTES;
use futures::stream::{self, Stream, StreamExt, TryStreamExt};
use prost::{Message, Name};
use tokio::time::{Instant, sleep_until};
use tonic::{Request, Status};

use super::Replies;
use super::framing::{Messages, encode, encode_fields, encode_in_parts};
use crate::api::{Front, timeout_of};
use crate::server::auth::RELAYED_FOR;

pub async fn follow(State(front): State<Arc<Front>>, call: Call) -> Result<Replies<Bytes>, Status> {
    let call = Request::from_http(call);
    let (context, membership) = front.context(&call).map_err(status_from_error)?;
    // A node that relays a follow gives only the time that it will wait for the beginning.
    let deadline = deadline_of(&call).filter(|_| !call.metadata().contains_key(RELAYED_FOR));
    let replies = front.follow(&context, &membership, only_message(call).await?).await;
    serve(front, replies, encode, deadline)
}

pub async fn subscribe(
    State(front): State<Arc<Front>>,
    call: Call,
) -> Result<Replies<Bytes>, Status> {
    let call = Request::from_http(call);
    let (context, membership) = front.context(&call).map_err(status_from_error)?;
    let deadline = deadline_of(&call);
    let replies = front.subscribe(&context, &membership, Messages::new(call.into_inner())).await;
    serve(front, replies, encode_events, deadline)
}

/// Any number of subscriptions may end at once. Progress follows the events, here as in one reply.
fn encode_events(reply: &v1::SubscribeReply) -> Bytes {
    if reply.encoded_len() <= REPLY_BYTES {
        return encode(reply);
    }
    let v1::SubscribeReply { events, progress, cluster_id, epoch_start } = reply.clone();
    let lists = v1::SubscribeReply { events, progress, ..Default::default() };
    let history = v1::SubscribeReply { cluster_id, epoch_start, ..Default::default() };
    encode_in_parts(&lists.encode_to_vec(), &history.encode_to_vec())
}

pub async fn changes(
    State(front): State<Arc<Front>>,
    call: Call,
) -> Result<Replies<Bytes>, Status> {
    let call = Request::from_http(call);
    let (context, membership) = front.context(&call).map_err(status_from_error)?;
    let deadline = deadline_of(&call);
    let replies = front.changes(&context, &membership, only_message(call).await?).await;
    serve(front, replies, encode_fields, deadline)
}

pub fn led_changes(State(front): State<Arc<Front>>, call: Call) -> Result<Replies<Bytes>, Status> {
    let call = Request::from_http(call);
    let (context, _) = front.context(&call).map_err(status_from_error)?;
    let deadline = deadline_of(&call);
    let replies = front.led_changes(context, Messages::new(call.into_inner()));
    serve(front, replies, encode_fields, deadline)
}

async fn only_message<M: Name + Default>(call: Request<Body>) -> Result<M, Status> {
    let message = Messages::new(call.into_inner()).next().await?;
    flotilla_proto::decode(message.ok_or_else(|| Status::internal("the request has no message"))?)
}

pub(super) fn deadline_of<T>(call: &Request<T>) -> Option<Instant> {
    const LONGEST: Duration = Duration::from_secs(365 * 86_400);
    timeout_of(call.metadata())
        .filter(|&timeout| timeout < LONGEST)
        .map(|timeout| Instant::now() + timeout)
}

/// Sends `replies` until the deadline, or until the node closes and its clients must look elsewhere.
pub(super) fn serve<Reply: 'static>(
    front: Arc<Front>,
    replies: Result<impl Stream<Item = Result<Reply, Status>> + Send + 'static, Error>,
    encode: fn(&Reply) -> Bytes,
    deadline: Option<Instant>,
) -> Result<Replies<Bytes>, Status> {
    let closing = front.closing.child_token();
    let count_refusal = move |status: &Status| {
        if matches!(error_from_status(status), Some(Error::Overloaded(_))) {
            front.metrics.subscriptions.refused.inc();
        }
    };
    let replies = replies.map_err(status_from_error).inspect_err(&count_refusal)?;
    let overdue = async move {
        match deadline {
            Some(deadline) => sleep_until(deadline).await,
            None => pending().await,
        }
    };
    let end = stream::once(async move {
        Err(status_from_error(tokio::select! {
            () = closing.cancelled() => Error::NotLeader { leader: None },
            () = overdue => Error::DeadlinePassed,
        }))
    });
    Ok(stream::select(replies.inspect_err(count_refusal).map_ok(move |it| encode(&it)), end)
        .boxed())
}
