//! How a replica takes clients' writes and reads.

pub mod conditions;
pub mod proposals;
pub mod read_budget;
pub mod read_index;
mod reads;
pub mod requests;
pub mod retries;
pub mod waiting;
