//! A safeguard that the operator has named either works or stops the node.
//!
//! One that a node merely looks for, in its usual place, may be missing. `status` shows which it has.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use flotilla_disk::{claim_folder, named_folder, users_folder};
use flotilla_placement::NodeInfo;
use flotilla_proto::v1::Safeguards;
use rustix::fs::Access;

use super::memory_stamp::{self, MemoryStamp, Nowhere, is_on_tmpfs};
use super::never_restored;
use crate::Config;
use crate::os::vm_generation::{self, NoCounter};

#[derive(Debug, thiserror::Error)]
pub enum SafeguardError {
    #[error(
        "{0}, though FLOTILLA_VMCLOCK names it. Give the node that device, or unset the variable, after \
         which the node cannot tell if its machine is reverted with its memory"
    )]
    VmClock(&'static NoCounter),
    #[error(
        "{0}. Have RUNTIME_DIRECTORY name a folder on a tmpfs that outlives the process, or unset it"
    )]
    MemoryStamp(String),
    #[error(
        "cannot keep the record of this machine's cluster in {}: {}. Have CACHE_DIRECTORY name a writable \
         folder outside the data volume, or unset it", .0.display(), .1
    )]
    Record(PathBuf, io::Error),
    #[error("{name} is {}, which {trouble}. Name a folder on another disk, or leave it out", path.display())]
    Misplaced { name: &'static str, path: PathBuf, trouble: &'static str },
    #[error(
        "--rack is {named:?}, but this node joined with the rack {seated:?}, by which its replicas are placed. \
         Start it with that rack or with none. To change its rack, add a new node and decommission this one"
    )]
    Rack { named: String, seated: String },
    #[error("cannot look at a safeguard's folder: {0}")]
    Io(#[from] io::Error),
}

/// Call once the data directory and `stamp_dir` exist. Returns the safeguards that the node has.
pub fn check(
    data_dir: &Path,
    config: &Config,
    memory_stamp: Result<&MemoryStamp, &Nowhere>,
) -> Result<Safeguards, SafeguardError> {
    let stamp_dir = config.stamp_dir();
    match vm_generation::check() {
        Err(trouble) if trouble.is_named => return Err(SafeguardError::VmClock(trouble)),
        Err(trouble) if !trouble.is_usual() => tracing::warn!(
            "{trouble}. So this node cannot tell if its machine is reverted with its memory, which can \
             lose writes. Let the node's user read that device"
        ),
        _ => {}
    }
    match memory_stamp {
        Err(nowhere) if named_folder(memory_stamp::VARIABLE).is_some() => {
            return Err(SafeguardError::MemoryStamp(nowhere.to_string()));
        }
        Err(nowhere) => tracing::warn!(
            "{nowhere}. Unless `stamp_dir` is set, each restart of this node counts as a reboot, and waits \
             for both peers of each shard. Set RUNTIME_DIRECTORY to a folder on a tmpfs that outlives the process"
        ),
        Ok(_) => {}
    }
    if let Some(root) = named_folder("CACHE_DIRECTORY") {
        check_record_folder(&users_folder(&root), data_dir)?;
    }
    if config.disk_never_restored {
        let folder = never_restored::folder();
        check_record_folder(&folder, data_dir)?;
        check_outlasts_a_reboot("the folder for disk_never_restored", &folder, data_dir)?;
    }
    stamp_dir.map_or(Ok(()), |it| check_stamp_dir(it, data_dir))?;
    Ok(Safeguards {
        memory_stamp: memory_stamp.is_ok(),
        stamp_dir: stamp_dir.is_some(),
        vmclock: vm_generation::check().is_ok(),
        disk_never_restored: false,
        torn_log: false,
        waits_after_reboot: stamp_dir.is_none() || config.strict_rejoin,
    })
}

fn check_record_folder(folder: &Path, data_dir: &Path) -> Result<(), SafeguardError> {
    let is_writable = || Ok(rustix::fs::access(folder, Access::WRITE_OK)?);
    let claimed = claim_folder(folder).and_then(|()| is_writable());
    claimed.map_err(|error| SafeguardError::Record(folder.into(), error))?;
    check_outside("CACHE_DIRECTORY", folder.parent().unwrap_or(folder), data_dir)
}

fn check_outlasts_a_reboot(
    name: &'static str,
    path: &Path,
    data_dir: &Path,
) -> Result<(), SafeguardError> {
    if is_on_tmpfs(path)? && !is_on_tmpfs(data_dir)? {
        let trouble = "is on a tmpfs, and would prove nothing after a reboot";
        return Err(SafeguardError::Misplaced { name, path: path.into(), trouble });
    }
    Ok(())
}

fn check_outside(name: &'static str, path: &Path, data_dir: &Path) -> Result<(), SafeguardError> {
    if fs::canonicalize(path)?.starts_with(fs::canonicalize(data_dir)?)
        && is_one_file_system(path, data_dir)?
    {
        let trouble = "is inside the data directory, and would be restored or lost with it";
        return Err(SafeguardError::Misplaced { name, path: path.into(), trouble });
    }
    Ok(())
}

fn check_stamp_dir(path: &Path, data_dir: &Path) -> Result<(), SafeguardError> {
    let name = "stamp_dir";
    check_outside(name, path, data_dir)?;
    check_outlasts_a_reboot(name, path, data_dir)?;
    // It still works where only files are ever restored, and no node can know whether that is so.
    if is_one_file_system(path, data_dir)? {
        tracing::warn!(
            "stamp_dir is on the data directory's file system. If that is ever restored from a snapshot or \
             an image, writes can be lost. See that the other disk is mounted"
        );
    }
    Ok(())
}

fn is_one_file_system(one: &Path, other: &Path) -> io::Result<bool> {
    Ok(one.metadata()?.dev() == other.metadata()?.dev())
}

/// A seat keeps the rack with which it was taken, so naming another would keep no replicas apart.
pub fn check_rack(named: &str, seat: &NodeInfo) -> Result<(), SafeguardError> {
    match named.is_empty() || named == seat.rack {
        true => Ok(()),
        false => Err(SafeguardError::Rack { named: named.into(), seated: seat.rack.clone() }),
    }
}
