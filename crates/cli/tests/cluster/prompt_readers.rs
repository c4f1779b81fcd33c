//! The limits on memory spare those who read at once.

use std::time::Duration;

use flotilla_client::{Event, LogRange, Subscription};
use flotilla_proto::v1::store_client::StoreClient;
use flotilla_proto::v1::subscriptions_client::SubscriptionsClient;
use flotilla_proto::v1::{self, reply};
use flotilla_types::{Mutation, Query};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::crowded_rooms::{MEMORY, batch, caught_up, take_keys};
use crate::greedy::endpoint;
use crate::harness::PATIENCE;
use crate::subscribe::{Plain, Via, one_node};

async fn watches_outlast_a_batch(count: usize) {
    let (cluster, client) = one_node("memory = '1 GiB'\nloops = 4").await;
    let watch = || caught_up(&cluster, std::iter::once(Subscription::prefix("room", "")));
    let mut streams = Vec::new();
    for _ in 0..count {
        streams.push(watch().await);
    }
    let put = |key: usize| Mutation::Put { key: key.to_string().into(), value: "here".into() };
    client.write(batch("room", (0..1000).map(put))).await.unwrap();
    join_all(streams.iter_mut().map(|it| take_keys(it, 1, 1000, &[]))).await;
}

#[tokio::test]
async fn a_hundred_watches_outlast_a_batch_of_a_thousand() {
    watches_outlast_a_batch(100).await;
}

#[tokio::test]
async fn two_hundred_watches_outlast_a_batch_of_a_thousand() {
    watches_outlast_a_batch(200).await;
}

async fn a_follower_is_served_beside_unread(unread: Subscription, patience: Duration) {
    let (cluster, client) = one_node("memory = '512 MiB'\nloops = 2").await;
    let mut last = 0;
    for key in 0..200 {
        client.put("room", key.to_string(), vec![7; 20_000]).await.unwrap();
        last = client.append("room", "messages", vec![7; 20_000]).await.unwrap();
    }
    let mut stalled = Vec::new();
    for _ in 0..250 {
        let mut stream = Plain::open(&cluster, 0, Via::AnyNode).await;
        stream.add(unread.clone());
        stalled.push(stream);
        sleep(Duration::from_millis(10)).await;
    }
    let follow = async {
        let mut from = 0;
        while from <= last {
            let mut stream = Plain::open(&cluster, 0, Via::AnyNode).await;
            stream.add(Subscription::log("room", "messages", from));
            while from <= last {
                match stream.try_next().await {
                    Ok((_, Event::Record(record))) => from = record.position + 1,
                    Ok((_, Event::Ended(_))) | Err(_) => break,
                    Ok(_) => {}
                }
            }
        }
    };
    timeout(patience, follow).await.expect("the follower is kept waiting");
}

#[tokio::test]
async fn unread_forwarded_follows_do_not_stop_a_follower() {
    a_follower_is_served_beside_unread(Subscription::log("room", "messages", 0), PATIENCE).await;
}

#[tokio::test]
async fn unread_forwarded_watches_do_not_stop_a_follower() {
    a_follower_is_served_beside_unread(Subscription::prefix("room", ""), Duration::from_secs(5))
        .await;
}

#[tokio::test]
async fn many_large_reads_at_once_still_get_whole_replies() {
    let (cluster, client) = one_node(MEMORY).await;
    client.append("room", "messages", vec![7; 15_000]).await.unwrap();
    let (partition, log, range) = ("room".into(), "messages".into(), LogRange::From(0));
    let call =
        v1::Call { tag: 0, request: Some(Query::Read { partition, log, range, limit: 1 }.into()) };
    let stub = StoreClient::new(endpoint(&cluster, 0).connect().await.unwrap());
    let ask = async |_| {
        stub.clone().read_many(v1::ReadManyRequest { calls: vec![call.clone(); 200] }).await
    };
    let is_answer = |it: &&v1::Reply| !matches!(it.result, Some(reply::Result::Error(_)));
    let (mut whole, mut partial) = (0, 0);
    for _ in 0..10 {
        for reply in join_all((0..32).map(&ask)).await.into_iter().flatten() {
            match reply.get_ref().replies.iter().filter(is_answer).count() {
                0 => {}
                200 => whole += 1,
                _ => partial += 1,
            }
        }
    }
    assert!(whole > partial, "{whole} replies are whole, and {partial} are partial");
}

#[tokio::test]
async fn a_short_pause_does_not_reset_a_forwarded_watch() {
    let (cluster, client) = one_node("").await;
    // A prefix that has had a TTL cannot go on from its cursor, so a watch that was ended would show a reset.
    client.put_with_ttl("room", "typing", "yes", Duration::from_secs(3600)).await.unwrap();
    let mut stream = Plain::open(&cluster, 0, Via::AnyNode).await;
    stream.add(Subscription::prefix("room", ""));
    stream.add(Subscription::log("room", "messages", 0));
    for _ in 0..2 {
        while !matches!(stream.next().await.1, Event::CaughtUp { .. }) {}
    }
    for _ in 0..40 {
        client.append("room", "messages", vec![7; 50_000]).await.unwrap();
        client.put("room", "online", "yes").await.unwrap();
    }
    sleep(Duration::from_millis(800)).await;
    client.put("room", "last", "yes").await.unwrap();
    loop {
        match stream.next().await.1 {
            Event::Item(item) if item.key == "last" => break,
            event => assert!(event != Event::Reset, "the watch began again"),
        }
    }
}

#[tokio::test]
async fn a_reader_that_pauses_keeps_its_forwarded_follows() {
    let (cluster, client) = one_node("").await;
    let record = Mutation::Append { log: "messages".into(), record: vec![7; 10_000].into() };
    let mut stream = Plain::open(&cluster, 0, Via::AnyNode).await;
    for room in 0..20 {
        let records = std::iter::repeat_n(record.clone(), 50);
        client.write(batch(&room.to_string(), records)).await.unwrap();
    }
    (0..20).for_each(|room| _ = stream.add(Subscription::log(room.to_string(), "messages", 0)));
    // Longer than a subscription may go unserved.
    sleep(Duration::from_secs(5)).await;
    let mut records = 0;
    while records < 20 * 50 {
        match stream.next().await.1 {
            Event::Record(_) => records += 1,
            event => assert!(matches!(event, Event::CaughtUp { .. }), "{event:?}"),
        }
    }
}

#[tokio::test]
async fn a_reader_that_pauses_after_each_reply_gets_large_ones_through_a_forwarding_node() {
    let (cluster, client) = one_node("memory = '2 GiB'").await;
    let put =
        |key: usize| Mutation::Put { key: key.to_string().into(), value: vec![7; 1000].into() };
    client.write(batch("room", (0..3000).map(put))).await.unwrap();
    let add = vec![v1::Subscription::new(1, Subscription::prefix("room", ""))];
    let requests = futures::stream::iter([v1::SubscribeRequest { add, ..Default::default() }]);
    let endpoint = endpoint(&cluster, 0).initial_stream_window_size(1 << 16);
    let mut stub = SubscriptionsClient::new(endpoint.connect().await.unwrap());
    let mut replies = stub.subscribe(requests).await.unwrap().into_inner();
    let (mut events, mut largest) = (0, 0);
    while events < 3000 && largest < 200 {
        sleep(Duration::from_millis(100)).await;
        let count = replies.message().await.unwrap().unwrap().events.len();
        (events, largest) = (events + count, largest.max(count));
    }
    assert!(largest >= 200, "no reply had over {largest} keys of 1 kB");
}
