//! A consumer of the whole change feed, with a stream to each node, served by the same `Session` as in a real one.
//!
//! It stops reading now and then, and crashes, even amid a batch, back to a cursor that it saved some time ago.
//! [`crate::check::FeedRecord`] judges what it is given. In odd seeds it reads as a consumer group does, and so must
//! also be told of each record that it misses.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use flotilla_multiraft::feed::{Delivery, Reading, Session, Settings};
use flotilla_multiraft::subscribe::{Notice, StreamId, Wish};
use flotilla_shard::feed::{Position, Walk};
use flotilla_types::feed::GroupView;
use flotilla_types::{Error, Moment, NodeId, ShardId};

use crate::check::FeedRecord;
use crate::dice::{ms, secs};
use crate::sim::{Event, Sim};

/// These have such a consumer.
pub const FEEDING_SEEDS: Range<u64> = 4_000_016_000_000..4_000_017_000_000;

#[derive(Default)]
pub(crate) struct Consumer {
    /// It is not, while the cluster is held to silence.
    is_running: bool,
    is_planned: bool,
    streams: BTreeMap<NodeId, Connection>,
    cursor: BTreeMap<ShardId, Bytes>,
    saved: BTreeMap<ShardId, Bytes>,
    /// Stands for a shard that the cursor lacks.
    unknown: Bytes,
    opened_at: Moment,
    stalls_until: Moment,
    pub record: FeedRecord,
}

struct Connection {
    stream: StreamId,
    /// When its node's process began.
    started: Moment,
    session: Session,
    room_bytes: usize,
    /// Each with when it is done.
    walks: Vec<(Moment, Reading, Box<Walk>)>,
    shards: BTreeSet<ShardId>,
    live_shards: usize,
    heard_at: Moment,
}

impl Sim {
    /// From its cursor, until the next check of the whole cluster.
    pub fn start_feed(&mut self) {
        (self.consumer.is_running, self.consumer.opened_at) = (true, self.now());
        if !self.consumer.is_planned {
            self.wake_consumer();
        }
    }

    pub fn stall_feed(&mut self, span: std::time::Duration) {
        self.consumer.stalls_until = self.now() + span;
    }

    /// The cluster must be whole, and take no more writes.
    pub fn finish_feed(&mut self) {
        if self.consumer.is_running {
            let is_exact = |sim: &mut Sim| sim.feed_is_live() && sim.feed_differs().is_none();
            self.run_until(ms(500), secs(30), is_exact);
            assert!(self.feed_is_live(), "the feed never caught up");
            self.judge_feed();
            self.close_feed();
            self.consumer.is_running = false;
        }
    }

    /// Gives back those that are not for the feed.
    pub(crate) fn on_feeds_news(
        &mut self,
        node: NodeId,
        stream: StreamId,
        notices: Vec<Notice>,
    ) -> Vec<Notice> {
        let (now, mut others) = (self.host_clocks(node).moment, Vec::new());
        for notice in notices {
            let connection = self.consumer.streams.get_mut(&node).filter(|it| it.stream == stream);
            match (notice, connection) {
                (Notice::Feed(notices), Some(it)) => {
                    it.session.on_notices(notices, it.room_bytes, now)
                }
                (Notice::Feed(_), None) => {}
                (other, _) => others.push(other),
            }
        }
        others
    }

    pub(crate) fn wake_consumer(&mut self) {
        self.consumer.is_planned = self.consumer.is_running;
        if !self.consumer.is_running {
            return;
        }
        let pause = self.dice.span(ms(1), ms(30));
        self.agenda.after(pause, Event::Feed);
        if self.now() >= self.consumer.stalls_until && self.dice.chance(0.2) {
            self.add_lost_shards();
        }
        for node in Vec::from_iter(self.consumer.streams.keys().copied()) {
            if let Some(delivery) = self.drive_feed(node) {
                self.consume(node, delivery);
            }
        }
    }

    pub(crate) fn feeds_a_group(&self) -> bool {
        !self.seed.0.is_multiple_of(2)
    }

    fn feed_is_live(&self) -> bool {
        self.consumer.streams.values().map(|it| it.live_shards).sum::<usize>()
            == self.map.shard_count() as usize
    }

    fn add_lost_shards(&mut self) {
        for shard in (0..self.map.shard_count()).map(ShardId) {
            if self.consumer.streams.values().any(|it| it.shards.contains(&shard)) {
                continue;
            }
            let node = match self.leader(shard) {
                Some(leader) if self.dice.chance(0.7) => leader,
                _ => self.dice.pick(self.map.replicas(shard)),
            };
            let machine = &self.machines[node];
            let Some(started) =
                machine.process.as_ref().filter(|_| !machine.paused).map(|it| it.started)
            else {
                continue;
            };
            if !self.consumer.streams.contains_key(&node) {
                let connection = self.connect_feed(node, started);
                self.consumer.streams.insert(node, connection);
            }
            let Consumer { streams, cursor, unknown, .. } = &mut self.consumer;
            let position = Position::decode(shard, cursor.get(&shard).unwrap_or(unknown));
            let connection = streams.get_mut(&node).expect("it is connected");
            connection.session.add(shard, position.expect("a node made it"));
            connection.shards.insert(shard);
        }
    }

    fn connect_feed(&mut self, node: NodeId, started: Moment) -> Connection {
        let (awaits_expiry, page_bytes) =
            (self.dice.chance(0.3), self.dice.pick(&[2 << 10, 16 << 10, 512 << 10]));
        let group = self.feeds_a_group().then(GroupView::default);
        let settings = Settings { prefix: Bytes::new(), awaits_expiry, page_bytes, group };
        Connection {
            stream: StreamId(self.clients.next_serial()),
            started,
            session: Session::new(settings, self.host_clocks(node).moment),
            room_bytes: self.dice.pick(&[0, usize::MAX]),
            walks: Vec::new(),
            shards: BTreeSet::new(),
            live_shards: 0,
            heard_at: self.now(),
        }
    }

    /// Does what the node's own threads would.
    fn drive_feed(&mut self, node: NodeId) -> Option<Delivery> {
        let (true_now, machine) = (self.now(), &self.machines[node]);
        let is_reading = true_now >= self.consumer.stalls_until;
        let &Connection { stream, started, heard_at, .. } = self.consumer.streams.get(&node)?;
        if machine.process.as_ref().is_none_or(|it| it.started != started) {
            self.consumer.streams.remove(&node);
            return None;
        } else if machine.paused {
            if is_reading && true_now > heard_at + secs(3) {
                self.consumer.streams.remove(&node);
                self.give_wish(node, stream, Wish::Close);
            }
            return None;
        }
        let (now, mut wishes, mut begun) = (self.host_clocks(node).moment, Vec::new(), Vec::new());
        let Connection { session, walks, .. } = self.consumer.streams.get_mut(&node)?;
        let room_bytes = if self.dice.chance(0.98) { usize::MAX } else { 0 };
        session.start(now, room_bytes, &mut wishes, &mut begun);
        for (reading, walk) in begun {
            let longest = if self.dice.chance(0.05) { ms(500) } else { ms(0) };
            walks.push((true_now + longest * self.dice.index(3) as u32 / 2, reading, walk));
        }
        for (_, reading, walk) in walks.extract_if(.., |it| it.0 <= true_now) {
            session.on_page(reading, walk.run().or(Err(Error::NotLeader { leader: None })), now);
        }
        let delivery = is_reading.then(|| session.take(now)).flatten();
        wishes.into_iter().for_each(|wish| self.give_wish(node, stream, wish));
        delivery
    }

    fn consume(&mut self, node: NodeId, delivery: Delivery) {
        let Delivery { mut changes, positions, ended, live_shards, .. } = delivery;
        let (now, is_loaded) = (self.now(), self.workload.is_running());
        let crashes = is_loaded && self.dice.chance(0.005);
        if crashes {
            changes.truncate(self.dice.index(changes.len() + 1));
        }
        changes.unpack().for_each(|change| self.note_fed(node, change));
        if crashes {
            self.close_feed();
            let consumer = &mut self.consumer;
            (consumer.cursor, consumer.unknown, consumer.opened_at) =
                (consumer.saved.clone(), vec![0].into(), now);
            return;
        }
        self.consumer.cursor.extend(positions);
        let connection = self.consumer.streams.get_mut(&node).expect("it is connected");
        (connection.live_shards, connection.heard_at) = (live_shards, now);
        ended.iter().for_each(|(shard, _)| _ = connection.shards.remove(shard));
        if self.feed_is_live() {
            self.consumer.record.note_caught_up(self.consumer.opened_at);
        }
        if self.dice.chance(0.1) {
            self.consumer.saved = self.consumer.cursor.clone();
        }
        if is_loaded && self.dice.chance(0.02) {
            let span = self.dice.span(ms(50), secs(6));
            self.stall_feed(span);
        }
    }

    fn close_feed(&mut self) {
        for (node, Connection { stream, .. }) in std::mem::take(&mut self.consumer.streams) {
            if self.host(node).is_some() {
                self.give_wish(node, stream, Wish::Close);
            }
        }
    }
}
