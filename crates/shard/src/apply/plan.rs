//! Decides a batch's outcome. Only the facts are changed, so that later changes in the batch see
//! earlier ones, and a failure leaves the shard as it was.

use std::time::Duration;

use flotilla_types::{Condition, Effect, Effects, Error, RecordKind, ShardTime, WallTime};

use super::restored_log::check_restored_position;
use crate::Shard;
use crate::command::{Batch, Change, RestoredRecord};
use crate::facts::{Facts, ItemState, LAST_DATA, passes_over};
use crate::keys::{self, Key, Partition};
use crate::log::Found;
use crate::pack::Times;
use crate::request_ids::Outcome;
use crate::values::LogState;

/// What carrying out a change takes besides its effect, for each change that is not blind, in order.
pub(super) type Steps = Vec<Step>;

#[derive(Clone, Copy, Debug)]
pub(super) enum Step {
    /// That of a counter.
    Expiry(ShardTime),
    /// `None` if it is unchanged.
    Log(Option<LogState>),
    /// Also the record that is edited.
    Erase(LogState, Found),
    /// Those of a record that brings its own date.
    Dated(Times),
}

/// Each era may cost a read from a time one more search, in any log of the shard.
const MOST_ERAS_FOR_EDITS: u32 = 1000;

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
        let mut last = self.header.counter + batch.versions_ahead();
        let mut effects = Effects::new();
        let mut now = self.header.times(self.lag_ms());
        for (step, &(name, change)) in (batch.guards.len() as u32..).zip(&batch.changes) {
            facts.step = step;
            last += u64::from(change.takes_a_version());
            let mut effect = Effect { version: last, counter: None };
            match change {
                Change::Append(_) if facts.records.is_empty() => {}
                Change::Append(_) => {
                    note_end(partition.log(name), appended(last, now, RecordKind::Data), facts)
                }
                Change::AppendAt(_, date) => {
                    let log = partition.log(name);
                    let times = match batch.is_of_format_6 {
                        true => self.plan_date(&log, date, now, facts)?,
                        false => self.plan_date_of_format_5(&log, date, now, facts)?,
                    };
                    now.era = now.era.max(times.era);
                    note_end(log, appended(last, times, RecordKind::Data), facts);
                    steps.push(Step::Dated(times));
                }
                Change::Restored(RestoredRecord { position: shown, date, kind, .. }) => {
                    let log = partition.log(name);
                    check_restored_position(&log, shown, facts)?;
                    let times = self.plan_date(&log, date, now, facts)?;
                    now.era = now.era.max(times.era);
                    note_end(log, Found { position: last, shown, times, kind }, facts);
                    steps.push(Step::Dated(times));
                }
                Change::BeginLog(mark, max_age, _) => {
                    let (log, begun) = (partition.log(name), (last, mark, max_age));
                    let state = self.begun_log(partition, name, facts.logs[&log], begun);
                    facts.logs.insert(log, state);
                    steps.push(Step::Log(Some(state)));
                }
                Change::Put(..) | Change::Delete if facts.items.is_empty() => {}
                Change::Put(..) | Change::Delete | Change::Increment(_) => {
                    let item = facts.items.entry(partition.item(name)).or_default();
                    steps.extend(self.plan_item(name, item, change, &mut effect)?);
                }
                Change::Trim(_) | Change::SetMaxAge(_) | Change::Edit(..) => {
                    if let Change::Trim(before) = change {
                        let (log, next_position) = (partition.log(name), last + 1);
                        match batch.is_of_format_8 {
                            true => {
                                self.check_trim(partition, &log, before, next_position, facts)?
                            }
                            false => {
                                self.check_trim_of_format_7(&log, before, next_position, facts)?
                            }
                        }
                    }
                    steps.push(self.plan_log(
                        partition.log(name),
                        change,
                        now,
                        facts,
                        &mut effect,
                    )?);
                }
                Change::DropLog => {
                    _ = facts.logs.insert(partition.log(name), LogState::dropped_at(last))
                }
                Change::Renew | Change::PassCounter(..) => {}
                Change::DropKeys => forget_items(facts, &partition.item(name)),
                Change::DropPartition => {
                    forget_items(facts, &partition.item(&[]));
                    facts.logs.values_mut().for_each(|log| *log = LogState::dropped_at(last));
                }
            }
            effects.push(effect);
        }
        Ok(effects)
    }

    fn plan_item(
        &self,
        name: &[u8],
        item: &mut Option<ItemState>,
        change: Change,
        effect: &mut Effect,
    ) -> Result<Option<Step>, Error> {
        match change {
            Change::Put(value, ttl) => {
                let expiry = ttl.map_or(ShardTime::NEVER, |ttl| self.header.expiry_after(ttl));
                *item = Some(ItemState::of(name, effect.version, expiry, value.bytes));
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
        now: Times,
        facts: &mut Facts,
        effect: &mut Effect,
    ) -> Result<Step, Error> {
        let old = facts.logs[&log];
        let mut new = LogState { version: effect.version, ..old };
        let step = match change {
            Change::Trim(before) => {
                let last_cut = || self.readable_record(&log, before - 1, facts);
                let shown_mark = before.min(effect.version + 1);
                let mark = match old.restored_at > 0 && self.may_cut_restored_records(before) {
                    true => last_cut().map_or(0, |it| it.position + 1),
                    false => shown_mark,
                };
                (new.mark, new.shown_mark) = (old.mark.max(mark), old.shown_mark.max(shown_mark));
                effect.version = new.shown_mark;
                Step::Log((new.shown_mark > old.shown_mark).then_some(new))
            }
            Change::SetMaxAge(max_age) if max_age == old.max_age => {
                effect.version = old.shown_mark;
                Step::Log(None)
            }
            Change::SetMaxAge(max_age) => {
                new = self.with_max_age(&log, new, max_age);
                effect.version = old.shown_mark;
                Step::Log(Some(new))
            }
            Change::Edit(replacement, position) => {
                let record = self.readable_record(&log, position, facts);
                let record =
                    record.filter(|it| (it.shown, it.kind) == (position, RecordKind::Data));
                let record = record.ok_or(Error::NoSuchRecord)?;
                if replacement.is_none() {
                    let erased = Found { kind: RecordKind::Erased, ..record };
                    facts.records.insert((log.clone(), position), Some(erased));
                }
                let marker = appended(effect.version, now, RecordKind::Erasure(position));
                note_end(log.clone(), marker, facts);
                new.last_erased = old.last_erased.max(record.position);
                Step::Erase(new, record)
            }
            _ => unreachable!("only these read a log"),
        };
        facts.logs.insert(log, new);
        Ok(step)
    }

    /// What has expired by the age that it had stays expired.
    pub(super) fn with_max_age(
        &self,
        log: &Key,
        state: LogState,
        max_age: Option<Duration>,
    ) -> LogState {
        let expired_before = self.expiry().expired_before(log, &state);
        LogState { max_age, expired_before, first_generation: self.rules().generation, ..state }
    }

    /// A record that brings its own date must not be earlier than the last that is no marker.
    ///
    /// Reading from a time bisects each era of a log. So it joins the era of what comes before it, or
    /// takes the next if that is a marker with a later date.
    fn plan_date(
        &self,
        log: &Key,
        date: WallTime,
        now: Times,
        facts: &Facts,
    ) -> Result<Times, Error> {
        let [last, data] =
            [u64::MAX, LAST_DATA].map(|it| Some(self.readable_record(log, it, facts)?.times));
        let era = last.map_or(now.era, |it| it.era.saturating_add((date < it.wall).into()));
        let is_in_order = date <= now.wall && data.is_none_or(|it| it.wall <= date);
        if !is_in_order || era > now.era.max(MOST_ERAS_FOR_EDITS) {
            return Err(Error::TimeOutOfOrder);
        }
        Ok(Times { wall: date, era, ..now })
    }

    /// In format 5 a marker binds it too, and a record that is dated in the future does not.
    fn plan_date_of_format_5(
        &self,
        log: &Key,
        date: WallTime,
        now: Times,
        facts: &Facts,
    ) -> Result<Times, Error> {
        let last = self.readable_record(log, u64::MAX, facts).map(|it| it.times);
        let last = last.filter(|last| last.wall <= now.wall);
        if date > now.wall || last.is_some_and(|last| date < last.wall) {
            return Err(Error::TimeOutOfOrder);
        }
        Ok(Times { wall: date, era: last.unwrap_or(now).era, ..now })
    }

    /// The log's newest record up to a position, unless that has been trimmed or has expired.
    pub(super) fn readable_record(&self, log: &Key, at_most: u64, facts: &Facts) -> Option<Found> {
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
        facts: &mut Facts,
    ) -> Result<(), Error> {
        for (guard, &(name, condition)) in (0..).zip(&batch.guards) {
            facts.step = guard;
            let version = match condition {
                Condition::LogEndsAt(_) => {
                    self.readable_record(&partition.log(name), u64::MAX, facts).map(|it| it.shown)
                }
                _ => facts.items[&partition.item(name)].map(|item| item.version),
            };
            let holds = match condition {
                Condition::Absent => version.is_none(),
                Condition::Exists => version.is_some(),
                Condition::Version(wanted) => version == Some(wanted),
                Condition::LogEndsAt(wanted) => version.unwrap_or(0) == wanted,
                Condition::Below(bound) => match facts.items[&partition.item(name)] {
                    Some(item) => item.counter.ok_or(Error::NotACounter)? < bound,
                    None => true,
                },
            };
            if !holds {
                return Err(Error::GuardFailed { guard, version });
            }
        }
        Ok(())
    }
}

/// Of a record that the batch appends, if anything in the batch asks where the log ends.
fn note_end(log: Key, record: Found, facts: &mut Facts) {
    for at_most in [u64::MAX, LAST_DATA].into_iter().filter(|&it| !passes_over(it, record.kind)) {
        if let Some(end) = facts.records.get_mut(&(log.clone(), at_most)) {
            *end = Some(record);
        }
    }
}

fn appended(position: u64, times: Times, kind: RecordKind) -> Found {
    Found { position, shown: position, times, kind }
}

pub(super) fn forget_items(facts: &mut Facts, prefix: &[u8]) {
    let dropped = facts.items.range_mut(keys::starting_with(prefix.into()));
    dropped.for_each(|(_, item)| *item = None);
}
