//! How much of the WAL stays for followers, once replay no longer needs it.
//!
//! Any replica may come to lead, so a node keeps its WAL for all its neighbours, and not only for
//! those that it feeds. It lets go of what came before a checkpoint only once none of them has shown
//! any sign of being behind since, for long enough that one would have. The WAL's cap overrules this.
//!
//! While `recover` has yet to borrow a replica's entries, nothing is let go of, and the cap is lifted.
//! Checkpoints save that order, and how far back the entries went, so that their loss cannot pass unnoticed.

use std::collections::BTreeMap;
use std::time::Duration;

use flotilla_types::{Awake, BatchNo, ShardId};

use crate::raft_types::numbers::LogIndex;
use crate::{Kept, Release};

/// For each shard, the first entry that its replica could have lent when the order came.
pub type Lenders = BTreeMap<ShardId, LogIndex>;

/// A node that has just started cannot tell who lacks what, so it wants whatever is left.
#[derive(Default)]
pub struct Retention {
    needed: BatchNo,
    wanted: BatchNo,
    /// Shards whose replicas here have entries that `recover` may need.
    pub lenders: Lenders,
    /// The same in the latest checkpoint, and in the latest that has been written.
    saving: Lenders,
    saved: Lenders,
    /// Where a checkpoint began, and when it ended. All has been well since.
    candidate: Option<(BatchNo, Awake)>,
}

impl Retention {
    pub fn new(saved: Lenders) -> Retention {
        Retention { lenders: saved.clone(), saving: saved.clone(), saved, ..Retention::default() }
    }

    /// An order that is repeated still stands for the entries that were there at first.
    pub fn keep(&mut self, shard: ShardId, first: LogIndex) {
        self.lenders.entry(shard).or_insert(first);
        self.wanted = BatchNo(0);
    }

    /// `first` is the first entry that the shard's replica could lend now.
    pub fn kept(&self, shard: ShardId, first: LogIndex) -> Kept {
        match self.lenders.get(&shard) {
            Some(&at_first) if at_first < first => Kept::Recycled,
            Some(_) if self.saved.contains_key(&shard) => Kept::Durably,
            _ => Kept::No,
        }
    }

    pub fn is_unsaved(&self) -> bool {
        self.lenders != self.saving
    }

    /// For the checkpoint that is being made, if it must save them.
    pub fn take_unsaved(&mut self) -> Option<&Lenders> {
        self.is_unsaved().then(|| {
            self.saving = self.lenders.clone();
            &self.saving
        })
    }

    /// The first batch that a follower may still need.
    pub fn wanted(&self) -> BatchNo {
        self.wanted
    }

    pub fn release(&self) -> Release {
        Release { needed: self.needed, wanted: self.wanted, lifts_cap: !self.lenders.is_empty() }
    }

    /// Call on every heartbeat while some neighbour may be behind.
    pub fn hold(&mut self) {
        self.candidate = None;
    }

    /// `patience` is the longest that a neighbour can be behind without showing it.
    pub fn on_checkpoint(&mut self, began: BatchNo, awake: Awake, patience: Duration) {
        self.needed = began;
        self.saved = self.saving.clone();
        if !self.lenders.is_empty() {
            return self.hold();
        }
        if let Some((batch, _)) = self.candidate.take_if(|(_, since)| *since + patience <= awake) {
            self.wanted = batch;
        }
        self.candidate.get_or_insert((began, awake));
    }
}
