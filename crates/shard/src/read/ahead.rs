//! Fetches the memory that a read is about to use.
//!
//! A read follows pointers: to its shard's buffers, to their index, and from one record to the one before. Each is a miss
//! that depends on the last. So a caller takes many reads a step at a time, and their misses overlap.
//! None of this changes an answer.

use flotilla_types::prefetch::Reach;
use flotilla_types::{LogRange, Query};

use crate::buffer::{Buffer, GroupHash, Trail};
use crate::cache::RowAhead;
use crate::keys::{self, Partition, Space};
use crate::{Shard, View};

/// Later steps would have few other reads to share their wait with.
const MOST_RECORDS: u32 = 16;

pub struct ReadAhead<'a> {
    shard: &'a Shard,
    row: Option<RowAhead<'a>>,
    /// That of its entries in the buffer, and how many of them it may want.
    group: GroupHash,
    entries: u32,
    next: Next<'a>,
}

enum Next<'a> {
    Index,
    LastEntry(&'a Buffer),
    EarlierEntry(Trail<'a>),
}

impl Shard {
    /// Takes the first step, which needs only the shard's own fields. `None` for the rarer kinds of query.
    #[inline]
    pub fn read_soon<'a>(&'a self, query: &Query, view: &'a dyn View) -> Option<ReadAhead<'a>> {
        self.prefetch_buffers();
        let partition = Partition::new(self.slot, query.partition());
        let (row, group, entries) = match *query {
            Query::Get { ref key, .. } => {
                let key = partition.item(key);
                (view.rows().map(|it| it.ahead(keys::group(&key))), GroupHash::of(&key), 1)
            }
            Query::Read { ref log, range: LogRange::LATEST, limit, .. }
            | Query::ReadLog { ref log, range: LogRange::LATEST, limit, .. } => {
                self.header.prefetch_numbering();
                let log = partition.log(log);
                let row = view.rows().map(|it| it.tail_ahead(&log));
                (row, GroupHash::of(&Space::Records.twin(&log)), limit.clamp(1, MOST_RECORDS))
            }
            _ => return None,
        };
        Some(ReadAhead { shard: self, row, group, entries, next: Next::Index })
    }
}

impl ReadAhead<'_> {
    /// Reads only what the last step has fetched. Returns whether there is another.
    #[inline]
    pub fn step(&mut self) -> bool {
        let trail = match &self.next {
            Next::Index => {
                self.row.inspect(|row| row.prefetch(Reach::Far));
                let active = self.shard.memory.as_deref().map(|memory| &memory.active);
                let Some(buffer) = active.filter(|it| it.filter.may_hold(self.group)) else {
                    return false;
                };
                buffer.prefetch_index_for(self.group);
                self.next = Next::LastEntry(buffer);
                return true;
            }
            Next::LastEntry(buffer) => buffer.prefetch_last(self.group),
            Next::EarlierEntry(trail) => trail.prefetch_previous(),
        };
        self.entries -= 1;
        trail.map(|it| self.next = Next::EarlierEntry(it)).is_some() && self.entries > 0
    }
}
