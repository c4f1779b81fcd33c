//! The host's side of the [`Scan`] for one peer: when it takes a step, and how large.

use std::time::Duration;

use flotilla_types::{BatchNo, Moment, ShardId};

use super::budget::{Budget, Strain};
use super::scan::{Change, Outcome, Scan, ScanStep, ScanStepDone};
use crate::Config;

/// A pause after reaching the head of the WAL, for acknowledgements to arrive.
const REST: Duration = Duration::from_millis(10);
/// The longest that a scan waits for more shards before it sets out.
const GATHERING_TIME: Duration = Duration::from_secs(10);
const MAX_READ_BYTES: usize = 4 << 20;
/// Both hosts deal with what a step sends in one turn.
const MAX_SENT_CHUNKS: usize = 4;

pub struct LogFeed {
    /// `None` while a step has it.
    scan: Option<Box<Scan>>,
    changes: Vec<(ShardId, Change)>,
    /// Of the bytes read, whether or not they are wanted.
    budget: Budget,
    /// The share of them that has lately been wanted.
    found_share: f64,
    rest_until: Moment,
    /// When the first of the present shards came.
    began_at: Option<Moment>,
}

impl LogFeed {
    pub fn new(budget: Budget) -> LogFeed {
        let (scan, changes) = (Some(Box::default()), Vec::new());
        LogFeed { scan, changes, budget, found_share: 1.0, rest_until: Moment(0), began_at: None }
    }

    pub fn change(&mut self, shard: ShardId, change: Change) {
        self.changes.push((shard, change));
    }

    /// Call while no shard needs it, to let go of its memory.
    pub fn reset(&mut self) {
        if let Some(scan) = self.scan.as_mut().filter(|_| !self.changes.is_empty()) {
            (**scan, self.changes) = Default::default();
            self.budget.restart();
            (self.found_share, self.began_at) = (1.0, None);
        }
    }

    /// The cursor must outrun the head of the WAL. Returns how fast the peer must receive for that.
    pub fn on_heartbeat(&mut self, strain: Strain, wal_bytes_per_s: u64, now: Moment) -> u64 {
        let floor = wal_bytes_per_s * flotilla_types::knob!("R_FLOOR", 3) / 2;
        self.budget.adjust(strain, floor, now);
        (floor as f64 * self.found_share) as u64
    }

    /// Call on every heartbeat. While a review is still finding shards, the scan would only go back for them.
    pub fn wait_for_more(&mut self, are_coming: bool, now: Moment) {
        let until = *self.began_at.get_or_insert(now) + GATHERING_TIME;
        self.rest_until =
            if are_coming { until.max(self.rest_until) } else { self.rest_until.min(now) };
    }

    pub fn ready_at(&self) -> Moment {
        self.scan.as_ref().map_or(Moment::NEVER, |_| self.rest_until.max(self.budget.repaid_at()))
    }

    pub fn next_step(
        &mut self,
        now: Moment,
        head: BatchNo,
        credit_bytes: usize,
        config: &Config,
    ) -> Option<ScanStep> {
        let scan = (self.ready_at() <= now).then(|| self.scan.take())??;
        let (chunk_bytes, available) = (config.chunk_bytes(), self.budget.available(now));
        Some(ScanStep {
            scan,
            changes: std::mem::take(&mut self.changes),
            head,
            read_bytes: available.clamp(chunk_bytes, MAX_READ_BYTES),
            send_bytes: available
                .min(credit_bytes)
                .clamp(chunk_bytes, MAX_SENT_CHUNKS * chunk_bytes),
            max_held_bytes: config.checkpoint_bytes / 4,
        })
    }

    pub fn on_step_done(&mut self, done: ScanStepDone, now: Moment) -> Outcome {
        let ScanStepDone { scan, mut outcome } = done;
        self.scan = Some(scan);
        self.budget.spend(outcome.read_bytes.max(outcome.cost_bytes));
        if outcome.read_bytes > 0 {
            let share = outcome.found_bytes as f64 / outcome.read_bytes as f64;
            self.found_share += (share - self.found_share) / 8.0;
        }
        if outcome.is_idle {
            self.rest_until = now + REST;
        }
        // What became of a shard's earlier need says nothing of one that it has filed since.
        if !outcome.lost.is_empty() {
            let ended = self.changes.iter().filter(|(_, it)| !matches!(it, Change::Urgency(_)));
            let ended: crate::Map<_, _> = ended.map(|&(shard, _)| (shard, ())).collect();
            outcome.lost.retain(|shard| !ended.contains_key(shard));
        }
        outcome
    }
}
