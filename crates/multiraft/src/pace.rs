//! How quickly a node commits, and how much of its leadership it gives up for being slow.
//!
//! A slow follower costs nothing, but one slow leader among thirty sets the cluster's p99. So each
//! shard has a *lot*, one of sixteen, and a node that commits much more slowly than its neighbours
//! yields one lot after another. It keeps the last, whose writes show when it has recovered.

use std::time::Duration;

use flotilla_types::{Moment, ShardId};

use crate::report::Counters;

const LOTS: u8 = 16;
/// Leaders look for a better place about this often, so a step shows no sooner.
const STEP_INTERVAL: Duration = Duration::from_secs(1);
/// Fewer in a step say too little.
const LEAST_WRITES: u64 = 32;
/// A node this quick is never slow, however quick its neighbours are.
const HARMLESS_MICROS: f64 = 10_000.0;
/// If what is usual is slower than this, all are in trouble. Handovers would add to it, and outlast
/// their own time limit.
const HOPELESS_MICROS: u32 = 50_000;
/// Times what is usual. Between the two a node neither yields more nor takes any back.
const SLOW: f64 = 1.5;
const RECOVERED: f64 = 1.25;
/// Of the lots, in one step. A node that takes twice the usual time yields this many.
const LONGEST_STEP: f64 = 6.0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Pace {
    /// The mean time from proposal to reply, or 0 if the node has too few writes to tell.
    pub commit_micros: u32,
    /// From 0 to 15.
    pub yielded_lots: u8,
}

impl Pace {
    pub fn yields(self, shard: ShardId) -> bool {
        // Placement deals shards in turn, so their numbers must be stirred.
        let lot = shard.0.wrapping_mul(0x9e37_79b9) / (u32::MAX / u32::from(LOTS) + 1);
        lot < u32::from(self.yielded_lots)
    }
}

/// Keeps this node's [`Pace`].
#[derive(Default)]
pub struct Stopwatch {
    pub pace: Pace,
    was_slow: bool,
    sampled: Counters,
    next_step_at: Moment,
}

impl Stopwatch {
    pub fn on_beat(&mut self, now: Moment, counters: Counters, peers: impl Iterator<Item = Pace>) {
        if now < self.next_step_at {
            return;
        }
        self.next_step_at = now + STEP_INTERVAL;
        let before = std::mem::replace(&mut self.sampled, counters);
        let writes = counters.writes - before.writes;
        let micros = counters.commit_micros - before.commit_micros;
        let mean = if writes < LEAST_WRITES { 0 } else { micros / writes };
        self.pace.commit_micros = mean.try_into().unwrap_or(u32::MAX);
        self.step(usual_micros(peers).map_or(0.0, |usual| mean as f64 / usual));
    }

    /// It takes two slow steps to begin yielding, so one stall moves nothing.
    fn step(&mut self, times_usual: f64) {
        let is_slow = times_usual > SLOW;
        let was_slow = std::mem::replace(&mut self.was_slow, is_slow);
        let lots = &mut self.pace.yielded_lots;
        if is_slow && (was_slow || *lots > 0) {
            let more = ((times_usual - 1.0).min(1.0) * LONGEST_STEP).ceil() as u8;
            *lots = (*lots + more).min(LOTS - 1);
        } else if times_usual < RECOVERED {
            *lots = lots.saturating_sub(1);
        }
    }
}

/// The median, and of two the slower.
fn usual_micros(peers: impl Iterator<Item = Pace>) -> Option<f64> {
    let mut known: Vec<_> = peers.map(|it| it.commit_micros).filter(|&it| it > 0).collect();
    known.sort_unstable();
    let median = known.get(known.len() / 2).filter(|&&it| it < HOPELESS_MICROS)?;
    Some(f64::from(*median).max(HARMLESS_MICROS / SLOW))
}
