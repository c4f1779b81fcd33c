//! Counts what this process refuses, by limit, for the metrics, the log and the console.

use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use flotilla_types::{Error, Limit};

static COUNTS: [AtomicU64; Limit::ALL.len()] = [const { AtomicU64::new(0) }; _];

/// The error for one refusal. The host's own are counted as its replies are collected.
pub fn refuse(limit: Limit) -> Error {
    count(limit, 1);
    Error::Overloaded(limit)
}

pub fn count(limit: Limit, refusals: usize) {
    COUNTS[limit as usize].fetch_add(refusals as u64, Relaxed);
}

#[derive(Clone, Copy, Default)]
pub struct Refusals([u64; Limit::ALL.len()]);

impl Refusals {
    pub fn so_far() -> Refusals {
        Refusals(COUNTS.each_ref().map(|count| count.load(Relaxed)))
    }

    pub fn since(self, earlier: Refusals) -> Refusals {
        Refusals(std::array::from_fn(|limit| self.0[limit] - earlier.0[limit]))
    }

    pub fn total(self) -> u64 {
        self.0.iter().sum()
    }

    /// For every limit that a node has.
    pub fn by_limit(self) -> impl Iterator<Item = (Limit, u64)> {
        let all = Limit::ALL.into_iter().zip(self.0);
        all.filter(|(limit, _)| !matches!(limit, Limit::Unknown | Limit::Client))
    }
}

/// As `requests:120,storage:4`.
impl fmt::Display for Refusals {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let reached = self.by_limit().filter(|&(_, count)| count > 0);
        let parts = reached.map(|(limit, count)| format!("{}:{count}", limit.name()));
        f.write_str(&Vec::from_iter(parts).join(","))
    }
}
