//! A *row* is a call that is only an entry in its connection's table: it has no request object, future, waker or timer.
//!
//! Its service is given a [`Turn`] whenever there may be something to do. In that it reads the request where it lies
//! in the read buffer, and writes the answer straight into the output. While a row's answer has no room, its request
//! is kept from it and counts against the windows, so a client that stops reading stops being served.

use std::time::Duration;

use bytes::{Bytes, BytesMut};
use tokio::time::Instant;

use crate::Service;
use crate::call::Sending;
use crate::frame::{Code, Output, USUAL_BYTES};
use crate::head::Block;
use crate::window::SendWindows;

/// The most that a row is given in one turn, of a request that has been kept from it.
const PIECE_BYTES: usize = 64 << 10;

pub struct Row<R> {
    pub state: R,
    /// What has come while its answer had no room.
    pub unread: BytesMut,
    /// So that it is in the queue only once.
    pub is_due: bool,
    pub alarm: Option<Instant>,
}

impl<R> Row<R> {
    pub fn new(state: R) -> Row<R> {
        Row { state, unread: BytesMut::new(), is_due: false, alarm: None }
    }

    pub fn take_piece(&mut self) -> BytesMut {
        match self.unread.len() {
            ..=PIECE_BYTES => std::mem::take(&mut self.unread),
            _ => self.unread.split_to(PIECE_BYTES),
        }
    }
}

/// What a row can see and do. Once it has ended, been reset or been handed over, it must do no more.
pub struct Turn<'a, S: Service> {
    pub stream: u32,
    /// The next bytes of its request. They are not offered again.
    pub request: &'a [u8],
    /// No more will follow these.
    pub has_request_ended: bool,
    /// See [`Glance::behind_for`](crate::Glance::behind_for).
    pub behind_for: Duration,
    /// The client has been asked to go.
    pub is_closing: bool,
    /// When it wants another turn. That may come earlier, and a little later.
    pub alarm: &'a mut Option<Instant>,
    pub(crate) sending: &'a mut Sending,
    pub(crate) windows: &'a mut SendWindows,
    pub(crate) out: &'a mut Output,
    pub(crate) next: Next<S::Future>,
}

pub enum Next<F> {
    Wait,
    RunAgain,
    Ended(Code),
    HandedOver(F),
}

impl<S: Service> Turn<'_, S> {
    /// Whether anything may be sent. It may at the start of [`Service::run_row`].
    pub fn has_room(&self) -> bool {
        !self.sending.is_held_back() && !self.out.is_full()
    }

    /// Whether so many bytes can be [sent now](Self::send_now).
    pub fn fits(&self, bytes: usize) -> bool {
        self.has_room() && bytes <= USUAL_BYTES && bytes as i64 <= self.sending.room(self.windows)
    }

    pub fn send_headers(&mut self, headers: &Block) {
        self.out.headers(self.stream, &headers.0, false);
    }

    /// The parts make one frame, which must have been found to fit.
    pub fn send_now(&mut self, parts: &[&[u8]]) {
        let bytes = parts.iter().map(|part| part.len()).sum();
        assert!(!self.sending.is_held_back() && bytes as i64 <= self.sending.room(self.windows));
        self.sending.spend(bytes, self.windows);
        self.out.data_in_parts(self.stream, parts);
    }

    /// Its next turn comes when all of `piece` has been sent.
    pub fn send(&mut self, piece: Bytes) {
        assert!(!self.sending.is_held_back(), "an answer is sent one piece at a time");
        self.sending.unsent = piece;
        self.run_again();
    }

    pub fn end(&mut self, trailers: &Block) {
        assert!(!self.sending.is_held_back(), "trailers follow all of the data");
        self.out.headers(self.stream, &trailers.0, true);
        self.next = Next::Ended(Code::NoError);
    }

    pub fn reset(&mut self) {
        self.next = Next::Ended(Code::Internal);
    }

    /// Asks for another turn, as soon as there is room.
    pub fn run_again(&mut self) {
        self.next = Next::RunAgain;
    }

    /// Leaves the whole answer to a future. The rest of the request is dropped, and so is the row.
    pub fn hand_over(&mut self, answer: S::Future) {
        self.next = Next::HandedOver(answer);
    }
}
