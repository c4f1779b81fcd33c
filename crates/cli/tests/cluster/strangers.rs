//! Someone with no credentials cannot shut clients out of a secured node, nor take its memory or files.

use bytes::Bytes;
use flotilla_proto::v1;
use flotilla_proto::v1::store_client::StoreClient;
use rustix::process::{Resource, Rlimit, prlimit};
use tokio::net::TcpStream;
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_client::HealthClient;

use crate::greedy::{MEMORY, assert_unharmed, endpoint, follow_from, get};
use crate::harness::http2::{HEADERS, deliver, frame, headers, opening, try_deliver};
use crate::harness::{Cluster, eventually};

async fn secured_victim(config: &str) -> Cluster {
    let mut cluster = Cluster::stopped(1, config);
    cluster.secure().await;
    cluster.restart(0);
    cluster.run("init --shards 1").await.text();
    cluster
}

#[tokio::test]
async fn strangers_who_stay_connected_neither_shut_clients_out_nor_push_them_out() {
    let cluster = secured_victim("memory = '128 MiB'").await;
    let client =
        async || StoreClient::new(cluster.dialer().connect(endpoint(&cluster, 0)).await.unwrap());
    let mut follower = client().await.follow(follow_from(0)).await.unwrap().into_inner();

    // Twice as many as there is room for. Each makes the calls that anyone can.
    let mut strangers = Vec::new();
    for _ in 0..900 {
        let channel = endpoint(&cluster, 0).connect().await.unwrap();
        HealthClient::new(channel.clone()).check(HealthCheckRequest::default()).await.unwrap();
        StoreClient::new(channel.clone()).get(get()).await.unwrap_err();
        strangers.push(channel);
    }

    let (partition, log) = (Bytes::from("lobby"), Bytes::from("messages"));
    let append = v1::AppendRequest { partition, log, ..Default::default() };
    client().await.append(append).await.unwrap();
    while follower.message().await.unwrap().unwrap().records.is_empty() {}
}

#[tokio::test]
async fn a_stranger_who_watches_health_leaves_room_for_clients() {
    let cluster = secured_victim("memory = '128 MiB'").await;
    let mut stranger = HealthClient::new(endpoint(&cluster, 0).connect().await.unwrap());
    let mut watches = Vec::new();
    while let Ok(watch) = stranger.watch(HealthCheckRequest::default()).await {
        watches.push(watch);
        assert!(watches.len() < 2000, "no watch is ever refused");
    }
    cluster.run("put lobby topic boats --timeout 10s").await.text();
}

#[tokio::test]
async fn strangers_connections_leave_a_node_the_files_that_it_needs() {
    let cluster = secured_victim("checkpoint_bytes = '256 KiB'").await;
    let client = cluster.client().await;
    client.put("lobby", "topic", "boats").await.unwrap();

    let files = Rlimit { current: Some(400), maximum: Some(400) };
    prlimit(Some(cluster.pid(0)), Resource::Nofile, files).unwrap();
    let mut sockets = Vec::new();
    for addr in [cluster.addr(0), cluster.http(0)].iter().cycle().take(800) {
        sockets.push(TcpStream::connect(addr).await.unwrap());
    }
    // Each of these needs a checkpoint, and so a new file, before long.
    for _ in 0..30 {
        let put = async || client.put("lobby", "large", vec![7; 200_000]).await.is_ok();
        eventually("a write is acknowledged", put).await;
    }
}

#[tokio::test]
async fn strangers_connections_leave_files_for_a_client_to_connect() {
    let cluster = secured_victim("").await;
    let files = Rlimit { current: Some(400), maximum: Some(400) };
    prlimit(Some(cluster.pid(0)), Resource::Nofile, files).unwrap();
    let mut sockets = Vec::new();
    for _ in 0..400 {
        let mut socket = TcpStream::connect(cluster.addr(0)).await.unwrap();
        deliver(&mut socket, &opening()).await;
        sockets.push(socket);
    }
    cluster.run("put lobby topic boats").await.text();
}
#[tokio::test]
async fn bursts_of_strangers_calls_do_not_pile_up() {
    let cluster = secured_victim(MEMORY).await;
    let call = |number: u32| frame(HEADERS, 5, 2 * number + 1, &headers("/flotilla.v1.Store/Get"));
    let burst = Vec::from_iter((0..8000).flat_map(call));
    let mut sockets = Vec::new();
    for _ in 0..150 {
        let mut socket = TcpStream::connect(cluster.addr(0)).await.unwrap();
        deliver(&mut socket, &opening()).await;
        try_deliver(&mut socket, &burst).await.ok();
        sockets.push(socket);
    }
    assert_unharmed(&cluster, 0).await;
}

#[tokio::test]
async fn a_prober_that_keeps_its_channel_never_fails_a_health_check() {
    let cluster = secured_victim("").await;
    let mut health = HealthClient::new(endpoint(&cluster, 0).connect().await.unwrap());
    for _ in 0..1000 {
        health.check(HealthCheckRequest::default()).await.unwrap();
    }
}
