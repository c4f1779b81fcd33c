//! Gives space back when writes stop.
//!
//! While data flows in, merges sweep garbage out with it. When the flow stops, so do they, and a few
//! bytes of trim mark may be hiding gigabytes. So each commit estimates how much it made obsolete.
//! Once writes are few and a key space is an eighth garbage, that space is compacted. A node that
//! has given away a quarter of its data does not wait for writes to be few.
//!
//! The janitor's thread exists only while there is such a space.

use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};

use super::compactor::{Compactor, lower_priority};
use super::seal::Seal;
use super::view::LiveViews;
use crate::keys::Space;
use crate::{EngineError, View};

pub(super) const SPACES: [Space; 4] = [Space::Logs, Space::Ids, Space::Items, Space::Records];
const LEAST_GARBAGE_BYTES: u64 = 64 << 10;
const GARBAGE_ONE_IN: u64 = 8;
const QUIET_BYTES_PER_S: f64 = 1e6;
const DROPPED_ONE_IN: u64 = 4;

/// Bytes in each of [`SPACES`].
pub(super) type Garbage = [u64; 4];

/// What one checkpoint did to the disk.
#[derive(Default)]
pub(super) struct Footprint {
    pub written_bytes: u64,
    pub garbage: Garbage,
    /// The part of the garbage that was in dropped slots.
    pub dropped_bytes: u64,
}

pub(super) struct Janitor(Arc<Shared>);

struct Shared {
    compactor: Arc<Compactor>,
    views: Arc<LiveViews>,
    quiet_for: Duration,
    state: Mutex<State>,
    stopped: Condvar,
}

struct State {
    seal: Seal,
    written_bytes: u64,
    /// Since the last compaction.
    dropped_bytes: u64,
    thread: Option<JoinHandle<()>>,
    working: bool,
    stopping: bool,
}

impl Janitor {
    pub fn new(
        compactor: Arc<Compactor>,
        views: Arc<LiveViews>,
        seal: Seal,
        quiet_for: Duration,
    ) -> Janitor {
        let state = State {
            seal,
            written_bytes: 0,
            dropped_bytes: 0,
            thread: None,
            working: false,
            stopping: false,
        };
        let (state, stopped) = (Mutex::new(state), Condvar::new());
        Janitor(Arc::new(Shared { compactor, views, quiet_for, state, stopped }))
    }

    /// Seals a checkpoint.
    pub fn record(&self, checkpoint: u64, footprint: Footprint) -> Result<(), EngineError> {
        let Footprint { written_bytes, garbage, dropped_bytes } = footprint;
        let mut state = self.0.state.lock();
        state.written_bytes += written_bytes;
        state.dropped_bytes += dropped_bytes;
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
            let State { written_bytes: bytes_before, dropped_bytes, .. } = *state;
            self.stopped.wait_for(&mut state, self.quiet_for);
            let bytes = (state.written_bytes - bytes_before) as f64;
            let quiet = bytes <= QUIET_BYTES_PER_S * self.quiet_for.as_secs_f64();
            let urgent =
                dropped_bytes > SPACES.map(|s| self.size(s)).iter().sum::<u64>() / DROPPED_ONE_IN;
            // An older view would keep the garbage alive through the compaction.
            let unseen = self.views.oldest().is_ok_and(|view| view.number >= checkpoint);
            if !(unseen && (quiet || urgent)) {
                continue;
            }
            state.dropped_bytes -= dropped_bytes;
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
