//! How a replica takes clients' writes, reads and watches.

pub mod read_budget;
pub mod read_index;
mod reads;
pub mod requests;
pub mod watches;
