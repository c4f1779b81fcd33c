//! Which partitions the latest checkpoints changed, so that a quiet subscription resumes with no read,
//! and a feed with few. Also which keys they deleted, so that a watch that resumes can be told.
//!
//! Each checkpoint leaves one list, in memory only. Every replica has them, since any may lead next.
//! They can only spare a read: whatever they do not reach back to counts as changed.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use flotilla_types::{Error, LogPage, Target, Token};

use crate::buffer::Entry;
use crate::keys::{self, Partition};
use crate::values::StoredItem;
use crate::{Shard, Slot, View};

/// A counter moves further than this only by a jump, so a cursor from before may be of a lost history.
const LONGEST_QUIET: u64 = 1 << 32;
/// Of the deleted keys that one writer of a checkpoint keeps. More would crowd out the older lists.
const MOST_DELETED_BYTES: usize = 256 << 10;
/// A watch that may have missed more deletes gets its whole state.
const MOST_MISSED_DELETES: usize = 1024;

/// What a watch has to be sent, as far as memory can tell.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Lacks {
    Nothing,
    /// The keys whose versions are above its cursor, and the absence of any of these, which are in order.
    Changes {
        deleted: Vec<Bytes>,
    },
    State,
}

/// What one checkpoint changed.
#[derive(Debug, Default)]
pub struct ChangeList {
    /// In order of slot.
    shards: Vec<Listed>,
    /// Each shard's are in order.
    tokens: Vec<Token>,
    /// In order, as the engine has them.
    deleted: Vec<Box<[u8]>>,
    deleted_bytes: usize,
}

#[derive(Debug)]
struct Listed {
    slot: Slot,
    /// The shard's, at the checkpoint before and at this one.
    counters: Range<u64>,
    tokens: Range<u32>,
    has_deletes: bool,
    /// The list has every key that it deleted.
    lists_deletes: bool,
}

impl ChangeList {
    /// `entries` are in key order. Shards come in order of slot.
    pub(crate) fn add(&mut self, slot: Slot, counters: Range<u64>, entries: &[Entry]) {
        let first = self.tokens.len();
        let of_partitions = entries.iter().filter_map(|entry| keys::token_of(entry.key).ok());
        for token in of_partitions {
            if self.tokens[first..].last() != Some(&token) {
                self.tokens.push(token);
            }
        }
        self.tokens[first..].sort_unstable();
        let (tokens, has_deletes) =
            (first as u32..self.tokens.len() as u32, entries.iter().any(|it| it.value.is_none()));
        let lists_deletes = !has_deletes || self.add_deleted(entries);
        self.shards.push(Listed { slot, counters, tokens, has_deletes, lists_deletes });
    }

    /// Returns whether they fit.
    fn add_deleted(&mut self, entries: &[Entry]) -> bool {
        let keys = || entries.iter().filter(|it| it.value.is_none()).map(|it| it.key);
        let bytes = keys().map(|it| size_of::<Box<[u8]>>() + it.len()).sum::<usize>();
        let fits = self.deleted_bytes + bytes <= MOST_DELETED_BYTES;
        if fits {
            self.deleted.extend(keys().map(Box::from));
            self.deleted_bytes += bytes;
        }
        fits
    }

    /// `later` has only higher slots.
    pub(crate) fn append(&mut self, later: ChangeList) {
        let first = self.tokens.len() as u32;
        let moved =
            |it: Listed| Listed { tokens: first + it.tokens.start..first + it.tokens.end, ..it };
        self.shards.extend(later.shards.into_iter().map(moved));
        self.tokens.extend(later.tokens);
        self.deleted.extend(later.deleted);
        self.deleted_bytes += later.deleted_bytes;
    }

    pub(crate) fn finish(mut self) -> Arc<ChangeList> {
        self.shards.shrink_to_fit();
        self.tokens.shrink_to_fit();
        self.deleted.shrink_to_fit();
        self.deleted.sort_unstable();
        Arc::new(self)
    }

    fn bytes(&self) -> usize {
        size_of::<ChangeList>()
            + size_of_val(&*self.shards)
            + size_of_val(&*self.tokens)
            + self.deleted_bytes
    }
}

/// The latest lists, newest first.
#[derive(Clone, Debug, Default)]
pub struct ChangeLists(VecDeque<Arc<ChangeList>>);

impl ChangeLists {
    /// Bounds the work of a search, where checkpoints are small.
    const MOST: usize = 64;

    /// These and a newer one, less the oldest that do not fit.
    pub fn with(&self, newest: Arc<ChangeList>, most_bytes: usize) -> ChangeLists {
        let mut bytes = 0;
        let all = [&newest].into_iter().chain(&self.0).take(Self::MOST);
        let fitting = all.take_while(|list| {
            bytes += list.bytes();
            bytes <= most_bytes
        });
        ChangeLists(fitting.cloned().collect())
    }

    /// Whether they show that `token` had no change with a version in `after + 1..=through`.
    fn is_quiet(&self, slot: Slot, token: Token, after: u64, through: u64) -> bool {
        self.reach(slot, after, through, |tokens, _| tokens.binary_search(&token).is_err())
    }

    /// Whether they cover those versions. `visit` is given each list's tokens, and whether any key was
    /// deleted, and can end the search by returning false.
    pub(crate) fn reach(
        &self,
        slot: Slot,
        after: u64,
        through: u64,
        mut visit: impl FnMut(&[Token], bool) -> bool,
    ) -> bool {
        self.cover(slot, after, through, |list, Listed { tokens, has_deletes, .. }| {
            visit(&list.tokens[tokens.start as usize..tokens.end as usize], *has_deletes)
        })
    }

    fn cover<'a>(
        &'a self,
        slot: Slot,
        after: u64,
        mut through: u64,
        mut visit: impl FnMut(&'a ChangeList, &Listed) -> bool,
    ) -> bool {
        for list in &self.0 {
            if through <= after {
                break;
            }
            let Ok(at) = list.shards.binary_search_by_key(&slot, |it| it.slot) else { continue };
            let listed @ Listed { counters, .. } = &list.shards[at];
            if counters.end > through {
                continue;
            }
            if counters.end < through || !visit(list, listed) {
                return false;
            }
            through = counters.start;
        }
        through <= after
    }
}

impl Shard {
    /// The last version or position handed out. A blank shard says 0 in any epoch, since a restore
    /// may yet give it records from below that epoch's start.
    pub fn counter(&self) -> u64 {
        if self.header.is_blank() { 0 } else { self.header.counter }
    }

    /// All of a log's records after a position, with its markers, if memory has them and they are few.
    /// Unless it `may_copy`, that means none. If any has been restored since, only a read can tell which are wanted.
    pub fn recent_records(
        &self,
        partition: &[u8],
        log: &[u8],
        after: u64,
        may_copy: bool,
        lists: &ChangeLists,
        view: &Arc<dyn View>,
    ) -> Result<Option<LogPage>, Error> {
        const FEW: u32 = 100;
        let partition = self.served(partition)?;
        // Only a read of the log can tell whether that passes over anything.
        if self.header.is_in_a_gap(after.saturating_add(1)) {
            return Ok(None);
        }
        self.header.check_cursor(after.saturating_add(1), self.header.counter + 1)?;
        if after >= self.counter() {
            return Ok(Some(LogPage::default()));
        }
        if !self.is_stored_quiet(partition, after, lists) {
            return Ok(None);
        }
        let log = partition.log(log);
        let newest = self.buffered_records(&log).and_then(|mut records| records.next());
        if !may_copy && newest.is_some_and(|it| it.position > after) {
            return Ok(None);
        }
        if self.may_have_restored_since(after) {
            let records = self.buffered_records(&log).into_iter().flatten();
            let mut new = records.take_while(|it| it.position > after).take(FEW as usize);
            let state = self.buffered_log_state(partition, &log);
            if new.any(|it| it.shown < it.position)
                || state.is_some_and(|it| it.restored_at > 0 && it.version >= after)
            {
                return Ok(None);
            }
        }
        let from = after.max(self.stored_counter).saturating_add(1);
        Ok(self.read_buffered(partition, log, from, FEW, view).filter(|page| !page.more))
    }

    /// Whether any log may have been given records after that version which are shown below it.
    fn may_have_restored_since(&self, version: u64) -> bool {
        self.header.last_restored() > version
    }

    /// Whether a follower that has had every change up to `through` may yet lack records that are shown below that.
    /// They may have been restored since, or `through` may be of a lost history that had skipped further than this one.
    pub fn may_have_records_unseen_at(&self, through: u64) -> bool {
        self.may_have_restored_since(through) || self.header.was_lost(through.saturating_add(1))
    }

    /// For a watch of a key or a prefix that has had every change up to `after`.
    pub fn watch_lacks(
        &self,
        partition: &[u8],
        (target, name): (Target, &[u8]),
        after: Option<u64>,
        lists: &ChangeLists,
    ) -> Result<Lacks, Error> {
        let (partition, counter) = (self.served(partition)?, self.header.counter);
        let is_recent = |&it: &u64| self.header.came_from(it) && counter - it < LONGEST_QUIET;
        // The watch may have had events beyond its cursor, from writes that a return to copies has undone.
        let after = after.filter(|_| !self.header.owes_a_skip());
        // Expiry writes nothing.
        let after = after.filter(|it| is_recent(it) && !self.header.may_have_had_ttl(name, *it));
        let Some(after) = after else { return Ok(Lacks::State) };
        let key = partition.item(name);
        let is_buffered_quiet = after == counter
            || self.stored_counter == counter
            || target == Target::Key
                && match self.buffered_item(&key) {
                    None => true,
                    Some(None) => false,
                    Some(Some(it)) => StoredItem::decode(it).is_ok_and(|it| it.version <= after),
                };
        if is_buffered_quiet && self.is_stored_quiet(partition, after, lists) {
            return Ok(Lacks::Nothing);
        } else if target == Target::Key || self.header.last_drop > after {
            return Ok(Lacks::State);
        }
        let Some(deleted) = self.deleted_since(&key, after, lists) else { return Ok(Lacks::State) };
        let name_of = |it: &[u8]| Bytes::copy_from_slice(&it[key.len() - name.len()..]);
        Ok(Lacks::Changes { deleted: deleted.into_iter().map(name_of).collect() })
    }

    /// At least the engine's keys that begin with `prefix` and were deleted after that version, if memory has them all.
    fn deleted_since<'a>(
        &'a self,
        prefix: &[u8],
        after: u64,
        lists: &'a ChangeLists,
    ) -> Option<BTreeSet<&'a [u8]>> {
        let mut deleted = BTreeSet::new();
        for buffer in self.buffers() {
            deleted.extend(buffer.deleted_keys()?.filter(|it| it.starts_with(prefix)));
        }
        let is_covered = lists.cover(self.slot, after, self.stored_counter, |list, listed| {
            let from_prefix = &list.deleted[list.deleted.partition_point(|it| **it < *prefix)..];
            let keys = from_prefix.iter().map(|it| &**it).take_while(|it| it.starts_with(prefix));
            deleted.extend(keys.take(MOST_MISSED_DELETES + 1));
            listed.lists_deletes && deleted.len() <= MOST_MISSED_DELETES
        });
        (is_covered && deleted.len() <= MOST_MISSED_DELETES).then_some(deleted)
    }

    fn served<'a>(&self, partition: &'a [u8]) -> Result<Partition<'a>, Error> {
        let partition = Partition::new(self.slot, partition);
        self.check_serving()?;
        self.check_owns(partition.token).map(|()| partition)
    }

    /// Whether the engine is known to have nothing of the partition that is newer than `after`.
    fn is_stored_quiet(&self, partition: Partition, after: u64, lists: &ChangeLists) -> bool {
        self.stored_counter.saturating_sub(after) < LONGEST_QUIET
            && lists.is_quiet(self.slot, partition.token, after, self.stored_counter)
    }
}
