//! What a snapshot's chunks hold of one partition, as its readers would have been shown it.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_types::codec::Malformed;
use flotilla_types::{Record, RecordKind, ShardTime, WallTime, stream_keys};

use super::install::{Chunk, Entry};
use crate::keys::{self, Key, Kind, Parts};
use crate::max_ages::Expiry;
use crate::stream_terms::{Lifetime, Terms};
use crate::values::{self, Erasure, LogState, StoredItem};
use crate::{Slot, pack};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Contents {
    /// In order.
    pub keys: Vec<CopiedKey>,
    /// Those that have records, or have had more done to them than appends.
    pub logs: BTreeMap<Bytes, CopiedLog>,
    /// The shard's counter when the last of their records was written.
    pub last_append: u64,
    /// The shard's, in the snapshot.
    pub counter: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CopiedKey {
    pub name: Bytes,
    pub version: u64,
    pub value: Bytes,
    /// What is left of it.
    pub ttl: Option<Duration>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CopiedLog {
    /// By trims, drops and expiry.
    pub trimmed_before: u64,
    pub max_age: Option<Duration>,
    /// In order, with the erased ones and the markers.
    pub records: Vec<Record>,
}

/// A snapshot has its replacements first, then its keys and marks, and then each log's records, newest first.
#[derive(Debug, Default)]
pub struct ContentsReader {
    partition: Bytes,
    contents: Contents,
    expiry: Expiry,
    /// By the stored position of their records, which come as erased.
    replacements: HashMap<u64, Bytes>,
    logs_dropped_at: u64,
    states: HashMap<Key, LogState>,
    /// What the shard's clocks said.
    date: WallTime,
}

impl ContentsReader {
    pub fn new(partition: Bytes) -> ContentsReader {
        ContentsReader { partition, ..ContentsReader::default() }
    }

    /// Takes every chunk, in order.
    pub fn take(&mut self, chunk: &[u8]) -> Result<(), Malformed> {
        let mut chunk = Chunk::open(chunk)?;
        if let Some(max_ages) = chunk.max_ages.take() {
            self.expiry = Expiry::of(&chunk.header, Some(max_ages.into()));
            self.contents.counter = chunk.header.counter;
            self.date = chunk.header.ids.wall();
        }
        for entry in chunk.entries(Slot(0))? {
            match entry {
                Entry::Stored(_, key, stored) => self.take_entry(&key, stored)?,
                Entry::Lapsed(lapsed) => {
                    Arc::make_mut(self.expiry.max_ages.get_or_insert_default()).lapsed.push(lapsed)
                }
                Entry::Id(..) => {}
            }
        }
        Ok(())
    }

    pub fn finish(mut self) -> Contents {
        self.contents.logs.values_mut().for_each(|log| log.records.reverse());
        self.leave_doubtful_streams_ended();
        self.contents
    }

    /// A stream that had passed its date with no note in its log's state may have later records in its log. A copy
    /// of its key `alive` would make them its own, and they would expire.
    fn leave_doubtful_streams_ended(&mut self) {
        let noted = self
            .states
            .iter()
            .filter(|it| it.1.after_drop(self.logs_dropped_at).stream_end.is_some());
        let noted =
            HashSet::<_>::from_iter(noted.filter_map(|it| Some(Parts::of(it.0).ok()?.name)));
        let alive_if_doubtful = |key: &CopiedKey| {
            let log = stream_keys::log_of(&key.name).filter(|log| !noted.contains(log))?;
            let is_config = key.name == stream_keys::name(log, "config");
            let terms = Terms::parse(&key.value).filter(|_| is_config)?;
            matches!(terms.lifetime, Lifetime::Until(date) if date < self.date)
                .then(|| stream_keys::name(log, "alive"))
        };
        let left_out =
            HashSet::<_>::from_iter(self.contents.keys.iter().filter_map(alive_if_doubtful));
        self.contents.keys.retain(|key| !left_out.contains(&key.name[..]));
    }

    fn take_entry(&mut self, key: &Key, stored: &[u8]) -> Result<(), Malformed> {
        let Parts { partition, kind, name } = Parts::of(key)?;
        if partition.name != self.partition {
            return Ok(());
        }
        let copy = Bytes::copy_from_slice;
        match kind {
            Kind::Erasure => {
                let value = Erasure::decode(stored)?.replacement.map(|it| copy(it.0));
                self.replacements.extend(Some(keys::position_of(key)?).zip(value));
            }
            Kind::Item => {
                let StoredItem { version, expiry, value, .. } = StoredItem::decode(stored)?;
                let ttl = (expiry != ShardTime::NEVER).then(|| expiry - self.expiry.now);
                self.contents.keys.push(CopiedKey {
                    name: copy(name),
                    version,
                    value: copy(value),
                    ttl,
                });
            }
            Kind::LogsDropped => self.logs_dropped_at = values::number(stored)?,
            Kind::Log => {
                let state = LogState::decode(stored)?;
                self.states.insert(key.clone(), state);
                self.contents.logs.insert(copy(name), CopiedLog::empty(state));
            }
            Kind::Pack => self.take_pack(copy(name), key, stored)?,
            Kind::KeysDropped => unreachable!("a chunk that holds one is refused"),
        }
        Ok(())
    }

    fn take_pack(&mut self, name: Bytes, key: &Key, pack: &[u8]) -> Result<(), Malformed> {
        let key_of_state = keys::log_of(key);
        let state = self.states.get(&key_of_state).copied().unwrap_or_default();
        let state = state.after_drop(self.logs_dropped_at);
        let expired_before = self.expiry.expired_before(&key_of_state, &state);
        let log = self.contents.logs.entry(name).or_insert_with(|| CopiedLog::empty(state));
        for stored in pack::records(keys::position_of(key)?, pack) {
            let stored = stored?;
            if stored.times.shard < expired_before {
                log.trimmed_before = log.trimmed_before.max(stored.shown + 1);
                continue;
            }
            let mut record = stored.to_record();
            if let Some(value) = self.replacements.remove(&stored.position) {
                (record.kind, record.value) = (RecordKind::Data, value);
            }
            log.records.push(record);
            self.contents.last_append = self.contents.last_append.max(stored.position);
        }
        Ok(())
    }
}

impl CopiedLog {
    fn empty(LogState { shown_mark, max_age, .. }: LogState) -> CopiedLog {
        CopiedLog { trimmed_before: shown_mark, max_age, records: Vec::new() }
    }
}
