//! What every view of a slow request shows.

use crate::v1::SlowRequest;

impl SlowRequest {
    pub fn kind(&self) -> &'static str {
        if self.is_write { "write" } else { "read" }
    }

    pub fn total_micros(&self) -> u64 {
        self.stages().into_iter().fold(0, u64::saturating_add)
    }

    /// The total, and then queueing, syncing, replicating and reading.
    pub fn times_in_ms(&self) -> [f64; 5] {
        let [queueing, syncing, replicating, reading] = self.stages();
        [self.total_micros(), queueing, syncing, replicating, reading].map(|it| it as f64 / 1000.0)
    }

    fn stages(&self) -> [u64; 4] {
        [self.queueing_micros, self.syncing_micros, self.replicating_micros, self.reading_micros]
    }
}
