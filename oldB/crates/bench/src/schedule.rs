//! When requests are due. Nothing that the cluster does can change it.

use std::time::Duration;

use rand::RngExt;
use rand::rngs::SmallRng;
use rand_distr::Exp1;

use crate::workload::{Arrivals, Phase};

/// Yields planned send times, measured from the start of the warm-up.
pub struct Schedule {
    arrivals: Arrivals,
    /// The stretches of the run that are left, last first: when each ends, and its requests/s.
    stretches: Vec<(f64, f64)>,
    now_s: f64,
    /// How much of the gap before the next arrival is left, in mean gaps.
    gap: f64,
    rng: SmallRng,
}

impl Schedule {
    /// The warm-up runs at the first phase's load. After it the phases repeat until the end.
    pub fn new(
        arrivals: Arrivals,
        requests_per_s: f64,
        phases: &[Phase],
        warmup: Duration,
        duration: Duration,
    ) -> Schedule {
        let steady = [Phase { duration, load: 1.0 }];
        let phases = if phases.is_empty() { &steady } else { phases };
        let (mut until, end) = (warmup, warmup + duration);
        let mut stretches = vec![(warmup.as_secs_f64(), requests_per_s * phases[0].load)];
        for phase in phases.iter().cycle() {
            until = end.min(until.saturating_add(phase.duration));
            stretches.push((until.as_secs_f64(), requests_per_s * phase.load));
            if until == end {
                break;
            }
        }
        stretches.reverse();
        let mut rng: SmallRng = rand::make_rng();
        Schedule { arrivals, stretches, now_s: 0.0, gap: rng.random(), rng }
    }
}

impl Iterator for Schedule {
    type Item = Duration;

    fn next(&mut self) -> Option<Duration> {
        loop {
            let &(end_s, rate) = self.stretches.last()?;
            let room = (end_s - self.now_s) * rate;
            if self.gap < room {
                self.now_s += self.gap / rate;
                self.gap = match self.arrivals {
                    Arrivals::Even => 1.0,
                    Arrivals::Poisson => self.rng.sample(Exp1),
                };
                return Some(Duration::from_nanos((self.now_s * 1e9) as u64));
            }
            self.now_s = end_s;
            self.gap -= room;
            self.stretches.pop();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn phases_follow_the_warm_up_and_repeat() {
        let second = Duration::from_secs(1);
        let phases = [1.0, 0.0, 2.0].map(|load| Phase { duration: second, load });
        let mut per_second = [0_u32; 5];
        for due in Schedule::new(Arrivals::Even, 100.0, &phases, second, 4 * second) {
            per_second[due.as_secs() as usize] += 1;
        }
        let expected = [100, 100, 0, 200, 100];
        assert!(
            per_second.iter().zip(expected).all(|(count, expected)| count.abs_diff(expected) <= 1)
        );
    }
}
