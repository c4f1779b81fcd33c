//! Maps and deltas keep their bytes. See `docs/internals/formats.md` before changing a fixture.

use std::time::Duration;

use flotilla_placement::{ClusterMap, Delta, Naming, NodeInfo, NodeState, Preferences};
use flotilla_types::{
    ClusterId, Epoch, EpochStart, Error, FormatVersion, Incarnation, MaxAgeRule, MaxAgeRules,
    NodeId, Role, ShardId, Token, TokenHash, User, WallTime,
};

/// Three nodes, one shard and the directory. Node 3 is leaving, and the shard is moving off it.
const MAP: &[u8] = b"\x02\x07\0\0\0\0\0\0\0\x02\x02\x05\x10\x03\
    \x01\x03a:1\x01r\x0b\0\0\0\0\0\0\0\x00\
    \x02\x03b:1\x00\x0c\0\0\0\0\0\0\0\x00\
    \x03\x03c:1\x00\x0d\0\0\0\0\0\0\0\x02\
    \x02\x02\x02\x01\x03\x01\x02\x03\
    \x01\x00\x01\x03\
    \x00\x00\x00";

/// Node 4 joins, the shard has settled, and it is given a new target. A second begins at token 100.
/// The logs `l` under the prefix `p` get a maximum age.
const DELTA: &[u8] = b"\x02\x03\x06\x01\x04\x03d:1\x01s\x0e\0\0\0\0\0\0\0\x00\
    \x01\x00\x03\x04\x01\x02\
    \x01\x00\
    \x01\x64\
    \x01\x03\x01\x01p\x01\x01l\x09";

#[test]
fn maps_of_formats_2_and_3_are_read() {
    let map = ClusterMap::decode(MAP).unwrap();
    assert_eq!((map.cluster(), map.version(), map.shard_count()), (ClusterId(7), 2, 1));
    assert_eq!(map.epoch(), Epoch(5));
    assert_eq!(map.node(NodeId(3)).unwrap().state, NodeState::Leaving);
    assert_eq!(map.replicas(ShardId(0)), [2, 1].map(NodeId));
    assert_eq!(map.replicas(ShardId::DIRECTORY), [1, 2, 3].map(NodeId));
    assert_eq!(map.previous_replicas(ShardId(0)), [NodeId(3)]);
    assert_eq!(map.encode(), [&[4], &MAP[1..11], b"\x01\x05\x00", &MAP[12..], &[0, 0, 0]].concat());
    let of_format_3 = [&[3], &MAP[1..11], b"\x01\x05\x00", &MAP[12..], &[0, 0]].concat();
    assert_eq!(ClusterMap::decode(&of_format_3).as_ref(), Ok(&map));
    assert_eq!(ClusterMap::decode(&map.encode()), Ok(map));
}

#[test]
fn deltas_of_formats_2_and_3_are_read() {
    let (addr, rack) = ("d:1".into(), "s".into());
    let delta = Delta {
        format: FormatVersion::OLDEST,
        version: 3,
        epoch: Epoch(6).into(),
        nodes: vec![NodeInfo {
            id: NodeId(4),
            addr,
            rack,
            incarnation: Incarnation(14),
            state: NodeState::Active,
        }],
        targets: vec![(ShardId(0), [4, 1, 2].map(NodeId).into_iter().collect())],
        settled: vec![ShardId(0)],
        splits: vec![Token(100)],
        max_ages: Some(vec![MaxAgeRule {
            prefix: "p".into(),
            log: Some("l".into()),
            max_age: Duration::from_millis(9),
        }]),
        ..Delta::default()
    };
    assert_eq!(Delta::decode(DELTA).as_ref(), Ok(&delta));

    let delta = Delta { epoch: EpochStart::drawn(Epoch(6), 9), backup: Some(WallTime(8)), ..delta };
    let of_format_3 = [b"\x03\x03\x06\x09", &DELTA[3..], &[1, 8]].concat();
    assert_eq!(Delta::decode(&of_format_3).as_ref(), Ok(&delta));
    assert_eq!(delta.encode(), [b"\x04\x03\x06\x09", &DELTA[3..], &[1, 8, 0]].concat());
    assert_eq!(Delta::decode(&delta.encode()), Ok(delta));
}

#[test]
fn a_stored_map_keeps_the_time_of_the_last_backup() {
    let mut map = ClusterMap::decode(MAP).unwrap();
    map.apply(&Delta { backup: Some(WallTime(8)), ..map.next_delta() }).unwrap();
    map.apply(&map.next_delta()).unwrap();
    assert_eq!(ClusterMap::decode(&map.encode()).unwrap().last_backup(), WallTime(8));
}

#[test]
fn a_delta_can_bring_a_proposal_without_putting_it_in_force() {
    let (mut map, rules) =
        (ClusterMap::decode(MAP).unwrap(), Delta::decode(DELTA).unwrap().max_ages);
    let (format, max_ages) = (FormatVersion::V6, Some(Vec::new()));
    let delta = Delta { format, max_ages, proposed_max_ages: rules.clone(), ..map.next_delta() };
    map.apply(&Delta::decode(&delta.encode()).unwrap()).unwrap();
    assert_eq!((map.max_ages().rules.len(), map.proposed_max_ages()), (0, rules.as_deref()));
}

#[test]
fn a_new_shard_starts_where_its_tokens_were() {
    let mut map = ClusterMap::decode(MAP).unwrap();
    map.apply(&Delta::decode(DELTA).unwrap()).unwrap();
    assert_eq!(map.tokens().shard_at(Token(100)), ShardId(1));
    assert_eq!(map.range(ShardId(0)).last, Token(99));
    assert_eq!(map.replicas(ShardId(1)), [2, 1].map(NodeId));
    assert_eq!(map.previous_replicas(ShardId(1)), [NodeId(3)]);
    assert_eq!(map.replicas(ShardId::DIRECTORY), [1, 2, 3].map(NodeId));
    assert_eq!(ClusterMap::decode(&map.encode()).as_ref(), Ok(&map));

    let before = map.clone();
    assert!(map.apply(&Delta { splits: vec![Token(100)], ..map.next_delta() }).is_err());
    assert_eq!(map, before);
}

#[test]
fn a_stored_map_knows_the_epochs_of_its_own_history_from_those_of_another() {
    let mut map = ClusterMap::decode(MAP).unwrap();
    let start = |epoch, random| EpochStart::drawn(Epoch(epoch), random);
    for epoch in [start(6, 100), start(6, 200), start(8, 300)] {
        map.apply(&Delta { epoch, ..map.next_delta() }).unwrap();
    }
    let map = ClusterMap::decode(&map.encode()).unwrap();
    for own in [Epoch(0).into(), Epoch(5).into(), start(6, 100), start(8, 300)] {
        assert_eq!(map.check_history(own), Ok(()));
    }
    for foreign in [start(6, 200), start(7, 100), start(8, 301)] {
        assert_eq!(map.check_history(foreign), Err(Error::from_another_history()));
    }
    assert_eq!(map.check_history(start(9, 300)), Err(Error::NoQuorum), "the node may be behind");
}

#[test]
fn a_leap_turns_the_latest_rules_into_a_proposal_that_outlasts_all_but_a_new_list() {
    let mut map = ClusterMap::decode(MAP).unwrap();
    map.apply(&Delta::decode(DELTA).unwrap()).unwrap();
    let own = map.max_ages().clone();
    let raise = MaxAgeRule { max_age: Duration::from_secs(9), ..own.rules[0].clone() };
    let raised = MaxAgeRules { version: own.version + 1, rules: vec![raise] };
    for (of_replicas, proposed) in [(MaxAgeRules::default(), &own), (raised.clone(), &raised)] {
        let mut map = map.clone();
        map.leap(100, of_replicas);
        map.apply(&map.next_delta()).unwrap();
        map.leap(200, map.max_ages().clone());
        let mut map = ClusterMap::decode(&map.encode()).unwrap();
        assert_eq!(map.max_ages(), &MaxAgeRules { version: 200, rules: Vec::new() });
        assert_eq!(map.proposed_max_ages(), Some(&proposed.rules[..]));

        map.apply(&Delta { max_ages: Some(Vec::new()), ..map.next_delta() }).unwrap();
        assert_eq!(map.proposed_max_ages(), None);
    }
}

#[test]
fn a_map_of_format_6_records_each_nodes_epoch_and_so_tells_disks_of_other_histories() {
    let mut map = ClusterMap::decode(MAP).unwrap();
    let (before, epoch) = (map.epoch_start(), EpochStart::drawn(Epoch(6), 9));
    let reached = [(NodeId(2), Epoch(6))].into();
    let delta = Delta { format: FormatVersion::V6, epoch, reached, ..map.next_delta() };
    assert_eq!(delta.encode(), b"\x04\x03\x06\x09\0\0\0\0\0\0\x01\x02\x06");
    map.apply(&Delta::decode(&delta.encode()).unwrap()).unwrap();
    assert!(map.encode().ends_with(b"\x01\x02\x06"));

    let map = ClusterMap::decode(&map.encode()).unwrap();
    for (node, theirs, is_disowned) in [
        (1, before, false),
        (2, before, true),
        (2, epoch, false),
        (4, before, true),
        (4, epoch, false),
        (1, EpochStart::drawn(Epoch(6), 10), true),
        (1, EpochStart::drawn(Epoch(7), 9), false),
    ] {
        assert_eq!(map.disowns(NodeId(node), theirs), is_disowned, "node {node} at {theirs:?}");
    }
}

#[test]
fn a_hold_is_stored_with_its_disks() {
    let mut map = ClusterMap::decode(MAP).unwrap().with_format(FormatVersion::V7);
    let held_disks = [(NodeId(2), Incarnation(7))].into();
    let delta = Delta { held_until: Some(WallTime(9)), held_disks, ..map.next_delta() };
    map.apply(&delta).unwrap();
    assert!(delta.encode().ends_with(b"\x01\x09\x01\x02\x07\0\0\0\0\0\0\0\0\0\0\0\0\0"));
    assert!(map.encode().ends_with(b"\x01\x03\x09\x01\x02\x07\0\0\0\0\0\0\0\0\0\0\0\0"));
    assert_eq!(Delta::decode(&delta.encode()), Ok(delta));
    assert_eq!(ClusterMap::decode(&map.encode()), Ok(map));
}

#[test]
fn a_holder_that_a_recovery_adds_follows_the_target_that_had_settled() {
    let (mut map, shard) =
        (ClusterMap::decode(MAP).unwrap().with_format(FormatVersion::V7), ShardId(0));
    let delta =
        Delta { settled: vec![shard], holders: vec![(shard, NodeId(3))], ..map.next_delta() };
    assert!(delta.encode().ends_with(&[1, 0, 3, 0, 0, 0, 0, 0]));
    map.apply(&Delta::decode(&delta.encode()).unwrap()).unwrap();
    assert_eq!(map.previous_replicas(shard), [2, 1, 3].map(NodeId));
    assert_eq!((map.settled_replicas(shard), map.moves_version()), (map.replicas(shard), 3));
    assert!(map.apply(&Delta { holders: vec![(shard, NodeId(4))], ..map.next_delta() }).is_err());
}

#[test]
fn a_map_of_format_7_records_its_names_and_the_shards_that_were_rescued_under_each() {
    let mut map = ClusterMap::decode(MAP).unwrap();
    let naming = Some(Naming { name: "ab".parse().unwrap(), rescued: vec![ShardId(1)] });
    let delta = Delta { format: FormatVersion::V7, naming, ..map.next_delta() };
    assert!(delta.encode().ends_with(b"\x01\x02ab\x01\x01\0\0\0\0\0\0\0"));
    assert_eq!(Delta::decode(&delta.encode()).unwrap(), delta);
    map.apply(&delta).unwrap();
    map.rename_for_move("c".parse().unwrap());
    assert!(map.encode().ends_with(b"\x02\x02ab\x01c\x01\x01\x01\0\0\0\0\0\0\0"));
    assert_eq!(ClusterMap::decode(&map.encode()).unwrap(), map);
}

#[test]
fn a_map_of_format_7_records_weights_ranks_and_standbys() {
    let (mut map, shard) =
        (ClusterMap::decode(MAP).unwrap().with_format(FormatVersion::V7), ShardId(0));
    let weights = [(NodeId(2), "0.5".parse().unwrap())].into();
    let (ranks, standby) = (vec![["r".into()].into()], ["s".into()].into());
    let preferences = Some(Preferences { weights, ranks, standby });
    let delta = Delta { preferences, standbys: vec![(shard, Some(NodeId(3)))], ..map.next_delta() };
    map.apply(&Delta::decode(&delta.encode()).unwrap()).unwrap();
    let preferences = &b"\x01\x01\x02\x32\x01\x01\x01r\x01\x01s"[..];
    assert!(delta.encode().ends_with(&[preferences, &[1, 0, 3, 0, 0, 0]].concat()));
    assert!(map.encode().ends_with(&[preferences, &[2, 3, 0, 1, 0, 0, 0]].concat()));
    assert_eq!([1, 2].map(|id| map.role(NodeId(id)).rank), [0, 1]);
    assert_eq!(ClusterMap::decode(&map.encode()).as_ref(), Ok(&map));

    let delta = Delta { fell_behind: vec![ShardId(5)], caught_up: vec![shard], ..map.next_delta() };
    assert!(delta.encode().ends_with(&[0, 1, 5, 1, 0, 0]) && map.lacks_far_copy(shard));
    map.apply(&Delta::decode(&delta.encode()).unwrap()).unwrap();
    assert!(!map.lacks_far_copy(shard));
}

#[test]
fn a_map_of_format_7_records_users_and_revoked_names_and_a_leap_keeps_them() {
    let mut map = ClusterMap::decode(MAP).unwrap().with_format(FormatVersion::V7);
    let ann = User {
        token_sha256: vec![TokenHash([7; 32])],
        weight: 3.try_into().unwrap(),
        max_rate: 9.try_into().ok(),
        ..User::new(Role::Write, vec!["p".into()])
    };
    let delta =
        Delta { users: vec![("a".into(), Some(ann)), ("b".into(), None)], ..map.next_delta() };
    let entries = [&b"\x02\x01a\x02\x01\x01p\x01"[..], &[7; 32], b"\x03\x09\x01b\x00"].concat();
    assert!(delta.encode().ends_with(&entries));
    map.apply(&Delta::decode(&delta.encode()).unwrap()).unwrap();
    map.apply(&map.next_delta()).unwrap();
    map.leap(100, MaxAgeRules::default());
    assert!(map.encode().ends_with(&[&[3], &entries[..]].concat()));
    assert_eq!(ClusterMap::decode(&map.encode()), Ok(map));
}

#[test]
fn a_map_of_format_8_keeps_the_backup_whose_restore_has_begun() {
    let mut map = ClusterMap::decode(MAP).unwrap().with_format(FormatVersion::V8);
    let delta = Delta { restored_backup: Some(9), ..map.next_delta() };
    map.apply(&Delta::decode(&delta.encode()).unwrap()).unwrap();
    let has_id = |bytes: &[u8]| bytes.windows(9).any(|it| it == b"\x01\x09\0\0\0\0\0\0\0");
    assert!(has_id(&delta.encode()) && has_id(&map.encode()));
    map.apply(&map.next_delta()).unwrap();
    assert_eq!(ClusterMap::decode(&map.encode()).unwrap().restored_backup(), Some(9));
}
