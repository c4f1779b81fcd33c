//! Takes a client's message through decoding, validation, a command or a read, and its reply.
//!
//! The input is a `StreamRequest`. Two replicas serve it, and must agree although only one of
//! them restarts. Each call's tag says how much time passes first, and whether it does.
//! If the message is plain, parsing it in place must give what prost gives.

#![no_main]

use std::time::Duration;

use bytes::Bytes;
use flotilla_fuzz::replica::{Replica, START, queries, write};
use flotilla_fuzz::sow;
use flotilla_proto::{PlainMessage, Request, v1};
use flotilla_shard::Command;
use flotilla_types::{Error, NodeId, Query, ShardId, WallTime, Write, Written};
use prost::Message;

fn seeds() -> impl Iterator<Item = Vec<u8>> {
    (0..7).flat_map(|first| {
        let batch = v1::call::Request::Batch(write(20 + first).into());
        let writes = (first..first + 7).map(|serial| write(serial).into());
        let requests = writes.chain([batch]).chain(queries().map(Into::into));
        let call = |(tag, request)| v1::Call { tag, request: Some(request) };
        let calls: Vec<_> = (0..).zip(requests).map(call).collect();
        let encode =
            |calls: &[_]| v1::StreamRequest { timeout_ms: 1, calls: calls.into() }.encode_to_vec();
        // One unusual call keeps a whole message from being plain.
        Vec::from_iter(calls.chunks(1).chain([&calls[..]]).map(encode))
    })
}

fn apply(replicas: &mut [Replica; 2], sent: &[Write], now: WallTime, tag: u64) -> v1::Reply {
    let (write, earlier) = sent.split_last().unwrap();
    let command = Command::write(write);
    let forwarded = Request::try_from(v1::call::Request::from(write.clone()));
    assert_eq!(forwarded, Ok(Request::Write(write.clone())), "its fingerprint would change");
    let outcome = replicas[0].apply(command.clone(), now);
    if let Err(Error::Invalid(why)) = &outcome {
        let shares_id = |it: &Write| (it.id, &it.partition) == (write.id, &write.partition);
        let is_reused = earlier.iter().any(|it| shares_id(it) && it != write);
        assert!(
            is_reused && why.contains("first write stands"),
            "validation let it through: {why}"
        );
    }
    assert_eq!(replicas[1].apply(command.clone(), now), outcome);
    assert_eq!(replicas[1].apply(command, now), outcome, "a retry");
    match outcome {
        Ok(effects) => {
            v1::Reply::new(tag, Written { effects, shard: ShardId(0), term: 1, leader: NodeId(1) })
        }
        Err(error) => v1::Reply::new(tag, error),
    }
}

libfuzzer_sys::fuzz_target!(init: sow("requests", seeds()), |input: &[u8]| {
    let decoded = v1::StreamRequest::decode(input);
    if let Some(plain) = PlainMessage::check(Bytes::copy_from_slice(input)) {
        let calls: Vec<_> = plain.calls().collect();
        assert_eq!(calls.len(), plain.call_count());
        assert_eq!(decoded, Ok(v1::StreamRequest { timeout_ms: plain.timeout_ms(), calls }));
    }
    let Ok(message) = decoded else { return };
    let (mut replicas, mut now, mut sent) = (<[Replica; 2]>::default(), START, Vec::new());
    for call in message.calls {
        let tag = call.tag;
        now = now + Duration::from_secs(tag >> 1 & 0xff);
        if tag & 1 == 1 {
            replicas[1].restart();
            replicas.iter_mut().for_each(|it| drop(it.apply(Command::tick(), now).unwrap()));
        }
        let reply = match Request::try_from(call) {
            Err(error) => v1::Reply::new(tag, error),
            Ok(Request::Write(write)) => {
                sent.push(write);
                apply(&mut replicas, &sent, now, tag)
            }
            Ok(Request::Read(query)) => {
                let answer = replicas[0].read(query.clone());
                assert_eq!(replicas[1].read(query.clone()), answer);
                match answer {
                    // Only a shard can judge a listing's cursor.
                    Err(error @ Error::Invalid(_))
                        if matches!(&query, Query::ListPartitions { cursor, .. } if !cursor.is_empty()) =>
                    {
                        v1::Reply::new(tag, error)
                    }
                    answer => v1::Reply::new(tag, answer.unwrap()),
                }
            }
        };
        assert_eq!(v1::Reply::decode(&reply.encode_to_vec()[..]).unwrap(), reply);
    }
    assert_eq!(replicas[0].digest(), replicas[1].digest());
});
