//! How much of its share of leadership a node can carry.
//!
//! A slow follower costs nothing, but one slow leader among thirty sets the cluster's p99. So every
//! sign of slowness cuts one number, which is then restored a step at a time. Slow means slower than
//! the median neighbour, and no cut is larger than that neighbour has room for.

use std::time::Duration;

use flotilla_types::ShardId;

use super::Reason;

/// A node this quick is never slow, however quick its neighbours are.
const HARMLESS: Duration = Duration::from_millis(10);
/// If the neighbours are slower than this, all are in trouble, and transfers would add to it.
const HOPELESS: Duration = Duration::from_millis(50);
/// Times the neighbours' commit time. Between the two, capacity is neither cut nor restored.
const SLOW: f64 = 1.5;
const RECOVERED: f64 = 1.25;
/// A step's writes must have lost this much in all, so that a few say something only if very late.
const LEAST_LOSS: Duration = Duration::from_millis(250);
/// No neighbour is loaded beyond this utilisation.
const FULL: f64 = 0.85;
const LARGEST_CUT: u8 = 8;
/// The steps before capacity is restored. After a relapse they are many, so that it cannot flap,
/// though fewer if another would hurt few clients, or the neighbours need what help it can give.
const FIRST_HOLD: u32 = 2;
const SHORT_HOLD: u32 = 12;
const LONG_HOLD: u32 = 40;
/// After this many steps at full capacity, earlier lapses are forgotten.
const MEMORY: u32 = 60;

/// In sixteenths. Each shard belongs to one sixteenth, by a hash of its number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Capacity(pub u8);

impl Capacity {
    pub const NONE: Capacity = Capacity(0);
    pub const FULL: Capacity = Capacity(16);

    #[inline]
    pub fn covers(self, shard: ShardId) -> bool {
        // Placement deals shards in turn, so their numbers must be stirred.
        shard.0.wrapping_mul(0x9e37_79b9) >> 28 < u32::from(self.0)
    }
}

/// What a node has seen of itself in one step.
#[derive(Clone, Copy, Debug, Default)]
pub struct Signs {
    pub writes: u32,
    /// Their mean time from proposal to reply.
    pub commit: Duration,
    /// What held its clients up for a quarter of the step, before their writes were even proposed.
    pub strain: Option<Reason>,
    pub stall: Option<Reason>,
}

/// The median of each figure, and of two the worse.
#[derive(Clone, Copy, Debug, Default)]
pub struct Neighbours {
    /// `None` if none has writes.
    pub commit: Option<Duration>,
    /// From 0 to 1. One that is in trouble itself counts as 1.
    pub utilisation: f64,
    pub are_prompt: bool,
    pub are_busy: bool,
}

impl Neighbours {
    /// How many sixteenths more they can lead.
    pub fn room(&self) -> u8 {
        let is_hopeless = self.commit.is_some_and(|it| it >= HOPELESS);
        let room = 16.0 * (FULL / self.utilisation.max(0.01) - 1.0);
        if is_hopeless { 0 } else { room.ceil() as u8 }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Controller {
    pub capacity: Capacity,
    /// For the last cut.
    pub reason: Reason,
    was_slow: bool,
    was_stalled: bool,
    /// Recent spells of trouble.
    lapses: u32,
    /// Steps since the last.
    calm: u32,
}

impl Default for Controller {
    fn default() -> Controller {
        let (capacity, reason) = (Capacity::FULL, Reason::SlowCommits);
        Controller { capacity, reason, was_slow: false, was_stalled: false, lapses: 0, calm: 1 }
    }
}

impl Controller {
    pub const STEP: Duration = Duration::from_secs(1);

    pub fn step(&mut self, signs: Signs, neighbours: Neighbours) {
        let usual = neighbours.commit.map(|it| it.max(HARMLESS.div_f64(SLOW)));
        let times_usual = usual.map_or(0.0, |usual| signs.commit.div_duration_f64(usual));
        let lost = signs.commit.saturating_sub(usual.unwrap_or_default()) * signs.writes;
        let is_slow = signs.strain.is_some() || (times_usual > SLOW && lost >= LEAST_LOSS);
        let stall = signs.stall.filter(|_| neighbours.are_prompt);
        let was_slow = std::mem::replace(&mut self.was_slow, is_slow);
        let was_stalled = std::mem::replace(&mut self.was_stalled, stall.is_some());
        let room = neighbours.room().min(LARGEST_CUT);

        if let Some(reason) = stall {
            // One stall that comes out of the blue is forgiven as soon as it ends.
            let is_forgiven = was_stalled || (self.lapses == 0 && !is_slow && !was_slow);
            self.lapse(reason, if is_forgiven { self.capacity.0 } else { 0 });
        } else if is_slow && was_slow && room > 0 {
            if let Some(reason) = signs.strain {
                return self.lapse(reason, self.capacity.0.saturating_sub(room));
            }
            // The writes of the last sixteenth will show when the node has recovered.
            let cut = room.min((6.0 * (times_usual - 1.0)).ceil() as u8);
            let least = self.capacity.0.min(1);
            self.lapse(Reason::SlowCommits, self.capacity.0.saturating_sub(cut).max(least));
        } else if room == 0 || (!is_slow && times_usual < RECOVERED) {
            self.restore(neighbours.are_busy && (room > 0 || self.reason.is_stall()));
        }
    }

    fn lapse(&mut self, reason: Reason, sixteenths: u8) {
        self.lapses += u32::from(std::mem::take(&mut self.calm) > 0);
        if sixteenths < self.capacity.0 {
            (self.capacity, self.reason) = (Capacity(sixteenths), reason);
        }
    }

    fn restore(&mut self, may_wait_long: bool) {
        self.calm = self.calm.saturating_add(1);
        let after_relapse = if may_wait_long { LONG_HOLD } else { SHORT_HOLD };
        let hold = if self.lapses > 1 { after_relapse } else { FIRST_HOLD };
        if self.calm >= hold {
            self.capacity = Capacity(self.capacity.0 + 1).min(Capacity::FULL);
        }
        if self.calm >= hold + MEMORY {
            self.lapses = 0;
        }
    }
}
