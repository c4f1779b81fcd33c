//! How `recover` gives up a node that ran on its own machine, which nobody can switch off for it.
//!
//! Switching a machine off matters because it erases the stamp that proves the node's disk current. So each
//! node leaves a file where any process of its user finds it, and `recover` writes in that of a lost node.
//! The node's next start then counts as a reboot. That is not enough if all of a shard's nodes were lost, since
//! they would confirm each other. Such a node does not start.
//!
//! ```text
//! /dev/shm/flotilla-USER/nodes/CLUSTER-NODE-HASH     of its address. Empty unless the node was declared lost
//! lost NODE...                                       all that were gone by then. A line for each `recover`
//! ```
//!
//! `recover` writes and then finds the port closed. A node opens the port and then reads. So one sees the other.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::time::SystemTime;

use flotilla_disk::{claim_folder, users_folder};
use flotilla_placement::{ClusterMap, NodeInfo};
use flotilla_types::{ClusterId, NodeId};

use crate::ControlError;

/// The oldest empty files beyond these are deleted. `recover` then takes their nodes for another machine's.
const KEPT_FILES: usize = 4096;

#[derive(Debug)]
pub struct Residence(PathBuf);

impl Residence {
    pub fn of(cluster: ClusterId, seat: &NodeInfo) -> io::Result<Residence> {
        let root = users_folder("/dev/shm".as_ref());
        let folder = root.join("nodes");
        claim_folder(&root).and_then(|()| claim_folder(&folder))?;
        let hash = crc32fast::hash(seat.addr.as_bytes());
        Ok(Residence(folder.join(format!("{cluster}-{}-{hash:08x}", seat.id))))
    }

    /// Notes that the node runs on this machine. Returns whether it has been declared lost.
    pub fn take_up(&self) -> io::Result<bool> {
        let file = File::options().create(true).append(true).open(&self.0)?;
        _ = file.set_modified(SystemTime::now());
        self.make_room();
        Ok(file.metadata()?.len() > 0)
    }

    pub fn exists(&self) -> bool {
        self.0.is_file()
    }

    pub(crate) fn declare_lost(&self, gone: &BTreeSet<NodeId>) -> io::Result<()> {
        let ids = String::from_iter(gone.iter().map(|node| format!(" {node}")));
        File::options().append(true).open(&self.0)?.write_all(format!("lost{ids}\n").as_bytes())
    }

    /// For a node that was declared lost. Fails unless each of its shards has a node that was not.
    pub fn check_witnesses(&self, map: &ClusterMap, me: NodeId) -> Result<(), ControlError> {
        let text = fs::read_to_string(&self.0).unwrap_or_default();
        let gone = BTreeSet::from_iter(text.split_whitespace().flat_map(str::parse).map(NodeId));
        let mut groups = map.shards().flat_map(|it| [map.replicas(it), map.previous_replicas(it)]);
        match groups.any(|it| it.contains(&me) && it.iter().all(|node| gone.contains(node))) {
            true => Err(ControlError::DeclaredLost(self.0.clone())),
            false => Ok(()),
        }
    }

    /// Call once no stamp proves the node's disk.
    pub fn clear(&self) -> io::Result<()> {
        File::create(&self.0).map(drop)
    }

    /// What a reboot does.
    pub fn erase(self) -> io::Result<()> {
        fs::remove_file(self.0)
    }

    fn make_room(&self) -> Option<()> {
        let entries = Vec::from_iter(fs::read_dir(self.0.parent()?).ok()?.flatten());
        if entries.len() < 2 * KEPT_FILES {
            return None;
        }
        let dated = |entry: fs::DirEntry| {
            let file = entry.metadata().ok().filter(|it| it.len() == 0)?;
            Some((file.modified().ok()?, entry.path()))
        };
        let mut files = Vec::from_iter(entries.into_iter().filter_map(dated));
        files.sort();
        files.iter().rev().skip(KEPT_FILES).for_each(|(_, path)| _ = fs::remove_file(path));
        Some(())
    }
}
