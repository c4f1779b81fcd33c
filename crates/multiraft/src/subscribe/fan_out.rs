//! Turns each change into notices for the streams that want it, within one turn's room.
//!
//! A batch of thousands of changes may meet thousands of subscriptions, and their sessions hear only after
//! the turn. So each row that a change reaches is paid for here, which bounds the turn's time and memory.
//! A row that cannot pay is ended before the next change, so what it has been told has no gap.

use std::cell::LazyCell;
use std::sync::Arc;

use bytes::Bytes;
use flotilla_shard::{Change, ChangeKind};
use flotilla_types::{Event, Item, RecordKind, Target};
use smallvec::smallvec;

use super::registry::Streams;
use super::table::{Kind, Rows, Table};
use super::{Changes, Notice};
use crate::Config;

/// More would make a worker's turn long, however much memory the node has.
const MOST_BYTES: usize = 32 << 20;
/// What a stream has in each turn, on all workers together, whatever others have taken.
const OWN_BYTES: usize = 8 << 10;
/// A search for a key's prefixes may meet so many other watches for free. Each further one pays this.
const FREE_DETOURS: usize = 8;
const DETOUR_BYTES: usize = 1 << 10;

/// One change, on its way to its partition's rows.
pub(super) struct FanOut<'a> {
    table: &'a Table,
    rows: Rows<'a>,
    streams: &'a mut Streams,
    /// For all streams, and for each beyond that.
    room_bytes: usize,
    own_bytes: usize,
    unpaid: Vec<u32>,
}

impl FanOut<'_> {
    /// Returns the rows that must be ended. The others all share one copy of a value.
    pub fn run(change: &Change, table: &Table, streams: &mut Streams, config: &Config) -> Vec<u32> {
        let Change { token, partition, kind, .. } = *change;
        if matches!(kind, ChangeKind::Put { .. } | ChangeKind::Deleted) && !table.has_watches() {
            return Vec::new();
        }
        let Some(rows) = table.of_partition(token, partition) else { return Vec::new() };
        let room_bytes = MOST_BYTES.min(config.fan_out_bytes / config.workers.get());
        let own_bytes = room_bytes.min(OWN_BYTES / config.workers.get());
        let mut this = FanOut { table, rows, streams, room_bytes, own_bytes, unpaid: Vec::new() };
        this.tell_all(change);
        this.unpaid
    }

    fn tell_all(&mut self, &Change { name, version, kind, .. }: &Change) {
        let (rows, copy) = (self.rows, Bytes::copy_from_slice);
        match kind {
            ChangeKind::Appended(new) => {
                let record = LazyCell::new(|| Arc::new(Event::Record(new.to_record())));
                rows.named(Kind::Log, name).for_each(|it| self.tell_record(it, &record));
            }
            // Whatever it removes has been delivered, or is on its way.
            ChangeKind::Trimmed { .. } => {}
            // They learn of it from its marker.
            ChangeKind::Replaced { .. } => {}
            ChangeKind::LogDropped => self.tell_drop(rows.named(Kind::Log, name), version),
            // Only their cursors say which of its old positions they have been given.
            ChangeKind::LogRestored => self.unpaid.extend(rows.named(Kind::Log, name)),
            ChangeKind::Put { value, expiry } => self.tell_watches(name, || {
                Event::Item(Item { key: copy(name), value: copy(value), version, expiry })
            }),
            ChangeKind::Deleted => self.tell_watches(name, || Event::Absent(copy(name))),
            ChangeKind::KeysDropped => self.tell_keys_dropped(name),
            ChangeKind::PartitionDropped => {
                self.tell_drop(rows.starting_with(Kind::Log, &[]), version);
                self.tell_keys_dropped(&[]);
            }
        }
    }

    fn tell_watches(&mut self, key: &[u8], make: impl Fn() -> Event) {
        let event = LazyCell::new(|| Arc::new(make()));
        self.rows.named(Kind::Key, key).for_each(|it| self.tell_shared(it, &event));
        self.tell_prefixes_of(key, || &event);
    }

    fn tell_prefixes_of<'e>(&mut self, key: &[u8], event: impl Fn() -> &'e Arc<Event>) {
        let mut detours = 0;
        for found in self.rows.of_prefixes(key) {
            match found {
                Ok(number) => self.tell_shared(number, event()),
                Err(_) if detours < FREE_DETOURS => detours += 1,
                Err(number) => _ = self.pay(number, DETOUR_BYTES),
            }
        }
    }

    fn tell_keys_dropped(&mut self, prefix: &[u8]) {
        let absences: [(_, fn(_) -> _); 2] =
            [(Kind::Key, Event::Absent), (Kind::Prefix, Event::AbsentPrefix)];
        for (kind, absence) in absences {
            for number in self.rows.starting_with(kind, prefix) {
                let row = self.table.row(number);
                if self.pay(number, size_of::<Notice>() + row.name().len()) {
                    let event = absence(Bytes::copy_from_slice(row.name()));
                    self.streams
                        .tell(row.stream, Notice::Event(smallvec![row.id], row.shard, event));
                }
            }
        }
        if let Some((_, shorter)) = prefix.split_last() {
            let event = Arc::new(Event::AbsentPrefix(Bytes::copy_from_slice(prefix)));
            self.tell_prefixes_of(shorter, || &event);
        }
    }

    #[inline]
    fn tell_record(&mut self, number: u32, event: &Arc<Event>) {
        let Event::Record(record) = &**event else { unreachable!("it was appended") };
        let row = self.table.row(number);
        if let Some(position) = record.kind.target() {
            if !self.pay(number, size_of::<Notice>()) {
                return;
            }
            self.streams.tell(row.stream, Notice::Edited { id: row.id, position });
        }
        let is_wanted =
            record.kind == RecordKind::Data || row.target == Target::Log { edits: true };
        match is_wanted && record.position > row.after {
            true => self.tell_shared(number, event),
            false => _ = self.pay(number, Changes::ID_BYTES),
        }
    }

    fn tell_drop(&mut self, numbers: impl Iterator<Item = u32>, version: u64) {
        let event = Arc::new(Event::TrimmedBefore(version));
        for number in numbers {
            match version - 1 > self.table.row(number).after {
                true => self.tell_shared(number, &event),
                false => _ = self.pay(number, Changes::ID_BYTES),
            }
        }
    }

    #[inline]
    fn tell_shared(&mut self, number: u32, event: &Arc<Event>) {
        let row = self.table.row(number);
        let bytes = match self.streams.last_changes(row.stream, row.shard) {
            Some(changes) if changes.ends_with(event) => Changes::ID_BYTES,
            Some(_) => Changes::ID_BYTES + Changes::EVENT_BYTES,
            None => size_of::<Notice>(),
        };
        if !self.pay(number, bytes) {
            return;
        }
        if let Some(changes) = self.streams.last_changes(row.stream, row.shard) {
            return changes.push(row.id, event);
        }
        let mut changes = Changes::default();
        changes.push(row.id, event);
        self.streams.tell(row.stream, Notice::Changes(row.shard, changes));
    }

    #[inline]
    fn pay(&mut self, number: u32, bytes: usize) -> bool {
        let (by_all, by_stream) = self.streams.spend(self.table.row(number).stream, bytes);
        let has_room = by_all <= self.room_bytes || by_stream <= self.own_bytes;
        self.unpaid.extend((!has_room).then_some(number));
        has_room
    }
}
