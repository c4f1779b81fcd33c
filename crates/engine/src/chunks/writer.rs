//! Writes the new chunks of a run, and gathers its holds on those and on the old ones that it keeps.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use flotilla_disk::{AlignedBuf, PAGE_BYTES};
use rangemap::RangeSet;

use super::{Chunk, Hold, Holds, Pointer, Press, Sealed, Sealing};
use crate::blob::checksum;
use crate::heap::Purpose;
use crate::key::successor;
use crate::storage::Storage;
use crate::{Key, Result};

/// The pages that a run needs, by the id of their volume.
#[derive(Debug, Default)]
pub(crate) struct HoldsBuilder(BTreeMap<u64, Needed>);

#[derive(Debug)]
struct Needed {
    /// They keep the pages until the new hold does.
    sources: Vec<Arc<Hold>>,
    pages: RangeSet<u32>,
    keys: Range<Key>,
}

impl HoldsBuilder {
    pub fn add_chunk(&mut self, key: &[u8], sealed: Sealed) {
        self.add(sealed.hold, key..&successor(key)).insert(sealed.pointer.pages());
    }

    pub fn add_hold(&mut self, hold: &Arc<Hold>) {
        self.add(hold, &hold.keys.start..&hold.keys.end).extend(hold.pages.iter().cloned());
    }

    fn add(&mut self, hold: &Arc<Hold>, keys: Range<&[u8]>) -> &mut RangeSet<u32> {
        let needed = self.0.entry(hold.volume.id).or_insert_with(|| Needed {
            sources: Vec::new(),
            pages: RangeSet::new(),
            keys: crate::key::owned(keys.clone()),
        });
        if !needed.sources.iter().any(|it| Arc::ptr_eq(it, hold)) {
            needed.sources.push(hold.clone());
        }
        if keys.start < &needed.keys.start[..] {
            needed.keys.start = Key::from_slice(keys.start);
        }
        if keys.end > &needed.keys.end[..] {
            needed.keys.end = Key::from_slice(keys.end);
        }
        &mut needed.pages
    }

    /// Starts afresh.
    pub fn finish(&mut self) -> Holds {
        let hold = |Needed { sources, pages, keys }| {
            Hold::new(sources[0].volume.clone(), keys, pages.into_iter().collect())
        };
        let holds = std::mem::take(&mut self.0).into_values().map(hold).collect();
        Holds::new(holds, false).expect("they are in order")
    }
}

#[derive(Debug)]
pub(crate) struct ChunkWriter {
    storage: Arc<Storage>,
    volume_bytes: usize,
    purpose: Purpose,
    press: Press,
    /// The volume that is being filled: its id, and the keys of its chunks.
    open: Option<(u64, Range<Key>)>,
    pages: AlignedBuf,
    pub kept: HoldsBuilder,
    pub written_bytes: u64,
    /// What sealing has taken off the size of the values.
    pub saved_bytes: u64,
}

impl ChunkWriter {
    pub fn new(storage: Arc<Storage>, volume_bytes: usize, purpose: Purpose) -> ChunkWriter {
        let (press, open, pages, kept, written_bytes, saved_bytes) = Default::default();
        ChunkWriter {
            storage,
            volume_bytes,
            purpose,
            press,
            open,
            pages,
            kept,
            written_bytes,
            saved_bytes,
        }
    }

    /// The outline and the chunk of a value that a batch or a load is to seal. It must take no more room so.
    #[inline]
    pub fn if_ready(
        &mut self,
        sealing: &Sealing,
        key: &[u8],
        value: &[u8],
    ) -> Result<Option<(Vec<u8>, Chunk)>> {
        if self.purpose != Purpose::Checkpoint || value.len() < sealing.chunk_bytes / 4 * 3 {
            return Ok(None);
        }
        let Some(outline) = (sealing.ready)(key, value) else { return Ok(None) };
        let chunk = self.press.compress(value, sealing.compressed)?;
        let padded = chunk.stored_bytes().next_multiple_of(PAGE_BYTES.min(sealing.chunk_bytes));
        Ok((padded <= value.len() + value.len() / 7).then_some((outline, chunk)))
    }

    /// Takes over the chunks that another writer has written for the same run.
    pub fn adopt(&mut self, holds: &Holds) {
        holds.all().iter().for_each(|hold| self.kept.add_hold(hold));
    }

    /// Keys must come in order. `epoch` is that of the run.
    pub fn push<'a>(
        &mut self,
        key: &[u8],
        outline: &'a [u8],
        chunk: &Chunk,
        epoch: u32,
    ) -> Result<Pointer<'a>> {
        if self.pages.len() + chunk.stored_bytes() > self.volume_bytes {
            self.end_volume(epoch)?;
        }
        let first = || (self.storage.new_id(), Key::from_slice(key)..Key::new());
        let (id, keys) = self.open.get_or_insert_with(first);
        keys.end = successor(key);
        let offset = self.pages.len();
        self.pages.extend_from_slice(&chunk.contents);
        self.pages.extend_from_slice(&checksum(*id, offset, &chunk.contents));
        self.pages.pad_to_page();
        self.saved_bytes += chunk.value_bytes.saturating_sub(self.pages.len() - offset) as u64;
        let len = u32::try_from(chunk.stored_bytes()).expect("no value is so long");
        Ok(Pointer { volume: *id, page: (offset / PAGE_BYTES) as u32, len, outline })
    }

    /// Starts afresh. A job has found that none of its chunks holds what was garbage when `epoch` began.
    /// A batch has judged nothing, so the chunks that it adopts stay as old as they are.
    pub fn finish(&mut self, epoch: u32) -> Result<Holds> {
        self.end_volume(epoch)?;
        let holds = self.kept.finish();
        if self.purpose == Purpose::Compaction {
            holds.redate(epoch);
        }
        Ok(holds)
    }

    pub fn end_volume(&mut self, epoch: u32) -> Result<()> {
        let Some((id, keys)) = self.open.take() else { return Ok(()) };
        let extent = self.storage.heap.write(&self.pages, self.purpose, epoch)?;
        self.written_bytes += self.pages.len() as u64;
        self.pages.clear();
        self.kept.add_hold(&Hold::whole(id, extent, keys));
        Ok(())
    }
}
