//! `disk_never_restored`: an operator's standing word that this node's disk is never put back to a copy.
//!
//! ```text
//! $CACHE_DIRECTORY or /var/tmp / flotilla-UID / hash of the address .never-restored
//! file = "2 CLUSTER NODE INCARNATION MACHINE PATH", checksummed
//! ```
//!
//! A configuration may be copied anywhere, so the setting alone counts for nothing. The node writes this *declaration*
//! only while its disk is known to be current. A later start that finds the very same one may vouch for itself. Any
//! other start deletes it, and is judged as if the setting were off. Deleting the file is always safe.
//!
//! The word is about copies, and not about damage. So the node also syncs the stamp in its data directory before it
//! acknowledges anything, and a start whose stamp cannot show where the log ends deletes the declaration too.
//! Release 0.4 does not sync that stamp. Its declarations begin with "1", so each release deletes the other's.
//! None is made or honoured in a data directory that release 0.3 could run on, since that release would not delete it.

use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use flotilla_control::LocalNode;
use flotilla_disk::{Disk, RealDisk, claim_folder, private_folder, read_checked, write_atomic};
use flotilla_multiraft::Identity;
use flotilla_types::{ClusterId, FormatVersion};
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
        let names = format!("2 {cluster} {node} {incarnation} {} ", machine.name(true));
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
    pub fn review(&self, subject: &Subject, format: FormatVersion) -> io::Result<()> {
        let may_stand = self.may_stand && format >= FormatVersion::V7;
        if may_stand && claim_folder(&self.folder).is_ok() && self.is_of(subject) {
            self.is_in_force.store(true, Relaxed);
            return Ok(());
        }
        self.void()
    }

    /// Durably, until the disk is next known to be current.
    pub fn void(&self) -> io::Result<()> {
        // No declaration is ever taken from a folder that cannot be claimed.
        let Ok(()) = claim_folder(&self.folder) else { return Ok(()) };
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
    fn make(&self, subject: &Subject, format: FormatVersion) -> io::Result<()> {
        if format < FormatVersion::V7 {
            return Ok(());
        }
        let made = claim_folder(&self.folder).and_then(|()| match self.is_of(subject) {
            true => Ok(()),
            false => write_atomic(&RealDisk::new(&self.folder)?, &self.name, &subject.0),
        });
        self.is_in_force.store(made.is_ok(), Relaxed);
        made
    }

    /// Vouches for this start if that is needed, and then keeps the declaration for the next.
    /// `format` is the one that the data directory needs by now.
    pub async fn keep(
        self: Arc<Self>,
        subject: Subject,
        format: impl Fn() -> FormatVersion + Send + Sync + 'static,
        local: Local,
    ) -> Option<()> {
        if !self.is_set {
            return None;
        }
        self.await_current_disk(&local).await;
        let (format, mut has_failed) = (Arc::new(format), false);
        loop {
            let (this, subject, format) = (self.clone(), subject.clone(), format.clone());
            let made = spawn_blocking(move || this.make(&subject, format())).await.ok()?;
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
                "it has not been recorded for this node, machine and data directory, or the file `stamp` is damaged and \
                 cannot show where the log ends. It will be recorded once the disk is confirmed or vouched for, and \
                 the cluster has format 7 or later"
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
            it.review(subject, FormatVersion::V7).map(|()| it).unwrap()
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
            first.make(&usual, FormatVersion::V7).unwrap();
            assert!(start(&usual, true, false).is_in_force());
            assert!(!start(&other, is_set, has_moved).is_in_force());
        }
        assert!(!start(&usual, true, false).is_in_force());
    }

    #[test]
    fn no_declaration_is_made_or_honoured_while_release_0_3_could_run_on_the_directory() {
        let root = tempfile::tempdir().unwrap();
        let me = Identity { node: NodeId(1), incarnation: Incarnation(1) };
        let machine = ThisMachine::new("aa", "db1");
        let subject = Subject::new(ClusterId(1), me, &machine, root.path()).unwrap();
        let start = |format| {
            let it = Declaration::new(root.path().join("cache"), "db1:7400", true, false);
            it.review(&subject, format).map(|()| it).unwrap()
        };
        start(FormatVersion::V6).make(&subject, FormatVersion::V6).unwrap();
        assert!(!start(FormatVersion::V7).is_in_force());
        start(FormatVersion::V7).make(&subject, FormatVersion::V7).unwrap();
        assert!(start(FormatVersion::V7).is_in_force());
        assert!(!start(FormatVersion::V6).is_in_force());
        assert!(!start(FormatVersion::V7).is_in_force());
    }
}
