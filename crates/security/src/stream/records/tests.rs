use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio_rustls::TlsStream;

use super::*;
use crate::stream::tests::{Side, own_pair, pair, pass};

const UPDATE: &[u8] = &[KEY_UPDATE, 0, 0, 1, 0];

/// The client's, and the server's.
async fn ends() -> [Records; 2] {
    own_pair().await.map(|it| it.session.records)
}

impl Records {
    /// Whatever the rules say.
    fn forge(&mut self, kind: u8, content: &[u8]) -> Vec<u8> {
        let mut out = [&[DATA, 3, 3, 0, 0], content].concat();
        self.end_record(kind, 0, &mut out);
        out
    }

    fn opened(&mut self, bytes: &[u8]) -> Vec<u8> {
        let mut data = Vec::new();
        self.open(&mut bytes.to_vec(), |it| data.extend_from_slice(it));
        data
    }
}

#[tokio::test]
async fn keys_are_replaced_when_the_other_end_asks_and_before_they_wear_out() {
    for side in [Side::Client, Side::Server] {
        let (mut ours, mut theirs) = pair(side).await;
        assert_eq!(ours.session.records.state.replace_at, (1 << 24) - 2);
        for _ in 0..40 {
            match &mut theirs {
                TlsStream::Client(it) => it.get_mut().1.refresh_traffic_keys().unwrap(),
                TlsStream::Server(it) => it.get_mut().1.refresh_traffic_keys().unwrap(),
            }
            pass(b"ahoy", &mut theirs, &mut ours).await;
            pass(b"aye", &mut ours, &mut theirs).await;
            let Records { opening, sealing, .. } = &ours.session.records;
            assert_eq!((opening.next, sealing.next), (1, 1));
        }
        let Records { state, rare, .. } = &mut ours.session.records;
        (state.replace_at, rare.records_per_key) = (3, 3);
        for length in [1, 1, 1, 1, 200_000, 1] {
            pass(&vec![7; length], &mut ours, &mut theirs).await;
            assert!(ours.session.records.sealing.next <= 3);
        }
    }
}

#[tokio::test]
async fn records_arrive_whole_however_they_are_cut_and_then_hold_no_memory() {
    let [mut client, mut server] = ends().await;
    for size in 1..120 {
        let mut sealed = Vec::new();
        client.seal([&b"all "[..], b"", b"hands "], &mut sealed);
        sealed.extend(client.forge(DATA, b""));
        // The kind is the last byte that is not zero.
        sealed.extend(client.forge(0, &[b"on ", &[DATA, 0, 0][..]].concat()));
        client.replace_own_key(&mut sealed);
        client.seal([&b"deck"[..]], &mut sealed);
        let data = Vec::from_iter(sealed.chunks(size).flat_map(|it| server.opened(it)));
        assert_eq!(data, b"all hands on deck", "in pieces of {size}");
        assert!(server.is_open().unwrap() && server.state.partial.capacity() == 0);
    }
}

#[tokio::test]
async fn no_record_that_is_altered_repeated_or_out_of_turn_is_delivered_and_nor_is_any_after_it() {
    const BYTES: usize = HEADER_BYTES + 2 + TAG_BYTES;
    for fault in 0..BYTES + 2 {
        let [mut client, mut server] = ends().await;
        let [first, second, third] = [b"1", b"2", b"3"].map(|it| client.forge(DATA, it));
        let mut wrong = match fault.checked_sub(BYTES) {
            Some(0) => first.clone(),
            Some(_) => third.clone(),
            None => second.clone(),
        };
        wrong.get_mut(fault).into_iter().for_each(|byte| *byte ^= 1);
        // It takes so much to complete a record whose length was altered.
        let all = [first, wrong, second, third, vec![0; 300]].concat();
        assert_eq!(server.opened(&all), b"1", "{fault}");
        assert!(server.is_open().is_err() && server.opened(&client.forge(DATA, b"4")).is_empty());
    }
}

#[tokio::test]
async fn each_broken_rule_ends_the_connection() {
    let (long, twice) = (vec![7; MOST_CONTENT_BYTES + 1], UPDATE.repeat(2));
    let cases: [&[(u8, &[u8])]; 12] = [
        &[(DATA, &long)],
        &[(0, &[0])],
        &[(20, &[1])],
        &[(ALERT, &[1])],
        &[(ALERT, &[2, 40])],
        &[(HANDSHAKE, &[])],
        &[(HANDSHAKE, &[NEW_SESSION_TICKET, 0, 0, 0])],
        &[(HANDSHAKE, &[KEY_UPDATE, 0, 0, 2])],
        &[(HANDSHAKE, &[KEY_UPDATE, 0, 0, 1, 2])],
        &[(HANDSHAKE, &twice)],
        &[(HANDSHAKE, &UPDATE[..2]), (DATA, b"between")],
        &[(DATA, &[][..]); MOST_IDLE_RECORDS as usize + 1],
    ];
    for (number, records) in cases.into_iter().enumerate() {
        let [mut client, mut server] = ends().await;
        for &(kind, content) in records {
            assert!(server.is_open().unwrap(), "{number}");
            assert!(server.opened(&client.forge(kind, content)).is_empty(), "{number}");
        }
        assert!(server.is_open().is_err(), "{number}");
    }
    // These are refused before their records have come.
    for start in [&[HANDSHAKE][..], &[DATA, 3, 3, 0x41, 1]] {
        let [_, mut server] = ends().await;
        assert!(server.opened(start).is_empty() && server.is_open().is_err());
    }
}

#[tokio::test]
async fn messages_may_span_records_and_nothing_is_delivered_after_the_end() {
    let [mut client, mut server] = ends().await;
    let messages = [&[NEW_SESSION_TICKET, 0, 0, 3, 7, 7, 7], UPDATE].concat();
    let mut sealed = Vec::from_iter(messages.chunks(5).flat_map(|it| server.forge(HANDSHAKE, it)));
    // Its own announcement is left out.
    server.replace_own_key(&mut Vec::new());
    server.seal([&b"last"[..]], &mut sealed);
    server.seal_end(&mut sealed);
    server.seal([&b"late"[..]], &mut sealed);
    assert_eq!(client.opened(&sealed), b"last");
    assert!(!client.is_open().unwrap());
}

/// Random records, most of them under the right key, so that they reach the rules behind the cipher.
fn random_records(sender: &mut Records, rng: &mut StdRng) -> (Vec<u8>, Vec<u8>) {
    let (mut sealed, mut data) = (Vec::new(), Vec::new());
    for _ in 0..rng.random_range(1..40) {
        let longest = 1usize << rng.random_range(0..15u32);
        let length = rng.random_range(0..=longest);
        let content = Vec::from_iter((0..length).map(|_| rng.random_range(1..=255u8)));
        match rng.random_range(0..40) {
            0 => {
                let kind = *[0, 20, ALERT, HANDSHAKE].choose(rng).unwrap();
                // With no kind of its own, it takes its last byte's.
                let content = Vec::from_iter(content.into_iter().filter(|&it| it != DATA));
                sealed.extend(sender.forge(kind, &content));
            }
            1 => sealed.extend(content),
            2 if !sealed.is_empty() => {
                let place = rng.random_range(0..sealed.len());
                sealed[place] ^= 1 << rng.random_range(0..8);
            }
            3 => sender.seal_end(&mut sealed),
            4..10 => {
                let [_, length @ ..] = (content.len() as u32).to_be_bytes();
                let ticket = [&[NEW_SESSION_TICKET][..], &length, &content].concat();
                for piece in ticket.chunks(rng.random_range(1..=ticket.len()).min(1 << 14)) {
                    sealed.extend(sender.forge(HANDSHAKE, piece));
                }
            }
            10..16 => sender.replace_own_key(&mut sealed),
            _ => {
                sender.seal([&content[..]], &mut sealed);
                data.extend(content);
            }
        }
    }
    (sealed, data)
}

#[tokio::test]
async fn random_records_give_only_the_start_of_what_was_sent_and_the_same_however_they_are_cut() {
    let (mut whole, mut broken) = (0, 0);
    for seed in 0..120 {
        let mut outcomes = Vec::new();
        for longest_piece in [usize::MAX, 1 << (seed % 12)] {
            let (mut ends, rng) = (ends().await, &mut StdRng::seed_from_u64(seed));
            ends.rotate_left(usize::from(seed % 4 > 0));
            let [sender, receiver] = &mut ends;
            let ((sealed, sent), mut got) = (random_records(sender, rng), Vec::new());
            for piece in sealed.chunks(longest_piece) {
                got.extend(receiver.opened(piece));
                assert!(receiver.state.partial.len() <= 2 * MOST_CONTENT_BYTES, "seed {seed}");
            }
            assert!(sent.starts_with(&got), "seed {seed}");
            outcomes.push((got.len(), got == sent, receiver.is_open().ok()));
        }
        assert_eq!(outcomes[0], outcomes[1], "seed {seed}");
        whole += usize::from(outcomes[0].1);
        broken += usize::from(outcomes[0].2.is_none());
    }
    assert!(whole > 10 && broken > 10, "{whole} were whole, and {broken} broken");
}
