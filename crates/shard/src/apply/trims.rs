//! Refuses a trim at a position of another history, which could remove records that its sender has never seen.

use flotilla_types::Error;

use crate::Shard;
use crate::facts::Facts;
use crate::keys::{Key, Partition};
use crate::past_shards::PastShards;

impl Shard {
    /// Whether a trim to `before` may be of another history, and so is taken only if it removes nothing.
    #[inline]
    pub(super) fn may_be_below_a_log(&self, before: u64) -> bool {
        self.header.has_skips() && self.header.is_between_spans(before)
    }

    fn is_below_the_log(&self, log: &Key, before: u64, facts: &Facts) -> bool {
        self.may_be_below_a_log(before) && self.readable_record(log, before - 1, facts).is_none()
    }

    /// By the rules for a read's cursor: see `LogRead::check_doubted`.
    pub(super) fn check_trim(
        &self,
        partition: Partition,
        log: &Key,
        before: u64,
        next_position: u64,
        facts: &Facts,
    ) -> Result<(), Error> {
        let state = &facts.logs[log];
        let past = facts.past_shards.as_ref().filter(|_| self.may_cut_restored_records(before));
        let is_good = if before <= 1 || before == state.shown_mark {
            true
        } else if before <= state.restored_at {
            past.is_none_or(|it| it.gave(before))
        } else if self.header.was_lost(before) {
            // It may be a good cursor of a restored room, in a log that the backup did not have.
            past.is_some_and(|it| it.gave(before))
                && before <= facts.logs[&PastShards::key(partition)].restored_at
                && self.readable_record(log, before - 1, facts).is_none()
        } else {
            self.is_below_the_log(log, before, facts)
                || self.header.check_cursor(before, next_position).is_ok()
        };
        is_good.then_some(()).ok_or_else(Error::from_another_history)
    }

    /// And of the formats before. It takes a lost position if that removes nothing, and in a restored log any that
    /// this shard gave.
    pub(super) fn check_trim_of_format_7(
        &self,
        log: &Key,
        before: u64,
        next_position: u64,
        facts: &Facts,
    ) -> Result<(), Error> {
        if self.is_below_the_log(log, before, facts) {
            return Ok(());
        } else if before > facts.logs[log].restored_at {
            let resume_from = self.header.resume_from_of_format_7(before);
            let checked = self.header.check_cursor(before, next_position);
            return checked.map_err(|_| Error::ForeignPosition { resume_from });
        }
        match &facts.past_shards {
            Some(past)
                if self.header.is_between_spans(before) && !past.gave_in_format_7(before) =>
            {
                Err(Error::from_another_history())
            }
            _ => Ok(()),
        }
    }
}
