//! Unary calls of many connections share submissions, mailboxes and streams to their leaders. Each still gets its own answer.

use std::cell::Cell;
use std::time::Duration;

use flotilla_proto::v1;
use flotilla_proto::v1::store_client::StoreClient;
use futures::future::join_all;
use rustix::process::Signal;
use tokio::time::{sleep, timeout};
use tonic::transport::Channel;

use crate::harness::{Cluster, PATIENCE, eventually};

const ON_STREAMS: &str = "flotilla_forwarded_on_streams_total";

async fn stub(cluster: &Cluster, node: usize) -> StoreClient<Channel> {
    StoreClient::connect(format!("http://{}", cluster.addr(node))).await.unwrap()
}

fn patiently<T>(message: T) -> tonic::Request<T> {
    let mut request = tonic::Request::new(message);
    request.set_timeout(PATIENCE);
    request
}

/// Some fit the tray, some a frame, and some no window.
fn value_of(room: usize) -> Vec<u8> {
    vec![room as u8; [1, 100, 7000, 12_000, 200_000][room % 5]]
}

#[tokio::test]
async fn every_caller_gets_its_own_answer_while_others_cancel_their_calls_and_hang_up() {
    let cluster = Cluster::start().await;
    let get = |room| v1::GetRequest { partition: format!("room{room}").into(), key: "k".into() };
    for room in 0..20 {
        let (v1::GetRequest { partition, key }, value) = (get(room), value_of(room).into());
        let put = v1::PutRequest { partition, key, value, ..Default::default() };
        stub(&cluster, room % 3).await.put(patiently(put)).await.unwrap();
    }
    let visit = async |caller: usize| {
        for visit in 0..10 {
            let stub = stub(&cluster, caller % 3).await;
            let ask = async |room: usize| {
                let is_impatient = (room + visit).is_multiple_of(3);
                let patience = if is_impatient { Duration::from_millis(1) } else { PATIENCE };
                match timeout(patience, stub.clone().get(patiently(get(room)))).await {
                    Ok(reply) => {
                        assert!(reply.unwrap().into_inner().value == value_of(room), "room {room}")
                    }
                    Err(_) => assert!(is_impatient),
                }
            };
            join_all((0..20).map(ask)).await;
        }
    };
    join_all((0..12).map(visit)).await;
    assert!(cluster.metric(0, ON_STREAMS).await > 0);
}

#[tokio::test]
async fn a_write_with_no_id_takes_effect_once_though_the_stream_to_its_leader_breaks() {
    let mut cluster = Cluster::start().await;
    let leader = cluster.leader_of("lobby").await;
    let entry = (leader + 1) % 3;
    let (stub, count) = (stub(&cluster, entry).await, Cell::new(0));
    let add = async |delta| {
        let add = v1::IncrementRequest {
            partition: "lobby".into(),
            key: "k".into(),
            delta,
            ..Default::default()
        };
        let counter = stub.clone().increment(patiently(add)).await.unwrap().into_inner().counter;
        count.set(count.get() + delta);
        counter.unwrap()
    };
    eventually("calls are forwarded on a stream", async || {
        add(1).await;
        cluster.metric(entry, ON_STREAMS).await > 0
    })
    .await;

    // The leader dies amid calls that it has logged and not answered. Its followers commit those.
    let is_over = Cell::new(false);
    let write = async |_| {
        while !is_over.get() {
            add(1).await;
        }
    };
    let fail = async {
        sleep(Duration::from_millis(300)).await;
        cluster.kill([leader]);
        is_over.set(true);
    };
    tokio::join!(join_all((0..200).map(write)), fail);
    assert_eq!(add(0).await, count.get());
}

/// A kill at a chance moment may find no write in that state, so here the followers are frozen first.
#[tokio::test]
async fn a_write_with_no_id_that_its_leader_logged_and_never_answered_takes_effect_once() {
    let mut cluster = Cluster::stopped(4, "");
    cluster.found(4, 4).await;
    let leader = cluster.leader_of("lobby").await;
    let replicas = cluster.run("locate lobby --json").await.json()["replicas"].take();
    let replicas: Vec<usize> = serde_json::from_value(replicas).unwrap();
    let entry = cluster.nodes().find(|node| !replicas.contains(&(node + 1))).unwrap();
    let followers = Vec::from_iter(cluster.nodes().filter(|it| ![leader, entry].contains(it)));
    let stub = stub(&cluster, entry).await;
    let add = async |delta| {
        let (partition, key) = ("lobby".into(), "k".into());
        let add = v1::IncrementRequest { partition, key, delta, ..Default::default() };
        stub.clone().increment(patiently(add)).await.unwrap().into_inner().counter.unwrap()
    };
    eventually("calls are forwarded on a stream", async || {
        add(0).await;
        cluster.metric(entry, ON_STREAMS).await > 0
    })
    .await;

    followers.iter().for_each(|&node| cluster.signal(node, Signal::STOP));
    let fail = async {
        sleep(Duration::from_millis(200)).await;
        // Of the two that are left the old leader has the longer log, so what it logged is committed.
        cluster.kill([leader, followers[0]]);
        cluster.restart(leader);
        cluster.signal(followers[1], Signal::CONT);
    };
    tokio::join!(join_all((0..10).map(|_| add(1))), fail);
    assert_eq!(add(0).await, 10);
}

/// On the stream, every other caller's reply would wait behind it.
#[tokio::test]
async fn a_long_answer_is_fetched_by_a_call_of_its_own_and_seldom_read_twice() {
    let cluster = Cluster::start().await;
    let entry = (cluster.leader_of("lobby").await + 1) % 3;
    let (mut stub, value) = (stub(&cluster, entry).await, vec![7; 100_000]);
    let get = |key: &'static str| {
        patiently(v1::GetRequest { partition: "lobby".into(), key: key.into() })
    };
    let (partition, key) = ("lobby".into(), "long".into());
    let put = v1::PutRequest { partition, key, value: value.clone().into(), ..Default::default() };
    stub.put(patiently(put)).await.unwrap();
    eventually("calls are forwarded on a stream", async || {
        stub.get(get("none")).await.unwrap();
        cluster.metric(entry, ON_STREAMS).await > 0
    })
    .await;

    let before = cluster.metric(entry, ON_STREAMS).await;
    for _ in 0..20 {
        assert!(stub.get(get("long")).await.unwrap().into_inner().value == value);
    }
    assert!(cluster.metric(entry, ON_STREAMS).await <= before + 1);
}

/// Later connections take the places of those that have left, and give their calls the same ids.
#[tokio::test]
async fn the_reply_to_a_caller_who_has_hung_up_reaches_no_later_one() {
    let mut cluster = Cluster::with_config("suspect_after = '30s'").await;
    let leader = cluster.leader_of("lobby").await;
    let entry = (leader + 1) % 3;
    cluster.run("put lobby secret theirs").await.text();
    let get = async |mut stub: StoreClient<Channel>, key: &'static str| {
        let get = v1::GetRequest { partition: "lobby".into(), key: key.into() };
        stub.get(patiently(get)).await.unwrap().into_inner().found
    };
    let crowd = async |cluster: &Cluster| join_all((0..16).map(|_| stub(cluster, entry))).await;
    eventually("calls are forwarded on a stream", async || {
        join_all(crowd(&cluster).await.into_iter().map(|it| get(it, "none"))).await;
        cluster.metric(entry, ON_STREAMS).await > 32
    })
    .await;

    cluster.signal(leader, Signal::STOP);
    let leaving = join_all(crowd(&cluster).await.into_iter().map(|it| get(it, "secret")));
    assert!(timeout(Duration::from_millis(100), leaving).await.is_err());
    sleep(Duration::from_millis(100)).await;
    let later = join_all(crowd(&cluster).await.into_iter().map(|it| get(it, "none")));
    let resume = async {
        sleep(Duration::from_millis(100)).await;
        cluster.signal(leader, Signal::CONT);
    };
    assert_eq!(tokio::join!(later, resume).0, [false; 16]);
}
