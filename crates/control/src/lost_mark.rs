//! How `recover` tells a node on its own machine, which nobody can switch off for it, that it has been given up.
//!
//! The mark is an empty file, so that the two may run as different users. It gives the node only
//! [doubts](crate::rivals), which the other nodes' answers can end. So a mark that is false or out of date loses nothing.
//!
//! ```text
//! /dev/shm/flotilla-lost-CLUSTER-NODE-NAME      the name under which the node was given up
//! ```

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::PathBuf;

use flotilla_placement::ClusterMap;
use flotilla_types::{HistoryName, NodeId};

fn path(map: &ClusterMap, node: NodeId) -> PathBuf {
    let (cluster, name) = (map.cluster(), HistoryName::to_field(map.name()));
    format!("/dev/shm/flotilla-lost-{cluster}-{node}-{name}").into()
}

pub(crate) fn leave(map: &ClusterMap, node: NodeId) -> io::Result<()> {
    match File::create_new(path(map, node)) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
        created => created.map(drop),
    }
}

pub(crate) fn exists(map: &ClusterMap, node: NodeId) -> bool {
    path(map, node).exists()
}

/// Another user's mark stays until the machine reboots, and the node has the same doubts at each start.
pub(crate) fn remove(map: &ClusterMap, node: NodeId) {
    _ = fs::remove_file(path(map, node));
}
