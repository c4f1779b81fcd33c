//! The host's dealings with its disk: jobs while it runs, and recovery after it has stopped.

pub mod job;
pub mod replay;
pub mod salvage;
pub mod stored_log;
pub mod stranded;
pub mod unsafe_recovery;
