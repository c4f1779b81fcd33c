//! What a node tells its operator: log lines, latencies and metrics.

pub mod chronicle;
pub mod latency;
pub mod metrics;
