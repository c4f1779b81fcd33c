//! Making scans of a room's keys, and checking their pages.

use bytes::Bytes;
use flotilla_types::limits::PAGE_BYTES;
use flotilla_types::{Item, Query, ScanPage};

use crate::judge::{Ack, Floor, Judge, Wrong};
use crate::value::{END_OF_KEYS, Place, Slot, Stamp, room_name};

/// The keys that each room has, in the order of their names.
pub struct KeyOrder {
    sorted: Vec<(Bytes, u16)>,
    /// By key: its index in `sorted`.
    indexes: Vec<usize>,
}

pub struct Scan {
    room: u32,
    /// An index in the `KeyOrder`.
    first: usize,
    limit: usize,
    /// For `limit` keys from the first: its floor, and the newest key that was inserted after it.
    floors: Vec<(Floor, Option<Ack>)>,
}

impl KeyOrder {
    pub fn new(keys: u16) -> KeyOrder {
        let name = |key| Place { room: 0, slot: Slot::Key(key) }.name(Stamp::default());
        let mut sorted: Vec<_> = (0..keys).map(|key| (name(key), key)).collect();
        sorted.sort();
        let mut indexes: Vec<usize> = (0..sorted.len()).collect();
        indexes.sort_by_key(|&index| sorted[index].1);
        KeyOrder { sorted, indexes }
    }

    /// Starts at `key`, or as far before it as it takes to have `limit` keys ahead.
    pub fn scan(&self, room: u32, key: u16, limit: u32, judge: &Judge) -> (Query, Scan) {
        let first =
            self.indexes[usize::from(key)].min(self.sorted.len().saturating_sub(limit as usize));
        let at = |slot| Place { room, slot };
        let floors = self.sorted[first..].iter().take(limit as usize).map(|&(_, key)| {
            (judge.floor(at(Slot::Key(key))), judge.newest(at(Slot::NewKeyAfter(key))))
        });
        let start = self.sorted[first].0.clone();
        (
            Query::Scan { partition: room_name(room), start, end: Some(END_OF_KEYS), limit },
            Scan { room, first, limit: limit as usize, floors: floors.collect() },
        )
    }

    /// Returns whether the page has data.
    pub fn check(&self, scan: &Scan, page: &ScanPage, judge: &Judge) -> Result<bool, Wrong> {
        check_shape(page, &self.sorted[scan.first].0, scan.limit)?;
        page.items.iter().try_for_each(|item| check_genuine(scan.room, item, judge))?;

        let is_covered = |name: &Bytes| page.next.as_ref().is_none_or(|next| name < next);
        let find = |name: &Bytes| {
            page.items.binary_search_by(|item| item.key.cmp(name)).ok().map(|at| &page.items[at])
        };
        let keys = self.sorted[scan.first..].iter().take_while(|(name, _)| is_covered(name));
        let floors = scan.floors.iter().copied().chain(std::iter::repeat(Default::default()));
        for ((name, key), (floor, inserted)) in keys.zip(floors) {
            let item = find(name);
            if item.is_none() || floor != Floor::default() {
                judge.check_item(Place { room: scan.room, slot: Slot::Key(*key) }, floor, item)?;
            }
            let Some(ack) = inserted else { continue };
            let place = Place { room: scan.room, slot: Slot::NewKeyAfter(*key) };
            let name = place.name(ack.stamp);
            if is_covered(&name) {
                judge.check_item(
                    place,
                    Floor { newest: inserted, deleted_below: 0 },
                    find(&name),
                )?;
            }
        }
        Ok(!page.items.is_empty())
    }
}

fn check_shape(page: &ScanPage, start: &Bytes, limit: usize) -> Result<(), Wrong> {
    let names = page.items.iter().map(|item| &item.key).chain(&page.next);
    if !names.clone().is_sorted_by(|a, b| a < b) || names.take(1).any(|first| first < start) {
        return Err("a scan's keys are out of order, or out of range");
    }
    let bytes: usize = page.items.iter().map(|item| item.key.len() + item.value.len()).sum();
    let ends_early = page.next.is_some() && page.items.len() < limit && bytes < PAGE_BYTES;
    if ends_early || page.items.len() > limit { Err("a page of the wrong length") } else { Ok(()) }
}

/// Other workloads may have left other keys in the room, so this goes by the name alone.
fn check_genuine(room: u32, item: &Item, judge: &Judge) -> Result<(), Wrong> {
    const UNKNOWN: Wrong = "a key that was never written";
    let place = Place::of_key(room, &item.key).ok_or(UNKNOWN)?;
    let stamp = judge.check_value(place, &item.value)?;
    match place.slot {
        Slot::NewKeyAfter(_) if place.name(stamp) != item.key => Err(UNKNOWN),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Values;

    fn item(slot: Slot, version: u64) -> Item {
        let (place, stamp) = (Place { room: 1, slot }, Stamp(version));
        Item::new(
            place.name(stamp),
            place.make_value(stamp, 32, Values::Random, &mut rand::rng()),
            version,
        )
    }

    fn key(key: u16) -> Item {
        item(Slot::Key(key), 1)
    }

    /// A scan of four from key 1, among 12 preloaded keys. Key 10 has been overwritten, a key inserted
    /// after it, and key 11 deleted.
    fn check(items: &[&Item], next: Option<u16>) -> Result<bool, Wrong> {
        let (order, mut judge) = (KeyOrder::new(12), Judge::new(true));
        for (slot, version) in [(Slot::Key(10), 20), (Slot::NewKeyAfter(10), 30)] {
            let ack = Ack { version, stamp: Stamp(version) };
            judge.on_acknowledged(Place { room: 1, slot }, ack).unwrap();
        }
        let deleted = Place { room: 1, slot: Slot::Key(11) };
        let below = judge.on_delete_sent(deleted);
        judge.on_delete_ended(deleted, Some(below));

        let (_, scan) = order.scan(1, 1, 4, &judge);
        let items = items.iter().copied().cloned().collect();
        order.check(&scan, &ScanPage { items, next: next.map(|next| key(next).key) }, &judge)
    }

    #[test]
    fn a_page_holds_every_key_of_its_range_fresh_and_in_order() {
        let (one, two, three) = (&key(1), &key(2), &key(3));
        let (ten, new) = (&item(Slot::Key(10), 20), &item(Slot::NewKeyAfter(10), 30));
        assert_eq!(check(&[one, ten, new, two], Some(3)), Ok(true));

        let misplaced = &Item { value: three.value.clone(), ..key(2) };
        let renamed = &Item { key: "cursor-1+0".into(), ..item(Slot::NewKeyAfter(1), 5) };
        for (items, next, why) in [
            (&[one, ten, two, new][..], Some(3), "out of order"),
            (&[one, one, ten, new], Some(2), "out of order"),
            (&[&key(0), one, ten, new], Some(2), "out of range"),
            (&[one, ten, new], Some(2), "length"),
            (&[one, ten, new, two, three], Some(4), "length"),
            (&[one, ten, new, two], None, "preloaded"),
            (&[one, ten, new, two], Some(4), "preloaded"),
            (&[ten, new, two, three], Some(4), "preloaded"),
            (&[one, ten, two, three], Some(4), "acknowledged"),
            (&[one, &key(10), new, two], Some(3), "stale"),
            (&[one, ten, new, &key(11)], Some(2), "deleted"),
            (&[one, ten, new, misplaced], Some(3), "never written"),
            (&[one, renamed, ten, new], Some(2), "never written"),
        ] {
            let verdict = check(items, next);
            assert!(verdict.is_err_and(|wrong| wrong.contains(why)), "{why}: {verdict:?}");
        }
    }

    #[test]
    fn a_scan_near_the_end_of_a_room_starts_early_enough_for_its_length() {
        let (query, _) = KeyOrder::new(12).scan(1, 9, 3, &Judge::new(false));
        assert!(matches!(query, Query::Scan { start, .. } if start == "cursor-7"));
    }
}
