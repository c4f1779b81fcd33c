//! What JavaScript is told. Items, records, events and changes reach the user as they are here.

use bytes::Bytes;
use flotilla_client::{self as client, Answer, Error, RecordKind, RequestId, Written};
use flotilla_proto::v1;
use napi::bindgen_prelude::{Buffer, Either3};
use napi_derive::napi;

use crate::sources::{Change, Moved, Notice};

#[napi(object, object_from_js = false)]
pub struct Ended {
    pub id: u32,
    pub outcome: Outcome,
}

#[napi(object_from_js = false)]
pub enum Outcome {
    Failed {
        failure: Failure,
    },
    Opened {
        source: u32,
    },
    Written {
        effects: Vec<Effect>,
    },
    Item {
        item: Option<Item>,
    },
    Keys {
        items: Vec<Item>,
        next: Option<Buffer>,
    },
    Log {
        records: Vec<Record>,
        trimmed_before: u64,
        more: bool,
        end: u64,
    },
    Names {
        names: Vec<Buffer>,
        next: Option<Buffer>,
    },
    Many {
        outcomes: Vec<Outcome>,
    },
    Events {
        events: Vec<Either3<Record, KeyItem, Notice>>,
    },
    Changes {
        changes: Vec<Change>,
        moved: Vec<Moved>,
        shards_behind: u32,
        first_cursor: Option<Buffer>,
    },
}

#[napi(object, object_from_js = false)]
pub struct Effect {
    pub version: u64,
    pub counter: Option<i128>,
}

#[napi(object, object_from_js = false)]
pub struct Item {
    pub key: Buffer,
    pub value: Buffer,
    pub version: u64,
}

/// An item as a watch gives it.
#[napi(object, object_from_js = false)]
pub struct KeyItem {
    pub kind: &'static str,
    pub key: Buffer,
    pub value: Buffer,
    pub version: u64,
}

#[napi(object, object_from_js = false)]
pub struct Record {
    pub kind: &'static str,
    pub position: u64,
    pub value: Buffer,
    pub time_ms: f64,
    pub target: Option<u64>,
}

#[napi(object, object_from_js = false)]
#[derive(Default)]
pub struct Failure {
    pub reason: &'static str,
    pub message: String,
    pub outcome_unknown: bool,
    pub request_id: Option<String>,
    pub guard: Option<u32>,
    pub version: Option<u64>,
    pub limit: Option<&'static str>,
    pub resume_from: Option<u64>,
}

pub fn buffer(bytes: Bytes) -> Buffer {
    bytes.to_vec().into()
}

impl Failure {
    /// One that no node gave.
    pub fn local(reason: &'static str, message: &str) -> Failure {
        Failure { reason, message: message.into(), ..Failure::default() }
    }

    pub fn in_doubt(self) -> Failure {
        Failure { outcome_unknown: true, ..self }
    }

    /// For the write with that id, or with none for a job that has no outcome to doubt.
    pub fn of(self, write: Option<RequestId>) -> Failure {
        let (outcome_unknown, request_id) =
            (self.outcome_unknown && write.is_some(), write.map(|it| it.to_string()));
        Failure { outcome_unknown, request_id, ..self }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Failure {
        let reason = v1::Error::from(error.clone()).reason().as_str_name();
        let plain = Failure {
            outcome_unknown: error.is_outcome_unknown(),
            ..Failure::local(reason, &error.to_string())
        };
        match error {
            Error::GuardFailed { guard, version } => {
                Failure { guard: Some(guard), version: version.or(Some(0)), ..plain }
            }
            Error::Overloaded(limit) => Failure { limit: Some(limit.name()), ..plain },
            Error::ForeignPosition { resume_from } => {
                Failure { resume_from: Some(resume_from), ..plain }
            }
            _ => plain,
        }
    }
}

impl From<Failure> for Outcome {
    fn from(failure: Failure) -> Outcome {
        Outcome::Failed { failure }
    }
}

impl From<Written> for Outcome {
    fn from(written: Written) -> Outcome {
        let effect = |it: client::Effect| Effect {
            version: it.version,
            counter: it.counter.map(Into::into),
        };
        Outcome::Written { effects: written.effects.into_iter().map(effect).collect() }
    }
}

impl From<Answer> for Outcome {
    fn from(answer: Answer) -> Outcome {
        match answer {
            Answer::Item(item) => Outcome::Item { item: item.map(Item::from) },
            Answer::Scan(page) => Outcome::Keys {
                items: page.items.into_iter().map(Item::from).collect(),
                next: page.next.map(buffer),
            },
            Answer::Log(page) => Outcome::Log {
                records: page.records.into_iter().map(Record::from).collect(),
                trimmed_before: page.trimmed_before.unwrap_or(0),
                more: page.more,
                end: page.end.unwrap_or(0),
            },
            Answer::Names(page) => Outcome::Names {
                names: page.names.into_iter().map(buffer).collect(),
                next: page.next.map(buffer),
            },
        }
    }
}

impl From<client::Item> for Item {
    fn from(item: client::Item) -> Item {
        Item { key: buffer(item.key), value: buffer(item.value), version: item.version }
    }
}

impl From<client::Record> for Record {
    fn from(client::Record { position, time, kind, value }: client::Record) -> Record {
        let name = match kind {
            RecordKind::Data => "data",
            RecordKind::Erased => "erased",
            RecordKind::Erasure(_) => "erasure",
            RecordKind::Replacement(_) => "replacement",
        };
        Record {
            kind: name,
            position,
            value: buffer(value),
            time_ms: time.0 as f64,
            target: kind.target(),
        }
    }
}
