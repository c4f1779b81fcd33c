//! Finds the nodes to keep links to, from every worker's replicas and from the map.

use std::collections::BTreeSet;

use flotilla_placement::NodeState;
use flotilla_types::NodeId;

use super::Supervisor;
use crate::{Worker, WorkerSet};

#[derive(Default)]
pub struct NeighbourSearch {
    /// The map or some membership has changed since the last one began.
    pub is_due: bool,
    pub awaited: WorkerSet,
    found: BTreeSet<NodeId>,
}

impl Supervisor {
    /// The nodes that share a group with this one, or are meant to.
    pub fn neighbours(&self) -> Vec<NodeId> {
        self.neighbours.clone()
    }

    /// The peers that have a link and are not silent. Some may have yet to pass the gate.
    pub fn peers_heard(&self) -> Vec<NodeId> {
        self.gate.check.heard().collect()
    }

    /// Those that a shard may wait for, which leaves out the standby region.
    pub(super) fn near_neighbours(&self) -> impl Iterator<Item = &NodeId> {
        self.neighbours.iter().filter(|&&node| !self.peers.is_far(node))
    }

    pub(super) fn begin_search_if_due(&mut self) {
        let search = &mut self.neighbour_search;
        if self.map.is_some() && search.awaited.is_empty() && std::mem::take(&mut search.is_due) {
            search.awaited = self.config.workers.all();
        }
    }

    /// Returns whether the neighbours have changed.
    pub(super) fn search_for_neighbours(&mut self, workers: &mut [&mut Worker]) -> bool {
        let (search, mut is_over) = (&mut self.neighbour_search, false);
        for worker in workers.iter_mut().filter(|it| it.brief.finds_neighbours) {
            search.found.append(&mut worker.neighbours);
            search.awaited.remove(worker.number());
            is_over = search.awaited.is_empty();
        }
        let Some(map) = self.map.as_deref().filter(|_| is_over) else { return false };
        let nodes = std::mem::take(&mut search.found);
        let is_gone = |node| map.node(node).is_some_and(|it| it.state == NodeState::Removed);
        let found: Vec<_> =
            nodes.into_iter().filter(|&it| it != self.me.node && !is_gone(it)).collect();
        let has_changed = found != self.neighbours;
        self.neighbours = found;
        self.await_witnesses(&Vec::from_iter(self.near_neighbours().copied()));
        has_changed
    }
}

#[cfg(test)]
mod tests {
    use flotilla_shard::{Engine, MemEngine};
    use flotilla_types::{BatchNo, Incarnation, Moment, Now, WallTime};

    use super::*;
    use crate::{Identity, OneCore, Output, Recovery};

    /// That worker's replicas may name the only peer that can prove the disk old.
    #[test]
    fn the_wait_for_witnesses_does_not_run_out_while_a_worker_has_yet_to_name_its_neighbours() {
        let at = |tenths: u64| Now::unslewed(Moment(tenths * 100_000), WallTime(0));
        for awaited in [WorkerSet::default(), WorkerSet::from_iter([0])] {
            let me = Identity { node: NodeId(1), incarnation: Incarnation(1) };
            let recovery = Recovery::begin(Default::default(), me, 0, MemEngine::new().view());
            let mut host = recovery.unwrap().finish(BatchNo(0), at(0), &OneCore).unwrap();
            host.neighbour_search.awaited = awaited;
            for now in (0..50).map(at) {
                let out = &mut Output::default();
                let turn = host.begin_turn(now, &mut [], out).unwrap();
                host.end_turn(now, turn, &mut [], out);
            }
            assert_eq!(host.gate.check.is_open(), awaited.is_empty());
        }
    }
}
