//! Goes through several runs as one, giving the newest entry for each key.

use std::cmp::Ordering;

use bytes::Bytes;
use smallvec::SmallVec;

use crate::chunks::Sealed;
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
    /// Those that have yet to be moved to their first entry, the next one last.
    unstarted: SmallVec<[usize; 4]>,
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
        let unstarted = (0..cursors.len()).rev().collect();
        let (heap, is_spent, may_repeat, last_key) = Default::default();
        Merge { cursors, direction, unstarted, heap, is_spent, may_repeat, last_key }
    }

    /// Goes through other runs, once it has ended.
    pub fn restart(&mut self, cursors: impl ExactSizeIterator<Item = Cursor>) {
        assert!(self.heap.is_empty() && self.unstarted.is_empty(), "entries would be missed");
        self.cursors.clear();
        self.cursors.reserve_exact(cursors.len());
        self.cursors.extend(cursors);
        self.unstarted.extend((0..self.cursors.len()).rev());
    }

    #[inline]
    pub fn key(&self) -> &[u8] {
        self.cursors[self.heap[0].cursor].key()
    }

    #[inline]
    pub fn value(&self) -> Option<&[u8]> {
        self.cursors[self.heap[0].cursor].value()
    }

    /// The chunk that the value stands for, if it is a pointer.
    #[inline]
    pub fn sealed(&self) -> Result<Option<Sealed<'_>>> {
        let cursor = &self.cursors[self.heap[0].cursor];
        Ok(cursor.run().sealed(cursor.value())?)
    }

    /// The number of the cursor that the entry is from.
    pub fn source(&self) -> usize {
        self.heap[0].cursor
    }

    /// The other cursors that have its key.
    pub fn overwritten(&self) -> impl Iterator<Item = usize> {
        let others = self.heap[1..].iter().take_while(|_| self.may_repeat).map(|head| head.cursor);
        others.filter(|&cursor| self.cursors[cursor].key() == self.key())
    }

    /// It keeps its block in memory.
    pub fn shared_value(&self) -> Option<Bytes> {
        self.cursors[self.heap[0].cursor].shared_value()
    }

    /// Returns whether there was another key. If it would block, it can be called again. After damage
    /// it can go on too, but what it then gives for the keys named may be out of date.
    #[inline]
    pub fn advance(&mut self, reader: &mut Reader) -> Result<bool> {
        if !self.unstarted.is_empty() {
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

    /// Those that have not come to their ends.
    pub fn cursors(&self) -> impl Iterator<Item = &Cursor> {
        self.heap.iter().map(|head| &self.cursors[head.cursor])
    }

    /// The cursor that has just returned an error, to a reader with no batch.
    pub fn failed(&self) -> &Cursor {
        &self.cursors[self.unstarted.last().copied().unwrap_or_else(|| self.heap[0].cursor)]
    }

    /// Has every cursor note what it lacks before giving up, so that they wait for the disk together.
    fn start(&mut self, reader: &mut Reader) -> Result<()> {
        for at in (0..self.unstarted.len()).rev() {
            let cursor = self.unstarted[at];
            match self.cursors[cursor].advance(reader) {
                Ok(true) => self.heap.push(self.head(cursor)),
                Ok(false) => {}
                Err(Error::WouldBlock) => continue,
                Err(error) => return Err(error),
            }
            self.unstarted.swap_remove(at);
        }
        if !self.unstarted.is_empty() {
            return Err(Error::WouldBlock);
        }
        (0..self.heap.len() / 2).rev().for_each(|at| self.sift_down(at));
        Ok(())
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
