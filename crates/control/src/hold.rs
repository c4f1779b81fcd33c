//! A hold keeps every replica where it is while an operator takes snapshots of the disks.
//!
//! It only puts off the changes that can wait. A repair goes ahead, and the map then drops the hold, as it does at any
//! move or recovery. The map does not learn that a disk was replaced, so the hold records each node's, and a release
//! compares them. A clock decides only how long changes wait.

use std::collections::BTreeMap;
use std::time::Duration;

use flotilla_placement::ClusterMap;
use flotilla_proto::v1::change_nodes_request::Action;
use flotilla_proto::v1::{HoldReply, HoldRequest, ReleaseRequest};
use flotilla_types::{FormatVersion, Incarnation, NodeId, WallTime};
use tonic::Status;

use crate::survey::Survey;
use crate::wire::change::Kind;

pub const LONGEST_HOLD: Duration = Duration::from_secs(86_400);

/// For how much longer changes wait. A hold that seems longer than any can be was dated by a wrong clock.
pub(crate) fn time_left(map: &ClusterMap, now: WallTime) -> Option<Duration> {
    let left = Duration::from_millis(map.hold()?.until.0.checked_sub(now.0)?);
    Some(left).filter(|&left| left <= 2 * LONGEST_HOLD)
}

/// Fails if `change` must wait for the hold to end.
pub(crate) fn check_turn(map: &ClusterMap, change: &Kind, now: WallTime) -> Result<(), Status> {
    let Some(left) = time_left(map, now) else { return Ok(()) };
    let holds = |id: &u32| map.node(NodeId(*id)).is_none_or(|it| it.state.holds_replicas());
    let can_wait = match change {
        Kind::Join(newcomer) => map.node_at(&newcomer.addr).is_none(),
        // A standby that has nowhere else to go is repaired by it.
        Kind::Returned(id) if map.role(NodeId(*id)).is_far => {
            map.shards().all(|it| map.standby(it).is_some_and(|node| map.role(node).has_standbys))
        }
        Kind::Returned(_) | Kind::Replan(_) => true,
        Kind::Weight(_) => true,
        Kind::Racks(request) => request.standby.is_some(),
        Kind::Rebalance(measured) => !measured.is_urgent,
        Kind::Operator(request) => match request.action() {
            Action::Decommission => true,
            Action::Resume => !request.nodes.iter().all(holds),
            Action::Drain | Action::Unspecified => false,
        },
        _ => false,
    };
    // While a replica has nowhere to go, any of those may be its repair.
    if !can_wait || map.unplaced() > 0 {
        return Ok(());
    }
    let reason = format!(
        "replicas are held for snapshots, for {} more minutes or until `flotilla release`",
        left.as_secs().div_ceil(60)
    );
    Err(match change {
        Kind::Operator(_) | Kind::Racks(_) => Status::failed_precondition(reason),
        _ => Status::aborted(reason),
    })
}

/// Returns when the hold is to end. One that is in force is never cut short.
pub(crate) fn place(
    map: &ClusterMap,
    request: HoldRequest,
    now: WallTime,
) -> Result<WallTime, Status> {
    if map.format() < FormatVersion::V7 {
        return Err(Status::failed_precondition(
            "a hold needs format 7. Finalize the upgrade first",
        ));
    }
    let wanted = Duration::from_millis(request.duration_ms);
    if wanted.is_zero() || wanted > LONGEST_HOLD {
        return Err(Status::failed_precondition("a hold lasts more than 0 s, and at most a day"));
    }
    Ok(WallTime(now.0 + wanted.max(time_left(map, now).unwrap_or_default()).as_millis() as u64))
}

fn disks(survey: &Survey) -> BTreeMap<NodeId, Incarnation> {
    let reports = survey.reports.iter();
    reports.filter_map(|(&node, it)| Some((node, Incarnation(it.incarnation?)))).collect()
}

/// A node that does not answer keeps the disk that the hold has for it, if there is a hold.
pub(crate) fn disks_to_hold(
    map: &ClusterMap,
    survey: &Survey,
) -> Result<BTreeMap<NodeId, Incarnation>, Status> {
    let mut held = map.hold().map(|hold| hold.disks.clone()).unwrap_or_default();
    held.extend(disks(survey));
    two_of_a_shard(map, |node| !held.contains_key(&node)).map_or(Ok(held), |it| Err(silent(it)))
}

/// Two nodes that pass `test`, and have the same shard. The directory needs no whole snapshot.
fn two_of_a_shard(map: &ClusterMap, test: impl Fn(NodeId) -> bool) -> Option<[NodeId; 2]> {
    map.shards().take(map.shard_count() as usize).find_map(|shard| {
        let mut nodes = map.replicas(shard).iter().copied().filter(|&node| test(node));
        Some([nodes.next()?, nodes.next()?])
    })
}

fn silent([a, b]: [NodeId; 2]) -> Status {
    Status::aborted(format!("nodes {a} and {b} share a shard, and one of them must answer"))
}

/// From a map that has had the hold placed.
pub(crate) fn reply(map: &ClusterMap) -> Result<HoldReply, Status> {
    map.hold()
        .ok_or(Status::failed_precondition("a repair or a release has ended the hold already"))?;
    let ticket = (map.moving().len() == 0).then(|| map.version());
    Ok(HoldReply { ticket, moving: map.moving().len() as u32 })
}

/// Succeeds if the hold may end: either it is abandoned, or nothing has moved since the ticket was given, and a
/// majority of each shard's nodes still have the disks that they had. A snapshot of an earlier disk has no vote in
/// [the proof](crate::recover::Gaps) that a set is whole.
pub(crate) fn check_release(
    map: &ClusterMap,
    survey: &Survey,
    request: ReleaseRequest,
) -> Result<(), Status> {
    if request.abandon {
        return Ok(());
    }
    let void = |why: &str| {
        Status::failed_precondition(format!(
            "{why}. Snapshots that were taken under it may not be a whole set, so take them again"
        ))
    };
    let hold = map.hold().filter(|it| (it.since..=map.version()).contains(&request.ticket));
    let hold = hold.ok_or_else(|| {
        void(
            "no hold with that ticket is in force: replicas have moved, a disk was replaced, the cluster was \
             recovered, or it was released already",
        )
    })?;
    let now = disks(survey);
    let is_other = |node| {
        hold.disks.get(&node).is_none_or(|held| now.get(&node).is_some_and(|disk| disk != held))
    };
    if let Some([a, b]) = two_of_a_shard(map, is_other) {
        return Err(void(&format!(
            "nodes {a} and {b} share a shard, and each has had its disk replaced during the hold, or was down \
             when it began"
        )));
    }
    two_of_a_shard(map, |node| is_other(node) || !now.contains_key(&node))
        .map_or(Ok(()), |it| Err(silent(it)))
}

#[cfg(test)]
mod tests {
    use flotilla_placement::{Delta, Planner};
    use flotilla_proto::v1::ChangeNodesRequest;
    use tonic::Code;

    use super::*;
    use crate::{policy, wire};

    const MINUTE: u64 = 60_000;
    const NOON: u64 = 1_800_000_000_000;

    /// Decides one change at `now`, with all nodes up but the fourth, and applies the outcome as another node would.
    fn change(map: &mut ClusterMap, now: u64, change: Kind) -> Result<(), Code> {
        let up = Vec::from_iter(map.nodes().iter().map(|it| (it.id.0, 0)).filter(|it| it.0 != 4));
        change_with(map, now, &up, change)
    }

    /// `disks` has the nodes that are up, each with its incarnation.
    fn change_with(
        map: &mut ClusterMap,
        now: u64,
        disks: &[(u32, u64)],
        change: Kind,
    ) -> Result<(), Code> {
        let report = |&(node, disk)| {
            (NodeId(node), wire::NodeReport { incarnation: Some(disk), ..Default::default() })
        };
        let survey = Survey { reports: disks.iter().map(report).collect() };
        let (planner, rules) = (&mut Planner::new(Default::default()), &mut Default::default());
        let mut decision =
            policy::decide(map, &survey, planner, rules, &[change], WallTime(now), 0);
        if let Some((delta, next)) = decision.outcome {
            map.apply(&Delta::decode(&delta.encode()).unwrap()).unwrap();
            assert_eq!(*map, ClusterMap::decode(&next.encode()).unwrap());
        }
        decision.verdicts.remove(0).map_err(|status| status.code())
    }

    fn hold(minutes: u64) -> Kind {
        Kind::Hold(HoldRequest { duration_ms: minutes * MINUTE, change_id: 0 })
    }

    fn release(ticket: u64) -> Kind {
        Kind::Release(ReleaseRequest { ticket, ..Default::default() })
    }

    fn join() -> Kind {
        Kind::Join(wire::Newcomer { addr: "new".into(), newest_format: 7, ..Default::default() })
    }

    fn operator(action: Action) -> Kind {
        Kind::Operator(ChangeNodesRequest { action: action.into(), nodes: vec![4], change_id: 0 })
    }

    /// For ten minutes from noon. Returns the ticket too.
    fn held(nodes: u32) -> (ClusterMap, u64) {
        let mut map = crate::fixtures::map(1, nodes).with_format(FormatVersion::V7);
        change(&mut map, NOON, hold(10)).unwrap();
        let ticket = reply(&map).unwrap().ticket.unwrap();
        (map, ticket)
    }

    #[test]
    fn a_hold_puts_off_joins_and_decommissions_but_no_drain() {
        let (mut map, ticket) = held(5);
        assert_eq!(change(&mut map, NOON, join()), Err(Code::Aborted));
        let decommission = change(&mut map, NOON, operator(Action::Decommission));
        assert_eq!(decommission, Err(Code::FailedPrecondition));
        change(&mut map, NOON, operator(Action::Drain)).unwrap();
        change(&mut map, NOON, operator(Action::Resume)).unwrap();
        change(&mut map, NOON, release(ticket)).unwrap();
        change(&mut map, NOON, join()).unwrap();
    }

    #[test]
    fn a_release_fails_after_any_move_or_recovery_even_under_a_later_hold() {
        let late = NOON + 11 * MINUTE;
        let far_too_early = NOON - 5000 * MINUTE;
        let breaks = [
            (NOON, Kind::Silent(4)),
            (NOON, Kind::Epoch(1)),
            (late, join()),
            (far_too_early, join()),
        ];
        for (now, cause) in breaks {
            let (mut map, ticket) = held(5);
            change(&mut map, now, cause).unwrap();
            assert!(change(&mut map, now, release(ticket)).is_err());
            change(&mut map, now, hold(10)).unwrap();
            assert!(change(&mut map, now, release(ticket)).is_err() && map.hold().is_some());
        }
        let (mut map, ticket) = held(5);
        map.leap(flotilla_placement::leap_past(ticket), Default::default());
        assert!(change(&mut map, NOON, release(ticket)).is_err());
    }

    #[test]
    fn a_hold_that_has_run_out_is_released_if_nothing_moved_and_a_second_never_shortens_it() {
        let (mut map, ticket) = held(5);
        change(&mut map, NOON, hold(1)).unwrap();
        assert_eq!(change(&mut map, NOON + 9 * MINUTE, join()), Err(Code::Aborted));
        change(&mut map, NOON + 99 * MINUTE, release(ticket)).unwrap();
        assert_eq!(map.hold(), None);
    }

    #[test]
    fn a_release_needs_two_of_each_shards_disks_to_be_those_that_were_held() {
        for (disks, verdict) in [
            (&[(1, 0), (2, 0), (3, 9)][..], Ok(())),
            (&[(1, 0), (2, 0)], Ok(())),
            (&[(1, 0), (2, 9)], Err(Code::Aborted)),
            (&[(1, 0)], Err(Code::Aborted)),
            (&[(1, 0), (2, 9), (3, 9)], Err(Code::FailedPrecondition)),
        ] {
            let (mut map, ticket) = held(3);
            assert_eq!(change_with(&mut map, NOON, disks, release(ticket)), verdict, "{disks:?}");
        }
    }

    #[test]
    fn a_hold_that_finds_other_disks_voids_the_earlier_ticket_and_gives_a_good_one() {
        let ((mut map, first), disks) = (held(3), &[(1, 0), (2, 9), (3, 9)]);
        change_with(&mut map, NOON, disks, hold(10)).unwrap();
        let second = reply(&map).unwrap().ticket.unwrap();
        change_with(&mut map, NOON, disks, release(first)).unwrap_err();
        change_with(&mut map, NOON, disks, release(second)).unwrap();
        assert_eq!(change_with(&mut map, NOON, &[(1, 0)], hold(10)), Err(Code::Aborted));
    }

    #[test]
    fn no_ticket_is_given_until_earlier_moves_have_finished() {
        let (mut map, _) = held(5);
        change(&mut map, NOON, Kind::Silent(4)).unwrap();
        change(&mut map, NOON, hold(10)).unwrap();
        assert_eq!(reply(&map).unwrap().ticket, None);
        let shards = map.moving().map(|shard| shard.0).collect();
        let settled = Kind::Settled(wire::Settled { map_version: map.version(), shards });
        change(&mut map, NOON, settled).unwrap();
        let ticket = reply(&map).unwrap().ticket.unwrap();
        change(&mut map, NOON, release(ticket)).unwrap();
    }

    #[test]
    fn a_join_that_gives_a_dead_nodes_replicas_a_home_is_not_put_off() {
        let (mut map, _) = held(3);
        let mut dead = map.node(NodeId(3)).unwrap().clone();
        dead.state = flotilla_placement::NodeState::Dead;
        map.apply(&Delta { nodes: vec![dead], ..map.next_delta() }).unwrap();
        change(&mut map, NOON, join()).unwrap();
        assert_eq!(map.hold(), None);
    }

    #[test]
    fn no_hold_is_stored_before_format_7_or_for_over_a_day() {
        let mut map = crate::fixtures::map(1, 3).with_format(FormatVersion::V6);
        assert!(change(&mut map, NOON, hold(10)).is_err());
        assert!(change(&mut held(3).0, NOON, hold(24 * 60 + 1)).is_err());
    }
}
