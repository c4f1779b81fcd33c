//! Runs commands: gather the facts, decide the outcome, and only then change anything.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_types::codec::Malformed;
use flotilla_types::{Condition, Effect, Effects, Error};

use crate::command::{self, Batch, Body, Change, Stamp};
use crate::fetch::{Facts, ItemState, Missing};
use crate::keys::{self, Key};
use crate::request_ids::packs::Search;
use crate::request_ids::{Outcome, Remembered, reads_too_much};
use crate::scoped_id::ScopedId;
use crate::values::{LogState, parse_counter};
use crate::{Fetch, Fetched, Shard, Slot, View};

/// The commands, and the keys, that one fetch reads ahead for.
const READ_AHEAD: usize = 64;
/// Looking through those commands takes the host's thread, so it ends at this many operations.
const READ_AHEAD_OPERATIONS: usize = 1024;

/// Told of each new record: its partition, log, position and value.
type Appended<'a> = dyn FnMut(&[u8], &[u8], u64, &[u8]) + 'a;

#[derive(Debug)]
pub enum Applied {
    /// A chore has no effects.
    Done(Result<Effects, Error>),
    /// Nothing has changed. Run the fetch, [supply](Shard::supply) its result, and apply the same
    /// command again before any other. It may need several fetches.
    Needs(Fetch),
    /// Nothing has changed, and no later command may be applied: a replica that runs another
    /// version may understand this one.
    Malformed(Malformed),
}

impl Shard {
    /// Runs a stamped command, and never waits for the disk.
    pub fn apply(
        &mut self,
        command: &[u8],
        view: &Arc<dyn View>,
        appended: &mut Appended,
    ) -> Applied {
        let (stamp, body) = match command::decode(command) {
            Ok(decoded) => decoded,
            Err(malformed) => return Applied::Malformed(malformed),
        };
        if let Body::Restore(_, step) = &body
            && let Err(malformed) = step.check()
        {
            return Applied::Malformed(malformed);
        }
        if let Err(error) = self.check_serving()
            && matches!(body, Body::Write(_) | Body::Sweep(_))
        {
            return Applied::Done(Err(error));
        }
        let supplied = self.fetched.take().filter(|fetched| fetched.command == command);
        let id = if let Body::Write(batch) = &body { batch.id } else { None };
        // Checked first: whether an expired id is still stored differs between replicas.
        let time = self.header.time + stamp.elapsed();
        if id.is_some_and(|id| self.header.ids.refuses(id.time(), stamp, time)) {
            self.observe(stamp);
            return Applied::Done(Err(Error::ExpiredRequestId));
        }
        let mut facts = match supplied {
            Some(fetched) if fetched.is_complete() => fetched.facts,
            Some(fetched) => return Applied::Needs(Fetch::new(*fetched, self.slot, view)),
            None => match self.gather(id, &body, command, view) {
                Ok(facts) => facts,
                Err(fetch) => return Applied::Needs(fetch),
            },
        };
        self.observe(stamp);
        match &body {
            Body::Write(batch) => return Applied::Done(self.write(batch, &mut facts, appended)),
            Body::Restore(backup, step) => return Applied::Done(self.restore(*backup, *step)),
            Body::Sweep(sweep) => self.finish_sweep(sweep, &mut facts),
            Body::Jump(count, epoch) => self.header.jump(*count, *epoch),
        }
        Applied::Done(Ok(Effects::new()))
    }

    /// Adds to `fetch` what the `later` commands will probably need. Otherwise each of them would
    /// wait for a fetch of its own, and a burst would stall the shard for as many round trips.
    pub fn read_ahead<'a>(&self, fetch: &mut Fetch, later: impl Iterator<Item = &'a [u8]>) {
        let Missing { later_ids, later_keys, .. } = &mut *fetch.0;
        let mut operations = 0;
        for (_, body) in later.take(READ_AHEAD).flat_map(command::decode) {
            operations += body.operations();
            if operations > READ_AHEAD_OPERATIONS {
                break;
            }
            if let Body::Write(Batch { id: Some(id), .. }) = body
                && self.evicted_ids.contains(id.time())
                && self.recent_outcome(id).is_none()
            {
                later_ids.push(id);
            }
            for_each_dependency(self.slot, &body, |key| {
                let is_wanted = later_keys.len() < READ_AHEAD && !later_keys.contains(&key);
                if is_wanted && self.buffered(&key).is_none() {
                    later_keys.push(key);
                }
            });
        }
    }

    pub fn supply(&mut self, mut fetched: Fetched) {
        if let Some(foreseen) = fetched.foreseen.take() {
            self.memory.get_or_insert_default().foreseen = Some(foreseen);
        }
        self.fetched = Some(Box::new(fetched));
    }

    #[inline]
    fn observe(&mut self, stamp: Stamp) {
        self.header.time = self.header.time + stamp.elapsed();
        self.header.ids.observe(stamp, self.header.time);
        self.change();
    }

    #[inline]
    fn recent_outcome(&self, id: ScopedId) -> Option<Outcome> {
        self.memory.as_ref()?.ids.get(id)
    }

    #[inline]
    fn gather(
        &self,
        id: Option<ScopedId>,
        body: &Body,
        command: &[u8],
        view: &Arc<dyn View>,
    ) -> Result<Facts, Fetch> {
        let first_outcome = id.and_then(|id| self.recent_outcome(id));
        let mut facts = Facts::new(first_outcome);
        if facts.first_outcome.is_some() {
            return Ok(facts);
        }
        let foreseen = || self.memory.as_ref()?.foreseen.as_deref();
        let mut id = id.filter(|id| self.evicted_ids.contains(id.time()));
        if let Some(outcome) = id.and_then(|id| foreseen()?.ids.get(&id)) {
            id = None;
            facts.first_outcome = outcome.clone();
        }
        let mut keys = Vec::new();
        for_each_dependency(self.slot, body, |key| match self.buffered(&key) {
            Some(entry) => facts.learn(&key, entry.value).expect("buffered values are well formed"),
            None => {
                let was_foreseen = foreseen().is_some_and(|it| facts.learn_from(&it.facts, &key));
                if !was_foreseen {
                    keys.push(key);
                }
            }
        });
        if id.is_none() && keys.is_empty() {
            return Ok(facts);
        }
        keys.sort_unstable();
        keys.dedup();
        let id = id.map(|id| Box::new(Search::new(self.slot, id)));
        let command = Bytes::copy_from_slice(command);
        Err(Fetch::new(Fetched { command, facts, id, keys, foreseen: None }, self.slot, view))
    }

    #[inline]
    fn write(&mut self, batch: &Batch, facts: &mut Facts, appended: &mut Appended) -> Outcome {
        if let Some(outcome) = facts.first_outcome.take() {
            return outcome;
        }
        let outcome = check_guards(self.slot, batch, facts).and_then(|()| self.plan(batch, facts));
        if let Ok(effects) = &outcome {
            for (&(name, change), effect) in batch.changes.iter().zip(effects) {
                self.carry_out(batch.partition, name, change, effect);
                if let Change::Append(record) = change {
                    appended(batch.partition, name, effect.version, record);
                }
            }
            self.store_logs(facts);
        }
        if let Some(id) = batch.id {
            self.header.ids.remember(id.time());
            self.change().ids.insert(id, Remembered::new(&outcome, &mut Vec::new()));
        }
        outcome
    }

    /// Works out each change's effect. Only `facts` is changed, so that later changes in the batch
    /// see earlier ones, and a failure leaves the shard as it was.
    #[inline]
    fn plan(&self, batch: &Batch, facts: &mut Facts) -> Outcome {
        let mut last = self.header.counter;
        let mut effects = Effects::new();
        for &(name, change) in &batch.changes {
            let log_key = || keys::log(self.slot, batch.partition, name);
            let item_key = || keys::item(self.slot, batch.partition, name);
            last += u64::from(change.takes_a_version());
            let mut effect = Effect { version: last, counter: None };
            match change {
                Change::Append(_) => {}
                Change::Put(_) | Change::Delete if facts.items.is_empty() => {}
                Change::Put(value) => {
                    let state = ItemState::written(last, parse_counter(value));
                    facts.items.insert(item_key(), Some(state));
                }
                Change::Delete => _ = facts.items.insert(item_key(), None),
                Change::Increment(delta) => {
                    let item = facts.items.get_mut(&item_key()).expect("it was gathered");
                    let old =
                        item.map_or(Some(0), |item| item.counter).ok_or(Error::NotACounter)?;
                    effect.counter = Some(old.checked_add(delta).ok_or(Error::CounterOverflow)?);
                    *item = Some(ItemState::written(last, effect.counter));
                }
                Change::Trim(before) => {
                    let log = facts.logs.get_mut(&log_key()).expect("it was gathered");
                    log.mark = log.mark.max(before.min(last + 1));
                    effect.version = log.mark;
                }
                Change::SetMaxAge(max_age) => {
                    let log = facts.logs.get_mut(&log_key()).expect("it was gathered");
                    log.max_age = max_age;
                    effect.version = log.mark;
                }
            }
            effects.push(effect);
        }
        Ok(effects)
    }

    #[inline]
    fn carry_out(&mut self, partition: &[u8], name: &[u8], change: Change, effect: &Effect) {
        let (slot, version, time) = (self.slot, effect.version, self.header.time);
        self.header.counter += u64::from(change.takes_a_version());
        let item_key = || keys::item(slot, partition, name);
        let buffer = &mut self.change().active;
        match change {
            Change::Put(value) => buffer.put_numbered(&item_key(), version, value),
            Change::Delete => buffer.delete(&item_key()),
            Change::Increment(_) => {
                let value = effect.counter.expect("an increment has a result").to_string();
                buffer.put_numbered(&item_key(), version, value.as_bytes());
            }
            Change::Append(record) => {
                let key = keys::record(&keys::log(slot, partition, name), version);
                buffer.put_numbered(&key, time.0, record);
                self.header.note_append();
            }
            Change::Trim(_) => {}
            Change::SetMaxAge(max_age) => self.note_max_age(max_age),
        }
    }

    fn note_max_age(&mut self, max_age: Option<Duration>) {
        self.header.ages_changed_at = self.header.counter;
        if let Some(age) = max_age {
            self.header.shortest_age = Some(self.header.shortest_age.map_or(age, |a| a.min(age)));
            self.header.sweep_soon();
        }
    }

    #[inline]
    pub(crate) fn store_logs(&mut self, facts: &Facts) {
        for (key, log) in &facts.logs {
            let buffer = &mut self.change().active;
            if *log == LogState::default() {
                buffer.delete(key);
            } else {
                buffer.put(key, |out| log.encode(out));
            }
        }
    }
}

impl Change<'_> {
    /// A new maximum age takes one too, so that a sweep can tell whether it saw that age.
    #[inline]
    fn takes_a_version(self) -> bool {
        !matches!(self, Change::Trim(_))
    }
}

/// Names the keys whose values the command's outcome depends on.
#[inline]
fn for_each_dependency(slot: Slot, body: &Body, mut need: impl FnMut(Key)) {
    match body {
        Body::Write(Batch { partition, guards, changes, .. }) => {
            guards.iter().for_each(|(name, _)| need(keys::item(slot, partition, name)));
            for (name, change) in changes {
                match change {
                    Change::Put(_) | Change::Delete | Change::Append(_) => {}
                    Change::Increment(_) => need(keys::item(slot, partition, name)),
                    Change::Trim(_) | Change::SetMaxAge(_) => {
                        need(keys::log(slot, partition, name))
                    }
                }
            }
        }
        Body::Sweep(sweep) => {
            sweep.trims.iter().for_each(|trim| need(keys::log(slot, &trim.partition, &trim.log)));
        }
        Body::Jump(..) | Body::Restore(..) => {}
    }
}

#[inline]
fn check_guards(slot: Slot, batch: &Batch, facts: &Facts) -> Result<(), Error> {
    if facts.is_over_limit() {
        return Err(reads_too_much());
    }
    for (guard, &(name, condition)) in (0..).zip(&batch.guards) {
        let version = facts.items[&keys::item(slot, batch.partition, name)].map(|i| i.version);
        if version.map_or(Condition::Absent, Condition::Version) != condition {
            return Err(Error::GuardFailed { guard, version });
        }
    }
    Ok(())
}
