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
use flotilla_types::{
    Answer, Error, Event, Limit, Moment, Query, ShardId, ShardTime, Subscription, Target,
};

use super::backlog::{Backlog, weight};
use super::expiries::Expiries;
use super::joining::Joining;
use super::{Notice, Wish};
use crate::Map;

/// A delivery ends with the event or page that takes it past this size.
const DELIVERY_BYTES: usize = 1 << 20;
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A host that takes longer over a poll may have been deposed.
const POLL_PATIENCE: Duration = Duration::from_secs(3);
/// Bounds what one stream adds to a turn.
const MOST_ASKED: usize = 4096;
/// The host cannot call off a read that waits for a hung disk. With a poll each second, it is given up within 5 s.
const READ_PATIENCE: Duration = Duration::from_secs(3);
const MOST_READS: usize = 256;
/// After an answer of this size, fewer reads run at once.
const LARGE_ANSWER_BYTES: usize = 64 << 10;
/// A page that may have waited this long for the client is read again.
const PAGE_PATIENCE: Duration = Duration::from_millis(100);
/// After an overload: the pause before the next attempt, and how long they go on.
const PAUSE: Duration = Duration::from_millis(50);
const OVERLOAD_PATIENCE: Duration = Duration::from_secs(1);
/// A client that has yet to take its last delivery gets this fraction of the room, which others share.
const BLOCKED_SHARE: usize = 8;
const MOST_EXPIRY_BYTES: usize = 64 << 20;

/// One message to the client.
#[derive(Debug, Default)]
pub struct Delivery {
    pub events: Vec<(u64, Event)>,
    pub progress: Vec<(ShardId, u64)>,
    pub is_heartbeat: bool,
    /// The longest that any of the changes waited here.
    pub waited: Duration,
}

#[derive(Default)]
pub struct Session {
    joining: Map<u64, Joining>,
    /// Ids of those that are joining. Any may since have been cancelled.
    to_ask: VecDeque<u64>,
    to_read: VecDeque<u64>,
    asked: usize,
    /// The reads under way, with when each was begun.
    reading: Map<u64, Moment>,
    answers: VecDeque<(u64, Result<Answer, Error>)>,
    /// Beyond the first.
    more_reads: usize,
    paused_until: Moment,
    backlog: Backlog,
    progress: BTreeMap<ShardId, u64>,
    expiries: Expiries,
    /// Shards' times that came while reads were under way, whose pages may be from before.
    times: BTreeMap<ShardId, ShardTime>,
    held_bytes: usize,
    polled_at: Option<Moment>,
    awaits_poll: bool,
    owes_heartbeat: bool,
    /// When the last delivery was taken, until the client asks for the next.
    delivered_at: Option<Moment>,
    /// When the client last asked after a long time.
    unblocked_at: Moment,
}

impl Session {
    /// What a subscription takes of a node's memory, besides its names.
    pub const SUBSCRIPTION_BYTES: usize = 128;

    /// What its subscriptions take, here and in the host.
    pub fn held_bytes(&self) -> usize {
        self.held_bytes + self.expiries.bytes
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

    /// In place of [`Self::add`].
    pub fn refuse(&mut self, id: u64, error: Error) {
        self.backlog.refuse(id, error);
    }

    pub fn cancel(&mut self, id: u64) {
        match self.joining.get_mut(&id) {
            Some(joining) if joining.is_asked => joining.is_cancelled = true,
            Some(Joining { state: None, .. }) => self.give_up(id, None),
            _ => {
                self.joining.remove(&id);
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
                Notice::Event(id, shard, event) => self.on_event(id, shard, event, now, most_bytes),
                Notice::Edited { id, position } => self.backlog.note_edit(id, position),
                Notice::Joined { id, through, needs_state } => {
                    self.on_joined(id, through, needs_state, now)
                }
                Notice::Behind { id, through } => match self.answered(id) {
                    Joining { is_cancelled: true, .. } => self.give_up(id, None),
                    joining => {
                        joining.through = through;
                        self.to_read.push_back(id);
                    }
                },
                Notice::Refused { id, error } => {
                    let is_wanted = !self.answered(id).is_cancelled;
                    self.give_up(id, is_wanted.then_some(error));
                }
                Notice::Left { id, name_bytes, error } => {
                    self.held_bytes -= Self::SUBSCRIPTION_BYTES + name_bytes;
                    self.joining.remove(&id);
                    self.expiries.forget_all(id, &Bytes::new());
                    self.backlog.on_left(id, error);
                    has_left = true;
                }
                Notice::Progress { shard, through, time } => {
                    while let Some((id, key)) = self.expiries.first_due(shard, time) {
                        self.on_event(id, shard, Event::Absent(key), now, most_bytes);
                    }
                    self.progress.insert(shard, through);
                    self.times.extend((!self.reading.is_empty()).then_some((shard, time)));
                }
                Notice::Polled { is_sure } => {
                    (self.awaits_poll, self.owes_heartbeat) = (false, is_sure)
                }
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
        self.owes_heartbeat || !self.backlog.is_empty()
    }

    /// Call it only when the client can take a message. An error ends the stream.
    pub fn take(&mut self, now: Moment) -> Result<Option<Delivery>, Error> {
        if self.delivered_at.take().is_some_and(|then| now > then + PAGE_PATIENCE) {
            self.unblocked_at = now;
        }
        if self.awaits_poll && self.polled_at.is_some_and(|then| now >= then + POLL_PATIENCE) {
            return Err(Error::DeadlinePassed);
        }
        self.end_hung_reads(now);
        let mut delivery =
            Delivery { waited: self.backlog.longest_wait(now), ..Delivery::default() };
        let mut bytes = 0;
        while bytes < DELIVERY_BYTES {
            if let Some((id, event)) = self.backlog.pop(now) {
                bytes += weight(&event);
                delivery.events.push((id, event));
            } else if let Some((id, answer)) = self.answers.pop_front() {
                bytes += self.deliver_answer(id, answer, now, &mut delivery.events);
            } else {
                delivery.progress.extend(std::mem::take(&mut self.progress));
                break;
            }
        }
        delivery.is_heartbeat = std::mem::take(&mut self.owes_heartbeat);
        let is_due = delivery.is_heartbeat || !delivery.progress.is_empty();
        self.delivered_at = (is_due || !delivery.events.is_empty()).then_some(now);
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
                    self.ask(wishes);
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
            Some(then) if !self.awaits_poll && now >= then + POLL_INTERVAL => {
                (self.polled_at, self.awaits_poll) = (Some(now), true);
                wishes.push(Wish::Poll);
            }
            Some(_) => {}
        }
    }

    /// When to call [`Self::take`] and [`Self::start`] again, if nothing arrives.
    pub fn wake_at(&self, now: Moment) -> Moment {
        let wait = if self.awaits_poll { POLL_PATIENCE } else { POLL_INTERVAL };
        let resumes_at = if now < self.paused_until { self.paused_until } else { Moment::NEVER };
        self.polled_at.map_or(now, |then| then + wait).min(resumes_at)
    }

    #[inline]
    fn on_event(&mut self, id: u64, shard: ShardId, event: Event, now: Moment, most_bytes: usize) {
        if !matches!(event, Event::Record(_)) {
            self.expiries.note(id, shard, &event);
            let state = self.joining.get_mut(&id).and_then(|it| it.state.as_mut());
            if state.is_some_and(|it| !it.note(&event)) || self.expiries.bytes > MOST_EXPIRY_BYTES {
                self.backlog.end(id, Error::Overloaded(Limit::Buffers));
            }
        }
        self.backlog.push(id, event, now, most_bytes);
    }

    fn answered(&mut self, id: u64) -> &mut Joining {
        self.asked -= 1;
        let joining = self.joining.get_mut(&id).expect("one that is asked for is kept");
        joining.is_asked = false;
        joining
    }

    fn on_joined(&mut self, id: u64, through: u64, needs_state: bool, now: Moment) {
        let joining = self.answered(id);
        if needs_state && !joining.is_cancelled {
            (joining.through, joining.state) = (through, Some(Box::default()));
            if joining.wanted.target == Target::Prefix {
                self.backlog.push(id, Event::Reset, now, 0);
            }
            return self.to_read.push_back(id);
        }
        let Joining { shard, is_cancelled, .. } = *joining;
        self.joining.remove(&id);
        match is_cancelled {
            true => self.backlog.discarded.push(id),
            false => self.backlog.push(id, Event::CaughtUp { shard, through }, now, 0),
        }
    }

    /// For one that is joining, and for which no add is under way.
    fn give_up(&mut self, id: u64, error: Option<Error>) {
        let Some(joining) = self.joining.remove(&id) else { return };
        if joining.state.is_none() {
            self.held_bytes -= Self::SUBSCRIPTION_BYTES + joining.name_bytes();
        }
        match (error, joining.state) {
            (Some(error), Some(_)) => self.backlog.end(id, error),
            (Some(error), None) => self.backlog.refuse(id, error),
            (None, _) => {}
        }
    }

    fn ask(&mut self, wishes: &mut Vec<Wish>) {
        let mut by_shard = BTreeMap::<ShardId, Vec<_>>::new();
        while self.asked < MOST_ASKED
            && let Some(id) = self.to_ask.pop_front()
        {
            let Some(joining) = self.joining.get_mut(&id) else { continue };
            (joining.is_asked, self.asked) = (true, self.asked + 1);
            by_shard.entry(joining.shard).or_default().push((id, joining.wanted.clone()));
        }
        wishes.extend(by_shard.into_iter().map(|(shard, adds)| Wish::Add(shard, adds)));
        if self.joining.is_empty() {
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
            self.reading.insert(id, now);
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

    /// The backlog must be empty, since the page's events follow all that is there. Returns their size.
    fn deliver_answer(
        &mut self,
        id: u64,
        answer: Result<Answer, Error>,
        now: Moment,
        events: &mut Vec<(u64, Event)>,
    ) -> usize {
        let Some(began) = self.reading.remove(&id) else { return 0 };
        let joining = self.joining.get_mut(&id).filter(|_| !self.backlog.has_ended(id));
        let Some(joining) = joining else { return 0 };
        let answer = match answer {
            Ok(answer) if began >= self.unblocked_at => answer,
            Ok(_) => return self.read_again(id),
            Err(Error::Overloaded(limit)) if self.retries(id, limit, now) => {
                return self.read_again(id);
            }
            Err(error) => {
                self.give_up(id, Some(error));
                return 0;
            }
        };
        let (shard, through, mut bytes) = (joining.shard, joining.through, 0);
        joining.refused_since = Moment::NEVER;
        let has_more = joining.on_answer(answer, |event| {
            self.expiries.note(id, shard, &event);
            bytes += weight(&event);
            events.push((id, event));
        });
        let time = self.times.get(&shard).copied();
        while let Some((id, key)) = time.and_then(|time| self.expiries.first_due(shard, time)) {
            let event = Event::Absent(key);
            self.expiries.note(id, shard, &event);
            events.push((id, event));
        }
        if self.reading.is_empty() {
            self.times.clear();
        }
        self.more_reads = match bytes < LARGE_ANSWER_BYTES {
            true => (self.more_reads + 1).min(MOST_READS),
            false => self.more_reads / 2,
        };
        if self.expiries.bytes > MOST_EXPIRY_BYTES && joining.state.is_some() {
            self.give_up(id, Some(Error::Overloaded(Limit::Buffers)));
        } else if has_more {
            self.to_read.push_back(id);
        } else if joining.state.is_some() {
            self.joining.remove(&id);
            events.push((id, Event::CaughtUp { shard, through }));
        } else {
            self.to_ask.push_back(id);
        }
        bytes
    }

    /// Those that wait for their turn go too, since each would wait as long again.
    fn end_hung_reads(&mut self, now: Moment) {
        let is_hung = |began: Moment| now >= began.max(self.unblocked_at) + READ_PATIENCE;
        if self.answers.is_empty() && self.reading.values().any(|&began| is_hung(began)) {
            let mut ids = Vec::from_iter(self.reading.drain().map(|(id, _)| id));
            ids.extend(self.to_read.drain(..));
            ids.into_iter().for_each(|id| self.give_up(id, Some(Error::DeadlinePassed)));
        }
    }

    fn read_again(&mut self, id: u64) -> usize {
        self.more_reads /= 2;
        self.to_read.push_front(id);
        0
    }
}

#[cfg(test)]
mod tests {
    use flotilla_types::LogPage;

    use super::*;

    #[test]
    fn subscriptions_whose_reads_hang_are_ended_and_a_late_answer_is_ignored() {
        let (mut session, mut reads) = (Session::default(), Vec::new());
        for id in [1, 2] {
            session.add(id, ShardId(0), Subscription::log("room", "log", 0));
        }
        session.start(Moment(0), Ok(()), &mut Vec::new(), &mut reads);
        let behind = [1, 2].map(|id| Notice::Behind { id, through: 9 });
        session.on_notices(behind.into(), 0, Moment(0));
        session.start(Moment(0), Ok(()), &mut Vec::new(), &mut reads);
        assert_eq!(reads.len(), 1);

        let later = Moment(0) + Duration::from_secs(4);
        let events = session.take(later).unwrap().map(|it| it.events);
        assert_eq!(events, Some([1, 2].map(|id| (id, Event::Ended(Error::DeadlinePassed))).into()));
        session.on_answer(1, Ok(Answer::Log(LogPage::default())));
        assert!(session.take(later).unwrap().is_none());
        assert_eq!((session.joining(), session.held_bytes()), (0, 0));
    }
}
