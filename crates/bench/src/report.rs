//! The result of one run, as JSON and as text.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::judge::Wrong;
use crate::sample::ReadBack;
use crate::servers::Servers;
use crate::stats::{Stats, Stretch};
use crate::workload::{Calls, ClientKind, Values};

/// A rate holds if no window has an error, or a write or read p99 above this.
pub const TARGET_P99_MS: f64 = 25.0;
const WINDOW_SECONDS: usize = 10;

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    #[serde(flatten)]
    pub conditions: Conditions,
    pub holds: bool,
    #[serde(flatten)]
    pub total: Figures,
    pub wrong_answers: u64,
    pub wrong_answers_by_kind: BTreeMap<Wrong, u64>,
    pub errors_by_kind: BTreeMap<String, u64>,
    pub warmup_errors: u64,
    pub reads_answered: u64,
    pub reads_found: u64,
    /// Guarded writes that rightly found their key changed. They count as writes, not as errors.
    pub guards_failed: u64,
    pub records_followed: u64,
    /// From a record's acknowledgement to its arrival at a follower.
    pub follow_lag_p99_ms: f64,
    /// Acknowledged appends that a follower never got.
    pub records_missed: u64,
    pub probes: u64,
    /// The nodes' CPU over the workload's own writes, so with the cost of its reads, and of the probes too.
    /// It means nothing beside another generator.
    pub cpu_us_per_own_write: Option<f64>,
    /// From when all clients began to dial, until half of their connections had an answer, and until the last had.
    pub connect_p50_ms: f64,
    pub connect_last_ms: f64,
    pub clients_unconnected: u64,
    /// The longest that any shard acknowledged no write or probe.
    pub longest_silence_ms: f64,
    pub read_back: ReadBack,
    /// The furthest that sending fell behind the plan. It is part of the latencies.
    pub generator_lag_ms: f64,
    pub generator_lag_p99_ms: f64,
    pub servers: Option<Servers>,
    pub windows: Vec<Period>,
    pub seconds: Vec<Period>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Conditions {
    pub workload: String,
    /// The writes/s that were asked for, before any phase's multiplier.
    pub rate: f64,
    pub nodes: usize,
    pub shards: u32,
    /// When the measured part began.
    pub started_unix_ms: u64,
    pub duration_s: f64,
    pub warmup_s: f64,
    pub transport: Calls,
    pub client: ClientKind,
    pub values: Values,
    pub attempt_timeout_ms: Option<u64>,
    pub probe_interval_ms: u64,
    /// The clients that carried the load.
    pub connections: usize,
    /// Of values, by this run or an earlier one.
    pub preloaded_bytes: u64,
    pub preload_s: f64,
    pub generator_threads: usize,
    pub generator_cores: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Period {
    pub start_s: usize,
    #[serde(flatten)]
    pub figures: Figures,
}

#[derive(Clone, Debug, Serialize)]
pub struct Figures {
    pub offered_writes_per_s: f64,
    pub writes_per_s: f64,
    /// Those that were acknowledged while their caller was still waiting.
    pub useful_writes_per_s: f64,
    /// Of writes, reads and probes, with the callers' retries but not the client's own.
    pub attempts_per_s: f64,
    pub reads_per_s: f64,
    pub write_p50_ms: f64,
    pub write_p99_ms: f64,
    pub write_p999_ms: f64,
    pub read_p50_ms: f64,
    pub read_p99_ms: f64,
    pub errors: u64,
    pub longest_stall_ms: f64,
    /// Unless that write failed.
    pub longest_stall_shard: Option<u32>,
    /// Unlike percentiles, these can be added to another generator's.
    pub writes_by_ms: BTreeMap<u64, u64>,
    pub reads_by_ms: BTreeMap<u64, u64>,
}

impl Figures {
    fn new(seconds: &[Stretch], length_s: f64) -> Figures {
        let Stretch { writes, reads, errors, attempts, stall } = Stretch::sum(seconds);
        Figures {
            offered_writes_per_s: writes.latencies.count() as f64 / length_s,
            writes_per_s: writes.done as f64 / length_s,
            useful_writes_per_s: writes.useful as f64 / length_s,
            attempts_per_s: attempts as f64 / length_s,
            reads_per_s: reads.done as f64 / length_s,
            write_p50_ms: writes.latencies.ms_at(0.5),
            write_p99_ms: writes.latencies.ms_at(0.99),
            write_p999_ms: writes.latencies.ms_at(0.999),
            read_p50_ms: reads.latencies.ms_at(0.5),
            read_p99_ms: reads.latencies.ms_at(0.99),
            errors,
            longest_stall_ms: stall.0.as_micros() as f64 / 1e3,
            longest_stall_shard: stall.1,
            writes_by_ms: writes.latencies.by_ms(),
            reads_by_ms: reads.latencies.by_ms(),
        }
    }

    pub fn worse_p99_ms(&self) -> f64 {
        self.write_p99_ms.max(self.read_p99_ms)
    }
}

impl Report {
    pub(crate) fn new(
        conditions: Conditions,
        mut stats: Stats,
        read_back: ReadBack,
        servers: Option<Servers>,
    ) -> Report {
        stats.on_wrong("an acknowledged write was not there at the end", read_back.lost);
        let periods = |length: usize| -> Vec<Period> {
            let period = |(start_s, seconds)| {
                let length_s = (conditions.duration_s - start_s as f64).min(length as f64);
                Period { start_s, figures: Figures::new(seconds, length_s) }
            };
            (0..).step_by(length).zip(stats.seconds.chunks(length)).map(period).collect()
        };
        let (windows, seconds) = (periods(WINDOW_SECONDS), periods(1));

        let mut total = Figures::new(&stats.seconds, conditions.duration_s);
        let mut errors_by_kind = stats.errors_by_kind();
        for (kind, count) in [
            ("a follower had not received a record by the end", stats.records_undelivered),
            ("a sampled write could not be read back", read_back.unreadable),
        ] {
            total.errors += count;
            errors_by_kind.extend((count > 0).then(|| (kind.to_string(), count)));
        }
        let wrong_answers = stats.wrong.values().sum();
        let fast = windows.iter().all(|window| window.figures.worse_p99_ms() <= TARGET_P99_MS);
        let own_cost = |it: &Servers| it.cores * 1e6 / total.writes_per_s;
        Report {
            conditions,
            cpu_us_per_own_write: servers.as_ref().map(own_cost).filter(|it| it.is_finite()),
            connect_p50_ms: stats.connecting.ms_at(0.5),
            connect_last_ms: stats.connecting.ms_at(1.0),
            clients_unconnected: stats.unconnected,
            generator_lag_p99_ms: stats.lags.ms_at(0.99),
            holds: fast && total.errors == 0 && wrong_answers == 0,
            total,
            wrong_answers,
            wrong_answers_by_kind: stats.wrong,
            errors_by_kind,
            warmup_errors: stats.warmup_errors,
            reads_answered: stats.reads_answered,
            reads_found: stats.reads_found,
            guards_failed: stats.guards_failed,
            records_followed: stats.records_followed,
            follow_lag_p99_ms: stats.follow_lag.ms_at(0.99),
            records_missed: stats.records_undelivered + stats.records_skipped,
            probes: stats.probes,
            longest_silence_ms: stats.silence.as_micros() as f64 / 1e3,
            read_back,
            generator_lag_ms: stats.lag.as_micros() as f64 / 1e3,
            servers,
            windows,
            seconds,
        }
    }

    pub(crate) fn worst_window_p99_ms(&self) -> f64 {
        self.windows.iter().map(|window| window.figures.worse_p99_ms()).fold(0.0, f64::max)
    }

    /// The run in one line.
    pub(crate) fn brief(&self) -> String {
        format!(
            "offered {:>7.0}/s: {:>7.0} writes/s, p50 {:.1} ms, worst p99 {:.1} ms, {} errors, {}",
            self.conditions.rate,
            self.total.writes_per_s,
            self.total.write_p50_ms,
            self.worst_window_p99_ms(),
            self.total.errors,
            if self.holds { "holds" } else { "does not hold" },
        )
    }

    fn write_costs(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(servers) = &self.servers {
            let Servers { cores, cpu_us_per_write, frames_per_write, fsyncs_per_write, .. } =
                servers;
            let Servers { mean_fsync_ms, elections, largest_rss_mb, nodes_measured, .. } = servers;
            writeln!(
                f,
                "servers    {cores:.2} cores on {nodes_measured} nodes, up to {largest_rss_mb:.0} MB each, {elections} elections"
            )?;
            write!(
                f,
                "per write  {cpu_us_per_write:.1} us of CPU, {frames_per_write:.3} frames, "
            )?;
            writeln!(f, "{fsyncs_per_write:.3} fsyncs of {mean_fsync_ms:.2} ms")?;
        }
        if self.probes > 0 {
            write!(f, "probes     {:.0}/s", self.probes as f64 / self.conditions.duration_s)?;
            if let Some(us) = self.cpu_us_per_own_write {
                write!(f, "; if their cost is charged to the other writes, each takes {us:.1} us")?;
            }
            writeln!(f)?;
        }
        let (clients, median, last) =
            (self.conditions.connections, self.connect_p50_ms, self.connect_last_ms);
        write!(
            f,
            "connected  {} of {clients} clients, ",
            clients as u64 - self.clients_unconnected
        )?;
        writeln!(f, "half in {median:.0} ms and the last in {last:.0} ms")?;
        let Conditions { generator_cores: cores, generator_threads: threads, .. } = self.conditions;
        let (p99, lag) = (self.generator_lag_p99_ms, self.generator_lag_ms);
        let unit = if threads == 1 { "thread" } else { "threads" };
        write!(f, "generator  {cores:.2} cores on {threads} {unit}, ")?;
        writeln!(f, "{p99:.1} ms behind at p99 and {lag:.1} ms at most")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Conditions { workload, rate, nodes, shards, duration_s, warmup_s, .. } =
            &self.conditions;
        write!(
            f,
            "{workload} at {rate:.0} writes/s for {duration_s} s after {warmup_s} s of warm-up, "
        )?;
        writeln!(f, "on {nodes} nodes and {shards} shards")?;

        let Figures { writes_per_s, write_p50_ms, write_p99_ms, write_p999_ms, .. } = self.total;
        write!(f, "writes     {writes_per_s:.0}/s, p50 {write_p50_ms:.2} ms, ")?;
        writeln!(f, "p99 {write_p99_ms:.2} ms, p99.9 {write_p999_ms:.2} ms")?;
        if let Some(attempt_ms) = self.conditions.attempt_timeout_ms {
            let Figures { useful_writes_per_s: useful, attempts_per_s: attempts, .. } = self.total;
            write!(
                f,
                "useful     {useful:.0} writes/s from {attempts:.0} attempts/s of {attempt_ms} ms, "
            )?;
            writeln!(f, "no shard silent for over {:.0} ms", self.longest_silence_ms)?;
        }
        if self.reads_answered > 0 {
            let Figures { reads_per_s, read_p50_ms, read_p99_ms, .. } = self.total;
            let found = 100.0 * self.reads_found as f64 / self.reads_answered as f64;
            write!(f, "reads      {reads_per_s:.0}/s, p50 {read_p50_ms:.2} ms, ")?;
            writeln!(f, "p99 {read_p99_ms:.2} ms, {found:.0}% found data")?;
        }
        if self.guards_failed > 0 {
            writeln!(f, "guards     {} failed", self.guards_failed)?;
        }
        if self.records_followed > 0 {
            let (count, lag, missed) =
                (self.records_followed, self.follow_lag_p99_ms, self.records_missed);
            writeln!(
                f,
                "followed   {count} records, p99 {lag:.1} ms after the writer heard, {missed} missed"
            )?;
        }
        writeln!(f, "stall      {:.0} ms at the longest", self.total.longest_stall_ms)?;
        writeln!(f, "read back  {}", self.read_back)?;
        self.write_costs(f)?;

        writeln!(f, "errors     {}", self.total.errors)?;
        self.errors_by_kind
            .iter()
            .try_for_each(|(kind, count)| writeln!(f, "{count:>18}  {kind}"))?;
        writeln!(f, "wrong      {}", self.wrong_answers)?;
        self.wrong_answers_by_kind
            .iter()
            .try_for_each(|(kind, count)| writeln!(f, "{count:>18}  {kind}"))?;
        let (holds, p99) = (if self.holds { "yes" } else { "no" }, self.worst_window_p99_ms());
        write!(f, "holds      {holds}: p99 was {p99:.1} ms in the worst {WINDOW_SECONDS} s window")
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use flotilla_types::Error;

    use super::*;
    use crate::stats::Kind;

    const SECOND: Duration = Duration::from_secs(1);

    /// 100 writes a second for 30 s, after 5 s of warm-up. `latency` is `None` for a refusal.
    fn report(latency: impl Fn(Duration) -> Option<Duration>) -> Report {
        let mut stats = Stats::new(5 * SECOND, 30 * SECOND, 10 * SECOND);
        stats.watch_shards(&[flotilla_types::ShardId(0)]);
        for planned in (0..3500).map(|write| write * SECOND / 100) {
            match latency(planned) {
                Some(latency) => stats.on_success(Kind::Write, Some(0), planned, planned + latency),
                None => stats.on_failure(
                    Kind::Write,
                    &Error::Overloaded(flotilla_types::Limit::Requests),
                    planned,
                    planned,
                ),
            }
        }
        stats.end_silences();
        let conditions = Conditions {
            workload: "test".into(),
            rate: 100.0,
            nodes: 3,
            shards: 1,
            started_unix_ms: 0,
            duration_s: 30.0,
            warmup_s: 5.0,
            transport: Calls::Stream,
            client: ClientKind::Library,
            values: Values::Random,
            attempt_timeout_ms: None,
            probe_interval_ms: 0,
            connections: 1,
            preloaded_bytes: 0,
            preload_s: 0.0,
            generator_threads: 1,
            generator_cores: 0.0,
        };
        Report::new(conditions, stats, ReadBack::default(), None)
    }

    #[test]
    fn trouble_in_the_warm_up_does_not_count() {
        let report = report(|planned| (planned >= 5 * SECOND).then_some(SECOND / 1000));
        assert!(report.holds);
        assert_eq!((report.total.writes_per_s, report.warmup_errors), (100.0, 500));
    }

    #[test]
    fn a_write_that_is_acknowledged_after_its_timeout_is_not_useful() {
        let late = report(|planned| {
            Some(if planned.as_secs() == 20 { 11 * SECOND } else { Duration::ZERO })
        });
        assert_eq!(
            (late.total.writes_per_s, late.total.useful_writes_per_s),
            (100.0, 2900.0 / 30.0)
        );
    }

    #[test]
    fn a_silence_that_lasts_to_the_end_of_the_run_counts() {
        let report = report(|planned| (planned <= 28 * SECOND).then_some(Duration::ZERO));
        assert_eq!(report.longest_silence_ms, 7000.0);
    }

    #[test]
    fn one_slow_window_spoils_a_run_whose_overall_p99_is_good() {
        let slow = 20 * SECOND..20 * SECOND + SECOND / 5;
        let report =
            report(|planned| Some(if slow.contains(&planned) { SECOND } else { SECOND / 1000 }));
        assert!(report.total.write_p99_ms < TARGET_P99_MS && !report.holds);
        assert_eq!(report.total.longest_stall_ms, 1000.0);
        assert_eq!(report.total.writes_by_ms.into_values().collect::<Vec<_>>(), [2980, 20]);
    }

    #[test]
    fn a_quick_refusal_counts_as_the_whole_timeout() {
        let report = report(|planned| (planned.as_secs() != 20).then_some(SECOND / 1000));
        assert!(report.total.write_p99_ms >= 10_000.0 && !report.holds);
        assert_eq!(report.total.errors, 100);
    }
}
