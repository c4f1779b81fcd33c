//! A set of dates, as a few ranges. It stays small by closing gaps, so it may hold dates that were
//! never put in, but it never loses one.
//!
//! ```text
//! count │ (gap before the range │ its length)*     varints, in milliseconds
//! ```

use std::ops::Range;
use std::time::Duration;

use flotilla_types::WallTime;
use flotilla_types::codec::{Decoder, Encode, Malformed};
use smallvec::SmallVec;

const MAX_RANGES: usize = 8;
/// A request id's date has 48 bits.
const END_OF_TIME: u64 = 1 << 48;

/// Invariant: the ranges are in order, none is empty, and no two touch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Dates(SmallVec<[Range<WallTime>; 1]>);

impl Dates {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn first(&self) -> Option<&Range<WallTime>> {
        self.0.first()
    }

    pub fn last(&self) -> Option<&Range<WallTime>> {
        self.0.last()
    }

    #[inline]
    pub fn contains(&self, date: WallTime) -> bool {
        self.0.iter().any(|range| range.contains(&date))
    }

    /// The first date from `date` on that it does not hold.
    pub fn first_free(&self, date: WallTime) -> WallTime {
        self.0.iter().find(|range| range.contains(&date)).map_or(date, |range| range.end)
    }

    pub fn within(&self, bounds: Range<WallTime>) -> impl Iterator<Item = Range<WallTime>> {
        let clip = move |it: &Range<WallTime>| it.start.max(bounds.start)..it.end.min(bounds.end);
        self.0.iter().map(clip).filter(|range| !range.is_empty())
    }

    /// Also closes any gap of up to `join` beside `new`. The gap that holds `now` is never closed
    /// to make room.
    #[inline]
    pub fn insert(&mut self, new: Range<WallTime>, join: Duration, now: WallTime) {
        if let [only] = &mut self.0[..]
            && (only.start..=only.end + join).contains(&new.start)
        {
            only.end = only.end.max(new.end);
        } else {
            self.insert_anywhere(new, join, now);
        }
    }

    fn insert_anywhere(&mut self, new: Range<WallTime>, join: Duration, now: WallTime) {
        let first = self.0.partition_point(|range| range.end + join < new.start);
        let end = self.0.partition_point(|range| range.start <= new.end + join);
        if first == end {
            self.0.insert(first, new);
            if self.0.len() > MAX_RANGES {
                self.close_a_gap(now);
            }
        } else {
            self.0[first] = new.start.min(self.0[first].start)..new.end.max(self.0[end - 1].end);
            if end - first > 1 {
                self.0.drain(first + 1..end);
            }
        }
    }

    /// Removes and returns the first range, or as much of it as lies before `limit`.
    #[inline]
    pub fn pop_before(&mut self, limit: WallTime) -> Option<Range<WallTime>> {
        let first = self.0.first_mut().filter(|first| first.start < limit)?;
        if first.end <= limit {
            return Some(self.0.remove(0));
        }
        Some(std::mem::replace(&mut first.start, limit)..limit)
    }

    /// Takes a past gap if there is one, and the narrowest for its distance. If `now` is wrong, the
    /// true date lies in the gap that the clock stepped over, which is about as wide as it is far.
    #[cold]
    fn close_a_gap(&mut self, now: WallTime) {
        let worth = |&after: &usize| {
            let (start, end) = (self.0[after].end.0, self.0[after + 1].start.0);
            let distance = now.0.abs_diff(start).max(now.0.abs_diff(end));
            (end > now.0, ((end - start) << 15) / distance)
        };
        let after = (0..self.0.len() - 1).min_by_key(worth).expect("there are gaps");
        self.0[after].end = self.0.remove(after + 1).end;
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.varint(self.0.len() as u64);
        let mut previous = 0;
        for range in &self.0 {
            out.varint(range.start.0 - previous);
            out.varint(range.end.0 - range.start.0);
            previous = range.end.0;
        }
    }

    pub fn decode(decoder: &mut Decoder) -> Result<Dates, Malformed> {
        let (mut dates, mut end) = (Dates::default(), 0u64);
        for _ in 0..decoder.varint()? {
            let (gap, length) = (decoder.varint()?, decoder.varint()?);
            let start = end.saturating_add(gap);
            end = start.saturating_add(length);
            let touches = gap == 0 && !dates.is_empty();
            if touches || length == 0 || end > END_OF_TIME || dates.0.len() == MAX_RANGES {
                return Err(Malformed("a shard's ranges of dates are impossible"));
            }
            dates.0.push(WallTime(start)..WallTime(end));
        }
        Ok(dates)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn no_date_is_lost_and_the_present_is_never_taken_to_make_room(
            ranges in vec((0..1000u64, 1..20u64), 0..60),
            now in 0..1000u64,
        ) {
            let mut dates = Dates::default();
            let ranges = Vec::from_iter(ranges.iter().map(|&(start, length)| start..start + length));
            for range in &ranges {
                dates.insert(WallTime(range.start)..WallTime(range.end), Duration::ZERO, WallTime(now));
            }
            prop_assert!(ranges.iter().cloned().flatten().all(|date| dates.contains(WallTime(date))));
            prop_assert_eq!(dates.contains(WallTime(now)), ranges.iter().any(|it| it.contains(&now)));

            let mut bytes = Vec::new();
            dates.encode(&mut bytes);
            prop_assert_eq!(Dates::decode(&mut Decoder(&bytes)).unwrap(), dates);
        }
    }
}
