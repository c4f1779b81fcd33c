//! The judges. A broken promise is a panic whose message says which.

#[cfg(test)]
mod doctored;
mod durability;
mod history;
mod liveness;
mod model;
mod order;
mod verdict;

pub(crate) use durability::Pledges;
pub use history::WriteNo;
pub(crate) use history::{Followed, History, ReadRecord, Stream, Tick, is_decision};
pub(crate) use order::LEDGER;
