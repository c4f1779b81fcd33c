//! The records of the manifest, and which of them the next save replaces.
//!
//! Runs are numbered through the chain, so any number of its last records can give way to one that
//! defines their live runs again. Young runs die soon and old ones seldom, so a save writes about as
//! much as has changed. Replacing most of a large manifest is left to a [job](super::Base).

use std::sync::{Arc, Weak};

use flotilla_disk::PAGE_BYTES;
use foldhash::HashMap;

use crate::blob::Blob;
use crate::run::Run;
use crate::version::Version;

/// A root has room for well over this many handles.
const MOST_RECORDS: usize = 64;
/// From this many on it is shortened. The rest leave time for a job to do that.
const MANY_RECORDS: usize = 40;
/// A job writes a manifest in this many records. A save that defines more than one of them would is too slow.
pub(super) const PIECES: usize = 8;

#[derive(Debug, Default)]
pub(super) struct Chain {
    pub records: Vec<Arc<Blob>>,
    /// How many runs are defined by each record and those before it.
    counts: Vec<u64>,
    /// By the run's address.
    definitions: HashMap<usize, Definition>,
}

#[derive(Debug)]
struct Definition {
    number: u64,
    bytes: usize,
    /// It keeps the address from being reused.
    _run: Weak<Run>,
}

/// What to do at a save.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Plan {
    pub kept_records: usize,
    /// Fewer should be kept, but that would take too long.
    pub wants_base: bool,
}

impl Chain {
    pub fn number_of(&self, run: &Arc<Run>) -> Option<u64> {
        self.definitions.get(&Arc::as_ptr(run).addr()).map(|it| it.number)
    }

    /// How many runs its records define.
    pub fn count(&self) -> u64 {
        self.counts.last().copied().unwrap_or(0)
    }

    pub fn define(&mut self, run: &Arc<Run>, number: u64, bytes: usize) {
        let definition = Definition { number, bytes, _run: Arc::downgrade(run) };
        self.definitions.insert(Arc::as_ptr(run).addr(), definition);
    }

    /// Adds a record that defines so many `runs`.
    pub fn push(&mut self, record: Arc<Blob>, runs: usize) {
        self.counts.push(self.count() + runs as u64);
        self.records.push(record);
    }

    /// Forgets the later records, and whatever was defined for a record that was never added.
    pub fn truncate(&mut self, records: usize) {
        self.records.truncate(records);
        self.counts.truncate(records);
        let count = self.count();
        self.definitions.retain(|_, it| it.number < count);
    }

    /// A stale chain should be replaced whole. Defining `small_bytes` is never too slow.
    pub fn plan(&self, version: &Version, is_stale: bool, small_bytes: usize) -> Plan {
        let mut sizes = Vec::from_iter(self.records.iter().map(|it| (it.len, 0)));
        for it in version.runs().filter_map(|run| self.definitions.get(&Arc::as_ptr(run).addr())) {
            if let Some((_, live)) = sizes.get_mut(self.counts.partition_point(|&n| n <= it.number))
            {
                *live += it.bytes;
            }
        }
        plan(&sizes, is_stale, small_bytes)
    }
}

/// `sizes` are those of each record, and of its definitions that are still needed.
fn plan(sizes: &[(usize, usize)], is_stale: bool, small_bytes: usize) -> Plan {
    let live_from = |first: usize| sizes[first..].iter().map(|it| it.1).sum::<usize>();
    let is_due = |&first: &usize| {
        let bytes: usize = sizes[first..].iter().map(|it| it.0.next_multiple_of(PAGE_BYTES)).sum();
        let is_mostly_dead = bytes >= 2 * (live_from(first) + PAGE_BYTES);
        // Each record that stays is then larger than all after it, so few do.
        let is_outgrown = sizes.len() >= MANY_RECORDS && sizes[first].1 <= live_from(first + 1);
        is_stale || is_mostly_dead || is_outgrown
    };
    let most_bytes = small_bytes.max(live_from(0) / PIECES);
    let is_quick = |&first: &usize| live_from(first) <= most_bytes || sizes.len() >= MOST_RECORDS;
    let mut due = (0..sizes.len()).filter(is_due);
    let wants_base = due.clone().next().is_some_and(|first| !is_quick(&first));
    Plan { kept_records: due.find(is_quick).unwrap_or(sizes.len()), wants_base }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: usize = 1 << 20;

    #[test]
    fn saves_rewrite_little_of_a_large_manifest_and_the_chain_stays_short_though_no_job_runs() {
        let (mut sizes, mut written, mut first_wish) = (vec![(300 * MB, 300 * MB)], 0, None);
        for save in 0..5000 {
            let Plan { kept_records, wants_base } = plan(&sizes, false, MB);
            first_wish = first_wish.or(wants_base.then_some(save));
            let live = MB / 64 + sizes.drain(kept_records..).map(|it| it.1).sum::<usize>();
            sizes.push((live + MB / 256, live));
            written += live;
            assert!(sizes.len() <= MOST_RECORDS && kept_records > 0);
        }
        assert!(written < 8 * 5000 * MB / 64, "{written}");
        assert!(first_wish.is_some_and(|save| save > 2000), "{first_wish:?}");
    }

    #[test]
    fn a_stale_manifest_is_replaced_at_once_only_if_it_is_small() {
        let plan = |bytes| plan(&[(bytes, bytes), (100, 100)], true, MB);
        assert_eq!(plan(MB / 2), Plan { kept_records: 0, wants_base: false });
        assert_eq!(plan(2 * MB), Plan { kept_records: 1, wants_base: true });
    }
}
