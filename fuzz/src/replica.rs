//! One shard on an engine in memory, and a few requests of every kind.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_shard::feed::{Page, PageRequest};
use flotilla_shard::*;
use flotilla_types::codec::Malformed;
use flotilla_types::*;

pub const START: WallTime = WallTime(1_800_000_000_000);
const ID_WINDOW_MS: u32 = 600_000;
const SECOND: Duration = Duration::from_secs(1);
/// Of writes. The protocol has only the first seven.
pub const KINDS: u8 = 14;

pub fn write(serial: u8) -> Write {
    let (key, log) = (Bytes::from("key"), Bytes::from("log"));
    let mutation = match serial % KINDS {
        0 => Mutation::Put { key, value: "7".into() },
        1 => Mutation::Increment { key, delta: 3 },
        2 => Mutation::SetMaxAge { log, max_age: Some(SECOND) },
        3 => Mutation::Trim { log, before: 2 },
        4 => Mutation::Delete { key: "other".into() },
        7 => Mutation::PutWithTtl { key: "brief".into(), value: "7".into(), ttl: SECOND },
        8 => Mutation::Erase { log, position: 5 },
        9 => Mutation::DropKeys { prefix: "k".into() },
        10 => Mutation::DropLog { log: "other".into() },
        11 => Mutation::DropPartition,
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

pub fn queries() -> [Query; 7] {
    let partition = || Bytes::from("room");
    let read = |range| Query::Read { partition: partition(), log: "log".into(), range, limit: 9 };
    [
        Query::Get { partition: partition(), key: "key".into() },
        Query::Scan { partition: partition(), start: Bytes::new(), end: None, limit: 9 },
        read(LogRange::LATEST),
        read(LogRange::From(0)),
        read(LogRange::Before(14)),
        read(LogRange::Since(START)),
        Query::ListLogs { partition: partition(), after: None, limit: 9 },
    ]
}

/// Each version raises the age.
pub fn set_max_ages(version: u8) -> Command {
    let rule = MaxAgeRule { prefix: "ro".into(), log: None, max_age: SECOND * version.into() };
    Command::set_max_ages(&MaxAgeRules { version: version.into(), rules: vec![rule] })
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
        let command = self.stamp(command, now);
        self.apply_stamped(&command).expect("a client could stop a replica")
    }

    pub fn stamp(&self, command: Command, now: WallTime) -> Bytes {
        let elapsed_ms = (shard_time(now) - self.shard.time()).as_millis() as u32;
        command.stamp(Stamp { elapsed_ms, wall: now, lag_ms: Some(0), id_window_ms: ID_WINDOW_MS })
    }

    pub fn apply_stamped(&mut self, command: &[u8]) -> Result<Result<Effects, Error>, Malformed> {
        loop {
            match self.shard.apply(command, &self.view, None) {
                Applied::Done(outcome) => return Ok(outcome),
                Applied::Malformed(error) => return Err(error),
                Applied::Needs(fetch) => self.shard.supply(fetch.run().unwrap()),
            }
        }
    }

    pub fn read(&self, query: Query) -> Result<Answer, Error> {
        match self.shard.read(query, &self.view)? {
            Read::Ready(answer) => Ok(answer),
            Read::Deferred(lookup) => Ok(lookup.run().unwrap()),
        }
    }

    pub fn page(&self, request: PageRequest) -> Result<Page, Error> {
        Ok(self.shard.walk(request, &Arc::default(), &self.view)?.run().unwrap())
    }

    /// Checkpoints, and keeps nothing but what the engine holds.
    pub fn restart(&mut self) {
        let shards = self.shard.freeze().into_iter().collect();
        self.view = self.engine.commit(Checkpoint { shards, ..Checkpoint::default() }).unwrap();
        self.shard = load(&self.view).unwrap().shards.pop().unwrap_or(Shard::new(Slot(1)));
    }

    /// Takes more of a snapshot, and checkpoints it. After an error the shard must be given up.
    pub fn install(&mut self, chunks: &[Bytes]) -> Result<(), Malformed> {
        match chunks.iter().try_for_each(|chunk| self.shard.install(chunk, &self.engine)) {
            Err(EngineError::Malformed(malformed)) => return Err(malformed),
            outcome => outcome.unwrap(),
        }
        let shards = self.shard.freeze().into_iter().collect();
        self.view = self.engine.commit(Checkpoint { shards, ..Checkpoint::default() }).unwrap();
        self.shard.checkpointed();
        Ok(())
    }

    pub fn chunks(&mut self, bytes: usize) -> Vec<Bytes> {
        self.chunks_since(0, bytes)
    }

    pub fn chunks_since(&mut self, counter: u64, bytes: usize) -> Vec<Bytes> {
        let mut reader = self.shard.snapshot(&self.view);
        reader.since(counter);
        std::iter::from_fn(|| reader.next_chunk(bytes).unwrap()).collect()
    }

    pub fn digest(&mut self) -> u128 {
        self.shard.snapshot(&self.view).digest().unwrap()
    }
}
