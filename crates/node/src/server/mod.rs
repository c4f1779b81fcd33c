//! The `--listen` port: connections, their credentials, and the limits on what they hold.

pub mod auth;
mod connection;
pub mod grpc_rules;
pub mod limits;
pub mod listener;
pub mod threads;
