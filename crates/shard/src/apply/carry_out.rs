//! Makes the changes of a batch whose outcome is decided. Nothing here can fail.

use flotilla_types::codec::Encode;
use flotilla_types::{Effects, RecordKind, ShardTime};

use super::plan::{Step, Steps};
use crate::Shard;
use crate::change::{ChangeKind, Listener, NewRecord};
use crate::checksum::Value;
use crate::command::{Batch, Change};
use crate::keys::{self, Partition};
use crate::pack::{Origin, Packed, Times};
use crate::values::{Erasure, LogState, StoredItem};

/// What a record brings with it. A plain append brings nothing.
#[derive(Clone, Copy, Default)]
struct Own {
    times: Option<Times>,
    shown: Option<u64>,
    stored_target: u64,
}

impl Shard {
    #[inline]
    pub(super) fn carry_out(
        &mut self,
        partition: Partition,
        batch: &Batch,
        effects: &Effects,
        steps: Steps,
        tell: &mut Listener,
    ) {
        let mut steps = steps.into_iter();
        self.header.counter += batch.versions_ahead();
        for (&(name, change), effect) in batch.changes.iter().zip(effects) {
            if matches!(change, Change::Put(..) | Change::Append(_)) {
                self.change_blindly(partition, name, change, tell);
                continue;
            }
            self.header.counter += u64::from(change.takes_a_version());
            let version = self.header.counter;
            let step = match change {
                Change::Increment(_)
                | Change::Trim(_)
                | Change::SetMaxAge(_)
                | Change::Edit(..)
                | Change::AppendAt(..)
                | Change::BeginLog(..)
                | Change::Restored(_) => steps.next(),
                _ => None,
            };
            match (change, step) {
                (Change::Delete, _) => {
                    self.change().active.delete(&partition.item(name));
                    tell.tell(partition, name, version, ChangeKind::Deleted);
                }
                (_, Some(Step::Expiry(expiry))) => {
                    let value = effect.counter.expect("an increment has a result").to_string();
                    let value = Value::computed(value.as_bytes(), batch.fingerprint.is_some());
                    self.put(partition, name, expiry, value, tell);
                }
                (_, Some(Step::Log(None))) | (Change::Renew | Change::PassCounter(..), _) => {}
                (Change::Trim(_), Some(Step::Log(Some(state)))) => {
                    self.put_log(partition, name, state);
                    tell.tell(
                        partition,
                        name,
                        version,
                        ChangeKind::Trimmed { before: state.shown_mark, stored: state.mark },
                    );
                }
                (Change::BeginLog(.., past_shards), Some(Step::Log(Some(state)))) => {
                    self.header.note_restored(version);
                    self.put_log_and(partition, name, state, past_shards);
                    tell.tell(partition, name, version, ChangeKind::LogRestored);
                }
                (Change::Restored(record), Some(Step::Dated(times))) => {
                    self.header.note_restored(version);
                    let value =
                        if record.kind == RecordKind::Data { record.value } else { Value::NONE };
                    let own =
                        Own { times: Some(times), shown: Some(record.position), ..Own::default() };
                    self.append(partition, name, record.kind, value, own, tell);
                }
                (_, Some(Step::Log(Some(state)))) => self.put_log(partition, name, state),
                (Change::Edit(replacement, position), Some(Step::Erase(state, edited))) => {
                    let (log, stored_target) = (partition.log(name), edited.position);
                    let appended_at = edited.times.shard;
                    let replacement = replacement.map(|it| {
                        (
                            it.bytes,
                            it.checksum(&log, stored_target).expect("only format 5 replaces"),
                        )
                    });
                    let (key, erasure) =
                        (keys::erasure(&log, stored_target), Erasure { appended_at, replacement });
                    let bytes = replacement.map_or(0, |it| it.0.len());
                    self.change().active.put_sized(&key, bytes, |out| erasure.encode(out));
                    self.put_log(partition, name, state);
                    let marker = match replacement {
                        None => RecordKind::Erasure(position),
                        Some((value, _)) => {
                            let replaced = ChangeKind::Replaced { position, value };
                            tell.tell(partition, name, version, replaced);
                            RecordKind::Replacement(position)
                        }
                    };
                    let own = Own { stored_target, ..Own::default() };
                    self.append(partition, name, marker, Value::NONE, own, tell);
                }
                (Change::AppendAt(value, _), Some(Step::Dated(times))) => {
                    let own = Own { times: Some(times), ..Own::default() };
                    self.append(partition, name, RecordKind::Data, value, own, tell);
                }
                (Change::DropLog, _) => {
                    self.put_log(partition, name, LogState::dropped_at(version));
                    tell.tell(partition, name, version, ChangeKind::LogDropped);
                }
                (Change::DropKeys, _) => {
                    self.drop_keys(partition, name);
                    tell.tell(partition, name, version, ChangeKind::KeysDropped);
                }
                (Change::DropPartition, _) => {
                    self.drop_partition(partition);
                    tell.tell(partition, &[], version, ChangeKind::PartitionDropped);
                }
                _ => unreachable!("each change that reads was planned a step"),
            }
        }
    }

    /// Makes a put or an append, and returns its version.
    #[inline]
    pub(super) fn change_blindly(
        &mut self,
        partition: Partition,
        name: &[u8],
        change: Change,
        tell: &mut Listener,
    ) -> u64 {
        self.header.counter += 1;
        match change {
            Change::Append(value) => {
                self.append(partition, name, RecordKind::Data, value, Own::default(), tell)
            }
            Change::Put(value, None) => self.put(partition, name, ShardTime::NEVER, value, tell),
            Change::Put(value, Some(ttl)) => {
                self.header.note_ttl(name, ttl);
                self.put(partition, name, self.header.expiry_after(ttl), value, tell);
            }
            _ => unreachable!("the others are planned"),
        }
        self.header.counter
    }

    #[inline]
    pub(super) fn put(
        &mut self,
        partition: Partition,
        name: &[u8],
        expiry: ShardTime,
        value: Value,
        tell: &mut Listener,
    ) {
        let key = partition.item(name);
        let item @ StoredItem { value, .. } =
            StoredItem::new(&key, self.header.counter, expiry, value);
        self.change().active.put_sized(&key, value.len(), |out| item.encode(out));
        tell.tell(partition, name, item.version, ChangeKind::Put { value, expiry });
    }

    #[inline]
    fn append(
        &mut self,
        partition: Partition,
        log: &[u8],
        kind: RecordKind,
        value: Value,
        own: Own,
        tell: &mut Listener,
    ) {
        let (position, now) = (self.header.counter, self.header.note_append(self.lag_ms()));
        let key = partition.record(log, position);
        let (value, checksum) =
            (value.bytes, value.checksum(keys::without_position(&key), position));
        let (shown, times) = (own.shown.unwrap_or(position), own.times.unwrap_or(now));
        let stored_target = own.stored_target;
        let record = Packed { position, shown, stored_target, times, kind, value, checksum };
        self.header.era = self.header.era.max(record.times.era);
        let write = |out: &mut Vec<u8>| record.encode_alone(Origin::Appended, out);
        self.change().active.put_sized(&key, value.len(), write);
        tell.tell(partition, log, position, ChangeKind::Appended(NewRecord(record)));
    }

    pub(super) fn put_log(&mut self, partition: Partition, name: &[u8], state: LogState) {
        self.put_log_and(partition, name, state, &[]);
    }

    #[inline]
    fn put_log_and(&mut self, partition: Partition, name: &[u8], state: LogState, rest: &[u8]) {
        if let Some(age) = state.max_age {
            self.header.lifetimes.get_or_insert_default().note_age(age);
        }
        self.change().active.put_mark(&partition.log(name), |out| {
            state.encode(out);
            out.extend_from_slice(rest);
        });
    }

    pub(crate) fn drop_partition(&mut self, partition: Partition) {
        self.drop_keys(partition, &[]);
        let version = self.header.counter;
        self.change().active.put_mark(&partition.logs_dropped(), |out| out.varint(version));
    }

    pub(crate) fn drop_keys(&mut self, partition: Partition, prefix: &[u8]) {
        let version = self.header.counter;
        self.header.last_drop = version;
        self.header.doubt_idle_streams();
        let buffer = &mut self.change().active;
        buffer.put_mark(&partition.keys_dropped(prefix), |out| out.varint(version));
        buffer.drops.insert(partition.item(prefix), version);
    }
}
