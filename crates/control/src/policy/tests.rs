use flotilla_proto::v1::ChangeNodesRequest;

use super::*;
use crate::capacity::capacities;
use crate::fixtures::map;

/// Decides one change with `down` not answering, and applies the outcome.
fn change(map: &mut ClusterMap, down: &[u32], change: Kind) -> Verdict {
    let up = map.nodes().iter().filter(|node| !down.contains(&node.id.0));
    let survey = Survey { reports: up.map(|node| (node.id, Default::default())).collect() };
    change_with(map, &survey, change)
}

fn change_with(map: &mut ClusterMap, survey: &Survey, change: Kind) -> Verdict {
    let mut planner = Planner::new(capacities(map, survey));
    let Decision { mut verdicts, outcome } = decide(
        map,
        survey,
        &mut planner,
        &mut Default::default(),
        &[change],
        Default::default(),
        0,
    );
    if let Some((_, next)) = outcome {
        *map = next;
    }
    verdicts.remove(0)
}

fn operator(action: Action, nodes: &[u32]) -> Kind {
    Kind::Operator(ChangeNodesRequest {
        action: action.into(),
        nodes: nodes.to_vec(),
        change_id: 0,
    })
}

fn state(map: &ClusterMap, id: u32) -> NodeState {
    map.node(NodeId(id)).unwrap().state
}

#[test]
fn a_decommission_is_refused_if_only_a_drained_node_could_take_a_replica_from_beside_another() {
    let racked = |node: &NodeInfo| NodeInfo { rack: (node.id.0 % 3).to_string(), ..node.clone() };
    let nodes = map(1, 6).nodes().iter().map(racked).collect();
    let mut map = flotilla_placement::found(flotilla_types::ClusterId(1), nodes, 2, 16).unwrap();
    let is_apart = |&id: &u32| {
        !map.shards_voting_on(NodeId(1)).any(|it| map.replicas(it).contains(&NodeId(id)))
    };
    let drained = [1, [2, 5].into_iter().find(is_apart).unwrap()];
    change(&mut map, &[], operator(Action::Drain, &drained)).unwrap();
    let refusal = change(&mut map, &[], operator(Action::Decommission, &[4])).unwrap_err();
    assert!(refusal.message().contains("resume them first"), "{refusal}");
    change(&mut map, &[], operator(Action::Resume, &[1])).unwrap();
    change(&mut map, &[], operator(Action::Decommission, &[4])).unwrap();
}

#[test]
fn a_decommission_puts_no_shard_on_two_nodes_that_are_about_to_stop() {
    let mut map = map(1, 5);
    let report = |id: NodeId| wire::NodeReport { about_to_stop: id.0 <= 2, ..Default::default() };
    let survey = Survey { reports: map.nodes().iter().map(|it| (it.id, report(it.id))).collect() };
    let refusal = change_with(&mut map, &survey, operator(Action::Decommission, &[4, 5]));
    assert!(refusal.unwrap_err().message().contains("about to stop"));
    change(&mut map, &[], operator(Action::Decommission, &[4, 5])).unwrap();
}

#[test]
fn a_decommission_puts_no_shard_on_both_a_drained_node_and_one_that_is_down() {
    let (cluster, nodes) = (flotilla_types::ClusterId(1), map(1, 8).nodes().to_vec());
    let founded = flotilla_placement::found(cluster, nodes, 3, 16).unwrap();
    let (mut refused, mut allowed) = (0, 0);
    let ids = || (1..=8).flat_map(|a| (1..=8).map(move |b| (a, b)));
    for (down, drained) in ids().filter(|(a, b)| a != b) {
        let mut before = founded.clone();
        if change(&mut before, &[down], operator(Action::Drain, &[drained])).is_err() {
            continue;
        }
        for leaving in (1..=8).filter(|&it| it != down && it != drained) {
            let mut map = before.clone();
            match change(&mut map, &[down], operator(Action::Decommission, &[leaving])) {
                Err(refusal) => refused += u32::from(refusal.message().contains("resume them")),
                Ok(()) => allowed += 1,
            }
            let is_beside = |shard| map.replicas(shard).contains(&NodeId(down));
            let needed = map.shards_voting_on(NodeId(drained)).any(is_beside);
            assert!(!needed, "{drained} is needed once {leaving} has left, with {down} down");
        }
    }
    assert!(refused > 0 && allowed > 0, "{refused} were refused, and {allowed} allowed");
}

#[test]
fn of_two_changes_to_maximum_ages_against_one_version_only_the_first_is_taken() {
    use flotilla_proto::v1::MaxAgeRule;
    let set = |map: &ClusterMap, max_age_ms| {
        let rules = vec![MaxAgeRule { max_age_ms, ..MaxAgeRule::default() }];
        Kind::MaxAges(SetMaxAgesRequest {
            rules,
            if_version: Some(map.max_ages().version),
            ..Default::default()
        })
    };
    let (mut map, survey) = (map(1, 3), Survey::default());
    let together = [set(&map, 9000), set(&map, 1)];
    let mut planner = Planner::new(capacities(&map, &survey));
    let Decision { verdicts, outcome } = decide(
        &map,
        &survey,
        &mut planner,
        &mut Default::default(),
        &together,
        Default::default(),
        0,
    );
    assert!(verdicts[0].is_ok() && verdicts[1].is_err());
    assert_eq!(outcome.unwrap().1.max_ages().rules[0].max_age.as_millis(), 9000);

    // The first takes back a rule that has yet to arrive, and so alters nothing.
    let [first, delayed] = [set(&map, 0), set(&map, 1)];
    change(&mut map, &[], first).unwrap();
    assert_eq!(change(&mut map, &[], delayed).unwrap_err().code(), tonic::Code::Aborted);
}

#[test]
fn a_recovered_directory_takes_no_edit_of_its_rules_until_a_whole_list_is_confirmed() {
    let request = |prefix: &'static str, max_age_ms| {
        let rule = flotilla_proto::v1::MaxAgeRule { prefix: prefix.into(), log: None, max_age_ms };
        SetMaxAgesRequest { rules: vec![rule], ..Default::default() }
    };
    let ages = |map: &ClusterMap| {
        Vec::from_iter(map.max_ages().rules.iter().map(|it| it.max_age.as_millis()))
    };
    let map = &mut map(1, 3);
    change(map, &[], Kind::MaxAges(request("a", 50))).unwrap();
    change(map, &[], Kind::ConfirmedMaxAges(request("a", 1))).unwrap_err();
    map.leap(100, MaxAgeRules::default());
    change(map, &[], Kind::Epoch(7)).unwrap();
    for edit in [request("a", 40), request("a", 60), request("a", 0), request("b", 1)] {
        let refusal = change(map, &[], Kind::MaxAges(edit)).unwrap_err();
        assert!(crate::dial::is_refusal(&refusal) && refusal.message().contains("--confirm"));
    }
    assert!(ages(map).is_empty());
    change(map, &[], Kind::ConfirmedMaxAges(request("b", 70))).unwrap();
    change(map, &[], Kind::MaxAges(request("c", 80))).unwrap();
    assert_eq!(ages(map), [70, 80]);
}

#[test]
fn a_recovery_names_the_history_only_if_every_node_that_is_left_has_promised_that_last() {
    let mut map = map(1, 3);
    let survey = |promises: &[&[&str]]| {
        let report = |promised: &&[&str]| {
            let promised = promised.iter().map(|name| name.to_string()).collect();
            let names = Some(wire::DiskNames { held: String::new(), promised });
            wire::NodeReport { names, ..Default::default() }
        };
        Survey { reports: (1..).map(NodeId).zip(promises.iter().map(report)).collect() }
    };
    let lost = || Kind::Lost(wire::Lost { nodes: vec![3], name: "b".into(), rescued: vec![7] });
    for promises in [&[&["b"][..]][..], &[&["b"], &[]], &[&["b"], &["b", "c"]], &[&["c"], &["c"]]] {
        change_with(&mut map, &survey(promises), lost()).unwrap_err();
        assert_eq!(map.version(), 1, "{promises:?}");
    }
    change_with(&mut map, &survey(&[&["a", "b"], &["b"]]), lost()).unwrap();
    assert_eq!((map.name(), map.format()), ("b".parse().ok(), FormatVersion::V7));
    let takes_no_name = |shard| map.lineage().check_shard(None, ShardId(shard)).is_ok();
    assert_eq!([6, 7].map(takes_no_name), [true, false]);
}

#[test]
fn a_drain_that_could_cost_a_majority_is_refused_whole() {
    let mut map = map(1, 3);
    assert!(
        change(&mut map, &[2], operator(Action::Drain, &[1]))
            .unwrap_err()
            .message()
            .contains("majority")
    );
    assert!(change(&mut map, &[], operator(Action::Drain, &[1, 2])).is_err());
    assert_eq!(map.version(), 1);
    change(&mut map, &[], operator(Action::Drain, &[1])).unwrap();
    assert!(change(&mut map, &[], operator(Action::Drain, &[2])).is_err());
    change(&mut map, &[], operator(Action::Resume, &[1])).unwrap();
    change(&mut map, &[], operator(Action::Drain, &[2])).unwrap();
}

#[test]
fn a_resume_cannot_pass_the_change_that_it_calls_off() {
    for action in [Action::Decommission, Action::Drain, Action::Resume] {
        assert!(waits_for_moves(&map(1, 4), &operator(action, &[4])), "{action:?}");
    }
}

#[test]
fn a_repeated_drain_is_checked_again() {
    let mut map = map(1, 3);
    change(&mut map, &[], operator(Action::Drain, &[1])).unwrap();
    change(&mut map, &[], operator(Action::Drain, &[1])).unwrap();
    assert!(change(&mut map, &[2], operator(Action::Drain, &[1])).is_err());
}

#[test]
fn a_drain_waits_for_shards_that_are_moving() {
    let mut map = map(1, 4);
    change(&mut map, &[], operator(Action::Decommission, &[1])).unwrap();
    let not_yet = change(&mut map, &[], operator(Action::Drain, &[2])).unwrap_err();
    assert!(!crate::dial::is_refusal(&not_yet), "{not_yet}");
}

#[test]
fn a_node_is_removed_only_once_its_present_moves_are_confirmed() {
    let mut map = map(1, 4);
    assert!(change(&mut map, &[2], operator(Action::Decommission, &[1])).is_err());
    change(&mut map, &[], operator(Action::Decommission, &[1])).unwrap();
    assert!(
        change(&mut map, &[], operator(Action::Decommission, &[2]))
            .unwrap_err()
            .message()
            .contains("add a node")
    );

    let shards: Vec<_> = map.moving().map(|shard| shard.0).collect();
    let settled = |map_version, shards: &[u32]| {
        Kind::Settled(wire::Settled { map_version, shards: shards.to_vec() })
    };
    change(&mut map, &[], settled(1, &shards)).unwrap();
    change(&mut map, &[], settled(2, &shards[1..])).unwrap();
    assert_eq!((state(&map, 1), map.moving().len()), (NodeState::Leaving, 1));
    change(&mut map, &[], settled(2, &shards)).unwrap();
    assert_eq!(state(&map, 1), NodeState::Removed);
}

fn rescued_on(node: u32, shard: u32) -> Kind {
    Kind::Holders(wire::Holders { replicas: vec![wire::holders::Replica { shard, node }] })
}

/// `recover` may rescue a shard from the copy that a leaving node kept after the shard had moved away.
#[test]
fn a_leaving_node_stays_until_a_shard_that_was_rescued_on_it_has_moved_away_again() {
    let mut map = map(1, 4).with_format(FormatVersion::V7);
    change(&mut map, &[], operator(Action::Decommission, &[1])).unwrap();
    let (before, shards) = (map.version(), Vec::from_iter(map.moving().map(|it| it.0)));
    let settled = |map_version, shards: &[u32]| {
        Kind::Settled(wire::Settled { map_version, shards: shards.to_vec() })
    };
    let (rescued, others) = shards.split_at(1);
    change(&mut map, &[], settled(before, rescued)).unwrap();
    change(&mut map, &[], rescued_on(1, rescued[0])).unwrap();

    let after = map.version();
    change(&mut map, &[], settled(after, others)).unwrap();
    // The lost leader's report may still be on its way.
    change(&mut map, &[], settled(before, rescued)).unwrap();
    assert_eq!((state(&map, 1), map.moving().len()), (NodeState::Leaving, 1));
    change(&mut map, &[], settled(after, rescued)).unwrap();
    assert_eq!(state(&map, 1), NodeState::Removed);
    change(&mut map, &[], rescued_on(1, rescued[0])).unwrap_err();
}

#[test]
fn a_decommission_that_begins_after_a_rescue_waits_for_it_too() {
    let mut map = map(1, 4).with_format(FormatVersion::V7);
    let shard = map.shards().find(|&it| !map.replicas(it).contains(&NodeId(1))).unwrap();
    change(&mut map, &[], rescued_on(1, shard.0)).unwrap();
    change(&mut map, &[], operator(Action::Decommission, &[1])).unwrap();
    let shards = map.moving().filter(|&it| it != shard).map(|it| it.0).collect();
    let settled = Kind::Settled(wire::Settled { map_version: map.version(), shards });
    change(&mut map, &[], settled).unwrap();
    assert_eq!(state(&map, 1), NodeState::Leaving);
}

#[test]
fn a_death_is_mended_but_an_outage_is_waited_out() {
    let mut map = map(1, 9);
    assert!(change(&mut map, &[], Kind::Silent(1)).unwrap_err().message().contains("alive"));
    assert!(
        change(&mut map, &[1, 2, 3], Kind::Silent(1)).unwrap_err().message().contains("outage")
    );
    change(&mut map, &[1, 2], Kind::Silent(1)).unwrap();
    assert_eq!(map.shards_voting_on(NodeId(1)).count(), 0);
    change(&mut map, &[2], Kind::Returned(1)).unwrap();
    assert!(map.shards_voting_on(NodeId(1)).count() >= 19);
}

#[test]
fn dead_nodes_that_a_shard_still_needs_show_their_replicas_and_are_not_decommissioned() {
    let mut map = map(1, 9);
    let dead = [0, 1].map(|rank| map.replicas(ShardId(0))[rank].0);
    let held = map.shards_voting_on(NodeId(dead[0])).filter(|&it| it != ShardId::DIRECTORY).count();
    dead.iter().for_each(|&id| change(&mut map, &dead, Kind::Silent(id)).unwrap());
    let refusal = change(&mut map, &dead, operator(Action::Decommission, &dead)).unwrap_err();
    assert!(refusal.message().contains("no majority"), "{refusal}");
    let status = Survey::default().status(&map);
    assert_eq!(status.nodes[dead[0] as usize - 1].replicas as usize, held);

    let shards = map.moving().map(|shard| shard.0).collect();
    let settled = Kind::Settled(wire::Settled { map_version: map.version(), shards });
    change(&mut map, &dead, settled).unwrap();
    change(&mut map, &dead, operator(Action::Decommission, &dead)).unwrap();
}

/// Nodes 1 to 4 each have 45 replicas of 100 bytes.
fn four_disks(free_bytes: u64) -> Survey {
    let disk = Some(wire::DiskUsage { data_bytes: 4500, free_bytes, short_bytes: 0 });
    let report = wire::NodeReport { replicas: 45, disk, ..Default::default() };
    Survey { reports: (1..=4).map(|id| (NodeId(id), report.clone())).collect() }
}

#[test]
fn a_decommission_needs_room_on_the_other_disks() {
    let (mut map, leave) = (map(1, 4), operator(Action::Decommission, &[1]));
    let refusal = change_with(&mut map, &four_disks(3400), leave.clone()).unwrap_err();
    assert!(refusal.message().contains("too little room"), "{refusal}");
    change_with(&mut map, &four_disks(3500), leave).unwrap();
    assert_eq!(map.unplaced(), 0);
}

#[test]
fn a_plan_is_carried_over_to_a_map_that_changed_while_it_was_made() {
    let (mut map, survey) = (map(1, 4), four_disks(1 << 30));
    let mut planner = Planner::new(capacities(&map, &survey));
    let join = [Kind::Join(wire::Newcomer {
        addr: "node-5".into(),
        newest_format: 6,
        ..Default::default()
    })];
    let (_, first) =
        decide(&map, &survey, &mut planner, &mut Default::default(), &join, Default::default(), 0)
            .outcome
            .unwrap();

    let drain = operator(Action::Drain, &[1]);
    assert!(!may_move_replicas(&map, &drain));
    change(&mut map, &[], drain).unwrap();
    let (_, second) =
        decide(&map, &survey, &mut planner, &mut Default::default(), &join, Default::default(), 0)
            .outcome
            .unwrap();
    assert_eq!((second.version(), state(&second, 1)), (3, NodeState::Drained));
    assert_eq!(second.survey()[0].preferred_leaders, 0);
    assert!(second.shards_voting_on(NodeId(5)).eq(first.shards_voting_on(NodeId(5))));
}

#[test]
fn asking_to_join_twice_makes_one_seat() {
    let mut map = map(1, 3);
    let join = Kind::Join(wire::Newcomer {
        addr: "node-4".into(),
        newest_format: 6,
        ..Default::default()
    });
    change(&mut map, &[], join.clone()).unwrap();
    change(&mut map, &[], join).unwrap();
    assert_eq!((map.version(), map.nodes().len()), (2, 4));
}

#[test]
fn the_cluster_keeps_users_only_once_format_7_is_in_force() {
    use flotilla_proto::v1::{self, user_change::Action};
    let user = Some(v1::User { name: "ann".into(), ..Default::default() });
    let changes = vec![v1::UserChange { action: Action::Revoke.into(), user }];
    let request = Some(v1::ChangeUsersRequest { changes, is_import: true, change_id: 0 });
    let revoke = Kind::Users(wire::UsersChange { request, names_in_file: Vec::new() });
    let mut map = map(1, 3).with_format(FormatVersion::V6);
    assert!(change(&mut map, &[], revoke.clone()).unwrap_err().message().contains("Finalize"));

    let mut map = map.with_format(FormatVersion::V7);
    for _ in 0..2 {
        change(&mut map, &[], revoke.clone()).unwrap();
        assert_eq!(
            (map.version(), map.users().version, &map.users().by_name["ann"]),
            (2, 2, &None)
        );
    }
}

fn set_standby(racks: &str) -> Kind {
    let standby = Some(flotilla_proto::v1::Racks { names: vec![racks.into()] });
    Kind::Racks(flotilla_proto::v1::SetRacksRequest { standby, ..Default::default() })
}

/// Three nodes in the rack `home`, and `far` more in the standby region `far`. Every far copy is current.
fn two_regions(far: u32) -> ClusterMap {
    let seat = |id| NodeInfo {
        id: NodeId(id),
        addr: format!("node-{id}"),
        rack: if id <= 3 { "home" } else { "far" }.into(),
        incarnation: Incarnation(1),
        state: NodeState::Active,
    };
    let founded = flotilla_placement::found(Default::default(), (1..=3).map(seat).collect(), 4, 16);
    let mut map = founded.unwrap().with_format(FormatVersion::V7);
    let preferences = Some(Preferences { standby: ["far".into()].into(), ..Default::default() });
    let joined = Delta { nodes: (4..4 + far).map(seat).collect(), preferences, ..map.next_delta() };
    map.apply(&Planner::new(Default::default()).complete(&map, joined)).unwrap();
    map.apply(&Delta { caught_up: map.shards().collect(), ..map.next_delta() }).unwrap();
    map
}

#[test]
fn regions_do_not_change_places_while_a_moving_shard_is_behind_unless_it_is_moving_back() {
    let fall_behind = |map: &mut ClusterMap| {
        map.apply(&Delta { fell_behind: vec![ShardId(0)], ..map.next_delta() }).unwrap()
    };
    let mut map = two_regions(3);
    fall_behind(&mut map);
    map.add_holder(ShardId(0), NodeId(6));
    let refusal = change(&mut map, &[], set_standby("home")).unwrap_err();
    assert!(refusal.message().contains("is behind with 1 shards"), "{refusal}");

    let mut map = two_regions(3);
    change(&mut map, &[], set_standby("home")).unwrap();
    fall_behind(&mut map);
    change(&mut map, &[], set_standby("far")).unwrap();
}

#[test]
fn a_hold_puts_off_a_far_nodes_return_only_if_its_standbys_have_gone_elsewhere() {
    for (far, state_after) in [(1, NodeState::Active), (3, NodeState::Dead)] {
        let mut map = two_regions(far);
        change(&mut map, &[4], Kind::Silent(4)).unwrap();
        map.apply(&Delta { held_until: Some(WallTime(60_000)), ..map.next_delta() }).unwrap();
        _ = change(&mut map, &[], Kind::Returned(4));
        assert_eq!((state(&map, 4), map.hold().is_some()), (state_after, true));
    }
}
