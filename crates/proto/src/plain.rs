//! Parses a `StreamRequest` in place, if it is *plain*. What is found of each call is kept beside its
//! bytes, so that the thread which runs it need not parse it again.
//!
//! A plain message is short and well formed, has no field that we do not know, and has few fields
//! in each call. So it is quick to parse, whoever wrote it. Any other is left to prost.
//!
//! Invariant: a plain message yields exactly the calls that prost would decode. The tests below
//! and the `requests` fuzzer check it.

use std::ops::Deref;

use bytes::Bytes;
use flotilla_types::{PlainWrite, RequestId, limits};
use smallvec::{SmallVec, smallvec};

use crate::v1;
use crate::v1::call::Request;
use crate::v1::mutation::Kind;
use crate::v1::read_log_request::Range as LogRange;
use crate::v1::read_request::Range;
use crate::wire::Value::{Blob, Varint};
use crate::wire::{field, parse};

/// A busy client ends a message with the call that takes it past 64 KiB.
const MESSAGE_BYTES: usize = 192 << 10;
const CALLS_PER_MESSAGE: usize = 2048;
/// At all depths. It allows a batch of about eight operations.
const FIELDS_PER_CALL: usize = 32;

/// Fields of `Call`.
const GET: u8 = 2;
const SCAN: u8 = 3;
const PUT: u8 = 4;
const DELETE: u8 = 5;
const INCREMENT: u8 = 6;
const APPEND: u8 = 7;
const READ: u8 = 8;
const TRIM: u8 = 9;
const BATCH: u8 = 11;
const REVERSE_SCAN: u8 = 12;
const READ_LOG: u8 = 13;
const LIST_LOGS: u8 = 14;

/// A `StreamRequest` that is known to be plain, still as its bytes.
pub struct PlainMessage<B = Bytes> {
    bytes: B,
    timeout_ms: u32,
    calls: SmallVec<[Outline; 2]>,
}

/// One call's fields.
#[derive(Clone, Copy, Default)]
struct Outline {
    tag: u64,
    kind: u8,
    /// Within the message.
    request: Span,
    /// Its fields from 1 on, within `request`. A batch has only its partition and its id here.
    blobs: [Span; 4],
    /// A request has at most one number besides its limit. The field is 0 if it has none.
    number: u64,
    number_field: u8,
    limit: u32,
    wants_edits: bool,
}

/// A field that is present never starts at 0, since it follows its key.
#[derive(Clone, Copy, Default)]
struct Span {
    start: u32,
    length: u32,
}

impl Span {
    /// Of `part`, which is what precedes `rest` in `whole`.
    #[inline]
    fn before(rest: &[u8], part: &[u8], whole: &[u8]) -> Span {
        Span { start: (whole.len() - rest.len() - part.len()) as u32, length: part.len() as u32 }
    }

    #[inline]
    fn of(self, whole: &[u8]) -> &[u8] {
        &whole[self.start as usize..][..self.length as usize]
    }
}

impl<'a> PlainMessage<&'a [u8]> {
    /// As if a unary call's `request` had come in a message of its own, in the field `kind` of a `Call`.
    #[inline]
    pub fn of_one(kind: u8, tag: u64, request: &'a [u8]) -> Option<Self> {
        (request.len() <= MESSAGE_BYTES).then_some(())?;
        let outline = Outline::of_request(kind, tag, request, 0)?;
        Some(PlainMessage { bytes: request, timeout_ms: 0, calls: smallvec![outline] })
    }
}

impl<B: Deref<Target = [u8]>> PlainMessage<B> {
    /// [Copy](PlainBuilder) the calls that are to wait, so that they pin no larger buffer.
    pub fn check(bytes: B) -> Option<Self> {
        let message = &*bytes;
        if message.len() > MESSAGE_BYTES {
            return None;
        }
        let (mut input, mut timeout_ms, mut calls) = (message, None, SmallVec::new());
        while !input.is_empty() {
            match field(&mut input)? {
                (1, Varint(ms)) if timeout_ms.is_none() => timeout_ms = Some(ms as u32),
                (2, Blob(call)) if calls.len() < CALLS_PER_MESSAGE => {
                    calls.push(Outline::of(call, Span::before(input, call, message).start)?);
                }
                _ => return None,
            }
        }
        Some(PlainMessage { bytes, timeout_ms: timeout_ms.unwrap_or(0), calls })
    }

    pub fn timeout_ms(&self) -> u32 {
        self.timeout_ms
    }

    pub fn call_count(&self) -> usize {
        self.calls.len()
    }

    /// Of its requests.
    pub fn byte_count(&self) -> usize {
        self.calls.iter().map(|call| call.request.length as usize).sum()
    }

    /// Of its last call.
    fn end(&self) -> usize {
        self.calls.last().map_or(0, |call| (call.request.start + call.request.length) as usize)
    }

    /// Keeps only the first `count` calls, and returns the tags of the others.
    pub fn split_off(&mut self, count: usize) -> impl Iterator<Item = u64> {
        self.calls.drain(count..).map(|call| call.tag)
    }

    pub fn encoded_calls(&self) -> impl Iterator<Item = EncodedCall<'_>> {
        self.calls.iter().map(|it| EncodedCall { outline: it, request: it.request.of(&self.bytes) })
    }
}

impl PlainMessage {
    /// Their names and values are slices of the message.
    #[inline]
    pub fn calls(&self) -> impl Iterator<Item = v1::Call> {
        self.calls.iter().map(|it| v1::Call { tag: it.tag, request: Some(it.fill_in(&self.bytes)) })
    }

    /// The same for one of its own calls, but a plain write is only borrowed.
    #[inline]
    pub fn parse(&self, EncodedCall { outline: it, .. }: EncodedCall) -> PlainCall<'_> {
        match it.plain_write(&self.bytes) {
            Some(write) => PlainCall::Write(it.tag, write),
            None => {
                PlainCall::Other(v1::Call { tag: it.tag, request: Some(it.fill_in(&self.bytes)) })
            }
        }
    }
}

pub enum PlainCall<'a> {
    /// With its tag. It is within the published limits.
    Write(u64, PlainWrite<'a>),
    Other(v1::Call),
}

/// One call of a plain message.
#[derive(Clone, Copy)]
pub struct EncodedCall<'a> {
    outline: &'a Outline,
    request: &'a [u8],
}

impl<'a> EncodedCall<'a> {
    /// It is field 1 of every request that can be plain.
    #[inline]
    pub fn partition(self) -> &'a [u8] {
        self.outline.blobs[0].of(self.request)
    }

    /// Of a write. Empty if it has none.
    pub fn request_id(self) -> &'a [u8] {
        self.outline.blobs[1].of(self.request)
    }

    /// The field of a `Call` that holds its request.
    #[inline]
    pub fn kind(self) -> u8 {
        self.outline.kind
    }

    pub fn tag(self) -> u64 {
        self.outline.tag
    }

    pub fn byte_count(self) -> usize {
        self.request.len()
    }
}

/// Makes one message, with no timeout, from calls of others.
#[derive(Default)]
pub struct PlainBuilder {
    bytes: Vec<u8>,
    calls: SmallVec<[Outline; 2]>,
}

impl PlainBuilder {
    /// An empty one, with room for as much as this has, unless that is very much.
    pub fn with_same_room(&self) -> PlainBuilder {
        let bytes = Vec::with_capacity(self.bytes.len().min(16 << 10));
        PlainBuilder { bytes, calls: SmallVec::with_capacity(self.calls.len().min(128)) }
    }

    /// Makes room for a little over its share of `message`, among so many.
    pub fn expect_share_of(&mut self, message: &PlainMessage<&[u8]>, sharers: usize) {
        if message.call_count() > 2 * sharers {
            let share = |all: usize| all.min(all / sharers * 5 / 4);
            self.bytes.reserve(share(message.end()));
            self.calls.reserve(share(message.call_count()));
        }
    }

    #[inline]
    pub fn push(&mut self, EncodedCall { outline, request }: EncodedCall) {
        let start = self.bytes.len() as u32;
        self.calls.push(Outline { request: Span { start, ..outline.request }, ..*outline });
        self.bytes.extend_from_slice(request);
    }

    pub fn finish(self) -> PlainMessage {
        PlainMessage { bytes: self.bytes.into(), timeout_ms: 0, calls: self.calls }
    }
}

impl Outline {
    /// `call` lies at `start` in its message.
    #[inline]
    fn of(call: &[u8], start: u32) -> Option<Outline> {
        let (mut tag, mut input) = (0, call);
        let mut next = field(&mut input)?;
        if let (1, Varint(number)) = next {
            (tag, next) = (number, field(&mut input)?);
        }
        let ((kind, Blob(request)), []) = (next, input) else { return None };
        Outline::of_request(kind, tag, request, start + Span::before(input, request, call).start)
    }

    /// Likewise for `request`.
    #[inline]
    fn of_request(kind: u8, tag: u64, request: &[u8], start: u32) -> Option<Outline> {
        // Setting a log's age is rare.
        matches!(kind, GET..=TRIM | BATCH..=LIST_LOGS).then_some(())?;
        let span = Span { start, length: request.len() as u32 };
        let (mut it, mut input) =
            (Outline { tag, kind, request: span, ..Outline::default() }, request);
        if kind == BATCH {
            parse_batch(request, |_| Bytes::new())?;
        }
        for _ in 0..FIELDS_PER_CALL {
            if input.is_empty() {
                return Some(it);
            }
            // As in prost, the last of a repeated scalar counts.
            match (kind, field(&mut input)?) {
                (_, (number @ 1..=2, Blob(blob)))
                | (DELETE | INCREMENT | TRIM, (number @ 3, Blob(blob)))
                | (SCAN | REVERSE_SCAN | PUT | APPEND, (number @ 3..=4, Blob(blob))) => {
                    it.blobs[usize::from(number) - 1] = Span::before(input, blob, request);
                }
                (PUT, (field @ 5, Varint(number)))
                | (DELETE | INCREMENT | TRIM, (field @ 4, Varint(number)))
                | (READ, (field @ 3..=4, Varint(number)))
                | (READ_LOG, (field @ (3..=4 | 6), Varint(number))) => {
                    (it.number_field, it.number) = (field, number);
                }
                (SCAN | REVERSE_SCAN | READ | READ_LOG, (5, Varint(limit)))
                | (LIST_LOGS, (3, Varint(limit))) => it.limit = limit as u32,
                (READ_LOG, (7, Varint(edits))) => it.wants_edits = edits != 0,
                (BATCH, _) => {}
                _ => return None,
            }
        }
        None
    }

    /// One that is invalid, or has no id, is left to the general way.
    #[inline]
    fn plain_write<'a>(&self, message: &'a [u8]) -> Option<PlainWrite<'a>> {
        (matches!(self.kind, PUT | APPEND) && self.number_field == 0).then_some(())?;
        let request = self.request.of(message);
        let blob = |field: usize| self.blobs[field - 1].of(request);
        let (partition, name, value) = (blob(1), blob(3), blob(4));
        let id = RequestId::from_slice(Some(blob(2)).filter(|it| !it.is_empty())?).ok()?;
        let fits = partition.len().max(name.len()) <= limits::NAME_BYTES
            && value.len() <= limits::VALUE_BYTES;
        fits.then_some(PlainWrite { id, partition, is_append: self.kind == APPEND, name, value })
    }

    #[inline]
    fn fill_in(&self, message: &Bytes) -> Request {
        let (request, limit) = (self.request.of(message), self.limit);
        let blob = |field: usize| message.slice_ref(self.blobs[field - 1].of(request));
        let number = (self.number_field != 0).then_some(self.number);
        let (partition, second) = (blob(1), blob(2));
        macro_rules! write_of {
            ($type:ident { $($fields:tt)* }) => {
                v1::$type { partition, request_id: second, $($fields)* }
            };
        }
        match self.kind {
            GET => Request::Get(v1::GetRequest { partition, key: second }),
            SCAN | REVERSE_SCAN => {
                let (prefix, start, end) = (second, blob(3), self.blobs[3].start > 0);
                let kind = if self.kind == SCAN { Request::Scan } else { Request::ReverseScan };
                kind(v1::ScanRequest { partition, prefix, start, end: end.then(|| blob(4)), limit })
            }
            READ => {
                let range =
                    number.map(if self.number_field == 3 { Range::From } else { Range::Before });
                Request::Read(v1::ReadRequest { partition, log: second, range, limit })
            }
            READ_LOG => {
                let range = number.map(match self.number_field {
                    3 => LogRange::From,
                    4 => LogRange::Before,
                    _ => LogRange::SinceMs,
                });
                let edits = self.wants_edits;
                Request::ReadLog(v1::ReadLogRequest { partition, log: second, range, limit, edits })
            }
            LIST_LOGS => {
                let cursor = (self.blobs[1].start > 0).then_some(second);
                Request::ListLogs(v1::ListLogsRequest { partition, cursor, limit })
            }
            PUT => Request::Put(write_of!(PutRequest {
                key: blob(3),
                value: blob(4),
                if_version: number
            })),
            DELETE => {
                Request::Delete(write_of!(DeleteRequest { key: blob(3), if_version: number }))
            }
            INCREMENT => {
                let delta = unzigzag(self.number);
                Request::Increment(write_of!(IncrementRequest { key: blob(3), delta }))
            }
            APPEND => Request::Append(write_of!(AppendRequest { log: blob(3), record: blob(4) })),
            TRIM => Request::Trim(write_of!(TrimRequest { log: blob(3), before: self.number })),
            _ => Request::Batch(
                parse_batch(request, |part| message.slice_ref(part)).expect("it was checked"),
            ),
        }
    }
}

/// A batch has too many fields for an outline, so it is parsed twice. `keep` makes each name and value.
/// Checking and parsing differ only in that, so they agree.
fn parse_batch(body: &[u8], keep: impl Fn(&[u8]) -> Bytes) -> Option<v1::BatchRequest> {
    let mut fields_left = FIELDS_PER_CALL;
    let mut next = |input: &mut _| {
        fields_left = fields_left.checked_sub(1)?;
        field(input)
    };
    Some(parse!(next(body) as it: v1::BatchRequest {
        (1, Blob(partition)) => it.partition = keep(partition),
        (2, Blob(id)) => it.request_id = keep(id),
        (3, Blob(body)) => it.guards.push(parse!(next(body) as guard: v1::Guard {
            (1, Blob(key)) => guard.key = keep(key),
            (2, Varint(version)) => guard.version = version,
        })),
        (4, Blob(body)) => it.mutations.push(parse!(next(body) as change: v1::Mutation {
            (1, Blob(name)) => change.name = keep(name),
            (2, Blob(value)) => change.kind = Some(Kind::Put(keep(value))),
            (3, Varint(delete)) => change.kind = Some(Kind::Delete(delete != 0)),
            (4, Varint(delta)) => change.kind = Some(Kind::Increment(unzigzag(delta))),
            (5, Blob(record)) => change.kind = Some(Kind::Append(keep(record))),
            (6, Varint(before)) => change.kind = Some(Kind::TrimBefore(before)),
        })),
    }))
}

fn unzigzag(number: u64) -> i64 {
    (number >> 1) as i64 ^ -((number & 1) as i64)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use prost::Message;

    use super::*;

    fn varint(mut number: u64) -> Vec<u8> {
        let mut bytes = Vec::new();
        while number >= 0x80 {
            bytes.push(number as u8 | 0x80);
            number >>= 7;
        }
        bytes.push(number as u8);
        bytes
    }

    fn blob(number: u8, bytes: &[u8]) -> Vec<u8> {
        [&[number << 3 | 2], &varint(bytes.len() as u64)[..], bytes].concat()
    }

    fn owned(PlainWrite { id, partition, is_append, name, value }: PlainWrite) -> crate::Request {
        let [partition, name, value] = [partition, name, value].map(Bytes::copy_from_slice);
        let mutation = match is_append {
            true => flotilla_types::Mutation::Append { log: name, record: value },
            false => flotilla_types::Mutation::Put { key: name, value },
        };
        let (guards, mutations) = (Vec::new(), [mutation].into());
        crate::Request::Write(flotilla_types::Write { id, partition, guards, mutations })
    }

    /// Returns whether it is plain.
    fn compare(message: &[u8]) -> bool {
        let Some(mut plain) = PlainMessage::check(Bytes::copy_from_slice(message)) else {
            return false;
        };
        let calls: Vec<_> = plain.calls().collect();
        assert_eq!(calls.len(), plain.call_count());
        let mut copy = PlainBuilder::default();
        for (encoded, call) in plain.encoded_calls().zip(&calls) {
            copy.push(encoded);
            if let Ok(request) = crate::Request::try_from(call.clone()) {
                assert_eq!(flotilla_types::Token::of(encoded.partition()), request.token());
            }
        }
        assert!(copy.finish().calls().eq(calls.iter().cloned()));
        for (borrowed, call) in plain.encoded_calls().map(|it| plain.parse(it)).zip(&calls) {
            match borrowed {
                PlainCall::Other(other) => assert_eq!(other, *call),
                PlainCall::Write(tag, write) => {
                    assert_eq!((tag, Ok(owned(write))), (call.tag, call.clone().try_into()))
                }
            }
        }
        let (kept, rest) = calls.split_at(calls.len() / 2);
        assert!(plain.split_off(kept.len()).eq(rest.iter().map(|call| call.tag)));
        assert!(plain.calls().eq(kept.iter().cloned()) && plain.call_count() == kept.len());
        let parsed = v1::StreamRequest { timeout_ms: plain.timeout_ms(), calls };
        assert_eq!(v1::StreamRequest::decode(message), Ok(parsed), "{message:?}");
        true
    }

    /// One of each, with every field set.
    fn requests() -> Vec<Request> {
        let [partition, request_id, key, value] = ["room", "id", "key", "value"].map(Bytes::from);
        macro_rules! request {
            ($kind:ident $type:ident { $($name:ident: $value:expr),* }) => {
                Request::$kind(v1::$type { partition: partition.clone(), $($name: $value.clone()),* })
            };
        }
        let kinds = [
            Kind::Put(value.clone()),
            Kind::Delete(true),
            Kind::Increment(i64::MIN),
            Kind::Append(value.clone()),
            Kind::TrimBefore(9),
        ];
        let mutations =
            Vec::from(kinds.map(|kind| v1::Mutation { name: key.clone(), kind: Some(kind) }));
        let guards = vec![v1::Guard { key: key.clone(), version: 300 }];
        let (id, end) = (request_id, Some(Bytes::from("end")));
        vec![
            request!(Get GetRequest { key: key }),
            request!(Scan ScanRequest { prefix: key, start: value, end: end, limit: u32::MAX }),
            request!(Put PutRequest { request_id: id, key: key, value: value, if_version: Some(0) }),
            request!(Delete DeleteRequest { request_id: id, key: key, if_version: Some(u64::MAX) }),
            request!(Increment IncrementRequest { request_id: id, key: key, delta: (-3) }),
            request!(Append AppendRequest { request_id: id, log: key, record: value }),
            request!(Read ReadRequest { log: key, range: Some(Range::From(0)), limit: 10 }),
            request!(Read ReadRequest { log: key, range: Some(Range::Before(7)), limit: 0 }),
            request!(ReverseScan ScanRequest { prefix: key, start: value, end: end, limit: 3 }),
            request!(ReadLog ReadLogRequest { log: key, range: Some(LogRange::From(0)), limit: 1, edits: true }),
            request!(ReadLog ReadLogRequest { log: key, range: Some(LogRange::Before(7)), limit: 0, edits: false }),
            request!(ReadLog ReadLogRequest { log: key, range: Some(LogRange::SinceMs(9)), limit: 2, edits: true }),
            request!(ListLogs ListLogsRequest { cursor: Some(Bytes::new()), limit: 4 }),
            request!(Trim TrimRequest { request_id: id, log: key, before: 5 }),
            request!(Batch BatchRequest { request_id: id, guards: guards, mutations: mutations }),
        ]
    }

    fn message_of(request: Request) -> Vec<u8> {
        let calls = vec![v1::Call { tag: u64::MAX, request: Some(request) }];
        v1::StreamRequest { timeout_ms: 1000, calls }.encode_to_vec()
    }

    #[test]
    fn only_a_valid_put_or_append_with_no_guard_is_borrowed() {
        let request_id = Bytes::copy_from_slice(&RequestId::generate().0);
        let [partition, key, value] = ["room", "key", "value"].map(Bytes::from);
        let put = v1::PutRequest { partition, request_id, key, value, if_version: None };
        let (long, it) = (Bytes::from(vec![b'a'; limits::NAME_BYTES + 1]), || put.clone());
        let v1::PutRequest { partition, request_id, key: log, value: record, .. } = it();
        for (request, is_borrowed) in [
            (Request::Put(it()), true),
            (Request::Append(v1::AppendRequest { partition, request_id, log, record }), true),
            (Request::Put(v1::PutRequest { if_version: Some(0), ..it() }), false),
            (Request::Put(v1::PutRequest { request_id: Bytes::new(), ..it() }), false),
            (Request::Put(v1::PutRequest { request_id: vec![0; 16].into(), ..it() }), false),
            (Request::Put(v1::PutRequest { key: long.clone(), ..it() }), false),
            (Request::Put(v1::PutRequest { partition: long, ..it() }), false),
        ] {
            let message = message_of(request);
            assert!(compare(&message));
            let plain = PlainMessage::check(Bytes::from(message)).unwrap();
            let call = plain.encoded_calls().map(|it| plain.parse(it)).next();
            assert_eq!(matches!(call, Some(PlainCall::Write(..))), is_borrowed);
        }
    }

    #[test]
    fn ordinary_calls_are_plain_and_no_damaged_byte_makes_the_parsers_disagree() {
        for message in requests().into_iter().map(message_of) {
            assert!(compare(&message));
            for at in 0..message.len() {
                compare(&message[..at]);
                for byte in 0..=u8::MAX {
                    compare(&[&message[..at], &[byte], &message[at + 1..]].concat());
                }
            }
        }
    }

    #[test]
    fn what_would_be_slow_to_parse_is_not_plain() {
        let get = |body: &[u8]| blob(2, &blob(2, body));
        assert!(compare(&get(&[]).repeat(CALLS_PER_MESSAGE)));
        for message in [
            get(&[]).repeat(CALLS_PER_MESSAGE + 1),
            get(&blob(1, b"a").repeat(FIELDS_PER_CALL)),
            get(&blob(1, &[0; MESSAGE_BYTES])),
            blob(2, &blob(11, &blob(4, &[]).repeat(FIELDS_PER_CALL))),
            [8, 1].repeat(2),
        ] {
            assert!(v1::StreamRequest::decode(&message[..]).is_ok() && !compare(&message));
        }
    }

    /// Fields in any order, repeated, and of the wrong type.
    fn fields(blobs: impl Strategy<Value = Vec<u8>>) -> impl Strategy<Value = Vec<u8>> {
        let number = (3..8u8, any::<u64>(), 0..64u32)
            .prop_map(|(field, bits, shift)| [vec![field << 3], varint(bits >> shift)].concat());
        let blob = (1..5u8, blobs).prop_map(|(field, bytes)| blob(field, &bytes));
        vec(prop_oneof![1 => number, 3 => blob], 0..5).prop_map(|fields| fields.concat())
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn the_parsers_agree_on_fields_that_no_library_would_write(
            requests in vec((2..16u8, fields(fields(vec(any::<u8>(), 0..3)))), 1..3),
        ) {
            let call = requests.iter().flat_map(|(kind, body)| blob(*kind, body));
            compare(&blob(2, &Vec::from_iter(call)));
        }
    }
}
