//! An HTTP/2 server (RFC 9113) for gRPC, made for many connections that each say little.
//!
//! A connection and all its calls are polled as one, so one task can own any number of connections. Bytes go from
//! the socket to a call, and from a call to the socket, with no queue of frames between, and whatever is ready leaves
//! in one write. A call is either a [row](Turn), or a request that a future answers.
//! A quiet connection holds no buffer. journal/decisions/http2.md compares it with hyper.
//!
//! ```text
//!                      ┌──────► a row's turn
//! socket ─► frame ─► session ─► hpack, head ─► Service::begin, or else Service::call
//!    ▲                 │  └───► incoming ────► the call's future, and then its body
//!    └── connection ◄──┴─ call ◄─ agenda ◄──── its waker
//! ```
//!
//! What a peer can make it hold is bounded: one read, one frame and one header block, the windows, the
//! calls that [`Limits`] allows, a few thousand refusals, one piece of each answer, and what one write
//! left unsent. [The service is told](Service::charge_unread) how much that is. The work that it does before the
//! thread's other tasks get their turn is bounded too.
//!
//! It pushes nothing, ignores priorities and a request's trailers, and of the headers that it sends
//! compresses only runs of refusals.

mod agenda;
mod call;
mod connection;
mod frame;
mod head;
mod held;
mod hpack;
mod huffman;
mod incoming;
mod refusals;
mod respite;
mod row;
mod session;
mod socket;
mod table;
mod window;

use std::pin::Pin;
use std::time::Duration;

use bytes::Bytes;
use http::{Request, Response};
use http_body::Body;

pub use self::connection::{Connection, serve};
pub use self::head::{Block, Glance};
pub use self::incoming::{Incoming, Reset};
pub use self::refusals::Refusal;
pub use self::row::Turn;
pub use self::socket::Socket;

/// Frames and header blocks, for the load generator's end of a connection.
pub mod wire {
    pub use crate::frame::{
        Code, Frame, HEADER_BYTES, Output, PREFACE, USUAL_BYTES, Violation, setting,
    };
    pub use crate::hpack::{Decoder, Text, encode};
}

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Open at once. Any more are refused unseen.
    pub calls: u32,
    /// How much of its request a call may leave unread. At least HTTP/2's default of 65,535.
    pub call_window_bytes: u32,
    /// The same for all calls together.
    pub connection_window_bytes: u32,
}

/// How a call begins, if it needs no request object.
pub enum Start<S: Service> {
    Row(S::Row),
    /// Its request is dropped as it comes.
    Answered(S::Future),
}

/// Answers calls. A row, a future or a body is dropped if the client cancels its call or goes away.
/// A call is polled with the same waker for as long as it lasts.
pub trait Service: Sized {
    type Future: Future<Output = Response<Self::Body>> + Unpin;
    /// It is asked for its next piece only when the last has been sent. An error resets the call.
    type Body: Body<Data = Bytes> + Unpin;
    type Row;
    /// What the rows of many connections have in common. Whoever polls a connection lends it.
    type Shared;

    /// `None` leaves it to [`Self::call`].
    fn begin(&mut self, _: &mut Self::Shared, _stream: u32, _call: &Glance) -> Option<Start<Self>> {
        None
    }

    /// A row's turn comes when it has begun, when more of its request has come, when its last piece has been sent,
    /// at its alarm, when the connection begins to close, and when it has asked. It always waits for room to answer.
    fn run_row(&mut self, _: &mut Self::Shared, _row: &mut Self::Row, _turn: &mut Turn<Self>) {}

    fn call(&mut self, request: Request<Incoming>) -> Self::Future;

    /// Is asked before each call is made. It may give an answer in its place, and the longest that this
    /// is to be held back, so that the caller does not try again at once.
    fn refuse(&mut self, _call: &Glance) -> Option<(&'static Refusal, Duration)> {
        None
    }

    /// Is asked after each [`Self::refuse`], unless that call [was around a respite](Glance::is_around_respite).
    /// It may say for how long the client is to begin no more calls.
    fn ask_for_respite(&mut self) -> Option<Duration> {
        None
    }

    /// Is told the decoded size of every block of headers, even of one that begins no call. A few bytes
    /// can stand for thousands. False ends the connection.
    fn charge_headers(&mut self, _bytes: usize) -> bool {
        true
    }

    /// Is told before each read how much memory the connection holds for what one end has yet to read or finish.
    /// While it returns false the socket is not read, and after 200 ms of that the connection is ended.
    fn charge_unread(&mut self, _bytes: usize) -> bool {
        true
    }

    /// Is asked when that has returned false. True ends the connection at once.
    fn is_overdrawn(&self) -> bool {
        false
    }
}

impl<S, F, B> Service for S
where
    S: FnMut(Request<Incoming>) -> F,
    F: Future<Output = Response<B>>,
    B: Body<Data = Bytes> + Unpin,
{
    type Future = Pin<Box<F>>;
    type Body = B;
    type Row = ();
    type Shared = ();

    fn call(&mut self, request: Request<Incoming>) -> Self::Future {
        Box::pin(self(request))
    }
}
