//! What waits for a consumer from one shard: changes and pages, in the order of their moments.
//!
//! A page keeps its place while it is read. So the consumer is given each change before or after
//! a page just as the shard made it, and is never taken back to an earlier state.

use std::collections::VecDeque;

use bytes::Bytes;
use flotilla_shard::feed::{Page, Position, Stored};
use flotilla_types::feed::{Change, Kind};
use flotilla_types::{Moment, PackedChanges, limits};

use crate::Map;

/// Only a page is allowed to overfill a delivery, and only so far. One more change, the positions and the
/// shards that have ended must fit in the reply too.
const LARGEST_DELIVERY_BYTES: usize = limits::REPLY_BYTES / 2;

#[derive(Default)]
pub(super) struct Queue {
    /// Each with when it came.
    entries: VecDeque<(Moment, Entry)>,
    has_edits: bool,
    /// It has one at most, read or not.
    has_page: bool,
}

enum Entry {
    Change(Change, Stored),
    /// Every change up to this counter has come before.
    Progress(u64),
    /// With the serial of its ask.
    Unread(u64),
    /// With the bytes that it is counted as.
    Page(Box<Page>, usize),
}

/// What all of a stream's queues hold.
#[derive(Default)]
pub(super) struct Held {
    pub change_bytes: usize,
    pub page_bytes: usize,
}

/// The changes of one delivery.
#[derive(Default)]
pub(super) struct Batch {
    pub changes: PackedChanges,
    pub bytes: usize,
    pub tells_missed: bool,
}

#[derive(Default)]
pub(super) struct Taken {
    pub has_moved: bool,
    pub ends_a_page: bool,
}

impl Queue {
    /// When the first entry came, if that can be taken.
    pub fn ready_since(&self) -> Option<Moment> {
        self.entries.front().filter(|it| !matches!(it.1, Entry::Unread(_))).map(|it| it.0)
    }

    pub fn has_page(&self) -> bool {
        self.has_page
    }

    #[inline]
    pub fn push_change(&mut self, change: Change, stored: Stored, now: Moment, held: &mut Held) {
        self.has_edits |= matches!(change.kind, Kind::Erased | Kind::Replaced);
        held.change_bytes += change.bytes();
        self.push(Entry::Change(change, stored), now);
    }

    pub fn push_progress(&mut self, counter: u64, now: Moment) {
        match self.entries.back_mut() {
            Some((_, Entry::Change(_, Stored { counter: last, .. }) | Entry::Progress(last))) => {
                *last = counter
            }
            _ => self.push(Entry::Progress(counter), now),
        }
    }

    pub fn push_unread(&mut self, serial: u64, now: Moment) {
        self.has_page = true;
        self.push(Entry::Unread(serial), now);
    }

    /// With many shards, most queues never have a second entry.
    #[inline]
    fn push(&mut self, entry: Entry, now: Moment) {
        self.entries.reserve_exact(usize::from(self.entries.is_empty()));
        self.entries.push_back((now, entry));
    }

    /// Puts a page in its place, or with `None` gives that place up. False if it has none.
    pub fn fill(&mut self, serial: u64, page: Option<Page>, held: &mut Held) -> bool {
        let is_its = |it: &(_, Entry)| matches!(it.1, Entry::Unread(unread) if unread == serial);
        let Some(at) = self.entries.iter().position(is_its) else { return false };
        self.has_page = page.is_some();
        let Some(page) = page else { return self.entries.remove(at).is_some() };
        let bytes = size_of::<Page>() + page.changes.iter().map(|it| it.bytes()).sum::<usize>();
        held.page_bytes += bytes;
        self.entries[at].1 = Entry::Page(page.into(), bytes);
        true
    }

    pub fn clear(&mut self, held: &mut Held) {
        for (_, entry) in std::mem::take(self).entries {
            match entry {
                Entry::Change(change, _) => held.change_bytes -= change.bytes(),
                Entry::Page(_, bytes) => held.page_bytes -= bytes,
                Entry::Progress(_) | Entry::Unread(_) => {}
            }
        }
    }

    /// Moves entries to `batch` until that has `most_bytes`, and `position` past them.
    #[inline]
    pub fn take(
        &mut self,
        position: &mut Position,
        batch: &mut Batch,
        most_bytes: usize,
        held: &mut Held,
    ) -> Taken {
        let (mut taken, edits) = (Taken::default(), self.has_edits.then(|| self.edits()));
        let push = |batch: &mut Batch, mut change: Change, entries_after: usize| {
            edits.iter().for_each(|edits| edit(&mut change, entries_after, edits));
            batch.bytes += change.bytes();
            batch.changes.push(&change);
        };
        while batch.bytes < most_bytes && self.ready_since().is_some() {
            match self.entries.pop_front().expect("it is ready") {
                (_, Entry::Change(change, stored)) => {
                    held.change_bytes -= change.bytes();
                    if batch.tells_missed && position.may_miss_by(&change, stored) {
                        push(batch, Change { kind: Kind::Missed, ..change.clone() }, 0);
                    }
                    if position.wants(&change) {
                        push(batch, change, self.entries.len());
                    }
                    position.raise(stored.counter);
                    taken.has_moved = true;
                }
                (_, Entry::Progress(counter)) => taken.has_moved |= position.raise(counter),
                (since, Entry::Page(mut page, bytes)) => {
                    let changes = std::mem::take(&mut page.changes);
                    if edits.is_none() && batch.bytes + bytes <= LARGEST_DELIVERY_BYTES {
                        batch.bytes += bytes - size_of::<Page>();
                        batch.changes.append(changes);
                    } else {
                        for change in changes.unpack() {
                            match batch.bytes < LARGEST_DELIVERY_BYTES {
                                true => push(batch, change, self.entries.len()),
                                false => page.changes.push(&change),
                            }
                        }
                    }
                    taken.has_moved = true;
                    if !page.changes.is_empty() {
                        position.may_have_more();
                        self.entries.push_front((since, Entry::Page(page, bytes)));
                        break;
                    }
                    held.page_bytes -= bytes;
                    (*position, taken.ends_a_page, self.has_page) = (page.position, true, false);
                }
                (_, Entry::Unread(_)) => unreachable!("it is not ready"),
            }
        }
        if self.entries.is_empty() {
            *self = Queue::default();
        }
        taken
    }

    fn edits(&self) -> Edits {
        let newest_first = self.entries.iter().rev().enumerate();
        let edits = newest_first.filter_map(|(entries_after, (_, entry))| match entry {
            Entry::Change(it @ Change { kind: Kind::Erased | Kind::Replaced, .. }, _) => {
                Some((record_of(it), (entries_after, it.clone())))
            }
            _ => None,
        });
        edits.rev().collect()
    }
}

/// The last edit of each record, with how many entries follow it.
type Edits = Map<(Bytes, Bytes, u64), (usize, Change)>;

/// Logs that were restored may share positions.
fn record_of(change: &Change) -> (Bytes, Bytes, u64) {
    (change.partition.clone(), change.name.clone(), change.version)
}

/// Bytes that were erased or replaced while they waited are not sent. Those that come after the edit were restored.
fn edit(change: &mut Change, entries_after: usize, edits: &Edits) {
    if matches!(change.kind, Kind::Record(_) | Kind::Replaced)
        && let Some((_, edit)) = edits.get(&record_of(change)).filter(|it| it.0 < entries_after)
    {
        change.value = edit.value.clone();
        if edit.kind == Kind::Erased {
            change.kind = Kind::Erased;
        }
    }
}

#[cfg(test)]
mod tests {
    use flotilla_types::{ShardId, WallTime};

    use super::*;

    #[test]
    fn an_erasure_blanks_neither_another_rooms_record_at_its_position_nor_one_that_is_restored_later()
     {
        let record = Kind::Record(WallTime(1));
        let (mut queue, mut held, mut batch) = <(Queue, Held, Batch)>::default();
        for (room, kind) in
            [("room", &record), ("copy", &record), ("room", &Kind::Erased), ("room", &record)]
        {
            let change = Change { partition: room.into(), version: 5, ..kind.clone().into() };
            queue.push_change(change, Stored { counter: 9, mark: 9 }, Moment(0), &mut held);
        }
        queue.take(
            &mut Position::decode(ShardId(0), &[]).unwrap(),
            &mut batch,
            usize::MAX,
            &mut held,
        );
        let kinds = Vec::from_iter(batch.changes.unpack().map(|it| it.kind));
        assert_eq!(kinds, [Kind::Erased, record.clone(), Kind::Erased, record]);
    }
}
