//! The keys and logs of a shard. It has no marks: what goes is removed at once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use flotilla_types::*;

use super::Appends;
use super::log::{Log, page};
use crate::replica::Outcome;

/// Records' times stand still through a step back of up to this.
const JITTER: Duration = Duration::from_millis(500);

#[derive(Clone, Default)]
pub struct Data {
    pub counter: u64,
    pub time: ShardTime,
    pub appended: Appends,
    /// The next write.
    pub is_of_format_6: bool,
    pub is_of_format_7: bool,
    wall: WallTime,
    last_record_time: WallTime,
    /// Each with the last time at which it exists.
    items: BTreeMap<(Bytes, Bytes), (Item, ShardTime)>,
    logs: BTreeMap<(Bytes, Bytes), Log>,
    /// When each was last dropped, which trims the logs that it never had too.
    dropped: BTreeMap<Bytes, u64>,
    rules: Vec<MaxAgeRule>,
    rules_stopped_at: Option<ShardTime>,
}

impl Data {
    pub fn advance(&mut self, elapsed: Duration, wall: WallTime) {
        (self.time, self.wall) = (self.time + elapsed, wall);
        self.expire();
    }

    pub fn set_rules(&mut self, rules: Vec<MaxAgeRule>) {
        (self.rules, self.rules_stopped_at) = (rules, None);
        self.expire();
    }

    pub fn stop_rules(&mut self) {
        self.rules_stopped_at.get_or_insert(self.time);
    }

    /// The last time at which everything still exists.
    pub fn next_expiry(&self) -> Option<ShardTime> {
        let running =
            self.logs.iter().filter(|it| it.1.max_age.is_some() || self.rules_stopped_at.is_none());
        let records = running.filter_map(|(name, log)| {
            Some(log.records.first()?.0 + max_age(&self.rules, name, log)?)
        });
        let items = self.items.values().map(|(_, last)| *last);
        records.chain(items).min().filter(|&time| time != ShardTime::NEVER)
    }

    pub fn records(&self, partition: &Bytes, log: &Bytes) -> Vec<Record> {
        self.log(partition, log).records.into_iter().map(|(_, record)| record).collect()
    }

    /// What a consumer of the feed should have.
    pub fn mirror(&self) -> feed::Mirror {
        let mut partitions = BTreeMap::<_, feed::Mirrored>::new();
        let of = |partition: &Bytes| (Token::of(partition), partition.clone());
        for ((partition, key), (item, _)) in &self.items {
            let keys = &mut partitions.entry(of(partition)).or_default().keys;
            keys.insert(key.clone(), (item.version, item.value.clone()));
        }
        for ((partition, name), log) in &self.logs {
            for (_, it) in log.records.iter().filter(|it| it.1.kind == RecordKind::Data) {
                let records = &mut partitions.entry(of(partition)).or_default().records;
                records.insert((name.clone(), it.position), (it.time, it.value.clone()));
            }
        }
        feed::Mirror { partitions }
    }

    pub fn read(&self, query: &Query) -> Answer {
        match query {
            Query::Get { partition, key } => Answer::Item(self.item(partition, key).cloned()),
            Query::Scan { partition, start, end, limit } => {
                let items = self.items.iter().filter(|((p, key), _)| {
                    p == partition && key >= start && end.as_ref().is_none_or(|end| key < end)
                });
                let mut items = items.map(|(_, (item, _))| item.clone());
                let (page, _) = page(&mut items, *limit, |item| item.key.len() + item.value.len());
                Answer::Scan(ScanPage { items: page, next: items.next().map(|item| item.key) })
            }
            Query::ReverseScan { partition, start, end, limit } => {
                let items = self.items.iter().rev().filter(|((p, key), _)| {
                    p == partition && key >= start && end.as_ref().is_none_or(|end| key < end)
                });
                let mut items = items.map(|(_, (item, _))| item.clone());
                let (page, _) = page(&mut items, *limit, |item| item.key.len() + item.value.len());
                let next = items.next().and(page.last()).map(|item| item.key.clone());
                Answer::Scan(ScanPage { items: page, next })
            }
            Query::Read { partition, log, range, limit } => {
                let page = self.log(partition, log).read(*range, *limit, false);
                Answer::Log(LogPage {
                    end: page.end.filter(|_| *range == LogRange::LATEST),
                    ..page
                })
            }
            Query::ReadLog { partition, log, range, limit, edits } => {
                Answer::Log(self.log(partition, log).read(*range, *limit, *edits))
            }
            Query::ListLogs { partition, after, limit } => {
                let names = self.logs_with_records().filter(|(p, _)| p == partition);
                let names = in_order(names.map(|(_, name)| name), |name| name.len() as u32);
                let is_new = |name: &Bytes| {
                    after.as_ref().is_none_or(|it| (name.len(), name) > (it.len(), it))
                };
                let (names, more) = page(&mut names.into_iter().filter(is_new), *limit, Bytes::len);
                Answer::Names(NamePage { next: names.last().filter(|_| more).cloned(), names })
            }
            Query::ListPartitions { .. } => unreachable!("its cursors are the shard's own"),
        }
    }

    pub fn partitions(&self, prefixes: &[Bytes]) -> Vec<Bytes> {
        let names = self.items.keys().chain(self.logs_with_records()).map(|(name, _)| name);
        let names = names.filter(|name| prefixes.iter().any(|prefix| name.starts_with(prefix)));
        in_order(names, |name| Token::of(name).0)
    }

    pub fn run(&mut self, write: &Write) -> Outcome {
        let has_steps = self.is_of_format_7 && write.guards.len() + write.mutations.len() > 1;
        let at = |step, error: Error| if has_steps { error.at_step(step) } else { error };
        for (guard, Guard { key, condition }) in (0..).zip(&write.guards) {
            let version = match condition {
                Condition::LogEndsAt(_) => {
                    self.records(&write.partition, key).pop().map(|it| it.position)
                }
                _ => self.item(&write.partition, key).map(|item| item.version),
            };
            if let (Condition::Below(bound), Some(item)) =
                (condition, self.item(&write.partition, key))
            {
                let number: i64 = String::from_utf8_lossy(&item.value)
                    .parse()
                    .map_err(|_| at(guard, Error::NotACounter))?;
                if number < *bound {
                    continue;
                }
            }
            match (*condition, version) {
                (Condition::Absent | Condition::LogEndsAt(0) | Condition::Below(_), None)
                | (Condition::Exists, Some(_)) => {}
                (Condition::Version(wanted) | Condition::LogEndsAt(wanted), Some(found))
                    if wanted == found => {}
                _ => return Err(Error::GuardFailed { guard, version }),
            }
        }
        let begins_with_a_trim = matches!(write.mutations[..], [Mutation::Trim { .. }, ..]);
        self.counter += u64::from(self.is_of_format_7 && begins_with_a_trim);
        let steps = (write.guards.len() as u32..).zip(&write.mutations);
        steps
            .map(|(step, m)| self.mutate(&write.partition, m.clone()).map_err(|it| at(step, it)))
            .collect()
    }

    fn mutate(&mut self, room: &Bytes, mutation: Mutation) -> Result<Effect, Error> {
        if !matches!(mutation, Mutation::Trim { .. }) {
            self.counter += 1;
        }
        let (mut version, mut counter) = (self.counter, None);
        match mutation {
            Mutation::Put { key, value } => self.put(room, key, value, ShardTime::NEVER),
            Mutation::PutWithTtl { key, value, ttl } => self.put(room, key, value, self.time + ttl),
            Mutation::Delete { key } => _ = self.items.remove(&(room.clone(), key)),
            Mutation::Increment { key, delta } => {
                let old = self.items.get(&(room.clone(), key.clone()));
                let last = old.map_or(ShardTime::NEVER, |(_, last)| *last);
                let old = old.map_or("0".into(), |(item, _)| String::from_utf8_lossy(&item.value));
                let old: i64 = old.parse().map_err(|_| Error::NotACounter)?;
                let new = old.checked_add(delta).ok_or(Error::CounterOverflow)?;
                counter = Some(new);
                self.put(room, key, new.to_string().into(), last);
            }
            Mutation::Append { log, record } => self.append(room, log, RecordKind::Data, record),
            Mutation::Trim { log, before } => {
                let log = self.log_mut(room, log);
                log.trim(before.min(version + 1));
                version = log.mark;
            }
            Mutation::SetMaxAge { log, max_age } => {
                let log = self.log_mut(room, log);
                log.max_age = max_age;
                version = log.mark;
                self.expire();
            }
            Mutation::Erase { log, position } => {
                let record = self.editable(room, &log, position)?;
                (record.kind, record.value) = (RecordKind::Erased, Bytes::new());
                self.append(room, log, RecordKind::Erasure(position), Bytes::new());
            }
            Mutation::Replace { log, position, record } => {
                self.editable(room, &log, position)?.value = record;
                self.append(room, log, RecordKind::Replacement(position), Bytes::new());
            }
            Mutation::AppendAt { log, record, time } => {
                let mut records = self.log(room, &log).records.into_iter();
                self.append(room, log.clone(), RecordKind::Data, record);
                let last = match self.is_of_format_6 {
                    true => records.rfind(|(_, it)| it.kind.target().is_none()),
                    false => records.next_back().filter(|(_, it)| it.time <= self.last_record_time),
                };
                if time > self.last_record_time
                    || last.as_ref().is_some_and(|(_, it)| time < it.time)
                {
                    return Err(Error::TimeOutOfOrder);
                }
                self.appended.last_mut().unwrap().2.time = time;
                let (_, record) = self.log_mut(room, log).records.last_mut().unwrap();
                record.time = time;
            }
            Mutation::Restore { log, step } => self.restore(room, log, *step)?,
            Mutation::DropLog { log } => self.log_mut(room, log).drop_at(version),
            Mutation::DropKeys { prefix } => {
                self.items.retain(|(p, key), _| p != room || !key.starts_with(&prefix));
            }
            Mutation::DropPartition => {
                self.items.retain(|(p, _), _| p != room);
                let logs = self.logs.iter_mut().filter(|((p, _), _)| p == room);
                logs.for_each(|(_, log)| log.drop_at(version));
                self.dropped.insert(room.clone(), version);
            }
        }
        Ok(Effect { version, counter })
    }

    fn restore(&mut self, room: &Bytes, name: Bytes, step: Restoring) -> Result<(), Error> {
        match step {
            Restoring::PassCounter { counter, .. } => assert!(counter <= self.counter),
            Restoring::Begin { trimmed_before, max_age: theirs, .. } => {
                let by_rule = max_age(&self.rules, &(room.clone(), name.clone()), &Log::default());
                let age = match (self.log(room, &name).max_age, theirs) {
                    (own, Some(_)) => own.max(theirs),
                    (own, None) => own.filter(|&own| own >= by_rule.unwrap_or(Duration::MAX)),
                };
                *self.log_mut(room, name) = Log::begun(trimmed_before, age, self.counter);
            }
            Restoring::Record(record) => {
                if !self.restorable(room, &name).contains(&record.position) {
                    return Err(Error::TimeOutOfOrder);
                }
                // It is dated as an import is, and takes no version besides its own.
                self.counter -= 1;
                self.mutate(
                    room,
                    Mutation::AppendAt {
                        log: name.clone(),
                        record: Bytes::new(),
                        time: record.time,
                    },
                )?;
                self.appended.last_mut().unwrap().2 = record.clone();
                self.log_mut(room, name).records.last_mut().unwrap().1 = record;
            }
        }
        Ok(())
    }

    /// The positions at which a restore may now give the log a record.
    pub fn restorable(&self, room: &Bytes, log: &Bytes) -> std::ops::RangeInclusive<u64> {
        self.log(room, log).restorable()
    }

    /// Only the records from before the batch can be edited.
    fn editable(&mut self, room: &Bytes, log: &Bytes, position: u64) -> Result<&mut Record, Error> {
        let is_new = self.appended.iter().any(|(.., it)| it.position == position);
        let mut records = self.log_mut(room, log.clone()).records.iter_mut().map(|(_, it)| it);
        let found = records.find(|it| (it.position, it.kind) == (position, RecordKind::Data));
        found.filter(|_| !is_new).ok_or(Error::NoSuchRecord)
    }

    fn put(&mut self, room: &Bytes, key: Bytes, value: Bytes, last: ShardTime) {
        let item = Item {
            key: key.clone(),
            value,
            version: self.counter,
            expiry: ShardTime(last.0.saturating_add(1)),
        };
        self.items.insert((room.clone(), key), (item, last));
    }

    fn append(&mut self, room: &Bytes, log: Bytes, kind: RecordKind, value: Bytes) {
        if !(self.wall..=self.wall + JITTER).contains(&self.last_record_time) {
            self.last_record_time = self.wall;
        }
        let record = Record { position: self.counter, time: self.last_record_time, kind, value };
        self.appended.push((room.clone(), log.clone(), record.clone()));
        let stamped = self.time;
        self.log_mut(room, log).records.push((stamped, record));
    }

    fn expire(&mut self) {
        self.items.retain(|_, (_, last)| *last >= self.time);
        for (name, log) in &mut self.logs {
            if let Some(age) = max_age(&self.rules, name, log) {
                let stopped_at = self.rules_stopped_at.filter(|_| log.max_age.is_none());
                log.expire(age, stopped_at.unwrap_or(self.time));
            }
        }
    }

    fn item(&self, room: &Bytes, key: &Bytes) -> Option<&Item> {
        self.items.get(&(room.clone(), key.clone())).map(|(item, _)| item)
    }

    fn log(&self, room: &Bytes, name: &Bytes) -> Log {
        self.logs.get(&(room.clone(), name.clone())).cloned().unwrap_or_else(|| {
            let mut log = Log::default();
            log.trim(self.dropped.get(room).copied().unwrap_or(0));
            log
        })
    }

    fn log_mut(&mut self, room: &Bytes, name: Bytes) -> &mut Log {
        let key = (room.clone(), name);
        if !self.logs.contains_key(&key) {
            self.logs.insert(key.clone(), self.log(room, &key.1));
        }
        self.logs.get_mut(&key).unwrap()
    }

    fn logs_with_records(&self) -> impl Iterator<Item = &(Bytes, Bytes)> {
        self.logs.iter().filter(|(_, log)| !log.records.is_empty()).map(|(name, _)| name)
    }
}

fn max_age(rules: &[MaxAgeRule], (room, name): &(Bytes, Bytes), log: &Log) -> Option<Duration> {
    let rule_for = |prefix: &[u8], log: Option<&Bytes>| {
        rules.iter().find(|it| it.prefix == prefix && it.log.as_ref() == log).map(|it| it.max_age)
    };
    let mut prefixes = (0..=room.len()).rev().map(|length| &room[..length]);
    log.max_age.or_else(|| prefixes.find_map(|it| rule_for(it, Some(name)).or(rule_for(it, None))))
}

/// No order is promised, but pages can only be compared in the shard's.
fn in_order<'a>(
    names: impl Iterator<Item = &'a Bytes>,
    rank: impl Fn(&Bytes) -> u32,
) -> Vec<Bytes> {
    let names: BTreeSet<_> = names.map(|name| (rank(name), name.clone())).collect();
    names.into_iter().map(|(_, name)| name).collect()
}
