//! Gives a log the records of a backup, at the positions that they had there (format 7).
//!
//! A restored record is *stored* at a new position, as any append is, and is *shown* at its old one. So marks still
//! only rise, no new record meets the garbage of an old one, and whatever goes by the shard's counter, as feeds and
//! increments do, finds the record new. Only what a client sends or is sent has shown positions.
//!
//! Invariant: from a log's mark on, shown positions rise with stored ones, and are no higher. A restore first takes
//! the shard past the backup's counter, and a log takes only positions up to the version at which it was begun. So
//! every later append is above them all, and is shown where it is stored.

use std::time::Duration;

use flotilla_types::Error;

use crate::Shard;
use crate::command::{Batch, Change};
use crate::facts::Facts;
use crate::keys::{Key, Partition};
use crate::values::LogState;

impl Shard {
    /// Comes after the batch, whose versions were planned from the counter as it was.
    #[inline]
    pub(super) fn pass_counters(&mut self, batch: &Batch) {
        for (_, change) in &batch.changes {
            if let Change::PassCounter(counter, random) = *change {
                self.header.catch_up_with(counter, Some(random));
            }
        }
    }

    /// The state of a log that is begun at `version`, with the backup's trim mark and maximum age.
    pub(super) fn begun_log(
        &self,
        partition: Partition,
        name: &[u8],
        old: LogState,
        (version, trimmed_before, theirs): (u64, u64, Option<Duration>),
    ) -> LogState {
        // An age that is left over may be the very mistake that emptied the log.
        let otherwise = theirs.or_else(|| self.rules().age_of(partition.name, name));
        let longer = old.max_age.filter(|&own| otherwise.is_some_and(|age| own >= age));
        let shown_mark = trimmed_before.min(version);
        let new = LogState {
            version,
            mark: version,
            shown_mark,
            restored_at: version,
            last_erased: 0,
            ..old
        };
        self.with_max_age(&partition.log(name), new, longer.or(theirs))
    }

    /// Whether some record that is shown below `before` may be stored from there on.
    #[inline]
    pub(super) fn may_cut_restored_records(&self, before: u64) -> bool {
        (1..=self.header.last_restored()).contains(&before)
    }
}

/// Keeps the invariant. The log's last record counts even if it has expired: every replica keeps that one.
pub(super) fn check_restored_position(log: &Key, shown: u64, facts: &Facts) -> Result<(), Error> {
    let state = &facts.logs[log];
    let last = facts.records[&(log.clone(), u64::MAX)].filter(|it| it.position >= state.mark);
    let lowest = state.shown_mark.max(last.map_or(1, |it| it.shown + 1));
    (lowest..=state.restored_at).contains(&shown).then_some(()).ok_or(Error::TimeOutOfOrder)
}
