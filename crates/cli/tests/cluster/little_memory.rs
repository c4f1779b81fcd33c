//! Every answer of nodes that hold more than fits in their memory, against an exact model, while they
//! are killed and paused. Each room has one caller, who therefore knows what it must hold.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use flotilla_client::*;
use futures::future::{join_all, try_join_all};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt, SeedableRng};
use rustix::process::Signal;
use tokio::time::sleep;

use crate::harness::{Cluster, PATIENCE, seeds, undated};

const CONFIG: &str = "memory = '128 MiB'\ncheckpoint_bytes = '2 MiB'\nscrub_interval = '15s'";
/// The load goes on until the rooms hold this much.
const BYTES: usize = 192 << 20;
const CALLERS: usize = 32;
const ROOMS_EACH: usize = 50;
const LOG: &str = "messages";
const COUNTER: &str = "unread";

#[derive(Default)]
struct Room {
    name: Bytes,
    items: BTreeMap<Bytes, Item>,
    records: Vec<Record>,
    /// Every version and position that its writes were given, in order.
    versions: Vec<u64>,
    /// The last write, when it was first sent, and what it did.
    last_write: Option<(Write, Instant, Vec<Effect>)>,
}

async fn insist<T, F: Future<Output = Result<T, Error>>>(call: impl Fn() -> F) -> Result<T, Error> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match call().await {
            Err(Error::Overloaded(_)) if Instant::now() < deadline => {
                sleep(Duration::from_millis(20)).await
            }
            outcome => return outcome,
        }
    }
}

fn key(rng: &mut SmallRng) -> Bytes {
    (0..rng.random_range(1..4)).map(|_| *[0, b'a', b'b', 255].choose(rng).unwrap()).collect()
}

fn value(rng: &mut SmallRng) -> Bytes {
    let longest = if rng.random_ratio(1, 500) { 1 << 20 } else { 4 << rng.random_range(0..15) };
    let mut value = vec![0; rng.random_range(0..=longest)];
    rng.fill_bytes(&mut value);
    value.into()
}

impl Room {
    fn bytes(&self) -> usize {
        let values = self.items.values().map(|item| &item.value);
        values.chain(self.records.iter().map(|record| &record.value)).map(Bytes::len).sum()
    }

    fn mutation(&self, rng: &mut SmallRng) -> Mutation {
        match (rng.random_range(0..40), self.records.choose(rng)) {
            (0, Some(record)) => Mutation::Trim { log: LOG.into(), before: record.position },
            (..14, _) => Mutation::Put { key: key(rng), value: value(rng) },
            (14..20, _) => Mutation::Delete { key: key(rng) },
            (20..26, _) => Mutation::Increment { key: COUNTER.into(), delta: 3 },
            _ => Mutation::Append { log: LOG.into(), record: value(rng) },
        }
    }

    async fn write(&mut self, client: &Client, rng: &mut SmallRng) {
        let (key, is_guard_true) = (key(rng), rng.random_ratio(9, 10));
        let version = self.items.get(&key).map(|item| item.version);
        let condition = match (version, is_guard_true) {
            (Some(version), true) => Condition::Version(version),
            (None, false) => Condition::Version(1),
            _ => Condition::Absent,
        };
        let write = Write {
            id: RequestId::generate(),
            partition: self.name.clone(),
            guards: vec![Guard { key, condition }],
            mutations: (0..rng.random_range(1..5)).map(|_| self.mutation(rng)).collect(),
        };
        let sent = Instant::now();
        let outcome = insist(|| client.write(write.clone())).await;
        if !is_guard_true {
            return assert_eq!(outcome.unwrap_err(), Error::GuardFailed { guard: 0, version });
        }
        let effects = outcome.unwrap().effects.to_vec();
        assert_eq!(effects.len(), write.mutations.len());
        write
            .mutations
            .iter()
            .zip(&effects)
            .for_each(|(it, effect)| self.apply(it.clone(), effect));
        self.last_write = Some((write, sent, effects));
    }

    fn apply(&mut self, mutation: Mutation, &Effect { version, counter }: &Effect) {
        match mutation {
            Mutation::Trim { before, .. } => {
                return self.records.retain(|it| it.position >= before);
            }
            Mutation::Delete { key } => return drop(self.items.remove(&key)),
            Mutation::Append { record, .. } => self.records.push(Record::undated(version, record)),
            Mutation::Put { key, value } => {
                self.items.insert(key.clone(), Item::new(key, value, version));
            }
            Mutation::Increment { key, delta } => {
                let number = |it: &Item| str::from_utf8(&it.value).unwrap().parse::<i64>().unwrap();
                let sum = self.items.get(&key).map_or(0, number) + delta;
                assert_eq!(counter, Some(sum));
                self.items.insert(key.clone(), Item::new(key, sum.to_string().into(), version));
            }
            other => unreachable!("{other:?}"),
        }
        let last = self.versions.last().copied().unwrap_or(0);
        assert!(version > last, "{:?}: version {version} came again", self.name);
        self.versions.push(version);
    }

    /// At or just past any version of the room's, or 0. A shard refuses a position that it has leapt over.
    fn start(&self, rng: &mut SmallRng) -> u64 {
        let place = rng.random_range(0..=2 * self.versions.len());
        self.versions.get(place / 2).map_or(0, |version| version + place as u64 % 2)
    }

    async fn retry(&self, client: &Client) {
        let recent = self.last_write.as_ref().filter(|it| it.1.elapsed() < Duration::from_secs(30));
        let Some((write, _, effects)) = recent else { return };
        assert_eq!(insist(|| client.write(write.clone())).await.unwrap().effects[..], effects[..]);
    }

    async fn check_key(&self, client: &Client, key: Bytes) {
        let found = insist(|| client.get(self.name.clone(), key.clone())).await.unwrap();
        assert!(found.as_ref() == self.items.get(&key), "{:?}: {key:?} is wrong", self.name);
    }

    async fn check_keys(&self, client: &Client, start: Bytes, limit: u32) {
        let (mut found, mut next) = (Vec::new(), Some(start.clone()));
        while let Some(from) = next {
            let scan = || client.scan(self.name.clone(), from.clone(), None, limit);
            let page = insist(scan).await.unwrap();
            found.extend(page.items);
            next = page.next;
        }
        let expected = self.items.range(start..).map(|(_, item)| item);
        assert!(found.iter().eq(expected), "{:?}: a scan is wrong", self.name);
    }

    async fn check_log(&self, client: &Client, start: u64, limit: u32) {
        let (mut found, mut more) = (Vec::<Record>::new(), true);
        while more {
            let from = LogRange::From(found.last().map_or(start, |last| last.position + 1));
            let page = insist(|| client.read(self.name.clone(), LOG, from, limit)).await.unwrap();
            found.extend(undated(page.records));
            more = page.more;
        }
        let expected = self.records.iter().filter(|record| record.position >= start);
        assert!(found.iter().eq(expected), "{:?}: the log is wrong", self.name);
    }
}

#[derive(Default)]
struct Tally {
    bytes: AtomicUsize,
    calls: AtomicUsize,
    is_over: AtomicBool,
}

async fn call(client: Client, caller: usize, mut rng: SmallRng, tally: Arc<Tally>) -> Vec<Room> {
    let room = |it| Room { name: format!("room-{caller}-{it}").into(), ..Room::default() };
    let mut rooms: Vec<_> = (0..ROOMS_EACH).map(room).collect();
    while !tally.is_over.load(Relaxed) {
        let room = &mut rooms[rng.random_range(0..ROOMS_EACH)];
        let (bytes, limit) = (room.bytes(), *[0, 0, 7].choose(&mut rng).unwrap());
        match rng.random_range(0..10) {
            0 => room.retry(&client).await,
            1 => room.check_keys(&client, key(&mut rng), limit).await,
            2 => room.check_log(&client, room.start(&mut rng), limit).await,
            3..5 => room.check_key(&client, key(&mut rng)).await,
            _ => room.write(&client, &mut rng).await,
        }
        tally.bytes.fetch_add(room.bytes(), Relaxed);
        tally.bytes.fetch_sub(bytes, Relaxed);
        tally.calls.fetch_add(1, Relaxed);
    }
    rooms
}

#[tokio::test]
#[ignore = "part of `make long-checks`"]
async fn every_answer_is_exact_with_more_data_than_memory() {
    for seed in seeds(3) {
        let (mut rng, mut cluster) =
            (SmallRng::seed_from_u64(seed), Cluster::with_config(CONFIG).await);
        let (client, tally) = (cluster.client().await, Arc::<Tally>::default());
        let spawn = |it| {
            tokio::spawn(call(client.clone(), it, SmallRng::from_rng(&mut rng), tally.clone()))
        };
        let callers: Vec<_> = (0..CALLERS).map(spawn).collect();

        let mut faults = 0;
        while (tally.bytes.load(Relaxed) < BYTES || faults < 10)
            && !callers.iter().any(|caller| caller.is_finished())
        {
            let (node, away) = (rng.random_range(0..3), rng.random_range(0..2000));
            let (nodes, away) = (node..node + 1, Duration::from_millis(away));
            if rng.random_ratio(1, 3) {
                cluster.signal(node, Signal::STOP);
                sleep(away).await;
                cluster.signal(node, Signal::CONT);
            } else {
                let nodes = if rng.random_ratio(1, 3) { cluster.nodes() } else { nodes };
                cluster.kill(nodes.clone());
                sleep(away).await;
                nodes.for_each(|node| cluster.restart(node));
            }
            faults += 1;
            sleep(Duration::from_secs(5)).await;
        }
        tally.is_over.store(true, Relaxed);
        let rooms = try_join_all(callers).await.unwrap();
        println!("{faults} faults, {:?} calls, {:?} bytes", tally.calls, tally.bytes);

        // Everything is read back through each pair of nodes, of which one was refilled by snapshots.
        cluster.await_whole().await;
        cluster.kill([0]);
        cluster.wipe(0);
        cluster.restart(0);
        for node in cluster.nodes().rev() {
            cluster.await_whole().await;
            cluster.kill([node]);
            let check = async |rooms: &Vec<Room>| {
                for room in rooms {
                    room.check_keys(&client, Bytes::new(), 0).await;
                    room.check_log(&client, 0, 0).await;
                }
            };
            join_all(rooms.iter().map(check)).await;
            cluster.restart(node);
        }
    }
}
