//! Gives spare space back to the file system, which also wipes what it held.

use std::io::ErrorKind;
use std::ops::Range;

use flotilla_disk::AlignedBuf;

use super::space::{Space, Vacancy};
use super::{Extent, Heap, PAGE, file_of, offsets_of};
use crate::Result;

impl Heap {
    /// The spare space that was never needed since the last call, less the reserve. A store that
    /// is being written keeps a margin too, if it may, so that its ebb and flow discards nothing.
    pub fn take_surplus(&self, may_keep_margin: bool) -> u64 {
        let mut space = self.space.lock();
        let unneeded =
            space.least_spare_bytes.saturating_sub(self.reserve(&space) * self.segment_bytes);
        space.least_spare_bytes = space.spare_bytes;
        let written_bytes = std::mem::take(&mut space.written_bytes);
        let margin = written_bytes.min(space.used_bytes / 16 + 16 * PAGE);
        unneeded.saturating_sub(if may_keep_margin { margin } else { 0 })
    }

    pub fn epoch(&self) -> u32 {
        self.space.lock().epoch
    }

    /// Begins an epoch, and returns it.
    pub fn advance_epoch(&self) -> u32 {
        let mut space = self.space.lock();
        space.epoch += 1;
        space.epoch
    }

    pub fn has_extents_before(&self, epoch: u32) -> bool {
        self.space.lock().extents.range(..epoch).next().is_some()
    }

    /// Gives back a piece of the spare space: a fragment, or else the highest. Returns its size, or
    /// 0 if only the reserve is left.
    pub fn release_spare(&self, most_bytes: u64) -> Result<u64> {
        self.release(|space| {
            let surplus =
                space.spare_bytes.saturating_sub(self.reserve(space) * self.segment_bytes);
            let len = most_bytes.min(surplus).min(self.piece_bytes()) / PAGE * PAGE;
            let highest = || space.last_spare(len);
            space.first_fragment(self.segment_bytes).or_else(highest).filter(|_| len > 0)
        })
    }

    /// The same for spare space that holds bytes from before `epoch`.
    pub fn release_before(&self, epoch: u32) -> Result<u64> {
        self.release(|space| space.last_freed_before(epoch, self.piece_bytes()))
    }

    pub(super) fn release_extent(&self, extent: Extent) -> Result<u64> {
        let addresses = extent.addresses.clone();
        drop(extent);
        self.release(|space| space.is_vacant(&addresses).then_some(addresses))
    }

    fn piece_bytes(&self) -> u64 {
        4 * self.segment_bytes
    }

    fn release(&self, choose: impl FnOnce(&Space) -> Option<Range<u64>>) -> Result<u64> {
        let _resizing = self.resizing.lock();
        let mut space = self.space.lock();
        let Some(addresses) = choose(&space) else { return Ok(0) };
        space.take(addresses.clone());
        drop(space);
        let punched = self.punch(&addresses);
        let vacancy = if punched.is_ok() { Vacancy::Hole } else { Vacancy::Freed(0) };
        self.space.lock().put(addresses.clone(), vacancy);
        punched?;
        self.shorten(addresses.start)?;
        Ok(addresses.end - addresses.start)
    }

    fn punch(&self, addresses: &Range<u64>) -> Result<()> {
        let (file, offsets) = (self.file(addresses.start), offsets_of(addresses));
        match file.punch_hole(offsets.clone()) {
            Err(error) if error.kind() == ErrorKind::Unsupported => {
                let zeros = AlignedBuf::zeroed((offsets.end - offsets.start) as usize);
                file.write_at(offsets.start, &zeros)?;
            }
            outcome => outcome?,
        }
        self.unsynced.lock().insert(file_of(addresses.start), file);
        Ok(())
    }

    /// If the hole at `address` is the end of its file, cuts it off. If it is all, deletes the file.
    fn shorten(&self, address: u64) -> Result<()> {
        let (file, number) = (self.file(address), file_of(address));
        let hole = self.space.lock().hole_at(address).expect("only a resize fills a hole");
        let offsets = offsets_of(&hole);
        if hole.end < self.space.lock().file_ends[&number] {
            return Ok(());
        }
        // A file that was cut short stays so.
        file.set_len(offsets.start.min(file.metadata()?.len))?;
        if offsets.start == 0 {
            // A removal that is not durable must not bring back the bytes.
            self.sync()?;
            self.disk.remove(&self.path(number))?;
            self.space.lock().take(hole);
            self.files.lock().remove(&number);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use flotilla_disk::{Disk, SimDisk};

    use super::*;
    use crate::Options;

    /// It was made larger than the options now allow, so neither those nor its length say where it ends.
    #[test]
    fn a_file_that_was_cut_short_is_kept_while_an_extent_lies_beyond_its_end() {
        let (disk, options) = (Arc::new(SimDisk::new(1)), Options::default());
        let beyond = 2 * options.file_bytes.next_multiple_of(PAGE);
        disk.create_dir("state").unwrap();
        let open = || Heap::open(disk.clone(), "state", &options).unwrap();
        let path = open().claim(beyond, PAGE).unwrap().heap.path(0);
        disk.open(&path).unwrap().set_len(PAGE).unwrap();

        let heap = open();
        let _extent = heap.claim(beyond, PAGE).unwrap();
        heap.settle().unwrap();
        assert_eq!(heap.release_before(heap.advance_epoch()), Ok(PAGE));
        assert!(heap.has_files() && disk.open(&path).is_ok());
    }

    #[test]
    fn freeing_an_extent_beyond_its_file_does_not_lengthen_the_file() {
        let (disk, options) =
            (Arc::new(SimDisk::new(1)), Options { file_bytes: 16 * PAGE, ..Options::default() });
        disk.create_dir("state").unwrap();
        let heap = Heap::open(disk.clone(), "state", &options).unwrap();
        let [kept, freed] = [1000, 1001].map(|page| heap.claim(page * PAGE, PAGE).unwrap());
        heap.settle().unwrap();
        let len = kept.file.metadata().unwrap().len;
        assert_eq!(heap.release_extent(freed), Ok(PAGE));
        assert_eq!(kept.file.metadata().unwrap().len, len);
    }
}
