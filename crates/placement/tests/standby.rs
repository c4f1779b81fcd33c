//! Each shard has three voters at home, and one learner in the standby region.

use std::collections::BTreeSet;

use flotilla_placement::NodeState::{self, *};
use flotilla_placement::{Capacities, ClusterMap, Delta, NodeInfo, Planner, Preferences, found};
use flotilla_types::{ClusterId, FormatVersion, Incarnation, NodeId};

/// The first `home` nodes are in the racks `home-0` to `home-2`, and the others in `far-0` to `far-2`.
struct Regions {
    map: ClusterMap,
    home: u32,
}

fn racks(region: &str) -> BTreeSet<String> {
    (0..3).map(|rack| format!("{region}-{rack}")).collect()
}

fn node(id: u32, home: u32, state: NodeState) -> NodeInfo {
    let rack = format!("{}-{}", if id <= home { "home" } else { "far" }, id % 3);
    NodeInfo { id: NodeId(id), addr: id.to_string(), rack, incarnation: Incarnation(1), state }
}

impl Regions {
    fn new(home: u32, far: u32, shards: u32) -> Regions {
        let nodes = (1..=home).map(|id| node(id, home, Active)).collect();
        let map = found(ClusterId(1), nodes, shards, 16).unwrap().with_format(FormatVersion::V7);
        let mut regions = Regions { map, home };
        regions.set_standby("far");
        assert_eq!(regions.set_states(home + 1..=home + far, Active).targets, []);
        assert_eq!(regions.map.moving().len(), 0);
        regions
    }

    fn commit(&mut self, change: Delta) -> Delta {
        let delta = Planner::new(Capacities::new()).complete(&self.map, change);
        self.map.apply(&Delta::decode(&delta.encode()).unwrap()).unwrap();
        assert_eq!(ClusterMap::decode(&self.map.encode()).as_ref(), Ok(&self.map));
        assert_eq!(
            Planner::new(Capacities::new()).replan(&self.map, self.map.next_delta()).standbys,
            []
        );
        delta
    }

    fn set_standby(&mut self, region: &str) -> Delta {
        let preferences = Some(Preferences { standby: racks(region), ..Preferences::default() });
        self.commit(Delta { preferences, ..self.map.next_delta() })
    }

    fn set_states(&mut self, ids: impl IntoIterator<Item = u32>, state: NodeState) -> Delta {
        let nodes = ids.into_iter().map(|id| node(id, self.home, state)).collect();
        self.commit(Delta { nodes, ..self.map.next_delta() })
    }

    fn held(&self) -> Vec<u32> {
        self.map.survey().iter().map(|it| it.replicas).collect()
    }
}

#[test]
fn far_nodes_share_the_standbys_evenly_and_have_few_neighbours() {
    let regions = Regions::new(90, 30, 12_000);
    let map = &regions.map;
    assert!(
        map.shards()
            .all(|it| map.standby(it).is_some_and(|node| node.0 > 90) && map.lacks_far_copy(it))
    );
    assert!(regions.held().iter().all(|held| held.abs_diff(400) <= 8), "{:?}", regions.held());
    let most = map.survey().iter().map(|it| it.neighbours.len()).max().unwrap();
    assert!(most <= 40, "a node has {most} neighbours");
    assert_eq!((map.unplaced(), map.crowded(), map.has_unplaced_standbys()), (0, 0, false));
}

#[test]
fn standbys_follow_far_nodes_that_come_and_go_and_no_voter_moves() {
    let mut regions = Regions::new(3, 2, 599);
    let joined = regions.set_states([6], Active);
    assert_eq!((joined.standbys.len(), joined.targets.len()), (200, 0));
    regions.set_states([4], Leaving);
    assert!(regions.map.shards().all(|it| regions.map.standby(it) != Some(NodeId(4))));
    let needed =
        regions.map.moving().filter(|&it| regions.map.previous_replicas(it).contains(&NodeId(4)));
    assert_eq!(needed.count(), 300, "the map must name it until its shards have settled");

    regions.set_states([5, 6], Dead);
    assert!(regions.map.shards().all(|it| regions.map.standby(it).is_some()), "they may return");
    regions.set_states([5, 6], Leaving);
    assert_eq!(regions.held(), [599, 599, 599, 0, 0, 0]);
}

#[test]
fn a_far_disk_that_is_full_gives_its_standbys_to_those_that_have_room() {
    let mut regions = Regions::new(3, 3, 599);
    let mut planner = Planner::new([(NodeId(4), 50), (NodeId(5), 250)].into());
    regions.map.apply(&planner.replan(&regions.map, regions.map.next_delta())).unwrap();
    assert!(
        regions.held()[3..]
            .iter()
            .zip([50, 250, 300])
            .all(|(held, share)| held.abs_diff(share) <= 1)
    );
}

#[test]
fn regions_that_change_places_keep_the_copies_that_they_have() {
    let mut regions = Regions::new(6, 6, 600);
    let before = regions.map.clone();
    regions.set_standby("home");
    let map = &regions.map;
    for shard in map.shards() {
        assert!(map.replicas(shard).iter().all(|node| node.0 > 6));
        assert!(map.replicas(shard).contains(&before.standby(shard).unwrap()));
        assert!(before.replicas(shard).contains(&map.standby(shard).unwrap()));
    }
}

#[test]
fn the_standby_region_becomes_the_cluster_only_once_no_other_node_is_left() {
    let mut regions = Regions::new(3, 3, 60);
    let (before, mut nodes) = (regions.map.clone(), regions.map.nodes().to_vec());
    nodes[..2].iter_mut().for_each(|node| node.state = Removed);
    assert_eq!(&before.preferences().after_loss(&nodes), before.preferences());
    nodes[2].state = Removed;
    let preferences = Some(before.preferences().after_loss(&nodes));
    regions.commit(Delta { nodes, preferences, ..before.next_delta() });
    assert_eq!(regions.held(), [0, 0, 0, 60, 60, 60]);
    assert!(
        before
            .shards()
            .all(|it| regions.map.standby(it).is_none() && !regions.map.lacks_far_copy(it))
    );
}
