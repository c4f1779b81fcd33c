//! Decides a batch's outcome. Only the facts are changed, so that later changes in the batch see
//! earlier ones, and a failure leaves the shard as it was.

use flotilla_types::{Condition, Effect, Effects, Error, RecordKind, ShardTime};

use crate::Shard;
use crate::command::{Batch, Change};
use crate::facts::{Facts, ItemState};
use crate::keys::{Key, Partition};
use crate::log::Found;
use crate::request_ids::{Outcome, reads_too_much};
use crate::values::{LogState, parse_counter};

/// What carrying out a change takes besides its effect, for each change that is not blind, in order.
pub(super) type Steps = Vec<Step>;

#[derive(Clone, Copy, Debug)]
pub(super) enum Step {
    /// That of a counter.
    Expiry(ShardTime),
    /// `None` if it is unchanged.
    Log(Option<LogState>),
    /// Also when the record was appended.
    Erase(LogState, ShardTime),
}

impl Shard {
    #[inline]
    pub(super) fn plan(
        &self,
        partition: Partition,
        batch: &Batch,
        facts: &mut Facts,
        steps: &mut Steps,
    ) -> Outcome {
        self.check_guards(partition, batch, facts)?;
        let mut last = self.header.counter;
        let mut effects = Effects::new();
        for &(name, change) in &batch.changes {
            last += u64::from(change.takes_a_version());
            let mut effect = Effect { version: last, counter: None };
            match change {
                Change::Append(_) => {}
                Change::Put(..) | Change::Delete if facts.items.is_empty() => {}
                Change::Put(..) | Change::Delete | Change::Increment(_) => {
                    let item = facts.items.entry(partition.item(name)).or_default();
                    steps.extend(self.plan_item(item, change, &mut effect)?);
                }
                Change::Trim(_) | Change::SetMaxAge(_) | Change::Erase(_) => {
                    steps.push(self.plan_log(partition.log(name), change, facts, &mut effect)?);
                }
                Change::DropLog => {
                    _ = facts.logs.insert(partition.log(name), LogState::dropped_at(last))
                }
                Change::DropKeys => forget_items(facts, &partition.item(name)),
                Change::DropPartition => {
                    forget_items(facts, &[]);
                    facts.logs.values_mut().for_each(|log| *log = LogState::dropped_at(last));
                }
            }
            effects.push(effect);
        }
        Ok(effects)
    }

    fn plan_item(
        &self,
        item: &mut Option<ItemState>,
        change: Change,
        effect: &mut Effect,
    ) -> Result<Option<Step>, Error> {
        match change {
            Change::Put(value, ttl) => {
                let expiry = ttl.map_or(ShardTime::NEVER, |ttl| self.header.expiry_after(ttl));
                *item = Some(ItemState::written(effect.version, expiry, parse_counter(value)));
            }
            Change::Increment(delta) => {
                let old = item.map_or(Some(0), |item| item.counter).ok_or(Error::NotACounter)?;
                effect.counter = Some(old.checked_add(delta).ok_or(Error::CounterOverflow)?);
                let expiry = item.map_or(ShardTime::NEVER, |item| item.expiry);
                *item = Some(ItemState::written(effect.version, expiry, effect.counter));
                return Ok(Some(Step::Expiry(expiry)));
            }
            _ => *item = None,
        }
        Ok(None)
    }

    fn plan_log(
        &self,
        log: Key,
        change: Change,
        facts: &mut Facts,
        effect: &mut Effect,
    ) -> Result<Step, Error> {
        let old = facts.logs[&log];
        let mut new = LogState { version: effect.version, ..old };
        let step = match change {
            Change::Trim(before) => {
                new.mark = old.mark.max(before.min(effect.version + 1));
                effect.version = new.mark;
                Step::Log((new.mark > old.mark).then_some(new))
            }
            Change::SetMaxAge(max_age) if max_age == old.max_age => {
                effect.version = old.mark;
                Step::Log(None)
            }
            Change::SetMaxAge(max_age) => {
                new.expired_before = self.expiry().expired_before(&log, &old);
                (new.max_age, new.first_generation) = (max_age, self.rules().generation);
                effect.version = old.mark;
                Step::Log(Some(new))
            }
            Change::Erase(position) => {
                let record = self.readable_record(&log, position, facts);
                let record =
                    record.filter(|it| (it.position, it.kind) == (position, RecordKind::Data));
                let record = record.ok_or(Error::NoSuchRecord)?;
                facts.records.insert((log.clone(), position), Some(record.erased_if(true)));
                new.last_erased = old.last_erased.max(position);
                Step::Erase(new, record.times.shard)
            }
            _ => unreachable!("only these read a log"),
        };
        facts.logs.insert(log, new);
        Ok(step)
    }

    /// The log's newest record up to a position, unless that has been trimmed or has expired.
    fn readable_record(&self, log: &Key, at_most: u64, facts: &Facts) -> Option<Found> {
        let state = &facts.logs[log];
        let expired_before = self.expiry().expired_before(log, state);
        let record = facts.records[&(log.clone(), at_most)];
        record.filter(|it| it.position >= state.mark && it.times.shard >= expired_before)
    }

    #[inline]
    fn check_guards(
        &self,
        partition: Partition,
        batch: &Batch,
        facts: &Facts,
    ) -> Result<(), Error> {
        if facts.is_over_limit() {
            return Err(reads_too_much());
        }
        for (guard, &(name, condition)) in (0..).zip(&batch.guards) {
            let version = match condition {
                Condition::LogEndsAt(_) => self
                    .readable_record(&partition.log(name), u64::MAX, facts)
                    .map(|it| it.position),
                _ => facts.items[&partition.item(name)].map(|item| item.version),
            };
            let holds = match condition {
                Condition::Absent => version.is_none(),
                Condition::Exists => version.is_some(),
                Condition::Version(wanted) => version == Some(wanted),
                Condition::LogEndsAt(wanted) => version.unwrap_or(0) == wanted,
            };
            if !holds {
                return Err(Error::GuardFailed { guard, version });
            }
        }
        Ok(())
    }
}

fn forget_items(facts: &mut Facts, prefix: &[u8]) {
    let dropped = facts.items.iter_mut().filter(|(key, _)| key.starts_with(prefix));
    dropped.for_each(|(_, item)| *item = None);
}
