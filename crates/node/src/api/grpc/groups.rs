//! The methods of `Groups`. What they do is in [`crate::groups`].

use std::sync::Arc;

use axum::Router;
use axum::extract::{Request as Call, State};
use axum::response::Response;
use axum::routing::any;
use bytes::Bytes;
use flotilla_proto::{decode, status_from_error};
use flotilla_types::Error;
use futures::stream;
use prost::{Message, Name};
use tokio::time::timeout;
use tonic::{Request, Status};

use super::Replies;
use super::framing::{Messages, encode, encode_fields, respond};
use super::subscribing::{deadline_of, serve};
use crate::api::Front;
use crate::groups::Caller;
use crate::os::clock;

pub fn routes() -> Router<Arc<Front>> {
    Router::new()
        .route(
            "/flotilla.v1.Groups/Consume",
            any(async |front, call| respond(consume(front, call))),
        )
        .route(
            "/flotilla.v1.Groups/ListGroups",
            any(|front, call| unary(front, call, Caller::list)),
        )
        .route(
            "/flotilla.v1.Groups/ResetGroup",
            any(|front, call| unary(front, call, Caller::reset)),
        )
        .route(
            "/flotilla.v1.Groups/DeleteGroup",
            any(|front, call| unary(front, call, Caller::delete)),
        )
}

fn consume(State(front): State<Arc<Front>>, call: Call) -> Result<Replies<Bytes>, Status> {
    let call = Request::from_http(call);
    let (caller, deadline) = (caller_of(&front, &call), deadline_of(&call));
    let replies = caller.map(|it| it.consume(Messages::new(call.into_inner())));
    serve(front, replies, encode_fields, deadline)
}

async fn unary<
    Asked: Name + Default,
    Reply: Message,
    Work: Future<Output = Result<Reply, Error>>,
>(
    State(front): State<Arc<Front>>,
    call: Call,
    work: fn(Caller, Asked) -> Work,
) -> Response {
    let call = Request::from_http(call);
    let caller = caller_of(&front, &call).map_err(status_from_error);
    let reply = async {
        let asked = decode(Messages::new(call.into_inner()).only().await?)?;
        let caller = caller?;
        let reply = timeout(clock::until(caller.context.deadline), work(caller, asked)).await;
        Ok(encode(&reply.unwrap_or(Err(Error::Interrupted)).map_err(status_from_error)?))
    };
    respond(reply.await.map(|reply| stream::iter([Ok(reply)])))
}

fn caller_of<T>(front: &Arc<Front>, call: &Request<T>) -> Result<Caller, Error> {
    let (context, membership) = front.context(call)?;
    Caller::new(front.clone(), context, membership)
}
