//! How much of the WAL stays for followers, once replay no longer needs it.
//!
//! Any replica may come to lead, so a node keeps its WAL for all its neighbours, and not only for
//! those that it feeds. It lets go of what came before a checkpoint only once none of them has shown
//! any sign of being behind since, for long enough that one would have. The WAL's cap overrules this.
//!
//! While `recover` has yet to borrow a replica's entries, nothing is let go of, and the cap is lifted.

use std::collections::BTreeSet;
use std::time::Duration;

use flotilla_types::{BatchNo, Moment, ShardId};

use crate::Release;

/// A node that has just started cannot tell who lacks what, so it wants whatever is left.
#[derive(Default)]
pub struct Retention {
    needed: BatchNo,
    wanted: BatchNo,
    /// Shards whose replicas here have entries that `recover` could not fetch.
    pub lenders: BTreeSet<ShardId>,
    /// Where a checkpoint began, and when it ended. All has been well since.
    candidate: Option<(BatchNo, Moment)>,
}

impl Retention {
    /// The first batch that a follower may still need.
    pub fn wanted(&self) -> BatchNo {
        self.wanted
    }

    pub fn release(&self) -> Release {
        Release { needed: self.needed, wanted: self.wanted, lifts_cap: !self.lenders.is_empty() }
    }

    /// Call on every beat while some neighbour may be behind.
    pub fn hold(&mut self) {
        self.candidate = None;
    }

    /// `patience` is the longest that a neighbour can be behind without showing it.
    pub fn on_checkpoint(&mut self, began: BatchNo, awake: Moment, patience: Duration) {
        self.needed = began;
        if !self.lenders.is_empty() {
            return self.hold();
        }
        if let Some((batch, _)) = self.candidate.take_if(|(_, since)| *since + patience <= awake) {
            self.wanted = batch;
        }
        self.candidate.get_or_insert((began, awake));
    }
}
