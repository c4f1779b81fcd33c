//! Applies a family's rule for a compaction or a sift, so that damage is never taken for absence.
//!
//! The entries on the two sides of a lost range are not neighbours, and must not be joined. An entry
//! that could not be judged is kept, and a purge must learn that it may be garbage.
//!
//! A chunk is judged by its outline. It is read only if that cannot tell, and a purge has begun since the
//! chunk was last judged. One that cannot be read stays as it is, so it stops no job and uncovers nothing.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use flotilla_types::codec::Malformed;
use rangemap::RangeSet;

use super::output::Target;
use super::shelving::Shelving;
use crate::chunks::{ChunkReader, Sealed};
use crate::key::successor;
use crate::merge::Merge;
use crate::storage::Reader;
use crate::store::{Context, Shared};
use crate::{Error, Family, Fate, Key, Result, Rewriter, Rule, Snapshot};

const UNSEALING: Malformed = Malformed("a family that does not seal has a chunk");

pub(super) struct Rewriting {
    context: Arc<Context>,
    /// The last when the job began.
    checkpoint: u64,
    /// That of the job's output.
    epoch: u32,
    rule: Option<Rule>,
    rewriter: Option<Box<dyn Rewriter>>,
    /// What the rewriter judges by.
    judged_by: Weak<Snapshot>,
    /// All of the partition's, whichever job found them.
    pub lost: RangeSet<Key>,
    /// It is kept up to date only once some keys are lost.
    last_key: Key,
    /// It has kept an entry that a lost one may have overwritten, or a chunk that it could not read.
    has_kept_unjudged: bool,
    /// If its family seals.
    shelving: Option<Shelving>,
    chunks: ChunkReader,
    /// How much more it may move out of sparse volumes.
    pub movable_bytes: u64,
}

/// Which of its partition's runs a job rewrites together.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Inputs {
    Every,
    Oldest,
    Other,
}

#[inline]
fn shelve(
    shelving: &mut Option<Shelving>,
    key: &[u8],
    value: Option<&[u8]>,
    target: &mut dyn Target,
) -> Result<()> {
    match shelving {
        Some(shelving) => shelving.push(key, value, target),
        None => target.push(key, value),
    }
}

impl Rewriting {
    pub fn new(
        shared: &Shared,
        family: Family,
        lost: RangeSet<Key>,
        inputs: Inputs,
        epoch: u32,
    ) -> Rewriting {
        let context = shared.context.clone();
        let shelving =
            |it| Shelving::new(&context, it, inputs != Inputs::Other, inputs == Inputs::Every);
        Rewriting {
            checkpoint: shared.version().checkpoint,
            epoch,
            rule: family.rule,
            rewriter: None,
            judged_by: Weak::new(),
            lost,
            last_key: Key::new(),
            has_kept_unjudged: false,
            shelving: family.sealing.map(shelving),
            chunks: ChunkReader::default(),
            movable_bytes: 0,
            context,
        }
    }

    /// For records that will soon be garbage.
    pub fn seal_nothing(&mut self) {
        self.shelving.iter_mut().for_each(|it| it.may_seal = false);
    }

    /// Call at each step. A rewriter's snapshot keeps every run of its time from being freed.
    pub fn judge_by(
        &mut self,
        snapshot: &Arc<Snapshot>,
        shared: &Shared,
        target: &mut dyn Target,
    ) -> Result<()> {
        if self.judged_by.as_ptr() != Arc::as_ptr(snapshot) {
            self.finish_rewriter(shared, target)?;
            self.judged_by = Arc::downgrade(snapshot);
            self.rewriter = self.rule.map(|rule| rule(snapshot.clone()));
        }
        Ok(())
    }

    /// Takes the entry that `merge` is at.
    #[inline]
    pub fn push(
        &mut self,
        merge: &Merge,
        reader: &mut Reader,
        target: &mut dyn Target,
    ) -> Result<()> {
        let (key, value) = (merge.key(), merge.value());
        if !self.lost.is_empty() && self.move_to(key) {
            self.flush(target)?;
        }
        if let Some(sealed) = merge.sealed()? {
            return self.push_sealed(key, sealed, reader, target);
        }
        let mut output =
            |key: &[u8], value: Option<&[u8]>| shelve(&mut self.shelving, key, value, target);
        match &mut self.rewriter {
            Some(rewriter) => rewriter.push(key, value, &mut output),
            None => output(key, value),
        }
    }

    fn push_sealed(
        &mut self,
        key: &[u8],
        sealed: Sealed,
        reader: &mut Reader,
        target: &mut dyn Target,
    ) -> Result<()> {
        if self.context.has_given_up(sealed.pointer.volume, key) {
            return Ok(());
        }
        let mut output =
            |key: &[u8], value: Option<&[u8]>| shelve(&mut self.shelving, key, value, target);
        let fate = self.rewriter.as_mut().map_or(Ok(Fate::Kept), |rewriter| {
            rewriter.flush(&mut output)?;
            rewriter.push_outline(key, sealed.pointer.outline, &mut output)
        })?;
        if fate == Fate::Gone {
            return Ok(());
        }
        if let Some(value) = self.open_if_due(key, sealed, fate, reader)? {
            let (rewriter, shelving) =
                self.rewriter.as_mut().zip(self.shelving.as_mut()).ok_or(UNSEALING)?;
            let mut output = |left_key: &[u8], left: Option<&[u8]>| match (left_key, left)
                == (key, Some(&value[..]))
            {
                true => shelving.keep(key, sealed, None, target),
                false => shelving.push_remains(left_key, left, target),
            };
            rewriter.push(key, Some(&value), &mut output)?;
            return rewriter.flush(&mut output);
        }
        let mut moved = None;
        if self.movable_bytes > 0 && sealed.hold.volume.is_sparse() {
            self.movable_bytes = self.movable_bytes.saturating_sub(sealed.pointer.disk_bytes());
            let chunk = self.chunks.chunk(key, sealed, reader);
            moved = self.unless_damaged(chunk)?;
        }
        self.shelving.as_mut().ok_or(UNSEALING)?.keep(key, sealed, moved, target)
    }

    /// The value of a chunk that must be judged by that, if it can be read.
    fn open_if_due(
        &mut self,
        key: &[u8],
        sealed: Sealed,
        fate: Fate,
        reader: &mut Reader,
    ) -> Result<Option<Bytes>> {
        if fate != Fate::Unknown || sealed.hold.epoch() >= self.epoch {
            return Ok(None);
        }
        let value = self.chunks.value(key, sealed, reader);
        let value = self.unless_damaged(value)?;
        self.has_kept_unjudged |= value.is_none();
        Ok(value)
    }

    fn unless_damaged<T>(&self, outcome: Result<T>) -> Result<Option<T>> {
        match outcome {
            Err(error @ Error::Damaged(_)) => {
                self.context.note(&error, self.checkpoint);
                Ok(None)
            }
            outcome => outcome.map(Some),
        }
    }

    /// Whether [`push`](Self::push) would take any garbage out of the value that `merge` is at. A tombstone is garbage.
    pub fn condemns(&mut self, merge: &Merge, reader: &mut Reader) -> Result<bool> {
        let (key, Some(value)) = (merge.key(), merge.value()) else { return Ok(true) };
        if !self.lost.is_empty() {
            self.move_to(key);
        }
        let Some(sealed) = merge.sealed()? else {
            return Ok(self.rewriter.as_mut().is_some_and(|it| it.condemns(key, value)));
        };
        let judge = |it: &mut Box<dyn Rewriter>| {
            it.push_outline(key, sealed.pointer.outline, &mut |_, _| Ok(()))
        };
        let fate = self.rewriter.as_mut().map_or(Ok(Fate::Kept), judge)?;
        if fate == Fate::Gone || self.context.has_given_up(sealed.pointer.volume, key) {
            return Ok(true);
        }
        let value = self.open_if_due(key, sealed, fate, reader)?;
        Ok(value.zip(self.rewriter.as_mut()).is_some_and(|(value, it)| it.condemns(key, &value)))
    }

    /// Returns whether any key is lost, from the last to this one.
    #[cold]
    fn move_to(&mut self, key: &[u8]) -> bool {
        let last_key = std::mem::replace(&mut self.last_key, Key::from_slice(key));
        self.has_kept_unjudged |= self.lost.contains(&self.last_key);
        self.lost.overlaps(&(last_key.min(self.last_key.clone())..successor(key)))
    }

    /// Call before the result is installed, and before going back to earlier keys.
    pub fn finish(&mut self, shared: &Shared, target: &mut dyn Target) -> Result<()> {
        self.finish_rewriter(shared, target)?;
        self.flush(target)
    }

    fn finish_rewriter(&mut self, shared: &Shared, target: &mut dyn Target) -> Result<()> {
        let rewriter = self.rewriter.take();
        self.judged_by = Weak::new();
        if self.has_kept_unjudged || rewriter.as_ref().is_some_and(|it| !it.has_judged_all()) {
            shared.signals.note_unjudged();
        }
        let mut output =
            |key: &[u8], value: Option<&[u8]>| shelve(&mut self.shelving, key, value, target);
        rewriter.map_or(Ok(()), |mut it| it.flush(&mut output))
    }

    /// Nothing that comes later is joined to what came before.
    fn flush(&mut self, target: &mut dyn Target) -> Result<()> {
        let mut output =
            |key: &[u8], value: Option<&[u8]>| shelve(&mut self.shelving, key, value, target);
        self.rewriter.as_mut().map_or(Ok(()), |it| it.flush(&mut output))?;
        self.shelving.as_mut().map_or(Ok(()), |it| it.flush(None, target))
    }
}
