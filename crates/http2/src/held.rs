//! Holds back a client that makes its connection hold more memory than the service has room for: requests
//! that its calls leave unread, frames that it does not finish, large headers, and output that it does not read.
//!
//! A window cannot be taken back, so the socket is left unread instead. That also keeps the client's own
//! window updates from being seen, and the calls may be waiting for just those. So a pause must end: when
//! others have made room, or with the connection.

use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep};

use crate::Service;

/// So much may be held without being charged.
const FREE_BYTES: usize = 16 << 10;
const LONGEST_PAUSE: Duration = Duration::from_millis(200);
/// The room comes and goes with other connections, which wake nobody.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Held {
    charged_bytes: usize,
    paused_since: Option<Instant>,
    ask_again: Option<Pin<Box<Sleep>>>,
}

impl Held {
    /// Returns whether the socket may be read.
    pub fn charge(
        &mut self,
        bytes: usize,
        service: &mut impl Service,
        context: &mut Context,
    ) -> io::Result<bool> {
        let bytes = bytes.saturating_sub(FREE_BYTES);
        if std::mem::replace(&mut self.charged_bytes, bytes) == 0 && bytes == 0 {
            return Ok(true);
        }
        while self.ask_again.as_mut().is_none_or(|timer| timer.as_mut().poll(context).is_ready()) {
            self.ask_again = Some(Box::pin(sleep(ASK_AGAIN_AFTER)));
        }
        if service.charge_unread(bytes) || bytes == 0 {
            self.paused_since = None;
            return Ok(true);
        }
        let paused_for = self.paused_since.get_or_insert_with(Instant::now).elapsed();
        match paused_for < LONGEST_PAUSE && !service.is_overdrawn() {
            true => Ok(false),
            false => Err(io::Error::new(ErrorKind::OutOfMemory, "it holds too much memory")),
        }
    }
}
