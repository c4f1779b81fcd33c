//! Bounds what a leader's unapplied commands may have to read, since every later write waits for that.
//!
//! A command's size says nothing of it: 100 bytes can guard 15 MiB.

use crate::replica::raft::numbers::LogIndex;

/// About a second's reading.
const BUDGET_MIB: u32 = 512;
/// A command that may read more gets only half of the budget, so that it cannot shut out the rest.
const LIGHT_MIB: u32 = 2;

/// Counts commands in two batches, and lets go of a batch once all of it is applied.
#[derive(Default)]
pub struct ReadBudget {
    older: Batch,
    newer: Batch,
}

#[derive(Clone, Copy, Default)]
struct Batch {
    last: LogIndex,
    mib: u32,
}

impl ReadBudget {
    #[inline]
    pub fn has_room(&self, mib: u32, applied: LogIndex) -> bool {
        let owed = |batch: Batch| if batch.last > applied { batch.mib } else { 0 };
        let budget = if mib > LIGHT_MIB { BUDGET_MIB / 2 } else { BUDGET_MIB };
        mib == 0 || owed(self.older) + owed(self.newer) < budget
    }

    #[inline]
    pub fn charge(&mut self, mib: u32, index: LogIndex, applied: LogIndex) {
        if mib > 0 {
            if self.older.last <= applied {
                self.older = std::mem::take(&mut self.newer);
            }
            self.newer = Batch { last: index, mib: self.newer.mib + mib };
        }
    }
}
