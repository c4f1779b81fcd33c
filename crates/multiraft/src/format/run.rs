//! Consecutive Raft entries. They look the same in a frame, in the shared log and in memory, so
//! passing them on is one copy.
//!
//! ```text
//! count, (term << 2 | kind, length, data) * count
//! ```

use bytes::Bytes;
use flotilla_types::codec::{Decoder, Encode, Malformed};

use crate::raft_types::membership::Membership;
use crate::raft_types::numbers::Term;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry<'a> {
    pub term: Term,
    pub kind: EntryKind,
    pub data: &'a [u8],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EntryKind {
    /// For the shard, or empty at the start of a term.
    Command,
    /// The whole of the next membership.
    Membership,
}

/// Invariant: `bytes` is exactly `count` well-formed entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Run<B = Bytes> {
    count: usize,
    bytes: B,
}

impl<'a> Entry<'a> {
    /// Whether it passes its seal, if it has one.
    #[inline]
    pub fn is_intact(self) -> bool {
        self.kind != EntryKind::Command || flotilla_shard::is_intact(self.data)
    }

    #[inline]
    pub fn encode(self, out: &mut Vec<u8>) {
        out.reserve(self.data.len() + 8);
        out.varint(self.term.0 << 2 | self.kind as u64);
        out.blob(self.data);
    }

    #[inline(always)]
    fn decode(input: &mut Decoder<'a>) -> Result<Entry<'a>, Malformed> {
        let tag = input.varint()?;
        let kind = match tag & 3 {
            0 => EntryKind::Command,
            1 => EntryKind::Membership,
            _ => return Err(Malformed("unknown kind of entry")),
        };
        Ok(Entry { term: Term(tag >> 2), kind, data: input.blob()? })
    }
}

impl<'a> Run<&'a [u8]> {
    /// `bytes` must be what [`Entry::encode`] made of `count` entries.
    pub fn of_encoded(count: usize, bytes: &'a [u8]) -> Self {
        Run { count, bytes }
    }

    #[inline]
    pub fn decode(input: &mut Decoder<'a>) -> Result<Self, Malformed> {
        let count = input.varint32()? as usize;
        let start = input.0;
        for _ in 0..count {
            if let Entry { kind: EntryKind::Membership, data, .. } = Entry::decode(input)? {
                Membership::decode(&mut Decoder(data))?;
            }
        }
        Ok(Run { count, bytes: &start[..start.len() - input.0.len()] })
    }

    #[inline(always)]
    pub fn encode(self, out: &mut Vec<u8>) {
        out.varint(self.count as u64);
        out.extend_from_slice(self.bytes);
    }

    #[inline]
    pub fn iter(self) -> impl ExactSizeIterator<Item = Entry<'a>> {
        let mut input = Decoder(self.bytes);
        (0..self.count).map(move |_| Entry::decode(&mut input).expect("a run is well formed"))
    }

    #[inline]
    pub fn is_intact(self) -> bool {
        self.iter().all(Entry::is_intact)
    }

    pub fn len(self) -> usize {
        self.count
    }

    pub fn byte_len(self) -> usize {
        self.bytes.len()
    }

    /// The first `count` entries, and the rest.
    #[inline]
    pub fn split_at(self, count: usize) -> (Self, Self) {
        let (count, mut input) = (count.min(self.count), Decoder(self.bytes));
        for _ in 0..count {
            Entry::decode(&mut input).expect("a run is well formed");
        }
        let first = &self.bytes[..self.bytes.len() - input.0.len()];
        (Run { count, bytes: first }, Run { count: self.count - count, bytes: input.0 })
    }

    /// Up to the entry that takes it past `bytes`.
    pub fn first_chunk(self, mut bytes: usize) -> Run {
        let fits = |entry: &Entry| {
            let had_room = bytes > 0;
            bytes = bytes.saturating_sub(entry.data.len() + 64);
            had_room
        };
        self.iter().take_while(fits).collect()
    }

    /// Keeps alive `whole`, of which this is a part.
    pub fn share(self, whole: &Bytes) -> Run {
        Run { count: self.count, bytes: whole.slice_ref(self.bytes) }
    }
}

impl Run {
    #[inline]
    pub fn as_slice(&self) -> Run<&[u8]> {
        Run { count: self.count, bytes: &self.bytes }
    }

    pub fn skip(&self, count: usize) -> Run {
        self.as_slice().split_at(count).1.share(&self.bytes)
    }
}

impl<'a> FromIterator<Entry<'a>> for Run {
    fn from_iter<I: IntoIterator<Item = Entry<'a>>>(entries: I) -> Run {
        let mut bytes = Vec::new();
        let count = entries.into_iter().map(|entry| entry.encode(&mut bytes)).count();
        Run { count, bytes: bytes.into() }
    }
}

/// Runs joined end to end.
pub struct RunBuilder(Run<Vec<u8>>);

impl From<Run<&[u8]>> for RunBuilder {
    fn from(run: Run<&[u8]>) -> RunBuilder {
        RunBuilder(Run { count: run.count, bytes: run.bytes.to_vec() })
    }
}

impl RunBuilder {
    pub fn extend(&mut self, run: Run<&[u8]>) {
        self.0.count += run.count;
        self.0.bytes.extend_from_slice(run.bytes);
    }

    pub fn len(&self) -> usize {
        self.0.count
    }

    pub fn byte_len(&self) -> usize {
        self.0.bytes.len()
    }

    pub fn finish(self) -> Run {
        Run { count: self.0.count, bytes: self.0.bytes.into() }
    }
}
