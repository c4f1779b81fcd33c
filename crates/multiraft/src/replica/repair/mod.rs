//! How a replica's damage is found and mended, and how a group without a majority is rescued.

pub mod borrow;
mod quarantine;
mod refill;
pub mod reread;
pub mod rescue;
pub mod scrub;
pub mod stopped;
