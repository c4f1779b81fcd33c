//! Reads a replica's later entries for `recover`, which saves those that no survivor can apply.

use std::sync::Arc;

use bytes::Bytes;
use flotilla_shard::{EngineError, SlotRange, View};

use super::job::read_tail;
use crate::format::run::{EntryKind, Run};
use crate::raft_types::numbers::LogIndex;

/// About what one part holds.
pub(crate) const PART_BYTES: usize = 1 << 20;

/// The next part of a replica's log.
pub struct StoredLog {
    pub(crate) after: LogIndex,
    pub(crate) source: Source,
    /// These entries may not have been committed, though the replica's commit index is beyond them.
    pub is_unproven: bool,
}

pub(crate) enum Source {
    Memory(Run),
    Tail(SlotRange, Arc<dyn View>),
}

impl StoredLog {
    /// Each entry's index and command, which is empty for any other entry. There are none at the log's end.
    /// Gives `None` while a checkpoint is still writing them. Waits for the disk.
    pub fn read(self) -> Result<Option<Vec<(u64, Bytes)>>, EngineError> {
        let run = match self.source {
            Source::Memory(run) => Some(run),
            Source::Tail(slot, view) => {
                read_tail(slot, self.after, PART_BYTES, &*view)?.map(|it| it.1)
            }
        };
        Ok(run.map(|run| {
            let commands = run.as_slice().iter().map(|entry| match entry.kind {
                EntryKind::Command => Bytes::copy_from_slice(entry.data),
                _ => Bytes::new(),
            });
            (self.after.next().0..).zip(commands).collect()
        }))
    }
}
