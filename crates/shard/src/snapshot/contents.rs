//! What a snapshot's chunks hold of one partition, as its readers would have been shown it.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_types::codec::Malformed;
use flotilla_types::{RESTORE_KEY, Record, RecordKind, ShardTime, WallTime, stream_keys};

use super::install::{Chunk, Entry};
use crate::header::Header;
use crate::keys::{self, Key, Kind, Parts};
use crate::max_ages::Expiry;
use crate::past_shards::PastShards;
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
    /// For [`Restoring::Begin`](flotilla_types::Restoring::Begin): that shard, and any from which the partition
    /// had been restored into it.
    pub past_shards: Bytes,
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
    header: Option<Header>,
    past_shards: PastShards,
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
            self.header = Some(chunk.header.clone());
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
        self.add_empty_streams();
        self.add_past_shards();
        self.contents
    }

    /// A stream's offsets are refused if its log seems trimmed, as any does that was dropped and is not begun again.
    fn add_empty_streams(&mut self) {
        let state = LogState::dropped_at(self.logs_dropped_at);
        for log in self.contents.keys.iter().filter_map(|key| stream_keys::log_of(&key.name)) {
            let name = Bytes::copy_from_slice(log);
            self.contents.logs.entry(name).or_insert_with(|| CopiedLog::empty(state));
        }
    }

    fn add_past_shards(&mut self) {
        let states = self.states.values().map(|it| it.after_drop(self.logs_dropped_at));
        let restored_at = states.map(|it| it.restored_at).filter(|&it| it > 0).min().unwrap_or(0);
        match restored_at {
            0 => self.past_shards = PastShards::default(),
            _ if self.past_shards.is_empty() => self.past_shards.push_without_gaps(restored_at),
            _ => {}
        }
        self.header.iter().for_each(|header| self.past_shards.push(header, restored_at));
        self.contents.past_shards = self.past_shards.to_bytes();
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
                if name == RESTORE_KEY {
                    self.past_shards = PastShards::after_state(stored)?;
                }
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
