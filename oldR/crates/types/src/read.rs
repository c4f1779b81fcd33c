//! Reads and their answers. Each answer comes from one moment in the shard's history.

use bytes::Bytes;

use crate::limits::check_name;
use crate::{Error, WallTime};

/// A `limit` is clamped to [`PAGE_ITEMS`](crate::limits::PAGE_ITEMS); 0 asks for that many.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Query {
    Get {
        partition: Bytes,
        key: Bytes,
    },
    /// Keys from `start` up to but excluding `end`, in order.
    Scan {
        partition: Bytes,
        start: Bytes,
        end: Option<Bytes>,
        limit: u32,
    },
    Read {
        partition: Bytes,
        log: Bytes,
        range: LogRange,
        limit: u32,
    },
    /// The names of the logs that hold a record, in no promised order.
    ListLogs {
        partition: Bytes,
        /// The last name of the page before.
        after: Option<Bytes>,
        limit: u32,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogRange {
    /// The oldest records at or after this position.
    From(u64),
    /// The newest records before this position.
    Before(u64),
    /// The oldest records from the first one that is dated this time or later, unless its clock has
    /// since proved to have been ahead.
    Since(WallTime),
}

impl LogRange {
    pub const LATEST: LogRange = LogRange::Before(u64::MAX);
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    Item(Option<Item>),
    Scan(ScanPage),
    Log(LogPage),
    Names(NamePage),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Item {
    pub key: Bytes,
    pub value: Bytes,
    pub version: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ScanPage {
    pub items: Vec<Item>,
    /// The `start` of the next page, unless this is the last.
    pub next: Option<Bytes>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub position: u64,
    /// When it was appended, by the servers' clocks. It falls only after they were set back.
    pub time: WallTime,
    pub kind: RecordKind,
    /// Empty unless it is data.
    pub value: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordKind {
    Data,
    /// It was data once.
    Erased,
    /// The marker that erasing the record at this position appended.
    Erasure(u64),
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NamePage {
    pub names: Vec<Bytes>,
    /// Whether a limit ended the page, so that there may be more.
    pub more: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LogPage {
    /// Oldest first, whichever way the log was read.
    pub records: Vec<Record>,
    /// The log's trim mark, if the range reached below it.
    pub trimmed_before: Option<u64>,
    /// Whether a limit ended the page, so that the range may hold more.
    pub more: bool,
}

impl Record {
    /// Data whose time is not known.
    pub fn undated(position: u64, value: Bytes) -> Record {
        Record { position, time: WallTime::UNKNOWN, kind: RecordKind::Data, value }
    }
}

impl Query {
    pub fn partition(&self) -> &Bytes {
        let (Query::Get { partition, .. }
        | Query::Scan { partition, .. }
        | Query::Read { partition, .. }
        | Query::ListLogs { partition, .. }) = self;
        partition
    }

    /// Checks the published limits.
    pub fn validate(&self) -> Result<(), Error> {
        check_name("partition", self.partition())?;
        match self {
            Query::Get { key, .. } => check_name("key", key),
            Query::Scan { start, end, .. } => {
                check_name("start key", start)?;
                check_name("end key", end.as_deref().unwrap_or_default())
            }
            Query::Read { log, .. } => check_name("log name", log),
            Query::ListLogs { after, .. } => {
                check_name("log name", after.as_deref().unwrap_or_default())
            }
        }
    }
}
