//! Whether background work is ahead of its time, and so can let other threads have its core.
//!
//! A thread that works flat out holds a core for milliseconds at a time, whatever its priority, and
//! a request wakes a dozen threads that may each wait behind it. One that always gave way would
//! starve on a busy node. So it gives way only for as long as it keeps up a least rate.

use std::time::Duration;

/// Work done early earns no more rest than this.
const MOST_AHEAD: Duration = Duration::from_millis(50);
/// Nor is more than this made up for at one stretch.
const MOST_BEHIND: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, Debug, Default)]
pub struct Timetable {
    /// When the work done so far was due.
    pub due_at: Duration,
}

impl Timetable {
    /// Notes work that was `allowed` so long, and returns whether it is ahead.
    pub fn advance(&mut self, now: Duration, allowed: Duration) -> bool {
        let due_at = self.due_at.max(now.saturating_sub(MOST_BEHIND)) + allowed;
        self.due_at = due_at.min(now + MOST_AHEAD);
        self.due_at > now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds that 1,000 steps of 0.1 ms take, and the most steps without giving way.
    fn run(allowed_micros: u64, lost_by_giving_way: Duration) -> (u128, u32) {
        let (mut timetable, mut now) = (Timetable::default(), Duration::ZERO);
        let (mut stretch, mut longest) = (0, 0);
        for _ in 0..1000 {
            (now, stretch) = (now + Duration::from_micros(100), stretch + 1);
            longest = stretch.max(longest);
            if timetable.advance(now, Duration::from_micros(allowed_micros)) {
                (now, stretch) = (now + lost_by_giving_way, 0);
            }
        }
        (now.as_millis() / 10 * 10, longest)
    }

    #[test]
    fn work_takes_an_idle_core_and_on_a_busy_one_keeps_to_its_time_in_short_stretches() {
        assert_eq!(run(500, Duration::ZERO), (100, 1));
        assert_eq!(run(500, Duration::from_millis(2)), (500, 5));
        assert_eq!(run(0, Duration::from_millis(2)), (100, 1000));
    }
}
