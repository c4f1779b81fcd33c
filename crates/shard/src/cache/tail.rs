//! The row of a log: its state and its latest stored records, with erasures applied.
//!
//! ```text
//! whole u8 │ capacity u8 │ newest position │ cut before │ expires at, or 0 │ state blob │ pack     varints
//! ```
//!
//! A reader stops at the first expired record, and needs only its position. So a row is *cut* there: it
//! ends with that record, without its value. The row says which time it was cut before, and serves only
//! readers for whom all before that has expired. So a cut that comes too soon costs a miss, and no more.

use std::time::Duration;

use bytes::Bytes;
use flotilla_types::ShardTime;
use flotilla_types::codec::{Decoder, Encode};

use super::slots::Slots;
use super::table::Remnants;
use super::{Number, Rows, has_no_marks, store, valid};
use crate::buffer::Entry;
use crate::keys::{Kind, Parts, Space};
use crate::log::{Found, Log};
use crate::max_ages::Expiry;
use crate::pack::{self, Builder, Origin, Packed};
use crate::values::LogState;
use crate::{Direction, EngineError, View, stored};

/// A tail ends with the record that takes it past this size, and is then too large to be kept.
const TAIL_BYTES: usize = 32 << 10;
const LIKELY_RECORD_BYTES: usize = 256;
/// The row of a log that has neither records nor a state.
const EMPTY: &[u8] = &[1, u8::MAX, 0, 0, 0, 0];
/// A row that is evicted is seldom wanted again within this time.
const SOON: Duration = Duration::from_secs(600);
const WELL_FORMED: &str = "tails are made here";

#[derive(Clone, Copy)]
pub(crate) struct Tail<'a> {
    /// Whether the log has no older record at or above its mark.
    pub whole: bool,
    /// How many records its reader wanted, and so how many it keeps.
    pub capacity: u8,
    pub state: LogState,
    /// 0 unless it is cut.
    pub cut_before: ShardTime,
    /// When its last value should go, by the age that the log had. Only a hint.
    expires_at: Option<ShardTime>,
    newest: u64,
    pack: &'a [u8],
}

/// A copy of the log's row, if memory can tell. For a shard that has looked in its buffers.
#[inline]
pub(crate) fn recall(view: &dyn View, log: &[u8], capacity: u8) -> Option<Bytes> {
    let row = view.rows().and_then(|rows| {
        rows.cache.slots.of(log).note_tail_read(capacity);
        rows.tail(log)
    });
    row.or_else(|| is_unwritten(view, log).then_some(Bytes::from_static(EMPTY)))
}

/// The log's last stored record, or that it has none above its mark, if memory can tell.
pub(crate) fn recall_last(view: &dyn View, log: &[u8]) -> Option<Option<Found>> {
    match view.rows().and_then(|rows| rows.tail(log)) {
        Some(row) => {
            let tail = Tail::decode(&row);
            let last = tail.records().next().map(Found::from);
            last.map_or(tail.whole, |it| it.times.shard >= tail.cut_before).then_some(last)
        }
        None => (!view.may_contain(&Space::Records.twin(log))).then_some(None),
    }
}

/// Reads the log's row from the engine, and leaves it in the cache.
pub(crate) fn read(
    view: &dyn View,
    log: &[u8],
    last_drop: u64,
    capacity: u8,
    expiry: &Expiry,
) -> Result<Bytes, EngineError> {
    let (state, stored) = (stored::log_state(view, log, last_drop)?, Log { view, key: log });
    let first = state.mark.max(1);
    // The row is full before it needs more of them.
    let erasures =
        stored.erasures(first..state.last_erased + 1, Direction::Forward, capacity.into())?;
    let mut scratch = Scratch::default();
    scratch.pack.reserve(usize::from(capacity) * LIKELY_RECORD_BYTES);
    let empty = Tail { capacity, state, ..Tail::decode(EMPTY) };
    let mut row = scratch.begin(empty, log, expiry);
    stored.newest_first(first..u64::MAX, |it| row.push(it.after(erasures.of(it.position))))?;
    let row = Bytes::from(row.finish().concat());
    view.rows().inspect(|rows| {
        rows.cache.slots.of(log).note_time(expiry.now);
        rows.offer(log, |_| Some(&row))
    });
    Ok(row)
}

impl Remnants for Slots {
    fn remnant(&self, key: &[u8], row: &[u8], is_evicted: bool) -> Option<Vec<u8>> {
        let (since, row) = row.split_at_checked(size_of::<Number>())?;
        Some([since, &self.cut_short(key, row, is_evicted)?].concat())
    }
}

impl Slots {
    /// A tail whose records have all expired is cut at its newest, and still answers for the log. So is one
    /// that would otherwise be evicted, or turned away, shortly before then.
    pub(super) fn cut_short(&self, key: &[u8], row: &[u8], is_evicted: bool) -> Option<Vec<u8>> {
        let is_log = || Parts::of(key).is_ok_and(|it| it.kind == Kind::Log);
        if Space::of(key) != Some(Space::Items) || !is_log() {
            return None;
        }
        let horizon = self.of(key).time() + if is_evicted { SOON } else { Duration::ZERO };
        let tail = Tail::decode(row);
        tail.expires_at.filter(|&it| it < horizon)?;
        let mut scratch = Scratch::default();
        let mut row =
            scratch.begin(Tail { cut_before: ShardTime::NEVER, ..tail }, key, &Expiry::default());
        row.push(tail.records().next()?);
        Some(row.finish().concat())
    }
}

/// Whether the filters show that the log has neither records nor a state.
pub(super) fn is_unwritten(view: &dyn View, log: &[u8]) -> bool {
    !view.may_contain(&Space::Records.twin(log)) && has_no_marks(view, log)
}

impl Rows<'_> {
    #[inline]
    fn tail(self, log: &[u8]) -> Option<Bytes> {
        let valid_from = self.cache.slots.tails_valid_from(log);
        self.probe(log, valid_from, |_, row| Bytes::copy_from_slice(row))
    }

    /// Gives a log its new `state`, if any, and its new `records`, which are newest first. If it has
    /// no row and `is_new`, they make one.
    pub(super) fn update_tail(
        self,
        log: &[u8],
        state: Option<LogState>,
        records: &[Entry],
        expiry: &Expiry,
        is_new: impl FnOnce() -> bool,
        scratch: &mut Scratch,
    ) {
        let (table, slots) = (&self.cache.table, &self.cache.slots);
        let hash = table.hash(log);
        let entry = table.entry(log, hash);
        if let Some((since, old)) = valid(&entry, slots.tails_valid_from(log)) {
            let old = Tail::decode(old);
            let old = Tail { state: state.unwrap_or(old.state), ..old };
            let row = old.extend(records, log, expiry, scratch);
            return store(entry, since, &row);
        }
        drop(entry);
        if is_new() {
            let empty =
                Tail { capacity: slots.of(log).tail_capacity().max(1), ..Tail::decode(EMPTY) };
            let row = empty.extend(records, log, expiry, scratch);
            store(table.entry(log, hash), self.number, &row);
        }
    }
}

impl<'a> Tail<'a> {
    #[inline]
    pub fn decode(row: &'a [u8]) -> Tail<'a> {
        let mut decoder = Decoder(row);
        let [whole, capacity] = decoder.array().expect(WELL_FORMED);
        let newest = decoder.varint().expect(WELL_FORMED);
        let cut_before = ShardTime(decoder.varint().expect(WELL_FORMED));
        let expires_at =
            Some(decoder.varint().expect(WELL_FORMED)).filter(|&it| it > 0).map(ShardTime);
        let state = match decoder.blob().expect(WELL_FORMED) {
            [] => LogState::default(),
            state => LogState::decode(state).expect(WELL_FORMED),
        };
        Tail { whole: whole == 1, capacity, state, cut_before, expires_at, newest, pack: decoder.0 }
    }

    /// Newest first. Some may have expired.
    #[inline]
    pub fn records(self) -> impl Iterator<Item = Packed<'a>> {
        pack::records(self.newest, self.pack).map(|record| record.expect(WELL_FORMED))
    }

    /// Its row, with `newer` records in front, and without those below its mark.
    fn extend<'s>(
        self,
        newer: &[Entry],
        log: &[u8],
        expiry: &Expiry,
        scratch: &'s mut Scratch,
    ) -> [&'s [u8]; 2] {
        let newer = newer.iter().map(|it| pack::newest(it.key, it.value.expect(WELL_FORMED)));
        let mut row = scratch.begin(self, log, expiry);
        for record in newer.map(|record| record.expect(WELL_FORMED)).chain(self.records()) {
            if record.position < self.state.mark {
                row.whole = true;
                break;
            } else if !row.push(record) {
                break;
            }
        }
        row.finish()
    }
}

/// The memory in which rows are made.
#[derive(Default)]
pub(super) struct Scratch {
    head: Vec<u8>,
    state: Vec<u8>,
    pack: Builder,
}

struct TailRow<'a> {
    scratch: &'a mut Scratch,
    whole: bool,
    capacity: u8,
    max_age: Option<Duration>,
    /// No earlier than where the row that it is made from was cut, since that value is gone.
    cuts_before: ShardTime,
    count: u8,
    newest: u64,
    cut_before: ShardTime,
    expires_at: Option<ShardTime>,
}

impl Scratch {
    /// Takes all but the records from `tail`.
    fn begin(&mut self, tail: Tail, log: &[u8], expiry: &Expiry) -> TailRow<'_> {
        let Tail { whole, capacity, state, cut_before, .. } = tail;
        self.head.clear();
        self.state.clear();
        self.pack.clear();
        if state != LogState::default() {
            state.encode(&mut self.state);
        }
        let expired_before = expiry.expired_before(log, &state);
        TailRow {
            scratch: self,
            whole,
            capacity,
            max_age: (expired_before > ShardTime(0)).then(|| expiry.now - expired_before),
            cuts_before: expired_before.max(cut_before),
            count: 0,
            newest: 0,
            cut_before: ShardTime(0),
            expires_at: None,
        }
    }
}

impl<'a> TailRow<'a> {
    /// Returns whether there is room for another. A full tail does not claim to be whole.
    fn push(&mut self, record: Packed) -> bool {
        let time = record.times.shard;
        self.newest = self.newest.max(record.position);
        if time < self.cuts_before {
            self.scratch.pack.push(record.erased(), Origin::Appended);
            (self.whole, self.cut_before) = (false, ShardTime(time.0 + 1));
            return false;
        }
        self.expires_at = self.expires_at.or(self.max_age.map(|age| time + age));
        self.scratch.pack.push(record, Origin::Appended);
        self.count += 1;
        let has_room = self.count < self.capacity && self.scratch.pack.bytes().len() < TAIL_BYTES;
        self.whole &= has_room;
        has_room
    }

    fn finish(self) -> [&'a [u8]; 2] {
        let Scratch { head, state, pack } = self.scratch;
        head.extend([self.whole.into(), self.capacity]);
        head.varint(self.newest);
        head.varint(self.cut_before.0);
        head.varint(self.expires_at.unwrap_or_default().0);
        head.blob(state);
        [head, pack.bytes()]
    }
}
