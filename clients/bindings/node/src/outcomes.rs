//! What JavaScript is told. Items, records, events and changes reach the user as they are here.

use bytes::Bytes;
use flotilla_client::{self as client, Answer, RecordKind, Written};
use flotilla_jobs::{self as jobs, FeedBatch};
use napi::bindgen_prelude::{Buffer, Either3};
use napi_derive::napi;

use crate::sources::{Change, Group, Moved, Notice, to_change, to_event, to_group};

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
        whole_cursor: Option<Buffer>,
    },
    Work {
        batch: u32,
        changes: Vec<Change>,
    },
    Flag {
        value: bool,
    },
    Groups {
        groups: Vec<Group>,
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
pub struct Failure {
    pub reason: &'static str,
    pub message: String,
    pub outcome_unknown: bool,
    pub request_id: Option<String>,
    pub guard: Option<u32>,
    pub step: Option<u32>,
    pub version: Option<u64>,
    pub limit: Option<&'static str>,
    pub resume_from: Option<u64>,
}

pub fn buffer(bytes: Bytes) -> Buffer {
    bytes.to_vec().into()
}

impl From<jobs::Failure> for Failure {
    fn from(failure: jobs::Failure) -> Failure {
        let jobs::Failure {
            reason, outcome_unknown, guard, step, version, limit, resume_from, ..
        } = failure;
        let (message, request_id) = (failure.message, failure.request_id.map(|it| it.to_string()));
        Failure {
            reason,
            message,
            outcome_unknown,
            request_id,
            guard,
            step,
            version,
            limit,
            resume_from,
        }
    }
}

impl Outcome {
    pub fn of(id: u32, outcome: jobs::Outcome) -> Outcome {
        match outcome {
            jobs::Outcome::Failed(failure) => Outcome::Failed { failure: failure.into() },
            jobs::Outcome::Opened => Outcome::Opened { source: id },
            jobs::Outcome::Written(written) => written.into(),
            jobs::Outcome::Answer(answer) => answer.into(),
            jobs::Outcome::Many(all) => {
                Outcome::Many { outcomes: all.into_iter().map(|it| Outcome::of(id, it)).collect() }
            }
            jobs::Outcome::Events(all) => {
                Outcome::Events { events: all.into_iter().map(to_event).collect() }
            }
            jobs::Outcome::Work(batch, all) => {
                Outcome::Work { batch, changes: all.into_iter().map(to_change).collect() }
            }
            jobs::Outcome::Flag(value) => Outcome::Flag { value },
            jobs::Outcome::Groups(all) => {
                Outcome::Groups { groups: all.into_iter().map(to_group).collect() }
            }
            jobs::Outcome::Changes(FeedBatch { changes, moved, shards_behind, whole_cursor }) => {
                let shard =
                    |(shard, cursor): (u32, Vec<u8>)| Moved { shard, cursor: cursor.into() };
                Outcome::Changes {
                    changes: changes.into_iter().map(to_change).collect(),
                    moved: moved.into_iter().map(shard).collect(),
                    shards_behind,
                    whole_cursor: whole_cursor.map(Buffer::from),
                }
            }
        }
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
