//! How quickly a node commits, and how much of its leadership it gives up for being slow.
//!
//! A slow follower costs nothing, but one slow leader among thirty sets the cluster's p99. So each
//! shard has a *lot*, one of sixteen, and a node that commits much more slowly than its neighbours
//! yields one lot after another. It keeps the last, whose writes show when it has recovered.

use std::time::Duration;

use flotilla_types::{Moment, ShardId};

use crate::report::Counters;

pub const LOTS: u8 = 16;
/// Leaders look for a better place about this often, so a step shows no sooner.
const STEP_INTERVAL: Duration = Duration::from_secs(1);
/// Fewer in a step say too little.
const LEAST_WRITES: u64 = 32;

fn tun(name: &str, default: f64) -> f64 {
    std::env::var(name).ok().and_then(|it| it.parse().ok()).unwrap_or(default)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Pace {
    /// The mean time from proposal to reply, or 0 if the node has too few writes to tell.
    pub commit_micros: u32,
    /// Less than [`LOTS`].
    pub yielded_lots: u8,
}

impl Pace {
    pub fn yields(self, shard: ShardId) -> bool {
        // Placement deals shards in turn, so their numbers must be stirred.
        let lot = shard.0.wrapping_mul(0x9e37_79b9) / (u32::MAX / u32::from(LOTS) + 1);
        lot < u32::from(self.yielded_lots)
    }
}

#[derive(Default)]
pub struct Stopwatch {
    pub pace: Pace,
    was_slow: bool,
    writes: u64,
    commit_micros: u64,
    sq: u64,
    next_step_at: Moment,
}

impl Stopwatch {
    pub fn step_if_due(
        &mut self,
        now: Moment,
        counters: &Counters,
        neighbours: impl Iterator<Item = Pace>,
    ) {
        if now < self.next_step_at {
            return;
        }
        self.next_step_at = now + STEP_INTERVAL;
        let writes = counters.writes - std::mem::replace(&mut self.writes, counters.writes);
        let micros = counters.commit_micros
            - std::mem::replace(&mut self.commit_micros, counters.commit_micros);
        let ours = if writes < LEAST_WRITES { 0 } else { (micros / writes).min(u32::MAX.into()) };
        let sq = counters.commit_micros_squared
            - std::mem::replace(&mut self.sq, counters.commit_micros_squared);
        let ours = if ours > 0 && tun("X_SQ", 0.0) > 0.0 { sq * 10_000 / micros } else { ours };
        self.pace.commit_micros = ours as u32;

        let mut theirs: Vec<_> =
            neighbours.map(|it| it.commit_micros).filter(|&it| it > 0).collect();
        theirs.sort_unstable();
        let usual = theirs
            .get((theirs.len() as f64 * tun("X_Q", 0.5)) as usize)
            .map_or(f64::INFINITY, |&it| f64::from(it));
        let ratio = ours as f64 / usual;
        let is_slow = ratio > tun("X_SLOW", 1.5) && ours as f64 > tun("X_FLOOR", 8000.0);
        let was_slow = std::mem::replace(&mut self.was_slow, is_slow);
        let lots = &mut self.pace.yielded_lots;
        if is_slow && (was_slow || *lots > 0) {
            *lots = (*lots + tun("X_STEP", 4.0) as u8).min(LOTS - 1);
        } else if ratio < tun("X_OK", 1.2) || (ours as f64) < tun("X_FLOOR", 8000.0) * 0.8 {
            *lots = lots.saturating_sub(1);
        }
    }
}
