//! Makes the feed's changes, which own their bytes, from what a shard only lends.

use bytes::{Bytes, BytesMut};
use flotilla_types::RecordKind;
use flotilla_types::feed::{Change, Kind};

use crate::{ChangeKind, NewRecord};

/// Small, since one change that waits keeps all of it.
const CHUNK_BYTES: usize = 8 << 10;

/// Many small copies share an allocation.
#[derive(Debug, Default)]
pub struct Copier(BytesMut);

impl Copier {
    #[inline]
    pub fn copy(&mut self, bytes: &[u8]) -> Bytes {
        if bytes.is_empty() || bytes.len() > CHUNK_BYTES / 4 {
            return Bytes::copy_from_slice(bytes);
        }
        if self.0.capacity() < bytes.len() {
            self.0 = BytesMut::with_capacity(CHUNK_BYTES);
        }
        self.0.extend_from_slice(bytes);
        self.0.split().freeze()
    }

    /// `None` for one that says nothing more than the one before.
    #[inline]
    pub fn change(&mut self, change: &crate::Change) -> Option<Change> {
        let &crate::Change { token, partition, name, version, kind } = change;
        let (kind, version, value): (_, _, &[u8]) = match kind {
            ChangeKind::Appended(NewRecord(record)) => match record.kind {
                RecordKind::Data => (Kind::Record(record.times.wall), version, record.value),
                RecordKind::Erasure(position) => (Kind::Erased, position, &[]),
                RecordKind::Replacement(_) | RecordKind::Erased => return None,
            },
            ChangeKind::Replaced { position, value } => (Kind::Replaced, position, value),
            ChangeKind::Trimmed { before } => (Kind::Trimmed, before, &[]),
            ChangeKind::LogDropped => (Kind::Trimmed, version, &[]),
            ChangeKind::Put { value, .. } => (Kind::Put, version, value),
            ChangeKind::Deleted => (Kind::Deleted, version, &[]),
            ChangeKind::KeysDropped => (Kind::KeysDropped, version, &[]),
            ChangeKind::PartitionDropped => (Kind::PartitionDropped, version, &[]),
        };
        let [partition, name, value] = [partition, name, value].map(|it| self.copy(it));
        Some(Change { kind, partition, token, name, version, value })
    }
}
