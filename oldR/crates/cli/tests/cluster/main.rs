//! Flotilla as its users meet it: real processes, sockets and disks.
//!
//! Nothing here is timed. Tests wait for what should happen, with patience enough for a busy machine.

mod backup;
mod bad_input;
mod bench;
mod clocks;
mod commands;
mod console;
mod control_calls;
mod disks;
mod epochs;
mod failures;
mod follow;
mod founding;
mod front_end;
mod greedy;
mod harness;
mod joining;
mod last_copy;
mod little_memory;
mod local;
mod max_ages;
mod membership;
mod mishaps;
mod monitoring;
mod one_cluster;
mod recover;
mod rust_client;
mod security;
mod shared_log;
mod strangers;
mod surge;
mod tired_operator;
mod undecodable;
mod upgrades;
