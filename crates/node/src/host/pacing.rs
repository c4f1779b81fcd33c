//! How long the host thread lets work gather between turns.
//!
//! A turn costs a frame to each neighbour, a sync and some wake-ups, however little it carries.
//! Waiting shares that cost among more requests, but only helps if there are others to wait for.
//! So the gap grows with the number of requests in flight, and a lone request never waits.

use std::time::Duration;

/// With this many requests in flight, or fewer, turns follow each other at once.
const FEW: f64 = 4.0;
/// With this many, the gap is at its longest.
const MANY: f64 = 64.0;
/// A shorter sleep would cost more than it saves.
const SHORTEST_GAP: Duration = Duration::from_micros(50);

pub struct Pacer {
    configured: Option<Duration>,
    longest_gap: Duration,
    /// Averaged over the last several turns.
    in_flight: f64,
}

impl Pacer {
    pub fn new(longest_gap: Option<Duration>) -> Pacer {
        Pacer { configured: longest_gap, longest_gap: Duration::ZERO, in_flight: 0.0 }
    }

    /// More neighbours mean more frames in each turn, and so call for fewer turns.
    pub fn set_neighbours(&mut self, neighbours: usize) {
        let usual = Duration::from_micros(250) * neighbours.clamp(4, 10) as u32;
        self.longest_gap = self.configured.unwrap_or(usual);
    }

    /// The least time from the start of this turn to the start of the next.
    pub fn gap(&mut self, in_flight: usize) -> Duration {
        self.in_flight += ((in_flight as f64).min(2.0 * MANY) - self.in_flight) / 8.0;
        let gap = self.longest_gap.mul_f64(((self.in_flight - FEW) / (MANY - FEW)).clamp(0.0, 1.0));
        if gap < SHORTEST_GAP { Duration::ZERO } else { gap }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_is_paced_and_a_lone_writer_is_not() {
        let mut pacer = Pacer::new(None);
        pacer.set_neighbours(2);
        let mut settle = |in_flight| (0..50).map(|_| pacer.gap(in_flight)).last().unwrap();
        assert_eq!(settle(1), Duration::ZERO);
        assert_eq!(settle(1000), Duration::from_millis(1));
        assert_eq!(settle(1), Duration::ZERO);
    }
}
