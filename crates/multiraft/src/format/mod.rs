//! The host's byte formats. Integers are varints unless said otherwise.
//!
//! Frames and log batches are both made of sections, `tag: u8, length, bytes`. A tag below 16 is the
//! number of the worker that wrote the section, which holds its ordinary messages or its records.
//! The link's handshake versions frames, and the data directory versions the rest.

pub mod batch;
pub mod describe;
pub mod division;
pub mod frame;
pub mod health;
mod history;
pub mod log_only;
pub mod message;
pub mod multi_append;
pub mod parts;
pub mod piece;
pub mod record;
pub mod run;

use flotilla_types::codec::{Decoder, Encode, Malformed};

use crate::raft_types::entries::EntryId;
use crate::raft_types::numbers::{LogIndex, Term};

/// Whether a section holds one worker's messages or records.
pub fn is_workers(tag: u8) -> bool {
    usize::from(tag) < division::WorkerCount::MAX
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
pub(crate) fn counter(input: &mut Decoder) -> Result<u64, Malformed> {
    Some(input.varint()?).filter(|&n| n < 1 << 60).ok_or(Malformed("a term or index is absurd"))
}
