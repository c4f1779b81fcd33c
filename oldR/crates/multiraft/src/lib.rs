//! All of a node's Raft groups as one state machine, free of I/O.
//!
//! Inputs and the time go into the [`Host`]; log batches, frames, replies and jobs come out. The
//! server and the simulator drive it alike:
//!
//! 1. [`Recovery`] rebuilds it from the last checkpoint and the shared log.
//! 2. [`Host::handle`] queues what has arrived, and [`Host::turn`] works through it. A turn makes
//!    at most one log batch, and one live frame for each peer, however many groups took part.
//! 3. The driver carries out the [`Output`], and sleeps until an input or [`Host::next_turn`].
//!
//! Groups are never ticked and send no heartbeats, so an idle one costs only memory.
//!
//! From the top down: `host` runs turns and owns what is per node (`multi_append`, `peers`, `links`,
//! `balance`, `syncs`, `checkpoint`, `catch_up`, `stoppable`); a `lane` owns a sixteenth of the replicas; a
//! `replica` is one member of one group, which reads an `env` and writes to an `outbox`; `consensus`
//! is the only module that knows the `raft` crate.
//! `format` draws every byte that is logged or sent, and
//! [`inspect`] reads those bytes for the simulator. [`admission`] stands in front of it all.

pub mod admission;
mod api;
mod balance;
mod catch_up;
mod checkpoint;
mod config;
mod consensus;
mod entries;
mod env;
mod format;
mod health;
mod host;
pub mod inspect;
mod job;
mod lane;
mod links;
mod membership;
mod multi_append;
mod numbers;
mod outbox;
mod peers;
mod pool;
mod pressure;
mod ration;
mod recovery;
mod refill;
mod replica;
mod report;
mod retention;
mod salvage;
mod stoppable;
mod syncs;
mod throttle;
mod unsafe_recovery;

pub use api::{
    Channel, Cores, Frame, Identity, Input, LARGE_FRAME_BYTES, MAX_FRAME_BYTES, MalformedCommand,
    OneCore, Operation, Output, Release, Reply, Request, StopReason, Ticket,
};
pub use balance::{Capacity, LeaderChanges, Reason};
pub use config::Config;
pub use flotilla_shard::MaxAgeHistory;
pub use flotilla_witness::{Conviction, Duplicate, Suspicion};
pub use format::describe::describe_frame;
pub use format::record::describe_batch;
pub use host::Host;
pub use job::{Done, FetchFor, Job, JobError, JobKind, ReadFailure};
pub use membership::Membership;
pub use pressure::{Pressure, Storage};
pub use recovery::{Recovery, RecoveryError};
pub use report::{
    CatchUpReport, Condition, Counters, Kept, LoanReport, PeerReport, Pledge, Report, ShardReport,
};
pub use salvage::{SalvageError, salvage};
pub use stoppable::{NotStoppable, RoundNo, Shortfall, StoppableVerdict};
pub use unsafe_recovery::{HighWater, Remains, Remnant, Survivor};

/// The hasher's seed is fixed so that iteration order, and with it a simulation, repeats exactly.
type Map<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
