//! The control plane: how a cluster is founded, how its map changes, and how nodes learn of it.
//!
//! Every node runs a [`Control`]. The one on the directory's leader also decides changes to the
//! map. Nothing here is on the path of a read, a write, a failover or a restart. A cluster in which
//! nothing changes makes no writes, and its nodes only check, once a minute, that they can be dialled.
//!
//! [`init`], [`Admin`] and [`Recovery`] are the operator's side, for the command line.

mod admin;
mod attempts;
mod ballot;
mod capacity;
mod control;
mod controller;
mod dial;
mod dial_back;
mod directory;
mod dispensable;
mod format_mark;
mod former_cluster;
mod hold;
mod in_touch;
mod init;
mod join;
mod local;
mod longer_ages;
mod lost_mark;
mod max_ages;
mod moved;
mod names;
mod new_rack;
mod one_cluster;
mod outlook;
mod oversight;
mod overview;
mod policy;
mod purge;
mod racks;
mod rebalance;
mod recover;
mod refill;
mod rivals;
mod routes;
mod rule_changes;
mod seat;
mod service;
mod shard_detail;
mod spread;
mod stoppable;
mod survey;
mod throttle;
mod top;
mod unstored;
mod upgrade;
mod upkeep;
mod users;

pub use admin::{Admin, AdminError};
pub use attempts::not_begun;
pub use control::{Contents, Control, ControlError, Settings};
pub use directory::PARTITION as DIRECTORY_PARTITION;
pub use dispensable::is_dispensable;
pub use hold::LONGEST_HOLD;
pub use init::{Founded, InitError, InitOptions, init};
pub use join::ABOUT_INIT;
pub use local::LocalNode;
pub use longer_ages::longer_ages;
pub use max_ages::UNCONFIRMED;
pub use names::PROMISED_FILE;
pub use one_cluster::OneCluster;
pub use outlook::Outlook;
pub use overview::{Overview, ShardSummary};
pub use recover::{Gap, GapError, Gaps, Keeper, RecoverError, Recovery, Rescue, Unapplied};
pub use rivals::{DOUBTS_FILE, Doubts};
pub use seat::{FOUNDING_FILE, MEMBERSHIP_FILE, Membership, founding_map, stored_map};
pub use throttle::Coalescer;

use flotilla_proto::internal::v1 as wire;

/// Runs work that computes for long, or waits for the disk, off the async threads. It finishes even
/// if its caller goes away.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    finish(tokio::task::spawn_blocking(work)).await
}

async fn finish<T>(task: tokio::task::JoinHandle<T>) -> T {
    match task.await {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and is about to drop the caller too.
        Err(_) => std::future::pending().await,
    }
}

#[cfg(test)]
mod fixtures {
    use flotilla_placement::{ClusterMap, NodeInfo, NodeState};
    use flotilla_types::{ClusterId, Incarnation, NodeId};

    /// A founding map of 60 shards, whose nodes are at `node-1`, `node-2` and so on.
    pub fn map(cluster: u64, nodes: u32) -> ClusterMap {
        let node = |id| NodeInfo {
            id: NodeId(id),
            addr: format!("node-{id}"),
            rack: String::new(),
            incarnation: Incarnation(id.into()),
            state: NodeState::Active,
        };
        let nodes = (1..=nodes).map(node).collect();
        flotilla_placement::found(ClusterId(cluster), nodes, 60, 16).unwrap()
    }
}
