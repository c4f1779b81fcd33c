//! gRPC's framing, for the two methods whose calls last: `Stream` and `Follow`.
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
use bytes::{Buf, BufMut, Bytes};
use flotilla_proto::MAX_MESSAGE_BYTES;
use futures::{Stream, StreamExt};
use http_body_util::StreamBody;
use hyper::HeaderMap;
use hyper::body::Frame;
use hyper::header::CONTENT_TYPE;
use prost::Message;
use tonic::Status;
use tonic::metadata::GRPC_CONTENT_TYPE;

use crate::limits::buffers::PREFIX_BYTES;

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

    pub fn poll_next(&mut self, context: &mut Context) -> Poll<Result<Option<Bytes>, Status>> {
        Poll::Ready(loop {
            match (self.take(self.length.unwrap_or(PREFIX_BYTES)), self.length) {
                (Some(prefix), None) => self.length = Some(length_in(prefix)?),
                (Some(message), Some(_)) => {
                    self.length = None;
                    break Ok(Some(message));
                }
                (None, _) => match ready!(self.body.poll_next_unpin(context)) {
                    Some(Ok(piece)) => self.unread = piece,
                    Some(Err(error)) => break Err(Status::from_error(error.into_inner())),
                    None if self.length.is_none() && self.gathered.is_empty() => break Ok(None),
                    None => break Err(Status::internal("the request ends inside a message")),
                },
            }
        })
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

fn length_in(mut prefix: Bytes) -> Result<usize, Status> {
    match (prefix.get_u8(), prefix.get_u32() as usize) {
        (1.., _) => Err(Status::unimplemented("messages cannot be compressed")),
        (0, length @ ..=MAX_MESSAGE_BYTES) => Ok(length),
        (0, length) => Err(Status::out_of_range(format!(
            "a message of {length} bytes is too large: the limit is {MAX_MESSAGE_BYTES}"
        ))),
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
        Ok::<_, Infallible>(reply.map_or_else(|status| trailers(&status), Frame::data))
    });
    let mut response = Response::new(Body::new(StreamBody::new(frames)));
    response.headers_mut().insert(CONTENT_TYPE, GRPC_CONTENT_TYPE);
    response
}

pub fn encode(message: &impl Message) -> Bytes {
    let length = message.encoded_len();
    let mut bytes = Vec::with_capacity(PREFIX_BYTES + length);
    bytes.put_u8(0);
    bytes.put_u32(length as u32);
    message.encode_raw(&mut bytes);
    bytes.into()
}

fn trailers(status: &Status) -> Frame<Bytes> {
    let mut trailers = HeaderMap::new();
    status.add_header(&mut trailers).expect("a status is escaped for its headers");
    Frame::trailers(trailers)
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
