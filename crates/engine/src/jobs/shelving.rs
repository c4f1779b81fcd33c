//! The last stage of a compaction or a sift: what the rule has left goes inline, or into chunks.

use flotilla_types::FormatVersion;

use super::output::Target;
use crate::chunks::{Press, Sealed};
use crate::store::Context;
use crate::{Chunk, Result, Scope, Sealer, Sealing, Shelf};

pub(super) struct Shelving {
    sealer: Box<dyn Sealer>,
    sealing: Sealing,
    /// If not, only a chunk that has been opened is sealed, since that shows its format to be in force.
    pub may_seal: bool,
    press: Press,
}

struct Shelves<'a> {
    target: &'a mut dyn Target,
    press: &'a mut Press,
    may_compress: bool,
}

impl Shelf for Shelves<'_> {
    fn keep_inline(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        self.target.push(key, Some(value))
    }

    fn compress(&mut self, value: &[u8]) -> Result<Chunk> {
        self.press.compress(value, self.may_compress)
    }

    fn seal(&mut self, key: &[u8], outline: &[u8], chunk: &Chunk) -> Result<()> {
        self.target.writer_for(key, chunk.stored_bytes())?.push_chunk(key, outline, chunk)
    }
}

impl Shelving {
    pub fn new(
        context: &Context,
        sealing: Sealing,
        has_oldest_run: bool,
        has_every_run: bool,
    ) -> Shelving {
        let scope = Scope { chunk_bytes: sealing.chunk_bytes, has_oldest_run, has_every_run };
        let may_seal = context.format() >= FormatVersion::V7;
        Shelving { sealer: (sealing.sealer)(scope), sealing, may_seal, press: Press::default() }
    }

    fn parts<'a>(&'a mut self, target: &'a mut dyn Target) -> (&'a mut dyn Sealer, Shelves<'a>) {
        let (press, may_compress) = (&mut self.press, self.sealing.compressed);
        (&mut *self.sealer, Shelves { target, press, may_compress })
    }

    #[inline]
    pub fn push(
        &mut self,
        key: &[u8],
        value: Option<&[u8]>,
        target: &mut dyn Target,
    ) -> Result<()> {
        match value.filter(|_| self.may_seal) {
            Some(value) => {
                let (sealer, mut shelves) = self.parts(target);
                sealer.push(key, value, &mut shelves)
            }
            None => self.flush(None, target).and_then(|()| target.push(key, value)),
        }
    }

    /// What is left of a chunk's value stays one chunk, unless it is little.
    pub fn push_remains(
        &mut self,
        key: &[u8],
        value: Option<&[u8]>,
        target: &mut dyn Target,
    ) -> Result<()> {
        let Some(value) = value.filter(|it| it.len() >= self.sealing.chunk_bytes / 2) else {
            return self.push(key, value, target);
        };
        self.flush(Some(key), target)?;
        let (sealer, mut shelves) = self.parts(target);
        let chunk = shelves.compress(value)?;
        shelves.seal(key, &sealer.outline(key, value)?, &chunk)
    }

    /// `moved` is its contents, if it is to lie elsewhere.
    pub fn keep(
        &mut self,
        key: &[u8],
        sealed: Sealed,
        moved: Option<Chunk>,
        target: &mut dyn Target,
    ) -> Result<()> {
        self.flush(Some(key), target)?;
        let writer = target.writer_for(key, sealed.pointer.len as usize)?;
        match moved {
            Some(chunk) => writer.push_chunk(key, sealed.pointer.outline, &chunk),
            None => writer.push_sealed(key, sealed),
        }
    }

    pub fn flush(&mut self, next_chunk: Option<&[u8]>, target: &mut dyn Target) -> Result<()> {
        let (sealer, mut shelves) = self.parts(target);
        sealer.flush(next_chunk, &mut shelves)
    }
}
