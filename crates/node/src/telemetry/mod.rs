//! What a node tells its operator: log lines, latencies and metrics.

pub mod chronicle;
pub mod last_backup;
pub mod latency;
pub mod loop_meter;
pub mod metrics;
