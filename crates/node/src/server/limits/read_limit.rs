//! Limits what is read from a connection that has shown no credentials.
//!
//! HTTP/2 works on frames that never become a call, so a limit on calls is not enough. Nor is this one,
//! since a byte can stand for a header of thousands: its [slot](super::slot) limits those too.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use flotilla_security::Stream;
use flotilla_types::prefetch::prefetch;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Sleep, sleep};

use crate::server::limits::slot::ConnectionSlot;

/// How long a connection lasts once it has reached the limit, so that its calls can be answered.
const GRACE: Duration = Duration::from_secs(1);

pub struct ReadLimited {
    stream: Stream,
    /// Until the limit is lifted.
    slot: Option<Arc<ConnectionSlot>>,
    grace: Option<Pin<Box<Sleep>>>,
}

impl ReadLimited {
    pub fn new(stream: Stream, slot: Arc<ConnectionSlot>) -> ReadLimited {
        ReadLimited { stream, slot: Some(slot), grace: None }
    }

    pub fn prefetch(&self) {
        if let Stream::Right(tls) = &self.stream {
            prefetch(&**tls);
        }
    }
}

impl AsyncRead for ReadLimited {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        match self.slot.as_deref().and_then(ConnectionSlot::read_limit) {
            None => {
                self.slot = None;
                Pin::new(&mut self.stream).poll_read(context, buffer)
            }
            // HTTP/2 now starts the calls that it has, one of which may lift the limit. It
            // reads again after each.
            Some(0) => {
                let grace = self.grace.get_or_insert_with(|| Box::pin(sleep(GRACE)));
                ready!(grace.as_mut().poll(context));
                Poll::Ready(Err(io::Error::other("too much was sent without credentials")))
            }
            Some(bytes) => {
                let bytes = bytes.min(buffer.remaining());
                let mut part = ReadBuf::new(buffer.initialize_unfilled_to(bytes));
                ready!(Pin::new(&mut self.stream).poll_read(context, &mut part))?;
                let bytes = part.filled().len();
                buffer.advance(bytes);
                self.slot.iter().for_each(|slot| slot.note_read(bytes));
                Poll::Ready(Ok(()))
            }
        }
    }
}

impl AsyncWrite for ReadLimited {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
