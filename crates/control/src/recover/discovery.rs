//! Asks the nodes what is left: the newest map, and the replicas of each shard.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use flotilla_multiraft::{Kept, LoanReport, Membership, Remains, Remnant};
use flotilla_placement::{ClusterMap, DiskNames};
use flotilla_security::Dialer;
use flotilla_types::codec::Decoder;
use flotilla_types::{HistoryName, NodeId, ShardId};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;
use tonic::Status;

use super::{CALL_TIMEOUT, RecoverError, addr};
use crate::dial::{FAN_OUT, call};
use crate::survey::Survey;
use crate::upkeep::INVITED_WITHIN;
use crate::{names, spread, wire};

const NEWS_WAIT: Duration = INVITED_WITHIN.saturating_mul(2);

/// The newest map at `addrs`, once a node that has just come back has had time to be invited and
/// fetch one. By its old map, nodes that were replaced long ago would seem lost.
///
/// Fails if the addresses are of two clusters, or of two histories of one, since only the operator knows which is meant.
/// Nodes that have never had `name` are passed over.
pub(super) async fn best_informed(
    dialer: &Dialer,
    name: Option<HistoryName>,
    addrs: &[String],
    awaits_news: bool,
) -> Result<ClusterMap, RecoverError> {
    let ask = |addr, patience| async move {
        let (map, disk) = spread::map_and_names(dialer, addr, patience).await?;
        let known = map.lineage().check_known(name);
        known.map_err(|error| Status::unavailable(format!("{addr}: {error}")))?;
        Ok::<_, Status>((addr, map, disk))
    };
    let ask_all = |patience| join_all(addrs.iter().map(move |addr| ask(addr, patience)));
    let (mut answers, ()) = tokio::join!(ask_all(NEWS_WAIT), sleep(NEWS_WAIT * awaits_news.into()));
    if answers.iter().all(Result::is_err) {
        answers = ask_all(CALL_TIMEOUT).await;
    }
    let failure = answers.iter().find_map(|answer| answer.as_ref().err().cloned());
    let maps = Vec::from_iter(answers.into_iter().flatten());
    let mut clusters = maps.iter().map(|(addr, map, _)| (addr.to_string(), map.cluster()));
    if let Some(first) = clusters.next()
        && let Some(other) = clusters.find(|it| it.1 != first.1)
    {
        return Err(RecoverError::TwoClusters(first, other));
    }
    let Some((best, newest, _)) = maps.iter().max_by_key(|(addr, map, _)| (recency(map), *addr))
    else {
        return Err(failure.unwrap_or(Status::invalid_argument("no address was given")).into());
    };
    let is_apart = |(_, map, disk): &&(_, ClusterMap, DiskNames)| {
        !newest.lineage().includes(disk) || newest.check_history(map.epoch_start()).is_err()
    };
    match maps.iter().find(is_apart) {
        Some((other, map, _)) => Err(RecoverError::TwoHistories(
            (best.to_string(), newest.name()),
            (other.to_string(), map.name()),
        )),
        None => Ok(newest.clone()),
    }
}

/// The epoch comes first, since a history that was given up may have reached a higher version.
fn recency(map: &ClusterMap) -> (u32, u64) {
    (map.epoch().0.into(), map.version())
}

/// The newest map that follows on from `map`, perhaps under the name `expected`, and a survey of its nodes.
pub(super) async fn newest_map(
    dialer: &Dialer,
    mut map: ClusterMap,
    expected: Option<HistoryName>,
) -> Result<(ClusterMap, Survey), Status> {
    loop {
        let (survey, _) = Survey::take_with_strangers(dialer, &map, expected).await;
        match survey.reports.iter().max_by_key(|(_, report)| (report.epoch, report.map_version)) {
            Some((&node, report)) if (report.epoch, report.map_version) > recency(&map) => {
                let newer = spread::whole_map(dialer, addr(&map, node), CALL_TIMEOUT).await?;
                if newer.cluster() != map.cluster() || !newer.lineage().has_had(map.name()) {
                    return Err(Status::unavailable(format!("node {node} is of another history")));
                }
                map = newer;
            }
            Some(_) => return Ok((map, survey)),
            None => return Err(Status::unavailable("no node answers at its advertised address")),
        }
    }
}

/// Asks every node that is up, since an interrupted recovery may have left a replica anywhere.
pub(super) async fn ask_about_shards(
    dialer: &Dialer,
    map: &ClusterMap,
    survey: &Survey,
    shards: &[ShardId],
) -> Result<Vec<(NodeId, wire::ShardReports)>, Status> {
    let ids: Vec<_> = shards.iter().map(|shard| shard.0).collect();
    let asks = stream::iter(Vec::from_iter(survey.reports.keys().copied())).map(|node| {
        let request = names::to_node(wire::Shards { ids: ids.clone() }, map, node);
        let ask = call(dialer, addr(map, node), CALL_TIMEOUT, |mut n| async move {
            n.report_shards(request).await
        });
        async move { Ok::<_, Status>((node, ask.await?)) }
    });
    let mut answers: Vec<_> = asks.buffer_unordered(FAN_OUT).try_collect().await?;
    // So that a dry run and the real one break ties alike.
    answers.sort_by_key(|(node, _)| *node);
    Ok(answers)
}

/// Also returns the nodes that have set files aside.
pub(crate) async fn find_replicas(
    dialer: &Dialer,
    map: &ClusterMap,
    survey: &Survey,
    shards: Vec<ShardId>,
) -> Result<(BTreeMap<ShardId, Remains>, BTreeSet<NodeId>), Status> {
    let answers = ask_about_shards(dialer, map, survey, &shards).await?;
    let mut found: BTreeMap<_, _> =
        shards.into_iter().map(|shard| (shard, Remains::default())).collect();
    let mut unreadable = BTreeSet::new();
    let mut left_behind = BTreeMap::<_, Remains>::new();
    for (node, wire::ShardReports { reports, has_set_aside, departed, .. }) in answers {
        for report in departed {
            left_behind.entry(ShardId(report.shard)).or_default().0.push(remnant(node, report)?);
        }
        unreadable.extend(has_set_aside.then_some(node));
        for report in reports {
            found.entry(ShardId(report.shard)).or_default().0.push(remnant(node, report)?);
        }
    }
    for (&shard, remains) in &mut found {
        add_kept_copy(map, shard, remains, &left_behind.remove(&shard).unwrap_or_default());
        drop_outlived_copies(map, shard, remains);
    }
    Ok((found, unreadable))
}

fn is_left_behind(map: &ClusterMap, shard: ShardId, copy: &Remnant) -> bool {
    copy.quarantined && map.all_holders(shard).all(|node| node != copy.node)
}

/// A copy that a running node keeps from before a move competes only with its like, and with members that are
/// unsound and cannot go on. It can lend nothing, so it counts only if it is the best.
fn add_kept_copy(map: &ClusterMap, shard: ShardId, remains: &mut Remains, kept: &Remains) {
    let is_no_better = |it: &Remnant| is_left_behind(map, shard, it) || it.damaged || it.diverged;
    if remains.0.iter().all(is_no_better) && remains.needs_rescue() {
        let all = Remains([&remains.0[..], &kept.0].concat());
        remains.0.extend(all.survivor().and_then(|best| kept.on(best.node)).cloned());
    }
}

/// A start puts the copies that moves have left behind in quarantine. One from before a later recovery of its
/// shard must not compete, since its log may be the longer, as it is if the shard was then begun afresh.
fn drop_outlived_copies(map: &ClusterMap, shard: ShardId, remains: &mut Remains) {
    let is_left_behind = |it: &Remnant| is_left_behind(map, shard, it);
    let sound = remains.0.iter().filter(|it| !it.damaged && !it.diverged);
    let latest = sound.map(|it| (it.epoch, it.last_term)).max().unwrap_or_default();
    // The shard may be on its way back to that node.
    let had = map.previous_replicas(shard);
    let is_outlived = |it: &Remnant| {
        let is_only_a_target = it.quarantined && !had.is_empty() && !had.contains(&it.node);
        (is_left_behind(it) || is_only_a_target) && it.epoch < latest.0 && it.last_term < latest.1
    };
    remains.0.retain(|it| !is_outlived(it));
    // Nor may one that adds nothing make the shard wait for the voters that it knew.
    let is_whole = |it: &&Remnant| !it.damaged && !it.diverged && it.log_only.is_none();
    let current = remains.0.iter().filter(|it| !is_left_behind(it)).filter(is_whole);
    let current = Vec::from_iter(current.map(|it| (it.epoch, it.last_term, it.committed)));
    remains.0.retain(|it| {
        let covers = |&(epoch, term, committed): &_| {
            it.epoch <= epoch && it.last_term <= term && it.last_index <= committed
        };
        !(is_left_behind(it) && current.iter().any(covers))
    });
}

pub(super) fn remnant(node: NodeId, report: wire::ShardReport) -> Result<Remnant, Status> {
    let membership = Membership::decode(&mut Decoder(&report.membership));
    Ok(Remnant {
        node,
        serial: report.serial,
        membership: membership.map_err(|error| Status::internal(error.to_string()))?,
        term: report.term,
        last_term: report.last_term,
        last_index: report.last_index,
        committed: report.committed,
        epoch: report.epoch.try_into().unwrap_or_default(),
        ends_in_epoch: report.ends_in_epoch,
        rejoining: report.rejoining,
        quarantined: report.quarantined,
        damaged: report.damaged,
        diverged: report.diverged,
        log_only: Some((report.old_state_term, report.old_state_index)).filter(|it| it.1 > 0),
        gap_filled_to: Some(report.gap_filled_to).filter(|&it| it > 0),
        logged_from: report.logged_from,
        beyond_log: report.beyond_log.into_iter().map(NodeId).collect(),
        loan: (report.lender > 0)
            .then_some(LoanReport { lender: NodeId(report.lender), is_over: report.is_loan_over }),
        kept: match (report.is_recycled, report.is_kept) {
            (true, _) => Kept::Recycled,
            (false, true) => Kept::Durably,
            (false, false) => Kept::No,
        },
    })
}

#[cfg(test)]
mod tests {
    use flotilla_types::Incarnation;

    use super::*;

    #[test]
    fn a_copy_that_a_move_left_behind_does_not_outrank_a_shard_that_was_begun_afresh_since() {
        let (map, shard) = (crate::fixtures::map(1, 4), ShardId(0));
        let holder = map.replicas(shard)[0];
        let former = (1..=4).map(NodeId).find(|it| !map.replicas(shard).contains(it)).unwrap();
        let replica = |node, epoch, last_term, last_index| {
            let report = wire::ShardReport {
                membership: Membership::founding(std::iter::once((node, Incarnation(0))))
                    .to_entry()
                    .into(),
                quarantined: node == former,
                ends_in_epoch: true,
                committed: last_index,
                epoch,
                last_term,
                last_index,
                ..Default::default()
            };
            remnant(node, report).unwrap()
        };
        let mut remains = Remains(vec![replica(former, 0, 2, 90), replica(holder, 1, 1 << 28, 9)]);
        assert_eq!(remains.survivor().unwrap().node, former);
        drop_outlived_copies(&map, shard, &mut remains);
        assert_eq!(remains.survivor().unwrap().node, holder);

        // Within one life, it counts only if it holds more.
        for (last_index, counts) in [(89, true), (90, false)] {
            let mut remains =
                Remains(vec![replica(former, 0, 2, 90), replica(holder, 0, 2, last_index)]);
            drop_outlived_copies(&map, shard, &mut remains);
            assert_eq!(remains.voters().any(|it| it == former), counts);
        }

        // Nor does it hide a later one, which another former holder keeps.
        let mut remains = Remains(vec![replica(former, 0, 2, 9)]);
        add_kept_copy(&map, shard, &mut remains, &Remains(vec![replica(NodeId(5), 0, 2, 18)]));
        assert_eq!(remains.survivor().unwrap().last_index, 18);

        // A damaged member hides none, unless a restart makes it run again.
        for (quarantined, chosen) in [(true, former), (false, holder)] {
            let member =
                Remnant { serial: 1, damaged: true, quarantined, ..replica(holder, 0, 2, 20) };
            let mut remains = Remains(vec![member]);
            add_kept_copy(&map, shard, &mut remains, &Remains(vec![replica(former, 0, 2, 18)]));
            assert_eq!(remains.survivor().unwrap().node, chosen);
        }

        // The old copy does not win either while its node waits for the shard again.
        let (mut map, mut gone) = (map.clone(), map.node(map.replicas(shard)[1]).unwrap().clone());
        gone.state = flotilla_placement::NodeState::Removed;
        map.apply(&flotilla_placement::Planner::new(Default::default()).plan(&map, vec![gone]))
            .unwrap();
        assert!(map.replicas(shard).contains(&former));
        let mut remains = Remains(vec![replica(former, 0, 2, 90), replica(holder, 1, 1 << 28, 9)]);
        drop_outlived_copies(&map, shard, &mut remains);
        assert_eq!(remains.survivor().unwrap().node, holder);
    }
}
