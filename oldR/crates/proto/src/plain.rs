//! Parses a `StreamRequest` in place, one call at a time, if it is *plain*.
//!
//! A plain message is short and well formed, has no field that we do not know, and has few fields
//! in each call. So it is quick to parse, whoever wrote it. Any other is left to prost.
//!
//! Invariant: a plain message yields exactly the calls that prost would decode. The tests below
//! and the `requests` fuzzer check it.

use bytes::Bytes;
use prost::encoding::decode_varint;

use self::Value::{Blob, Varint};
use crate::v1;
use crate::v1::call::Request;
use crate::v1::mutation::Kind;
use crate::v1::read_request::Range;

const MESSAGE_BYTES: usize = 64 << 10;
const CALLS_PER_MESSAGE: usize = 1024;
/// At all depths. It allows a batch of about eight operations.
const FIELDS_PER_CALL: usize = 32;

/// A `StreamRequest` that is known to be plain, still as its bytes.
pub struct PlainMessage {
    bytes: Bytes,
    timeout_ms: u32,
    call_count: usize,
}

impl PlainMessage {
    /// Copies `message` if it is plain, so that it pins none of the buffer that it arrived in.
    pub fn check(message: &[u8]) -> Option<PlainMessage> {
        if message.len() > MESSAGE_BYTES {
            return None;
        }
        let (mut input, mut timeout_ms, mut call_count) = (message, None, 0);
        while !input.is_empty() {
            match field(&mut input)? {
                (1, Varint(ms)) if timeout_ms.is_none() => timeout_ms = Some(ms as u32),
                (2, Blob(call)) if call_count < CALLS_PER_MESSAGE => {
                    parse_call(call, |_| Bytes::new())?;
                    call_count += 1;
                }
                _ => return None,
            }
        }
        let (bytes, timeout_ms) = (Bytes::copy_from_slice(message), timeout_ms.unwrap_or(0));
        Some(PlainMessage { bytes, timeout_ms, call_count })
    }

    pub fn timeout_ms(&self) -> u32 {
        self.timeout_ms
    }

    pub fn call_count(&self) -> usize {
        self.call_count
    }

    pub fn byte_count(&self) -> usize {
        self.bytes.len()
    }

    /// Keeps only the first `count` calls, and returns the tags of the others.
    pub fn split_off(&mut self, count: usize) -> impl Iterator<Item = u64> + use<> {
        let (mut input, mut tags, mut calls) = (&self.bytes[..], Vec::new(), 0);
        let mut kept_bytes = 0;
        while let Some(next) = field(&mut input) {
            let (2, Blob(mut call)) = next else { continue };
            calls += 1;
            if calls <= count {
                kept_bytes = self.bytes.len() - input.len();
                continue;
            }
            let fields = std::iter::from_fn(|| field(&mut call));
            tags.push(fields.fold(0, |tag, it| if let (1, Varint(tag)) = it { tag } else { tag }));
        }
        // A copy, since it is no longer charged for the rest.
        self.bytes = Bytes::copy_from_slice(&self.bytes[..kept_bytes]);
        self.call_count -= tags.len();
        tags.into_iter()
    }

    /// Their names and values are slices of the message.
    pub fn calls(&self) -> impl Iterator<Item = v1::Call> {
        let mut input = &self.bytes[..];
        std::iter::from_fn(move || field(&mut input)).filter_map(|field| {
            let (2, Blob(call)) = field else { return None };
            Some(parse_call(call, |part| self.bytes.slice_ref(part)).expect("it was checked"))
        })
    }
}

enum Value<'a> {
    Varint(u64),
    Blob(&'a [u8]),
}

/// The next field and its number, which must be below 16, as all of ours are.
#[inline(always)]
fn field<'a>(input: &mut &'a [u8]) -> Option<(u8, Value<'a>)> {
    let key = *input.split_off_first()?;
    let number = match **input {
        [short @ ..0x80, ..] => input.split_off_first().map(|_| short.into())?,
        _ => decode_varint(input).ok()?,
    };
    match key & 0b1000_0111 {
        0 => Some((key >> 3, Varint(number))),
        2 => Some((key >> 3, Blob(input.split_off(..usize::try_from(number).ok()?)?))),
        _ => None,
    }
}

/// `keep` makes each name and value. Checking and parsing differ only in that, so they agree.
fn parse_call(call: &[u8], keep: impl Fn(&[u8]) -> Bytes) -> Option<v1::Call> {
    let mut fields_left = FIELDS_PER_CALL;

    /// Builds a message from its fields. As in prost, the last of a repeated scalar counts.
    macro_rules! parse {
        ($bytes:ident as $it:ident: $type:ty { $($field:pat => $set:expr,)* }) => {{
            let (mut $it, mut input) = (<$type>::default(), $bytes);
            while !input.is_empty() {
                fields_left = fields_left.checked_sub(1)?;
                match field(&mut input)? {
                    $($field => $set,)*
                    _ => return None,
                }
            }
            $it
        }};
    }

    // Prost would merge a second request into the first.
    let (tag, request) = parse!(call as it: (u64, Option<(u8, &[u8])>) {
        (1, Varint(tag)) => it.0 = tag,
        (kind, Blob(body)) => it.1.replace((kind, body)).is_none().then_some(())?,
    });
    let (kind, body) = request?;
    let request = match kind {
        2 => Request::Get(parse!(body as it: v1::GetRequest {
            (1, Blob(partition)) => it.partition = keep(partition),
            (2, Blob(key)) => it.key = keep(key),
        })),
        3 => Request::Scan(parse!(body as it: v1::ScanRequest {
            (1, Blob(partition)) => it.partition = keep(partition),
            (2, Blob(prefix)) => it.prefix = keep(prefix),
            (3, Blob(start)) => it.start = keep(start),
            (4, Blob(end)) => it.end = Some(keep(end)),
            (5, Varint(limit)) => it.limit = limit as u32,
        })),
        4 => Request::Put(parse!(body as it: v1::PutRequest {
            (1, Blob(partition)) => it.partition = keep(partition),
            (2, Blob(id)) => it.request_id = keep(id),
            (3, Blob(key)) => it.key = keep(key),
            (4, Blob(value)) => it.value = keep(value),
            (5, Varint(version)) => it.if_version = Some(version),
        })),
        5 => Request::Delete(parse!(body as it: v1::DeleteRequest {
            (1, Blob(partition)) => it.partition = keep(partition),
            (2, Blob(id)) => it.request_id = keep(id),
            (3, Blob(key)) => it.key = keep(key),
            (4, Varint(version)) => it.if_version = Some(version),
        })),
        6 => Request::Increment(parse!(body as it: v1::IncrementRequest {
            (1, Blob(partition)) => it.partition = keep(partition),
            (2, Blob(id)) => it.request_id = keep(id),
            (3, Blob(key)) => it.key = keep(key),
            (4, Varint(delta)) => it.delta = unzigzag(delta),
        })),
        7 => Request::Append(parse!(body as it: v1::AppendRequest {
            (1, Blob(partition)) => it.partition = keep(partition),
            (2, Blob(id)) => it.request_id = keep(id),
            (3, Blob(log)) => it.log = keep(log),
            (4, Blob(record)) => it.record = keep(record),
        })),
        8 => Request::Read(parse!(body as it: v1::ReadRequest {
            (1, Blob(partition)) => it.partition = keep(partition),
            (2, Blob(log)) => it.log = keep(log),
            (3, Varint(from)) => it.range = Some(Range::From(from)),
            (4, Varint(before)) => it.range = Some(Range::Before(before)),
            (5, Varint(limit)) => it.limit = limit as u32,
        })),
        9 => Request::Trim(parse!(body as it: v1::TrimRequest {
            (1, Blob(partition)) => it.partition = keep(partition),
            (2, Blob(id)) => it.request_id = keep(id),
            (3, Blob(log)) => it.log = keep(log),
            (4, Varint(before)) => it.before = before,
        })),
        11 => Request::Batch(parse!(body as it: v1::BatchRequest {
            (1, Blob(partition)) => it.partition = keep(partition),
            (2, Blob(id)) => it.request_id = keep(id),
            (3, Blob(body)) => it.guards.push(parse!(body as guard: v1::Guard {
                (1, Blob(key)) => guard.key = keep(key),
                (2, Varint(version)) => guard.version = version,
            })),
            (4, Blob(body)) => it.mutations.push(parse!(body as change: v1::Mutation {
                (1, Blob(name)) => change.name = keep(name),
                (2, Blob(value)) => change.kind = Some(Kind::Put(keep(value))),
                (3, Varint(delete)) => change.kind = Some(Kind::Delete(delete != 0)),
                (4, Varint(delta)) => change.kind = Some(Kind::Increment(unzigzag(delta))),
                (5, Blob(record)) => change.kind = Some(Kind::Append(keep(record))),
                (6, Varint(before)) => change.kind = Some(Kind::TrimBefore(before)),
            })),
        })),
        // Setting a log's age is rare.
        _ => return None,
    };
    Some(v1::Call { tag, request: Some(request) })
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

    /// Returns whether it is plain.
    fn compare(message: &[u8]) -> bool {
        let Some(mut plain) = PlainMessage::check(message) else { return false };
        let calls: Vec<_> = plain.calls().collect();
        assert_eq!(calls.len(), plain.call_count());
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
            request!(Trim TrimRequest { request_id: id, log: key, before: 5 }),
            request!(Batch BatchRequest { request_id: id, guards: guards, mutations: mutations }),
        ]
    }

    fn message_of(request: Request) -> Vec<u8> {
        let calls = vec![v1::Call { tag: u64::MAX, request: Some(request) }];
        v1::StreamRequest { timeout_ms: 1000, calls }.encode_to_vec()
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
        let number = (3..7u8, any::<u64>(), 0..64u32)
            .prop_map(|(field, bits, shift)| [vec![field << 3], varint(bits >> shift)].concat());
        let blob = (1..5u8, blobs).prop_map(|(field, bytes)| blob(field, &bytes));
        vec(prop_oneof![1 => number, 3 => blob], 0..5).prop_map(|fields| fields.concat())
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn the_parsers_agree_on_fields_that_no_library_would_write(
            requests in vec((2..12u8, fields(fields(vec(any::<u8>(), 0..3)))), 1..3),
        ) {
            let call = requests.iter().flat_map(|(kind, body)| blob(*kind, body));
            compare(&blob(2, &Vec::from_iter(call)));
        }
    }
}
