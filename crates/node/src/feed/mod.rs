//! The change feed's two gRPC methods. What to deliver is decided in [`flotilla_multiraft::feed`].

mod driver;
mod forwarding;
mod led;
pub mod metrics;

pub use self::forwarding::{SHARD_BYTES, check_room};
use flotilla_multiraft::admission::Permit;
use flotilla_placement::ClusterMap;
use flotilla_proto::v1::FeedCursor;
use flotilla_security::{Pass, Role};
use flotilla_types::{Error, limits};

/// About the size of a reply to a consumer that is behind.
const PAGE_BYTES: usize = 512 << 10;

/// For a consumer group's member that has asked for so many, or with 0 has not said.
pub fn page_bytes(asked: u32) -> usize {
    if asked == 0 { 64 << 10 } else { (asked as usize).clamp(4 << 10, PAGE_BYTES) }
}

/// What a feed may add to `buffers`. A consumer can keep that for long, so it leaves room for the largest write.
fn room_in(buffers: &Permit) -> usize {
    buffers.room().bytes.saturating_sub(limits::BATCH_BYTES)
}

/// Rights are given by prefix, so one to the prefix itself is one to every name that begins with it.
fn admit(
    pass: Option<&Pass>,
    cursor: &FeedCursor,
    prefix: &[u8],
    map: &ClusterMap,
) -> Result<(), Error> {
    cursor.check(map.cluster(), prefix)?;
    pass.map_or(Ok(()), |pass| pass.check(Role::Read, prefix))
}
