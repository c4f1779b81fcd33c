//! Writes what a compaction puts in the place of its inputs.
//!
//! That is one run, or two if the *head* of each group is kept apart from its *rest*. The heads then
//! count as the newer run, and their keys do come first. Where a run would have too many keys for one
//! filter, the output is cut, and goes on in other runs.

use crate::heap::Purpose;
use crate::run::{Run, RunWriter};
use crate::store::Context;
use crate::{Family, Grouping, Key, Result};

/// Where a job's entries go, in order.
pub(super) trait Target {
    /// The writer that must take `key` next, with a value of about `value_bytes`.
    fn writer_for(&mut self, key: &[u8], value_bytes: usize) -> Result<&mut RunWriter>;

    fn keeps_tombstones(&self) -> bool;

    #[inline]
    fn push(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        if value.is_none() && !self.keeps_tombstones() {
            return Ok(());
        }
        self.writer_for(key, value.map_or(0, <[u8]>::len))?.push(key, value)
    }
}

pub(super) struct Output {
    /// That of its runs.
    pub checkpoint: u64,
    /// Nothing lies beneath its runs.
    pub is_bottom: bool,
    family: Family,
    most_hashes: usize,
    /// Both are of the rests, and then of the heads. The runs are those that were full.
    writers: [RunWriter; 2],
    runs: [Vec<Run>; 2],
    divider: Option<Divider>,
}

/// Tells a group's head from its rest.
struct Divider {
    group_of: Grouping,
    head_bytes: usize,
    group: Key,
    /// Of that group, so far.
    bytes: usize,
}

impl Output {
    pub fn new(context: &Context, family: Family) -> Output {
        Output {
            checkpoint: 0,
            is_bottom: false,
            family,
            most_hashes: context.options.most_hashes(),
            writers: [(); 2].map(|()| context.run_writer(family, Purpose::Compaction)),
            runs: Default::default(),
            divider: None,
        }
    }

    /// If its family has heads.
    pub fn keep_heads_apart(&mut self) {
        let divider =
            |(group_of, head_bytes)| Divider { group_of, head_bytes, group: Key::new(), bytes: 0 };
        self.divider = self.family.group.zip(self.family.head_bytes).map(divider);
    }

    pub fn backdate(&mut self, epoch: u32) {
        self.writers.iter_mut().for_each(|writer| writer.backdate(epoch));
    }

    pub fn written_bytes(&self) -> u64 {
        self.writers.iter().map(RunWriter::written_bytes).sum()
    }

    pub fn epoch(&self) -> u32 {
        self.writers.iter().map(RunWriter::epoch).fold(0, u32::max)
    }

    pub fn saved_bytes(&self) -> u64 {
        self.writers.iter().map(RunWriter::saved_bytes).sum()
    }

    /// The runs, oldest first, and the keys at which they were cut. `prepends` is whether all their
    /// keys come before those of their groups in older runs.
    pub fn finish(&mut self, prepends: bool) -> Result<(Vec<Run>, Vec<Key>)> {
        self.end_runs()?;
        let [rests, heads] = std::mem::take(&mut self.runs);
        let cuts = heads.iter().skip(1).map(|run| run.keys.start.clone()).collect();
        for runs in [&rests, &heads] {
            assert!(runs.is_sorted_by(|a, b| a.keys.end <= b.keys.start), "outputs overlap");
        }
        let heads = heads.into_iter().map(|run| Run { has_heads: self.divider.is_some(), ..run });
        Ok((rests.into_iter().chain(heads).map(|run| Run { prepends, ..run }).collect(), cuts))
    }

    fn end_runs(&mut self) -> Result<()> {
        for (writer, runs) in self.writers.iter_mut().zip(&mut self.runs) {
            runs.extend(writer.finish(self.checkpoint)?);
        }
        Ok(())
    }
}

impl Target for Output {
    #[inline]
    fn writer_for(&mut self, key: &[u8], value_bytes: usize) -> Result<&mut RunWriter> {
        let is_head = self.divider.as_mut().is_none_or(|it| it.is_in_head(key, value_bytes));
        if self.writers[usize::from(is_head)].is_full(self.most_hashes) {
            self.end_runs()?;
            // Each is loaded again once it is in use, if the budget allows.
            self.runs.iter().flatten().flat_map(|run| &run.filter).for_each(|it| it.evict());
            // The cut is found again as the start of a run of heads.
            return Ok(&mut self.writers[1]);
        }
        Ok(&mut self.writers[usize::from(is_head)])
    }

    fn keeps_tombstones(&self) -> bool {
        !self.is_bottom
    }
}

impl Divider {
    #[inline]
    fn is_in_head(&mut self, key: &[u8], value_bytes: usize) -> bool {
        let group = (self.group_of)(key);
        if *self.group != *group {
            (self.group, self.bytes) = (Key::from_slice(group), 0);
        }
        let before = self.bytes;
        self.bytes += value_bytes;
        before < self.head_bytes
    }
}
