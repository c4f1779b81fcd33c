//! Delivers committed changes to the clients that follow them.

pub mod confirm;
mod follow;
pub mod relay;
pub mod tail;
