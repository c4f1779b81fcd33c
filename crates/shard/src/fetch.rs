//! What a command must know before it can run, and how the rest of it is read from the engine.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use flotilla_types::codec::Malformed;
use foldhash::fast::FixedState;

use crate::keys::{Key, Space};
use crate::request_ids::{Outcome, packs};
use crate::scoped_id::ScopedId;
use crate::values::{self, LogState};
use crate::{EngineError, Slot, View};

/// The state of the keys and logs that one command depends on. Empty for a blind write.
#[derive(Debug, Default)]
pub(crate) struct Facts {
    pub items: HashMap<Key, Option<ItemState>, FixedState>,
    pub logs: HashMap<Key, LogState, FixedState>,
    /// If the request id has been applied before.
    pub first_outcome: Option<Outcome>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct ItemState {
    pub version: u64,
    /// `None` if the value is not a number.
    pub counter: Option<i64>,
}

impl Facts {
    /// Returns false if `other` does not know `key`.
    pub fn learn_from(&mut self, other: &Facts, key: &Key) -> bool {
        let item = other.items.get(key).map(|&item| self.items.insert(key.clone(), item));
        item.is_some()
            || other.logs.get(key).map(|&log| self.logs.insert(key.clone(), log)).is_some()
    }

    pub fn learn(&mut self, key: &Key, stored: Option<&[u8]>) -> Result<(), Malformed> {
        if Space::of(key) == Some(Space::Logs) {
            self.logs
                .insert(key.clone(), stored.map(LogState::decode).transpose()?.unwrap_or_default());
        } else {
            let item = stored.map(values::split).transpose()?;
            let state =
                |(version, value)| ItemState { version, counter: values::parse_counter(value) };
            self.items.insert(key.clone(), item.map(state));
        }
        Ok(())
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
    pub view: Arc<dyn View>,
    pub slot: Slot,
    pub id: Option<ScopedId>,
    pub keys: Vec<Key>,
    pub later_ids: Vec<ScopedId>,
    pub later_keys: Vec<Key>,
    /// What the buffers knew. It travels along, since a checkpoint may empty them meanwhile.
    pub known: Fetched,
}

/// Everything that one command depends on. Once it is supplied, that command will not need more.
#[derive(Debug)]
pub struct Fetched {
    pub(crate) command: Bytes,
    pub(crate) facts: Facts,
    pub(crate) foreseen: Option<Box<Foreseen>>,
}

impl Fetch {
    /// May wait for the disk.
    pub fn run(self) -> Result<Fetched, EngineError> {
        let Missing { view, slot, id, keys, later_ids, later_keys, mut known } = *self.0;
        if let Some(id) = id {
            known.facts.first_outcome = packs::find(&*view, slot, id)?;
        }
        for key in keys {
            let stored = view.get(&key)?;
            known.facts.learn(&key, stored.as_deref())?;
        }
        for id in later_ids {
            known.foreseen.get_or_insert_default().ids.insert(id, packs::find(&*view, slot, id)?);
        }
        for key in later_keys {
            known.foreseen.get_or_insert_default().facts.learn(&key, view.get(&key)?.as_deref())?;
        }
        Ok(known)
    }
}
