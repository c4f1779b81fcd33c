//! How far the shared log has been written, and how far it is durable.

use std::collections::VecDeque;
use std::time::Duration;

use flotilla_types::{BatchNo, Moment};

/// The batches issued to the shared log and not yet durable.
pub struct Syncs {
    pub issued: BatchNo,
    /// Later batches wait for room in the log.
    pub writable: BatchNo,
    pub synced: BatchNo,
    pub unsynced_bytes: usize,
    /// When each was issued, and its size.
    unsynced: VecDeque<(Moment, usize)>,
    /// Since when the node has relied on its disk without syncing anything.
    untested_since: Option<Moment>,
}

impl Syncs {
    pub fn new(last: BatchNo) -> Syncs {
        Syncs {
            issued: last,
            writable: last,
            synced: last,
            unsynced_bytes: 0,
            unsynced: VecDeque::new(),
            untested_since: None,
        }
    }

    pub fn issue(&mut self, awake: Moment, bytes: usize) -> BatchNo {
        self.issued = self.issued.next();
        self.unsynced.push_back((awake, bytes));
        self.unsynced_bytes += bytes;
        self.untested_since = None;
        self.issued
    }

    pub fn is_test_due(&mut self, relied_on: bool, awake: Moment, patience: Duration) -> bool {
        if relied_on && self.unsynced.is_empty() {
            self.untested_since.get_or_insert(awake);
        }
        self.untested_since.is_some_and(|since| awake - since >= patience)
    }

    pub fn on_synced(&mut self, through: BatchNo) {
        assert!(through <= self.issued, "batch {through} was synced before it was issued");
        let synced = self.unsynced.drain(..through.0.saturating_sub(self.synced.0) as usize);
        self.unsynced_bytes -= synced.map(|(_, bytes)| bytes).sum::<usize>();
        self.synced = self.synced.max(through);
    }

    pub fn longest_wait(&self, awake: Moment) -> Duration {
        self.unsynced.front().map_or(Duration::ZERO, |&(since, _)| awake - since)
    }
}
