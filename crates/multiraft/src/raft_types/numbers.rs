//! Raft's two kinds of number. Counts of either are plain `u64`.

use std::fmt;
use std::ops::{Add, Sub};

/// One shard's Raft term.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Term(pub u64);

/// A position in one shard's Raft log, never in the shared log.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LogIndex(pub u64);

impl Term {
    /// A vouch skips at least so many.
    pub const LEAP: u64 = 1 << 10;
    /// The term in which a group is founded.
    pub const FIRST: Term = Term(1);

    #[inline]
    pub fn next(self) -> Term {
        self + 1
    }
}

impl LogIndex {
    /// Before every entry.
    pub const ZERO: LogIndex = LogIndex(0);
    /// Where a group's log begins.
    pub const FIRST: LogIndex = LogIndex(1);
    pub const MAX: LogIndex = LogIndex(u64::MAX);

    #[inline]
    pub fn next(self) -> LogIndex {
        self + 1
    }

    #[inline]
    pub fn previous(self) -> LogIndex {
        self - 1
    }

    /// How far this lies beyond `earlier`. `None` if it lies before.
    #[inline]
    pub fn distance_from(self, earlier: LogIndex) -> Option<u64> {
        self.0.checked_sub(earlier.0)
    }

    /// This index and each one after it.
    #[inline]
    pub fn onwards(self) -> impl Iterator<Item = LogIndex> {
        (self.0..).map(LogIndex)
    }
}

impl Add<u64> for Term {
    type Output = Term;

    #[inline]
    fn add(self, count: u64) -> Term {
        Term(self.0 + count)
    }
}

impl Add<u64> for LogIndex {
    type Output = LogIndex;

    #[inline]
    fn add(self, count: u64) -> LogIndex {
        LogIndex(self.0 + count)
    }
}

impl Sub<u64> for LogIndex {
    type Output = LogIndex;

    #[inline]
    fn sub(self, count: u64) -> LogIndex {
        LogIndex(self.0 - count)
    }
}

/// The distance between two indexes.
impl Sub for LogIndex {
    type Output = u64;

    #[inline]
    fn sub(self, earlier: LogIndex) -> u64 {
        self.0 - earlier.0
    }
}

macro_rules! print_as_bare_number {
    ($($style:ident for $name:ident),*) => {$(
        impl fmt::$style for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                fmt::$style::fmt(&self.0, f)
            }
        }
    )*};
}

print_as_bare_number!(Debug for Term, Display for Term, Debug for LogIndex, Display for LogIndex);
