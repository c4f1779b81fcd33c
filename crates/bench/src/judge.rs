//! Checking answers, in constant memory.
//!
//! Any value proves by itself that it was written for its place. Freshness is judged by version, as
//! writes in flight together may land in either order. The newest acknowledged version of each place
//! is kept in a table where a newcomer evicts whatever shares its cell: forgetting a place weakens
//! the check on it, but never makes a right answer look wrong.

use std::time::Duration;

use flotilla_types::prefetch::prefetch;
use flotilla_types::{Answer, Item, LogPage};
use foldhash::HashSet;
use serde::{Deserialize, Serialize};

use crate::counters::Counters;
use crate::deletes::Deletes;
use crate::expiry::Expiry;
use crate::value::{Place, Slot, Stamp};

/// Two million places, in 48 MiB, for each thread.
const CELL_BITS: u32 = 21;
/// For the keys that guarded writes have succeeded on.
const GUARD_CELL_BITS: u32 = 16;
const MOST_REFUSED: usize = 1 << 20;

/// An acknowledged write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ack {
    /// Or position.
    pub version: u64,
    pub stamp: Stamp,
}

/// What had been acknowledged of a place when a request was made. Its answer cannot be older.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Floor {
    pub newest: Option<Ack>,
    /// If not 0, a delete has removed every version below this, and whatever came before the run.
    pub deleted_below: u64,
}

/// A put on condition that its key is as it was just read.
#[derive(Clone, Copy, Debug)]
pub struct GuardedPut {
    pub place: Place,
    pub stamp: Stamp,
    /// `None` for absent.
    pub version: Option<u64>,
    pub floor: Floor,
}

/// Why an answer is wrong.
pub type Wrong = &'static str;

pub const WRONG_KIND: Wrong = "an answer of the wrong kind";
const GUARD_IGNORED: Wrong = "a guarded write succeeded though its key had changed";

pub struct Judge {
    next_stamp: Stamp,
    /// By the hash of a place's id.
    cells: Vec<(u64, Ack)>,
    /// Writes that were reported as not applied.
    refused: HashSet<Stamp>,
    /// Every key had a value when the run began.
    preloaded: bool,
    /// By the hash of a place's id: the versions that the newest guarded write went from and to.
    /// No other write can lie between them. Empty until there is one.
    guarded: Vec<(u64, u64, u64)>,
    deletes: Deletes,
    pub counters: Counters,
    pub expiry: Expiry,
}

impl Judge {
    pub fn new(preloaded: bool) -> Judge {
        let next_stamp = Stamp::first(&mut rand::rng());
        // Not zeros, so that the pages are faulted in now and not during the run.
        let cells = vec![(u64::MAX, Ack { version: 0, stamp: next_stamp }); 1 << CELL_BITS];
        Judge {
            next_stamp,
            cells,
            refused: HashSet::default(),
            preloaded,
            guarded: Vec::new(),
            deletes: Deletes::default(),
            counters: Counters::default(),
            expiry: Expiry::default(),
        }
    }

    pub fn next_stamp(&mut self) -> Stamp {
        self.next_stamp.0 += 1;
        Stamp(self.next_stamp.0 - 1)
    }

    /// Dates the stamps that follow.
    pub fn note_time(&mut self, now: Duration) {
        self.expiry.mark(now, self.next_stamp);
    }

    pub fn is_ours(&self, stamp: Stamp) -> bool {
        stamp.has_same_writer(self.next_stamp)
    }

    /// The table is far larger than the cache, so a caller names many places before it uses one.
    /// A prefetch waits for the page tables, and only those that come back to back share that wait.
    pub fn prefetch(&self, places: impl Iterator<Item = Place>) {
        let mut cells = Vec::with_capacity(places.size_hint().1.unwrap_or(0));
        cells.extend(places.map(|place| place.cell(CELL_BITS)));
        cells.into_iter().for_each(|cell| prefetch(&self.cells[cell]));
    }

    pub fn newest(&self, place: Place) -> Option<Ack> {
        let (id, ack) = self.cells[place.cell(CELL_BITS)];
        (id == place.id()).then_some(ack)
    }

    pub fn floor(&self, place: Place) -> Floor {
        Floor { newest: self.newest(place), deleted_below: self.deletes.deleted_below(place) }
    }

    pub fn on_acknowledged(&mut self, place: Place, ack: Ack) -> Result<(), Wrong> {
        if place.slot != Slot::NewKey
            && self.newest(place).is_none_or(|old| old.version < ack.version)
        {
            self.cells[place.cell(CELL_BITS)] = (place.id(), ack);
        }
        match self.last_guarded(place) {
            Some((from, to)) if from < ack.version && ack.version < to => Err(GUARD_IGNORED),
            _ => Ok(()),
        }
    }

    /// Call it before `on_acknowledged`, which catches the same fault if replies come the other way round.
    pub fn on_guard_held(&mut self, put: &GuardedPut, to: u64) -> Result<(), Wrong> {
        let GuardedPut { place, version, floor, .. } = *put;
        self.check_version(place, floor, version).map_err(|_| GUARD_IGNORED)?;
        if version.is_none() && self.deletes.may_follow(place, None) {
            return Ok(());
        }
        let from = version.unwrap_or(0);
        if self.last_guarded(place).is_none_or(|(_, last)| last < to) {
            self.guarded.resize(1 << GUARD_CELL_BITS, (0, 0, 0));
            self.guarded[place.cell(GUARD_CELL_BITS)] = (place.id(), from, to);
        }
        let between = |other: Ack| from < other.version && other.version < to;
        if to <= from || self.newest(place).is_some_and(between) {
            Err(GUARD_IGNORED)
        } else {
            Ok(())
        }
    }

    /// `found` is the version that the refusal gave for the key.
    pub fn on_guard_failed(&mut self, put: &GuardedPut, found: Option<u64>) -> Result<(), Wrong> {
        self.on_not_applied(put.stamp);
        match (put.version, found) {
            (read, found) if read == found => Err("a guard failed though it held"),
            (Some(read), Some(found)) if found < read => Err("a stale value"),
            (Some(_), None) if !self.deletes.may_follow(put.place, None) => {
                Err("no value, after one was read")
            }
            _ => self.check_version(put.place, put.floor, found),
        }
    }

    /// Returns the version below which the delete, once acknowledged, has removed all.
    pub fn on_delete_sent(&mut self, place: Place) -> u64 {
        self.deletes.on_sent(place);
        self.newest(place).map_or(1, |ack| ack.version + 1)
    }

    /// `below` is `None` if it was not applied. A delete whose outcome is unknown never ends.
    pub fn on_delete_ended(&mut self, place: Place, below: Option<u64>) {
        self.deletes.on_ended(place, below, self.next_stamp);
    }

    pub fn may_be_deleted(&self, place: Place, ack: Ack) -> bool {
        self.deletes.may_follow(place, Some(ack.stamp))
    }

    pub fn on_not_applied(&mut self, stamp: Stamp) {
        if self.refused.len() < MOST_REFUSED {
            self.refused.insert(stamp);
        }
    }

    /// Checks the answer to a get, or to a read of the latest records. Returns whether it found data.
    pub fn check(&self, place: Place, floor: Floor, answer: &Answer) -> Result<bool, Wrong> {
        match answer {
            Answer::Item(item) => self.check_item(place, floor, item.as_ref()),
            Answer::Log(page) => self.check_latest(place, floor.newest, page),
            Answer::Scan(_) | Answer::Names(_) => Err(WRONG_KIND),
        }
    }

    /// For an answer that had come by `now`.
    pub fn check_expiry(
        &self,
        place: Place,
        floor: Floor,
        answer: &Answer,
        now: Duration,
    ) -> Result<(), Wrong> {
        match (answer, floor.newest) {
            (Answer::Log(page), Some(newest)) if page.trimmed_before > Some(newest.version) => {
                self.expiry.check_gone(place.room, newest, now)
            }
            _ => Ok(()),
        }
    }

    pub fn check_value(&self, place: Place, value: &[u8]) -> Result<Stamp, Wrong> {
        match place.stamp_of(value) {
            None => Err("a value that was never written there"),
            Some(stamp) if self.refused.contains(&stamp) => Err("a write reported as not applied"),
            Some(stamp) => Ok(stamp),
        }
    }

    pub fn check_item(
        &self,
        place: Place,
        floor: Floor,
        item: Option<&Item>,
    ) -> Result<bool, Wrong> {
        let Some(item) = item else {
            return self.check_version(place, floor, None).map(|()| false);
        };
        let read = Ack { version: item.version, stamp: self.check_value(place, &item.value)? };
        if floor.deleted_below > 0 && !self.is_ours(read.stamp) {
            return Err("a deleted value");
        }
        self.check_version(place, floor, Some(read.version))?;
        floor.newest.map_or(Ok(()), |newest| same_write_or_neither(read, newest)).map(|()| true)
    }

    /// Whether a key can have been at `version`, or absent, at some moment since `floor`.
    fn check_version(&self, place: Place, floor: Floor, version: Option<u64>) -> Result<(), Wrong> {
        match (version, floor.newest) {
            (Some(version), _) if version < floor.deleted_below => Err("a deleted value"),
            (Some(version), Some(newest)) if version < newest.version => Err("a stale value"),
            (None, Some(newest)) if !self.may_be_deleted(place, newest) => {
                Err("no value, after an acknowledged write")
            }
            (None, None) if self.preloaded && !self.deletes.may_follow(place, None) => {
                Err("a preloaded key is missing")
            }
            _ => Ok(()),
        }
    }

    fn last_guarded(&self, place: Place) -> Option<(u64, u64)> {
        if self.guarded.is_empty() {
            return None;
        }
        let (id, from, to) = self.guarded[place.cell(GUARD_CELL_BITS)];
        (id == place.id()).then_some((from, to))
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

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use flotilla_types::Record;

    use super::*;
    use crate::workload::Values;

    const KEY: Place = Place { room: 1, slot: Slot::Key(0) };
    const LOG: Place = Place { room: 1, slot: Slot::Log };
    const ACK: Ack = Ack { version: 20, stamp: Stamp(2) };
    const FLOOR: Floor = Floor { newest: Some(ACK), deleted_below: 0 };
    const ABSENT: Answer = Answer::Item(None);

    fn value(place: Place, stamp: u64) -> Bytes {
        place.make_value(Stamp(stamp), 32, Values::Random, &mut rand::rng())
    }

    fn item(version: u64, stamp: u64) -> Answer {
        Answer::Item(Some(Item::new(Bytes::new(), value(KEY, stamp), version)))
    }

    /// The record at position 10 * n has stamp n.
    fn page(positions: &[u64], trimmed_before: Option<u64>, more: bool) -> Answer {
        let record = |&position| Record::undated(position, value(LOG, position / 10));
        Answer::Log(LogPage {
            records: positions.iter().map(record).collect(),
            trimmed_before,
            more,
            end: None,
        })
    }

    #[test]
    fn overwrites_are_ordered_by_version_and_not_by_acknowledgement() {
        let mut judge = Judge::new(false);
        judge.on_acknowledged(KEY, ACK).unwrap();
        judge.on_acknowledged(KEY, Ack { version: 10, stamp: Stamp(3) }).unwrap();
        assert_eq!(judge.floor(KEY), FLOOR);
    }

    #[test]
    fn a_get_must_be_genuine_and_fresh() {
        let mut judge = Judge::new(false);
        judge.on_not_applied(Stamp(9));
        assert_eq!(judge.check(KEY, Floor::default(), &Answer::Item(None)), Ok(false));
        for right in [item(20, 2), item(30, 1)] {
            assert_eq!(judge.check(KEY, FLOOR, &right), Ok(true));
        }
        for wrong in [Answer::Item(None), item(10, 1), item(20, 1), item(30, 2), item(30, 9)] {
            assert!(judge.check(KEY, FLOOR, &wrong).is_err(), "{wrong:?}");
        }
        assert!(judge.check(Place { room: 2, ..KEY }, Floor::default(), &item(20, 2)).is_err());
    }

    fn put(judge: &mut Judge, version: u64) -> Answer {
        let stamp = judge.next_stamp();
        judge.on_acknowledged(KEY, Ack { version, stamp }).unwrap();
        item(version, stamp.0)
    }

    fn get(judge: &Judge, answer: &Answer) -> Result<bool, Wrong> {
        judge.check(KEY, judge.floor(KEY), answer)
    }

    fn guarded(judge: &mut Judge, version: Option<u64>) -> GuardedPut {
        GuardedPut { place: KEY, stamp: judge.next_stamp(), version, floor: judge.floor(KEY) }
    }

    fn succeed(judge: &mut Judge, put: GuardedPut, version: u64) -> Result<(), Wrong> {
        judge.on_guard_held(&put, version)?;
        judge.on_acknowledged(KEY, Ack { version, stamp: put.stamp })
    }

    #[test]
    fn a_preloaded_value_stays_until_it_is_overwritten_or_deleted() {
        let preloaded = item(5, Stamp::PRELOADED.0);
        let mut judge = Judge::new(true);
        assert!(get(&judge, &preloaded).is_ok() && get(&judge, &ABSENT).is_err());
        put(&mut judge, 10);
        assert!(get(&judge, &preloaded).is_err());

        let mut judge = Judge::new(true);
        let below = judge.on_delete_sent(KEY);
        judge.on_delete_ended(KEY, Some(below));
        assert!(get(&judge, &preloaded).is_err() && get(&judge, &ABSENT).is_ok());
    }

    #[test]
    fn a_deleted_key_is_absent_until_it_is_written_again() {
        let mut judge = Judge::new(false);
        let first = put(&mut judge, 10);
        judge.on_delete_sent(KEY);
        judge.on_delete_ended(KEY, None);
        assert!(get(&judge, &ABSENT).is_err(), "the delete was not applied");

        let below = judge.on_delete_sent(KEY);
        assert!(get(&judge, &first).is_ok() && get(&judge, &ABSENT).is_ok(), "it is in flight");
        let concurrent = put(&mut judge, 20);
        judge.on_delete_ended(KEY, Some(below));
        assert_eq!(get(&judge, &first), Err("a deleted value"));
        assert!(get(&judge, &concurrent).is_ok() && get(&judge, &ABSENT).is_ok());

        let later = put(&mut judge, 30);
        assert!(get(&judge, &later).is_ok() && get(&judge, &ABSENT).is_err());
    }

    #[test]
    fn only_one_guarded_write_succeeds_from_a_version() {
        for (read, versions) in [(Some(10), [20, 30]), (Some(10), [30, 20]), (None, [30, 20])] {
            let mut judge = Judge::new(false);
            let puts = [guarded(&mut judge, read), guarded(&mut judge, read)];
            assert_eq!(succeed(&mut judge, puts[0], versions[0]), Ok(()));
            assert_eq!(succeed(&mut judge, puts[1], versions[1]), Err(GUARD_IGNORED));
        }
        let mut judge = Judge::new(false);
        let puts = [guarded(&mut judge, Some(20)), guarded(&mut judge, Some(10))];
        assert_eq!(succeed(&mut judge, puts[0], 30).and(succeed(&mut judge, puts[1], 20)), Ok(()));
        let late = guarded(&mut judge, Some(20));
        assert_eq!(succeed(&mut judge, late, 40), Err(GUARD_IGNORED));
    }

    #[test]
    fn a_guard_fails_only_on_a_newer_version_and_then_leaves_no_trace() {
        let mut judge = Judge::new(false);
        let put = guarded(&mut judge, Some(10));
        assert_eq!(judge.on_guard_failed(&put, Some(20)), Ok(()));
        for wrong in [Some(10), Some(5), None] {
            assert!(judge.on_guard_failed(&put, wrong).is_err(), "{wrong:?}");
        }
        assert!(get(&judge, &item(30, put.stamp.0)).is_err());
    }

    #[test]
    fn the_latest_records_include_the_acknowledged_one_or_explain_why_not() {
        let judge = Judge::new(false);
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
