//! What has been imported into one log, or into one partition's keys, as its progress key holds it.
//!
//! ```text
//! Lines of a word and hexadecimal numbers:
//! run     opening: entries, hash │ all: entries, hash │ file │ its latest time      oldest first
//! claim   name, or 0 │ file │ run
//! tail    time │ spills │ hash...
//! names   hash...                                                              only for keys
//! ```
//!
//! Release 0.2 wrote only runs, with no word: `name │ opening: entries, hash │ all: entries, hash`.

use std::fmt::Write;

use bytes::Bytes;

use super::lines::{Entry, hash};

/// Stands for a sequence of entries.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Digest {
    pub entries: u64,
    pub hash: u64,
}

#[derive(Clone, Default)]
pub struct Ledger {
    pub runs: Vec<Run>,
    pub claims: Vec<Claim>,
    /// `None` if there is no run, or release 0.2 wrote the last.
    pub tail: Option<Tail>,
}

/// The entries that one file gave, and any that a longer copy of it added.
#[derive(Clone, Copy)]
pub struct Run {
    /// Of the entries by which it is found.
    pub opening: Digest,
    pub all: Digest,
    /// The hash of the whole file that last added to it.
    pub file: u64,
    /// Of any record in the files that added to it. `u64::MAX` if one had none.
    pub latest_ms: u64,
}

/// That a file, under a name, begins at a run.
#[derive(Clone, Copy, PartialEq)]
pub struct Claim {
    pub part: Option<u64>,
    pub file: u64,
    pub run: usize,
}

/// The last entries that share one time, which is all of them for keys. Their order tells nothing about a
/// further file, so each is remembered.
#[derive(Clone, Default)]
pub struct Tail {
    pub time_ms: u64,
    /// How many other keys hold the hashes that come before these.
    pub spills: u64,
    pub hashes: Vec<u64>,
    /// The hashes of those keys' names alone.
    pub names: Vec<u64>,
}

impl Digest {
    pub fn after(self, entries: &[Entry]) -> Digest {
        entries.iter().map(Entry::hash).fold(self, Digest::then)
    }

    pub fn then(self, entry: u64) -> Digest {
        Digest { entries: self.entries + 1, hash: hash(self.hash, &[&entry.to_le_bytes()]) }
    }

    /// Whether it stands for the first of the entries with these hashes.
    pub fn begins(self, hashes: &[u64]) -> bool {
        let first = hashes.get(..self.entries as usize);
        first.is_some_and(|it| it.iter().copied().fold(Digest::default(), Digest::then) == self)
    }
}

impl Tail {
    pub fn push(&mut self, time_ms: u64, hash: u64) {
        if time_ms != self.time_ms {
            (self.time_ms, self.spills) = (time_ms, 0);
            self.hashes.clear();
        }
        self.hashes.push(hash);
    }

    /// Returns the number of a spill, and its bytes.
    pub fn spill(&mut self) -> (u64, Bytes) {
        self.spills += 1;
        let lines = line("hashes", std::mem::take(&mut self.hashes)) + &self.line_of_names();
        self.names.clear();
        (self.spills - 1, lines.into())
    }

    fn line_of_names(&self) -> String {
        if self.names.is_empty() {
            String::new()
        } else {
            line("names", self.names.iter().copied())
        }
    }
}

/// Returns its hashes, and its names.
pub fn decode_spill(value: &[u8]) -> Option<(Vec<u64>, Vec<u64>)> {
    let text = str::from_utf8(value).ok()?.strip_prefix("hashes")?;
    let (hashes, names) = text.split_once("names").unwrap_or((text, ""));
    Some((numbers(hashes)?, numbers(names)?))
}

impl Ledger {
    /// Returns whether that was news.
    pub fn note(&mut self, claim: Claim) -> bool {
        let covers = |it: &Claim| *it == claim || Claim { part: None, ..*it } == claim;
        let is_news = !self.claims.iter().any(covers);
        if is_news {
            // A file that had no name takes only one.
            self.claims.retain(|it| (it.part, it.file) != (None, claim.file));
            self.claims.push(claim);
        }
        is_news
    }

    /// The names of the files that release 0.2 took, latest first.
    pub fn parts_from_0_2(&self) -> impl Iterator<Item = Option<u64>> {
        self.claims.iter().rev().filter(|it| it.file == 0).map(|it| it.part)
    }

    pub fn encode(&self) -> Bytes {
        let runs = self.runs.iter().map(|&Run { opening, all, file, latest_ms }| {
            line("run", [opening.entries, opening.hash, all.entries, all.hash, file, latest_ms])
        });
        let claim = |it: &Claim| line("claim", [it.part.unwrap_or(0), it.file, it.run as u64]);
        let tail = self.tail.iter().map(|tail @ Tail { time_ms, spills, hashes, .. }| {
            line("tail", [time_ms, spills].into_iter().chain(hashes).copied())
                + &tail.line_of_names()
        });
        runs.chain(self.claims.iter().map(claim)).chain(tail).collect::<String>().into()
    }

    pub fn decode(value: &[u8]) -> Option<Ledger> {
        let Ledger { mut runs, mut claims, mut tail } = Ledger::default();
        let digest = |entries, hash| Digest { entries, hash };
        let claim = |part, file, run| Claim { part: Some(part).filter(|&it| it != 0), file, run };
        for line in str::from_utf8(value).ok()?.lines() {
            let (word, rest) = line.split_once(' ')?;
            match (word, &numbers(rest)?[..]) {
                ("run", &[a, b, c, d, file, latest_ms]) => {
                    runs.push(Run { opening: digest(a, b), all: digest(c, d), file, latest_ms })
                }
                ("claim", &[part, file, run]) if run < runs.len() as u64 => {
                    claims.push(claim(part, file, run as usize))
                }
                ("tail", &[time_ms, spills, ref hashes @ ..]) => {
                    tail = Some(Tail { time_ms, spills, hashes: hashes.into(), names: Vec::new() })
                }
                ("names", names) => tail.as_mut()?.names = names.into(),
                (part, &[a, b, c, d]) => {
                    claims.push(claim(u64::from_str_radix(part, 16).ok()?, 0, runs.len()));
                    let (opening, all) = (digest(a, b), digest(c, d));
                    runs.push(Run { opening, all, file: 0, latest_ms: u64::MAX })
                }
                _ => return None,
            }
        }
        Some(Ledger { runs, claims, tail })
    }
}

fn line(word: &str, numbers: impl IntoIterator<Item = u64>) -> String {
    let mut line = String::from(word);
    numbers.into_iter().for_each(|number| _ = write!(line, " {number:x}"));
    line + "\n"
}

fn numbers(text: &str) -> Option<Vec<u64>> {
    text.split_whitespace().map(|it| u64::from_str_radix(it, 16).ok()).collect()
}
