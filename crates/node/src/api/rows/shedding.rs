//! Takes the calls that a node has no room for out of a stream's message, before it is decoded.
//!
//! Only the tag, the kind and the request id of each call are read, so refusing a batch of a thousand steps costs
//! as little as refusing a put.

use flotilla_proto::wire::Sink;
use flotilla_types::RequestId;
use prost::encoding::{WireType, decode_key, decode_varint};

use crate::api::grpc::methods::Kind;

/// Of `StreamRequest`.
const TIMEOUT_FIELD: u32 = 1;
const CALL_FIELD: u32 = 2;
/// Of `Call`.
const TAG_FIELD: u32 = 1;
/// Of each kind of write.
const REQUEST_ID_FIELD: u32 = 2;

/// How many more the node can take.
#[derive(Clone, Copy)]
pub struct Room {
    pub calls: usize,
    pub writes: usize,
    pub reads: usize,
}

#[derive(Default)]
pub struct Shed {
    /// A `StreamRequest` with the calls that fit. It is not checked.
    pub kept: Vec<u8>,
    pub refused_tags: Vec<u64>,
    /// Whether any were refused for want of room for their kind.
    pub has_late_writes: bool,
    pub has_late_reads: bool,
}

/// `None` if the message is not one that a library would write.
pub fn timeout_ms(mut message: &[u8]) -> Option<u32> {
    let mut timeout_ms = 0;
    while !message.is_empty() {
        if let (TIMEOUT_FIELD, Value::Number(ms)) = field(&mut message)? {
            timeout_ms = ms as u32;
        }
    }
    Some(timeout_ms)
}

/// `None` if all fit, if there are over `most_calls`, or if the message is not one that a library
/// would write. Whoever decodes it then deals with it. A retry needs no room for a write.
pub fn shed(
    message: &[u8],
    mut room: Room,
    most_calls: usize,
    is_retry: impl Fn(RequestId) -> bool,
) -> Option<Shed> {
    let mut shed = Shed::default();
    let (mut input, mut calls) = (message, 0);
    while !input.is_empty() {
        let before = input;
        let refused = &mut shed.refused_tags;
        if let (CALL_FIELD, Value::Bytes(call)) = field(&mut input)? {
            calls += 1;
            let (tag, write) = outline(call).filter(|_| calls <= most_calls)?;
            let (own_room, has_late) = match write {
                Some(_) => (&mut room.writes, &mut shed.has_late_writes),
                None => (&mut room.reads, &mut shed.has_late_reads),
            };
            if room.calls == 0
                || *own_room == 0 && !write.and_then(request_id).is_some_and(&is_retry)
            {
                *has_late |= *own_room == 0;
                if refused.is_empty() {
                    shed.kept.extend_from_slice(&message[..message.len() - before.len()]);
                }
                refused.push(tag);
                continue;
            }
            (room.calls, *own_room) = (room.calls - 1, own_room.saturating_sub(1));
        }
        if !refused.is_empty() {
            shed.kept.extend_from_slice(&before[..before.len() - input.len()]);
        }
    }
    (!shed.refused_tags.is_empty()).then_some(shed)
}

/// Of a write that has it among its first two fields, where libraries put it. The rest may be missing.
pub fn request_id(mut write: &[u8]) -> Option<RequestId> {
    std::iter::from_fn(|| field(&mut write)).take(2).find_map(|field| match field {
        (REQUEST_ID_FIELD, Value::Bytes(id)) => id.try_into().ok().map(RequestId),
        _ => None,
    })
}

/// Of the first call of a `WriteManyRequest`, which has its calls in the same field.
pub fn first_request_id(mut message: &[u8]) -> Option<RequestId> {
    let (CALL_FIELD, Value::Bytes(call)) = field(&mut message)? else { return None };
    request_id(outline(call)?.1?)
}

/// The last of a repeated field counts.
pub fn set_request_id(write: &mut Vec<u8>, id: RequestId) {
    write.blob(REQUEST_ID_FIELD as u8, &id.0);
}

/// A call's tag, and its request if that is a write.
fn outline(mut call: &[u8]) -> Option<(u64, Option<&[u8]>)> {
    let (mut tag, mut write) = (0, None);
    while !call.is_empty() {
        match field(&mut call)? {
            (TAG_FIELD, Value::Number(number)) => tag = number,
            (kind, Value::Bytes(request)) if u8::try_from(kind).is_ok_and(Kind::is_write_field) => {
                write = Some(request)
            }
            _ => {}
        }
    }
    Some((tag, write))
}

enum Value<'a> {
    Number(u64),
    Bytes(&'a [u8]),
}

#[inline]
fn field<'a>(input: &mut &'a [u8]) -> Option<(u32, Value<'a>)> {
    let ((number, kind), varint) = (decode_key(input).ok()?, decode_varint(input).ok()?);
    match kind {
        WireType::Varint => Some((number, Value::Number(varint))),
        WireType::LengthDelimited => {
            Some((number, Value::Bytes(input.split_off(..usize::try_from(varint).ok()?)?)))
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use flotilla_proto::v1::{self, call::Request};
    use prost::Message;

    use super::*;

    const RETRIED: RequestId = RequestId([7; 16]);

    fn message() -> v1::StreamRequest {
        let requests = [
            Request::Put(Default::default()),
            Request::Batch(Default::default()),
            Request::Get(Default::default()),
            Request::Append(Default::default()),
            Request::Put(v1::PutRequest {
                partition: "room".into(),
                request_id: RETRIED.0.to_vec().into(),
                ..Default::default()
            }),
        ];
        let calls = (0..).zip(requests).map(|(tag, it)| v1::Call { tag, request: Some(it) });
        v1::StreamRequest { timeout_ms: 200, calls: calls.collect() }
    }

    #[test]
    fn each_call_is_either_kept_or_refused_and_reads_and_retries_need_no_room_for_writes() {
        let cases: [(usize, usize, &[u64]); 5] = [
            (9, 9, &[]),
            (9, 1, &[1, 3]),
            (9, 0, &[0, 1, 3]),
            (2, 1, &[1, 3, 4]),
            (0, 9, &[0, 1, 2, 3, 4]),
        ];
        for (calls, writes, refused) in cases {
            let (mut expected, bytes) = (message(), message().encode_to_vec());
            assert_eq!(timeout_ms(&bytes), Some(200));
            let shed = shed(&bytes, Room { calls, writes, reads: 9 }, 5, |id| id == RETRIED);
            let (kept, tags) = shed.map_or((bytes, vec![]), |it| (it.kept, it.refused_tags));
            expected.calls.retain(|call| !refused.contains(&call.tag));
            assert_eq!(
                (v1::StreamRequest::decode(&kept[..]).unwrap(), &tags[..]),
                (expected, refused)
            );
        }
    }

    #[test]
    fn a_read_that_would_be_late_is_refused_and_takes_no_write_with_it() {
        let room = Room { calls: 9, writes: 9, reads: 0 };
        let shed = shed(&message().encode_to_vec(), room, 5, |_| true).unwrap();
        assert_eq!(shed.refused_tags, [2]);
        assert!(shed.has_late_reads && !shed.has_late_writes);
    }

    #[test]
    fn the_kinds_of_write_are_those_of_the_protocol() {
        let files = prost_types::FileDescriptorSet::decode(flotilla_proto::DESCRIPTOR_SET).unwrap();
        let messages = Vec::from_iter(
            files
                .file
                .iter()
                .filter(|it| it.package() == "flotilla.v1")
                .flat_map(|it| &it.message_type),
        );
        let fields_of = |name: &str| {
            messages
                .iter()
                .filter(|it| it.name() == name)
                .flat_map(|it| &it.field)
                .collect::<Vec<_>>()
        };
        let has_id = |kind: &str| {
            let fields = fields_of(kind.trim_start_matches(".flotilla.v1."));
            fields
                .iter()
                .any(|it| (it.name(), it.number() as u32) == ("request_id", REQUEST_ID_FIELD))
        };
        let writes = fields_of("Call").into_iter().filter(|it| has_id(it.type_name()));
        assert_eq!(
            Vec::from_iter(writes.map(|it| it.number() as u8)),
            Vec::from_iter((0..=255).filter(|&it| Kind::is_write_field(it)))
        );
    }

    #[test]
    fn a_message_that_is_cut_short_or_has_too_many_calls_is_left_whole() {
        let (bytes, room) = (message().encode_to_vec(), Room { calls: 0, writes: 0, reads: 0 });
        assert!(
            shed(&bytes[..bytes.len() - 1], room, 5, |_| false).is_none()
                && shed(&bytes, room, 4, |_| false).is_none()
        );
    }
}
