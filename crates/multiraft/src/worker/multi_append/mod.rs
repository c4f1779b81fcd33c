//! Replication by pair of workers: one list of appends and one of reads for each worker of each neighbour,
//! for all their shards together, each answered with one number. `docs/internals/replication.md` explains the whole.
//!
//! This module knows lists, numbers and sessions, and nothing of Raft. What an append or a reply
//! means to a replica is in `replica/replication/fast_path.rs`.

mod check;
mod drafts;
mod open_list;
mod outstanding;
mod receiver;
mod sender;

pub use self::check::List;
pub use self::receiver::Receiver;
pub use self::sender::Sender;
