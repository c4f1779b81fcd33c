//! A model of three nodes, one of which is recovered alone. It runs the real rules of [`Doubts`], in every order.
//!
//! The two others may be lost, or may be the real cluster, named in `--lost` by mistake. The model has no state for
//! that, since no node or client does: so every claim here holds of both.

use std::collections::BTreeSet;

use flotilla_disk::SimDisk;
use flotilla_placement::Naming;

use super::*;

const SURVIVOR: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rules {
    Real,
    /// A restart ends every doubt.
    Forgetful,
    /// A node passes on what it has only been told.
    Gossiping,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    /// Of the two nodes with the old name.
    doubts: [Doubts; 2],
    /// What each was told by the survivor, by the other node or by a mark.
    was_told: [bool; 2],
    /// The operator has emptied the survivor, and it has joined the others.
    is_undone: bool,
}

struct Model {
    rules: Rules,
    old: ClusterMap,
    new: ClusterMap,
}

fn disk_names(map: &ClusterMap) -> DiskNames {
    DiskNames { held: map.name(), promised: Vec::new() }
}

fn renamed(map: &ClusterMap, random: u64) -> ClusterMap {
    let mut map = map.clone();
    map.rename(&Naming { name: HistoryName::drawn(random), rescued: Vec::new() });
    map
}

fn answer_of(map: &ClusterMap, is_stranger: bool) -> wire::MapUpdate {
    wire::MapUpdate { names: names::to_wire(disk_names(map)), is_stranger, ..Default::default() }
}

impl Model {
    fn new(rules: Rules) -> Model {
        let old = renamed(&crate::fixtures::map(1, 3), 1);
        Model { rules, new: renamed(&old, 2), old }
    }

    fn ask(&self, state: &mut State, node: usize, other: usize) {
        let is_rival = other == SURVIVOR && !state.is_undone;
        let mut answer = answer_of(if is_rival { &self.new } else { &self.old }, is_rival);
        answer.has_met_rival = state.doubts.get(other).is_some_and(|it| match self.rules {
            Rules::Gossiping => !it.is_empty(),
            _ => it.has_met_rival(),
        });
        state.was_told[node] |= is_rival || answer.has_met_rival;
        let addr = format!("node-{}", other + 1);
        state.doubts[node].hear(&self.old, &disk_names(&self.old), &addr, &answer);
    }

    fn successors(&self, state: &State) -> Vec<State> {
        let mut next = vec![State { is_undone: true, ..state.clone() }];
        for node in 0..2 {
            let [mut asks_peer, mut asks_survivor, mut restarts, mut finds_mark] =
                std::array::from_fn(|_| state.clone());
            self.ask(&mut asks_peer, node, 1 - node);
            self.ask(&mut asks_survivor, node, SURVIVOR);
            restarts.doubts[node] = match self.rules {
                Rules::Forgetful => Doubts::default(),
                _ => Doubts::decode(Decoder(&state.doubts[node].encode())).unwrap(),
            };
            finds_mark.doubts[node].doubt_all(&self.old, NodeId(node as u32 + 1));
            finds_mark.was_told[node] = true;
            next.extend([asks_peer, asks_survivor, restarts, finds_mark]);
        }
        next
    }

    fn check(&self, state: &State) -> Result<(), &'static str> {
        if !state.is_undone {
            let serves = |node: usize| state.was_told[node] && state.doubts[node].is_empty();
            return if (0..2).any(serves) { Err("serves after it was told") } else { Ok(()) };
        }
        let mut state = state.clone();
        for (node, other) in [(0, SURVIVOR), (1, SURVIVOR), (0, 1), (1, 0)] {
            self.ask(&mut state, node, other);
        }
        state.doubts.iter().all(Doubts::is_empty).then_some(()).ok_or("doubts outlive the rival")
    }

    fn search(&self) -> Result<(), &'static str> {
        let (mut seen, mut left) = (BTreeSet::new(), vec![State::default()]);
        while let Some(state) = left.pop() {
            self.check(&state)?;
            left.extend(self.successors(&state).into_iter().filter(|it| seen.insert(it.clone())));
        }
        Ok(())
    }
}

#[test]
fn a_node_that_was_told_of_a_rival_refuses_until_that_has_been_emptied_and_no_longer() {
    assert_eq!(Model::new(Rules::Real).search(), Ok(()));
}

#[test]
fn the_model_finds_the_fault_in_each_simpler_rule() {
    assert_eq!(Model::new(Rules::Forgetful).search(), Err("serves after it was told"));
    assert_eq!(Model::new(Rules::Gossiping).search(), Err("doubts outlive the rival"));
}

#[test]
fn a_node_with_an_earlier_name_or_a_promised_one_is_no_rival() {
    let Model { old, new, .. } = Model::new(Rules::Real);
    let mut doubts = Doubts::default();
    doubts.hear(&new, &disk_names(&new), "node-1", &answer_of(&old, true));
    let behind = DiskNames { held: old.name(), promised: new.name().into_iter().collect() };
    doubts.hear(&old, &behind, "node-3", &answer_of(&new, true));
    assert!(doubts.is_empty());
}

#[test]
fn a_damaged_file_leaves_every_node_in_doubt_until_this_one_is_recovered_itself() {
    let (Model { old, new, .. }, disk) = (Model::new(Rules::Real), SimDisk::new(1));
    let membership = Membership { node: NodeId(1), map: old.into() };
    assert!(Doubts::load(&disk, &membership).unwrap().is_empty());
    write_atomic(&disk, DOUBTS_FILE, &[0xff]).unwrap();
    let mut doubts = Doubts::load(&disk, &membership).unwrap();
    assert_eq!(Vec::from_iter(doubts.addrs.keys()), ["node-2", "node-3"]);
    doubts.follow(&new);
    assert!(doubts.is_empty());
}
