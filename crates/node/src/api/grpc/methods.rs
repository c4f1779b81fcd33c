//! The unary methods of `Store`. Those that a stream could carry too are [rows](crate::api::rows), and the others are
//! answered here.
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
use crate::api::rows::admission::admit_many_writes;
use crate::api::{Context, Front};
use crate::os::clock;

#[derive(Clone, Copy)]
pub enum Method {
    ListPartitions,
    ReadMany,
    WriteMany,
    Routes,
}

impl Method {
    pub fn at(path: &str) -> Option<Method> {
        match path.strip_prefix("/flotilla.v1.Store/")? {
            "ListPartitions" => Some(Method::ListPartitions),
            "ReadMany" => Some(Method::ReadMany),
            "WriteMany" => Some(Method::WriteMany),
            "Routes" => Some(Method::Routes),
            _ => None,
        }
    }
}

/// A method whose calls are rows.
#[derive(Clone, Copy)]
pub struct Kind {
    field: u8,
    decode: fn(Bytes) -> Result<Request, Status>,
}

impl Kind {
    pub fn at(path: &[u8]) -> Option<Kind> {
        let (field, decode): (_, fn(_) -> _) = match path.strip_prefix(b"/flotilla.v1.Store/")? {
            b"Get" => (2, |it| query(decode::<v1::GetRequest>(it)?)),
            b"Scan" => (3, |it| query(decode::<v1::ScanRequest>(it)?)),
            b"Put" => (4, |it| write(decode::<v1::PutRequest>(it)?)),
            b"Delete" => (5, |it| write(decode::<v1::DeleteRequest>(it)?)),
            b"Increment" => (6, |it| write(decode::<v1::IncrementRequest>(it)?)),
            b"Append" => (7, |it| write(decode::<v1::AppendRequest>(it)?)),
            b"Read" => (8, |it| query(decode::<v1::ReadRequest>(it)?)),
            b"Trim" => (9, |it| write(decode::<v1::TrimRequest>(it)?)),
            b"SetMaxAge" => (10, |it| write(decode::<v1::SetMaxAgeRequest>(it)?)),
            b"Batch" => (11, |it| write(decode::<v1::BatchRequest>(it)?)),
            b"ReverseScan" => (12, |it| query(Reversed(decode(it)?))),
            b"ReadLog" => (13, |it| query(decode::<v1::ReadLogRequest>(it)?)),
            b"ListLogs" => (14, |it| query(decode::<v1::ListLogsRequest>(it)?)),
            b"BatchIf" => (16, |it| write(decode::<v1::BatchIfRequest>(it)?)),
            _ => return None,
        };
        Some(Kind { field, decode })
    }

    /// The one that its request has in a `Call`.
    pub fn field(self) -> u8 {
        self.field
    }

    pub fn is_write(self) -> bool {
        Kind::is_write_field(self.field)
    }

    pub fn is_write_field(field: u8) -> bool {
        matches!(field, 4..=7 | 9..=11 | 16)
    }

    pub fn decode(self, message: Bytes) -> Result<Request, Status> {
        (self.decode)(message)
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
            Method::WriteMany => {
                let (context, membership) = context?;
                admit_many_writes(&message, &context.account, clock::until(context.deadline))
                    .map_err(status_from_error)?;
                let request = decode(message)?;
                let reply = Box::pin(self.write_many(&context, &membership, request)).await;
                Ok(encode(&reply.map_err(status_from_error)?))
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

#[cfg(test)]
mod tests {
    use flotilla_security::{Need, Role};
    use prost::Message;

    use super::*;

    #[test]
    fn each_kind_has_its_own_field_in_a_call_and_needs_the_role_that_it_is_taken_to() {
        let schema =
            prost_types::FileDescriptorSet::decode(flotilla_proto::DESCRIPTOR_SET).unwrap();
        let public = schema.file.iter().filter(|it| it.package() == "flotilla.v1");
        let call = public.flat_map(|it| &it.message_type).find(|it| it.name() == "Call").unwrap();
        for field in call.field.iter().filter(|it| !["tag", "list_partitions"].contains(&it.name()))
        {
            let words = field.name().split('_').map(|it| it[..1].to_uppercase() + &it[1..]);
            let path = format!("/flotilla.v1.Store/{}", String::from_iter(words));
            let kind = Kind::at(path.as_bytes()).expect(&path);
            assert_eq!(i32::from(kind.field()), field.number(), "{path}");
            let role = if kind.is_write() { Role::Write } else { Role::Read };
            assert_eq!(Need::of_grpc(&path), Need::Role(role), "{path}");
        }
    }
}
