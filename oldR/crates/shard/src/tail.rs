//! The log of a replica that cannot apply it. The host says what is in each segment.
//!
//! It lies in the replica's slot, and goes when that does, or by itself once it has been applied there.

use bytes::Bytes;

use crate::keys::{self, Key, Space};
use crate::{Direction, EngineError, SlotRange, View};

/// Consecutive entries of one replica's log.
#[derive(Clone, Debug)]
pub struct TailSegment {
    pub replica: SlotRange,
    pub first_index: u64,
    pub bytes: Bytes,
}

fn key(replica: SlotRange, first_index: u64) -> Key {
    Space::Tails.twin(&replica.header()).into_iter().chain(first_index.to_be_bytes()).collect()
}

impl TailSegment {
    /// The last one that begins at or before `index`. Waits for the disk.
    pub fn find(
        replica: SlotRange,
        index: u64,
        view: &dyn View,
    ) -> Result<Option<TailSegment>, EngineError> {
        let mut found = None;
        let range = key(replica, 0)..key(replica, index + 1);
        view.scan(&range, Direction::Backward, &mut |key, value| {
            let first_index = u64::from_be_bytes(keys::suffix(key)?);
            let bytes = Bytes::copy_from_slice(value);
            found = Some(TailSegment { replica, first_index, bytes });
            Ok(false)
        })?;
        Ok(found)
    }

    /// Visits those that begin at or after `index`, in order, while `visit` returns true. Waits for the disk.
    pub fn scan(
        replica: SlotRange,
        index: u64,
        view: &dyn View,
        mut visit: impl FnMut(TailSegment) -> Result<bool, EngineError>,
    ) -> Result<(), EngineError> {
        let range = key(replica, index)..key(replica, u64::MAX);
        view.scan(&range, Direction::Forward, &mut |key, value| {
            let first_index = u64::from_be_bytes(keys::suffix(key)?);
            visit(TailSegment { replica, first_index, bytes: Bytes::copy_from_slice(value) })
        })
    }

    pub(crate) fn key(&self) -> Key {
        key(self.replica, self.first_index)
    }
}
