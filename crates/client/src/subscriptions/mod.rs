//! Any number of subscriptions, on one stream for each node, across failovers.
//!
//! The only state that matters is each one's cursor, which moves only past events that the caller has
//! accepted. Whenever a subscription or its stream ends, it is added again from there, so nothing is
//! missed or repeated. Those of one shard share one search for its leader. There is no task, and
//! one timer for all.

mod clock;
mod scout;
mod stream;

use std::future::poll_fn;
use std::task::{Context, Poll};
use std::time::Duration;

use flotilla_proto::v1::SubscribeReply;
use flotilla_types::{
    Cursor, Error, Event, Limit, NodeId, ShardId, Start, Subscription, Target, TokenMap,
};
use foldhash::HashMap;
use futures::future::{BoxFuture, FutureExt};
use futures::stream::{FuturesUnordered, StreamExt};
use slab::Slab;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval};

use self::clock::Clock;
use self::scout::Scout;
use self::stream::{Relay, Stream};
use crate::Client;

const TICK: Duration = Duration::from_millis(250);
/// Ends a stream. A node sends a heartbeat every second.
const SILENT_TICKS: u32 = 10;
/// After this many, the leader is taken to be out of our reach, and another node may forward.
const DIRECT_ATTEMPTS: u8 = 8;
/// About how long a leader takes to notice that it has lost its majority.
const STEPS_DOWN_WITHIN: Duration = Duration::from_millis(750);
const NO_LEADER: Error = Error::NotLeader { leader: None };

/// Names one subscription, until it is removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Key(u32);

/// Made by [`Client::subscriptions`]. Each subscription carries a `T` of the caller's.
///
/// Nothing happens unless it is polled. A subscription that is refused for good, or that no node has
/// served for the client's timeout, gets [`Event::Ended`] and is paused. After [`Error::ForeignPosition`] it
/// resumes from the position that the error names.
pub struct Subscriptions<T> {
    client: Client,
    may_forward: bool,
    /// The node that this is, if it may go round a cut link.
    detours_from: Option<NodeId>,
    relay: Option<Relay>,
    tokens: TokenMap,
    entries: Slab<Entry<T>>,
    streams: Slab<Stream>,
    /// The stream that each shard's subscriptions last went to.
    routes: HashMap<ShardId, usize>,
    waiting: HashMap<ShardId, Waiting>,
    /// Shards that are waited for, and have no search.
    unsought: Vec<ShardId>,
    searches: FuturesUnordered<BoxFuture<'static, Found>>,
    /// They break a limit, and have yet to be told. A node might end the stream of all the others for one.
    invalid: Vec<Key>,
    ticks: Interval,
    /// Every instant here is by this.
    clock: Clock,
    /// Doubles whenever it runs out, since a large reply on a slow link looks like silence.
    patience: u32,
    /// No subscription has been unserved since before this.
    longest_unserved: Option<Instant>,
    /// What those on a stream have yet to be [excused](Self::excuse).
    excused: Duration,
}

struct Entry<T> {
    token: T,
    /// Its start is past all that has been accepted.
    wanted: Subscription,
    place: Place,
    /// Both since its last event other than `Reset`.
    failures: u8,
    unserved_since: Option<Instant>,
    /// When a watch first failed amid its state, which must then begin again, until it has caught up.
    cut_short_at: Option<Instant>,
}

impl<T> Entry<T> {
    /// For one that is on no stream.
    fn end(&mut self, key: Key, error: Error, accept: &mut Accept<T>) {
        self.place = Place::Paused;
        if let Error::ForeignPosition { resume_from } = error {
            self.wanted.start = Start::at(resume_from.min(self.wanted.start.position()));
        }
        accept(key, &mut self.token, Event::Ended(error));
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Place {
    Paused,
    Waiting(ShardId),
    Queued(u32),
    Sent { stream: u32, id: u64, stage: Stage },
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Unanswered,
    CatchingUp,
    Live(ShardId),
}

struct Waiting {
    /// Any may since have gone elsewhere.
    keys: Vec<Key>,
    last_error: Error,
}

type Found = (ShardId, Key, Scout, scout::Outcome);
type Accept<'a, T> = dyn FnMut(Key, &mut T, Event) -> bool + 'a;

impl<T> Subscriptions<T> {
    pub(crate) fn new(client: Client) -> Subscriptions<T> {
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Subscriptions {
            tokens: client.first_tokens(),
            client,
            may_forward: true,
            detours_from: None,
            relay: None,
            entries: Slab::new(),
            streams: Slab::new(),
            routes: HashMap::default(),
            waiting: HashMap::default(),
            unsought: Vec::new(),
            searches: FuturesUnordered::new(),
            invalid: Vec::new(),
            ticks,
            clock: Clock::new(),
            patience: SILENT_TICKS,
            longest_unserved: None,
            excused: Duration::ZERO,
        }
    }

    /// For a node that forwards. It never asks another to, though a leader may then be out of reach. It also
    /// ends a subscription at the timeout while a leader is still trying, since their delays would add up.
    pub fn only_at_leaders(mut self) -> Self {
        self.clock.longest_step = Duration::MAX;
        Subscriptions { may_forward: false, ..self }
    }

    /// Such a node, `us`, then does ask another replica to forward, while the leader is out of its reach.
    #[doc(hidden)]
    pub fn with_detours_from(self, us: Option<NodeId>) -> Self {
        Subscriptions { detours_from: us, ..self }
    }

    /// Such a node makes the calls itself, so that it can charge for them.
    #[doc(hidden)]
    pub fn through(self, relay: Relay) -> Self {
        Subscriptions { relay: Some(relay), ..self }
    }

    /// Since the last poll, such a node's own client has taken this long to read. A search goes on meanwhile,
    /// for one step. What is on a stream waits behind that client's other events, so none of it counts.
    #[doc(hidden)]
    pub fn excuse(&mut self, away: Duration) {
        self.clock.leave_out(away.saturating_sub(TICK));
        self.excused =
            self.longest_unserved.map_or(Duration::ZERO, |_| self.excused + away.min(TICK));
        if self.excused < TICK {
            return;
        }
        let (excused, now) = (std::mem::take(&mut self.excused), self.clock.now());
        for (_, Entry { place, unserved_since, .. }) in &mut self.entries {
            if let (Place::Queued(_) | Place::Sent { .. }, Some(since)) = (place, unserved_since) {
                *since = now.min(*since + excused);
            }
        }
    }

    pub fn add(&mut self, wanted: Subscription, token: T) -> Key {
        let entry = Entry {
            token,
            wanted,
            place: Place::Paused,
            failures: 0,
            unserved_since: None,
            cut_short_at: None,
        };
        if self.entries.len() == self.entries.capacity() {
            // Doubling would leave up to half of it unused.
            self.entries.reserve_exact(self.entries.len() / 4 + 4);
        }
        let key = Key(self.entries.insert(entry) as u32);
        self.resume(key);
        key
    }

    /// For a node that forwards: one that it has just added has already used up this much of the timeout.
    #[doc(hidden)]
    pub fn note_wait(&mut self, key: Key, waited: Duration) {
        if let Some(since) = self.clock.now().checked_sub(waited) {
            self.entries[key.0 as usize].unserved_since = Some(since);
            self.longest_unserved = Some(self.longest_unserved.map_or(since, |it| it.min(since)));
        }
    }

    /// Returns the subscription as it would have to be added to carry on, and its token.
    pub fn remove(&mut self, key: Key) -> (Subscription, T) {
        self.pause(key);
        let Entry { wanted, token, .. } = self.entries.remove(key.0 as usize);
        (wanted, token)
    }

    /// Carries on from its cursor, if it is paused.
    pub fn resume(&mut self, key: Key) {
        let entry = &mut self.entries[key.0 as usize];
        if entry.wanted.validate().is_err() {
            self.invalid.push(key);
        } else if entry.place == Place::Paused {
            (entry.failures, entry.unserved_since) = (0, Some(self.clock.now()));
            self.longest_unserved = self.longest_unserved.or(entry.unserved_since);
            self.route(key, None, Error::DeadlinePassed);
        }
    }

    /// Waits for at least one event. Cancel safe.
    pub async fn next(&mut self) -> Vec<(Key, T, Event)>
    where
        T: Clone,
    {
        let mut events = Vec::new();
        while events.is_empty() {
            let mut accept = |key, token: &mut T, event| {
                events.push((key, token.clone(), event));
                true
            };
            poll_fn(|context| self.poll(context, &mut accept)).await;
        }
        events
    }

    /// Offers what has arrived to `accept`. A subscription whose event it declines is paused, and gets
    /// the same again once it is resumed. `Ready` means only that it should be polled again.
    ///
    /// A watch of a prefix that is paused before it has caught up begins again with [`Event::Reset`]. So decline
    /// nothing from that to [`Event::CaughtUp`].
    pub fn poll(
        &mut self,
        context: &mut Context,
        mut accept: impl FnMut(Key, &mut T, Event) -> bool,
    ) -> Poll<()> {
        let mut has_worked = false;
        self.clock.on_poll();
        for key in std::mem::take(&mut self.invalid) {
            if let Some(entry) = self.entries.get_mut(key.0 as usize)
                && let Err(error) = entry.wanted.validate()
            {
                entry.end(key, error, &mut accept);
                has_worked = true;
            }
        }
        self.begin_searches();
        while let Poll::Ready(Some(found)) = self.searches.poll_next_unpin(context) {
            self.on_found(found, &mut accept);
            has_worked = true;
        }
        // Bounds what one call offers. A node that forwards must hold it until its own client has read it.
        let (mut bytes, most_bytes) = (0, if self.relay.is_some() { 16 << 10 } else { 1 << 20 });
        let mut numbers = Vec::from_iter(self.streams.iter().map(|(number, _)| number));
        let first = rand::random_range(..numbers.len().max(1));
        numbers.rotate_left(first);
        for number in numbers {
            self.send(number);
            if bytes > most_bytes {
                continue;
            }
            let Poll::Ready(reply) = self.streams[number].poll_reply(context) else { continue };
            match reply {
                Ok(reply) => bytes += self.on_reply(number, reply, &mut accept),
                Err(error) => self.close(number, error, &mut accept),
            }
            has_worked = true;
        }
        let is_idle = self.streams.is_empty() && self.waiting.is_empty();
        if !is_idle && self.ticks.poll_tick(context).is_ready() {
            self.tick(&mut accept);
            has_worked = true;
        }
        // Only now, since what would serve them may have been waiting to be read.
        has_worked = has_worked || (!self.may_forward && self.end_overdue(&mut accept));
        if has_worked { Poll::Ready(()) } else { Poll::Pending }
    }

    /// Takes it off its stream, and moves its cursor as far as that has said.
    fn pause(&mut self, key: Key) {
        let Entry { wanted, place, .. } = &mut self.entries[key.0 as usize];
        if let Place::Sent { stream, id, stage } = std::mem::replace(place, Place::Paused) {
            let stream = &mut self.streams[stream as usize];
            stream.cancel(id);
            match stage {
                Stage::Unanswered => stream.on_answered(wanted),
                Stage::CatchingUp => {}
                Stage::Live(shard) => {
                    _ = stream.progress.get(&shard).inspect(|it| wanted.start.raise(**it))
                }
            }
        }
    }

    /// Sends it where its shard's others went, unless it has just failed there, or else has it wait.
    fn route(&mut self, key: Key, failed_on: Option<usize>, error: Error) {
        let Entry { wanted, place, failures, .. } = &mut self.entries[key.0 as usize];
        let shard = self.tokens.shard_of(&wanted.partition);
        match self.routes.get(&shard) {
            Some(&stream) if failed_on != Some(stream) && *failures <= 1 => {
                *place = Place::Queued(stream as u32);
                return self.streams[stream].queued.push_back(key);
            }
            _ => self.routes.remove(&shard),
        };
        *place = Place::Waiting(shard);
        let waiting = self.waiting.entry(shard).or_insert_with(|| {
            self.unsought.push(shard);
            Waiting { keys: Vec::new(), last_error: Error::DeadlinePassed }
        });
        waiting.keys.push(key);
        waiting.last_error = error;
    }

    fn send(&mut self, number: usize) {
        let stream = &mut self.streams[number];
        while let Some(key) = stream.pop_queued() {
            let entry = self.entries.get_mut(key.0 as usize);
            if let Some(entry) = entry.filter(|it| it.place == Place::Queued(number as u32)) {
                let id = stream.add(key, &entry.wanted);
                entry.place = Place::Sent { stream: number as u32, id, stage: Stage::Unanswered };
            }
        }
        stream.flush();
    }

    /// Returns the size of its events.
    fn on_reply(&mut self, number: usize, reply: SubscribeReply, accept: &mut Accept<T>) -> usize {
        let (stream, history, mut bytes) = (&mut self.streams[number], reply.history(), 0);
        if reply.events.is_empty() && stream.heard.is_some() {
            self.patience = SILENT_TICKS;
        }
        (stream.heard, stream.silence) = (Some(self.clock.now()), 0);
        if reply.cluster_id == 0 && self.relay.is_some() {
            stream.arriving_at = stream.heard;
        }
        for (id, event) in reply.events.into_iter().flat_map(|it| it.for_each_id()) {
            let stream = &mut self.streams[number];
            let Some(&key) = stream.by_id.get(&id) else { continue };
            bytes += 64 + event.bytes();
            if let Event::Ended(error) = event {
                stream.by_id.remove(&id);
                // It was only read too slowly, so the node is the right one.
                let failed_on = (error != Error::Overloaded(Limit::Buffers)).then_some(number);
                let served_at = self.clock.now() - self.time_taken_to_end(number, &error);
                self.on_failure(key, failed_on, error, served_at, accept);
                continue;
            }
            let Entry { wanted, place, .. } = &mut self.entries[key.0 as usize];
            let Place::Sent { stage, .. } = place else { unreachable!("it has an id") };
            if *stage == Stage::Unanswered {
                stream.on_answered(wanted);
                *stage = Stage::CatchingUp;
            }
            match event {
                Event::CaughtUp { shard, .. } => *stage = Stage::Live(shard),
                Event::Reset => *stage = Stage::CatchingUp,
                _ => {}
            }
            self.offer(key, event, history, accept);
        }
        let progress = reply
            .progress
            .iter()
            .map(|it| (ShardId(it.shard), Cursor { through: it.through, ..history }));
        self.streams[number].progress.extend(progress);
        bytes
    }

    /// Returns whether it was accepted.
    fn offer(&mut self, key: Key, event: Event, history: Cursor, accept: &mut Accept<T>) -> bool {
        let entry = &mut self.entries[key.0 as usize];
        let (mut start, is_change) = (entry.wanted.start, event.is_change());
        // A node sends `Reset` before it has read anything, so that does not show that it can serve.
        let is_served = !matches!(event, Event::Reset);
        start.pass(&event, history);
        let is_accepted = accept(key, &mut entry.token, event);
        if is_accepted {
            entry.wanted.start = start;
            entry.cut_short_at.take_if(|_| start != Start::Beginning);
            if is_served {
                (entry.failures, entry.unserved_since) = (0, None);
            }
        } else {
            // No progress covers one that has not been told that it has caught up.
            if let (Place::Sent { stage, .. }, false) = (&mut entry.place, is_change) {
                *stage = Stage::CatchingUp;
            }
            // From its cursor it would get the same difference, and be declined at the same place.
            let is_live = matches!(entry.place, Place::Sent { stage: Stage::Live(_), .. });
            if entry.wanted.target == Target::Prefix && !is_live {
                entry.wanted.start = Start::Beginning;
            }
            self.pause(key);
        }
        is_accepted
    }

    /// How much of the timeout a leader may have used up before it ended a live subscription. A node that
    /// forwards owes its own client the same 5 s, counted from the same moment, so it has only the rest.
    fn time_taken_to_end(&self, stream: usize, error: &Error) -> Duration {
        match error {
            _ if self.may_forward => Duration::ZERO,
            Error::Overloaded(_) => Duration::ZERO,
            // Its probes went unanswered. The slack still allows for one search.
            Error::DeadlinePassed => self.client.timeout(),
            // That node has searched already.
            _ if self.streams[stream].forwards => self.client.timeout(),
            _ => STEPS_DOWN_WITHIN,
        }
    }

    /// `served_at` is when it was last known to be served, if it was.
    fn on_failure(
        &mut self,
        key: Key,
        failed_on: Option<usize>,
        error: Error,
        served_at: Instant,
        accept: &mut Accept<T>,
    ) {
        self.pause(key);
        let entry = &mut self.entries[key.0 as usize];
        entry.failures = entry.failures.saturating_add(1);
        let gets_nowhere = (entry.wanted.start, entry.unserved_since) == (Start::Beginning, None)
            && self.clock.now()
                > *entry.cut_short_at.get_or_insert(self.clock.now()) + self.client.timeout();
        let give_up_at = *entry.unserved_since.get_or_insert(served_at) + self.client.timeout();
        self.longest_unserved =
            Some(self.longest_unserved.map_or(served_at, |it| it.min(served_at)));
        // A watch loses nothing by starting afresh, as it must in another history.
        let starts_afresh = matches!(error, Error::Invalid(_) | Error::ForeignPosition { .. })
            && !matches!(entry.wanted.target, Target::Log { .. })
            && std::mem::replace(&mut entry.wanted.start, Start::Beginning) != Start::Beginning;
        // One that was being served gets another attempt, however long its stream was silent.
        let is_patient = self.clock.now() < give_up_at
            || (entry.failures == 1 && entry.unserved_since == Some(served_at));
        // The scout's read finds out whether a refusal of the name is final.
        let may_pass = error.is_retryable() || error.is_about_the_name();
        if starts_afresh || (may_pass && is_patient && !gets_nowhere) {
            self.route(key, failed_on, error);
        } else {
            entry.cut_short_at = None;
            entry.end(key, error, accept);
        }
    }

    fn close(&mut self, number: usize, error: Error, accept: &mut Accept<T>) {
        self.routes.retain(|_, stream| *stream != number);
        let stream = &mut self.streams[number];
        let served_at = stream.heard.unwrap_or(self.clock.now());
        let (sent, queued) =
            (std::mem::take(&mut stream.by_id), std::mem::take(&mut stream.queued));
        for key in sent.into_values().chain(queued) {
            let is_here = |entry: &Entry<T>| matches!(entry.place, Place::Queued(stream) | Place::Sent { stream, .. } if stream as usize == number);
            if self.entries.get(key.0 as usize).is_some_and(is_here) {
                self.on_failure(key, Some(number), error.clone(), served_at, accept);
            }
        }
        self.streams.remove(number);
    }

    fn tick(&mut self, accept: &mut Accept<T>) {
        for number in Vec::from_iter(self.streams.iter().map(|(number, _)| number)) {
            let stream = &mut self.streams[number];
            stream.silence += 1;
            if stream.silence > self.patience {
                let longest = self.client.timeout().div_duration_f32(TICK) as u32;
                self.patience = self.patience.saturating_mul(2).min(longest).max(SILENT_TICKS);
            } else if !stream.is_unused() {
                continue;
            }
            self.close(number, Error::DeadlinePassed, accept);
        }
        for shard in Vec::from_iter(self.waiting.keys().copied()) {
            self.give_up(shard, self.overdue(), accept);
        }
    }

    /// It leaves some slack, since a search that is about to run out has a better account of why.
    fn overdue(&self) -> Option<Instant> {
        self.clock.now().checked_sub(self.client.timeout() + 2 * TICK)
    }

    /// Of those that are on a stream. Returns whether it has looked.
    fn end_overdue(&mut self, accept: &mut Accept<T>) -> bool {
        let Some(overdue) = self.overdue() else { return false };
        if self.longest_unserved.take_if(|since| *since <= overdue).is_none() {
            return false;
        }
        let mut ended = Vec::new();
        for (number, entry) in &self.entries {
            let is_on_its_way = matches!(entry.place, Place::Sent { stream, .. }
                if self.streams[stream as usize].arriving_at > Some(overdue));
            match (entry.unserved_since, entry.place) {
                (None, _) | (_, Place::Paused) => {}
                (Some(since), Place::Queued(_) | Place::Sent { .. })
                    if since <= overdue && !is_on_its_way =>
                {
                    ended.push(Key(number as u32))
                }
                (Some(since), _) => {
                    let since = self.longest_unserved.map_or(since, |it| it.min(since));
                    self.longest_unserved = Some(since.max(overdue + TICK / 2));
                }
            }
        }
        for key in ended {
            self.pause(key);
            accept(
                key,
                &mut self.entries[key.0 as usize].token,
                Event::Ended(Error::DeadlinePassed),
            );
        }
        true
    }

    /// Ends those of a shard that have waited since before `overdue`.
    fn give_up(&mut self, shard: ShardId, overdue: Option<Instant>, accept: &mut Accept<T>) {
        let Waiting { keys, last_error } = self.waiting.get_mut(&shard).expect("it is waited for");
        keys.retain(|&key| {
            let entry = self.entries.get_mut(key.0 as usize);
            let Some(entry) = entry.filter(|it| it.place == Place::Waiting(shard)) else {
                return false;
            };
            if entry.unserved_since.zip(overdue).is_some_and(|(since, overdue)| since <= overdue) {
                entry.place = Place::Paused;
                accept(key, &mut entry.token, Event::Ended(last_error.clone()));
            }
            entry.place != Place::Paused
        });
    }

    fn begin_searches(&mut self) {
        for shard in std::mem::take(&mut self.unsought) {
            let Waiting { keys, last_error } = &self.waiting[&shard];
            let waits = |&key: &Key| {
                Some((
                    key,
                    self.entries
                        .get(key.0 as usize)
                        .filter(|it| it.place == Place::Waiting(shard))?,
                ))
            };
            // Each has its turn, since a scout may read for itself.
            let (early, late) = keys.split_at(rand::random_range(..=keys.len()));
            let Some((key, entry)) = late.iter().chain(early).find_map(waits) else {
                self.waiting.remove(&shard);
                continue;
            };
            let reads_owed = entry.failures > 1 && !matches!(last_error, Error::Overloaded(_));
            let scout =
                Scout { wanted: entry.wanted.clone(), failures: entry.failures, reads_owed };
            let (client, us) = (self.client.clone(), self.detours_from);
            let search = async move {
                let found = scout.search(&client, us).await;
                (shard, key, scout, found)
            };
            self.searches.push(search.boxed());
        }
    }

    fn on_found(&mut self, (shard, key, scout, found): Found, accept: &mut Accept<T>) {
        let is_same =
            |it: &&mut Entry<T>| it.place == Place::Waiting(shard) && it.wanted == scout.wanted;
        let entry = self.entries.get_mut(key.0 as usize).filter(is_same);
        let attachment = match (found, entry) {
            (Ok((attachment, page)), Some(_)) if !page.records.is_empty() => {
                let trimmed = page.trimmed_before.map(Event::TrimmedBefore);
                let mut events =
                    trimmed.into_iter().chain(page.records.into_iter().map(Event::Record));
                events.all(|event| self.offer(key, event, Cursor::default(), accept));
                self.entries[key.0 as usize].unserved_since = Some(self.clock.now());
                self.longest_unserved.get_or_insert(self.clock.now());
                attachment
            }
            (Ok((attachment, _)), _) => attachment,
            (Err(error), Some(entry)) if !error.is_retryable() => {
                entry.end(key, error, accept);
                None
            }
            (Err(error), entry) => {
                entry.into_iter().for_each(|it| it.failures = it.failures.saturating_add(1));
                if error.is_retryable() {
                    self.waiting.get_mut(&shard).expect("it is waited for").last_error = error;
                }
                self.give_up(shard, self.clock.now().checked_sub(self.client.timeout()), accept);
                None
            }
        };
        let Some((attachment, tokens)) = attachment else { return self.unsought.push(shard) };

        let forwards = match self.may_forward {
            true => attachment.may_forward || scout.failures > DIRECT_ATTEMPTS,
            false => attachment.may_forward && self.detours_from.is_some(),
        };
        self.tokens = tokens;
        let open = self.streams.iter().find(|(_, it)| it.leads_to(&attachment, forwards));
        let open = open.map(|(number, _)| number);
        let number = open.unwrap_or_else(|| {
            self.streams.insert(Stream::open(attachment, forwards, self.relay.as_ref()))
        });
        self.routes.insert(shard, number);
        for key in self.waiting.remove(&shard).expect("it is waited for").keys {
            let entry = self.entries.get_mut(key.0 as usize);
            if let Some(entry) = entry.filter(|it| it.place == Place::Waiting(shard)) {
                entry.place = Place::Queued(number as u32);
                self.streams[number].queued.push_back(key);
            }
        }
    }
}
