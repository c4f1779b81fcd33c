//! One shard on an engine in memory, and a few requests of every kind.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_shard::*;
use flotilla_types::*;

pub const START: WallTime = WallTime(1_800_000_000_000);
const ID_WINDOW_MS: u32 = 600_000;

pub fn write(serial: u8) -> Write {
    let (key, log) = (Bytes::from("key"), Bytes::from("log"));
    let mutation = match serial % 7 {
        0 => Mutation::Put { key, value: "7".into() },
        1 => Mutation::Increment { key, delta: 3 },
        2 => Mutation::SetMaxAge { log, max_age: Some(Duration::from_secs(1)) },
        3 => Mutation::Trim { log, before: 2 },
        4 => Mutation::Delete { key: "other".into() },
        _ => Mutation::Append { log, record: "hello".into() },
    };
    let guard = Guard { key: "key".into(), condition: Condition::Absent };
    Write {
        id: RequestId::from_parts(START, &[serial; 10]),
        partition: "room".into(),
        guards: (serial % 6 == 0).then_some(guard).into_iter().collect(),
        mutations: [mutation].into(),
    }
}

pub fn queries() -> [Query; 4] {
    let partition = || Bytes::from("room");
    let read = |range| Query::Read { partition: partition(), log: "log".into(), range, limit: 9 };
    [
        Query::Get { partition: partition(), key: "key".into() },
        Query::Scan { partition: partition(), start: Bytes::new(), end: None, limit: 9 },
        read(LogRange::LATEST),
        read(LogRange::From(0)),
    ]
}

fn shard_time(now: WallTime) -> ShardTime {
    ShardTime(0) + (now - START)
}

pub struct Replica {
    engine: MemEngine,
    view: Arc<dyn View>,
    pub shard: Shard,
}

impl Default for Replica {
    fn default() -> Replica {
        let engine = MemEngine::new();
        Replica { view: engine.view(), engine, shard: Shard::new(Slot(1)) }
    }
}

impl Replica {
    pub fn apply(&mut self, command: Command, now: WallTime) -> Result<Effects, Error> {
        let elapsed_ms = (shard_time(now) - self.shard.time()).as_millis() as u32;
        let command = command.stamp(Stamp { elapsed_ms, wall: now, id_window_ms: ID_WINDOW_MS });
        loop {
            match self.shard.apply(&command, &self.view, &mut |_, _, _, _| {}) {
                Applied::Done(outcome) => return outcome,
                Applied::Malformed(error) => panic!("a client could stop a replica: {error}"),
                Applied::Needs(fetch) => self.shard.supply(fetch.run().unwrap()),
            }
        }
    }

    pub fn read(&self, query: Query) -> Answer {
        match self.shard.read(query, &self.view) {
            Read::Ready(answer) => answer,
            Read::Deferred(lookup) => lookup.run().unwrap(),
        }
    }

    pub fn chores(&mut self, now: WallTime) -> Vec<Command> {
        self.shard.chores(shard_time(now), &self.view).run().unwrap()
    }

    /// Checkpoints, and keeps nothing but what the engine holds.
    pub fn restart(&mut self) {
        let shards = self.shard.freeze().into_iter().collect();
        self.view = self.engine.commit(Checkpoint { shards, ..Checkpoint::default() }).unwrap();
        self.shard = load(&self.view).unwrap().shards.pop().unwrap_or(Shard::new(Slot(1)));
    }

    pub fn chunks(&mut self, bytes: usize) -> Vec<Bytes> {
        let mut reader = self.shard.snapshot(&self.view);
        std::iter::from_fn(|| reader.next_chunk(bytes).unwrap()).collect()
    }

    pub fn digest(&mut self) -> u128 {
        self.shard.snapshot(&self.view).digest().unwrap()
    }
}
