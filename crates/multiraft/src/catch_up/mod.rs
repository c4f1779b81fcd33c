//! Bringing followers up to date without live traffic noticing.
//!
//! ```text
//! sender                                            receiver
//!   Feed ── Want: how much, how urgent ──(live)──►  Intake, Budget
//!        ◄─ Grant: up to this many bytes ─(live)──
//!        ── multi-appends, snapshots ─────(bulk)──► replicas, staged shards
//! ```
//!
//! The receiver grants one budget for both kinds, since it is the one that many senders can swamp.

mod budget;
mod errand;
mod feed;
mod haste;
mod intake;
mod snapshots;
mod stream;

use flotilla_shard::Slot;
use flotilla_types::{BatchNo, ShardId};

pub use self::errand::{Errand, ErrandDone};
pub use self::feed::Feed;
pub use self::haste::{Clients, Haste};
pub use self::intake::Intake;
use crate::format::frame::Urgency;
use crate::format::run::Run;
use crate::membership::ReplicaId;
use crate::numbers::LogIndex;

/// What one follower of one group lacks.
#[derive(Clone, Copy, Debug)]
pub struct Need {
    pub source: Source,
    pub urgency: Urgency,
    /// An estimate.
    pub bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// The entries from `index` on, which lie at or after `batch`.
    Log { index: LogIndex, batch: BatchNo },
    /// Of the state in this slot.
    Snapshot(Slot),
}

/// Entries that a scan of the WAL has found for a follower that lags.
pub struct Scanned {
    pub shard: ShardId,
    pub to: ReplicaId,
    pub first: LogIndex,
    pub entries: Run,
}
