//! What one partition should hold after each of its writes. It shares no code with the store.

use std::collections::BTreeMap;

use bytes::Bytes;
use flotilla_types::{
    Condition, Effect, Error, Item, LogPage, LogRange, Mutation, Record, ScanPage, WallTime, Write,
    limits,
};

/// Every state that a partition has been in. State `n` is the one after its first `n` writes.
#[derive(Default)]
pub(super) struct Model {
    writes: usize,
    /// For each key, the states in which it changed.
    keys: BTreeMap<Bytes, Vec<(usize, Option<Item>)>>,
    /// For each log, every record ever appended, and the first state that had it.
    logs: BTreeMap<Bytes, Vec<(usize, Record)>>,
    /// For each log, the states in which a batch trimmed it.
    marks: BTreeMap<Bytes, Vec<(usize, u64)>>,
}

impl Model {
    /// Takes the versions from `effects`, and checks all else about them.
    pub fn apply(&mut self, write: &Write, effects: &[Effect]) -> Result<(), String> {
        if let Some(refusal) = self.refusal(self.writes, write) {
            return Err(format!("it should have been refused: {refusal:?}"));
        }
        if effects.len() != write.mutations.len() {
            return Err("it has the wrong number of effects".into());
        }
        self.writes += 1;
        for (mutation, &Effect { version, counter }) in write.mutations.iter().zip(effects) {
            match mutation {
                Mutation::Put { key, value } => self.set(key, Some(value.clone()), version),
                Mutation::Delete { key } => self.set(key, None, version),
                Mutation::Increment { key, delta } => {
                    let before = self.get(self.writes, key).map(|item| &item.value);
                    let sum = add(before, *delta).expect("it was not refused");
                    if counter.is_some_and(|counter| counter != sum) {
                        return Err(format!("the counter should be {sum}"));
                    }
                    self.set(key, Some(sum.to_string().into()), version);
                }
                Mutation::Append { log, record } => {
                    let records = self.logs.entry(log.clone()).or_default();
                    if records.last().is_some_and(|(_, last)| last.position >= version) {
                        return Err("its position does not rise".into());
                    }
                    records.push((self.writes, Record::undated(version, record.clone())));
                }
                Mutation::Trim { log, before } => {
                    self.marks.entry(log.clone()).or_default().push((self.writes, *before));
                }
                Mutation::SetMaxAge { .. } => {}
                other => unimplemented!("no client sends {other:?}"),
            }
        }
        Ok(())
    }

    fn set(&mut self, key: &Bytes, value: Option<Bytes>, version: u64) {
        let item = value.map(|value| Item { key: key.clone(), value, version });
        self.keys.entry(key.clone()).or_default().push((self.writes, item));
    }

    pub fn get(&self, state: usize, key: &Bytes) -> Option<&Item> {
        up_to(state, self.keys.get(key)).last()?.1.as_ref()
    }

    /// Why `write` would not be applied in `state`.
    pub fn refusal(&self, state: usize, write: &Write) -> Option<Error> {
        for (number, guard) in write.guards.iter().enumerate() {
            let version = self.get(state, &guard.key).map(|item| item.version);
            let wanted = match guard.condition {
                Condition::Absent => None,
                Condition::Version(version) => Some(version),
                other => unimplemented!("no client sends {other:?}"),
            };
            if version != wanted {
                return Some(Error::GuardFailed { guard: number as u32, version });
            }
        }
        let mut changed = BTreeMap::new();
        for mutation in &write.mutations {
            let (key, value) = match mutation {
                Mutation::Put { key, value } => (key, Some(value.clone())),
                Mutation::Delete { key } => (key, None),
                Mutation::Increment { key, delta } => {
                    let stored = self.get(state, key).map(|item| &item.value);
                    match add(changed.get(key).map_or(stored, Option::as_ref), *delta) {
                        Ok(sum) => (key, Some(sum.to_string().into())),
                        Err(error) => return Some(error),
                    }
                }
                _ => continue,
            };
            changed.insert(key, value);
        }
        None
    }

    pub fn scan_gives(
        &self,
        state: usize,
        start: &Bytes,
        end: Option<&Bytes>,
        limit: u32,
        page: &ScanPage,
    ) -> bool {
        let keys = self.keys.keys().filter(|key| *key >= start && end.is_none_or(|end| *key < end));
        let mut items = keys.filter_map(|key| self.get(state, key));
        let count = page_len(limit, items.clone().map(|it| it.key.len() + it.value.len()));
        if !items.by_ref().take(count).eq(&page.items) {
            return false;
        }
        let advances = |next: &Bytes| page.items.last().is_some_and(|last| last.key < *next);
        let skips_nothing = |rest: &Item| page.next.as_ref().is_some_and(|next| *next <= rest.key);
        page.next.as_ref().is_none_or(advances) && items.next().is_none_or(skips_nothing)
    }

    /// Believes the trim mark that `page` reports; the caller checks that someone asked for it.
    pub fn read_gives(
        &self,
        state: usize,
        log: &Bytes,
        range: LogRange,
        limit: u32,
        page: &LogPage,
    ) -> bool {
        let marks = up_to(state, self.marks.get(log));
        if marks.iter().any(|(_, mark)| ignores_trim(page, *mark)) {
            return false;
        }
        let records = up_to(state, self.logs.get(log));
        let find = |position| records.partition_point(|(_, record)| record.position < position);
        let first = find(page.trimmed_before.unwrap_or(0));
        let in_range = match range {
            LogRange::From(position) => &records[first.max(find(position))..],
            LogRange::Before(position) => &records[first..first.max(find(position))],
            LogRange::Since(_) => unimplemented!("no client reads from a time"),
        };
        let sizes = in_range.iter().map(|(_, record)| record.value.len());
        let count = match range {
            LogRange::From(_) | LogRange::Since(_) => page_len(limit, sizes),
            LogRange::Before(_) => page_len(limit, sizes.rev()),
        };
        let expected = match range {
            LogRange::From(_) | LogRange::Since(_) => &in_range[..count],
            LogRange::Before(_) => &in_range[in_range.len() - count..],
        };
        expected.iter().map(|(_, record)| record.clone()).eq(page.records.iter().map(undated))
            && (page.more || count == in_range.len())
    }

    /// Every record that `log` ever had, with the first state that had it.
    pub fn records(&self, log: &Bytes) -> &[(usize, Record)] {
        up_to(self.writes, self.logs.get(log))
    }
}

/// No client is told a record's time, so the model does not know it.
pub(super) fn undated(record: &Record) -> Record {
    Record { time: WallTime::UNKNOWN, ..record.clone() }
}

/// Whether `page` shows a log that has not yet been trimmed to `mark`.
pub(super) fn ignores_trim(page: &LogPage, mark: u64) -> bool {
    page.records.first().is_some_and(|record| record.position < mark)
        || page.trimmed_before.is_some_and(|reported| reported < mark)
}

fn up_to<T>(state: usize, changes: Option<&Vec<(usize, T)>>) -> &[(usize, T)] {
    let changes = changes.map_or(&[][..], Vec::as_slice);
    &changes[..changes.partition_point(|(since, _)| *since <= state)]
}

/// A page ends at its limit of items, or with the item that takes it past its limit of bytes.
fn page_len(limit: u32, sizes: impl Iterator<Item = usize>) -> usize {
    let bytes_before = sizes.scan(0, |total, size| Some(std::mem::replace(total, *total + size)));
    bytes_before.take(page_items(limit)).take_while(|bytes| *bytes <= limits::PAGE_BYTES).count()
}

fn page_items(limit: u32) -> usize {
    (if limit == 0 { limits::PAGE_ITEMS } else { limit.min(limits::PAGE_ITEMS) }) as usize
}

fn add(counter: Option<&Bytes>, delta: i64) -> Result<i64, Error> {
    let parse = |text: &Bytes| str::from_utf8(text).ok()?.parse::<i64>().ok();
    let count = counter.map_or(Some(0), parse).ok_or(Error::NotACounter)?;
    count.checked_add(delta).ok_or(Error::CounterOverflow)
}
