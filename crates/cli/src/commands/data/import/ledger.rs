//! What has been imported into one log, or into one partition's keys, as its progress key holds it.
//!
//! ```text
//! ledger   a line for each run, oldest first, of five hexadecimal numbers:
//! run      part │ opening: entries, hash │ all: entries, hash
//! ```

use bytes::Bytes;

use super::lines::{Entry, hash};

/// Stands for a sequence of entries.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Digest {
    pub entries: u64,
    hash: u64,
}

/// The entries that one file gave.
#[derive(Clone, Copy)]
pub struct Run {
    /// The hash of the name that `--part` gave it, or 0.
    pub part: u64,
    /// Of the entries by which it is found.
    pub opening: Digest,
    pub all: Digest,
}

impl Digest {
    pub fn after(self, entries: &[Entry]) -> Digest {
        entries.iter().map(Entry::hash).fold(self, Digest::then)
    }

    fn then(self, entry: u64) -> Digest {
        Digest { entries: self.entries + 1, hash: hash(self.hash, &[&entry.to_le_bytes()]) }
    }
}

impl Run {
    /// One that has taken nothing yet.
    pub fn opening_with(entries: &[Entry], part: u64) -> Run {
        Run { part, opening: Digest::default().after(entries), all: Digest::default() }
    }

    pub fn opens_like(&self, entries: &[Entry]) -> bool {
        let opening = entries.get(..self.opening.entries as usize);
        opening.is_some_and(|it| Digest::default().after(it) == self.opening)
    }
}

pub fn encode(runs: &[Run]) -> Bytes {
    let line = |Run { part, opening, all }: &Run| {
        format!(
            "{part:x} {:x} {:x} {:x} {:x}\n",
            opening.entries, opening.hash, all.entries, all.hash
        )
    };
    runs.iter().map(line).collect::<String>().into()
}

pub fn decode(value: &[u8]) -> Option<Vec<Run>> {
    let run = |line: &str| {
        let mut numbers = line.split(' ');
        let mut next = || u64::from_str_radix(numbers.next()?, 16).ok();
        Some(Run {
            part: next()?,
            opening: Digest { entries: next()?, hash: next()? },
            all: Digest { entries: next()?, hash: next()? },
        })
    };
    str::from_utf8(value).ok()?.lines().map(run).collect()
}
