//! Bounds the memory of messages that are half received, or that wait for their client to read them.
//!
//! Admission sees a request only once it is whole, and lets go as soon as it is answered. Before and
//! after that, the client sets the pace. A message that does not fit ends its call as `Overloaded`.
//! The outcome of a write is never turned away.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use flotilla_proto::{MAX_MESSAGE_BYTES, status_from_error};
use flotilla_types::Error;
use hyper::body::{Body, Frame, Incoming};
use hyper::{HeaderMap, Response};
use tonic::Status;

/// Every call has a buffer this large anyway, so smaller messages are not counted.
const FREE_BYTES: usize = 8 << 10;
/// A gRPC message follows a flag and its length.
const PREFIX_BYTES: usize = 5;

/// What a node has in transit.
pub struct Transit {
    limit_bytes: usize,
    bytes: AtomicUsize,
}

impl Transit {
    pub fn new(limit_bytes: usize) -> Transit {
        Transit { limit_bytes, bytes: AtomicUsize::new(0) }
    }
}

/// One connection's part. It may hold no more than is still free, which leaves room for others.
pub struct Allowance {
    node: Arc<Transit>,
    bytes: AtomicUsize,
}

impl Allowance {
    pub fn new(node: Arc<Transit>) -> Arc<Allowance> {
        Arc::new(Allowance { node, bytes: AtomicUsize::new(0) })
    }

    pub fn receive(self: &Arc<Self>, body: Incoming) -> Arriving {
        Arriving {
            body,
            allowance: self.clone(),
            prefix: [0; PREFIX_BYTES],
            prefix_filled: 0,
            missing: 0,
            claim: None,
        }
    }

    /// Only for a call that changes nothing, since its answer may be replaced by a refusal.
    pub fn send(
        self: Arc<Self>,
        answer: Response<tonic::body::Body>,
    ) -> Response<tonic::body::Body> {
        answer.map(|body| tonic::body::Body::new(Leaving { body, allowance: self }))
    }

    fn claim(self: &Arc<Self>, bytes: usize) -> Result<Claim, Status> {
        let held = self.bytes.fetch_add(bytes, Relaxed) + bytes;
        let free = self.node.limit_bytes.saturating_sub(self.node.bytes.fetch_add(bytes, Relaxed));
        let claim = Claim { allowance: self.clone(), bytes };
        if held <= free { Ok(claim) } else { Err(status_from_error(Error::Overloaded)) }
    }
}

/// Whether the gRPC method at `path` answers with stored data. `Stream` bounds its own replies.
pub fn is_read(path: &str) -> bool {
    matches!(path.strip_prefix("/flotilla.v1.Store/"), Some("Get" | "Scan" | "Read" | "Follow"))
}

struct Claim {
    allowance: Arc<Allowance>,
    bytes: usize,
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.allowance.bytes.fetch_sub(self.bytes, Relaxed);
        self.allowance.node.bytes.fetch_sub(self.bytes, Relaxed);
    }
}

/// A request's body, whose messages are claimed from their first byte to their last.
pub struct Arriving {
    body: Incoming,
    allowance: Arc<Allowance>,
    prefix: [u8; PREFIX_BYTES],
    prefix_filled: usize,
    /// Of the message under way.
    missing: usize,
    claim: Option<Claim>,
}

impl Arriving {
    fn note(&mut self, mut bytes: &[u8]) -> Result<(), Status> {
        while !bytes.is_empty() {
            if self.missing > 0 {
                let taken = self.missing.min(bytes.len());
                self.missing -= taken;
                bytes = &bytes[taken..];
                if self.missing == 0 {
                    self.claim = None;
                }
                continue;
            }
            self.prefix[self.prefix_filled] = bytes[0];
            self.prefix_filled = (self.prefix_filled + 1) % PREFIX_BYTES;
            bytes = &bytes[1..];
            if self.prefix_filled == 0 {
                let [_, length @ ..] = self.prefix;
                self.missing = u32::from_be_bytes(length) as usize;
                // The decoder refuses a longer one at once, and says why.
                if (FREE_BYTES..=MAX_MESSAGE_BYTES).contains(&self.missing) {
                    self.claim = Some(self.allowance.claim(self.missing)?);
                }
            }
        }
        Ok(())
    }
}

impl Body for Arriving {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        Poll::Ready(frame.map(|frame| {
            let frame = frame.map_err(|error| Status::from_error(error.into()))?;
            self.note(frame.data_ref().map_or(&[], |data| data))?;
            Ok(frame)
        }))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }
}

/// An answer's body, whose messages are claimed until the socket has taken them.
struct Leaving {
    body: tonic::body::Body,
    allowance: Arc<Allowance>,
}

struct Claimed {
    data: Bytes,
    _claim: Claim,
}

impl AsRef<[u8]> for Claimed {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

impl Leaving {
    /// A frame of data holds whole messages, so the call can end in its place.
    fn weigh(&self, frame: Frame<Bytes>) -> Result<Frame<Bytes>, Status> {
        let Some(data) = frame.data_ref().filter(|data| data.len() >= FREE_BYTES) else {
            return Ok(frame);
        };
        match self.allowance.claim(data.len()) {
            Ok(_claim) => {
                Ok(Frame::data(Bytes::from_owner(Claimed { data: data.clone(), _claim })))
            }
            Err(refusal) => {
                let mut trailers = HeaderMap::new();
                refusal.add_header(&mut trailers).map(|()| Frame::trailers(trailers))
            }
        }
    }
}

impl Body for Leaving {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        Poll::Ready(frame.map(|frame| self.weigh(frame?)))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }
}
