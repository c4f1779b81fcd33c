//! What lies between blobs and the disk: the heap, the caches, and buffers to read into.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;
use flotilla_disk::{AlignedBuf, File, PAGE_BYTES, ReadBatch};
use foldhash::HashSet;
use foldhash::fast::FixedState;
use parking_lot::Mutex;
use quick_cache::sync::DefaultLifecycle;
use quick_cache::{OptionsBuilder, Weighter};

use crate::blob::Blob;
use crate::heap::{Extent, Heap};
use crate::holes::ClosedHoles;
use crate::{Access, BlockCache, Error, Result, Windows};

/// The most that is read at once, unless a block is larger.
pub(crate) const WINDOW_BYTES: usize = 256 << 10;
const BUFFER_BYTES: usize = WINDOW_BYTES + 2 * PAGE_BYTES;
const LONGEST_TRUSTED_READ_BYTES: usize = 4 << 20;
const SPARE_BUFFERS: usize = 32;
const MOST_READ_AHEAD_BYTES: usize = 32 << 20;
/// It may take half of a small cache to have this much. With less, reads are too short to be of use.
const AMPLE_READ_AHEAD_BYTES: usize = 8 << 20;
/// Snapshots for two peers run side by side. Stretches are rounded down, which leaves some over.
const SCANS_IN_CACHE: usize = 2;

#[derive(Debug)]
pub(crate) struct Storage {
    pub heap: Arc<Heap>,
    pub closed: ClosedHoles,
    /// For each [`Cached`].
    caches: [Cache; 2],
    /// What the cache of metadata has of its own.
    metadata_bytes: usize,
    /// Zeroing a new buffer costs more than reading into it.
    buffers: Arc<Mutex<Vec<AlignedBuf>>>,
    /// Each scan that has [`Windows`] holds a clone.
    pub long_scans: Arc<()>,
    /// Whether the filters were too large for their memory, when they were last fitted to it.
    pub has_paged_filters: AtomicBool,
    /// Starts anywhere, so that ids differ from those of earlier starts and of other stores.
    next_id: AtomicU64,
}

/// Each has a cache to itself, so that scans do not push indexes out.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Cached {
    /// Indexes, and pages of filters.
    Metadata,
    ReadAhead,
}

/// Keyed by a blob's id and a place in it.
type Cache = quick_cache::sync::Cache<(u64, Range<usize>), Bytes, ByLength, FixedState>;

#[derive(Clone, Debug)]
struct ByLength;

impl Weighter<(u64, Range<usize>), Bytes> for ByLength {
    fn weight(&self, _: &(u64, Range<usize>), bytes: &Bytes) -> u64 {
        const OVERHEAD_BYTES: u64 = 128;
        bytes.len() as u64 + OVERHEAD_BYTES
    }
}

fn new_cache(bytes: usize, shards: usize, hot_share: f64) -> Cache {
    let mut options = OptionsBuilder::new();
    options.weight_capacity(bytes as u64).estimated_items_capacity(bytes / PAGE_BYTES);
    let options =
        options.shards(shards).hot_allocation(hot_share).build().expect("both capacities are set");
    Cache::with_options(options, ByLength, FixedState::default(), DefaultLifecycle::default())
}

impl Storage {
    pub fn new(heap: Arc<Heap>, cache_bytes: usize, salt: u64) -> Storage {
        let read_ahead = (cache_bytes / 4)
            .clamp(AMPLE_READ_AHEAD_BYTES, MOST_READ_AHEAD_BYTES)
            .min(cache_bytes / 2);
        let metadata_bytes = cache_bytes - read_ahead;
        // What is read ahead is soon used and then never again, so most of that cache is a queue.
        let caches = [new_cache(metadata_bytes, 8, 0.97), new_cache(read_ahead, 1, 0.1)];
        Storage {
            heap,
            closed: ClosedHoles::default(),
            caches,
            metadata_bytes,
            buffers: Arc::default(),
            long_scans: Arc::default(),
            has_paged_filters: false.into(),
            next_id: salt.into(),
        }
    }

    pub fn new_id(&self) -> u64 {
        self.next_id.fetch_add(1, Ordering::Relaxed)
    }

    /// In place of any earlier loan.
    pub fn lend_to_cache(&self, bytes: usize) {
        self.caches[Cached::Metadata as usize].set_capacity((self.metadata_bytes + bytes) as u64);
    }

    pub fn cached_bytes(&self) -> u64 {
        self.caches.iter().map(Cache::weight).sum()
    }

    /// What one scan may read ahead of all its runs together, and still find there when it goes on.
    pub fn read_ahead_bytes(&self) -> usize {
        self.read_ahead_bytes_among(SCANS_IN_CACHE)
    }

    pub fn read_ahead_bytes_among(&self, scans: usize) -> usize {
        self.caches[Cached::ReadAhead as usize].capacity() as usize / scans.max(SCANS_IN_CACHE)
    }

    /// Frees the memory of the blobs that have been freed since the last call.
    pub fn forget_freed(&self) {
        let freed = std::mem::take(&mut *self.heap.freed_blobs.lock());
        if !freed.is_empty() {
            let freed = HashSet::from_iter(freed);
            self.caches.iter().for_each(|cache| cache.retain(|(id, _), _| !freed.contains(id)));
        }
    }

    /// At least `len` bytes, of no particular value.
    fn buffer(&self, len: usize) -> Buffer {
        if !(BUFFER_BYTES / 8..=BUFFER_BYTES).contains(&len) {
            return Buffer { bytes: AlignedBuf::zeroed(len), home: None };
        }
        let spare = self.buffers.lock().pop();
        let bytes = spare.unwrap_or_else(|| AlignedBuf::zeroed(BUFFER_BYTES));
        Buffer { bytes, home: Some(self.buffers.clone()) }
    }
}

struct Buffer {
    bytes: AlignedBuf,
    home: Option<Arc<Mutex<Vec<AlignedBuf>>>>,
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if let Some(mut spare) = self.home.as_ref().map(|home| home.lock())
            && spare.len() < SPARE_BUFFERS
        {
            spare.push(std::mem::take(&mut self.bytes));
        }
    }
}

/// For bytes that are to be kept, and lie in a larger buffer.
fn copied(read: Result<Bytes>) -> Result<Bytes> {
    Ok(Bytes::copy_from_slice(&read?))
}

/// How one operation reaches the disk.
pub(crate) struct Reader<'a> {
    pub storage: &'a Storage,
    /// Without one, reads wait for the disk.
    batch: Option<&'a mut ReadBatch>,
    pub blocks: Option<&'a dyn BlockCache>,
    pub windows: Option<&'a mut Windows>,
    pub is_uncached: bool,
    pub read_bytes: u64,
    /// Of the blocks that it has opened, once they were expanded.
    pub opened_bytes: usize,
}

impl<'a> Reader<'a> {
    pub fn new(storage: &'a Storage, access: impl Into<Access<'a>>) -> Reader<'a> {
        let Access { batch, blocks, windows, is_uncached, .. } = access.into();
        Reader { storage, batch, blocks, windows, is_uncached, read_bytes: 0, opened_bytes: 0 }
    }

    pub fn is_batched(&self) -> bool {
        self.batch.is_some()
    }

    /// What the cache holds for this place in `blob`, or else what `load` returns.
    pub fn cached(
        &mut self,
        kind: Cached,
        blob: &Blob,
        place: Range<usize>,
        load: impl FnOnce(&mut Self) -> Result<Bytes>,
    ) -> Result<Bytes> {
        if self.is_uncached {
            return load(self);
        }
        let (cache, key) = (&self.storage.caches[kind as usize], (blob.id, place));
        if let Cached::ReadAhead = kind {
            // Neighbouring scans run side by side, and one waits for the other's read.
            return cache.get_or_insert_with(&key, || copied(load(self)));
        }
        if let Some(bytes) = cache.get(&key) {
            return Ok(bytes);
        }
        let bytes = copied(load(self))?;
        cache.insert(key, bytes.clone());
        Ok(bytes)
    }

    /// `extent` is a copy of the blob with this `id`.
    pub fn read(&mut self, id: u64, extent: &Extent, range: Range<usize>) -> Result<Bytes> {
        self.read_at(id, &extent.file, extent.offset(), range)
    }

    /// The blob or the volume with this `id` begins at `origin`. The caller keeps `range` from being freed.
    pub fn read_at(
        &mut self,
        id: u64,
        file: &Arc<dyn File>,
        origin: u64,
        range: Range<usize>,
    ) -> Result<Bytes> {
        self.read_bytes += range.len() as u64;
        // A wrong length must not cost more memory than the file has bytes.
        if range.len() > LONGEST_TRUSTED_READ_BYTES
            && origin + range.end as u64 > file.metadata()?.len
        {
            return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
        }
        if let Some(batch) = &mut self.batch {
            let offset = origin + range.start as u64;
            return batch.read(file, id, offset, range.len()).map_err(Error::of_read);
        }
        let sector = file.sector_bytes();
        let start = range.start / sector * sector;
        let len = range.end.next_multiple_of(sector) - start;
        let (offset, mut buffer) = (origin + start as u64, self.storage.buffer(len));
        if self.is_uncached {
            file.forget_cached(offset..offset + len as u64);
        }
        file.read_at(offset, &mut buffer.bytes[..len]).map_err(Error::of_read)?;
        Ok(Bytes::from_owner(buffer).slice(range.start - start..range.end - start))
    }
}
