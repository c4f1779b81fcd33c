//! A node's disk is copied to another machine, and the first keeps the original with the stamps that prove it.

use std::ops::Range;
use std::sync::Arc;

use flotilla_disk::SimDisk;
use flotilla_types::NodeId;
use flotilla_witness::Safeguards;

use crate::faults::Fault;
use crate::machine::{DataDirectory, Machine};
use crate::sim::Sim;
use crate::trace::trace;

/// In these, a node goes back to such an original after its groups have changed members.
pub const MOVING_SEEDS: Range<u64> = 4_000_210_000_000..4_000_211_000_000;

/// What the first machine keeps.
pub struct Original {
    node: NodeId,
    data: DataDirectory,
    safeguards: Safeguards,
    other_disk: Arc<SimDisk>,
}

impl Sim {
    /// Kills `node`, and starts it from a copy on a machine that has none of its stamps.
    pub fn move_to_a_copy(&mut self, node: NodeId) -> Original {
        let stop = self.inject(Fault::Kill(node));
        self.back_up(node);
        trace!(self, Story, "n{node} moves to another machine");
        let (safeguards, other_disk) = Machine::blank_stamps(node, &self.shape);
        let machine = &mut self.machines[node];
        let original = Original {
            node,
            data: machine.backup.take().expect("it was backed up just now"),
            safeguards: std::mem::replace(&mut machine.safeguards, safeguards),
            other_disk: std::mem::replace(&mut machine.other_disk, other_disk),
        };
        machine.data.suspected = true;
        self.heal(&stop);
        original
    }

    /// Kills the node. When the fault is healed, it starts on its first machine.
    pub fn move_back(&mut self, original: Original) -> Fault {
        let Original { node, data, safeguards, other_disk } = original;
        let stop = self.inject(Fault::Kill(node));
        trace!(self, Story, "n{node} goes back to its first machine");
        let machine = &mut self.machines[node];
        (machine.safeguards, machine.other_disk) = (safeguards, other_disk);
        machine.backup = Some(data);
        self.restore(node);
        stop
    }
}
