//! The host's byte formats. Integers are varints unless said otherwise.
//!
//! Frames and log batches are both made of sections, `tag: u8, length, bytes`. A tag below
//! [`LANES`] holds one lane's messages or records, so that lanes can encode and decode in parallel.
//! The link's handshake versions frames, and the data directory versions the rest.

pub mod describe;
pub mod frame;
pub mod message;
pub mod record;

use bytes::Bytes;
use flotilla_types::ShardId;
use flotilla_types::codec::{Decoder, Encode, Malformed};

use crate::entries::{Entry, EntryId, EntryKind};

/// Part of the formats: every node must put a shard in the same lane.
pub const LANES: usize = 16;

pub fn lane_of(shard: ShardId) -> usize {
    // Mixed, because placement deals shards out in strides.
    (shard.0.wrapping_mul(0x9e37_79b1) >> 28) as usize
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

impl EntryId {
    fn encode(self, out: &mut Vec<u8>) {
        out.varint(self.term);
        out.varint(self.index);
    }

    fn decode(input: &mut Decoder) -> Result<EntryId, Malformed> {
        Ok(EntryId { term: counter(input)?, index: counter(input)? })
    }
}

/// A term or an index, small enough that adding to it cannot overflow.
fn counter(input: &mut Decoder) -> Result<u64, Malformed> {
    Some(input.varint()?).filter(|&n| n < 1 << 60).ok_or(Malformed("a term or index is absurd"))
}

/// `count, (term << 2 | kind, length, data) * count`
fn put_entries<'a>(out: &mut Vec<u8>, entries: impl ExactSizeIterator<Item = &'a Entry>) {
    out.varint(entries.len() as u64);
    for entry in entries {
        out.varint(entry.term << 2 | entry.kind as u64);
        out.blob(&entry.data);
    }
}

/// Entries that have been checked but not copied out, since a scan skips most that it meets.
#[derive(Clone, Copy, Debug)]
pub struct EncodedEntries<'a> {
    count: u32,
    bytes: &'a [u8],
}

impl<'a> EncodedEntries<'a> {
    fn decode(input: &mut Decoder<'a>) -> Result<Self, Malformed> {
        let count = input.varint32()?;
        let start = input.0;
        (0..count).try_for_each(|_| Self::next(input).map(drop))?;
        Ok(EncodedEntries { count, bytes: &start[..start.len() - input.0.len()] })
    }

    fn next(input: &mut Decoder<'a>) -> Result<(u64, EntryKind, &'a [u8]), Malformed> {
        let tag = input.varint()?;
        let kind = match tag & 3 {
            0 => EntryKind::Command,
            1 => EntryKind::Membership,
            _ => return Err(Malformed("unknown kind of entry")),
        };
        Ok((tag >> 2, kind, input.blob()?))
    }

    /// Each gets its own allocation: a slice would let one idle group pin a whole frame.
    pub fn iter(self) -> impl ExactSizeIterator<Item = Entry> + 'a {
        let mut input = Decoder(self.bytes);
        (0..self.count).map(move |_| {
            let (term, kind, data) = Self::next(&mut input).expect("checked by decode");
            Entry { term, kind, data: Bytes::copy_from_slice(data) }
        })
    }
}
