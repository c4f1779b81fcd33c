//! Reads a page of a log: from the buffers, then from a cached tail, then from the engine.
//!
//! A log begins at its trim mark, or just after its newest expired record if that is later. Only the
//! first is stored, so the second is found while reading.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use flotilla_types::{Answer, LogPage, LogRange, Record, ShardTime};
use smallvec::SmallVec;

use super::{Plan, Read, Room};
use crate::cache::tail::{self, Tail};
use crate::keys::{self, Key, Partition};
use crate::log::Log;
use crate::max_ages::Expiry;
use crate::pack::Packed;
use crate::shard::LONGEST_WALK;
use crate::values::LogState;
use crate::{Direction, EngineError, Shard, View, stored};

/// A read of up to this many of a log's latest records leaves them cached.
const LONGEST_TAIL: u32 = 100;
/// Records share their row's allocation, unless a few of them could hold on to much.
const LARGEST_SHARED_ROW_BYTES: usize = 4 << 10;

/// A page of a log in the making.
#[derive(Clone, Debug)]
pub(super) struct LogRead {
    log: Key,
    range: LogRange,
    expiry: Expiry,
    /// `None` while only the engine knows.
    state: Option<LogState>,
    expired_before: ShardTime,
    /// Where the log is so far known to begin.
    mark: u64,
    /// In the order of reading.
    pub records: Vec<Record>,
    room: Room,
}

impl Shard {
    pub(super) fn read_log(
        &self,
        partition: Partition,
        log: Key,
        range: LogRange,
        limit: u32,
        view: &Arc<dyn View>,
    ) -> Read {
        let mut read = LogRead::new(log, range, limit, self.expiry());
        if let Some(state) = self.buffered_log_state(partition, &read.log) {
            read.learn(state);
        }
        // Erasing rewrites a log's state, so while that is in the engine, so is every erasure.
        let has_erasures = read.state.is_some_and(|state| state.last_erased > 0);
        let is_erased = |log: &[u8], at| has_erasures && self.is_erased_in_buffers(log, at);
        let Some(buffered) = self.buffered_page(&read) else {
            let positions = read.mark.max(1)..u64::MAX;
            let ranges = [keys::erasures, keys::records].map(|of| of(&read.log, positions.clone()));
            return self.defer(self.overlay(&ranges, view), Plan::Log(read.into()));
        };
        let is_full =
            !buffered.into_iter().all(|it| read.push(it, is_erased(&read.log, it.position)));
        if is_full || matches!(range, LogRange::From(_)) || read.mark > self.stored_counter {
            return Read::Ready(read.finish());
        }
        let wants_tail = range == LogRange::LATEST && (1..=LONGEST_TAIL).contains(&limit);
        let capacity = limit as u8;
        let row = wants_tail.then(|| tail::recall(&**view, &read.log, capacity)).flatten();
        if row.as_ref().is_some_and(|row| read.take_tail(row, is_erased)) {
            return Read::Ready(read.finish());
        }
        if has_erasures {
            let view = self.overlay(&[keys::erasures(&read.log, 1..u64::MAX)], view);
            self.defer(view, Plan::Log(read.into()))
        } else if wants_tail && row.is_none_or(|row| Tail::decode(&row).capacity < capacity) {
            self.defer(view.clone(), Plan::Latest { read: read.into(), capacity })
        } else {
            self.defer(view.clone(), Plan::Log(read.into()))
        }
    }

    /// The buffered records that begin the page, in the order of reading. `None` if the page does not
    /// begin in the buffers, or finding it would take long, or it is unclear which have expired.
    fn buffered_page(&self, read: &LogRead) -> Option<SmallVec<[Packed<'_>; 16]>> {
        // A mark that only the engine knows is no higher than this, so it hides no buffered record.
        let first_buffered = self.stored_counter + 1;
        let wanted = read.positions();
        let enough = match read.range {
            LogRange::From(_) if wanted.start >= first_buffered => usize::MAX,
            LogRange::Before(_) => read.room.items,
            LogRange::From(_) | LogRange::Since(_) => return None,
        };
        let (mut page, mut oldest) = (SmallVec::<[Packed; 16]>::new(), ShardTime::NEVER);
        let history = self.buffered_records(&read.log)?;
        for (step, record) in history.take_while(|it| it.position >= wanted.start).enumerate() {
            if step == LONGEST_WALK {
                return None;
            }
            oldest = record.times.shard;
            if record.position < wanted.end {
                page.push(record);
            }
            if page.len() == enough {
                break;
            }
        }
        let may_have_expired = match read.state {
            _ if oldest == ShardTime::NEVER => false,
            Some(_) => oldest < read.expired_before,
            None => {
                self.header.own_ages().may_have_ended(oldest, self.header.time)
                    || oldest < read.expiry.expired_before(&read.log, &LogState::default())
            }
        };
        if matches!(read.range, LogRange::From(_)) {
            page.reverse();
        }
        (!may_have_expired).then_some(page)
    }
}

impl LogRead {
    fn new(log: Key, range: LogRange, limit: u32, expiry: Expiry) -> LogRead {
        let (records, room) = (Vec::new(), Room::new(limit));
        let expired_before = ShardTime(0);
        LogRead { log, range, expiry, state: None, expired_before, mark: 0, records, room }
    }

    fn learn(&mut self, state: LogState) {
        if self.state.is_none() {
            self.expired_before = self.expiry.expired_before(&self.log, &state);
            (self.state, self.mark) = (Some(state), state.mark);
        }
    }

    /// Those that are left to read.
    fn positions(&self) -> Range<u64> {
        let first = self.mark.max(1);
        match self.range {
            LogRange::From(position) => position.max(first)..u64::MAX,
            LogRange::Since(_) => first..u64::MAX,
            LogRange::Before(end) => first..self.records.last().map_or(end, |last| last.position),
        }
    }

    /// Takes what it wants from a tail's `row`, and returns whether that was all.
    fn take_tail(&mut self, row: &Bytes, is_erased: impl Fn(&[u8], u64) -> bool) -> bool {
        let tail = Tail::decode(row);
        let own = |value: &[u8]| match row.len() <= LARGEST_SHARED_ROW_BYTES {
            true => row.slice_ref(value),
            false => Bytes::copy_from_slice(value),
        };
        self.learn(tail.state);
        let wanted = self.positions();
        let mut records = tail.records().skip_while(|record| record.position >= wanted.end);
        let wants_more = records.all(|it| {
            it.position >= wanted.start
                && self.is_live(it)
                && self.push_with(it, is_erased(&self.log, it.position), own)
        });
        !wants_more || tail.whole
    }

    pub fn read_tail(
        mut self,
        view: &dyn View,
        last_drop: u64,
        capacity: u8,
    ) -> Result<Answer, EngineError> {
        let row = tail::read(view, &self.log, last_drop, capacity)?;
        let is_done = self.take_tail(&row, |_, _| false);
        if is_done { Ok(self.finish()) } else { self.scan(view, last_drop) }
    }

    pub fn scan(mut self, view: &dyn View, last_drop: u64) -> Result<Answer, EngineError> {
        if self.state.is_none() {
            self.learn(stored::log_state(view, &self.log, last_drop)?);
        }
        let key = self.log.clone();
        let log = Log { view, key: &key };
        match self.range {
            LogRange::From(_) => self.scan_on(log)?,
            LogRange::Before(_) => self.scan_back(log)?,
            LogRange::Since(time) => {
                self.skip_expired(log)?;
                // The newest expired record keeps its date, which may show that none was missed.
                let has_stub = self.state.is_some_and(|state| state.mark < self.mark);
                let before = log.last_before_date(self.mark - u64::from(has_stub), time)?;
                self.range = LogRange::From(before.map_or(0, |record| record.position + 1));
                self.scan_on(log)?;
            }
        }
        Ok(self.finish())
    }

    fn scan_on(&mut self, log: Log) -> Result<(), EngineError> {
        loop {
            let (erased, mut has_expired) = (self.erased(log, Direction::Backward)?, false);
            log.oldest_first(self.positions().start, |record| {
                has_expired = record.times.shard < self.expired_before;
                if has_expired {
                    self.mark = record.position + 1;
                }
                !has_expired && self.push(record, erased.binary_search(&record.position).is_ok())
            })?;
            if !has_expired {
                return Ok(());
            }
            self.skip_expired(log)?;
        }
    }

    fn scan_back(&mut self, log: Log) -> Result<(), EngineError> {
        let (erased, wanted) = (self.erased(log, Direction::Forward)?, self.positions());
        // Starting at the log's end saves looking for the pack that `wanted.end` cuts.
        let end = if self.range == LogRange::LATEST { u64::MAX } else { wanted.end };
        log.newest_first(wanted.start..end, |it| {
            it.position >= wanted.end
                || (self.is_live(it) && self.push(it, erased.binary_search(&it.position).is_ok()))
        })?;
        // The range lay before every live record, so newer ones may have expired too.
        if self.records.is_empty() && self.range != LogRange::LATEST {
            self.skip_expired(log)?;
        }
        Ok(())
    }

    /// Raises the mark past every expired record, without stepping over each.
    fn skip_expired(&mut self, log: Log) -> Result<(), EngineError> {
        if self.expired_before > ShardTime(0) {
            self.mark = log.after_expired(self.mark, self.expired_before)?;
        }
        Ok(())
    }

    /// The erased positions that the page could reach.
    fn erased(&self, log: Log, direction: Direction) -> Result<Vec<u64>, EngineError> {
        let (wanted, last) = (self.positions(), self.state.map_or(0, |state| state.last_erased));
        log.erased(wanted.start..wanted.end.min(last + 1), direction, self.room.items)
    }

    /// For a reader going back, who has found where the log begins if it is not.
    fn is_live(&mut self, record: Packed) -> bool {
        if record.times.shard < self.expired_before {
            self.mark = record.position + 1;
            return false;
        }
        true
    }

    /// Returns whether there is room for another.
    fn push(&mut self, record: Packed, is_erased: bool) -> bool {
        self.push_with(record, is_erased, Bytes::copy_from_slice)
    }

    #[inline]
    fn push_with(
        &mut self,
        record: Packed,
        is_erased: bool,
        own: impl FnOnce(&[u8]) -> Bytes,
    ) -> bool {
        if self.records.is_empty() {
            self.records.reserve(self.room.items.min(16));
        }
        let record = if is_erased { record.erased() } else { record };
        self.room.spend(record.value.len());
        let Packed { position, times, kind, value } = record;
        self.records.push(Record { position, time: times.wall, kind, value: own(value) });
        !self.room.is_spent()
    }

    fn finish(mut self) -> Answer {
        let more = self.room.is_spent();
        let lowest_wanted = match self.range {
            LogRange::From(position) => Some(position.max(1)),
            LogRange::Since(_) => unreachable!("a time is first turned into a position"),
            LogRange::Before(_) => {
                self.records.reverse();
                (!more).then_some(1)
            }
        };
        let trimmed_before = lowest_wanted.is_some_and(|low| low < self.mark).then_some(self.mark);
        Answer::Log(LogPage { records: self.records, trimmed_before, more })
    }
}
