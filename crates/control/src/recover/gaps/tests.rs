//! A model of one shard that moves while its disks are copied, and the cases that it leaves out.

use std::sync::LazyLock;

use flotilla_multiraft::{Membership, Remains};
use flotilla_placement::{Delta, NodeInfo, Preferences};
use flotilla_types::FormatVersion;
use rand::rngs::StdRng;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::*;
use crate::wire;

const SHARD: ShardId = ShardId(0);
const NODES: u32 = 9;

fn incarnation(node: NodeId) -> Incarnation {
    Incarnation(node.0.into())
}

/// One leader's history. Followers lag at will, and learn of commits late.
struct Model {
    dice: StdRng,
    /// The membership that holds once each entry is committed. The first entry has index 1.
    log: Vec<Membership>,
    disks: Disks,
    maps: Vec<ClusterMap>,
    /// The version of the map that each node has stored.
    stored: BTreeMap<NodeId, usize>,
    purges: bool,
}

impl Model {
    fn new(seed: u64, purges: bool) -> Model {
        static FOUNDED: LazyLock<ClusterMap> = LazyLock::new(|| crate::fixtures::map(1, NODES));
        let map = FOUNDED.clone();
        let founders = map.replicas(SHARD).to_vec();
        let blank = |node| Disk { incarnations: vec![incarnation(node)], ..Disk::default() };
        let mut model = Model {
            dice: StdRng::seed_from_u64(seed),
            log: vec![Membership::founding(founders.iter().map(|&it| (it, incarnation(it))))],
            disks: (1..=NODES).map(NodeId).map(|node| (node, blank(node))).collect(),
            maps: vec![map],
            stored: BTreeMap::new(),
            purges,
        };
        model.members().members.iter().for_each(|member| model.catch_up(member, 1));
        model
    }

    fn members(&self) -> Membership {
        self.log.last().unwrap().clone()
    }

    fn catch_up(&mut self, member: &Member, committed: usize) {
        let report = wire::ShardReport {
            serial: member.id.serial,
            membership: self.log[committed - 1].to_entry().into(),
            last_term: 1,
            last_index: self.log.len() as u64,
            committed: committed as u64,
            ..Default::default()
        };
        let disk = self.disks.get_mut(&member.id.node).unwrap();
        disk.copies.insert(SHARD.0, remnant(member.id.node, report).unwrap());
        disk.removed_serials.clear();
    }

    /// A majority takes the entry, and each other member may.
    fn commit(&mut self, next: Membership) {
        let members = self.members();
        self.log.push(next);
        let mut takers = Vec::new();
        while !members.has_quorum(|it| takers.contains(it)) {
            takers = members.members.iter().filter(|_| self.dice.random()).copied().collect();
        }
        for taker in &takers {
            let committed = self.log.len() - usize::from(self.dice.random::<bool>());
            self.catch_up(taker, committed);
        }
    }

    fn change_map(&mut self, change: impl FnOnce(&mut Delta)) {
        let mut map = self.maps.last().unwrap().clone();
        let mut delta = map.next_delta();
        change(&mut delta);
        map.apply(&delta).unwrap();
        self.maps.push(map);
    }

    fn move_on(&mut self) {
        let (members, map) = (self.members(), self.maps.last().unwrap().clone());
        let is_wanted = |it: &&Member| map.replicas(SHARD).contains(&it.id.node);
        let is_member = |node: &&NodeId| members.members.iter().any(|it| it.id.node == **node);
        if members.is_joint() {
            self.commit(members.leaving_joint());
        } else if let Some(spare) = members.learners().find(|it| !is_wanted(it)) {
            self.commit(members.without_learner(spare.id));
        } else if let Some(learner) = members.learners().next() {
            self.catch_up(learner, self.log.len());
            let outgoing = members.voters().find(|it| !is_wanted(it)).map(|it| it.id);
            self.commit(members.entering_joint(Some(learner.id), outgoing));
        } else if let Some(&node) = map.replicas(SHARD).iter().find(|it| !is_member(it)) {
            let mut next = members.with_learner(node, incarnation(node));
            next.map_version = map.version();
            self.commit(next);
        } else if map.moving().len() > 0 {
            self.change_map(|delta| delta.settled = vec![SHARD]);
        } else {
            let target = (1..=NODES).map(NodeId).sample(&mut self.dice, 3).into_iter().collect();
            self.change_map(|delta| delta.targets = vec![(SHARD, target)]);
        }
    }

    fn delete_removed_copy(&mut self, node: NodeId) {
        let (members, disk) = (self.members(), self.disks.get_mut(&node).unwrap());
        let is_member = |serial| members.members.iter().any(|it| it.id.serial == serial);
        if let Some(serial) = disk.copies.get(&SHARD.0).map(|it| it.serial)
            && !is_member(serial)
        {
            disk.copies.clear();
            disk.removed_serials.insert(SHARD.0, serial);
        }
    }

    fn run(&mut self, most_steps: u32) {
        for _ in 0..self.dice.random_range(0..=most_steps) {
            let node = NodeId(self.dice.random_range(1..=NODES));
            match self.dice.random_range(0..8) {
                0 => self.commit(self.members()),
                1 => _ = self.stored.insert(node, self.maps.len() - 1),
                2 if self.purges => {
                    let nodes = (1..=NODES).map(NodeId).sample(&mut self.dice, 6);
                    nodes.into_iter().for_each(|node| self.delete_removed_copy(node));
                }
                _ => self.move_on(),
            }
        }
    }

    /// Copies the disks one by one. Returns the verdict on the set, and whether its best copy has every earlier write.
    fn take_snapshots(mut self) -> (Option<Gap>, bool) {
        self.run(60);
        let (acknowledged, mut set, mut newest) = (self.log.len() as u64, Disks::new(), 0);
        // A set fares worst if the nodes that lack the shard come first, and then much time passes.
        let mut order = Vec::from_iter(self.disks.keys().copied());
        order.shuffle(&mut self.dice);
        let members = self.members();
        let is_member = |node| members.voters().any(|it| it.id.node == node);
        let (early, late): (Vec<_>, Vec<_>) =
            order.into_iter().partition(|&it| !is_member(it) || self.dice.random_ratio(1, 4));
        for nodes in [early, late] {
            for node in nodes {
                set.insert(node, self.disks[&node].clone());
                newest = newest.max(self.stored.get(&node).copied().unwrap_or(0));
                self.run(3);
            }
            self.run(120);
        }
        let remains = Remains(set.values().flat_map(|it| it.copies.values().cloned()).collect());
        let best = remains.survivor().and_then(|it| remains.on(it.node));
        let gap = Evidence {
            map: &self.maps[newest],
            shard: SHARD,
            disks: &set,
            far_copies: &FarCopies::default(),
        }
        .gap(best);
        (gap, best.is_some_and(|it| it.last_index >= acknowledged))
    }
}

#[test]
fn a_set_of_snapshots_that_lacks_an_earlier_write_is_always_refused() {
    let (mut empty, mut old) = (0, 0);
    for seed in 0..10_000 {
        match Model::new(seed, true).take_snapshots() {
            (_, true) => {}
            (Some(Gap::Empty), false) => empty += 1,
            (Some(Gap::BeforeMove), false) => old += 1,
            (gap, false) => panic!("seed {seed} loses a write, and is judged {gap:?}"),
        }
    }
    println!("{empty} sets had no copy, and {old} only an old one");
    assert!(empty > 20 && old > 20, "the model seldom loses a write");
}

#[test]
fn a_set_of_snapshots_is_whole_while_the_replicas_that_moved_are_kept() {
    for seed in 0..5000 {
        assert_eq!(Model::new(seed, false).take_snapshots(), (None, true), "seed {seed}");
    }
}

/// The shard has left all its founders, which keep their copies. Returns the nodes that hold it now.
fn moved_away() -> (Model, Vec<NodeId>) {
    let mut model = Model::new(0, false);
    let founders = model.maps[0].replicas(SHARD).to_vec();
    let others =
        Vec::from_iter((1..=NODES).map(NodeId).filter(|it| !founders.contains(it)).take(3));
    model.change_map(|delta| delta.targets = vec![(SHARD, others.iter().copied().collect())]);
    while model.maps.last().unwrap().moving().len() > 0 {
        model.move_on();
    }
    (model, others)
}

fn verdict(model: &Model) -> Option<Gap> {
    let copies = model.disks.values().flat_map(|it| it.copies.values());
    Evidence {
        map: model.maps.last().unwrap(),
        shard: SHARD,
        disks: &model.disks,
        far_copies: &FarCopies::default(),
    }
    .gap(copies.max_by_key(|it| (it.last(), it.committed)))
}

#[test]
fn a_copy_that_a_move_left_behind_needs_naming_if_the_new_disks_are_lost_or_emptied() {
    let (mut model, holders) = moved_away();
    for node in &holders {
        model.disks.get_mut(node).unwrap().copies.clear();
    }
    assert_eq!(verdict(&model), None, "they are snapshots from before the move");
    for node in &holders {
        model.disks.get_mut(node).unwrap().incarnations = vec![Incarnation(99)];
    }
    assert_eq!(verdict(&model), Some(Gap::BeforeMove));
    model.disks.retain(|node, _| !holders.contains(node));
    assert_eq!(verdict(&model), Some(Gap::BeforeMove));
}

#[test]
fn the_last_replica_of_a_shard_that_has_moved_is_an_ordinary_survivor() {
    let (mut model, holders) = moved_away();
    let last = *model.members().voters().find(|it| it.id.node == holders[0]).unwrap();
    model.catch_up(&last, model.log.len());
    model.disks.retain(|node, _| !holders[1..].contains(node));
    assert_eq!(verdict(&model), Some(Gap::Unproved));
}

#[test]
fn a_copy_on_a_disk_that_has_forgotten_has_no_vote_and_can_still_be_proved_by_the_others() {
    let mut model = Model::new(0, false);
    let founders = model.maps[0].replicas(SHARD).to_vec();
    for (node, gap) in founders.iter().zip([None, Some(Gap::Unproved)]) {
        model.disks.get_mut(node).unwrap().incarnations = vec![Incarnation(99)];
        assert_eq!(verdict(&model), gap);
    }
}

#[test]
fn a_later_snapshot_is_whole_though_the_earlier_ones_have_held_an_election_since_the_restore() {
    let model = Model::new(0, false);
    let founders = model.maps[0].replicas(SHARD);
    let later_life = flotilla_types::Epoch(1);
    for (committed, epoch, gap) in [
        (9, Default::default(), None),
        (4, Default::default(), Some(Gap::Unproved)),
        (9, later_life, Some(Gap::Unproved)),
    ] {
        let mut disks = model.disks.clone();
        for copy in disks.values_mut().flat_map(|it| it.copies.values_mut()) {
            *copy = match copy.node == founders[0] {
                true => Remnant { last_index: 9, committed, ..copy.clone() },
                false => Remnant { last_term: 2, last_index: 5, epoch, ..copy.clone() },
            };
        }
        let (map, far_copies) = (&model.maps[0], &FarCopies::default());
        let evidence = Evidence { map, shard: SHARD, disks: &disks, far_copies };
        assert_eq!(evidence.gap(disks[&founders[0]].copies.get(&SHARD.0)), gap);
    }
}

#[test]
fn a_copy_whose_state_is_damaged_or_wrong_is_not_whole_however_long_its_log() {
    for (damaged, diverged) in [(true, false), (false, true)] {
        let mut model = Model::new(0, false);
        for copy in model.disks.values_mut().flat_map(|it| it.copies.values_mut()) {
            (copy.damaged, copy.diverged) = (damaged, diverged);
        }
        assert_eq!(verdict(&model), Some(Gap::Unproved));
    }
}

#[test]
fn a_copy_from_before_a_move_needs_naming_though_the_shard_is_on_its_way_back_to_it() {
    let (mut model, _) = moved_away();
    let founders = model.maps[0].replicas(SHARD).to_vec();
    let mut stale = Model::new(0, false).disks;
    stale.retain(|node, _| *node == founders[0]);
    model.disks = stale;
    // The second target makes the first one a previous one.
    for target in [founders, model.maps.last().unwrap().replicas(SHARD).to_vec()] {
        model.change_map(|delta| delta.targets = vec![(SHARD, target.iter().copied().collect())]);
        assert_eq!(verdict(&model), Some(Gap::BeforeMove));
    }
}

#[test]
fn a_far_copy_counts_as_behind_until_the_standby_that_it_replaces_has_gone() {
    let mut map = crate::fixtures::map(1, 3).with_format(FormatVersion::V7);
    let far = [4, 5].map(|id| NodeInfo {
        id: NodeId(id),
        addr: format!("node-{id}"),
        rack: "far".into(),
        ..map.nodes()[0].clone()
    });
    let mut is_behind_after = |change: &dyn Fn(&mut Delta)| {
        let mut delta = map.next_delta();
        change(&mut delta);
        map.apply(&delta).unwrap();
        let mut far_copies = FarCopies::default();
        far_copies.note(&map);
        far_copies.behind.contains(&SHARD)
    };
    assert!(is_behind_after(&|delta| {
        delta.nodes = far.to_vec();
        delta.preferences =
            Some(Preferences { standby: ["far".into()].into(), ..Preferences::default() });
        delta.standbys = vec![(SHARD, Some(NodeId(5)))];
    }));
    assert!(!is_behind_after(&|delta| delta.caught_up = vec![SHARD]));
    assert!(is_behind_after(&|delta| delta.standbys = vec![(SHARD, Some(NodeId(4)))]));
    assert!(!is_behind_after(&|delta| delta.settled = vec![SHARD]));
}
