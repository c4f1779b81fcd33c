//! Bits that flip in a node's memory, between one turn and the next.

use flotilla_multiraft::Memory;
use flotilla_types::{NodeId, ShardId};

use crate::sim::Sim;
use crate::trace::trace;

impl Sim {
    /// Returns whether `text` was there. If so, reads may fail until [`Sim::expect_engine_mended`].
    pub fn flip(&mut self, node: NodeId, shard: ShardId, memory: Memory, text: &str) -> bool {
        let host = &mut self.machines[node].running().host;
        let is_found = host.flip_in_memory(shard, memory, text.as_bytes());
        if is_found {
            trace!(self, Story, "FAULT n{node} s{shard} has a flipped bit in {memory:?}");
            self.machines[node].data.engine.is_damaged = true;
            self.disturbed_at = self.now();
        }
        is_found
    }
}
