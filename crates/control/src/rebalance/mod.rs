//! Has placement follow the sizes of shards, their load, and the room on each disk.
//!
//! One node [watches](watch) a few totals of every node. If some node seems to have too much, it has every shard
//! [measured](measure), and gives the figures to the controller, which plans one round of moves from them.
//! This file has the pure part.

pub(crate) mod measure;
pub(crate) mod watch;

use flotilla_placement::{ClusterMap, Delta, Measures, Planner};
use flotilla_proto::v1;
use flotilla_types::{FormatVersion, NodeId, ShardId};
use tonic::Status;

use crate::capacity::{capacities, disk_bytes};
use crate::survey::Survey;
use crate::wire;

/// One shard in this many may be moving...
const MOVING_ONE_IN: usize = 100;
/// ...or this many, if that is more.
const FEW_SHARDS: usize = 16;

/// Fails unless the cluster is calm enough for moves that mend no failure.
pub(crate) fn check_calm(map: &ClusterMap, survey: &Survey) -> Result<(), Status> {
    let mut holders = map.nodes().iter().filter(|node| map.role(node.id).has_voters);
    let problem: String = if map.format() < FormatVersion::V7 {
        "rebalancing needs format 7. Finalize the upgrade first".into()
    } else if let Some(node) = holders.find(|node| !survey.is_up(node.id)) {
        format!("nothing is rebalanced while node {} does not answer", node.id)
    } else if let Some(node) = survey.reports.keys().find(|&&it| survey.is_about_to_stop(it)) {
        format!("nothing is rebalanced while node {node} is about to stop")
    } else if survey.reports.values().any(|report| report.restoring > 0) {
        "nothing is rebalanced until the restore has finished".into()
    } else {
        return Ok(());
    };
    Err(Status::failed_precondition(problem))
}

pub(crate) fn check(
    map: &ClusterMap,
    survey: &Survey,
    measured: &wire::Rebalance,
) -> Result<(), Status> {
    let shards = map.shard_count() as usize;
    match measured.shard_bytes.len() == shards && measured.shard_loads.len() == shards {
        true => check_calm(map, survey),
        false => Err(Status::failed_precondition("the measurements are of other shards")),
    }
}

fn measures(survey: &Survey, measured: wire::Rebalance) -> Measures {
    let wire::Rebalance { shard_bytes, shard_loads, least_bytes, .. } = measured;
    let disks = survey.reports.iter().filter_map(|(&node, it)| Some((node, disk_bytes(it.disk?))));
    Measures { shard_bytes, shard_loads, least_bytes, disk_bytes: disks.collect() }
}

pub(crate) fn plan_round(
    map: &ClusterMap,
    survey: &Survey,
    planner: &Planner,
    measured: wire::Rebalance,
) -> Delta {
    let most_shards = (map.shard_count() as usize / MOVING_ONE_IN).max(FEW_SHARDS);
    let under_way = if measured.is_urgent { 0 } else { map.moving().len() };
    planner.rebalance(map, &measures(survey, measured), most_shards.saturating_sub(under_way))
}

/// All the rounds together.
pub(crate) fn whole_plan(
    map: &ClusterMap,
    survey: &Survey,
    measured: wire::Rebalance,
) -> v1::RebalanceReply {
    let measures = measures(survey, measured);
    let delta = Planner::new(capacities(map, survey)).rebalance(map, &measures, usize::MAX);
    let mut next = map.clone();
    next.apply(&delta).expect("the delta was made for this map");
    let burdens = measures.burdens(map).into_iter().zip(measures.burdens(&next));
    let nodes = map.nodes().iter().zip(burdens).filter(|(node, _)| map.role(node.id).has_voters);
    let nodes = nodes.map(|(node, (now, planned))| v1::NodeBalance {
        id: node.id.0,
        weight: map.role(node.id).weight.into(),
        bytes: now.bytes,
        planned_bytes: planned.bytes,
        share_bytes: planned.share_bytes as u64,
        load: now.load,
        planned_load: planned.load,
        share_load: planned.share_load as u64,
    });
    let mut reply = v1::RebalanceReply { nodes: nodes.collect(), ..Default::default() };
    let only_in = |these: &[NodeId], those: &[NodeId]| {
        Vec::from_iter(these.iter().filter(|node| !those.contains(node)).map(|node| node.0))
    };
    for (shard, new) in delta.targets.iter().filter(|it| it.0 != ShardId::DIRECTORY) {
        let (old, bytes) = (map.replicas(*shard), measures.shard_bytes[shard.0 as usize]);
        match only_in(new, old) {
            to if to.is_empty() => reply.new_leaders += u32::from(new[0] != old[0]),
            to => reply.moves.push(v1::PlannedMove {
                shard: shard.0,
                bytes,
                from: only_in(old, new),
                to,
            }),
        }
    }
    reply
}

#[cfg(test)]
mod tests {
    use flotilla_proto::v1::HoldRequest;
    use flotilla_types::WallTime;

    use super::*;
    use crate::policy::decide;
    use crate::wire::change::Kind;

    /// Six nodes have 30 replicas of 100 bytes each, and the disk of the first is full.
    fn one_full_disk() -> (ClusterMap, Survey) {
        let report = |id| {
            let free_bytes = if id == 1 { 0 } else { 100_000 };
            let disk = Some(wire::DiskUsage {
                data_bytes: 3000,
                free_bytes,
                short_bytes: 2000 * u64::from(id == 1),
            });
            (
                NodeId(id),
                wire::NodeReport { replicas: 30, disk, incarnation: Some(0), ..Default::default() },
            )
        };
        (
            crate::fixtures::map(1, 6).with_format(FormatVersion::V7),
            Survey { reports: (1..=6).map(report).collect() },
        )
    }

    fn change(map: &mut ClusterMap, survey: &Survey, change: Kind) -> Result<(), Status> {
        let (planner, rules) =
            (&mut Planner::new(capacities(map, survey)), &mut Default::default());
        let mut decision = decide(map, survey, planner, rules, &[change], WallTime(1), 0);
        decision.outcome.into_iter().for_each(|(_, next)| *map = next);
        decision.verdicts.remove(0)
    }

    fn measured(is_urgent: bool) -> wire::Rebalance {
        wire::Rebalance {
            shard_bytes: vec![100; 60],
            shard_loads: vec![0; 60],
            least_bytes: 1 << 30,
            is_urgent,
        }
    }

    #[test]
    fn a_round_waits_for_the_last_and_for_a_hold_unless_a_disk_is_filling() {
        let (mut map, survey) = one_full_disk();
        let whole = whole_plan(&map, &survey, measured(false));
        assert_eq!((whole.nodes[0].bytes, whole.nodes[0].planned_bytes), (3000, 700));
        change(&mut map, &survey, Kind::Rebalance(measured(false))).unwrap();
        change(&mut map, &survey, Kind::Rebalance(measured(false))).unwrap();
        assert!((FEW_SHARDS - 1..=FEW_SHARDS).contains(&map.moving().len()));

        change(&mut map, &survey, Kind::Hold(HoldRequest { duration_ms: 1000, change_id: 0 }))
            .unwrap();
        change(&mut map, &survey, Kind::Rebalance(measured(false))).unwrap_err();
        change(&mut map, &survey, Kind::Rebalance(measured(true))).unwrap();
        assert_eq!((map.survey()[0].replicas, map.hold()), (7, None));
    }

    #[test]
    fn nothing_is_rebalanced_beside_a_silent_or_stopping_node_or_during_a_restore_or_an_upgrade() {
        let spoilers: [fn(&mut ClusterMap, &mut Survey); 4] = [
            |_, survey| survey.reports.get_mut(&NodeId(4)).unwrap().about_to_stop = true,
            |_, survey| _ = survey.reports.remove(&NodeId(4)),
            |_, survey| survey.reports.values_mut().for_each(|it| it.restoring = 1),
            |map, _| *map = map.clone().with_format(FormatVersion::V6),
        ];
        for spoil in spoilers {
            let (mut map, mut survey) = one_full_disk();
            spoil(&mut map, &mut survey);
            change(&mut map, &survey, Kind::Rebalance(measured(true))).unwrap_err();
            assert_eq!(map.version(), 1);
        }
    }
}
