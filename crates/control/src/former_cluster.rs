//! What a machine remembers of its cluster outside the data directory, so that a node which has lost
//! its disk can be told from a new one, from one that was removed, and from one whose whole cluster is gone.
//!
//! It is kept on a disk that nobody chose for it. So only `init` and a node with no cluster wait for it,
//! and a member that cannot write it says so and carries on.
//!
//! ```text
//! $CACHE_DIRECTORY or /var/tmp / flotilla-UID / hash of the address │ hash of the data directory .cluster
//! file = format:u8(1) cluster:u64 data directory:blob count addr:blob...
//! ```

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::future::ready;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use flotilla_disk::{RealDisk, claim_folder, private_folder, read_checked, write_atomic};
use flotilla_placement::NodeState;
use flotilla_security::Dialer;
use flotilla_types::ClusterId;
use flotilla_types::codec::{Decoder, Encode, Malformed};
use futures::{StreamExt, stream};
use tokio::time::timeout;

use crate::control::Shared;
use crate::dial::FAN_OUT;
use crate::init::has_left;
use crate::{MEMBERSHIP_FILE, blocking, wire};

const FORMAT: u8 = 1;
const HASH_DIGITS: usize = 8;
const SUFFIX: &str = ".cluster";
/// No node can know that another's file is of no more use, so the oldest beyond these are deleted.
const KEPT_FILES: usize = 2048;
const CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// One node's file.
#[derive(Clone, Debug)]
pub(crate) struct Memo {
    folder: PathBuf,
    name: String,
    data_dir: PathBuf,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Record {
    cluster: ClusterId,
    data_dir: PathBuf,
    /// Of every node that has not been removed. None once this one has been.
    addrs: BTreeSet<String>,
}

impl Memo {
    /// `data_dir` is absolute.
    pub fn new(addr: &str, data_dir: &Path) -> Memo {
        Memo::in_folder(private_folder("CACHE_DIRECTORY", "/var/tmp"), addr, data_dir)
    }

    fn in_folder(folder: PathBuf, addr: &str, data_dir: &Path) -> Memo {
        // However the path was spelled.
        let data_dir = PathBuf::from_iter(data_dir);
        let name = hash(addr.as_bytes()) + &hash(data_dir.as_os_str().as_bytes()) + SUFFIX;
        Memo { folder, name, data_dir }
    }

    fn save(&self, record: &Record) -> io::Result<()> {
        claim_folder(&self.folder)?;
        if !self.folder.join(&self.name).exists() {
            self.make_room();
        }
        write_atomic(&RealDisk::new(&self.folder)?, &self.name, &record.encode())
    }

    fn make_room(&self) {
        let mut paths = Vec::from_iter(self.names().map(|name| self.folder.join(name)));
        if paths.len() >= KEPT_FILES {
            paths.sort_by_cached_key(|path| path.metadata().and_then(|it| it.modified()).ok());
            paths.iter().rev().skip(KEPT_FILES - 1).for_each(|path| _ = fs::remove_file(path));
        }
    }

    /// Of every node's file on this machine.
    fn names(&self) -> impl Iterator<Item = String> + use<> {
        let entries = fs::read_dir(&self.folder).into_iter().flatten().flatten();
        entries.filter_map(|it| it.file_name().into_string().ok()).filter(|it| it.ends_with(SUFFIX))
    }

    fn load(&self, name: &str) -> Option<Record> {
        Record::decode(&read_checked(&RealDisk::for_reading(&self.folder), name).ok()??).ok()
    }

    pub fn path(&self) -> PathBuf {
        self.folder.join(&self.name)
    }

    /// For a node that `cluster` has removed, and that is therefore free for any other.
    pub fn release(&self, cluster: ClusterId) {
        _ = self.save(&Record { cluster, data_dir: self.data_dir.clone(), addrs: BTreeSet::new() });
    }

    /// The cluster that this node was last in, with those of its nodes that may still hold data. That leaves
    /// out the `empty` ones, and any that ran on this machine and whose data directory has been emptied.
    pub fn recall(&self, empty: &[String]) -> wire::FormerCluster {
        let record = claim_folder(&self.folder).ok().and_then(|()| self.load(&self.name));
        record.map(|it| self.missing_of(it, empty, is_emptied)).unwrap_or_default()
    }

    /// The same for `init`. If this directory has no record, that of the last node at this address counts, since a
    /// new disk may be at another path. One whose data is still there was set aside, with all that ran on this machine.
    pub fn recall_at_any_path(&self, empty: &[String]) -> wire::FormerCluster {
        if self.path().exists() || claim_folder(&self.folder).is_err() {
            return self.recall(empty);
        }
        let names = self.names().filter(|it| it.starts_with(&self.name[..HASH_DIGITS]));
        let last = names
            .max_by_key(|it| self.folder.join(it).metadata().and_then(|it| it.modified()).ok());
        let Some(record) = last.and_then(|it| self.load(&it)) else { return Default::default() };
        let is_set_aside = record.data_dir.join(MEMBERSHIP_FILE).exists();
        self.missing_of(record, empty, |data_dir| is_set_aside || is_emptied(data_dir))
    }

    fn missing_of(
        &self,
        record: Record,
        empty: &[String],
        is_gone: impl Fn(&Path) -> bool,
    ) -> wire::FormerCluster {
        let Record { cluster, mut addrs, .. } = record;
        empty.iter().for_each(|addr| _ = addrs.remove(addr));
        let names = if addrs.is_empty() { Vec::new() } else { self.names().collect() };
        addrs.retain(|addr| {
            let prefix = hash(addr.as_bytes());
            let here = names.iter().filter(|name| name.starts_with(&prefix));
            let here = here.filter_map(|name| self.load(name)).filter(|it| it.cluster == cluster);
            let here: Vec<_> = here.collect();
            here.is_empty() || !here.iter().all(|it| is_gone(&it.data_dir))
        });
        wire::FormerCluster { cluster: cluster.0, missing: addrs.into_iter().collect() }
    }
}

/// Those of `addrs` that may still hold data of `cluster`. Silence proves nothing.
pub(crate) async fn holders(dialer: &Dialer, cluster: u64, addrs: Vec<String>) -> Vec<String> {
    let checks = stream::iter(addrs)
        .map(|addr| async move { (!has_left(dialer, &addr, cluster).await).then_some(addr) });
    checks.buffered(FAN_OUT).filter_map(ready).collect().await
}

fn is_emptied(data_dir: &Path) -> bool {
    let is_absent = |name| matches!(data_dir.join(name).try_exists(), Ok(false));
    [MEMBERSHIP_FILE, "wal", "state"].into_iter().all(is_absent)
}

fn hash(bytes: &[u8]) -> String {
    format!("{:0HASH_DIGITS$x}", crc32fast::hash(bytes))
}

impl Record {
    fn encode(&self) -> Vec<u8> {
        let mut out = vec![FORMAT];
        out.fixed(self.cluster.0);
        out.blob(self.data_dir.as_os_str().as_bytes());
        out.varint(self.addrs.len() as u64);
        self.addrs.iter().for_each(|addr| out.blob(addr.as_bytes()));
        out
    }

    fn decode(bytes: &[u8]) -> Result<Record, Malformed> {
        let input = &mut Decoder(bytes);
        if input.byte()? != FORMAT {
            return Err(Malformed("the file's format is unknown"));
        }
        let (cluster, data_dir) = (ClusterId(input.fixed()?), OsStr::from_bytes(input.blob()?));
        let addr = |input: &mut Decoder| Ok(String::from_utf8_lossy(input.blob()?).into_owned());
        let addrs = (0..input.varint()?).map(|_| addr(input)).collect::<Result<_, _>>()?;
        Ok(Record { cluster, data_dir: data_dir.into(), addrs })
    }
}

/// Keeps a member's file in step with its map, and writes it again if it is cleaned away.
pub(crate) async fn run<L>(node: &Shared<L>) {
    let (mut membership, mut last, mut is_saved) = (node.seat.subscribe(), None, false);
    loop {
        let (map, memo) = (node.member().map, node.memo.clone());
        let seats = map.nodes().iter().filter(|seat| seat.state != NodeState::Removed);
        let addrs = seats.map(|seat| seat.addr.clone()).collect();
        let record = Record { cluster: map.cluster(), data_dir: memo.data_dir.clone(), addrs };
        let path = memo.path();
        let is_gone = is_saved && !blocking(move || path.exists()).await;
        if last.replace(record.clone()).is_none_or(|last| last != record) || is_gone {
            let saved = blocking(move || memo.save(&record)).await;
            is_saved = saved.is_ok();
            if let Err(error) = saved {
                tracing::warn!(
                    "cannot record the cluster's addresses in {}: {error}. If this node loses its disk \
                 while the others are down, `flotilla init` may found a second cluster on it. Set \
                 CACHE_DIRECTORY to a writable folder outside the data volume",
                    node.memo.folder.display()
                );
            }
        }
        if let Ok(Err(_)) = timeout(CHECK_INTERVAL, membership.changed()).await {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    /// Nodes `a` and `b` run on this machine, and `c` on another.
    fn two_of_three(root: &Path) -> Memo {
        let [a, _] = ["a", "b"].map(|addr| {
            let memo = Memo::in_folder(root.join("cache"), addr, &root.join(addr));
            fs::create_dir_all(memo.data_dir.join("wal")).unwrap();
            let addrs = ["a", "b", "c"].map(String::from).into();
            let data_dir = memo.data_dir.clone();
            memo.save(&Record { cluster: ClusterId(7), data_dir, addrs }).unwrap();
            memo
        });
        a
    }

    #[test]
    fn a_node_is_missed_unless_it_answers_or_was_emptied_on_this_very_machine() {
        let root = tempfile::tempdir().unwrap();
        let memo = two_of_three(root.path());
        assert_eq!(memo.recall(&["a".into()]).missing, ["b", "c"]);
        fs::remove_dir_all(root.path().join("b")).unwrap();
        assert_eq!(memo.recall(&["a".into()]).missing, ["c"]);
        assert!(memo.recall(&["a".into(), "c".into()]).missing.is_empty());
    }

    #[test]
    fn a_node_recalls_only_its_own_address_and_directory_however_that_is_spelled() {
        let root = tempfile::tempdir().unwrap();
        let folder = two_of_three(root.path()).folder;
        let recalls = |addr, data_dir| {
            Memo::in_folder(folder.clone(), addr, &root.path().join(data_dir)).recall(&[]).cluster
        };
        assert_eq!([recalls("a", "./a/"), recalls("a", "b"), recalls("c", "a")], [7, 0, 0]);
    }

    #[test]
    fn init_misses_the_same_nodes_if_the_new_disk_is_at_another_path() {
        let root = tempfile::tempdir().unwrap();
        let old = two_of_three(root.path());
        let missed = |addr| {
            let memo = Memo::in_folder(old.folder.clone(), addr, &root.path().join("new"));
            memo.recall_at_any_path(&[addr.into()]).missing
        };
        fs::write(old.data_dir.join(MEMBERSHIP_FILE), "").unwrap();
        assert_eq!(missed("a"), ["c"]);
        fs::remove_dir_all(&old.data_dir).unwrap();
        assert_eq!((missed("a"), missed("d")), (vec!["b".into(), "c".into()], vec![]));
        old.release(ClusterId(7));
        assert!(missed("a").is_empty());
    }

    #[test]
    fn a_folder_that_others_could_write_is_not_believed() {
        let root = tempfile::tempdir().unwrap();
        let memo = two_of_three(root.path());
        fs::set_permissions(&memo.folder, fs::Permissions::from_mode(0o777)).unwrap();
        assert_eq!(memo.recall(&[]), wire::FormerCluster::default());
    }

    #[test]
    fn the_files_of_a_machine_are_bounded_and_no_others_are_deleted() {
        let root = tempfile::tempdir().unwrap();
        let folder = root.path().join("cache");
        claim_folder(&folder).unwrap();
        let names = (0..KEPT_FILES).map(|it| format!("{it}{SUFFIX}")).chain(["other".into()]);
        for name in names {
            fs::File::create(folder.join(name))
                .unwrap()
                .set_modified(std::time::UNIX_EPOCH)
                .unwrap();
        }
        let memo = two_of_three(root.path());
        assert_eq!((memo.names().count(), memo.recall(&[]).cluster), (KEPT_FILES, 7));
        assert!(folder.join("other").exists());
    }
}
