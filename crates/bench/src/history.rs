//! Old messages: logs that the preload fills, and that the load only reads.
//!
//! A record's stamp is its number in its log, from 0. So the generator knows exactly which records
//! a page must hold, though it remembers none of them.

use flotilla_types::{LogPage, LogRange, Query};
use rand::{Rng, RngExt};

use crate::judge::Wrong;
use crate::value::{HISTORY, Place, Slot, Stamp, room_name};
use crate::workload::History;

/// How many readers may still scroll back from a page that they have read.
const MOST_BOOKMARKS: usize = 4096;

/// A read of the `limit` records before number `end`.
#[derive(Clone, Copy, Debug)]
pub struct Page {
    room: u32,
    end: u32,
    limit: u32,
}

/// The first record of a page that was read.
#[derive(Clone, Copy)]
struct Bookmark {
    room: u32,
    number: u32,
    position: u64,
}

/// One thread's.
#[derive(Default)]
pub struct Histories {
    rooms: Vec<u32>,
    records: u32,
    bookmarks: Vec<Bookmark>,
}

impl Histories {
    /// `rooms` are all of the thread's.
    pub fn new(spec: History, rooms: &[u32]) -> Histories {
        let rooms = rooms.iter().copied().filter(|&room| spec.covers(room)).collect();
        Histories { rooms, records: spec.records, bookmarks: Vec::new() }
    }

    /// The latest page of any room, whatever its popularity. `None` if no room here has a history.
    pub fn latest(&self, limit: u32, rng: &mut impl Rng) -> Option<(Query, Page)> {
        let room = *self.rooms.get(rng.random_range(0..self.rooms.len().max(1)))?;
        Some(read(Page { room, end: self.records, limit }, LogRange::LATEST))
    }

    /// The page before one that was read earlier. Until there is one, the latest.
    pub fn older(&mut self, limit: u32, rng: &mut impl Rng) -> Option<(Query, Page)> {
        if self.bookmarks.is_empty() {
            return self.latest(limit, rng);
        }
        let Bookmark { room, number, position } =
            self.bookmarks.swap_remove(rng.random_range(0..self.bookmarks.len()));
        Some(read(Page { room, end: number, limit }, LogRange::Before(position)))
    }

    pub fn check(&mut self, page: Page, got: &LogPage, rng: &mut impl Rng) -> Result<bool, Wrong> {
        let Page { room, end, limit } = page;
        let (place, first) = (Place { room, slot: Slot::History }, end.saturating_sub(limit));
        let expected = (first..end).map(|number| Some(Stamp(number.into())));
        let stamps = got.records.iter().map(|record| place.stamp_of(&record.value));
        if !stamps.eq(expected) || (first > 0 && !got.more) {
            return Err("a page of history is not the one that was preloaded");
        }
        if !got.records.is_sorted_by(|a, b| a.position < b.position) {
            return Err("records out of order");
        }
        if first > 0 {
            let bookmark = Bookmark { room, number: first, position: got.records[0].position };
            self.bookmarks.push(bookmark);
            if self.bookmarks.len() > MOST_BOOKMARKS {
                self.bookmarks.swap_remove(rng.random_range(0..MOST_BOOKMARKS));
            }
        }
        Ok(true)
    }
}

fn read(page: Page, range: LogRange) -> (Query, Page) {
    (Query::Read { partition: room_name(page.room), log: HISTORY, range, limit: page.limit }, page)
}

#[cfg(test)]
mod tests {
    use flotilla_types::Record;

    use super::*;
    use crate::workload::{Size, Values};

    /// Record n is at position 100 + n.
    fn page(room: u32, numbers: &[u64], more: bool) -> LogPage {
        let place = Place { room, slot: Slot::History };
        let value = |number| place.make_value(Stamp(number), 32, Values::Random, &mut rand::rng());
        let records = numbers.iter().map(|&it| Record::undated(100 + it, value(it))).collect();
        LogPage { records, trimmed_before: None, more, end: None }
    }

    #[test]
    fn a_reader_scrolls_back_through_exactly_the_records_that_were_preloaded() {
        let (spec, rng) =
            (History { every: 10, records: 5, size: Size::Fixed(32) }, &mut rand::rng());
        let mut histories = Histories::new(spec, &[7, 20]);
        let (_, latest) = histories.older(3, rng).unwrap();
        for wrong in [
            page(20, &[3, 4], true),
            page(20, &[1, 2, 3], true),
            page(20, &[1, 3, 4], true),
            page(20, &[2, 3, 4], false),
            page(30, &[2, 3, 4], true),
        ] {
            assert!(histories.check(latest, &wrong, rng).is_err(), "{wrong:?}");
        }
        assert_eq!(histories.check(latest, &page(20, &[2, 3, 4], true), rng), Ok(true));

        let (query, older) = histories.older(3, rng).unwrap();
        assert!(matches!(query, Query::Read { range: LogRange::Before(102), .. }));
        assert!(histories.check(older, &page(20, &[1], false), rng).is_err());
        assert_eq!(histories.check(older, &page(20, &[0, 1], false), rng), Ok(true));
        assert!(histories.bookmarks.is_empty());
    }
}
