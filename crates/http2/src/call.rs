//! One call, which HTTP/2 calls a stream: from its service's future to the frames of its answer.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::{Buf, Bytes};
use http_body::Body;

use crate::agenda::Slot;
use crate::frame::{Code, Output, USUAL_BYTES};
use crate::window::{ReceiveWindow, SendWindows};
use crate::{Service, head};

pub struct Call<S: Service> {
    pub slot: Arc<Slot>,
    waker: Waker,
    /// `None` once the request has ended.
    pub window: Option<ReceiveWindow>,
    /// What its `content-length` has yet to bring.
    pub bytes_due: Option<u64>,
    pub has_run: bool,
    /// What its headers are charged, until its answer begins.
    pub header_bytes: usize,
    /// See [`SendWindows`].
    pub credit: i64,
    /// Whether it is in line for the connection's window.
    pub is_starved: bool,
    /// What the windows held back of the answer's last piece.
    unsent: Bytes,
    answer: Answer<S>,
}

enum Answer<S: Service> {
    Awaited(Pin<Box<S::Future>>),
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
    pub fn new(
        slot: Arc<Slot>,
        window: Option<ReceiveWindow>,
        bytes_due: Option<u64>,
        header_bytes: usize,
        answer: S::Future,
    ) -> Call<S> {
        Call {
            waker: slot.clone().into(),
            slot,
            window,
            bytes_due,
            has_run: false,
            header_bytes,
            credit: 0,
            is_starved: false,
            unsent: Bytes::new(),
            answer: Answer::Awaited(Box::pin(answer)),
        }
    }

    /// Returns whether so many more bytes of its request agree with its `content-length`.
    pub fn count_received(&mut self, bytes: usize, ends: bool) -> bool {
        let Some(due) = self.bytes_due else { return true };
        self.bytes_due = due.checked_sub(bytes as u64);
        self.bytes_due.is_some_and(|due| due == 0 || !ends)
    }

    pub fn is_answering(&self) -> bool {
        matches!(self.answer, Answer::Begun(_))
    }

    pub fn is_held_back(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// Sends as much of the answer as is ready and has room.
    pub fn run(&mut self, stream: u32, windows: &mut SendWindows, out: &mut Output) -> Stop {
        while !out.is_full() {
            let stop = match self.is_held_back() {
                true => self.send_data(stream, windows, out),
                false => self.poll_answer(stream, out),
            };
            if let Some(stop) = stop {
                return stop;
            }
        }
        Stop::OutputFull
    }

    fn send_data(
        &mut self,
        stream: u32,
        windows: &mut SendWindows,
        out: &mut Output,
    ) -> Option<Stop> {
        let room = match (windows.initial + self.credit, windows.connection) {
            (..=0, _) => return Some(Stop::Waiting),
            (_, ..=0) => return Some(Stop::Starved),
            (own, shared) => own.min(shared) as usize,
        };
        let bytes = self.unsent.len().min(room).min(USUAL_BYTES);
        out.data(stream, &self.unsent[..bytes], false);
        self.credit -= bytes as i64;
        windows.connection -= bytes as i64;
        self.unsent.advance(bytes);
        if self.unsent.is_empty() {
            // Even an empty slice would keep the piece's memory.
            self.unsent = Bytes::new();
        }
        None
    }

    fn poll_answer(&mut self, stream: u32, out: &mut Output) -> Option<Stop> {
        let context = &mut Context::from_waker(&self.waker);
        let ends = match &mut self.answer {
            Answer::Awaited(future) => {
                let Poll::Ready(response) = future.as_mut().poll(context) else {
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
                        self.unsent = piece.into_data().unwrap_or_default();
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

impl<S: Service> Drop for Call<S> {
    fn drop(&mut self) {
        self.slot.inbox.lock().abandon();
    }
}
