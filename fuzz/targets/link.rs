//! Gives a connection's bytes to both sides of the handshake and to the frame splitter, and what
//! comes out to the frame decoders.
//!
//! The input is a byte of flags, the size of each read, and then the stream.

#![no_main]

// By path, since the node keeps these modules private.
#[allow(dead_code, reason = "the rest of the node uses it")]
#[path = "../../crates/node/src/transport/frame.rs"]
mod frame;
#[allow(dead_code, reason = "the rest of the node uses it")]
#[path = "../../crates/node/src/transport/handshake.rs"]
mod handshake;

use std::time::Duration;

use bytes::Bytes;
use flotilla_fuzz::cluster::{Cluster, STEPS};
use flotilla_fuzz::sow;
use flotilla_multiraft::{Channel, describe_frame};
use flotilla_types::{ClusterId, EpochStart, FormatVersion, Incarnation, NodeId};
use futures::executor::block_on;
use handshake::{Formats, Greeting, Member};

const REPAIR_CHECKSUMS: u8 = 1;
const GREETING_BYTES: usize = 57;
const HEADER_BYTES: usize = 13;

const ONE: Member = Member {
    cluster: ClusterId(7),
    node: NodeId(1),
    incarnation: Incarnation(1),
    process: 1,
    epoch: EpochStart(0),
    name: None,
};
const TWO: Member = Member { node: NodeId(2), ..ONE };
const FORMATS: Formats = Formats { oldest: FormatVersion::V6, newest: FormatVersion::V7 };
const HELLO: Greeting =
    Greeting { formats: FORMATS, from: ONE, to: TWO.node, channel: Channel::Live, session: 9 };

fn seeds() -> Vec<Vec<u8>> {
    let mut opening = vec![REPAIR_CHECKSUMS, 20];
    _ = block_on(handshake::offer(&mut tokio::io::join(&[][..], &mut opening), HELLO, |_| false));
    opening.push(1);
    let (mut cluster, mut seeds) = (Cluster::default(), Vec::new());
    for _ in 0..STEPS {
        cluster.advance(&mut |_, payload| {
            let header = frame::header(std::slice::from_ref(&payload), seeds.len() % 2 == 0);
            seeds.push([&opening[..], &header, &payload].concat());
            payload
        });
    }
    seeds
}

fn repair_checksums(stream: &mut [u8]) -> Option<()> {
    let seal = |bytes: &mut [u8]| {
        let (content, sum) = bytes.split_last_chunk_mut().unwrap();
        *sum = crc32fast::hash(content).to_le_bytes();
    };
    seal(stream.get_mut(..GREETING_BYTES)?);
    let mut rest = stream.get_mut(GREETING_BYTES + 1..)?;
    loop {
        let header = rest.split_off_mut(..HEADER_BYTES)?;
        let length = u32::from_le_bytes(*header[1..].first_chunk()?) as usize;
        let payload = rest.split_off_mut(..length.min(rest.len()))?;
        header[5..9].copy_from_slice(&crc32fast::hash(payload).to_le_bytes());
        seal(header);
    }
}

fn split(stream: &[u8], read_bytes: usize) -> (Vec<Bytes>, bool) {
    let (mut splitter, mut payloads) = (frame::Splitter::default(), Vec::new());
    let mut deliver = |payload| payloads.push(payload);
    let is_sound = stream.chunks(read_bytes).all(|read| splitter.feed(read, &mut deliver).is_ok());
    (payloads, is_sound)
}

libfuzzer_sys::fuzz_target!(init: sow("link", seeds()), |input: &[u8]| {
    let [flags, read_bytes, stream @ ..] = input else { return };
    let mut stream = stream.to_vec();
    if flags & REPAIR_CHECKSUMS != 0 {
        repair_checksums(&mut stream);
    }
    let connection = || tokio::io::join(&stream[..], Vec::new());
    if let Ok(theirs) = block_on(handshake::offer(&mut connection(), HELLO, |_| false)) {
        assert_eq!((theirs.from.cluster, theirs.from.node), (TWO.cluster, TWO.node));
    }
    // The listener sets a timer, which never fires here.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let (mut dialled, patience) = (connection(), Duration::from_secs(60));
    let answered = handshake::answer(&mut dialled, TWO, FORMATS, patience, |it| it.from.node.0 == 3);
    if let Ok(theirs) = runtime.block_on(answered) {
        assert_eq!((theirs.from.cluster, theirs.to), (TWO.cluster, TWO.node));
    }

    let frames = stream.get(GREETING_BYTES + 1..).unwrap_or_default();
    let outcome = split(frames, usize::from(*read_bytes) + 1);
    assert_eq!(outcome, split(frames, usize::MAX), "it matters how the stream is cut");
    for payload in outcome.0 {
        _ = [Channel::Live, Channel::Bulk].map(|channel| describe_frame(channel, &payload));
    }
});
