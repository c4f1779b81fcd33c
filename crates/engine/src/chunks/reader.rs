//! Reads the chunks that one scan or job comes to.
//!
//! A scan of many groups meets the volumes of many compactions in turn, and goes through each in order. So
//! each volume has a window of its own, which grows for as long as its chunks are wanted one after another.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use flotilla_disk::PAGE_BYTES;
use foldhash::HashMap;

use super::compression::expand;
use super::{Chunk, Hold, Pointer};
use crate::heap::offset_of;
use crate::key::successor;
use crate::run::Cursor;
use crate::storage::{Reader, WINDOW_BYTES};
use crate::{BlockId, Error, Key, Result, blob};

/// What a window counts for, besides its bytes.
const WINDOW_OVERHEAD_BYTES: usize = 64;

/// A chunk on the disk, and the hold that keeps it there.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sealed<'a> {
    pub pointer: Pointer<'a>,
    pub hold: &'a Arc<Hold>,
}

/// It holds only bytes, and keeps no chunk from being freed.
#[derive(Debug)]
pub(crate) struct ChunkReader {
    /// By the id of the volume.
    windows: HashMap<u64, Window>,
    bytes: usize,
    /// It forgets them all when they come to more.
    pub most_bytes: usize,
    /// Whether it is in one group, whose neighbouring chunks are probably all wanted.
    pub is_in_a_group: bool,
}

#[derive(Debug, Default)]
struct Window {
    pages: Range<u32>,
    /// Empty if they were one chunk's, or could not be read.
    bytes: Bytes,
    /// How many adjacent pages have been read, with these.
    streak: u32,
}

impl Default for ChunkReader {
    fn default() -> ChunkReader {
        ChunkReader {
            windows: HashMap::default(),
            bytes: 0,
            most_bytes: 2 * WINDOW_BYTES,
            is_in_a_group: false,
        }
    }
}

fn place_of(pages: &Range<u32>) -> Range<usize> {
    pages.start as usize * PAGE_BYTES..pages.end as usize * PAGE_BYTES
}

fn check_open(key: &[u8], sealed: Sealed, reader: &Reader) -> Result<()> {
    let closed = &reader.storage.closed;
    if closed.has_any() {
        closed.check(sealed.pointer.volume, key..&successor(key))
    } else {
        Ok(())
    }
}

impl ChunkReader {
    /// The value that was sealed under `key`. If it would block, it can be called again.
    pub fn value(&mut self, key: &[u8], sealed: Sealed, reader: &mut Reader) -> Result<Bytes> {
        check_open(key, sealed, reader)?;
        let id = BlockId { blob: sealed.pointer.volume, offset: sealed.pointer.page };
        let value = match reader.blocks.and_then(|cache| cache.get(id)) {
            Some(value) => value,
            None => {
                let value = expand(&self.contents(key, sealed, reader)?)?;
                reader.blocks.inspect(|cache| cache.offer_chunk(id, &value));
                value
            }
        };
        reader.opened_bytes += value.len();
        Ok(value)
    }

    /// The chunk as it is stored, for a job that only moves it.
    pub fn chunk(&mut self, key: &[u8], sealed: Sealed, reader: &mut Reader) -> Result<Chunk> {
        check_open(key, sealed, reader)?;
        Ok(Chunk { contents: self.contents(key, sealed, reader)?, value_bytes: 0 })
    }

    /// Fails if `cursor` is at a pointer whose chunk is damaged.
    pub fn check(&mut self, cursor: &Cursor, reader: &mut Reader) -> Result<()> {
        let sealed = cursor.run().sealed(cursor.value())?;
        sealed.map_or(Ok(()), |it| self.chunk(cursor.key(), it, reader).map(drop))
    }

    fn contents(&mut self, key: &[u8], sealed: Sealed, reader: &mut Reader) -> Result<Bytes> {
        let Sealed { pointer, hold } = sealed;
        let (id, place, origin) = (pointer.volume, pointer.place(), offset_of(hold.volume.address));
        let window = self.windows.get(&id).filter(|it| it.pages.contains(&pointer.page));
        let checked =
            |it: &Window| blob::checked(id, &place, (place_of(&it.pages).start, &it.bytes));
        if let Some(contents) = window.and_then(checked) {
            return Ok(contents);
        }
        let (pages, streak) = self.pages_to_read(sealed);
        // A failure may be another chunk's, so this one is then read again by itself.
        let bytes = match reader.read_at(id, &hold.file, origin, place_of(&pages)) {
            Err(Error::Damaged(_)) => Bytes::new(),
            outcome => outcome?,
        };
        let mut window = Window { pages, bytes, streak };
        if let Some(contents) = checked(&window) {
            // They may lie in a much larger buffer.
            let is_for_later = window.pages != pointer.pages();
            window.bytes =
                if is_for_later { Bytes::copy_from_slice(&window.bytes) } else { Bytes::new() };
            self.keep(id, window);
            return Ok(contents);
        }
        let read = reader.read_at(id, &hold.file, origin, place.clone());
        let unreadable = match read.map(|it| blob::checked(id, &place, (place.start, &it))) {
            Ok(Some(contents)) => return Ok(contents),
            Ok(None) => None,
            Err(Error::Damaged(damage)) => Some(damage).filter(|it| it.is_unreadable),
            Err(error) => return Err(error),
        };
        let (file, at) =
            (reader.storage.heap.path_of(hold.volume.address), origin + place.start as u64);
        Err(blob::bad_block(id, &file, at, unreadable).within(Key::from_slice(key)..successor(key)))
    }

    /// The chunk's pages and those that are worth reading with them, and the streak that this makes.
    fn pages_to_read(&self, Sealed { pointer, hold }: Sealed) -> (Range<u32>, u32) {
        let (own, none) = (pointer.pages(), Window::default());
        let Window { pages: last, streak, .. } = self.windows.get(&pointer.volume).unwrap_or(&none);
        // Whatever is read beyond the scan's end is wasted, and each volume has an end.
        let ahead = if self.is_in_a_group { 2 * streak } else { streak / 2 };
        let most = (self.most_bytes / 2 / self.windows.len().max(1)).min(WINDOW_BYTES) / PAGE_BYTES;
        let count = ahead.min(most as u32).max(own.len() as u32);
        let held = hold.around(own.clone()).expect("it was resolved");
        let pages = if last.start < own.start && own.start <= last.end {
            own.start..held.end.min(own.start.saturating_add(count))
        } else if last.start <= own.end && own.end < last.end {
            held.start.max(own.end.saturating_sub(count))..own.end
        } else {
            return (own.clone(), own.len() as u32);
        };
        (pages.clone(), streak + pages.len() as u32)
    }

    fn keep(&mut self, volume: u64, window: Window) {
        let size_of = |it: &Window| WINDOW_OVERHEAD_BYTES + it.bytes.len();
        self.bytes -= self.windows.remove(&volume).as_ref().map_or(0, size_of);
        if self.bytes + size_of(&window) > self.most_bytes {
            self.windows.clear();
            self.bytes = 0;
        }
        self.bytes += size_of(&window);
        self.windows.insert(volume, window);
    }

    /// Call once a scan that goes forward has had this chunk. If it is its hold's last, that window is of no more use.
    pub fn pass(&mut self, Sealed { pointer, hold }: Sealed) {
        if hold.pages.last().is_some_and(|it| it.end == pointer.pages().end)
            && let Some(window) = self.windows.remove(&pointer.volume)
        {
            self.bytes -= WINDOW_OVERHEAD_BYTES + window.bytes.len();
        }
    }
}
