//! Goes through several runs as one, giving the newest entry for each key.

use std::cmp::Ordering;

use crate::key::abbreviate;
use crate::run::Cursor;
use crate::storage::Reader;
use crate::{Direction, Error, Result};

/// Starts before the first entry.
#[derive(Debug)]
pub(crate) struct Merge {
    /// Oldest first.
    cursors: Vec<Cursor>,
    direction: Direction,
    /// How many of the cursors have been moved to their first entry.
    started: usize,
    /// A binary heap of the cursors that are at an entry, the next to be visited first.
    heap: Vec<Head>,
    /// Whether the first of the heap has been visited.
    is_spent: bool,
    /// Whether another cursor may be at the key that was last visited, which is then kept here.
    may_repeat: bool,
    last_key: Vec<u8>,
}

#[derive(Clone, Copy, Debug)]
struct Head {
    /// Settles most comparisons without a look at the cursor.
    rank: u128,
    cursor: usize,
}

impl Merge {
    pub fn new(cursors: Vec<Cursor>, direction: Direction) -> Merge {
        let heap = Vec::with_capacity(cursors.len());
        let (is_spent, may_repeat, last_key) = Default::default();
        Merge { cursors, direction, started: 0, heap, is_spent, may_repeat, last_key }
    }

    #[inline]
    pub fn key(&self) -> &[u8] {
        self.cursors[self.heap[0].cursor].key()
    }

    #[inline]
    pub fn value(&self) -> Option<&[u8]> {
        self.cursors[self.heap[0].cursor].value()
    }

    /// Returns whether there was another key. After damage it can go on, but what it then gives for
    /// the keys named may be out of date.
    #[inline]
    pub fn advance(&mut self, reader: &mut Reader) -> Result<bool> {
        if self.started < self.cursors.len() {
            self.start(reader)?;
        }
        while let Some(&Head { cursor, rank }) = self.heap.first() {
            if !self.is_spent {
                self.is_spent = true;
                // If another cursor is at the same key, one of the next two in the heap is.
                self.may_repeat = self.heap.iter().skip(1).take(2).any(|head| head.rank == rank);
                // Now, since a cursor that has met damage is at no key.
                if self.may_repeat {
                    self.last_key.clear();
                    self.last_key.extend_from_slice(self.cursors[cursor].key());
                }
                return Ok(true);
            }
            match self.cursors[cursor].advance(reader)? {
                true => self.heap[0] = self.head(cursor),
                false => _ = self.heap.swap_remove(0),
            }
            self.sift_down(0);
            self.is_spent = self.may_repeat && !self.heap.is_empty() && self.key() == self.last_key;
        }
        Ok(false)
    }

    /// The cursor that has just returned an error.
    pub fn failed(&self) -> &Cursor {
        self.cursors.get(self.started).unwrap_or_else(|| &self.cursors[self.heap[0].cursor])
    }

    /// Has every cursor note what it lacks before giving up, so that they wait for the disk together.
    fn start(&mut self, reader: &mut Reader) -> Result<()> {
        let mut outcome = Ok(());
        while let Some(cursor) = self.cursors.get_mut(self.started) {
            match cursor.advance(reader) {
                Ok(true) => self.heap.push(self.head(self.started)),
                Ok(false) => {}
                Err(Error::WouldBlock) => outcome = Err(Error::WouldBlock),
                Err(error) => return Err(error),
            }
            self.started += 1;
        }
        (0..self.heap.len() / 2).rev().for_each(|at| self.sift_down(at));
        outcome
    }

    #[inline]
    fn head(&self, cursor: usize) -> Head {
        let rank = abbreviate(self.cursors[cursor].key());
        Head { rank: if self.direction == Direction::Forward { rank } else { !rank }, cursor }
    }

    #[inline]
    fn precedes(&self, a: Head, b: Head) -> bool {
        if a.rank != b.rank {
            return a.rank < b.rank;
        }
        match self.cursors[a.cursor].key().cmp(self.cursors[b.cursor].key()) {
            Ordering::Equal => a.cursor > b.cursor,
            order => order.is_lt() == (self.direction == Direction::Forward),
        }
    }

    #[inline]
    fn sift_down(&mut self, mut at: usize) {
        let Some(&sinking) = self.heap.get(at) else { return };
        while let Some(&left) = self.heap.get(2 * at + 1) {
            let is_right = self.heap.get(2 * at + 2).is_some_and(|&it| self.precedes(it, left));
            let child = 2 * at + 1 + usize::from(is_right);
            if !self.precedes(self.heap[child], sinking) {
                break;
            }
            self.heap[at] = self.heap[child];
            at = child;
        }
        self.heap[at] = sinking;
    }
}
