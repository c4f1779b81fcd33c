//! All of a node's Raft groups as one state machine, free of I/O.
//!
//! Inputs and the time go into the [`Host`]; log batches, frames, replies and jobs come out. The
//! server and the simulator drive it alike:
//!
//! 1. [`Recovery`] rebuilds it from the last checkpoint and the shared log.
//! 2. [`Supervisor::handle`] and [`Worker::request`] queue what has arrived, and a [`Turn`] of any set of
//!    workers works through it. A turn makes at most one log batch, and one live frame for each peer,
//!    however many groups took part. Turns of different workers may overlap.
//! 3. The driver carries out the [`Output`], and sleeps until an input or [`Supervisor::next_turn`].
//!
//! Groups are never ticked and send no heartbeats, so an idle one costs only memory.
//!
//! From the top down: `host` outlines a turn; the `supervisor` owns what is per node; each `worker` owns
//! a share of the replicas, and their multi-appends; a `replica` is one member of one group,
//! which reads an `Env` and writes to an `Outbox`; `replica::raft` is the only module that knows the `raft` crate.
//! Below it, `peers` is what the node knows of its neighbours, and `balance` decides who should lead.
//! `format` draws every byte that is logged or sent, and
//! [`inspect`] reads those bytes for the simulator. [`admission`] stands in front of it all.

pub mod admission;
mod api;
mod balance;
mod catch_up;
pub mod feed;
mod format;
mod host;
pub mod inspect;
mod peers;
mod proven_date;
mod purge;
mod raft_types;
mod replica;
mod storage;
pub mod subscribe;
mod supervisor;
mod worker;

pub use api::config::Config;
pub use api::order::{Order, ReplicaOrder};
pub use api::report::{
    CatchUpReport, Condition, Counters, Kept, LoanReport, PeerReport, Pledge, Report, ShardReport,
};
pub use api::{
    Channel, Cores, Frame, GivenUp, Identity, Input, LARGE_FRAME_BYTES, MAX_FRAME_BYTES,
    MalformedCommand, OneCore, Operation, Output, Release, Reply, Request, StopReason, Ticket,
};
pub use balance::{Capacity, LeaderChanges, Reason};
pub use catch_up::MAX_SNAPSHOT_CREDIT_BYTES;
pub use flotilla_shard::MaxAgeHistory;
pub use flotilla_witness::{Conviction, Duplicate, Suspicion};
pub use format::describe::describe_frame;
pub use format::division::{WorkerCount, WorkerSet};
pub use format::piece::{Joiner, MAX_JOINED_BYTES, Piece};
pub use format::record::describe_batch;
pub use host::Host;
pub use host::bad_memory::Memory;
pub use host::recovery::{Recovery, RecoveryError};
pub use proven_date::ProvenDate;
pub use purge::{Files, Holdup, Horizon, PurgeStatus, Purger};
pub use raft_types::membership::{Member, Membership};
pub use replica::env::Outlook;
pub use replica::stall::Stall;
pub use storage::job::{Done, FetchFor, Job, JobError, JobKind, ReadFailure};
pub use storage::salvage::{SalvageError, salvage};
pub use storage::stored_log::StoredLog;
pub use storage::stranded::{Stranded, read_stranded};
pub use storage::unsafe_recovery::{HighWater, Remains, Remnant, Survivor};
pub use supervisor::Supervisor;
pub use supervisor::pressure::{Pressure, Storage};
pub use supervisor::purge::{PurgeOrder, PurgeReport};
pub use supervisor::restore::{Loading, held_by_majority};
pub use supervisor::stoppable::{NotStoppable, RoundNo, Shortfall, StoppableVerdict};
pub use supervisor::turn::Turn;
pub use worker::Worker;

/// The hasher's seed is fixed so that iteration order, and with it a simulation, repeats exactly.
type Map<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
