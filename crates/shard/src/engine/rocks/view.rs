//! Views as RocksDB snapshots, and the compaction filter that must not cut holes in them.
//!
//! A compaction filter ignores snapshots: what it removes vanishes from every view at once. So it
//! judges by the marks and floors of the oldest view alive. They only rise, so what that view calls
//! garbage is garbage in all of them.

use std::collections::VecDeque;
use std::ffi::CStr;
use std::fmt;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use flotilla_disk::{IoClass, IoScheduler, STEP_BYTES};
use parking_lot::Mutex;
use rocksdb::compaction_filter::CompactionFilter;
use rocksdb::compaction_filter_factory::{CompactionFilterContext, CompactionFilterFactory};
use rocksdb::{CompactionDecision, DB, ReadOptions, Snapshot};

use crate::garbage::{Sieve, Verdict};
use crate::keys::{self, Key};
use crate::{Direction, EngineError, View, Visitor};

self_cell::self_cell! {
    struct Pinned {
        owner: Arc<DB>,
        #[covariant]
        dependent: Snapshot,
    }
}

pub(super) struct RocksView {
    /// Of its checkpoint.
    pub number: u64,
    /// Shared by all gets. Dropped before the snapshot that they name.
    get_options: ReadOptions,
    pinned: Pinned,
    reads: AtomicU64,
}

impl RocksView {
    /// How many gets and scans it has served.
    pub fn reads(&self) -> u64 {
        self.reads.load(Ordering::Relaxed)
    }
}

impl View for RocksView {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, EngineError> {
        self.reads.fetch_add(1, Ordering::Relaxed);
        let value = self.pinned.borrow_owner().get_pinned_opt(key, &self.get_options)?;
        Ok(value.map(|value| Bytes::copy_from_slice(&value)))
    }

    fn scan(
        &self,
        range: &Range<Key>,
        direction: Direction,
        visit: &mut Visitor,
    ) -> Result<(), EngineError> {
        let (start, end) = (&range.start[..], &range.end[..]);
        if start >= end {
            return Ok(());
        }
        self.reads.fetch_add(1, Ordering::Relaxed);
        let mut options = self.pinned.read_options();
        options.set_iterate_range(start..end);
        // Within one group, the filters rule out most files.
        options.set_total_order_seek(keys::group_of_range(range).is_none());
        // A range as wide as a shard is read once, and must not push the hot blocks out.
        options.fill_cache(end.len() > keys::NAME_AT);
        let mut iterator = self.pinned.borrow_owner().raw_iterator_opt(options);
        match direction {
            Direction::Forward => iterator.seek(start),
            Direction::Backward => iterator.seek_for_prev(end),
        }
        while let Some((key, value)) = iterator.item()
            && visit(key, value)?
        {
            match direction {
                Direction::Forward => iterator.next(),
                Direction::Backward => iterator.prev(),
            }
        }
        // An iterator that meets damage just ends.
        Ok(iterator.status()?)
    }

    fn approximate_bytes(&self, range: &Range<Key>) -> u64 {
        approximate_bytes(self.pinned.borrow_owner(), range)
    }
}

fn approximate_bytes(db: &DB, range: &Range<Key>) -> u64 {
    if range.is_empty() {
        return 0;
    }
    let sizes = db.get_approximate_sizes(&[rocksdb::Range::new(&range.start, &range.end)]);
    sizes.map_or(0, |sizes| sizes[0])
}

impl Pinned {
    fn read_options(&self) -> ReadOptions {
        let mut options = ReadOptions::default();
        options.set_snapshot(self.borrow_dependent());
        options
    }
}

impl fmt::Debug for RocksView {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "RocksView({})", self.number)
    }
}

/// Every view that someone may still hold, oldest first. As a view itself, it reads the oldest,
/// without keeping it alive between calls.
#[derive(Debug, Default)]
pub(super) struct LiveViews(Mutex<VecDeque<Weak<RocksView>>>);

impl LiveViews {
    pub fn create(&self, db: Arc<DB>, number: u64) -> Arc<RocksView> {
        let pinned = Pinned::new(db, |db| db.snapshot());
        let view = Arc::new(RocksView {
            number,
            get_options: pinned.read_options(),
            pinned,
            reads: 0.into(),
        });
        let mut views = self.0.lock();
        views.retain(|view| view.strong_count() > 0);
        views.push_back(Arc::downgrade(&view));
        view
    }

    /// Fails only while the engine opens.
    pub fn oldest(&self) -> Result<Arc<RocksView>, EngineError> {
        let oldest = self.0.lock().iter().find_map(Weak::upgrade);
        oldest.ok_or_else(|| EngineError::Io("the engine is not open".into()))
    }
}

impl View for LiveViews {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, EngineError> {
        self.oldest()?.get(key)
    }

    fn scan(
        &self,
        range: &Range<Key>,
        direction: Direction,
        visit: &mut Visitor,
    ) -> Result<(), EngineError> {
        self.oldest()?.scan(range, direction, visit)
    }

    fn approximate_bytes(&self, range: &Range<Key>) -> u64 {
        self.oldest().map_or(0, |view| view.approximate_bytes(range))
    }
}

/// A filter is the only code of ours that a merge runs, so it also waits for the scheduler.
#[derive(Clone)]
pub(super) struct GarbageFilters {
    pub views: Arc<LiveViews>,
    pub scheduler: Arc<IoScheduler>,
}

pub(super) struct GarbageFilter {
    shared: GarbageFilters,
    /// With the view that it judges by, which it does not keep alive.
    sieve: (Sieve, Weak<RocksView>),
    stint_bytes: usize,
}

impl CompactionFilterFactory for GarbageFilters {
    type Filter = GarbageFilter;

    fn create(&mut self, _: CompactionFilterContext) -> GarbageFilter {
        GarbageFilter { shared: self.clone(), sieve: Default::default(), stint_bytes: 0 }
    }

    fn name(&self) -> &CStr {
        c"flotilla.garbage"
    }
}

impl CompactionFilter for GarbageFilter {
    fn filter(&mut self, _level: u32, key: &[u8], value: &[u8]) -> CompactionDecision {
        self.stint_bytes += key.len() + value.len();
        if self.stint_bytes >= STEP_BYTES {
            // Read, and written again.
            let bytes = 2 * std::mem::take(&mut self.stint_bytes);
            self.shared.scheduler.admit(IoClass::Compaction, bytes);
        }
        let Some(view) = self.sieve.1.upgrade().or_else(|| {
            let oldest = self.shared.views.oldest().ok()?;
            self.sieve = (Sieve::default(), Arc::downgrade(&oldest));
            Some(oldest)
        }) else {
            return CompactionDecision::Keep;
        };
        match self.sieve.0.judge(key, value, &*view) {
            // RocksDB leaves a tombstone for as long as one is needed.
            Ok(Verdict::Drop | Verdict::Delete) => CompactionDecision::Remove,
            // SAFETY: the binding asks for too long a life. RocksDB copies the value before it calls
            // this filter again or drops it, and only those change the sieve.
            #[expect(unsafe_code, reason = "the binding has no way to return an owned value")]
            Ok(Verdict::Replace(value)) => {
                CompactionDecision::Change(unsafe { &*std::ptr::from_ref(value) })
            }
            // Keeping is always safe, and whoever needs the unreadable mark will report it.
            Ok(Verdict::Keep) | Err(_) => CompactionDecision::Keep,
        }
    }

    fn name(&self) -> &CStr {
        c"flotilla.garbage"
    }
}
