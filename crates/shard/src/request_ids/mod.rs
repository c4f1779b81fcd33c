//! Remembers each write's outcome under its partition and request id, so that a retry does not run
//! again.
//!
//! Invariant: an id at or above the shard's floor is in memory, or else it is in the engine and
//! was made before `Shard::stored_ids_before`. An id carries its age, so a fresh one is newer than
//! that and needs no read. What is in memory differs between replicas; outcomes do not.

mod outcome;
pub(crate) mod packs;
mod set;

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use flotilla_types::WallTime;
use smallvec::SmallVec;

pub(crate) use self::outcome::{Outcome, Remembered, reads_too_much};
pub(crate) use self::set::IdSet;
use crate::scoped_id::ScopedId;

/// A busy shard keeps checkpointed ids this long. Writes from a client whose clock lags by more
/// cost a read each.
const KEPT_FOR: Duration = Duration::from_secs(2);
/// An id further ahead of the shard's time stays in memory until that time catches up. Letting it
/// go would make every fresh id look old.
pub(crate) const AHEAD: Duration = Duration::from_millis(250);

pub(crate) type IdSets = SmallVec<[Arc<IdSet>; 1]>;

#[derive(Debug, Default)]
pub(crate) struct RecentIds {
    open: IdSet,
    /// Every id in `closed` was made before this.
    closed_before: WallTime,
    /// Of the generations that are closed but not yet frozen.
    closed_bytes: usize,
    closed: Vec<Generation>,
}

#[derive(Debug)]
struct Generation {
    oldest: WallTime,
    newest: WallTime,
    stage: Stage,
    ids: Arc<IdSet>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Buffered,
    Frozen,
    Stored,
}

impl RecentIds {
    pub fn from_stored(ids: IdSet) -> RecentIds {
        let mut recent = RecentIds::default();
        recent.add(ids, Stage::Stored);
        recent
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty() && self.closed.is_empty()
    }

    pub fn reserve(&mut self, ids: usize) {
        self.open.reserve(ids);
    }

    #[inline]
    pub fn prefetch(&self) {
        self.open.prefetch();
    }

    pub fn buffered_bytes(&self) -> usize {
        self.open.bytes() + self.closed_bytes
    }

    #[inline]
    pub fn get(&self, id: ScopedId) -> Option<Outcome> {
        let time = id.time();
        let closed = if time < self.closed_before { &self.closed[..] } else { &[] };
        let candidates = closed.iter().filter(|g| (g.oldest..=g.newest).contains(&time));
        let mut sets = [&self.open].into_iter().chain(candidates.map(|g| &*g.ids));
        let remembered = sets.find_map(|set| set.get(id))?;
        Some(remembered.outcome().expect("outcomes are checked on their way into memory"))
    }

    #[inline]
    pub fn insert(&mut self, id: ScopedId, outcome: Remembered) {
        self.open.insert(id, outcome);
    }

    /// The ids that the engine may not have yet.
    pub fn unstored(&mut self) -> IdSets {
        self.close();
        let unstored = self.closed.iter().filter(|g| g.stage != Stage::Stored);
        unstored.map(|generation| generation.ids.clone()).collect()
    }

    pub fn freeze(&mut self) -> IdSets {
        let sets = self.unstored();
        self.advance(Stage::Buffered, Stage::Frozen);
        self.closed_bytes = 0;
        sets
    }

    /// Lets go of the stored ids that are not worth keeping, and returns a time before which all of
    /// those were made. A shard that is not `busy` may see no other checkpoint, so it keeps none.
    pub fn checkpointed(&mut self, now: WallTime, busy: bool) -> WallTime {
        self.advance(Stage::Frozen, Stage::Stored);
        let keep_from = if busy { now - KEPT_FOR } else { now + AHEAD };
        let mut dropped_before = WallTime(0);
        let mut ahead = IdSet::default();
        self.closed.retain(|generation| {
            let Generation { oldest, newest, stage, ref ids } = *generation;
            let all_old = newest < keep_from;
            let held_by_ids_ahead = oldest < keep_from && newest >= now + AHEAD;
            if stage != Stage::Stored || !(all_old || held_by_ids_ahead) {
                return true;
            }
            let mut drop =
                |time: WallTime| dropped_before = dropped_before.max(WallTime(time.0 + 1));
            if all_old {
                drop(newest);
                return false;
            }
            for (id, outcome) in ids.iter() {
                if id.time() < keep_from { drop(id.time()) } else { ahead.insert(id, outcome) }
            }
            false
        });
        self.add(ahead, Stage::Stored);
        dropped_before
    }

    fn close(&mut self) {
        let ids = mem::take(&mut self.open);
        self.closed_bytes += ids.bytes();
        self.add(ids, Stage::Buffered);
    }

    fn add(&mut self, ids: IdSet, stage: Stage) {
        if let Some((oldest, newest)) = ids.span() {
            self.closed_before = self.closed_before.max(WallTime(newest.0 + 1));
            self.closed.push(Generation { oldest, newest, stage, ids: Arc::new(ids) });
        }
    }

    fn advance(&mut self, from: Stage, to: Stage) {
        self.closed.iter_mut().filter(|g| g.stage == from).for_each(|g| g.stage = to);
    }
}
