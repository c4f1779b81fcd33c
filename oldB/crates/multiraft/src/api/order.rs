//! An operator's orders, for a shard that `flotilla recover` has found unable to serve.

use flotilla_types::NodeId;

use crate::HighWater;

#[derive(Clone, Copy, Debug)]
pub enum Order {
    /// The shard has lost every replica, and begins again here, empty.
    StartAfresh,
    /// The entries of the replica here have yet to be borrowed, so the WAL must keep them.
    KeepLog,
    Replica(ReplicaOrder),
}

/// What the replica here carries out by itself.
#[derive(Clone, Copy, Debug)]
pub enum ReplicaOrder {
    /// Carry on alone. Writes that it lacks are lost. Ignored if it has a leader.
    Rescue(HighWater),
    /// It is rejoining, and is to wait for no peer that has yet to report.
    Excuse,
    /// It is about to be passed over, and must take no further part.
    Fence,
    /// It is about to be rescued, and should first take the entries that follow its own from this
    /// replica. `planned_in` is the term of the rescue's [`HighWater`].
    Borrow { node: NodeId, serial: u32, planned_in: u64 },
}
