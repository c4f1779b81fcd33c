//! What a node tells its operator: log lines, latencies and metrics.

pub mod chronicle;
pub mod latency;
pub mod loop_meter;
pub mod metrics;
pub mod sampler;
pub mod slow;
pub mod standing;
