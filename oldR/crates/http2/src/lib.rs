//! An HTTP/2 server (RFC 9113) for gRPC, made for many connections that each say little.
//!
//! A connection and all its calls run in one task. Bytes go from the socket to a call, and from a
//! call to the socket, with no queue of frames between, and whatever is ready leaves in one write.
//! A quiet connection holds no buffer. journal/http2.md compares it with hyper.
//!
//! ```text
//! socket ─► frame ─► session ─► hpack, head ─► Service::call
//!    ▲                 │  └───► incoming ────► the call's future, and then its body
//!    └───── serve ◄────┴─ call ◄─ agenda ◄──── its waker
//! ```
//!
//! What a peer can make it hold is bounded: one read, one frame and one header block, the windows, the
//! calls that [`Limits`] allows, one piece of each answer, and what one write left unsent. So is the
//! work that it does before the thread's other tasks get their turn.
//!
//! It pushes nothing, ignores priorities and a request's trailers, and does not compress the headers
//! that it sends.

mod agenda;
mod call;
mod frame;
mod head;
mod hpack;
mod incoming;
mod serve;
mod session;
mod window;

use bytes::Bytes;
use http::{Request, Response};
use http_body::Body;

pub use self::incoming::{Incoming, Reset};
pub use self::serve::serve;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Open at once. Any more are refused unseen.
    pub calls: u32,
    /// How much of its request a call may leave unread. At least HTTP/2's default of 65,535.
    pub call_window_bytes: u32,
    /// The same for all calls together.
    pub connection_window_bytes: u32,
}

/// Answers calls. A future or a body is dropped if the client cancels its call or goes away.
/// A call is polled with the same waker for as long as it lasts.
pub trait Service {
    type Future: Future<Output = Response<Self::Body>>;
    /// It is asked for its next piece only when the last has been sent. An error resets the call.
    type Body: Body<Data = Bytes> + Unpin;

    fn call(&mut self, request: Request<Incoming>) -> Self::Future;

    /// Is told the decoded size of every block of headers, even of one that begins no call. A few bytes
    /// can stand for thousands. False ends the connection.
    fn charge_headers(&mut self, _bytes: usize) -> bool {
        true
    }
}

/// A service, and a function that does its [`Service::charge_headers`].
pub struct Metered<S, M>(pub S, pub M);

impl<S: Service, M: FnMut(usize) -> bool> Service for Metered<S, M> {
    type Future = S::Future;
    type Body = S::Body;

    fn call(&mut self, request: Request<Incoming>) -> S::Future {
        self.0.call(request)
    }

    fn charge_headers(&mut self, bytes: usize) -> bool {
        self.1(bytes)
    }
}

impl<S, F, B> Service for S
where
    S: FnMut(Request<Incoming>) -> F,
    F: Future<Output = Response<B>>,
    B: Body<Data = Bytes> + Unpin,
{
    type Future = F;
    type Body = B;

    fn call(&mut self, request: Request<Incoming>) -> F {
        self(request)
    }
}
