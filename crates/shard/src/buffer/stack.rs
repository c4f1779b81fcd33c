//! Reads a buffer's pages in key order.
//!
//! Searching each page would make every lookup cost as much as the buffer is large. So each 8 full pages,
//! and each 64, are a *stack*, with one index. The first reader that needs it makes it, on that reader's
//! thread, and it is kept with the stack's last page for all later ones.

use std::cmp::Ordering;
use std::collections::binary_heap::{BinaryHeap, PeekMut};
use std::ops::Range;
use std::sync::Arc;

use super::page::{Entry, OFFSET_BITS, Page, Ranked};
use crate::Direction;
use crate::keys::Key;

/// The highest first. A page's number within its stack must fit beside an offset.
const HEIGHTS: [usize; 2] = [1 << (u32::BITS - OFFSET_BITS), 8];

/// Some adjacent pages of one buffer, or just one.
#[derive(Clone, Copy)]
pub(super) struct Stack<'a> {
    pages: &'a [Arc<Page>],
    /// The page and the offset of each key's last entry, in key order.
    places: &'a [u32],
}

/// `pages` are oldest first. Only their first buffer may lack any of its own first pages.
pub(super) fn newest_first(mut pages: &[Arc<Page>]) -> impl Iterator<Item = Stack<'_>> {
    std::iter::from_fn(move || {
        let last = pages.last()?;
        let height = HEIGHTS.into_iter().find(|&it| last.number.max(1).is_multiple_of(it));
        let own =
            pages.split_off(pages.len() - height.filter(|&it| it <= pages.len()).unwrap_or(1)..)?;
        let places =
            if own.len() == 1 { last.sorted() } else { last.stacked.get_or_init(|| index(own)) };
        Some(Stack { pages: own, places })
    })
}

fn index(pages: &[Arc<Page>]) -> Box<[u32]> {
    let (older, last) = pages.split_at(pages.len() - 1);
    let mut merge = Merge::of(newest_first(last).chain(newest_first(older)), Direction::Forward);
    let next = || {
        let Cursor { stack, place, .. } = merge.0.peek()?;
        let place = place + (((stack.pages[0].number - pages[0].number) as u32) << OFFSET_BITS);
        merge.next_through(None).map(|_| place)
    };
    std::iter::from_fn(next).collect()
}

impl<'a> Stack<'a> {
    #[inline]
    fn entry(self, place: u32) -> Entry<'a> {
        self.pages[(place >> OFFSET_BITS) as usize].entry(place & ((1 << OFFSET_BITS) - 1))
    }

    pub fn first(self) -> Option<Entry<'a>> {
        self.places.first().map(|&place| self.entry(place))
    }

    /// Its keys from `start` up to `end`.
    pub fn within(self, start: &[u8], end: &[u8]) -> Stack<'a> {
        let count_before = |places: &[u32], bound: &[u8]| {
            let is_before = |&place: &u32| self.entry(place).key < bound;
            // Most ranges miss a stack, or cover it.
            match places {
                [first, ..] if !is_before(first) => 0,
                [.., last] if is_before(last) => places.len(),
                _ => places.partition_point(is_before),
            }
        };
        let later = &self.places[count_before(self.places, start)..];
        Stack { places: &later[..count_before(later, end)], ..self }
    }
}

/// Each key's last entry among several pages, in order.
pub(super) struct Merge<'a>(BinaryHeap<Cursor<'a>>);

struct Cursor<'a> {
    key: Ranked<'a>,
    entry: Entry<'a>,
    place: u32,
    /// What is left of it.
    stack: Stack<'a>,
    /// How many stacks are newer.
    age: usize,
    direction: Direction,
}

impl<'a> Merge<'a> {
    pub fn new(pages: &'a [Arc<Page>], range: &Range<Key>, direction: Direction) -> Merge<'a> {
        Merge::of(newest_first(pages).map(|it| it.within(&range.start, &range.end)), direction)
    }

    fn of(newest_first: impl Iterator<Item = Stack<'a>>, direction: Direction) -> Merge<'a> {
        let cursor = |(age, stack)| Cursor::new(stack, age, direction);
        Merge(newest_first.enumerate().filter_map(cursor).collect())
    }

    /// The next entry, unless it lies past `limit`.
    pub fn next_through(&mut self, limit: Option<&[u8]>) -> Option<Entry<'a>> {
        let first @ &Cursor { key, entry, direction, .. } = self.0.peek()?;
        if limit.is_some_and(|limit| first.sooner_than(Ranked::of(limit)).is_lt()) {
            return None;
        }
        while let Some(mut cursor) = self.0.peek_mut().filter(|cursor| cursor.key == key) {
            match Cursor::new(cursor.stack, cursor.age, direction) {
                Some(next) => *cursor = next,
                None => _ = PeekMut::pop(cursor),
            }
        }
        Some(entry)
    }
}

impl<'a> Cursor<'a> {
    fn new(stack: Stack<'a>, age: usize, direction: Direction) -> Option<Self> {
        let (&place, places) = match direction {
            Direction::Forward => stack.places.split_first()?,
            Direction::Backward => stack.places.split_last()?,
        };
        let (entry, stack) = (stack.entry(place), Stack { places, ..stack });
        Some(Cursor { key: Ranked::of(entry.key), entry, place, stack, age, direction })
    }

    /// Greater if the scan comes to its key before `key`.
    #[inline]
    fn sooner_than(&self, key: Ranked) -> Ordering {
        match self.direction {
            Direction::Forward => key.cmp(&self.key),
            Direction::Backward => self.key.cmp(&key),
        }
    }
}

/// The greatest is the one with the next key, and among those the one in the newest stack.
impl Ord for Cursor<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        self.sooner_than(other.key).then(other.age.cmp(&self.age))
    }
}

impl PartialOrd for Cursor<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Cursor<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Cursor<'_> {}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::Slot;
    use crate::buffer::Buffer;
    use crate::keys::Partition;

    #[test]
    fn a_large_buffer_is_a_few_stacks_that_show_each_keys_last_entry() {
        let key = |number: u32| {
            Partition::new(Slot(1), b"room").item(&(number * 7919 % 5003).to_be_bytes())
        };
        let mut buffer = Buffer::default();
        for number in 0..30_000 {
            match number % 5 {
                0 => buffer.delete(&key(number)),
                _ => buffer.put_sized(&key(number), 1000, |out| {
                    out.extend(number.to_be_bytes().repeat(250))
                }),
            }
        }
        assert!(buffer.full.len() > 170 && newest_first(&buffer.full).count() <= 17);
        let range = key(3).min(key(4))..key(3).max(key(4));
        for pages in [0, 5, 70].map(|first| &buffer.full[first..]) {
            let entries = pages.iter().flat_map(|page| page.entries());
            let mut last = BTreeMap::new();
            last.extend(entries.map(|(_, it)| (it.key, it.value)));
            last.retain(|key, _| range.contains(&Key::from_slice(key)));
            let found = |direction| {
                let mut merge = Merge::new(pages, &range, direction);
                Vec::from_iter(
                    std::iter::from_fn(|| merge.next_through(None)).map(|it| (it.key, it.value)),
                )
            };
            assert!(last.len() > 1000 && found(Direction::Forward).into_iter().eq(last.clone()));
            assert!(found(Direction::Backward).into_iter().eq(last.into_iter().rev()));
        }
    }
}
