//! Writers that keep a cluster busy, and know exactly what it must hold.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use flotilla_client::{Client, Error, LogRange, Mutation, Record, RequestId, Write, Written};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use super::{Cluster, PATIENCE, eventually};

const ROOMS: usize = 32;
const LOG: &str = "messages";

/// One writer for each of the rooms `room-0`, `room-1` and so on.
pub struct Load {
    stopping: Arc<AtomicBool>,
    writers: Vec<(Arc<AtomicUsize>, JoinHandle<Vec<Record>>)>,
}

/// What each room's writer was told, in order.
pub struct Acknowledged(pub Vec<Vec<Record>>);

pub fn append(room: &str, record: impl Into<Bytes>) -> Write {
    let mutations = [Mutation::Append { log: LOG.into(), record: record.into() }].into();
    Write {
        id: RequestId::generate(),
        partition: room.to_owned().into(),
        guards: Vec::new(),
        mutations,
    }
}

/// It is noise, which takes its full length on disk and can be found there.
pub fn record_value(room: &str, number: usize, bytes: usize) -> Bytes {
    let word = |at: usize| {
        let mut hasher = DefaultHasher::new();
        (room, number, at).hash(&mut hasher);
        hasher.finish().to_le_bytes()
    };
    (0..).flat_map(word).take(bytes).collect()
}

pub async fn read_all(client: &Client, room: &str) -> Vec<Record> {
    let mut records: Vec<Record> = Vec::new();
    loop {
        let from = LogRange::From(records.last().map_or(0, |last| last.position + 1));
        let page = client.read(room.to_owned(), LOG, from, 0).await.unwrap();
        records.extend(page.records);
        if !page.more {
            return records;
        }
    }
}

impl Load {
    pub async fn start(cluster: &Cluster, record_bytes: usize) -> Load {
        let (client, stopping) = (cluster.client().await, Arc::<AtomicBool>::default());
        let writer = |room| {
            let count = Arc::<AtomicUsize>::default();
            let task = write(
                client.clone(),
                format!("room-{room}"),
                record_bytes,
                count.clone(),
                stopping.clone(),
            );
            (count, tokio::spawn(task))
        };
        Load { writers: (0..ROOMS).map(writer).collect(), stopping }
    }

    /// Waits until every room has taken this many more writes.
    pub async fn progress(&self, writes: usize) {
        let goals: Vec<_> =
            self.writers.iter().map(|(count, _)| count.load(Relaxed) + writes).collect();
        for (room, ((count, task), goal)) in self.writers.iter().zip(goals).enumerate() {
            eventually(&format!("room-{room} takes writes"), async || {
                assert!(!task.is_finished(), "the writer of room-{room} failed");
                count.load(Relaxed) >= goal
            })
            .await;
        }
    }

    /// Lets each writer finish the write that it has begun.
    pub async fn stop(self) -> Acknowledged {
        self.stopping.store(true, Relaxed);
        let mut rooms = Vec::new();
        for (_, task) in self.writers {
            rooms.push(task.await.unwrap());
        }
        Acknowledged(rooms)
    }
}

/// Retries after `Overloaded`, which the client passes on once it has used up its own retries.
/// With a tiny log, every slow checkpoint causes it.
async fn insist(client: &Client, write: Write) -> Written {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match client.write(write.clone()).await {
            Err(Error::Overloaded(_)) if Instant::now() < deadline => {
                sleep(Duration::from_millis(20)).await
            }
            outcome => return outcome.unwrap(),
        }
    }
}

/// Appends and reads back, one record at a time. The client retries through every failure.
async fn write(
    client: Client,
    room: String,
    record_bytes: usize,
    count: Arc<AtomicUsize>,
    stopping: Arc<AtomicBool>,
) -> Vec<Record> {
    let mut records = Vec::new();
    while !stopping.load(Relaxed) {
        let value = record_value(&room, records.len(), record_bytes);
        let position = insist(&client, append(&room, value.clone())).await.effects[0].version;
        let record = Record::undated(position, value);
        let latest = client.read(room.clone(), LOG, LogRange::LATEST, 1).await.unwrap().records;
        assert!(latest == [record.clone()], "{room}: a stale read after position {position}");
        records.push(record);
        count.fetch_add(1, Relaxed);
    }
    records
}

impl Acknowledged {
    /// Every room holds each acknowledged record once, at its position, and nothing else.
    pub async fn verify(&self, cluster: &Cluster) {
        let client = cluster.client().await;
        for (room, expected) in self.0.iter().enumerate() {
            let found = read_all(&client, &format!("room-{room}")).await;
            let same = found.iter().zip(expected).take_while(|(a, b)| a == b).count();
            assert!(
                found == *expected,
                "room-{room}: {} records acknowledged, {} found, the first {same} alike",
                expected.len(),
                found.len()
            );
        }
    }
}
