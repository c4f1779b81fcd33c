//! A node's WAL and checkpoint. Batches are numbered from 1, and are synced in order.

use crate::log::{Entry, LogIndex, ReplicaId, Row, Term};

pub type BatchNo = usize;

#[derive(Clone)]
pub enum Record {
    HardState(Term, Option<ReplicaId>),
    Entries {
        first: LogIndex,
        commit: LogIndex,
        entries: Vec<Entry>,
    },
    /// A snapshot or a tombstone takes the replica's place.
    Start(Row),
    OtherShards,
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
    pub fn replay(&self) -> Option<Row> {
        let Checkpoint { row, as_of, replay_from } = &self.checkpoint;
        let mut row = row.clone();
        let skipped = (as_of + 1).max(*replay_from) - 1;
        for record in self.batches[..self.synced].iter().skip(skipped).flatten() {
            match record {
                Record::HardState(term, vote) => (row.term, row.vote) = (*term, *vote),
                Record::Entries { first, commit, entries } => {
                    if *first <= row.commit || *first > row.last() + 1 {
                        return None;
                    }
                    row.log.truncate(*first);
                    row.log.extend(entries);
                    row.commit = row.commit.max(row.last().min(*commit));
                }
                Record::Start(start) => row = start.clone(),
                Record::OtherShards => {}
            }
        }
        Some(row)
    }

    /// Every entry in the WAL, including those that were later replaced.
    pub fn scan(&self) -> impl Iterator<Item = (LogIndex, Entry)> {
        let runs = self.batches.iter().flatten().filter_map(|record| match record {
            Record::Entries { first, entries, .. } => Some((*first..).zip(entries.iter().copied())),
            _ => None,
        });
        runs.flatten()
    }
}
