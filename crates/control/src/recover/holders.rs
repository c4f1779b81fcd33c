//! Has the map name every node that a shard depends on after a recovery.
//!
//! A leaving node is removed, and a drain or a stop is allowed, by what the map says that the node may hold. Ordinary
//! moves keep that true. A recovery need not: a shard may be rescued from a copy that a move left behind, or begun
//! afresh on any node, and a group on restored disks may be older or newer than the map.

use std::time::Duration;

use flotilla_placement::ClusterMap;
use flotilla_types::{NodeId, ShardId};
use tonic::Status;

use super::discovery::ask_about_shards;
use super::{Recovery, Rescue};
use crate::wire::{self, change::Kind};

impl Recovery {
    /// Records the voters that the map does not know of, in groups that need no rescue too.
    pub(super) async fn record_members(&mut self, patience: Duration) -> Result<(), Status> {
        let (map, survey) = self.newest_map().await?;
        let (shards, mut unknown) = (Vec::from_iter(map.shards()), Vec::new());
        for (node, answer) in ask_about_shards(&self.dialer, &map, &survey, &shards).await? {
            let voters =
                answer.reports.iter().filter(|it| !it.quarantined && it.voters.contains(&node.0));
            let voters = voters.map(|it| (ShardId(it.shard), node));
            unknown
                .extend(voters.filter(|it| map.possible_voters(it.0).all(|known| known != node)));
        }
        self.record(unknown, patience).await
    }

    /// Call once the shards are fenced, so that no leader of their old groups can call them settled afterwards.
    pub(super) async fn record_rescuers(
        &mut self,
        rescues: &[Rescue],
        patience: Duration,
    ) -> Result<(), Status> {
        self.record(outside_targets(&self.map, rescues), patience).await
    }

    async fn record(
        &mut self,
        holders: Vec<(ShardId, NodeId)>,
        patience: Duration,
    ) -> Result<(), Status> {
        if holders.is_empty() {
            return Ok(());
        }
        let replica = |(shard, node): (ShardId, NodeId)| wire::holders::Replica {
            shard: shard.0,
            node: node.0,
        };
        let replicas = holders.into_iter().map(replica).collect();
        self.submit(Kind::Holders(wire::Holders { replicas }), patience).await
    }
}

/// A rescuer that the map has as a previous replica is among these, since a report that the move has ended may
/// still be on its way. One in the target stays in the map until a later move has settled.
pub(super) fn outside_targets<'a>(
    map: &ClusterMap,
    rescues: impl IntoIterator<Item = &'a Rescue>,
) -> Vec<(ShardId, NodeId)> {
    let outside = rescues.into_iter().filter(|it| !map.replicas(it.shard).contains(&it.node));
    outside.map(|it| (it.shard, it.node)).collect()
}
