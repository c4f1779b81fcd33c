//! Gives space back.
//!
//! Merges sweep out the garbage that they come across, but a few bytes of trim mark may be hiding
//! gigabytes that no merge is due for. So each commit estimates how much it made obsolete, and once
//! a quarter of the engine is garbage, or less if the disk is nearly full, the key spaces that hold
//! most of it are compacted.
//!
//! The janitor's thread exists only while there is such work.

use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use flotilla_disk::lower_priority;
use parking_lot::{Condvar, Mutex, MutexGuard};

use super::compactor::Compactor;
use super::seal::Seal;
use super::view::LiveViews;
use crate::keys::Space;
use crate::{EngineError, View};

pub(super) const SPACES: [Space; 4] = [Space::Ids, Space::Marks, Space::Items, Space::Records];
const LEAST_GARBAGE_BYTES: u64 = 64 << 10;
const GARBAGE_ONE_IN: u64 = 4;
/// Less garbage than that is collected if it is this share of the free disk, and of the engine.
const OF_FREE_ONE_IN: u64 = 8;
const LEAST_ONE_IN: u64 = 32;
/// Between looks at whether the older views are gone.
const PAUSE: Duration = Duration::from_millis(100);

/// Bytes in each of [`SPACES`].
pub(super) type Garbage = [u64; 4];

/// What one checkpoint did to the disk.
#[derive(Default)]
pub(super) struct Footprint {
    pub garbage: Garbage,
    /// Of all records. Those that expire are named by no checkpoint.
    pub sampled_record_garbage: u64,
}

pub(super) struct Janitor(Arc<Shared>);

struct Shared {
    compactor: Arc<Compactor>,
    views: Arc<LiveViews>,
    state: Mutex<State>,
    stopped: Condvar,
}

struct State {
    seal: Seal,
    thread: Option<JoinHandle<()>>,
    working: bool,
    stopping: bool,
}

impl Janitor {
    pub fn new(compactor: Arc<Compactor>, views: Arc<LiveViews>, seal: Seal) -> Janitor {
        let state = State { seal, thread: None, working: false, stopping: false };
        let (state, stopped) = (Mutex::new(state), Condvar::new());
        Janitor(Arc::new(Shared { compactor, views, state, stopped }))
    }

    /// Seals a checkpoint.
    pub fn record(&self, checkpoint: u64, footprint: Footprint) -> Result<(), EngineError> {
        let Footprint { garbage, sampled_record_garbage } = footprint;
        let mut state = self.0.state.lock();
        state.seal.checkpoint = checkpoint;
        let owed = state.seal.garbage.iter().sum::<u64>().max(1);
        let left = 1.0 - self.0.compactor.take_shed_bytes().min(owed) as f64 / owed as f64;
        for (total, more) in state.seal.garbage.iter_mut().zip(garbage) {
            *total = (*total as f64 * left) as u64 + more;
        }
        if !state.working {
            let [.., records] = &mut state.seal.garbage;
            *records = sampled_record_garbage.max(*records);
        }
        state.seal.save()?;
        if !state.working && !self.0.worth_compacting(state.seal.garbage).is_empty() {
            state.thread.take().map(JoinHandle::join);
            let shared = self.0.clone();
            let builder = thread::Builder::new().name("janitor".into());
            state.thread = Some(builder.spawn(move || shared.work())?);
            state.working = true;
        }
        Ok(())
    }

    /// `interrupt` must end any compaction that the janitor is waiting for.
    pub fn stop(&self, interrupt: impl FnOnce()) {
        let mut state = self.0.state.lock();
        state.stopping = true;
        let thread = state.thread.take();
        drop(state);
        self.0.stopped.notify_all();
        interrupt();
        thread.map(JoinHandle::join);
    }
}

impl Shared {
    fn work(&self) {
        lower_priority();
        let mut state = self.state.lock();
        while !state.stopping {
            let Seal { checkpoint, garbage, .. } = state.seal;
            let spaces = self.worth_compacting(garbage);
            if spaces.is_empty() {
                break;
            }
            // An older view would keep the garbage alive through the compaction.
            while !state.stopping && self.views.oldest().is_ok_and(|it| it.number < checkpoint) {
                self.stopped.wait_for(&mut state, PAUSE);
            }
            for index in spaces {
                MutexGuard::unlocked(&mut state, || self.compactor.reclaim(SPACES[index].range()));
                if !state.stopping {
                    state.seal.garbage[index] =
                        state.seal.garbage[index].saturating_sub(garbage[index]);
                }
            }
            // If this fails, the next commit will too, and will report it.
            _ = state.seal.save();
        }
        state.working = false;
    }

    fn size(&self, space: Space) -> u64 {
        self.views.approximate_bytes(&space.range())
    }

    fn worth_compacting(&self, garbage: Garbage) -> Vec<usize> {
        let sizes = SPACES.map(|space| self.size(space));
        let (all, all_garbage) = (sizes.iter().sum::<u64>(), garbage.iter().sum::<u64>());
        let free_bytes = self.compactor.free_bytes().unwrap_or(u64::MAX);
        let enough = (free_bytes / OF_FREE_ONE_IN).clamp(all / LEAST_ONE_IN, all / GARBAGE_ONE_IN);
        // Some space has at least its share of the garbage. Those with under half of theirs are left.
        let worthwhile = |&index: &usize| {
            let share = all_garbage as f64 * sizes[index] as f64 / all.max(1) as f64;
            all_garbage >= enough && garbage[index] >= LEAST_GARBAGE_BYTES.max(share as u64 / 2)
        };
        (0..SPACES.len()).filter(worthwhile).collect()
    }
}
