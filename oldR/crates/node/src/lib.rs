//! A Flotilla node: the threads, sockets and disks around the pure Multi-Raft host.
//!
//! ```text
//!            async runtime                host thread                  other threads
//! clients ─► listener ─► front ─────────► inbox ─► turn ─► batch ────► log: write and sync
//!               │      (admission)  ◄─── replies   │ ▲  └─► lookups ─► reads, scans
//!               │                                  ▼ │  └─► jobs ────► fetches, checkpoint, background
//!   peers ──────┴─► handshake ─── socket ────────► links
//! ```
//!
//! A write is acknowledged only by the host, which counts this node's copy only when the log
//! thread reports its sync. Start reading at `node`, and then `host`.

mod allocator;
mod chronicle;
mod clock;
mod config;
mod connection;
mod data_dir;
mod encoded_replies;
mod engine;
mod failure;
mod front;
mod host;
mod http;
mod latency;
mod limits;
mod link;
mod listener;
mod local;
mod machine;
mod metrics;
mod node;
mod outside_stamp;
mod process;
mod rebirth;
mod runtime;
mod security;
mod workers;

pub use config::{Config, ConfigError};
pub use node::{Options, run};
pub use process::raise_file_limit;
