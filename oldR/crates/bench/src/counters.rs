//! Checking counters, which are only ever incremented by 1.
//!
//! A counter's value at the start of the run is unknown, but every answer bounds it: a count includes
//! all increments that were acknowledged before it was asked for, and none that is yet to be sent.
//! An increment that is lost, or applied twice, leaves no value that fits all the answers.

use std::ops::RangeInclusive;

use flotilla_types::Item;
use foldhash::HashMap;

use crate::judge::Wrong;
use crate::value::Place;

/// For each thread. Any further counters go unchecked.
const MOST_COUNTERS: usize = 1 << 20;

pub const NOT_A_COUNT: Wrong = "a counter without a count";

#[derive(Default)]
pub struct Counters(HashMap<u64, Counter>);

struct Counter {
    /// Less those that were not applied.
    sent: u64,
    acknowledged: u64,
    initial: RangeInclusive<i64>,
    /// The highest version seen, and its count.
    newest: (u64, i64),
}

pub fn parse(value: &[u8]) -> Option<i64> {
    str::from_utf8(value).ok()?.parse().ok()
}

impl Counters {
    pub fn acknowledged(&self, place: Place) -> u64 {
        self.0.get(&place.id()).map_or(0, |counter| counter.acknowledged)
    }

    /// Returns how many have been acknowledged.
    pub fn on_sent(&mut self, place: Place) -> u64 {
        if self.0.len() < MOST_COUNTERS {
            let new = Counter { sent: 0, acknowledged: 0, initial: 0..=i64::MAX, newest: (0, 0) };
            self.0.entry(place.id()).or_insert(new);
        }
        self.0.get_mut(&place.id()).map_or(0, |counter| {
            counter.sent += 1;
            counter.acknowledged
        })
    }

    pub fn on_not_applied(&mut self, place: Place) {
        self.0.entry(place.id()).and_modify(|counter| counter.sent -= 1);
    }

    /// `earlier` increments had been acknowledged when this one was sent.
    pub fn on_acknowledged(
        &mut self,
        place: Place,
        earlier: u64,
        version: u64,
        count: i64,
    ) -> Result<(), Wrong> {
        let Some(counter) = self.0.get_mut(&place.id()) else { return Ok(()) };
        counter.acknowledged += 1;
        counter.observe(earlier + 1, version, count)
    }

    /// `earlier` increments had been acknowledged when the get was sent. Returns whether it found data.
    pub fn check_read(
        &mut self,
        place: Place,
        earlier: u64,
        item: Option<&Item>,
    ) -> Result<bool, Wrong> {
        let (version, count) = match item {
            Some(item) => (item.version, parse(&item.value).ok_or(NOT_A_COUNT)?),
            None => (0, 0),
        };
        let counter = self.0.get_mut(&place.id());
        counter.map_or(Ok(()), |counter| counter.observe(earlier, version, count))?;
        Ok(item.is_some())
    }
}

impl Counter {
    /// `count` must include at least `included` of our increments.
    fn observe(&mut self, included: u64, version: u64, count: i64) -> Result<(), Wrong> {
        let least = count.saturating_sub_unsigned(self.sent);
        let most = count.saturating_sub_unsigned(included);
        if most < *self.initial.start() {
            return Err("a count that misses an acknowledged increment");
        }
        if least > *self.initial.end() {
            return Err("a count of more increments than were sent");
        }
        if version.cmp(&self.newest.0) != count.cmp(&self.newest.1) {
            return Err("counts out of step with their versions");
        }
        self.initial = least.max(*self.initial.start())..=most.min(*self.initial.end());
        self.newest = self.newest.max((version, count));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::value::Slot;

    const PLACE: Place = Place { room: 1, slot: Slot::Counter(0) };

    /// An earlier run left 100. Ours has made it 101, at version 10, and has sent two more.
    fn with_two_in_flight() -> Counters {
        let mut counters = Counters::default();
        let earlier = counters.on_sent(PLACE);
        counters.on_acknowledged(PLACE, earlier, 10, 101).unwrap();
        assert_eq!([counters.on_sent(PLACE), counters.on_sent(PLACE)], [1, 1]);
        counters
    }

    fn read(counters: &mut Counters, version: u64, value: &'static str) -> Result<bool, Wrong> {
        counters.check_read(PLACE, 1, Some(&Item { key: "".into(), value: value.into(), version }))
    }

    #[test]
    fn increments_in_flight_together_get_the_next_counts_in_either_order() {
        let acknowledge = |results: [(u64, i64); 2]| {
            let mut counters = with_two_in_flight();
            results
                .into_iter()
                .try_for_each(|(version, count)| counters.on_acknowledged(PLACE, 1, version, count))
        };
        assert_eq!(acknowledge([(20, 102), (30, 103)]), Ok(()));
        assert_eq!(acknowledge([(30, 103), (20, 102)]), Ok(()));
        for wrong in [
            [(20, 101), (30, 102)],
            [(20, 102), (30, 102)],
            [(20, 102), (30, 104)],
            [(20, 103), (30, 102)],
        ] {
            assert!(acknowledge(wrong).is_err(), "{wrong:?}");
        }
    }

    #[test]
    fn a_read_counts_what_was_acknowledged_and_at_most_what_may_have_been_applied() {
        let mut counters = with_two_in_flight();
        counters.on_not_applied(PLACE);
        for (version, wrong) in [(5, "100"), (30, "103"), (20, "many")] {
            assert!(read(&mut counters, version, wrong).is_err(), "{wrong}");
        }
        assert!(counters.check_read(PLACE, 1, None).is_err());
        assert_eq!(read(&mut counters, 10, "101").and(read(&mut counters, 20, "102")), Ok(true));
    }
}
