//! Flips bits in a replica's memory. Only the simulator does.

use flotilla_types::ShardId;

use super::Host;

/// Where a replica keeps values.
#[derive(Clone, Copy, Debug)]
pub enum Memory<'a> {
    /// The entries of its Raft log that are cached.
    Entries,
    Buffer,
    /// The cached rows of a partition, and of one of its keys or logs.
    Rows {
        partition: &'a [u8],
        name: &'a [u8],
    },
}

impl Host {
    /// Returns whether `text` was there to [flip](flotilla_shard::flip).
    pub fn flip_in_memory(&mut self, shard: ShardId, memory: Memory, text: &[u8]) -> bool {
        let replica = self.worker.replica_mut(shard);
        replica.is_some_and(|replica| replica.flip_in_memory(memory, text, &*self.supervisor.view))
    }
}
