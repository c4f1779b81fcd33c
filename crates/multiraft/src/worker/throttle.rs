//! Slows a leader's writers as [storage pressure](crate::supervisor::pressure) rises.
//!
//! Nobody knows how much the disk can take, so the limit is a multiple of what has been let through
//! of late: twice that at first, the same at [`SLOWED`], and next to nothing just before the stop. Under a
//! steady overload it settles where the disk keeps up. Writes over the limit wait in a short queue,
//! and those that do not fit are refused.

use std::collections::VecDeque;
use std::time::Duration;

use flotilla_types::Moment;

use crate::supervisor::pressure::{SLOWED, THROTTLED};

const MOST_MULTIPLE: f64 = 2.0;
const LEAST_MULTIPLE: f64 = 1.0 / 32.0;
/// The usual rate is an average over about this long.
const MEMORY: Duration = Duration::from_secs(3);
/// Or this long while writers are slowed, since a compaction may take that to show any effect.
const LIMITED_MEMORY: Duration = Duration::from_secs(15);
const LEAST_USUAL_BYTES_PER_S: f64 = 1e6;
/// Pressure falls in steps, as checkpoints and compactions end. What writers feel of it falls at once
/// only to this, and then slowly, or they would rush in after each step and be stopped before the next.
const AFTER_A_STEP: f64 = 0.8;
const EASING_PER_S: f64 = 0.1;
/// Of unused allowance, counted back from the turn before, so that a long turn forfeits none.
const BURST: Duration = Duration::from_millis(10);
/// The most, and what is kept once the pressure has passed, so that a short stall refuses nobody.
const LONGEST_BURST: Duration = Duration::from_millis(100);
const LONGEST_WAIT: Duration = Duration::from_millis(500);
/// Few enough to leave room for reads among the requests that the node admits.
const MOST_WAITING: usize = 2048;
/// A quick node admits more, so its queue may also hold what usually passes in this time.
const USUAL_WAIT: Duration = Duration::from_millis(25);

pub struct Throttle<T> {
    /// So many have writers, and share the least rate and the queue.
    pub workers: usize,
    usual_bytes_per_s: f64,
    /// Let through since `revised_at`.
    recent_bytes: usize,
    revised_at: Moment,
    limit_bytes_per_s: Option<f64>,
    /// The pressure that the limit goes by. At 0 there is none.
    felt: f64,
    /// When all that has been let through is paid for.
    paid_at: Moment,
    /// How long unused allowance is kept.
    burst: Duration,
    /// Each with its size and its arrival.
    waiting: VecDeque<(T, usize, Moment)>,
    waiting_bytes: usize,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict<T> {
    Pass(T),
    Refuse(T),
}

impl<T> Throttle<T> {
    pub fn new(now: Moment) -> Throttle<T> {
        Throttle {
            workers: 1,
            usual_bytes_per_s: LEAST_USUAL_BYTES_PER_S,
            recent_bytes: 0,
            revised_at: now,
            limit_bytes_per_s: None,
            felt: 0.0,
            paid_at: now,
            burst: BURST,
            waiting: VecDeque::new(),
            waiting_bytes: 0,
        }
    }

    /// At the stop there is no limit, so that each write is refused at once and for its own reason.
    pub fn revise(&mut self, now: Moment, pressure: f64) {
        let elapsed = now - std::mem::replace(&mut self.revised_at, now);
        let recent_bytes = std::mem::take(&mut self.recent_bytes) as f64;
        let eased = self.felt.min(AFTER_A_STEP) - EASING_PER_S * elapsed.as_secs_f64();
        self.felt = eased.max(if pressure > THROTTLED { pressure } else { 0.0 });
        self.burst =
            if pressure > THROTTLED { LONGEST_BURST.min(BURST + elapsed) } else { LONGEST_BURST };
        if pressure >= 1.0 {
            self.limit_bytes_per_s = None;
            return;
        }
        let is_slowed = self.limit_bytes_per_s.is_some() && pressure > SLOWED;
        let memory = if is_slowed { LIMITED_MEMORY } else { MEMORY };
        let kept = self.usual_bytes_per_s * (1.0 - elapsed.div_duration_f64(memory)).max(0.0);
        self.usual_bytes_per_s = (LEAST_USUAL_BYTES_PER_S / self.workers as f64)
            .max(kept + recent_bytes / memory.as_secs_f64());
        let multiple = ((1.0 - self.felt) / (1.0 - SLOWED)).clamp(LEAST_MULTIPLE, MOST_MULTIPLE);
        self.limit_bytes_per_s = (self.felt > 0.0).then_some(self.usual_bytes_per_s * multiple);
    }

    /// `None` if the write has been queued.
    #[inline]
    pub fn offer(&mut self, now: Moment, write: T, bytes: usize) -> Option<Verdict<T>> {
        if self.waiting.is_empty() && self.pay(now, bytes) {
            return Some(Verdict::Pass(write));
        }
        let usual_bytes = (self.usual_bytes_per_s * USUAL_WAIT.as_secs_f64()) as usize;
        if self.waiting.len() >= MOST_WAITING / self.workers
            && (self.waiting_bytes >= usual_bytes
                || !(flotilla_types::knob!("BURST", flotilla_types::knob!("ALL", 1)) == 1))
        {
            return Some(Verdict::Refuse(write));
        }
        self.waiting_bytes += bytes;
        self.waiting.push_back((write, bytes, now));
        None
    }

    /// The next write whose wait is over.
    pub fn poll(&mut self, now: Moment) -> Option<Verdict<T>> {
        let &(_, bytes, since) = self.waiting.front()?;
        let verdict = if self.pay(now, bytes) {
            Verdict::Pass
        } else if since + LONGEST_WAIT <= now {
            Verdict::Refuse
        } else {
            return None;
        };
        self.waiting_bytes -= bytes;
        self.waiting.pop_front().map(|(write, ..)| verdict(write))
    }

    pub fn wake_at(&self) -> Moment {
        let due = |&(_, _, since): &(T, usize, Moment)| self.paid_at.min(since + LONGEST_WAIT);
        self.waiting.front().map_or(Moment::NEVER, due)
    }

    /// A write is paid for afterwards, so that one of any size can pass.
    #[inline]
    fn pay(&mut self, now: Moment, bytes: usize) -> bool {
        if let Some(limit) = self.limit_bytes_per_s {
            if now < self.paid_at {
                return false;
            }
            let price = Duration::from_secs_f64(bytes as f64 / limit).min(LONGEST_WAIT);
            // Requests are offered before their turn's revision.
            let burst = LONGEST_BURST.min(self.burst + (now - self.revised_at));
            self.paid_at = self.paid_at.max(
                now - if true
                    && (flotilla_types::knob!("BURST", flotilla_types::knob!("ALL", 1)) == 1)
                {
                    burst
                } else {
                    BURST
                },
            ) + price;
        }
        self.recent_bytes += bytes;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const WRITE_BYTES: usize = 10_000;

    /// Writers who offer 50 MB/s.
    struct Flood {
        throttle: Throttle<Moment>,
        now: Moment,
        longest_wait: Duration,
    }

    impl Flood {
        fn at_full_rate() -> Flood {
            let (throttle, longest_wait) = (Throttle::new(Moment(0)), Duration::ZERO);
            let mut flood = Flood { throttle, now: Moment(0), longest_wait };
            (0..30_000).for_each(|_| _ = flood.millisecond(0.0));
            flood
        }

        /// Returns the bytes that passed.
        fn millisecond(&mut self, pressure: f64) -> usize {
            self.now = self.now + MS;
            let Flood { throttle, now, longest_wait } = self;
            throttle.revise(*now, pressure);
            let mut verdicts = Vec::from_iter(std::iter::from_fn(|| throttle.poll(*now)));
            verdicts.extend((0..5).filter_map(|_| throttle.offer(*now, *now, WRITE_BYTES)));
            for Verdict::Pass(since) | Verdict::Refuse(since) in &verdicts {
                *longest_wait = (*now - *since).max(*longest_wait);
            }
            verdicts.iter().filter(|it| matches!(it, Verdict::Pass(_))).count() * WRITE_BYTES
        }

        fn mb_per_s(&mut self, milliseconds: usize, pressure: f64) -> usize {
            let bytes: usize = (0..milliseconds).map(|_| self.millisecond(pressure)).sum();
            (bytes as f64 / milliseconds as f64 / 1e3).round() as usize
        }
    }

    #[test]
    fn the_limit_falls_as_pressure_rises() {
        for (pressure, expected) in [(0.0, 50), (0.6, 50), (0.75, 50), (0.875, 25), (0.99, 2)] {
            let mut flood = Flood::at_full_rate();
            flood.mb_per_s(20, pressure);
            assert_eq!(flood.mb_per_s(100, pressure), expected, "at {pressure}");
        }
    }

    #[test]
    fn a_flood_settles_at_what_the_disk_can_take_and_is_never_stopped() {
        // The backlog is paid off in steps of a fifth of the way to the stop.
        const STOP_BYTES: usize = 400_000_000;
        const STEP_BYTES: usize = STOP_BYTES / 5;
        for disk_mb_per_s in [10, 20, 40] {
            let (mut flood, mut backlog, mut seconds) = (Flood::at_full_rate(), 0, [0; 120]);
            for millisecond in 1..120_000 {
                let bytes = flood.millisecond(backlog as f64 / STOP_BYTES as f64);
                (backlog, seconds[millisecond / 1000]) =
                    (backlog + bytes, seconds[millisecond / 1000] + bytes);
                assert!(backlog < STOP_BYTES, "stopped at {disk_mb_per_s} MB/s");
                if millisecond % (STEP_BYTES / disk_mb_per_s / 1000) == 0 {
                    backlog = backlog.saturating_sub(STEP_BYTES);
                }
            }
            let even = disk_mb_per_s * 500_000..disk_mb_per_s * 1_600_000;
            assert!(seconds[60..].iter().all(|bytes| even.contains(bytes)), "{seconds:?}");
            assert!(flood.longest_wait <= LONGEST_WAIT);
        }
    }

    /// How many small writes are refused, of 50 MB/s that come in bunches for two seconds.
    fn refused_in_bunches(pressure: f64, bunch_ms: u32, turn_ms: u32) -> usize {
        let mut flood = Flood::at_full_rate();
        flood.mb_per_s(10, 0.6);
        let Flood { mut throttle, now: start, .. } = flood;
        throttle.workers = 8;
        let mut verdicts = Vec::new();
        for millisecond in (turn_ms..2000).step_by(turn_ms as usize) {
            let now = start + millisecond * MS;
            let writes = if millisecond % bunch_ms == 0 { 250 * bunch_ms } else { 0 };
            verdicts.extend((0..writes).filter_map(|_| throttle.offer(now, now, 200)));
            throttle.revise(now, pressure);
            verdicts.extend(std::iter::from_fn(|| throttle.poll(now)));
        }
        verdicts.iter().filter(|it| matches!(it, Verdict::Refuse(_))).count()
    }

    #[test]
    fn writes_within_the_limit_are_not_refused_for_coming_in_bunches() {
        assert_eq!(refused_in_bunches(0.6, 80, 80), 0, "in long turns");
        assert_eq!(refused_in_bunches(0.6, 30, 1), 0, "under pressure");
        assert_eq!(refused_in_bunches(0.0, 100, 1), 0, "after pressure");
        assert!(refused_in_bunches(0.9, 80, 80) > 250_000, "over the limit");
    }

    #[test]
    fn the_limit_goes_soon_after_the_pressure() {
        let mut flood = Flood::at_full_rate();
        assert!(flood.mb_per_s(20_000, 0.99) < 5);
        assert!(flood.mb_per_s(1_000, 0.0) < 40);
        flood.mb_per_s(7_010, 0.0);
        assert_eq!(flood.mb_per_s(100, 0.0), 50);
    }
}
