//! What has been imported into one log, or into one partition's keys, as its progress key holds it.
//!
//! ```text
//! ledger   a line for each run, oldest first, of six hexadecimal numbers:
//! run      first │ opening: entries, hash │ all: entries, hash │ last time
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
    /// The hash of the first.
    pub first: u64,
    /// Of the first few, without their times.
    pub opening: Digest,
    pub all: Digest,
    /// In milliseconds, and 0 for keys.
    pub last_time: u64,
}

impl Digest {
    pub fn after(self, entries: &[Entry]) -> Digest {
        entries.iter().map(Entry::hash).fold(self, Digest::then)
    }

    fn undated(entries: &[Entry]) -> Digest {
        entries.iter().map(|it| it.undated_hash).fold(Digest::default(), Digest::then)
    }

    fn then(self, entry: u64) -> Digest {
        Digest { entries: self.entries + 1, hash: hash(self.hash, &[&entry.to_le_bytes()]) }
    }
}

impl Run {
    /// One that has taken nothing yet.
    pub fn opening_with(entries: &[Entry]) -> Run {
        let (first, opening) = (entries[0].hash(), Digest::undated(entries));
        Run { first, opening, all: Digest::default(), last_time: 0 }
    }

    /// Whatever their times.
    pub fn opens_like(&self, entries: &[Entry]) -> bool {
        entries.get(..self.opening.entries as usize).map(Digest::undated) == Some(self.opening)
    }
}

pub fn encode(runs: &[Run]) -> Bytes {
    let line = |Run { first, opening, all, last_time }: &Run| {
        format!(
            "{first:x} {:x} {:x} {:x} {:x} {last_time:x}\n",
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
            first: next()?,
            opening: Digest { entries: next()?, hash: next()? },
            all: Digest { entries: next()?, hash: next()? },
            last_time: next()?,
        })
    };
    str::from_utf8(value).ok()?.lines().map(run).collect()
}
