//! Writes to the shards that the workload leaves quiet, so that no shard can stall unseen.

use std::time::Duration;

use bytes::Bytes;
use flotilla_types::{ShardId, TokenMap};

/// A partition in each shard.
pub fn partitions(tokens: &TokenMap) -> Vec<Bytes> {
    let mut partitions = vec![Bytes::new(); tokens.shard_count() as usize];
    let mut missing = partitions.len();
    for name in (0_u64..).map(|number| format!("bench-probe-{number}")) {
        let partition = &mut partitions[tokens.shard_of(name.as_bytes()).0 as usize];
        if partition.is_empty() {
            *partition = name.into();
            missing -= 1;
        }
        if missing == 0 {
            break;
        }
    }
    partitions
}

/// Visits shards in a circle, at an even pace.
pub struct Probes<'a> {
    shards: &'a [ShardId],
    /// By shard: the workload has had a write acknowledged since the last visit.
    active: Vec<bool>,
    visits: usize,
    step: Duration,
    next_visit: Duration,
    end: Duration,
}

impl<'a> Probes<'a> {
    /// `shards` are those to probe, each once in every `interval`, until `end`.
    pub fn new(shards: &'a [ShardId], shard_count: u32, interval: Duration, end: Duration) -> Self {
        let step = (interval / shards.len() as u32).max(Duration::from_micros(1));
        let active = vec![false; shard_count as usize];
        Probes { shards, active, visits: 0, step, next_visit: step / 2, end }
    }

    pub fn on_acknowledged(&mut self, shard: ShardId) {
        if let Some(active) = self.active.get_mut(shard.0 as usize) {
            *active = true;
        }
    }

    pub fn next_visit(&self) -> Option<Duration> {
        (self.next_visit < self.end).then_some(self.next_visit)
    }

    /// A shard to probe by `now`, and when the probe was due.
    pub fn due(&mut self, now: Duration) -> Option<(ShardId, Duration)> {
        while let Some(planned) = self.next_visit().filter(|&planned| planned <= now) {
            let shard = self.shards[self.visits % self.shards.len()];
            self.visits += 1;
            self.next_visit += self.step;
            if !std::mem::take(&mut self.active[shard.0 as usize]) {
                return Some((shard, planned));
            }
        }
        None
    }
}
