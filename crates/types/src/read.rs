//! Reads and their answers. Each answer comes from one moment in the shard's history.

use bytes::Bytes;

use crate::limits::{self, check, check_name};
use crate::{Error, ShardTime, Token, WallTime};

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
    /// The same keys, from the last to the first.
    ReverseScan {
        partition: Bytes,
        start: Bytes,
        end: Option<Bytes>,
        limit: u32,
    },
    /// Only data, so that neither an erased record nor a marker counts toward `limit`.
    Read {
        partition: Bytes,
        log: Bytes,
        range: LogRange,
        limit: u32,
    },
    /// A read that always finds the log's [end](LogPage::end), which may take one more lookup.
    ReadLog {
        partition: Bytes,
        log: Bytes,
        range: LogRange,
        limit: u32,
        /// Whether erased records and markers are wanted too.
        edits: bool,
    },
    /// The names of the logs that hold a record, in no promised order.
    ListLogs {
        partition: Bytes,
        /// The `next` of the page before.
        after: Option<Bytes>,
        limit: u32,
    },
    /// The names of one shard's partitions that hold a key or a record, and begin with any of `prefixes`.
    ListPartitions {
        prefixes: Vec<Bytes>,
        /// The `next` of the page before, or empty. It begins with the [token](Query::token).
        cursor: Bytes,
        limit: u32,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogRange {
    /// The oldest records at or after this position.
    From(u64),
    /// The newest records before this position.
    Before(u64),
    /// The oldest records that are dated this time or later.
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
    /// When it becomes absent, for a node's watches. It is not sent to clients.
    #[doc(hidden)]
    pub expiry: ShardTime,
}

impl Answer {
    /// Of its values, or of the names that it lists.
    pub fn byte_count(&self) -> usize {
        match self {
            Answer::Item(item) => item.as_ref().map_or(0, |item| item.value.len()),
            Answer::Scan(page) => page.items.iter().map(|it| it.value.len()).sum(),
            Answer::Log(page) => page.records.iter().map(|it| it.value.len()).sum(),
            Answer::Names(page) => page.names.iter().map(Bytes::len).sum(),
        }
    }
}

impl Item {
    pub fn new(key: Bytes, value: Bytes, version: u64) -> Item {
        Item { key, value, version, expiry: ShardTime::NEVER }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ScanPage {
    pub items: Vec<Item>,
    /// The `start` of the next page, or in reverse its `end`, unless this is the last.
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
    /// The marker that replacing the record at this position appended. The bytes are at that position.
    Replacement(u64),
}

impl RecordKind {
    /// The position of the record that a marker tells of.
    pub fn target(self) -> Option<u64> {
        match self {
            RecordKind::Data | RecordKind::Erased => None,
            RecordKind::Erasure(target) | RecordKind::Replacement(target) => Some(target),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NamePage {
    pub names: Vec<Bytes>,
    /// Where the next page begins, unless this is the last. A page before the last may be empty.
    pub next: Option<Bytes>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LogPage {
    /// Oldest first, whichever way the log was read.
    pub records: Vec<Record>,
    /// The log's trim mark, if the range reached below it.
    pub trimmed_before: Option<u64>,
    /// Whether a limit ended the page, so that the range may hold more.
    pub more: bool,
    /// The position of the log's last record, which may be a marker, or 0 if it has none. Known for
    /// the [latest](LogRange::LATEST) records, and for any [`Query::ReadLog`].
    pub end: Option<u64>,
}

impl Record {
    /// Data whose time is not known.
    pub fn undated(position: u64, value: Bytes) -> Record {
        Record { position, time: WallTime::UNKNOWN, kind: RecordKind::Data, value }
    }
}

impl Query {
    /// Of its names.
    #[inline]
    pub fn byte_count(&self) -> usize {
        let length = |name: &Option<Bytes>| name.as_ref().map_or(0, Bytes::len);
        self.partition().len()
            + match self {
                Query::Get { key, .. } => key.len(),
                Query::Scan { start, end, .. } | Query::ReverseScan { start, end, .. } => {
                    start.len() + length(end)
                }
                Query::Read { log, .. } | Query::ReadLog { log, .. } => log.len(),
                Query::ListLogs { after, .. } => length(after),
                Query::ListPartitions { prefixes, cursor, .. } => {
                    cursor.len()
                        + prefixes.iter().map(|it| size_of_val(it) + it.len()).sum::<usize>()
                }
            }
    }

    /// Empty for a listing of partitions, which is of no one partition.
    pub fn partition(&self) -> &Bytes {
        static NONE: Bytes = Bytes::new();
        match self {
            Query::Get { partition, .. }
            | Query::Scan { partition, .. }
            | Query::ReverseScan { partition, .. }
            | Query::Read { partition, .. }
            | Query::ReadLog { partition, .. }
            | Query::ListLogs { partition, .. } => partition,
            Query::ListPartitions { .. } => &NONE,
        }
    }

    /// The shard that owns it answers.
    #[inline]
    pub fn token(&self) -> Token {
        match self {
            Query::ListPartitions { cursor, .. } => {
                cursor.first_chunk().map_or(Token::MIN, |&token| Token(u32::from_be_bytes(token)))
            }
            _ => Token::of(self.partition()),
        }
    }

    /// Checks the published limits.
    pub fn validate(&self) -> Result<(), Error> {
        check_name("partition", self.partition())?;
        match self {
            Query::Get { key, .. } => check_name("key", key),
            Query::Scan { start, end, .. } | Query::ReverseScan { start, end, .. } => {
                check_name("start key", start)?;
                check_name("end key", end.as_deref().unwrap_or_default())
            }
            Query::Read { log, .. } | Query::ReadLog { log, .. } => check_name("log name", log),
            Query::ListLogs { after, .. } => {
                check_name("cursor", after.as_deref().unwrap_or_default())
            }
            Query::ListPartitions { prefixes, .. } if prefixes.is_empty() => {
                Err(Error::Invalid("a listing needs a prefix, if only an empty one".into()))
            }
            Query::ListPartitions { prefixes, cursor, .. } => {
                check("the length of the cursor", cursor.len(), 3 * limits::NAME_BYTES)?;
                check("the number of prefixes", prefixes.len(), limits::LISTED_PREFIXES)?;
                prefixes.iter().try_for_each(|prefix| check_name("prefix", prefix))
            }
        }
    }
}

/// The prefixes of the names that begin both with one of `prefixes` and with one of `others`.
pub fn common_prefixes(prefixes: &[Bytes], others: &[impl AsRef<[u8]>]) -> Vec<Bytes> {
    let others = || others.iter().map(AsRef::as_ref);
    let narrower = prefixes.iter().filter(|it| others().any(|other| it.starts_with(other)));
    let wider = |other: &&[u8]| prefixes.iter().any(|it| other.starts_with(it) && it != other);
    narrower.cloned().chain(others().filter(wider).map(Bytes::copy_from_slice)).collect()
}

/// The first key above all that start with `prefix`, if there is one.
pub fn prefix_end(prefix: &[u8]) -> Option<Bytes> {
    let last = prefix.iter().rposition(|&byte| byte != 0xff)?;
    let mut end = prefix[..=last].to_vec();
    end[last] += 1;
    Some(end.into())
}
