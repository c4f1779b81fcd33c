//! The positions that a shard's history has used, by which it tells a cursor of its own from another's.
//!
//! Each recovery, restore or skip ends one span and starts the next at a random place, so another history's
//! positions almost never fall within one. A cursor from there could pass over records that its reader has
//! never seen, wherever else it falls: beyond the next position, or between two spans.
//!
//! ```text
//! spans   count │ (start │ last)* │ start of the present span        format 5; varints
//! ```

use flotilla_types::Epoch;
use flotilla_types::codec::{Decoder, Encode, Malformed};

/// A span may have gone on in writes that were lost. A cursor among those skips nothing, so it is taken if it
/// is no further than this past the end. Another history's falls there once in 33,000 times.
const LOST_WRITES: u64 = 1 << 28;
/// Beyond this the oldest are joined, which only refuses less.
const MOST_ENDED: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Spans {
    /// In order. The first is all that came before any random start.
    ended: Vec<Span>,
    start: u64,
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
        Spans { ended: vec![Span { start: first, last }], start }
    }

    /// Ends the present span at `last`, and starts the next.
    pub fn then(&self, last: u64, start: u64) -> Spans {
        let mut ended = [&self.ended[..], &[Span { start: self.start, last }]].concat();
        if ended.len() > MOST_ENDED {
            ended[0].last = ended.remove(1).last;
        }
        Spans { ended, start }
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
        cursor <= self.floor()
            || Epoch::of(cursor) <= Epoch::of(self.ended[0].last)
            || self.ended.iter().any(|it| it.start < cursor && cursor <= it.last + LOST_WRITES)
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.varint(self.ended.len() as u64);
        self.ended.iter().flat_map(|it| [it.start, it.last]).for_each(|it| out.varint(it));
        out.varint(self.start);
    }

    pub fn decode(input: &mut Decoder, counter: u64) -> Result<Spans, Malformed> {
        let span = |input: &mut Decoder| Ok(Span { start: input.varint()?, last: input.varint()? });
        let ended = (0..input.varint()?).map(|_| span(input)).collect::<Result<Vec<_>, _>>()?;
        let start = input.varint()?;
        let ends = ended.iter().flat_map(|it| [it.start, it.last]).chain([start, counter]);
        let is_sound = (1..=MOST_ENDED).contains(&ended.len()) && ends.is_sorted();
        is_sound
            .then_some(Spans { ended, start })
            .ok_or(Malformed("a shard's spans are out of order"))
    }
}
