//! A watch of a prefix that goes on from its cursor. It reads its state as any other does, but passes on only
//! what differs from what its client has.

use std::collections::VecDeque;

use bytes::Bytes;
use flotilla_types::{Event, Item, ScanPage};

/// Clients pause a subscription that has 4 MiB unread, unless a reset has told them that a whole state follows.
/// A difference of that size would then begin again for ever.
const MOST_BYTES: usize = 1 << 20;
/// About the most that a client counts for an event, besides its bytes.
const EVENT_BYTES: usize = 256;
/// After so many pages with no difference, a key is repeated to show that the watch is being served.
const QUIET_PAGES: u32 = 8;

pub(super) struct Resumed {
    /// The client has every change up to this version.
    after: u64,
    /// In order, from the next page on. Each may have been deleted since then, and no other has.
    deleted: VecDeque<Bytes>,
    given_bytes: usize,
    quiet_pages: u32,
}

impl Resumed {
    pub fn new(after: u64, deleted: Vec<Bytes>) -> Resumed {
        Resumed { after, deleted: deleted.into(), given_bytes: 0, quiet_pages: 0 }
    }

    pub fn lacks(&self, item: &Item) -> bool {
        item.version > self.after
    }

    /// Its client had better get the whole state.
    pub fn is_too_far_behind(&self) -> bool {
        self.given_bytes > MOST_BYTES
    }

    /// What the client lacks of a page, among the keys of which the page `is_current`.
    pub fn difference(
        &mut self,
        page: ScanPage,
        is_current: impl Fn(&Bytes) -> bool,
    ) -> Vec<Event> {
        let is_in_page = |key: &mut Bytes| page.next.as_ref().is_none_or(|next| *key < next);
        let is_absent = |key: &Bytes| page.items.binary_search_by(|it| it.key.cmp(key)).is_err();
        let deleted = std::iter::from_fn(|| self.deleted.pop_front_if(is_in_page));
        let absent = deleted.filter(|key| is_absent(key) && is_current(key));
        let mut events = Vec::from_iter(absent.map(Event::Absent));
        let current = page.items.into_iter().filter(|it| is_current(&it.key));
        let (new, had): (Vec<_>, Vec<_>) = current.partition(|it| self.lacks(it));
        events.extend(new.into_iter().map(Event::Item));
        self.quiet_pages = if events.is_empty() { self.quiet_pages + 1 } else { 0 };
        if self.quiet_pages >= QUIET_PAGES && page.next.is_some() {
            events.extend(had.into_iter().min_by_key(|it| it.value.len()).map(Event::Item));
            self.quiet_pages = 0;
        }
        self.given_bytes += events.iter().map(|it| EVENT_BYTES + it.bytes()).sum::<usize>();
        events
    }
}
