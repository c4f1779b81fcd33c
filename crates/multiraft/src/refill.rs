//! When a node whose engine is damaged beyond a few blocks gives up its data, to be refilled by its peers.
//!
//! ```text
//! NotNeeded ─► Waiting ─► Checking ─► Retiring ─► Due
//!                 ▲           │           │
//!                 └───────────┴───────────┘ not stoppable
//! ```
//!
//! It must be [stoppable](crate::stoppable) twice, the second time while it is retiring. A retiring
//! node tells others not to count on it, so of two neighbours at most one passes that check. The
//! first check only keeps a node that has long to wait from giving its leadership away each time.

use std::time::Duration;

use flotilla_types::Moment;

use crate::stoppable::{RoundNo, StoppableCheck};

/// The wait after a failed check is up to this long, and random, so that two neighbours take turns.
const LONGEST_WAIT: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Refill {
    NotNeeded,
    Waiting { until: Moment },
    Checking(RoundNo),
    Retiring(RoundNo),
    Due,
}

impl Refill {
    pub fn on_damage(&mut self, now: Moment) {
        if *self == Refill::NotNeeded {
            *self = Refill::Waiting { until: now };
        }
    }

    pub fn on_beat(&mut self, now: Moment, random: u64, check: &mut StoppableCheck) {
        let verdict = match *self {
            Refill::Checking(round) | Refill::Retiring(round) => check.verdict.since(round),
            _ => None,
        };
        let wait = Duration::from_micros(random % LONGEST_WAIT.as_micros() as u64);
        *self = match (*self, verdict) {
            (Refill::Waiting { until }, _) if until <= now => Refill::Checking(check.request()),
            (Refill::Checking(_), Some(Ok(()))) => Refill::Retiring(check.request()),
            (Refill::Retiring(_), Some(Ok(()))) => Refill::Due,
            (_, Some(Err(_))) => Refill::Waiting { until: now + wait },
            (unchanged, _) => unchanged,
        };
    }

    pub fn is_retiring(self) -> bool {
        matches!(self, Refill::Retiring(_) | Refill::Due)
    }
}
