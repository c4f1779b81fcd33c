//! Tells whether the process has had CPU to spare, for work that is useful but never needed.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// Long enough to take in a checkpoint or two.
const PERIOD: Duration = Duration::from_secs(5);
/// Of its cores. The spare work counts too, so it never takes the process far beyond this.
const MOST_USED: f64 = 0.25;

#[derive(Debug)]
pub struct SpareCpu {
    cores: usize,
    /// When the period began, and the CPU time until then.
    began: (Instant, Duration),
    was_spare: bool,
}

impl Default for SpareCpu {
    fn default() -> SpareCpu {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        SpareCpu { cores, began: reading(), was_spare: false }
    }
}

impl SpareCpu {
    /// In the last whole period.
    pub fn was_spare(&mut self) -> bool {
        self.after(reading())
    }

    fn after(&mut self, (now, used): (Instant, Duration)) -> bool {
        let elapsed = now - self.began.0;
        if elapsed >= PERIOD {
            let cores = (used - self.began.1).div_duration_f64(elapsed);
            (self.was_spare, self.began) = (cores < MOST_USED * self.cores as f64, (now, used));
        }
        self.was_spare
    }
}

fn reading() -> (Instant, Duration) {
    let used = clock_gettime(ClockId::ProcessCPUTime);
    (Instant::now(), Duration::new(used.tv_sec as u64, used.tv_nsec as u32))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cpu_is_spare_after_a_period_in_which_under_a_quarter_was_used() {
        let start = Instant::now();
        let mut cpu = SpareCpu { cores: 4, began: (start, Duration::ZERO), was_spare: false };
        let verdicts = [(1, 0), (5, 4), (6, 8), (10, 10), (60, 20)].map(|(at, used)| {
            cpu.after((start + Duration::from_secs(at), Duration::from_secs(used)))
        });
        assert_eq!(verdicts, [false, true, true, false, true]);
    }
}
