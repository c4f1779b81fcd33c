//! Values that are written once, apart from their runs, so that a merge moves only a pointer (format 7).
//!
//! ```text
//! chunk     one sealed value, compressed, in whole pages of its own
//! pointer   what its run has in its place: where it lies, and its outline
//! volume    about a segment's worth of chunks that were written together, in the order of their keys
//! hold      the pages of one volume that one run's pointers name
//! ```
//!
//! Compactions and purges seal what a family's [`Sealer`] says. Batches and loads seal only the values that
//! [come ready](Sealing::ready). Readers are given the value, and never the pointer.
//!
//! Invariant: a run holds every page that its visible pointers name. It may hold more, once it has been
//! clipped or has lost a range of keys, until it is next compacted or purged.

mod compression;
mod pointer;
mod reader;
mod volume;
mod writer;

use std::ops::Range;
use std::sync::Arc;

use flotilla_types::codec::Malformed;

pub use self::compression::Chunk;
pub(crate) use self::compression::Press;
pub(crate) use self::pointer::Pointer;
pub(crate) use self::reader::{ChunkReader, Sealed};
pub(crate) use self::volume::{Hold, Volume};
pub(crate) use self::writer::{ChunkWriter, HoldsBuilder};
use crate::key::{borrowed, intersection};
use crate::{Key, Result};

/// How a family's values are sealed. None of them may begin with the byte 255, which marks a pointer.
#[derive(Clone, Copy, Debug)]
pub struct Sealing {
    /// What a chunk is meant to take on the disk.
    pub chunk_bytes: usize,
    pub compressed: bool,
    /// Makes the sealer for one job.
    pub sealer: fn(Scope) -> Box<dyn Sealer>,
    /// A batch or a load asks this of each value of about a chunk's size, and seals it as it is. So a copy of
    /// what another store had sealed takes no more room than it did there.
    pub ready: Outlining,
}

/// The [outline](Sealer::outline) of a key's value, if that is to be sealed.
pub type Outlining = fn(&[u8], &[u8]) -> Option<Vec<u8>>;

/// What a sealer is told of its job.
#[derive(Clone, Copy, Debug)]
pub struct Scope {
    pub chunk_bytes: usize,
    /// No older run has keys of the partition.
    pub has_oldest_run: bool,
    /// No newer run had any either, when the job began.
    pub has_every_run: bool,
}

/// Chooses what to seal. It may first join neighbouring values, or cut them.
///
/// It is given what a [`Rewriter`](crate::Rewriter) has left, and has the same duties: it must put keys
/// on the shelf in order, and none outside the span of those that it was given since it was last flushed. That
/// span reaches to the `next_chunk`, if there is one.
pub trait Sealer: Send {
    fn push(&mut self, key: &[u8], value: &[u8], shelf: &mut dyn Shelf) -> Result<()>;

    /// Shelves whatever it has held back, since the next value is no neighbour of that.
    /// `next_chunk` is the key of the chunk that lies between, if one does.
    fn flush(&mut self, next_chunk: Option<&[u8]>, shelf: &mut dyn Shelf) -> Result<()>;

    /// What a pointer is to say of `value`, so that it can be [judged](crate::Rewriter::push_outline)
    /// unread. It must hold nothing that a purge would have to remove while the value itself stays.
    fn outline(&mut self, key: &[u8], value: &[u8]) -> Result<Vec<u8>>;
}

/// Where a sealer puts its output.
pub trait Shelf {
    fn keep_inline(&mut self, key: &[u8], value: &[u8]) -> Result<()>;

    /// It writes nothing, so a sealer may try several sizes.
    fn compress(&mut self, value: &[u8]) -> Result<Chunk>;

    fn seal(&mut self, key: &[u8], outline: &[u8], chunk: &Chunk) -> Result<()>;
}

/// What a rule makes of a chunk from its outline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// None of it is garbage.
    Kept,
    /// All of it is. The rule has emitted whatever takes its place.
    Gone,
    /// Only its value can tell. A purge reads that, and any other job keeps the chunk.
    Unknown,
}

/// All those of one run.
#[derive(Clone, Debug, Default)]
pub(crate) struct Holds {
    /// In the order of their volumes' ids.
    all: Arc<[Arc<Hold>]>,
    /// Of their pages.
    pub bytes: u64,
    /// It may hold pages that no visible pointer of its run names.
    pub has_strays: bool,
}

impl Holds {
    pub fn new(holds: Vec<Arc<Hold>>, has_strays: bool) -> Result<Holds, Malformed> {
        if !holds.is_sorted_by(|a, b| a.volume.id < b.volume.id) {
            return Err(Malformed("a run's volumes are out of order"));
        }
        let bytes = holds.iter().map(|it| it.bytes()).sum();
        Ok(Holds { has_strays: has_strays && !holds.is_empty(), all: holds.into(), bytes })
    }

    pub fn all(&self) -> &[Arc<Hold>] {
        &self.all
    }

    pub fn resolve<'a>(&'a self, pointer: Pointer<'a>) -> Result<Sealed<'a>, Malformed> {
        let at = self.all.binary_search_by_key(&pointer.volume, |it| it.volume.id);
        let hold =
            at.ok().map(|at| &self.all[at]).filter(|it| it.around(pointer.pages()).is_some());
        Ok(Sealed { pointer, hold: hold.ok_or(Malformed("a chunk is not held"))? })
    }

    /// For a run that keeps only some of its keys: the holds for whose keys `is_needed`.
    pub fn narrowed(&self, is_needed: impl Fn(Range<&[u8]>) -> bool) -> Holds {
        let holds = self.all.iter().filter(|it| is_needed(borrowed(&it.keys))).cloned();
        Holds::new(holds.collect(), true).expect("they are in order")
    }

    pub fn reaches(&self, keys: &Range<Key>) -> bool {
        self.all.iter().any(|it| intersection(borrowed(&it.keys), borrowed(keys)).is_some())
    }

    /// Of its oldest hold.
    pub fn epoch(&self) -> u32 {
        self.all.iter().map(|it| it.epoch()).min().unwrap_or(u32::MAX)
    }

    /// Its chunks have been found to hold nothing that was garbage when `epoch` began.
    pub fn redate(&self, epoch: u32) {
        assert!(!self.has_strays, "a stray chunk would escape the purge");
        self.all.iter().for_each(|it| it.redate(epoch));
    }
}
