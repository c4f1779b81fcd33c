//! What a shard adds to the ordinary writes of release 0.3's `flotilla restore --partition`, so that commands of
//! format 6 do what they did. Those are known by their first guard and their last change, which both name
//! [`RESTORE_KEY`]. Format 7 has [steps of its own](super::restored_log) instead.
//!
//! - The fourth number that is put in that key is the counter of the shard that was backed up. This shard's goes past
//!   it, so that no position which the partition has stored skips a later record. The fifth is random, for a skip.
//! - A log that is guarded as empty has no age in the backup. It loses one that is shorter than the rules give it.
//! - Any other keeps the longer of its own age and the backup's.

use std::str::FromStr;
use std::time::Duration;

use flotilla_types::{Condition, RESTORE_KEY};

use crate::Shard;
use crate::command::{Batch, Change};
use crate::facts::Facts;

impl Batch<'_> {
    #[inline]
    pub(super) fn is_of_a_restore(&self) -> bool {
        self.is_of_format_6
            && !self.is_of_format_7
            && self.guards.first().is_some_and(|it| it.0 == RESTORE_KEY)
            && self.changes.last().is_some_and(|it| it.0 == RESTORE_KEY)
    }

    fn number_of_progress<T: FromStr>(&self, nth: usize) -> Option<T> {
        match *self.changes.last()? {
            (_, Change::Put(progress, _)) => {
                str::from_utf8(progress.bytes).ok()?.split(' ').nth(nth)?.parse().ok()
            }
            _ => None,
        }
    }
}

impl Shard {
    #[cold]
    pub(super) fn catch_up_with_backup(&mut self, batch: &Batch) {
        if let Some(theirs) = batch.number_of_progress(3) {
            self.header.catch_up_with(theirs, batch.number_of_progress(4));
        }
    }

    /// The changes that remove them.
    pub(super) fn leftover_ages<'a>(
        &self,
        batch: &Batch<'a>,
        facts: &Facts,
    ) -> Vec<(&'a [u8], Change<'a>)> {
        let is_leftover = |log| {
            let by_rule = self.rules().age_of(batch.partition, log).unwrap_or(Duration::MAX);
            facts.logs[&self.partition_of(batch).log(log)].max_age.is_some_and(|own| own < by_rule)
        };
        (batch.guards.iter())
            .filter(move |it| {
                batch.is_of_a_restore() && it.1 == Condition::LogEndsAt(0) && is_leftover(it.0)
            })
            .map(|&(log, _)| (log, Change::SetMaxAge(None)))
            .collect()
    }

    pub(super) fn keep_longer_ages(&self, batch: &mut Batch, facts: &Facts) {
        let (partition, is_of_a_restore) = (self.partition_of(batch), batch.is_of_a_restore());
        for (log, change) in batch.changes.iter_mut().filter(|_| is_of_a_restore) {
            if let Change::SetMaxAge(age @ Some(_)) = change {
                *age = facts.logs[&partition.log(log)].max_age.max(*age);
            }
        }
    }
}
