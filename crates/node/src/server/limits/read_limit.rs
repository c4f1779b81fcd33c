//! Limits what is read from a connection that has shown no credentials.
//!
//! HTTP/2 works on frames that never become a call, so a limit on calls is not enough. Nor is this one,
//! since a byte can stand for a header of thousands: its [slot](super::slot) limits those too.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::time::{Sleep, sleep};

use crate::server::limits::slot::ConnectionSlot;

/// How long a connection lasts once it has reached the limit, so that its calls can be answered.
const GRACE: Duration = Duration::from_secs(1);

/// The default has been lifted.
#[derive(Default)]
pub struct ReadLimit {
    /// Until the limit is lifted.
    slot: Option<Arc<ConnectionSlot>>,
    grace: Option<Pin<Box<Sleep>>>,
}

impl ReadLimit {
    pub fn new(slot: Arc<ConnectionSlot>) -> ReadLimit {
        ReadLimit { slot: Some(slot), grace: None }
    }

    pub fn is_lifted(&self) -> bool {
        self.slot.is_none()
    }

    /// How many more bytes may be read, which is at least one.
    #[inline]
    pub fn poll_room(&mut self, context: &mut Context) -> Poll<io::Result<usize>> {
        match self.slot.as_deref().and_then(ConnectionSlot::read_limit) {
            None => {
                self.slot = None;
                Poll::Ready(Ok(usize::MAX))
            }
            // HTTP/2 now starts the calls that it has, one of which may lift the limit. It
            // reads again after each.
            Some(0) => {
                let grace = self.grace.get_or_insert_with(|| Box::pin(sleep(GRACE)));
                ready!(grace.as_mut().poll(context));
                Poll::Ready(Err(io::Error::other("too much was sent without credentials")))
            }
            Some(bytes) => Poll::Ready(Ok(bytes)),
        }
    }

    pub fn note_read(&self, bytes: usize) {
        self.slot.iter().for_each(|slot| slot.note_read(bytes));
    }
}
