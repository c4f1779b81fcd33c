//! Dropping the keys with a prefix writes one mark, however many they are. The mark hides every such
//! item of a lower version, until compaction has removed them all, and then it goes too.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};

use crate::keys::{self, Key};

/// Some marks, each under the key that its prefix would have as an item.
#[derive(Debug, Default)]
pub(crate) struct Drops(BTreeMap<Key, u64>);

impl Drops {
    pub fn insert(&mut self, prefix: Key, version: u64) {
        self.0.insert(prefix, version);
    }

    /// The keys under each mark.
    pub fn ranges(&self) -> impl Iterator<Item = Range<Key>> {
        self.0.keys().cloned().map(keys::starting_with)
    }

    /// The prefix of a mark that all of `items` are under, if the nearest one is.
    pub fn over_all_of(&self, items: &Range<Key>) -> Option<&Key> {
        let (prefix, _) = self.0.range::<Key, _>(..=&items.start).next_back()?;
        (items.end <= keys::starting_with(prefix.clone()).end && items.start.starts_with(prefix))
            .then_some(prefix)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// Takes one step for each mark that branches off `item`'s key, and none for the others.
    #[inline]
    pub fn hide(&self, item: &[u8], version: u64) -> bool {
        let mut last = item;
        while !self.0.is_empty()
            && let Some((prefix, &dropped_at)) =
                self.0.range::<[u8], _>((Bound::Unbounded, Bound::Included(last))).next_back()
        {
            let shared = keys::shared_length(prefix, item);
            if shared == prefix.len() && version < dropped_at {
                return true;
            }
            last = &item[..shared.min(prefix.len() - 1)];
        }
        false
    }
}
