//! A buffer's index: from the hash of a group to that group's last entry.
//!
//! It is one array, searched from the place that the hash names. So a search misses the cache once, and that line can be
//! fetched ahead. A library's table keeps tags apart from items, which costs two misses, and shows where neither lies.

use std::mem;

use flotilla_types::prefetch::{CACHE_LINE, prefetch, prefetch_start};

use super::GroupHash;
use super::page::Place;

const FEWEST_CELLS: usize = 4;
/// An index of up to this size is fetched whole, for a write whose hash is not known yet.
const SMALL_BYTES: usize = 6 * CACHE_LINE;

/// Groups that collide share a chain, and readers tell them apart, so a write never has to look at an older entry.
#[derive(Debug, Default)]
pub(super) struct Index {
    /// A power of two, or none. At least a quarter are vacant, so every search ends.
    cells: Box<[Cell]>,
    len: usize,
}

#[derive(Clone, Copy, Debug)]
struct Cell {
    hash: u32,
    /// [`Place::NOWHERE`] if it is vacant.
    place: Place,
}

const VACANT: Cell = Cell { hash: 0, place: Place::NOWHERE };

impl Index {
    #[inline]
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn capacity(&self) -> usize {
        self.cells.len() / 4 * 3
    }

    /// Of the cells in use.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.len * size_of::<Cell>()
    }

    pub fn clear(&mut self) {
        self.cells.fill(VACANT);
        self.len = 0;
    }

    #[inline]
    pub fn reserve(&mut self, more: usize) {
        if self.len + more > self.capacity() {
            self.grow_for(self.len + more);
        }
    }

    /// [`Place::NOWHERE`] if it has none.
    #[inline]
    pub fn last(&self, GroupHash(hash): GroupHash) -> Place {
        if self.len == 0 { Place::NOWHERE } else { self.cells[self.cell_for(hash)].place }
    }

    /// Returns what was [last](Self::last) until now.
    #[inline]
    pub fn replace(&mut self, GroupHash(hash): GroupHash, place: Place) -> Place {
        if self.len == self.capacity() && self.last(GroupHash(hash)) == Place::NOWHERE {
            self.grow_for(self.len + 1);
        }
        let previous = mem::replace(&mut self.cells[self.cell_for(hash)], Cell { hash, place });
        self.len += usize::from(previous.place == Place::NOWHERE);
        previous.place
    }

    #[inline]
    pub fn prefetch(&self, GroupHash(hash): GroupHash) {
        let first = hash as usize & self.cells.len().wrapping_sub(1);
        self.cells.get(first).into_iter().for_each(|cell| prefetch_start(cell, CACHE_LINE / 2));
    }

    #[inline]
    pub fn prefetch_if_small(&self) {
        if (1..=SMALL_BYTES).contains(&size_of_val(&*self.cells)) {
            prefetch(&*self.cells);
        }
    }

    /// The one that has `hash`, or else where it would go.
    #[inline]
    fn cell_for(&self, hash: u32) -> usize {
        let mask = self.cells.len() - 1;
        let mut at = hash as usize & mask;
        while self.cells[at].hash != hash && self.cells[at].place != Place::NOWHERE {
            at = (at + 1) & mask;
        }
        at
    }

    #[inline(never)]
    fn grow_for(&mut self, len: usize) {
        let count = (len.div_ceil(3) * 4).next_power_of_two().max(FEWEST_CELLS);
        let old = mem::replace(&mut self.cells, vec![VACANT; count].into());
        for &cell in old.iter().filter(|it| it.place != Place::NOWHERE) {
            self.cells[self.cell_for(cell.hash)] = cell;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// The hashes crowd around the array's end, and include 0, which a vacant cell has too.
        #[test]
        fn it_finds_what_a_map_would(steps in prop::collection::vec((-9..9i32, 0..8u32, 0..99u8), 0..300)) {
            let (mut index, mut model) = (Index::default(), BTreeMap::new());
            for (offset, (low, high, choice)) in (0..).zip(steps) {
                let (hash, place) = (low as u32 ^ high << 29, Place { page: 0, offset });
                let expected = model.get(&hash).copied().unwrap_or(Place::NOWHERE);
                prop_assert_eq!(index.last(GroupHash(hash)), expected);
                match choice {
                    0 => _ = (index.clear(), model.clear()),
                    1..5 => index.reserve(choice.into()),
                    _ => {
                        prop_assert_eq!(index.replace(GroupHash(hash), place), expected);
                        model.insert(hash, place);
                    }
                }
                prop_assert_eq!(index.len(), model.len());
            }
        }
    }
}
