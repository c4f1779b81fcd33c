//! The busiest partitions. Every node samples its requests for a second, and the one that was asked merges that.
//!
//! A node leaves out what the caller may not read before it picks its busiest. So no caller learns another's
//! names, or has its own crowded out by them.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use flotilla_proto::v1::top_request::Order;
use flotilla_proto::v1::{PartitionLoad, TopReply, TopRequest};
use flotilla_security::Pass;
use flotilla_types::{common_prefixes, limits};

use crate::dial::{Client, call_every_node};
use crate::{Control, LocalNode, Membership, survey, wire};

const WINDOW: Duration = Duration::from_secs(1);
/// A node may first have to finish another caller's window.
const PATIENCE: Duration = Duration::from_secs(3);
const DEFAULT_LISTED: usize = 10;
const MOST_LISTED: usize = 100;

impl<L: LocalNode> Control<L> {
    /// Among the partitions that `pass` may read. `None` until this node is part of a cluster.
    pub async fn busiest(&self, top: TopRequest, pass: Option<&Pass>) -> Option<TopReply> {
        let (map, mut reply) = (self.0.in_good_standing()?.map, TopReply::default());
        let mut prefixes = vec![top.prefix.clone()];
        prefixes.retain(|prefix| prefix.len() <= limits::NAME_BYTES);
        if let Some(pass) = pass {
            prefixes = common_prefixes(&prefixes, pass.prefixes());
        }
        if prefixes.is_empty() {
            return Some(reply);
        }
        self.0.top_limiter.acquire(survey::interval(&map)).await;
        let wanted = wire::SampleRequest { prefixes, order: top.order, limit: top.limit };
        let ask = |mut node: Client, request| async move { node.sample(request).await };
        let dialer = &self.0.settings.dialer;
        for (seat, answer) in call_every_node(dialer, &map, PATIENCE, wanted.clone(), ask).await {
            match answer {
                Ok(sample) => reply.partitions.extend(sample.partitions),
                Err(_) => reply.silent_nodes.push(seat.id.0),
            }
        }
        Some(TopReply { partitions: pick(reply.partitions.iter(), &wanted), ..reply })
    }

    /// This node's part. Callers share a window. `None` until the host has recovered.
    pub(crate) async fn own_sample(&self, wanted: &wire::SampleRequest) -> Option<TopReply> {
        let shared = self.0.clone();
        let take = async move {
            let mut loads = shared.local.sample_partitions(WINDOW).await;
            // Any other request has gone on to its leader, and is counted there.
            let led = BTreeSet::from_iter(shared.local.report().await?.led);
            let Membership { node, map } = shared.member();
            loads.retain_mut(|load| {
                let shard = map.tokens().shard_of(&load.partition);
                (load.shard, load.leader) = (shard.0, node.0);
                led.contains(&shard)
            });
            Some(loads)
        };
        let loads = self.0.samples.run(WINDOW, take).await;
        let partitions = pick(Option::as_ref(&loads)?.iter(), wanted);
        Some(TopReply { partitions, silent_nodes: Vec::new() })
    }
}

fn pick<'a>(
    loads: impl Iterator<Item = &'a PartitionLoad>,
    wanted: &wire::SampleRequest,
) -> Vec<PartitionLoad> {
    let rate = |it: &PartitionLoad| match wanted.order() {
        Order::Total => it.writes_per_s + it.reads_per_s + it.deliveries_per_s,
        Order::Writes => it.writes_per_s,
        Order::Reads => it.reads_per_s,
        Order::Deliveries => it.deliveries_per_s,
    };
    let is_wanted = |name: &Bytes| wanted.prefixes.iter().any(|prefix| name.starts_with(prefix));
    let mut loads = Vec::from_iter(loads.filter(|it| is_wanted(&it.partition) && rate(it) > 0));
    loads.sort_unstable_by_key(|&it| (Reverse(rate(it)), &it.partition));
    let limit = if wanted.limit == 0 { DEFAULT_LISTED } else { wanted.limit as usize };
    loads.into_iter().take(limit.min(MOST_LISTED)).cloned().collect()
}
