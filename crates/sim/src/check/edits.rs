//! What a room that is [edited](crate::edits) should hold after each of its writes. It keeps every
//! state whole, removes at once whatever goes, and shares no code with the store.
//!
//! Two things are up to the store: when the lease expires, and the times that it gives records. The
//! lease may be absent once its TTL has surely passed, and then for good. A record has one time.

use std::collections::BTreeMap;

use bytes::Bytes;
use flotilla_types::{
    Answer, Condition, Effect, Error, Item, LogPage, LogRange, Moment, Mutation, Query, Record,
    RecordKind, ScanPage, WallTime, Write,
};

use super::history::ReadRecord;
use super::model::page_len;
use crate::edits::{LEASE, ROOMS, TTL};
use crate::purges::SECRET_ROOM;

/// The partition that a query is about.
pub(super) fn subject(query: &Query) -> &Bytes {
    match query {
        Query::ListPartitions { prefixes, .. } => &prefixes[0],
        _ => query.partition(),
    }
}

/// State `n` is the one after the first `n` writes. It also has every mutation, with its version.
pub(super) struct EditedRoom(Vec<State>, Vec<(u64, Mutation)>);

#[derive(Clone, Default)]
struct State {
    keys: BTreeMap<Bytes, Item>,
    /// A time that the store chose is unknown.
    logs: BTreeMap<Bytes, Vec<Record>>,
    marks: BTreeMap<Bytes, u64>,
    dropped_at: u64,
    /// The earliest that the lease can have been put.
    leased_at: Moment,
}

impl EditedRoom {
    pub fn of(partition: &[u8]) -> Option<EditedRoom> {
        (partition == SECRET_ROOM || ROOMS.iter().any(|room| room.as_bytes() == partition))
            .then(|| EditedRoom(vec![State::default()], Vec::new()))
    }

    pub fn mutations(&self) -> &[(u64, Mutation)] {
        &self.1
    }

    /// Takes the versions from `effects`. The write ran no earlier than `began`.
    pub fn apply(
        &mut self,
        write: &Write,
        effects: &[Effect],
        began: Moment,
    ) -> Result<(), String> {
        if effects.len() != write.mutations.len() {
            return Err("it has the wrong number of effects".into());
        }
        let next =
            self.0[self.0.len() - 1].after(write, effects.iter().map(|it| it.version), began);
        self.0.push(next.map_err(|refusal| format!("it should have been refused: {refusal:?}"))?);
        self.1.extend(effects.iter().map(|it| it.version).zip(write.mutations.iter().cloned()));
        Ok(())
    }

    pub fn explains_refusal(
        &self,
        state: usize,
        write: &Write,
        error: &Error,
        ended: Moment,
    ) -> bool {
        // Versions that no edit names.
        let refusal = |state: &State| state.after(write, 1 << 62.., ended).err();
        self.either_way(state, ended, |state| refusal(state).as_ref() == Some(error))
    }

    pub fn explains_read(&self, state: usize, read: &ReadRecord) -> bool {
        self.either_way(state, read.ended.at, |state| state.gives(&read.query, &read.answer))
    }

    /// With the lease, or without it if it may have expired by `now`.
    fn either_way(&self, state: usize, now: Moment, explains: impl Fn(&State) -> bool) -> bool {
        let state = &self.0[state];
        explains(state)
            || (now >= state.leased_at + TTL && {
                let mut expired = state.clone();
                expired.keys.remove(LEASE.as_bytes()).is_some() && explains(&expired)
            })
    }
}

/// What no one state can show.
pub(super) fn check_across(reads: &[&ReadRecord]) {
    let mut times = BTreeMap::new();
    let mut leases = Vec::new();
    for &read in reads {
        match &read.answer {
            Answer::Log(page) => {
                for record in &page.records {
                    let first = *times.entry(record.position).or_insert(record.time);
                    assert!(
                        first == record.time && first != WallTime::UNKNOWN,
                        "a record's time has changed: {read:?}"
                    );
                }
            }
            Answer::Item(lease) => leases.push((read, lease.as_ref().map(|it| it.version))),
            _ => {}
        }
    }
    for (absent, _) in leases.iter().filter(|(_, version)| version.is_none()) {
        let of_key = || leases.iter().filter(|(read, _)| read.query == absent.query);
        let before = of_key().filter(|(read, _)| read.ended < absent.began).map(|it| it.1).max();
        let is_back = |(read, version): &&(&ReadRecord, Option<u64>)| {
            absent.ended < read.began && version.is_some() && Some(*version) <= before
        };
        let back = of_key().find(is_back);
        assert!(back.is_none(), "an expired key came back: {absent:?} and then {back:?}");
    }
}

impl State {
    fn log(&self, name: &Bytes) -> &[Record] {
        self.logs.get(name).map_or(&[], Vec::as_slice)
    }

    fn after(
        &self,
        write: &Write,
        versions: impl Iterator<Item = u64>,
        now: Moment,
    ) -> Result<State, Error> {
        for (guard, wanted) in (0..).zip(&write.guards) {
            let end = self.log(&wanted.key).last().map(|last| last.position);
            match wanted.condition {
                Condition::Exists if self.keys.contains_key(&wanted.key) => {}
                Condition::Exists => return Err(Error::GuardFailed { guard, version: None }),
                Condition::LogEndsAt(wanted) if wanted == end.unwrap_or(0) => {}
                Condition::LogEndsAt(_) => return Err(Error::GuardFailed { guard, version: end }),
                other => unimplemented!("no client sends {other:?}"),
            }
        }
        let mut next = self.clone();
        for (mutation, version) in write.mutations.iter().zip(versions) {
            next.mutate(mutation.clone(), version, now)?;
        }
        Ok(next)
    }

    fn mutate(&mut self, mutation: Mutation, version: u64, now: Moment) -> Result<(), Error> {
        let marker = |kind| Record { kind, ..Record::undated(version, Bytes::new()) };
        let (log, record) = match mutation {
            Mutation::Append { log, record } => (log, Record::undated(version, record)),
            Mutation::AppendAt { log, record, time } => {
                if self.log(&log).last().is_some_and(|last| time < last.time) {
                    return Err(Error::TimeOutOfOrder);
                }
                (log, Record { time, ..Record::undated(version, record) })
            }
            Mutation::Erase { log, position } => {
                let record = self.data_at(&log, position)?;
                (record.kind, record.value) = (RecordKind::Erased, Bytes::new());
                (log, marker(RecordKind::Erasure(position)))
            }
            Mutation::Replace { log, position, record } => {
                self.data_at(&log, position)?.value = record;
                (log, marker(RecordKind::Replacement(position)))
            }
            other => {
                self.put_or_drop(other, version, now);
                return Ok(());
            }
        };
        self.logs.entry(log).or_default().push(record);
        Ok(())
    }

    fn put_or_drop(&mut self, mutation: Mutation, version: u64, now: Moment) {
        match mutation {
            Mutation::Put { key, value } => {
                _ = self.keys.insert(key.clone(), Item::new(key, value, version))
            }
            Mutation::PutWithTtl { key, value, .. } => {
                self.leased_at = now;
                self.put_or_drop(Mutation::Put { key, value }, version, now);
            }
            Mutation::DropKeys { prefix } => self.keys.retain(|key, _| !key.starts_with(&prefix)),
            Mutation::DropLog { log } => {
                self.logs.remove(&log);
                self.marks.insert(log, version);
            }
            Mutation::DropPartition => *self = State { dropped_at: version, ..State::default() },
            other => unimplemented!("no client sends {other:?}"),
        }
    }

    fn data_at(&mut self, log: &Bytes, position: u64) -> Result<&mut Record, Error> {
        let mut records = self.logs.get_mut(log).into_iter().flatten();
        let record = records.find(|it| it.position == position && it.kind == RecordKind::Data);
        record.ok_or(Error::NoSuchRecord)
    }

    fn gives(&self, query: &Query, answer: &Answer) -> bool {
        match (query, answer) {
            (Query::Get { key, .. }, Answer::Item(item)) => is_same(self.keys.get(key), item),
            (Query::Scan { start, end, limit, .. }, Answer::Scan(page)) => {
                let (items, count) = self.items(start, end, *limit, false);
                is_page(page, &items[..count], items.get(count))
            }
            (Query::ReverseScan { start, end, limit, .. }, Answer::Scan(page)) => {
                let (items, count) = self.items(start, end, *limit, true);
                is_page(page, &items[..count], items.get(count).and(items[..count].last()))
            }
            (Query::Read { log, range, limit, .. }, Answer::Log(page)) => {
                self.gives_page(log, *range, *limit, false, page)
                    && (page.end.is_some() || *range != LogRange::LATEST)
            }
            (Query::ReadLog { log, range, limit, edits, .. }, Answer::Log(page)) => {
                self.gives_page(log, *range, *limit, *edits, page) && page.end.is_some()
            }
            (Query::ListLogs { .. }, Answer::Names(page)) => {
                let mut names = page.names.clone();
                names.sort();
                page.next.is_none() && names.iter().eq(self.logs.keys())
            }
            (Query::ListPartitions { prefixes, .. }, Answer::Names(page)) => {
                let is_empty = self.keys.is_empty() && self.logs.is_empty();
                page.names == if is_empty { &[] } else { &prefixes[..] }
            }
            _ => false,
        }
    }

    /// Those in the range, and how many of them make a page.
    fn items(
        &self,
        start: &Bytes,
        end: &Option<Bytes>,
        limit: u32,
        reverse: bool,
    ) -> (Vec<&Item>, usize) {
        let is_in_range =
            |it: &&Item| it.key >= start && end.as_ref().is_none_or(|end| it.key < end);
        let mut items = Vec::from_iter(self.keys.values().filter(is_in_range));
        if reverse {
            items.reverse();
        }
        let count = page_len(limit, items.iter().map(|it| it.key.len() + it.value.len()));
        (items, count)
    }

    fn gives_page(
        &self,
        log: &Bytes,
        range: LogRange,
        limit: u32,
        edits: bool,
        page: &LogPage,
    ) -> bool {
        let all = self.log(log);
        let is_wanted = |it: &&Record| match range {
            _ if !edits && it.kind != RecordKind::Data => false,
            LogRange::From(position) => it.position >= position,
            LogRange::Before(position) => it.position < position,
            LogRange::Since(time) => it.time >= time,
        };
        let mut wanted = Vec::from_iter(all.iter().filter(is_wanted));
        if matches!(range, LogRange::Before(_)) {
            wanted.reverse();
        }
        let (in_range, count) =
            (wanted.len(), page_len(limit, wanted.iter().map(|it| it.value.len())));
        wanted.truncate(count);
        wanted.sort_by_key(|it| it.position);

        let mark = self.marks.get(log).copied().unwrap_or(self.dropped_at);
        let reached_below = match range {
            LogRange::From(position) => position < mark,
            LogRange::Before(_) => !page.more,
            LogRange::Since(time) => all.first().is_none_or(|first| first.time >= time),
        };
        let is_alike = |(ours, theirs): (&&Record, &Record)| {
            let time = if ours.time == WallTime::UNKNOWN { theirs.time } else { ours.time };
            Record { time, ..Record::clone(ours) } == *theirs
        };
        count == page.records.len()
            && wanted.iter().zip(&page.records).all(is_alike)
            && (page.more || count == in_range)
            && page.trimmed_before == (reached_below && mark > 1).then_some(mark)
            && page.end.is_none_or(|end| end == all.last().map_or(0, |last| last.position))
    }
}

fn is_same<'a>(
    ours: impl IntoIterator<Item = &'a Item>,
    theirs: impl IntoIterator<Item = &'a Item>,
) -> bool {
    let seen = |it: &'a Item| (&it.key, &it.value, it.version);
    ours.into_iter().map(seen).eq(theirs.into_iter().map(seen))
}

fn is_page(page: &ScanPage, items: &[&Item], next: Option<&&Item>) -> bool {
    is_same(items.iter().copied(), &page.items) && page.next.as_ref() == next.map(|it| &it.key)
}
