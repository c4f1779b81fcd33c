//! Shows [`Entries`] to the `raft` crate. It gets only their terms and kinds: it never needs their
//! data, and would clone it at every step.

use std::cell::Cell;

use raft::eraftpb::{self, EntryType, Snapshot};
use raft::{Error, GetEntriesContext, RaftState, StorageError};

use crate::format::run::{Entry, EntryKind};
use crate::raft_types::entries::Entries;
use crate::raft_types::numbers::LogIndex;

pub struct Storage {
    /// Lent for the length of a call.
    pub entries: Entries,
    /// The first entry that the call has changed.
    pub first_new: Option<LogIndex>,
    /// Asked for once, so not worth keeping in each of 40,000 replicas.
    pub initial: Cell<Option<Box<RaftState>>>,
}

impl raft::Storage for Storage {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(*self.initial.take().expect("asked for only by Raft::new"))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        let (low, high) = (LogIndex(low), LogIndex(high));
        if low < self.entries.first_cached() {
            // Raft then sends nothing, and the replica starts a catch-up.
            return Err(Error::Store(StorageError::LogTemporarilyUnavailable));
        }
        let mut room = max_size.into().unwrap_or(u64::MAX);
        let fits = |(entry, _): &(Entry, LogIndex)| {
            let had_room = room > 0;
            room = room.saturating_sub(entry.data.len() as u64 + 8);
            had_room
        };
        let entries = self.entries.range(low..high).iter().zip(low.onwards()).take_while(fits);
        Ok(entries.map(|(entry, index)| stand_in(entry, index)).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        self.entries
            .id_at(LogIndex(index))
            .map(|id| id.term.0)
            .ok_or(Error::Store(StorageError::Compacted))
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.entries.first_known().next().0)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.entries.last().0)
    }

    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        // Snapshots travel outside Raft, under the receiver's budget.
        Err(Error::Store(StorageError::SnapshotTemporarilyUnavailable))
    }
}

/// The type stops Raft from campaigning while a change of membership is committed but unapplied.
pub fn stand_in(Entry { term, kind, .. }: Entry, index: LogIndex) -> eraftpb::Entry {
    let entry_type = match kind {
        EntryKind::Command => EntryType::EntryNormal,
        EntryKind::Membership => EntryType::EntryConfChangeV2,
    };
    eraftpb::Entry { entry_type, term: term.0, index: index.0, ..Default::default() }
}
