//! One call, which HTTP/2 calls a stream: from its service's future, or its [row](crate::row), to the frames of its answer.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::{Buf, Bytes};
use http_body::Body;

use crate::agenda::Slot;
use crate::frame::{Code, Output, USUAL_BYTES};
use crate::row::Row;
use crate::window::{ReceiveWindow, SendWindows};
use crate::{Service, head};

pub struct Call<S: Service> {
    /// `None` once the request has ended.
    pub window: Option<ReceiveWindow>,
    /// What its `content-length` has yet to bring.
    pub bytes_due: Option<u64>,
    /// Whether it is in line for the connection's window.
    pub is_starved: bool,
    pub sending: Sending,
    pub work: Work<S>,
}

pub enum Work<S: Service> {
    Polled(Polled<S>),
    Row(Row<S::Row>),
}

#[derive(Default)]
pub struct Sending {
    /// See [`SendWindows`].
    pub credit: i64,
    /// What the windows held back of the answer's last piece.
    pub unsent: Bytes,
}

/// A call that is answered by a future, and then by its body.
pub struct Polled<S: Service> {
    pub slot: Arc<Slot>,
    waker: Waker,
    pub has_run: bool,
    /// What its headers are charged, until its answer begins.
    pub header_bytes: usize,
    answer: Answer<S>,
}

enum Answer<S: Service> {
    Awaited(S::Future),
    Begun(S::Body),
}

/// Why a call stopped.
pub enum Stop {
    /// For its waker, or for its own window.
    Waiting,
    /// For the connection's window.
    Starved,
    OutputFull,
    Ended(Code),
}

impl<S: Service> Call<S> {
    /// Returns whether so many more bytes of its request agree with its `content-length`.
    pub fn count_received(&mut self, bytes: usize, ends: bool) -> bool {
        let Some(due) = self.bytes_due else { return true };
        self.bytes_due = due.checked_sub(bytes as u64);
        self.bytes_due.is_some_and(|due| due == 0 || !ends)
    }

    /// Returns whether it was not due yet, in which case the caller must queue it.
    pub fn make_due(&mut self) -> bool {
        match &mut self.work {
            Work::Polled(polled) => polled.slot.make_due(),
            Work::Row(row) => !std::mem::replace(&mut row.is_due, true),
        }
    }

    /// Call it when it leaves the queue.
    pub fn begin_run(&mut self) {
        match &mut self.work {
            Work::Polled(polled) => polled.slot.begin_poll(),
            Work::Row(row) => row.is_due = false,
        }
    }
}

impl Sending {
    pub fn is_held_back(&self) -> bool {
        !self.unsent.is_empty()
    }

    pub fn room(&self, windows: &SendWindows) -> i64 {
        (windows.initial + self.credit).min(windows.connection)
    }

    pub fn spend(&mut self, bytes: usize, windows: &mut SendWindows) {
        self.credit -= bytes as i64;
        windows.connection -= bytes as i64;
    }

    /// `None` if all that was held back has been sent, and the output has room for more.
    pub fn catch_up(
        &mut self,
        stream: u32,
        windows: &mut SendWindows,
        out: &mut Output,
    ) -> Option<Stop> {
        while !out.is_full() {
            let room = match self.room(windows) {
                _ if !self.is_held_back() => return None,
                room @ 1.. => room as usize,
                _ if windows.initial + self.credit > 0 => return Some(Stop::Starved),
                _ => return Some(Stop::Waiting),
            };
            let bytes = self.unsent.len().min(room).min(USUAL_BYTES);
            out.data(stream, &self.unsent[..bytes], false);
            self.spend(bytes, windows);
            self.unsent.advance(bytes);
            if self.unsent.is_empty() {
                // Even an empty slice would keep the piece's memory.
                self.unsent = Bytes::new();
            }
        }
        Some(Stop::OutputFull)
    }
}

impl<S: Service> Polled<S> {
    pub fn new(slot: Arc<Slot>, header_bytes: usize, answer: S::Future) -> Polled<S> {
        let (waker, answer) = (slot.clone().into(), Answer::Awaited(answer));
        Polled { waker, slot, has_run: false, header_bytes, answer }
    }

    pub fn is_answering(&self) -> bool {
        matches!(self.answer, Answer::Begun(_))
    }

    /// Sends as much of the answer as is ready and has room.
    pub fn run(
        &mut self,
        stream: u32,
        sending: &mut Sending,
        windows: &mut SendWindows,
        out: &mut Output,
    ) -> Stop {
        loop {
            let stop = sending.catch_up(stream, windows, out);
            if let Some(stop) = stop.or_else(|| self.poll_answer(stream, sending, out)) {
                return stop;
            }
        }
    }

    fn poll_answer(
        &mut self,
        stream: u32,
        sending: &mut Sending,
        out: &mut Output,
    ) -> Option<Stop> {
        let context = &mut Context::from_waker(&self.waker);
        let ends = match &mut self.answer {
            Answer::Awaited(future) => {
                let Poll::Ready(response) = Pin::new(future).poll(context) else {
                    return Some(Stop::Waiting);
                };
                let (parts, body) = response.into_parts();
                let ends = body.is_end_stream();
                out.headers(stream, &head::encode(Some(parts.status), &parts.headers), ends);
                self.answer = Answer::Begun(body);
                ends
            }
            Answer::Begun(body) => match Pin::new(body).poll_frame(context) {
                Poll::Pending => return Some(Stop::Waiting),
                Poll::Ready(Some(Err(_))) => return Some(Stop::Ended(Code::Internal)),
                Poll::Ready(Some(Ok(piece))) => match piece.into_trailers() {
                    Ok(trailers) => {
                        out.headers(stream, &head::encode(None, &trailers), true);
                        true
                    }
                    Err(piece) => {
                        sending.unsent = piece.into_data().unwrap_or_default();
                        false
                    }
                },
                Poll::Ready(None) => {
                    out.data(stream, &[], true);
                    true
                }
            },
        };
        ends.then_some(Stop::Ended(Code::NoError))
    }
}

impl<S: Service> Drop for Polled<S> {
    fn drop(&mut self) {
        self.slot.inbox.lock().abandon();
    }
}
