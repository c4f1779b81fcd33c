//! The positions that a shard's history used before format 7, by which it tells a cursor of its own from another's.
//! [`crate::numbers`] judges all later ones, with no allowances.
//!
//! Each recovery, restore or skip ends one span and starts the next at a random place, so another history's
//! positions almost never fall within one. A cursor from there could pass over records that its reader has
//! never seen, wherever else it falls: beyond the next position, or between two spans.
//!
//! ```text
//! spans   count │ (start │ last)* │ start of the present span        format 5; varints
//! skips   a bit for each span but the first, set if a skip began it   format 6; a varint
//! ```

use flotilla_types::Epoch;
use flotilla_types::codec::{Decoder, Encode, Malformed};

/// A span may have gone on in writes that were lost. A cursor among those skips nothing, so it is taken if it
/// is no further than this past the end. Another history's falls there once in 33,000 times.
const LOST_WRITES: u64 = 1 << 28;
/// A skip picks from fewer places, so less is taken around a span that it began: another's falls there once in 1,000
/// times. Below its start that serves a client which has counted back from a position.
const AROUND_A_SKIP: u64 = 1 << 22;
/// Beyond this the oldest are joined, which only refuses less.
const MOST_ENDED: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Spans {
    /// In order. The first is all that came before any random start.
    ended: Vec<Span>,
    start: u64,
    /// The lowest bit is for the second span.
    skips: u64,
}

/// It handed out the positions after `start`, up to `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Span {
    start: u64,
    last: u64,
}

impl Spans {
    /// For a shard that had none, and has handed out the positions after `first` up to `last`.
    pub fn first(first: u64, last: u64, start: u64) -> Spans {
        Spans { ended: vec![Span { start: first, last }], start, skips: 0 }
    }

    /// Ends the present span at `last`, and starts the next.
    pub fn then(&self, last: u64, start: u64) -> Spans {
        let mut ended = [&self.ended[..], &[Span { start: self.start, last }]].concat();
        let mut skips = self.skips;
        if ended.len() > MOST_ENDED {
            ended[0].last = ended.remove(1).last;
            skips >>= 1;
        }
        Spans { ended, start, skips }
    }

    /// Notes that a skip began the present span.
    pub fn note_skip(&mut self) {
        self.skips |= 1 << (self.ended.len() - 1);
    }

    pub fn has_skips(&self) -> bool {
        self.skips != 0
    }

    fn is_after_a_skip(&self, span: usize) -> bool {
        span > 0 && self.skips >> (span - 1) & 1 != 0
    }

    fn start_of(&self, span: usize) -> u64 {
        self.ended.get(span).map_or(self.start, |it| it.start)
    }

    /// Of the present span.
    pub fn start(&self) -> u64 {
        self.start
    }

    /// Whether the shard has stood at `counter`, which is not beyond its own.
    pub fn has_been_at(&self, counter: u64) -> bool {
        self.start <= counter || self.ended.iter().any(|it| (it.start..=it.last).contains(&counter))
    }

    /// Every position that has been handed out is above this.
    pub fn floor(&self) -> u64 {
        self.ended.iter().find(|it| it.start < it.last).map_or(self.start, |it| it.start)
    }

    /// Whether a reader that has all records before `cursor` may have got them from this history.
    #[inline]
    pub fn admit(&self, cursor: u64, next_position: u64) -> bool {
        if cursor > self.start {
            return cursor <= next_position;
        }
        cursor <= self.floor() || self.is_near_an_ended_span(cursor)
    }

    /// Whether `cursor` is refused, though every later position will be above it.
    #[inline]
    pub fn have_a_gap_at(&self, cursor: u64) -> bool {
        cursor <= self.start && !self.admit(cursor, self.start)
    }

    fn is_near_an_ended_span(&self, cursor: u64) -> bool {
        // The span that it falls in, or after.
        let span = self.ended.iter().rposition(|it| it.start < cursor).unwrap_or(0);
        let lost = if self.is_after_a_skip(span) { AROUND_A_SKIP } else { LOST_WRITES };
        let has_skipped = (1..=span).any(|it| self.is_after_a_skip(it));
        cursor <= self.ended[span].last + lost
            || !has_skipped && Epoch::of(cursor) <= Epoch::of(self.ended[0].last)
            || self.is_after_a_skip(span + 1) && self.start_of(span + 1) <= cursor + AROUND_A_SKIP
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.varint(self.ended.len() as u64);
        self.ended.iter().flat_map(|it| [it.start, it.last]).for_each(|it| out.varint(it));
        out.varint(self.start);
        if self.has_skips() {
            out.varint(self.skips);
        }
    }

    pub fn decode(input: &mut Decoder, counter: u64, has_skips: bool) -> Result<Spans, Malformed> {
        let span = |input: &mut Decoder| Ok(Span { start: input.varint()?, last: input.varint()? });
        let ended = (0..input.varint()?).map(|_| span(input)).collect::<Result<Vec<_>, _>>()?;
        let start = input.varint()?;
        let skips = if has_skips { input.varint()? } else { 0 };
        let ends = ended.iter().flat_map(|it| [it.start, it.last]).chain([start, counter]);
        let is_sound = (1..=MOST_ENDED).contains(&ended.len())
            && ends.is_sorted()
            && (skips != 0) == has_skips
            && (u64::BITS - skips.leading_zeros()) as usize <= ended.len();
        is_sound
            .then_some(Spans { ended, start, skips })
            .ok_or(Malformed("a shard's spans are out of order"))
    }
}
