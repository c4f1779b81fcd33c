//! Reading synced batches from other threads.
//!
//! A reader pins nothing. If a segment is recycled under it, the checksums of the new use fail
//! under the old salt, so it gets the right bytes or learns that they are gone.

use std::sync::Arc;

use bytes::Bytes;
use flotilla_types::BatchNo;

use crate::cursor::Cursor;
use crate::error::{Damage, ReadError, ScanError};
use crate::format::PAGE;
use crate::pool::Pool;

#[derive(Clone, Debug)]
pub struct Reader {
    pool: Arc<Pool>,
}

impl Reader {
    pub(crate) fn new(pool: Arc<Pool>) -> Reader {
        Reader { pool }
    }

    /// The first batch that can still be read.
    pub fn oldest(&self) -> BatchNo {
        self.pool.shelf.lock().used[0].first
    }

    /// Consecutive batches from `from` on, until they add up to `max_bytes` or the synced ones run
    /// out. Returns at least one, unless `from` has not been synced yet.
    pub fn read(
        &self,
        from: BatchNo,
        max_bytes: usize,
    ) -> Result<Vec<(BatchNo, Bytes)>, ReadError> {
        let needed = self.pool.shelf.lock().needed;
        self.read_any(from, max_bytes).map_err(|error| match error {
            // A start would not need these batches, so harm to them is no reason to stop the node.
            ReadError::Damaged(_) | ReadError::Io(_) if from < needed => {
                ReadError::Gone { oldest: needed }
            }
            error => error,
        })
    }

    /// As [`Reader::read`], but it also reports harm to batches that a start would not need.
    pub fn read_any(
        &self,
        from: BatchNo,
        max_bytes: usize,
    ) -> Result<Vec<(BatchNo, Bytes)>, ReadError> {
        let (first, segments, synced) = {
            let shelf = self.pool.shelf.lock();
            if from > shelf.synced {
                return Ok(Vec::new());
            }
            let start = shelf.used.iter().rposition(|used| used.first <= from);
            let start = start.ok_or(ReadError::Gone { oldest: shelf.used[0].first })?;
            let segments: Vec<_> =
                shelf.used.range(start..).map(|used| used.segment.clone()).collect();
            (shelf.used[start].first, segments, shelf.synced)
        };
        let (first, offset) = segments[0].landmark_for(from).unwrap_or((first, PAGE));
        let cursor = Cursor::new(segments, offset, first, from)?;
        collect(cursor, from, synced, max_bytes).map_err(|error| match self.oldest() {
            oldest if oldest > from => ReadError::Gone { oldest },
            _ => error.into(),
        })
    }
}

fn collect(
    mut cursor: Cursor,
    from: BatchNo,
    through: BatchNo,
    max_bytes: usize,
) -> Result<Vec<(BatchNo, Bytes)>, ScanError> {
    let mut batches = Vec::new();
    let mut room = max_bytes.max(1);
    while room > 0 && cursor.expected <= through {
        let group = cursor.advance(|no, batch| {
            if no >= from && room > 0 {
                room = room.saturating_sub(batch.len());
                batches.push((no, batch));
            }
        })?;
        let group = group.ok_or(Damage::Lacks(cursor.expected))?;
        group.segment.note_landmark(group.header.first, group.offset);
    }
    Ok(batches)
}
