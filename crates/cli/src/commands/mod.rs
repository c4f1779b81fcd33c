//! One module for each command, or family of commands.

pub mod backup;
pub mod bench;
pub mod cert;
pub mod data;
pub mod gateway;
pub mod hold;
pub mod init;
pub mod inspect;
pub mod local;
pub mod node;
pub mod promote;
pub mod purge;
pub mod racks;
pub mod rebalance;
pub mod recover;
pub mod retire;
mod safeguards;
pub mod settle_streams;
pub mod status;
mod unapplied;
pub mod upgrade;
pub mod user;
pub mod vouch;
