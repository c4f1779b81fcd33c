//! The load generator. `docs/operating/workloads.md` describes it from the outside.
//!
//! The load is open loop: requests are planned in advance, latency runs from the planned time, and a
//! failure counts as a miss. Each worker thread owns some of the shards, with their rooms and all
//! that is known of them, so it can check every answer without sharing anything.
//!
//! ```text
//! schedule ─► traffic ─► callers ─► transport ─► the cluster ─► judge, followers, sample ─► stats
//! ```

mod callers;
mod counters;
mod deletes;
mod expiry;
mod followers;
mod history;
mod html;
mod json;
mod judge;
mod lean;
mod pacer;
mod plain_follow;
mod preload;
mod probes;
mod report;
mod rooms;
mod run;
mod sample;
mod scans;
mod schedule;
mod search;
mod servers;
mod stats;
mod traffic;
mod transport;
mod value;
mod worker;
mod workload;

pub use flotilla_types::Slice;
pub use html::html;
pub use report::Report;
pub use run::{Bench, Settings};
pub use sample::{ReadBack, Sample};
pub use search::{Search, find_rate};
pub use workload::{CallerSpec, Calls, ClientKind, Values, Workload};
