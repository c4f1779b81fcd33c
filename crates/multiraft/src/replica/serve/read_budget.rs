//! Bounds what a leader's unapplied commands may have to read, since every later write waits for that.
//!
//! A command's size says nothing of it: 100 bytes can guard 15 MiB.

use crate::raft_types::numbers::LogIndex;

/// About a second's reading.
const BUDGET_MIB: u32 = 512;
/// A command that may read more gets only half of the budget, so that it cannot shut out the rest.
const LIGHT_MIB: u32 = 2;

/// A sum over a leader's unapplied commands, or somewhat more. It counts them in two batches, and lets go of a batch
/// once all of it is applied.
#[derive(Default)]
pub struct Unapplied {
    older: Batch,
    newer: Batch,
}

#[derive(Clone, Copy, Default)]
struct Batch {
    last: LogIndex,
    sum: u32,
}

impl Unapplied {
    #[inline]
    pub fn total(&self, applied: LogIndex) -> u32 {
        let owed = |batch: Batch| if batch.last > applied { batch.sum } else { 0 };
        owed(self.older) + owed(self.newer)
    }

    #[inline]
    pub fn add(&mut self, amount: u32, index: LogIndex, applied: LogIndex) {
        if amount > 0 {
            if self.older.last <= applied {
                self.older = std::mem::take(&mut self.newer);
            }
            self.newer = Batch { last: index, sum: self.newer.sum + amount };
        }
    }
}

#[derive(Default)]
pub struct ReadBudget(Unapplied);

impl ReadBudget {
    #[inline]
    pub fn has_room(&self, mib: u32, applied: LogIndex) -> bool {
        let budget = if mib > LIGHT_MIB { BUDGET_MIB / 2 } else { BUDGET_MIB };
        mib == 0 || self.0.total(applied) < budget
    }

    #[inline]
    pub fn charge(&mut self, mib: u32, index: LogIndex, applied: LogIndex) {
        // Half keeps out the next such command, and more would keep out the light ones too.
        self.0.add(mib.min(BUDGET_MIB / 2), index, applied);
    }
}

#[cfg(test)]
mod tests {
    use flotilla_shard::Command;
    use flotilla_types::{Condition, Guard, Mutation, RequestId, Write};

    use super::*;

    #[test]
    fn a_batch_that_guards_a_thousand_logs_keeps_out_the_next_but_no_light_write() {
        let guard =
            |log: u32| Guard { key: log.to_string().into(), condition: Condition::LogEndsAt(1) };
        let write = Write {
            id: RequestId([0; 16]),
            partition: "room".into(),
            guards: (0..1000).map(guard).collect(),
            mutations: [Mutation::Delete { key: "topic".into() }].into_iter().collect(),
        };
        let (mib, mut budget) = (Command::write(&write).most_read_mib(), ReadBudget::default());
        budget.charge(mib, LogIndex(1), LogIndex(0));
        assert!(!budget.has_room(mib, LogIndex(0)) && budget.has_room(LIGHT_MIB, LogIndex(0)));
        assert!(budget.has_room(mib, LogIndex(1)));
    }
}
