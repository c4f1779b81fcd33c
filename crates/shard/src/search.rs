//! Finds the record at which a log reaches a time, or a shown position, in few reads.
//!
//! It guesses a position, and looks at the packs on both sides of it. They mostly share a block, and the
//! page that is then read begins there. Guesses only save reads: the answer never depends on them.

use std::ops::Range;

use crate::log::{Found, Log};
use crate::pack::Packed;
use crate::{Direction, EngineError, keys, outline};

/// The shard's landmarks guide so many guesses. They mislead in a log whose dates were imported.
const GUESSES_BY_LANDMARKS: usize = 2;

/// A number that rises with a log's positions, and the value of it that is sought.
#[derive(Clone, Copy)]
pub(crate) enum Goal {
    ShardTime(u64),
    Date(u64),
    Shown(u64),
}

/// A position, and that number there.
type Point = (u64, u64);

struct Search<'a, F> {
    log: Log<'a>,
    goal: Goal,
    is_old: F,
    /// The packs that have yet to be ruled out, by their newest records.
    left: Range<u64>,
    newest_old: Option<Found>,
    /// The records that are known to lie just below `left`, and just above it.
    below: Option<Point>,
    above: Option<Point>,
}

/// A pack's clocks for the engine's landmarks, in the order that [`Goal`] has them.
pub(crate) fn clocks_of(key: &[u8], pack: &[u8]) -> [u64; 2] {
    outline::newest(key, pack).map_or([0; 2], |it| [it.times.shard.0, it.times.wall.0])
}

impl Goal {
    fn value(self) -> u64 {
        let (Goal::ShardTime(value) | Goal::Date(value) | Goal::Shown(value)) = self;
        value
    }

    fn point(self, record: Found) -> Point {
        let value = match self {
            Goal::ShardTime(_) => record.times.shard.0,
            Goal::Date(_) => record.times.wall.0,
            Goal::Shown(_) => record.shown,
        };
        (record.position, value)
    }

    fn landmarks(self, log: Log) -> Vec<Point> {
        let clock = match self {
            Goal::ShardTime(_) => 0,
            Goal::Date(_) => 1,
            Goal::Shown(_) => return Vec::new(),
        };
        let all = log.view.landmarks(&keys::records(log.key, 0..u64::MAX));
        all.into_iter().map(|it| (it.position, it.clocks[clock])).collect()
    }
}

impl Log<'_> {
    /// The newest record from `start` on that `is_old`, as all before it must be.
    pub(crate) fn search(
        self,
        start: u64,
        goal: Goal,
        is_old: impl Fn(&Packed) -> bool,
    ) -> Result<Option<Found>, EngineError> {
        let (newest_old, below, above) = Default::default();
        let left = start..u64::MAX;
        let mut search = Search { log: self, goal, is_old, left, newest_old, below, above };
        let mut landmarks = goal.landmarks(self);
        for step in 0.. {
            if search.left.is_empty() {
                break;
            } else if step == GUESSES_BY_LANDMARKS {
                landmarks.clear();
            }
            // Halving now and then bounds the steps, however unevenly the log was written.
            search.probe(search.guess(&landmarks, step % 3 == 2))?;
        }
        Ok(search.newest_old.filter(|record| record.position >= start))
    }
}

impl<F: Fn(&Packed) -> bool> Search<'_, F> {
    fn guess(&self, landmarks: &[Point], must_halve: bool) -> u64 {
        let (Range { start, end }, goal) = (self.left.clone(), self.goal.value());
        let near = || landmarks.iter().copied().filter(|it| self.left.contains(&it.0));
        let above = near().filter(|it| it.1 >= goal).chain(self.above).min();
        let is_below = |it: &Point| it.1 < goal && above.is_none_or(|above| it.0 < above.0);
        let guess = match (near().filter(is_below).chain(self.below).max(), above) {
            (_, None) => end,
            (None, Some(_)) => start,
            (Some((low, _)), Some((high, _))) if must_halve => low.midpoint(high),
            (Some((low, at_low)), Some((high, at_high))) => {
                let share = goal.saturating_sub(at_low) as f64
                    / at_high.saturating_sub(at_low).max(1) as f64;
                low.saturating_add((high.saturating_sub(low) as f64 * share) as u64)
            }
        };
        guess.clamp(start, end)
    }

    /// Rules out at least one pack, or else all positions.
    fn probe(&mut self, at: u64) -> Result<(), EngineError> {
        if self.judge_first(self.left.start..at, Direction::Forward)? {
            self.left.start = at;
            if self.judge_first(at..self.left.end, Direction::Backward)? {
                let passed = self.newest_old.map(|it| it.position).filter(|&it| it >= at);
                self.left.start = passed.map_or(self.left.end, |it| it + 1);
            } else {
                self.left = 0..0;
            }
        }
        Ok(())
    }

    /// Returns true if there is no pack at `positions`, or the first in `direction` is all old.
    fn judge_first(
        &mut self,
        positions: Range<u64>,
        direction: Direction,
    ) -> Result<bool, EngineError> {
        let (log, mut is_all_old) = (self.log, true);
        if positions.is_empty() {
            return Ok(true);
        }
        let is_alike =
            |[newest, oldest]: &[Packed; 2]| (self.is_old)(newest) == (self.is_old)(oldest);
        if let Some((key, pack)) = log.first_pack(positions, direction, is_alike)? {
            for record in outline::known_records(&key, &pack)? {
                let record = record?;
                let point = Some(self.goal.point(record.into()));
                if (self.is_old)(&record) {
                    (self.newest_old, self.below) = (Some(record.into()), point);
                    // Nothing lies between two records of a pack.
                    if !is_all_old {
                        self.left = 0..0;
                    }
                    break;
                }
                (is_all_old, self.above, self.left.end) = (false, point, record.position);
            }
        }
        Ok(is_all_old)
    }
}
