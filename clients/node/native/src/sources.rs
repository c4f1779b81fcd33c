//! Subscriptions and feeds. JavaScript asks for each batch, so one that is not read takes no more.

use flotilla_client::feed::{self, Kind};
use flotilla_client::{Changes, Error, Event, Subscriber};
use futures::FutureExt;
use napi::bindgen_prelude::{Buffer, Either3};
use napi_derive::napi;

use crate::outcomes::{KeyItem, Outcome, Record, buffer};

/// A batch ends with the event that takes it to either.
const BATCH_EVENTS: usize = 256;
const BATCH_BYTES: usize = 256 << 10;

pub enum Source {
    /// With an error that came after the events of the last batch.
    Events(Subscriber, Option<Error>),
    /// With whether it has yet to give a batch.
    Feed(Box<Changes>, bool),
}

/// Any event but a record or an item.
#[napi(object, object_from_js = false)]
#[derive(Default)]
pub struct Notice {
    pub kind: &'static str,
    pub before: Option<u64>,
    pub resume_from: Option<u64>,
    pub key: Option<Buffer>,
    pub prefix: Option<Buffer>,
}

#[napi(object, object_from_js = false)]
pub struct Change {
    pub kind: &'static str,
    pub partition: Buffer,
    pub token: u32,
    pub name: Buffer,
    pub version: u64,
    pub value: Buffer,
    pub time_ms: Option<f64>,
    pub scope: Option<Scope>,
}

#[napi(object, object_from_js = false)]
pub struct Scope {
    pub first_token: u32,
    pub last_token: u32,
    pub start_key: Buffer,
    pub end_key: Buffer,
    pub versions: Vec<u64>,
}

/// A cursor that has only this shard.
#[napi(object, object_from_js = false)]
pub struct Moved {
    pub shard: u32,
    pub cursor: Buffer,
}

impl Source {
    pub async fn next(&mut self) -> Result<Outcome, Error> {
        match self {
            Source::Events(subscriber, failure) => next_events(subscriber, failure).await,
            Source::Feed(feed, is_new) => next_changes(feed, is_new).await,
        }
    }
}

async fn next_events(
    subscriber: &mut Subscriber,
    failure: &mut Option<Error>,
) -> Result<Outcome, Error> {
    failure.take().map_or(Ok(()), Err)?;
    let (mut events, mut bytes, mut next) = (Vec::new(), 0, Some(subscriber.next().await));
    while let Some(result) = next {
        bytes += result.as_ref().map_or(0, Event::bytes);
        match result.or_else(|error| {
            if let Error::ForeignPosition { .. } = error {
                Ok(Event::Ended(error))
            } else {
                Err(error)
            }
        }) {
            Ok(event) => events.push(to_event(event)),
            Err(error) => {
                *failure = Some(error);
                break;
            }
        }
        let has_room = events.len() < BATCH_EVENTS && bytes < BATCH_BYTES;
        next = has_room.then(|| subscriber.next().now_or_never()).flatten();
    }
    Ok(Outcome::Events { events })
}

fn to_event(event: Event) -> Either3<Record, KeyItem, Notice> {
    let notice = |kind| Notice { kind, ..Notice::default() };
    Either3::C(match event {
        Event::Record(record) => return Either3::A(record.into()),
        Event::Item(item) => {
            let (key, value) = (buffer(item.key), buffer(item.value));
            return Either3::B(KeyItem { kind: "item", key, value, version: item.version });
        }
        Event::TrimmedBefore(before) => Notice { before: Some(before), ..notice("trimmed") },
        Event::Absent(key) => Notice { key: Some(buffer(key)), ..notice("absent") },
        Event::AbsentPrefix(prefix) => {
            Notice { prefix: Some(buffer(prefix)), ..notice("absentPrefix") }
        }
        Event::Reset => notice("reset"),
        Event::CaughtUp { .. } => notice("caughtUp"),
        Event::Ended(Error::ForeignPosition { resume_from }) => {
            Notice { resume_from: Some(resume_from), ..notice("rewound") }
        }
        Event::Ended(_) => unreachable!("a subscriber gives that as an error"),
    })
}

async fn next_changes(feed: &mut Changes, is_new: &mut bool) -> Result<Outcome, Error> {
    let batch = feed.next().await?;
    let moved = |(shard, position)| Moved {
        shard,
        cursor: feed.cursor().with_shards([(shard, position)].into()).to_bytes().into(),
    };
    Ok(Outcome::Changes {
        changes: batch.changes.into_iter().map(to_change).collect(),
        moved: batch.moved.into_iter().map(moved).collect(),
        shards_behind: batch.shards_behind,
        first_cursor: std::mem::take(is_new).then(|| feed.cursor().to_bytes().into()),
    })
}

fn to_change(
    feed::Change { kind, partition, token, name, version, value }: feed::Change,
) -> Change {
    let time_ms = if let Kind::Record(time) = kind { Some(time.0 as f64) } else { None };
    let (kind, kept) = match kind {
        Kind::Put => ("put", None),
        Kind::Deleted => ("deleted", None),
        Kind::KeysDropped => ("keysDropped", None),
        Kind::KeysKept(kept) => ("keysKept", Some(*kept)),
        Kind::Record(_) => ("record", None),
        Kind::Replaced => ("replaced", None),
        Kind::Erased => ("erased", None),
        Kind::Trimmed => ("trimmed", None),
        Kind::PartitionDropped => ("partitionDropped", None),
        Kind::Reset(tokens) => (
            "reset",
            Some(feed::Kept { tokens, start: "".into(), end: None, versions: Vec::new() }),
        ),
    };
    let scope = kept.map(|feed::Kept { tokens, start, end, versions }| Scope {
        first_token: tokens.first.0,
        last_token: tokens.last.0,
        start_key: buffer(start),
        end_key: buffer(end.unwrap_or_default()),
        versions,
    });
    let (partition, name, value) = (buffer(partition), buffer(name), buffer(value));
    Change { kind, partition, token: token.0, name, version, value, time_ms, scope }
}
