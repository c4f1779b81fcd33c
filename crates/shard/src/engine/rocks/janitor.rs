//! Gives space back when writes stop.
//!
//! While data flows in, ordinary compaction sweeps garbage out with it. When the flow stops, so does
//! compaction, and a few bytes of trim mark may be hiding gigabytes. So each commit estimates, from
//! a sample, how much it made obsolete. Once writes are few and a key space is an eighth garbage,
//! that space is compacted. The thread that waits for this exists only while there is such a space.

use std::ops::Range;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use flotilla_types::codec::Decoder;
use parking_lot::{Condvar, Mutex, MutexGuard};

use super::compactor::Compactor;
use super::seal::Seal;
use super::view::LiveViews;
use crate::header::Header;
use crate::keys::{self, Key, Space};
use crate::values::LogState;
use crate::{EngineError, View};

const SPACES: [Space; 4] = [Space::Logs, Space::Ids, Space::Items, Space::Records];
const LEAST_GARBAGE_BYTES: u64 = 64 << 10;
const GARBAGE_ONE_IN: u64 = 8;
const QUIET_BYTES_PER_S: f64 = 1e6;
const MOST_SAMPLES: usize = 128;

/// Bytes in each of [`SPACES`].
pub(super) type Garbage = [u64; 4];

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
    bytes_committed: u64,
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
        let state =
            State { seal, bytes_committed: 0, thread: None, working: false, stopping: false };
        let (state, stopped) = (Mutex::new(state), Condvar::new());
        Janitor(Arc::new(Shared { compactor, views, quiet_for, state, stopped }))
    }

    /// Seals a checkpoint of `bytes` that made `garbage`.
    pub fn record(&self, checkpoint: u64, garbage: Garbage, bytes: u64) -> Result<(), EngineError> {
        let mut state = self.0.state.lock();
        state.bytes_committed += bytes;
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
        let mut state = self.state.lock();
        while !state.stopping {
            let Seal { checkpoint, garbage, .. } = state.seal;
            let spaces = self.worth_compacting(garbage);
            if spaces.is_empty() {
                break;
            }
            let bytes_before = state.bytes_committed;
            self.stopped.wait_for(&mut state, self.quiet_for);
            let bytes = (state.bytes_committed - bytes_before) as f64;
            let quiet = bytes <= QUIET_BYTES_PER_S * self.quiet_for.as_secs_f64();
            // An older view would keep the garbage alive through the compaction.
            if !quiet || !self.views.oldest().is_ok_and(|view| view.number >= checkpoint) {
                continue;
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

    fn worth_compacting(&self, garbage: Garbage) -> Vec<usize> {
        let worthwhile = |&index: &usize| {
            let size = || self.views.approximate_bytes(&SPACES[index].range());
            garbage[index] >= LEAST_GARBAGE_BYTES && garbage[index] >= size() / GARBAGE_ONE_IN
        };
        (0..SPACES.len()).filter(worthwhile).collect()
    }
}

/// Evenly spaced changes to a checkpoint's headers, logs and items.
#[derive(Default)]
pub(super) struct Sample([Strided; 3]);

#[derive(Default)]
struct Strided {
    offered: u64,
    /// One change in 2 to this power is kept.
    sparsity: u32,
    changes: Vec<(Key, Option<Key>)>,
}

impl Sample {
    #[inline]
    pub fn offer(&mut self, key: &[u8], value: Option<&[u8]>) {
        let (strided, value) = match Space::of(key) {
            Some(Space::Headers) => (&mut self.0[0], value),
            Some(Space::Logs) => (&mut self.0[1], value),
            Some(Space::Items) => (&mut self.0[2], None),
            _ => return,
        };
        if strided.offered.trailing_zeros() >= strided.sparsity {
            strided.changes.push((Key::from_slice(key), value.map(Key::from_slice)));
            if strided.changes.len() == MOST_SAMPLES {
                strided.changes = strided.changes.drain(..).step_by(2).collect();
                strided.sparsity += 1;
            }
        }
        strided.offered += 1;
    }

    /// What the checkpoint made obsolete, given the view `before` it.
    pub fn garbage(
        self,
        before: &dyn View,
        dropped: impl Iterator<Item = Range<Key>>,
    ) -> Result<Garbage, EngineError> {
        let mut garbage = Garbage::default();
        let mut add = |key: &[u8], bytes: u64| {
            let index = SPACES.iter().position(|&space| Some(space) == Space::of(key));
            index.inspect(|&index| garbage[index] += bytes);
        };
        dropped.for_each(|range| add(&range.start, before.approximate_bytes(&range)));
        for Strided { offered, changes, .. } in self.0 {
            let scaled = |bytes: u64| bytes * offered / changes.len() as u64;
            for (key, value) in &changes {
                let old = before.get(key)?;
                match value {
                    None => add(key, scaled(old.map_or(0, |old| key.len() + old.len()) as u64)),
                    Some(new) => {
                        let range = condemned(key, old.as_deref(), new)?;
                        add(&range.start, scaled(before.approximate_bytes(&range)));
                    }
                }
            }
        }
        Ok(garbage)
    }
}

/// The ids or records between the old and the new value of a header or a log.
fn condemned(key: &[u8], old: Option<&[u8]>, new: &[u8]) -> Result<Range<Key>, EngineError> {
    if Space::of(key) == Some(Space::Logs) {
        let old = old.map(LogState::decode).transpose()?.unwrap_or_default();
        return Ok(keys::records(key, old.mark..LogState::decode(new)?.mark));
    }
    let slot = keys::slot_of(key)?;
    let header = |stored| Header::decode(&mut Decoder(stored));
    let old = old.map_or(Ok(Header::EMPTY), header)?;
    Ok(keys::first_id_pack(slot, old.id_floor)..keys::first_id_pack(slot, header(new)?.id_floor))
}
