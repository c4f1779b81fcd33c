//! Holds one stage of the work to a rate, and reports its progress.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::Progress;

/// A pause earns the right to catch up by no more than this.
const BURST: Duration = Duration::from_millis(100);

pub struct Meter<'a> {
    bytes_per_s: u64,
    /// With the time until which the bytes so far use up the rate.
    state: Mutex<(Progress, Instant)>,
    report: &'a dyn Fn(Progress),
}

impl<'a> Meter<'a> {
    pub fn new(
        stage: &'static str,
        shards: u32,
        bytes_per_s: u64,
        report: &'a dyn Fn(Progress),
    ) -> Meter<'a> {
        let progress = Progress { stage, shards_done: 0, shards, bytes: 0 };
        report(progress);
        let state = Mutex::new((progress, Instant::now()));
        Meter { bytes_per_s: bytes_per_s.max(1), state, report }
    }

    /// Counts `bytes`, and waits until the rate allows for them.
    pub async fn pace(&self, bytes: usize) {
        let cost = Duration::from_secs_f64(bytes as f64 / self.bytes_per_s as f64);
        let until = {
            let (progress, busy_until) = &mut *self.state.lock();
            progress.bytes += bytes as u64;
            (self.report)(*progress);
            *busy_until = (*busy_until).max(Instant::now() - BURST) + cost;
            *busy_until
        };
        if until > Instant::now() {
            sleep_until(until).await;
        }
    }

    pub fn finish_shard(&self) {
        let (progress, _) = &mut *self.state.lock();
        progress.shards_done += 1;
        (self.report)(*progress);
    }
}
