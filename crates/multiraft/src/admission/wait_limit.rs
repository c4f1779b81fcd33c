//! How many writes may be in flight for a new one to be answered while its caller still waits.
//!
//! A limit on their number cannot say that, since one write may cost a hundred times another. So
//! each finished write tells how many were ahead of it and how long it took, and the next is taken
//! only if, at that pace, it will need at most a quarter of its timeout. The rest is for the slower
//! writes, and for the delays in the caller, which a node cannot see.
//!
//! That is for a busy host. An idle one is waiting for a disk or a peer, which fewer writes would
//! seldom hurry. So it refuses only those that even a retry would not hear of in time.
//!
//! The rule is off until writes really have waited that long, and for longer than they do with no
//! queue. It goes by the median write, so a few stuck shards do not refuse the others' writes.
//!
//! All wait in one queue. So on a busy host a connection with many in flight gets no more patience than the
//! others have: 5 s, or the timeout of a quiet one once a long queue has stood for a second.
//!
//! All of this holds for reads too, apart. Each [`Kind`] counts only its own requests as the queue, or one would
//! take all the room that the other gave up. What the other adds to its wait is then part of the wait with no queue.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// From this share of its time in turns to that, a host goes from idle to busy.
const BUSY: [f64; 2] = [0.35, 0.6];
/// What a write may wait, as a share of its timeout, on an idle host and on a busy one.
const SHARE_OF_TIMEOUT: [f64; 2] = [2.0, 0.25];
/// This many may always be in flight, so that there is always something to measure.
pub const LEAST: usize = 8;
/// Within twice its timeout, a write may take this many times as long as one that meets no queue. Without
/// that bound, nodes that share their cores' time take each other's queues for slowness, and outbid each other.
const OVER_UNQUEUED: f64 = 2.0;
/// The rule stays on for this long after a refusal. Were it to lapse as soon as it had shortened
/// the queue, a storm would fill that again at once.
const STAYS_ON_FOR: Duration = Duration::from_secs(1);
/// The others' patience counts as within these.
const SHARED_PATIENCE: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(5)];
/// A wait this long, for that long, is no burst.
const LONG_WAIT: Duration = Duration::from_millis(250);
const BURST_TIME: Duration = Duration::from_secs(1);
const QUIET_CALLER_KEPT_FOR: Duration = Duration::from_secs(10);
/// Of one interval.
const MOST_SAMPLES: usize = 1024;

#[derive(Clone, Copy)]
pub enum Kind {
    Write,
    Read,
}

/// What any thread may ask. An ordinary write costs it one load.
#[derive(Default)]
pub struct WaitLimit {
    /// The rule is on for shorter timeouts than this.
    on_below_micros: AtomicU64,
    pace: Mutex<Pace>,
    has_refused: AtomicBool,
    /// The median of the last interval, or 0 if no write ended in it.
    usual_micros: AtomicU64,
    /// The others' patience, or 0 if the host is not busy.
    shared_micros: AtomicU64,
    /// The shortest timeout of a quiet connection for which the rule was on in this interval.
    quiet_timeout: Mutex<Option<Duration>>,
}

#[derive(Clone, Copy, Default)]
struct Pace {
    /// The requests that a write can queue behind, for each second that it may wait.
    per_s: f64,
    /// What a write takes with next to nothing ahead of it.
    unqueued: Duration,
    least: usize,
    share_of_timeout: f64,
}

impl WaitLimit {
    /// `None` if there is no limit for a write with that timeout.
    #[inline]
    pub fn most_in_flight(&self, timeout: Duration) -> Option<usize> {
        (timeout < self.on_below()).then(|| {
            let Pace { per_s, unqueued, least, share_of_timeout } =
                *self.pace.lock().expect("nothing panics under it");
            let wait = timeout
                .mul_f64(share_of_timeout)
                .max(unqueued.mul_f64(OVER_UNQUEUED).min(2 * timeout));
            least.max((per_s * wait.as_secs_f64()) as usize)
        })
    }

    /// Zero while the rule is off for all.
    #[inline]
    pub fn on_below(&self) -> Duration {
        Duration::from_micros(self.on_below_micros.load(Relaxed))
    }

    /// The longest timeout that counts for a connection with many in flight.
    pub fn shared_patience(&self) -> Option<Duration> {
        Some(Duration::from_micros(self.shared_micros.load(Relaxed))).filter(|it| !it.is_zero())
    }

    pub fn note_quiet_caller(&self, timeout: Duration) {
        if timeout < self.on_below() {
            let mut shortest = self.quiet_timeout.lock().expect("nothing panics under it");
            *shortest = Some(shortest.map_or(timeout, |it| it.min(timeout)));
        }
    }

    pub fn usual_wait(&self) -> Duration {
        Duration::from_micros(self.usual_micros.load(Relaxed))
    }

    pub fn on_refusal(&self) {
        self.has_refused.store(true, Relaxed);
    }
}

/// What has finished in one interval.
#[derive(Default)]
pub struct Samples {
    /// The requests that were ahead of each of some writes, itself included, and its wait.
    waits: Vec<(usize, Duration)>,
}

impl Samples {
    #[inline]
    pub fn record(&mut self, ahead: usize, wait: Duration) {
        if ahead > 0 && self.waits.len() < MOST_SAMPLES {
            self.waits.push((ahead, wait.max(Duration::from_micros(1))));
        }
    }
}

/// Keeps a [`WaitLimit`] up to date.
#[derive(Default)]
pub struct Waits {
    /// Since the last `adapt`.
    samples: Vec<(usize, Duration)>,
    pace: Pace,
    /// The median wait, or the longest such since the refusals began.
    queued: Duration,
    stays_on_for: Duration,
    /// Averaged over a few intervals.
    host_share: f64,
    /// The last median wait, if next to nothing was in flight then.
    short_wait: Option<Duration>,
    /// For how long `queued` has been long.
    crowded_for: Duration,
    /// The shortest timeout of a quiet connection lately, and how long ago that was.
    quiet_caller: Option<(Duration, Duration)>,
}

impl Waits {
    pub fn add(&mut self, samples: Samples) {
        self.samples.extend(samples.waits);
    }

    pub fn adapt(
        &mut self,
        limit: &WaitLimit,
        in_flight: usize,
        host_share: f64,
        elapsed: Duration,
    ) {
        self.host_share += (host_share - self.host_share) / 2.0;
        let busy = ((self.host_share - BUSY[0]) / (BUSY[1] - BUSY[0])).clamp(0.0, 1.0);
        self.pace.share_of_timeout =
            SHARE_OF_TIMEOUT[0] * (1.0 - busy) + SHARE_OF_TIMEOUT[1] * busy;
        self.stays_on_for = match limit.has_refused.swap(false, Relaxed) {
            true => STAYS_ON_FOR,
            false => self.stays_on_for.saturating_sub(elapsed),
        };
        let has_samples = !self.samples.is_empty();
        if self.stays_on_for.is_zero() {
            // Slow turns leave some intervals empty, and a flood must not get in through those.
            self.queued = if has_samples { Duration::ZERO } else { self.queued / 2 };
        }
        // If all that is in flight is stuck, one more finds out whether the rest would be.
        self.pace.least = if has_samples { LEAST } else { LEAST.max(in_flight + 1) };
        let mut usual_wait = Duration::ZERO;
        if has_samples {
            let ahead = self.median(|ahead, _| ahead as f64);
            let wait = Duration::from_secs_f64(self.median(|_, wait_s| wait_s));
            self.pace.per_s = self.median(|ahead, wait_s| ahead as f64 / wait_s);
            let is_short = (ahead as usize).max(in_flight) <= LEAST;
            // The first writes of a surge have few ahead of them, and yet wait behind other nodes' many.
            let before = std::mem::replace(&mut self.short_wait, is_short.then_some(wait));
            let unqueued = &mut self.pace.unqueued;
            match before.filter(|_| is_short) {
                Some(before) => *unqueued = wait.min(before),
                None => *unqueued -= unqueued.saturating_sub(wait) / 8,
            }
            if !is_short && wait > unqueued.mul_f64(OVER_UNQUEUED) {
                self.queued = self.queued.max(wait);
            }
            self.samples.clear();
            usual_wait = wait;
        }
        limit.usual_micros.store(usual_wait.as_micros() as u64, Relaxed);
        *limit.pace.lock().expect("nothing panics under it") = self.pace;
        let on_below = self.queued.div_f64(self.pace.share_of_timeout);
        limit.on_below_micros.store(on_below.as_micros() as u64, Relaxed);
        let shared = Some(self.others_patience(limit, elapsed)).filter(|_| busy == 1.0);
        limit.shared_micros.store(shared.unwrap_or_default().as_micros() as u64, Relaxed);
    }

    fn others_patience(&mut self, limit: &WaitLimit, elapsed: Duration) -> Duration {
        let is_crowded = self.queued > LONG_WAIT;
        self.crowded_for = if is_crowded { self.crowded_for + elapsed } else { Duration::ZERO };
        let newest = limit.quiet_timeout.lock().expect("nothing panics under it").take();
        let kept = self.quiet_caller.map(|(timeout, age)| (timeout, age + elapsed));
        let kept = kept.filter(|&(_, age)| age < QUIET_CALLER_KEPT_FOR);
        self.quiet_caller = kept.into_iter().chain(newest.map(|it| (it, Duration::ZERO))).min();
        let [least, most] = SHARED_PATIENCE;
        let quiet = self.quiet_caller.filter(|_| self.crowded_for >= BURST_TIME);
        quiet.map_or(most, |(timeout, _)| timeout.clamp(least, most))
    }

    fn median(&mut self, of: impl Fn(usize, f64) -> f64) -> f64 {
        let of = |&(ahead, wait): &(usize, Duration)| of(ahead, wait.as_secs_f64());
        let middle = self.samples.len() / 2;
        of(self.samples.select_nth_unstable_by(middle, |a, b| of(a).total_cmp(&of(b))).1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    #[test]
    fn writes_are_limited_only_while_a_queue_takes_much_of_their_timeout() {
        const QUICK: &[(usize, u64)] = &[(4, 2)];
        const SLOW: &[(usize, u64)] = &[(8, 500)];
        const QUEUED: &[(usize, u64)] = &[(1000, 1000)];
        const SHORTENED: &[(usize, u64)] = &[(40, 40)];
        // Tenths of a second: what was ahead of each write that finished, its wait in milliseconds,
        // and whether any was refused. Then the limits for timeouts of 200 ms and 10 s.
        type Steps = &'static [(&'static [(usize, u64)], bool)];
        let cases: [(&str, Steps, [Option<usize>; 2]); 9] = [
            ("idle", &[], [None, None]),
            ("a queue", &[(QUICK, false), (QUEUED, false)], [Some(50), None]),
            ("a quick queue", &[(QUICK, false), (&[(5000, 40)], false)], [None, None]),
            ("it has drained", &[(QUEUED, false), (SHORTENED, false)], [None, None]),
            ("it is held short", &[(QUEUED, false), (SHORTENED, true)], [Some(50), None]),
            ("a stuck shard", &[(&[(4000, 2), (4000, 3000), (4000, 2)], false)], [None, None]),
            ("a slow disk", &[(SLOW, false), (SLOW, false), (&[(900, 600)], false)], [None, None]),
            (
                "it has slowed",
                &[(QUEUED, false), (&[(8, 70)], true), (&[(8, 70)], true)],
                [Some(16), None],
            ),
            ("nothing finishes", &[(QUEUED, false), (&[], true)], [Some(701), None]),
        ];
        for (name, steps, expected) in cases {
            let (limit, mut waits) =
                (WaitLimit::default(), Waits { host_share: 1.0, ..Waits::default() });
            for &(samples, has_refused) in steps {
                samples.iter().for_each(|&(ahead, wait)| waits.samples.push((ahead, ms(wait))));
                has_refused.then(|| limit.on_refusal());
                waits.adapt(&limit, samples.first().map_or(700, |it| it.0), 1.0, ms(100));
            }
            assert_eq!([200, 10_000].map(|it| limit.most_in_flight(ms(it))), expected, "{name}");
        }
    }

    #[test]
    fn a_hasty_caller_hurries_the_others_once_a_long_queue_has_stood() {
        let patience_after = |intervals: usize| {
            let (limit, mut waits) =
                (WaitLimit::default(), Waits { host_share: 1.0, ..Waits::default() });
            for _ in 0..intervals {
                waits.samples.push((1000, ms(300)));
                limit.note_quiet_caller(ms(100));
                limit.on_refusal();
                waits.adapt(&limit, 1000, 1.0, ms(100));
            }
            limit.shared_patience()
        };
        assert_eq!([20, 5].map(patience_after), SHARED_PATIENCE.map(Some));
    }

    #[test]
    fn the_limit_lapses_once_nothing_is_refused() {
        let (limit, mut waits) = (WaitLimit::default(), Waits::default());
        waits.samples.push((1000, ms(1000)));
        limit.on_refusal();
        (0..40).for_each(|_| waits.adapt(&limit, 0, 1.0, ms(100)));
        assert_eq!(limit.on_below(), Duration::ZERO);
    }
}
