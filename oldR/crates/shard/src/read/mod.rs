//! Answers queries from the buffers and cached rows where they suffice, and otherwise prepares
//! a lookup.

mod list;
mod records;
mod scan;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use flotilla_disk::ReadBatch;
use flotilla_types::codec::Malformed;
use flotilla_types::limits::{PAGE_BYTES, PAGE_ITEMS};
use flotilla_types::prefetch::Reach;
use flotilla_types::{Answer, Error, Item, LogRange, Query, Record, ShardTime};

use self::list::Lister;
use self::records::LogRead;
use self::scan::ItemScan;
use crate::batch::{Task, through};
use crate::cache::items::{self, Asker};
use crate::keys::{self, Key, Partition, Space};
use crate::max_ages::Expiry;
use crate::values::StoredItem;
use crate::{Access, Blocks, EngineError, Shard, SlotRange, View, stored};

const WELL_FORMED: &str = "buffered entries are well formed";

#[derive(Debug)]
pub enum Read {
    Ready(Answer),
    Deferred(Lookup),
}

/// The rest of a read. Whenever it runs, it answers as of the call to [`Shard::read`].
#[derive(Debug)]
pub struct Lookup {
    view: Arc<dyn View>,
    now: ShardTime,
    last_drop: u64,
    plan: Plan,
}

#[derive(Clone, Debug)]
enum Plan {
    Get { key: Key, name: Bytes },
    Scan(Box<ItemScan>),
    Log(Box<LogRead>),
    Latest { read: Box<LogRead>, capacity: u8 },
    Logs { packs: Box<Range<Key>>, expiry: Expiry, room: Room },
    Partitions { replica: SlotRange, after: Option<Bytes>, expiry: Expiry, room: Room },
}

impl Shard {
    /// Never waits for the disk, and does a bounded amount of work however large the buffers are.
    pub fn read(&self, query: Query, view: &Arc<dyn View>) -> Result<Read, Error> {
        let partition = Partition::new(self.slot, query.partition());
        self.check_serving()?;
        self.check_owns(partition.token)?;
        Ok(match &query {
            Query::Get { key: name, .. } => {
                let key = partition.item(name);
                // Cloning the name would cost an allocation, to count its owners.
                let Query::Get { key: name, .. } = query else {
                    unreachable!("it has just matched")
                };
                self.get(key, name, view)
            }
            Query::Scan { start, end, limit, .. } => {
                let all = keys::starting_with(partition.item(&[]));
                let end = end.as_ref().map_or(all.end, |end| partition.item(end));
                let range = partition.item(start)..end;
                let view = self.overlay(&[stored::drop_marks(partition), range.clone()], view);
                let (name_at, room) = (all.start.len(), Room::new(*limit));
                self.defer(view, Plan::Scan(ItemScan { range, name_at, room }.into()))
            }
            Query::Read { log, range, limit, .. } => {
                self.read_log(partition, partition.log(log), *range, *limit, view)
            }
            Query::ListLogs { after, limit, .. } => {
                let mut packs = Box::new(partition.keys(Space::Records));
                if let Some(after) = after {
                    packs.start =
                        keys::starting_with(Space::Records.twin(&partition.log(after))).end;
                }
                let view = self.overlay(&[partition.keys(Space::Marks), (*packs).clone()], view);
                let (expiry, room) = (self.expiry(), Room::new(*limit));
                self.defer(view, Plan::Logs { packs, expiry, room })
            }
        })
    }

    /// Gets ready the cached row that `query` is about to look for.
    #[inline]
    pub fn prefetch_row(&self, query: &Query, view: &dyn View, reach: Reach) {
        let partition = Partition::new(self.slot, query.partition());
        let row_key = match query {
            Query::Get { .. } => partition.prefix(Space::Items),
            Query::Read { log, range: LogRange::LATEST, .. } => partition.log(log),
            _ => return,
        };
        view.rows().inspect(|rows| rows.prefetch(&row_key, reach));
    }

    /// The names of the partitions that hold a key or a record, in the order of their tokens. `after`
    /// is the last name of the page before, which may have come from another shard.
    pub fn list_partitions(
        &self,
        after: Option<Bytes>,
        limit: u32,
        view: &Arc<dyn View>,
    ) -> Result<Read, Error> {
        self.check_serving()?;
        let view = self.overlay(&[Space::Marks.range().start..Space::Records.range().end], view);
        let (replica, expiry, room) = (self.slot_range(), self.expiry(), Room::new(limit));
        Ok(self.defer(view, Plan::Partitions { replica, after, expiry, room }))
    }

    #[inline]
    fn get(&self, key: Key, name: Bytes, view: &Arc<dyn View>) -> Read {
        let copy = |stored: Option<&[u8]>| stored.map(Bytes::copy_from_slice);
        let stored = if let Some(stored) = self.buffered_item(&key) {
            copy(stored)
        } else if let Some(stored) = items::recall(&**view, &key, Asker::Read, copy) {
            stored
        } else {
            return self.defer(view.clone(), Plan::Get { key, name });
        };
        Read::Ready(Answer::Item(item(name, stored, self.header.time).expect(WELL_FORMED)))
    }

    fn defer(&self, view: Arc<dyn View>, plan: Plan) -> Read {
        Read::Deferred(Lookup {
            view,
            now: self.header.time,
            last_drop: self.header.last_drop,
            plan,
        })
    }
}

impl Read {
    /// The stored data that it has copied so far.
    pub fn copied_bytes(&self) -> usize {
        match self {
            Read::Ready(answer) => Lookup::bytes_of(answer),
            Read::Deferred(Lookup { view, plan, .. }) => match plan {
                Plan::Log(read) | Plan::Latest { read, .. } => {
                    view.copied_bytes() + bytes_of_records(&read.records)
                }
                _ => view.copied_bytes(),
            },
        }
    }
}

impl Lookup {
    /// May wait for the disk.
    pub fn run(mut self) -> Result<Answer, EngineError> {
        self.attempt(None)
    }
}

impl Task for Lookup {
    type Output = Answer;

    fn attempt(&mut self, batch: Option<&mut ReadBatch>) -> Result<Answer, EngineError> {
        let leaves_a_row = matches!(self.plan, Plan::Get { .. } | Plan::Latest { .. });
        let blocks = self.view.blocks().map(|it| if leaves_a_row { it.only_large() } else { it });
        let expected_bytes = match &self.plan {
            Plan::Scan(scan) => scan.expected_bytes(),
            _ => 0,
        };
        let access = Access { batch, blocks: blocks.as_ref().map(|it| it as _), expected_bytes };
        let run = |view: &dyn View| self.plan.clone().run(view, self.now, self.last_drop);
        let answer = through(&*self.view, access, run)?;
        blocks.into_iter().for_each(Blocks::admit);
        Ok(answer)
    }

    fn bytes_of(answer: &Answer) -> usize {
        match answer {
            Answer::Item(item) => item.as_ref().map_or(0, |item| item.value.len()),
            Answer::Scan(page) => page.items.iter().map(|it| it.value.len()).sum(),
            Answer::Log(page) => bytes_of_records(&page.records),
            Answer::Names(page) => page.names.iter().map(Bytes::len).sum(),
        }
    }
}

fn bytes_of_records(records: &[Record]) -> usize {
    records.iter().map(|record| record.value.len()).sum()
}

impl Plan {
    fn run(self, view: &dyn View, now: ShardTime, last_drop: u64) -> Result<Answer, EngineError> {
        match self {
            Plan::Get { key, name } => {
                let stored = items::read(view, &key, last_drop)?;
                Ok(Answer::Item(item(name, stored, now)?))
            }
            Plan::Scan(scan) => scan.run(view, now, last_drop).map(Answer::Scan),
            Plan::Log(read) => read.scan(view, last_drop),
            Plan::Latest { read, capacity } => read.read_tail(view, last_drop, capacity),
            Plan::Logs { packs, expiry, room } => {
                let lister = Lister { view, expiry: &expiry, last_drop };
                lister.logs(*packs, room).map(Answer::Names)
            }
            Plan::Partitions { replica, after, expiry, room } => {
                let lister = Lister { view, expiry: &expiry, last_drop };
                lister.partitions(replica, after, room).map(Answer::Names)
            }
        }
    }
}

#[inline]
fn item(key: Bytes, stored: Option<Bytes>, now: ShardTime) -> Result<Option<Item>, Malformed> {
    let Some(mut stored) = stored else { return Ok(None) };
    let StoredItem { version, expiry, value } = StoredItem::decode(&stored)?;
    let number_bytes = stored.len() - value.len();
    bytes::Buf::advance(&mut stored, number_bytes);
    Ok((expiry > now).then_some(Item { key, value: stored, version }))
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
