//! A request's body. What has arrived is kept in one buffer, however small its frames were, and
//! counts against the windows until it is read.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use bytes::Bytes;
use http_body::{Body, Frame};

use crate::agenda::Slot;

pub struct Incoming(pub(crate) Arc<Slot>);

#[derive(Debug, thiserror::Error)]
#[error("the call ended before its request did")]
pub struct Reset;

#[derive(Default)]
pub struct Inbox {
    unread: Vec<u8>,
    /// Since the windows were last repaid.
    read_bytes: usize,
    state: State,
    /// Only of a reader outside the call's own future and body, which are polled at each arrival.
    reader: Option<Waker>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Open,
    Whole,
    /// The reader or the call is gone.
    Abandoned,
}

impl Inbox {
    pub fn deliver(&mut self, data: &[u8], padding: usize, ends: bool) {
        self.read_bytes += padding;
        if self.state == State::Abandoned {
            self.read_bytes += data.len();
            return;
        }
        self.unread.extend_from_slice(data);
        self.state = if ends { State::Whole } else { State::Open };
        self.reader.take().into_iter().for_each(Waker::wake);
    }

    pub fn abandon(&mut self) {
        self.read_bytes += std::mem::take(&mut self.unread).len();
        self.state = State::Abandoned;
        self.reader.take().into_iter().for_each(Waker::wake);
    }

    pub fn take_read_bytes(&mut self) -> usize {
        std::mem::take(&mut self.read_bytes)
    }
}

impl Body for Incoming {
    type Data = Bytes;
    type Error = Reset;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Reset>>> {
        let is_elsewhere = !self.0.is_woken_by(context.waker());
        let mut inbox = self.0.inbox.lock();
        if !inbox.unread.is_empty() {
            inbox.read_bytes += inbox.unread.len();
            if is_elsewhere {
                self.0.wake_by_ref();
            }
            return Poll::Ready(Some(Ok(Frame::data(std::mem::take(&mut inbox.unread).into()))));
        }
        match inbox.state {
            State::Open => {
                inbox.reader = is_elsewhere.then(|| context.waker().clone());
                Poll::Pending
            }
            State::Whole => Poll::Ready(None),
            State::Abandoned => Poll::Ready(Some(Err(Reset))),
        }
    }

    fn is_end_stream(&self) -> bool {
        let inbox = self.0.inbox.lock();
        inbox.state == State::Whole && inbox.unread.is_empty()
    }
}

impl Drop for Incoming {
    fn drop(&mut self) {
        let mut inbox = self.0.inbox.lock();
        if !inbox.unread.is_empty() {
            self.0.wake_by_ref();
        }
        inbox.reader = None;
        inbox.abandon();
    }
}
