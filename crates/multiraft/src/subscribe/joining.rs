//! A subscription on its way to being live, and the reads that take it there.
//!
//! A log reads until memory has the rest, and only then is registered. A watch is registered first,
//! and reads its state afterwards. Every change up to a page's moment has arrived before the page,
//! so a key that has had none since it was registered is as the page has it.

use std::collections::BTreeSet;

use bytes::Bytes;
use flotilla_shard::Lacks;
use flotilla_types::limits::PAGE_ITEMS;
use flotilla_types::{
    Answer, Cursor, Event, Item, LogRange, Moment, Query, ShardId, Start, Subscription, Target,
};

use super::backlog::EVENT_BYTES;
use super::resumed::Resumed;

/// Small enough to count as a short read, and to keep little for a client that stops reading.
const PAGE_RECORDS: u32 = 100;
const OVERHEAD_BYTES: usize = 64;
/// A watch that has seen more change while it reads its state is too slow.
const MOST_CHANGED_BYTES: usize = 4 << 20;

pub(super) struct Joining {
    pub wanted: Subscription,
    pub shard: ShardId,
    /// The host has yet to answer its add.
    pub is_asked: bool,
    pub is_cancelled: bool,
    /// The shard's counter before the reads began.
    pub through: u64,
    /// By then, its log may have been given records that lie below its cursor's `through`.
    pub may_be_restored: bool,
    /// Since when every attempt has been refused as overloaded.
    pub refused_since: Moment,
    /// Since its first ask, or the last page that took it further. It is by the session's own clock.
    pub unserved_since: Moment,
    /// The most that its next read asks for.
    pub page_items: u32,
    /// Only for a watch that is registered.
    pub state: Option<Box<StateRead>>,
}

#[derive(Default)]
pub(super) struct StateRead {
    /// Where the next page begins, unless it is the first.
    next: Option<Bytes>,
    changed: BTreeSet<Bytes>,
    dropped: Vec<Bytes>,
    bytes: usize,
    /// Unless it is to get its whole state.
    resumed: Option<Resumed>,
}

impl StateRead {
    pub fn new(lacks: Lacks, start: Start) -> StateRead {
        let Lacks::Changes { deleted } = lacks else { return StateRead::default() };
        let bytes = deleted.iter().map(|it| OVERHEAD_BYTES + it.len()).sum();
        let after = start.through().expect("without a cursor it lacks its state");
        StateRead { bytes, resumed: Some(Resumed::new(after, deleted)), ..StateRead::default() }
    }

    pub fn is_too_far_behind(&self) -> bool {
        self.resumed.as_ref().is_some_and(Resumed::is_too_far_behind)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_too_slow(&self) -> bool {
        self.bytes > MOST_CHANGED_BYTES
    }

    /// Returns the bytes that it has taken for it.
    pub fn note(&mut self, event: &Event) -> usize {
        let name = match event {
            Event::Item(item) => self.changed.insert(item.key.clone()).then_some(&item.key),
            Event::Absent(key) => self.changed.insert(key.clone()).then_some(key),
            Event::AbsentPrefix(prefix) => {
                self.dropped.push(prefix.clone());
                Some(prefix)
            }
            _ => None,
        };
        let bytes = name.map_or(0, |name| OVERHEAD_BYTES + name.len());
        self.bytes += bytes;
        bytes
    }

    fn is_unchanged(&self, key: &Bytes) -> bool {
        !self.changed.contains(key) && !self.dropped.iter().any(|prefix| key.starts_with(prefix))
    }
}

impl Joining {
    pub fn new(wanted: Subscription, shard: ShardId) -> Joining {
        let refused_since = Moment::NEVER;
        Joining {
            wanted,
            shard,
            is_asked: false,
            is_cancelled: false,
            through: 0,
            may_be_restored: false,
            refused_since,
            unserved_since: Moment::NEVER,
            page_items: PAGE_ITEMS,
            state: None,
        }
    }

    pub fn is_follow(&self) -> bool {
        matches!(self.wanted.target, Target::Log { .. })
    }

    pub fn name_bytes(&self) -> usize {
        self.wanted.partition.len() + self.wanted.name.len()
    }

    /// Whether one read can serve both, and would leave them equal.
    pub fn is_abreast_of(&self, other: &Joining) -> bool {
        self.state.is_none() && self.through == other.through && self.wanted == other.wanted
    }

    pub fn query(&self) -> Query {
        let Subscription { partition, name, target, start } = self.wanted.clone();
        let range = LogRange::From(start.position());
        let limit = PAGE_RECORDS.min(self.page_items);
        match target {
            Target::Log { edits: false } => Query::Read { partition, log: name, range, limit },
            Target::Log { edits } => Query::ReadLog { partition, log: name, range, limit, edits },
            Target::Key => Query::Get { partition, key: name },
            Target::Prefix => {
                let next = self.state.as_ref().and_then(|it| it.next.clone());
                let end = flotilla_types::prefix_end(&name);
                Query::Scan { partition, start: next.unwrap_or(name), end, limit: self.page_items }
            }
        }
    }

    /// Shortens a page to `most_bytes`, or to one item, and has the next read ask for about as much.
    pub fn fit(&mut self, answer: &mut Answer, most_bytes: usize) {
        match answer {
            Answer::Log(page) => {
                let sizes = page.records.iter().map(|it| EVENT_BYTES + it.value.len());
                let count = self.count_that_fit(sizes, most_bytes);
                page.more |= count < page.records.len();
                page.records.truncate(count);
            }
            Answer::Scan(page) => {
                let resumed = self.state.as_ref().and_then(|it| it.resumed.as_ref());
                let size_of = |it: &Item| match resumed.is_none_or(|resumed| resumed.lacks(it)) {
                    true => EVENT_BYTES + it.key.len() + it.value.len(),
                    false => 1,
                };
                let sizes = Vec::from_iter(page.items.iter().map(size_of));
                let count = self.count_that_fit(sizes.into_iter(), most_bytes);
                page.next = page.items.drain(count..).next().map(|it| it.key).or(page.next.take());
            }
            Answer::Item(_) | Answer::Names(_) => {}
        }
    }

    fn count_that_fit(&mut self, sizes: impl Iterator<Item = usize>, most_bytes: usize) -> usize {
        let (mut count, mut bytes) = (0, 0);
        for size in sizes {
            if count > 0 && bytes + size > most_bytes {
                break;
            }
            (count, bytes) = (count + 1, bytes + size);
        }
        if let Some(items) = (count * most_bytes).checked_div(bytes) {
            self.page_items = items.clamp(1, PAGE_ITEMS as usize) as u32;
        }
        count
    }

    /// Turns the answer to its query into events. Returns whether it has more to read.
    pub fn on_answer(&mut self, answer: Answer, mut deliver: impl FnMut(Event)) -> bool {
        match (answer, &mut self.state) {
            (Answer::Log(page), None) => {
                // The read began at its last record, and so may show a trim that cost it nothing.
                let had = self.wanted.start.through().filter(|_| !self.may_be_restored);
                let is_news = |mark: &u64| Some(mark - 1) > had;
                let trimmed = page.trimmed_before.filter(is_news).map(Event::TrimmedBefore);
                for event in trimmed.into_iter().chain(page.records.into_iter().map(Event::Record))
                {
                    self.wanted.start.pass(&event, Cursor::default());
                    deliver(event);
                }
                if !page.more {
                    self.wanted.start.raise(Cursor { through: self.through, ..Cursor::default() });
                }
                page.more
            }
            (Answer::Item(item), Some(state)) => {
                if state.is_unchanged(&self.wanted.name) {
                    deliver(
                        item.map_or_else(|| Event::Absent(self.wanted.name.clone()), Event::Item),
                    );
                }
                false
            }
            (Answer::Scan(page), Some(state)) => {
                state.next.clone_from(&page.next);
                if let Some(mut resumed) = state.resumed.take() {
                    resumed
                        .difference(page, |key| state.is_unchanged(key))
                        .into_iter()
                        .for_each(deliver);
                    state.resumed = Some(resumed);
                } else {
                    let unchanged = page.items.into_iter().filter(|it| state.is_unchanged(&it.key));
                    unchanged.map(Event::Item).for_each(deliver);
                }
                state.next.is_some()
            }
            _ => unreachable!("an answer is of its query's kind"),
        }
    }
}
