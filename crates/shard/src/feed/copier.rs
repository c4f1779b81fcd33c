//! Makes the feed's changes, which own their bytes, from what a shard only lends.

use flotilla_types::feed::{Change, Kind};
use flotilla_types::{Copier, RecordKind};

use crate::{ChangeKind, NewRecord};

/// Where a change lies among the shard's own numbers. Those that it shows differ in a log that was restored.
#[derive(Clone, Copy, Debug)]
pub struct Stored {
    /// The shard's, after the change.
    pub counter: u64,
    /// If it removes records, they lie below this.
    pub mark: u64,
}

impl crate::Change<'_> {
    #[inline]
    pub fn stored(&self) -> Stored {
        let mark = match self.kind {
            ChangeKind::Trimmed { stored, .. } => stored,
            _ => self.version,
        };
        Stored { counter: self.version, mark }
    }

    /// `None` for one that says nothing more than the one before.
    #[inline]
    pub fn for_feed(&self, copier: &mut Copier) -> Option<Change> {
        let &crate::Change { token, partition, name, version, kind } = self;
        let (kind, version, value): (_, _, &[u8]) = match kind {
            ChangeKind::Appended(NewRecord(record)) => match record.kind {
                RecordKind::Data => (Kind::Record(record.times.wall), record.shown, record.value),
                RecordKind::Erasure(position) if record.edited().is_some() => {
                    (Kind::Erased, position, &[])
                }
                // A restored marker edits nothing.
                RecordKind::Erasure(_) | RecordKind::Replacement(_) | RecordKind::Erased => {
                    return None;
                }
            },
            ChangeKind::Replaced { position, value } => (Kind::Replaced, position, value),
            ChangeKind::Trimmed { before, .. } => (Kind::Trimmed, before, &[]),
            ChangeKind::LogDropped | ChangeKind::LogRestored => (Kind::Trimmed, version, &[]),
            ChangeKind::Put { value, .. } => (Kind::Put, version, value),
            ChangeKind::Deleted => (Kind::Deleted, version, &[]),
            ChangeKind::KeysDropped => (Kind::KeysDropped, version, &[]),
            ChangeKind::PartitionDropped => (Kind::PartitionDropped, version, &[]),
        };
        let [partition, name, value] = [partition, name, value].map(|it| copier.copy(it));
        Some(Change { kind, partition, token, name, version, value })
    }
}
