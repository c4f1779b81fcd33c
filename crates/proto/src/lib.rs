//! The gRPC API, generated from `proto/`, and its conversions to and from `flotilla-types`.
//!
//! Converting a request into one of our own types validates it: what comes out is within the
//! published limits.

mod codec;
mod error;
mod feed;
pub mod latency;
mod max_age;
pub mod metadata;
mod plain;
mod reply;
mod reply_bytes;
mod reply_parts;
mod request;
mod restoring;
mod slow;
mod subscribe;
mod unary;
mod users;
pub mod wire;

#[allow(clippy::all, rustdoc::all)]
mod generated {
    include!(concat!(env!("OUT_DIR"), "/packages.rs"));
}

pub use codec::decode;
pub use error::{error_from_status, status_from_error};
pub use feed::FeedReply;
pub use flotilla_types::prefix_end;
pub use generated::flotilla::*;
pub use plain::{EncodedCall, PlainBuilder, PlainCall, PlainMessage};
pub use reply::Response;
pub use reply_bytes::{Outcome, Replies, put_page};
pub use reply_parts::next_reply;
pub use request::{Request, Reversed};
pub use unary::call_unary;

/// Every compiled file, as an encoded `FileDescriptorSet`, for gRPC reflection.
pub const DESCRIPTOR_SET: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"));

/// The largest gRPC message that either side accepts.
pub const MAX_MESSAGE_BYTES: usize = 16 << 20;

/// How many entries of `RoutesReply::replicas` belong to each shard.
pub const ROUTE_WIDTH: usize = 3;
