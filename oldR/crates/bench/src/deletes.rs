//! What is known of deletes, in constant memory.
//!
//! A delete has no version, so it is ordered against a put only if one ended before the other was
//! sent. Stamps rise in the order of sending, and serve as the clock. Keys that share a cell excuse
//! each other's absence, which weakens the check but never makes a right answer look wrong.

use crate::value::{Place, Slot, Stamp};

const CELL_BITS: u32 = 20;

#[derive(Default)]
pub struct Deletes {
    /// Empty until the first delete.
    cells: Vec<Cell>,
}

#[derive(Clone, Copy, Default)]
struct Cell {
    /// In flight, or of unknown outcome.
    open: u32,
    /// The first stamp that was issued after the last acknowledgement.
    ended: Option<Stamp>,
    /// The place that was last deleted, and the version below which all is gone.
    place_id: u64,
    below: u64,
}

impl Deletes {
    pub fn on_sent(&mut self, place: Place) {
        self.cells.resize(1 << CELL_BITS, Cell::default());
        self.cells[place.cell(CELL_BITS)].open += 1;
    }

    /// `below` is `None` if it was not applied.
    pub fn on_ended(&mut self, place: Place, below: Option<u64>, next_stamp: Stamp) {
        let known = self.deleted_below(place);
        let cell = &mut self.cells[place.cell(CELL_BITS)];
        cell.open -= 1;
        if let Some(below) = below {
            (cell.ended, cell.place_id, cell.below) =
                (Some(next_stamp), place.id(), below.max(known));
        }
    }

    /// 0 if no delete is known to have been acknowledged.
    pub fn deleted_below(&self, place: Place) -> u64 {
        self.cell(place).filter(|cell| cell.place_id == place.id()).map_or(0, |cell| cell.below)
    }

    /// Whether a delete may have taken effect after our write `stamp` or, without one, at all.
    pub fn may_follow(&self, place: Place, stamp: Option<Stamp>) -> bool {
        let is_later = |ended: Stamp| stamp.is_none_or(|stamp| stamp.0 < ended.0);
        self.cell(place).is_some_and(|cell| cell.open > 0 || cell.ended.is_some_and(is_later))
    }

    fn cell(&self, place: Place) -> Option<&Cell> {
        let is_deletable = !self.cells.is_empty() && matches!(place.slot, Slot::Key(_));
        is_deletable.then(|| &self.cells[place.cell(CELL_BITS)])
    }
}
