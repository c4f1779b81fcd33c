//! How long the host thread lets work gather: between turns, between frames and between replies.
//!
//! A turn costs a sync and some wake-ups, and a frame costs both its ends a packet, however little
//! they carry. Waiting shares those costs among more requests, but only helps if there are others
//! to wait for. So the gaps grow with the requests in flight, and a lone request never waits.
//!
//! A write waits for a turn five times and for a frame only twice. So a node with many neighbours
//! for its cores keeps its turns frequent, and sends in only some of them.

use std::time::Duration;

/// With this many requests in flight, or fewer, turns follow each other at once.
const FEW: f64 = 4.0;
/// With this many, the gaps are at their longest.
const MANY: f64 = 64.0;
/// A shorter sleep would cost more than it saves.
const SHORTEST_GAP: Duration = Duration::from_micros(50);
/// What one core sends cheaply, even on a small virtual machine.
const FRAMES_PER_CORE_S: f64 = 1000.0;
/// The gap between a busy node's turns, if it can afford to send to everyone in each, and if not.
const QUICK_TURN: Duration = Duration::from_millis(1);
const SLOW_TURN: Duration = Duration::from_micros(1500);
/// Frames leave in every third turn at least.
const MOST_TURNS_PER_FRAME: f64 = 2.5;

/// Each is the least time from the start of one to the start of the next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Gaps {
    pub turn: Duration,
    /// To any one neighbour.
    pub frame: Duration,
    /// To all callers.
    pub replies: Duration,
}

pub struct Pacer {
    batch_delay: Option<Duration>,
    cores: usize,
    longest_turn_gap: Duration,
    longest_frame_gap: Duration,
    /// Averaged over the last several turns.
    in_flight: f64,
}

impl Pacer {
    pub fn new(batch_delay: Option<Duration>, cores: usize) -> Pacer {
        Pacer {
            batch_delay,
            cores,
            longest_turn_gap: Duration::ZERO,
            longest_frame_gap: Duration::ZERO,
            in_flight: 0.0,
        }
    }

    pub fn set_neighbours(&mut self, neighbours: usize) {
        let affordable = neighbours as f64 / (FRAMES_PER_CORE_S * self.cores as f64);
        let affordable = Duration::from_secs_f64(affordable);
        self.longest_turn_gap = self.batch_delay.unwrap_or(affordable.clamp(QUICK_TURN, SLOW_TURN));
        self.longest_frame_gap =
            affordable.min(self.longest_turn_gap.mul_f64(MOST_TURNS_PER_FRAME));
    }

    /// Call it once for each turn.
    pub fn gaps(&mut self, in_flight: usize) -> Gaps {
        self.in_flight += ((in_flight as f64).min(2.0 * MANY) - self.in_flight) / 8.0;
        let crowding = ((self.in_flight - FEW) / (MANY - FEW)).clamp(0.0, 1.0);
        let turn = self.longest_turn_gap.mul_f64(crowding);
        if turn < SHORTEST_GAP {
            return Gaps::default();
        }
        let frame = self.longest_frame_gap.mul_f64(crowding);
        Gaps { turn, frame, replies: frame / 2 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn settle(pacer: &mut Pacer, in_flight: usize) -> Gaps {
        (0..50).map(|_| pacer.gaps(in_flight)).last().unwrap()
    }

    #[test]
    fn a_crowd_is_paced_and_a_lone_writer_is_not() {
        let mut pacer = Pacer::new(None, 4);
        pacer.set_neighbours(2);
        assert_eq!(settle(&mut pacer, 1), Gaps::default());
        assert_eq!(settle(&mut pacer, 1000).turn, Duration::from_millis(1));
        assert_eq!(settle(&mut pacer, 1), Gaps::default());
    }

    #[test]
    fn frames_skip_turns_only_where_neighbours_outnumber_cores() {
        let skips = |cores, neighbours| {
            let mut pacer = Pacer::new(None, cores);
            pacer.set_neighbours(neighbours);
            let gaps = settle(&mut pacer, 1000);
            gaps.frame > gaps.turn
        };
        assert!(skips(2, 8) && !skips(4, 2));
    }
}
