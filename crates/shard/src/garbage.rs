//! Tells trimmed records and expired request ids from live ones, for a caller that visits keys in
//! order.
//!
//! The marks and floors lie in key spaces of their own, in the same order as what they condemn. So
//! they are read ahead in batches, and a log that was never trimmed costs no read at all.

use std::collections::VecDeque;

use flotilla_types::codec::{Decoder, Malformed};

use crate::header::Header;
use crate::keys::{self, Key, Space};
use crate::scoped_id::ScopedId;
use crate::values::LogState;
use crate::{Direction, EngineError, View};

const READ_AHEAD: usize = 256;

#[derive(Debug, Default)]
pub(crate) struct Sieve {
    marks: Thresholds,
    floors: Thresholds,
}

impl Sieve {
    /// Whether no reader of `view`, or of any later one, can ask for `key`.
    pub fn is_garbage(&mut self, key: &[u8], view: &dyn View) -> Result<bool, EngineError> {
        match Space::of(key) {
            Some(Space::Records) => {
                let decode = |stored: &[u8]| Ok(LogState::decode(stored)?.mark);
                let mark = self.marks.get(&keys::log_of(key), Space::Logs, view, decode)?;
                Ok(keys::position_of(key)? < mark)
            }
            Some(Space::Ids) => {
                let decode = |stored: &[u8]| Ok(Header::decode(&mut Decoder(stored))?.id_floor.0);
                let header = Space::Headers.head(keys::slot_of(key)?);
                let floor = self.floors.get(&header, Space::Headers, view, decode)?;
                Ok(ScopedId(keys::suffix(key)?).time().0 < floor)
            }
            _ => Ok(false),
        }
    }
}

/// A window onto one key space. Whatever is not in it has a threshold of 0, which condemns nothing.
#[derive(Debug, Default)]
struct Thresholds {
    ahead: VecDeque<(Key, u64)>,
    /// Where the window ends.
    end: Key,
}

impl Thresholds {
    fn get(
        &mut self,
        key: &Key,
        space: Space,
        view: &dyn View,
        decode: impl Fn(&[u8]) -> Result<u64, Malformed>,
    ) -> Result<u64, EngineError> {
        if *key >= self.end {
            self.ahead.clear();
            let range = key.clone()..space.range().end;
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
        Ok(self.ahead.front().filter(|(next, _)| next == key).map_or(0, |&(_, number)| number))
    }
}
