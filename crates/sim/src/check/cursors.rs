//! Judges each refusal of a read's or a trim's position. The load draws those at random, so some fall in gaps.
//!
//! A refusal is right only where the numbers that the shard gave out show a gap, and only once the shard has skipped.

use std::collections::BTreeSet;

use flotilla_shard::{LEAST_SKIP, STRIDE};
use flotilla_types::{Answer, LogRange, Mutation, Query, ShardId};

use crate::clients::Ask;
use crate::sim::Sim;

/// Format 6 takes a cursor within twice this of a number that it gave out.
const OLD_ALLOWANCE: u64 = 1 << 21;

#[derive(Debug)]
pub(crate) struct Refusal {
    shard: ShardId,
    /// One of these was refused.
    cursors: Vec<u64>,
    resume_from: u64,
    /// The numbers up to here were given in format 6.
    last_old: u64,
    /// By then a skip of format 7 had been committed, or a story had split the group.
    has_skipped: bool,
}

impl Sim {
    pub(crate) fn note_foreign_position(&mut self, ask: &Ask, shard: ShardId, resume_from: u64) {
        let cursors = match ask {
            Ask::Read(
                Query::Read { range: LogRange::From(at) | LogRange::Before(at), .. }
                | Query::ReadLog { range: LogRange::From(at) | LogRange::Before(at), .. },
            ) => {
                vec![*at]
            }
            Ask::Read(_) => Vec::new(),
            Ask::Write(write) => {
                let mutations = self.history.writes[write.0].write.mutations.iter();
                let cursor = |it: &Mutation| match *it {
                    Mutation::Trim { before, .. } => Some(before),
                    _ => None,
                };
                mutations.filter_map(cursor).collect()
            }
        };
        assert!(!cursors.is_empty(), "{ask:?} names no position, and was refused for one");
        let (last_old, has_skipped) = match self.groups.get(shard) {
            Some(group) => (
                group.leaps().next().map_or(u64::MAX, |first| first.settled),
                group.leaps().any(|it| it.skips),
            ),
            None => (0, true),
        };
        self.history.refusals.push(Refusal { shard, cursors, resume_from, last_old, has_skipped });
    }

    /// The history must end with reads of every ledger.
    pub(crate) fn check_refused_positions(&self) {
        for shard in BTreeSet::from_iter(self.history.refusals.iter().map(|it| it.shard)) {
            let given = self.numbers_given(shard);
            for refusal in self.history.refusals.iter().filter(|it| it.shard == shard) {
                assert!(refusal.is_right(&given), "a sound position was refused: {refusal:?}");
            }
        }
    }

    fn numbers_given(&self, shard: ShardId) -> BTreeSet<u64> {
        let mut given = BTreeSet::from([0]);
        for record in &self.history.writes {
            if let Some((_, Ok(effects))) = &record.outcome
                && self.shard_of(&record.write.partition) == shard
            {
                let changes = record.write.mutations.iter().zip(effects);
                let numbered = changes.filter(|it| super::order::reports_version(it.0));
                given.extend(numbered.map(|it| it.1.version));
            }
        }
        for read in &self.history.reads {
            if let Answer::Log(page) = &read.answer
                && self.shard_of(read.query.partition()) == shard
            {
                given.extend(page.records.iter().map(|it| it.position));
            }
        }
        given
    }
}

impl Refusal {
    fn is_right(&self, given: &BTreeSet<u64>) -> bool {
        let has_skipped = self.has_skipped || self.last_old > LEAST_SKIP;
        let is_in_a_gap = |&cursor: &u64| {
            let below = *given.range(..cursor).next_back()?;
            // With none, the skip is still owed.
            let above = given.range(cursor..).next().copied().unwrap_or(u64::MAX);
            let distance = (cursor - 1 - below).min(above - cursor);
            Some(match above <= self.last_old {
                // Format 6 takes any cursor in its first skip, which ends below twice the least.
                true => {
                    let is_past_the_first = cursor > LEAST_SKIP && above > 2 * LEAST_SKIP;
                    is_past_the_first && above - below > LEAST_SKIP && distance > OLD_ALLOWANCE
                }
                false => has_skipped && above - below > STRIDE && distance > 0,
            })
        };
        self.cursors.iter().any(|it| self.resume_from < *it && is_in_a_gap(it) == Some(true))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_position_in_a_gap_of_a_shard_that_has_skipped_may_be_refused() {
        let [leapt, skipped] = [STRIDE + 9, 2 * LEAST_SKIP];
        let given = BTreeSet::from([0, 1, 8, leapt, skipped, 2 * skipped]);
        let is_right = |cursor, last_old, has_skipped| {
            let (shard, cursors) = (ShardId(0), vec![cursor]);
            Refusal { shard, cursors, resume_from: 0, last_old, has_skipped }.is_right(&given)
        };
        assert!(is_right(leapt + 2, 0, true) && is_right(10, 0, true) && !is_right(10, 0, false));
        let sound = [0, 5, 9, leapt, leapt + 1, skipped, 2 * skipped + 1];
        assert!(!sound.into_iter().any(|it| is_right(it, 0, true)));
        let in_format_6 = [LEAST_SKIP, skipped + 9, 3 * LEAST_SKIP];
        assert_eq!(in_format_6.map(|it| is_right(it, u64::MAX, false)), [false, false, true]);
    }
}
