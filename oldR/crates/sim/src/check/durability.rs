//! A node must remember, after any crash, whatever it was told had reached its disk.
//!
//! Replication hides most of what one node forgets, so this is checked node by node, at each restart.

use flotilla_multiraft::{Host, Pledge};
use flotilla_placement::ClusterMap;
use flotilla_types::{BatchNo, NodeId, ShardId};

/// What a host may tell its peers once `batch` is synced.
#[derive(Clone, Debug, Default)]
pub(crate) struct Pledges {
    pub batch: BatchNo,
    replicas: Vec<(ShardId, Option<Pledge>)>,
}

impl Pledges {
    pub fn of(host: &Host, batch: BatchNo, map: &ClusterMap) -> Pledges {
        Pledges { batch, replicas: map.shards().map(|shard| (shard, host.pledge(shard))).collect() }
    }

    pub fn check(&self, node: NodeId, recovered: &Pledges) {
        assert!(
            recovered.batch >= self.batch,
            "node {node} lost batch {}, which was synced",
            self.batch
        );
        // A later batch that happened to survive may have changed anything.
        if recovered.batch == self.batch {
            for ((shard, before), (_, after)) in self.replicas.iter().zip(&recovered.replicas) {
                assert_eq!(
                    before, after,
                    "node {node} forgot what it had pledged for shard {shard}"
                );
            }
        }
    }
}
