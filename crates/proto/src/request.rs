//! Requests: validated on the way in, and given their smallest form on the way out.

use std::time::Duration;

use bytes::Bytes;
use flotilla_types::{
    Condition, Error, Guard, LogRange, Mutation, Query, RequestId, Token, WallTime, Write,
    common_prefixes, lifetime_ms, limits, prefix_end,
};

use crate::v1::mutation::Kind;
use crate::v1::read_request::Range;
use crate::v1::{self, call, condition, read_log_request};

/// Any call on the stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    Write(Write),
    Read(Query),
}

impl Request {
    pub fn partition(&self) -> &Bytes {
        match self {
            Request::Write(write) => &write.partition,
            Request::Read(query) => query.partition(),
        }
    }

    /// The shard that owns it answers.
    #[inline]
    pub fn token(&self) -> Token {
        match self {
            Request::Write(write) => Token::of(&write.partition),
            Request::Read(query) => query.token(),
        }
    }

    /// Checks the published limits.
    pub fn validate(&self) -> Result<(), Error> {
        match self {
            Request::Write(write) => write.validate(),
            Request::Read(query) => query.validate(),
        }
    }

    /// Refuses a write whose id a node would refuse.
    pub fn check_sendable(&self) -> Result<(), Error> {
        match self {
            Request::Write(write) => RequestId::from_slice(&write.id.0).map(drop),
            Request::Read(_) => Ok(()),
        }
    }
}

impl TryFrom<v1::Call> for Request {
    type Error = Error;

    fn try_from(call: v1::Call) -> Result<Request, Error> {
        call.request.ok_or_else(|| invalid("the call holds no request"))?.try_into()
    }
}

impl TryFrom<call::Request> for Request {
    type Error = Error;

    fn try_from(request: call::Request) -> Result<Request, Error> {
        match request {
            call::Request::Get(get) => get.try_into().map(Request::Read),
            call::Request::Scan(scan) => scan.try_into().map(Request::Read),
            call::Request::Read(read) => read.try_into().map(Request::Read),
            call::Request::ReverseScan(scan) => Reversed(scan).try_into().map(Request::Read),
            call::Request::ReadLog(read) => read.try_into().map(Request::Read),
            call::Request::ListLogs(list) => list.try_into().map(Request::Read),
            call::Request::ListPartitions(list) => list.try_into().map(Request::Read),
            call::Request::BatchIf(batch) => batch.try_into().map(Request::Write),
            call::Request::Put(put) => put.try_into().map(Request::Write),
            call::Request::Delete(delete) => delete.try_into().map(Request::Write),
            call::Request::Increment(increment) => increment.try_into().map(Request::Write),
            call::Request::Append(append) => append.try_into().map(Request::Write),
            call::Request::Trim(trim) => trim.try_into().map(Request::Write),
            call::Request::SetMaxAge(set) => set.try_into().map(Request::Write),
            call::Request::Batch(batch) => batch.try_into().map(Request::Write),
        }
    }
}

impl From<Request> for call::Request {
    fn from(request: Request) -> call::Request {
        match request {
            Request::Write(write) => write.into(),
            Request::Read(query) => query.into(),
        }
    }
}

impl TryFrom<v1::GetRequest> for Query {
    type Error = Error;

    fn try_from(get: v1::GetRequest) -> Result<Query, Error> {
        validated(Query::Get { partition: get.partition, key: get.key })
    }
}

impl TryFrom<v1::ScanRequest> for Query {
    type Error = Error;

    fn try_from(scan: v1::ScanRequest) -> Result<Query, Error> {
        let end = [scan.end, prefix_end(&scan.prefix)].into_iter().flatten().min();
        let start = scan.start.max(scan.prefix);
        validated(Query::Scan { partition: scan.partition, start, end, limit: scan.limit })
    }
}

/// The request of a `ReverseScan`.
pub struct Reversed(pub v1::ScanRequest);

impl TryFrom<Reversed> for Query {
    type Error = Error;

    fn try_from(Reversed(scan): Reversed) -> Result<Query, Error> {
        let Query::Scan { partition, start, end, limit } = scan.try_into()? else {
            unreachable!("a scan request is a scan");
        };
        Ok(Query::ReverseScan { partition, start, end, limit })
    }
}

impl TryFrom<v1::ReadLogRequest> for Query {
    type Error = Error;

    fn try_from(read: v1::ReadLogRequest) -> Result<Query, Error> {
        let v1::ReadLogRequest { partition, log, range, limit, edits } = read;
        let range = match range {
            Some(read_log_request::Range::From(position)) => LogRange::From(position),
            Some(read_log_request::Range::Before(position)) => LogRange::Before(position),
            Some(read_log_request::Range::SinceMs(time)) => LogRange::Since(WallTime(time)),
            None => LogRange::LATEST,
        };
        validated(Query::ReadLog { partition, log, range, limit, edits })
    }
}

impl TryFrom<v1::ListLogsRequest> for Query {
    type Error = Error;

    fn try_from(list: v1::ListLogsRequest) -> Result<Query, Error> {
        validated(Query::ListLogs {
            partition: list.partition,
            after: list.cursor,
            limit: list.limit,
        })
    }
}

impl TryFrom<v1::ListPartitionsRequest> for Query {
    type Error = Error;

    fn try_from(list: v1::ListPartitionsRequest) -> Result<Query, Error> {
        let v1::ListPartitionsRequest { prefix, cursor, any_of, limit } = list;
        if any_of.len() > limits::LISTED_PREFIXES {
            return Err(invalid("a listing has too many prefixes"));
        }
        let any_of = Vec::from_iter(any_of.into_iter().map(|it| it.prefix));
        let prefixes =
            if any_of.is_empty() { vec![prefix] } else { common_prefixes(&any_of, &[prefix]) };
        if prefixes.is_empty() {
            return Err(invalid(
                "no name can start both with the prefix and with one of the others",
            ));
        }
        validated(Query::ListPartitions { prefixes, cursor, limit })
    }
}

impl TryFrom<v1::ReadRequest> for Query {
    type Error = Error;

    fn try_from(read: v1::ReadRequest) -> Result<Query, Error> {
        let range = match read.range {
            Some(Range::From(position)) => LogRange::From(position),
            Some(Range::Before(position)) => LogRange::Before(position),
            None => LogRange::LATEST,
        };
        validated(Query::Read {
            partition: read.partition,
            log: read.log,
            range,
            limit: read.limit,
        })
    }
}

impl From<Query> for call::Request {
    fn from(query: Query) -> call::Request {
        match query {
            Query::Get { partition, key } => Self::Get(v1::GetRequest { partition, key }),
            Query::Scan { partition, start, end, limit } => {
                Self::Scan(v1::ScanRequest { partition, prefix: Bytes::new(), start, end, limit })
            }
            Query::Read { partition, log, range, limit } => {
                let range = match range {
                    LogRange::LATEST => None,
                    LogRange::From(position) => Some(Range::From(position)),
                    LogRange::Before(position) => Some(Range::Before(position)),
                    LogRange::Since(_) => {
                        return Query::ReadLog { partition, log, range, limit, edits: false }
                            .into();
                    }
                };
                Self::Read(v1::ReadRequest { partition, log, range, limit })
            }
            Query::ReverseScan { partition, start, end, limit } => {
                Self::ReverseScan(v1::ScanRequest {
                    partition,
                    prefix: Bytes::new(),
                    start,
                    end,
                    limit,
                })
            }
            Query::ReadLog { partition, log, range, limit, edits } => {
                let range = match range {
                    LogRange::LATEST => None,
                    LogRange::From(position) => Some(read_log_request::Range::From(position)),
                    LogRange::Before(position) => Some(read_log_request::Range::Before(position)),
                    LogRange::Since(time) => Some(read_log_request::Range::SinceMs(time.0)),
                };
                Self::ReadLog(v1::ReadLogRequest { partition, log, range, limit, edits })
            }
            Query::ListLogs { partition, after, limit } => {
                Self::ListLogs(v1::ListLogsRequest { partition, cursor: after, limit })
            }
            Query::ListPartitions { prefixes, cursor, limit } => {
                let any_of = prefixes.into_iter().map(|prefix| v1::Prefix { prefix }).collect();
                Self::ListPartitions(v1::ListPartitionsRequest {
                    prefix: Bytes::new(),
                    cursor,
                    any_of,
                    limit,
                })
            }
        }
    }
}

impl TryFrom<v1::PutRequest> for Write {
    type Error = Error;

    fn try_from(put: v1::PutRequest) -> Result<Write, Error> {
        let guards = guard_on(&put.key, put.if_version);
        let mutation = Mutation::Put { key: put.key, value: put.value };
        single(put.partition, &put.request_id, guards, mutation)
    }
}

impl TryFrom<v1::DeleteRequest> for Write {
    type Error = Error;

    fn try_from(delete: v1::DeleteRequest) -> Result<Write, Error> {
        let guards = guard_on(&delete.key, delete.if_version);
        single(delete.partition, &delete.request_id, guards, Mutation::Delete { key: delete.key })
    }
}

impl TryFrom<v1::IncrementRequest> for Write {
    type Error = Error;

    fn try_from(increment: v1::IncrementRequest) -> Result<Write, Error> {
        let mutation = Mutation::Increment { key: increment.key, delta: increment.delta };
        single(increment.partition, &increment.request_id, Vec::new(), mutation)
    }
}

impl TryFrom<v1::AppendRequest> for Write {
    type Error = Error;

    fn try_from(append: v1::AppendRequest) -> Result<Write, Error> {
        let mutation = Mutation::Append { log: append.log, record: append.record };
        single(append.partition, &append.request_id, Vec::new(), mutation)
    }
}

impl TryFrom<v1::TrimRequest> for Write {
    type Error = Error;

    fn try_from(trim: v1::TrimRequest) -> Result<Write, Error> {
        let mutation = Mutation::Trim { log: trim.log, before: trim.before };
        single(trim.partition, &trim.request_id, Vec::new(), mutation)
    }
}

impl TryFrom<v1::SetMaxAgeRequest> for Write {
    type Error = Error;

    fn try_from(set: v1::SetMaxAgeRequest) -> Result<Write, Error> {
        let mutation = Mutation::SetMaxAge { log: set.log, max_age: max_age(set.max_age_ms) };
        single(set.partition, &set.request_id, Vec::new(), mutation)
    }
}

impl TryFrom<v1::BatchRequest> for Write {
    type Error = Error;

    fn try_from(request: v1::BatchRequest) -> Result<Write, Error> {
        let guards = request.guards.into_iter().map(Guard::from).collect();
        batch(request.partition, &request.request_id, guards, request.mutations)
    }
}

impl TryFrom<v1::BatchIfRequest> for Write {
    type Error = Error;

    fn try_from(request: v1::BatchIfRequest) -> Result<Write, Error> {
        let guards =
            request.conditions.into_iter().map(Guard::try_from).collect::<Result<_, _>>()?;
        batch(request.partition, &request.request_id, guards, request.mutations)
    }
}

impl From<Write> for v1::BatchRequest {
    /// A guard that it has no room for never holds. [`call::Request`] chooses the call that has.
    fn from(write: Write) -> v1::BatchRequest {
        v1::BatchRequest {
            partition: write.partition,
            request_id: Bytes::copy_from_slice(&write.id.0),
            guards: write.guards.into_iter().map(Into::into).collect(),
            mutations: write.mutations.into_iter().map(Into::into).collect(),
        }
    }
}

impl From<Write> for v1::BatchIfRequest {
    fn from(write: Write) -> v1::BatchIfRequest {
        v1::BatchIfRequest {
            partition: write.partition,
            request_id: Bytes::copy_from_slice(&write.id.0),
            conditions: write.guards.into_iter().map(Into::into).collect(),
            mutations: write.mutations.into_iter().map(Into::into).collect(),
        }
    }
}

impl From<Write> for call::Request {
    /// A lone, unguarded mutation travels as the call of its name, which is cheaper to decode.
    fn from(mut write: Write) -> call::Request {
        if !has_plain_guards(&write) {
            return Self::BatchIf(write.into());
        } else if !write.guards.is_empty() || write.mutations.len() != 1 {
            return Self::Batch(write.into());
        }
        let (partition, request_id) = (write.partition, Bytes::copy_from_slice(&write.id.0));
        match write.mutations.remove(0) {
            Mutation::Put { key, value } => {
                Self::Put(v1::PutRequest { partition, request_id, key, value, if_version: None })
            }
            Mutation::Delete { key } => {
                Self::Delete(v1::DeleteRequest { partition, request_id, key, if_version: None })
            }
            Mutation::Increment { key, delta } => {
                Self::Increment(v1::IncrementRequest { partition, request_id, key, delta })
            }
            Mutation::Append { log, record } => {
                Self::Append(v1::AppendRequest { partition, request_id, log, record })
            }
            Mutation::Trim { log, before } => {
                Self::Trim(v1::TrimRequest { partition, request_id, log, before })
            }
            Mutation::SetMaxAge { log, max_age } => {
                let max_age_ms = max_age_ms(max_age);
                Self::SetMaxAge(v1::SetMaxAgeRequest { partition, request_id, log, max_age_ms })
            }
            other => Self::Batch(v1::BatchRequest {
                partition,
                request_id,
                guards: Vec::new(),
                mutations: vec![other.into()],
            }),
        }
    }
}

impl From<v1::Guard> for Guard {
    fn from(guard: v1::Guard) -> Guard {
        let condition = match guard.version {
            0 => Condition::Absent,
            version => Condition::Version(version),
        };
        Guard { key: guard.key, condition }
    }
}

impl From<Guard> for v1::Guard {
    fn from(guard: Guard) -> v1::Guard {
        let version = match guard.condition {
            Condition::Absent => 0,
            // No key is ever at version 0, nor at this one, so the guard fails as it should.
            Condition::Version(0) => u64::MAX,
            Condition::Version(version) => version,
            Condition::Exists | Condition::LogEndsAt(_) | Condition::Below(_) => u64::MAX,
        };
        v1::Guard { key: guard.key, version }
    }
}

impl TryFrom<v1::Condition> for Guard {
    type Error = Error;

    fn try_from(v1::Condition { name: key, kind }: v1::Condition) -> Result<Guard, Error> {
        let condition = match kind.ok_or_else(|| invalid("a condition has no kind"))? {
            condition::Kind::Version(version) => return Ok(v1::Guard { key, version }.into()),
            condition::Kind::Exists(true) => Condition::Exists,
            condition::Kind::Exists(false) => Condition::Absent,
            condition::Kind::LogEndsAt(end) => Condition::LogEndsAt(end),
            condition::Kind::Below(bound) => Condition::Below(bound),
        };
        Ok(Guard { key, condition })
    }
}

impl From<Guard> for v1::Condition {
    fn from(guard: Guard) -> v1::Condition {
        let name = guard.key.clone();
        let kind = match guard.condition {
            Condition::Absent | Condition::Version(_) => {
                condition::Kind::Version(v1::Guard::from(guard).version)
            }
            Condition::Exists => condition::Kind::Exists(true),
            Condition::LogEndsAt(end) => condition::Kind::LogEndsAt(end),
            Condition::Below(bound) => condition::Kind::Below(bound),
        };
        v1::Condition { name, kind: Some(kind) }
    }
}

impl TryFrom<v1::Mutation> for Mutation {
    type Error = Error;

    fn try_from(v1::Mutation { name, kind }: v1::Mutation) -> Result<Mutation, Error> {
        Ok(match kind {
            Some(Kind::Put(value)) => Mutation::Put { key: name, value },
            Some(Kind::Delete(true)) => Mutation::Delete { key: name },
            Some(Kind::Increment(delta)) => Mutation::Increment { key: name, delta },
            Some(Kind::Append(record)) => Mutation::Append { log: name, record },
            Some(Kind::TrimBefore(before)) => Mutation::Trim { log: name, before },
            Some(Kind::MaxAgeMs(ms)) => Mutation::SetMaxAge { log: name, max_age: max_age(ms) },
            Some(Kind::Erase(position)) => Mutation::Erase { log: name, position },
            Some(Kind::Replace(v1::Replace { position, record })) => {
                Mutation::Replace { log: name, position, record }
            }
            Some(Kind::DropLog(true)) => Mutation::DropLog { log: name },
            Some(Kind::DropKeys(true)) => Mutation::DropKeys { prefix: name },
            Some(Kind::DropPartition(true)) if name.is_empty() => Mutation::DropPartition,
            Some(Kind::DropPartition(true)) => {
                return Err(invalid("a drop of the whole partition takes no name"));
            }
            Some(Kind::PutWithTtl(v1::PutWithTtl { value, ttl_ms })) => {
                Mutation::PutWithTtl { key: name, value, ttl: Duration::from_millis(ttl_ms) }
            }
            Some(Kind::AppendAt(v1::AppendAt { record, time_ms })) => {
                Mutation::AppendAt { log: name, record, time: WallTime(time_ms) }
            }
            Some(Kind::Restore(step)) => Mutation::restore(name, step.try_into()?),
            Some(Kind::Delete(false) | Kind::DropLog(false))
            | Some(Kind::DropKeys(false) | Kind::DropPartition(false))
            | None => return Err(invalid("a mutation has no kind")),
        })
    }
}

impl From<Mutation> for v1::Mutation {
    fn from(mutation: Mutation) -> v1::Mutation {
        let (name, kind) = match mutation {
            Mutation::Put { key, value } => (key, Kind::Put(value)),
            Mutation::Delete { key } => (key, Kind::Delete(true)),
            Mutation::Increment { key, delta } => (key, Kind::Increment(delta)),
            Mutation::Append { log, record } => (log, Kind::Append(record)),
            Mutation::Trim { log, before } => (log, Kind::TrimBefore(before)),
            Mutation::SetMaxAge { log, max_age } => (log, Kind::MaxAgeMs(max_age_ms(max_age))),
            Mutation::PutWithTtl { key, value, ttl } => {
                let ttl_ms = lifetime_ms(ttl);
                (key, Kind::PutWithTtl(v1::PutWithTtl { value, ttl_ms }))
            }
            Mutation::AppendAt { log, record, time } => {
                (log, Kind::AppendAt(v1::AppendAt { record, time_ms: time.0 }))
            }
            Mutation::Erase { log, position } => (log, Kind::Erase(position)),
            Mutation::Replace { log, position, record } => {
                (log, Kind::Replace(v1::Replace { position, record }))
            }
            Mutation::DropLog { log } => (log, Kind::DropLog(true)),
            Mutation::DropKeys { prefix } => (prefix, Kind::DropKeys(true)),
            Mutation::DropPartition => (Bytes::new(), Kind::DropPartition(true)),
            Mutation::Restore { log, step } => (log, Kind::Restore((*step).into())),
        };
        v1::Mutation { name, kind: Some(kind) }
    }
}

/// Whether a `BatchRequest` can hold them.
pub(crate) fn has_plain_guards(write: &Write) -> bool {
    write.guards.iter().all(|it| matches!(it.condition, Condition::Absent | Condition::Version(_)))
}

fn single(
    partition: Bytes,
    id: &[u8],
    guards: Vec<Guard>,
    mutation: Mutation,
) -> Result<Write, Error> {
    let write = Write { id: request_id(id)?, partition, guards, mutations: [mutation].into() };
    write.validate().map(|()| write)
}

fn batch(
    partition: Bytes,
    id: &[u8],
    guards: Vec<Guard>,
    mutations: Vec<v1::Mutation>,
) -> Result<Write, Error> {
    let mutations = mutations.into_iter().map(Mutation::try_from).collect::<Result<_, _>>()?;
    let write = Write { id: request_id(id)?, partition, guards, mutations };
    write.validate().map(|()| write)
}

fn validated(query: Query) -> Result<Query, Error> {
    query.validate().map(|()| query)
}

fn request_id(bytes: &[u8]) -> Result<RequestId, Error> {
    if bytes.is_empty() { Ok(RequestId::generate()) } else { RequestId::from_slice(bytes) }
}

fn guard_on(key: &Bytes, if_version: Option<u64>) -> Vec<Guard> {
    Vec::from_iter(if_version.map(|version| v1::Guard { key: key.clone(), version }.into()))
}

pub(crate) fn max_age(ms: u64) -> Option<Duration> {
    (ms != 0).then(|| Duration::from_millis(ms))
}

pub(crate) fn max_age_ms(max_age: Option<Duration>) -> u64 {
    max_age.map_or(0, lifetime_ms)
}

fn invalid(why: &str) -> Error {
    Error::Invalid(why.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn round_trip(request: Request) {
        assert_eq!(call::Request::from(request.clone()).try_into(), Ok(request));
    }

    #[test]
    fn writes_mean_the_same_alone_and_in_a_batch() {
        let name = Bytes::from("name");
        let mutations = [
            Mutation::Put { key: name.clone(), value: Bytes::new() },
            Mutation::Delete { key: name.clone() },
            Mutation::Increment { key: name.clone(), delta: -3 },
            Mutation::Append { log: name.clone(), record: "hello".into() },
            Mutation::Trim { log: name.clone(), before: 0 },
            Mutation::SetMaxAge { log: name.clone(), max_age: Some(Duration::from_secs(60)) },
            Mutation::SetMaxAge { log: name.clone(), max_age: None },
            Mutation::PutWithTtl {
                key: name.clone(),
                value: "v".into(),
                ttl: Duration::from_secs(9),
            },
            Mutation::AppendAt { log: name.clone(), record: "old".into(), time: WallTime(7) },
            Mutation::Erase { log: name.clone(), position: 3 },
            Mutation::Replace { log: name.clone(), position: 3, record: Bytes::new() },
            Mutation::DropLog { log: name.clone() },
            Mutation::DropKeys { prefix: Bytes::new() },
            Mutation::DropPartition,
        ];
        let write = |guards, mutations: &[Mutation]| {
            let (id, partition) = (RequestId::generate(), "room".into());
            Request::Write(Write { id, partition, guards, mutations: mutations.into() })
        };
        mutations.chunks(1).for_each(|alone| round_trip(write(Vec::new(), alone)));
        let guards =
            [Condition::Absent, Condition::Version(4), Condition::Exists, Condition::LogEndsAt(0)]
                .map(|condition| Guard { key: name.clone(), condition });
        round_trip(write(guards[..2].into(), &mutations));
        round_trip(write(guards.into(), &mutations));
        for condition in [i64::MIN, 0, i64::MAX].map(Condition::Below) {
            round_trip(write(vec![Guard { key: name.clone(), condition }], &mutations[..1]));
        }
    }

    #[test]
    fn every_log_range_survives_the_wire() {
        for range in [LogRange::LATEST, LogRange::From(0), LogRange::Before(0)] {
            let (partition, log) = ("room".into(), "log".into());
            round_trip(Request::Read(Query::Read { partition, log, range, limit: 3 }));
        }
    }

    #[test]
    fn a_prefix_narrows_a_scan() {
        let prefix = Bytes::from_static(b"a\xff");
        let scan =
            v1::ScanRequest { prefix: prefix.clone(), end: Some("c".into()), ..<_>::default() };
        let Ok(Query::Scan { start, end, .. }) = scan.try_into() else { panic!("not a scan") };
        assert_eq!((start, end), (prefix, Some("b".into())));
    }

    #[test]
    fn malformed_requests_are_refused() {
        let put = v1::PutRequest::default;
        assert!(Write::try_from(put()).is_ok());
        assert!(Write::try_from(v1::PutRequest { request_id: "short".into(), ..put() }).is_err());
        assert!(Write::try_from(v1::PutRequest { key: vec![0; 1025].into(), ..put() }).is_err());
        assert!(Write::try_from(v1::BatchRequest::default()).is_err());
        assert!(Request::try_from(v1::Call::default()).is_err());
    }
}
