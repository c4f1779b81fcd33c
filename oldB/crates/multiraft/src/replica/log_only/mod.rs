//! Log-only voters, which store entries and vote while they wait for a copy of the state.

pub mod doubts;
pub mod earlier_log;
pub mod gap;
mod rebase;
pub mod replay;
mod tail;
