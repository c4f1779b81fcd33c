//! Reads a page of a log: from the buffers, then from a cached tail, then from the engine.
//!
//! A log begins at its trim mark, or just after its newest expired record if that is later. Only the
//! first is stored, so the second is found while reading.
//!
//! It goes by where records are stored. In a [restored](crate::apply::restored_log) log, a client's cursor is first
//! turned into such a position.
//!
//! A reader that wants no edits passes over erased records and markers, however many they are: an
//! empty page would look like the end of the log to it. It jumps over the [gaps](super::gaps) that are known.

use std::ops::Range;
use std::sync::Arc;

use flotilla_types::limits::{PAGE_BYTES, PAGE_ITEMS};
use flotilla_types::{
    EncodedPage, LogRange, RESTORE_KEY, RawAnswer, Record, RecordKind, ShardTime, WallTime,
};
use smallvec::SmallVec;

use super::gaps::Gaps;
use super::{Plan, Read, Room};
use crate::cache::tail::{self, Tail};
use crate::header::Header;
use crate::keys::{self, Key, Partition, Space};
use crate::log::{Erasures, Found, Log};
use crate::max_ages::Expiry;
use crate::numbers::Numbering;
use crate::pack::Packed;
use crate::past_shards::PastShards;
use crate::shard::LONGEST_WALK;
use crate::values::{Erasure, LogState};
use crate::{Damage, Direction, EngineError, Shard, View, stored};

/// A read of up to this many of a log's latest records leaves them cached.
const LONGEST_TAIL: u32 = 100;
/// A page begins with room for so many records like its first, or for so many bytes.
const LIKELY_RECORDS: usize = 4;
const MOST_GUESSED_BYTES: usize = 1 << 10;

/// Erasures that are read at a time, once a page's worth has not been enough.
const FURTHER_ERASURES: usize = 1024;

/// It is too large to be returned.
type BufferedPage<'a> = SmallVec<[Packed<'a>; 16]>;

#[derive(Clone, Copy, Debug)]
pub(super) struct Wanted {
    pub range: LogRange,
    /// Whether its position is a client's, and not a stored one.
    pub is_shown: bool,
    pub limit: u32,
    /// Erased records and markers.
    pub edits: bool,
    /// The position of the log's last record.
    pub end: bool,
}

impl Wanted {
    pub fn stored_from(position: u64, limit: u32) -> Wanted {
        Wanted { range: LogRange::From(position), is_shown: false, limit, edits: true, end: false }
    }
}

/// A page for a reader that goes by where records are stored.
pub(crate) struct StoredPage {
    pub records: Vec<(Record, Places)>,
    /// As it is stored and as it is shown, if any records from the reader's position on may have gone.
    pub trimmed_before: Option<(u64, u64)>,
    pub more: bool,
}

/// Where a record is stored, and the [one that it edited](Packed::stored_target).
#[derive(Clone, Copy, Debug)]
pub(crate) struct Places {
    pub own: u64,
    pub target: u64,
}

/// Of a cursor that lies in a gap, or may be from before its log was restored.
#[derive(Clone, Debug)]
pub(super) struct Doubt {
    cursor: u64,
    was_lost: bool,
    /// If it lies between two spans of format 6.
    spans: Option<Box<Numbering>>,
    /// Of the partition, if the buffers know.
    dropped_at: Option<u64>,
    /// The log that [stands for](RESTORE_KEY) those which a restore did not begin, and its state if the buffers know.
    others: (Key, Option<LogState>),
}

/// A page of a log in the making.
#[derive(Clone, Debug)]
pub(super) struct LogRead {
    log: Key,
    /// As the reader gave it, and in stored positions.
    asked: LogRange,
    range: LogRange,
    /// Those two differ if the log was restored.
    may_differ: bool,
    wants_edits: bool,
    wants_end: bool,
    expiry: Expiry,
    /// `None` while only the engine knows.
    state: Option<LogState>,
    expired_before: ShardTime,
    /// Where the log is so far known to begin, as it is stored and as it is shown.
    mark: u64,
    shown_mark: u64,
    /// The last position that has been dealt with.
    passed: Option<u64>,
    end: Option<u64>,
    /// The last record, if it is known to be in the buffers. It may have gone.
    newest: Option<Found>,
    pub page: EncodedPage,
    /// One for each of its records, if they are wanted.
    places: Option<Vec<Places>>,
    room: Room,
    gaps: Gaps,
    /// One of them has failed its checksum.
    damage: Option<Box<Damage>>,
}

impl Shard {
    pub(super) fn read_log(
        &self,
        partition: Partition,
        log: Key,
        wanted: Wanted,
        view: &Arc<dyn View>,
    ) -> Read<RawAnswer> {
        let Wanted { range, limit, .. } = wanted;
        let mut read = LogRead::new(log, wanted, self.expiry(), &self.header);
        if let Some(state) = self.buffered_log_state(partition, &read.log) {
            read.learn(state);
        }
        if let Some(cursor) = self.doubted_cursor(range).filter(|_| wanted.is_shown) {
            let [erasures, records] =
                [keys::erasures, keys::records].map(|of| of(&read.log, 1..u64::MAX));
            let (dropped_at, others) = (self.buffered_drop(partition), partition.log(&RESTORE_KEY));
            let state = self.buffered_log_state(partition, &others);
            let mark = Space::Marks.twin(&others);
            let past_shards = mark.clone()..keys::successor(&mark);
            let (others, was_lost) = ((others, state), self.header.was_lost(cursor));
            let spans = self.header.numbering.as_ref();
            let spans = spans.filter(|it| !was_lost && it.have_a_gap_at(cursor)).cloned();
            let doubt = Doubt { cursor, was_lost, spans, dropped_at, others };
            let view = self.overlay(&[erasures, records, past_shards], view);
            return self.defer(view, Plan::Doubted(read.into(), doubt.into()));
        }
        // Erasing rewrites a log's state, so while that is in the engine, so is every erasure.
        let has_erasures = read.state.is_some_and(|state| state.last_erased > 0);
        let erasure =
            |log: &[u8], at| has_erasures.then(|| self.buffered_erasure(log, at)).flatten();
        let mut buffered = BufferedPage::new();
        let begins_in_buffers = self.fill_buffered_page(&read, &mut buffered).is_some();
        let shows_the_end = match range {
            LogRange::From(_) => !buffered.is_empty(),
            _ => range == LogRange::LATEST,
        };
        if !begins_in_buffers || wanted.end && !shows_the_end {
            match self.buffered_records(&read.log).map(|mut records| records.next()) {
                // Each erasure comes with a marker, so the buffers have none of those either.
                Some(None) => return self.defer(view.clone(), Plan::Log(read.into())),
                newest => read.newest = newest.flatten().map(Found::from),
            }
            let positions = read.mark.max(1)..u64::MAX;
            let ranges = [keys::erasures, keys::records].map(|of| of(&read.log, positions.clone()));
            return self.defer(self.overlay(&ranges, view), Plan::Log(read.into()));
        }
        if matches!(range, LogRange::From(_)) {
            read.end = buffered.last().map(|last| last.shown);
        }
        read.reserve_for(&buffered);
        let is_full = !buffered.iter().all(|&it| read.push(it, erasure(&read.log, it.position)));
        if is_full || matches!(range, LogRange::From(_)) || read.mark > self.stored_counter {
            return self.ready(read.finish(), view);
        }
        let wants_tail = range == LogRange::LATEST && (1..=LONGEST_TAIL).contains(&limit);
        let capacity = limit as u8;
        let row = wants_tail.then(|| tail::recall(&**view, &read.log, capacity)).flatten();
        if row.as_ref().is_some_and(|row| read.take_tail(row, erasure)) {
            return self.ready(read.finish(), view);
        }
        let is_short = |it: Tail| it.capacity < capacity || read.expired_before < it.cut_before;
        if has_erasures {
            let view = self.overlay(&[keys::erasures(&read.log, 1..u64::MAX)], view);
            self.defer(view, Plan::Log(read.into()))
        } else if wants_tail && row.is_none_or(|row| is_short(Tail::decode(&row))) {
            self.defer(view.clone(), Plan::Latest { read: read.into(), capacity })
        } else {
            self.defer(view.clone(), Plan::Log(read.into()))
        }
    }

    /// Finds the buffered records that begin the page, in the order of reading. `None` if the page does not
    /// begin in the buffers, or finding it would take long, or it is unclear which have expired.
    fn fill_buffered_page<'a>(&'a self, read: &LogRead, page: &mut BufferedPage<'a>) -> Option<()> {
        // A mark that only the engine knows is no higher than this, so it hides no buffered record.
        let first_buffered = self.stored_counter + 1;
        let wanted = read.positions();
        let enough = match read.range {
            _ if read.may_differ => return None,
            LogRange::From(_) if wanted.start >= first_buffered => usize::MAX,
            LogRange::Before(_) => read.room.items,
            LogRange::From(_) | LogRange::Since(_) => return None,
        };
        let mut oldest = ShardTime::NEVER;
        let (history, mut hidden) = (self.buffered_records(&read.log)?, 0);
        for (step, record) in history.take_while(|it| it.position >= wanted.start).enumerate() {
            if step == LONGEST_WALK {
                return None;
            }
            oldest = record.times.shard;
            if record.position < wanted.end {
                page.push(record);
            }
            // Neither a marker nor the record that it may hide would count.
            hidden += 2 * usize::from(!read.wants_edits && record.kind != RecordKind::Data);
            if page.len().saturating_sub(hidden) == enough {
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
        (!may_have_expired).then_some(())
    }
}

/// A log's records and markers from a stored position on. `view` must have the buffers laid over it.
pub(crate) fn log_page(
    view: &dyn View,
    header: &Header,
    expiry: &Expiry,
    log: &Key,
    from: u64,
    limit: u32,
) -> Result<StoredPage, EngineError> {
    let mut read =
        LogRead::new(log.clone(), Wanted::stored_from(from, limit), expiry.clone(), header);
    read.places = Some(Vec::new());
    read.fill(view, header.last_drop)?;
    read.damage.take().map_or(Ok(()), Err)?;
    Ok(StoredPage {
        trimmed_before: Some((read.mark, read.shown_mark))
            .filter(|it| from.max(1) < it.0 && it.1 > 1),
        more: read.room.is_spent(),
        records: read
            .page
            .decode()
            .records
            .into_iter()
            .zip(read.places.unwrap_or_default())
            .collect(),
    })
}

impl LogRead {
    fn new(log: Key, wanted: Wanted, expiry: Expiry, header: &Header) -> LogRead {
        let may_differ = matches!(wanted.range, LogRange::From(cursor) | LogRange::Before(cursor)
            if wanted.is_shown && (1..=header.last_restored()).contains(&cursor));
        LogRead {
            log,
            asked: wanted.range,
            range: wanted.range,
            may_differ,
            wants_edits: wanted.edits,
            wants_end: wanted.end,
            expiry,
            state: None,
            expired_before: ShardTime(0),
            mark: 0,
            shown_mark: 0,
            passed: None,
            end: None,
            newest: None,
            page: EncodedPage::new(matches!(wanted.range, LogRange::Before(_))),
            places: None,
            room: Room::new(wanted.limit),
            gaps: Gaps::at(header.counter),
            damage: None,
        }
    }

    /// Whether it reads forward by full pages, as whoever goes through a whole log does.
    pub fn is_replay(&self) -> bool {
        matches!(self.range, LogRange::From(_)) && self.room.items == PAGE_ITEMS as usize
    }

    fn learn(&mut self, state: LogState) {
        if self.state.is_none() {
            self.expired_before = self.expiry.expired_before(&self.log, &state);
            (self.state, self.mark, self.shown_mark) = (Some(state), state.mark, state.shown_mark);
        }
    }

    /// Those that are left to read.
    fn positions(&self) -> Range<u64> {
        let first = self.mark.max(1);
        match self.range {
            LogRange::From(position) => {
                position.max(first).max(self.passed.map_or(0, |it| it + 1))..u64::MAX
            }
            LogRange::Since(_) => first..u64::MAX,
            LogRange::Before(end) => first..self.passed.unwrap_or(end),
        }
    }

    /// Makes room at once for a page that the buffers fill.
    #[inline]
    fn reserve_for(&mut self, buffered: &[Packed]) {
        if let Some(page) = buffered.get(..self.room.items) {
            let bytes: usize = page.iter().map(|it| it.value.len()).sum();
            self.page.reserve(page.len() + 2, bytes.min(PAGE_BYTES));
        }
    }

    /// Takes what it wants from a tail's `row`, and returns whether that was all.
    fn take_tail<'a>(
        &mut self,
        row: &[u8],
        erasure: impl Fn(&[u8], u64) -> Option<Erasure<'a>>,
    ) -> bool {
        let tail = Tail::decode(row);
        self.learn(tail.state);
        if self.expired_before < tail.cut_before {
            return false;
        }
        let wanted = self.positions();
        let mut records = tail.records().skip_while(|record| record.position >= wanted.end);
        if self.room.items >= tail.capacity.into() && tail.records().next().is_some() {
            self.page.reserve(tail.capacity.into(), row.len());
        }
        let wants_more = records.all(|it| {
            it.position >= wanted.start
                && self.is_live(it)
                && self.push(it, erasure(&self.log, it.position))
        });
        !wants_more || tail.whole
    }

    pub fn read_tail(
        mut self,
        view: &dyn View,
        last_drop: u64,
        capacity: u8,
    ) -> Result<RawAnswer, EngineError> {
        let row = tail::read(view, &self.log, last_drop, capacity, &self.expiry)?;
        let is_done = self.take_tail(&row, |_, _| None);
        if is_done { Ok(self.finish()?) } else { self.scan(view, last_drop) }
    }

    /// Fails if a reader at `cursor` holds records that were lost, or would miss any unawares.
    ///
    /// - The log's own trim mark is always good.
    /// - A cursor from before a restore is good only if the room's [past shards](PastShards) gave it.
    /// - Any other in a gap is refused.
    /// - Format 6 knew its gaps only roughly. A cursor in one of those is good if no record is below it, and none has
    ///   been trimmed or has expired there since the partition was last dropped.
    pub fn check_doubted(
        &mut self,
        &Doubt { cursor, was_lost, ref spans, dropped_at, ref others }: &Doubt,
        view: &dyn View,
        last_drop: u64,
    ) -> Result<(), EngineError> {
        if self.state.is_none() {
            self.learn(stored::log_state(view, &self.log, last_drop)?);
        }
        let (key, state) = (self.log.clone(), self.state.unwrap_or_default());
        let restored_at = match state.restored_at {
            0 if was_lost || spans.is_some() => {
                let stored = || stored::log_state(view, &others.0, last_drop);
                others.1.map_or_else(stored, Ok)?.restored_at
            }
            own => own,
        };
        let is_good = if cursor == state.shown_mark {
            true
        } else if cursor <= restored_at {
            PastShards::read(view, &others.0)?.gave(cursor)
        } else if let Some(spans) = spans {
            let log = Log { view, key: &key };
            self.skip_expired(log)?;
            let mark = self.mark;
            mark > cursor
                || (mark == 0
                    || spans.have_a_gap_at(mark)
                    || mark
                        == dropped_at.map_or_else(|| stored::logs_dropped_at(view, &key), Ok)?)
                    && log.last(mark.max(1)..cursor)?.is_none()
        } else {
            !was_lost
        };
        is_good.then_some(()).ok_or(EngineError::ForeignCursor)
    }

    pub fn scan(mut self, view: &dyn View, last_drop: u64) -> Result<RawAnswer, EngineError> {
        self.fill(view, last_drop)?;
        Ok(self.finish()?)
    }

    fn fill(&mut self, view: &dyn View, last_drop: u64) -> Result<(), EngineError> {
        if self.state.is_none() {
            self.learn(stored::log_state(view, &self.log, last_drop)?);
        }
        let (key, state) = (self.log.clone(), self.state.unwrap_or_default());
        let log = Log { view, key: &key };
        if !self.wants_edits && state.last_erased.max(state.restored_at) > 0 {
            self.gaps.recall(view, &key);
        }
        if let LogRange::From(cursor) | LogRange::Before(cursor) = &mut self.range
            && self.may_differ
            && state.restored_at > 0
        {
            *cursor = log.last_shown_before(state.mark, *cursor)?.map_or(0, |it| it.position + 1);
        }
        match self.range {
            LogRange::From(_) => self.scan_on(log, WallTime(0))?,
            LogRange::Before(_) => self.scan_back(log)?,
            LogRange::Since(time) => {
                let before = self.last_before(log, time)?;
                self.asked = LogRange::From(before.map_or(0, |it| it.shown + 1));
                self.range = LogRange::From(before.map_or(0, |it| it.position + 1));
                self.scan_on(log, time)?;
            }
        }
        self.gaps.remember(view, &key);
        if self.wants_end && self.end.is_none() && self.range != LogRange::LATEST {
            let last = match self.newest {
                None => log.last(self.mark.max(1)..u64::MAX)?,
                newest => newest.filter(|it| it.position >= self.mark),
            };
            self.end = last.filter(|it| it.times.shard >= self.expired_before).map(|it| it.shown);
        }
        Ok(())
    }

    /// The record before the first of that time. `None` if records of that time may have gone.
    fn last_before(&mut self, log: Log, time: WallTime) -> Result<Option<Found>, EngineError> {
        self.skip_expired(log)?;
        let mut before = log.last_before_date(self.mark, time)?;
        // The newest expired record keeps its date, which may show that none was missed. It is not
        // searched with the others, since records that were imported after it may be dated earlier.
        if let (None, Some(state)) = (before, self.state.filter(|it| it.mark < self.mark)) {
            let last = log.last(self.mark - 1..self.mark)?;
            before = last.filter(|it| it.times.wall < time && it.shown >= state.shown_mark);
        }
        Ok(before)
    }

    /// Passes over the records that are dated before `since`.
    fn scan_on(&mut self, log: Log, since: WallTime) -> Result<(), EngineError> {
        let mut count = self.room.items;
        loop {
            let erasures = self.erasures(log, Direction::Backward, count)?;
            let (mut has_expired, mut needs_erasures) = (false, false);
            let (mut too_early, mut gap) = (None, None);
            log.oldest_first(self.positions().start, |it| {
                has_expired = !self.is_live(it);
                too_early = (it.times.wall < since).then_some(it.position);
                needs_erasures = it.position >= erasures.covered.end;
                let must_stop = has_expired || too_early.is_some() || needs_erasures;
                !must_stop && self.push(it, erasures.of(it.position)) && {
                    gap = self.gaps.jump_from(it.position);
                    gap.is_none()
                }
            })?;
            if has_expired {
                self.skip_expired(log)?;
            } else if let Some(position) = too_early {
                // Other readers want these records, so they are no part of a gap.
                self.gaps.pass(position, true);
                let last = log.last_before_date(position, since)?;
                self.passed = Some(last.map_or(position, |it| it.position));
            } else if let Some(gap) = gap {
                self.passed = Some(gap.last);
            } else if needs_erasures {
                (self.passed, count) = (Some(erasures.covered.end - 1), FURTHER_ERASURES);
            } else {
                return Ok(());
            }
        }
    }

    fn scan_back(&mut self, log: Log) -> Result<(), EngineError> {
        let mut count = self.room.items;
        loop {
            let (erasures, wanted) =
                (self.erasures(log, Direction::Forward, count)?, self.positions());
            // Starting at the log's end saves looking for the pack that `wanted.end` cuts.
            let is_near_the_end = self.range == LogRange::LATEST && count == self.room.items;
            let end = if is_near_the_end { u64::MAX } else { wanted.end };
            let (mut needs_erasures, mut gap) = (false, None);
            log.newest_first(wanted.start..end, |it| {
                if it.position >= wanted.end {
                    return true;
                } else if !self.is_live(it) {
                    return false;
                }
                needs_erasures = it.position < erasures.covered.start;
                !needs_erasures && self.push(it, erasures.of(it.position)) && {
                    gap = self.gaps.jump_from(it.position);
                    gap.is_none()
                }
            })?;
            if gap.is_some() {
                // The newest expired record may lie in the gap.
                self.skip_expired(log)?;
            } else if !needs_erasures {
                break;
            }
            let passed = gap.map_or(erasures.covered.start, |gap| gap.first);
            (self.passed, count) = (Some(passed), FURTHER_ERASURES);
        }
        // The range lay before every live record, so newer ones may have expired too.
        if self.passed.is_none() && self.range != LogRange::LATEST {
            self.skip_expired(log)?;
        }
        Ok(())
    }

    /// Raises the mark past every expired record, without stepping over each.
    fn skip_expired(&mut self, log: Log) -> Result<(), EngineError> {
        if self.expired_before > ShardTime(0)
            && let Some(last) = log.last_expired(self.mark, self.expired_before)?
        {
            self.begin_after(last);
        }
        Ok(())
    }

    fn begin_after(&mut self, expired: Found) {
        (self.mark, self.shown_mark) =
            (expired.position + 1, self.shown_mark.max(expired.shown + 1));
    }

    /// The next `count` erasures that the page could reach.
    fn erasures(
        &self,
        log: Log,
        direction: Direction,
        count: usize,
    ) -> Result<Erasures, EngineError> {
        let (wanted, last) = (self.positions(), self.state.map_or(0, |state| state.last_erased));
        log.erasures(wanted.start..wanted.end.min(last + 1), direction, count)
    }

    /// If it is not, the log begins after it.
    fn is_live(&mut self, record: Packed) -> bool {
        if record.times.shard < self.expired_before {
            self.begin_after(record.into());
            return false;
        }
        true
    }

    /// Returns whether there is room for another.
    fn push(&mut self, record: Packed, erasure: Option<Erasure>) -> bool {
        let record = record.after(erasure);
        let Packed { position, shown, stored_target, times, kind, value, .. } = record;
        if self.passed.replace(position).is_none() {
            let likely = self.room.items.min(LIKELY_RECORDS);
            self.page.reserve(likely, (likely * value.len()).min(MOST_GUESSED_BYTES));
            if self.range == LogRange::LATEST {
                self.end = Some(shown);
            }
        }
        self.gaps.pass(position, self.wants_edits || kind == RecordKind::Data);
        if self.wants_edits || kind == RecordKind::Data {
            self.room.spend(value.len());
            let value = self.page.push(shown, times.wall, kind, value);
            if let Err(damage) = (Packed { value, ..record }).check(&self.log) {
                self.damage = Some(damage);
            }
            if let Some(places) = &mut self.places {
                places.push(Places { own: position, target: stored_target });
            }
        }
        !self.room.is_spent()
    }

    fn finish(mut self) -> Result<RawAnswer, Box<Damage>> {
        self.damage.take().map_or(Ok(()), Err)?;
        let more = self.room.is_spent();
        let lowest_wanted = match self.asked {
            LogRange::From(position) => Some(position.max(1)),
            LogRange::Since(_) => unreachable!("a time is first turned into a position"),
            LogRange::Before(_) => (!more).then_some(1),
        };
        let mark = self.shown_mark;
        let mut page = self.page;
        page.trimmed_before = lowest_wanted.is_some_and(|low| low < mark).then_some(mark);
        (page.more, page.end) = (more, self.wants_end.then(|| self.end.unwrap_or(0)));
        Ok(RawAnswer::Page(page))
    }
}
