//! The events that wait for one stream's client, and the rule for giving up on them.
//!
//! An event is *discarded* if it finds no room, or if it is a record that has waited too long or has
//! since been edited. Its subscription then ends, and loses all else that it has here, so what it has been
//! given is always a prefix of its events.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use flotilla_types::{Error, Event, Limit, Moment};

use crate::Map;

/// No record is kept waiting for longer. A watch's events may be, since they end at the latest anyway.
pub const LONGEST_WAIT: Duration = Duration::from_millis(500);
const MOST_BYTES: usize = 16 << 20;
/// A stream has this much however short of room its node is.
const LEAST_BYTES: usize = 8 << 10;
const TOO_SLOW: Error = Error::Overloaded(Limit::Buffers);

#[derive(Default)]
pub(super) struct Backlog {
    queue: VecDeque<Entry>,
    /// Of the changes in it. Other events are bounded by the number of subscriptions.
    bytes: usize,
    /// Subscriptions whose events are skipped, until the last is past.
    ended: Map<u64, ()>,
    /// Ids and positions of the records that were edited since the queue was last empty.
    edited: BTreeSet<(u64, u64)>,
    /// Those that have been ended here, of which the host has yet to be told.
    pub discarded: Vec<u64>,
}

struct Entry {
    id: u64,
    since: Moment,
    /// `None` follows the last that can come for `id`.
    event: Option<Event>,
}

/// What an event is counted as.
pub(super) fn weight(event: &Event) -> usize {
    size_of::<Entry>() + event.bytes()
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn longest_wait(&self, now: Moment) -> Duration {
        self.queue.front().map_or(Duration::ZERO, |first| now - first.since.min(now))
    }

    #[inline]
    pub fn has_ended(&self, id: u64) -> bool {
        self.ended.contains_key(&id)
    }

    /// For a registered subscription. `most_bytes` is what the node has room for here.
    #[inline]
    pub fn push(&mut self, id: u64, event: Event, now: Moment, most_bytes: usize) {
        if self.has_ended(id) {
            return;
        }
        if event.is_change() {
            let bytes = self.bytes + weight(&event);
            if bytes > most_bytes.clamp(LEAST_BYTES, MOST_BYTES) {
                return self.end(id, TOO_SLOW);
            }
            self.bytes = bytes;
        }
        self.queue.push_back(Entry { id, since: now, event: Some(event) });
    }

    pub fn note_edit(&mut self, id: u64, position: u64) {
        if self.bytes > 0 && !self.has_ended(id) {
            match self.edited.len() < MOST_BYTES / 256 {
                true => _ = self.edited.insert((id, position)),
                false => self.end(id, TOO_SLOW),
            }
        }
    }

    /// Ends a registered subscription, which the host must then cancel.
    pub fn end(&mut self, id: u64, error: Error) {
        if self.ended.insert(id, ()).is_none() {
            self.discarded.push(id);
            self.refuse(id, error);
        }
    }

    /// The host has let go of a subscription. No edit would be noticed now, so its events go too.
    pub fn on_left(&mut self, id: u64, error: Option<Error>) {
        if let (None, Some(error)) = (self.ended.insert(id, ()), error) {
            self.refuse(id, error);
        }
        self.queue.push_back(Entry { id, since: Moment::NEVER, event: None });
    }

    /// Gives back the room of events that will be skipped, unless finding them would take long.
    pub fn free_discarded(&mut self) {
        if self.queue.len() <= 1024 {
            self.queue.retain(|Entry { id, event, .. }| {
                let freed =
                    event.as_ref().filter(|it| it.is_change() && self.ended.contains_key(id));
                freed.inspect(|event| self.bytes -= weight(event)).is_none()
            });
        }
    }

    /// Ends a subscription that is not registered, and so has nothing here.
    pub fn refuse(&mut self, id: u64, error: Error) {
        self.queue.push_back(Entry { id, since: Moment::NEVER, event: Some(Event::Ended(error)) });
    }

    #[inline]
    pub fn pop(&mut self, now: Moment) -> Option<(u64, Event)> {
        while let Some(Entry { id, since, event }) = self.queue.pop_front() {
            let Some(event) = event else {
                self.ended.remove(&id);
                continue;
            };
            self.bytes -= if event.is_change() { weight(&event) } else { 0 };
            if let Event::Record(record) = &event
                && (now > since + LONGEST_WAIT || self.edited.contains(&(id, record.position)))
            {
                self.end(id, TOO_SLOW);
            } else if matches!(event, Event::Ended(_)) || !self.has_ended(id) {
                return Some((id, event));
            }
        }
        self.edited.clear();
        self.queue.shrink_to(4);
        self.ended.shrink_to_fit();
        None
    }
}
