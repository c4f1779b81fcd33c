//! The host's side of the [`Scan`] for one peer: when it takes a step, and how large.

use std::time::Duration;

use flotilla_types::{BatchNo, Moment, ShardId};

use super::budget::Pace;
use super::scan::{Change, Outcome, Scan, ScanStep, ScanStepDone};
use crate::Config;

/// A pause after reaching the head of the WAL, for acknowledgements to arrive.
const REST: Duration = Duration::from_millis(10);
/// The cursor goes at least this many times as fast as the WAL's head, so a catch-up takes a third as long as the absence did.
const LEAST_PACE: u64 = 4;
const MAX_READ_BYTES: usize = 4 << 20;
/// Both hosts deal with what a step sends in one turn.
const MAX_SENT_CHUNKS: usize = 4;

pub struct LogFeed {
    /// `None` while a step has it.
    scan: Option<Box<Scan>>,
    changes: Vec<(ShardId, Change)>,
    /// Of the bytes read, whether or not they are wanted.
    pub pace: Pace,
    /// The share of them that has lately been wanted.
    found_share: f64,
    rest_until: Moment,
    /// Where it begins, and where its last step left it.
    first_wanted: Option<BatchNo>,
    cursor: Option<BatchNo>,
    /// For another scan, which is not far behind it.
    pub is_waiting: bool,
}

impl Default for LogFeed {
    fn default() -> LogFeed {
        LogFeed {
            scan: Some(Box::default()),
            changes: Vec::new(),
            pace: Pace::default(),
            found_share: 1.0,
            rest_until: Moment(0),
            first_wanted: None,
            cursor: None,
            is_waiting: false,
        }
    }
}

impl LogFeed {
    pub fn change(&mut self, shard: ShardId, change: Change) {
        if let Change::Join { batch, .. } = change {
            self.first_wanted = Some(self.first_wanted.map_or(batch, |it| it.min(batch)));
        }
        self.changes.push((shard, change));
    }

    /// Call while no shard needs it, to let go of its memory.
    pub fn reset(&mut self) {
        if let Some(scan) = self.scan.as_mut().filter(|_| !self.changes.is_empty()) {
            (**scan, self.changes) = Default::default();
            (self.found_share, self.first_wanted, self.cursor) = (1.0, None, None);
        }
    }

    /// Takes its `share` of the budget. Returns how fast the peer must receive to keep up with the floor.
    pub fn set_pace(&mut self, share: Option<u64>, wal_bytes_per_s: u64, now: Moment) -> u64 {
        let floor = LEAST_PACE * wal_bytes_per_s;
        self.pace.set_rate(share.map(|it| it + floor), now);
        (floor as f64 * self.found_share) as u64
    }

    pub fn cursor(&self) -> Option<BatchNo> {
        self.cursor.or(self.first_wanted)
    }

    pub fn is_in_step(&self) -> bool {
        self.scan.is_none()
    }

    /// When it may take a step of its own.
    pub fn ready_at(&self) -> Moment {
        match self.is_in_step() || self.is_waiting {
            true => Moment::NEVER,
            false => self.rest_until.max(self.pace.repaid_at()),
        }
    }

    /// `None` if it is in one already. With no credit it sends nothing.
    pub fn begin_step(
        &mut self,
        now: Moment,
        head: BatchNo,
        credit_bytes: usize,
        config: &Config,
    ) -> Option<ScanStep> {
        let scan = self.scan.take()?;
        let (chunk_bytes, available) = (config.chunk_bytes(), self.pace.available(now));
        Some(ScanStep {
            scan,
            changes: std::mem::take(&mut self.changes),
            head,
            read_bytes: available.clamp(chunk_bytes, MAX_READ_BYTES),
            send_bytes: match credit_bytes {
                0 => 0,
                _ => available.min(credit_bytes).clamp(chunk_bytes, MAX_SENT_CHUNKS * chunk_bytes),
            },
            max_held_bytes: config.checkpoint_bytes / 4,
        })
    }

    pub fn on_step_done(&mut self, done: ScanStepDone, now: Moment) -> Outcome {
        let ScanStepDone { scan, mut outcome } = done;
        self.cursor = Some(scan.cursor());
        self.scan = Some(scan);
        self.pace.spend(outcome.read_bytes.max(outcome.cost_bytes));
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_strained_sender_makes_up_for_a_minute_of_absence_within_twenty_seconds() {
        const WAL_BYTES_PER_S: u64 = 30 << 20;
        let (mut feed, mut read_bytes) = (LogFeed::default(), 0);
        for now in (1..=2001).map(|step| Moment(0) + REST * step) {
            feed.set_pace(Some(0), WAL_BYTES_PER_S, now);
            let available = feed.pace.available(now);
            feed.pace.spend(available);
            read_bytes += available as u64;
        }
        assert!(read_bytes >= 80 * WAL_BYTES_PER_S);
    }
}
