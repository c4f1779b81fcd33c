//! What a failed read of the engine costs: usually just the replicas that had keys in the bad block.

use flotilla_shard::{Damage, EngineError};

use super::Host;
use crate::ReadFailure;
use crate::lane::Lane;
use crate::refill::Refill;
use crate::replica::Event;

/// A disk with this many bad blocks, or one for each so many replicas if that is more, has others
/// that are yet to be found. Refilling the whole node gets rid of those too.
const MANY_BAD_BLOCKS: usize = 3;
const REPLICAS_PER_BAD_BLOCK: usize = 16;
const MOST_REMEMBERED: usize = 4096;

impl Host {
    pub(super) fn on_read_failed(&mut self, ReadFailure { shard, reason, error }: ReadFailure) {
        if let Some(shard) = shard {
            self.push(shard, Event::Stop(reason));
        }
        if let EngineError::Damaged(damage) | EngineError::Unreadable(damage) = error
            && self.note_bad_block(&damage)
        {
            self.tell_replicas_in(&damage);
        }
    }

    /// Each checkpoint reports a block again, until the last replica in it has been refilled.
    pub(super) fn on_damage_reported(&mut self, damage: Damage) {
        if self.note_bad_block(&damage) || self.refill == Refill::NotNeeded {
            self.tell_replicas_in(&damage);
        }
    }

    /// Returns whether it is news, and of shards' data alone.
    fn note_bad_block(&mut self, damage: &Damage) -> bool {
        if damage.touches_host() {
            self.refill.on_damage(self.vitals.now.moment);
            return false;
        }
        if self.bad_blocks.iter().any(|known| known.includes(damage)) {
            return false;
        }
        self.counters.bad_blocks += 1;
        self.bad_blocks.truncate(MOST_REMEMBERED);
        self.bad_blocks.push(damage.clone());
        let replicas = self.counters().replicas as usize;
        if self.bad_blocks.len() >= MANY_BAD_BLOCKS.max(replicas / REPLICAS_PER_BAD_BLOCK) {
            self.refill.on_damage(self.vitals.now.moment);
        }
        true
    }

    fn tell_replicas_in(&mut self, damage: &Damage) {
        let replicas = self.lanes.iter().flat_map(Lane::replicas);
        let touched = replicas.filter(|(_, replica)| damage.touches(replica.slot_range()));
        for (shard, slot) in
            Vec::from_iter(touched.map(|(shard, it)| (shard, it.slot_range().slot)))
        {
            self.push(shard, Event::InBadBlock(slot));
        }
    }
}
