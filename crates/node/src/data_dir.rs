//! The data directory: whose it is, and that only one process uses it.
//!
//! ```text
//! lock                    held by the running node
//! identity, seal, stamp   its life and tripwires, in the witness's custody
//! membership              the node's seat and map, kept by the control plane
//! wal/                    the shared log
//! state/                  the engine
//! set-aside/              the files of earlier lives, until the node is whole again
//! ```

use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use flotilla_control::{ControlError, FOUNDING_FILE, MEMBERSHIP_FILE, stored_map};
use flotilla_disk::{Disk, RealDisk};
use flotilla_types::{BatchNo, Life, ShardId};
use flotilla_witness::{Custody, CustodyError, SET_ASIDE, Safeguards, StampFiles, Suspicion};
use parking_lot::Mutex;

const ENGINE: &str = "state";
/// What belongs to one life. The seat outlasts it.
const DATA: [&str; 2] = [flotilla_wal::DIRECTORY, ENGINE];

#[derive(Debug, thiserror::Error)]
pub enum DataDirError {
    #[error("it is in use by another process. Give each node a directory of its own")]
    InUse,
    #[error(
        "it cannot be trusted, and a cluster of under three nodes has no majority to refill it. \
         It was left untouched: restore a backup"
    )]
    Irreplaceable,
    #[error(transparent)]
    Custody(#[from] CustodyError),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Locked for as long as this value lives.
#[derive(Debug)]
pub struct DataDir {
    pub disk: Arc<RealDisk>,
    pub life: Life,
    /// Why the node must rejoin its groups strictly, as found at the start.
    pub suspicion: Option<Suspicion>,
    pub must_reach: BatchNo,
    custody: Mutex<Custody>,
    _lock: File,
}

impl DataDir {
    /// Creates the directory if need be. If it was condemned, begins a new life in it.
    pub fn open(
        path: &Path,
        safeguards: &Safeguards,
    ) -> Result<(DataDir, StampFiles), DataDirError> {
        let disk = Arc::new(RealDisk::new(path)?);
        let lock = File::options().create(true).append(true).open(path.join("lock"))?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => DataDirError::InUse,
            TryLockError::Error(error) => error.into(),
        })?;
        let (custody, stamps) = match Custody::open(disk.clone(), &DATA, safeguards) {
            Err(CustodyError::Nameless) => {
                set_aside(&disk)?;
                Custody::open(disk.clone(), &DATA, safeguards)?
            }
            opened => opened?,
        };
        let life = custody.life();
        let suspicion = custody.suspicion();
        let must_reach = custody.must_reach();
        let custody = Mutex::new(custody);
        Ok((DataDir { disk, life, suspicion, must_reach, custody, _lock: lock }, stamps))
    }

    pub fn engine_path(&self) -> PathBuf {
        self.disk.root().join(ENGINE)
    }

    /// The node is a full member of all its groups. `refilled` says that this life took over a
    /// seat: one that founded or joined afresh holds no copy of what was set aside.
    pub fn on_healed(&self, refilled: bool) -> io::Result<()> {
        if self.suspicion.is_some() {
            self.custody.lock().rejoined()?;
            tracing::info!("every group has been rejoined");
        }
        if refilled {
            match self.disk.remove(SET_ASIDE) {
                Ok(()) => {
                    tracing::info!("every shard is whole again, so the old files are deleted")
                }
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}

/// Ends the directory's life, so that the next start sets its files aside.
pub fn condemn(disk: &RealDisk) -> Result<(), DataDirError> {
    match stored_map(disk) {
        Ok(Some(map)) if map.replicas(ShardId::DIRECTORY).len() < 3 => {
            Err(DataDirError::Irreplaceable)
        }
        _ => Ok(flotilla_witness::condemn(disk)?),
    }
}

fn set_aside(disk: &RealDisk) -> Result<(), DataDirError> {
    condemn(disk)?;
    // A new life founds nothing.
    let mut names = [&DATA[..], &[FOUNDING_FILE]].concat();
    if let Err(ControlError::Damaged(_)) = stored_map(disk) {
        names.push(MEMBERSHIP_FILE);
    }
    let kept_in = disk.root().join(flotilla_witness::set_aside(disk, &names)?);
    tracing::warn!(kept_in = %kept_in.display(), "the old files cannot be trusted, so peers will refill this node");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open(path: &Path) -> Result<DataDir, DataDirError> {
        DataDir::open(path, &Safeguards::default()).map(|(data_dir, _)| data_dir)
    }

    #[test]
    fn a_directory_keeps_its_life_and_admits_one_node_at_a_time() {
        let path = tempfile::tempdir().unwrap();
        let first = open(path.path()).unwrap();
        assert!(matches!(open(path.path()), Err(DataDirError::InUse)));
        let life = first.life;
        drop(first);
        assert_eq!(open(path.path()).unwrap().life, life);
    }

    #[test]
    fn data_without_an_identity_is_kept_until_it_has_been_refilled() {
        let path = tempfile::tempdir().unwrap();
        std::fs::create_dir(path.path().join(ENGINE)).unwrap();
        let data_dir = open(path.path()).unwrap();
        let kept = path.path().join("set-aside/1/state");
        data_dir.on_healed(false).unwrap();
        assert!(kept.exists() && !data_dir.engine_path().exists());
        data_dir.on_healed(true).unwrap();
        assert!(!kept.exists());
    }
}
