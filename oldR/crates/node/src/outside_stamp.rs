//! A stamp outside the data directory, so that a rollback of the data volume alone leaves a mark.
//!
//! It is an extra, on a disk that nobody chose for it. So it is written and synced by threads of its
//! own, for which nothing waits. It may trail the log or be missing, but never leads it.
//! Whatever goes wrong with it is logged, and the node carries on without.
//!
//! ```text
//! $CACHE_DIRECTORY or /var/tmp / flotilla-USER / CLUSTER-HASH, of the node's address and data directory
//! ```

use std::fs::{self, DirBuilder};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::{self, Thread};
use std::time::Duration;

use flotilla_disk::{Disk, File, RealDisk};
use flotilla_types::{BatchNo, ClusterId, Life};
use flotilla_witness::{STAMP_BYTES, decode_stamp, encode_stamp};

/// No node can know that another's is of no more use, so the oldest beyond these are deleted.
const KEPT_FILES: usize = 1024;
/// A power loss takes back this much, and the time of two syncs. Witnesses forget about as much.
const SYNC_PAUSE: Duration = Duration::from_millis(100);

pub struct OutsideStamp {
    path: PathBuf,
    folder: Arc<dyn Disk>,
    file: Arc<dyn File>,
    /// What it said when it was opened, if that was legible.
    pub found: Option<(Life, BatchNo)>,
}

/// Hands batch numbers to the thread that writes them.
pub struct Stamper {
    synced: Arc<AtomicU64>,
    thread: Thread,
}

impl OutsideStamp {
    pub fn open(cluster: ClusterId, addr: &str, data_dir: &Path) -> Option<OutsideStamp> {
        // systemd sets it, and may list several.
        let cache = std::env::var_os("CACHE_DIRECTORY").filter(|it| !it.is_empty());
        let cache = cache.and_then(|it| std::env::split_paths(&it).next());
        let folder = format!("flotilla-{}", rustix::process::geteuid().as_raw());
        let folder = cache.unwrap_or("/var/tmp".into()).join(folder);

        let mut hash = crc32fast::Hasher::new();
        hash.update(addr.as_bytes());
        hash.update(PathBuf::from_iter(data_dir).as_os_str().as_bytes());
        let name = format!("{cluster}-{:08x}", hash.finalize());
        OutsideStamp::open_in(&folder, &name).inspect_err(|error| warn(&folder, error)).ok()
    }

    fn open_in(folder: &Path, name: &str) -> io::Result<OutsideStamp> {
        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        let owned = fs::symlink_metadata(folder)?;
        let is_ours = owned.uid() == rustix::process::geteuid().as_raw();
        if !(owned.is_dir() && is_ours && owned.mode() & 0o077 == 0) {
            return Err(io::Error::new(
                ErrorKind::PermissionDenied,
                "it is not private to this user",
            ));
        }
        let path = folder.join(name);
        if !path.exists() {
            make_room(folder)?;
        }
        OutsideStamp::open_on(Arc::new(RealDisk::new(folder)?), name, path)
    }

    fn open_on(folder: Arc<dyn Disk>, name: &str, path: PathBuf) -> io::Result<OutsideStamp> {
        let file = match folder.open(name) {
            Err(error) if error.kind() == ErrorKind::NotFound => folder.create(name)?,
            file => file?,
        };
        let mut bytes = [0; STAMP_BYTES];
        let found = file.read_at(0, &mut bytes).ok().and_then(|()| decode_stamp(&bytes));
        Ok(OutsideStamp { path, folder, file, found })
    }

    /// Call once any suspicion is durable, and before the log goes beyond `last`.
    pub fn follow(self, life: Life, last: BatchNo) -> Option<Stamper> {
        let path = self.path.clone();
        self.try_follow(life, last).inspect_err(|error| warn(&path, error)).ok()
    }

    fn try_follow(self, life: Life, last: BatchNo) -> io::Result<Stamper> {
        let OutsideStamp { path, folder, file, found } = self;
        // Were a power loss to bring it back, it would accuse an honest disk.
        if found.is_some_and(|found| found.0 != life || found.1 > last) {
            let replaced = file.write_at(0, &encode_stamp(life, last));
            replaced.and_then(|()| file.sync()).inspect_err(|_| _ = fs::remove_file(&path))?;
        }
        // A slow sync must not hold up the next write, which outlasts anything but a power loss.
        let (written, mut is_named) = (file.clone(), false);
        let syncer = spawn_repeating("stamp-sync", path.clone(), move || {
            let named = if is_named { Ok(()) } else { folder.sync_dir("") };
            is_named = named.is_ok();
            let saved = written.sync().and(named);
            thread::sleep(SYNC_PAUSE);
            saved
        })?;
        let synced = Arc::new(AtomicU64::new(last.0));
        let latest = synced.clone();
        let thread = spawn_repeating("stamp", path, move || {
            let stamp = encode_stamp(life, BatchNo(latest.load(Ordering::Relaxed)));
            file.write_at(0, &stamp).map(|()| syncer.unpark())
        })?;
        Ok(Stamper { synced, thread })
    }
}

/// Does `work` now, and again whenever the thread has been unparked. Its first failure is logged.
fn spawn_repeating(
    name: &str,
    path: PathBuf,
    mut work: impl FnMut() -> io::Result<()> + Send + 'static,
) -> io::Result<Thread> {
    let repeat = move || {
        let mut has_failed = false;
        loop {
            if let Err(error) = work()
                && !std::mem::replace(&mut has_failed, true)
            {
                warn(&path, &error);
            }
            thread::park();
        }
    };
    Ok(thread::Builder::new().name(name.into()).spawn(repeat)?.thread().clone())
}

impl Stamper {
    /// Call it when the log has synced `batch`.
    pub fn record(&self, batch: BatchNo) {
        self.synced.store(batch.0, Ordering::Relaxed);
        self.thread.unpark();
    }
}

/// Other nodes may be doing the same.
fn make_room(folder: &Path) -> io::Result<()> {
    let dated = |entry: fs::DirEntry| Some((entry.metadata().ok()?.modified().ok()?, entry.path()));
    let mut files: Vec<_> = fs::read_dir(folder)?.flatten().filter_map(dated).collect();
    files.sort();
    files.iter().rev().skip(KEPT_FILES - 1).for_each(|(_, path)| _ = fs::remove_file(path));
    Ok(())
}

fn warn(path: &Path, error: &io::Error) {
    tracing::warn!(
        "cannot keep a stamp in {}: {error}. Only other nodes can now expose a rollback of the data volume",
        path.display()
    );
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{PermissionsExt, symlink};
    use std::time::{Instant, SystemTime};

    use flotilla_disk::SimDisk;

    use super::*;

    #[test]
    fn the_stamp_soon_outlasts_a_power_loss() {
        let open = |disk| OutsideStamp::open_on(disk, "stamp", PathBuf::new()).unwrap();
        let disk = Arc::new(SimDisk::new(0));
        let stamper = open(disk.clone()).follow(Life(7), BatchNo(0)).unwrap();
        let after_a_power_loss = || {
            let image = disk.image();
            image.power_loss();
            open(Arc::new(image)).found
        };
        for batch in (1..=5).map(BatchNo) {
            stamper.record(batch);
            let began = Instant::now();
            while (0..20).any(|_| after_a_power_loss() != Some((Life(7), batch))) {
                assert!(began.elapsed() < Duration::from_secs(20), "{batch} was never synced");
                thread::sleep(SYNC_PAUSE / 10);
            }
        }
    }

    #[test]
    fn a_folder_that_others_could_write_is_not_used() {
        let root = tempfile::tempdir().unwrap();
        let [folder, link] = ["folder", "link"].map(|name| root.path().join(name));
        OutsideStamp::open_in(&folder, "stamp").unwrap();
        symlink(&folder, &link).unwrap();
        assert!(OutsideStamp::open_in(&link, "stamp").is_err());
        fs::set_permissions(&folder, fs::Permissions::from_mode(0o777)).unwrap();
        assert!(OutsideStamp::open_in(&folder, "stamp").is_err());
    }

    #[test]
    fn the_oldest_stamps_make_room_for_new_ones() {
        let root = tempfile::tempdir().unwrap();
        let folder = root.path().join("folder");
        let oldest = OutsideStamp::open_in(&folder, "oldest").unwrap();
        oldest.file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
        (1..KEPT_FILES).for_each(|n| _ = fs::File::create(folder.join(n.to_string())).unwrap());
        OutsideStamp::open_in(&folder, "newest").unwrap();
        assert_eq!(fs::read_dir(&folder).unwrap().count(), KEPT_FILES);
        assert!(!oldest.path.exists());
    }
}
