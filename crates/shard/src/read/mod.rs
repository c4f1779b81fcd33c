//! Answers queries from the buffers and cached rows where they suffice, and otherwise prepares
//! a lookup.

mod ahead;
mod gaps;
mod list;
mod records;
mod scan;
mod vacancies;

use std::sync::Arc;

use bytes::Bytes;
use flotilla_disk::ReadBatch;
use flotilla_engine::Trail;
use flotilla_types::limits::{PAGE_BYTES, PAGE_ITEMS};
use flotilla_types::{Answer, Error, Item, LogPage, LogRange, Query, RawAnswer, ShardTime};

pub use self::ahead::ReadAhead;
use self::list::{Lister, Listing};
use self::records::{Doubt, LogRead, Wanted};
pub(crate) use self::records::{Places, StoredPage, log_page};
use self::scan::ItemScan;
pub(crate) use self::vacancies::{Since, Vacancies};
use crate::batch::{Task, through};
use crate::cache::Offered;
use crate::cache::items::{self, Asker};
use crate::keys::{self, Key, Partition};
use crate::max_ages::Expiry;
use crate::values::StoredItem;
use crate::{Access, Blocks, Damage, Direction, EngineError, Shard, View};

/// What a replay reads of a run in its first trip to the disk, if the log has so much there.
const REPLAY_BYTES: usize = 256 << 10;

#[derive(Debug)]
pub enum Read<A = Answer> {
    Ready(A),
    Deferred(Lookup),
}

/// The rest of a read. Whenever it runs, it answers as of the call to [`Shard::read`].
#[derive(Debug)]
pub struct Lookup {
    view: Arc<dyn View>,
    now: ShardTime,
    last_drop: u64,
    plan: Plan,
    trail: Trail,
    offered: Offered,
}

#[derive(Clone, Debug)]
enum Plan {
    Get {
        key: Key,
        name: Bytes,
    },
    Scan(Box<ItemScan>),
    Log(Box<LogRead>),
    Doubted(Box<LogRead>, Box<Doubt>),
    Latest {
        read: Box<LogRead>,
        capacity: u8,
    },
    List {
        listing: Box<Listing>,
        expiry: Expiry,
        room: Room,
    },
    /// Damage in memory is reported as that on the disk is, by a lookup that fails.
    Fail(EngineError),
}

impl Shard {
    /// [Reads](Self::read_raw) for a caller that looks at the records itself.
    pub fn read(&self, query: Query, view: &Arc<dyn View>) -> Result<Read, Error> {
        Ok(match self.read_raw(query, view)? {
            Read::Ready(answer) => Read::Ready(answer.into()),
            Read::Deferred(lookup) => Read::Deferred(lookup),
        })
    }

    /// Never waits for the disk, and does a bounded amount of work however large the buffers are.
    pub fn read_raw(&self, query: Query, view: &Arc<dyn View>) -> Result<Read<RawAnswer>, Error> {
        let partition =
            Partition { slot: self.slot, token: query.token(), name: query.partition() };
        self.check_serving()?;
        self.check_owns(partition.token)?;
        self.check_cursor(&query)?;
        Ok(match &query {
            Query::Get { key: name, .. } => {
                let key = partition.item(name);
                // Cloning the name would cost an allocation, to count its owners.
                let Query::Get { key: name, .. } = query else {
                    unreachable!("it has just matched")
                };
                self.get(key, name, view)
            }
            Query::Scan { start, end, limit, .. }
            | Query::ReverseScan { start, end, limit, .. } => {
                let all = keys::starting_with(partition.item(&[]));
                let end = end.as_ref().map_or(all.end, |end| partition.item(end));
                let range = partition.item(start)..end;
                let is_forward = matches!(query, Query::Scan { .. });
                let direction = if is_forward { Direction::Forward } else { Direction::Backward };
                self.scan_items(partition, range, direction, Room::new(*limit), view)
            }
            &Query::Read { ref log, range, limit, .. } => {
                let (edits, end) = (false, range == LogRange::LATEST);
                let wanted = Wanted { range, is_shown: true, limit, edits, end };
                self.read_log(partition, partition.log(log), wanted, view)
            }
            &Query::ReadLog { ref log, range, limit, edits, .. } => {
                let wanted = Wanted { range, is_shown: true, limit, edits, end: true };
                self.read_log(partition, partition.log(log), wanted, view)
            }
            Query::ListLogs { after, limit, .. } => {
                self.list(Listing::logs(partition, after.as_deref()), *limit, view)
            }
            Query::ListPartitions { prefixes, cursor, limit } => {
                let listing = Listing::partitions(self.slot_range(), prefixes.clone(), cursor)?;
                self.list(listing, *limit, view)
            }
        })
    }

    #[inline]
    fn check_cursor(&self, query: &Query) -> Result<(), Error> {
        let (Query::Read { range, .. } | Query::ReadLog { range, .. }) = *query else {
            return Ok(());
        };
        let next_position = self.header.counter + 1;
        match range {
            _ if self.doubted_cursor(range).is_some() => Ok(()),
            LogRange::From(cursor) => self.header.check_cursor(cursor, next_position),
            // From beyond the end it gives the latest records, and so passes over none.
            LogRange::Before(end) => {
                self.header.check_cursor(end.min(next_position), next_position)
            }
            LogRange::Since(_) => Ok(()),
        }
    }

    /// The lookup judges such a one, by its log's state.
    #[inline]
    fn doubted_cursor(&self, range: LogRange) -> Option<u64> {
        let (LogRange::From(cursor) | LogRange::Before(cursor)) = range else { return None };
        let may_precede_a_restore = (2..=self.header.last_restored()).contains(&cursor);
        (may_precede_a_restore || self.header.is_in_a_gap(cursor)).then_some(cursor)
    }

    /// A log's records and markers from a stored position that is above all in the engine, unless that takes a lookup.
    pub(crate) fn read_buffered(
        &self,
        partition: Partition,
        log: Key,
        from: u64,
        limit: u32,
        view: &Arc<dyn View>,
    ) -> Option<LogPage> {
        let wanted = Wanted::stored_from(from, limit);
        let Read::Ready(RawAnswer::Page(page)) = self.read_log(partition, log, wanted, view) else {
            return None;
        };
        Some(page.decode())
    }

    fn list(&self, listing: Listing, limit: u32, view: &Arc<dyn View>) -> Read<RawAnswer> {
        let view = self.overlay(&listing.ranges(), view);
        let (listing, expiry, room) = (listing.into(), self.expiry(), Room::new(limit));
        self.defer(view, Plan::List { listing, expiry, room })
    }

    #[inline]
    fn get(&self, key: Key, name: Bytes, view: &Arc<dyn View>) -> Read<RawAnswer> {
        let copy = |stored: Option<&[u8]>| stored.map(Bytes::copy_from_slice);
        let stored = if let Some(stored) = self.buffered_item(&key) {
            copy(stored)
        } else if let Some(stored) = items::recall(&**view, &key, Asker::Read, copy) {
            stored
        } else {
            return self.defer(view.clone(), Plan::Get { key, name });
        };
        self.ready(item(&key, name, stored, self.header.time).map(RawAnswer::Other), view)
    }

    #[inline]
    fn ready(
        &self,
        answer: Result<RawAnswer, Box<Damage>>,
        view: &Arc<dyn View>,
    ) -> Read<RawAnswer> {
        match answer {
            Ok(answer) => Read::Ready(answer),
            Err(damage) => self.defer(view.clone(), Plan::Fail(damage.forget_rows(&**view))),
        }
    }

    fn defer(&self, view: Arc<dyn View>, plan: Plan) -> Read<RawAnswer> {
        Read::Deferred(Lookup {
            view,
            now: self.header.time,
            last_drop: self.header.last_drop,
            plan,
            trail: Trail::default(),
            offered: Offered::default(),
        })
    }
}

impl Read<RawAnswer> {
    /// The stored data that it has copied so far.
    pub fn copied_bytes(&self) -> usize {
        match self {
            Read::Ready(answer) => Lookup::bytes_of(answer),
            Read::Deferred(Lookup { view, plan, .. }) => match plan {
                Plan::Scan(scan) => view.copied_bytes() + scan.copied_bytes(),
                Plan::Log(read) | Plan::Latest { read, .. } => {
                    view.copied_bytes() + read.page.byte_count()
                }
                _ => view.copied_bytes(),
            },
        }
    }
}

impl Lookup {
    /// May wait for the disk.
    pub fn run(mut self) -> Result<Answer, EngineError> {
        self.attempt(None).map(Answer::from)
    }
}

impl Task for Lookup {
    type Output = RawAnswer;

    fn attempt(&mut self, batch: Option<&mut ReadBatch>) -> Result<RawAnswer, EngineError> {
        let leaves_a_row = matches!(self.plan, Plan::Get { .. } | Plan::Latest { .. });
        let mut blocks =
            self.view.blocks().map(|it| if leaves_a_row { it.only_large() } else { it });
        let expected_bytes = match &self.plan {
            Plan::Scan(scan) => scan.expected_bytes(),
            Plan::Log(read) if read.is_replay() => {
                // Its blocks are not read again, and would push rows out.
                blocks = None;
                REPLAY_BYTES
            }
            _ => 0,
        };
        blocks.iter_mut().for_each(|it| it.swap_offered(&mut self.offered));
        let trail = batch.is_some().then_some(&mut self.trail);
        let access = Access {
            batch,
            trail,
            blocks: blocks.as_ref().map(|it| it as _),
            expected_bytes,
            ..Access::default()
        };
        let run = |view: &dyn View| self.plan.clone().run(view, self.now, self.last_drop);
        let answer = through(&*self.view, access, run);
        match answer {
            Ok(_) => blocks.into_iter().for_each(Blocks::admit),
            Err(_) => blocks.iter_mut().for_each(|it| it.swap_offered(&mut self.offered)),
        }
        answer
    }

    fn held_bytes(&self) -> usize {
        self.trail.bytes().max(self.offered.bytes())
    }

    fn bytes_of(answer: &RawAnswer) -> usize {
        match answer {
            RawAnswer::Page(page) => page.byte_count(),
            RawAnswer::Other(answer) => answer.byte_count(),
        }
    }
}

impl Plan {
    fn run(
        self,
        view: &dyn View,
        now: ShardTime,
        last_drop: u64,
    ) -> Result<RawAnswer, EngineError> {
        match self {
            Plan::Get { key, name } => {
                let stored = items::read(view, &key, last_drop)?;
                Ok(RawAnswer::Other(item(&key, name, stored, now)?))
            }
            Plan::Fail(error) => Err(error),
            Plan::Scan(scan) => {
                scan.run(view, now, last_drop).map(Answer::Scan).map(RawAnswer::Other)
            }
            Plan::Log(read) => read.scan(view, last_drop),
            Plan::Doubted(mut read, doubt) => {
                read.check_doubted(&doubt, view, last_drop)?;
                read.scan(view, last_drop)
            }
            Plan::Latest { read, capacity } => read.read_tail(view, last_drop, capacity),
            Plan::List { listing, expiry, room } => {
                let page = Lister::new(view, &expiry, last_drop, room).page(*listing)?;
                Ok(RawAnswer::Other(Answer::Names(page)))
            }
        }
    }
}

#[inline]
fn item(
    key: &[u8],
    name: Bytes,
    stored: Option<Bytes>,
    now: ShardTime,
) -> Result<Answer, Box<Damage>> {
    let Some(mut stored) = stored else { return Ok(Answer::Item(None)) };
    let StoredItem { version, expiry, value, .. } = StoredItem::checked(key, &stored)?;
    let number_bytes = stored.len() - value.len();
    bytes::Buf::advance(&mut stored, number_bytes);
    Ok(Answer::Item((expiry > now).then_some(Item { key: name, value: stored, version, expiry })))
}

/// What a page may still take.
#[derive(Clone, Debug)]
struct Room {
    items: usize,
    bytes: usize,
}

impl Room {
    fn new(limit: u32) -> Room {
        let items = if limit == 0 { PAGE_ITEMS } else { limit.min(PAGE_ITEMS) };
        Room { items: items as usize, bytes: 0 }
    }

    fn spend(&mut self, bytes: usize) {
        self.items -= 1;
        self.bytes += bytes;
    }

    fn is_spent(&self) -> bool {
        self.items == 0 || self.bytes > PAGE_BYTES
    }
}
