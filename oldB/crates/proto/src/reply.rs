//! Replies.

use bytes::Bytes;
use flotilla_types::{
    Answer, Effect, Error, Item, LogPage, NamePage, NodeId, Record, RecordKind, ScanPage, ShardId,
    WallTime, Written,
};

use crate::v1::record::Kind;
use crate::v1::{self, reply};

/// Any successful reply on the stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Response {
    Written(Written),
    /// The item of a get has an empty `key`: the reply does not repeat it.
    Answer(Answer),
}

impl v1::Reply {
    /// `result` is a [`Written`], an [`Answer`] or an [`Error`].
    pub fn new(tag: u64, result: impl Into<reply::Result>) -> v1::Reply {
        v1::Reply { tag, result: Some(result.into()) }
    }
}

impl From<Written> for reply::Result {
    fn from(written: Written) -> reply::Result {
        Self::Write(written.into())
    }
}

impl From<Answer> for reply::Result {
    fn from(answer: Answer) -> reply::Result {
        match answer {
            Answer::Item(item) => Self::Get(item.into()),
            Answer::Scan(page) => Self::Scan(page.into()),
            Answer::Log(page) => Self::Read(page.into()),
            Answer::Names(page) => Self::List(page.into()),
        }
    }
}

impl From<Error> for reply::Result {
    fn from(error: Error) -> reply::Result {
        Self::Error(error.into())
    }
}

impl TryFrom<reply::Result> for Response {
    type Error = Error;

    fn try_from(result: reply::Result) -> Result<Response, Error> {
        Ok(match result {
            reply::Result::Write(write) => Response::Written(write.into()),
            reply::Result::Get(get) => Response::Answer(Answer::Item(get.into())),
            reply::Result::Scan(scan) => Response::Answer(Answer::Scan(scan.into())),
            reply::Result::Read(read) => Response::Answer(Answer::Log(read.into())),
            reply::Result::List(list) => Response::Answer(Answer::Names(list.into())),
            reply::Result::Error(error) => return Err(error.into()),
        })
    }
}

impl From<Written> for v1::WriteReply {
    fn from(written: Written) -> v1::WriteReply {
        let to_wire = |&Effect { version, counter }| v1::Effect { version, counter };
        let last = written.effects.last().map(to_wire).unwrap_or_default();
        let listed = if written.effects.len() > 1 { &written.effects[..] } else { &[] };
        v1::WriteReply {
            version: last.version,
            counter: last.counter,
            effects: listed.iter().map(to_wire).collect(),
            shard: written.shard.0,
            term: written.term,
            leader: written.leader.0,
        }
    }
}

impl From<v1::WriteReply> for Written {
    fn from(reply: v1::WriteReply) -> Written {
        let effects = if reply.effects.is_empty() {
            [Effect { version: reply.version, counter: reply.counter }].into()
        } else {
            let from_wire = |v1::Effect { version, counter }| Effect { version, counter };
            reply.effects.into_iter().map(from_wire).collect()
        };
        Written {
            effects,
            shard: ShardId(reply.shard),
            term: reply.term,
            leader: NodeId(reply.leader),
        }
    }
}

impl From<Option<Item>> for v1::GetReply {
    fn from(item: Option<Item>) -> v1::GetReply {
        item.map(|Item { value, version, .. }| v1::GetReply { found: true, value, version })
            .unwrap_or_default()
    }
}

impl From<v1::GetReply> for Option<Item> {
    fn from(v1::GetReply { found, value, version }: v1::GetReply) -> Option<Item> {
        found.then(|| Item::new(Bytes::new(), value, version))
    }
}

impl From<Item> for v1::Item {
    fn from(Item { key, value, version, .. }: Item) -> v1::Item {
        v1::Item { key, value, version }
    }
}

impl From<v1::Item> for Item {
    fn from(v1::Item { key, value, version }: v1::Item) -> Item {
        Item::new(key, value, version)
    }
}

impl From<ScanPage> for v1::ScanReply {
    fn from(page: ScanPage) -> v1::ScanReply {
        v1::ScanReply { items: page.items.into_iter().map(Into::into).collect(), next: page.next }
    }
}

impl From<v1::ScanReply> for ScanPage {
    fn from(reply: v1::ScanReply) -> ScanPage {
        ScanPage { items: reply.items.into_iter().map(Into::into).collect(), next: reply.next }
    }
}

impl From<LogPage> for v1::ReadReply {
    fn from(page: LogPage) -> v1::ReadReply {
        v1::ReadReply {
            records: page.records.into_iter().map(Into::into).collect(),
            trimmed_before: page.trimmed_before.unwrap_or(0),
            more: page.more,
            end: page.end,
        }
    }
}

impl From<v1::ReadReply> for LogPage {
    fn from(reply: v1::ReadReply) -> LogPage {
        LogPage {
            records: reply.records.into_iter().map(Into::into).collect(),
            trimmed_before: (reply.trimmed_before != 0).then_some(reply.trimmed_before),
            more: reply.more,
            end: reply.end,
        }
    }
}

impl From<NamePage> for v1::ListReply {
    fn from(NamePage { names, next }: NamePage) -> v1::ListReply {
        v1::ListReply { names, next }
    }
}

impl From<v1::ListReply> for NamePage {
    fn from(v1::ListReply { names, next }: v1::ListReply) -> NamePage {
        NamePage { names, next }
    }
}

impl From<Record> for v1::Record {
    fn from(Record { position, time, kind, value }: Record) -> v1::Record {
        let (kind, target) = match kind {
            RecordKind::Data => (Kind::Data, 0),
            RecordKind::Erased => (Kind::Erased, 0),
            RecordKind::Erasure(target) => (Kind::Erasure, target),
            RecordKind::Replacement(target) => (Kind::Replacement, target),
        };
        v1::Record { position, value, time_ms: time.0, kind: kind.into(), target }
    }
}

impl From<v1::Record> for Record {
    fn from(v1::Record { position, value, time_ms, kind, target }: v1::Record) -> Record {
        let kind = match Kind::try_from(kind) {
            Ok(Kind::Data) => RecordKind::Data,
            // One from a newer node is at least no data.
            Ok(Kind::Erased) | Err(_) => RecordKind::Erased,
            Ok(Kind::Erasure) => RecordKind::Erasure(target),
            Ok(Kind::Replacement) => RecordKind::Replacement(target),
        };
        Record { position, time: WallTime(time_ms), kind, value }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_acknowledgement_keeps_one_effect_for_each_mutation() {
        let effects =
            [Effect { version: 4, counter: Some(0) }, Effect { version: 5, counter: None }];
        for effects in [&effects[..1], &effects] {
            let written =
                Written { effects: effects.into(), shard: ShardId(3), term: 2, leader: NodeId(1) };
            assert_eq!(Written::from(v1::WriteReply::from(written.clone())), written);
        }
    }

    #[test]
    fn an_empty_value_is_not_an_absent_key() {
        for item in [None, Some(Item::new(Bytes::new(), Bytes::new(), 1))] {
            let wire = reply::Result::from(Answer::Item(item.clone()));
            assert_eq!(wire.try_into(), Ok(Response::Answer(Answer::Item(item))));
        }
    }
}
