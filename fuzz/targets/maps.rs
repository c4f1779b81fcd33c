//! Reads a cluster's map, or a delta and applies it.

#![no_main]

use flotilla_fuzz::cluster::MAP;
use flotilla_fuzz::replica::START;
use flotilla_fuzz::sow;
use flotilla_placement::{ClusterMap, Delta};
use flotilla_types::{MaxAgeRule, NodeId, ShardId, Token};

fn seeds() -> [Vec<u8>; 3] {
    let max_age = std::time::Duration::from_secs(1);
    let delta = Delta {
        nodes: MAP.nodes()[..1].into(),
        splits: vec![Token(7)],
        targets: vec![(ShardId(0), [2, 3].map(NodeId).into_iter().collect())],
        settled: vec![ShardId(1)],
        max_ages: Some(vec![MaxAgeRule { prefix: "room".into(), log: None, max_age }]),
        backup: Some(START),
        ..MAP.next_delta()
    };
    let mut next = ClusterMap::clone(&MAP);
    next.apply(&delta).unwrap();
    [MAP.encode(), delta.encode(), next.encode()]
}

fn check(map: &ClusterMap) {
    assert_eq!(ClusterMap::decode(&map.encode()).as_ref(), Ok(map));
    for shard in map.shards() {
        _ = map.range(shard);
        assert!(map.possible_voters(shard).all(|node| map.node(node).is_some()));
    }
}

libfuzzer_sys::fuzz_target!(init: sow("maps", seeds()), |input: &[u8]| {
    _ = ClusterMap::decode(input).inspect(check);
    let Ok(delta) = Delta::decode(input) else { return };
    let mut map = ClusterMap::clone(&MAP);
    match map.apply(&delta) {
        Ok(()) => check(&map),
        Err(_) => assert_eq!(map, **MAP),
    }
});
