//! What a command must know before it can run, and how the rest of it is read from the engine.
//!
//! One command's work is bounded twice over. It reads each key once, and stops at
//! [`limits::BATCH_READ_BYTES`]. And it reads in short fetches, each of which goes to the back of
//! the node's queue, so other shards wait little and the disk is seen to make progress.

use std::collections::HashMap;
use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use flotilla_types::codec::Malformed;
use flotilla_types::limits;
use foldhash::fast::FixedState;

use crate::keys::{Key, Space};
use crate::request_ids::Outcome;
use crate::request_ids::packs::Search;
use crate::scoped_id::ScopedId;
use crate::values::{self, LogState};
use crate::{EngineError, Slot, View};

/// A fetch ends with the read that takes it past this.
const FETCH_BYTES: usize = 2 << 20;
/// The least that a read counts for, since the engine reads whole blocks.
const READ_BYTES: usize = 16 << 10;

/// The state of the keys and logs that one command depends on. Empty for a blind write.
#[derive(Debug, Default)]
pub(crate) struct Facts {
    pub items: HashMap<Key, Option<ItemState>, FixedState>,
    pub logs: HashMap<Key, LogState, FixedState>,
    /// If the request id has been applied before.
    pub first_outcome: Option<Outcome>,
    /// Of the values of `items`, as they were found.
    value_bytes: usize,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct ItemState {
    pub version: u64,
    /// `None` if the value is not a number.
    pub counter: Option<i64>,
    /// What it took to read.
    value_bytes: usize,
}

impl ItemState {
    /// After the command itself has changed it.
    pub fn written(version: u64, counter: Option<i64>) -> ItemState {
        ItemState { version, counter, value_bytes: 0 }
    }
}

impl Facts {
    pub fn new(first_outcome: Option<Outcome>) -> Facts {
        Facts { first_outcome, ..Facts::default() }
    }

    /// More facts cannot change this back, so replicas agree on it whichever keys they read first.
    pub fn is_over_limit(&self) -> bool {
        self.value_bytes > limits::BATCH_READ_BYTES
    }

    /// Returns false if `other` does not know `key`.
    pub fn learn_from(&mut self, other: &Facts, key: &Key) -> bool {
        let item = other.items.get(key).map(|&item| self.learn_item(key, item));
        item.is_some()
            || other.logs.get(key).map(|&log| self.logs.insert(key.clone(), log)).is_some()
    }

    pub fn learn(&mut self, key: &Key, stored: Option<&[u8]>) -> Result<(), Malformed> {
        if Space::of(key) == Some(Space::Logs) {
            self.logs
                .insert(key.clone(), stored.map(LogState::decode).transpose()?.unwrap_or_default());
        } else {
            let item = stored.map(values::split).transpose()?;
            let state = |(version, value): (u64, &[u8])| ItemState {
                version,
                counter: values::parse_counter(value),
                value_bytes: value.len(),
            };
            self.learn_item(key, item.map(state));
        }
        Ok(())
    }

    fn learn_item(&mut self, key: &Key, item: Option<ItemState>) {
        if self.items.insert(key.clone(), item).is_none() {
            self.value_bytes += item.map_or(0, |item| item.value_bytes);
        }
    }
}

/// What the engine held for later commands, of keys and ids that were not in memory.
///
/// Invariant: it is dropped whenever the shard lets go of a buffer. Until then any change to these
/// is in memory, which is looked at first.
#[derive(Debug, Default)]
pub(crate) struct Foreseen {
    pub facts: Facts,
    pub ids: HashMap<ScopedId, Option<Outcome>, FixedState>,
}

/// Reads that a command is waiting for.
#[derive(Debug)]
pub struct Fetch(pub(crate) Box<Missing>);

#[derive(Debug)]
pub(crate) struct Missing {
    view: Arc<dyn View>,
    slot: Slot,
    pub later_ids: Vec<ScopedId>,
    pub later_keys: Vec<Key>,
    /// It travels along, since a checkpoint may empty the buffers meanwhile.
    known: Fetched,
}

/// What is known so far of all that one command depends on.
#[derive(Debug)]
pub struct Fetched {
    pub(crate) command: Bytes,
    pub(crate) facts: Facts,
    /// This and `keys` were not in memory, so every later view says the same of them.
    pub(crate) id: Option<Box<Search>>,
    pub(crate) keys: Vec<Key>,
    pub(crate) foreseen: Option<Box<Foreseen>>,
}

impl Fetched {
    /// Whether the command's outcome can be decided.
    pub(crate) fn is_complete(&self) -> bool {
        let needs_no_keys = self.keys.is_empty() || self.facts.is_over_limit();
        self.facts.first_outcome.is_some() || (self.id.is_none() && needs_no_keys)
    }
}

impl Fetch {
    pub(crate) fn new(known: Fetched, slot: Slot, view: &Arc<dyn View>) -> Fetch {
        let (later_ids, later_keys) = Default::default();
        Fetch(Box::new(Missing { view: view.clone(), slot, later_ids, later_keys, known }))
    }

    /// May wait for the disk. The command may need another fetch afterwards.
    pub fn run(self) -> Result<Fetched, EngineError> {
        let Missing { view, slot, later_ids, later_keys, mut known } = *self.0;
        let mut reader = Reader { view: &*view, bytes_left: FETCH_BYTES };
        if let Some(search) = &mut known.id
            && let Poll::Ready(outcome) = reader.search(search)?
        {
            (known.id, known.facts.first_outcome) = (None, outcome);
        }
        while reader.has_budget() && !known.is_complete() {
            let key = known.keys.pop().expect("an unfinished search leaves no budget");
            known.facts.learn(&key, reader.get(&key)?.as_deref())?;
        }
        for id in later_ids {
            if let Poll::Ready(outcome) = reader.search(&mut Search::new(slot, id))? {
                known.foreseen.get_or_insert_default().ids.insert(id, outcome);
            }
        }
        for key in later_keys {
            if reader.has_budget() {
                let facts = &mut known.foreseen.get_or_insert_default().facts;
                facts.learn(&key, reader.get(&key)?.as_deref())?;
            }
        }
        Ok(known)
    }
}

/// Counts what one fetch reads.
struct Reader<'a> {
    view: &'a dyn View,
    bytes_left: usize,
}

impl Reader<'_> {
    fn has_budget(&self) -> bool {
        self.bytes_left > 0
    }

    fn get(&mut self, key: &[u8]) -> Result<Option<Bytes>, EngineError> {
        let stored = self.view.get(key)?;
        self.charge(stored.as_ref().map_or(0, Bytes::len));
        Ok(stored)
    }

    /// Pending only if the budget has run out.
    fn search(&mut self, search: &mut Search) -> Result<Poll<Option<Outcome>>, EngineError> {
        if !self.has_budget() {
            return Ok(Poll::Pending);
        }
        let (found, bytes) = search.advance(self.view, self.bytes_left)?;
        self.charge(bytes);
        Ok(found)
    }

    fn charge(&mut self, bytes: usize) {
        self.bytes_left = self.bytes_left.saturating_sub(bytes.max(READ_BYTES));
    }
}
