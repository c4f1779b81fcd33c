//! Delivers committed changes to the clients that subscribe to them.
//!
//! What to deliver is decided in [`flotilla_multiraft::subscribe`]. `call` and `follow` are the two
//! gRPC methods over it.

mod call;
mod direct;
mod follow;
pub mod forwarding;
mod ids;
mod leaders;
pub mod metrics;
pub mod pauses;
pub mod relay;

use crate::api::Context;
use crate::server::limits::connections::RELAY_WINDOW_BYTES;

/// Of a `Subscribe` stream. A node that forwards it joins small replies as far as its own room allows.
fn most_reply_bytes(context: &Context) -> usize {
    if context.is_relayed { RELAY_WINDOW_BYTES as usize / 2 } else { usize::MAX }
}
