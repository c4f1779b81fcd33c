//! Long stretches of a log that hold only erased records and markers.
//!
//! A reader that wants no edits must get past them. The first to walk one leaves it in the cache, and
//! later ones jump over it. Nothing updates that: an erased record never has bytes again.
//!
//! ```text
//! note   (first position │ last position │ the shard's counter when that was found)*     varints
//! ```

use flotilla_types::codec::{Decoder, Encode};

use crate::View;
use crate::keys::Space;

/// Walking fewer records costs no more than a jump.
const LEAST_RECORDS: u64 = 1024;
const MOST_NOTED: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Gap {
    pub first: u64,
    pub last: u64,
    /// A reader of an earlier state may still have records there.
    found_at: u64,
}

/// What one read knows of its log's gaps.
#[derive(Clone, Debug, Default)]
pub(super) struct Gaps {
    counter: u64,
    known: Vec<Gap>,
    has_news: bool,
    /// The one that the read is in, and how many records of it have been passed.
    current: Option<(Gap, u64)>,
}

impl Gaps {
    /// For a read of the state at `counter`.
    pub fn at(counter: u64) -> Gaps {
        Gaps { counter, ..Gaps::default() }
    }

    pub fn recall(&mut self, view: &dyn View, log: &[u8]) {
        let note = view.blocks().and_then(|cache| cache.note(&Space::Records.twin(log)));
        let mut note = Decoder(note.as_deref().unwrap_or_default());
        while let [Ok(first), Ok(last), Ok(found_at)] = [(); 3].map(|()| note.varint()) {
            self.known.extend((found_at <= self.counter).then_some(Gap { first, last, found_at }));
        }
    }

    /// Call it for each record, in the order of reading.
    #[inline]
    pub fn pass(&mut self, position: u64, is_shown: bool) {
        if is_shown { self.end_current() } else { self.widen(position, position, 1) }
    }

    /// The gap that has `position`, if any. The caller must go on beyond it.
    #[inline]
    pub fn jump_from(&mut self, position: u64) -> Option<Gap> {
        let gap = *self.known.iter().find(|it| (it.first..=it.last).contains(&position))?;
        self.widen(gap.first, gap.last, LEAST_RECORDS);
        Some(gap)
    }

    pub fn remember(&mut self, view: &dyn View, log: &[u8]) {
        self.end_current();
        if let Some(cache) = view.blocks().filter(|_| self.has_news) {
            let mut note = Vec::new();
            for gap in self.known.iter().take(MOST_NOTED) {
                [gap.first, gap.last, gap.found_at].into_iter().for_each(|it| note.varint(it));
            }
            cache.set_note(&Space::Records.twin(log), &note);
        }
    }

    fn widen(&mut self, first: u64, last: u64, records: u64) {
        let (gap, count) =
            self.current.get_or_insert((Gap { first, last, found_at: self.counter }, 0));
        (gap.first, gap.last, *count) =
            (gap.first.min(first), gap.last.max(last), *count + records);
    }

    #[inline]
    fn end_current(&mut self) {
        let Some((new, LEAST_RECORDS..)) = self.current.take() else { return };
        let covers = |a: &Gap, b: &Gap| a.first <= b.first && b.last <= a.last;
        if !self.known.iter().any(|old| covers(old, &new)) {
            self.known.retain(|old| !covers(&new, old));
            self.known.insert(0, new);
            self.has_news = true;
        }
    }
}
