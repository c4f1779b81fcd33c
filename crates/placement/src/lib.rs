//! Where every shard lives: the cluster's map, and the planner that draws and redraws it.
//!
//! Everything here is a pure, deterministic function of its arguments.

mod balance;
mod budget;
mod format;
mod found;
mod kinship;
mod layout;
mod leaders;
mod lineage;
mod map;
mod node_set;
mod plan;
mod preferences;
mod rebalance;
mod settling;
mod shares;
mod standby;
mod survey;

pub use format::format_of;
pub use found::{DEFAULT_NEIGHBOURS, FoundError, MAX_SHARDS, found, found_with};
pub use lineage::{DiskNames, Lineage, Naming};
pub use map::{
    ClusterMap, Delta, DeltaError, Hold, NodeInfo, NodeState, REPLICAS, Replicas, leap_past,
};
pub use node_set::NodeSet;
pub use plan::{Planner, plan};
pub use preferences::{BadWeight, Preferences, Role, Weight};
pub use rebalance::{Burden, FILL, Measures};
pub use shares::{Capacities, have_room, skews};
pub use survey::NodeSurvey;
