//! The request ids applied between two checkpoints, with their outcomes.
//!
//! They are kept in the order of their arrival, so a fresh one touches only the end. Most are later than
//! all before them, and need no search. A set that outgrows a few cache lines gets a hash index. That has
//! a table for each short stretch of dates, so the one that a busy shard is filling stays in the cache.

use std::collections::BTreeMap;

use flotilla_types::WallTime;
use flotilla_types::codec::Decoder;
use flotilla_types::prefetch::{prefetch, prefetch_end};
use hashbrown::HashTable;
use xxhash_rust::xxh3::xxh3_64;

use super::outcome::{Encoded, Remembered};
use crate::buffer::GroupHash;
use crate::scoped_id::ScopedId;
use crate::seal::Fingerprint;

/// So many entries are searched one by one.
const MOST_UNINDEXED: usize = 32;
/// The dates that share a table.
const STRETCH_MS: u64 = 32;
/// Marks an offset into `details`. Without it, the number is a version.
const DETAILED: u64 = 1 << 63;
/// Makes the bits of an entry even. If they are not, the process stops, and the next start rebuilds the set.
const PARITY: u64 = 1 << 62;
/// The bits between an offset and the parity are a checksum of the details.
const OFFSET: u64 = (1 << 40) - 1;
/// A larger outcome is not kept for long in memory, once the engine has it.
const SMALL_OUTCOME_BYTES: usize = 32;

/// An id, its fingerprint, and its version or where its details are.
type Entry = (ScopedId, Option<Fingerprint>, [u8; 8]);
const _: () = assert!(size_of::<Entry>() == 36);

#[derive(Debug, Default)]
pub(crate) struct IdSet {
    entries: Vec<Entry>,
    /// The dates of the oldest and the newest, unless it is empty.
    span: (WallTime, WallTime),
    index: Option<Box<Index>>,
    details: Vec<u8>,
}

/// The hash and the place of each entry, but for the last few.
#[derive(Debug, Default)]
struct Index {
    /// It takes ids of any date until it is full, since a table costs more than a few entries.
    first: Table,
    /// The latest stretch of which that has any.
    first_through: u64,
    by_stretch: BTreeMap<u64, Table>,
    len: usize,
    bytes: usize,
}

type Table = HashTable<(u32, u32)>;

/// A table takes its buckets from a hash's low bits and its tags from the high ones.
#[inline]
fn widen(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

impl Index {
    const FIRST_TABLE_IDS: usize = 3500;

    #[inline]
    fn find<'a>(&self, id: ScopedId, entries: &'a [Entry]) -> Option<&'a Entry> {
        let hash = hash_of(id);
        let is_it = |&(other, at): &_| other == hash && entries[at as usize].0 == id;
        let (stretch, find) =
            (stretch_of(id), |table: &Table| table.find(widen(hash), is_it).copied());
        let in_first = || (stretch <= self.first_through).then_some(&self.first).and_then(find);
        Some(&entries[self.by_stretch.get(&stretch).and_then(find).or_else(in_first)?.1 as usize])
    }

    #[inline(never)]
    fn extend(&mut self, entries: &[Entry]) {
        prefetch(&entries[self.len..]);
        for run in entries[self.len..].chunk_by(|a, b| stretch_of(a.0) == stretch_of(b.0)) {
            let stretch = stretch_of(run[0].0);
            let table = if self.len < Index::FIRST_TABLE_IDS {
                self.first_through = self.first_through.max(stretch);
                &mut self.first
            } else {
                self.by_stretch.entry(stretch).or_default()
            };
            self.bytes -= table.allocation_size();
            for (at, entry) in (self.len as u32..).zip(run) {
                let hash = hash_of(entry.0);
                table.insert_unique(widen(hash), (hash, at), |&(hash, _)| widen(hash));
            }
            self.bytes += table.allocation_size();
            self.len += run.len();
        }
    }

    fn bytes(&self) -> usize {
        self.bytes + self.by_stretch.len() * size_of::<(u64, Table)>()
    }
}

impl IdSet {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn reserve(&mut self, ids: usize) {
        self.entries.reserve_exact(ids);
    }

    pub fn has_memory(&self) -> bool {
        self.entries.capacity() > 0
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// An empty set in the same memory, unless that is far more than the `expected` ids need.
    pub fn recycle(mut self, expected: usize) -> IdSet {
        if self.entries.capacity() > 2 * expected + 6 {
            return IdSet::default();
        }
        self.entries.clear();
        IdSet { entries: self.entries, ..IdSet::default() }
    }

    /// Gets ready for [`iter`](IdSet::iter).
    #[inline]
    pub fn prefetch_oldest(&self) {
        prefetch(&self.entries[..self.entries.len().min(16)]);
    }

    pub fn bytes(&self) -> usize {
        let index_bytes = self.index.as_ref().map_or(0, |it| it.bytes());
        self.len() * size_of::<Entry>() + index_bytes + self.details.len()
    }

    #[inline]
    pub fn prefetch(&self) {
        prefetch_end(&self.entries, 1);
        self.index.as_deref().into_iter().for_each(prefetch);
    }

    /// When the oldest and the newest were made.
    pub fn span(&self) -> Option<(WallTime, WallTime)> {
        (!self.is_empty()).then_some(self.span)
    }

    #[inline]
    pub fn get(&self, id: ScopedId) -> Option<Remembered<'_>> {
        if id.time() > self.span()?.1 {
            return None;
        }
        let unindexed = self.unindexed().iter().find(|entry| entry.0 == id);
        Some(self.expand(unindexed.or_else(|| self.index.as_ref()?.find(id, &self.entries))?))
    }

    #[inline]
    pub fn insert(&mut self, id: ScopedId, Remembered { fingerprint, outcome }: Remembered) {
        let code = match outcome {
            Encoded::Version(version @ ..PARITY) => version,
            _ => {
                let offset = self.details.len() as u64;
                outcome.encode(&mut self.details);
                DETAILED | checksum_of(&self.details[offset as usize..]) | offset
            }
        };
        let code = code | (PARITY * u64::from(is_odd(id, fingerprint, code)));
        if self.entries.len() == self.entries.capacity() {
            // Doubling would leave a node's ids in nearly twice the memory that is counted for them.
            self.reserve(4 + self.entries.len() / 4);
        }
        let (oldest, newest) = self.span().unwrap_or((id.time(), id.time()));
        self.span = (oldest.min(id.time()), newest.max(id.time()));
        self.entries.push((id, fingerprint, code.to_ne_bytes()));
        if self.unindexed().len() > MOST_UNINDEXED {
            self.index.get_or_insert_default().extend(&self.entries);
        }
    }

    #[inline]
    fn unindexed(&self) -> &[Entry] {
        &self.entries[self.index.as_ref().map_or(0, |it| it.len)..]
    }

    /// For an id that the engine has too. A large outcome becomes [`Encoded::IN_ENGINE`].
    pub fn insert_stored(&mut self, id: ScopedId, mut remembered: Remembered) {
        if remembered.outcome.details_bytes() > SMALL_OUTCOME_BYTES {
            remembered.outcome = Encoded::IN_ENGINE;
        }
        self.insert(id, remembered);
    }

    pub fn may_hold_large_outcomes(&self) -> bool {
        self.details.len() > SMALL_OUTCOME_BYTES
    }

    /// In no particular order.
    pub fn iter(&self) -> impl Iterator<Item = (ScopedId, Remembered<'_>)> {
        self.entries.iter().map(|entry| (entry.0, self.expand(entry)))
    }

    #[inline]
    fn expand(&self, &(id, fingerprint, code): &Entry) -> Remembered<'_> {
        let code = u64::from_ne_bytes(code);
        assert!(!is_odd(id, fingerprint, code), "{ALTERED}");
        if code & DETAILED == 0 {
            return Remembered { fingerprint, outcome: Encoded::Version(code & !PARITY) };
        }
        let details = &self.details[(code & OFFSET) as usize..];
        let rest = &mut Decoder(details);
        let outcome = Encoded::decode(rest).expect(ALTERED);
        let checksum = checksum_of(&details[..details.len() - rest.0.len()]);
        assert!(checksum == code & (PARITY - 1) & !OFFSET, "{ALTERED}");
        Remembered { fingerprint, outcome }
    }
}

const ALTERED: &str = "a request's outcome was altered in memory";

#[inline]
fn is_odd(id: ScopedId, fingerprint: Option<Fingerprint>, code: u64) -> bool {
    let words = id.0.as_chunks().0.iter().fold(0, |sum, word| sum ^ u32::from_ne_bytes(*word));
    let halves = fingerprint.map_or(0, |it| it.low.get() ^ it.high.map_or(0, |it| it.get()));
    (u64::from(words ^ halves) ^ code).count_ones() % 2 == 1
}

fn checksum_of(details: &[u8]) -> u64 {
    xxh3_64(details) & (PARITY - 1) & !OFFSET
}

#[inline]
fn hash_of(id: ScopedId) -> u32 {
    GroupHash::of(&id.0).0
}

#[inline]
fn stretch_of(id: ScopedId) -> u64 {
    id.time().0 / STRETCH_MS
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_id_is_found_whichever_table_took_it_and_however_its_date_strays() {
        let id = |number: u64| {
            let mut id = ScopedId::first_at(WallTime(number / 10 + number * 7919 % 500));
            id.0[8..16].copy_from_slice(&number.to_be_bytes());
            id
        };
        let (mut set, count) = (IdSet::default(), 3 * Index::FIRST_TABLE_IDS as u64);
        for number in 0..count {
            assert!(set.get(id(number)).is_none());
            set.insert(
                id(number),
                Remembered { fingerprint: None, outcome: Encoded::Version(number) },
            );
        }
        for number in 0..count {
            assert_eq!(set.get(id(number)).map(|it| it.outcome), Some(Encoded::Version(number)));
        }
    }

    #[test]
    fn no_flipped_bit_of_an_id_or_its_outcome_reaches_a_retry_or_a_checkpoint() {
        let (id, details) = (ScopedId([3; 20]), Encoded::Details(&[1, 0, 9]));
        for (outcome, bits) in [(Encoded::Version(77), 8 * 28), (details, 8 * 32)] {
            for bit in 0..bits {
                let mut set = IdSet::default();
                set.insert(id, Remembered { fingerprint: None, outcome });
                assert_eq!(set.get(id).unwrap().outcome, outcome);
                let (id, _, code) = &mut set.entries[0];
                let mut bytes = id.0.iter_mut().chain(code).chain(&mut set.details);
                *bytes.nth(bit / 8).unwrap() ^= 1 << (bit % 8);
                let read = std::panic::catch_unwind(|| set.iter().for_each(drop));
                assert!(read.is_err(), "bit {bit} of {outcome:?}");
            }
        }
    }
}
