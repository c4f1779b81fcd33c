//! Checking answers, in constant memory.
//!
//! Any value proves by itself that it was written for its place. Freshness is judged by version, as
//! writes in flight together may land in either order. The newest acknowledged version of each place
//! is kept in a table where a newcomer evicts whatever shares its cell: forgetting a place weakens
//! the check on it, but never makes a right answer look wrong.

use flotilla_types::{Answer, Item, LogPage};
use foldhash::HashSet;
use serde::{Deserialize, Serialize};

use crate::value::{Place, Slot, Stamp};

/// Two million places, in 48 MiB, for each thread.
const CELL_BITS: u32 = 21;
const MOST_REFUSED: usize = 1 << 20;

/// An acknowledged write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ack {
    /// Or position.
    pub version: u64,
    pub stamp: Stamp,
}

/// Why an answer is wrong.
pub type Wrong = &'static str;

pub struct Judge {
    next_stamp: Stamp,
    /// By the hash of a place's id.
    cells: Vec<(u64, Ack)>,
    /// Writes that were reported as not applied.
    refused: HashSet<Stamp>,
}

impl Judge {
    pub fn new() -> Judge {
        let next_stamp = Stamp::first(&mut rand::rng());
        // Not zeros, so that the pages are faulted in now and not during the run.
        let cells = vec![(u64::MAX, Ack { version: 0, stamp: next_stamp }); 1 << CELL_BITS];
        Judge { next_stamp, cells, refused: HashSet::default() }
    }

    pub fn next_stamp(&mut self) -> Stamp {
        self.next_stamp.0 += 1;
        Stamp(self.next_stamp.0 - 1)
    }

    pub fn is_ours(&self, stamp: Stamp) -> bool {
        stamp.has_same_writer(self.next_stamp)
    }

    pub fn newest(&self, place: Place) -> Option<Ack> {
        let (id, ack) = self.cells[cell(place)];
        (id == place.id()).then_some(ack)
    }

    pub fn on_acknowledged(&mut self, place: Place, ack: Ack) {
        if place.slot != Slot::NewKey
            && self.newest(place).is_none_or(|old| old.version < ack.version)
        {
            self.cells[cell(place)] = (place.id(), ack);
        }
    }

    pub fn on_not_applied(&mut self, stamp: Stamp) {
        if self.refused.len() < MOST_REFUSED {
            self.refused.insert(stamp);
        }
    }

    /// Checks the answer to a get, or to a read of the latest records, that was made after `floor`
    /// was acknowledged. Returns whether it found data.
    pub fn check(&self, place: Place, floor: Option<Ack>, answer: &Answer) -> Result<bool, Wrong> {
        match answer {
            Answer::Item(item) => self.check_item(place, floor, item.as_ref()),
            Answer::Log(page) => self.check_latest(place, floor, page),
            Answer::Scan(_) => Err("an answer of the wrong kind"),
        }
    }

    pub fn check_value(&self, place: Place, value: &[u8]) -> Result<Stamp, Wrong> {
        match place.stamp_of(value) {
            None => Err("a value that was never written there"),
            Some(stamp) if self.refused.contains(&stamp) => Err("a write reported as not applied"),
            Some(stamp) => Ok(stamp),
        }
    }

    fn check_item(
        &self,
        place: Place,
        floor: Option<Ack>,
        item: Option<&Item>,
    ) -> Result<bool, Wrong> {
        let Some(item) = item else {
            return floor.map_or(Ok(false), |_| Err("no value, after an acknowledged write"));
        };
        let read = Ack { version: item.version, stamp: self.check_value(place, &item.value)? };
        match floor {
            Some(floor) if read.version < floor.version => Err("a stale value"),
            Some(floor) => same_write_or_neither(read, floor).map(|()| true),
            None => Ok(true),
        }
    }

    fn check_latest(
        &self,
        place: Place,
        floor: Option<Ack>,
        page: &LogPage,
    ) -> Result<bool, Wrong> {
        if !page.records.is_sorted_by(|a, b| a.position < b.position) {
            return Err("records out of order");
        }
        let mut holds_floor = false;
        for record in &page.records {
            let read =
                Ack { version: record.position, stamp: self.check_value(place, &record.value)? };
            floor.map_or(Ok(()), |floor| same_write_or_neither(read, floor))?;
            holds_floor |= floor == Some(read);
        }
        if let Some(Ack { version, .. }) = floor {
            let off_the_page =
                page.more && page.records.first().is_some_and(|first| first.position > version);
            if !holds_floor && !off_the_page && page.trimmed_before <= Some(version) {
                return Err("an acknowledged record is missing");
            }
        }
        Ok(!page.records.is_empty())
    }
}

fn same_write_or_neither(a: Ack, b: Ack) -> Result<(), Wrong> {
    match (a.version == b.version, a.stamp == b.stamp) {
        (true, false) => Err("two writes with one version"),
        (false, true) => Err("a write that took effect twice"),
        _ => Ok(()),
    }
}

fn cell(place: Place) -> usize {
    (xxhash_rust::xxh3::xxh3_64(&place.id().to_le_bytes()) >> (64 - CELL_BITS)) as usize
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use flotilla_types::Record;

    use super::*;

    const KEY: Place = Place { room: 1, slot: Slot::Key(0) };
    const LOG: Place = Place { room: 1, slot: Slot::Log };
    const FLOOR: Option<Ack> = Some(Ack { version: 20, stamp: Stamp(2) });

    fn value(place: Place, stamp: u64) -> Bytes {
        place.make_value(Stamp(stamp), 32, &mut rand::rng())
    }

    fn item(version: u64, stamp: u64) -> Answer {
        Answer::Item(Some(Item { key: Bytes::new(), value: value(KEY, stamp), version }))
    }

    /// The record at position 10 * n has stamp n.
    fn page(positions: &[u64], trimmed_before: Option<u64>, more: bool) -> Answer {
        let record = |&position| Record { position, value: value(LOG, position / 10) };
        Answer::Log(LogPage {
            records: positions.iter().map(record).collect(),
            trimmed_before,
            more,
        })
    }

    #[test]
    fn overwrites_are_ordered_by_version_and_not_by_acknowledgement() {
        let mut judge = Judge::new();
        judge.on_acknowledged(KEY, FLOOR.unwrap());
        judge.on_acknowledged(KEY, Ack { version: 10, stamp: Stamp(3) });
        assert_eq!(judge.newest(KEY), FLOOR);
    }

    #[test]
    fn a_get_must_be_genuine_and_fresh() {
        let mut judge = Judge::new();
        judge.on_not_applied(Stamp(9));
        assert_eq!(judge.check(KEY, None, &Answer::Item(None)), Ok(false));
        for right in [item(20, 2), item(30, 1)] {
            assert_eq!(judge.check(KEY, FLOOR, &right), Ok(true));
        }
        for wrong in [Answer::Item(None), item(10, 1), item(20, 1), item(30, 2), item(30, 9)] {
            assert!(judge.check(KEY, FLOOR, &wrong).is_err(), "{wrong:?}");
        }
        assert!(judge.check(Place { room: 2, ..KEY }, None, &item(20, 2)).is_err());
    }

    #[test]
    fn the_latest_records_include_the_acknowledged_one_or_explain_why_not() {
        let judge = Judge::new();
        for right in
            [page(&[10, 20], None, false), page(&[30, 40], None, true), page(&[], Some(21), false)]
        {
            assert!(judge.check(LOG, FLOOR, &right).is_ok(), "{right:?}");
        }
        for wrong in [
            page(&[10], None, true),
            page(&[10, 30], None, true),
            page(&[30], None, false),
            page(&[], Some(20), false),
            page(&[20, 10], None, false),
            page(&[20, 21], None, false),
        ] {
            assert!(judge.check(LOG, FLOOR, &wrong).is_err(), "{wrong:?}");
        }
    }
}
