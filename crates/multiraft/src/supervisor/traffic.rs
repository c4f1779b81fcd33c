//! How busy the node is, which steers the balance of leaders and the pace of catch-up.

use flotilla_types::Moment;

use crate::api::report::Counters;
use crate::catch_up::Strain;

/// Beyond this share of its cores, a node's threads begin to wait for each other.
const FULL_CPU_SHARE: f64 = 0.8;

/// Recent rates, smoothed over about a second.
#[derive(Default)]
pub struct Traffic {
    pub requests_per_s: u64,
    pub wal_bytes_per_s: u64,
    /// Of the node's cores, in use.
    pub cpu_share: f64,
    /// Present if the cores are nearly full, or writes take much longer than before catch-up began.
    pub strain: Strain,
    wal_bytes: u64,
    usual_commit_micros: f64,
    sampled: Counters,
    sampled_at: Moment,
}

impl Traffic {
    pub fn on_batch(&mut self, bytes: usize) {
        self.wal_bytes += flotilla_wal::footprint(bytes) as u64;
    }

    pub fn sample(&mut self, now: Moment, counters: Counters, feeding: bool) {
        let seconds = (now - self.sampled_at).as_secs_f64().max(1e-3);
        let before = std::mem::replace(&mut self.sampled, counters);
        self.sampled_at = now;

        let weight = (2.0 * seconds).min(1.0);
        let smooth = |rate: &mut u64, amount: u64| {
            *rate = (*rate as f64 * (1.0 - weight) + amount as f64 / seconds * weight) as u64;
        };
        let writes = counters.writes - before.writes;
        smooth(&mut self.requests_per_s, writes + counters.reads - before.reads);
        smooth(&mut self.wal_bytes_per_s, std::mem::take(&mut self.wal_bytes));

        let commit_micros =
            (counters.commit_micros - before.commit_micros) as f64 / writes.max(1) as f64;
        let is_slow = commit_micros > (1.5 * self.usual_commit_micros + 500.0).max(flotilla_types::knob!("R_QUICK", 0) as f64);
        self.strain = match self.requests_per_s {
            0 => Strain::Irrelevant,
            _ if is_slow || self.cpu_share > flotilla_types::knob!("R_CPU", 100.0 * FULL_CPU_SHARE) as f64 / 100.0 => Strain::Present,
            _ => Strain::Absent,
        };
        if writes > 0 {
            // It still follows during a long catch-up, in case the load has changed for good.
            let pace = if feeding { 0.002 } else { 0.05 };
            self.usual_commit_micros += (commit_micros - self.usual_commit_micros) * pace;
        }
    }
}
