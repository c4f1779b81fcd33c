//! Control calls. They are rare, so each has a connection of its own and none is kept.

use std::error::Error;
use std::time::Duration;

use flotilla_placement::{ClusterMap, NodeInfo};
use flotilla_proto::MAX_MESSAGE_BYTES;
use flotilla_security::{Channel, Dialer, names, root_cause};
use futures::{StreamExt, TryFutureExt, stream};
use tonic::transport::Endpoint;
use tonic::{Code, Request, Response, Status};

use crate::wire::control_client::ControlClient;

/// Calls that one node or command has under way at a time, well within the usual limit on files.
pub(crate) const FAN_OUT: usize = 256;

pub(crate) type Client = ControlClient<Channel>;

/// Calls the internal service of the node at `addr`.
pub(crate) async fn call<T, F: Future<Output = Result<Response<T>, Status>>>(
    dialer: &Dialer,
    addr: &str,
    timeout: Duration,
    call: impl FnOnce(Client) -> F,
) -> Result<T, Status> {
    let client = |channel| ControlClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES);
    with_channel(dialer, addr, timeout, |channel| call(client(channel))).await
}

/// Sends `message` to each node of `map` that has not been removed. The answers are in order of id.
pub(crate) async fn call_every_node<'a, M: Clone, T, F>(
    dialer: &Dialer,
    map: &'a ClusterMap,
    timeout: Duration,
    message: M,
    send: impl Fn(Client, Request<M>) -> F,
) -> Vec<(&'a NodeInfo, Result<T, Status>)>
where
    F: Future<Output = Result<Response<T>, Status>>,
{
    let (send, mut calls) = (&send, Vec::new());
    for seat in crate::survey::present(map) {
        let request = crate::names::to_node(message.clone(), map, seat.id);
        let answer = call(dialer, &seat.addr, timeout, move |node| send(node, request));
        calls.push(async move { (seat, answer.await) });
    }
    let mut answers: Vec<_> = stream::iter(calls).buffer_unordered(FAN_OUT).collect().await;
    answers.sort_by_key(|(seat, _)| seat.id);
    answers
}

pub(crate) async fn with_channel<T, F: Future<Output = Result<Response<T>, Status>>>(
    dialer: &Dialer,
    addr: &str,
    timeout: Duration,
    call: impl FnOnce(Channel) -> F,
) -> Result<T, Status> {
    connect_and_call(|endpoint| dialer.connect(endpoint), addr, timeout, call).await
}

/// Sends nothing until the node has spoken. A paused one would make a change whenever it woke.
pub(crate) async fn with_answering_channel<T, F: Future<Output = Result<Response<T>, Status>>>(
    dialer: &Dialer,
    addr: &str,
    timeout: Duration,
    call: impl FnOnce(Channel) -> F,
) -> Result<T, Status> {
    let connect = |endpoint| dialer.connect_watched(endpoint).map_ok(|(channel, _)| channel);
    connect_and_call(connect, addr, timeout, call).await
}

async fn connect_and_call<T, C, F>(
    connect: impl FnOnce(Endpoint) -> C,
    addr: &str,
    timeout: Duration,
    call: impl FnOnce(Channel) -> F,
) -> Result<T, Status>
where
    C: Future<Output = std::io::Result<Channel>>,
    F: Future<Output = Result<Response<T>, Status>>,
{
    let attempt = async {
        let endpoint = Endpoint::from_shared(format!("http://{addr}"))
            .map_err(|_| Status::unavailable(format!("{addr} is not HOST:PORT")))?;
        let channel = (connect(endpoint).await)
            .map_err(|error| Status::unavailable(format!("{addr}: {}", root_cause(&error))))?;
        call(channel).await.map(Response::into_inner).map_err(|status| match status.source() {
            Some(error) => Status::new(status.code(), format!("{addr}: {}", root_cause(error))),
            None => status,
        })
    };
    tokio::time::timeout(timeout, attempt).await.unwrap_or_else(|_| {
        let why = names::why_unresolved(addr);
        Err(Status::unavailable(why.unwrap_or_else(|| format!("{addr} did not answer in time"))))
    })
}

/// Whether the node understood the call and said no, so that asking again is pointless.
pub(crate) fn is_refusal(status: &Status) -> bool {
    use Code::*;
    matches!(
        status.code(),
        FailedPrecondition | InvalidArgument | Unauthenticated | PermissionDenied
    )
}
