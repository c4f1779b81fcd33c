//! Makes the changes of a batch whose outcome is decided. Nothing here can fail.

use flotilla_types::codec::Encode;
use flotilla_types::{Effects, RecordKind, ShardTime};

use super::plan::{Step, Steps};
use super::{Appended, Listener};
use crate::Shard;
use crate::command::{Batch, Change};
use crate::keys::{self, Partition};
use crate::pack::{Origin, Packed};
use crate::values::{LogState, StoredItem};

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
                | Change::Erase(_) => steps.next(),
                _ => None,
            };
            match (change, step) {
                (Change::Delete, _) => self.change().active.delete(&partition.item(name)),
                (_, Some(Step::Expiry(expiry))) => {
                    let value = effect.counter.expect("an increment has a result").to_string();
                    self.put(partition, name, expiry, value.as_bytes());
                }
                (_, Some(Step::Log(None))) => {}
                (_, Some(Step::Log(Some(state)))) => self.put_log(partition, name, state),
                (Change::Erase(position), Some(Step::Erase(state, appended_at))) => {
                    let erasure = keys::erasure(&partition.log(name), position);
                    self.change().active.put(&erasure, |out| out.varint(appended_at.0));
                    self.put_log(partition, name, state);
                    self.append(partition, name, RecordKind::Erasure(position), &[], tell);
                }
                (Change::DropLog, _) => {
                    self.put_log(partition, name, LogState::dropped_at(version))
                }
                (Change::DropKeys, _) => self.drop_keys(partition, name),
                (Change::DropPartition, _) => {
                    self.drop_keys(partition, &[]);
                    let buffer = &mut self.change().active;
                    buffer.put_mark(&partition.logs_dropped(), |out| out.varint(version));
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
            Change::Append(value) => self.append(partition, name, RecordKind::Data, value, tell),
            Change::Put(value, None) => self.put(partition, name, ShardTime::NEVER, value),
            Change::Put(value, Some(ttl)) => {
                self.header.lifetimes.get_or_insert_default().note_ttl(ttl, self.header.time);
                self.put(partition, name, self.header.expiry_after(ttl), value);
            }
            _ => unreachable!("the others are planned"),
        }
        self.header.counter
    }

    #[inline]
    fn put(&mut self, partition: Partition, name: &[u8], expiry: ShardTime, value: &[u8]) {
        let item = StoredItem { version: self.header.counter, expiry, value };
        self.change().active.put_sized(&partition.item(name), value.len(), |out| item.encode(out));
    }

    #[inline]
    fn append(
        &mut self,
        partition: Partition,
        log: &[u8],
        kind: RecordKind,
        value: &[u8],
        tell: &mut Listener,
    ) {
        let (position, times) = (self.header.counter, self.header.note_append());
        let record = Packed { position, times, kind, value };
        let key = partition.record(log, position);
        let write = |out: &mut Vec<u8>| record.encode_alone(Origin::Appended, out);
        self.change().active.put_sized(&key, value.len(), write);
        tell(&Appended { partition: partition.name, log, record });
    }

    fn put_log(&mut self, partition: Partition, name: &[u8], state: LogState) {
        if let Some(age) = state.max_age {
            self.header.lifetimes.get_or_insert_default().note_age(age);
        }
        self.change().active.put_mark(&partition.log(name), |out| state.encode(out));
    }

    fn drop_keys(&mut self, partition: Partition, prefix: &[u8]) {
        let version = self.header.counter;
        self.header.last_drop = version;
        let buffer = &mut self.change().active;
        buffer.put_mark(&partition.keys_dropped(prefix), |out| out.varint(version));
        buffer.drops.insert(partition.item(prefix), version);
    }
}
