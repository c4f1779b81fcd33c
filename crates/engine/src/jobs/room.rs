//! How much disk the store has to work in, and what that allows its jobs.
//!
//! A compaction first takes space, and gives back more only when no manifest and no snapshot names
//! its inputs. What it has *borrowed* meanwhile is held to a share of the room, so that the work
//! that makes room never uses it up.
//!
//! A slow reader puts that off for as long as it likes. While there is plenty of vacant space, what it
//! holds is simply left out of the sums. Otherwise its [excerpt](crate::Excerpt) has to give way.

use std::ops::Range;

use crate::store::Shared;

#[derive(Clone, Copy, Debug)]
pub(super) struct Room {
    /// All that the newest version does not need: free, spare or borrowed.
    bytes: u64,
    borrowed_bytes: u64,
    /// From 0, with plenty, to 1, where writers are stopped.
    pub scarcity: f64,
    /// Whether it would not be scarce even if nothing that is borrowed came back.
    is_ample: bool,
}

impl Default for Room {
    fn default() -> Room {
        Room::new(u64::MAX, 0, &(0..0))
    }
}

impl Room {
    pub fn measure(shared: &Shared) -> Room {
        let (heap, options) = (&shared.context.storage.heap, &shared.context.options);
        let (used_bytes, spare_bytes) = heap.bytes();
        let vacant_bytes = heap.free_bytes().saturating_add(spare_bytes);
        Room::new(vacant_bytes, shared.signals.borrowed_of(used_bytes), &options.scarce_disk_bytes)
    }

    fn new(vacant_bytes: u64, borrowed_bytes: u64, scarce: &Range<u64>) -> Room {
        let bytes = vacant_bytes.saturating_add(borrowed_bytes);
        let lacking = scarce.end.saturating_sub(bytes) as f64;
        let scarcity = (lacking / (scarce.end - scarce.start).max(1) as f64).min(1.0);
        Room { bytes, borrowed_bytes, scarcity, is_ample: vacant_bytes >= scarce.end }
    }

    pub fn is_scarce(self) -> bool {
        self.scarcity > 0.0
    }

    /// The size of partition of which several can be compacted at once.
    pub fn partition_bytes(self) -> u64 {
        self.bytes / 16
    }

    /// Whether another compaction may begin. So little as `allowed_bytes` never stands in the way.
    pub fn may_lend(self, allowed_bytes: u64) -> bool {
        self.borrowed_bytes <= allowed_bytes.max(self.bytes / 4)
    }

    /// How much excerpts may hold when no more can be lent. It leaves compactions half of their share.
    pub fn most_held_bytes(self, allowed_bytes: u64) -> u64 {
        if self.is_ample { u64::MAX } else { allowed_bytes.max(self.bytes / 4) / 2 }
    }

    /// What is left to work in, if it can do without the `held_bytes` that slow readers keep.
    pub fn without(self, held_bytes: u64) -> Room {
        let held_bytes = held_bytes.min(self.borrowed_bytes);
        let borrowed_bytes = self.borrowed_bytes - held_bytes;
        Room { bytes: self.bytes - held_bytes, borrowed_bytes, ..self }
    }

    /// Whether replaced runs should be let go of now, and not with the next checkpoint.
    pub fn is_repayment_due(self, allowed_bytes: u64, store_bytes: u64) -> bool {
        self.borrowed_bytes > allowed_bytes.max(self.partition_bytes().min(store_bytes / 32))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn borrowing_makes_room_no_scarcer_and_ends_at_a_quarter_of_it() {
        let table = [
            // Vacant, borrowed; scarcity, and whether more may be lent.
            (u64::MAX, 9000, 0.0, true),
            (2000, 0, 0.0, true),
            (1500, 0, 0.5, true),
            (1200, 300, 0.5, true),
            (1100, 400, 0.5, false),
            (0, 10, 1.0, true),
            (0, 11, 1.0, false),
        ];
        for (vacant, borrowed, scarcity, may_lend) in table {
            let room = Room::new(vacant, borrowed, &(1000..2000));
            assert_eq!((room.scarcity, room.may_lend(10)), (scarcity, may_lend), "{room:?}");
        }
    }
}
