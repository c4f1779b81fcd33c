//! A directory of the operating system.

use std::fs::{self, DirBuilder, OpenOptions};
use std::io;
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustix::fs::{Advice, AtFlags, FallocateFlags, OFlags, StatxFlags};
use rustix::fs::{fadvise, fallocate, fcntl_getfl, fcntl_setfl, statx};
use rustix::io::{Errno, pread, retry_on_intr};

use crate::aligned::is_aligned;
use crate::{
    AlignedBuf, Disk, File, Metadata, PAGE_BYTES, QueueDepth, SyncTurns, check_direct_write,
};

#[derive(Clone, Debug)]
pub struct RealDisk {
    root: PathBuf,
    writable: bool,
    turns: Arc<SyncTurns>,
}

impl RealDisk {
    /// Uses the directory `root`, and durably creates it if it is missing.
    pub fn new(root: impl AsRef<Path>) -> io::Result<RealDisk> {
        let root = std::path::absolute(root)?;
        let missing = root.ancestors().take_while(|dir| !dir.exists()).count();
        fs::create_dir_all(&root).map_err(naming(&root))?;
        for parent in root.ancestors().skip(1).take(missing) {
            fs::File::open(parent).and_then(|dir| dir.sync_all()).map_err(naming(parent))?;
        }
        Ok(RealDisk { root, writable: true, turns: Arc::default() })
    }

    /// For looking at a directory, even on a read-only mount. Files that it opens refuse writes.
    pub fn for_reading(root: impl AsRef<Path>) -> RealDisk {
        RealDisk { root: root.as_ref().to_owned(), writable: false, turns: Arc::default() }
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    fn at<T>(&self, path: &str, action: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
        let path = self.root.join(path);
        action(&path).map_err(naming(&path))
    }

    fn open_with(&self, path: &str, options: &mut OpenOptions) -> io::Result<fs::File> {
        self.at(path, |path| options.read(true).write(self.writable).mode(FILE_MODE).open(path))
    }
}

/// Other users get nothing. The umask decides what the group gets.
const FILE_MODE: u32 = 0o660;
const FOLDER_MODE: u32 = 0o770;

/// Adds the path to an error's message, and keeps its kind.
fn naming(path: &Path) -> impl FnOnce(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

impl Disk for RealDisk {
    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let file = self.open_with(path, OpenOptions::new().create(true).truncate(true))?;
        Ok(Arc::new(RealFile::buffered(file, self)))
    }

    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(RealFile::buffered(self.open_with(path, &mut OpenOptions::new())?, self)))
    }

    fn open_direct(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let file = self.open_with(path, &mut OpenOptions::new())?;
        Ok(Arc::new(RealFile::direct(file, self)))
    }

    fn create_dir(&self, path: &str) -> io::Result<()> {
        self.at(path, |path| DirBuilder::new().recursive(true).mode(FOLDER_MODE).create(path))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.at(from, |from| fs::rename(from, self.root.join(to)))
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.at(
            path,
            |path| if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) },
        )
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        let mut names: Vec<String> = self.at(dir, |dir| {
            fs::read_dir(dir)?
                .map(|entry| Ok(entry?.file_name().to_string_lossy().into()))
                .collect()
        })?;
        names.sort();
        Ok(names)
    }

    fn sync_dir(&self, dir: &str) -> io::Result<()> {
        self.turns.in_turn(|| self.at(dir, |dir| fs::File::open(dir)?.sync_all()))
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let stats = self.at("", |root| Ok(rustix::fs::statvfs(root)?))?;
        Ok(stats.f_bavail * stats.f_frsize)
    }

    fn salt(&self) -> u64 {
        rand::random()
    }

    fn sync_turns(&self) -> Option<&SyncTurns> {
        Some(&self.turns)
    }
}

#[derive(Debug)]
struct RealFile {
    file: fs::File,
    /// Whether direct I/O was asked for, granted or not.
    is_direct: bool,
    sector_bytes: usize,
    /// Reads through the page cache say little about the disk.
    depth: Option<Arc<QueueDepth>>,
    turns: Arc<SyncTurns>,
}

impl RealFile {
    fn buffered(file: fs::File, disk: &RealDisk) -> RealFile {
        RealFile { file, is_direct: false, sector_bytes: 1, depth: None, turns: disk.turns.clone() }
    }

    fn direct(file: fs::File, disk: &RealDisk) -> RealFile {
        let sector_bytes = direct_sector_bytes(&file).filter(|_| {
            fcntl_getfl(&file).and_then(|flags| fcntl_setfl(&file, flags | OFlags::DIRECT)).is_ok()
        });
        RealFile {
            file,
            is_direct: true,
            sector_bytes: sector_bytes.unwrap_or(1),
            depth: sector_bytes.map(|_| disk.turns.reads.clone()),
            turns: disk.turns.clone(),
        }
    }

    /// Reads the sectors around the range, of which the last may be cut short by the file's end.
    fn read_widened(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let lead = (offset % self.sector_bytes as u64) as usize;
        let wanted = lead..lead + buffer.len();
        let mut sectors = AlignedBuf::zeroed(wanted.end.next_multiple_of(self.sector_bytes));
        let mut got = 0;
        while got < wanted.end {
            let at = offset - lead as u64 + got as u64;
            let more = retry_on_intr(|| pread(&self.file, &mut sectors[got..], at))?;
            got += more;
            if got < wanted.end && (more == 0 || !got.is_multiple_of(self.sector_bytes)) {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        buffer.copy_from_slice(&sectors[wanted]);
        Ok(())
    }

    fn fallocate(&self, mode: FallocateFlags, range: &Range<u64>) -> rustix::io::Result<()> {
        if range.is_empty() {
            return Ok(());
        }
        retry_on_intr(|| fallocate(&self.file, mode, range.start, range.end - range.start))
    }
}

/// `None` if the file cannot be read directly in pages or less. Kernels before 6.1 do not say.
fn direct_sector_bytes(file: &fs::File) -> Option<usize> {
    let stats = statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN).ok();
    let stats = stats.filter(|stats| stats.stx_mask & StatxFlags::DIOALIGN.bits() != 0);
    let Some(stats) = stats else { return Some(PAGE_BYTES) };
    let sector_bytes = stats.stx_dio_offset_align.max(stats.stx_dio_mem_align) as usize;
    (1..=PAGE_BYTES).contains(&sector_bytes).then_some(sector_bytes)
}

impl File for RealFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        QueueDepth::with_room(self.queue_depth(), 1, |_| {
            if self.sector_bytes == 1 || is_aligned(offset, buffer, self.sector_bytes) {
                self.file.read_exact_at(buffer, offset)
            } else {
                self.read_widened(offset, buffer)
            }
        })
    }

    fn forget_cached(&self, range: Range<u64>) {
        // The kernel keeps a page that is named only in part.
        let page = PAGE_BYTES as u64;
        let start = range.start / page * page;
        let len = NonZeroU64::new(range.end.next_multiple_of(page) - start);
        if self.sector_bytes == 1 && len.is_some() {
            _ = fadvise(&self.file, start, len, Advice::DontNeed);
        }
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if self.is_direct {
            check_direct_write(offset, bytes)?;
        }
        self.file.write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.turns.in_turn(|| self.file.sync_data())
    }

    fn allocate(&self, range: Range<u64>) -> io::Result<()> {
        match self.fallocate(FallocateFlags::empty(), &range) {
            // Then it is the write that finds out whether there is space.
            Err(Errno::OPNOTSUPP) => self.set_len(range.end.max(self.file.metadata()?.len())),
            outcome => Ok(outcome?),
        }
    }

    fn punch_hole(&self, range: Range<u64>) -> io::Result<()> {
        Ok(self.fallocate(FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, &range)?)
    }

    fn set_len(&self, len: u64) -> io::Result<()> {
        self.file.set_len(len)
    }

    fn sector_bytes(&self) -> usize {
        self.sector_bytes
    }

    fn fd(&self) -> Option<BorrowedFd<'_>> {
        Some(self.file.as_fd())
    }

    fn queue_depth(&self) -> Option<&QueueDepth> {
        self.depth.as_deref()
    }

    fn set_modified(&self, time: SystemTime) -> io::Result<()> {
        self.file.set_modified(time)
    }

    fn metadata(&self) -> io::Result<Metadata> {
        let metadata = self.file.metadata()?;
        let changed = Duration::new(metadata.ctime().max(0) as u64, metadata.ctime_nsec() as u32);
        Ok(Metadata {
            len: metadata.len(),
            allocated_bytes: metadata.blocks() * 512,
            inode: metadata.ino(),
            born: metadata.created().ok(),
            modified: metadata.modified().ok(),
            changed: Some(UNIX_EPOCH + changed),
        })
    }
}
