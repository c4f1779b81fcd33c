//! The row of a log: its state and its latest stored records, with erasures applied. It judges no age.
//!
//! ```text
//! whole u8 │ capacity u8 │ newest position varint │ state blob │ pack
//! ```

use bytes::Bytes;
use flotilla_types::codec::{Decoder, Encode};

use super::{Rows, has_no_marks, store, valid};
use crate::buffer::Entry;
use crate::keys::Space;
use crate::log::{Found, Log};
use crate::pack::{self, Builder, Origin, Packed};
use crate::values::LogState;
use crate::{Direction, EngineError, View, stored};

/// A tail ends with the record that takes it past this size, and is then too large to be kept.
const TAIL_BYTES: usize = 32 << 10;
/// The row of a log that has neither records nor a state.
const EMPTY: &[u8] = &[1, u8::MAX, 0, 0];
const WELL_FORMED: &str = "tails are made here";

#[derive(Clone, Copy)]
pub(crate) struct Tail<'a> {
    /// Whether the log has no older record at or above its mark.
    pub whole: bool,
    /// How many records its reader wanted, and so how many it keeps.
    pub capacity: u8,
    pub state: LogState,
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
            (last.is_some() || tail.whole).then_some(last)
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
) -> Result<Bytes, EngineError> {
    let (state, stored) = (stored::log_state(view, log, last_drop)?, Log { view, key: log });
    let first = state.mark.max(1);
    // The row is full before it needs more of them.
    let erasures =
        stored.erasures(first..state.last_erased + 1, Direction::Forward, capacity.into())?;
    let mut scratch = Scratch::default();
    let mut row = scratch.begin(Tail { capacity, state, ..Tail::decode(EMPTY) });
    stored.newest_first(first..u64::MAX, |it| row.push(it.after(erasures.of(it.position))))?;
    let row = Bytes::from(row.finish().concat());
    view.rows().inspect(|rows| rows.offer(log, |_| Some(&row)));
    Ok(row)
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
        is_new: impl FnOnce() -> bool,
        scratch: &mut Scratch,
    ) {
        let (table, slots) = (&self.cache.table, &self.cache.slots);
        let hash = table.hash(log);
        let entry = table.entry(log, hash);
        if let Some((since, old)) = valid(&entry, slots.tails_valid_from(log)) {
            let old = Tail::decode(old);
            let row = Tail { state: state.unwrap_or(old.state), ..old }.extend(records, scratch);
            return store(entry, since, &row);
        }
        drop(entry);
        if is_new() {
            let empty =
                Tail { capacity: slots.of(log).tail_capacity().max(1), ..Tail::decode(EMPTY) };
            store(table.entry(log, hash), self.number, &empty.extend(records, scratch));
        }
    }
}

impl<'a> Tail<'a> {
    #[inline]
    pub fn decode(row: &'a [u8]) -> Tail<'a> {
        let mut decoder = Decoder(row);
        let [whole, capacity] = decoder.array().expect(WELL_FORMED);
        let newest = decoder.varint().expect(WELL_FORMED);
        let state = match decoder.blob().expect(WELL_FORMED) {
            [] => LogState::default(),
            state => LogState::decode(state).expect(WELL_FORMED),
        };
        Tail { whole: whole == 1, capacity, state, newest, pack: decoder.0 }
    }

    /// Newest first. Some may have expired.
    #[inline]
    pub fn records(self) -> impl Iterator<Item = Packed<'a>> {
        pack::records(self.newest, self.pack).map(|record| record.expect(WELL_FORMED))
    }

    /// Its row, with `newer` records in front, and without those below its mark.
    fn extend<'s>(self, newer: &[Entry], scratch: &'s mut Scratch) -> [&'s [u8]; 2] {
        let newer = newer.iter().map(|it| pack::newest(it.key, it.value.expect(WELL_FORMED)));
        let mut row = scratch.begin(self);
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
    count: u8,
    newest: u64,
}

impl Scratch {
    /// Takes all but the records from `tail`.
    fn begin(&mut self, Tail { whole, capacity, state, .. }: Tail) -> TailRow<'_> {
        self.head.clear();
        self.state.clear();
        self.pack.clear();
        if state != LogState::default() {
            state.encode(&mut self.state);
        }
        TailRow { scratch: self, whole, capacity, count: 0, newest: 0 }
    }
}

impl<'a> TailRow<'a> {
    /// Returns whether there is room for another. A full tail does not claim to be whole.
    fn push(&mut self, record: Packed) -> bool {
        self.newest = self.newest.max(record.position);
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
        head.blob(state);
        [head, pack.bytes()]
    }
}
