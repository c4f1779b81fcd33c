//! Finds one log's records among its packs in a view. All of it may wait for the disk.
//!
//! It knows nothing of marks or ages, so it also finds the garbage that the view still holds.

use std::ops::Range;

use flotilla_types::limits::PAGE_BYTES;
use flotilla_types::{RecordKind, ShardTime, WallTime};
use smallvec::SmallVec;

use crate::keys::{self, Key};
use crate::outline::{self, Outline};
use crate::pack::{self, Packed, Times};
use crate::search::Goal;
use crate::values::Erasure;
use crate::{Access, Direction, EngineError, View};

#[derive(Clone, Copy)]
pub(crate) struct Log<'a> {
    pub view: &'a dyn View,
    /// That of its state.
    pub key: &'a [u8],
}

/// A record without its value.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Found {
    pub position: u64,
    pub shown: u64,
    pub times: Times,
    pub kind: RecordKind,
}

impl From<Packed<'_>> for Found {
    fn from(Packed { position, shown, times, kind, .. }: Packed) -> Found {
        Found { position, shown, times, kind }
    }
}

/// Some of a log's erasures, as they are stored, by position.
pub(crate) struct Erasures {
    stored: Vec<(u64, Key)>,
    /// It lacks none of these positions' that were asked for.
    pub covered: Range<u64>,
}

impl Erasures {
    #[inline]
    pub fn of(&self, position: u64) -> Option<Erasure<'_>> {
        let at = self.stored.binary_search_by_key(&position, |it| it.0).ok()?;
        Some(Erasure::decode(&self.stored[at].1).expect("it was checked"))
    }
}

impl Log<'_> {
    /// Visits the records at `positions` until `visit` returns false.
    pub fn newest_first(
        self,
        Range { start, mut end }: Range<u64>,
        mut visit: impl FnMut(Packed) -> bool,
    ) -> Result<(), EngineError> {
        let mut going = start < end;
        // A pack is keyed by its newest record, so the one that `end` cuts lies beyond the range.
        let scans = [(end..u64::MAX, Direction::Backward), (start..end, Direction::Forward)];
        for (newest, direction) in scans {
            if !going || newest.is_empty() {
                continue;
            }
            self.view.scan(&keys::records(self.key, newest), direction, &mut |key, pack| {
                for record in pack::records(keys::position_of(key)?, pack) {
                    let record = record?;
                    if record.position < end {
                        end = record.position;
                        going = record.position >= start && visit(record);
                        if !going {
                            break;
                        }
                    }
                }
                Ok(going && direction == Direction::Forward)
            })?;
        }
        Ok(())
    }

    /// Visits the records from `start` on until `visit` returns false.
    pub fn oldest_first(
        self,
        start: u64,
        mut visit: impl FnMut(Packed) -> bool,
    ) -> Result<(), EngineError> {
        let packs = keys::records(self.key, start..u64::MAX);
        self.view.scan(&packs, Direction::Backward, &mut |key, pack| {
            let records = pack::records(keys::position_of(key)?, pack);
            let records: SmallVec<[Packed; 16]> = records.collect::<Result<_, _>>()?;
            Ok(records.into_iter().rev().filter(|it| it.position >= start).all(&mut visit))
        })
    }

    /// The newest record at `positions`.
    pub fn last(self, positions: Range<u64>) -> Result<Option<Found>, EngineError> {
        let mut found = None;
        self.newest_first(positions, |record| {
            found = Some(record.into());
            false
        })?;
        Ok(found)
    }

    /// The erasures at `positions`, in the order of `direction`'s keys, until it has `limit` of them or
    /// their replacements would fill a page.
    pub fn erasures(
        self,
        positions: Range<u64>,
        direction: Direction,
        limit: usize,
    ) -> Result<Erasures, EngineError> {
        let (mut stored, mut covered, mut bytes) = (Vec::new(), 0..u64::MAX, 0);
        if !positions.is_empty() {
            self.view.scan(
                &keys::erasures(self.key, positions),
                direction,
                &mut |key, value| {
                    let position = keys::position_of(key)?;
                    bytes += Erasure::decode(value)?.replacement.map_or(0, |it| it.0.len());
                    stored.push((position, Key::from_slice(value)));
                    let has_room = stored.len() < limit && bytes <= PAGE_BYTES;
                    match direction {
                        _ if has_room => {}
                        Direction::Forward => covered.start = position,
                        Direction::Backward => covered.end = position + 1,
                    }
                    Ok(has_room)
                },
            )?;
        }
        stored.sort_unstable_by_key(|it| it.0);
        Ok(Erasures { stored, covered })
    }

    /// The newest record from `start` on that was appended before `time`.
    pub fn last_expired(self, start: u64, time: ShardTime) -> Result<Option<Found>, EngineError> {
        self.search(start, Goal::ShardTime(time.0), |record| record.times.shard < time)
    }

    /// The newest record from the log's `mark` on that is shown below `end`. Shown positions rise only
    /// from there, since what lies below it may be from before a restore.
    pub fn last_shown_before(self, mark: u64, end: u64) -> Result<Option<Found>, EngineError> {
        self.search(mark, Goal::Shown(end), |record| record.position < mark || record.shown < end)
    }

    /// The record, from `start` on, that comes just before the first one dated `time` or later.
    ///
    /// Dates rise only within an era, so each era is searched in turn. No date is doubted: clocks that
    /// fall behind cannot be told from clocks that were put right.
    pub fn last_before_date(
        self,
        start: u64,
        time: WallTime,
    ) -> Result<Option<Found>, EngineError> {
        let mut passed: Option<Found> = None;
        while let Some(next) = self.first(passed.map_or(start, |it| it.position + 1))?
            && next.times.wall < time
        {
            let is_earlier = |it: &Packed| (it.times.era, it.times.wall) < (next.times.era, time);
            passed = self.search(next.position, Goal::Date(time.0), is_earlier)?.or(Some(next));
        }
        Ok(passed)
    }

    fn first(self, start: u64) -> Result<Option<Found>, EngineError> {
        let is_uncut = |[_, oldest]: &[Packed; 2]| oldest.position >= start;
        let Some((key, pack)) = self.first_pack(start..u64::MAX, Direction::Backward, is_uncut)?
        else {
            return Ok(None);
        };
        let mut found = None;
        for record in outline::known_records(&key, &pack)? {
            found = Some(record?).filter(|it| it.position >= start).map(Found::from).or(found);
        }
        Ok(found)
    }

    /// The first in `direction` of the packs whose newest records are at `positions`, and its key. Of a sealed one
    /// it gives only the [outline](outline::known_records), if its newest and oldest records `are_enough`.
    pub(crate) fn first_pack(
        self,
        positions: Range<u64>,
        direction: Direction,
        are_enough: impl Fn(&[Packed; 2]) -> bool,
    ) -> Result<Option<(Key, Vec<u8>)>, EngineError> {
        let first = |wants_outlines| {
            let (packs, mut found) = (keys::records(self.key, positions.clone()), None);
            let access = Access { wants_outlines, ..Access::default() };
            let scanned = self.view.scan_with(&packs, direction, access, &mut |key, pack| {
                found = Some((Key::from_slice(key), pack.to_vec()));
                Ok(false)
            });
            scanned.map(|()| found)
        };
        match first(true)? {
            Some((key, pack))
                if outline::is_one(&pack)
                    && !are_enough(&Outline::decode(keys::position_of(&key)?, &pack)?.ends()?) =>
            {
                first(false)
            }
            found => Ok(found),
        }
    }
}
