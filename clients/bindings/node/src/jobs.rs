//! What JavaScript asks for. It has checked each value's type and range.

use std::time::Duration;

use bytes::Bytes;
use flotilla_client::{
    self as client, Condition, Error, GroupOptions, Guard, LogRange, RequestId, WallTime,
};
use flotilla_jobs::{Task, Word};
use napi::Either;
use napi::bindgen_prelude::{BigInt, Buffer};
use napi_derive::napi;

type Data = Either<String, Buffer>;

#[napi(object, object_to_js = false)]
pub struct Job {
    pub id: u32,
    pub may_abort: bool,
    pub work: Work,
}

#[napi(object, object_to_js = false)]
pub struct Settings {
    pub timeout_ms: f64,
    pub tls_ca: Option<String>,
    pub tls_cert: Option<String>,
    pub tls_key: Option<String>,
    pub token: Option<String>,
}

#[napi(object_to_js = false)]
pub enum Work {
    Connect {
        addrs: Vec<String>,
        settings: Settings,
    },
    Write {
        write: Write,
    },
    WriteMany {
        writes: Vec<Write>,
    },
    Read {
        query: Query,
    },
    ReadMany {
        queries: Vec<Query>,
    },
    Follow {
        partition: Data,
        log: Data,
        from: BigInt,
        edits: bool,
    },
    Watch {
        partition: Data,
        key: Data,
        is_prefix: bool,
    },
    Feed {
        cursor: Option<Data>,
        prefix: Data,
        slice: u32,
        slices: u32,
        awaits_expiry: bool,
    },
    Next {
        source: u32,
    },
    Join {
        group: String,
        prefix: Data,
        log: Option<Data>,
        from_now: bool,
        batch_bytes: u32,
        member: String,
    },
    Acknowledge {
        source: u32,
        batch: u32,
    },
    Renew {
        source: u32,
        batch: u32,
    },
    Leave {
        source: u32,
    },
    Groups {},
    ResetGroup {
        group: String,
        from_now: bool,
    },
    DeleteGroup {
        group: String,
    },
}

#[napi(object, object_to_js = false)]
pub struct Write {
    pub partition: Data,
    pub guards: Vec<Check>,
    pub mutations: Vec<Mutation>,
    pub request_id: Option<String>,
}

#[napi(object_to_js = false)]
pub enum Check {
    /// 0 means that the key must be absent.
    Version {
        key: Data,
        version: BigInt,
    },
    Exists {
        key: Data,
    },
    Below {
        key: Data,
        bound: BigInt,
    },
    LogEndsAt {
        log: Data,
        position: BigInt,
    },
}

#[napi(object_to_js = false)]
pub enum Mutation {
    Put { key: Data, value: Data, ttl_ms: Option<f64> },
    Delete { key: Data },
    Increment { key: Data, delta: BigInt },
    Append { log: Data, record: Data, time_ms: Option<f64> },
    Trim { log: Data, before: BigInt },
    SetMaxAge { log: Data, max_age_ms: f64 },
    Erase { log: Data, position: BigInt },
    Replace { log: Data, position: BigInt, record: Data },
    DropLog { log: Data },
    DropKeys { prefix: Data },
    DropPartition {},
}

#[napi(object_to_js = false)]
pub enum Query {
    Get {
        partition: Data,
        key: Data,
    },
    Scan {
        partition: Data,
        prefix: Data,
        start: Data,
        end: Option<Data>,
        reverse: bool,
        limit: u32,
    },
    ReadLog {
        partition: Data,
        log: Data,
        from: Option<BigInt>,
        before: Option<BigInt>,
        since_ms: Option<f64>,
        limit: u32,
        edits: bool,
    },
    ListLogs {
        partition: Data,
        cursor: Option<Data>,
    },
    ListPartitions {
        prefix: Data,
        cursor: Option<Data>,
    },
}

fn bytes(data: Data) -> Bytes {
    match data {
        Either::A(text) => text.into(),
        Either::B(buffer) => Bytes::copy_from_slice(&buffer),
    }
}

fn number(big: BigInt) -> u64 {
    big.get_u64().1
}

/// Infinity is the longest that there is.
fn duration(ms: f64) -> Duration {
    Duration::from_millis(ms as u64)
}

impl Work {
    pub(crate) fn into_task(self) -> Result<Task, Error> {
        Ok(match self {
            Work::Connect { addrs, settings } => {
                let Settings { timeout_ms, tls_ca, tls_cert, tls_key, token } = settings;
                let timeout =
                    Duration::try_from_secs_f64(timeout_ms / 1000.0).unwrap_or(Duration::MAX);
                Task::Connect(
                    addrs,
                    flotilla_jobs::Settings { timeout, tls_ca, tls_cert, tls_key, token },
                )
            }
            Work::Write { write } => Task::Write(write.convert()?),
            Work::WriteMany { writes } => {
                let all = writes.into_iter().map(|it| Ok(it.convert()?.0));
                Task::WriteMany(all.collect::<Result<_, Error>>()?)
            }
            Work::Read { query } => Task::Read(query.into()),
            Work::ReadMany { queries } => {
                Task::ReadMany(queries.into_iter().map(Into::into).collect())
            }
            Work::Follow { partition, log, from, edits } => {
                Task::follow(bytes(partition), bytes(log), number(from), edits)
            }
            Work::Watch { partition, key, is_prefix } => {
                Task::watch(bytes(partition), bytes(key), is_prefix)
            }
            Work::Feed { cursor, prefix, slice, slices, awaits_expiry } => {
                Task::feed(cursor.map(bytes), bytes(prefix), (slice, slices), awaits_expiry)?
            }
            Work::Next { source } => Task::Next(source),
            Work::Join { group, prefix, log, from_now, batch_bytes, member } => {
                let (prefix, log) = (bytes(prefix), log.map(bytes));
                Task::Join(group, GroupOptions { prefix, log, from_now, batch_bytes, member })
            }
            Work::Acknowledge { source, batch } => Task::Tell(source, Word::Acknowledge(batch)),
            Work::Renew { source, batch } => Task::Tell(source, Word::Renew(batch)),
            Work::Leave { source } => Task::Tell(source, Word::Leave),
            Work::Groups {} => Task::Groups,
            Work::ResetGroup { group, from_now } => Task::ResetGroup(group, from_now),
            Work::DeleteGroup { group } => Task::DeleteGroup(group),
        })
    }
}

impl Write {
    fn convert(self) -> Result<(client::Write, bool), Error> {
        let unusable = |_| Error::Invalid("a request id is a UUIDv7, as text".into());
        Ok(flotilla_jobs::write(
            self.request_id.map(|it| it.parse::<RequestId>()).transpose().map_err(unusable)?,
            bytes(self.partition),
            self.guards.into_iter().map(Guard::from).collect(),
            self.mutations.into_iter().map(client::Mutation::from).collect(),
        ))
    }
}

impl From<Check> for Guard {
    fn from(check: Check) -> Guard {
        let (key, condition) = match check {
            Check::Version { key, version } => match number(version) {
                0 => (key, Condition::Absent),
                version => (key, Condition::Version(version)),
            },
            Check::Exists { key } => (key, Condition::Exists),
            Check::Below { key, bound } => (key, Condition::Below(bound.get_i64().0)),
            Check::LogEndsAt { log, position } => (log, Condition::LogEndsAt(number(position))),
        };
        Guard { key: bytes(key), condition }
    }
}

impl From<Mutation> for client::Mutation {
    fn from(mutation: Mutation) -> client::Mutation {
        match mutation {
            Mutation::Put { key, value, ttl_ms: None } => {
                Self::Put { key: bytes(key), value: bytes(value) }
            }
            Mutation::Put { key, value, ttl_ms: Some(ms) } => {
                Self::PutWithTtl { key: bytes(key), value: bytes(value), ttl: duration(ms) }
            }
            Mutation::Delete { key } => Self::Delete { key: bytes(key) },
            Mutation::Increment { key, delta } => {
                Self::Increment { key: bytes(key), delta: delta.get_i64().0 }
            }
            Mutation::Append { log, record, time_ms: None } => {
                Self::Append { log: bytes(log), record: bytes(record) }
            }
            Mutation::Append { log, record, time_ms: Some(ms) } => {
                Self::AppendAt { log: bytes(log), record: bytes(record), time: WallTime(ms as u64) }
            }
            Mutation::Trim { log, before } => {
                Self::Trim { log: bytes(log), before: number(before) }
            }
            Mutation::SetMaxAge { log, max_age_ms } => {
                Self::SetMaxAge { log: bytes(log), max_age: Some(duration(max_age_ms)) }
            }
            Mutation::Erase { log, position } => {
                Self::Erase { log: bytes(log), position: number(position) }
            }
            Mutation::Replace { log, position, record } => {
                Self::Replace { log: bytes(log), position: number(position), record: bytes(record) }
            }
            Mutation::DropLog { log } => Self::DropLog { log: bytes(log) },
            Mutation::DropKeys { prefix } => Self::DropKeys { prefix: bytes(prefix) },
            Mutation::DropPartition {} => Self::DropPartition,
        }
    }
}

impl From<Query> for client::Query {
    fn from(query: Query) -> client::Query {
        match query {
            Query::Get { partition, key } => {
                Self::Get { partition: bytes(partition), key: bytes(key) }
            }
            Query::Scan { partition, prefix, start, end, reverse, limit } => {
                let range = (bytes(start), end.map(bytes));
                flotilla_jobs::scan(bytes(partition), bytes(prefix), range, reverse, limit)
            }
            Query::ReadLog { partition, log, from, before, since_ms, limit, edits } => {
                let range = (from.map(number).map(LogRange::From))
                    .or(before.map(number).map(LogRange::Before))
                    .or(since_ms.map(|ms| LogRange::Since(WallTime(ms as u64))));
                let range = range.unwrap_or(LogRange::LATEST);
                Self::ReadLog { partition: bytes(partition), log: bytes(log), range, limit, edits }
            }
            Query::ListLogs { partition, cursor } => {
                Self::ListLogs { partition: bytes(partition), after: cursor.map(bytes), limit: 0 }
            }
            Query::ListPartitions { prefix, cursor } => {
                let cursor = cursor.map(bytes).unwrap_or_default();
                Self::ListPartitions { prefixes: vec![bytes(prefix)], cursor, limit: 0 }
            }
        }
    }
}
