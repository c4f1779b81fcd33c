//! Who keeps a chunk's pages from being freed.
//!
//! A volume is written as one extent. Each hold cuts that where its own pages begin and end, and a piece is
//! freed when the last hold on it is dropped. So one chunk can leave the files while its neighbours stay, and
//! a snapshot or a manifest keeps the chunks of its runs just as it keeps their segments.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use flotilla_disk::{File, PAGE_BYTES};
use flotilla_types::codec::Malformed;
use parking_lot::Mutex;
use rangemap::RangeSet;
use smallvec::SmallVec;

use crate::heap::{Extent, Heap};
use crate::{Key, Result};

const PAGE: u64 = PAGE_BYTES as u64;
/// Each costs memory, and so does the gap after it.
const MOST_PIECES: usize = 24;

/// Ranges of a volume's pages, in order and apart.
pub(crate) type Pages = SmallVec<[Range<u32>; 2]>;

#[derive(Debug)]
pub(crate) struct Volume {
    /// It seeds the checksums, as a blob's does.
    pub id: u64,
    /// In the heap, of its first page. That may have been freed.
    pub address: u64,
    /// As it was written.
    pub pages: u32,
    /// In order.
    pieces: Mutex<Vec<Piece>>,
}

#[derive(Debug)]
struct Piece {
    extent: Extent,
    holds: u32,
}

#[derive(Debug)]
pub(crate) struct Hold {
    pub volume: Arc<Volume>,
    /// From its first chunk's to its last one's.
    pub keys: Range<Key>,
    pub pages: Pages,
    pub file: Arc<dyn File>,
    /// No later than that of any of its pieces.
    epoch: AtomicU32,
}

impl Volume {
    /// One that a manifest names. Its holds [claim](Hold::claim) its pieces.
    pub fn unclaimed(id: u64, address: u64, pages: u32) -> Arc<Volume> {
        Arc::new(Volume { id, address, pages, pieces: Mutex::default() })
    }

    /// Whether so little of it is left, or in so many pieces, that its chunks had better move.
    pub fn is_sparse(&self) -> bool {
        let pieces = self.pieces.lock();
        let (mut bytes, mut stretches, mut end) = (0, 0, None);
        for Range { start, end: next_end } in pieces.iter().map(|it| it.extent.addresses.clone()) {
            bytes += next_end - start;
            stretches += usize::from(end.replace(next_end) != Some(start));
        }
        bytes * 4 < u64::from(self.pages) * PAGE || stretches > MOST_PIECES
    }

    fn addresses_of(&self, pages: &Range<u32>) -> Range<u64> {
        self.address + u64::from(pages.start) * PAGE..self.address + u64::from(pages.end) * PAGE
    }
}

/// The numbers of the pieces that begin within `addresses`.
fn within(pieces: &[Piece], addresses: &Range<u64>) -> Range<usize> {
    let before = |address| pieces.partition_point(|it| it.extent.addresses.start < address);
    before(addresses.start)..before(addresses.end)
}

/// Sees that no piece lies on both sides of `address`.
fn cut(pieces: &mut Vec<Piece>, address: u64) {
    let next = pieces.partition_point(|it| it.extent.addresses.start < address);
    if let Some(piece) = pieces[..next].last_mut().filter(|it| address < it.extent.addresses.end) {
        let rest = Piece { extent: piece.extent.split_off(address), holds: piece.holds };
        pieces.insert(next, rest);
    }
}

impl Hold {
    /// On all of a volume that has just been written.
    pub fn whole(id: u64, extent: Extent, keys: Range<Key>) -> Arc<Hold> {
        let Range { start, end } = extent.addresses;
        let volume = Volume::unclaimed(id, start, ((end - start) / PAGE) as u32);
        volume.pieces.lock().push(Piece { extent, holds: 0 });
        let pages = std::iter::once(0..volume.pages).collect();
        Hold::new(volume, keys, pages)
    }

    /// At a start. It claims those of its pages that no earlier hold has.
    pub fn claim(
        volume: Arc<Volume>,
        keys: Range<Key>,
        pages: Pages,
        heap: &Arc<Heap>,
    ) -> Result<Arc<Hold>> {
        let is_sound = pages.last().is_some_and(|it| it.end <= volume.pages)
            && pages.iter().all(|it| !it.is_empty())
            && pages.is_sorted_by(|a, b| a.end < b.start)
            && Heap::is_in_one_file(volume.address, u64::from(volume.pages) * PAGE);
        if !is_sound {
            return Err(Malformed("a hold is outside its volume").into());
        }
        let mut pieces = volume.pieces.lock();
        let claimed = RangeSet::from_iter(pieces.iter().map(|it| it.extent.addresses.clone()));
        for addresses in pages.iter().map(|it| volume.addresses_of(it)) {
            for gap in claimed.gaps(&addresses) {
                pieces
                    .push(Piece { extent: heap.claim(gap.start, gap.end - gap.start)?, holds: 0 });
            }
        }
        pieces.sort_by_key(|it| it.extent.addresses.start);
        drop(pieces);
        Ok(Hold::new(volume, keys, pages))
    }

    /// `pages` must not be empty, and others must hold all of them until this returns.
    pub fn new(volume: Arc<Volume>, keys: Range<Key>, pages: Pages) -> Arc<Hold> {
        let (mut pieces, mut epoch) = (volume.pieces.lock(), u32::MAX);
        for addresses in pages.iter().map(|it| volume.addresses_of(it)) {
            cut(&mut pieces, addresses.start);
            cut(&mut pieces, addresses.end);
            let (own, mut bytes) = (within(&pieces, &addresses), 0);
            for Piece { extent, holds } in &mut pieces[own] {
                (*holds, epoch) = (*holds + 1, epoch.min(extent.epoch()));
                bytes += extent.addresses.end - extent.addresses.start;
            }
            assert_eq!(bytes, addresses.end - addresses.start, "a chunk was freed while in use");
        }
        let file = pieces[0].extent.file.clone();
        drop(pieces);
        Arc::new(Hold { volume, keys, pages, file, epoch: epoch.into() })
    }

    pub fn bytes(&self) -> u64 {
        self.pages.iter().map(|it| it.len() as u64 * PAGE).sum()
    }

    /// The range of its pages that has all of `pages`.
    pub fn around(&self, pages: Range<u32>) -> Option<Range<u32>> {
        let range = self.pages.get(self.pages.partition_point(|it| it.end < pages.end))?;
        (range.start <= pages.start).then(|| range.clone())
    }

    pub fn epoch(&self) -> u32 {
        self.epoch.load(Relaxed)
    }

    /// The other pages of the volume keep their epoch, and so are wiped once they are free.
    pub fn redate(&self, epoch: u32) {
        if self.epoch() < epoch {
            self.for_each_extent(|extent| extent.redate(epoch));
            self.epoch.fetch_max(epoch, Relaxed);
        }
    }

    pub fn for_each_extent(&self, mut visit: impl FnMut(&Extent)) {
        let pieces = self.volume.pieces.lock();
        for addresses in self.pages.iter().map(|it| self.volume.addresses_of(it)) {
            pieces[within(&pieces, &addresses)].iter().for_each(|it| visit(&it.extent));
        }
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        let mut pieces = self.volume.pieces.lock();
        for addresses in self.pages.iter().map(|it| self.volume.addresses_of(it)) {
            let own = within(&pieces, &addresses);
            pieces[own].iter_mut().for_each(|piece| piece.holds -= 1);
        }
        pieces.retain(|piece| piece.holds > 0);
    }
}
