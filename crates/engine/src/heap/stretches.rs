//! A set of addresses that finds its stretches by length, however many others there are.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rangemap::RangeSet;

/// Each length up to a segment's is a class by itself, so a search passes over none that is too short.
const LONGEST_EXACT: u64 = 1 << 20;

#[derive(Clone, Debug, Default)]
pub(super) struct Stretches {
    ranges: RangeSet<u64>,
    /// The start and the end of each, by its class. No class is empty.
    classes: BTreeMap<u64, BTreeSet<(u64, u64)>>,
}

/// The least length of those that are listed with `len`.
fn class_of(len: u64) -> u64 {
    if len <= LONGEST_EXACT { len } else { 1 << len.ilog2() }
}

impl Stretches {
    /// `ranges` must not touch one another.
    pub fn new(ranges: &[Range<u64>]) -> Stretches {
        let mut classes = BTreeMap::<u64, Vec<_>>::new();
        for &Range { start, end } in ranges {
            classes.entry(class_of(end - start)).or_default().push((start, end));
        }
        let classes = classes.into_iter().map(|(class, all)| (class, BTreeSet::from_iter(all)));
        Stretches { ranges: ranges.iter().cloned().collect(), classes: classes.collect() }
    }

    /// Adjacent ones are joined.
    pub fn ranges(&self) -> &RangeSet<u64> {
        &self.ranges
    }

    pub fn insert(&mut self, range: Range<u64>) {
        self.change(range, RangeSet::insert);
    }

    pub fn remove(&mut self, range: Range<u64>) {
        self.change(range, RangeSet::remove);
    }

    fn change(&mut self, range: Range<u64>, how: fn(&mut RangeSet<u64>, Range<u64>)) {
        let around = range.start.saturating_sub(1)..range.end + 1;
        for &Range { start, end } in self.ranges.overlapping(&around) {
            let class = self.classes.get_mut(&class_of(end - start)).expect("it was listed");
            if class.remove(&(start, end)) && class.is_empty() {
                self.classes.remove(&class_of(end - start));
            }
        }
        how(&mut self.ranges, range);
        for &Range { start, end } in self.ranges.overlapping(&around) {
            self.classes.entry(class_of(end - start)).or_default().insert((start, end));
        }
    }

    /// Those with one of these `lengths`, class by class from the longest, and in each class from the lowest.
    pub fn by_class(
        &self,
        lengths: Range<u64>,
    ) -> impl Iterator<Item = impl Iterator<Item = Range<u64>>> {
        let Range { start: least, end: beyond } = lengths;
        self.classes.range(class_of(least)..beyond).rev().map(move |(_, class)| {
            let all = class.iter().map(|&(start, end)| start..end);
            all.filter(move |it| (least..beyond).contains(&(it.end - it.start)))
        })
    }

    /// What `pick` makes of the lowest one with one of these `lengths` of which it makes anything.
    pub fn lowest(
        &self,
        lengths: Range<u64>,
        pick: impl Fn(Range<u64>) -> Option<Range<u64>>,
    ) -> Option<Range<u64>> {
        self.by_class(lengths).filter_map(|mut it| it.find_map(&pick)).min_by_key(|it| it.start)
    }
}
