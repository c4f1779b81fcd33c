//! How much of large appends a link may have been given and not yet have sent.
//!
//! That is about what it carries in [`QUEUE_TIME`], as in Linux's byte queue limits. It goes only by the
//! local socket, so neither a long round trip nor a busy node is taken for a narrow link.

use std::time::Duration;

use flotilla_types::Awake;

use crate::Config;

/// How long a small write may queue behind large ones, besides what the network holds.
pub const QUEUE_TIME: Duration = Duration::from_millis(20);

pub struct Allowance {
    bytes: usize,
    least_bytes: usize,
    most_bytes: usize,
    /// What the driver last reported, and what has been spent since.
    unsent_bytes: usize,
    /// Since when the link has never run dry, and what it has sent meanwhile.
    busy: Option<(Awake, usize)>,
    /// Some has been spent since the last frame left.
    has_spent: bool,
}

impl Allowance {
    pub fn new(config: &Config) -> Allowance {
        let (least_bytes, most_bytes) = (config.large_append_bytes / 8, config.link_queue_bytes);
        Allowance {
            bytes: least_bytes,
            least_bytes,
            most_bytes,
            unsent_bytes: 0,
            busy: None,
            has_spent: false,
        }
    }

    pub fn room(&self) -> usize {
        self.bytes.saturating_sub(self.unsent_bytes)
    }

    pub fn is_worth_a_frame(&self) -> bool {
        2 * self.room() >= self.bytes
    }

    pub fn spend(&mut self, bytes: usize) {
        self.unsent_bytes += bytes;
        self.has_spent |= bytes > 0;
    }

    pub fn take_spent(&mut self) -> bool {
        std::mem::take(&mut self.has_spent)
    }

    pub fn on_unsent(&mut self, unsent_bytes: usize, is_more_waiting: bool, awake: Awake) {
        let before = std::mem::replace(&mut self.unsent_bytes, unsent_bytes);
        let just_sent = before.saturating_sub(unsent_bytes);
        self.busy = match self.busy {
            _ if unsent_bytes == 0 => {
                self.bytes *= if is_more_waiting { 2 } else { 1 };
                None
            }
            Some((since, sent)) if awake < since + QUEUE_TIME => Some((since, sent + just_sent)),
            Some((since, sent)) => {
                let carried =
                    (sent + just_sent) as f64 * QUEUE_TIME.div_duration_f64(awake - since);
                // By halves, since the peer may only have paused.
                self.bytes = (carried as usize).max(self.bytes / 2);
                Some((awake, 0))
            }
            None => Some((awake, 0)),
        };
        self.bytes = self.bytes.min(self.most_bytes).max(self.least_bytes);
    }
}
