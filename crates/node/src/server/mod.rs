//! The `--listen` port: connections, their credentials, and the limits on what they hold.

pub mod auth;
mod connection;
pub mod limits;
pub mod listener;
