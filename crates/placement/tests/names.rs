//! A model of how names spread, which runs the real rules of `Lineage` and `DiskNames`.
//!
//! An operator recovers any nodes that answer and declares the rest lost, at any time and perhaps by mistake.
//! A run may die or be overtaken after any step. Meanwhile disks are copied and put back, lost nodes keep
//! running, and any node asks any other for its map.
//!
//! The model knows what no node can: the *past* of each disk, which grows whenever its node works. It checks that
//!
//! - a disk never takes the map of a recovery that did not find it, or an earlier state of it, among its nodes, and
//! - however runs have died, the nodes of the last one are still of one history, so that another can finish.

use flotilla_placement::{DiskNames, Lineage, Naming};
use flotilla_types::{Error, HistoryName, ShardId};
use proptest::prelude::*;
use proptest::test_runner::{Config, RngAlgorithm, TestRng, TestRunner};

const NODES: usize = 3;

/// What the real rules are, and three others that were considered.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rules {
    Real,
    /// A disk takes any map that descends from its name.
    DescentSuffices,
    /// A disk remembers only the latest name that it promised.
    OnePromise,
    /// A promise is enough, even for a map that does not descend from the disk's.
    PromiseSuffices,
}

#[derive(Clone, Debug)]
enum Step {
    /// A run begins on the nodes in this set of bits.
    Begin(u8),
    /// That run takes its next step.
    Continue(usize),
    Fetch(usize, usize),
    Work(usize),
    Copy(usize),
    PutBack(usize),
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        2 => (1..1u8 << NODES).prop_map(Step::Begin),
        8 => (0..2usize).prop_map(Step::Continue),
        4 => (0..NODES, 0..NODES).prop_map(|(node, from)| Step::Fetch(node, from)),
        1 => (0..NODES).prop_map(Step::Work),
        1 => (0..NODES).prop_map(Step::Copy),
        1 => (0..NODES).prop_map(Step::PutBack),
    ]
}

#[derive(Clone, Debug)]
struct Disk {
    map: Lineage,
    version: usize,
    names: DiskNames,
    past: Vec<usize>,
}

struct Run {
    name: HistoryName,
    nodes: Vec<usize>,
    /// The past of each disk when it promised.
    found: Vec<Vec<usize>>,
    is_over: bool,
}

struct World {
    rules: Rules,
    disks: Vec<Disk>,
    copies: Vec<Disk>,
    runs: Vec<Run>,
    clock: usize,
    /// No disk has been put back, and no node declared lost.
    is_honest: bool,
}

impl World {
    fn new(rules: Rules) -> World {
        let (mut map, name) = (Lineage::default(), HistoryName::drawn(0));
        map.rename(&Naming { name, rescued: Vec::new() });
        let names = DiskNames { held: Some(name), promised: Vec::new() };
        let disks = vec![Disk { map, version: 0, names, past: Vec::new() }; NODES];
        World { rules, copies: disks.clone(), disks, runs: Vec::new(), clock: 0, is_honest: true }
    }

    fn includes(&self, map: &Lineage, disk: &Disk) -> bool {
        match self.rules {
            Rules::Real | Rules::OnePromise => map.includes(&disk.names),
            Rules::DescentSuffices => map.has_had(disk.names.held),
            Rules::PromiseSuffices => disk.names.goes_by(map.name()),
        }
    }

    /// The newest disk of `nodes`, if they are all of its history.
    fn newest(&self, nodes: &[usize]) -> Option<Disk> {
        let newest = nodes.iter().map(|&node| &self.disks[node]).max_by_key(|disk| disk.version)?;
        let is_kin = |&node: &usize| self.includes(&newest.map, &self.disks[node]);
        nodes.iter().all(is_kin).then(|| newest.clone())
    }

    fn offer(&mut self, node: usize, map: Lineage, version: usize) -> Result<(), String> {
        let disk = &self.disks[node];
        if version <= disk.version || !self.includes(&map, disk) {
            return Ok(());
        }
        if !map.has_had(disk.names.held) {
            return Err(format!("node {node} has changed to another history"));
        }
        let run = self.runs.iter().find(|run| Some(run.name) == map.name());
        let run = run.expect("only a run makes a later map");
        let found = run.nodes.iter().zip(&run.found).find(|it| *it.0 == node);
        if !found.is_some_and(|(_, past)| disk.past.starts_with(past)) {
            return Err(format!("node {node} has taken the map of a run that never found it"));
        }
        let disk = &mut self.disks[node];
        disk.names.take(map.name());
        (disk.map, disk.version) = (map, version);
        Ok(())
    }

    /// Each node promises in turn. The run then gives the newest map its name, at one node.
    fn continue_run(&mut self, number: usize) -> Result<(), String> {
        let Run { name, ref nodes, ref found, is_over } = self.runs[number];
        let is_outbid = |&node: &usize| {
            let has_promised = |later: &Run| later.nodes[..later.found.len()].contains(&node);
            self.runs[number + 1..].iter().any(has_promised)
        };
        let (next, first) = (nodes.get(found.len()).copied(), nodes[0]);
        if is_over || is_outbid(&next.unwrap_or(first)) {
            return Ok(());
        }
        if let Some(node) = next {
            let disk = &mut self.disks[node];
            if self.rules == Rules::OnePromise {
                disk.names.promised.clear();
            }
            disk.names.promised.push(name);
            self.runs[number].found.push(disk.past.clone());
            return Ok(());
        }
        let Some(Disk { mut map, .. }) = self.newest(nodes) else { return Ok(()) };
        self.runs[number].is_over = true;
        map.rename(&Naming { name, rescued: Vec::new() });
        self.offer(first, map, number + 1)
    }

    fn take(&mut self, step: &Step) -> Result<(), String> {
        self.clock += 1;
        match *step {
            Step::Begin(set) => {
                let nodes = Vec::from_iter((0..NODES).filter(|node| set >> node & 1 == 1));
                self.is_honest &= nodes.len() == NODES;
                if self.newest(&nodes).is_some() {
                    let name = HistoryName::drawn(self.clock as u64);
                    self.runs.push(Run { name, nodes, found: Vec::new(), is_over: false });
                }
            }
            Step::Continue(age) => {
                if let Some(number) = self.runs.len().checked_sub(age + 1) {
                    self.continue_run(number)?;
                }
            }
            Step::Fetch(node, from) => {
                let Disk { map, version, .. } = self.disks[from].clone();
                self.offer(node, map, version)?;
            }
            Step::Work(node) => self.disks[node].past.push(self.clock),
            Step::Copy(node) => self.copies[node] = self.disks[node].clone(),
            Step::PutBack(node) => {
                self.disks[node] = self.copies[node].clone();
                self.is_honest = false;
            }
        }
        match self.is_honest && self.newest(&Vec::from_iter(0..NODES)).is_none() {
            true => Err("runs that died have split the cluster".into()),
            false => Ok(()),
        }
    }
}

/// The shortest counterexample that is found.
fn search(rules: Rules) -> Option<String> {
    let config = Config { cases: 200_000, failure_persistence: None, ..Config::default() };
    let mut runner =
        TestRunner::new_with_rng(config, TestRng::deterministic_rng(RngAlgorithm::default()));
    let outcome = runner.run(&prop::collection::vec(step(), 0..40), |steps| {
        let mut world = World::new(rules);
        steps.iter().try_for_each(|step| world.take(step)).map_err(TestCaseError::fail)
    });
    outcome.err().map(|failure| failure.to_string())
}

#[test]
fn no_disk_joins_a_history_that_went_on_without_it_and_no_dead_run_splits_a_cluster() {
    assert_eq!(search(Rules::Real), None);
}

#[test]
fn the_model_finds_the_fault_in_each_simpler_rule() {
    for (rules, fault) in [
        (Rules::DescentSuffices, "never found it"),
        (Rules::OnePromise, "have split the cluster"),
        (Rules::PromiseSuffices, "changed to another history"),
    ] {
        let found = search(rules).unwrap_or_default();
        println!("{rules:?}: {found}");
        assert!(found.contains(fault), "{rules:?}: {found}");
    }
}

#[test]
fn a_shard_takes_the_names_since_it_was_rescued_or_moved() {
    let [a, b, c, d, foreign] = [1, 2, 3, 4, 5].map(HistoryName::drawn);
    let [rescued, sound] = [ShardId(0), ShardId(1)];
    let mut lineage = Lineage::default();
    let takers = |lineage: &Lineage, shard| {
        [None, Some(a), Some(b), Some(c)].map(|caller| lineage.check_shard(caller, shard).is_ok())
    };
    assert_eq!(takers(&lineage, sound), [true, false, false, false]);
    lineage.rename(&Naming { name: a, rescued: Vec::new() });
    lineage.rename(&Naming { name: b, rescued: vec![rescued] });
    lineage.rename(&Naming { name: c, rescued: vec![ShardId::DIRECTORY] });
    assert_eq!(takers(&lineage, sound), [true; 4]);
    assert_eq!(takers(&lineage, rescued), [false, false, true, true]);
    assert_eq!(lineage.check_all_shards(Some(a)), Err(Error::Renamed { name: c }));
    assert_eq!(lineage.check_all_shards(Some(b)), Ok(()));
    assert_eq!(
        lineage.check_shard(Some(foreign), sound),
        Err(Error::UnknownName { name: Some(c) })
    );

    lineage.rename_for_move(d);
    assert_eq!(takers(&lineage, sound), [true, false, false, false]);
    assert_eq!(takers(&lineage, rescued), [false; 4]);
    assert_eq!(lineage.check_all_shards(Some(d)), Ok(()));
}

#[test]
fn a_recovery_that_gives_the_first_name_shuts_out_callers_without_one() {
    let (mut lineage, name) = (Lineage::default(), HistoryName::drawn(1));
    lineage.rename(&Naming { name, rescued: vec![ShardId(0)] });
    assert_eq!(lineage.check_shard(None, ShardId(0)), Err(Error::Renamed { name }));
    assert_eq!(lineage.check_all_shards(None), Err(Error::Renamed { name }));
}
