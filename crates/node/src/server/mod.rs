//! The `--listen` port: connections, their credentials, and the limits on what they hold.

pub mod auth;
pub mod client;
pub mod connection;
mod entrance;
pub mod grpc_rules;
mod lap;
pub mod limits;
pub mod listener;
mod lobby;
mod replies;
mod rounds;
pub mod threads;
mod wire;
