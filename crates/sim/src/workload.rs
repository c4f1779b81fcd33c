//! What clients ask for: every operation, on so few keys and logs that they often collide.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use flotilla_multiraft::Reply;
use flotilla_types::{
    Answer, Condition, Guard, LogRange, Mutation, Query, RequestId, ShardId, TokenMap, Write,
};

use crate::check::{History, LEDGER, WriteNo};
use crate::clients::{Ask, ClientEvent};
use crate::dice::{Dice, ms, secs, us};
use crate::shape::Shape;
use crate::sim::{Event, Sim};

const KEYS: [&str; 5] = ["a", "b", "c", "count", "tally"];
const COUNTERS: [&str; 5] = ["count", "count", "tally", "tally", "c"];
pub(crate) const LOGS: [&str; 3] = ["chat", "chat", "aged"];
pub(crate) const MAX_AGE: Duration = secs(3);
/// Clients wait rather than have more calls than this open.
const MOST_OPEN_CALLS: usize = 48;

pub(crate) struct Workload {
    running: bool,
    /// Whether a `ClientEvent::Load` is on the agenda.
    planned: bool,
    /// The partitions that the load uses.
    pub rooms: Vec<Bytes>,
    /// A partition in each shard.
    corners: BTreeMap<ShardId, Bytes>,
    /// The versions or positions heard of, by partition and by key or log.
    seen: BTreeMap<(Bytes, Bytes), Vec<u64>>,
    read_share: f64,
    /// Whether most calls are [edits](crate::edits) and their reads.
    pub edits: bool,
}

impl Workload {
    pub fn new(shape: &Shape, dice: &mut Dice) -> Workload {
        let mut corners = BTreeMap::from([(ShardId::DIRECTORY, DIRECTORY_PARTITION)]);
        for name in (0..).map(|number| Bytes::from(format!("corner-{number}"))) {
            corners.entry(TokenMap::equal(shape.shards).shard_of(&name)).or_insert(name);
            if corners.len() > shape.shards as usize {
                break;
            }
        }
        let rooms = (0..shape.rooms).map(|number| format!("room-{number}").into()).collect();
        let read_share = dice.pick(&[0.2, 0.4, 0.6]);
        Workload {
            running: false,
            planned: false,
            rooms,
            corners,
            seen: BTreeMap::new(),
            read_share,
            edits: false,
        }
    }

    pub fn is_running(&self) -> bool {
        self.running
    }

    /// Notes versions, so that later guards and trims are often right.
    pub fn learn(&mut self, ask: &Ask, reply: &Reply, history: &History) {
        match (ask, reply) {
            (Ask::Read(query), Reply::Answer(Answer::Item(Some(item)))) => {
                self.note_seen(query.partition(), &item.key, item.version);
            }
            (Ask::Write(write), Reply::Written(written)) => {
                let write = &history.writes[write.0].write;
                for (mutation, effect) in write.mutations.iter().zip(&written.effects) {
                    if let Mutation::Put { key: name, .. } | Mutation::Append { log: name, .. } =
                        mutation
                    {
                        self.note_seen(&write.partition, name, effect.version);
                    }
                }
            }
            _ => {}
        }
    }

    fn note_seen(&mut self, partition: &Bytes, name: &Bytes, number: u64) {
        self.seen.entry((partition.clone(), name.clone())).or_default().push(number);
    }

    fn seen(&self, partition: &Bytes, name: &Bytes) -> &[u64] {
        self.seen.get(&(partition.clone(), name.clone())).map_or(&[], Vec::as_slice)
    }

    fn last_seen(&self, partition: &Bytes, name: &Bytes) -> u64 {
        self.seen(partition, name).last().copied().unwrap_or(0)
    }

    /// Up to `past` beyond a record of `log`. Most numbers lie in gaps, so only one in four is drawn from them all.
    fn position(&self, partition: &Bytes, log: &Bytes, past: u64, draw: u64) -> u64 {
        let (seen, last) = (self.seen(partition, log), self.last_seen(partition, log));
        let (kind, draw) = (draw % 4, draw / 4);
        match seen.get(draw as usize % (seen.len() + 1)) {
            Some(record) if kind > 0 => record + past * (kind % 2),
            _ => draw % (last + past + 1),
        }
    }
}

/// No partition hashes to the directory, so clients here agree that this one is in it.
const DIRECTORY_PARTITION: Bytes = Bytes::from_static(b"directory");

impl Sim {
    pub fn shard_of(&self, partition: &[u8]) -> ShardId {
        if partition == DIRECTORY_PARTITION {
            ShardId::DIRECTORY
        } else {
            self.map.tokens().shard_of(partition)
        }
    }

    /// A partition in `shard` that the load does not use.
    pub fn partition_in(&self, shard: ShardId) -> Bytes {
        self.workload.corners[&shard].clone()
    }

    /// A write with a fresh request id, not yet sent.
    pub fn new_write(
        &mut self,
        partition: Bytes,
        guards: Vec<Guard>,
        mutations: Vec<Mutation>,
    ) -> WriteNo {
        let id = RequestId::from_parts(self.client_time(), &self.dice.bytes());
        self.add_write(Write { id, partition, guards, mutations: mutations.into() }, false)
    }

    /// An append to `shard` from a client whose clock is right, whatever the others' say.
    pub(crate) fn new_probe(&mut self, shard: ShardId) -> WriteNo {
        let id = RequestId::from_parts(self.true_time(), &self.dice.bytes());
        let (partition, guards) = (self.partition_in(shard), Vec::new());
        let mutations = [Mutation::Append { log: LOGS[0].into(), record: "probe".into() }].into();
        self.add_write(Write { id, partition, guards, mutations }, false)
    }

    /// An append to the log `chat` of a partition in `shard`.
    pub fn new_append(&mut self, shard: ShardId, record: impl Into<Bytes>) -> WriteNo {
        let append = Mutation::Append { log: LOGS[0].into(), record: record.into() };
        self.new_write(self.partition_in(shard), Vec::new(), vec![append])
    }

    /// Asks for all that [`Sim::new_append`] has put in `shard`.
    pub fn whole_log(&self, shard: ShardId) -> Query {
        Query::Read {
            partition: self.partition_in(shard),
            log: LOGS[0].into(),
            range: LogRange::From(0),
            limit: 0,
        }
    }

    pub fn read_log(&mut self, shard: ShardId) -> Vec<Bytes> {
        match self.read(self.whole_log(shard)) {
            Ok(Answer::Log(page)) => page.records.into_iter().map(|record| record.value).collect(),
            other => panic!("shard {shard} cannot be read: {other:?}"),
        }
    }

    /// A write whose outcome might never be learnt must sign the ledger. A wrong clock may let an id
    /// in once, and no retry of it ever again.
    fn add_write(&mut self, mut write: Write, sign: bool) -> WriteNo {
        if sign || self.may_lose_outcomes() || write.id.time() != self.true_time() {
            write
                .mutations
                .push(Mutation::Append { log: LEDGER, record: write.id.0.to_vec().into() });
        }
        self.history.add_write(write)
    }

    /// Whether even a write whose id began with the right date may be refused at every retry.
    pub(crate) fn may_lose_outcomes(&self) -> bool {
        self.shape.ids_expire() || self.clients.redating.is_some()
    }

    pub fn start_load(&mut self) {
        self.workload.running = true;
        if !self.workload.planned {
            self.continue_load();
        }
    }

    pub fn stop_load(&mut self) {
        self.workload.running = false;
    }

    pub(crate) fn continue_load(&mut self) {
        self.workload.planned = self.workload.running;
        if self.workload.running {
            self.start_random_call();
            let gap = self.dice.span(self.shape.call_gap / 64, self.shape.call_gap);
            self.agenda.after(gap, Event::Client(ClientEvent::Load));
        }
    }

    /// Starts this many more calls, spread over `span`.
    pub fn burst(&mut self, calls: u64, span: Duration) {
        for _ in 0..calls {
            let delay = us(self.dice.within(0..=span.as_micros() as u64));
            self.agenda.after(delay, Event::Client(ClientEvent::Extra));
        }
    }

    pub(crate) fn start_random_call(&mut self) {
        if self.clients.open_calls() >= MOST_OPEN_CALLS {
            return;
        }
        if self.workload.edits && self.dice.chance(0.7) {
            return self.start_editing_call();
        }
        let partition = self.dice.pick(&self.workload.rooms);
        let patience = self.dice.span(ms(20), secs(3));
        if self.dice.chance(self.workload.read_share) {
            let query = self.random_query(partition);
            self.start_call(self.shard_of(query.partition()), Ask::Read(query), patience);
            return;
        }
        let written = self.history.writes.len();
        let write = if written > 0 && self.dice.chance(0.12) {
            let reach = self.dice.pick(&[3, 30, written]).min(written);
            WriteNo(written - 1 - self.dice.index(reach))
        } else {
            self.random_write(partition)
        };
        self.start_call(self.shard_of_write(write), Ask::Write(write), patience);
    }

    pub(crate) fn random_query(&mut self, partition: Bytes) -> Query {
        // With no limit it is charged as a scan, and few of those fit in a small node.
        let limit = if self.dice.chance(0.1) { 0 } else { self.dice.within(1..=6) as u32 };
        match self.dice.index(3) {
            0 => Query::Get { partition, key: self.dice.pick(&KEYS).into() },
            1 => {
                let (start, end) =
                    self.dice.pick(&[("", None), ("", None), ("b", None), ("a", Some("count"))]);
                Query::Scan { partition, start: start.into(), end: end.map(Bytes::from), limit }
            }
            _ => {
                let log = self.dice.pick(&LOGS).into();
                let position = self.workload.position(&partition, &log, 1, self.dice.bits());
                let ranges = [
                    LogRange::LATEST,
                    LogRange::LATEST,
                    LogRange::From(position),
                    LogRange::Before(position),
                ];
                Query::Read { partition, log, range: self.dice.pick(&ranges), limit }
            }
        }
    }

    fn random_write(&mut self, partition: Bytes) -> WriteNo {
        let count = if self.dice.chance(0.3) { self.dice.within(2..=4) } else { 1 };
        let mutations = (0..count).map(|_| self.random_mutation(&partition)).collect();
        let guarded = self.dice.chance(0.2);
        let count = if guarded { self.dice.within(1..=2) } else { 0 };
        let guards = (0..count).map(|_| self.random_guard(&partition)).collect();
        let lead = if self.dice.chance(0.003) { secs(3600) } else { Duration::ZERO };
        let id = RequestId::from_parts(self.client_time() + lead, &self.dice.bytes());
        // A guarded write needs a place in the order, which a lone trim would not give it.
        let sign = guarded || self.dice.chance(0.3);
        self.add_write(Write { id, partition, guards, mutations }, sign)
    }

    fn random_guard(&mut self, partition: &Bytes) -> Guard {
        let key = self.dice.pick(&KEYS[..3]).into();
        let version = self.workload.last_seen(partition, &key);
        let absent = version == 0 || self.dice.chance(0.2);
        Guard {
            key,
            condition: if absent { Condition::Absent } else { Condition::Version(version) },
        }
    }

    fn random_mutation(&mut self, partition: &Bytes) -> Mutation {
        match self.dice.index(40) {
            0..10 => {
                Mutation::Put { key: self.dice.pick(&KEYS[..3]).into(), value: self.random_value() }
            }
            10..14 => Mutation::Delete { key: self.dice.pick(&KEYS).into() },
            14..22 => {
                let delta = if self.dice.chance(0.02) {
                    i64::MAX
                } else {
                    self.dice.within(0..=20) as i64 - 5
                };
                Mutation::Increment { key: self.dice.pick(&COUNTERS).into(), delta }
            }
            22..37 => {
                Mutation::Append { log: self.dice.pick(&LOGS).into(), record: self.random_value() }
            }
            37..39 => {
                let log = LOGS[0].into();
                let before = self.workload.position(partition, &log, 0, self.dice.bits());
                Mutation::Trim { log, before }
            }
            _ => Mutation::SetMaxAge { log: LOGS[2].into(), max_age: Some(MAX_AGE) },
        }
    }

    /// Unlike any other, and never a number.
    pub(crate) fn random_value(&mut self) -> Bytes {
        let mut value = format!("v{:x}", self.dice.bits() >> 24).into_bytes();
        let largest = if self.dice.chance(0.15) { self.shape.largest_value_bytes } else { 16 };
        let len = if self.dice.chance(0.1) { largest } else { self.dice.index(largest) };
        value.resize(value.len().max(len), b'.');
        value.into()
    }
}
