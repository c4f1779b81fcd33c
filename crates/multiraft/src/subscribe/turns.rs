//! Lets follows join on a stream whose watches alone keep its client busy.
//!
//! A record is sent only while it is fresh, so a follow must be read when its client is ready for it. That
//! moment never comes if a watch always has an event waiting. So watches are held back half of the time.

use flotilla_types::Moment;

use super::LONGEST_WAIT;

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Turn {
    #[default]
    Anyones,
    /// A follow has been passed over each time that the client has asked.
    Watches {
        until: Moment,
    },
    Follows {
        until: Moment,
    },
}

impl Turn {
    /// Call it each time that the client can take a message.
    pub fn advance(&mut self, now: Moment, follow_is_joining: bool, watch_has_events: bool) {
        *self = match *self {
            _ if !follow_is_joining => Turn::Anyones,
            Turn::Follows { until } if now < until => return,
            _ if !watch_has_events => Turn::Anyones,
            Turn::Watches { until } if now < until => return,
            Turn::Watches { .. } => Turn::Follows { until: now + LONGEST_WAIT },
            Turn::Anyones | Turn::Follows { .. } => Turn::Watches { until: now + LONGEST_WAIT },
        };
    }

    pub fn holds_watches_until(self) -> Option<Moment> {
        match self {
            Turn::Follows { until } => Some(until),
            Turn::Anyones | Turn::Watches { .. } => None,
        }
    }
}
