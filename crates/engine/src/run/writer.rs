//! Writes runs, a segment at a time.

use std::ops::Range;
use std::sync::Arc;

use flotilla_types::codec::Malformed;

use super::block::{ALTERED, check_of, encode_entry, for_each_check};
use super::compression::Compressor;
use super::filter::FilterBuilder;
use super::landmarks::LandmarksBuilder;
use super::segment::{CatalogueBuilder, IndexBuilder};
use super::{Run, Segment};
use crate::blob::BlobWriter;
use crate::chunks::{ChunkWriter, Holds, Pointer, Sealed};
use crate::heap::Purpose;
use crate::key::{common_prefix_len, successor};
use crate::storage::Storage;
use crate::{Chunk, Family, Key, Result};

const OUT_OF_ORDER: Malformed = Malformed("keys are out of order");

#[derive(Debug)]
pub(crate) struct RunWriter {
    family: Family,
    segment_bytes: usize,
    blob: BlobWriter,
    block: Vec<u8>,
    /// The sum of the checks of the entries that were put there.
    block_check: u64,
    compressor: Compressor,
    index: IndexBuilder,
    /// Empty before the first entry.
    last_key: Vec<u8>,
    last_group_len: usize,
    date: Option<u64>,
    segment_start: Key,
    segments: Vec<Arc<Segment>>,
    filter: FilterBuilder,
    landmarks: LandmarksBuilder,
    catalogue: CatalogueBuilder,
    chunks: ChunkWriter,
    /// Of the chunks that the open segment names.
    sealed_bytes: u64,
}

/// Some adjacent segments that have yet to be part of a run. There is at least one.
#[derive(Debug)]
pub(crate) struct Stretch {
    segments: Vec<Arc<Segment>>,
    filter: FilterBuilder,
    landmarks: LandmarksBuilder,
    date: Option<u64>,
    holds: Holds,
}

impl Stretch {
    pub fn keys(&self) -> Range<&[u8]> {
        &self.segments[0].keys.start..&self.segments[self.segments.len() - 1].keys.end
    }

    pub fn hashes(&self) -> usize {
        self.filter.hashes()
    }
}

impl RunWriter {
    pub fn new(
        storage: Arc<Storage>,
        family: Family,
        segment_bytes: usize,
        purpose: Purpose,
    ) -> RunWriter {
        RunWriter {
            family,
            segment_bytes,
            chunks: ChunkWriter::new(storage.clone(), segment_bytes, purpose),
            sealed_bytes: 0,
            blob: BlobWriter::new(storage, purpose),
            block: Vec::new(),
            block_check: 0,
            compressor: Compressor::default(),
            index: IndexBuilder::default(),
            last_key: Vec::new(),
            last_group_len: 0,
            date: None,
            segment_start: Key::new(),
            segments: Vec::new(),
            filter: FilterBuilder::default(),
            landmarks: LandmarksBuilder::new(family.numbering),
            catalogue: CatalogueBuilder::default(),
        }
    }

    /// Says that it will be given bytes from as long ago as `epoch`.
    pub fn backdate(&mut self, epoch: u32) {
        self.blob.epoch = self.blob.epoch.min(epoch);
    }

    pub fn written_bytes(&self) -> u64 {
        self.blob.written_bytes + self.chunks.written_bytes
    }

    pub fn epoch(&self) -> u32 {
        self.blob.epoch
    }

    /// What sealing has taken off the size of its values.
    pub fn saved_bytes(&self) -> u64 {
        self.chunks.saved_bytes
    }

    #[inline]
    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        if let Some((sealing, value)) = self.family.sealing.as_ref().zip(value) {
            if Pointer::is_one(value) {
                return Err(Malformed("a value would pass for a pointer").into());
            } else if let Some((outline, chunk)) = self.chunks.if_ready(sealing, key, value)? {
                return self.push_chunk(key, &outline, &chunk);
            }
        }
        self.push_entry(key, value, value)
    }

    /// Seals a value.
    pub fn push_chunk(&mut self, key: &[u8], outline: &[u8], chunk: &Chunk) -> Result<()> {
        let pointer = self.chunks.push(key, outline, chunk, self.blob.epoch)?;
        self.push_pointer(key, pointer)
    }

    /// Keeps a chunk where it is. It must hold nothing that was garbage when the run's epoch began.
    pub fn push_sealed(&mut self, key: &[u8], sealed: Sealed) -> Result<()> {
        self.chunks.kept.add_chunk(key, sealed);
        self.push_pointer(key, sealed.pointer)
    }

    fn push_pointer(&mut self, key: &[u8], pointer: Pointer) -> Result<()> {
        let mut value = Vec::with_capacity(64);
        pointer.encode(&mut value);
        self.push_entry(key, Some(&value), Some(pointer.outline))?;
        self.sealed_bytes += pointer.disk_bytes();
        Ok(())
    }

    /// The family is `shown` the value, or the outline that stands for it.
    #[inline]
    fn push_entry(&mut self, key: &[u8], value: Option<&[u8]>, shown: Option<&[u8]>) -> Result<()> {
        let mut shared = common_prefix_len(key, &self.last_key);
        if key.get(shared) <= self.last_key.get(shared) {
            return Err(OUT_OF_ORDER.into());
        }
        let group = self.family.group.map_or(key, |group| group(key));
        let is_new_group = group.len() != self.last_group_len || shared < group.len();
        if is_new_group && self.family.group.is_some() {
            self.filter.add_group(group);
        }
        if self.family.overwrites && self.family.group.is_some() {
            self.filter.add_key(key);
        }
        if let Some(date) = self.family.date {
            self.date = self.date.max(Some(date(key, shown)));
        }
        self.landmarks.add(key, shared, shown);
        // A group that stays in one block takes one read, and a large value is not read with others.
        let limit = self.family.block_bytes * if is_new_group { 1 } else { 2 };
        if self.last_key.is_empty() {
            self.segment_start = Key::from_slice(key);
        } else if self.block.len() + value.map_or(0, <[u8]>::len) / 2 >= limit {
            self.end_block(&key[..=shared], false)?;
            shared = 0;
        }
        if self.family.catalogued && (is_new_group || self.catalogue.is_empty()) {
            self.catalogue.add(key, self.segment_bytes);
        }
        encode_entry(&mut self.block, key, shared, value);
        self.block_check = self.block_check.wrapping_add(check_of(key, value));
        self.last_key.clear();
        self.last_key.extend_from_slice(key);
        self.last_group_len = group.len();
        Ok(())
    }

    /// Fails unless all its keys come after those of `before`.
    pub fn check_follows(&self, before: &RunWriter) -> Result<(), Malformed> {
        let first = self.segments.first().map_or(&self.segment_start, |it| &it.keys.start);
        (first[..] > before.last_key[..]).then_some(()).ok_or(OUT_OF_ORDER)
    }

    /// Makes one run of what `before` has been given, and then its own. Neither may be empty.
    pub fn prepend(&mut self, mut before: RunWriter) -> Result<()> {
        before.end_segment()?;
        self.chunks.adopt(&before.chunks.finish(before.blob.epoch)?);
        self.segments.splice(..0, before.segments);
        self.filter.absorb(&before.filter);
        self.landmarks.absorb(&before.landmarks);
        self.date = self.date.max(before.date);
        self.backdate(before.blob.epoch);
        Ok(())
    }

    /// It must not be empty.
    pub fn into_stretch(mut self) -> Result<Stretch> {
        self.end_segment()?;
        Ok(Stretch {
            holds: self.chunks.finish(self.blob.epoch)?,
            segments: self.segments,
            filter: self.filter,
            landmarks: self.landmarks,
            date: self.date,
        })
    }

    /// For a run that is made only of stretches, in order.
    pub fn append(&mut self, stretch: &Stretch) {
        self.segments.extend_from_slice(&stretch.segments);
        self.chunks.adopt(&stretch.holds);
        self.filter.absorb(&stretch.filter);
        self.landmarks.absorb(&stretch.landmarks);
        self.date = self.date.max(stretch.date);
    }

    /// Whether the run should end here, so that its filter is made of no more than `most_hashes`.
    #[inline]
    pub fn is_full(&mut self, most_hashes: usize) -> bool {
        if self.filter.hashes() >= most_hashes {
            self.filter.weigh_keys(self.entry_bytes());
        }
        self.filter.hashes() >= most_hashes
    }

    fn entry_bytes(&self) -> u64 {
        let earlier: usize = self.segments.iter().map(|segment| segment.index_offset).sum();
        (earlier + self.blob.len()) as u64
    }

    /// Returns the run, unless it is empty, and is ready for another.
    pub fn finish(&mut self, checkpoint: u64) -> Result<Option<Run>> {
        self.end_segment()?;
        let Some(end) = self.segments.last().map(|it| it.keys.end.clone()) else { return Ok(None) };
        let bytes = self.entry_bytes();
        let filter = self.family.group.map(|_| self.filter.finish(bytes, &mut self.blob));
        let filter = filter.transpose()?.map(Arc::new);
        self.last_key.clear();
        let segments = std::mem::take(&mut self.segments);
        let run = Run::new(checkpoint, segments[0].keys.start.clone()..end, segments, filter);
        let holds = self.chunks.finish(self.blob.epoch)?;
        Ok(Some(Run {
            date: self.date.take(),
            landmarks: self.landmarks.finish(bytes),
            holds,
            ..run
        }))
    }

    /// Writes what it still holds. The run takes no more entries.
    pub fn end_segment(&mut self) -> Result<()> {
        self.chunks.end_volume(self.blob.epoch)?;
        if self.block.is_empty() {
            Ok(())
        } else {
            self.end_block(&successor(&self.last_key), true)
        }
    }

    fn end_block(&mut self, fence: &[u8], is_last: bool) -> Result<()> {
        let mut rest = std::mem::take(&mut self.block_check);
        let decoded = for_each_check(&self.block, |check| rest = rest.wrapping_sub(check));
        assert!(decoded.is_ok() && rest == 0, "{ALTERED}");
        self.compressor.store(&mut self.block, self.family.compressed);
        self.blob.push_block(&self.block);
        self.block.clear();
        self.index.push(self.blob.len(), fence);
        let with_another =
            self.blob.len() + self.catalogue.bytes() + self.index.bytes() + self.family.block_bytes;
        if !is_last && with_another < self.segment_bytes {
            return Ok(());
        }
        let end = Key::from_slice(fence);
        let keys = std::mem::replace(&mut self.segment_start, end.clone())..end;
        if let Some(mut catalogue) = self.catalogue.finish(self.blob.len()) {
            Compressor::default().store(&mut catalogue, true);
            self.blob.push_block(&catalogue);
        }
        let index_offset = self.blob.len();
        self.index.finish(&keys, &mut self.block);
        self.blob.push_block(&self.block);
        self.block.clear();
        let blob = self.blob.finish(self.family.mirrored)?;
        let sealed_bytes = std::mem::take(&mut self.sealed_bytes);
        self.segments.push(Arc::new(Segment { keys, blob, index_offset, sealed_bytes }));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use flotilla_disk::{Disk, SimDisk};

    use super::*;
    use crate::Options;
    use crate::heap::Heap;

    fn finish_after(flip: impl FnOnce(&mut RunWriter)) {
        let disk = Arc::new(SimDisk::new(1));
        disk.create_dir("state").unwrap();
        let heap = Heap::open(disk, "state", &Options::default()).unwrap();
        heap.settle().unwrap();
        let family = Family { group: Some(|key| key), ..Family::new(b'r') };
        let storage = Arc::new(Storage::new(heap, 1 << 20, 1));
        let mut writer = RunWriter::new(storage, family, 1 << 20, Purpose::Compaction);
        writer.push(b"room", Some(b"value")).unwrap();
        flip(&mut writer);
        writer.finish(1).unwrap();
    }

    #[test]
    fn a_run_whose_keys_are_unaltered_is_written() {
        finish_after(|_| {});
    }

    #[test]
    #[should_panic = "a key was altered in memory"]
    fn a_key_that_is_altered_before_its_block_is_whole_is_not_written() {
        finish_after(|writer| writer.block[3] ^= 1);
    }

    #[test]
    #[should_panic = "a key was altered in memory"]
    fn a_filter_is_not_made_of_an_altered_hash() {
        finish_after(|writer| writer.filter.flip_a_hash());
    }
}
