//! One replica's Raft log, as much of it as memory holds.
//!
//! ```text
//!   terms known  ├──────────────────────────────────────────────┤
//!   in the shared log  ├─mark──────mark──────mark───────────────┤
//!   cached                              ├───────────┬───────────┤
//!                                 first_cached   applied      last
//! ```
//!
//! Invariant: every unapplied entry is cached, so applying never reads the disk and a checkpoint
//! can save the whole tail. Older entries are only ever needed by a follower that trails.

use std::collections::VecDeque;

use bytes::Bytes;
use flotilla_types::BatchNo;
use flotilla_types::prefetch::{Reach, prefetch, prefetch_end};
use smallvec::{SmallVec, smallvec};

/// Enough to span the shared log's default cap, at one mark for each checkpoint.
const MAX_MARKS: usize = 48;

/// Names an entry in every replica of its group. Ordered as Raft compares logs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct EntryId {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub term: u64,
    pub kind: EntryKind,
    pub data: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EntryKind {
    /// For the shard, or empty at the start of a term.
    Command,
    /// The whole of the next membership.
    Membership,
}

/// Entries from `index` on lie in the shared log at or after `batch`.
#[derive(Clone, Copy, Debug)]
struct Mark {
    index: u64,
    batch: BatchNo,
}

/// Where the shared log stands.
#[derive(Clone, Copy, Debug)]
pub struct LogSpan {
    /// Batches before this may have been recycled.
    pub oldest: BatchNo,
    /// Where the latest checkpoint began.
    pub checkpoint: BatchNo,
    /// The batch being made.
    pub current: BatchNo,
}

#[derive(Debug)]
pub struct Entries {
    cached: VecDeque<Entry>,
    first_cached: u64,
    applied: u64,
    applied_bytes: usize,
    unapplied_bytes: usize,
    /// The first entry known, then the first of each later term.
    terms: SmallVec<[EntryId; 2]>,
    marks: SmallVec<[Mark; 3]>,
}

impl Entry {
    /// Roughly the memory that it takes.
    pub fn weight(&self) -> usize {
        self.data.len() + 64
    }
}

impl Entries {
    /// An empty log after `applied`.
    pub fn new(applied: EntryId) -> Entries {
        Entries {
            cached: VecDeque::new(),
            first_cached: applied.index + 1,
            applied: applied.index,
            applied_bytes: 0,
            unapplied_bytes: 0,
            terms: smallvec![applied],
            marks: SmallVec::new(),
        }
    }

    pub fn first_known(&self) -> u64 {
        self.terms[0].index
    }

    pub fn first_cached(&self) -> u64 {
        self.first_cached
    }

    pub fn applied(&self) -> u64 {
        self.applied
    }

    pub fn last(&self) -> u64 {
        self.first_cached + self.cached.len() as u64 - 1
    }

    pub fn applied_bytes(&self) -> usize {
        self.applied_bytes
    }

    pub fn unapplied_bytes(&self) -> usize {
        self.unapplied_bytes
    }

    pub fn id_at(&self, index: u64) -> Option<EntryId> {
        let start = self.terms.iter().rev().find(|start| start.index <= index)?;
        (index <= self.last()).then_some(EntryId { term: start.term, index })
    }

    pub fn applied_id(&self) -> EntryId {
        self.id_at(self.applied).expect("the applied entry's term is never forgotten")
    }

    /// The entries from `index`, which must be cached, to the last.
    pub fn from(&self, index: u64) -> impl ExactSizeIterator<Item = &Entry> {
        self.cached.range((index - self.first_cached) as usize..)
    }

    /// Where a scan of the shared log must start to find every entry from `index` on.
    pub fn locate(&self, index: u64) -> Option<BatchNo> {
        self.marks.iter().rev().find(|mark| mark.index <= index).map(|mark| mark.batch)
    }

    /// The oldest entry is the next to be applied or evicted, and often the only one.
    #[inline]
    pub fn prefetch(&self, reach: Reach) {
        match (reach, self.cached.front()) {
            (Reach::Near, _) => prefetch_end(self.cached.as_slices().0),
            (Reach::Far, Some(oldest)) => prefetch(&oldest.data[..oldest.data.len().min(256)]),
            (Reach::Far, None) => {}
        }
    }

    pub fn push(&mut self, entry: Entry) {
        if self.terms.last().is_some_and(|start| start.term != entry.term) {
            self.terms.push(EntryId { term: entry.term, index: self.last() + 1 });
        }
        self.unapplied_bytes += entry.weight();
        self.cached.push_back(entry);
    }

    /// Prepares for entries from `first` on, written in the current batch. They replace the suffix.
    pub fn overwrite_from(&mut self, first: u64, log: LogSpan) {
        assert!(
            self.applied < first && first <= self.last() + 1,
            "writing at {first}, having applied {} of {}",
            self.applied,
            self.last(),
        );
        if first <= self.last() {
            let replaced = self.cached.drain((first - self.first_cached) as usize..);
            self.unapplied_bytes -= replaced.map(|entry| entry.weight()).sum::<usize>();
            self.terms.retain(|start| start.index < first);
            self.marks.retain(|mark| mark.index < first);
        }
        if self.marks.last().is_none_or(|mark| mark.batch < log.checkpoint) {
            self.marks.retain(|mark| mark.batch >= log.oldest);
            if self.marks.len() == MAX_MARKS {
                self.marks.remove(0);
            }
            self.marks.push(Mark { index: first, batch: log.current });
            self.forget_terms_before(self.marks[0].index.min(self.first_cached) - 1);
        }
    }

    fn forget_terms_before(&mut self, index: u64) {
        if let Some(first) = self.id_at(index) {
            self.terms.retain(|start| start.index > index);
            self.terms.insert(0, first);
        }
    }

    pub fn mark_next_applied(&mut self) {
        self.applied += 1;
        let weight = self.cached[(self.applied - self.first_cached) as usize].weight();
        self.unapplied_bytes -= weight;
        self.applied_bytes += weight;
    }

    /// Lets go of applied entries that no follower lacks, and of the oldest beyond `window_bytes`.
    /// Entries after `durable` stay: a scan of the shared log could not find them yet.
    pub fn evict(&mut self, replicated: u64, durable: u64, window_bytes: usize) {
        while self.first_cached <= self.applied.min(durable)
            && (self.first_cached <= replicated || self.applied_bytes > window_bytes)
        {
            let entry = self.cached.pop_front().expect("applied entries from here are cached");
            self.applied_bytes -= entry.weight();
            self.first_cached += 1;
        }
        if self.cached.capacity() > 64.max(8 * self.cached.len()) {
            self.cached.shrink_to(2 * self.cached.len());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write(entries: &mut Entries, first: u64, terms: &[u64], batch: u64) {
        let batch = BatchNo(batch);
        let log = LogSpan { oldest: BatchNo(1), checkpoint: batch, current: batch };
        entries.overwrite_from(first, log);
        for &term in terms {
            entries.push(Entry { term, kind: EntryKind::Command, data: Bytes::new() });
        }
    }

    #[test]
    fn a_later_entry_replaces_the_suffix_with_its_terms_and_marks() {
        let mut entries = Entries::new(EntryId { term: 1, index: 1 });
        write(&mut entries, 2, &[2, 2], 10);
        write(&mut entries, 4, &[3, 3], 20);
        write(&mut entries, 3, &[4], 30);
        let terms: Vec<_> = (1..=4).map(|i| entries.id_at(i).map(|id| id.term)).collect();
        assert_eq!(terms, [Some(1), Some(2), Some(4), None]);
        let batches = [1, 2, 3].map(|index| entries.locate(index));
        assert_eq!(batches, [None, Some(BatchNo(10)), Some(BatchNo(30))]);
    }

    #[test]
    fn unapplied_entries_are_never_evicted() {
        let mut entries = Entries::new(EntryId { term: 1, index: 1 });
        write(&mut entries, 2, &[1, 1, 1], 1);
        entries.mark_next_applied();
        entries.evict(u64::MAX, u64::MAX, 0);
        assert_eq!((entries.first_cached(), entries.last()), (3, 4));
    }
}
