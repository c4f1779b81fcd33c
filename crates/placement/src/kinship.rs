//! Tells whether a node's disk belongs to the history of a map that has no name, as none has in format 6.
//!
//! Release 0.3 recorded in the map which epoch each node's disk had reached. A disk that is short of its record is
//! not the one that went on. Nothing adds to that record now, since a recovery gives a [name](crate::Lineage).

use flotilla_types::{EpochStart, NodeId};

use crate::ClusterMap;

impl ClusterMap {
    /// Whether nothing may be believed of a disk of `node`, whose own map has no name either, and whose epoch starts at
    /// `theirs`. One in a later epoch is the judge of that itself.
    pub fn disowns(&self, node: NodeId, theirs: EpochStart) -> bool {
        let is_stranger = theirs != self.epoch_start() && self.node(node).is_none();
        let is_superseded = self.reached.get(&node).is_some_and(|&epoch| theirs.epoch() < epoch);
        self.name().is_none()
            && theirs.epoch() <= self.epoch()
            && (is_stranger || is_superseded || self.check_history(theirs).is_err())
    }

    /// Whether a disk that has been through just these epochs, and is ahead, has missed the last of this map's.
    pub fn has_parted_from(&self, theirs: &[EpochStart]) -> bool {
        let ours = self.epoch_start();
        theirs.last().is_some_and(|it| it.epoch() > ours.epoch())
            && ours.offset() != 0
            && !theirs.contains(&ours)
    }

    /// Where each of its epochs began, in order.
    pub fn epochs(&self) -> &[EpochStart] {
        &self.epochs
    }
}
