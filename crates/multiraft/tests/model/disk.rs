//! A node's WAL and checkpoint. Batches are numbered from 1, and are synced in order.

use crate::bugs::Bug;
use crate::checks::Env;
use crate::link::FastAppend;
use crate::log::{Entry, LogIndex, ReplicaId, Row, Set, Term};

pub type BatchNo = usize;

#[derive(Clone)]
pub enum Record {
    HardState(Term, Option<ReplicaId>),
    Entries {
        first: LogIndex,
        commit: LogIndex,
        entries: Vec<Entry>,
    },
    /// A multi-append as it was sent, and the positions in it that this node did not accept.
    MultiAppend {
        appends: Vec<FastAppend>,
        skipped: Set,
    },
    /// A snapshot or a tombstone takes the replica's place.
    Start(Row),
    OtherShards,
}

impl Record {
    /// What it adds to the log: the first index, the commit index and the entries of each run.
    pub fn runs(&self, with_skipped: bool) -> Vec<(LogIndex, LogIndex, &[Entry])> {
        match self {
            Record::Entries { first, commit, entries } => vec![(*first, *commit, entries)],
            Record::MultiAppend { appends, skipped } => {
                let all = appends.iter().map(|it| &it.append).enumerate();
                let kept = all.filter(|(position, _)| with_skipped || !skipped.has(*position));
                kept.map(|(_, it)| (it.previous.1 + 1, it.commit, &it.entries[..])).collect()
            }
            _ => Vec::new(),
        }
    }
}

#[derive(Clone, Default)]
pub struct Checkpoint {
    pub row: Row,
    /// The last batch whose records `row` includes.
    pub as_of: BatchNo,
    pub replay_from: BatchNo,
}

#[derive(Clone, Default)]
pub struct Disk {
    pub checkpoint: Checkpoint,
    pub batches: Vec<Vec<Record>>,
    pub synced: BatchNo,
}

impl Disk {
    pub fn holding(row: Row) -> Disk {
        Disk { checkpoint: Checkpoint { row, ..Checkpoint::default() }, ..Disk::default() }
    }

    /// What a restart would find now, or `None` if it would refuse to start.
    pub fn replay(&self, env: &Env) -> Option<Row> {
        let Checkpoint { row, as_of, replay_from } = &self.checkpoint;
        let mut row = row.clone();
        let skipped = (as_of + 1).max(*replay_from) - 1;
        for record in self.batches[..self.synced].iter().skip(skipped).flatten() {
            match record {
                Record::HardState(term, vote) => (row.term, row.vote) = (*term, *vote),
                Record::Start(start) => row = start.clone(),
                _ => {}
            }
            for (first, commit, entries) in record.runs(env.has(Bug::ReplayTakesSkipped)) {
                if first <= row.commit || first > row.last() + 1 {
                    return None;
                }
                row.log.truncate(first);
                row.log.extend(entries);
                row.commit = row.commit.max(row.last().min(commit));
            }
        }
        Some(row)
    }

    /// Every entry in the WAL, including those that were later replaced.
    pub fn scan(&self, env: &Env) -> impl Iterator<Item = (LogIndex, Entry)> {
        let runs =
            self.batches.iter().flatten().flat_map(|it| it.runs(env.has(Bug::ScanTakesSkipped)));
        runs.flat_map(|(first, _, entries)| (first..).zip(entries.iter().copied()))
    }
}
