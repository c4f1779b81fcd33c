//! What a shard means, in the plainest terms: maps in memory, copied to roll back.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use flotilla_shard::Stamp;
use flotilla_types::limits::{PAGE_BYTES, PAGE_ITEMS};
use flotilla_types::*;

use crate::replica::Outcome;

/// No step forward of the wall clock is believed sooner.
const PROBATION: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Reference {
    pub data: Data,
    pub time: ShardTime,
    /// The earliest wall time that any stamp so far implies. An id a window older has expired.
    earliest: Option<WallTime>,
    /// The wall times stamped within the probation, each with the shard's time.
    readings: Vec<(ShardTime, WallTime)>,
    /// No id from this date on has expired.
    highest_floor: WallTime,
    outcomes: BTreeMap<(Bytes, RequestId), Outcome>,
}

#[derive(Clone, Default)]
pub struct Data {
    pub counter: u64,
    items: BTreeMap<(Bytes, Bytes), Item>,
    pub logs: BTreeMap<(Bytes, Bytes), Log>,
}

#[derive(Clone, Default)]
pub struct Log {
    pub mark: u64,
    pub max_age: Option<Duration>,
    pub records: Vec<(ShardTime, Record)>,
}

impl Reference {
    pub fn stamp(&mut self, Stamp { elapsed_ms, wall, .. }: Stamp, window: Duration) {
        let elapsed = Duration::from_millis(elapsed_ms.into());
        self.time = self.time + elapsed;
        let earliest = self.earliest.map_or(wall, |earliest| wall.min(earliest + elapsed));
        self.earliest = Some(earliest);
        self.readings.retain(|&(at, _)| at + PROBATION > self.time);
        let implied = self.readings.iter().map(|&(at, wall)| wall + (self.time - at));
        let believed = implied.fold(wall, WallTime::min);
        self.readings.push((self.time, wall));
        self.highest_floor = self.highest_floor.max(believed - window);
    }

    /// After a step of the clock, the shard has a choice.
    pub fn allows_expiry(&self, id: RequestId, is_expired: bool, window: Duration) -> bool {
        match is_expired {
            true => id.time() < self.highest_floor,
            false => self.earliest.is_some_and(|earliest| id.time() + window >= earliest),
        }
    }

    /// Also says whether the write ran now, rather than earlier.
    pub fn write(&mut self, write: &Write) -> (Outcome, bool) {
        let id = (write.partition.clone(), write.id);
        if let Some(outcome) = self.outcomes.get(&id) {
            return (outcome.clone(), false);
        }
        let mut data = self.data.clone();
        let outcome = data.run(write, self.time);
        if outcome.is_ok() {
            self.data = data;
        }
        self.outcomes.insert(id, outcome.clone());
        (outcome, true)
    }

    pub fn read(&self, query: &Query) -> Answer {
        match query.clone() {
            Query::Get { partition, key } => {
                Answer::Item(self.data.items.get(&(partition, key)).cloned())
            }
            Query::Scan { partition, start, end, limit } => {
                let items = self.data.items.iter().filter(|((p, key), _)| {
                    *p == partition && *key >= start && end.as_ref().is_none_or(|end| key < end)
                });
                let mut items = items.map(|(_, item)| item.clone());
                let (page, _) = page(&mut items, limit, |item| item.key.len() + item.value.len());
                Answer::Scan(ScanPage { items: page, next: items.next().map(|item| item.key) })
            }
            Query::Read { partition, log, range, limit } => {
                let log = self.data.logs.get(&(partition, log)).cloned().unwrap_or_default();
                Answer::Log(log.read(range, limit))
            }
        }
    }
}

impl Data {
    fn run(&mut self, write: &Write, time: ShardTime) -> Outcome {
        for (guard, Guard { key, condition }) in (0..).zip(&write.guards) {
            let version =
                self.items.get(&(write.partition.clone(), key.clone())).map(|i| i.version);
            match (*condition, version) {
                (Condition::Absent, None) => {}
                (Condition::Version(wanted), Some(found)) if wanted == found => {}
                _ => return Err(Error::GuardFailed { guard, version }),
            }
        }
        write.mutations.iter().map(|m| self.mutate(&write.partition, m.clone(), time)).collect()
    }

    fn mutate(
        &mut self,
        room: &Bytes,
        mutation: Mutation,
        time: ShardTime,
    ) -> Result<Effect, Error> {
        if !matches!(mutation, Mutation::Trim { .. }) {
            self.counter += 1;
        }
        let (mut version, mut counter) = (self.counter, None);
        match mutation {
            Mutation::Put { key, value } => {
                self.items.insert((room.clone(), key.clone()), Item { key, value, version });
            }
            Mutation::Delete { key } => _ = self.items.remove(&(room.clone(), key)),
            Mutation::Increment { key, delta } => {
                let old = self.items.get(&(room.clone(), key.clone()));
                let old = old.map_or("0".into(), |item| String::from_utf8_lossy(&item.value));
                let old: i64 = old.parse().map_err(|_| Error::NotACounter)?;
                let new = old.checked_add(delta).ok_or(Error::CounterOverflow)?;
                counter = Some(new);
                let value = new.to_string().into();
                self.items.insert((room.clone(), key.clone()), Item { key, value, version });
            }
            Mutation::Append { log, record } => {
                let log = self.logs.entry((room.clone(), log)).or_default();
                log.records.push((time, Record { position: version, value: record }));
            }
            Mutation::Trim { log, before } => {
                let log = self.logs.entry((room.clone(), log)).or_default();
                log.trim(before.min(self.counter + 1));
                version = log.mark;
            }
            Mutation::SetMaxAge { log, max_age } => {
                let log = self.logs.entry((room.clone(), log)).or_default();
                log.max_age = max_age;
                version = log.mark;
            }
        }
        Ok(Effect { version, counter })
    }
}

impl Log {
    pub fn trim(&mut self, before: u64) {
        self.mark = self.mark.max(before);
        self.records.retain(|(_, record)| record.position >= before);
    }

    fn read(self, range: LogRange, limit: u32) -> LogPage {
        let all = self.records.into_iter().map(|(_, record)| record);
        let size = |record: &Record| record.value.len();
        let (records, more, reached_below) = match range {
            LogRange::From(from) => {
                let (records, more) = page(&mut all.filter(|r| r.position >= from), limit, size);
                (records, more, from < self.mark)
            }
            LogRange::Before(before) => {
                let mut newest_first = all.rev().filter(|r| r.position < before);
                let (mut records, more) = page(&mut newest_first, limit, size);
                records.reverse();
                (records, more, !more)
            }
        };
        let trimmed_before = (reached_below && self.mark > 1).then_some(self.mark);
        LogPage { records, trimmed_before, more }
    }
}

/// Also says whether a limit ended the page.
fn page<T>(
    from: &mut impl Iterator<Item = T>,
    limit: u32,
    size: impl Fn(&T) -> usize,
) -> (Vec<T>, bool) {
    let limit = if limit == 0 { PAGE_ITEMS } else { limit.min(PAGE_ITEMS) };
    let (mut page, mut bytes) = (Vec::new(), 0);
    for next in from {
        bytes += size(&next);
        page.push(next);
        if page.len() == limit as usize || bytes > PAGE_BYTES {
            return (page, true);
        }
    }
    (page, false)
}
