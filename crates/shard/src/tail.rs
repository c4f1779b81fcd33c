//! A log's trim mark and its latest stored records, as one row for a view to
//! [remember](crate::View::remember). Tails never leave memory.
//!
//! ```text
//! whole u8 │ capacity u8 │ mark varint │ (position varint │ value blob)*     newest first
//! ```

use flotilla_types::codec::{Decoder, Encode};

use crate::keys::{self, Key};
use crate::values::{self, LogState};
use crate::{Direction, EngineError, View};

/// A tail ends with the record that takes it past this size.
const TAIL_BYTES: usize = 48 << 10;
const WELL_FORMED: &str = "tails are made here";

#[derive(Clone, Copy)]
pub(crate) struct Tail<'a> {
    /// Whether the log has no older record at or above its mark.
    pub whole: bool,
    /// How many records its reader wanted, and so how many it keeps.
    pub capacity: u8,
    pub mark: u64,
    records: &'a [u8],
}

impl<'a> Tail<'a> {
    /// May wait for the disk.
    pub fn read(view: &dyn View, log: &Key, capacity: u8) -> Result<Vec<u8>, EngineError> {
        let mark = LogState::read(view, log)?.mark;
        let mut row = TailRow::new(Tail { whole: true, capacity, mark, records: &[] }, 4 << 10);
        let range = keys::records(log, mark.max(1)..u64::MAX);
        view.scan(&range, Direction::Forward, &mut |key, stored| {
            Ok(row.push(keys::position_of(key)?, values::split(stored)?.1))
        })?;
        Ok(row.bytes)
    }

    pub fn decode(row: &'a [u8]) -> Tail<'a> {
        let mut decoder = Decoder(row);
        let [whole, capacity] = decoder.array().expect(WELL_FORMED);
        let mark = decoder.varint().expect(WELL_FORMED);
        Tail { whole: whole == 1, capacity, mark, records: decoder.0 }
    }

    /// Positions and values, newest first. Some may lie below the mark.
    pub fn records(self) -> impl Iterator<Item = (u64, &'a [u8])> {
        let mut decoder = Decoder(self.records);
        std::iter::from_fn(move || Some((decoder.varint().ok()?, decoder.blob().ok()?)))
    }

    /// Its row, with a `newer` record in front if there is one.
    #[cfg(feature = "rocks")]
    pub fn encode(self, newer: Option<(u64, &'a [u8])>) -> Vec<u8> {
        let bytes = self.records.len() + newer.map_or(0, |(_, value)| value.len());
        let mut row = TailRow::new(self, bytes + 32);
        let mut records = newer.into_iter().chain(self.records());
        records.all(|(position, value)| row.push(position, value));
        row.bytes
    }
}

struct TailRow {
    bytes: Vec<u8>,
    room: u8,
}

impl TailRow {
    fn new(tail: Tail, expected_bytes: usize) -> TailRow {
        let mut bytes = Vec::with_capacity(expected_bytes);
        bytes.extend([tail.whole.into(), tail.capacity]);
        bytes.varint(tail.mark);
        TailRow { bytes, room: tail.capacity }
    }

    /// Returns whether there is room for another. A full tail does not claim to be whole.
    fn push(&mut self, position: u64, value: &[u8]) -> bool {
        self.bytes.varint(position);
        self.bytes.blob(value);
        self.room -= 1;
        let has_room = self.room > 0 && self.bytes.len() < TAIL_BYTES;
        self.bytes[0] &= u8::from(has_room);
        has_room
    }
}
