//! How far the shared log has been written, and how far it is durable.

use std::collections::VecDeque;
use std::time::Duration;

use flotilla_types::{Awake, BatchNo};

/// The batches issued to the shared log and not yet durable.
pub struct Syncs {
    pub issued: BatchNo,
    /// Later batches wait for room in the log.
    pub writable: BatchNo,
    pub synced: BatchNo,
    pub unsynced_bytes: usize,
    /// The shorter wait of the last two syncs, so that one hiccup does not count.
    pub usual_wait: Duration,
    pub last_wait: Duration,
    /// When each was issued, and its size.
    unsynced: VecDeque<(Awake, usize)>,
    /// When a node that relies on its disk must have synced something.
    test_at: Awake,
}

impl Syncs {
    pub fn new(last: BatchNo) -> Syncs {
        Syncs {
            issued: last,
            writable: last,
            synced: last,
            unsynced_bytes: 0,
            usual_wait: Duration::ZERO,
            last_wait: Duration::ZERO,
            unsynced: VecDeque::new(),
            test_at: Awake::NEVER,
        }
    }

    pub fn issue(&mut self, awake: Awake, bytes: usize) -> BatchNo {
        self.issued = self.issued.next();
        self.unsynced.push_back((awake, bytes));
        self.unsynced_bytes += bytes;
        self.test_at = Awake::NEVER;
        self.issued
    }

    /// `patience` is for how long what the node does now may rely on an untested disk.
    pub fn is_test_due(&mut self, awake: Awake, patience: Option<Duration>) -> bool {
        if let Some(patience) = patience.filter(|_| self.unsynced.is_empty()) {
            self.test_at = self.test_at.min(awake + patience);
        }
        self.test_at <= awake
    }

    /// Returns how many batches shared the sync, and their bytes.
    pub fn on_synced(&mut self, through: BatchNo, awake: Awake) -> (usize, usize) {
        assert!(through <= self.issued, "batch {through} was synced before it was issued");
        let wait = self.longest_wait(awake);
        self.usual_wait = wait.min(std::mem::replace(&mut self.last_wait, wait));
        let synced = self.unsynced.drain(..through.0.saturating_sub(self.synced.0) as usize);
        let (batches, bytes) = (synced.len(), synced.map(|(_, bytes)| bytes).sum());
        self.unsynced_bytes -= bytes;
        self.synced = self.synced.max(through);
        (batches, bytes)
    }

    pub fn longest_wait(&self, awake: Awake) -> Duration {
        self.unsynced.front().map_or(Duration::ZERO, |&(since, _)| awake - since)
    }
}
