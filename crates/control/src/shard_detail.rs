//! How each replica of one shard stands, for the console.

use std::collections::BTreeSet;

use flotilla_types::ShardId;
use futures::future::join_all;
use serde::Serialize;

use crate::{Control, survey, wire};

#[derive(Serialize)]
pub struct ShardDetail {
    shard: u32,
    /// Of every node that the map gives it, or did before a move that is not yet confirmed.
    replicas: Vec<ReplicaDetail>,
}

#[derive(Serialize)]
struct ReplicaDetail {
    node: u32,
    role: &'static str,
    term: Option<u64>,
    committed: Option<u64>,
    last_index: Option<u64>,
}

impl<L> Control<L> {
    /// `None` until this node is part of a cluster.
    pub fn shard_of(&self, partition: &[u8]) -> Option<ShardId> {
        Some(self.0.in_good_standing()?.map.tokens().shard_of(partition))
    }

    /// `None` if there is no such shard.
    pub async fn shard_detail(&self, shard: ShardId) -> Option<ShardDetail> {
        let map = self.0.in_good_standing().filter(|it| shard.0 < it.map.shard_count())?.map;
        self.0.locate_limiter.acquire(survey::LOCATE_COST).await;
        let holders = BTreeSet::from_iter(map.all_holders(shard));
        let ask = |&node| survey::ask_about(&self.0.settings.dialer, &map, node, shard);
        let answers = join_all(Vec::from_iter(holders.iter().map(ask))).await;
        let latest_term = answers.iter().flatten().flatten().map(|report| report.term).max();
        let replicas = holders.iter().zip(&answers).map(|(node, answer)| {
            let report = answer.as_ref().ok().and_then(Option::as_ref);
            let absence = if answer.is_ok() { "no replica" } else { "no answer" };
            ReplicaDetail {
                node: node.0,
                role: report.map_or(absence, |it| role(node.0, it, Some(it.term) == latest_term)),
                term: report.map(|it| it.term),
                committed: report.map(|it| it.committed),
                last_index: report.map(|it| it.last_index),
            }
        });
        Some(ShardDetail { shard: shard.0, replicas: replicas.collect() })
    }
}

fn role(node: u32, report: &wire::ShardReport, is_in_latest_term: bool) -> &'static str {
    let roles = [
        (report.quarantined, "in quarantine"),
        (report.rejoining, "unconfirmed"),
        (report.damaged || report.diverged, "damaged"),
        (report.leader == node && is_in_latest_term, "leader"),
        (report.old_state_index > 0, "log-only"),
        (!report.voters.contains(&node), "learner"),
        (report.leader == 0 || !is_in_latest_term, "knows no leader"),
    ];
    roles.into_iter().find(|&(applies, _)| applies).map_or("follower", |(_, role)| role)
}
