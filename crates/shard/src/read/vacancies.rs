//! Remembers the ranges of keys in which a scan found many removed items and no live one, such as the
//! head of a queue. The next scan looks there only at what has been written since.
//!
//! No write looks at them. A vacancy is used only while the buffers have every later change, and each
//! scan that crosses it renews it. So a range that is polled has its removed items passed over about
//! once for each checkpoint at most. An idle shard remembers none. Its scans only pay toward a compaction.

use std::ops::Range;

use parking_lot::Mutex;
use rangemap::RangeMap;

use crate::keys::Key;

/// Of one shard. The oldest give way.
const MOST_VACANCIES: usize = 32;

/// A place in a replica's changes: the page that its active buffer was filling after so many freezes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Since {
    pub freezes: u32,
    pub page: usize,
}

/// Any item that is live in one of these ranges was put since then.
#[derive(Debug, Default)]
pub(crate) struct Vacancies(Mutex<RangeMap<Key, Since>>);

impl Vacancies {
    /// The parts of `keys` that were vacant at a place which `is_buffered`, in order, and the earliest such place.
    pub fn within(
        &self,
        keys: &Range<Key>,
        is_buffered: impl Fn(Since) -> bool,
    ) -> Option<(Vec<Range<Key>>, Since)> {
        let all = self.0.lock();
        let usable = || all.overlapping(keys).filter(|it| !keys.is_empty() && is_buffered(*it.1));
        let earliest = usable().map(|it| *it.1).min()?;
        let clip = |it: &Range<Key>| {
            (&it.start).max(&keys.start).clone()..(&it.end).min(&keys.end).clone()
        };
        Some((usable().map(|it| clip(it.0)).collect(), earliest))
    }

    pub fn remember(&self, keys: Range<Key>, since: Since) {
        let mut all = self.0.lock();
        if !keys.is_empty() {
            all.insert(keys, since);
        }
        while all.len() > MOST_VACANCIES {
            let oldest = all.iter().min_by_key(|it| it.1).expect("there are some").0.clone();
            all.remove(oldest);
        }
    }
}
