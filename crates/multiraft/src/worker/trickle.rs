//! A few small writes a second for each shard, past a limit that storage has set.
//!
//! A slow disk's checkpoint can take a minute, and whoever writes most has used up the room by then. So
//! each shard keeps a little, out of what lies between the stop for writes and that for entries.
//! No partition gets more than one of those writes, or a busy one would get them all.

use std::hash::BuildHasher;
use std::time::Duration;

use flotilla_shard::Command;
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
    /// By their hashes.
    served_partitions: Map<u64, ()>,
    spent_bytes: Map<ShardId, usize>,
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
                left_bytes: bytes / env.busy_workers.max(1),
                share_bytes: SMALL_BYTES.max(bytes / env.heartbeat.leaders.max(1) as usize),
                ends_at: env.now + PERIOD,
                ..Trickle::default()
            };
        }
    }

    /// Whether the write may pass.
    #[cold]
    pub fn take(&mut self, shard: ShardId, command: &Command) -> bool {
        self.take_bytes(shard, command.partition(), command.len())
    }

    fn take_bytes(&mut self, shard: ShardId, partition: Option<&[u8]>, bytes: usize) -> bool {
        let spent_bytes = self.spent_bytes.entry(shard).or_default();
        let hash = self.served_partitions.hasher().hash_one((shard, partition));
        let passes = bytes.max(*spent_bytes) <= self.share_bytes
            && self.left_bytes > 0
            && self.served_partitions.insert(hash, ()).is_none();
        if passes {
            *spent_bytes += bytes + OVERHEAD_BYTES;
            self.left_bytes = self.left_bytes.saturating_sub(bytes + OVERHEAD_BYTES);
        }
        passes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_a_busy_partition_nor_a_busy_shard_takes_what_the_others_need() {
        let mut trickle = Trickle { left_bytes: 4000, share_bytes: 1000, ..Trickle::default() };
        let mut taken = |shard, partitions: &[u8], bytes| {
            let passes = |it: &&u8| trickle.take_bytes(ShardId(shard), Some(&[**it]), bytes);
            partitions.iter().filter(passes).count()
        };
        assert_eq!(taken(0, &[0], 1001), 0, "a large write");
        assert_eq!(taken(0, &[0; 100], 272), 1, "a busy partition");
        assert_eq!(taken(0, &Vec::from_iter(1..100), 272), 2, "the rest of its shard");
        assert_eq!((1..100).map(|shard| taken(shard, &[0], 272)).sum::<usize>(), 7, "the others");
    }
}
