//! A whole cluster in one thread, under virtual time.
//!
//! Each node runs the production host, shared log and state machine. The network, the disks, the clocks
//! and the clients are simulated, and draw every choice from one [`Seed`], so any run replays exactly.
//! A broken promise is a panic. [`run_seed`] improvises a run; a test tells its own story with a [`Sim`].
//! See `docs/simulator.md`.

mod admission;
mod agenda;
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
mod engine;
mod faults;
mod follow;
mod links;
mod machine;
mod network;
mod resources;
mod scenario;
mod shape;
mod sim;
mod storage;
mod trace;
mod workload;

pub use check::WriteNo;
pub use clocks::TimeSource;
pub use control::Change;
pub use coverage::{Coverage, Rare};
pub use dice::{Seed, ms, secs};
pub use disaster::Fate;
pub use disks::{EngineLoss, Restore};
pub use faults::{Fault, Trap};
pub use network::Quality;
pub use scenario::{Summary, run_seed, run_seed_with_output};
pub use shape::Shape;
pub use sim::Sim;
pub use trace::Detail;
