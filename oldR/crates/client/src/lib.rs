//! The Rust client.
//!
//! ```no_run
//! # async fn example() -> Result<(), Box<dyn std::error::Error>> {
//! use flotilla_client::{Client, Options};
//!
//! let client = Client::connect(&["127.0.0.1:7400"], Options::default()).await?;
//! let position = client.append("room", "messages", "hello").await?;
//!
//! let mut follower = client.follow("room", "messages", position);
//! println!("{:?}", follower.next().await?);
//! # Ok(())
//! # }
//! ```
//!
//! For a secured cluster, set [`Options::dialer`].
//!
//! [`Client`] has one method for each operation. Beneath it is a [`Pipeline`], which a program that
//! makes hundreds of thousands of calls a second can drive itself.
//!
//! Either sends each call straight to its shard's leader, over one batched stream for each node, and
//! retries under the same request id until the timeout. An error says "not applied" only if that is
//! true of every attempt. Otherwise [`Error::is_outcome_unknown`] holds. `docs/api.md` has the rules
//! for routing and retrying, which the Go and Python clients share.

mod calls;
mod client;
mod connection;
mod follow;
mod history;
mod link;
mod options;
mod pipeline;
mod retry;
mod routes;
mod unary;
mod window;

pub use client::Client;
pub use flotilla_proto::{Request, Response};
pub use flotilla_security::{Dialer, SetupError, Token};
pub use flotilla_types::{
    Condition, Effect, Error, Guard, Item, LogPage, LogRange, Mutation, Query, Record, RequestId,
    ScanPage, Write, Written,
};
pub use follow::{Followed, Follower};
pub use options::Options;
pub use pipeline::{Completion, Pipeline};
pub use routes::{ConnectError, Routes};
