//! Subscribers, each with one stream to one node, served by the same `Session` as in a real node.
//!
//! A subscriber follows a log, and watches a key and a prefix of the same room. It stops reading now
//! and then. When any of the three ends, or the node falls silent, it opens another stream from its
//! cursors. All that it is given goes into the history.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use flotilla_multiraft::Reply;
use flotilla_multiraft::subscribe::{Delivery, Notice, Session, StreamId, Wish};
use flotilla_types::{
    Cursor, Error, Event, Limit, Moment, Mutation, NodeId, ShardId, Start, Subscription, Target,
};

use crate::check::{Followed, Stream};
use crate::clients::{Ask, Asker, Attempt};
use crate::coverage::Rare;
use crate::dice::{ms, secs};
use crate::sim::{Event as SimEvent, Sim};
use crate::workload::LOGS;

/// These have streams that follow one log several times over, and an edited room. Other seeds tell the stories that they always have.
pub const CROWDED_SEEDS: std::ops::Range<u64> = 4_000_034_000_000..4_000_035_000_000;

const SILENCE_LIMIT: Duration = secs(3);
/// What a backlog may take. Little, so that it overflows.
const ROOM_BYTES: [usize; 3] = [0, 64 << 10, usize::MAX];

pub(crate) struct Follower {
    subscriptions: Vec<Subscribed>,
    connection: Option<Connection>,
    /// When it is next to read, and until when it reads nothing.
    wakes_at: Moment,
    stalls_until: Moment,
}

struct Subscribed {
    /// Its start is its cursor.
    wanted: Subscription,
    /// Its place in the history.
    stream: usize,
    id: u64,
    is_live: bool,
    /// The highest version that was acknowledged in its room before it was last added.
    owed: u64,
    /// Its shard lost every replica, and with them all versions up to this one.
    lost: u64,
    /// Its shard was rescued from a copy that may be older than its cursor, or began again empty.
    may_be_ahead: bool,
    /// The keys that it holds, and those of them that a reset has yet to confirm.
    keys: BTreeSet<Bytes>,
    unconfirmed: BTreeSet<Bytes>,
}

struct Connection {
    node: NodeId,
    stream: StreamId,
    session: Session,
    heard_at: Moment,
    room_bytes: usize,
}

impl Sim {
    /// Follows a log from its start until the run ends, and watches some of the room's keys.
    pub fn follow(&mut self, partition: Bytes, log: Bytes) {
        self.subscribe([
            Subscription::log(partition.clone(), log, 0),
            Subscription::key(partition.clone(), "a"),
            Subscription::prefix(partition, "c"),
        ]);
    }

    /// Adds two streams that each follow one log several times over. One is of a room that is edited.
    pub(crate) fn start_crowds(&mut self) {
        let log = Subscription::log(self.dice.pick(&self.workload.rooms), self.dice.pick(&LOGS), 0);
        self.subscribe(vec![log; 5]);
        let room = crate::edits::ROOMS[0];
        let logs = [false, false, true, true].map(|edits| Subscription {
            target: Target::Log { edits },
            ..Subscription::log(room, LOGS[0], 0)
        });
        let watches = [Subscription::key(room, "topic"), Subscription::prefix(room, "pin/")];
        self.subscribe(logs.into_iter().chain(watches));
    }

    /// On one stream, and all to one room.
    fn subscribe(&mut self, wanted: impl IntoIterator<Item = Subscription>) {
        let subscriptions = wanted.into_iter().map(|wanted| {
            self.history.streams.push(Stream { wanted: wanted.clone(), steps: Vec::new() });
            let (stream, keys, unconfirmed) =
                (self.history.streams.len() - 1, [].into(), [].into());
            Subscribed {
                wanted,
                stream,
                id: 0,
                is_live: false,
                owed: 0,
                lost: 0,
                may_be_ahead: false,
                keys,
                unconfirmed,
            }
        });
        let (subscriptions, now) = (subscriptions.collect(), self.now());
        self.followers.push(Follower {
            subscriptions,
            connection: None,
            wakes_at: now,
            stalls_until: now,
        });
        self.wake_follower(self.followers.len() - 1);
    }

    /// Asks `node` for a subscription, and closes its stream before any answer.
    pub fn abandon_watch(&mut self, node: NodeId, partition: Bytes, log: Bytes) {
        let (stream, shard) = (StreamId(self.clients.next_serial()), self.shard_of(&partition));
        let add = Wish::Add(shard, vec![(1, Subscription::log(partition, log, 0))]);
        self.give_wish(node, stream, add);
        self.give_wish(node, stream, Wish::Close);
    }

    pub(crate) fn followers_are_live(&self) -> bool {
        self.followers.iter().flat_map(|it| &it.subscriptions).all(|it| it.is_live)
    }

    /// Once all is quiet, no node may hold a subscription that no client has.
    pub(crate) fn check_subscription_count(&mut self) {
        let held: u64 = self
            .nodes()
            .into_iter()
            .filter_map(|node| Some(self.host(node)?.counters().subscriptions))
            .sum();
        let wanted: usize = self.followers.iter().map(|it| it.subscriptions.len()).sum();
        assert_eq!(held, wanted as u64, "a subscription has leaked");
    }

    pub(crate) fn disconnect_followers(&mut self, node: NodeId) {
        for follower in 0..self.followers.len() {
            if self.followers[follower].connection.as_ref().is_some_and(|it| it.node == node) {
                self.lose_connection(follower);
            }
        }
    }

    pub(crate) fn on_news(&mut self, node: NodeId, stream: StreamId, notices: Vec<Notice>) {
        let notices = self.on_feeds_news(node, stream, notices);
        let now = self.host_clocks(node).moment;
        let Some((follower, connection)) = self.connection_of(stream) else { return };
        connection.session.on_notices(
            notices,
            connection.room_bytes.saturating_sub(connection.session.backlog_bytes()),
            now,
        );
        for wish in connection.session.cancellations() {
            self.give_wish(node, stream, wish);
        }
        self.read_soon(follower);
    }

    pub(crate) fn on_subscribers_read(&mut self, stream: StreamId, id: u64, reply: Reply) {
        let Some((follower, connection)) = self.connection_of(stream) else { return };
        connection.session.on_answer(
            id,
            match reply {
                Reply::Answer(answer) => Ok(answer),
                Reply::Failed(error) => Err(error),
                Reply::Written(_) | Reply::Page(_) => {
                    unreachable!("replies are checked against their requests")
                }
            },
        );
        self.read_soon(follower);
    }

    pub(crate) fn wake_follower(&mut self, follower: usize) {
        let now = self.now();
        if now < self.followers[follower].wakes_at {
            return;
        }
        self.followers[follower].wakes_at = Moment::NEVER;
        let Some(&Connection { node, heard_at, .. }) = self.followers[follower].connection.as_ref()
        else {
            return self.connect_follower(follower);
        };
        if !self.machines[node].paused {
            self.read_stream(follower, node);
        } else if now > heard_at + SILENCE_LIMIT {
            self.hang_up(follower);
        } else {
            self.wake_after(follower, ms(250));
        }
    }

    fn connection_of(&mut self, stream: StreamId) -> Option<(usize, &mut Connection)> {
        let connections = self.followers.iter_mut().map(|it| it.connection.as_mut()).enumerate();
        connections.filter_map(|(at, it)| Some((at, it?))).find(|(_, it)| it.stream == stream)
    }

    fn read_soon(&mut self, follower: usize) {
        let delay = self.dice.span(ms(1) / 100, ms(2));
        self.wake_after(follower, delay);
    }

    fn wake_after(&mut self, follower: usize, delay: Duration) {
        let now = self.now();
        let Follower { wakes_at, stalls_until, .. } = &mut self.followers[follower];
        let when = (now + delay).max(*stalls_until);
        if when < *wakes_at {
            *wakes_at = when;
            self.agenda.after(when - now, SimEvent::Follow(follower));
        }
    }

    fn shard_of_follower(&self, follower: usize) -> ShardId {
        self.shard_of(&self.followers[follower].subscriptions[0].wanted.partition)
    }

    fn connect_follower(&mut self, follower: usize) {
        let shard = self.shard_of_follower(follower);
        let node = match self.leader(shard) {
            Some(leader) if self.dice.chance(0.7) => leader,
            _ => self.dice.pick(self.map.replicas(shard)),
        };
        if self.host(node).is_none() || self.machines[node].paused {
            return self.lose_connection(follower);
        }
        let (stream, room_bytes) =
            (StreamId(self.clients.next_serial()), self.dice.pick(&ROOM_BYTES));
        let (mut session, heard_at) = (Session::default(), self.now());
        session.set_room_for_deliveries(room_bytes, usize::MAX);
        self.followers[follower].connection =
            Some(Connection { node, stream, session, heard_at, room_bytes });
        (0..self.followers[follower].subscriptions.len())
            .for_each(|at| self.add_again(follower, at));
        self.read_soon(follower);
    }

    /// For a shard that begins again empty, in the map's new epoch.
    pub(crate) fn owe_followers_nothing_earlier(&mut self, shard: ShardId) {
        for follower in 0..self.followers.len() {
            if self.shard_of_follower(follower) == shard {
                let subscriptions = self.followers[follower].subscriptions.iter_mut();
                subscriptions
                    .for_each(|it| (it.lost, it.may_be_ahead) = (self.map.epoch().base(), true));
            }
        }
    }

    pub(crate) fn tell_followers_of_rescue(&mut self, shard: ShardId) {
        for follower in 0..self.followers.len() {
            if self.shard_of_follower(follower) == shard {
                let subscriptions = self.followers[follower].subscriptions.iter_mut();
                subscriptions.for_each(|it| it.may_be_ahead = true);
            }
        }
    }

    fn add_again(&mut self, follower: usize, at: usize) {
        let (id, shard) = (self.clients.next_serial(), self.shard_of_follower(follower));
        let Follower { subscriptions, connection, .. } = &mut self.followers[follower];
        let subscribed = &mut subscriptions[at];
        let in_room = self
            .history
            .writes
            .iter()
            .filter(|it| it.write.partition == subscribed.wanted.partition);
        let effects = in_room.filter_map(|it| {
            Some(it.write.mutations.iter().zip(it.outcome.as_ref()?.1.as_ref().ok()?))
        });
        let versions = effects
            .flatten()
            .filter(|(it, _)| matches!(it, Mutation::Put { .. } | Mutation::Append { .. }));
        let owed = versions.map(|(_, effect)| effect.version).max().unwrap_or(0);
        (subscribed.id, subscribed.is_live, subscribed.owed) = (id, false, owed);
        connection.as_mut().expect("it is connected").session.add(
            id,
            shard,
            subscribed.wanted.clone(),
        );
    }

    fn hang_up(&mut self, follower: usize) {
        let &Connection { node, stream, .. } =
            self.followers[follower].connection.as_ref().expect("it is connected");
        self.give_wish(node, stream, Wish::Close);
        self.lose_connection(follower);
    }

    fn lose_connection(&mut self, follower: usize) {
        let Follower { subscriptions, connection, wakes_at, .. } = &mut self.followers[follower];
        self.coverage.hit_if(subscriptions[0].is_live, Rare::FollowResumed);
        subscriptions.iter_mut().for_each(|it| it.is_live = false);
        (*connection, *wakes_at) = (None, Moment::NEVER);
        let pause = self.dice.span(ms(5), ms(400));
        self.wake_after(follower, pause);
    }

    fn read_stream(&mut self, follower: usize, node: NodeId) {
        let (now, is_loaded) = (self.host_clocks(node).moment, self.workload.is_running());
        let connection = self.followers[follower].connection.as_mut().expect("it is connected");
        let (stream, mut wishes, mut reads) = (connection.stream, Vec::new(), Vec::new());
        let Ok(delivery) = connection.session.take(now) else { return self.hang_up(follower) };
        connection.session.start(now, Ok(()), &mut wishes, &mut reads);
        // Polls bring probes, and an idle cluster is held to silence.
        if !is_loaded && wishes.pop_if(|it| matches!(it, Wish::Poll)).is_some() {
            connection.session.on_notices(
                vec![Notice::Polled { is_sure: true, workers: 1 }],
                0,
                now,
            );
        }
        let wait = connection.session.wake_at(now).max(now) - now;
        wishes.into_iter().for_each(|wish| self.give_wish(node, stream, wish));
        for (id, shard, query) in reads {
            let asker = Asker::Follower { stream, id };
            self.admit(node, Attempt { asker, shard, ask: Ask::Read(query), timeout: secs(1) });
        }
        let Some(delivery) = delivery else { return self.wake_after(follower, wait + ms(1)) };
        if is_loaded && self.dice.chance(0.02) {
            self.followers[follower].stalls_until = self.now() + self.dice.span(ms(50), secs(2));
        }
        match self.take_delivery(follower, delivery) {
            Ok(()) => self.read_soon(follower),
            Err(_) => self.hang_up(follower),
        }
    }

    /// An error is one that ended a subscription, and calls for another node.
    fn take_delivery(&mut self, follower: usize, mut delivery: Delivery) -> Result<(), Error> {
        let now = self.now();
        self.followers[follower].connection.as_mut().expect("it is connected").heard_at = now;
        for (id, event) in delivery.unshared() {
            let subscriptions = &mut self.followers[follower].subscriptions;
            let at = subscriptions.iter().position(|it| it.id == id);
            let at = at.unwrap_or_else(|| panic!("a subscription that had ended got {event:?}"));
            match event {
                Event::Ended(Error::Overloaded(Limit::Buffers)) if self.dice.chance(0.8) => {
                    self.coverage.hit(Rare::SlowSubscriber);
                    self.add_again(follower, at);
                }
                Event::Ended(error @ Error::ForeignPosition { .. })
                    if std::mem::take(&mut subscriptions[at].may_be_ahead) =>
                {
                    subscriptions[at].wanted.start = Start::After(Cursor::default());
                    return Err(error);
                }
                Event::Ended(error) => {
                    assert!(error.is_retryable(), "a subscription was refused: {error}");
                    return Err(error);
                }
                event => {
                    let subscribed = &mut subscriptions[at];
                    subscribed.receive(event, &mut self.history.streams[subscribed.stream].steps);
                }
            }
        }
        for (_, through) in delivery.progress {
            for subscribed in
                self.followers[follower].subscriptions.iter_mut().filter(|it| it.is_live)
            {
                subscribed.wanted.start.raise(Cursor { through, ..Cursor::default() });
                self.history.streams[subscribed.stream].steps.push(Followed::Through(through));
            }
        }
        Ok(())
    }
}

impl Subscribed {
    fn receive(&mut self, event: Event, steps: &mut Vec<Followed>) {
        self.wanted.start.pass(&event, Cursor::default());
        match event {
            Event::Record(record) => steps.push(Followed::Record(record)),
            Event::TrimmedBefore(mark) => steps.push(Followed::TrimmedBefore(mark)),
            Event::Item(item) => {
                self.unconfirmed.remove(&item.key);
                self.keys.insert(item.key.clone());
                steps.push(Followed::Key(item.key.clone(), Some(item)));
            }
            Event::Absent(key) => steps.push(Followed::Key(key, None)),
            Event::Reset => {
                assert_eq!(self.wanted.target, Target::Prefix);
                self.unconfirmed = self.keys.clone();
            }
            Event::CaughtUp { through, .. } => {
                assert!(
                    through >= self.owed || self.owed <= self.lost,
                    "a subscription was called caught up at {through}, short of {}",
                    self.owed
                );
                let gone = std::mem::take(&mut self.unconfirmed);
                steps.extend(gone.into_iter().map(|key| Followed::Key(key, None)));
                steps.push(Followed::Through(through));
                self.is_live = true;
            }
            Event::AbsentPrefix(prefix) => {
                let gone = self.keys.iter().filter(|key| key.starts_with(&prefix));
                steps.extend(gone.map(|key| Followed::Key(key.clone(), None)));
            }
            Event::Ended(_) => unreachable!("the caller deals with it"),
        }
    }
}
