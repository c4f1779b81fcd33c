//! The one timer on the write path. Requests leave when it fires.
//!
//! A frame costs both its ends a packet and a wake-up, and a batch costs a sync, however little they
//! carry. Waiting shares those costs, but only helps if there are other requests to wait for. So the
//! period grows with the requests in flight, and a lone request never waits.
//!
//! Appending, acknowledging, committing and answering happen at once, if the node can afford a turn
//! for each. As its loop or its cores fill, it works in *rounds* that grow longer. It *rests* until a round is over,
//! the period is at least a round, and once rounds are long its clients are asked to gather their calls too.
//! So a node gets cheaper as it gets busier. One with many neighbours for its cores always rests.
//!
//! A frame sent in a resting node's turn could not yet acknowledge what the turn has logged, and the next would leave
//! a whole period later. So the turn's sync ends the rest. Where the period is long, frames are *held* until then.
//! Where it is short, a round first logs and sends, and applies and answers in a second turn, while the disk works.
//! See journal/decisions/two-threads-on-two-cores.md.

use std::time::Duration;

use flotilla_types::{BatchNo, Moment};

use crate::Config;

/// From this many requests in flight to that many, the period grows from nothing to its longest.
const CROWD: [f64; 2] = [4.0, 32.0];
/// From this share of the loop or the cores in use to that, a round grows from nothing to its longest.
/// It grows with the square, since each further millisecond costs the same wait and saves less.
const BUSY: [f64; 2] = [0.55, 0.87];
const LONGEST_ROUND: Duration = Duration::from_micros(2250);
/// Checkpoints come and go within a few readings, and should not swing the round.
const READINGS_AVERAGED: f64 = 8.0;
/// The period that its neighbours call for, if they are few and if they are many.
const PERIOD_S: [f64; 2] = [0.001, 0.005];
/// As the period that its neighbours call for grows from this to that, so does the rest.
const SPARSE_S: [f64; 2] = [0.001, 0.003];
/// In a shorter period, a turn and its sync would seldom fit.
const HOLD_FROM: Duration = Duration::from_millis(3);
/// What one core sends cheaply, even on a small virtual machine.
const FRAMES_PER_CORE_S: f64 = 1000.0;
/// A shorter sleep would cost more than it saves.
const SHORTEST_WAIT: Duration = Duration::from_micros(50);
/// Clients are asked to gather their calls for four times as long as a round exceeds this. Those of one connection
/// come milliseconds apart, and they wait only once, where a write waits for about four rounds.
const GATHER_FROM: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Batching {
    fires_at: Moment,
    period: Duration,
    rest: Duration,
    /// Frames wait for this batch's sync, or at the longest for the next firing.
    held_for: Option<BatchNo>,
    /// Both are averaged over several readings.
    in_flight: f64,
    cpu_share: f64,
}

impl Batching {
    pub fn fires_at(&self) -> Moment {
        self.fires_at
    }

    /// Zero once a whole period has passed with nothing to send.
    pub fn period(&self, now: Moment) -> Duration {
        if now < self.fires_at + self.period { self.period } else { Duration::ZERO }
    }

    /// For a turn that began at `now`. No rest outlasts the timer.
    pub fn rests_until(&self, now: Moment) -> Moment {
        (now + self.rest).min(self.fires_at)
    }

    pub fn is_holding(&self) -> bool {
        self.held_for.is_some()
    }

    /// Whether it rests, and can still afford a second frame to each neighbour in a period.
    pub fn has_short_rounds(&self) -> bool {
        !self.rest.is_zero() && self.period < HOLD_FROM
    }

    /// Whether a sync's report ends the rest.
    pub fn wakes_for_sync(&self) -> bool {
        self.is_holding() || self.has_short_rounds()
    }

    /// Whether this turn's frames are held. They are only if the disk keeps up with the timer, so that
    /// nothing is unsynced but the batch of this very firing.
    pub fn hold(&mut self, now: Moment, fires: bool, synced: BatchNo, issued: BatchNo) -> bool {
        let may_begin = fires && self.period >= HOLD_FROM && self.rest == self.period;
        self.held_for = match self.held_for {
            Some(batch) => (!fires && synced < batch).then_some(batch),
            None => (may_begin && now < self.fires_at && issued == synced.next()).then_some(issued),
        };
        self.is_holding()
    }

    /// The loop can be full while other cores idle, and on one core the rest of the process can fill it.
    pub fn on_cpu_used(&mut self, process_share: f64, loop_share: f64) {
        self.cpu_share += (process_share.max(loop_share) - self.cpu_share) / READINGS_AVERAGED;
    }

    fn round(&self) -> Duration {
        part(LONGEST_ROUND, ramp(self.cpu_share, BUSY).powi(2))
    }

    pub fn gathering_period(&self) -> Duration {
        4 * self.round().saturating_sub(GATHER_FROM)
    }

    pub fn fire(&mut self, now: Moment, in_flight: usize, neighbours: usize, config: &Config) {
        self.in_flight += ((in_flight as f64).min(2.0 * CROWD[1]) - self.in_flight) / 8.0;
        let affordable_s = neighbours as f64 / (FRAMES_PER_CORE_S * config.cores as f64);
        let for_neighbours = Duration::from_secs_f64(affordable_s.clamp(PERIOD_S[0], PERIOD_S[1]));
        let longest = for_neighbours.max(self.round());
        self.period = part(config.batch_delay.unwrap_or(longest), ramp(self.in_flight, CROWD));
        self.rest =
            part(self.period, ramp(affordable_s, SPARSE_S)).max(self.round().min(self.period));
        self.fires_at = now + self.period;
    }
}

pub fn is_crowd(in_flight: usize) -> bool {
    in_flight as f64 >= CROWD[0]
}

/// 0 up to `low`, 1 from `high` on, and a straight line between.
fn ramp(value: f64, [low, high]: [f64; 2]) -> f64 {
    ((value - low) / (high - low)).clamp(0.0, 1.0)
}

fn part(whole: Duration, share: f64) -> Duration {
    Some(whole.mul_f64(share)).filter(|&wait| wait >= SHORTEST_WAIT).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_waits_only_for_a_crowd_and_rests_only_if_it_must() {
        // In flight, neighbours, cores, CPU in use; the period and the rest, in microseconds.
        let cases = [
            ((1, 16, 1, 0.9), (0, 0)),
            ((1000, 2, 4, 0.4), (1000, 0)),
            ((1000, 2, 4, 0.71), (1000, 562)),
            ((1000, 2, 4, 0.95), (2250, 2250)),
            ((1000, 16, 8, 0.1), (2000, 1000)),
            ((1000, 16, 2, 0.1), (5000, 5000)),
        ];
        for ((in_flight, neighbours, cores, cpu_share), expected) in cases {
            let (mut batching, config) = (Batching::default(), Config { cores, ..<_>::default() });
            for _ in 0..200 {
                batching.on_cpu_used(cpu_share, 0.0);
                batching.fire(Moment(0), in_flight, neighbours, &config);
            }
            assert_eq!((batching.fires_at().0, batching.rests_until(Moment(0)).0), expected);
        }
    }

    #[test]
    fn clients_are_asked_to_gather_only_while_the_cpu_is_nearly_full() {
        let mut batching = Batching::default();
        for (cpu_share, millis) in [(0.5, 0), (0.75, 0), (0.95, 5), (0.5, 0)] {
            (0..50).for_each(|_| batching.on_cpu_used(cpu_share, 0.0));
            assert_eq!(batching.gathering_period(), Duration::from_millis(millis));
        }
    }

    #[test]
    fn a_full_loop_rests_however_idle_the_other_cores_are() {
        let (mut batching, config) = (Batching::default(), Config { cores: 8, ..<_>::default() });
        for _ in 0..50 {
            batching.on_cpu_used(0.2, 0.95);
            batching.fire(Moment(0), 1000, 2, &config);
        }
        assert_eq!((batching.fires_at().0, batching.rests_until(Moment(0)).0), (2250, 2250));
    }

    #[test]
    fn a_sync_ends_a_rest_unless_that_would_double_the_frames_to_many_neighbours() {
        for (neighbours, cpu_share, wakes) in [(2, 0.3, false), (2, 0.95, true), (16, 0.95, false)]
        {
            let (mut batching, config) =
                (Batching::default(), Config { cores: 2, ..<_>::default() });
            for _ in 0..50 {
                batching.on_cpu_used(cpu_share, 0.0);
                batching.fire(Moment(0), 1000, neighbours, &config);
            }
            assert_eq!(batching.wakes_for_sync(), wakes);
        }
    }

    #[test]
    fn frames_are_held_for_one_sync_and_never_past_the_next_firing() {
        let (mut batching, config) = (Batching::default(), Config { cores: 1, ..<_>::default() });
        (0..50).for_each(|_| batching.fire(Moment(0), 1000, 16, &config));
        // Whether the turn fires, the batches synced and issued by its end, and whether it holds.
        let quick_disk = [(true, 0, 1, true), (false, 0, 1, true), (false, 1, 2, false)];
        let slow_disk = [(true, 2, 3, true), (true, 2, 4, false), (true, 3, 5, false)];
        let only_reads = [(true, 5, 5, false), (true, 5, 6, true), (true, 6, 7, false)];
        for (fires, synced, issued, holds) in [quick_disk, slow_disk, only_reads].concat() {
            assert_eq!(batching.hold(Moment(0), fires, BatchNo(synced), BatchNo(issued)), holds);
        }
    }
}
