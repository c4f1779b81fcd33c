//! Encodes a request as a `v1::Call`.
//!
//! Prost clones each `Bytes` that it encodes, which for a new one takes an allocation and several
//! atomic operations. So the commonest calls are written here, with exactly the bytes that it gives.

use flotilla_proto::{Request, v1};
use flotilla_types::{LogRange, Mutation, Query};
use prost::Message;
use prost::encoding::{
    WireType, encode_key, encode_varint, encoded_len_varint, key_len, uint32, uint64,
};

use crate::calls::Tag;

/// Fields of `v1::Call`.
const TAG: u32 = 1;
const GET: u32 = 2;
const PUT: u32 = 4;
const APPEND: u32 = 7;
const READ: u32 = 8;
/// Of `v1::ReadRequest`.
const LIMIT: u32 = 5;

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

/// `blobs` are the request's fields from 1 on. Those that are empty are left out, as is a `limit` of 0.
fn encode<const N: usize>(Tag(tag): Tag, kind: u32, blobs: [&[u8]; N], limit: u32) -> Vec<u8> {
    let blobs = || (1..).zip(blobs).filter(|(_, blob)| !blob.is_empty());
    let mut length = blobs().map(|(field, blob)| delimited_len(field, blob.len())).sum();
    if limit != 0 {
        length += uint32::encoded_len(LIMIT, &limit);
    }
    let mut call = Vec::with_capacity(uint64::encoded_len(TAG, &tag) + delimited_len(kind, length));
    uint64::encode(TAG, &tag, &mut call);
    begin_delimited(kind, length, &mut call);
    for (field, blob) in blobs() {
        begin_delimited(field, blob.len(), &mut call);
        call.extend_from_slice(blob);
    }
    if limit != 0 {
        uint32::encode(LIMIT, &limit, &mut call);
    }
    call
}

#[inline]
fn delimited_len(field: u32, length: usize) -> usize {
    key_len(field) + encoded_len_varint(length as u64) + length
}

#[inline]
pub fn begin_delimited(field: u32, length: usize, buffer: &mut Vec<u8>) {
    encode_key(field, WireType::LengthDelimited, buffer);
    encode_varint(length as u64, buffer);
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
