//! Gives space back.
//!
//! Merges sweep out the garbage that they come across, but a few bytes of trim mark may be hiding
//! gigabytes that no merge is due for. So each commit estimates how much it made obsolete, and once
//! a key space is a quarter garbage, that space is compacted.
//!
//! The janitor's thread exists only while there is such a space.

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

pub(super) const SPACES: [Space; 4] = [Space::Logs, Space::Ids, Space::Items, Space::Records];
const LEAST_GARBAGE_BYTES: u64 = 64 << 10;
const GARBAGE_ONE_IN: u64 = 4;
/// Between looks at whether the older views are gone.
const PAUSE: Duration = Duration::from_millis(100);

/// Bytes in each of [`SPACES`].
pub(super) type Garbage = [u64; 4];

/// What one checkpoint did to the disk.
#[derive(Default)]
pub(super) struct Footprint {
    pub garbage: Garbage,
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
        let Footprint { garbage } = footprint;
        let mut state = self.0.state.lock();
        state.seal.checkpoint = checkpoint;
        state.seal.garbage.iter_mut().zip(garbage).for_each(|(total, more)| *total += more);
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
                    state.seal.garbage[index] -= garbage[index];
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
        let worthwhile = |&index: &usize| {
            garbage[index] >= LEAST_GARBAGE_BYTES
                && garbage[index] >= self.size(SPACES[index]) / GARBAGE_ONE_IN
        };
        (0..SPACES.len()).filter(worthwhile).collect()
    }
}
