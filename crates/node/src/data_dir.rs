//! The data directory: whose it is, which format it has, and that only one process uses it.
//!
//! ```text
//! lock       held by the running node
//! identity   | format version: 4 | life: 8 |, little-endian, in a checksummed file
//! wal/       the shared log
//! state/     the engine
//! ```
//!
//! The control plane keeps its own files beside these.

use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use flotilla_disk::{RealDisk, read_checked, write_atomic};
use flotilla_types::Life;

const FORMAT: u32 = 1;
const IDENTITY: &str = "identity";
const ENGINE: &str = "state";

#[derive(Debug, thiserror::Error)]
pub enum DataDirError {
    #[error("it is in use by another process. Give each node a directory of its own")]
    InUse,
    #[error(
        "it has format {0}, and this version reads only format {FORMAT}. It was left untouched"
    )]
    Format(u32),
    #[error("it holds data, but its identity file is missing or damaged")]
    Nameless,
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Locked for as long as this value lives.
#[derive(Debug)]
pub struct DataDir {
    pub disk: Arc<RealDisk>,
    pub life: Life,
    _lock: File,
}

impl DataDir {
    /// Creates the directory if need be.
    pub fn open(path: &Path) -> Result<DataDir, DataDirError> {
        let disk = Arc::new(RealDisk::new(path)?);
        let lock = File::options().create(true).append(true).open(path.join("lock"))?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => DataDirError::InUse,
            TryLockError::Error(error) => error.into(),
        })?;
        let life = match read_checked(&*disk, IDENTITY) {
            Ok(Some(identity)) => read_life(&identity)?,
            Ok(None) if !path.join(ENGINE).exists() => begin_life(&disk)?,
            Err(error) if error.kind() != ErrorKind::InvalidData => return Err(error.into()),
            Ok(None) | Err(_) => return Err(DataDirError::Nameless),
        };
        Ok(DataDir { disk, life, _lock: lock })
    }

    pub fn engine_path(&self) -> PathBuf {
        self.disk.root().join(ENGINE)
    }
}

fn read_life(identity: &[u8]) -> Result<Life, DataDirError> {
    let (format, life) = identity.split_first_chunk().ok_or(DataDirError::Nameless)?;
    match u32::from_le_bytes(*format) {
        FORMAT => Ok(Life(u64::from_le_bytes(life.try_into().or(Err(DataDirError::Nameless))?))),
        other => Err(DataDirError::Format(other)),
    }
}

fn begin_life(disk: &RealDisk) -> io::Result<Life> {
    let life = Life(rand::random());
    write_atomic(disk, IDENTITY, &[&FORMAT.to_le_bytes()[..], &life.0.to_le_bytes()].concat())?;
    Ok(life)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_directory_keeps_its_life_and_admits_one_node_at_a_time() {
        let path = tempfile::tempdir().unwrap();
        let first = DataDir::open(path.path()).unwrap();
        assert!(matches!(DataDir::open(path.path()), Err(DataDirError::InUse)));
        let life = first.life;
        drop(first);
        assert_eq!(DataDir::open(path.path()).unwrap().life, life);
    }

    #[test]
    fn a_later_format_is_refused() {
        let path = tempfile::tempdir().unwrap();
        write_atomic(&RealDisk::new(&path).unwrap(), IDENTITY, &[2, 0, 0, 0, 9]).unwrap();
        assert!(matches!(DataDir::open(path.path()), Err(DataDirError::Format(2))));
    }

    #[test]
    fn data_is_never_given_a_new_identity() {
        let path = tempfile::tempdir().unwrap();
        std::fs::create_dir(path.path().join(ENGINE)).unwrap();
        assert!(matches!(DataDir::open(path.path()), Err(DataDirError::Nameless)));
    }
}
