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
//! can save the whole tail. Older entries are only ever needed by a follower that trails. A checkpoint
//! also saves their terms and marks, the *history*, so that they can be found after a restart.

use std::ops::Range;

use flotilla_types::BatchNo;
use flotilla_types::prefetch::{prefetch, prefetch_end};
use smallvec::{SmallVec, smallvec};

use crate::format::run::{Entry, Run};
use crate::raft_types::numbers::{LogIndex, Term};
use crate::raft_types::pool::Pool;

/// Enough to span the shared log's default cap, at one mark for each checkpoint.
pub const MAX_MARKS: usize = 48;
/// A leap of terms is remembered until so many more terms have had entries.
const TERMS_AFTER_LEAP: usize = 32;
/// A cache this small goes back to the pool when it empties.
const SMALL_CACHE_BYTES: usize = 2 << 10;

/// Names an entry in every replica of its group. Ordered as Raft compares logs.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct EntryId {
    pub term: Term,
    pub index: LogIndex,
}

/// As `term/index`.
impl std::fmt::Debug for EntryId {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{}/{}", self.term, self.index)
    }
}

/// Entries from `index` on lie in the shared log at or after `batch`.
#[derive(Clone, Copy, Debug)]
pub struct Mark {
    pub index: LogIndex,
    pub batch: BatchNo,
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
#[repr(C)]
pub struct Entries {
    /// Encoded entries, of which the first few may have been evicted.
    bytes: Vec<u8>,
    /// Where in `bytes` each entry from `first_held` on begins, and lastly where they all end.
    offsets: SmallVec<[usize; 4]>,
    first_held: LogIndex,
    first_cached: LogIndex,
    applied: LogIndex,
    /// The first entry known of the latest term. It is nearly always the one that is needed.
    last_term: EntryId,
    marks: Vec<Mark>,
    /// Spares each write a look at `marks`.
    last_marked: BatchNo,
    /// The first entry known, then the first of each later term, but for `last_term`.
    earlier_terms: Vec<EntryId>,
}

impl Entries {
    pub const HOT_BYTES: usize = std::mem::offset_of!(Entries, earlier_terms);

    /// An empty log after `applied`.
    pub fn new(applied: EntryId) -> Entries {
        Entries {
            bytes: Vec::new(),
            offsets: smallvec![0],
            first_held: applied.index.next(),
            first_cached: applied.index.next(),
            applied: applied.index,
            earlier_terms: Vec::new(),
            last_term: applied,
            marks: Vec::new(),
            last_marked: BatchNo(0),
        }
    }

    pub fn first_known(&self) -> LogIndex {
        self.earlier_terms.first().unwrap_or(&self.last_term).index
    }

    pub fn flip(&mut self, text: &[u8]) -> bool {
        flotilla_shard::flip(&mut self.bytes, text)
    }

    /// The first cached entry that fails its seal.
    pub fn first_altered(&self) -> Option<LogIndex> {
        let mut cached = self.from(self.first_cached).iter().zip(self.first_cached.onwards());
        cached.find_map(|(entry, index)| (!entry.is_intact()).then_some(index))
    }

    /// Puts `copy` in place of the cached entry at `index`, if it is the same one and only `copy` passes its seal.
    pub fn mend(&mut self, index: LogIndex, copy: Entry) {
        let is_altered_copy = |it: Entry| {
            (it.term, it.kind, it.data.len()) == (copy.term, copy.kind, copy.data.len())
                && !it.is_intact()
        };
        if (self.first_cached..=self.last()).contains(&index)
            && self.from(index).iter().next().is_some_and(is_altered_copy)
            && copy.is_intact()
        {
            let end = self.offset(index.next());
            self.bytes[end - copy.data.len()..end].copy_from_slice(copy.data);
        }
    }

    pub fn first_cached(&self) -> LogIndex {
        self.first_cached
    }

    pub fn applied(&self) -> LogIndex {
        self.applied
    }

    #[inline]
    pub fn last(&self) -> LogIndex {
        self.first_held + self.offsets.len() as u64 - 2
    }

    pub fn last_id(&self) -> EntryId {
        EntryId { term: self.last_term.term, index: self.last() }
    }

    pub fn applied_bytes(&self) -> usize {
        self.offset(self.applied.next()) - self.offset(self.first_cached)
    }

    pub fn unapplied_bytes(&self) -> usize {
        self.bytes.len() - self.offset(self.applied.next())
    }

    fn offset(&self, index: LogIndex) -> usize {
        self.offsets[(index - self.first_held) as usize]
    }

    #[inline]
    pub fn id_at(&self, index: LogIndex) -> Option<EntryId> {
        let start = match self.last_term.index <= index {
            true => &self.last_term,
            false => self.earlier_terms.iter().rfind(|start| start.index <= index)?,
        };
        (index <= self.last()).then_some(EntryId { term: start.term, index })
    }

    pub fn applied_id(&self) -> EntryId {
        self.id_at(self.applied).expect("the applied entry's term is never forgotten")
    }

    /// They must be cached.
    pub fn range(&self, indexes: Range<LogIndex>) -> Run<&[u8]> {
        let bytes = &self.bytes[self.offset(indexes.start)..self.offset(indexes.end)];
        Run::of_encoded((indexes.end - indexes.start) as usize, bytes)
    }

    /// The entries from `index`, which must be cached, to the last.
    pub fn from(&self, index: LogIndex) -> Run<&[u8]> {
        self.range(index..self.last().next())
    }

    /// The last applied entry, and those after it that are known to be committed once `base` is.
    pub fn committed_before(&self, base: EntryId, commit: LogIndex) -> (EntryId, Run<&[u8]>) {
        let (applied, last) = (self.applied_id(), self.last_id());
        // One leader wrote both, so the log that has the base has all of this one.
        let leads_to_base = last.term == base.term && last.index < base.index;
        let commit = if leads_to_base { last.index } else { commit.max(applied.index) };
        (applied, self.range(applied.index.next()..commit.next()))
    }

    /// Where a scan of the shared log must start to find every entry from `index` on.
    pub fn locate(&self, index: LogIndex) -> Option<BatchNo> {
        self.marks.iter().rev().find(|mark| mark.index <= index).map(|mark| mark.batch)
    }

    /// The first entry that [`Self::locate`] can find, or will once it is written.
    pub fn first_logged(&self) -> LogIndex {
        self.marks.first().map_or(self.last().next(), |mark| mark.index)
    }

    /// A scan has found that the shared log no longer has `index`.
    pub fn forget_marks_through(&mut self, index: LogIndex) {
        self.marks.retain(|mark| mark.index > index);
    }

    pub fn marks(&self) -> &[Mark] {
        &self.marks
    }

    /// The first entry known, then the first of each later term, as far as they are applied.
    pub fn applied_terms(&self) -> impl Iterator<Item = EntryId> + Clone {
        let starts = self.earlier_terms.iter().copied().chain([self.last_term]);
        starts.take_while(|start| start.index <= self.applied)
    }

    /// Gives a log that begins after its applied entry the `applied_terms` and `marks` that it had.
    pub fn restore_history(&mut self, mut terms: Vec<EntryId>, marks: Vec<Mark>) {
        let unapplied = self.earlier_terms.iter().copied().chain([self.last_term]).skip(1);
        terms.extend(unapplied);
        self.last_term = terms.pop().expect("the applied entry has a term");
        (self.earlier_terms, self.marks) = (terms, marks);
        self.note_last_mark();
    }

    /// For a log that will carry on in another WAL.
    pub fn forget_marks(&mut self) {
        self.marks.clear();
    }

    fn note_last_mark(&mut self) {
        self.last_marked = self.marks.last().map_or(BatchNo(0), |mark| mark.batch);
    }

    /// Gets ready to apply the next entry.
    #[inline]
    pub fn prefetch(&self) {
        let unapplied = &self.bytes[self.offset(self.applied.next())..];
        prefetch(&unapplied[..unapplied.len().min(256)]);
    }

    #[inline]
    pub fn borrow_from(&mut self, spare: &mut Pool) {
        if self.bytes.capacity() == 0 {
            self.bytes = spare.take();
        }
    }

    #[inline]
    pub fn push(&mut self, entry: Entry) {
        if self.last_term.term != entry.term {
            let start = EntryId { term: entry.term, index: self.last().next() };
            self.earlier_terms.push(std::mem::replace(&mut self.last_term, start));
        }
        entry.encode(&mut self.bytes);
        self.offsets.push(self.bytes.len());
    }

    /// Makes way for new entries from `first` on, which replace the suffix.
    pub fn truncate(&mut self, first: LogIndex) {
        assert!(
            self.applied < first && first <= self.last().next(),
            "writing at {first}, having applied {} of {}",
            self.applied,
            self.last(),
        );
        if first <= self.last() {
            self.bytes.truncate(self.offset(first));
            self.offsets.truncate((first - self.first_held) as usize + 1);
            while self.last_term.index >= first {
                self.last_term =
                    self.earlier_terms.pop().expect("an applied entry's term is known");
            }
            self.marks.retain(|mark| mark.index < first);
            self.note_last_mark();
        }
    }

    /// Notes that the entries from `first` on go into the current batch.
    #[inline]
    pub fn mark(&mut self, first: LogIndex, log: LogSpan) {
        if self.lacks_mark(log) {
            self.add_mark(first, log);
        }
    }

    #[inline]
    fn lacks_mark(&self, log: LogSpan) -> bool {
        self.last_marked < log.checkpoint || self.marks.is_empty()
    }

    #[inline]
    pub fn prefetch_for_mark(&self, log: LogSpan) {
        if self.lacks_mark(log) {
            self.marks.first().into_iter().for_each(prefetch);
            prefetch_end(&self.marks, 0);
        }
    }

    fn add_mark(&mut self, first: LogIndex, log: LogSpan) {
        let recycled = self.marks.iter().take_while(|mark| mark.batch < log.oldest).count();
        self.marks.drain(..recycled);
        if self.marks.len() == MAX_MARKS {
            // The first stays: it is where an absent follower stopped, and the log is kept for it.
            self.marks.remove(1);
        }
        self.marks.push(Mark { index: first, batch: log.current });
        self.last_marked = log.current;
        let needed = self.leaps().map(|it| it.index).fold(self.marks[0].index, LogIndex::min);
        self.forget_terms_before(needed.min(self.first_cached).previous());
    }

    /// The first entry after each recent [`Term::LEAP`], latest first. Their terms outlast the shared log, since
    /// they show a split to a replica that returns much later.
    pub fn leaps(&self) -> impl Iterator<Item = EntryId> {
        let before = self.earlier_terms.iter().rev().take(TERMS_AFTER_LEAP);
        let steps = [&self.last_term].into_iter().chain(before.clone()).zip(before);
        steps.filter(|(start, before)| start.term.0 >= before.term.0 + Term::LEAP).map(|it| *it.0)
    }

    fn forget_terms_before(&mut self, index: LogIndex) {
        let Some(first) = self.id_at(index) else { return };
        if self.last_term.index <= index {
            (self.earlier_terms, self.last_term) = (Vec::new(), first);
        } else {
            self.earlier_terms.retain(|start| start.index > index);
            self.earlier_terms.insert(0, first);
        }
    }

    pub fn mark_next_applied(&mut self) {
        self.applied = self.applied.next();
    }

    /// Lets go of applied entries that no follower lacks, and of the oldest beyond `window_bytes`.
    /// Entries after `durable` stay: a scan of the shared log could not find them yet.
    #[inline]
    pub fn evict(
        &mut self,
        replicated: LogIndex,
        durable: LogIndex,
        window_bytes: usize,
        spare: &mut Pool,
    ) {
        while self.first_cached <= self.applied.min(durable)
            && (self.first_cached <= replicated || self.applied_bytes() > window_bytes)
        {
            self.first_cached = self.first_cached.next();
        }
        // Moving what is left only once it is the smaller part keeps the cost for each byte fixed.
        let evicted = self.offset(self.first_cached);
        if evicted > 0 && evicted == self.bytes.len() {
            let mut bytes = std::mem::take(&mut self.bytes);
            (self.offsets, self.first_held) = (smallvec![0], self.first_cached);
            if bytes.capacity() <= SMALL_CACHE_BYTES {
                bytes.clear();
                spare.give_back(bytes);
            }
        } else if evicted > 0 && evicted >= self.bytes.len() / 2 {
            self.bytes.drain(..evicted);
            self.offsets.drain(..(self.first_cached - self.first_held) as usize);
            self.offsets.iter_mut().for_each(|offset| *offset -= evicted);
            self.first_held = self.first_cached;
            if self.bytes.capacity() > SMALL_CACHE_BYTES.max(8 * self.bytes.len()) {
                self.bytes.shrink_to(2 * self.bytes.len());
                self.offsets.shrink_to_fit();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::run::EntryKind;

    fn write(entries: &mut Entries, first: u64, terms: &[u64], batch: u64) {
        let (first, batch) = (LogIndex(first), BatchNo(batch));
        let log = LogSpan { oldest: BatchNo(1), checkpoint: batch, current: batch };
        entries.truncate(first);
        entries.mark(first, log);
        for &term in terms {
            entries.push(Entry { term: Term(term), kind: EntryKind::Command, data: &[] });
        }
    }

    #[test]
    fn a_later_entry_replaces_the_suffix_with_its_terms_and_marks() {
        let mut entries = Entries::new(EntryId { term: Term(1), index: LogIndex(1) });
        write(&mut entries, 2, &[2, 2], 10);
        write(&mut entries, 4, &[3, 3], 20);
        write(&mut entries, 3, &[4], 30);
        let terms: Vec<_> =
            (1..=4).map(|i| entries.id_at(LogIndex(i)).map(|id| id.term.0)).collect();
        assert_eq!(terms, [Some(1), Some(2), Some(4), None]);
        let batches = [1, 2, 3].map(|index| entries.locate(LogIndex(index)));
        assert_eq!(batches, [None, Some(BatchNo(10)), Some(BatchNo(30))]);
    }

    #[test]
    fn entries_can_be_found_for_as_long_as_the_log_keeps_them() {
        let mut entries = Entries::new(EntryId { term: Term(1), index: LogIndex(1) });
        (2..=1000).for_each(|index| write(&mut entries, index, &[1], index));
        let batches = [2, 500, 1000].map(|index| entries.locate(LogIndex(index)));
        assert_eq!(batches, [2, 2, 1000].map(|batch| Some(BatchNo(batch))));
        assert_eq!(entries.marks.len(), MAX_MARKS);
    }

    #[test]
    fn unapplied_entries_are_never_evicted() {
        let mut entries = Entries::new(EntryId { term: Term(1), index: LogIndex(1) });
        write(&mut entries, 2, &[1, 1, 1], 1);
        entries.mark_next_applied();
        entries.evict(LogIndex::MAX, LogIndex::MAX, 0, &mut Pool::default());
        assert_eq!((entries.first_cached(), entries.last()), (LogIndex(3), LogIndex(4)));
    }
}
