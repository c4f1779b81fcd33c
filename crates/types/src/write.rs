//! Writes. Every write is a batch; a plain put is a batch of one.

use std::time::Duration;

use bytes::Bytes;
use smallvec::SmallVec;

use crate::limits::{self, check, check_name};
use crate::{Error, NodeId, Record, RecordKind, RequestId, ShardId, WallTime};

/// A partition has this key while `flotilla restore --partition` fills it. The restore also
/// [begins](Restoring::Begin) a log of this name, which stands for all those that the backup lacks.
pub const RESTORE_KEY: Bytes = Bytes::from_static(b"flotilla/restore");
/// Of the keys in which `flotilla import` keeps its place. Each of its writes is first guarded on one.
pub const IMPORT_PREFIX: &str = "flotilla/import/";

/// Guards and mutations in one partition, applied all or nothing and at most once.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Write {
    pub id: RequestId,
    pub partition: Bytes,
    /// All are checked against the state before the first mutation.
    pub guards: Vec<Guard>,
    pub mutations: SmallVec<[Mutation; 1]>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Guard {
    /// Or the log's name.
    pub key: Bytes,
    pub condition: Condition,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    Absent,
    Version(u64),
    Exists,
    /// The last record that can be read is at this position. 0 is a log with none.
    LogEndsAt(u64),
    /// The key is absent, or holds a number below this. Numbers are stored as by [`Mutation::Increment`], and any
    /// other value fails the batch as [`Error::NotACounter`]. Every position and version fits. It needs format 7.
    Below(i64),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Mutation {
    Put {
        key: Bytes,
        value: Bytes,
    },
    /// The key reads as absent once `ttl` has passed. An increment keeps that time, a put does not.
    PutWithTtl {
        key: Bytes,
        value: Bytes,
        ttl: Duration,
    },
    Delete {
        key: Bytes,
    },
    /// A counter is a key whose value is a decimal integer. An absent key counts as 0.
    Increment {
        key: Bytes,
        delta: i64,
    },
    Append {
        log: Bytes,
        record: Bytes,
    },
    /// An append with the record's original time, which must be no earlier than that of the log's
    /// last record, and not in the future. Its age counts from now.
    AppendAt {
        log: Bytes,
        record: Bytes,
        time: WallTime,
    },
    /// Drops the records at positions below `before`.
    Trim {
        log: Bytes,
        before: u64,
    },
    /// Has records trimmed once they are older than `max_age`. `None`, or zero, leaves them to the
    /// [rules](crate::MaxAgeRule), if any applies.
    SetMaxAge {
        log: Bytes,
        max_age: Option<Duration>,
    },
    /// Removes a record's bytes, and appends a marker that says so.
    Erase {
        log: Bytes,
        position: u64,
    },
    /// Gives a record other bytes, and appends a marker that says so. It keeps its position and time.
    Replace {
        log: Bytes,
        position: u64,
        record: Bytes,
    },
    /// Trims all of a log's records, and forgets its own maximum age.
    DropLog {
        log: Bytes,
    },
    DropKeys {
        prefix: Bytes,
    },
    /// Drops every key and every log.
    DropPartition,
    /// Only for `flotilla restore --partition`. It needs the admin role and format 7.
    Restore {
        log: Bytes,
        step: Box<Restoring>,
    },
}

/// A step in giving a log the records of a backup, at the positions that they had there.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Restoring {
    /// After this batch the shard's numbers are above `counter`, unless that is of a much later epoch.
    /// `random` picks where they go on. It concerns no log.
    PassCounter { counter: u64, random: u32 },
    /// Empties the log, and gives it this trim mark, even if that is lower than its own. Its version is the
    /// highest position that the log can then be given.
    ///
    /// The log keeps an age of its own only if that is longer than `max_age`, or with none than the rules'.
    ///
    /// The `past_shards` of the log [`RESTORE_KEY`] say which earlier cursors all the partition's restored logs take.
    Begin { trimmed_before: u64, max_age: Option<Duration>, past_shards: Bytes },
    /// Fails as [`Error::TimeOutOfOrder`] unless its time is in order, as for [`Mutation::AppendAt`], and its
    /// position is too: within what `Begin` allows, and above any that the log has had since.
    Record(Record),
}

/// What one mutation did.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Effect {
    /// The key's new version, the record's or marker's position, or the log's trim mark.
    pub version: u64,
    /// The result of an increment.
    pub counter: Option<i64>,
}

/// One effect for each mutation, in order.
pub type Effects = SmallVec<[Effect; 1]>;

/// A write's acknowledgement.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Written {
    pub effects: Effects,
    pub shard: ShardId,
    /// The term in which `leader` gave this reply. A retry may be answered in a later one.
    pub term: u64,
    pub leader: NodeId,
}

/// One put or append with no guard and no TTL, as nearly every write is. It borrows from a message or a command.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PlainWrite<'a> {
    pub id: RequestId,
    pub partition: &'a [u8],
    pub is_append: bool,
    /// Of the key or the log.
    pub name: &'a [u8],
    pub value: &'a [u8],
}

impl Write {
    /// Checks the published limits.
    pub fn validate(&self) -> Result<(), Error> {
        if self.mutations.is_empty() {
            return Err(Error::Invalid("a batch needs at least one write".into()));
        }
        let operations = self.guards.len() + self.mutations.len();
        check("the number of operations in the batch", operations, limits::BATCH_OPERATIONS)?;
        check_name("partition", &self.partition)?;
        for guard in &self.guards {
            check_name("key", &guard.key)?;
        }
        for mutation in &self.mutations {
            let (name, value) = mutation.name_and_value();
            check_name("key or log name", name)?;
            check("the length of the value", value.len(), limits::VALUE_BYTES)?;
            match mutation {
                Mutation::PutWithTtl { ttl: Duration::ZERO, .. } => {
                    return Err(Error::Invalid("a TTL must be above 0".into()));
                }
                Mutation::AppendAt { time: WallTime::UNKNOWN, .. } => {
                    return Err(Error::Invalid("a record's time must be above 0".into()));
                }
                Mutation::Restore { step, .. } => step.validate()?,
                // Each of these rewrites the log's state, with which a restored room's past shards are stored.
                Mutation::Trim { log, .. }
                | Mutation::SetMaxAge { log, .. }
                | Mutation::DropLog { log }
                | Mutation::Erase { log, .. }
                | Mutation::Replace { log, .. }
                    if *log == RESTORE_KEY =>
                {
                    let why =
                        "the log flotilla/restore is reserved, and goes only with its partition";
                    return Err(Error::Invalid(why.into()));
                }
                _ => {}
            }
        }
        let is_allowed = |it: &Mutation| {
            matches!(it, Mutation::Restore { .. } | Mutation::Put { .. } | Mutation::Delete { .. })
        };
        if self.restores() && !self.mutations.iter().all(is_allowed) {
            return Err(Error::Invalid(
                "only puts and deletes may go with a restore's steps".into(),
            ));
        }
        let length =
            self.byte_count() - self.repeated_name_bytes().min(limits::REPEATED_NAME_BYTES);
        check("the length of the batch", length, limits::BATCH_BYTES)
    }

    /// Whether it has a step of a partition's restore.
    #[inline]
    pub fn restores(&self) -> bool {
        self.mutations.iter().any(|it| matches!(it, Mutation::Restore { .. }))
    }

    fn repeated_name_bytes(&self) -> usize {
        let repeated = self.mutations.windows(2).map(|pair| match pair {
            [Mutation::Append { log, .. }, Mutation::Append { log: next, .. }] if log == next => {
                log.len()
            }
            _ => 0,
        });
        repeated.sum()
    }

    /// Of all its names and values.
    pub fn byte_count(&self) -> usize {
        let mutations = self.mutations.iter().map(Mutation::name_and_value);
        let guards = self.guards.iter().map(|guard| guard.key.len());
        mutations.map(|(name, value)| name.len() + value.len()).chain(guards).sum()
    }

    /// Whether it only gives space back, and so is allowed on a nearly full disk. That includes renewing one key
    /// with an empty value and a guard that it exists, or a full disk would expire what is in use.
    pub fn only_frees_space(&self) -> bool {
        use Mutation::*;
        self.mutations.iter().all(|mutation| match mutation {
            PutWithTtl { key, value, .. } => {
                let exists = |it: &Guard| it.key == key && it.condition == Condition::Exists;
                value.is_empty() && self.mutations.len() == 1 && self.guards.iter().any(exists)
            }
            Put { .. } | Increment { .. } | Append { .. } => false,
            AppendAt { .. } | Replace { .. } | Restore { .. } => false,
            Delete { .. } | Trim { .. } | SetMaxAge { .. } | Erase { .. } => true,
            DropLog { .. } | DropKeys { .. } | DropPartition => true,
        })
    }
}

impl Restoring {
    fn validate(&self) -> Result<(), Error> {
        let Restoring::Record(Record { position, time, kind, value }) = self else { return Ok(()) };
        let is_possible = *time != WallTime::UNKNOWN
            && kind.target().unwrap_or(0) < *position
            && (*kind == RecordKind::Data || value.is_empty());
        is_possible.then_some(()).ok_or_else(|| Error::Invalid("no log has such a record".into()))
    }
}

impl Mutation {
    pub fn restore(log: impl Into<Bytes>, step: Restoring) -> Mutation {
        Mutation::Restore { log: log.into(), step: step.into() }
    }

    /// The name is of its key or log, or is its prefix.
    pub fn name_and_value(&self) -> (&[u8], &[u8]) {
        match self {
            Mutation::Put { key, value } | Mutation::PutWithTtl { key, value, .. } => (key, value),
            Mutation::Append { log, record }
            | Mutation::AppendAt { log, record, .. }
            | Mutation::Replace { log, record, .. } => (log, record),
            Mutation::Delete { key } | Mutation::Increment { key, .. } => (key, &[]),
            Mutation::Trim { log, .. } | Mutation::SetMaxAge { log, .. } => (log, &[]),
            Mutation::Erase { log, .. } | Mutation::DropLog { log } => (log, &[]),
            Mutation::DropKeys { prefix } => (prefix, &[]),
            Mutation::DropPartition => (&[], &[]),
            Mutation::Restore { log, step } => match &**step {
                Restoring::Record(record) => (log, &record.value),
                Restoring::Begin { past_shards, .. } => (log, past_shards),
                Restoring::PassCounter { .. } => (log, &[]),
            },
        }
    }
}
