//! A page of a log, with its records already in the bytes that a client gets.
//!
//! A read copies each record once, from where it is stored into the page's one buffer, and the page is then copied
//! into the reply. No record has an allocation or a counted reference of its own.
//!
//! Invariant: [`EncodedPage::write_to`] gives just what prost gives for the `ReadReply` of the same [`LogPage`].
//! A test in `flotilla-proto` holds them equal.

use bytes::Bytes;

use crate::codec::{Decoder, Encode};
use crate::{Answer, LogPage, Record, RecordKind, WallTime};

/// The keys of `ReadReply`'s fields, and of `Record`'s.
const RECORDS: u8 = 1 << 3 | 2;
const TRIMMED_BEFORE: u8 = 2 << 3;
const MORE: u8 = 3 << 3;
const END: u8 = 4 << 3;
const POSITION: u8 = 1 << 3;
const VALUE: u8 = 2 << 3 | 2;
const TIME: u8 = 3 << 3;
const KIND: u8 = 4 << 3;
const TARGET: u8 = 5 << 3;

/// Enough for all that surrounds a record's value.
const MOST_OVERHEAD: usize = 64;
const WELL_FORMED: &str = "the page was encoded here";

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct EncodedPage {
    /// The records in the order in which they were pushed. If that is newest first, each is followed by where it
    /// begins, as a `u32`, so that they can be taken from the end.
    bytes: Vec<u8>,
    count: u32,
    is_newest_first: bool,
    /// These three are those of [`LogPage`].
    pub trimmed_before: Option<u64>,
    pub more: bool,
    pub end: Option<u64>,
}

/// An answer as a shard makes it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RawAnswer {
    Page(EncodedPage),
    Other(Answer),
}

impl From<RawAnswer> for Answer {
    fn from(answer: RawAnswer) -> Answer {
        match answer {
            RawAnswer::Page(page) => Answer::Log(page.decode()),
            RawAnswer::Other(answer) => answer,
        }
    }
}

impl EncodedPage {
    /// A client gets the oldest record first, in whichever order they are pushed.
    pub fn new(is_newest_first: bool) -> EncodedPage {
        EncodedPage { is_newest_first, ..EncodedPage::default() }
    }

    /// Makes room for so many more records, whose values have so many bytes in all.
    #[inline]
    pub fn reserve(&mut self, records: usize, value_bytes: usize) {
        self.bytes.reserve(value_bytes + records * MOST_OVERHEAD / 2);
    }

    /// Returns its copy of `value`.
    #[inline]
    pub fn push(&mut self, position: u64, time: WallTime, kind: RecordKind, value: &[u8]) -> &[u8] {
        let (kind, target) = match kind {
            RecordKind::Data => (0, 0),
            RecordKind::Erased => (1, 0),
            RecordKind::Erasure(target) => (2, target),
            RecordKind::Replacement(target) => (3, target),
        };
        let numbers = [position, value.len() as u64, time.0, kind, target];
        let length = numbers.into_iter().map(number_bytes).sum::<usize>() + value.len();
        let (start, out) = (self.bytes.len() as u32, &mut self.bytes);
        out.reserve(value.len() + MOST_OVERHEAD);
        out.push(RECORDS);
        out.varint(length as u64);
        put_number(out, POSITION, position);
        put_number(out, VALUE, value.len() as u64);
        let value_at = out.len();
        out.extend_from_slice(value);
        put_number(out, TIME, time.0);
        put_number(out, KIND, kind);
        put_number(out, TARGET, target);
        if self.is_newest_first {
            out.extend_from_slice(&start.to_ne_bytes());
        }
        self.count += 1;
        &self.bytes[value_at..][..value.len()]
    }

    /// How much [`Self::write_to`] adds.
    #[inline]
    pub fn byte_count(&self) -> usize {
        let starts = if self.is_newest_first { self.count as usize * size_of::<u32>() } else { 0 };
        self.bytes.len() - starts
            + number_bytes(self.trimmed_before.unwrap_or(0))
            + number_bytes(self.more.into())
            + self.end.map_or(0, |end| number_bytes(end.max(1)))
    }

    /// Adds the fields of a `ReadReply`.
    #[inline]
    pub fn write_to(&self, out: &mut Vec<u8>) {
        self.pieces().for_each(|piece| out.extend_from_slice(piece));
        put_number(out, TRIMMED_BEFORE, self.trimmed_before.unwrap_or(0));
        put_number(out, MORE, self.more.into());
        if let Some(end) = self.end {
            out.push(END);
            out.varint(end);
        }
    }

    /// The records' values share the page's buffer.
    pub fn decode(self) -> LogPage {
        let EncodedPage { bytes, count, is_newest_first, trimmed_before, more, end } = self;
        let (bytes, mut records) = (Bytes::from(bytes), Vec::with_capacity(count as usize));
        for piece in pieces(&bytes, is_newest_first) {
            let mut input = Decoder(piece);
            while input.byte().is_ok() {
                records.push(decode_record(input.blob().expect(WELL_FORMED), &bytes));
            }
        }
        LogPage { records, trimmed_before, more, end }
    }

    #[inline]
    fn pieces(&self) -> impl Iterator<Item = &[u8]> {
        pieces(&self.bytes, self.is_newest_first)
    }
}

/// Whole records, oldest first.
#[inline]
fn pieces(mut rest: &[u8], is_newest_first: bool) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        if !is_newest_first {
            return Some(std::mem::take(&mut rest)).filter(|all| !all.is_empty());
        }
        let (records, &start) = rest.split_last_chunk()?;
        let oldest;
        (rest, oldest) = records.split_at(u32::from_ne_bytes(start) as usize);
        Some(oldest)
    })
}

fn decode_record(fields: &[u8], page: &Bytes) -> Record {
    let (mut input, mut numbers, mut value) = (Decoder(fields), [0; 6], Bytes::new());
    while let Ok(key) = input.byte() {
        match key {
            VALUE => value = page.slice_ref(input.blob().expect(WELL_FORMED)),
            _ => numbers[usize::from(key >> 3)] = input.varint().expect(WELL_FORMED),
        }
    }
    let number = |key: u8| numbers[usize::from(key >> 3)];
    let kind = match number(KIND) {
        0 => RecordKind::Data,
        1 => RecordKind::Erased,
        2 => RecordKind::Erasure(number(TARGET)),
        _ => RecordKind::Replacement(number(TARGET)),
    };
    Record { position: number(POSITION), time: WallTime(number(TIME)), kind, value }
}

/// With its key. A field that is 0 is left out.
#[inline(always)]
fn number_bytes(number: u64) -> usize {
    number.checked_ilog2().map_or(0, |bit| bit as usize / 7 + 2)
}

#[inline(always)]
fn put_number(out: &mut Vec<u8>, key: u8, number: u64) {
    if number != 0 {
        out.push(key);
        out.varint(number);
    }
}
