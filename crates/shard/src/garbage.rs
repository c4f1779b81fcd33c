//! Tells trimmed records and expired request ids from live ones, for a caller that visits keys in
//! order.
//!
//! The marks and headers lie in key spaces of their own, in the same order as what they condemn. So
//! they are read ahead in batches, and a log that was never trimmed costs no read at all.

use std::collections::VecDeque;

use flotilla_types::codec::{Decoder, Malformed};

use crate::header::Header;
use crate::keys::{self, Key, Space};
use crate::request_ids::Dates;
use crate::scoped_id::ScopedId;
use crate::values::LogState;
use crate::{Direction, EngineError, Slot, View};

const READ_AHEAD: usize = 256;

#[derive(Debug, Default)]
pub(crate) struct Sieve {
    marks: Lookahead<u64>,
    forgotten: Lookahead<Dates>,
}

impl Sieve {
    /// For the keys of one slot. It reads no other's, so their damage cannot fail it.
    pub fn within(slot: Slot) -> Sieve {
        Sieve {
            marks: Lookahead { only: Some(slot), ..Lookahead::default() },
            forgotten: Lookahead { only: Some(slot), ..Lookahead::default() },
        }
    }

    /// Whether no reader of `view`, or of any later one, can ask for `key`.
    pub fn is_garbage(&mut self, key: &[u8], view: &dyn View) -> Result<bool, EngineError> {
        match Space::of(key) {
            Some(Space::Records) => {
                let decode = |stored: &[u8]| Ok(LogState::decode(stored)?.mark);
                let mark = self.marks.get(&keys::log_of(key), Space::Logs, view, decode)?;
                let position = keys::position_of(key)?;
                Ok(mark.is_some_and(|&mark| position < mark))
            }
            Some(Space::Ids) => {
                let decode = |stored: &[u8]| {
                    Ok(Header::decode(&mut Decoder(stored))?.ids.forgotten().clone())
                };
                let header = Space::Headers.head(keys::slot_of(key)?);
                let forgotten = self.forgotten.get(&header, Space::Headers, view, decode)?;
                let newest = ScopedId(keys::suffix(key)?);
                Ok(forgotten.is_some_and(|dates| dates.contains(newest.time())))
            }
            _ => Ok(false),
        }
    }
}

/// A window onto one key space.
#[derive(Debug, Default)]
struct Lookahead<T> {
    ahead: VecDeque<(Key, T)>,
    /// Where the window ends.
    end: Key,
    only: Option<Slot>,
}

impl<T> Lookahead<T> {
    fn get(
        &mut self,
        key: &Key,
        space: Space,
        view: &dyn View,
        decode: impl Fn(&[u8]) -> Result<T, Malformed>,
    ) -> Result<Option<&T>, EngineError> {
        if *key >= self.end {
            self.ahead.clear();
            let bounds = self.only.map_or_else(|| space.range(), |slot| space.slot_range(slot));
            let range = key.clone()..bounds.end;
            self.end = range.end.clone();
            view.scan(&range, Direction::Forward, &mut |key, stored| {
                if self.ahead.len() == READ_AHEAD {
                    self.end = Key::from_slice(key);
                    return Ok(false);
                }
                self.ahead.push_back((Key::from_slice(key), decode(stored)?));
                Ok(true)
            })?;
        }
        while self.ahead.pop_front_if(|(next, _)| *next < *key).is_some() {}
        Ok(self.ahead.front().filter(|(next, _)| next == key).map(|(_, value)| value))
    }
}
