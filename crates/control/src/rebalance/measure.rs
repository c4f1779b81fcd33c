//! Asks the nodes what they store and serve.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flotilla_placement::{ClusterMap, Measures};
use flotilla_types::{NodeId, ShardId};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use tonic::Status;

use crate::capacity::disk_bytes;
use crate::control::Shared;
use crate::dial::{Client, FAN_OUT, call};
use crate::{LocalNode, names, wire};

const PATIENCE: Duration = Duration::from_secs(30);
/// A node measures its shards at most this often, however many ask.
const LEAST_INTERVAL: Duration = Duration::from_secs(1);

/// So that an empty shard too leaves a disk that has no room.
const SMALLEST_BYTES: u64 = 4096;

pub(crate) type Measurements = BTreeMap<NodeId, wire::Measurement>;

/// This node's totals. It is cheap.
pub(crate) fn own_totals<L: LocalNode>(node: &Shared<L>) -> wire::Measurement {
    let activity = node.local.activity();
    wire::Measurement {
        node: node.member().node.0,
        disk: node.local.disk_usage(),
        requests: activity.writes.iter().chain(&activity.reads).sum(),
        uptime_micros: activity.uptime_micros,
        ..Default::default()
    }
}

/// `None` until the host has recovered.
pub(crate) async fn own_shards<L: LocalNode>(node: &Arc<Shared<L>>) -> Option<wire::Measurement> {
    let own = node.clone();
    let measure = async move {
        let by_number = |(shard, figure): (ShardId, u64)| (shard.0, figure);
        let shard_bytes = own.local.shard_bytes().await?.into_iter().map(by_number).collect();
        let shard_loads = own.local.report().await?.loads.into_iter().map(by_number).collect();
        Some(wire::Measurement { shard_bytes, shard_loads, ..own_totals(&own) })
    };
    (*node.measurements.run(LEAST_INTERVAL, measure).await).clone()
}

/// Fails unless every node that is meant to hold voters answers.
pub(crate) async fn ask_all<L>(
    node: &Shared<L>,
    map: &ClusterMap,
    each_shard: bool,
) -> Result<Measurements, Status> {
    let mut asks = Vec::new();
    for seat in map.nodes().iter().filter(|seat| map.role(seat.id).has_voters) {
        let request = names::to_node(wire::MeasureRequest { each_shard }, map, seat.id);
        let ask = |mut peer: Client| async move { peer.measure(request).await };
        let (id, answer) = (seat.id, call(&node.settings.dialer, &seat.addr, PATIENCE, ask));
        let answer =
            answer.map_err(move |it| Status::unavailable(format!("node {id}: {}", it.message())));
        asks.push(answer.map_ok(|it| (NodeId(it.node), it)));
    }
    stream::iter(asks).buffer_unordered(FAN_OUT).try_collect().await
}

/// Without the shards, which a first look does not need.
pub(crate) fn disks(measurements: &Measurements, least_bytes: u64) -> Measures {
    let disks = measurements.iter().filter_map(|(&node, it)| Some((node, disk_bytes(it.disk?))));
    Measures { disk_bytes: disks.collect(), least_bytes, ..Measures::default() }
}

/// A shard's size is the median of its replicas', so neither one that lags nor one that has much garbage decides it.
/// A shard that none has measured is taken to be of the median size.
pub(crate) fn combine(
    map: &ClusterMap,
    measurements: &Measurements,
    least_bytes: u64,
) -> wire::Rebalance {
    let shards = || (0..map.shard_count()).map(ShardId);
    let size = |shard: ShardId| {
        let on = |node| measurements.get(node)?.shard_bytes.get(&shard.0).copied();
        median(map.settled_replicas(shard).iter().filter_map(on).collect())
    };
    let sizes = Vec::from_iter(shards().map(size));
    let usual = median(sizes.iter().flatten().copied().collect()).unwrap_or(0);
    let percent = percent_on_disk(measurements);
    let on_disk = |size: Option<u64>| (size.unwrap_or(usual) * percent / 100).max(SMALLEST_BYTES);
    let shard_bytes = Vec::from_iter(sizes.into_iter().map(on_disk));
    let load = |shard: ShardId| {
        let on = |node| measurements.get(&node)?.shard_loads.get(&shard.0).copied();
        map.possible_voters(shard).filter_map(on).max().unwrap_or(0)
    };
    let shard_loads = shards().map(load).collect();
    let measures = Measures { shard_bytes, shard_loads, ..disks(measurements, least_bytes) };
    let mut burdens = map.nodes().iter().zip(measures.burdens(map));
    let is_urgent = burdens.any(|(node, burden)| measures.is_filling(node.id, burden.bytes));
    let Measures { shard_bytes, shard_loads, .. } = measures;
    wire::Rebalance { shard_bytes, shard_loads, least_bytes, is_urgent }
}

/// What the median node's files take, for each hundred bytes of its replicas. An engine that has room keeps space
/// that compaction could give back. An almost empty one has far more, which says nothing of a full one.
fn percent_on_disk(measurements: &Measurements) -> u64 {
    let percent = |it: &wire::Measurement| {
        (it.disk?.data_bytes * 100).checked_div(it.shard_bytes.values().sum())
    };
    median(measurements.values().filter_map(percent).collect()).unwrap_or(0).clamp(100, 150)
}

fn median(mut values: Vec<u64>) -> Option<u64> {
    values.sort_unstable();
    values.get(values.len() / 2).copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shard_has_the_median_size_of_its_replicas_or_else_of_the_other_shards_and_its_part_of_the_overhead()
     {
        const KB: u64 = 1000;
        let node = |(id, sizes): (u32, &[(u32, u64)])| {
            let shard_bytes = sizes.iter().map(|&(shard, size)| (shard, size * KB)).collect();
            let data_bytes =
                sizes.iter().map(|it| it.1 * KB).sum::<u64>() * (10 + u64::from(id)) / 10;
            let disk = Some(wire::DiskUsage { data_bytes, ..Default::default() });
            (NodeId(id), wire::Measurement { shard_bytes, disk, ..Default::default() })
        };
        let sizes = [&[(0, 1), (1, 70), (2, 0)][..], &[(0, 50)], &[(0, 900), (1, 2)]];
        let measured =
            combine(&crate::fixtures::map(1, 3), &(1..).zip(sizes).map(node).collect(), 0);
        assert_eq!(measured.shard_bytes[..4], [60 * KB, 84 * KB, SMALLEST_BYTES, 60 * KB]);
    }
}
