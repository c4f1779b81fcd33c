//! A second machine that runs as an existing node, from a block-level image of its disk.
//!
//! Its peers know it by the node's id. The network and the agenda know it as [`CLONE`]. The checks
//! that look into nodes pass it over, but whatever it tells a client is judged.

use flotilla_types::NodeId;

use crate::coverage::Rare;
use crate::machine::{Ending, Machine};
use crate::sim::Sim;

/// There is one clone at a time.
pub(crate) const CLONE: NodeId = NodeId(0);

pub(crate) struct ClonedNode {
    pub machine: Machine,
    /// The only nodes that it can connect to.
    reaches: Vec<NodeId>,
}

impl Sim {
    pub(crate) fn start_clone(&mut self, node: NodeId, reaches: Vec<NodeId>) {
        let mut machine = Machine::new(node, &self.shape, &mut self.dice);
        machine.data = self.machines[node].backup.take().expect("the node was backed up");
        machine.data.tainted = true;
        // Events that were planned for an earlier clone must not reach this one.
        if let Some(earlier) = &self.machines.clone {
            assert!(!earlier.machine.wanted, "there is one clone at a time");
            machine.boots = earlier.machine.boots;
        }
        self.machines.clone = Some(ClonedNode { machine, reaches });
        self.coverage.hit(Rare::Cloned);
        self.disarm(CLONE);
        self.boot(CLONE);
    }

    pub(crate) fn stop_clone(&mut self) {
        self.machines[CLONE].wanted = false;
        self.end(CLONE, Ending::Exit);
    }

    /// A clone dials its peers, so that it need not be found among a node's two addresses.
    pub(crate) fn may_dial(&self, from: NodeId, to: NodeId) -> bool {
        let clone = self.machines.clone.as_ref().filter(|_| from == CLONE);
        clone.is_none_or(|clone| clone.reaches.contains(&to))
    }

    /// The other machine that claims the same id as `machine`, if there is or was one.
    pub(crate) fn twin(&self, machine: NodeId) -> Option<NodeId> {
        let original = self.machines.clone.as_ref()?.machine.id;
        (machine == CLONE).then_some(original).or((machine == original).then_some(CLONE))
    }

    /// The twin of `peer`, if that is the one that `node` is linked to.
    pub(crate) fn linked_twin(&self, node: NodeId, peer: NodeId) -> Option<NodeId> {
        let links = &self.machines[node].process.as_ref()?.links;
        self.twin(peer).filter(|twin| links.contains_key(twin))
    }

    /// A node refuses a second process under a peer's id for as long as it hears the first.
    pub(crate) fn refuses_twin(&self, node: NodeId, peer: NodeId) -> bool {
        self.linked_twin(node, peer).is_some_and(|first| {
            let machine = &self.machines[first];
            machine.process.is_some() && !machine.paused && self.network.connects(node, first)
        })
    }

    /// Where a client's call to `node` arrives.
    pub(crate) fn machine_for_client(&mut self, node: NodeId) -> NodeId {
        let twin = self.twin(node).filter(|&twin| self.machines[twin].wanted);
        twin.filter(|_| self.dice.chance(0.5)).unwrap_or(node)
    }
}
