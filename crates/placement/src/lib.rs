//! Where every shard lives: the cluster's map, and the planner that draws and redraws it.
//!
//! Everything here is a pure, deterministic function of its arguments.

mod format;
mod found;
mod layout;
mod leaders;
mod map;

pub use found::{DEFAULT_NEIGHBOURS, FoundError, MAX_SHARDS, found};
pub use map::{ClusterMap, Delta, DeltaError, NodeInfo, NodeState, REPLICAS, Replicas};
