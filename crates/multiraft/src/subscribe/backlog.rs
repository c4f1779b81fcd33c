//! The events that wait for one stream's client, and the rule for giving up on them.
//!
//! An event is *discarded* if it finds no room, or if it is a record that has waited too long or has
//! since been edited. Its subscription then ends, and loses all else that it has here, so what it has been
//! given is always a prefix of its events.
//!
//! Events leave in the order in which they came, until the watches fall behind. Then those of follows go first.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use flotilla_types::{Error, Event, Limit, Moment};
use smallvec::smallvec;

use super::Audience;
use crate::Map;

/// No record is kept waiting for longer. A watch's events may be, since they end at the latest anyway.
pub const LONGEST_WAIT: Duration = Duration::from_millis(500);
/// Watches whose first event has waited this long are behind.
const LAG: Duration = Duration::from_millis(100);
const MOST_BYTES: usize = 16 << 20;
/// A stream has this much however short of room its node is.
const LEAST_BYTES: usize = 8 << 10;
pub(super) const EVENT_BYTES: usize = size_of::<(u64, Moment, Event)>();
const ID_BYTES: usize = size_of::<u64>();
pub(super) const TOO_SLOW: Error = Error::Overloaded(Limit::Buffers);

#[derive(Default)]
pub(super) struct Backlog {
    /// Also any subscription's end, which has nothing to wait for, since its earlier events are skipped.
    of_follows: VecDeque<Entry>,
    of_watches: VecDeque<Entry>,
    last_number: u64,
    /// Of the changes in them. Other events are bounded by the number of subscriptions.
    bytes: usize,
    /// Subscriptions whose events are skipped, until the last is past.
    ended: Map<u64, ()>,
    /// Ids and positions of the records that were edited since the queue was last empty.
    edited: BTreeSet<(u64, u64)>,
    /// Those that have been ended here, of which the host has yet to be told.
    pub discarded: Vec<u64>,
}

#[derive(Clone, Copy)]
pub(super) enum Lane {
    Follows,
    Watches,
}

struct Entry {
    number: u64,
    audience: Audience,
    since: Moment,
    /// `None` follows the last that can come for its one subscription.
    event: Option<Event>,
}

/// What an event for one subscription is counted as.
pub fn weight(event: &Event) -> usize {
    EVENT_BYTES + event.bytes()
}

fn held_bytes(audience: &Audience, event: &Event) -> usize {
    if event.is_change() { weight(event) + ID_BYTES * (audience.len() - 1) } else { 0 }
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.of_follows.is_empty() && self.of_watches.is_empty()
    }

    pub fn has(&self, lane: Lane) -> bool {
        match lane {
            Lane::Follows => !self.of_follows.is_empty(),
            Lane::Watches => !self.of_watches.is_empty(),
        }
    }

    #[inline]
    fn queue(&mut self, lane: Lane) -> &mut VecDeque<Entry> {
        match lane {
            Lane::Follows => &mut self.of_follows,
            Lane::Watches => &mut self.of_watches,
        }
    }

    #[inline]
    fn enqueue(&mut self, lane: Lane, audience: Audience, since: Moment, event: Option<Event>) {
        self.last_number += 1;
        let number = self.last_number;
        self.queue(lane).push_back(Entry { number, audience, since, event });
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn longest_wait(&self, now: Moment) -> Duration {
        let firsts = [&self.of_follows, &self.of_watches].into_iter().filter_map(VecDeque::front);
        now - firsts.map(|it| it.since).fold(now, Moment::min)
    }

    #[inline]
    pub fn has_ended(&self, id: u64) -> bool {
        self.ended.contains_key(&id)
    }

    /// For registered subscriptions. `most_bytes` is what the node has room for here.
    #[inline]
    pub fn push(
        &mut self,
        lane: Lane,
        mut audience: Audience,
        event: Event,
        now: Moment,
        most_bytes: usize,
    ) {
        if !self.ended.is_empty() {
            audience.retain(|id| !self.has_ended(*id));
        }
        if audience.is_empty() {
            return;
        }
        let bytes = self.bytes + held_bytes(&audience, &event);
        if event.is_change() && bytes > most_bytes.clamp(LEAST_BYTES, MOST_BYTES) {
            return audience.into_iter().for_each(|id| self.end(id, TOO_SLOW));
        }
        self.bytes = bytes;
        self.enqueue(lane, audience, now, Some(event));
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
        // In this lane it overtakes nothing.
        self.enqueue(Lane::Watches, smallvec![id], Moment::NEVER, None);
    }

    /// Gives back the room of events that will be skipped, unless finding them would take long.
    pub fn free_discarded(&mut self) {
        let queues = [&mut self.of_follows, &mut self.of_watches];
        for queue in queues.into_iter().filter(|it| it.len() <= 1024) {
            queue.retain(|Entry { audience, event, .. }| {
                let is_unwanted = audience.iter().all(|id| self.ended.contains_key(id));
                let freed = event.as_ref().filter(|it| it.is_change() && is_unwanted);
                freed.inspect(|event| self.bytes -= held_bytes(audience, event)).is_none()
            });
        }
    }

    /// Ends a subscription that is not registered, and so has nothing here.
    pub fn refuse(&mut self, id: u64, error: Error) {
        self.enqueue(Lane::Follows, smallvec![id], Moment::NEVER, Some(Event::Ended(error)));
    }

    #[inline]
    fn next_lane(&self, now: Moment, holds_watches: bool) -> Lane {
        let goes_first = |it: &Entry| {
            let is_behind = now - it.since.min(now) > LAG;
            self.of_follows.front().is_none_or(|other| it.number < other.number && !is_behind)
        };
        match !holds_watches && self.of_watches.front().is_some_and(goes_first) {
            true => Lane::Watches,
            false => Lane::Follows,
        }
    }

    /// The next event, for as many of its subscriptions as could each be sent a copy in `room_bytes`, or for one.
    #[inline]
    pub fn pop(
        &mut self,
        now: Moment,
        room_bytes: usize,
        holds_watches: bool,
    ) -> Option<(Audience, Event)> {
        while let lane = self.next_lane(now, holds_watches)
            && let Some(Entry { number, mut audience, since, event }) = self.queue(lane).pop_front()
        {
            let Some(event) = event else {
                self.ended.remove(&audience[0]);
                continue;
            };
            self.bytes -= held_bytes(&audience, &event);
            if let Event::Record(record) = &event
                && (now > since + LONGEST_WAIT || !self.edited.is_empty())
            {
                for &id in &audience {
                    if now > since + LONGEST_WAIT || self.edited.contains(&(id, record.position)) {
                        self.end(id, TOO_SLOW);
                    }
                }
            }
            if !self.ended.is_empty() && !matches!(event, Event::Ended(_)) {
                audience.retain(|id| !self.has_ended(*id));
            }
            let most = (room_bytes / weight(&event)).max(1);
            if audience.len() > most {
                let rest = Audience::from_iter(audience.drain(most..));
                self.bytes += held_bytes(&rest, &event);
                let event = Some(event.clone());
                self.queue(lane).push_front(Entry { number, audience: rest, since, event });
            }
            if !audience.is_empty() {
                return Some((audience, event));
            }
        }
        self.edited.clear();
        self.of_follows.shrink_to(4);
        self.of_watches.shrink_to(4);
        self.ended.shrink_to_fit();
        None
    }
}
