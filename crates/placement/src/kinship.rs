//! Tells whether a node's disk belongs to the history that a map has been through.
//!
//! A recovery gives up whatever its nodes did not know of, but other disks may still hold that: later
//! snapshots of those nodes, and nodes that joined later. Each disk's map says which epoch it has reached,
//! and each node has the map record that. So a disk that is short of its record is not the one that went on.

use flotilla_types::{Epoch, EpochStart, NodeId};

use crate::ClusterMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kinship {
    /// It may be behind, but nothing sets it apart.
    Kin,
    /// It is in a later epoch than this map, so only it can judge.
    Ahead,
    /// Another disk of its node has reached a later epoch, or a recovery had no need of this one.
    Superseded,
    /// It joined in a history that was given up.
    Stranger,
    /// It has been through a recovery that this history has not. Nothing shows which of the two was given up.
    Forked,
}

impl ClusterMap {
    /// The latest epoch that `node` is known to have had on its disk, or that began while it was down
    /// and had no replica.
    pub fn reached_by(&self, node: NodeId) -> Epoch {
        self.reached.get(&node).copied().unwrap_or_default()
    }

    /// Of a disk of `node`, whose own map's epoch starts at `theirs`.
    pub fn kinship(&self, node: NodeId, theirs: EpochStart) -> Kinship {
        if theirs.epoch() > self.epoch() {
            Kinship::Ahead
        } else if theirs != self.epoch_start() && self.node(node).is_none() {
            Kinship::Stranger
        } else if self.check_history(theirs).is_err() {
            Kinship::Forked
        } else if theirs.epoch() < self.reached_by(node) {
            Kinship::Superseded
        } else {
            Kinship::Kin
        }
    }

    /// Whether nothing that such a disk says may be believed.
    pub fn disowns(&self, node: NodeId, theirs: EpochStart) -> bool {
        !matches!(self.kinship(node, theirs), Kinship::Kin | Kinship::Ahead)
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
