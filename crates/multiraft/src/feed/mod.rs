//! The change feed, free of I/O: one stream's shards, each caught up by a walk and then kept live.
//!
//! ```text
//! apply ─Change─► a worker's taps ─Notices, in the shard's order─► a stream's Session ─Delivery─► consumer
//!                        ▲                                            │      │
//!                        └───────────────────Asks─────────────────────┘      └─► Walks, on other threads
//! ```
//!
//! It shares the probes and the way to the workers with [subscriptions](crate::subscribe).
//! `docs/internals/changes.md` says why nothing is missed.

mod queue;
mod session;
pub(crate) mod taps;
#[cfg(test)]
mod tests;

use flotilla_shard::feed::{PageRequest, Standing, Stored, Walk};
use flotilla_types::Error;
use flotilla_types::feed::Change;

pub use self::session::{Delivery, Reading, Session, Settings};

/// Has a majority confirm a shard's leader. It is answered by `Confirmed` or `Failed`.
#[derive(Clone, Debug)]
pub struct Ask {
    serial: u64,
    /// With one, the stream is also told of every change after the page's moment.
    page: Option<Box<PageRequest>>,
}

/// What the host tells a session of one shard.
#[derive(Debug)]
pub enum Notice {
    Changed(Change, Stored),
    Confirmed {
        serial: u64,
        standing: Standing,
        /// The index of the last entry that was applied. While that stays, nothing expires.
        applied: u64,
        walk: Option<Box<Walk>>,
    },
    Failed {
        serial: u64,
        error: Error,
    },
    /// Its changes are no longer reported here.
    Ended(Error),
}
