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

/// A call may have one message smaller than this in transit without its being counted.
pub const FREE_BYTES: usize = 8 << 10;
/// What HTTP/2 takes to queue a message, however short.
const QUEUED_BYTES: usize = 512;
/// A gRPC message follows a flag and its length.
pub const PREFIX_BYTES: usize = 5;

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

    /// `held` is kept until the answer has ended.
    pub fn send<H>(
        self: Arc<Self>,
        answer: Response<tonic::body::Body>,
        cargo: Cargo,
        held: H,
    ) -> Response<Leaving<H>> {
        answer.map(|body| Leaving { body, cargo, allowance: self, free: None, _held: held })
    }

    /// Counts `bytes`, whether or not they fit.
    pub fn count(self: &Arc<Self>, bytes: usize) -> Claim {
        let mut claim = Claim { allowance: self.clone(), bytes: 0 };
        claim.resize(bytes);
        claim
    }

    fn claim(self: &Arc<Self>, bytes: usize) -> Result<Claim, Status> {
        let fits = bytes <= self.room();
        fits.then(|| self.count(bytes)).ok_or_else(|| status_from_error(Error::Overloaded))
    }

    fn room(&self) -> usize {
        let free = self.node.limit_bytes.saturating_sub(self.node.bytes.load(Relaxed));
        free.saturating_sub(self.bytes.load(Relaxed))
    }
}

/// What a method may send.
#[derive(Clone, Copy)]
pub enum Cargo {
    /// Only answers, any of which may be replaced by a refusal.
    Answers,
    /// The outcomes of writes too, so it must go. A stream's mailbox turns further answers away instead.
    Replies,
}

impl Cargo {
    pub fn of(path: &str) -> Cargo {
        match path.strip_prefix("/flotilla.v1.Store/") {
            Some("Get" | "Scan" | "Read" | "Follow") => Cargo::Answers,
            _ => Cargo::Replies,
        }
    }
}

pub struct Claim {
    allowance: Arc<Allowance>,
    bytes: usize,
}

impl Claim {
    /// How much it could grow and still fit.
    pub fn room(&self) -> usize {
        self.allowance.room()
    }

    pub fn resize(&mut self, bytes: usize) {
        let growth = bytes.wrapping_sub(std::mem::replace(&mut self.bytes, bytes));
        self.allowance.bytes.fetch_add(growth, Relaxed);
        self.allowance.node.bytes.fetch_add(growth, Relaxed);
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.resize(0);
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
pub struct Leaving<H> {
    body: tonic::body::Body,
    cargo: Cargo,
    allowance: Arc<Allowance>,
    /// The last message that was not counted. It has left once nobody else holds it.
    free: Option<Bytes>,
    _held: H,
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

impl<H> Leaving<H> {
    /// A frame of data holds whole messages, so the call can end in its place.
    fn weigh(&mut self, frame: Frame<Bytes>) -> Result<Frame<Bytes>, Status> {
        let Some(data) = frame.data_ref().cloned() else { return Ok(frame) };
        if data.len() < FREE_BYTES && self.free.as_ref().is_none_or(Bytes::is_unique) {
            self.free = Some(data);
            return Ok(frame);
        }
        let claim = match self.cargo {
            Cargo::Answers => self.allowance.claim(QUEUED_BYTES + data.len()),
            Cargo::Replies => Ok(self.allowance.count(QUEUED_BYTES + data.len())),
        };
        match claim {
            Ok(_claim) => Ok(Frame::data(Bytes::from_owner(Claimed { data, _claim }))),
            Err(refusal) => {
                let mut trailers = HeaderMap::new();
                refusal.add_header(&mut trailers).map(|()| Frame::trailers(trailers))
            }
        }
    }
}

impl<H: Unpin> Body for Leaving<H> {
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
