//! A survey, boiled down to what the console shows.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use flotilla_proto::v1;
use flotilla_types::{NodeId, ShardId};

use crate::survey::{self, Snapshot};
use crate::{Control, LocalNode, wire};

/// The most shards in each list.
const LISTED: usize = 8;

#[derive(Clone, Default)]
pub struct Overview {
    pub surveyor: NodeId,
    pub status: v1::ClusterStatus,
    pub leaders: BTreeMap<ShardId, NodeId>,
    /// Of the nodes that answered.
    pub activity: BTreeMap<NodeId, wire::Activity>,
    /// The leaderless come first.
    pub at_risk: Vec<ShardSummary>,
    /// Those that are not listed count too.
    pub shards_at_risk: usize,
    /// The busiest comes first.
    pub hottest: Vec<(ShardSummary, u64)>,
}

#[derive(Clone, serde::Serialize)]
pub struct ShardSummary {
    pub shard: u32,
    pub leader: Option<u32>,
    pub replicas: Vec<u32>,
}

impl<L: LocalNode> Control<L> {
    /// Asks every node, as `flotilla status` does. `None` until this one is part of a cluster.
    pub async fn overview(&self) -> Option<Overview> {
        let node = self.0.in_good_standing()?.node;
        let snapshot = survey::shared(&self.0).await;
        Some(crate::blocking(move || Overview::of(node, &snapshot)).await)
    }
}

impl Overview {
    fn of(node: NodeId, Snapshot { map, survey, status }: &Snapshot) -> Overview {
        let leaders = survey.leaders_and_successors();
        let summarise = |shard: ShardId| ShardSummary {
            shard: shard.0,
            leader: leaders.get(&shard).map(|node| node.0),
            replicas: map.replicas(shard).iter().map(|node| node.0).collect(),
        };

        let mut at_risk = survey.at_risk(map, &leaders);
        at_risk.retain(|&shard| shard != ShardId::DIRECTORY);
        at_risk.sort_by_key(|shard| leaders.contains_key(shard));
        let loads: BTreeMap<_, _> = (survey.reports.values().flat_map(|report| &report.hottest))
            .filter(|load| load.shard < map.shard_count())
            .map(|load| (ShardId(load.shard), load.requests_per_s))
            .collect();
        let hottest = hottest(&Vec::from_iter(loads)).into_iter();
        Overview {
            surveyor: node,
            shards_at_risk: at_risk.len(),
            at_risk: at_risk.into_iter().take(LISTED).map(summarise).collect(),
            hottest: hottest.map(|it| (summarise(ShardId(it.shard)), it.requests_per_s)).collect(),
            activity: (survey.reports.iter())
                .filter_map(|(&node, report)| Some((node, report.activity.clone()?)))
                .collect(),
            status: status.clone(),
            leaders,
        }
    }
}

pub(crate) fn hottest(loads: &[(ShardId, u64)]) -> Vec<wire::ShardLoad> {
    let mut loads = loads.to_vec();
    loads.sort_unstable_by_key(|&(shard, load)| (Reverse(load), shard));
    let to_wire = |(ShardId(shard), requests_per_s)| wire::ShardLoad { shard, requests_per_s };
    loads.into_iter().take(LISTED).map(to_wire).collect()
}
