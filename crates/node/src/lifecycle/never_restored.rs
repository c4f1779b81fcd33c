//! `disk_never_restored`: an operator's standing word that this node's disk is never put back to a copy.
//!
//! ```text
//! $CACHE_DIRECTORY or /var/tmp / flotilla-UID / hash of the address .never-restored
//! file = "1 CLUSTER NODE INCARNATION MACHINE PATH", checksummed
//! ```
//!
//! A configuration may be copied anywhere, so the setting alone counts for nothing. The node writes this *declaration*
//! only while its disk is known to be current. A later start that finds the very same one may vouch for itself. Any
//! other start deletes it, and is judged as if the setting were off. Deleting the file is always safe.

use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use flotilla_control::LocalNode;
use flotilla_disk::{Disk, RealDisk, claim_folder, private_folder, read_checked, write_atomic};
use flotilla_multiraft::Identity;
use flotilla_types::ClusterId;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::machine_name::ThisMachine;
use crate::api::local::Local;

/// A wait must be seen twice, since the peers that are up are heard only once the absent ones have had their time.
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Something may clean the folder.
const CHECK_EVERY: Duration = Duration::from_secs(10);

pub fn folder() -> PathBuf {
    private_folder("CACHE_DIRECTORY", "/var/tmp")
}

/// What a declaration is about. It is void for any other.
#[derive(Clone)]
pub struct Subject(Vec<u8>);

impl Subject {
    pub fn new(
        cluster: ClusterId,
        Identity { node, incarnation }: Identity,
        machine: &ThisMachine,
        data_dir: &Path,
    ) -> io::Result<Subject> {
        let names = format!("1 {cluster} {node} {incarnation} {} ", machine.name(true));
        Ok(Subject([names.as_bytes(), data_dir.canonicalize()?.as_os_str().as_bytes()].concat()))
    }
}

pub struct Declaration {
    folder: PathBuf,
    name: String,
    is_set: bool,
    /// Whether this start has shown no sign of a snapshot, or of another directory.
    may_stand: bool,
    is_in_force: AtomicBool,
}

impl Declaration {
    pub fn new(folder: PathBuf, addr: &str, is_set: bool, has_moved: bool) -> Declaration {
        let name = format!("{:08x}.never-restored", crc32fast::hash(addr.as_bytes()));
        let may_stand = is_set && !has_moved;
        Declaration { folder, name, is_set, may_stand, is_in_force: false.into() }
    }

    /// Whether the node would vouch for itself if its machine rebooted now.
    pub fn is_in_force(&self) -> bool {
        self.is_in_force.load(Relaxed)
    }

    /// Call before the node takes part in anything. From then on, the disk of a void declaration is an old one.
    pub fn review(&self, subject: &Subject) -> io::Result<()> {
        // No declaration is ever taken from a folder that cannot be claimed.
        let Ok(()) = claim_folder(&self.folder) else { return Ok(()) };
        if self.may_stand && self.is_of(subject) {
            self.is_in_force.store(true, Relaxed);
            return Ok(());
        }
        let disk = RealDisk::new(&self.folder)?;
        match disk.remove(&self.name) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            // It cannot have written one there either.
            Err(error) if error.kind() == ErrorKind::ReadOnlyFilesystem && !self.is_set => Ok(()),
            removed => removed.and_then(|()| disk.sync_dir("")),
        }
    }

    fn is_of(&self, subject: &Subject) -> bool {
        let stored = read_checked(&RealDisk::for_reading(&self.folder), &self.name);
        stored.is_ok_and(|it| it.is_some_and(|it| it == subject.0))
    }

    /// Call only once the disk is known to be current.
    fn make(&self, subject: &Subject) -> io::Result<()> {
        let made = claim_folder(&self.folder).and_then(|()| match self.is_of(subject) {
            true => Ok(()),
            false => write_atomic(&RealDisk::new(&self.folder)?, &self.name, &subject.0),
        });
        self.is_in_force.store(made.is_ok(), Relaxed);
        made
    }

    /// Vouches for this start if that is needed, and then keeps the declaration for the next.
    pub async fn keep(self: Arc<Self>, subject: Subject, local: Local) -> Option<()> {
        if !self.is_set {
            return None;
        }
        self.await_current_disk(&local).await;
        let mut has_failed = false;
        loop {
            let (this, subject) = (self.clone(), subject.clone());
            let made = spawn_blocking(move || this.make(&subject)).await.ok()?;
            if let Some(error) = made.as_ref().err().filter(|_| !has_failed) {
                tracing::error!(
                    "cannot record `disk_never_restored` in {}: {error}. Until it can, this node waits for \
                     its peers after a reboot",
                    self.folder.display()
                );
            }
            has_failed = made.is_err();
            sleep(CHECK_EVERY).await;
        }
    }

    /// Peers that confirm the disk are better evidence, and make no numbers skip. So the node vouches only if it must wait.
    async fn await_current_disk(&self, local: &Local) {
        let (mut waited, mut told) = (false, false);
        loop {
            let look = local.0.inspect(|host| (host.condition().unproved, host.awaits_vouch()));
            let (is_unproved, waits) = look.await.unwrap_or((true, false));
            if !is_unproved {
                return;
            }
            if std::mem::replace(&mut waited, waits) && waits {
                match self.vouch(local).await {
                    Ok(()) => tracing::warn!(
                        "a peer cannot confirm this node's disk, so it counts on the word of `disk_never_restored`"
                    ),
                    Err(why) if !std::mem::replace(&mut told, true) => {
                        tracing::warn!("this node waits in spite of `disk_never_restored`: {why}");
                    }
                    Err(_) => {}
                }
            }
            sleep(LOOK_EVERY).await;
        }
    }

    async fn vouch(&self, local: &Local) -> Result<(), String> {
        if !self.is_in_force() {
            return Err(
                "it has not been recorded for this node, machine and data directory. It will be \
                        once the disk is confirmed or vouched for"
                    .into(),
            );
        }
        local.vouch().await.unwrap_or(Err("the node is stopping".into())).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use flotilla_types::{Incarnation, NodeId};

    use super::*;

    #[test]
    fn a_declaration_is_void_for_good_once_its_node_machine_path_or_setting_has_changed() {
        let root = tempfile::tempdir().unwrap();
        let (here, there) = (root.path().join("here"), root.path().join("there"));
        [&here, &there].iter().for_each(|it| std::fs::create_dir(it).unwrap());
        let subject = |cluster, node, incarnation, id, host, path: &Path| {
            let me = Identity { node: NodeId(node), incarnation: Incarnation(incarnation) };
            Subject::new(ClusterId(cluster), me, &ThisMachine::new(id, host), path).unwrap()
        };
        let start = |subject: &Subject, is_set, has_moved| {
            let it = Declaration::new(root.path().join("cache"), "db1:7400", is_set, has_moved);
            it.review(subject).map(|()| it).unwrap()
        };
        let usual = subject(1, 1, 1, "aa", "db1", &here);
        for (other, is_set, has_moved) in [
            (subject(2, 1, 1, "aa", "db1", &here), true, false),
            (subject(1, 2, 1, "aa", "db1", &here), true, false),
            (subject(1, 1, 2, "aa", "db1", &here), true, false),
            (subject(1, 1, 1, "bb", "db1", &here), true, false),
            (subject(1, 1, 1, "aa", "db2", &here), true, false),
            (subject(1, 1, 1, "aa", "db1", &there), true, false),
            (usual.clone(), false, false),
            (usual.clone(), true, true),
        ] {
            let first = start(&usual, true, false);
            assert!(!first.is_in_force());
            first.make(&usual).unwrap();
            assert!(start(&usual, true, false).is_in_force());
            assert!(!start(&other, is_set, has_moved).is_in_force());
        }
        assert!(!start(&usual, true, false).is_in_force());
    }
}
