//! A few small writes a second for each shard, past a limit that storage has set.
//!
//! A slow disk's checkpoint can take a minute, and whoever writes most has used up the room by then. So
//! each shard keeps a little, out of what lies between the stop for writes and that for entries.
//! No partition gets more than one of those writes, or a busy one would get them all.
//!
//! What small writes leave unused goes, a period later, to those that exceed a shard's share. Shards take turns at that.

use std::hash::BuildHasher;
use std::time::Duration;

use flotilla_shard::Command;
use flotilla_types::{Moment, ShardId};

use crate::Map;
use crate::admission::OVERHEAD_BYTES;
use crate::replica::env::Env;

const PERIOD: Duration = Duration::from_secs(1);
/// Of a checkpoint, in each period and for all of a node's leaders. The room is half of one.
const ONE_PART_IN: usize = 64;
/// However many shards there are, a write of this size is small.
const SMALL_BYTES: usize = 1 << 10;

#[derive(Default)]
pub struct Trickle {
    /// By their hashes.
    served_partitions: Map<u64, ()>,
    reserved: Map<u64, ()>,
    spent_bytes: Map<ShardId, usize>,
    left_bytes: usize,
    share_bytes: usize,
    ends_at: Moment,
    spare: Spare,
}

#[derive(Default)]
struct Spare {
    /// A write may overdraw it.
    bytes: isize,
    largest_write_bytes: usize,
    /// Counts from 1.
    period: u64,
    /// The period of each shard's last turn, since there was last one in which none was refused.
    served_in: Map<ShardId, u64>,
    refused: Map<ShardId, ()>,
    /// Those that were served after this period wait for those that were not.
    due_through: u64,
}

impl Spare {
    fn renew(&mut self, unused_bytes: usize, whole_bytes: usize, largest_write_bytes: usize) {
        let refused = std::mem::take(&mut self.refused);
        match refused.keys().map(|&it| self.last_turn(it)).min() {
            Some(earliest) => self.due_through = earliest,
            None => (self.served_in, self.due_through) = (Map::default(), 0),
        }
        self.period += 1;
        self.bytes = (self.bytes + unused_bytes as isize).min(whole_bytes as isize);
        self.largest_write_bytes = largest_write_bytes;
    }

    fn last_turn(&self, shard: ShardId) -> u64 {
        self.served_in.get(&shard).copied().unwrap_or(0)
    }

    fn take(&mut self, shard: ShardId, bytes: usize) -> bool {
        if bytes > self.largest_write_bytes {
            return false;
        }
        let passes = self.bytes > 0 && self.last_turn(shard) <= self.due_through;
        if passes {
            self.served_in.insert(shard, self.period);
            self.bytes -= (bytes + OVERHEAD_BYTES) as isize;
        } else {
            self.refused.insert(shard, ());
        }
        passes
    }
}

impl Trickle {
    /// Call in every turn.
    pub fn renew(&mut self, env: &Env) {
        if self.ends_at <= env.now {
            let bytes = env.config.checkpoint_bytes / ONE_PART_IN;
            let left_bytes = bytes / env.busy_workers.max(1);
            self.spare.renew(self.left_bytes, left_bytes, bytes);
            *self = Trickle {
                left_bytes,
                spare: std::mem::take(&mut self.spare),
                share_bytes: SMALL_BYTES.max(bytes / env.heartbeat.leaders.max(1) as usize),
                ends_at: env.now + PERIOD,
                ..Trickle::default()
            };
        }
    }

    /// Whether the write may pass.
    #[cold]
    pub fn take(&mut self, shard: ShardId, command: &Command) -> bool {
        self.reserved.remove(&self.hash_of(shard, command)).is_some()
            || self.take_bytes(shard, command.partition(), command.len())
    }

    /// The same at the throttle. The write's leader may ask again, and it then needs no second turn.
    #[cold]
    pub fn reserve(&mut self, shard: ShardId, command: &Command) -> bool {
        let passes = self.take_bytes(shard, command.partition(), command.len());
        if passes {
            self.reserved.insert(self.hash_of(shard, command), ());
        }
        passes
    }

    fn hash_of(&self, shard: ShardId, command: &Command) -> u64 {
        self.reserved.hasher().hash_one((shard, command.partition(), command.len()))
    }

    fn take_bytes(&mut self, shard: ShardId, partition: Option<&[u8]>, bytes: usize) -> bool {
        if bytes > self.share_bytes {
            return self.spare.take(shard, bytes);
        }
        let spent_bytes = self.spent_bytes.entry(shard).or_default();
        let hash = self.served_partitions.hasher().hash_one((shard, partition));
        let passes = *spent_bytes <= self.share_bytes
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

    #[test]
    fn shards_take_turns_at_what_small_writes_leave_and_get_no_more() {
        let (mut spare, mut served) = (Spare::default(), Vec::new());
        for _ in 0..12 {
            spare.renew(2000, 4000, 4000);
            assert!(!spare.take(ShardId(9), 4001), "a large write");
            served.extend((0..3).filter(|&it| spare.take(ShardId(it), 4000 - OVERHEAD_BYTES)));
        }
        assert_eq!(served, [0, 1, 2, 0, 1, 2]);
    }
}
