//! Joins pieces: forged ones, and then true ones of which some are lost.
//!
//! The input is read twice. First it is sections, each after a byte that gives its length. Then each
//! byte says how long the next true piece is, and whether it arrives.

#![no_main]

use std::time::Duration;

use bytes::Bytes;
use flotilla_fuzz::sow;
use flotilla_multiraft::{Joiner, MAX_JOINED_BYTES, Piece};

const SEED: &[u8] = b"\x07\x01\0\0\x04\0ab\x07\x01\0\0\x04\x02cd";
const LENGTH: usize = 100;
const IS_LOST: u8 = 0x80;

fn join_forged(mut input: &[u8]) -> Option<()> {
    let mut joiner = Joiner::default();
    loop {
        let section_bytes = usize::from(*input.split_off_first()?);
        let section = Bytes::copy_from_slice(input.split_off(..section_bytes)?);
        if let Ok(piece @ Piece { length, .. }) = Piece::decode(&section) {
            assert!(joiner.add(piece).is_none_or(|whole| whole.len() == length));
            assert!(joiner.held_bytes() <= MAX_JOINED_BYTES);
        }
    }
}

fn join_true(input: &[u8]) {
    let (mut joiner, mut number, mut offset) = (Joiner::default(), 0u16, 0);
    for byte in input {
        let message =
            Bytes::from_iter((0..LENGTH as u16 / 2).flat_map(|it| (it ^ number).to_le_bytes()));
        let end = LENGTH.min(offset + usize::from(byte & !IS_LOST));
        let (bytes, waited) = (message.slice(offset..end), Duration::ZERO);
        let piece =
            Piece { number: number.into(), worker: 0, waited, length: LENGTH, offset, bytes };
        if byte & IS_LOST == 0 {
            assert!(joiner.add(piece).is_none_or(|whole| whole == message));
        }
        (number, offset) = if end == LENGTH { (number + 1, 0) } else { (number, end) };
    }
}

libfuzzer_sys::fuzz_target!(init: sow("pieces", [SEED.to_vec()]), |input: &[u8]| {
    join_forged(input);
    join_true(input);
});
