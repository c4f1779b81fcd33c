//! A Flotilla node: the threads, sockets and disks around the pure Multi-Raft host.
//!
//! ```text
//!            async runtime                   loops                     other threads
//! clients ─► listener ─► front ─────────► inbox ─► turn ─► batch ────► log: write and sync
//!               │      (admission)  ◄─── replies   │ ▲  └─► lookups ─► reads, scans
//!               │                                  ▼ │  └─► jobs ────► fetches, checkpoint, background
//!   peers ──────┴─► handshake ─── socket ────────► links
//! ```
//!
//! A write is acknowledged only by the host, which counts this node's copy only when the log
//! thread reports its sync. Start reading at `lifecycle`, and then `driver`.

mod api;
mod audit;
mod config;
mod driver;
mod feed;
mod give_up;
mod given_up;
mod groups;
mod lifecycle;
mod os;
mod purge;
mod server;
mod subscribe;
mod telemetry;
mod transport;
pub mod write_json;

pub use config::{Config, ConfigError};
pub use lifecycle::stamp_places::FILE as STAMP_PLACES_FILE;
pub use lifecycle::{Options, run};
pub use os::process::raise_file_limit;
