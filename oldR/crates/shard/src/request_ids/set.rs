//! The request ids applied between two checkpoints, with their outcomes.
//!
//! Ids arrive nearly in order, so they are kept in a sorted vector: a fresh one touches only its
//! end, costs 32 bytes, and needs no sorting at the checkpoint. One that belongs far from the end
//! goes to a tree instead, so that a lagging clock cannot make inserts slow.

use std::collections::BTreeMap;

use flotilla_types::WallTime;
use flotilla_types::codec::Decoder;
use flotilla_types::prefetch::{prefetch, prefetch_end};

use super::outcome::Remembered;
use crate::scoped_id::ScopedId;

/// How many entries an insert may move.
const NEAR_THE_END: usize = 64;
/// Marks an offset into `details`. Without it, the number is a version.
const DETAILED: u64 = 1 << 63;
/// A larger outcome is not kept for long in memory, once the engine has it.
const SMALL_OUTCOME_BYTES: usize = 32;

#[derive(Debug, Default)]
pub(crate) struct IdSet {
    sorted: Vec<(ScopedId, u64)>,
    /// Each is older than the last of `sorted`.
    stragglers: BTreeMap<ScopedId, u64>,
    details: Vec<u8>,
}

impl IdSet {
    pub fn is_empty(&self) -> bool {
        self.sorted.is_empty()
    }

    pub fn reserve(&mut self, ids: usize) {
        self.sorted.reserve_exact(ids);
    }

    pub fn has_memory(&self) -> bool {
        self.sorted.capacity() > 0
    }

    pub fn len(&self) -> usize {
        self.sorted.len() + self.stragglers.len()
    }

    /// An empty set in the same memory, unless that is far more than the `expected` ids need.
    pub fn recycle(mut self, expected: usize) -> IdSet {
        if self.sorted.capacity() > 2 * expected + 6 {
            return IdSet::default();
        }
        self.sorted.clear();
        IdSet { sorted: self.sorted, ..IdSet::default() }
    }

    /// Gets ready for [`iter`](IdSet::iter).
    #[inline]
    pub fn prefetch_oldest(&self) {
        prefetch(&self.sorted[..self.sorted.len().min(16)]);
    }

    pub fn bytes(&self) -> usize {
        let entries = self.sorted.len() + 2 * self.stragglers.len();
        entries * size_of::<(ScopedId, u64)>() + self.details.len()
    }

    #[inline]
    pub fn prefetch(&self) {
        prefetch_end(&self.sorted, 1);
    }

    /// Gets ready for [`span`](IdSet::span).
    #[inline]
    pub fn prefetch_ends(&self) {
        [self.sorted.first(), self.sorted.last()].into_iter().flatten().for_each(prefetch);
    }

    /// When the oldest and the newest were made.
    pub fn span(&self) -> Option<(WallTime, WallTime)> {
        let (first, last) = (self.sorted.first()?.0, self.sorted.last()?.0);
        let first = self.stragglers.keys().next().map_or(first, |&id| id.min(first));
        Some((first.time(), last.time()))
    }

    #[inline]
    pub fn get(&self, id: ScopedId) -> Option<Remembered<'_>> {
        if id.rank() > self.sorted.last()?.0.rank() {
            return None;
        }
        let at = self
            .place_near_the_end(id)
            .unwrap_or_else(|| self.sorted.partition_point(|&(other, _)| other.rank() < id.rank()));
        let (found, code) = self.sorted[at];
        let code = if found == id { code } else { *self.stragglers.get(&id)? };
        Some(self.expand(code))
    }

    #[inline]
    pub fn insert(&mut self, id: ScopedId, outcome: Remembered) {
        let code = match outcome {
            Remembered::Version(version) => version,
            Remembered::Details(_) => {
                let offset = self.details.len() as u64;
                outcome.encode(&mut self.details);
                DETAILED | offset
            }
        };
        if self.sorted.len() == self.sorted.capacity() {
            // Doubling would leave a node's ids in nearly twice the memory that is counted for them.
            self.reserve(4 + self.sorted.len() / 4);
        }
        match self.place_near_the_end(id) {
            Some(at) => self.sorted.insert(at, (id, code)),
            None => _ = self.stragglers.insert(id, code),
        }
    }

    /// For an id that the engine has too. A large outcome becomes [`Remembered::IN_ENGINE`].
    pub fn insert_stored(&mut self, id: ScopedId, outcome: Remembered) {
        let is_large = outcome.details_bytes() > SMALL_OUTCOME_BYTES;
        self.insert(id, if is_large { Remembered::IN_ENGINE } else { outcome });
    }

    pub fn may_hold_large_outcomes(&self) -> bool {
        self.details.len() > SMALL_OUTCOME_BYTES
    }

    /// In no particular order.
    pub fn iter(&self) -> impl Iterator<Item = (ScopedId, Remembered<'_>)> {
        let stragglers = self.stragglers.iter().map(|(&id, &code)| (id, code));
        self.sorted.iter().copied().chain(stragglers).map(|(id, code)| (id, self.expand(code)))
    }

    /// The index of the first entry that is not older than `id`, if it is near the end.
    #[inline]
    fn place_near_the_end(&self, id: ScopedId) -> Option<usize> {
        let from_the_end = self.sorted.iter().rev().take(NEAR_THE_END);
        let later = from_the_end.take_while(|&&(other, _)| other.rank() >= id.rank()).count();
        (later < NEAR_THE_END).then_some(self.sorted.len() - later)
    }

    #[inline]
    fn expand(&self, code: u64) -> Remembered<'_> {
        if code & DETAILED == 0 {
            return Remembered::Version(code);
        }
        let details = &self.details[(code ^ DETAILED) as usize..];
        Remembered::decode(&mut Decoder(details)).expect("insert encoded it")
    }
}
