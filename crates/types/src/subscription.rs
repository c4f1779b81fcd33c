//! Subscriptions and their events. `proto/flotilla/v1/subscribe.proto` says what each one promises.

use bytes::Bytes;

use crate::limits::check_name;
use crate::{ClusterId, EpochStart, Error, Item, Record, ShardId};

/// Any position from here on means the end of a log.
const END_OF_LOG: u64 = 1 << 62;
/// So does the largest whole number that JavaScript holds.
const LARGEST_SAFE_NUMBER: u64 = (1 << 53) - 1;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Subscription {
    pub partition: Bytes,
    /// The log, the key or the prefix.
    pub name: Bytes,
    pub target: Target,
    pub start: Start,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// `edits` asks for erased records and markers too.
    Log {
        edits: bool,
    },
    Key,
    Prefix,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// A log's first record, or a watch's whole state.
    Beginning,
    /// Only what is appended from now on.
    Now,
    After(Cursor),
}

/// A subscription has been given every change up to `through`, in the history that the rest names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cursor {
    pub through: u64,
    /// Of a log: the first position that is still wanted, or 0 for the one after `through`. Only a record
    /// raises it, since a restore may yet give the log records that lie below `through`.
    pub from: u64,
    /// These two are not checked if they are 0.
    pub cluster: ClusterId,
    pub epoch_start: EpochStart,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    Record(Record),
    /// The log now begins here. Any records that were still to come from below are gone.
    TrimmedBefore(u64),
    Item(Item),
    /// The key is deleted, dropped or expired, or never was.
    Absent(Bytes),
    /// Every key that begins with this has been dropped.
    AbsentPrefix(Bytes),
    /// Forget all of the prefix's keys, since its whole state follows.
    Reset,
    /// All that was acknowledged before the subscription was added has been delivered.
    CaughtUp {
        shard: ShardId,
        through: u64,
    },
    Ended(Error),
}

impl Subscription {
    /// The log's data, from the position `from` on.
    pub fn log(partition: impl Into<Bytes>, log: impl Into<Bytes>, from: u64) -> Subscription {
        let (target, start) = (Target::Log { edits: false }, Start::at(from));
        Subscription { partition: partition.into(), name: log.into(), target, start }
    }

    pub fn key(partition: impl Into<Bytes>, key: impl Into<Bytes>) -> Subscription {
        let (target, start) = (Target::Key, Start::Beginning);
        Subscription { partition: partition.into(), name: key.into(), target, start }
    }

    pub fn prefix(partition: impl Into<Bytes>, prefix: impl Into<Bytes>) -> Subscription {
        Subscription { target: Target::Prefix, ..Subscription::key(partition, prefix) }
    }

    /// Checks the published limits.
    pub fn validate(&self) -> Result<(), Error> {
        check_name("partition", &self.partition)?;
        check_name("key, prefix or log name", &self.name)?;
        match (self.start, self.target) {
            (Start::Now, Target::Key | Target::Prefix) => {
                Err(Error::Invalid("only a log can be followed from now on".into()))
            }
            // Its sender would keep it, and so miss records after a failover.
            (Start::After(it), _) if Start::at(it.through.saturating_add(1)) == Start::Now => {
                Err(Error::Invalid(
                    "a cursor cannot mean the end of a log; use `from_now`, or upgrade the client"
                        .into(),
                ))
            }
            _ => Ok(()),
        }
    }
}

impl Start {
    /// At a log's position, in whatever history.
    pub fn at(position: u64) -> Start {
        match position {
            0 => Start::Beginning,
            LARGEST_SAFE_NUMBER | END_OF_LOG.. => Start::Now,
            _ => Start::After(Cursor { through: position - 1, ..Cursor::default() }),
        }
    }

    pub fn through(self) -> Option<u64> {
        if let Start::After(cursor) = self { Some(cursor.through) } else { None }
    }

    /// Moves past an event that has been delivered. `history` is that of the node that sent it.
    pub fn pass(&mut self, event: &Event, history: Cursor) {
        let through = match *event {
            Event::Record(Record { position, .. }) => position,
            Event::TrimmedBefore(mark) => mark.saturating_sub(1),
            Event::CaughtUp { through, .. } => through,
            Event::Reset => return *self = Start::Beginning,
            Event::Item(_) | Event::Absent(_) | Event::AbsentPrefix(_) | Event::Ended(_) => return,
        };
        self.raise(Cursor { through, ..history });
        if let (Event::Record(_), Start::After(cursor)) = (event, self) {
            cursor.from = cursor.from.max(through.saturating_add(1));
        }
    }

    /// The first position that is wanted, once it is known.
    pub fn position(self) -> u64 {
        match self {
            Start::After(Cursor { through, from, .. }) if from == 0 || from > through => {
                through.saturating_add(1)
            }
            Start::After(cursor) => cursor.from,
            Start::Beginning | Start::Now => 0,
        }
    }

    /// Moves to `cursor`, unless that is behind. The first position that is wanted stays.
    pub fn raise(&mut self, cursor: Cursor) {
        if self.through() <= Some(cursor.through) {
            let from = match self {
                Start::Now => cursor.through.saturating_add(1),
                _ => self.position().max(1),
            };
            *self = Start::After(Cursor { from, ..cursor });
        }
    }
}

impl Event {
    /// Of its names and value.
    pub fn bytes(&self) -> usize {
        match self {
            Event::Record(record) => record.value.len(),
            Event::Item(item) => item.key.len() + item.value.len(),
            Event::Absent(name) | Event::AbsentPrefix(name) => name.len(),
            Event::TrimmedBefore(_) | Event::Reset | Event::CaughtUp { .. } | Event::Ended(_) => 0,
        }
    }

    /// Whether it tells of stored data, and not of the subscription.
    pub fn is_change(&self) -> bool {
        !matches!(self, Event::Reset | Event::CaughtUp { .. } | Event::Ended(_))
    }
}
