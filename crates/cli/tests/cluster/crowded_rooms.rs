//! However many subscribe to a room, a node stays within its memory, and none misses a change untold.

use std::collections::HashMap;

use flotilla_client::{Event, Subscription};
use flotilla_proto::v1::store_client::StoreClient;
use flotilla_types::{Error, Limit, Mutation, Write};
use futures::future::join_all;

use crate::front_end::leader_and_other;
use crate::greedy::{endpoint, follow_from};
use crate::harness::{Cluster, PATIENCE, append};
use crate::subscribe::{Plain, Via, one_node};

pub const MEMORY: &str = "memory = '256 MiB'\nloops = 2";

#[track_caller]
pub fn assert_within_memory(cluster: &Cluster, node: usize) {
    let peak = cluster.peak_memory_bytes(node) >> 20;
    assert!(peak < 256, "the node took {peak} MiB");
}

pub fn batch(partition: &str, mutations: impl Iterator<Item = Mutation>) -> Write {
    Write { mutations: mutations.collect(), ..append(partition, "") }
}

pub async fn caught_up(cluster: &Cluster, wanted: impl Iterator<Item = Subscription>) -> Plain {
    let mut stream = Plain::open(cluster, 0, Via::Leader).await;
    let mut joining = wanted.map(|it| stream.add(it)).last().unwrap();
    while joining > 0 {
        match stream.next().await.1 {
            Event::CaughtUp { .. } => joining -= 1,
            event => assert_eq!(event, Event::Reset),
        }
    }
    stream
}

/// Each of its watches must be shown the keys 0, 1, 2 and so on, to the last or until it is ended for a `limit`.
pub async fn take_keys(stream: &mut Plain, mut watches: usize, keys: usize, limits: &[Limit]) {
    let mut shown = HashMap::<u64, usize>::new();
    while watches > 0 {
        match stream.next().await {
            (id, Event::Item(item)) => {
                let count = shown.entry(id).or_default();
                assert_eq!(item.key, count.to_string());
                *count += 1;
                watches -= usize::from(*count == keys);
            }
            (_, Event::Ended(Error::Overloaded(limit))) if limits.contains(&limit) => watches -= 1,
            other => panic!("{other:?}"),
        }
    }
}

fn watches(count: usize) -> impl Iterator<Item = Subscription> {
    std::iter::repeat_n(Subscription::prefix("room", ""), count)
}

#[tokio::test]
async fn one_batch_to_a_room_with_thousands_of_watches_takes_no_node_past_its_memory() {
    let (cluster, client) = one_node(MEMORY).await;
    let mut streams = join_all((0..10).map(|_| caught_up(&cluster, watches(200)))).await;
    let put = |key: usize| Mutation::Put { key: key.to_string().into(), value: "here".into() };
    client.write(batch("room", (0..4000).map(put))).await.unwrap();
    join_all(streams.iter_mut().map(|it| take_keys(it, 200, 4000, &[Limit::Buffers]))).await;
    assert_within_memory(&cluster, 0);
}

#[tokio::test]
async fn followers_that_one_turn_has_no_room_for_still_get_every_record_of_a_batch() {
    let (cluster, client) = one_node(MEMORY).await;
    let stub = StoreClient::new(endpoint(&cluster, 0).connect().await.unwrap());
    let follow = async |from| stub.clone().follow(follow_from(from)).await;
    let calls = join_all((0..800).map(|_| follow(0))).await;
    let record =
        |it: u16| Mutation::Append { log: "messages".into(), record: it.to_string().into() };
    client.write(batch("lobby", (0..4000).map(record))).await.unwrap();

    let followers = calls.into_iter().map(async |mut call| {
        let (mut count, mut from) = (0, 0);
        while count < 4000 {
            if let Ok(replies) = &mut call
                && let Ok(Some(reply)) = replies.get_mut().message().await
            {
                for record in reply.records {
                    assert_eq!(record.value, count.to_string());
                    (count, from) = (count + 1, record.position + 1);
                }
            } else {
                call = follow(from).await;
            }
        }
    });
    tokio::time::timeout(PATIENCE, join_all(followers)).await.unwrap();
    assert_within_memory(&cluster, 0);
}

#[tokio::test]
async fn watches_of_more_keys_with_ttls_than_fit_are_ended_and_leave_room_for_others() {
    let (cluster, client) = one_node(MEMORY).await;
    let mut streams = join_all((0..50).map(|_| caught_up(&cluster, watches(1)))).await;
    let put = |key: usize| Mutation::PutWithTtl {
        key: key.to_string().into(),
        value: "here".into(),
        ttl: 100 * PATIENCE,
    };
    let come_online = async {
        for first in (0..40_000).step_by(100) {
            client.write(batch("room", (first..first + 100).map(put))).await.unwrap();
        }
    };
    let limits = [Limit::Connections, Limit::Buffers];
    tokio::join!(
        come_online,
        join_all(streams.iter_mut().map(|it| take_keys(it, 1, 40_000, &limits)))
    );
    assert_within_memory(&cluster, 0);
    cluster.client().await.get("lobby", "topic").await.unwrap();
}

#[tokio::test]
async fn subscribers_that_stop_reading_cost_a_forwarding_node_little_and_then_miss_nothing() {
    let cluster = Cluster::with_config(MEMORY).await;
    let (client, (_, other)) = (cluster.client().await, leader_and_other(&cluster).await);
    let record = Mutation::Append { log: "messages".into(), record: vec![7; 300].into() };
    let mut positions = Vec::new();
    for _ in 0..16 {
        let write = batch("lobby", std::iter::repeat_n(record.clone(), 1000));
        positions.extend(client.write(write).await.unwrap().effects.iter().map(|it| it.version));
    }
    let mut streams = Vec::new();
    for _ in 0..120 {
        let mut stream = Plain::open(&cluster, other, Via::AnyNode).await;
        stream.add(Subscription::log("lobby", "messages", 0));
        streams.push(stream);
    }

    // While the last reads it all, the leader sends the others all that it can.
    let (stream, mut owed) = (streams.last_mut().unwrap(), &positions[..]);
    while let [next, later @ ..] = owed {
        match stream.next().await.1 {
            Event::Record(record) => {
                assert_eq!(record.position, *next);
                owed = later;
            }
            Event::Ended(_) => _ = stream.add(Subscription::log("lobby", "messages", *next)),
            event => assert!(matches!(event, Event::CaughtUp { .. })),
        }
    }
    assert_within_memory(&cluster, other);
}

#[tokio::test]
async fn a_busy_watch_does_not_silence_a_follow_on_a_forwarded_stream_that_is_read_slowly() {
    let (cluster, client) = one_node("").await;
    let mut stream = Plain::open(&cluster, 0, Via::AnyNode).await;
    stream.add(Subscription::prefix("room", ""));
    let follow = stream.add(Subscription::log("room", "messages", 0));
    for _ in 0..2 {
        while !matches!(stream.next().await.1, Event::CaughtUp { .. }) {}
    }
    let change = async || client.put("room", "online", vec![7; 20_000]).await.unwrap();
    for _ in 0..300 {
        change().await;
    }
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    client.append("room", "messages", "Ahoy").await.unwrap();
    // The reader takes one event for each change, so by itself it never gains.
    for _ in 0..1500 {
        change().await;
        if stream.next().await.0 == follow {
            return;
        }
    }
    panic!("the follow was told nothing");
}

#[tokio::test]
async fn a_forwarded_watch_keeps_up_beside_a_follow_of_large_records() {
    let (cluster, client) = one_node(MEMORY).await;
    for _ in 0..60 {
        client.append("room", "messages", vec![7; 300_000]).await.unwrap();
    }
    let mut stream = Plain::open(&cluster, 0, Via::AnyNode).await;
    stream.add(Subscription::prefix("room", ""));
    while !matches!(stream.next().await.1, Event::CaughtUp { .. }) {}
    stream.add(Subscription::log("room", "messages", 0));
    let mut changes = 0;
    for record in 0..60 {
        while !matches!(stream.next().await.1, Event::Record(_)) {
            changes += 1;
        }
        for user in 0..10 {
            client.put("room", format!("{record}/{user}"), "here").await.unwrap();
        }
    }
    assert!(changes > 300, "the watch had {changes} of its 600 changes when the follow was done");
}

/// In the kernel's ticks, so that a busy machine adds nothing.
fn cpu_time(cluster: &Cluster) -> u64 {
    let path = format!("/proc/{}/stat", cluster.pid(0).as_raw_nonzero());
    std::fs::read_to_string(path).unwrap().split(' ').nth(13).unwrap().parse().unwrap()
}

#[tokio::test]
async fn a_batch_does_no_work_for_the_watches_that_it_does_not_concern() {
    let (cluster, client) = one_node("memory = '1 GiB'").await;
    let room = "r".repeat(1000);
    let watch = |user| Subscription::prefix(room.clone(), format!("user/{user}/"));
    let _stream = caught_up(&cluster, (0..30_000).map(watch)).await;
    let removal = |number: usize| match number % 2 {
        0 => Mutation::Delete { key: format!("user/{number}").into() },
        _ => Mutation::DropKeys { prefix: format!("user/{number}x").into() },
    };
    let before = cpu_time(&cluster);
    client.write(batch(&room, (0..4096).map(removal))).await.unwrap();
    let ticks = cpu_time(&cluster) - before;
    assert!(ticks < 100, "it took {ticks} hundredths of a second");
}
