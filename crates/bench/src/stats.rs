//! What a thread counts during a run.

use std::collections::BTreeMap;
use std::mem::{Discriminant, discriminant};
use std::time::Duration;

use flotilla_types::{Error, Limit, ShardId};
use hdrhistogram::Histogram;

use crate::judge::Wrong;

/// Refusals at different limits are counted apart.
type ErrorKind = (Discriminant<Error>, Option<Limit>);

/// In microseconds, to within 1%.
#[derive(Clone)]
pub struct Latencies(Histogram<u32>);

impl Default for Latencies {
    fn default() -> Latencies {
        Latencies(Histogram::new(2).expect("2 digits is a valid precision"))
    }
}

impl Latencies {
    pub fn count(&self) -> u64 {
        self.0.len()
    }

    pub fn ms_at(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / 1e3
    }

    /// How many fall in each millisecond, by its end. From 100 ms on, in each hundred.
    pub fn by_ms(&self) -> BTreeMap<u64, u64> {
        let mut counts = BTreeMap::new();
        for step in self.0.iter_recorded() {
            let ms = step.value_iterated_to().div_ceil(1000);
            let end = if ms > 100 { ms.next_multiple_of(100) } else { ms };
            *counts.entry(end).or_default() += u64::from(step.count_at_value());
        }
        counts
    }

    pub fn record(&mut self, latency: Duration) {
        self.0.record(latency.as_micros() as u64).expect("the histogram grows");
    }

    fn add(&mut self, other: &Latencies) {
        self.0.add(&other.0).expect("the histogram grows");
    }
}

/// Writes or reads, over some stretch of time.
#[derive(Clone, Default)]
pub struct Flow {
    /// Of the requests that were *planned* in the stretch. A failure counts as the whole timeout.
    pub latencies: Latencies,
    /// The requests that *succeeded* in the stretch.
    pub done: u64,
    /// Those of them that did so within the timeout of their planned time.
    pub useful: u64,
}

#[derive(Clone, Default)]
pub struct Stretch {
    pub writes: Flow,
    pub reads: Flow,
    pub errors: u64,
    /// What the callers gave the client, retries included.
    pub attempts: u64,
    /// The longest wait of a write or a probe, and its shard if it succeeded.
    pub stall: (Duration, Option<u32>),
}

impl Stretch {
    pub fn sum<'a>(stretches: impl IntoIterator<Item = &'a Stretch>) -> Stretch {
        let mut sum = Stretch::default();
        stretches.into_iter().for_each(|stretch| sum.add(stretch));
        sum
    }

    fn add(&mut self, other: &Stretch) {
        for (ours, theirs) in [(&mut self.writes, &other.writes), (&mut self.reads, &other.reads)] {
            ours.latencies.add(&theirs.latencies);
            ours.done += theirs.done;
            ours.useful += theirs.useful;
        }
        self.errors += other.errors;
        self.attempts += other.attempts;
        self.stall = self.stall.max(other.stall);
    }

    fn flow(&mut self, kind: Kind) -> Option<&mut Flow> {
        match kind {
            Kind::Write => Some(&mut self.writes),
            Kind::Read => Some(&mut self.reads),
            Kind::Probe | Kind::Follow => None,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Write,
    Read,
    Probe,
    Follow,
}

/// Times are measured from the start of the warm-up. Wrong answers count at any time; all else only
/// in the measured part.
#[derive(Clone, Default)]
pub struct Stats {
    warmup: Duration,
    duration: Duration,
    timeout: Duration,
    pub seconds: Vec<Stretch>,
    pub warmup_errors: u64,
    /// The first of each kind, and how many there were.
    errors: Vec<(ErrorKind, String, u64)>,
    pub wrong: BTreeMap<Wrong, u64>,
    pub reads_answered: u64,
    pub reads_found: u64,
    pub guards_failed: u64,
    pub probes: u64,
    pub records_followed: u64,
    /// Acknowledged, but not delivered to a follower within the timeout after the run.
    pub records_undelivered: u64,
    pub records_skipped: u64,
    pub follow_lag: Latencies,
    /// The furthest that sending fell behind the plan.
    pub lag: Duration,
    /// How far it was behind for each request.
    pub lags: Latencies,
    /// For each client and leader: from when all clients began to dial, until its first answer.
    pub connecting: Latencies,
    /// The clients that some leader never answered before the run.
    pub unconnected: u64,
    /// By shard: when it last acknowledged a write or a probe. Only for this thread's shards.
    acknowledged_at: Vec<Option<Duration>>,
    /// The longest that any shard went without.
    pub silence: Duration,
}

impl Stats {
    pub fn new(warmup: Duration, duration: Duration, timeout: Duration) -> Stats {
        let seconds = vec![Stretch::default(); duration.as_secs_f64().ceil() as usize];
        Stats { warmup, duration, timeout, seconds, ..Stats::default() }
    }

    pub fn is_measured(&self, time: Duration) -> bool {
        (self.warmup..self.warmup + self.duration).contains(&time)
    }

    pub fn on_sent(&mut self, planned: Duration, now: Duration) {
        self.lag = self.lag.max(now - planned);
        if self.is_measured(planned) {
            self.lags.record(now - planned);
        }
    }

    pub fn on_success(&mut self, kind: Kind, shard: Option<u32>, planned: Duration, now: Duration) {
        let (waited, timeout) = (now.saturating_sub(planned), self.timeout);
        if let Some(flow) = self.second(now).and_then(|second| second.flow(kind)) {
            flow.done += 1;
            flow.useful += u64::from(waited <= timeout);
        }
        shard.inspect(|&shard| self.end_silence(shard as usize, now));
        self.record(kind, planned, waited, (waited, shard));
    }

    pub fn on_attempts(&mut self, count: u64, now: Duration) {
        self.second(now).into_iter().for_each(|second| second.attempts += count);
    }

    pub fn watch_shards(&mut self, shards: &[ShardId]) {
        let count = shards.iter().map(|shard| shard.0 as usize + 1).max().unwrap_or(0);
        self.acknowledged_at = vec![None; count];
        shards.iter().for_each(|shard| self.acknowledged_at[shard.0 as usize] = Some(self.warmup));
    }

    /// For the end of the run.
    pub fn end_silences(&mut self) {
        (0..self.acknowledged_at.len()).for_each(|shard| self.end_silence(shard, Duration::MAX));
    }

    fn end_silence(&mut self, shard: usize, now: Duration) {
        let now = now.clamp(self.warmup, self.warmup + self.duration);
        if let Some(Some(last)) = self.acknowledged_at.get_mut(shard) {
            self.silence = self.silence.max(now.saturating_sub(std::mem::replace(last, now)));
        }
    }

    pub fn on_failure(&mut self, kind: Kind, error: &Error, planned: Duration, now: Duration) {
        let waited = now.saturating_sub(planned);
        self.record(kind, planned, waited.max(self.timeout), (waited, None));
        match self.second(planned) {
            Some(second) => second.errors += 1,
            None => return self.warmup_errors += u64::from(planned < self.warmup),
        }
        let limit = if let Error::Overloaded(limit) = error { Some(*limit) } else { None };
        self.count_errors((discriminant(error), limit), || error.to_string(), 1);
    }

    pub fn on_wrong(&mut self, wrong: Wrong, count: u64) {
        if count > 0 {
            *self.wrong.entry(wrong).or_default() += count;
        }
    }

    pub fn errors_by_kind(&self) -> BTreeMap<String, u64> {
        self.errors.iter().map(|(_, text, count)| (text.clone(), *count)).collect()
    }

    pub fn add(&mut self, other: Stats) {
        self.seconds.iter_mut().zip(&other.seconds).for_each(|(ours, theirs)| ours.add(theirs));
        for (kind, text, count) in other.errors {
            self.count_errors(kind, || text, count);
        }
        other.wrong.into_iter().for_each(|(wrong, count)| self.on_wrong(wrong, count));
        self.warmup_errors += other.warmup_errors;
        self.reads_answered += other.reads_answered;
        self.reads_found += other.reads_found;
        self.guards_failed += other.guards_failed;
        self.probes += other.probes;
        self.records_followed += other.records_followed;
        self.records_undelivered += other.records_undelivered;
        self.records_skipped += other.records_skipped;
        self.follow_lag.add(&other.follow_lag);
        self.lag = self.lag.max(other.lag);
        self.lags.add(&other.lags);
        self.connecting.add(&other.connecting);
        self.unconnected += other.unconnected;
        self.silence = self.silence.max(other.silence);
    }

    fn record(
        &mut self,
        kind: Kind,
        planned: Duration,
        latency: Duration,
        stall: (Duration, Option<u32>),
    ) {
        let Some(second) = self.second(planned) else { return };
        if matches!(kind, Kind::Write | Kind::Probe) {
            second.stall = second.stall.max(stall);
        }
        if let Some(flow) = second.flow(kind) {
            flow.latencies.record(latency);
        }
    }

    fn count_errors(&mut self, kind: ErrorKind, text: impl FnOnce() -> String, count: u64) {
        match self.errors.iter_mut().find(|(known, ..)| *known == kind) {
            Some((.., total)) => *total += count,
            None => self.errors.push((kind, text(), count)),
        }
    }

    fn second(&mut self, time: Duration) -> Option<&mut Stretch> {
        self.is_measured(time).then(|| &mut self.seconds[(time - self.warmup).as_secs() as usize])
    }
}
