//! Lets subscriptions join on a stream whose watches alone keep its client busy.
//!
//! A page is sent only while it is fresh, so it must be read when its client is ready for it. That moment
//! never comes if a watch always has an event waiting. So watches' changes are held back half of the time.

use flotilla_types::Moment;

use super::LONGEST_WAIT;

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Turn {
    #[default]
    Anyones,
    /// One that is joining has been passed over each time that the client has asked.
    Watches {
        until: Moment,
    },
    Joiners {
        until: Moment,
    },
}

impl Turn {
    /// Call it each time that the client can take a message.
    pub fn advance(&mut self, now: Moment, any_is_joining: bool, watch_has_events: bool) {
        *self = match *self {
            _ if !any_is_joining => Turn::Anyones,
            Turn::Joiners { until } if now < until => return,
            _ if !watch_has_events => Turn::Anyones,
            Turn::Watches { until } if now < until => return,
            Turn::Watches { .. } => Turn::Joiners { until: now + LONGEST_WAIT },
            Turn::Anyones | Turn::Joiners { .. } => Turn::Watches { until: now + LONGEST_WAIT },
        };
    }

    pub fn holds_watches_until(self) -> Option<Moment> {
        match self {
            Turn::Joiners { until } => Some(until),
            Turn::Anyones | Turn::Watches { .. } => None,
        }
    }
}
