//! A piece of one ordinary message. Each is one section of a live frame.
//!
//! ```text
//! piece  number, the sending worker: 1 byte, waited (milliseconds), the message's length, offset, bytes
//! ```
//!
//! While any message waits to go in pieces, every frame has a piece, if need be of no bytes.

use std::time::Duration;

use bytes::Bytes;
use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::limits;

use super::parts::Parts;

pub const PIECE: u8 = 0xa0;
/// Well over the largest write. A longer message is never cut.
pub const MAX_JOINED_BYTES: usize = 2 * limits::BATCH_BYTES;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece {
    /// Of its message, within the session.
    pub number: u64,
    pub worker: u8,
    /// The longest that any message has been waiting on this link.
    pub waited: Duration,
    pub length: usize,
    pub offset: usize,
    pub bytes: Bytes,
}

impl Piece {
    pub fn put_section(self, out: &mut Parts) {
        let mut fields = Vec::new();
        fields.varint(self.number);
        fields.push(self.worker);
        fields.varint(self.waited.as_millis().min(u32::MAX.into()) as u64);
        fields.varint(self.length as u64);
        fields.varint(self.offset as u64);
        out.begin_section(PIECE, fields.len() + self.bytes.len());
        out.open.append(&mut fields);
        out.push(self.bytes);
    }

    pub fn decode(section: &Bytes) -> Result<Piece, Malformed> {
        let mut input = Decoder(section);
        let (number, worker) = (input.varint()?, input.byte()?);
        let waited = Duration::from_millis(input.varint32()?.into());
        let (length, offset) = (input.varint32()? as usize, input.varint32()? as usize);
        if !(1..=MAX_JOINED_BYTES).contains(&length) || offset + input.0.len() > length {
            return Err(Malformed("a piece does not fit its message"));
        }
        Ok(Piece { number, worker, waited, length, offset, bytes: section.slice_ref(input.0) })
    }
}

/// Joins one session's pieces, in memory. It holds part of one message at most.
#[derive(Default)]
pub struct Joiner {
    number: u64,
    joined: Vec<u8>,
}

impl Joiner {
    /// Returns the message that `piece` completes. A lost piece loses the whole, as a lost frame would.
    pub fn add(&mut self, Piece { number, length, offset, bytes, .. }: Piece) -> Option<Bytes> {
        let earlier = std::mem::take(self);
        let mut joined = match offset {
            0 if bytes.len() == length => return Some(bytes),
            0 => Vec::with_capacity(if bytes.is_empty() { 0 } else { length }),
            _ if number == earlier.number && offset == earlier.joined.len() => earlier.joined,
            _ => return None,
        };
        joined.extend_from_slice(&bytes);
        if offset + bytes.len() == length {
            return Some(joined.into());
        }
        *self = Joiner { number, joined };
        None
    }

    pub fn held_bytes(&self) -> usize {
        self.joined.capacity()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn piece(number: u64, offset: usize, bytes: &'static str) -> Piece {
        let waited = Duration::from_millis(300);
        Piece { number, worker: 2, waited, length: 6, offset, bytes: bytes.into() }
    }

    fn join(pieces: &[(u64, usize, &'static str)]) -> Vec<Bytes> {
        let mut joiner = Joiner::default();
        pieces
            .iter()
            .filter_map(|&(number, at, bytes)| joiner.add(piece(number, at, bytes)))
            .collect()
    }

    fn encode(piece: Piece) -> Bytes {
        let mut out = Parts::default();
        piece.put_section(&mut out);
        out.open.into()
    }

    #[test]
    fn only_all_the_pieces_of_one_message_are_joined() {
        assert_eq!(join(&[(1, 0, "ab"), (1, 2, ""), (1, 2, "cd"), (1, 4, "ef")]), ["abcdef"]);
        assert_eq!(join(&[(1, 0, "ab"), (2, 0, "ghi"), (2, 3, "jkl")]), ["ghijkl"]);
        assert!(join(&[(1, 0, "ab"), (1, 4, "ef")]).is_empty());
        assert!(join(&[(1, 0, "abc"), (2, 3, "jkl")]).is_empty());
    }

    #[test]
    fn a_piece_keeps_its_bytes() {
        let section = encode(piece(7, 4, "ef"));
        assert_eq!(format!("{section:x}"), "a0080702ac0206046566");
        assert_eq!(Piece::decode(&section.slice(2..)), Ok(piece(7, 4, "ef")));
    }

    #[test]
    fn a_piece_that_overruns_its_message_or_the_limit_is_refused() {
        for bad in [piece(7, 5, "ef"), Piece { length: MAX_JOINED_BYTES + 1, ..piece(7, 0, "ab") }]
        {
            assert!(Piece::decode(&encode(bad).slice(2..)).is_err());
        }
    }
}
