//! The data directory: whose it is, and that only one process uses it.
//!
//! ```text
//! lock                    held by the running node
//! identity, stamp         its incarnation and how far its log is synced, in the witness's custody
//! stamp-places            where its other stamps are
//! torn-log                there while a log that ended in part of a write is unconfirmed
//! giving-up               the list of losses that an operator has accepted, until the damage is gone
//! membership, seat        the node's seat and map, kept by the control plane
//! wal/                    the shared log
//! state/                  the engine
//! audit/                  the audit log
//! set-aside/              files that could not be read, until the node is whole again
//! given-up/               writes that a vouch may have lost, until an operator deletes them
//! strays/                 others' files from wal/ and state/, while a new incarnation makes those anew
//! ```

mod foreign_files;

use std::fs::{self, File, Permissions, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use flotilla_control::{
    Contents, ControlError, FOUNDING_FILE, MEMBERSHIP_FILE, founding_map, stored_map,
};
use flotilla_disk::{Disk, RealDisk};
use flotilla_multiraft::SalvageError;
use flotilla_placement::{ClusterMap, NodeState};
use flotilla_shard::EngineError;
use flotilla_types::{BatchNo, Incarnation, ShardId, TooNew};
use flotilla_witness::set_aside::{self, Cleared};
use flotilla_witness::{
    Condemned, Custody, CustodyError, LogEnd, Safeguards, StampFiles, Suspicion,
};
use parking_lot::Mutex;

use self::foreign_files::in_the_way;
use crate::Config;
use crate::lifecycle::engine;

pub const ENGINE: &str = "state";
/// Marks an engine that the next incarnation must not take over.
const ENGINE_CONDEMNED: &str = "state/CONDEMNED";
const DATA: [&str; 2] = [flotilla_wal::DIRECTORY, ENGINE];

#[derive(Debug, thiserror::Error)]
pub enum DataDirError {
    #[error("it is from a history that a recovery gave up: empty it, and the node is refilled")]
    Abandoned,
    #[error("it is in use by another process. Give each node a directory of its own")]
    InUse,
    #[error(
        "its {ENGINE}/ was written by RocksDB, which this version cannot read. It was left untouched: \
         run the version of Flotilla that wrote it"
    )]
    RocksDb,
    #[error(
        "it cannot be trusted, and a cluster of under three nodes has no majority to refill it. \
         It was left untouched. If the cluster has grown since this disk was current, start its other \
         nodes, name them in --join, and start this one again. Otherwise restore a backup into a new \
         cluster, which loses all later writes"
    )]
    Irreplaceable,
    #[error(
        "its {0}/ is missing or empty, and a cluster of under three nodes has no majority to refill it. \
         It was left untouched: put that folder back. Restoring a backup instead loses all later writes"
    )]
    Incomplete(&'static str),
    #[error(
        "its `{MEMBERSHIP_FILE}` is damaged, and its cluster began with under three nodes. It was left \
         untouched. If the cluster has another node, move that file away, and this node fetches it \
         again. Otherwise restore a backup into a new cluster, which loses all later writes"
    )]
    Unplaced,
    #[error(
        "it holds {0:?}, which Flotilla did not write and would have to replace. That was left untouched: \
         move it away, or give the node a directory of its own"
    )]
    Foreign(PathBuf),
    #[error("it has {0}. It was left untouched: run the version of Flotilla that wrote it")]
    TooNew(TooNew),
    #[error(transparent)]
    Custody(#[from] CustodyError),
    #[error("cannot take over the files of its last incarnation: {0}")]
    Salvage(#[from] SalvageError),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// What is wrong with a directory that is condemned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// It may have forgotten entries or votes. What it does hold is still a copy of its shards.
    Log,
    /// The engine is of no use either, though it may open.
    Engine,
}

/// Locked for as long as this value lives.
#[derive(Debug)]
pub struct DataDir {
    pub disk: Arc<RealDisk>,
    pub incarnation: Incarnation,
    pub must_reach: BatchNo,
    /// See [`Custody::stamped`].
    pub stamped: BatchNo,
    /// A folder that this incarnation has written to, and that is now missing or empty.
    pub absent: Option<&'static str>,
    /// How `membership` is damaged, if it is.
    pub unplaced: Option<String>,
    /// It had neither a map nor a log.
    pub was_blank: bool,
    pub custody: Arc<Mutex<Custody>>,
    _lock: File,
}

impl DataDir {
    /// Creates the directory if need be. If it was condemned, begins a new incarnation in it.
    pub fn open(
        path: &Path,
        safeguards: &Safeguards,
        config: &Config,
    ) -> Result<(DataDir, StampFiles), DataDirError> {
        let (disk, lock) = lock(path)?;
        check_format(&disk)?;
        if !path.join("identity").try_exists()? {
            refuse_foreign_files(path)?;
        }
        keep_from_other_users(path);
        if path.join(ENGINE_CONDEMNED).try_exists()? {
            condemn(&disk, Doubt::Engine)?;
        }
        let (custody, stamps) = match Custody::open(disk.clone(), &DATA, safeguards) {
            Err(CustodyError::Nameless) => reincarnate(&disk, safeguards, config)?,
            opened => opened?,
        };
        let incarnation = custody.incarnation();
        let stamped = custody.stamped();
        let absent = absent_folder(&disk, &custody)?;
        // Whatever the stamp says, this incarnation must not carry on with a fresh log.
        let least = BatchNo((absent == Some(flotilla_wal::DIRECTORY)).into());
        let must_reach = custody.must_reach().max(least);
        let map = stored_map(&*disk);
        let was_blank = !custody.has_log() && matches!(map, Ok(None));
        let unplaced = match map {
            Err(ControlError::Damaged(damage)) => Some(damage),
            _ => None,
        };
        let custody = Arc::new(Mutex::new(custody));
        Ok((
            DataDir {
                disk,
                incarnation,
                must_reach,
                stamped,
                absent,
                unplaced,
                was_blank,
                custody,
                _lock: lock,
            },
            stamps,
        ))
    }

    /// Why the node must rejoin its groups strictly, now that its log is known to end so.
    pub fn suspicion(&self, end: LogEnd, stamps: &mut StampFiles) -> io::Result<Option<Suspicion>> {
        let mut custody = self.custody.lock();
        custody.note_log()?;
        custody.judge(end, stamps)
    }

    /// Call once the engine and the log are open.
    pub fn put_back_strays(&self) {
        if let Err(error) = foreign_files::put_back(self.disk.root()) {
            tracing::warn!(%error, "files that Flotilla did not write are left in strays/");
        }
    }

    /// Call before the host starts. A new incarnation has no log until then.
    pub fn contents(&self) -> io::Result<Contents> {
        let names = self.disk.list("")?;
        let holds = |name| names.iter().any(|it| it == name);
        Ok(if holds(flotilla_wal::DIRECTORY) {
            Contents::Replicas
        } else if holds(ENGINE) || holds(set_aside::DIRECTORY) {
            Contents::Remains
        } else {
            Contents::Nothing
        })
    }

    /// The node is a full member of all its groups. `refilled` says that this incarnation took over a
    /// seat: one that founded or joined afresh holds no copy of what was set aside.
    pub fn on_healed(&self, refilled: bool) -> io::Result<()> {
        self.custody.lock().rejoined()?;
        if refilled && let Some(foreign) = foreign_files::among_set_aside(self.disk.root())? {
            tracing::warn!(
                ?foreign,
                "set-aside/ holds a file that Flotilla did not write, so it is kept until you delete it"
            );
        } else if refilled {
            match set_aside::clear(&*self.disk)? {
                Cleared::Nothing => {}
                Cleared::Deleted => {
                    tracing::info!("every shard is whole again, so the old files are deleted")
                }
                Cleared::Kept => tracing::warn!(
                    "the files in set-aside/ are another node's, or a recovery went on without them, so they are kept until you delete them"
                ),
            }
        }
        Ok(())
    }
}

/// Creates the directory if need be. It is locked for as long as the file is open.
pub fn lock(path: &Path) -> Result<(Arc<RealDisk>, File), DataDirError> {
    let disk = Arc::new(RealDisk::new(path)?);
    let lock = File::options().create(true).append(true).open(path.join("lock"))?;
    lock.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => DataDirError::InUse,
        TryLockError::Error(error) => error.into(),
    })?;
    Ok((disk, lock))
}

/// Another version's files would look damaged or empty to this one, which would then replace them.
fn check_format(disk: &RealDisk) -> Result<(), DataDirError> {
    flotilla_witness::check_format(disk)?;
    // In case `identity` is damaged.
    if let Err(ControlError::TooNew(error)) = stored_map(disk) {
        return Err(DataDirError::TooNew(error));
    }
    // Release 0.3 was stopped while it gave this disk up. Its map no longer shows that it is of another history.
    if disk.root().join("identity.abandoned").try_exists()? {
        return Err(DataDirError::Abandoned);
    }
    let names = match disk.list(ENGINE) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        listed => listed?,
    };
    let is_rocksdbs = |name: &String| name == "CURRENT" || name.ends_with(".sst");
    if names.iter().any(is_rocksdbs) { Err(DataDirError::RocksDb) } else { Ok(()) }
}

fn refuse_foreign_files(root: &Path) -> Result<(), DataDirError> {
    in_the_way(root)?.map_or(Ok(()), |path| Err(DataDirError::Foreign(path)))
}

/// Earlier releases let everyone read these folders. Only their owner can change that, and a node that
/// runs as another user of their group must still start.
fn keep_from_other_users(root: &Path) {
    for folder in DATA.into_iter().chain([set_aside::DIRECTORY]).map(|name| root.join(name)) {
        let Ok(mode) = folder.metadata().map(|it| it.permissions().mode()) else { continue };
        if mode & 0o007 != 0
            && let Err(error) = fs::set_permissions(&folder, Permissions::from_mode(mode & !0o007))
        {
            tracing::warn!(?folder, %error, "other users can read this folder");
        }
    }
}

/// `None` if there is no such folder.
fn has_files(disk: &RealDisk, folder: &str) -> io::Result<Option<bool>> {
    match disk.list(folder) {
        Ok(names) => Ok(Some(names.iter().any(|name| name != "lost+found"))),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error),
    }
}

/// An incarnation makes its engine first and then its log, which never exists without a segment.
fn absent_folder(disk: &RealDisk, custody: &Custody) -> io::Result<Option<&'static str>> {
    let (log, engine) = (has_files(disk, flotilla_wal::DIRECTORY)?, has_files(disk, ENGINE)?);
    // The stamp may have gone with the log, or before it.
    let is_disturbed = custody.suspicion() == Some(Suspicion::Restored);
    let has_run = log.is_some() || custody.has_log() || (is_disturbed && engine == Some(true));
    let mut folders = DATA.into_iter().zip([log, engine]);
    Ok(folders.find(|&(_, has_files)| has_run && has_files != Some(true)).map(|(name, _)| name))
}

/// Whether a node of this cluster can give up its replicas, and leave a majority to refill it.
pub fn can_refill(map: &ClusterMap) -> bool {
    // After a recovery, the map names lost nodes until others have joined.
    let seats = map.replicas(ShardId::DIRECTORY).iter().filter_map(|&node| map.node(node));
    seats.filter(|seat| seat.state != NodeState::Removed).count() >= 3
}

/// Ends the directory's incarnation, so that the next start begins another.
pub fn condemn(disk: &RealDisk, doubt: Doubt) -> Result<(), DataDirError> {
    let is_small = |map: Option<ClusterMap>| map.is_some_and(|map| !can_refill(&map));
    match stored_map(disk).map(is_small) {
        Ok(true) => return Err(DataDirError::Irreplaceable),
        Err(_) if founding_map(disk).is_ok_and(is_small) => return Err(DataDirError::Unplaced),
        _ => {}
    }
    if doubt == Doubt::Engine {
        disk.create_dir(ENGINE)?;
        disk.create(ENGINE_CONDEMNED)?;
        disk.sync_dir(ENGINE)?;
    }
    Ok(flotilla_witness::condemn(disk)?)
}

/// Begins a new incarnation, which keeps every replica that can be read, in quarantine.
fn reincarnate(
    disk: &Arc<RealDisk>,
    safeguards: &Safeguards,
    config: &Config,
) -> Result<(Custody, StampFiles), DataDirError> {
    refuse_foreign_files(disk.root())?;
    condemn(disk, Doubt::Log)?;
    foreign_files::shelter(disk)?;
    let map = stored_map(&**disk);
    if let Ok(None) = map {
        // Nothing says which cluster this data belongs to.
        DATA.into_iter().try_for_each(|name| set_aside::put(&**disk, name))?;
    } else if disk.root().join(ENGINE_CONDEMNED).try_exists()? {
        set_aside::put(&**disk, ENGINE)?;
    }
    // A new incarnation founds nothing.
    match disk.remove(FOUNDING_FILE) {
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        removed => removed?,
    }
    let finds_log = has_files(disk, flotilla_wal::DIRECTORY)? == Some(true);
    let (last, mut reach) = (Condemned::read(disk.clone(), finds_log), None);
    let (mut custody, stamps) = Custody::reincarnate(disk.clone(), safeguards, |incarnation| {
        let salvage = || {
            let engine = engine::open(disk, config, Arc::default())?;
            let last = last.map(|it| it.incarnation);
            flotilla_multiraft::salvage(&**disk, &*engine, last, incarnation)
        };
        reach = match salvage() {
            Err(SalvageError::Engine(damage @ EngineError::Damaged(_))) => {
                tracing::warn!("{damage}");
                set_aside::put(&**disk, ENGINE)?;
                salvage()?
            }
            salvaged => salvaged?,
        };
        Ok::<_, DataDirError>(())
    })?;
    if let Err(ControlError::Damaged(_)) = map {
        set_aside::put(&**disk, MEMBERSHIP_FILE)?;
    }
    let has_set_aside = set_aside::exists(&**disk)?;
    if let Some(last) = last.filter(|it| reach.is_some_and(|reach| it.is_all_kept(reach))) {
        custody.note_old_copy_of(last.incarnation);
    }
    tracing::warn!(
        set_aside = has_set_aside,
        "the old files cannot be trusted, so their replicas are quarantined until peers refill this node"
    );
    Ok((custody, stamps))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open(path: &Path) -> Result<DataDir, DataDirError> {
        DataDir::open(path, &Safeguards::default(), &Config::default())
            .map(|(data_dir, _)| data_dir)
    }

    #[test]
    fn a_directory_keeps_its_incarnation_and_admits_one_node_at_a_time() {
        let path = tempfile::tempdir().unwrap();
        let first = open(path.path()).unwrap();
        assert!(matches!(open(path.path()), Err(DataDirError::InUse)));
        let incarnation = first.incarnation;
        drop(first);
        assert_eq!(open(path.path()).unwrap().incarnation, incarnation);
    }

    #[test]
    fn data_of_no_known_cluster_is_kept_until_it_has_been_refilled() {
        let path = tempfile::tempdir().unwrap();
        std::fs::create_dir(path.path().join(flotilla_wal::DIRECTORY)).unwrap();
        let data_dir = open(path.path()).unwrap();
        let kept = path.path().join("set-aside/1-wal");
        data_dir.on_healed(false).unwrap();
        assert!(kept.exists());
        data_dir.on_healed(true).unwrap();
        assert!(!kept.exists());
    }
}
