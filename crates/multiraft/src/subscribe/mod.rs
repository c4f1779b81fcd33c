//! Subscriptions, free of I/O: who is told of which changes, and how one that is behind catches up.
//!
//! ```text
//! apply ─Change─► a worker's registry ─Notices, a batch a turn─► a stream's Session ─Delivery─► client
//!                        ▲                                          │      │
//!                        └─────────────────Wishes───────────────────┘      └─► ordinary reads
//! ```
//!
//! A registry knows only subscriptions that are live, and never waits for one. The [`Session`] holds
//! those that are still catching up, and what the client has yet to take. It ends a subscription
//! whose events wait too long, and the client adds that again from its cursor.
//! `docs/internals/subscriptions.md` says why no record is missed.

mod backlog;
mod changes;
mod expiries;
mod fan_out;
mod joining;
pub(crate) mod registry;
mod resumed;
mod session;
mod table;
#[cfg(test)]
mod tests;
mod turns;

use flotilla_shard::Lacks;
use flotilla_types::{Error, Event, ShardId, ShardTime, Subscription};
use smallvec::SmallVec;

pub use self::backlog::{LONGEST_WAIT, weight};
pub use self::changes::Changes;
pub use self::session::{Delivery, Session, delivery_bytes};
use crate::feed;

/// Never used twice on one host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StreamId(pub u64);

/// The subscriptions of one stream that get the same event. Never empty.
pub type Audience = SmallVec<[u64; 2]>;

/// What a session asks of the host.
#[derive(Clone, Debug)]
pub enum Wish {
    /// Each is answered by `Joined`, `Behind` or `Refused`, once a majority has confirmed the leader.
    Add(ShardId, Vec<(u64, Subscription)>),
    /// Answered by `Left`, if it is registered.
    Cancel(u64),
    /// Answered by any `Time` and `Progress`, and then `Polled`.
    Poll,
    /// For a stream that is a [feed](crate::feed).
    Feed(ShardId, feed::Ask),
    /// Nothing follows it.
    Close,
}

impl Wish {
    /// `None` if it concerns every worker.
    pub fn shard(&self) -> Option<ShardId> {
        match *self {
            Wish::Add(shard, _) | Wish::Feed(shard, _) => Some(shard),
            Wish::Cancel(_) | Wish::Poll | Wish::Close => None,
        }
    }
}

/// What the host tells a session.
#[derive(Debug)]
pub enum Notice {
    /// It is registered, and gets every change after `through`. A log's earlier records have come
    /// before this. A watch must read what it `lacks`.
    Joined {
        id: u64,
        through: u64,
        lacks: Lacks,
    },
    /// It is not registered. A read of its log that begins now will cover `through`.
    Behind {
        id: u64,
        through: u64,
        /// The log may have been given records that lie below its cursor's own `through`.
        may_be_restored: bool,
    },
    Refused {
        id: u64,
        error: Error,
    },
    Event(Audience, ShardId, Event),
    /// The same as an `Event` for each.
    Changes(ShardId, Changes),
    /// The record at this position has been erased or replaced.
    Edited {
        id: u64,
        position: u64,
    },
    /// The last notice of one that was registered. It has no error if it was cancelled.
    Left {
        id: u64,
        name_bytes: usize,
        error: Option<Error>,
    },
    /// Every change up to `through` has come before this.
    Progress {
        shard: ShardId,
        through: u64,
    },
    /// Every change up to this time has come before it.
    Time(ShardId, ShardTime),
    /// It `is_sure` if each of the stream's shards was confirmed to be led here in the last few seconds.
    Polled {
        is_sure: bool,
        /// So many answer, each for its own shards.
        workers: usize,
    },
    /// All that a feed's stream is told in one turn.
    Feed(Vec<(ShardId, feed::Notice)>),
}
