//! Where a node keeps the stamp that outlives its process, and not its machine's boot.
//!
//! ```text
//! $RUNTIME_DIRECTORY or /dev/shm / flotilla-USER / HASH.stamp, of the node's address, its directories and its machine's generation
//! ```
//!
//! Deleting the file is always safe. The next start then counts as a reboot.
//!
//! A stamp from when the node had other directories would go on proving those as they were then, and a
//! vouch fences nothing off. So it is deleted before the node takes part in anything. A machine that is
//! loaded from a snapshot has a new generation, so the stamp that came back with it is left behind too.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use flotilla_disk::{RealDisk, claim_folder, private_folder};
use flotilla_witness::{Place, STAMP_FILE_BYTES};
use rustix::fs::FallocateFlags;

use super::proven_date;
use crate::os::vm_generation;

pub const VARIABLE: &str = "RUNTIME_DIRECTORY";
/// `TMPFS_MAGIC` in statfs(2).
const TMPFS: u64 = 0x0102_1994;
/// No node can know that another's is of no more use, so the oldest beyond these are deleted.
const KEPT_FILES: usize = 256;
/// How much of a file's name stands for the address.
const ADDRESS_DIGITS: usize = 8;

#[derive(Debug, thiserror::Error)]
#[error("cannot keep a stamp in memory, in {}: {cause}", folder.display())]
pub struct Nowhere {
    folder: PathBuf,
    cause: io::Error,
}

/// No other process can use the stamp for as long as this value lives.
pub struct MemoryStamp {
    pub place: Place,
    pub path: PathBuf,
    /// The node last ran on this machine with other directories or in another generation, so a `stamp_dir` may be behind too.
    pub has_moved: bool,
    _lock: File,
}

fn folder() -> PathBuf {
    private_folder(VARIABLE, "/dev/shm")
}

pub fn is_on_tmpfs(path: &Path) -> io::Result<bool> {
    Ok(rustix::fs::statfs(path)?.f_type as u64 == TMPFS)
}

/// Deletes the stamps of `addr` that no process holds. Call it once the disk has been judged, so that a
/// mistaken start costs the right one no proof.
pub fn remove_left_behind(addr: &str) -> io::Result<()> {
    // No stamp is ever taken from a folder that cannot be claimed.
    let Ok(()) = claim_folder(&folder()) else { return Ok(()) };
    left_behind(&folder(), &address_digits(addr))?.into_iter().try_for_each(|path| {
        match remove(&path) {
            // Another node has made room.
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed,
        }
    })
}

fn remove(stamp: &Path) -> io::Result<()> {
    _ = fs::remove_file(proven_date::path_beside(stamp));
    fs::remove_file(stamp)
}

impl MemoryStamp {
    pub fn claim(
        addr: &str,
        data_dir: &Path,
        stamp_dir: Option<&Path>,
    ) -> Result<MemoryStamp, Nowhere> {
        let folder = folder();
        let claimed =
            file_name(addr, data_dir, stamp_dir).and_then(|it| MemoryStamp::claim_in(&folder, it));
        claimed.map_err(|cause| Nowhere { folder, cause })
    }

    fn claim_in(folder: &Path, name: String) -> io::Result<MemoryStamp> {
        claim_folder(folder)?;
        // On a disk it could be rolled back together with the log.
        if !is_on_tmpfs(folder)? {
            return Err(io::Error::other("it is not on a tmpfs"));
        }
        let path = folder.join(&name);
        if !path.exists() {
            make_room(folder)?;
        }
        let lock = File::options().create(true).append(true).open(&path)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::other(format!("another process holds {name}")),
            TryLockError::Error(error) => error,
        })?;
        // So that no later write can fail, however full the tmpfs gets.
        rustix::fs::fallocate(&lock, FallocateFlags::empty(), 0, STAMP_FILE_BYTES)?;
        let is_blank = fs::read(&path)?.iter().all(|&byte| byte == 0);
        Ok(MemoryStamp {
            has_moved: is_blank && !left_behind(folder, &name)?.is_empty(),
            place: Place { disk: Arc::new(RealDisk::new(folder)?), name },
            path,
            _lock: lock,
        })
    }
}

/// A `stamp_dir` that is given up goes on proving the disk as it was then. So that start must find no
/// proof here, and have its peers fence that disk off.
fn file_name(addr: &str, data_dir: &Path, stamp_dir: Option<&Path>) -> io::Result<String> {
    let mut name = address_digits(addr);
    for directory in [data_dir].into_iter().chain(stamp_dir) {
        let directory = PathBuf::from_iter(&std::path::absolute(directory)?);
        name += &format!("{:08x}", crc32fast::hash(directory.as_os_str().as_bytes()));
    }
    if let generation @ 1.. = vm_generation::at_start() {
        name += &format!("-{generation:x}");
    }
    Ok(name + ".stamp")
}

fn address_digits(addr: &str) -> String {
    format!("{:0ADDRESS_DIGITS$x}", crc32fast::hash(addr.as_bytes()))
}

/// The stamps that no process holds, of the address with which `name` begins.
fn left_behind(folder: &Path, name: &str) -> io::Result<Vec<PathBuf>> {
    let address = name.get(..ADDRESS_DIGITS).unwrap_or(name).as_bytes();
    let own =
        fs::read_dir(folder)?.flatten().filter(|it| it.file_name().as_bytes().starts_with(address));
    let is_free = |path: &PathBuf| {
        path.is_file() && File::open(path).is_ok_and(|file| file.try_lock().is_ok())
    };
    Ok(own.map(|entry| entry.path()).filter(is_free).collect())
}

/// Spares those of running nodes. Other nodes may be doing the same.
fn make_room(folder: &Path) -> io::Result<()> {
    let dated = |entry: fs::DirEntry| Some((entry.metadata().ok()?.modified().ok()?, entry.path()));
    let mut files: Vec<_> = fs::read_dir(folder)?.flatten().filter_map(dated).collect();
    files.retain(|(_, path)| path.extension().is_some_and(|it| it == "stamp"));
    files.sort();
    for (_, path) in files.iter().rev().skip(KEPT_FILES - 1) {
        if File::open(path).is_ok_and(|file| file.try_lock().is_ok()) {
            _ = remove(path);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{PermissionsExt, symlink};
    use std::time::SystemTime;

    use super::*;

    fn refusal(folder: &Path) -> String {
        MemoryStamp::claim_in(folder, "a.stamp".into()).err().expect("it is refused").to_string()
    }

    #[test]
    fn a_stamp_is_not_kept_in_a_folder_that_others_could_write() {
        let root = tempfile::tempdir_in("/dev/shm").unwrap();
        let [folder, link] = ["folder", "link"].map(|name| root.path().join(name));
        MemoryStamp::claim_in(&folder, "a.stamp".into()).unwrap();
        symlink(&folder, &link).unwrap();
        assert!(refusal(&link).contains("not private"));
        fs::set_permissions(&folder, fs::Permissions::from_mode(0o777)).unwrap();
        assert!(refusal(&folder).contains("not private"));
    }

    #[test]
    fn a_stamp_is_not_kept_on_a_disk() {
        let beside_the_build = std::env::current_exe().unwrap();
        let root = tempfile::tempdir_in(beside_the_build.parent().unwrap()).unwrap();
        assert!(refusal(&root.path().join("folder")).contains("not on a tmpfs"));
    }

    #[test]
    fn a_change_of_either_directory_leaves_behind_the_stamps_of_that_address_alone() {
        let root = tempfile::tempdir_in("/dev/shm").unwrap();
        let folder = root.path().join("folder");
        let name =
            |addr, data_dir, stamp_dir| file_name(addr, Path::new(data_dir), stamp_dir).unwrap();
        let earlier = [name("a", "/data", None), name("b", "/data", None)];
        earlier
            .iter()
            .for_each(|it| assert!(!MemoryStamp::claim_in(&folder, it.clone()).unwrap().has_moved));
        for later in [name("a", "/data", Some(Path::new("/stamps"))), name("a", "/larger", None)] {
            let stamp = MemoryStamp::claim_in(&folder, later.clone()).unwrap();
            assert!(stamp.has_moved);
            assert_eq!(left_behind(&folder, &later).unwrap(), [folder.join(&earlier[0])]);
            fs::remove_file(folder.join(later)).unwrap();
        }
    }

    #[test]
    fn two_processes_do_not_share_a_stamp() {
        let root = tempfile::tempdir_in("/dev/shm").unwrap();
        let folder = root.path().join("folder");
        let _first = MemoryStamp::claim_in(&folder, "a.stamp".into()).unwrap();
        assert!(refusal(&folder).contains("another process"));
    }

    #[test]
    fn the_oldest_stamps_make_room_for_new_ones_unless_their_nodes_run() {
        let root = tempfile::tempdir_in("/dev/shm").unwrap();
        let folder = root.path().join("folder");
        let _running = MemoryStamp::claim_in(&folder, "running.stamp".into()).unwrap();
        for name in ["running.stamp", "stopped.stamp"] {
            File::create(folder.join(name)).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        }
        (1..KEPT_FILES).for_each(|n| _ = File::create(folder.join(format!("{n}.stamp"))).unwrap());
        MemoryStamp::claim_in(&folder, "newest.stamp".into()).unwrap();
        assert!(folder.join("running.stamp").exists() && !folder.join("stopped.stamp").exists());
    }
}
