//! A node's data directory, behind a trait so that tests can cut its power.
//!
//! The contract is the weakest that Linux file systems offer. Bytes are durable only after
//! [`File::sync`], and names only after [`Disk::sync_dir`]. Until then any subset may survive, and
//! a write that is interrupted may garble every [page](PAGE_BYTES) that it touches.

mod aligned;
mod bad_sectors;
mod batch;
mod private_folder;
mod queue_depth;
mod real;
mod schedule;
#[cfg(any(test, feature = "sim"))]
mod sim;
mod small_file;
mod sync_turns;
#[cfg(test)]
mod tests;

use std::fmt::Debug;
use std::io;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::time::SystemTime;

pub use aligned::AlignedBuf;
pub use bad_sectors::{is_bad_sector, read_past_bad_pages};
pub use batch::{ReadBatch, ReadMethod};
pub use private_folder::{claim_folder, named_folder, private_folder, users_folder};
pub use queue_depth::QueueDepth;
pub use real::RealDisk;
pub use schedule::{IoClass, IoScheduler, STEP_BYTES, SpareCpu, lower_priority};
#[cfg(any(test, feature = "sim"))]
pub use sim::{SimDisk, Stray};
pub use small_file::{
    MAGIC as SMALL_FILE_MAGIC, checked_contents, read_checked, read_what_is_left, replace,
    with_checksum, write_atomic,
};
pub use sync_turns::{SyncTurns, Syncer};

/// The unit in which a torn write does harm.
pub const PAGE_BYTES: usize = 4096;

/// Where a file or folder is built before it is renamed to `path`.
///
/// A power cut may leave any bytes in a draft, so only its name can say that it is ours to replace.
pub fn draft_of(path: &str) -> String {
    format!("{path}.flotilla-draft")
}

/// A directory tree. Paths are relative and separated by `/`; the root is `""`.
pub trait Disk: Debug + Send + Sync {
    /// Creates an empty file, or empties the one that is there.
    fn create(&self, path: &str) -> io::Result<Arc<dyn File>>;
    /// Opens an existing file.
    fn open(&self, path: &str) -> io::Result<Arc<dyn File>>;
    /// Opens an existing file for direct I/O, which bypasses the page cache, or as usual where the
    /// file system cannot. Either way each write must be of whole pages, from an [`AlignedBuf`], and
    /// needs a sync. Any range can be read, though only whole sectors without a copy.
    fn open_direct(&self, path: &str) -> io::Result<Arc<dyn File>>;
    /// Creates a directory, unless it exists.
    fn create_dir(&self, path: &str) -> io::Result<()>;
    /// Moves a file or a directory atomically, replacing any file at `to`.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Removes a file, or a directory with all that it holds.
    fn remove(&self, path: &str) -> io::Result<()>;
    /// The names in a directory, sorted.
    fn list(&self, dir: &str) -> io::Result<Vec<String>>;
    /// Makes the names in a directory durable.
    fn sync_dir(&self, dir: &str) -> io::Result<()>;
    fn free_bytes(&self) -> io::Result<u64>;
    /// An unpredictable number to salt checksums with. A simulated disk draws it from its seed.
    fn salt(&self) -> u64;

    /// `None` if its syncs never wait for one another.
    fn sync_turns(&self) -> Option<&SyncTurns> {
        None
    }
}

/// An open file. It stays usable after it has been renamed or removed.
pub trait File: Debug + Send + Sync {
    /// Fills `buffer`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Asks that the next read of `range` come from the device, if it would come from the page cache.
    fn forget_cached(&self, _range: Range<u64>) {}
    /// Writes all of `bytes`, growing the file if need be.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Makes the bytes and the length durable. After a failure the bytes may still be readable,
    /// and yet no later sync will save them.
    fn sync(&self) -> io::Result<()>;
    /// Reserves space for `range`, growing the file if need be. New bytes are zero.
    fn allocate(&self, range: Range<u64>) -> io::Result<()>;
    /// Zeroes whole pages and gives their space back, keeping the length. Until the next sync it is
    /// as unsure as a write. Fails with [`io::ErrorKind::Unsupported`] on some file systems.
    fn punch_hole(&self, range: Range<u64>) -> io::Result<()>;
    /// Cuts the file short, or extends it with a hole.
    fn set_len(&self, len: u64) -> io::Result<()>;
    /// The unit in which the device is read: 1 through the page cache, and at most a page.
    fn sector_bytes(&self) -> usize;
    /// For a [`ReadBatch`] to hand to the kernel. A simulated file has none.
    fn fd(&self) -> Option<BorrowedFd<'_>>;
    /// What limits its reads, which [`File::read_at`] obeys by itself.
    fn queue_depth(&self) -> Option<&QueueDepth> {
        None
    }
    fn metadata(&self) -> io::Result<Metadata>;
    fn set_modified(&self, time: SystemTime) -> io::Result<()>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Metadata {
    pub len: u64,
    /// The space that it takes, which holes do not.
    pub allocated_bytes: u64,
    pub inode: u64,
    /// Not every file system records it.
    pub born: Option<SystemTime>,
    /// When the bytes last changed, unless someone has set it since. A simulated disk keeps no times.
    pub modified: Option<SystemTime>,
    /// When anything about the file last changed. Only the kernel can set it.
    pub changed: Option<SystemTime>,
}

/// Refused everywhere, so that code which works where direct I/O is off also works where it is on.
fn check_direct_write(offset: u64, bytes: &[u8]) -> io::Result<()> {
    if bytes.is_empty() || aligned::is_aligned(offset, bytes, PAGE_BYTES) {
        return Ok(());
    }
    Err(io::Error::new(io::ErrorKind::InvalidInput, "a direct write must be of aligned pages"))
}

/// The directory that holds `path`, and the name within it.
fn split_path(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap_or(("", path))
}
