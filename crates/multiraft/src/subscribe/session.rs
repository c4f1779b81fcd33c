//! One stream's subscriptions, between the host and the client.
//!
//! A live subscription takes no memory here. Work is started only when the client could take its
//! result, so one that stops reading costs nothing but its backlog.
//!
//! Invariant: progress is delivered only when the backlog is empty. So it never passes an event that
//! it covers, nor the end of a subscription that lost one.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use flotilla_shard::Lacks;
use flotilla_types::{
    Answer, Error, Event, Limit, Moment, Query, ShardId, ShardTime, Subscription, Target,
};
use smallvec::smallvec;

use super::backlog::{Backlog, Lane, TOO_SLOW, weight};
use super::expiries::Expiries;
use super::joining::{Joining, StateRead};
use super::turns::Turn;
use super::{Audience, LONGEST_WAIT, Notice, Wish};
use crate::Map;

/// A delivery ends with the event or page that takes it past this size. An event counts once for each of
/// its subscriptions, since a client, or a node that forwards it, may make so many copies.
const DELIVERY_BYTES: usize = 1 << 20;
/// A delivery that its client leaves unread cannot be taken back. So one copy of its events takes at most this
/// part of the room that is left, and hundreds of unread streams only make the others' deliveries smaller.
const PARTS_OF_ROOM: usize = 128;
/// A node sends twice this however short of room it is.
const LEAST_DELIVERY_BYTES: usize = 4 << 10;
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A host that takes longer over a poll may have been deposed.
const POLL_PATIENCE: Duration = Duration::from_secs(3);
/// Bounds what one stream adds to a turn.
const MOST_ASKED: usize = 4096;
/// For all of a subscription's asks, reads and retries together, so that it is served or ended within 5 s.
const LONGEST_UNSERVED: Duration = Duration::from_millis(3500);
/// The host cannot call off a read that waits for a hung disk.
const READ_PATIENCE: Duration = Duration::from_secs(3);
const MOST_READS: usize = 256;
/// Of one read, beside the subscription that it is made for.
const MOST_SHARERS: usize = 63;
/// After an answer of this size, fewer reads run at once.
const LARGE_ANSWER_BYTES: usize = 64 << 10;
/// A page that may have waited this long for the client is read again.
const PAGE_PATIENCE: Duration = Duration::from_millis(100);
/// After an overload: the pause before the next attempt, and how long they go on.
const PAUSE: Duration = Duration::from_millis(50);
const OVERLOAD_PATIENCE: Duration = Duration::from_secs(1);
/// A client that has yet to take its last delivery gets this fraction of the room, which others share.
const BLOCKED_SHARE: usize = 8;
const NO_MEMORY: Error = Error::Overloaded(Limit::Connections);

/// The size at which a delivery ends, on a node with so much room.
pub fn delivery_bytes(room_bytes: usize) -> usize {
    (room_bytes / PARTS_OF_ROOM).clamp(LEAST_DELIVERY_BYTES, DELIVERY_BYTES)
}

/// One message to the client.
#[derive(Debug, Default)]
pub struct Delivery {
    pub events: Vec<(Audience, Event)>,
    pub progress: Vec<(ShardId, u64)>,
    pub is_heartbeat: bool,
    /// The longest that any of the changes waited here.
    pub waited: Duration,
}

impl Delivery {
    /// How many subscriptions get an event of which `is_counted` holds, added up over the events.
    pub fn count(&self, is_counted: impl Fn(&Event) -> bool) -> usize {
        self.events.iter().filter(|it| is_counted(&it.1)).map(|it| it.0.len()).sum()
    }

    /// Takes each event once for each of its subscriptions.
    pub fn unshared(&mut self) -> impl Iterator<Item = (u64, Event)> + use<> {
        std::mem::take(&mut self.events).into_iter().flat_map(|(audience, event)| {
            let copies = std::iter::repeat_n(event, audience.len());
            audience.into_iter().zip(copies)
        })
    }
}

#[derive(Default)]
pub struct Session {
    joining: Map<u64, Joining>,
    turn: Turn,
    /// Ids of those that are joining. Any may since have been cancelled.
    to_ask: VecDeque<u64>,
    to_read: VecDeque<u64>,
    asked: usize,
    /// The reads under way, each with when it was begun and whom it is for.
    reading: Map<u64, (Moment, Audience)>,
    answers: VecDeque<(u64, Result<Answer, Error>)>,
    /// The first delivery since the client last found no answer waiting. None has waited from before it.
    answers_wait_since: Option<Moment>,
    /// Beyond the first.
    more_reads: usize,
    paused_until: Moment,
    backlog: Backlog,
    progress: BTreeMap<ShardId, u64>,
    expiries: Expiries,
    /// Shards' times that came while reads were under way, whose pages may be from before.
    times: BTreeMap<ShardId, ShardTime>,
    held_bytes: usize,
    /// Of the keys that have changed under watches which are still reading their state.
    changed_bytes: usize,
    most_key_bytes: Option<usize>,
    most_delivery_bytes: Option<usize>,
    polled_at: Option<Moment>,
    awaits_poll: bool,
    /// The workers that have answered it, and how many of those are sure.
    poll_answers: (usize, usize),
    owes_heartbeat: bool,
    /// When the last delivery was taken, until the client asks for the next.
    delivered_at: Option<Moment>,
    /// When the client last asked after a long time.
    unblocked_at: Moment,
    /// The client counts as slow for a while after a delivery has waited for longer than a record may.
    slow_until: Moment,
    /// All the time that deliveries have waited for the client. The session's own clock leaves it out.
    blocked: Duration,
    /// By that clock, none that is joining is overdue before this.
    overdue_at: Option<Moment>,
}

impl Session {
    /// What a subscription takes of a node's memory, besides its names.
    pub const SUBSCRIPTION_BYTES: usize = 128;

    /// What its subscriptions take, here and in the host.
    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    /// What its watches keep about keys, besides.
    pub fn key_bytes(&self) -> usize {
        self.expiries.bytes + self.changed_bytes
    }

    /// A watch that would add more than this to [`Self::key_bytes`] is ended.
    pub fn set_room_for_keys(&mut self, bytes: usize) {
        self.most_key_bytes = Some(self.key_bytes() + bytes);
    }

    /// Sizes deliveries and pages for the room that the node has, and to `most_bytes`.
    pub fn set_room_for_deliveries(&mut self, room_bytes: usize, most_bytes: usize) {
        self.most_delivery_bytes = Some(most_bytes.min(delivery_bytes(room_bytes)));
    }

    fn delivery_bytes(&self) -> usize {
        self.most_delivery_bytes.unwrap_or(DELIVERY_BYTES)
    }

    /// Of the changes that wait for the client.
    pub fn backlog_bytes(&self) -> usize {
        self.backlog.bytes()
    }

    /// How many subscriptions are not yet live.
    pub fn joining(&self) -> usize {
        self.joining.len()
    }

    /// Whether so many adds wait for the host that more had better stay where they are.
    pub fn is_busy(&self) -> bool {
        self.to_ask.len() >= MOST_ASKED
    }

    /// `id` must be new to this session, and `wanted` valid.
    pub fn add(&mut self, id: u64, shard: ShardId, wanted: Subscription) {
        let joining = Joining::new(wanted, shard);
        self.held_bytes += Self::SUBSCRIPTION_BYTES + joining.name_bytes();
        self.joining.insert(id, joining);
        self.to_ask.push_back(id);
    }

    /// Counts the time that an add took to be read toward how long it may go unserved.
    pub fn note_wait(&mut self, id: u64, waited: Duration, now: Moment) {
        let since = Moment(0) + (self.own_time(now) - Moment(0)).saturating_sub(waited);
        if let Some(joining) = self.joining.get_mut(&id) {
            joining.unserved_since = since;
            let overdue_at = since + LONGEST_UNSERVED;
            self.overdue_at = Some(self.overdue_at.map_or(overdue_at, |it| it.min(overdue_at)));
        }
    }

    /// In place of [`Self::add`].
    pub fn refuse(&mut self, id: u64, error: Error) {
        self.backlog.refuse(id, error);
    }

    pub fn cancel(&mut self, id: u64) {
        match self.joining.get_mut(&id) {
            Some(joining) if joining.is_asked => joining.is_cancelled = true,
            Some(Joining { state: None, .. }) => self.give_up(id, None),
            _ => {
                self.stop_joining(id);
                self.backlog.discarded.push(id);
            }
        }
    }

    /// `room_bytes` is how much more the backlog may take. Follow it with [`Self::cancellations`].
    pub fn on_notices(&mut self, notices: Vec<Notice>, room_bytes: usize, now: Moment) {
        let share = if self.delivered_at.is_some() { BLOCKED_SHARE } else { 1 };
        let most_bytes = self.backlog.bytes().saturating_add(room_bytes) / share;
        let mut has_left = false;
        for notice in notices {
            match notice {
                Notice::Event(audience, shard, event) => {
                    self.on_shared_event(&audience, shard, &event, now, most_bytes)
                }
                Notice::Changes(shard, changes) => {
                    for (audience, event) in changes.iter() {
                        self.on_shared_event(audience, shard, event, now, most_bytes);
                    }
                }
                Notice::Edited { id, position } => self.backlog.note_edit(id, position),
                Notice::Joined { id, through, lacks } => self.on_joined(id, through, lacks, now),
                Notice::Behind { id, through, may_be_restored } => match self.answered(id) {
                    Joining { is_cancelled: true, .. } => self.give_up(id, None),
                    joining => {
                        (joining.through, joining.may_be_restored) = (through, may_be_restored);
                        self.to_read.push_back(id);
                    }
                },
                Notice::Refused { id, error } => {
                    let is_wanted = !self.answered(id).is_cancelled;
                    self.give_up(id, is_wanted.then_some(error));
                }
                Notice::Left { id, name_bytes, error } => {
                    self.held_bytes -= Self::SUBSCRIPTION_BYTES + name_bytes;
                    self.stop_joining(id);
                    self.expiries.forget_all(id, &Bytes::new());
                    self.backlog.on_left(id, error);
                    has_left = true;
                }
                Notice::Progress { shard, through } => _ = self.progress.insert(shard, through),
                Notice::Time(shard, time) => {
                    while let Some((id, key)) = self.expiries.first_due(shard, time) {
                        self.on_event(id, shard, Event::Absent(key), now, most_bytes);
                    }
                    self.times.extend((!self.reading.is_empty()).then_some((shard, time)));
                }
                Notice::Polled { is_sure, workers } => self.on_polled(is_sure, workers),
                Notice::Feed(_) => unreachable!("it has not asked as a feed"),
            }
        }
        if has_left {
            self.backlog.free_discarded();
        }
    }

    /// What the host must be told even while the client is not reading.
    pub fn cancellations(&mut self) -> impl Iterator<Item = Wish> + use<> {
        std::mem::take(&mut self.backlog.discarded).into_iter().map(Wish::Cancel)
    }

    /// For a read that [`Self::start`] asked for. Give it only after the notices of the same turn.
    pub fn on_answer(&mut self, id: u64, answer: Result<Answer, Error>) {
        self.answers.push_back((id, answer));
    }

    /// Whether answers are waiting to be delivered, so that more had better stay where they are.
    pub fn has_answers(&self) -> bool {
        !self.answers.is_empty()
    }

    /// Whether [`Self::take`] may have something.
    pub fn has_news(&self) -> bool {
        self.owes_heartbeat
            || self.backlog.has(Lane::Follows)
            || self.backlog.has(Lane::Watches) && !self.holds_watches()
    }

    fn holds_watches(&self) -> bool {
        self.turn.holds_watches_until().is_some()
    }

    /// Call it only when the client can take a message. An error ends the stream.
    pub fn take(&mut self, now: Moment) -> Result<Option<Delivery>, Error> {
        let blocked = self.delivered_at.take().map_or(Duration::ZERO, |then| now.max(then) - then);
        self.blocked += blocked;
        if blocked > LONGEST_WAIT {
            self.slow_until = now + 2 * LONGEST_WAIT;
        }
        if blocked > PAGE_PATIENCE {
            self.unblocked_at = now;
        }
        if self.awaits_poll && self.polled_at.is_some_and(|then| now >= then + POLL_PATIENCE) {
            return Err(Error::DeadlinePassed);
        }
        self.answers_wait_since.take_if(|_| self.answers.is_empty());
        self.end_hung_reads(now);
        self.end_unserved(now);
        self.turn.advance(now, !self.joining.is_empty(), self.backlog.has(Lane::Watches));
        let mut delivery =
            Delivery { waited: self.backlog.longest_wait(now), ..Delivery::default() };
        let (mut bytes, mut bytes_of_one_copy) = (0, 0);
        while bytes < DELIVERY_BYTES && bytes_of_one_copy < self.delivery_bytes() {
            let (room_bytes, before) = (DELIVERY_BYTES - bytes, delivery.events.len());
            if let Some((audience, event)) = self.backlog.pop(now, room_bytes, self.holds_watches())
            {
                bytes += weight(&event) * audience.len();
                delivery.events.push((audience, event));
            } else if let Some((id, answer)) = self.answers.pop_front() {
                bytes += self.deliver_answer(id, answer, now, room_bytes, &mut delivery.events);
            } else {
                if self.backlog.is_empty() {
                    delivery.progress.extend(std::mem::take(&mut self.progress));
                }
                break;
            }
            bytes_of_one_copy +=
                delivery.events[before..].iter().map(|it| weight(&it.1)).sum::<usize>();
        }
        delivery.is_heartbeat = std::mem::take(&mut self.owes_heartbeat);
        let is_due = delivery.is_heartbeat || !delivery.progress.is_empty();
        self.delivered_at = (is_due || !delivery.events.is_empty()).then_some(now);
        self.answers_wait_since = self.answers_wait_since.or(self.delivered_at);
        Ok(self.delivered_at.map(|_| delivery))
    }

    /// Begins what is due, after a [`Self::take`]. Unless the node has `room`, only polls go out.
    pub fn start(
        &mut self,
        now: Moment,
        room: Result<(), Limit>,
        wishes: &mut Vec<Wish>,
        reads: &mut Vec<(u64, ShardId, Query)>,
    ) {
        wishes.extend(self.cancellations());
        if now >= self.paused_until {
            match room {
                Ok(()) => {
                    self.ask(now, wishes);
                    self.read(now, reads);
                }
                Err(limit) => {
                    let unasked = std::mem::take(&mut self.to_ask);
                    self.to_ask = self.those_that_retry(unasked, limit, now);
                    let unread = std::mem::take(&mut self.to_read);
                    self.to_read = self.those_that_retry(unread, limit, now);
                }
            }
        }
        match self.polled_at {
            None => self.polled_at = Some(now),
            Some(then) if !self.awaits_poll && now >= then + self.poll_interval() => {
                (self.polled_at, self.awaits_poll) = (Some(now), true);
                wishes.push(Wish::Poll);
            }
            Some(_) => {}
        }
    }

    /// When to call [`Self::take`] and [`Self::start`] again, if nothing arrives.
    pub fn wake_at(&self, now: Moment) -> Moment {
        let wait = if self.awaits_poll { POLL_PATIENCE } else { self.poll_interval() };
        let resumes_at = if now < self.paused_until { self.paused_until } else { Moment::NEVER };
        let overdue_at = self.overdue_at.map_or(Moment::NEVER, |it| it + self.blocked);
        let turns_at = self.turn.holds_watches_until().unwrap_or(Moment::NEVER);
        self.polled_at.map_or(now, |then| then + wait).min(resumes_at).min(overdue_at).min(turns_at)
    }

    /// Only a poll tells of an expiry. If a node that forwards is cut off just before one, it takes up to 4.25 s
    /// to say so, and the two delays together must stay under 5 s.
    fn poll_interval(&self) -> Duration {
        if self.expiries.bytes > 0 { POLL_INTERVAL / 2 } else { POLL_INTERVAL }
    }

    fn own_time(&self, now: Moment) -> Moment {
        Moment(0) + (now - Moment(0)).saturating_sub(self.blocked)
    }

    fn on_polled(&mut self, is_sure: bool, workers: usize) {
        let (answers, sure) = (self.poll_answers.0 + 1, self.poll_answers.1 + usize::from(is_sure));
        (self.awaits_poll, self.owes_heartbeat) = (answers < workers, sure == workers);
        self.poll_answers = if self.awaits_poll { (answers, sure) } else { (0, 0) };
    }

    #[inline]
    fn on_shared_event(
        &mut self,
        audience: &[u64],
        shard: ShardId,
        event: &Event,
        now: Moment,
        most_bytes: usize,
    ) {
        if let Event::Record(_) = event {
            return self.backlog.push(
                Lane::Follows,
                Audience::from_slice(audience),
                event.clone(),
                now,
                most_bytes,
            );
        }
        audience.iter().for_each(|&id| self.on_event(id, shard, event.clone(), now, most_bytes));
    }

    /// For any but a record.
    fn on_event(&mut self, id: u64, shard: ShardId, event: Event, now: Moment, most_bytes: usize) {
        if self.backlog.has_ended(id) {
            return self.expiries.forget_all(id, &Bytes::new());
        }
        let key_bytes = self.key_bytes();
        self.expiries.note(id, shard, &event);
        if let Some(state) = self.joining.get_mut(&id).and_then(|it| it.state.as_mut()) {
            self.changed_bytes += state.note(&event);
            if state.is_too_slow() {
                self.backlog.end(id, TOO_SLOW);
            }
        }
        if self.has_outgrown_room(key_bytes) {
            self.end_for_memory(id);
        }
        let lane = if let Event::TrimmedBefore(_) = event { Lane::Follows } else { Lane::Watches };
        self.backlog.push(lane, smallvec![id], event, now, most_bytes);
    }

    fn has_outgrown_room(&self, key_bytes_before: usize) -> bool {
        self.most_key_bytes.is_some_and(|most| self.key_bytes() > most.max(key_bytes_before))
    }

    /// For a registered watch. Its memory is free at once, so that the stream's others can go on.
    fn end_for_memory(&mut self, id: u64) {
        self.stop_joining(id);
        self.expiries.forget_all(id, &Bytes::new());
        self.backlog.end(id, NO_MEMORY);
    }

    fn stop_joining(&mut self, id: u64) -> Option<Joining> {
        let joining = self.joining.remove(&id)?;
        self.changed_bytes -= joining.state.as_ref().map_or(0, |state| state.bytes());
        Some(joining)
    }

    fn answered(&mut self, id: u64) -> &mut Joining {
        self.asked -= 1;
        let joining = self.joining.get_mut(&id).expect("one that is asked for is kept");
        joining.is_asked = false;
        joining
    }

    fn on_joined(&mut self, id: u64, through: u64, lacks: Lacks, now: Moment) {
        let joining = self.answered(id);
        if lacks != Lacks::Nothing && !joining.is_cancelled {
            let is_reset = lacks == Lacks::State && joining.wanted.target == Target::Prefix;
            let state = StateRead::new(lacks, joining.wanted.start);
            let bytes = state.bytes();
            (joining.through, joining.state) = (through, Some(state.into()));
            self.changed_bytes += bytes;
            if is_reset {
                // In this lane it comes before the watch's changes, and also before its pages.
                self.backlog.push(Lane::Follows, smallvec![id], Event::Reset, now, 0);
            }
            return self.to_read.push_back(id);
        }
        let Joining { shard, is_cancelled, .. } = *joining;
        let lane = if joining.is_follow() { Lane::Follows } else { Lane::Watches };
        self.stop_joining(id);
        match is_cancelled {
            true => self.backlog.discarded.push(id),
            false => {
                self.backlog.push(lane, smallvec![id], Event::CaughtUp { shard, through }, now, 0)
            }
        }
    }

    /// For one that is joining, and for which no add is under way.
    fn give_up(&mut self, id: u64, error: Option<Error>) {
        let Some(joining) = self.stop_joining(id) else { return };
        if joining.state.is_none() {
            self.held_bytes -= Self::SUBSCRIPTION_BYTES + joining.name_bytes();
        }
        match (error, joining.state) {
            (Some(error), Some(_)) => self.backlog.end(id, error),
            (Some(error), None) => self.backlog.refuse(id, error),
            (None, None) if self.backlog.has_ended(id) => self.backlog.on_left(id, None),
            (None, _) => {}
        }
    }

    fn ask(&mut self, now: Moment, wishes: &mut Vec<Wish>) {
        let own_time = self.own_time(now);
        let mut by_shard = BTreeMap::<ShardId, Vec<_>>::new();
        // The records that come with the answer would go stale, and each time, so it waits for its turn.
        let is_too_early =
            now < self.slow_until && self.delivered_at.is_some() && self.turn != Turn::Anyones;
        while self.asked < MOST_ASKED
            && !is_too_early
            && let Some(id) = self.to_ask.pop_front()
        {
            let Some(joining) = self.joining.get_mut(&id) else { continue };
            (joining.is_asked, self.asked) = (true, self.asked + 1);
            joining.unserved_since = joining.unserved_since.min(own_time);
            self.overdue_at.get_or_insert(own_time + LONGEST_UNSERVED);
            by_shard.entry(joining.shard).or_default().push((id, joining.wanted.clone()));
        }
        wishes.extend(by_shard.into_iter().map(|(shard, adds)| Wish::Add(shard, adds)));
        if self.joining.is_empty() {
            self.overdue_at = None;
            self.joining.shrink_to_fit();
            self.to_ask.shrink_to_fit();
            self.to_read.shrink_to_fit();
            self.reading.shrink_to_fit();
            self.answers.shrink_to_fit();
        }
    }

    fn read(&mut self, now: Moment, reads: &mut Vec<(u64, ShardId, Query)>) {
        // What is read while a delivery is being sent would only wait.
        let may_wait = self.delivered_at.is_some() && self.more_reads == 0;
        while self.reading.len() <= self.more_reads
            && !may_wait
            && let Some(id) = self.to_read.pop_front()
        {
            let Some(joining) = self.joining.get(&id) else { continue };
            // Those that fell behind together are added again together, so they are neighbours here.
            let is_abreast =
                |next: &mut u64| self.joining.get(next).is_some_and(|it| it.is_abreast_of(joining));
            let sharers = std::iter::from_fn(|| self.to_read.pop_front_if(is_abreast));
            let audience = std::iter::once(id).chain(sharers.take(MOST_SHARERS)).collect();
            self.reading.insert(id, (now, audience));
            reads.push((id, joining.shard, joining.query()));
        }
    }

    fn those_that_retry(
        &mut self,
        mut ids: VecDeque<u64>,
        limit: Limit,
        now: Moment,
    ) -> VecDeque<u64> {
        ids.retain(|&id| self.retries(id, limit, now));
        ids
    }

    /// Whether a subscription that has met an overload is to try again. If not, it is ended.
    fn retries(&mut self, id: u64, limit: Limit, now: Moment) -> bool {
        let Some(joining) = self.joining.get_mut(&id) else { return false };
        joining.refused_since = joining.refused_since.min(now);
        let is_patient = now < joining.refused_since + OVERLOAD_PATIENCE;
        self.paused_until = now + PAUSE;
        if !is_patient {
            self.give_up(id, Some(Error::Overloaded(limit)));
        }
        is_patient
    }

    /// Only the watches' lane may have events left. Returns its size.
    fn deliver_answer(
        &mut self,
        id: u64,
        answer: Result<Answer, Error>,
        now: Moment,
        room_bytes: usize,
        events: &mut Vec<(Audience, Event)>,
    ) -> usize {
        let Some((began, mut audience)) = self.reading.remove(&id) else { return 0 };
        audience.retain(|id| self.joining.contains_key(id) && !self.backlog.has_ended(*id));
        let is_stale = self.answers_wait_since.is_some_and(|it| now > it.max(began) + LONGEST_WAIT);
        match answer {
            _ if audience.is_empty() => {}
            // Until it is registered, a subscription hears of no edit.
            Ok(Answer::Log(_)) if is_stale => {}
            Ok(answer) if began >= self.unblocked_at => {
                return self.deliver_page(audience, answer, now, room_bytes, events);
            }
            Ok(_) => {}
            Err(Error::Overloaded(limit)) => audience.retain(|id| {
                if limit == Limit::Buffers {
                    self.joining.get_mut(id).expect("it was just seen").page_items = 1;
                }
                self.retries(*id, limit, now)
            }),
            Err(error) => audience.drain(..).for_each(|id| self.give_up(id, Some(error.clone()))),
        }
        if !audience.is_empty() {
            self.more_reads /= 2;
        }
        audience.into_iter().rev().for_each(|id| self.to_read.push_front(id));
        0
    }

    /// Those beyond the first for which the delivery has no room read again.
    fn deliver_page(
        &mut self,
        mut audience: Audience,
        mut answer: Answer,
        now: Moment,
        room_bytes: usize,
        events: &mut Vec<(Audience, Event)>,
    ) -> usize {
        let own_time = self.own_time(now);
        let (id, mut page, most_bytes) = (audience[0], Vec::new(), self.delivery_bytes());
        let first = self.joining.get_mut(&id).expect("the caller has seen it");
        first.fit(&mut answer, most_bytes);
        let page_items = first.page_items;
        let has_more = first.on_answer(answer, |event| page.push(event));
        let starts_afresh =
            has_more && first.state.as_ref().is_some_and(|it| it.is_too_far_behind());
        page.extend(starts_afresh.then_some(Event::Reset));
        let (shard, through, start) = (first.shard, first.through, first.wanted.start);
        let (is_watch, bytes) = (first.state.is_some(), page.iter().map(weight).sum::<usize>());
        let count = (room_bytes / bytes.max(1)).clamp(1, audience.len());
        audience.drain(count..).rev().for_each(|id| self.to_read.push_front(id));
        for id in &audience {
            let joining = self.joining.get_mut(id).expect("the caller has seen it");
            (joining.wanted.start, joining.refused_since) = (start, Moment::NEVER);
            if has_more || !page.is_empty() {
                joining.unserved_since = own_time;
            }
            joining.page_items = page_items;
        }
        if is_watch && !self.holds_watches() {
            self.turn = Turn::Anyones;
        }
        let key_bytes = self.key_bytes();
        page.iter().for_each(|event| self.expiries.note(id, shard, event));
        let time = self.times.get(&shard).copied().filter(|_| is_watch);
        events.extend(page.into_iter().map(|event| (audience.clone(), event)));
        while let Some((id, key)) = time.and_then(|time| self.expiries.first_due(shard, time)) {
            let event = Event::Absent(key);
            self.expiries.note(id, shard, &event);
            events.push((smallvec![id], event));
        }
        if self.reading.is_empty() {
            self.times.clear();
        }
        self.more_reads = match bytes < LARGE_ANSWER_BYTES.min(most_bytes / 2) {
            true => (self.more_reads + 1).min(MOST_READS / count),
            false => self.more_reads / 2,
        };
        if self.has_outgrown_room(key_bytes) {
            self.end_for_memory(id);
        } else if starts_afresh {
            // The reset has taken its cursor, so it is added again with none.
            self.give_up(id, Some(TOO_SLOW));
        } else if has_more {
            self.to_read.extend(audience);
        } else if is_watch {
            self.stop_joining(id);
            let caught_up = Event::CaughtUp { shard, through };
            // Its pages have left out the keys whose changes wait there.
            match self.backlog.has(Lane::Watches) {
                true => self.backlog.push(Lane::Watches, audience, caught_up, now, 0),
                false => events.push((audience, caught_up)),
            }
        } else {
            self.to_ask.extend(audience);
        }
        bytes * count
    }

    fn end_unserved(&mut self, now: Moment) {
        let own_time = self.own_time(now);
        if self.overdue_at.is_none_or(|it| own_time < it) {
            return;
        }
        let waiting = self
            .joining
            .iter()
            .filter(|(_, it)| !it.is_cancelled && it.unserved_since < Moment::NEVER);
        let deadlines = waiting.map(|(&id, it)| (it.unserved_since + LONGEST_UNSERVED, id));
        let (overdue, rest): (Vec<_>, Vec<_>) = deadlines.partition(|it| it.0 <= own_time);
        self.overdue_at = rest.iter().min().map(|it| it.0.max(own_time + PAUSE));
        for (_, id) in overdue {
            if self.joining[&id].is_asked {
                // The host may yet register it, and send it events.
                self.cancel(id);
                self.backlog.end(id, Error::DeadlinePassed);
            } else {
                self.give_up(id, Some(Error::DeadlinePassed));
            }
        }
    }

    /// Those that wait for their turn go too, since each would wait as long again.
    fn end_hung_reads(&mut self, now: Moment) {
        let is_hung = |began: Moment| now >= began.max(self.unblocked_at) + READ_PATIENCE;
        if self.answers.is_empty() && self.reading.values().any(|it| is_hung(it.0)) {
            let mut ids = Vec::from_iter(self.reading.drain().flat_map(|(_, it)| it.1));
            ids.extend(self.to_read.drain(..));
            ids.into_iter().for_each(|id| self.give_up(id, Some(Error::DeadlinePassed)));
        }
    }
}
