//! What the node measures of its own condition, and the [`Health`] that it makes of that.

use std::time::Duration;

use flotilla_types::{Moment, Now};

use super::traffic::Traffic;
use crate::health::Health;

pub struct Vitals {
    pub now: Now,
    pub awake: AwakeClock,
    pub health: Health,
    pub traffic: Traffic,
    pub fetches: Fetches,
    /// On the awake clock.
    pub disk_slow_until: Moment,
    pub free_bytes: u64,
    pub told_to_retire: bool,
}

impl Vitals {
    pub fn new(now: Now, beat_interval: Duration) -> Vitals {
        Vitals {
            now,
            awake: AwakeClock::new(now.moment, beat_interval),
            health: Health::default(),
            traffic: Traffic::default(),
            fetches: Fetches::default(),
            disk_slow_until: Moment(0),
            free_bytes: u64::MAX,
            told_to_retire: false,
        }
    }
}

/// A clock that runs only while this process does.
///
/// Silence and slow syncs are measured on it. A node that was paused or starved therefore does not
/// wake up to accuse its neighbours, or its disk, of the time that it lost itself.
pub struct AwakeClock {
    last_seen: Moment,
    now: Moment,
    longest_step: Duration,
}

impl AwakeClock {
    /// The host takes a turn at least every `beat_interval`.
    pub fn new(now: Moment, beat_interval: Duration) -> AwakeClock {
        AwakeClock { last_seen: now, now, longest_step: beat_interval * 3 / 2 }
    }

    pub fn advance(&mut self, to: Moment) -> Moment {
        self.now = self.now + (to - self.last_seen).min(self.longest_step);
        self.last_seen = self.last_seen.max(to);
        self.now
    }

    pub fn now(&self) -> Moment {
        self.now
    }
}

/// The reads of the engine that replicas are waiting for. A disk can hang with no sync under way.
#[derive(Default)]
pub struct Fetches {
    open: usize,
    progress_at: Moment,
}

impl Fetches {
    pub fn begin(&mut self, count: usize, awake: Moment) {
        if self.open == 0 {
            self.progress_at = awake;
        }
        self.open += count;
    }

    pub fn end(&mut self, awake: Moment) {
        self.open -= 1;
        self.progress_at = awake;
    }

    /// Since any last ended, so that a long queue which moves is not taken for a stall.
    pub fn stuck_for(&self, awake: Moment) -> Duration {
        if self.open > 0 { awake - self.progress_at } else { Duration::ZERO }
    }
}
