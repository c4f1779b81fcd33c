//! How long requests take, from their submission to the host until their reply leaves it.
//!
//! Requests are timed by the batch: those that came together and leave together share one count.

use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use flotilla_multiraft::Reply;
use flotilla_proto::latency::{BUCKETS, bucket_of, upper_bound};
use flotilla_types::Error;
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;

/// Only of requests that succeed, so that quick refusals cannot flatter a struggling node.
#[derive(Default)]
pub struct Latencies {
    pub writes: Histogram,
    pub reads: Histogram,
    /// Changes sent to subscribers, by how long the oldest of each message had waited.
    pub deliveries: Histogram,
    /// How many have failed for want of a leader, a majority, time or space.
    pub failures: AtomicU64,
}

impl Latencies {
    pub fn record(&self, replies: &[(u64, Reply)], took: Duration) {
        let count = |test: fn(&Reply) -> bool| replies.iter().filter(|it| test(&it.1)).count();
        let (writes, reads) =
            (count(|it| matches!(it, Reply::Written(_))), count(Reply::answers_a_read));
        self.writes.add(writes as u64, took);
        self.reads.add(reads as u64, took);
        if writes + reads < replies.len() {
            self.failures.fetch_add(count(is_failure) as u64, Relaxed);
        }
    }
}

/// A redirect is none, nor is the caller's own mistake. Refusals are counted by their limits.
fn is_failure(reply: &Reply) -> bool {
    use Error::*;
    let Reply::Failed(error) = reply else { return false };
    matches!(
        error,
        NotLeader { leader: None }
            | NoQuorum
            | Unconfirmed { .. }
            | DeadlinePassed
            | Interrupted
            | DiskFull
    )
}

/// Unlike the library's, it takes many equal observations at once.
pub struct Histogram {
    counts: [AtomicU64; BUCKETS],
    total_micros: AtomicU64,
}

impl Default for Histogram {
    fn default() -> Histogram {
        Histogram { counts: [const { AtomicU64::new(0) }; BUCKETS], total_micros: 0.into() }
    }
}

impl Histogram {
    pub fn add(&self, count: u64, took: Duration) {
        if count > 0 {
            self.counts[bucket_of(took)].fetch_add(count, Relaxed);
            self.total_micros.fetch_add(count * took.as_micros() as u64, Relaxed);
        }
    }

    pub fn counts(&self) -> Vec<u64> {
        self.counts.iter().map(|count| count.load(Relaxed)).collect()
    }
}

impl EncodeMetric for Histogram {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        let to_whole_micros = |seconds: f64| (seconds * 1e6).round() / 1e6;
        let bounds = (0..BUCKETS - 1).map(upper_bound).map(to_whole_micros).chain([f64::INFINITY]);
        let buckets: Vec<_> = bounds.zip(self.counts()).collect();
        let count = buckets.iter().map(|&(_, count)| count).sum();
        let seconds = self.total_micros.load(Relaxed) as f64 / 1e6;
        encoder.encode_histogram::<NoLabelSet>(seconds, count, &buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}
