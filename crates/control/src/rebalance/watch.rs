//! Decides when to measure the shards. One node does that for the cluster: the one that should lead the directory.
//!
//! A cluster that is even costs one small call to each node for each look, and makes no writes.

use std::time::Duration;

use flotilla_placement::{ClusterMap, FILL, NodeInfo, Planner, REPLICAS};
use flotilla_proto::v1;
use flotilla_types::{FormatVersion, ShardId};
use tonic::Status;

use super::measure::{self, Measurements};
use crate::control::Shared;
use crate::wire::change::Kind;
use crate::{LocalNode, Membership, blocking, controller, survey};

/// After measurements that led to no change, this many looks pass before the next, unless a disk is filling.
const LOOKS_AFTER_NO_CHANGE: u32 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    None,
    Uneven,
    DiskIsFilling,
}

pub(crate) async fn run<L: LocalNode>(node: &Shared<L>, look_every: Duration) {
    let (mut earlier, mut looks_to_pass) = (Measurements::new(), 0_u32);
    loop {
        node.rest(look_every).await;
        let Membership { node: me, map } = node.member();
        if map.replicas(ShardId::DIRECTORY)[0] != me || map.format() < FormatVersion::V7 {
            continue;
        }
        let Ok(totals) = measure::ask_all(node, &map, false).await else { continue };
        let (version, least_bytes) = (map.version(), node.settings.rebalance_above_bytes);
        let need;
        (need, earlier) =
            blocking(move || (judge(&map, &earlier, &totals, least_bytes), totals)).await;
        looks_to_pass = looks_to_pass.saturating_sub(1);
        if need == Need::None || need == Need::Uneven && looks_to_pass > 0 {
            continue;
        }
        match begin_round(node).await {
            Ok(after) if after == version => looks_to_pass = LOOKS_AFTER_NO_CHANGE,
            Ok(after) => tracing::info!(
                version = after,
                ?need,
                "the cluster has been measured, to rebalance it"
            ),
            Err(status) => tracing::debug!("nothing was rebalanced: {}", status.message()),
        }
    }
}

async fn begin_round<L: LocalNode>(node: &Shared<L>) -> Result<u64, Status> {
    controller::submit(node, Kind::Rebalance(measure_shards(node).await?)).await
}

async fn measure_shards<L>(node: &Shared<L>) -> Result<crate::wire::Rebalance, Status> {
    let (map, least_bytes) = (node.member().map, node.settings.rebalance_above_bytes);
    let measurements = measure::ask_all(node, &map, true).await?;
    Ok(blocking(move || measure::combine(&map, &measurements, least_bytes)).await)
}

/// For `flotilla rebalance`.
pub(crate) async fn on_request<L: LocalNode>(
    node: &Shared<L>,
    dry_run: bool,
) -> Result<v1::RebalanceReply, Status> {
    let snapshot = survey::shared(node).await;
    super::check_calm(&snapshot.map, &snapshot.survey)?;
    let measured = measure_shards(node).await?;
    super::check(&snapshot.map, &snapshot.survey, &measured)?;
    let change = Kind::Rebalance(measured.clone());
    let plan = blocking(move || super::whole_plan(&snapshot.map, &snapshot.survey, measured)).await;
    if !dry_run {
        controller::submit(node, change).await?;
    }
    Ok(plan)
}

/// A node's bytes include garbage, and copies that moves have left behind. So this errs toward measuring.
fn judge(map: &ClusterMap, earlier: &Measurements, now: &Measurements, least_bytes: u64) -> Need {
    let total = |seat: &NodeInfo| {
        let Some(now) = now.get(&seat.id) else { return (0, 0) };
        let load = earlier.get(&seat.id).and_then(|then| {
            let requests = now.requests.checked_sub(then.requests)?;
            requests
                .saturating_mul(1_000_000)
                .checked_div(now.uptime_micros.checked_sub(then.uptime_micros)?)
        });
        (now.disk.unwrap_or_default().data_bytes, load.unwrap_or(0))
    };
    let (totals, disks) =
        (Vec::from_iter(map.nodes().iter().map(total)), measure::disks(now, least_bytes));
    let all_bytes: u64 = totals.iter().map(|it| it.0).sum();
    let replica_bytes = all_bytes.max(1) as f64 / (REPLICAS as f64 * f64::from(map.shard_count()));
    let capacity = |(&node, &bytes)| (node, (FILL * bytes as f64 / replica_bytes) as u32);
    let planner = Planner::new(disks.disk_bytes.iter().map(capacity).collect());
    let mut held = map
        .nodes()
        .iter()
        .zip(map.survey())
        .zip(&totals)
        .filter(|it| !it.0.1.neighbours.is_empty());
    if held.any(|((seat, _), total)| disks.is_filling(seat.id, total.0)) {
        Need::DiskIsFilling
    } else if disks.is_any_overburdened(map, &totals) || planner.has_spare_node(map) {
        Need::Uneven
    } else {
        Need::None
    }
}

#[cfg(test)]
mod tests {
    use flotilla_types::NodeId;

    use super::*;
    use crate::wire::{DiskUsage, Measurement};

    /// Each of four nodes stores 1,000 bytes and has served nothing, but for the first.
    fn totals(data_bytes: u64, free_bytes: u64, requests: u64, seconds: u64) -> Measurements {
        let node = |id, data_bytes, free_bytes, requests| {
            let disk = Some(DiskUsage { data_bytes, free_bytes, short_bytes: 0 });
            (
                NodeId(id),
                Measurement {
                    disk,
                    requests,
                    uptime_micros: seconds * 1_000_000,
                    ..Default::default()
                },
            )
        };
        (2..=4)
            .map(|id| node(id, 1000, 9000, 0))
            .chain([node(1, data_bytes, free_bytes, requests)])
            .collect()
    }

    #[test]
    fn shards_are_measured_only_if_a_node_stores_or_serves_too_much() {
        let (map, earlier) = (crate::fixtures::map(1, 4), totals(1000, 9000, 0, 1));
        for (now, least_bytes, need) in [
            (totals(1100, 9000, 1000, 2), 0, Need::None),
            (totals(1200, 9000, 0, 2), 0, Need::Uneven),
            (totals(1200, 9000, 0, 2), 1200, Need::None),
            (totals(1000, 200, 0, 2), 1200, Need::DiskIsFilling),
            (totals(1000, 9000, 30_000, 11), 0, Need::Uneven),
            (totals(1000, 9000, 30_000, 101), 0, Need::None),
        ] {
            assert_eq!(judge(&map, &earlier, &now, least_bytes), need, "{now:?}");
        }
    }
}
