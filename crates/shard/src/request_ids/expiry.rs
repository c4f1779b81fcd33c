//! Decides which request ids a shard refuses and which it forgets, whatever wall clocks say.
//!
//! An id carries its maker's date, so only a wall clock can tell an old id from a fresh one.
//!
//! 1. **A retry never runs twice.** An id is dropped only once its date is in `forgotten`, which
//!    never shrinks, and every id with such a date is refused. No clock comes into this.
//! 2. **No id expires early.** Ids are forgotten, and refused, a window behind the *confirmed* wall
//!    time. That falls with the wall clock at once, but rises only as fast as the shard's own time,
//!    until a step forward has lasted for the [`PROBATION`], or a leader proves that an outage made it.
//! 3. **A wrong clock leaves no mark.** The first right reading brings the confirmed time back, and
//!    `forgotten` takes only the dates that ids really had, never those that a clock stepped over.
//!
//! One case is left, which no bounded memory can avoid. If clients and servers run ahead together
//! for longer than the probation, ids from their future are forgotten. When those dates really come,
//! fresh ids cannot be told from retries, and are refused.

use std::num::NonZeroU32;
use std::ops::Range;
use std::time::Duration;

use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{ShardTime, WallTime};

use super::{Dates, FAR_AHEAD, HORIZON, JOIN};
use crate::{Stamp, keys};

/// How long a step forward must last to be believed, unless the window is longer. Meanwhile ids pile
/// up in the engine, for up to twice this.
const PROBATION: Duration = Duration::from_secs(3600);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct IdExpiry {
    clock: ConfirmedClock,
    /// Every id that was ever applied has its date in one of these two.
    remembered: Dates,
    /// In whole [periods](keys::id_period), so that the engine drops whole packs.
    forgotten: Dates,
}

/// A sliding minimum: the earliest wall time that any reading in this probation or the last implies,
/// when each is carried forward by the shard's time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct ConfirmedClock {
    confirmed: WallTime,
    /// The same, over this probation alone.
    candidate: WallTime,
    probation_began: ShardTime,
    /// The latest reading.
    wall: WallTime,
    window_ms: u32,
    /// No part of the clock, but here it takes no room. `None` until a write of format 4 is remembered.
    first_hashed: Option<Period>,
}

/// The number of a [period](keys::id_period), from 1. It saturates, in the year 2248.
type Period = NonZeroU32;

impl Default for ConfirmedClock {
    fn default() -> ConfirmedClock {
        ConfirmedClock {
            confirmed: WallTime::END,
            candidate: WallTime::END,
            probation_began: ShardTime(0),
            wall: WallTime::UNKNOWN,
            window_ms: 0,
            first_hashed: None,
        }
    }
}

impl ConfirmedClock {
    /// `time` is the shard's, with the stamp counted.
    #[inline]
    fn after(mut self, stamp: Stamp, time: ShardTime) -> ConfirmedClock {
        if stamp.wall == WallTime::UNKNOWN {
            return self;
        }
        (self.wall, self.window_ms) = (stamp.wall, stamp.id_window_ms);
        self.confirmed = (self.confirmed + stamp.elapsed()).min(stamp.wall);
        self.candidate = (self.candidate + stamp.elapsed()).min(stamp.wall);
        if time >= self.probation_began + PROBATION.max(self.window()) {
            self.confirmed = std::mem::replace(&mut self.candidate, stamp.wall);
            self.probation_began = time;
        }
        self
    }

    #[inline]
    fn window(self) -> Duration {
        Duration::from_millis(self.window_ms.into())
    }

    /// Ids dated before this have expired. It may fall.
    #[inline]
    fn floor(self) -> WallTime {
        if self.wall == WallTime::UNKNOWN { WallTime(0) } else { self.confirmed - self.window() }
    }
}

impl IdExpiry {
    /// Whether a command with `stamp`, at the shard's `time`, must refuse an id made at `date`.
    #[inline]
    pub fn refuses(&self, date: WallTime, stamp: Stamp, time: ShardTime) -> bool {
        date < self.clock.after(stamp, time).floor() || self.forgotten.contains(date)
    }

    #[inline]
    pub fn observe(&mut self, stamp: Stamp, time: ShardTime) {
        self.clock = self.clock.after(stamp, time);
        let limit = keys::id_period_start(self.clock.floor());
        while let Some(dates) = self.remembered.pop_before(limit) {
            self.forgotten.insert(whole_periods(dates), Duration::ZERO, limit);
        }
    }

    /// For a shard that can no longer tell which ids it has applied.
    pub fn forget_all(&mut self) {
        while let Some(dates) = self.remembered.pop_before(WallTime::END) {
            self.forgotten.insert(whole_periods(dates), Duration::ZERO, self.clock.wall);
        }
    }

    /// As of the last command. Before any, it is [`WallTime::UNKNOWN`].
    #[inline]
    pub fn confirmed(&self) -> WallTime {
        self.clock.confirmed.min(self.clock.wall)
    }

    pub fn confirm(&mut self, date: WallTime) {
        let (date, clock) = (date.min(self.clock.wall), &mut self.clock);
        (clock.confirmed, clock.candidate) = (clock.confirmed.max(date), clock.candidate.max(date));
    }

    /// Whether an id of this date is [summed](crate::scoped_id), and not hashed.
    ///
    /// Invariant: the answer never changes for an id that is kept, or a retry would not find its
    /// first outcome. So hashing begins after the last date that format 3 used.
    #[inline]
    pub fn is_summed(&self, date: WallTime, is_of_format_3: bool) -> bool {
        match self.clock.first_hashed {
            Some(first_hashed) => period(date) < first_hashed,
            None => is_of_format_3 || period(date) < self.first_unused(),
        }
    }

    fn first_unused(&self) -> Period {
        let last = self.remembered.last().map(|dates| WallTime(dates.end.0 - 1));
        last.map_or(Period::MIN, |last| period(last).saturating_add(1))
    }

    #[inline]
    pub fn remember(&mut self, date: WallTime, is_of_format_3: bool) {
        if self.clock.first_hashed.is_none() && !is_of_format_3 {
            self.clock.first_hashed = Some(self.first_unused());
        }
        self.remembered.insert(date..WallTime(date.0 + 1), JOIN, self.clock.wall);
    }

    /// Whether an id of this date, if it was ever applied, must still be kept.
    pub fn keeps(&self, date: WallTime) -> bool {
        self.remembered.contains(date) && !self.forgotten.contains(date)
    }

    /// How much of the shard's time must pass before another stamp has work to do. The first is
    /// wanted at once: with no reading to go by, a wrong one would be believed.
    pub fn due_in(&self) -> Option<Duration> {
        if self.clock.wall == WallTime::UNKNOWN {
            return Some(Duration::ZERO);
        }
        Some(whole_periods(self.remembered.first()?.clone()).end - self.clock.floor())
    }

    /// Whether replicas may be keeping ids in memory because they are [far ahead](FAR_AHEAD).
    pub fn has_far_ahead(&self) -> bool {
        self.remembered.within(self.wall() + FAR_AHEAD..self.wall() + HORIZON).next().is_some()
    }

    /// The latest reading, right or wrong.
    pub fn wall(&self) -> WallTime {
        self.clock.wall
    }

    pub fn remembered(&self) -> &Dates {
        &self.remembered
    }

    pub fn forgotten(&self) -> &Dates {
        &self.forgotten
    }

    /// Whether no id was ever applied.
    pub fn is_empty(&self) -> bool {
        self.remembered.is_empty() && self.forgotten.is_empty()
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        let ConfirmedClock { confirmed, candidate, probation_began, wall, .. } = self.clock;
        out.varint(wall.0);
        out.varint(wall.0.wrapping_sub(confirmed.0));
        out.varint(wall.0.wrapping_sub(candidate.0));
        out.varint(probation_began.0);
        // Without the upper half, these are the bytes of format 3.
        let first_hashed = self.clock.first_hashed.map_or(0, Period::get);
        out.varint(u64::from(first_hashed) << 32 | u64::from(self.clock.window_ms));
        self.remembered.encode(out);
        self.forgotten.encode(out);
    }

    pub fn decode(decoder: &mut Decoder) -> Result<IdExpiry, Malformed> {
        let wall = decoder.varint()?;
        let confirmed = WallTime(wall.wrapping_sub(decoder.varint()?));
        let candidate = WallTime(wall.wrapping_sub(decoder.varint()?));
        let (probation_began, halves) = (ShardTime(decoder.varint()?), decoder.varint()?);
        let clock = ConfirmedClock {
            wall: WallTime(wall),
            confirmed,
            candidate,
            probation_began,
            window_ms: halves as u32,
            first_hashed: Period::new((halves >> 32) as u32),
        };
        let (remembered, forgotten) = (Dates::decode(decoder)?, Dates::decode(decoder)?);
        Ok(IdExpiry { clock, remembered, forgotten })
    }
}

/// Always below the largest number, so that there is one after it.
#[inline]
fn period(date: WallTime) -> Period {
    Period::MIN.saturating_add(keys::id_period(date).min(u64::from(u32::MAX) - 2) as u32)
}

fn whole_periods(dates: Range<WallTime>) -> Range<WallTime> {
    let last = WallTime(dates.end.0 - 1);
    keys::id_period_start(dates.start)..keys::id_period_start(last + keys::ID_PERIOD)
}
