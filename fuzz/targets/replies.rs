//! Gives a client a node's message. Parsing it in place must give what prost gives.

#![no_main]

use bytes::Bytes;
use flotilla_fuzz::replica::{Replica, START, queries, write};
use flotilla_fuzz::sow;
use flotilla_proto::{Replies, v1};
use flotilla_shard::Command;
use flotilla_types::{NodeId, ShardId, Written};
use prost::Message;

fn seeds() -> Vec<Vec<u8>> {
    let (mut replica, shard, leader) = (Replica::default(), ShardId(1), NodeId(1));
    let written = |serial| match replica.apply(Command::write(&write(serial)), START) {
        Ok(effects) => v1::Reply::new(1, Written { effects, shard, term: 1, leader }),
        Err(error) => v1::Reply::new(2, error),
    };
    let mut replies: Vec<_> = (0..7).map(written).collect();
    replies.extend(queries().map(|query| v1::Reply::new(3, replica.read(query).unwrap())));
    let encode = |replies: &[_]| {
        v1::StreamReply { replies: replies.into(), routes_version: 1, epoch: 1, gather_micros: 1 }.encode_to_vec()
    };
    replies.chunks(1).chain([&replies[..]]).map(encode).collect()
}

libfuzzer_sys::fuzz_target!(init: sow("replies", seeds()), |input: &[u8]| {
    let expected = v1::StreamReply::decode(input).map(Replies::from);
    assert_eq!(Replies::decode(Bytes::copy_from_slice(input)), expected);
});
