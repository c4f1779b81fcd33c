//! Writes one checkpoint.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::MutexGuard;
use rangemap::RangeSet;

use crate::heap::Purpose;
use crate::key::owned;
use crate::run::{Run, RunWriter};
use crate::store::Shared;
use crate::{Key, Result, Snapshot};

/// Changes that take effect together. They go to the disk as they come, a segment at a time.
/// After an error it must be dropped, which undoes them.
#[derive(Debug)]
pub struct Batch<'a> {
    shared: &'a Shared,
    _turn: MutexGuard<'a, ()>,
    checkpoint: u64,
    /// Of the partitions. The version itself would keep whatever compactions replace meanwhile.
    ends: Vec<Key>,
    /// For each family that has been written to.
    outputs: Vec<Output>,
    runs: Vec<Run>,
    dropped: Vec<Range<Key>>,
    prepended: RangeSet<Key>,
    written_bytes: u64,
}

#[derive(Debug)]
struct Output {
    prefix: u8,
    writer: RunWriter,
    /// Of the partition that it is writing a run for.
    end: Key,
}

impl<'a> Batch<'a> {
    pub(crate) fn new(shared: &'a Shared) -> Batch<'a> {
        let _turn = shared.committing.lock();
        let base = shared.version();
        let (outputs, runs, dropped, prepended, written_bytes) = Default::default();
        Batch {
            shared,
            _turn,
            checkpoint: base.checkpoint + 1,
            ends: base.partitions.iter().map(|it| it.keys.end.clone()).collect(),
            outputs,
            runs,
            dropped,
            prepended,
            written_bytes,
        }
    }

    /// Sets a key, or with `None` deletes it. Each family's keys must come in order, and once each.
    #[inline]
    pub fn put(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        let known = self.outputs.iter().rposition(|output| Some(&output.prefix) == key.first());
        let at = known.unwrap_or_else(|| self.add_output(key));
        let output = &mut self.outputs[at];
        let before = output.writer.written_bytes();
        if key >= &output.end[..] {
            self.runs.extend(output.writer.finish(self.checkpoint)?);
            output.end = self.ends[self.ends.partition_point(|end| &end[..] <= key)].clone();
        }
        output.writer.push(key, value)?;
        self.written_bytes += output.writer.written_bytes() - before;
        Ok(())
    }

    /// Deletes what earlier checkpoints hold in `range`, without reading it.
    pub fn drop_range(&mut self, range: Range<&[u8]>) {
        self.dropped.push(owned(range));
    }

    /// Promises that each key put within `range` comes before all that its group already has, as
    /// in a log kept newest first. A scan of such a group opens its runs only as it reaches them.
    pub fn promise_prepended(&mut self, range: Range<&[u8]>) {
        self.prepended.extend(Some(owned(range)).filter(|range| !range.is_empty()));
    }

    /// So far. The caller can pace itself by it.
    pub fn written_bytes(&self) -> u64 {
        self.written_bytes
    }

    /// Returns once the checkpoint is durable. After an error other than [`crate::Error::Full`] it
    /// may or may not be, and the store must be opened again.
    pub fn commit(mut self) -> Result<Arc<Snapshot>> {
        for output in &mut self.outputs {
            self.runs.extend(output.writer.finish(self.checkpoint)?);
        }
        // The long sync, before anyone is kept waiting for the manifest.
        self.shared.context.storage.heap.sync()?;
        let prepends = |run: &Run| self.prepended.gaps(&run.keys).next().is_none();
        let runs = self.runs.drain(..).map(|run| Arc::new(Run { prepends: prepends(&run), ..run }));
        self.shared.commit(&self.dropped, &runs.collect::<Vec<_>>())
    }

    fn add_output(&mut self, key: &[u8]) -> usize {
        let family = self.shared.context.family_of(key).expect("the key is of a known family");
        let writer = self.shared.context.run_writer(*family, Purpose::Checkpoint);
        self.outputs.push(Output { prefix: family.prefix, writer, end: Key::new() });
        self.outputs.len() - 1
    }
}
