//! A time in which a client is asked to begin no calls, by a limit of zero streams (RFC 9113, section 6.5.2).
//!
//! Its library keeps them meanwhile, so those whose time runs out cost the server nothing. The rest arrive
//! together afterwards, and their timeouts do not show that they have waited. Open calls go on all the while,
//! and a call that is begun regardless is taken as usual.

use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep};

/// From the first read after a respite, until the client has probably sent all that it kept.
const DRAINS_WITHIN: Duration = Duration::from_millis(20);

#[derive(Default)]
pub enum Respite {
    #[default]
    None,
    Lasting {
        length: Duration,
        timer: Pin<Box<Sleep>>,
    },
    Draining {
        length: Duration,
        until: Option<Instant>,
    },
}

impl Respite {
    pub fn lasting(length: Duration) -> Respite {
        Respite::Lasting { length, timer: Box::pin(sleep(length)) }
    }

    pub fn is_over(&self) -> bool {
        matches!(self, Respite::None)
    }

    /// Returns true once, when the client may begin calls again.
    pub fn poll_end(&mut self, context: &mut Context) -> bool {
        let Respite::Lasting { length, timer } = self else { return false };
        let has_ended = timer.as_mut().poll(context).is_ready();
        if has_ended {
            *self = Respite::Draining { length: *length, until: None };
        }
        has_ended
    }

    /// Returns how long the client may have kept the calls of a read.
    pub fn on_read(&mut self, now: Instant) -> Duration {
        if let Respite::Draining { length, until } = self {
            if now < *until.get_or_insert(now + DRAINS_WITHIN.mul_f64(crate::knob!("DRAIN", 1.0))) {
                return *length;
            }
            *self = Respite::None;
        }
        Duration::ZERO
    }
}
