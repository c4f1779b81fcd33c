//! Bringing followers up to date without live traffic noticing.
//!
//! ```text
//! sender                                            receiver
//!   Feed ── Want: how much, how urgent ──(live)──►  Intake
//!        ◄─ Grant: up to this many bytes ─(live)──
//!        ── multi-appends, snapshots ─────(bulk)──► replicas, Arrivals
//! ```
//!
//! Each node has one [`Budget`], for its own clients' sake, which all that it reads for its peers and all that it
//! grants them share. No stream goes below the floor at which it ends.

mod arrivals;
mod budget;
mod convoy;
mod feed;
mod intake;
mod io_urgency;
mod log;
mod moves;
mod scan;
mod snapshots;
mod stream;

use flotilla_shard::Slot;
use flotilla_types::BatchNo;

pub use self::arrivals::{Writing, WritingDone};
pub use self::budget::{Budget, Strain};
pub use self::convoy::{Convoy, ConvoyDone, Recipient};
pub use self::feed::{Feed, Reach, Surroundings};
pub use self::intake::{Intake, MAX_SNAPSHOT_CREDIT_BYTES};
pub use self::io_urgency::{Clients, IoUrgency};
pub use self::scan::Scanned;
pub use self::snapshots::{Reading, ReadingDone};
use crate::format::frame::Urgency;
use crate::raft_types::numbers::LogIndex;

/// What one follower of one group lacks.
#[derive(Clone, Copy, Debug)]
pub struct Need {
    pub source: Source,
    pub urgency: Urgency,
    /// An estimate.
    pub bytes: u64,
}

/// A follower has one need of each kind at most. A log-only one may have both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    Log,
    Snapshot,
}

/// What a leader says of a follower's need.
#[derive(Clone, Copy, Debug)]
pub enum Notice {
    Stands(Need),
    Ended(Kind),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// The entries from `index` on, which lie at or after `batch`.
    Log { index: LogIndex, batch: BatchNo },
    /// Of the state in this slot.
    Snapshot(Slot),
}
