//! The host's byte formats. Integers are varints unless said otherwise.
//!
//! Frames and log batches are both made of sections, `tag: u8, length, bytes`. A tag below
//! [`LANES`] holds one lane's messages or records, so that lanes can encode and decode in parallel.
//! The link's handshake versions frames, and the data directory versions the rest.

pub mod describe;
pub mod frame;
mod history;
pub mod log_only;
pub mod message;
pub mod multi_append;
pub mod record;
pub mod run;

use flotilla_types::ShardId;
use flotilla_types::codec::{Decoder, Encode, Malformed};

use crate::entries::EntryId;
use crate::numbers::{LogIndex, Term};

/// Part of the formats: every node must put a shard in the same lane.
pub const LANES: usize = 16;

/// Each run of [`LANES`] shards has one in every lane.
#[inline]
pub fn lane_of(shard: ShardId) -> usize {
    // Mixed, because placement deals shards out in strides.
    let mixed = (place_in_lane(shard) as u32).wrapping_mul(0x9e37_79b1) >> 28;
    (shard.0.wrapping_add(1) ^ mixed) as usize % LANES
}

/// The directory, whose id is the highest, comes first.
#[inline]
pub fn place_in_lane(shard: ShardId) -> usize {
    shard.0.wrapping_add(1) as usize / LANES
}

pub fn put_section(out: &mut Vec<u8>, tag: u8, body: &[u8]) {
    out.push(tag);
    out.blob(body);
}

/// Splits `bytes` into tagged sections, or refuses the whole.
pub fn sections(bytes: &[u8]) -> Result<Vec<(u8, &[u8])>, Malformed> {
    let mut input = Decoder(bytes);
    let mut sections = Vec::new();
    while !input.is_empty() {
        sections.push((input.byte()?, input.blob()?));
    }
    Ok(sections)
}

impl Term {
    #[inline]
    fn encode(self, out: &mut Vec<u8>) {
        out.varint(self.0);
    }

    #[inline]
    fn decode(input: &mut Decoder) -> Result<Term, Malformed> {
        counter(input).map(Term)
    }
}

impl LogIndex {
    #[inline]
    fn encode(self, out: &mut Vec<u8>) {
        out.varint(self.0);
    }

    #[inline]
    fn decode(input: &mut Decoder) -> Result<LogIndex, Malformed> {
        counter(input).map(LogIndex)
    }
}

impl EntryId {
    #[inline]
    fn encode(self, out: &mut Vec<u8>) {
        self.term.encode(out);
        self.index.encode(out);
    }

    #[inline]
    fn decode(input: &mut Decoder) -> Result<EntryId, Malformed> {
        Ok(EntryId { term: Term::decode(input)?, index: LogIndex::decode(input)? })
    }
}

/// A term or an index, small enough that adding to it cannot overflow.
#[inline]
fn counter(input: &mut Decoder) -> Result<u64, Malformed> {
    Some(input.varint()?).filter(|&n| n < 1 << 60).ok_or(Malformed("a term or index is absurd"))
}
