//! Narrows a walk to the tokens that have changed, if memory reaches back far enough to say.

use std::sync::Arc;

use flotilla_types::Token;
use flotilla_types::codec::Malformed;

use crate::buffer::Overlay;
use crate::keys::{self, Kind, Parts, Space};
use crate::values::StoredItem;
use crate::{ChangeLists, Shard, Slot, View};

/// What memory knew at one moment of a shard's latest changes.
#[derive(Debug)]
pub(super) struct Recent {
    buffered: Overlay,
    lists: Arc<ChangeLists>,
    stored_counter: u64,
}

#[derive(Default)]
pub(super) struct Changed {
    /// In order. No key or record of any other token has been written or deleted.
    pub tokens: Vec<Token>,
    pub has_deletes: bool,
}

impl Shard {
    /// `None` while the buffers hold a snapshot, in which deletes have left no trace.
    pub(super) fn recent(&self, lists: &Arc<ChangeLists>, view: &Arc<dyn View>) -> Option<Recent> {
        let mut buffered = Overlay::new(view.clone());
        for buffer in self.buffers() {
            (!buffer.installed).then_some(())?;
            buffer.share(&[Space::Items.range(), Space::Records.range()], &mut buffered);
        }
        Some(Recent { buffered, lists: lists.clone(), stored_counter: self.stored_counter })
    }
}

impl Recent {
    /// `None` if any token may have changed.
    pub fn since(&self, slot: Slot, counter: u64) -> Result<Option<Changed>, Malformed> {
        let mut changed = Changed::default();
        let reaches =
            self.lists.reach(slot, counter, self.stored_counter, |tokens, has_deletes| {
                changed.tokens.extend(tokens);
                changed.has_deletes |= has_deletes;
                true
            });
        if !reaches {
            return Ok(None);
        }
        for entry in self.buffered.entries() {
            let Parts { partition, kind, .. } = Parts::of(entry.key)?;
            let is_old = match (kind, entry.value) {
                (Kind::Pack, _) => keys::position_of(entry.key)? <= counter,
                (Kind::Item, Some(item)) => StoredItem::decode(item)?.version <= counter,
                _ => false,
            };
            changed.has_deletes |= entry.value.is_none();
            changed.tokens.extend((!is_old).then_some(partition.token));
        }
        changed.tokens.sort_unstable();
        changed.tokens.dedup();
        Ok(Some(changed))
    }
}
