//! Encodes a request as a `v1::Call`.
//!
//! Prost clones each `Bytes` that it encodes, which for a new one takes an allocation and several
//! atomic operations. So the commonest calls are written here, with exactly the bytes that it gives.

use flotilla_proto::wire::{Fields, Sink, Tagged};
use flotilla_proto::{Request, v1};
use flotilla_types::{LogRange, Mutation, Query};
use prost::Message;

use crate::calls::Tag;

/// Fields of `v1::Call`.
const GET: u8 = 2;
const PUT: u8 = 4;
const APPEND: u8 = 7;
const READ: u8 = 8;
/// Of `v1::ReadRequest`.
const LIMIT: u8 = 5;

pub fn encode_call(tag: Tag, request: Request) -> Vec<u8> {
    encode_common(tag, &request)
        .unwrap_or_else(|| v1::Call { tag: tag.0, request: Some(request.into()) }.encode_to_vec())
}

fn encode_common(tag: Tag, request: &Request) -> Option<Vec<u8>> {
    Some(match request {
        Request::Read(Query::Get { partition, key }) => encode(tag, GET, [partition, key], 0),
        Request::Read(Query::Read { partition, log, range: LogRange::LATEST, limit }) => {
            encode(tag, READ, [partition, log], *limit)
        }
        Request::Write(write) if write.guards.is_empty() => {
            let (kind, name, value) = match &write.mutations[..] {
                [Mutation::Put { key, value }] => (PUT, key, value),
                [Mutation::Append { log, record }] => (APPEND, log, record),
                _ => return None,
            };
            encode(tag, kind, [&write.partition, &write.id.0, name, value], 0)
        }
        _ => return None,
    })
}

#[inline]
fn encode<const N: usize>(Tag(tag): Tag, kind: u8, blobs: [&[u8]; N], limit: u32) -> Vec<u8> {
    let call = Tagged { tag, kind, message: &Common { blobs, limit } };
    let mut bytes = Vec::with_capacity(call.encoded_bytes());
    call.put(&mut bytes);
    bytes
}

struct Common<'a, const N: usize> {
    /// The request's fields from 1 on.
    blobs: [&'a [u8]; N],
    limit: u32,
}

impl<const N: usize> Fields for Common<'_, N> {
    #[inline]
    fn put(&self, out: &mut impl Sink) {
        self.blobs.iter().zip(1..).for_each(|(blob, field)| out.blob(field, blob));
        out.number(LIMIT, self.limit.into());
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use flotilla_types::{Condition, Guard, RequestId, Write};

    use super::*;

    fn requests([partition, name, value]: [Bytes; 3], limit: u32) -> Vec<Request> {
        let put = Mutation::Put { key: name.clone(), value: value.clone() };
        let append = Mutation::Append { log: name.clone(), record: value };
        let write = |guards, mutations: &[Mutation]| {
            let (id, partition) = (RequestId([9; 16]), partition.clone());
            Request::Write(Write { id, partition, guards, mutations: mutations.into() })
        };
        let read = |range| {
            let (partition, log) = (partition.clone(), name.clone());
            Request::Read(Query::Read { partition, log, range, limit })
        };
        let guard = Guard { key: name.clone(), condition: Condition::Absent };
        let both = [put, append];
        vec![
            Request::Read(Query::Get { partition: partition.clone(), key: name.clone() }),
            read(LogRange::LATEST),
            read(LogRange::From(0)),
            read(LogRange::Before(5)),
            write(vec![], &both[..1]),
            write(vec![], &both[1..]),
            write(vec![], &both),
            write(vec![guard], &both[..1]),
        ]
    }

    #[test]
    fn every_call_has_the_bytes_that_prost_gives_it_and_no_spare_room() {
        let sizes = [0, 1, 100, 127, 128, 16_384];
        for case in 0..sizes.len().pow(3) {
            let size = |field: u8| sizes[case / sizes.len().pow(field.into()) % sizes.len()];
            let blobs = [0, 1, 2].map(|field| Bytes::from(vec![field; size(field)]));
            for (tag, limit) in [(1 << 24, 0), (1 << 40, 10), (u64::MAX, u32::MAX)] {
                for request in requests(blobs.clone(), limit) {
                    let expected = v1::Call { tag, request: Some(request.clone().into()) };
                    let ours = encode_call(Tag(tag), request);
                    assert_eq!(ours, expected.encode_to_vec());
                    assert_eq!(ours.capacity(), ours.len());
                }
            }
        }
    }
}
