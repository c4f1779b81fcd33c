//! Finds out whether a node's disk is older than what the node has promised.

mod boots;

pub use boots::{BootId, Boots, Stamp};
