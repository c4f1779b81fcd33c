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
//! That is the address of `flotilla local`. Give any other cluster's as `flotilla init` printed it, with its
//! name: `k3f9-2xq7-m4hd@10.0.0.1:7400,10.0.0.2:7400`. For a secured cluster, set [`Options::dialer`].
//!
//! [`Client`] has one method for each operation. Beneath it is a [`Pipeline`], which a program that
//! makes hundreds of thousands of calls a second can drive itself.
//!
//! Either sends each call straight to its shard's leader, over one batched stream for each node, and
//! retries under the same request id until the timeout. An error says "not applied" only if that is
//! true of every attempt. Otherwise [`Error::is_outcome_unknown`] holds. `docs/using/writing-a-client.md`
//! has the rules for routing and retrying, which the Go and Python clients share.

mod calls;
mod changes;
mod client;
mod connection;
mod encode;
mod follow;
mod history;
mod http2;
mod known;
mod leader;
mod link;
mod many;
mod message;
mod options;
mod pipeline;
mod queries;
mod removal;
mod retry;
mod routes;
mod seeds;
mod subscriptions;
mod unary;
mod window;
mod write_many;

pub use changes::groups::{GroupOptions, Member};
pub use changes::{ChangeBatch, Changes, FeedOptions};
pub use client::Client;
pub use flotilla_proto::v1::{FeedCursor, Group, GroupDefinition, GroupMember};
pub use flotilla_proto::{Request, Response};
pub use flotilla_security::{Dialer, SetupError, Token};
pub use flotilla_types::{
    Answer, Condition, Cursor, Effect, Error, Event, Guard, Item, LogPage, LogRange, Mutation,
    NamePage, Query, Record, RecordKind, RequestId, ScanPage, Slice, Start, Subscription, Target,
    WallTime, Write, Written, feed,
};
pub use follow::{Followed, Follower, Subscriber};
#[doc(hidden)]
pub use history::SeenEpoch;
pub use many::ManyCalls;
pub use options::Options;
pub use pipeline::{Completion, Pipeline};
pub use routes::{ConnectError, Routes};
#[doc(hidden)]
pub use seeds::{Sighting, parse_address};
pub use subscriptions::{Key, Subscriptions};
pub use write_many::FailedWrite;
