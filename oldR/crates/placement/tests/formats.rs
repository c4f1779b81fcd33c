//! Maps and deltas keep their bytes. See `docs/formats.md` before changing a fixture.

use std::time::Duration;

use flotilla_placement::{ClusterMap, Delta, NodeInfo, NodeState};
use flotilla_types::{ClusterId, Epoch, Life, MaxAgeRule, NodeId, ShardId, Token};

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
fn a_map_of_format_2_is_read_and_written() {
    let map = ClusterMap::decode(MAP).unwrap();
    assert_eq!((map.cluster(), map.version(), map.shard_count()), (ClusterId(7), 2, 1));
    assert_eq!(map.epoch(), Epoch(5));
    assert_eq!(map.node(NodeId(3)).unwrap().state, NodeState::Leaving);
    assert_eq!(map.replicas(ShardId(0)), [2, 1].map(NodeId));
    assert_eq!(map.replicas(ShardId::DIRECTORY), [1, 2, 3].map(NodeId));
    assert_eq!(map.previous_replicas(ShardId(0)), [NodeId(3)]);
    assert_eq!(map.encode(), MAP);
}

#[test]
fn a_delta_of_format_2_is_read_and_written() {
    let (addr, rack) = ("d:1".into(), "s".into());
    let delta = Delta {
        version: 3,
        epoch: Epoch(6),
        nodes: vec![NodeInfo {
            id: NodeId(4),
            addr,
            rack,
            life: Life(14),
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
    };
    assert_eq!(delta.encode(), DELTA);
    assert_eq!(Delta::decode(DELTA), Ok(delta));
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
