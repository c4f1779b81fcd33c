//! What a failed read of the engine costs: usually just the replicas that had keys in the bad block.

use flotilla_shard::{Damage, EngineError};

use super::Host;
use crate::lane::Lane;
use crate::replica::Event;
use crate::{ReadFailure, StopReason};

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
        if let EngineError::Damaged(damage) | EngineError::Unreadable(damage) = error {
            self.on_damage(*damage);
        }
    }

    pub(super) fn on_damage(&mut self, damage: Damage) {
        if damage.touches_host() {
            return self.refill.on_damage(self.vitals.now.moment);
        }
        // Slots are never reused, so it cannot touch a replica that it did not touch before.
        if self.bad_blocks.iter().any(|known| known.includes(&damage)) {
            return;
        }
        let replicas = self.lanes.iter().flat_map(Lane::replicas);
        // A sole voter has nobody to refill it, so it serves until it needs those keys.
        let touched = replicas.filter(|(_, it)| {
            damage.touches(it.slot_range()) && it.membership().voters().count() > 1
        });
        for shard in touched.map(|(shard, _)| shard).collect::<Vec<_>>() {
            self.push(shard, Event::Stop(StopReason::Damaged));
        }
        self.counters.bad_blocks += 1;
        self.bad_blocks.truncate(MOST_REMEMBERED);
        self.bad_blocks.push(damage);
        let replicas = self.counters().replicas as usize;
        if self.bad_blocks.len() >= MANY_BAD_BLOCKS.max(replicas / REPLICAS_PER_BAD_BLOCK) {
            self.refill.on_damage(self.vitals.now.moment);
        }
    }
}
