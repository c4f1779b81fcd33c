//! A whole cluster in one thread, under virtual time.
//!
//! Each node runs the production host, shared log and state machine. The network, the disks, the clocks
//! and the clients are simulated, and draw every choice from one [`Seed`], so any run replays exactly.
//! A broken promise is a panic. [`run_seed`] improvises a run; a test tells its own story with a [`Sim`].
//! See `docs/internals/simulator.md`.

mod admission;
mod agenda;
mod bad_memory;
mod check;
mod clients;
mod clocks;
mod clones;
mod control;
mod coverage;
mod damage;
mod dice;
mod disaster;
mod disks;
mod driver;
mod edits;
mod engine;
mod faults;
mod feed;
mod follow;
mod links;
mod loops;
mod machine;
mod moves;
mod network;
mod purges;
mod reboots;
mod redating;
mod regions;
mod resources;
mod scenario;
mod shape;
mod sim;
mod storage;
mod trace;
mod workload;

pub use check::stalls::{ExcusedStall, is_in_time};
pub use check::{WriteNo, unjudged_operations};
pub use clocks::TimeSource;
pub use control::{Change, UPGRADING_SEEDS};
pub use coverage::{Coverage, Rare};
pub use dice::{Seed, ms, secs};
pub use disaster::Fate;
pub use disks::{EngineLoss, Restore};
pub use edits::FIRST_EDITING_SEED;
pub use faults::{Fault, Trap};
pub use feed::FEEDING_SEEDS;
pub use follow::CROWDED_SEEDS;
pub use links::SEEDS_WITH_PIECES;
pub use loops::FIRST_SEED_WITH_LOOPS;
pub use moves::{MOVING_SEEDS, Original};
pub use network::Quality;
pub use purges::FIRST_PURGING_SEED;
pub use redating::REDATING_SEEDS;
pub use regions::SEEDS_WITH_REGIONS;
pub use scenario::{Summary, run_seed, run_seed_with_output};
pub use shape::Shape;
pub use sim::Sim;
pub use trace::Detail;
