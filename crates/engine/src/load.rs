//! Writes segments outside any batch, and makes runs of them when a batch adopts them.

use std::sync::Arc;

use crate::Result;
use crate::heap::Purpose;
use crate::run::{Run, RunWriter, Stretch};
use crate::store::Context;

/// Entries that go to the disk as they come. Any number of loads may be written at once, beside a batch.
#[derive(Debug)]
pub struct Load {
    context: Arc<Context>,
    /// By the prefix of the family.
    writers: Vec<(u8, RunWriter)>,
}

/// What a load wrote. Nothing reads it, and a crash or a drop frees it, until it is
/// [adopted](crate::Batch::adopt). A purge waits for one of those.
#[derive(Debug)]
pub struct Segments(Vec<Stretch>);

impl Load {
    pub(crate) fn new(context: Arc<Context>) -> Load {
        Load { context, writers: Vec::new() }
    }

    /// As [`Batch::put`](crate::Batch::put).
    #[inline]
    pub fn put(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        if let Some((_, writer)) = self.writers.iter_mut().rfind(|it| Some(&it.0) == key.first()) {
            return writer.push(key, value);
        }
        let family = *self.context.family_of(key).expect("the key is of a known family");
        self.writers.push((family.prefix, self.context.run_writer(family, Purpose::Checkpoint)));
        self.put(key, value)
    }

    pub fn finish(self) -> Result<Segments> {
        let stretches = self.writers.into_iter().map(|(_, writer)| writer.into_stretch());
        stretches.collect::<Result<_>>().map(Segments)
    }
}

impl Segments {
    /// What is kept for their filters.
    pub fn memory_bytes(&self) -> usize {
        self.0.iter().map(Stretch::hashes).sum::<usize>() * size_of::<u64>()
    }
}

/// Puts stretches that do not overlap in one run, so many loads make about one run for each family.
pub(crate) fn runs_of<'a>(
    loads: impl IntoIterator<Item = &'a Segments>,
    context: &Context,
    checkpoint: u64,
) -> Result<Vec<Run>> {
    let mut left = Vec::from_iter(loads.into_iter().flat_map(|load| &load.0));
    left.sort_by_key(|it| it.keys().start);
    let mut runs = Vec::new();
    while let Some(first) = left.first() {
        let (mut end, mut hashes) = (first.keys().start, 0);
        let family = *context.family_of(end).expect("a load has only known families");
        let mut writer = context.run_writer(family, Purpose::Checkpoint);
        left.retain(|&stretch| {
            let keys = stretch.keys();
            let follows = keys.start[0] == family.prefix
                && end <= keys.start
                && hashes < context.options.most_hashes();
            if follows {
                writer.append(stretch);
                (end, hashes) = (keys.end, hashes + stretch.hashes());
            }
            !follows
        });
        runs.extend(writer.finish(checkpoint)?);
    }
    Ok(runs)
}

impl Load {
    pub(crate) fn writer(&mut self, key: &[u8]) -> &mut RunWriter {
        if self.writers.is_empty() {
            let family = *self.context.family_of(key).expect("the key is of a known family");
            self.writers.push((family.prefix, self.context.run_writer(family, Purpose::Checkpoint)));
        }
        &mut self.writers[0].1
    }
}
