//! Who should lead. Nothing here sees a replica, so tables can test it.
//!
//! Each node works out its leader [`Capacity`] and puts it in its heartbeats. From those, [`choose`] picks
//! a shard's leader and gives the [`Reason`]. A [`TransferBudget`] paces the transfers that can wait.

mod budget;
mod capacity;
mod choose;
mod reason;
#[cfg(test)]
mod tests;

pub use self::budget::TransferBudget;
pub use self::capacity::{Capacity, Controller, Neighbours, Signs};
pub use self::choose::{BUSY_LOAD, Choice, Group, Voter, choose};
pub use self::reason::{LeaderChanges, Reason};
