//! The unary methods of `Store`, from a call's body to its answer.
//!
//! They bypass axum and tonic, whose routing, boxed futures and two buffers of 8 KiB cost a call more than
//! all its other work on three nodes. A call that waits keeps neither its headers nor its body.

use std::pin::Pin;
use std::task::{self, Poll};

use bytes::Bytes;
use flotilla_control::{ABOUT_INIT, Membership};
use flotilla_proto::{Request, Reversed, decode, status_from_error, v1};
use flotilla_types::{Error, Query, Write};
use hyper::body::Frame;
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::{HeaderMap, Response};
use tonic::Status;
use tonic::body::Body;
use tonic::metadata::GRPC_CONTENT_TYPE;

use super::framing::{Messages, encode, encode_fields};
use crate::api::{Context, Front};

#[derive(Clone, Copy)]
pub enum Method {
    /// One that a stream could carry too.
    Call(fn(Bytes) -> Result<Request, Status>),
    ListPartitions,
    ReadMany,
    Routes,
}

impl Method {
    pub fn at(path: &str) -> Option<Method> {
        Some(Method::Call(match path.strip_prefix("/flotilla.v1.Store/")? {
            "Get" => |it| query(decode::<v1::GetRequest>(it)?),
            "Scan" => |it| query(decode::<v1::ScanRequest>(it)?),
            "ReverseScan" => |it| query(Reversed(decode(it)?)),
            "Read" => |it| query(decode::<v1::ReadRequest>(it)?),
            "ReadLog" => |it| query(decode::<v1::ReadLogRequest>(it)?),
            "ListLogs" => |it| query(decode::<v1::ListLogsRequest>(it)?),
            "Put" => |it| write(decode::<v1::PutRequest>(it)?),
            "Delete" => |it| write(decode::<v1::DeleteRequest>(it)?),
            "Increment" => |it| write(decode::<v1::IncrementRequest>(it)?),
            "Append" => |it| write(decode::<v1::AppendRequest>(it)?),
            "Trim" => |it| write(decode::<v1::TrimRequest>(it)?),
            "SetMaxAge" => |it| write(decode::<v1::SetMaxAgeRequest>(it)?),
            "Batch" => |it| write(decode::<v1::BatchRequest>(it)?),
            "BatchIf" => |it| write(decode::<v1::BatchIfRequest>(it)?),
            "ListPartitions" => return Some(Method::ListPartitions),
            "ReadMany" => return Some(Method::ReadMany),
            "Routes" => return Some(Method::Routes),
            _ => return None,
        }))
    }
}

fn query(message: impl TryInto<Query, Error = Error>) -> Result<Request, Status> {
    message.try_into().map(Request::Read).map_err(status_from_error)
}

fn write(message: impl TryInto<Write, Error = Error>) -> Result<Request, Status> {
    message.try_into().map(Request::Write).map_err(status_from_error)
}

impl Front {
    /// Returns the answer's one message, with its prefix.
    pub async fn answer(
        &self,
        method: Method,
        context: Result<(Context, Membership), Error>,
        body: Messages,
    ) -> Result<Bytes, Status> {
        let message = body.only().await?;
        let context = context.map_err(status_from_error);
        match method {
            Method::Call(decode) => {
                let ((context, membership), request) = (context?, decode(message)?);
                let response = self.unary(&context, &membership, request).await;
                Ok(encode_fields(&response.map_err(status_from_error)?))
            }
            Method::ListPartitions => {
                let ((context, membership), request) = (context?, decode(message)?);
                let page = Box::pin(self.list_partitions(&context, &membership, request)).await;
                Ok(encode_fields(&page.map_err(status_from_error)?))
            }
            Method::ReadMany => {
                let ((context, membership), v1::ReadManyRequest { calls }) =
                    (context?, decode(message)?);
                let replies = Box::pin(self.read_many(&context, &membership, calls)).await;
                Ok(encode(&v1::ReadManyReply { replies: replies.map_err(status_from_error)? }))
            }
            Method::Routes => {
                let v1::RoutesRequest { since_version } = decode(message)?;
                let routes =
                    Box::pin(self.control.routes(since_version)).await.ok_or_else(|| {
                        Status::unavailable(format!(
                            "this node is not part of a cluster yet. {ABOUT_INIT}"
                        ))
                    })?;
                context.map(|_| encode(&routes))
            }
        }
    }
}

pub fn respond(answer: Result<Bytes, Status>) -> Response<Body> {
    answer.map_or_else(Status::into_http, |message| {
        let mut response = Response::new(Body::new(Success::Message(message)));
        response.headers_mut().insert(CONTENT_TYPE, GRPC_CONTENT_TYPE);
        response
    })
}

/// A body, by what it sends next.
enum Success {
    Message(Bytes),
    Trailers,
    Nothing,
}

impl hyper::body::Body for Success {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut task::Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        Poll::Ready(match std::mem::replace(&mut *self, Success::Nothing) {
            Success::Message(message) => {
                *self = Success::Trailers;
                Some(Ok(Frame::data(message)))
            }
            Success::Trailers => {
                let ok = (Status::GRPC_STATUS, HeaderValue::from_static("0"));
                Some(Ok(Frame::trailers(HeaderMap::from_iter([ok]))))
            }
            Success::Nothing => None,
        })
    }
}
