//! What a node admits about itself in every beat, and the measurements behind it.

use std::collections::VecDeque;
use std::time::Duration;

use flotilla_types::{BatchNo, Moment};

use crate::format::frame::{pack, unpack};
use crate::report::Counters;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Health {
    /// About to stop, or drained by an operator.
    pub retiring: bool,
    /// A sync, or a read that a shard waits for, has been under way for too long.
    pub disk_stalled: bool,
    /// Free space is below the reserve.
    pub disk_low: bool,
    /// Free space is below a quarter of the reserve.
    pub disk_critical: bool,
    /// Checkpoints have fallen so far behind that the node takes no entries.
    pub congested: bool,
    pub catching_up: bool,
}

impl Health {
    /// Whether the node should give away what it leads.
    pub fn is_unfit(self) -> bool {
        self.retiring || self.disk_stalled || self.disk_low
    }

    /// Whether the node may be handed leadership.
    pub fn is_willing(self) -> bool {
        self == Health::default()
    }

    pub fn pack(self) -> u64 {
        let Health { retiring, disk_stalled, disk_low, disk_critical, congested, catching_up } =
            self;
        pack([retiring, disk_stalled, disk_low, disk_critical, congested, catching_up])
    }

    pub fn unpack(bits: u64) -> Health {
        let [retiring, disk_stalled, disk_low, disk_critical, congested, catching_up] =
            unpack(bits);
        Health { retiring, disk_stalled, disk_low, disk_critical, congested, catching_up }
    }
}

/// A clock that runs only while this process does.
///
/// Silence and slow syncs are measured on it. A node that was paused or starved therefore does not
/// wake up to accuse its neighbours, or its disk, of the time that it lost itself.
pub struct AwakeClock {
    last_seen: Moment,
    now: Moment,
    longest_step: Duration,
}

impl AwakeClock {
    /// The host takes a turn at least every `beat_interval`.
    pub fn new(now: Moment, beat_interval: Duration) -> AwakeClock {
        AwakeClock { last_seen: now, now, longest_step: beat_interval * 3 / 2 }
    }

    pub fn advance(&mut self, to: Moment) -> Moment {
        self.now = self.now + (to - self.last_seen).min(self.longest_step);
        self.last_seen = self.last_seen.max(to);
        self.now
    }

    pub fn now(&self) -> Moment {
        self.now
    }
}

/// The batches issued to the shared log and not yet durable.
pub struct Syncs {
    pub issued: BatchNo,
    pub synced: BatchNo,
    issued_at: VecDeque<Moment>,
    /// Since when the node has relied on its disk without syncing anything.
    untested_since: Option<Moment>,
}

impl Syncs {
    pub fn new(last: BatchNo) -> Syncs {
        Syncs { issued: last, synced: last, issued_at: VecDeque::new(), untested_since: None }
    }

    pub fn issue(&mut self, awake: Moment) -> BatchNo {
        self.issued = self.issued.next();
        self.issued_at.push_back(awake);
        self.untested_since = None;
        self.issued
    }

    pub fn is_test_due(&mut self, relied_on: bool, awake: Moment, patience: Duration) -> bool {
        if relied_on && self.issued_at.is_empty() {
            self.untested_since.get_or_insert(awake);
        }
        self.untested_since.is_some_and(|since| awake - since >= patience)
    }

    pub fn on_synced(&mut self, through: BatchNo) {
        assert!(through <= self.issued, "batch {through} was synced before it was issued");
        self.issued_at.drain(..through.0.saturating_sub(self.synced.0) as usize);
        self.synced = self.synced.max(through);
    }

    pub fn longest_wait(&self, awake: Moment) -> Duration {
        self.issued_at.front().map_or(Duration::ZERO, |&since| awake - since)
    }
}

/// The reads of the engine that replicas are waiting for. A disk can hang with no sync under way.
#[derive(Default)]
pub struct Fetches {
    open: usize,
    progress_at: Moment,
}

impl Fetches {
    pub fn begin(&mut self, count: usize, awake: Moment) {
        if self.open == 0 {
            self.progress_at = awake;
        }
        self.open += count;
    }

    pub fn end(&mut self, awake: Moment) {
        self.open = self.open - 1;
        self.progress_at = awake;
    }

    /// Since any last ended, so that a long queue which moves is not taken for a stall.
    pub fn stuck_for(&self, awake: Moment) -> Duration {
        if self.open > 0 { awake - self.progress_at } else { Duration::ZERO }
    }
}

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
