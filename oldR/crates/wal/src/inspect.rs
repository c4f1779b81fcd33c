//! Verifies a stopped node's log without changing it.

use bytes::Bytes;
use flotilla_disk::Disk;
use flotilla_types::BatchNo;

use crate::recovery::Survey;
use crate::{Damage, OpenError};

#[derive(Clone, Debug)]
pub struct Inspection {
    /// Oldest first.
    pub segments: Vec<SegmentSummary>,
    pub first: BatchNo,
    /// Less than `first` if the log is empty.
    pub last: BatchNo,
    /// An unfinished group follows the last batch. That is normal after a crash.
    pub torn_tail: bool,
}

#[derive(Clone, Debug)]
pub struct SegmentSummary {
    pub path: String,
    pub bytes: u64,
    /// `None` for a spare.
    pub first: Option<BatchNo>,
}

/// Visits every batch that the log still holds, released or not, up to the first damage.
pub fn inspect(
    disk: &dyn Disk,
    visit: impl FnMut(BatchNo, Bytes),
) -> Result<Inspection, OpenError> {
    let mut survey = Survey::take(disk)?;
    if let Some(damage) = survey.breach {
        return Err(damage.into());
    }
    let oldest = survey.used.first_mut().ok_or(Damage::Missing("every segment in use".into()))?;
    if oldest.segment.header.sequence == 1 {
        oldest.first = BatchNo(1);
    }
    let first = oldest.first;
    let end = survey.walk(0, first, visit)?;

    let used = survey.used.iter().map(|used| (&used.segment, used.bytes, Some(used.first)));
    let spares = survey.spares.iter().map(|(segment, bytes)| (segment, *bytes, None));
    let segments = used.chain(spares);
    Ok(Inspection {
        segments: segments
            .map(|(segment, bytes, first)| SegmentSummary { path: segment.path(), bytes, first })
            .collect(),
        first,
        last: BatchNo(end.next.0 - 1),
        torn_tail: !end.torn.is_empty(),
    })
}
