//! Writes what Java's `flotilla.Outcome` and Node's `decode.ts` read.

use bytes::BufMut;
use flotilla_client::feed::{Change, Kept, Kind};
use flotilla_client::{Answer, Error, Event, Group, GroupDefinition, Item, Record, RecordKind};

use crate::{Failure, FeedBatch, Outcome};

struct Out<'a>(&'a mut Vec<u8>);

/// The job's id, and then its outcome as a blob.
pub fn encode(out: &mut Vec<u8>, id: u32, outcome: Outcome) {
    out.put_u32(id);
    Out(out).framed(outcome);
}

impl Out<'_> {
    fn byte(&mut self, value: impl Into<u8>) -> &mut Self {
        self.0.put_u8(value.into());
        self
    }

    fn int(&mut self, value: u32) -> &mut Self {
        self.0.put_u32(value);
        self
    }

    fn long(&mut self, value: u64) -> &mut Self {
        self.0.put_u64(value);
        self
    }

    fn blob(&mut self, bytes: impl AsRef<[u8]>) -> &mut Self {
        self.int(bytes.as_ref().len() as u32).0.put_slice(bytes.as_ref());
        self
    }

    fn optional<T>(&mut self, value: Option<T>, write: fn(&mut Self, T) -> &mut Self) -> &mut Self {
        self.byte(value.is_some());
        value.into_iter().fold(self, write)
    }

    fn list<T>(
        &mut self,
        items: impl IntoIterator<Item = T, IntoIter: ExactSizeIterator>,
        write: fn(&mut Self, T) -> &mut Self,
    ) -> &mut Self {
        let items = items.into_iter();
        self.int(items.len() as u32);
        items.fold(self, write)
    }

    fn framed(&mut self, outcome: Outcome) -> &mut Self {
        let start = self.int(0).0.len();
        let length = (self.outcome(outcome).0.len() - start) as u32;
        self.0[start - size_of::<u32>()..start].copy_from_slice(&length.to_be_bytes());
        self
    }

    fn outcome(&mut self, outcome: Outcome) -> &mut Self {
        self.byte(match outcome {
            Outcome::Failed(_) => 0,
            Outcome::Opened => 1,
            Outcome::Written(_) => 2,
            Outcome::Answer(Answer::Item(_)) => 3,
            Outcome::Answer(Answer::Scan(_)) => 4,
            Outcome::Answer(Answer::Log(_)) => 5,
            Outcome::Answer(Answer::Names(_)) => 6,
            Outcome::Many(_) => 7,
            Outcome::Events(_) => 8,
            Outcome::Changes(_) => 9,
            Outcome::Work(..) => 10,
            Outcome::Flag(_) => 11,
            Outcome::Groups(_) => 12,
        });
        match outcome {
            Outcome::Failed(failure) => self.failure(failure),
            Outcome::Opened => self,
            Outcome::Written(written) => self.list(written.effects, |out, it| {
                out.long(it.version).optional(it.counter.map(|it| it as u64), Out::long)
            }),
            Outcome::Answer(Answer::Item(item)) => self.optional(item, Out::item),
            Outcome::Answer(Answer::Scan(page)) => {
                self.list(page.items, Out::item).optional(page.next, Out::blob)
            }
            Outcome::Answer(Answer::Log(page)) => (self.list(page.records, Out::record))
                .long(page.trimmed_before.unwrap_or(0))
                .byte(page.more)
                .long(page.end.unwrap_or(0)),
            Outcome::Answer(Answer::Names(page)) => {
                self.list(page.names, Out::blob).optional(page.next, Out::blob)
            }
            Outcome::Many(all) => self.list(all, Out::framed),
            Outcome::Events(events) => self.list(events, Out::event),
            Outcome::Changes(FeedBatch { changes, moved, shards_behind, whole_cursor }) => self
                .list(changes, Out::change)
                .list(moved, |out, (shard, cursor)| out.int(shard).blob(cursor))
                .int(shards_behind)
                .optional(whole_cursor, Out::blob),
            Outcome::Work(number, changes) => self.int(number).list(changes, Out::change),
            Outcome::Flag(value) => self.byte(value),
            Outcome::Groups(all) => self.list(all, Out::group),
        }
    }

    fn failure(&mut self, it: Failure) -> &mut Self {
        (self.blob(it.reason).blob(it.message).byte(it.outcome_unknown))
            .optional(it.request_id.map(|id| id.0), Out::blob)
            .optional(it.guard, Out::int)
            .optional(it.step, Out::int)
            .optional(it.version, Out::long)
            .optional(it.limit, Out::blob)
            .optional(it.resume_from, Out::long)
    }

    fn group(&mut self, Group { name, definition, members, lag_ms }: Group) -> &mut Self {
        let GroupDefinition { prefix, log, .. } = definition.unwrap_or_default();
        self.blob(name).blob(prefix).optional(log, Out::blob).long(lag_ms);
        self.list(members, |out, it| {
            out.blob(it.name).int(it.node).list(it.slices, Out::int).byte(it.busy)
        })
    }

    fn item(&mut self, item: Item) -> &mut Self {
        self.blob(item.key).blob(item.value).long(item.version)
    }

    fn record(&mut self, Record { position, time, kind, value }: Record) -> &mut Self {
        let tag: u8 = match kind {
            RecordKind::Data => 0,
            RecordKind::Erased => 1,
            RecordKind::Erasure(_) => 2,
            RecordKind::Replacement(_) => 3,
        };
        self.byte(tag).long(position).blob(value).long(time.0).optional(kind.target(), Out::long)
    }

    fn event(&mut self, event: Event) -> &mut Self {
        match event {
            Event::Record(record) => self.byte(0).record(record),
            Event::TrimmedBefore(before) => self.byte(1).long(before),
            Event::Ended(Error::ForeignPosition { resume_from }) => self.byte(2).long(resume_from),
            Event::Ended(_) => unreachable!("a subscriber gives that as an error"),
            Event::Item(item) => self.byte(3).item(item),
            Event::Absent(key) => self.byte(4).blob(key),
            Event::AbsentPrefix(prefix) => self.byte(5).blob(prefix),
            Event::Reset => self.byte(6),
            Event::CaughtUp { .. } => self.byte(7),
        }
    }

    fn change(
        &mut self,
        Change { kind, partition, token, name, version, value }: Change,
    ) -> &mut Self {
        let time = if let Kind::Record(time) = kind { Some(time.0) } else { None };
        let (tag, kept): (u8, _) = match kind {
            Kind::Put => (0, None),
            Kind::Deleted => (1, None),
            Kind::KeysDropped => (2, None),
            Kind::KeysKept(kept) => (3, Some(*kept)),
            Kind::Record(_) => (4, None),
            Kind::Replaced => (5, None),
            Kind::Erased => (6, None),
            Kind::Trimmed => (7, None),
            Kind::PartitionDropped => (8, None),
            Kind::Missed => (10, None),
            Kind::Reset(tokens) => {
                (9, Some(Kept { tokens, start: "".into(), end: None, versions: Vec::new() }))
            }
        };
        self.byte(tag).blob(partition).long(token.0.into()).blob(name).long(version).blob(value);
        self.optional(time, Out::long).optional(
            kept,
            |out, Kept { tokens, start, end, versions }| {
                out.long(tokens.first.0.into()).long(tokens.last.0.into());
                out.blob(start).optional(end, Out::blob).list(versions, Out::long)
            },
        )
    }
}
