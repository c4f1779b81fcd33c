//! Virtual time: what will happen, and when. Events due together happen in the order planned.

use std::collections::BTreeMap;
use std::time::Duration;

use flotilla_types::Moment;

pub(crate) struct Agenda<E> {
    now: Moment,
    planned: u64,
    events: BTreeMap<(Moment, u64), Box<E>>,
}

impl<E> Agenda<E> {
    pub fn new() -> Self {
        Agenda { now: Moment(0), planned: 0, events: BTreeMap::new() }
    }

    pub fn now(&self) -> Moment {
        self.now
    }

    pub fn at(&mut self, when: Moment, event: E) {
        self.planned += 1;
        self.events.insert((when.max(self.now), self.planned), Box::new(event));
    }

    pub fn after(&mut self, delay: Duration, event: E) {
        self.at(self.now + delay, event);
    }

    /// Moves the clock to the next event, or to `limit` if nothing happens by then.
    pub fn advance(&mut self, limit: Moment) -> Option<E> {
        let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= limit) else {
            self.now = self.now.max(limit);
            return None;
        };
        self.now = next.key().0;
        Some(*next.remove())
    }
}
