//! The one timer on the write path. Requests leave when it fires, and nothing else waits for it.
//!
//! A frame costs both its ends a packet and a wake-up, and a batch costs a sync, however little they
//! carry. Waiting shares those costs, but only helps if there are other requests to wait for. So the
//! period grows with the requests in flight, and a lone request never waits.

use std::time::Duration;

use flotilla_types::Moment;

use crate::Config;

/// With this many requests in flight, or fewer, the timer fires in every turn.
const FEW: f64 = 4.0;
/// With this many, its period is at its longest.
const MANY: f64 = 32.0;
/// A shorter sleep would cost more than it saves.
const SHORTEST_PERIOD: Duration = Duration::from_micros(50);
/// The longest period, unless the node has too many neighbours to send to each so often.
const USUAL_PERIOD: Duration = Duration::from_millis(1);
const LONGEST_PERIOD: Duration = Duration::from_millis(4);
/// What one core sends cheaply, even on a small virtual machine.
const FRAMES_PER_CORE_S: f64 = 1000.0;

#[derive(Default)]
pub struct Batching {
    fires_at: Moment,
    period: Duration,
    /// Averaged over the last several firings.
    in_flight: f64,
}

impl Batching {
    pub fn fires_at(&self) -> Moment {
        self.fires_at
    }

    pub fn period(&self) -> Duration {
        self.period
    }

    pub fn fire(&mut self, now: Moment, in_flight: usize, neighbours: usize, config: &Config) {
        self.in_flight += ((in_flight as f64).min(2.0 * MANY) - self.in_flight) / 8.0;
        let crowding = ((self.in_flight - FEW) / (MANY - FEW)).clamp(0.0, 1.0);
        let affordable = neighbours as f64 / (FRAMES_PER_CORE_S * config.cores as f64);
        let affordable = Duration::from_secs_f64(affordable).clamp(USUAL_PERIOD, LONGEST_PERIOD);
        let period = config.batch_delay.unwrap_or(affordable).mul_f64(crowding);
        self.period = if period < SHORTEST_PERIOD { Duration::ZERO } else { period };
        self.fires_at = now + self.period;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn period(in_flight: usize, neighbours: usize, cores: usize) -> Duration {
        let (mut batching, config) = (Batching::default(), Config { cores, ..Config::default() });
        (0..50).for_each(|_| batching.fire(Moment(0), in_flight, neighbours, &config));
        batching.period()
    }

    #[test]
    fn a_crowd_waits_and_a_lone_writer_does_not() {
        assert_eq!([period(1, 2, 4), period(1000, 2, 4)], [Duration::ZERO, USUAL_PERIOD]);
    }

    #[test]
    fn the_period_is_longer_only_where_neighbours_outnumber_cores() {
        assert!(period(1000, 8, 2) > period(1000, 8, 8));
        assert_eq!(period(1000, 8, 8), USUAL_PERIOD);
    }
}
