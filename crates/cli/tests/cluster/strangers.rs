//! Someone with no credentials cannot shut clients out of a secured node, nor take its memory or files.

use std::cell::Cell;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use flotilla_client::{Options, Routes};
use flotilla_known_issue::known_issue;
use flotilla_proto::v1;
use flotilla_proto::v1::store_client::StoreClient;
use flotilla_types::limits::VALUE_BYTES;
use futures::future::join_all;
use rustix::process::{Resource, Rlimit, prlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::sleep;
use tonic::Code;
use tonic::metadata::MetadataValue;
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_client::HealthClient;

use crate::greedy::{MEMORY, assert_unharmed, endpoint, follow_from, get};
use crate::harness::http2::{DATA, HEADERS, deliver, frame, headers, opening, try_deliver};
use crate::harness::{Cluster, PATIENCE, eventually};

const HEALTH_CHECK: &str = "/grpc.health.v1.Health/Check";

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

/// Sends `frames` on each of many connections at once. The node may hang up on them.
async fn assert_harmless(frames: &[u8]) {
    const CONNECTIONS: u64 = 100;
    let cluster = secured_victim(MEMORY).await;
    let attack = async |_| {
        let mut socket = TcpStream::connect(cluster.addr(0)).await.unwrap();
        deliver(&mut socket, &opening()).await;
        try_deliver(&mut socket, frames).await.ok();
        socket
    };
    let before = cluster.peak_memory_bytes(0);
    let _sockets = join_all((0..CONNECTIONS).map(attack)).await;
    let each = (cluster.peak_memory_bytes(0) - before) / CONNECTIONS;
    assert!(each < 1 << 20, "a guest is charged 1 MiB, but each took {} KiB", each >> 10);
    assert_unharmed(&cluster, 0).await;
}

#[tokio::test]
async fn a_strangers_headers_cannot_swell_a_hundredfold() {
    // One byte stands for a header that HTTP/2 knows already.
    let swelling = [headers(HEALTH_CHECK), vec![0x90; 250]].concat();
    let call = |number: u32| frame(HEADERS, 4, 2 * number + 1, &swelling);
    assert_harmless(&Vec::from_iter((0..8000).flat_map(call))).await;
    assert_harmless(&Vec::from_iter((0..100).flat_map(call))).await;
}

/// If they did, the node would hang up on some of them, and on clients too.
#[tokio::test]
async fn strangers_headers_take_none_of_the_room_for_clients_buffers() {
    let cluster = secured_victim(MEMORY).await;
    let swelling = [headers(HEALTH_CHECK), vec![0x90; 250]].concat();
    let calls = Vec::from_iter((0..4).flat_map(|it| frame(HEADERS, 4, 2 * it + 1, &swelling)));
    let mut sockets = Vec::new();
    for _ in 0..100 {
        let mut socket = TcpStream::connect(cluster.addr(0)).await.unwrap();
        deliver(&mut socket, &[&opening()[..], &calls].concat()).await;
        deliver(&mut socket, &[]).await;
        sockets.push(socket);
    }
}

/// Decoding them all took a thread for tens of milliseconds, for each connection.
#[tokio::test]
async fn a_stranger_whose_few_bytes_stand_for_megabytes_of_headers_is_hung_up_on() {
    let cluster = secured_victim("").await;
    // Puts a name of 3,967 bytes in the table, for which one byte then stands.
    let entry = [&[0x40, 0x7f, 0x80, 30][..], &[b'x'; 3967], &[0]].concat();
    let (malformed, too_large) = (vec![0xbe; 4], vec![0xbe; 5]);
    let call = [headers(HEALTH_CHECK), vec![0xbe; 4]].concat();
    for block in [malformed, too_large, call] {
        let mut socket = TcpStream::connect(cluster.addr(0)).await.unwrap();
        deliver(&mut socket, &[opening(), frame(HEADERS, 5, 1, &entry)].concat()).await;
        let frames = (1..50).flat_map(|number| frame(HEADERS, 5, 2 * number + 1, &block));
        assert!(try_deliver(&mut socket, &Vec::from_iter(frames)).await.is_err());
    }
}

#[tokio::test]
async fn a_strangers_tiny_frames_do_not_pile_up() {
    let call = frame(HEADERS, 4, 1, &headers(HEALTH_CHECK));
    assert_harmless(&[call, frame(DATA, 0, 1, &[0]).repeat(8000)].concat()).await;
}

#[tokio::test]
async fn a_stranger_whose_first_call_is_large_is_still_told_what_it_lacks() {
    let cluster = secured_victim("").await;
    let mut stranger = StoreClient::new(endpoint(&cluster, 0).connect().await.unwrap());
    let put = v1::PutRequest { value: vec![7; VALUE_BYTES].into(), ..Default::default() };
    assert_eq!(stranger.put(put).await.unwrap_err().code(), Code::Unauthenticated);
}

#[tokio::test]
async fn a_prober_whose_calls_have_long_headers_never_fails_a_health_check() {
    let cluster = secured_victim("").await;
    let mut health = HealthClient::new(endpoint(&cluster, 0).connect().await.unwrap());
    for number in 0..200 {
        let mut check = tonic::Request::new(HealthCheckRequest::default());
        let trace = MetadataValue::try_from(format!("{number:01000}")).unwrap();
        check.metadata_mut().insert("trace", trace);
        health.check(check).await.unwrap();
    }
}

#[tokio::test]
async fn a_prober_that_repeats_a_long_header_never_fails_a_health_check() {
    let cluster = secured_victim("").await;
    let mut health = HealthClient::new(endpoint(&cluster, 0).connect().await.unwrap());
    for _ in 0..200 {
        let mut check = tonic::Request::new(HealthCheckRequest::default());
        check.metadata_mut().insert("trace", "x".repeat(2500).parse().unwrap());
        health.check(check).await.unwrap();
    }
}

#[tokio::test]
async fn a_prober_that_keeps_its_channel_never_fails_a_health_check() {
    let cluster = secured_victim("").await;
    let mut health = HealthClient::new(endpoint(&cluster, 0).connect().await.unwrap());
    for _ in 0..1000 {
        health.check(HealthCheckRequest::default()).await.unwrap();
    }
}

async fn first_message_of_tls(cluster: &Cluster) -> Vec<u8> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let dialer = cluster.dialer();
    tokio::spawn(async move { dialer.open_link(socket).await });
    let mut hello = Vec::with_capacity(4096);
    listener.accept().await.unwrap().0.read_buf(&mut hello).await.unwrap();
    hello
}

/// Begins one handshake after another, and counts them in `tries`.
async fn flood(from: [u8; 4], to: &str, hello: &[u8], tries: &Cell<usize>) {
    loop {
        tries.set(tries.get() + 1);
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind((from, 0).into()).unwrap();
        socket.set_zero_linger().unwrap();
        if let Ok(mut socket) = socket.connect(to.parse().unwrap()).await {
            _ = socket.write_all(hello).await;
            _ = socket.read_u8().await;
        }
    }
}

async fn assert_a_client_gets_in_during_a_flood_from(address: [u8; 4], patience: &str) {
    let mut cluster = secured_victim("memory = '128 MiB'").await;
    let hello = first_message_of_tls(&cluster).await;
    let tries = Cell::new(0);
    let attack = async |_| flood(address, &cluster.addr(0), &hello, &tries).await;
    let visit = async {
        eventually("the flood has spent its allowance", async || tries.get() > 3000).await;
        cluster.run(&format!("put lobby topic boats --timeout {patience}")).await
    };
    let outcome = tokio::select! {
        _ = join_all((0..300).map(attack)) => unreachable!("a flood never ends"),
        outcome = visit => outcome,
    };
    assert!(cluster.is_running(0), "the flood stopped the node");
    assert!(!outcome.stderr.contains("outcome unknown"), "an open connection was lost");
    outcome.text();
}

#[tokio::test]
async fn a_flood_of_handshakes_from_another_address_does_not_keep_a_client_out() {
    assert_a_client_gets_in_during_a_flood_from([127, 0, 0, 2], "10s").await;
}

#[tokio::test]
#[known_issue("handshake-flood", fails_with = "cannot reach", sometimes)]
async fn a_flood_of_handshakes_from_a_clients_own_address_does_not_keep_it_out() {
    assert_a_client_gets_in_during_a_flood_from([127, 0, 0, 1], "5s").await;
}

/// The flood says nothing, and connects again when it is hung up on.
async fn assert_health_probes_get_in_during_a_flood_from(address: [u8; 4]) {
    let mut cluster = Cluster::stopped(1, "");
    cluster.found(1, 1).await;
    let tries = Cell::new(0);
    let attack = async |_| flood(address, &cluster.http(0), &[], &tries).await;
    let probes = async {
        eventually("the flood has been hung up on", async || tries.get() > 1000).await;
        for _ in 0..20 {
            assert!(cluster.http_get(0, "/healthz").await.contains("200 OK"));
        }
    };
    tokio::select! {
        _ = join_all((0..300).map(attack)) => {}
        () = probes => {}
    }
}

#[tokio::test]
async fn a_flood_on_the_http_port_from_another_address_fails_no_health_probe() {
    assert_health_probes_get_in_during_a_flood_from([127, 0, 0, 2]).await;
}

#[tokio::test]
#[known_issue("handshake-flood", fails_with = "/healthz", sometimes)]
async fn a_flood_on_the_http_port_from_the_probers_own_address_fails_no_health_probe() {
    assert_health_probes_get_in_during_a_flood_from([127, 0, 0, 1]).await;
}

/// The node has had no credentials from anywhere since it started. We link in a peer's place.
#[tokio::test]
async fn a_flood_from_many_addresses_does_not_keep_out_the_peers_of_a_node_that_has_restarted() {
    let mut cluster = Cluster::stopped(3, "memory = '128 MiB'");
    cluster.give_own_host(1);
    cluster.secure().await;
    cluster.restart_all();
    cluster.run("init --shards 1 --nodes 3").await.text();
    cluster.await_whole().await;
    let peer_id = cluster.id(1).await;
    cluster.kill([0, 1, 2]);
    let (logged, peer) = (cluster.log_text(0).len(), format!("no link peer={peer_id}"));
    cluster.restart(0);
    eventually("it has dialled the peer", async || cluster.log_text(0)[logged..].contains(&peer))
        .await;

    let (hello, tries) = (first_message_of_tls(&cluster).await, Cell::new(0));
    let attack = async |host| flood([127, 0, 1, host], &cluster.addr(0), &hello, &tries).await;
    let link = async || {
        let [node, peer] = [0, 1].map(|it| cluster.addr(it).parse::<SocketAddr>().unwrap());
        let dialer = cluster.dialer().bound_to(Some(peer.ip()));
        dialer.open_link(dialer.connect_tcp(node).await?).await
    };
    let visit = async {
        eventually("the flood has spent its allowance", async || tries.get() > 3000).await;
        for _ in 0..5 {
            link().await.unwrap();
        }
    };
    tokio::select! {
        _ = join_all((1..=250).map(attack)) => {}
        () = visit => {}
    }
}

/// A stranger sends the same first message again and again, which costs it no arithmetic.
#[tokio::test]
async fn a_strangers_handshakes_take_a_small_share_of_a_core() {
    let cluster = secured_victim("").await;
    let hello = first_message_of_tls(&cluster).await;
    let cpu_time = || {
        let stat = std::fs::read_to_string(format!("/proc/{}/stat", cluster.pid(0))).unwrap();
        let ticks = stat.split(' ').skip(13).take(2).map(|it| it.parse::<u64>().unwrap());
        Duration::from_millis(10 * ticks.sum::<u64>())
    };
    let (began, before) = (Instant::now(), cpu_time());
    let attack = async |_| {
        while began.elapsed() < Duration::from_secs(1) {
            let mut socket = TcpStream::connect(cluster.addr(0)).await.unwrap();
            // So that no port stays taken.
            socket.set_zero_linger().unwrap();
            _ = socket.write_all(&hello).await;
            _ = socket.read_u8().await;
        }
    };
    join_all((0..8).map(attack)).await;
    let cores = (cpu_time() - before).div_duration_f64(began.elapsed());
    assert!(cores < 0.25, "they took {cores:.2} cores");
}

/// Passes connections on to `addr`, and takes `delay` over all that comes back.
async fn long_link(addr: String, delay: Duration) -> String {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let listener = socket.listen(4096).unwrap();
    let own = listener.local_addr().unwrap().to_string();
    let carry = move |mut near: TcpStream, addr: String| async move {
        let mut far = TcpStream::connect(addr).await?;
        far.set_zero_linger()?;
        near.set_zero_linger()?;
        let ((mut requests, mut to_client), (mut replies, mut to_node)) =
            (near.split(), far.split());
        let back = async {
            let mut bytes = Vec::with_capacity(4096);
            while replies.read_buf(&mut bytes).await? > 0 {
                sleep(delay).await;
                to_client.write_all(&bytes).await?;
                bytes.clear();
            }
            Ok(0)
        };
        tokio::select! {
            ended = tokio::io::copy(&mut requests, &mut to_node) => ended,
            ended = back => ended,
        }
    };
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            tokio::spawn(carry(near, addr.clone()));
        }
    });
    own
}

async fn assert_a_crowd_gets_in(clients: usize, round_trip: Duration, timeout: Duration) {
    let cluster = secured_victim("memory = '128 MiB'").await;
    let addrs = [long_link(cluster.addr(0).to_string(), round_trip).await];
    let options = Options { dialer: cluster.dialer(), timeout, ..Options::default() };
    let outcomes = join_all((0..clients).map(|_| Routes::discover(&addrs, &options))).await;
    assert_eq!(outcomes.iter().filter(|it| it.is_err()).count(), 0, "clients were kept out");
}

/// Each asks again when it is hung up on, and used to push out one that was nearly done.
#[tokio::test]
async fn a_crowd_of_clients_that_connect_at_once_all_get_in() {
    assert_a_crowd_gets_in(250, Duration::from_millis(100), PATIENCE / 3).await;
}

#[tokio::test]
#[known_issue("crowd-connects-slowly", fails_with = "clients were kept out", sometimes)]
async fn a_larger_crowd_gets_in_within_five_seconds() {
    assert_a_crowd_gets_in(500, Duration::from_millis(400), Duration::from_secs(5)).await;
}
