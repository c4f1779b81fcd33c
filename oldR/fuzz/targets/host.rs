//! Replaces one frame, live or bulk, in the life of a cluster, and lets the cluster carry on.
//!
//! The input is the frame's number, in two bytes, and then what arrives in its place.

#![no_main]

use std::sync::LazyLock;

use bytes::Bytes;
use flotilla_fuzz::cluster::{Cluster, STEPS};
use flotilla_fuzz::{lies, sow};
use flotilla_multiraft::describe_frame;

const AFTERMATH: u8 = 10;

/// Every frame of the story, and the step that carries it.
static FRAMES: LazyLock<Vec<(u8, Bytes)>> = LazyLock::new(|| {
    let (mut cluster, mut frames) = (Cluster::default(), Vec::new());
    for step in 1..=STEPS {
        cluster.advance(&mut |_, frame| {
            frames.push((step, frame.clone()));
            frame
        });
    }
    let [_, refilled, restarted] = cluster.nodes.map(|node| node.host.counters());
    assert!(refilled.snapshots_installed > 0, "the story no longer has snapshots");
    assert!(restarted.catch_up_bytes_received > 0, "the story no longer has catch-up");
    frames
});

fn seeds() -> impl Iterator<Item = Vec<u8>> {
    (0u16..).zip(&*FRAMES).map(|(number, (_, frame))| [&number.to_le_bytes(), &frame[..]].concat())
}

libfuzzer_sys::fuzz_target!(init: sow("host", seeds()), |input: &[u8]| {
    let Some((number, forgery)) = input.split_first_chunk() else { return };
    let number = usize::from(u16::from_le_bytes(*number)) % FRAMES.len();
    let (mut cluster, mut numbers) = (Cluster::default(), 0..);
    let mut carry = |channel, frame| {
        if numbers.next() != Some(number) {
            return frame;
        }
        _ = describe_frame(channel, forgery);
        Bytes::copy_from_slice(forgery)
    };
    (1..FRAMES[number].0).for_each(|_| cluster.advance(&mut carry));
    lies::tolerate(|| (0..AFTERMATH).for_each(|_| cluster.advance(&mut carry)));
});
