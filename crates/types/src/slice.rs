//! One process's share of a job that several do side by side.

use std::fmt;
use std::str::FromStr;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slice {
    index: usize,
    count: usize,
}

impl Slice {
    pub const WHOLE: Slice = Slice { index: 0, count: 1 };

    /// `None` unless `index` is below `count`.
    pub fn new(index: usize, count: usize) -> Option<Slice> {
        (index < count).then_some(Slice { index, count })
    }

    pub fn index(self) -> usize {
        self.index
    }

    pub fn count(self) -> usize {
        self.count
    }

    /// Whether the item with this number is in it.
    pub fn has(self, item: usize) -> bool {
        item % self.count == self.index
    }

    /// The slices of one count take turns, so that each item is in exactly one.
    pub fn of<T>(self, items: impl IntoIterator<Item = T>) -> impl Iterator<Item = T> {
        items.into_iter().skip(self.index).step_by(self.count)
    }
}

/// As the commands count, from `1/N` to `N/N`.
impl fmt::Display for Slice {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}/{}", if self.index == 0 { self.count } else { self.index }, self.count)
    }
}

impl FromStr for Slice {
    type Err = &'static str;

    /// `N/N` is the same as `0/N`, so that slices can be counted from 0 or from 1.
    fn from_str(text: &str) -> Result<Slice, Self::Err> {
        let parse = |(index, count): (&str, &str)| {
            Some((index.parse::<usize>().ok()?, count.parse().ok()?))
        };
        match text.split_once('/').and_then(parse) {
            Some((index, count)) if count > 0 && index <= count => {
                Ok(Slice { index: index % count, count })
            }
            _ => Err("expected I/N, with I at most N"),
        }
    }
}
