//! Remembers each write's outcome and fingerprint under its partition and request id, so that a retry
//! does not run again, and another write with that id is refused.
//!
//! [`expiry`] decides for how long. This module decides where.
//!
//! Invariant: a remembered id is in memory, or else it is in the engine and its date is among
//! `Shard::evicted_ids`. Ids of the present date stay in memory, so a fresh one needs no read. What
//! is in memory differs between replicas; outcomes do not.
//!
//! An id that is ahead may stay for a minute or two. A large outcome does not stay with it, and a
//! retry reads that from the engine. The rest is [counted](RecentIds::ahead_bytes).

mod dates;
mod expiry;
mod outcome;
pub(crate) mod packs;
mod set;

use std::mem;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use flotilla_types::{ShardTime, WallTime, limits};
use smallvec::SmallVec;

pub(crate) use self::dates::Dates;
pub(crate) use self::expiry::IdExpiry;
pub(crate) use self::outcome::{
    Encoded, FirstWrite, Outcome, Remembered, drops_too_many_streams, reads_too_much,
};
pub(crate) use self::set::IdSet;
use crate::scoped_id::ScopedId;
use crate::spare::Spare;

/// A busy shard keeps checkpointed ids this long. Writes from a client whose clock lags by more
/// cost a read each.
const KEPT_FOR: Duration = Duration::from_secs(2);
/// An id further ahead of the wall time stays in memory until that catches up. Letting it go would
/// make every fresh id look old.
pub(crate) const AHEAD: Duration = Duration::from_millis(250);
/// Unless it is ahead by this much, or has waited this long: then a clock has stepped or stopped.
pub(crate) const HORIZON: Duration = limits::REQUEST_ID_LEAD.saturating_mul(2);
/// An id that is ahead by more than this takes memory for longer than any other.
pub const FAR_AHEAD: Duration = KEPT_FOR;
/// Dates this close share a range.
pub(crate) const JOIN: Duration = limits::REQUEST_ID_LEAD;
/// A larger set is not worth keeping for its memory.
const MOST_RECYCLED: usize = 64;

pub(crate) type IdSets = SmallVec<[Arc<IdSet>; 1]>;

#[derive(Debug, Default)]
#[repr(C)]
pub(crate) struct RecentIds {
    open: IdSet,
    /// Every id in `closed` was made before this.
    closed_before: WallTime,
    /// Of the generations that are closed but not yet frozen.
    closed_bytes: usize,
    /// A fresh id needs nothing from here on.
    closed: SmallVec<[Generation; 2]>,
    spare: Spare<IdSet>,
    ahead_bytes: usize,
}

#[derive(Debug)]
struct Generation {
    oldest: WallTime,
    newest: WallTime,
    stage: Stage,
    is_small: bool,
    ids: Arc<IdSet>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Buffered,
    Frozen,
    Stored { since: ShardTime },
}

impl RecentIds {
    pub const HOT_BYTES: usize = mem::offset_of!(RecentIds, closed);

    pub fn from_stored(ids: IdSet, wall: WallTime, time: ShardTime) -> RecentIds {
        let mut recent = RecentIds { open: ids, ..RecentIds::default() };
        recent.close(Stage::Stored { since: time });
        recent.count_ahead(wall);
        recent
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty() && self.closed.is_empty()
    }

    pub fn reserve(&mut self, ids: usize) {
        if !self.open.has_memory() {
            self.open.reserve(ids);
        }
    }

    #[inline]
    pub fn prefetch(&self) {
        self.open.prefetch();
    }

    #[inline]
    pub fn prefetch_for_freeze(&self) {
        self.spare.prefetch();
    }

    pub fn buffered_bytes(&self) -> usize {
        self.open.bytes() + self.closed_bytes
    }

    /// What stays after a checkpoint because some of it is [far ahead](FAR_AHEAD).
    pub fn ahead_bytes(&self) -> usize {
        self.ahead_bytes
    }

    #[inline]
    pub fn get(&self, id: ScopedId) -> Option<FirstWrite> {
        let remembered = self.find(id).filter(|it| it.outcome != Encoded::IN_ENGINE)?;
        Some(remembered.first_write().expect("outcomes are checked on their way into memory"))
    }

    #[inline]
    pub fn lacks_outcome_of(&self, id: ScopedId) -> bool {
        id.time() < self.closed_before
            && self.find(id).is_some_and(|it| it.outcome == Encoded::IN_ENGINE)
    }

    #[inline]
    fn find(&self, id: ScopedId) -> Option<Remembered<'_>> {
        let time = id.time();
        let closed = if time < self.closed_before { &self.closed[..] } else { &[] };
        let candidates = closed.iter().filter(|g| (g.oldest..=g.newest).contains(&time));
        let mut sets = [&self.open].into_iter().chain(candidates.map(|g| &*g.ids));
        sets.find_map(|set| set.get(id))
    }

    #[inline]
    pub fn insert(&mut self, id: ScopedId, outcome: Remembered) {
        self.open.insert(id, outcome);
    }

    /// The ids that the engine may not have yet.
    pub fn unstored(&mut self) -> IdSets {
        self.closed_bytes += self.open.bytes();
        self.close(Stage::Buffered);
        let unstored = self.closed.iter().filter(|g| !matches!(g.stage, Stage::Stored { .. }));
        unstored.map(|generation| generation.ids.clone()).collect()
    }

    pub fn freeze(&mut self) -> IdSets {
        let sets = self.unstored();
        self.advance(Stage::Buffered, Stage::Frozen);
        self.closed_bytes = 0;
        sets
    }

    /// Lets go of the stored ids that are not worth keeping, and tells `evicted` their dates. A shard
    /// that is not `busy` may see no other checkpoint, so it keeps only those that are ahead.
    pub fn checkpointed(
        &mut self,
        wall: WallTime,
        time: ShardTime,
        busy: bool,
        mut evicted: impl FnMut(Range<WallTime>),
    ) {
        for generation in self.closed.iter_mut().filter(|g| g.stage == Stage::Frozen) {
            generation.stage = Stage::Stored { since: time };
            if generation.newest >= wall + AHEAD && generation.ids.may_hold_large_outcomes() {
                generation.drop_large_outcomes();
            }
        }
        let keep_from = if busy { wall - KEPT_FOR } else { wall + AHEAD };
        for mut generation in mem::take(&mut self.closed) {
            if let Generation { oldest, newest, stage: Stage::Stored { since }, .. } = generation {
                if newest < keep_from || newest >= wall + HORIZON || time >= since + HORIZON {
                    evicted(oldest..WallTime(newest.0 + 1));
                    if generation.is_small {
                        self.spare.keep(generation.ids);
                    }
                    continue;
                }
                if oldest < keep_from && newest >= wall + AHEAD {
                    evicted(oldest..generation.evict_before(keep_from));
                }
            }
            self.closed.push(generation);
        }
        self.count_ahead(wall);
    }

    fn count_ahead(&mut self, wall: WallTime) {
        let stored = self.closed.iter().filter(|g| matches!(g.stage, Stage::Stored { .. }));
        let ahead = stored.filter(|g| g.newest > wall + FAR_AHEAD);
        self.ahead_bytes = ahead.map(|g| size_of::<(Generation, IdSet)>() + g.ids.bytes()).sum();
    }

    fn close(&mut self, stage: Stage) {
        let Some((oldest, newest)) = self.open.span() else { return };
        let len = self.open.len();
        let ids = self.spare.share(&mut self.open, |spare| spare.recycle(len));
        self.closed_before = self.closed_before.max(WallTime(newest.0 + 1));
        self.closed.push(Generation { oldest, newest, stage, is_small: len <= MOST_RECYCLED, ids });
    }

    fn advance(&mut self, from: Stage, to: Stage) {
        self.closed.iter_mut().filter(|g| g.stage == from).for_each(|g| g.stage = to);
    }
}

impl Generation {
    fn drop_large_outcomes(&mut self) {
        let mut kept = IdSet::default();
        self.ids.iter().for_each(|(id, outcome)| kept.insert_stored(id, outcome));
        self.ids = Arc::new(kept);
    }

    /// Some must go and some stay. Returns a date before which all that went were made.
    fn evict_before(&mut self, date: WallTime) -> WallTime {
        let (mut kept, mut end) = (IdSet::default(), self.oldest);
        for (id, outcome) in self.ids.iter() {
            if id.time() < date {
                end = end.max(WallTime(id.time().0 + 1));
            } else {
                kept.insert(id, outcome);
            }
        }
        (self.oldest, self.newest) = kept.span().expect("the newest stays");
        self.ids = Arc::new(kept);
        end
    }
}
