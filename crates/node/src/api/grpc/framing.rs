//! gRPC's framing, for the methods that carry data.
//!
//! Tonic gives each call a buffer in each direction, which stays as large as the largest message
//! that it has carried. Here each message has memory of its own, so a quiet call holds none.
//!
//! ```text
//! | compressed: u8 | length: u32, big-endian | message |
//! ```

use std::convert::Infallible;
use std::task::{Context, Poll, ready};

use axum::body::{Body, BodyDataStream};
use axum::response::Response;
use bytes::Bytes;
use flotilla_proto::MAX_MESSAGE_BYTES;
use flotilla_proto::wire::Fields;
use flotilla_types::limits::REPLY_BYTES;
use futures::{Stream, StreamExt};
use http_body_util::StreamBody;
use hyper::HeaderMap;
use hyper::body::Frame;
use hyper::header::CONTENT_TYPE;
use prost::Message;
use tonic::Status;
use tonic::metadata::GRPC_CONTENT_TYPE;

use crate::server::grpc_rules::length_in;
use crate::server::limits::buffers::PREFIX_BYTES;

/// The messages of a request.
pub struct Messages {
    body: BodyDataStream,
    /// What is left of the last piece of the body.
    unread: Bytes,
    /// Of the message under way, once its prefix has been read.
    length: Option<usize>,
    /// The start of a prefix or message that spans pieces.
    gathered: Vec<u8>,
}

impl Messages {
    pub fn new(body: Body) -> Messages {
        let body = body.into_data_stream();
        Messages { body, unread: Bytes::new(), length: None, gathered: Vec::new() }
    }

    pub async fn next(&mut self) -> Result<Option<Bytes>, Status> {
        std::future::poll_fn(|context| self.poll_next(context)).await
    }

    /// The first, once the request has ended.
    pub async fn only(mut self) -> Result<Bytes, Status> {
        let first =
            self.next().await?.ok_or_else(|| Status::internal("the request has no message"))?;
        while self.next().await?.is_some() {}
        Ok(first)
    }

    pub fn poll_next(&mut self, context: &mut Context) -> Poll<Result<Option<Bytes>, Status>> {
        Poll::Ready(loop {
            match (self.take(self.length.unwrap_or(PREFIX_BYTES)), self.length) {
                (Some(prefix), None) => {
                    let prefix = prefix[..].try_into().expect("so many bytes were taken");
                    self.length = Some(length_in(prefix, MAX_MESSAGE_BYTES)?);
                }
                (Some(message), Some(_)) => {
                    self.length = None;
                    break Ok(Some(message));
                }
                (None, _) => match ready!(self.body.poll_next_unpin(context)) {
                    Some(Ok(piece)) => self.unread = piece,
                    Some(Err(error)) => break Err(Status::from_error(error.into_inner())),
                    None if !self.is_within_one() => break Ok(None),
                    None => break Err(Status::internal("the request ends inside a message")),
                },
            }
        })
    }

    /// Whether a message has begun to arrive.
    pub fn is_within_one(&self) -> bool {
        self.length.is_some() || !self.gathered.is_empty()
    }

    /// Of that message, or 0 until its prefix has come.
    pub fn length_under_way(&self) -> usize {
        self.length.unwrap_or(0)
    }

    /// The next `count` bytes, if they have all arrived.
    fn take(&mut self, count: usize) -> Option<Bytes> {
        let missing = count - self.gathered.len();
        let piece = self.unread.split_to(missing.min(self.unread.len()));
        if self.unread.is_empty() {
            // Even an empty slice would pin the connection's buffer.
            self.unread = Bytes::new();
        }
        if piece.len() == count {
            return Some(piece);
        }
        if !piece.is_empty() {
            self.gathered.reserve_exact(missing);
            self.gathered.extend_from_slice(&piece);
        }
        (piece.len() == missing).then(|| std::mem::take(&mut self.gathered).into())
    }
}

/// Sends `replies`, which are already framed, up to the first error, which becomes the call's status.
pub fn respond(
    replies: Result<impl Stream<Item = Result<Bytes, Status>> + Send + 'static, Status>,
) -> Response {
    let replies = match replies {
        Ok(replies) => replies,
        Err(status) => return status.into_http(),
    };
    // Trailers end a body, so nothing is asked for after the first.
    let frames = replies.chain(futures::stream::once(async { Err(Status::ok("")) })).map(|reply| {
        Ok::<_, Infallible>(
            reply.map_or_else(|status| Frame::trailers(trailers_of(&status)), Frame::data),
        )
    });
    let mut response = Response::new(Body::new(StreamBody::new(frames)));
    response.headers_mut().insert(CONTENT_TYPE, GRPC_CONTENT_TYPE);
    response
}

pub fn encode(message: &impl Message) -> Bytes {
    frame(message.encoded_len(), |bytes| message.encode_raw(bytes))
}

pub fn encode_fields(message: &impl Fields) -> Bytes {
    frame(message.encoded_bytes(), |bytes| message.put(bytes))
}

/// Frames a reply that may be too large for a stub as several, which are sent as one piece.
///
/// `members` are the encoded members of its lists, and each must fit by itself. They keep their order, so the
/// reply must mean the same when its lists are cut anywhere. Each message also gets the fields in `common`.
pub fn encode_in_parts(mut members: &[u8], common: &[u8]) -> Bytes {
    let mut bytes = Vec::with_capacity(members.len());
    while !members.is_empty() {
        let mut end = length_of_member(members);
        while end < members.len()
            && let next = end + length_of_member(&members[end..])
            && next + common.len() <= REPLY_BYTES
        {
            end = next;
        }
        let part = [members.split_off(..end).expect("it is within them"), common].concat();
        bytes.extend_from_slice(&frame(part.len(), |it| it.extend_from_slice(&part)));
    }
    bytes.into()
}

/// Of the first: a key of one byte, a length, and a message of that length.
fn length_of_member(members: &[u8]) -> usize {
    let length = prost::decode_length_delimiter(&members[1..]).expect("we encoded it");
    1 + prost::length_delimiter_len(length) + length
}

pub fn prefix_for(length: usize) -> [u8; PREFIX_BYTES] {
    let [a, b, c, d] = (length as u32).to_be_bytes();
    [0, a, b, c, d]
}

fn frame(length: usize, write: impl FnOnce(&mut Vec<u8>)) -> Bytes {
    let mut bytes = Vec::with_capacity(PREFIX_BYTES + length);
    bytes.extend_from_slice(&prefix_for(length));
    write(&mut bytes);
    bytes.into()
}

pub fn trailers_of(status: &Status) -> HeaderMap {
    let mut trailers = HeaderMap::new();
    status.add_header(&mut trailers).expect("a status is escaped for its headers");
    trailers
}

#[cfg(test)]
mod tests {
    use super::*;

    fn in_pieces(bytes: &[u8], size: usize) -> Messages {
        let pieces = bytes.chunks(size).map(|piece| Ok::<_, Infallible>(piece.to_vec()));
        Messages::new(Body::from_stream(futures::stream::iter(Vec::from_iter(pieces))))
    }

    #[tokio::test]
    async fn messages_arrive_whole_however_they_are_cut() {
        let sent = ["ahoy", "", "all hands on deck"].map(String::from);
        let bytes = sent.each_ref().map(encode).concat();
        for size in 1..=bytes.len() {
            let mut messages = in_pieces(&bytes, size);
            for message in &sent {
                assert_eq!(messages.next().await.unwrap().unwrap(), message.encode_to_vec());
            }
            assert_eq!(messages.next().await.unwrap(), None);
        }
    }

    #[tokio::test]
    async fn a_message_that_is_cut_short_compressed_or_too_long_is_an_error() {
        for bytes in [&[0, 0][..], &[0, 0, 0, 0, 9], &[1, 0, 0, 0, 0], &[0, 255, 0, 0, 0]] {
            assert!(in_pieces(bytes, 3).next().await.is_err());
        }
    }
}
