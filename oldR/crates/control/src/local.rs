//! What the control plane needs from the node that it runs in.

use std::time::Duration;

use flotilla_multiraft::{HighWater, MaxAgeHistory, PeerReport, Report, ShardReport};
use flotilla_proto::internal::v1::{Activity, DiskUsage};
use flotilla_types::{Answer, Epoch, Error, MaxAgeRules, NodeId, Query, ShardId, Write, Written};

/// The node's own host. Only `disk_usage` is called before the node has a membership.
pub trait LocalNode: Send + Sync + 'static {
    /// Never forwarded: fails with [`Error::NotLeader`] unless this node leads the shard.
    fn write(
        &self,
        shard: ShardId,
        write: Write,
        timeout: Duration,
    ) -> impl Future<Output = Result<Written, Error>> + Send;

    /// Linearizable, and never forwarded.
    fn read(
        &self,
        shard: ShardId,
        query: Query,
        timeout: Duration,
    ) -> impl Future<Output = Result<Answer, Error>> + Send;

    /// Walks every replica, so it is not called while the cluster is at rest. `None` until the host
    /// has recovered, which must never be mistaken for having no replicas.
    fn report(&self) -> impl Future<Output = Option<Report>> + Send;

    /// Of those of `shards` that have a replica here. `None` until the host has recovered.
    fn shard_reports(
        &self,
        shards: Vec<ShardId>,
    ) -> impl Future<Output = Option<Vec<(ShardId, ShardReport)>>> + Send;

    /// That of one of its shards. `None` if it has none, or until the host has recovered.
    fn max_age_history(&self) -> impl Future<Output = Option<MaxAgeHistory>> + Send;

    /// The latest that any of its shards goes by. `None` likewise.
    fn newest_max_ages(&self) -> impl Future<Output = Option<MaxAgeRules>> + Send;

    /// A shard that it leads and that holds back the map's list, with the shard's own.
    fn max_ages_to_keep(&self) -> impl Future<Output = Option<(ShardId, MaxAgeRules)>> + Send;

    /// Whether every shard here could do without this node, and if not, why. It takes seconds.
    fn check_stoppable(&self) -> impl Future<Output = Result<(), String>> + Send;

    /// Has the replica of `shard` carry on alone: [`Input::Rescue`](flotilla_multiraft::Input::Rescue).
    fn rescue(&self, shard: ShardId, high_water: HighWater, epoch: Epoch);

    /// Begins `shard` again, empty: [`Input::StartAfresh`](flotilla_multiraft::Input::StartAfresh).
    fn start_afresh(&self, shard: ShardId, epoch: Epoch);

    /// Cuts a strict rejoin short: [`Input::Excuse`](flotilla_multiraft::Input::Excuse).
    fn excuse(&self, shard: ShardId);

    /// Silences a replica that a rescue will pass over: [`Input::Fence`](flotilla_multiraft::Input::Fence).
    fn fence(&self, shard: ShardId);

    /// Takes another replica's later entries: [`Input::Borrow`](flotilla_multiraft::Input::Borrow).
    fn borrow_log(&self, shard: ShardId, node: NodeId, serial: u32, highest_term: u64);

    /// Keeps entries that have yet to be borrowed: [`Input::KeepLog`](flotilla_multiraft::Input::KeepLog).
    fn keep_log(&self, shard: ShardId);

    /// Cheap, and at most a fraction of a second old.
    fn peers(&self) -> Vec<PeerReport>;

    /// What the process has done since it started. Cheap.
    fn activity(&self) -> Activity;

    /// Cheap. `None` if the file system does not say.
    fn disk_usage(&self) -> Option<DiskUsage>;
}
