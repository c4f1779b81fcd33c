//! Takes old batches' bytes out of the files. A recycled segment still holds them, and so may the
//! one in use, so the writer first moves on to files that never did.

use std::sync::Arc;

use crate::Options;
use crate::pool::{Pool, SPARES, Shelf};

/// Purges a log from another thread. The writer must call [`Wal::tend_purge`](crate::Wal::tend_purge)
/// now and then. A restart forgets a purge.
#[derive(Clone, Debug)]
pub struct Purger(pub(crate) Arc<Pool>);

#[derive(Clone, Copy, Debug, Default)]
pub struct Purge {
    /// Segments before this number are *old*. None is recycled.
    pub first_new: u64,
    /// Old segments go as soon as they are not needed, though they are wanted.
    is_due: bool,
}

impl Purger {
    /// Makes every file so far old.
    pub fn begin(&self) {
        let mut shelf = self.0.shelf.lock();
        let (newest, _) = shelf.spares.back().expect("the newest segment is unused");
        // The housekeeper may be recycling one.
        shelf.purge = Purge { first_new: newest.header.sequence + 2, is_due: false };
    }

    /// Whether batches that are appended from now on go to no old file.
    pub fn has_moved_on(&self) -> bool {
        !self.0.shelf.lock().writes_to_old_file()
    }

    /// Gives up the old files' batches once they are released as not needed, unless the cap is lifted.
    pub fn stop_wanting_old_files(&self) {
        self.0.shelf.lock().purge.is_due = true;
    }

    /// Whether every old file has been deleted, durably.
    pub fn is_done(&self) -> bool {
        let shelf = self.0.shelf.lock();
        !shelf.has_old_file() && shelf.in_hand_bytes == 0
    }
}

impl Shelf {
    pub(crate) fn has_old_file(&self) -> bool {
        self.used[0].segment.header.sequence < self.purge.first_new
    }

    fn writes_to_old_file(&self) -> bool {
        self.used.back().is_some_and(|it| it.segment.header.sequence < self.purge.first_new)
    }

    /// It never makes the writer wait for a spare. The rest of a file that it leaves is wasted until the
    /// next release, so under a tight cap it leaves one for each release.
    pub(crate) fn should_leave_old_file(&self, options: &Options) -> bool {
        if !self.writes_to_old_file() || self.spares.len() < SPARES {
            return false;
        }
        let mut sizes = self.used.iter().map(|it| it.bytes);
        let needed_bytes = sizes.clone().sum::<u64>() - self.bytes_before(self.needed);
        needed_bytes <= sizes.next_back().unwrap_or(0).max(options.cap_bytes / 16)
    }

    pub(crate) fn must_delete_old_file(&self) -> bool {
        self.purge.is_due && self.has_old_file() && !self.is_cap_lifted
    }
}
