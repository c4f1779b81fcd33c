//! The judges. A broken promise is a panic whose message says which.

mod cursors;
mod deliveries;
#[cfg(test)]
mod doctored;
mod durability;
mod edited_deliveries;
mod edits;
mod feed;
mod group_model;
mod history;
mod invariants;
mod liveness;
mod log_cap;
mod model;
mod order;
pub mod stalls;
mod verdict;
mod wal_model;

pub(crate) use durability::Pledges;
pub(crate) use feed::FeedRecord;
pub use history::WriteNo;
pub(crate) use history::{Followed, History, ReadRecord, Stream, Tick, is_decision};
pub(crate) use invariants::Groups;
pub(crate) use log_cap::OrdersToKeep;
pub(crate) use order::LEDGER;
pub use verdict::unjudged_operations;
pub(crate) use wal_model::WalModel;
