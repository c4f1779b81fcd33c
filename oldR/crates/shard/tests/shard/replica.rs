//! One shard on one engine, driven the way a host drives it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_shard::*;
use flotilla_types::*;

pub const START: WallTime = WallTime(1_800_000_000_000);
pub const WINDOW: Duration = Duration::from_secs(600);
pub const ROOM: Bytes = Bytes::from_static(b"room");
pub const LOG: Bytes = Bytes::from_static(b"log");

pub type Outcome = Result<Effects, Error>;

pub struct Replica<E> {
    pub engine: E,
    pub view: Arc<dyn View>,
    pub shard: Shard,
    /// The true time. The wall clocks are off by `clock_error_ms`.
    pub now: WallTime,
    pub clock_error_ms: i64,
    stamped_at: WallTime,
    pub fetches: usize,
    ids_made: u64,
}

impl Replica<MemEngine> {
    pub fn in_memory() -> Self {
        Replica::new(MemEngine::new())
    }
}

pub fn with_filters() -> MemEngine {
    let engine = MemEngine::new();
    engine.use_filters();
    engine
}

/// The engine as a node has it, with its threads and real files, but quicker to look for garbage.
pub fn open_on_disk(path: &std::path::Path) -> Result<RunsEngine, EngineError> {
    let mut options = RunsOptions::new(1 << 20);
    // These tests' values would take no space otherwise.
    options.store.families.iter_mut().for_each(|family| family.compressed = false);
    options.store.survey_interval = Duration::from_millis(50);
    RunsEngine::open(Arc::new(flotilla_disk::RealDisk::new(path).unwrap()), "state", options)
}

impl<E: Engine> Replica<E> {
    /// Resumes the engine's shard, if it has one.
    pub fn new(engine: E) -> Self {
        let view = engine.view();
        let shard = load(&view).unwrap().shards.pop().unwrap_or(Shard::new(Slot(1)));
        Replica {
            engine,
            view,
            shard,
            now: START,
            clock_error_ms: 0,
            stamped_at: START,
            fetches: 0,
            ids_made: 0,
        }
    }

    pub fn apply(&mut self, command: &Bytes) -> Outcome {
        self.try_apply(command).unwrap()
    }

    pub fn try_apply(&mut self, command: &Bytes) -> Result<Outcome, codec::Malformed> {
        loop {
            match self.shard.apply(command, &self.view, &mut |_| {}) {
                Applied::Done(outcome) => return Ok(outcome),
                Applied::Malformed(error) => return Err(error),
                Applied::Needs(fetch) => self.shard.supply(fetch.run().unwrap()),
            }
            self.fetches += 1;
        }
    }

    pub fn propose(&mut self, command: Command) -> Outcome {
        let stamped = self.stamp(command);
        self.apply(&stamped)
    }

    pub fn stamp(&mut self, command: Command) -> Bytes {
        let elapsed = self.now - std::mem::replace(&mut self.stamped_at, self.now);
        command.stamp(stamp(elapsed, self.wall()))
    }

    pub fn wall(&self) -> WallTime {
        WallTime(self.now.0.strict_add_signed(self.clock_error_ms))
    }

    pub fn shard_time(&self) -> ShardTime {
        self.shard.time() + (self.now - self.stamped_at)
    }

    pub fn new_write(&mut self, made: WallTime, mutation: Mutation) -> Write {
        self.ids_made += 1;
        let id = request_id(made, self.ids_made);
        Write { id, partition: ROOM, guards: Vec::new(), mutations: [mutation].into() }
    }

    pub fn send(&mut self, write: &Write) -> Outcome {
        self.propose(Command::write(write))
    }

    /// Takes a millisecond, and returns the version.
    pub fn write(&mut self, mutation: Mutation) -> u64 {
        self.now.0 += 1;
        let write = self.new_write(self.wall(), mutation);
        self.send(&write).unwrap()[0].version
    }

    pub fn read(&self, query: Query) -> Answer {
        finish(self.shard.read(query, &self.view)).unwrap()
    }

    pub fn positions(&self) -> Vec<u64> {
        let Answer::Log(page) = self.read(read_log(LogRange::From(0), 0)) else { panic!() };
        page.records.iter().map(|record| record.position).collect()
    }

    pub fn checkpoint(&mut self) {
        let shards = self.shard.freeze().into_iter().collect();
        self.view = self.engine.commit(Checkpoint { shards, ..Checkpoint::default() }).unwrap();
        self.shard.checkpointed();
    }

    pub fn reload(&mut self) {
        self.checkpoint();
        self.shard = load(&self.view).unwrap().shards.pop().unwrap();
    }

    /// Lets time pass, doing each chore when it is due. Returns how many there were.
    pub fn wait(&mut self, span: Duration) -> usize {
        let (end, mut chores) = (self.now + span, 0);
        while let Some(due) = self.shard.chores_due() {
            let due = self.now + (due - self.shard_time());
            if due > end {
                break;
            }
            self.now = due;
            self.propose(Command::tick()).unwrap();
            chores += 1;
        }
        self.now = end;
        chores
    }
}

pub fn stamp(elapsed: Duration, wall: WallTime) -> Stamp {
    let [elapsed_ms, id_window_ms] =
        [elapsed, WINDOW].map(|it| it.as_millis().try_into().unwrap_or(u32::MAX));
    Stamp { elapsed_ms, wall, id_window_ms }
}

pub fn finish(read: Result<Read, Error>) -> Result<Answer, EngineError> {
    match read.unwrap() {
        Read::Ready(answer) => Ok(answer),
        Read::Deferred(lookup) => lookup.run(),
    }
}

pub fn request_id(made: WallTime, serial: u64) -> RequestId {
    let mut random = [0; 10];
    random[2..].copy_from_slice(&serial.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_le_bytes());
    RequestId::from_parts(made, &random)
}

pub fn append(bytes: usize) -> Mutation {
    Mutation::Append { log: LOG, record: vec![7; bytes].into() }
}

pub fn put(key: impl ToString, bytes: usize) -> Mutation {
    Mutation::Put { key: key.to_string().into(), value: vec![7; bytes].into() }
}

pub fn read_log(range: LogRange, limit: u32) -> Query {
    Query::Read { partition: ROOM, log: LOG, range, limit }
}

pub fn chunks(mut reader: SnapshotReader, max_bytes: usize) -> Vec<Bytes> {
    std::iter::from_fn(|| reader.next_chunk(max_bytes).unwrap()).collect()
}
