//! One small write a second for each shard, past a limit that storage has set.
//!
//! A slow disk's checkpoint can take a minute, and whoever writes most has used up the room by then. So
//! each shard keeps a little, out of what lies between the stop for writes and that for entries.

use std::time::Duration;

use flotilla_types::{Moment, ShardId};

use super::env::Env;
use crate::Map;
use crate::admission::OVERHEAD_BYTES;

const PERIOD: Duration = Duration::from_secs(1);
/// Of a checkpoint, in each period and for all of a node's leaders. The room is half of one.
const ONE_PART_IN: usize = 64;
/// However many shards there are, a write of this size is small.
const SMALL_BYTES: usize = 1 << 10;

#[derive(Default)]
pub struct Trickle {
    served: Map<ShardId, ()>,
    left_bytes: usize,
    share_bytes: usize,
    ends_at: Moment,
}

impl Trickle {
    /// Call in every turn.
    pub fn renew(&mut self, env: &Env) {
        if self.ends_at <= env.now {
            let bytes = env.config.checkpoint_bytes / ONE_PART_IN;
            *self = Trickle {
                served: Map::default(),
                left_bytes: bytes / env.busy_workers.max(1),
                share_bytes: SMALL_BYTES.max(bytes / env.heartbeat.leaders.max(1) as usize),
                ends_at: env.now + PERIOD,
            };
        }
    }

    /// Whether a write of this size may pass.
    #[cold]
    pub fn take(&mut self, shard: ShardId, bytes: usize) -> bool {
        let passes = bytes <= self.share_bytes
            && self.left_bytes > 0
            && self.served.insert(shard, ()).is_none();
        if passes {
            self.left_bytes = self.left_bytes.saturating_sub(bytes + OVERHEAD_BYTES);
        }
        passes
    }
}
