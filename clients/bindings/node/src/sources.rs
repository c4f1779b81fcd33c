//! The events of subscriptions, the changes of feeds, and groups, as JavaScript gets them.

use flotilla_client::feed::{self, Kind};
use flotilla_client::{self as client, Error, Event, GroupDefinition, GroupMember};
use napi::bindgen_prelude::{Buffer, Either3};
use napi_derive::napi;

use crate::outcomes::{KeyItem, Record, buffer};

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

#[napi(object, object_from_js = false)]
pub struct Group {
    pub name: String,
    pub prefix: Buffer,
    pub log: Option<Buffer>,
    pub lag_ms: f64,
    pub members: Vec<Member>,
}

#[napi(object, object_from_js = false)]
pub struct Member {
    pub name: String,
    pub node: u32,
    pub slices: Vec<u32>,
    pub busy: bool,
}

pub fn to_group(client::Group { name, definition, members, lag_ms }: client::Group) -> Group {
    let GroupDefinition { prefix, log, .. } = definition.unwrap_or_default();
    let member = |GroupMember { name, node, slices, busy }| Member { name, node, slices, busy };
    let members = members.into_iter().map(member).collect();
    Group { name, prefix: buffer(prefix), log: log.map(buffer), lag_ms: lag_ms as f64, members }
}

pub fn to_event(event: Event) -> Either3<Record, KeyItem, Notice> {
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

pub fn to_change(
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
        Kind::Missed => ("missed", None),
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
