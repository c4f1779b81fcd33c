//! Runs many lookups or fetches on one thread, so that they share their trips to the disk.
//!
//! Each is tried until it needs a block that has not been read. Then all those blocks are read at
//! once, and each is tried again. A lookup keeps a trail, so the engine goes on where it had stopped.

use std::ops::Range;

use bytes::Bytes;
use flotilla_disk::{ReadBatch, ReadMethod};
use flotilla_engine::{Access, Landmark};
use parking_lot::Mutex;

use crate::keys::Key;
use crate::{Blocks, Direction, EngineError, Rows, View, Visitor};

/// No further task joins a batch once it has asked for this much.
const JOIN_BYTES: usize = 1 << 20;
/// A batch ends before it reads more than this, or after this many trips to the disk.
const MOST_BYTES: usize = 8 << 20;
const MOST_ROUNDS: usize = 16;
/// What the waiting tasks may keep. A block is read once and compressed, but each task expands its own copy.
const MOST_HELD_BYTES: usize = 4 << 20;
/// What has finished is handed over as soon as it holds this much.
const DELIVERY_BYTES: usize = 512 << 10;

/// Work that reads from a view.
pub trait Task {
    type Output;

    /// With a batch, it may fail with [`EngineError::WouldBlock`], and can then be tried again.
    /// Without, it waits for the disk.
    fn attempt(&mut self, batch: Option<&mut ReadBatch>) -> Result<Self::Output, EngineError>;

    /// The stored data that it keeps between attempts, at its expanded size.
    fn held_bytes(&self) -> usize {
        0
    }

    /// The stored data that `output` holds.
    fn bytes_of(output: &Self::Output) -> usize;
}

/// A task's label, and what came of it.
pub type Finished<L, T> = (L, Result<<T as Task>::Output, EngineError>);

/// Belongs to the thread that made it.
pub struct Batcher(ReadBatch);

/// How much a batcher has asked of the disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskReads {
    pub reads: u64,
    pub submissions: u64,
}

impl Batcher {
    pub fn new(method: ReadMethod) -> Batcher {
        Batcher(ReadBatch::new(method))
    }

    /// Hands `deliver` whatever has finished, before each wait for the disk and whenever it is much.
    pub fn run<L, T: Task>(
        &mut self,
        tasks: impl IntoIterator<Item = (L, T)>,
        mut deliver: impl FnMut(Vec<Finished<L, T>>),
    ) -> DiskReads {
        let (mut tasks, batch) = (tasks.into_iter().peekable(), &mut self.0);
        let (waiting, finished) = Default::default();
        let mut progress =
            Progress { waiting, finished, held_bytes: 0, finished_bytes: 0, deliver: &mut deliver };
        let mut total = DiskReads::default();
        while tasks.peek().is_some() {
            while batch.bytes() < JOIN_BYTES
                && let Some(task) = tasks.next()
            {
                progress.attempt(task, Some(batch));
            }
            for _ in 0..MOST_ROUNDS {
                progress.deliver();
                if progress.waiting.is_empty() || batch.bytes() > MOST_BYTES {
                    break;
                }
                total.reads += batch.submit() as u64;
                total.submissions += 1;
                for task in std::mem::take(&mut progress.waiting) {
                    progress.attempt(task, Some(batch));
                }
            }
            progress.deliver();
            batch.clear();
            // These are long, and would spend ever more on repeating themselves.
            for task in std::mem::take(&mut progress.waiting) {
                progress.attempt(task, None);
                progress.deliver();
            }
        }
        total
    }
}

struct Progress<'a, L, T: Task> {
    waiting: Vec<(L, T)>,
    held_bytes: usize,
    finished: Vec<Finished<L, T>>,
    finished_bytes: usize,
    deliver: &'a mut dyn FnMut(Vec<Finished<L, T>>),
}

impl<L, T: Task> Progress<'_, L, T> {
    fn attempt(&mut self, (label, mut task): (L, T), batch: Option<&mut ReadBatch>) {
        self.held_bytes -= task.held_bytes();
        let mut outcome = task.attempt(batch);
        if matches!(outcome, Err(EngineError::WouldBlock)) {
            if self.held_bytes + task.held_bytes() <= MOST_HELD_BYTES {
                self.held_bytes += task.held_bytes();
                return self.waiting.push((label, task));
            }
            self.deliver();
            outcome = task.attempt(None);
        }
        drop(task);
        self.finished_bytes += outcome.as_ref().map_or(0, T::bytes_of);
        self.finished.push((label, outcome));
        if self.finished_bytes >= DELIVERY_BYTES {
            self.deliver();
        }
    }

    fn deliver(&mut self) {
        if !self.finished.is_empty() {
            self.finished_bytes = 0;
            (self.deliver)(std::mem::take(&mut self.finished));
        }
    }
}

/// Calls `read` with a view whose gets and scans all use `access`.
pub(crate) fn through<'a, T>(
    view: &'a dyn View,
    access: impl Into<Access<'a>>,
    read: impl FnOnce(&dyn View) -> T,
) -> T {
    read(&Through { view, access: Mutex::new(access.into()) })
}

struct Through<'a> {
    view: &'a dyn View,
    /// Locked during a scan, so a read from within a visitor waits for the disk.
    access: Mutex<Access<'a>>,
}

impl View for Through<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, EngineError> {
        match self.access.try_lock() {
            Some(mut access) => self.view.get_with(key, access.reborrow()),
            None => self.view.get(key),
        }
    }

    fn scan(
        &self,
        range: &Range<Key>,
        direction: Direction,
        visit: &mut Visitor,
    ) -> Result<(), EngineError> {
        match self.access.try_lock() {
            Some(mut access) => self.view.scan_with(range, direction, access.reborrow(), visit),
            None => self.view.scan(range, direction, visit),
        }
    }

    /// The caller says what it wants of the scan, and this says how the disk is reached.
    fn scan_with(
        &self,
        range: &Range<Key>,
        direction: Direction,
        wanted @ Access { wants_only_groups, wants_outlines, removed, .. }: Access,
        visit: &mut Visitor,
    ) -> Result<(), EngineError> {
        let Some(mut own) = self.access.try_lock() else {
            return self.view.scan_with(range, direction, wanted, visit);
        };
        // An overlay was asked for them, and passes its scan on.
        let wants_outlines = wants_outlines || own.wants_outlines;
        let access = Access { wants_only_groups, wants_outlines, removed, ..own.reborrow() };
        self.view.scan_with(range, direction, access, visit)
    }

    fn approximate_bytes(&self, range: &Range<Key>) -> u64 {
        self.view.approximate_bytes(range)
    }

    fn runs_with_group(&self, key: &[u8]) -> usize {
        self.view.runs_with_group(key)
    }

    fn landmarks(&self, range: &Range<Key>) -> Vec<Landmark> {
        self.view.landmarks(range)
    }

    fn rows(&self) -> Option<Rows<'_>> {
        self.view.rows()
    }

    fn blocks(&self) -> Option<Blocks<'_>> {
        self.view.blocks()
    }
}

impl std::fmt::Debug for Through<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.view.fmt(formatter)
    }
}
