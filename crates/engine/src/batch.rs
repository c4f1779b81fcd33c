//! Writes one checkpoint, on one thread or in parts on several.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::MutexGuard;
use rangemap::RangeSet;

use crate::heap::Purpose;
use crate::key::owned;
use crate::run::{Run, RunWriter};
use crate::store::{Context, Shared};
use crate::{Key, Result, Segments, Snapshot, load};

/// Changes that take effect together. They go to the disk as they come, a segment at a time.
/// After an error it must be dropped, which undoes them.
#[derive(Debug)]
pub struct Batch<'a> {
    shared: &'a Shared,
    _turn: MutexGuard<'a, ()>,
    whole: Part,
    dropped: Vec<Range<Key>>,
    prepended: RangeSet<Key>,
    /// By the family's prefix.
    lifetimes: Vec<(u8, Duration)>,
}

/// Some of a batch's keys, which any thread may write. They count once it is [joined](Batch::join).
#[derive(Debug)]
pub struct Part {
    context: Arc<Context>,
    checkpoint: u64,
    /// Of the partitions. The version itself would keep whatever compactions replace meanwhile.
    ends: Arc<[Key]>,
    /// For each family that has been written to.
    outputs: Vec<Output>,
    /// Each family's first run is left unfinished, since the part before may have its beginning.
    /// So a checkpoint adds one run to a partition, however many parts it has.
    first_outputs: Option<Vec<Output>>,
    runs: Vec<Run>,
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
        let (outputs, runs, dropped, prepended, lifetimes) = Default::default();
        let whole = Part {
            context: shared.context.clone(),
            checkpoint: base.checkpoint + 1,
            ends: base.partitions.iter().map(|it| it.keys.end.clone()).collect(),
            outputs,
            first_outputs: None,
            runs,
            written_bytes: 0,
        };
        Batch { shared, _turn, whole, dropped, prepended, lifetimes }
    }

    /// Sets a key, or with `None` deletes it. Each family's keys must come in order, and once each.
    #[inline]
    pub fn put(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        self.whole.put(key, value)
    }

    /// An empty one.
    pub fn part(&self) -> Part {
        Part {
            context: self.whole.context.clone(),
            ends: self.whole.ends.clone(),
            outputs: Vec::new(),
            first_outputs: Some(Vec::new()),
            runs: Vec::new(),
            written_bytes: 0,
            ..self.whole
        }
    }

    /// As if the keys of `part`, which must be one of this batch's, were put now.
    pub fn join(&mut self, part: Part) -> Result<()> {
        let Part { outputs, runs, checkpoint, ends, .. } = &mut self.whole;
        assert!(Arc::ptr_eq(ends, &part.ends), "the part is of another batch");
        runs.extend(part.runs);
        for next in part.first_outputs.into_iter().flatten().chain(part.outputs) {
            let Some(output) = outputs.iter_mut().find(|it| it.prefix == next.prefix) else {
                outputs.push(next);
                continue;
            };
            let mut before = std::mem::replace(output, next);
            output.writer.check_follows(&before.writer)?;
            if before.end == output.end {
                output.writer.prepend(before.writer)?;
            } else {
                runs.extend(before.writer.finish(*checkpoint)?);
            }
        }
        Ok(())
    }

    /// As if their entries were put now, though it writes only filters. They must be this store's, and no
    /// key may come twice in the batch. None may lie where keys are promised to be prepended.
    pub fn adopt<'s>(&mut self, loads: impl IntoIterator<Item = &'s Segments>) -> Result<()> {
        let Part { runs, context, checkpoint, .. } = &mut self.whole;
        runs.extend(load::runs_of(loads, context, *checkpoint)?);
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

    /// Says that most of what it puts in a family will be garbage after so long. It is only a hint. If that is
    /// soon, those runs are neither merged nor sealed meanwhile.
    pub fn expect_lifetime(&mut self, prefix: u8, lifetime: Duration) {
        self.lifetimes.push((prefix, lifetime));
    }

    /// By its own puts, so far. The caller can pace itself by it.
    pub fn written_bytes(&self) -> u64 {
        self.whole.written_bytes
    }

    /// Returns once the checkpoint is durable. After an error other than [`crate::Error::Full`] it
    /// may or may not be, and the store must be opened again.
    pub fn commit(self) -> Result<Arc<Snapshot>> {
        let Part { outputs, mut runs, checkpoint, .. } = self.whole;
        for mut output in outputs {
            runs.extend(output.writer.finish(checkpoint)?);
        }
        // The long sync, before anyone is kept waiting for the manifest.
        self.shared.context.storage.heap.sync()?;
        let prepends = |run: &Run| self.prepended.gaps(&run.keys).next().is_none();
        let now = self.shared.signals.now();
        let life = |run: &Run| {
            let (_, lifetime) = self.lifetimes.iter().find(|it| it.0 == run.keys.start[0])?;
            Some(now..now.saturating_add(*lifetime))
        };
        let runs = runs.into_iter().map(|mut run| {
            (run.prepends, run.life) = (prepends(&run), life(&run));
            Arc::new(run)
        });
        self.shared.commit(&self.dropped, &runs.collect::<Vec<_>>())
    }
}

impl Part {
    /// As [`Batch::put`].
    #[inline]
    pub fn put(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        let known = self.outputs.iter().rposition(|output| Some(&output.prefix) == key.first());
        let at = match known {
            Some(at) if key < &self.outputs[at].end[..] => at,
            _ => self.begin_run(known, key)?,
        };
        let output = &mut self.outputs[at];
        let before = output.writer.written_bytes();
        output.writer.push(key, value)?;
        self.written_bytes += output.writer.written_bytes() - before;
        Ok(())
    }

    /// Writes its last segments, which joining would otherwise do on one thread. Put nothing afterwards.
    pub fn flush(&mut self) -> Result<()> {
        let mut outputs = self.first_outputs.iter_mut().flatten().chain(&mut self.outputs);
        outputs.try_for_each(|output| output.writer.end_segment())
    }

    /// So far. The caller can pace itself by it.
    pub fn written_bytes(&self) -> u64 {
        self.written_bytes
    }

    /// Moves the family's output, if it has a `known` one, on to the partition of `key`.
    fn begin_run(&mut self, known: Option<usize>, key: &[u8]) -> Result<usize> {
        let family = self.context.family_of(key).expect("the key is of a known family");
        let end = self.ends[self.ends.partition_point(|end| &end[..] <= key)].clone();
        let new = |end| {
            let writer = self.context.run_writer(*family, Purpose::Checkpoint);
            Output { prefix: family.prefix, writer, end }
        };
        let Some(at) = known else {
            self.outputs.push(new(end));
            return Ok(self.outputs.len() - 1);
        };
        let output = &mut self.outputs[at];
        match &mut self.first_outputs {
            Some(firsts) if firsts.iter().all(|it| it.prefix != family.prefix) => {
                firsts.push(std::mem::replace(output, new(end)));
            }
            _ => {
                let before = output.writer.written_bytes();
                self.runs.extend(output.writer.finish(self.checkpoint)?);
                self.written_bytes += output.writer.written_bytes() - before;
                output.end = end;
            }
        }
        Ok(at)
    }
}
