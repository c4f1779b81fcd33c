//! Why a recovery was refused, or did not finish, and what the operator can do about it.

use flotilla_types::{ClusterId, HistoryName, NodeId, ShardId};
use tonic::Status;

use super::GapError;
use crate::names;

const NOT_KEPT: &str = ". Do not wait: that node has not confirmed that it will keep them";

#[derive(Debug, thiserror::Error)]
pub enum RecoverError {
    #[error("there is no node {0}")]
    UnknownNode(NodeId),
    #[error(
        "--addr names nodes of two clusters: {} is in {}, and {} is in {}. Name those of only one",
        .0.0, .0.1, .1.0, .1.1
    )]
    TwoClusters((String, ClusterId), (String, ClusterId)),
    #[error(
        "{} has {} and {} has {}: they have been through different recoveries, and nothing shows which history \
         was given up. Stop the nodes of that one and empty them, or leave them out of --addr",
        .0.0, names::in_words(.0.1), .1.0, names::in_words(.1.1)
    )]
    TwoHistories((String, Option<HistoryName>), (String, Option<HistoryName>)),
    #[error(
        "node {} runs on a disk of another history, which has {}. If that one was given up, stop the node",
        .0, names::in_words(*.1)
    )]
    OtherHistory(NodeId, Option<HistoryName>),
    #[error(
        "node {0} runs release 0.3, which cannot take a name. Give it this binary, and the recovery finalizes the \
         upgrade too. Or give every node release 0.3 again, and use the `recover` of that"
    )]
    TooOld(NodeId),
    #[error("node {0} is alive; use `flotilla decommission`, or switch it off for good first")]
    Alive(NodeId),
    #[error(
        "the machine of node {0} is on and its port is silent, so it may only be frozen. Bring it back, \
         which loses nothing, or switch it off for good first"
    )]
    Frozen(NodeId),
    #[error(
        "the address of node {0} accepts connections, so that node may be running, but a call there failed: {1}. Mend \
         that and bring the node back, which loses nothing, or stop whatever listens there"
    )]
    Unidentified(NodeId, String),
    #[error(
        "the machines of nodes {0:?} are on, so those nodes could start again and take writes that would be lost. \
         Switch the machines off. If the nodes' data is destroyed, or only a firewall answers, add --disks-are-gone"
    )]
    SwitchedOn(Vec<u32>),
    #[error(
        "node {0} runs, but has yet to start its replicas, which may be needed. Its log says why"
    )]
    Starting(NodeId),
    #[error(
        "the recovery waits for nodes {0:?}, which do not answer, or run on disks of another history. Every node \
         must take the cluster's new name, so bring them back, even with empty disks, or add them to --lost"
    )]
    Waits(Vec<u32>),
    #[error(
        "{shards} shards were left down, since their later entries could not be fetched: node {lender} \
         has some of shard {shard}, which node {borrower} has yet to take. See that the two run and \
         reach each other, and that neither logs a failed read or needs an upgrade. Then run this again. \
         If that cannot be mended, add --abandon-later-entries, which loses the writes in them{}",
        if *is_kept { "" } else { NOT_KEPT }
    )]
    HeldUp { shards: usize, shard: ShardId, borrower: NodeId, lender: NodeId, is_kept: bool },
    #[error(
        "{shards} shards were left down, since they lack later entries: node {lender} had some of shard \
         {shard} when this was first run, and has since run out of room for them, or found its WAL damaged. \
         To go on, add --abandon-later-entries, which loses the writes in them"
    )]
    Recycled { shards: usize, shard: ShardId, lender: NodeId },
    #[error(
        "{shards} shards were left down, since writes that they cannot apply could not be saved either, such \
         as those of shard {shard} on node {node}: {why}. Mend that, and run this again. If you cannot, add \
         --abandon-later-entries, which loses those writes"
    )]
    Unsaved { shards: usize, shard: ShardId, node: NodeId, why: String },
    #[error(
        "the cluster has no standby region with a node left in it. If a `promote` was interrupted, finish it with \
         `flotilla recover --accept-data-loss`"
    )]
    NoStandby,
    #[error(
        "node {0} of the home region is alive. To move a region that still runs, use `flotilla racks --standby`, which \
         loses nothing. If the rest of it is lost, switch that node off, or give only those up with `flotilla recover`"
    )]
    HomeIsAlive(NodeId),
    #[error(transparent)]
    Gaps(#[from] GapError),
    #[error("{0}; it is safe to run this again")]
    Interrupted(String),
}

impl From<Status> for RecoverError {
    fn from(status: Status) -> RecoverError {
        RecoverError::Interrupted(status.message().into())
    }
}
