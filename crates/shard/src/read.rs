//! Answers queries from the buffers and remembered rows where they suffice, and otherwise prepares
//! a lookup.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use flotilla_types::codec::Malformed;
use flotilla_types::limits::{PAGE_BYTES, PAGE_ITEMS};
use flotilla_types::{Answer, Item, LogPage, LogRange, Query, Record, ScanPage};

use crate::buffer::Entry;
use crate::keys::{self, Key};
use crate::tail::Tail;
use crate::values::{self, LogState};
use crate::{Direction, EngineError, Shard, View};

/// The most buffered records that a read follows on the caller's thread.
const LONGEST_WALK: usize = 256;
/// A read of up to this many of a log's latest records leaves them remembered.
const LONGEST_TAIL: u32 = 100;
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
    plan: Plan,
}

#[derive(Debug)]
enum Plan {
    Get { key: Key, name: Bytes },
    Scan { range: Box<Range<Key>>, name_at: usize, room: Room },
    Log(LogRead),
    Latest { read: LogRead, capacity: u8 },
}

impl Shard {
    /// Never waits for the disk, and does a bounded amount of work however large the buffers are.
    pub fn read(&self, query: Query, view: &Arc<dyn View>) -> Read {
        match query {
            Query::Get { partition, key: name } => {
                let key = keys::item(self.slot, &partition, &name);
                let stored = if let Some(entry) = self.buffered(&key) {
                    entry.value.map(Bytes::copy_from_slice)
                } else if let Some(row) = view.recall(&key) {
                    Some(row).filter(|row| !row.is_empty())
                } else {
                    return defer(view.clone(), Plan::Get { key, name });
                };
                Read::Ready(Answer::Item(stored.map(|s| item(name, s).expect(WELL_FORMED))))
            }
            Query::Scan { partition, start, end, limit } => {
                let key = |name: &[u8]| keys::item(self.slot, &partition, name);
                let end = end.map_or_else(|| keys::starting_with(key(&[])).end, |end| key(&end));
                let range = Box::new(key(&start)..end);
                let view = self.overlay(&range, view);
                defer(view, Plan::Scan { range, name_at: key(&[]).len(), room: Room::new(limit) })
            }
            Query::Read { partition, log, range, limit } => {
                self.read_log(keys::log(self.slot, &partition, &log), range, limit, view)
            }
        }
    }

    fn read_log(&self, log: Key, range: LogRange, limit: u32, view: &Arc<dyn View>) -> Read {
        let state = self.buffered(&log).map(|entry| entry.value.map(LogState::decode));
        let mark = state.map(|state| state.map_or(0, |state| state.expect(WELL_FORMED).mark));
        let mut read = LogRead { log, range, mark, records: Vec::new(), room: Room::new(limit) };
        // A mark that only the engine knows is no higher than this, so it hides no buffered record.
        let first_buffered = self.stored_counter + 1;
        let wanted = read.positions();
        let starts_in_engine = matches!(range, LogRange::From(_)) && wanted.start < first_buffered;
        if starts_in_engine || !self.take_buffered_records(&mut read) {
            let view = self.overlay(&keys::records(&read.log, wanted), view);
            return defer(view, Plan::Log(read));
        }
        let all_buffered = match range {
            LogRange::From(_) => true,
            LogRange::Before(_) => mark.is_some_and(|mark| mark >= first_buffered),
        };
        if all_buffered || read.room.is_spent() {
            return Read::Ready(read.finish());
        }
        read.range = LogRange::Before(wanted.end.min(first_buffered));
        if range != LogRange::LATEST || !(1..=LONGEST_TAIL).contains(&limit) {
            return defer(view.clone(), Plan::Log(read));
        }
        let capacity = limit as u8;
        let plan = match view.recall(&read.log) {
            Some(row) if read.take_tail(&row) => return Read::Ready(read.finish()),
            Some(row) if Tail::decode(&row).capacity >= capacity => Plan::Log(read),
            _ => Plan::Latest { read, capacity },
        };
        defer(view.clone(), plan)
    }

    /// Follows the log's links from its last record. If that would take long, it leaves `read` as
    /// it was and returns false.
    fn take_buffered_records(&self, read: &mut LogRead) -> bool {
        if self.buffers().any(|buffer| buffer.installed) {
            return false;
        }
        let wanted = read.positions();
        let position = |entry: &Entry| keys::position_of(entry.key).expect(WELL_FORMED);
        let enough = match read.range {
            LogRange::From(_) => usize::MAX,
            LogRange::Before(_) => read.room.items,
        };
        let any_record = keys::record(&read.log, 0);
        let mut found = smallvec::SmallVec::<[Entry; 16]>::new();
        let history = self.buffers().flat_map(|buffer| buffer.history(keys::group(&any_record)));
        for (step, entry) in history.take_while(|e| position(e) >= wanted.start).enumerate() {
            if step == LONGEST_WALK {
                return false;
            }
            if position(&entry) < wanted.end {
                found.push(entry);
            }
            if found.len() == enough {
                break;
            }
        }
        if matches!(read.range, LogRange::From(_)) {
            found.reverse();
        }
        for Entry { key, value } in found {
            if !read.add(key, value.expect(WELL_FORMED)).expect(WELL_FORMED) {
                break;
            }
        }
        true
    }
}

impl Read {
    /// The stored data that it has copied so far.
    pub fn copied_bytes(&self) -> usize {
        let of_records = |records: &[Record]| records.iter().map(|it| it.value.len()).sum();
        match self {
            Read::Ready(Answer::Item(item)) => item.as_ref().map_or(0, |item| item.value.len()),
            Read::Ready(Answer::Scan(page)) => page.items.iter().map(|it| it.value.len()).sum(),
            Read::Ready(Answer::Log(page)) => of_records(&page.records),
            Read::Deferred(Lookup { view, plan }) => match plan {
                Plan::Get { .. } | Plan::Scan { .. } => view.copied_bytes(),
                Plan::Log(read) | Plan::Latest { read, .. } => {
                    view.copied_bytes() + of_records(&read.records)
                }
            },
        }
    }
}

fn defer(view: Arc<dyn View>, plan: Plan) -> Read {
    Read::Deferred(Lookup { view, plan })
}

impl Lookup {
    /// May wait for the disk.
    pub fn run(self) -> Result<Answer, EngineError> {
        let view = &*self.view;
        match self.plan {
            Plan::Get { key, name } => {
                let stored = view.get(&key)?;
                let found = stored.clone().map(|stored| item(name, stored)).transpose()?;
                view.remember(&key, &stored.unwrap_or_default());
                Ok(Answer::Item(found))
            }
            Plan::Scan { range, name_at, room } => scan(view, &range, name_at, room),
            Plan::Log(read) => read.scan(view),
            Plan::Latest { mut read, capacity } => {
                let row = Tail::read(view, &read.log, capacity)?;
                view.remember(&read.log, &row);
                if read.take_tail(&row) { Ok(read.finish()) } else { read.scan(view) }
            }
        }
    }
}

fn item(key: Bytes, mut stored: Bytes) -> Result<Item, Malformed> {
    let (version, value) = values::split(&stored)?;
    let number_bytes = stored.len() - value.len();
    bytes::Buf::advance(&mut stored, number_bytes);
    Ok(Item { key, value: stored, version })
}

fn scan(
    view: &dyn View,
    range: &Range<Key>,
    name_at: usize,
    mut room: Room,
) -> Result<Answer, EngineError> {
    let mut page = ScanPage::default();
    view.scan(range, Direction::Forward, &mut |key, stored| {
        let name = Bytes::copy_from_slice(&key[name_at..]);
        if room.is_spent() {
            page.next = Some(name);
            return Ok(false);
        }
        let item = item(name, Bytes::copy_from_slice(stored))?;
        room.spend(item.key.len() + item.value.len());
        page.items.push(item);
        Ok(true)
    })?;
    Ok(Answer::Scan(page))
}

/// A page of a log in the making.
#[derive(Debug)]
struct LogRead {
    log: Key,
    /// What is left to read.
    range: LogRange,
    /// `None` while only the engine knows.
    mark: Option<u64>,
    /// In the order of reading.
    records: Vec<Record>,
    room: Room,
}

impl LogRead {
    fn positions(&self) -> Range<u64> {
        let first = self.mark.unwrap_or(0).max(1);
        match self.range {
            LogRange::From(position) => position.max(first)..u64::MAX,
            LogRange::Before(position) => first..position,
        }
    }

    /// Takes what it wants from a tail, and returns whether that was all.
    fn take_tail(&mut self, row: &[u8]) -> bool {
        let tail = Tail::decode(row);
        self.mark.get_or_insert(tail.mark);
        let wanted = self.positions();
        for (position, value) in tail.records().skip_while(|&(at, _)| at >= wanted.end) {
            if position < wanted.start || !self.push(position, value) {
                return true;
            }
            self.range = LogRange::Before(position);
        }
        tail.whole
    }

    fn scan(mut self, view: &dyn View) -> Result<Answer, EngineError> {
        if self.mark.is_none() {
            self.mark = Some(LogState::read(view, &self.log)?.mark);
        }
        let direction = match self.range {
            LogRange::From(_) => Direction::Backward,
            LogRange::Before(_) => Direction::Forward,
        };
        // The range stops at the mark, so trimmed records are never stepped over.
        let range = keys::records(&self.log, self.positions());
        view.scan(&range, direction, &mut |key, stored| Ok(self.add(key, stored)?))?;
        Ok(self.finish())
    }

    fn add(&mut self, key: &[u8], stored: &[u8]) -> Result<bool, Malformed> {
        Ok(self.push(keys::position_of(key)?, values::split(stored)?.1))
    }

    /// Returns whether there is room for another.
    fn push(&mut self, position: u64, value: &[u8]) -> bool {
        if self.records.is_empty() {
            self.records.reserve(self.room.items.min(16));
        }
        self.room.spend(value.len());
        self.records.push(Record { position, value: Bytes::copy_from_slice(value) });
        !self.room.is_spent()
    }

    fn finish(mut self) -> Answer {
        let more = self.room.is_spent();
        let lowest_wanted = match self.range {
            LogRange::From(position) => Some(position.max(1)),
            LogRange::Before(_) => {
                self.records.reverse();
                (!more).then_some(1)
            }
        };
        let trimmed_before = self.mark.filter(|&mark| lowest_wanted.is_some_and(|low| low < mark));
        Answer::Log(LogPage { records: self.records, trimmed_before, more })
    }
}

/// What a page may still take.
#[derive(Debug)]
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
