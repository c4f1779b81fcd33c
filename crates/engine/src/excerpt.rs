//! What slow readers keep on the disk, and how that gives way to writers.

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use foldhash::HashSet;
use parking_lot::Mutex;

use crate::version::Version;
use crate::{Key, Snapshot};

const SECOND_TRY_WITHIN: Duration = Duration::from_secs(600);

/// Some ranges of a snapshot, for a reader that may take long and can begin again.
///
/// It keeps only those ranges from being freed. On a disk that is short of room it keeps only what its
/// reader has yet to pass, and if that is still too much it is withdrawn. So it is if a purge would be late.
#[derive(Debug)]
pub struct Excerpt {
    /// In order, and apart.
    ranges: Vec<Range<Key>>,
    /// Where the part of each that is still wanted begins.
    wanted_from: Mutex<Vec<Key>>,
    state: Mutex<State>,
    /// It follows one that a purge withdrew, so no purge withdraws it. Otherwise it might never end.
    is_second_try: bool,
}

#[derive(Debug)]
enum State {
    /// While the snapshot is the newest it keeps nothing extra, and most excerpts last no longer.
    Whole(Arc<Snapshot>),
    Narrowed(Arc<Snapshot>),
    Withdrawn,
}

impl Excerpt {
    /// For one read, within the excerpt's ranges: others may seem empty. `None` once it is withdrawn.
    pub fn snapshot(&self) -> Option<Arc<Snapshot>> {
        match &*self.state.lock() {
            State::Whole(snapshot) | State::Narrowed(snapshot) => Some(snapshot.clone()),
            State::Withdrawn => None,
        }
    }

    /// Nothing before `key` will be read again, of the range that holds it or ends with it.
    pub fn pass(&self, key: &[u8]) {
        for (range, from) in self.ranges.iter().zip(&mut *self.wanted_from.lock()) {
            if &from[..] < key && key <= &range.end[..] {
                *from = key.into();
            }
        }
    }

    /// Whether any of `keys` may have been let go of, and would seem absent.
    pub fn has_passed(&self, keys: Range<&[u8]>) -> bool {
        let overlaps = |(range, from): (&Range<Key>, &Key)| {
            keys.start.max(&range.start[..]) < keys.end.min(&from[..])
        };
        self.ranges.iter().zip(&*self.wanted_from.lock()).any(overlaps)
    }

    fn let_go_of_what_is_passed(&self) {
        let wanted = self.wanted_from.lock().clone().into_iter().zip(&self.ranges);
        let wanted = wanted.map(|(from, range)| from..range.end.clone());
        let wanted: Vec<_> = wanted.filter(|range| !range.is_empty()).collect();
        if let State::Narrowed(snapshot) = &mut *self.state.lock()
            && wanted != self.ranges
        {
            *snapshot = snapshot.narrowed(&wanted);
        }
    }

    fn narrow_unless_of(&self, newest: &Arc<Version>) {
        let state = &mut *self.state.lock();
        if let State::Whole(whole) = state
            && !Arc::ptr_eq(&whole.version, newest)
        {
            *state = State::Narrowed(whole.narrowed(&self.ranges));
        }
    }
}

/// All that may keep replaced runs from being freed, oldest first. Some have been dropped.
#[derive(Debug, Default)]
pub(crate) struct Holders {
    snapshots: Mutex<Vec<Weak<Snapshot>>>,
    excerpts: Mutex<Vec<Weak<Excerpt>>>,
    /// When a purge withdrew each of those that have yet to begin again, and its ranges.
    interrupted: Mutex<Vec<(Duration, Vec<Range<Key>>)>>,
}

impl Holders {
    pub fn add_snapshot(&self, snapshot: &Arc<Snapshot>) {
        add(&self.snapshots, snapshot);
    }

    pub fn add_excerpt(&self, snapshot: Arc<Snapshot>, ranges: &[Range<Key>]) -> Arc<Excerpt> {
        assert!(ranges.is_sorted_by(|a, b| a.end <= b.start), "the ranges are out of order");
        let state = Mutex::new(State::Whole(snapshot));
        let wanted_from = Mutex::new(ranges.iter().map(|range| range.start.clone()).collect());
        let is_second_try =
            self.interrupted.lock().extract_if(.., |it| it.1 == ranges).next().is_some();
        let excerpt =
            Arc::new(Excerpt { ranges: ranges.to_vec(), wanted_from, state, is_second_try });
        add(&self.excerpts, &excerpt);
        excerpt
    }

    pub fn narrow_excerpts(&self, newest: &Arc<Version>) {
        living(&self.excerpts).iter().for_each(|excerpt| excerpt.narrow_unless_of(newest));
    }

    /// Withdraws the first tries that still need something from before `epoch`.
    pub fn withdraw_before(&self, epoch: u32, now: Duration) {
        for excerpt in living(&self.excerpts) {
            excerpt.let_go_of_what_is_passed();
            let is_old = |it: Arc<Snapshot>| it.version.runs().any(|run| run.epoch() < epoch);
            if !excerpt.is_second_try && excerpt.snapshot().is_some_and(is_old) {
                self.interrupted.lock().push((now, excerpt.ranges.clone()));
                *excerpt.state.lock() = State::Withdrawn;
            }
        }
    }

    /// A reader that comes much later, such as the next scrub, is a first try again.
    pub fn forget_interrupted(&self, now: Duration) {
        self.interrupted.lock().retain(|it| now < it.0 + SECOND_TRY_WITHIN);
    }

    /// Withdraws excerpts, the oldest by preference, so that the rest keep no more than `most_bytes`
    /// beyond `newest`. Returns what they, and snapshots of long-past checkpoints, then keep.
    ///
    /// If there are any, it takes time in proportion to the store's segments.
    pub fn limit(&self, newest: &Version, most_bytes: u64) -> u64 {
        // Readers of the last checkpoint but one are about to let go.
        let is_old = |it: &&Arc<Snapshot>| it.checkpoint() + 1 < newest.checkpoint;
        if living(&self.excerpts).is_empty()
            && !living(&self.snapshots).iter().any(|it| is_old(&it))
        {
            return 0;
        }
        let mut counted: HashSet<u64> = blobs(newest).map(|(id, _)| id).collect();
        let mut held_bytes = 0;
        for excerpt in living(&self.excerpts).iter().rev() {
            excerpt.let_go_of_what_is_passed();
            let Some(snapshot) = excerpt.snapshot() else { continue };
            let mut own: Vec<_> = blobs(&snapshot.version).collect();
            own.retain(|(id, _)| counted.insert(*id));
            let own_bytes: u64 = own.iter().map(|(_, bytes)| bytes).sum();
            if held_bytes + own_bytes <= most_bytes {
                held_bytes += own_bytes;
            } else {
                *excerpt.state.lock() = State::Withdrawn;
                own.iter().for_each(|(id, _)| _ = counted.remove(id));
            }
        }
        for snapshot in living(&self.snapshots).iter().filter(is_old) {
            let own = blobs(&snapshot.version).filter(|(id, _)| counted.insert(*id));
            held_bytes += own.map(|(_, bytes)| bytes).sum::<u64>();
        }
        held_bytes
    }
}

fn add<T>(list: &Mutex<Vec<Weak<T>>>, holder: &Arc<T>) {
    let mut list = list.lock();
    if list.len() == list.capacity() {
        list.retain(|it| it.strong_count() > 0);
    }
    list.push(Arc::downgrade(holder));
}

fn living<T>(list: &Mutex<Vec<Weak<T>>>) -> Vec<Arc<T>> {
    list.lock().iter().filter_map(Weak::upgrade).collect()
}

/// The id and the size of each, or the address and the size of each piece of a volume. One that runs share
/// comes more than once.
fn blobs(version: &Version) -> impl Iterator<Item = (u64, u64)> {
    let mut pieces = Vec::new();
    for hold in version.runs().flat_map(|run| run.holds.all()) {
        hold.for_each_extent(|it| {
            pieces.push((it.addresses.start, it.addresses.end - it.addresses.start))
        });
    }
    version
        .runs()
        .flat_map(|run| run.blobs())
        .map(|blob| (blob.id, blob.disk_bytes()))
        .chain(pieces)
}
