//! The state machine of a shard, and the engines that store it. It knows nothing of Raft.
//!
//! ```text
//! Command ─apply─► Shard: active buffer ─freeze─► Frozen ─┐ one per changed shard
//!                            │                      │     ▼
//! Query ───read──────────────┴──────────────────────┴─► View ◄─commit─ Checkpoint
//! ```
//!
//! A [`Shard`] never waits for a disk. Whatever needs the engine comes back as a value to run on
//! another thread: a [`Fetch`], a [`Lookup`] or a [`SnapshotReader`].
//!
//! Outcomes, answers and digests depend only on the commands applied, never on when a replica
//! checkpointed, compacted, restarted or took a snapshot.

mod apply;
mod bad_memory;
mod batch;
mod buffer;
mod cache;
mod change;
mod change_list;
mod checkpoint;
mod checksum;
mod chores;
mod command;
mod drops;
mod engine;
mod facts;
pub mod feed;
mod fetch;
mod garbage;
mod header;
mod keys;
mod lifetimes;
mod log;
mod losses;
mod max_ages;
mod numbers;
mod outline;
mod pack;
mod past_shards;
mod pool;
mod read;
mod recovered;
mod request_ids;
mod restore;
mod scoped_id;
mod seal;
mod search;
mod shard;
mod snapshot;
mod spans;
mod spare;
mod stored;
mod stream_review;
mod stream_terms;
mod tail;
mod ttl_names;
mod values;

pub use flotilla_engine::Access;

pub use apply::Applied;
pub use bad_memory::flip;
pub use batch::{Batcher, DiskReads, Finished, Task};
pub use cache::{Blocks, CacheStats, RowCache, Rows};
pub use change::{Change, ChangeKind, NewRecord};
pub use change_list::{ChangeList, ChangeLists, Lacks};
pub use checkpoint::{Checkpoint, Frozen, Stored, load};
pub use command::{Command, NUMBERS_PER_OPERATION, Stamp};
pub use engine::memory::MemEngine;
pub use engine::runs::{RunsEngine, RunsOptions};
pub use engine::{
    Damage, Debt, Direction, Engine, EngineError, EngineStats, Entries, Segments, View, Visitor,
    Writers,
};
pub use fetch::{Fetch, Fetched};
pub use header::{CLOCK_JITTER, LEAST_SKIP};
pub use keys::{Slot, SlotRange, is_partition_key};
pub use losses::{Loss, LossStep, Losses, ShardLosses};
pub use max_ages::MaxAgeHistory;
pub use numbers::{Leap, STRIDE};
pub use read::{Lookup, Read, ReadAhead};
pub use request_ids::FAR_AHEAD;
pub use restore::{
    CheckedChunk, ChunkHead, MAX_CHUNK_BYTES, RestoreProgress, RestoreStep, check_chunk,
};
pub use seal::{Fingerprint, is_intact, reseal};
pub use shard::Shard;
pub use snapshot::{
    Contents, ContentsReader, CopiedKey, CopiedLog, Merge, Merged, Piece, Removals, SnapshotReader,
    WrittenPiece, write_pieces,
};
pub use stream_terms::{Lifetime, Terms};
pub use tail::TailSegment;
