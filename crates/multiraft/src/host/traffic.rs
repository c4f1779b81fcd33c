//! How busy the node is, which steers the balance of leaders and the pace of catch-up.

use flotilla_types::Moment;

use crate::report::Counters;

/// Recent rates, smoothed over about a second.
#[derive(Default)]
pub struct Traffic {
    pub requests_per_s: u64,
    pub proposed_bytes_per_s: u64,
    /// Writes are taking much longer than they did before catch-up began.
    pub strained: bool,
    usual_commit_micros: f64,
    sampled: Counters,
    sampled_at: Moment,
}

impl Traffic {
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
        smooth(&mut self.proposed_bytes_per_s, counters.proposed_bytes - before.proposed_bytes);

        let commit_micros =
            (counters.commit_micros - before.commit_micros) as f64 / writes.max(1) as f64;
        self.strained = commit_micros > 1.5 * self.usual_commit_micros + 500.0;
        if writes > 0 {
            // It still follows during a long catch-up, in case the load has changed for good.
            let pace = if feeding { 0.002 } else { 0.05 };
            self.usual_commit_micros += (commit_micros - self.usual_commit_micros) * pace;
        }
    }
}
