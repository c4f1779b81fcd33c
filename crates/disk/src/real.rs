//! A directory of the operating system.

use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use crate::{Disk, File, Metadata};

#[derive(Clone, Debug)]
pub struct RealDisk {
    root: PathBuf,
    writable: bool,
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
        Ok(RealDisk { root, writable: true })
    }

    /// For looking at a directory, even on a read-only mount. Files that it opens refuse writes.
    pub fn for_reading(root: impl AsRef<Path>) -> RealDisk {
        RealDisk { root: root.as_ref().to_owned(), writable: false }
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    fn at<T>(&self, path: &str, action: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
        let path = self.root.join(path);
        action(&path).map_err(naming(&path))
    }

    fn open_with(&self, path: &str, options: &mut OpenOptions) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(self.at(path, |path| options.read(true).write(self.writable).open(path))?))
    }
}

/// Adds the path to an error's message, and keeps its kind.
fn naming(path: &Path) -> impl FnOnce(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

impl Disk for RealDisk {
    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.open_with(path, OpenOptions::new().create(true).truncate(true))
    }

    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.open_with(path, &mut OpenOptions::new())
    }

    fn create_dir(&self, path: &str) -> io::Result<()> {
        self.at(path, |path| fs::create_dir_all(path))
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
        self.at(dir, |dir| fs::File::open(dir)?.sync_all())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let stats = self.at("", |root| Ok(rustix::fs::statvfs(root)?))?;
        Ok(stats.f_bavail * stats.f_frsize)
    }

    fn salt(&self) -> u64 {
        rand::random()
    }
}

impl File for fs::File {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    fn set_modified(&self, time: SystemTime) -> io::Result<()> {
        fs::File::set_modified(self, time)
    }

    fn metadata(&self) -> io::Result<Metadata> {
        let metadata = fs::File::metadata(self)?;
        let changed = Duration::new(metadata.ctime().max(0) as u64, metadata.ctime_nsec() as u32);
        Ok(Metadata {
            len: metadata.len(),
            inode: metadata.ino(),
            born: metadata.created().ok(),
            modified: metadata.modified().ok(),
            changed: Some(UNIX_EPOCH + changed),
        })
    }
}
