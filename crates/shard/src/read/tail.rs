//! A log's state and its latest stored records, as one row for a view to
//! [remember](crate::View::remember). Tails never leave memory.
//!
//! ```text
//! whole u8 │ capacity u8 │ last drop varint │ state blob │ newest position varint │ pack
//! ```

use flotilla_types::codec::{Decoder, Encode};

use crate::log::Log;
use crate::pack::{self, Builder, Origin, Packed};
use crate::values::LogState;
use crate::{Direction, EngineError, View, stored};

/// A tail ends with the record that takes it past this size.
const TAIL_BYTES: usize = 48 << 10;
const WELL_FORMED: &str = "tails are made here";

#[derive(Clone, Copy)]
pub(crate) struct Tail<'a> {
    /// Whether the log has no older record at or above its mark.
    pub whole: bool,
    /// How many records its reader wanted, and so how many it keeps.
    pub capacity: u8,
    /// The shard's, when the tail was read.
    pub last_drop: u64,
    pub state: LogState,
    newest: u64,
    pack: &'a [u8],
}

impl<'a> Tail<'a> {
    /// May wait for the disk.
    pub fn read(
        view: &dyn View,
        log: &[u8],
        last_drop: u64,
        capacity: u8,
    ) -> Result<Vec<u8>, EngineError> {
        let (state, log) = (stored::log_state(view, log, last_drop)?, Log { view, key: log });
        let first = state.mark.max(1);
        let erased =
            log.erased(first..state.last_erased + 1, Direction::Forward, capacity.into())?;
        let mut row =
            TailRow::new(Tail { whole: true, capacity, last_drop, state, newest: 0, pack: &[] });
        log.newest_first(first..u64::MAX, |it| {
            row.push(if erased.contains(&it.position) { it.erased() } else { it })
        })?;
        Ok(row.finish())
    }

    pub fn decode(row: &'a [u8]) -> Tail<'a> {
        let mut decoder = Decoder(row);
        let [whole, capacity] = decoder.array().expect(WELL_FORMED);
        let last_drop = decoder.varint().expect(WELL_FORMED);
        let state = decoder.blob().and_then(LogState::decode).expect(WELL_FORMED);
        let newest = decoder.varint().expect(WELL_FORMED);
        Tail { whole: whole == 1, capacity, last_drop, state, newest, pack: decoder.0 }
    }

    /// Newest first. Some may lie below the mark, or have expired.
    pub fn records(self) -> impl Iterator<Item = Packed<'a>> {
        pack::records(self.newest, self.pack).map(|record| record.expect(WELL_FORMED))
    }

    /// Its row, with a `newer` record in front if there is one.
    #[cfg(feature = "rocks")]
    pub fn encode(self, newer: Option<Packed<'a>>) -> Vec<u8> {
        let mut row = TailRow::new(self);
        newer.into_iter().chain(self.records()).all(|record| row.push(record));
        row.finish()
    }
}

struct TailRow<'a> {
    tail: Tail<'a>,
    pack: Builder,
    room: u8,
}

impl TailRow<'_> {
    fn new(tail: Tail) -> TailRow {
        TailRow { tail, pack: Builder::default(), room: tail.capacity }
    }

    /// Returns whether there is room for another. A full tail does not claim to be whole.
    fn push(&mut self, record: Packed) -> bool {
        self.tail.newest = self.tail.newest.max(record.position);
        self.pack.push(record, Origin::Appended);
        self.room -= 1;
        let has_room = self.room > 0 && self.pack.bytes().len() < TAIL_BYTES;
        self.tail.whole &= has_room;
        has_room
    }

    fn finish(self) -> Vec<u8> {
        let Tail { whole, capacity, last_drop, state, newest, .. } = self.tail;
        let (mut row, mut encoded) = (Vec::with_capacity(self.pack.bytes().len() + 32), Vec::new());
        row.extend([whole.into(), capacity]);
        row.varint(last_drop);
        state.encode(&mut encoded);
        row.blob(&encoded);
        row.varint(newest);
        row.extend_from_slice(self.pack.bytes());
        row
    }
}
