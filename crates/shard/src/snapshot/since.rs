//! The rule for "all that a shard has done since its counter was at some value".
//!
//! A reader that is limited so leaves out only what a snapshot at that counter must have held:
//!
//! - the records that are stored at or below it, as no later restore's are. An edit of one shows as a marker, which is newer;
//! - the replacements that no newer marker names;
//! - the request ids of writes whose outcomes show that they came before it.
//!
//! It gives every item and every mark. A deleted key leaves no trace, and in format 6 a trim takes no
//! version, so only all of them show what has gone.

use std::collections::BTreeSet;

use flotilla_types::codec::Malformed;

use crate::header::Header;
use crate::keys::{self, Key};
use crate::log::Log;
use crate::pack::{self, Builder};
use crate::request_ids::Remembered;
use crate::{EngineError, View, stored};

/// Seeking past the rest of a log costs about as much as reading this much of it.
const OLD_BYTES_BEFORE_SEEK: usize = 16 << 10;

/// With a counter of 0 it leaves nothing out.
#[derive(Debug, Default)]
pub(super) struct Since {
    counter: u64,
    /// The last log that had a replacement, and the positions in it that newer markers name.
    edited: (Key, BTreeSet<u64>),
    /// The last log that had an old pack, and how many bytes of those have been read.
    old: (Key, usize),
    /// Of all old packs, since this was last taken.
    pub passed_bytes: usize,
    cut: Builder,
}

/// Whether a snapshot at `counter` had the id, if it was still to be kept.
pub(super) fn was_remembered_at(counter: u64, write: Remembered) -> bool {
    write.last_version().is_some_and(|version| version <= counter)
}

impl Since {
    /// `None` unless the shard [came from](Header::came_from) `counter`.
    pub fn new(counter: u64, header: &Header) -> Option<Since> {
        header.came_from(counter).then(|| Since { counter, ..Since::default() })
    }

    pub fn wants_id(&self, write: Remembered) -> bool {
        self.counter == 0 || !was_remembered_at(self.counter, write)
    }

    /// The view must still have the log's records.
    pub fn wants_replacement(&mut self, key: &[u8], view: &dyn View) -> Result<bool, EngineError> {
        if keys::position_of(key)? > self.counter {
            return Ok(true);
        }
        let (log, (known, positions)) = (keys::log_of(key), &mut self.edited);
        if *known != log {
            positions.clear();
            // Every edit rewrites the log's state, which costs far less to read than its new records.
            if !(1..=self.counter).contains(&stored::log_state(view, &log, 0)?.version) {
                Log { view, key: &log }.newest_first(self.counter + 1..u64::MAX, |record| {
                    positions.extend(record.edited());
                    true
                })?;
            }
            *known = log;
        }
        Ok(positions.contains(&keys::position_of(key)?))
    }

    /// No pack with a lower one in its key is wanted.
    pub fn least_position(&self) -> u64 {
        if self.counter == 0 { 0 } else { self.counter + 1 }
    }

    pub fn wants_pack(&self, key: &[u8]) -> Result<bool, Malformed> {
        Ok(keys::position_of(key)? > self.counter)
    }

    /// Of a pack that is not wanted. Returns the end of its log, once it is worth seeking there.
    pub fn pass_over(&mut self, key: &[u8], pack: &[u8]) -> Option<Key> {
        let (log, (known, bytes)) = (keys::without_position(key), &mut self.old);
        if **known != *log {
            (*known, *bytes) = (log.into(), 0);
        }
        *bytes += key.len() + pack.len();
        self.passed_bytes += key.len() + pack.len();
        (*bytes >= OLD_BYTES_BEFORE_SEEK).then(|| keys::starting_with(log.into()).end)
    }

    /// The new records of a pack that is wanted.
    pub fn cut<'a>(&'a mut self, key: &[u8], pack: &'a [u8]) -> Result<&'a [u8], Malformed> {
        if self.counter == 0 {
            return Ok(pack);
        }
        self.cut.clear();
        for record in pack::records(keys::position_of(key)?, pack) {
            match record? {
                new if new.position > self.counter => self.cut.push(new, pack::origin(pack)),
                _ => break,
            }
        }
        Ok(self.cut.bytes())
    }
}
