//! What a client may hold before its requests are admitted, and after they are answered.
//!
//! Like [admission](flotilla_multiraft::admission), these are budgets, whose sizes follow from the
//! node's memory. They are separate so that requests cannot starve replies, nor either connections.

pub mod buffers;
pub mod by_pass;
pub mod connections;
pub mod errands;
mod flood;
pub mod handshakes;
pub mod provisional;
pub mod read_limit;
pub mod refusals;
pub mod rush;
pub mod screen;
pub mod slot;
