//! The `--listen` port: connections, their credentials, and the limits on what they hold.

pub mod auth;
pub mod client;
pub mod connection;
pub mod grpc_rules;
pub mod limits;
pub mod listener;
mod replies;
mod rounds;
pub mod threads;
mod wire;
