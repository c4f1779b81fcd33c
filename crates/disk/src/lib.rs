//! A node's data directory, behind a trait so that tests can cut its power.
//!
//! The contract is the weakest that Linux file systems offer. Bytes are durable only after
//! [`File::sync`], and names only after [`Disk::sync_dir`]. Until then any subset may survive, and
//! a write that is interrupted may garble every [page](PAGE_BYTES) that it touches.

mod real;
#[cfg(any(test, feature = "sim"))]
mod sim;
mod small_file;

use std::fmt::Debug;
use std::io;
use std::sync::Arc;
use std::time::SystemTime;

pub use real::RealDisk;
#[cfg(any(test, feature = "sim"))]
pub use sim::SimDisk;
pub use small_file::{read_checked, write_atomic};

/// The unit in which a torn write does harm.
pub const PAGE_BYTES: usize = 4096;

/// A directory tree. Paths are relative and separated by `/`; the root is `""`.
pub trait Disk: Debug + Send + Sync {
    /// Creates an empty file, or empties the one that is there.
    fn create(&self, path: &str) -> io::Result<Arc<dyn File>>;
    /// Opens an existing file.
    fn open(&self, path: &str) -> io::Result<Arc<dyn File>>;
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
}

/// An open file. It stays usable after it has been renamed or removed.
pub trait File: Debug + Send + Sync {
    /// Fills `buffer`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Writes all of `bytes`, growing the file if need be.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Makes the bytes and the length durable. After a failure the bytes may still be readable,
    /// and yet no later sync will save them.
    fn sync(&self) -> io::Result<()>;
    fn metadata(&self) -> io::Result<Metadata>;
    fn set_modified(&self, time: SystemTime) -> io::Result<()>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Metadata {
    pub len: u64,
    pub inode: u64,
    /// Not every file system records it.
    pub born: Option<SystemTime>,
    /// When the bytes last changed, unless someone has set it since. A simulated disk keeps no times.
    pub modified: Option<SystemTime>,
    /// When anything about the file last changed. Only the kernel can set it.
    pub changed: Option<SystemTime>,
}

/// The directory that holds `path`, and the name within it.
fn split_path(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap_or(("", path))
}
