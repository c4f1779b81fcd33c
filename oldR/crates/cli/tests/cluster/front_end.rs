//! The gRPC API as generated stubs meet it, without our client's routing and retries.

use std::collections::BTreeMap;
use std::time::Duration;

use flotilla_client::{Options, Routes};
use flotilla_proto::v1::store_client::StoreClient;
use flotilla_proto::v1::{self, call, reply};
use flotilla_proto::{error_from_status, metadata};
use flotilla_types::Error;
use futures::StreamExt;
use rustix::process::Signal;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tonic::Streaming;
use tonic::transport::{Channel, Endpoint};
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_client::HealthClient;
use tonic_reflection::pb::v1::ServerReflectionRequest;
use tonic_reflection::pb::v1::server_reflection_client::ServerReflectionClient;
use tonic_reflection::pb::v1::server_reflection_request::MessageRequest;

use crate::harness::{Cluster, PATIENCE, eventually, read_all, run};

async fn connect(cluster: &Cluster, node: usize) -> Channel {
    let endpoint = Endpoint::from_shared(format!("http://{}", cluster.addr(node))).unwrap();
    endpoint.connect().await.unwrap()
}

/// The leader of the room `lobby`, and a node that does not lead it. Any leader but the preferred
/// one is about to hand over, so this waits for that one.
pub async fn leader_and_other(cluster: &Cluster) -> (usize, usize) {
    let routes = Routes::discover(&cluster.addrs(), &Options::default()).await.unwrap();
    let home = routes.addr(routes.replicas(routes.shard_of(b"lobby"))[0]).unwrap();
    let leader = cluster.nodes().find(|&node| cluster.addr(node) == home).unwrap();
    eventually("the room's leader is home", async || cluster.leader_of("lobby").await == leader)
        .await;
    (leader, (leader + 1) % 3)
}

/// Has no request id, so it would appear twice if the node retried it under a new one.
async fn append(stub: &mut StoreClient<Channel>, bytes: usize) -> u64 {
    let (partition, log, record) = ("lobby".into(), "messages".into(), vec![7; bytes].into());
    let append = v1::AppendRequest { partition, log, record, ..Default::default() };
    let mut request = tonic::Request::new(append);
    request.set_timeout(PATIENCE);
    stub.append(request).await.unwrap().into_inner().version
}

async fn follow(cluster: &Cluster, node: usize) -> Streaming<v1::FollowReply> {
    let request = v1::FollowRequest { partition: "lobby".into(), log: "messages".into(), from: 0 };
    StoreClient::new(connect(cluster, node).await).follow(request).await.unwrap().into_inner()
}

async fn next_positions(replies: &mut Streaming<v1::FollowReply>, count: usize) -> Vec<u64> {
    let mut positions = Vec::new();
    while positions.len() < count {
        let reply = replies.message().await.unwrap().unwrap();
        positions.extend(reply.records.iter().map(|record| record.position));
    }
    positions
}

#[tokio::test]
async fn a_plain_stub_sees_no_failure_when_the_leader_retires_or_dies() {
    let mut cluster = Cluster::start().await;
    let mut positions = Vec::new();
    for gracefully in [true, false] {
        let (leader, other) = leader_and_other(&cluster).await;
        let mut stub = StoreClient::new(connect(&cluster, other).await);
        let gone = std::cell::Cell::new(false);
        let appending = async {
            while !gone.get() {
                positions.push(append(&mut stub, 10).await);
            }
            positions.push(append(&mut stub, 10).await);
        };
        tokio::join!(appending, async {
            let forwarded = async || cluster.metric(other, "flotilla_forwarded_total").await > 0;
            eventually("a call is forwarded", forwarded).await;
            if gracefully {
                cluster.stop(leader).await
            } else {
                cluster.kill([leader])
            }
            gone.set(true);
        });
        cluster.restart(leader);
        cluster.await_whole().await;
    }
    let records = read_all(&cluster.client().await, "lobby").await;
    assert_eq!(records.iter().map(|record| record.position).collect::<Vec<_>>(), positions);
}

#[tokio::test]
async fn a_plain_stub_follows_on_when_the_leader_hands_over_or_dies() {
    let mut cluster = Cluster::start().await;
    let (leader, other) = leader_and_other(&cluster).await;
    let mut stub = StoreClient::new(connect(&cluster, leader).await);
    let mut followers = [follow(&cluster, leader).await, follow(&cluster, other).await];
    let mut all_hear_a_record = async |followers: &mut [_]| {
        let position = append(&mut stub, 10).await;
        for follower in followers {
            assert_eq!(next_positions(follower, 1).await, [position]);
        }
    };
    all_hear_a_record(&mut followers).await;

    cluster.drain(leader).await;
    eventually("it has handed over", async || cluster.leader_of("lobby").await != leader).await;
    all_hear_a_record(&mut followers).await;

    let successor = cluster.leader_of("lobby").await;
    cluster.kill([successor]);
    all_hear_a_record(&mut followers[..1]).await;
}

#[tokio::test]
async fn a_follower_that_stops_reading_delays_nobody_and_misses_nothing() {
    let cluster = Cluster::start().await;
    let (leader, other) = leader_and_other(&cluster).await;
    let mut stub = StoreClient::new(connect(&cluster, leader).await);
    let mut asleep = follow(&cluster, leader).await;
    let mut awake = follow(&cluster, other).await;

    // Far more than the tail and the transport's buffers hold, in records that fit the tail or not.
    let mut positions = Vec::new();
    for bytes in [10, 1000, 300_000].repeat(40) {
        let position = append(&mut stub, bytes).await;
        assert_eq!(next_positions(&mut awake, 1).await, [position]);
        positions.push(position);
    }
    assert_eq!(next_positions(&mut asleep, positions.len()).await, positions);

    cluster.client().await.trim("lobby", "messages", positions[118]).await.unwrap();
    let first = follow(&cluster, other).await.message().await.unwrap().unwrap();
    assert_eq!((first.trimmed_before, first.records[0].position), (positions[118], positions[118]));
}

#[tokio::test]
async fn a_node_that_does_not_lead_redirects_and_never_says_not_found() {
    let cluster = Cluster::start().await;
    let (leader, other) = leader_and_other(&cluster).await;
    let mut get =
        tonic::Request::new(v1::GetRequest { partition: "lobby".into(), key: "probe".into() });
    get.metadata_mut().insert(metadata::NO_FORWARD, 1.into());
    let status = StoreClient::new(connect(&cluster, other).await).get(get).await.unwrap_err();
    let leader = Some(cluster.id(leader).await);
    assert_eq!(error_from_status(&status), Some(Error::NotLeader { leader }));
}

#[tokio::test]
async fn a_flood_on_the_stream_is_partly_refused_and_what_is_refused_is_not_applied() {
    const CALLS: u64 = 50_000;
    let cluster = Cluster::start().await;
    let (leader, _) = leader_and_other(&cluster).await;
    let (partition, key) = ("lobby".into(), "count".into());
    let increment = v1::IncrementRequest { partition, key, delta: 1, ..Default::default() };
    let call = |tag| v1::Call { tag, request: Some(call::Request::Increment(increment.clone())) };
    let flood = v1::StreamRequest { timeout_ms: 0, calls: (0..CALLS).map(call).collect() };

    let mut stub = StoreClient::new(connect(&cluster, leader).await);
    let ping_then_flood = futures::stream::iter([v1::StreamRequest::default(), flood]);
    let mut messages = stub.stream(ping_then_flood).await.unwrap().into_inner();
    assert_eq!(messages.message().await.unwrap().unwrap().replies, []);
    let mut applied = BTreeMap::new();
    while let Some(message) = messages.message().await.unwrap() {
        for v1::Reply { tag, result } in message.replies {
            if let Some(reply::Result::Error(error)) = &result {
                assert!(!Error::from(error.clone()).is_outcome_unknown());
            }
            let is_applied = matches!(result, Some(reply::Result::Write(_)));
            assert_eq!(applied.insert(tag, is_applied), None, "one reply for each call");
        }
    }

    assert!(applied.keys().copied().eq(0..CALLS));
    let count = applied.values().filter(|&&is_applied| is_applied).count();
    assert_eq!(cluster.run("get lobby count").await.text().trim(), count.to_string());
    assert!(cluster.metric(leader, "flotilla_overloaded_total").await > 0);
    assert_eq!(cluster.metric(leader, "flotilla_requests_in_flight").await, 0);
}

#[tokio::test]
async fn health_and_reflection_are_served() {
    let cluster = Cluster::start().await;
    let channel = connect(&cluster, 0).await;
    eventually("the node is healthy", async || {
        let reply = HealthClient::new(channel.clone()).check(HealthCheckRequest::default()).await;
        reply.unwrap().get_ref().status() == ServingStatus::Serving
    })
    .await;

    let message_request = Some(MessageRequest::ListServices(String::new()));
    let list =
        futures::stream::iter([ServerReflectionRequest { host: String::new(), message_request }]);
    let replies = ServerReflectionClient::new(channel).server_reflection_info(list).await;
    let services = replies.unwrap().into_inner().next().await.unwrap().unwrap();
    assert!(format!("{services:?}").contains("flotilla.v1.Store"));
}

#[tokio::test]
async fn a_node_that_only_loopback_guards_answers_no_foreign_name() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    let cluster = Cluster::start().await;
    let ours = ["localhost", "localhost:8080", "127.0.0.1:7401", "[::1]:7401"].map(|it| (it, 200));
    let foreign = ["rebound.example", "127.0.0.1.example:7401", "localhost.example"];
    for (host, status) in ours.into_iter().chain(foreign.map(|it| (it, 421))) {
        let request = format!("GET /console/state.json HTTP/1.0\r\nHost: {host}\r\n\r\n");
        let mut socket = tokio::net::TcpStream::connect(cluster.http(0)).await.unwrap();
        socket.write_all(request.as_bytes()).await.unwrap();
        let mut response = String::new();
        socket.read_to_string(&mut response).await.unwrap();
        assert!(response.starts_with(&format!("HTTP/1.0 {status}")), "{host}: {response}");
    }
}

#[tokio::test]
async fn a_node_listens_beyond_loopback_only_when_told_that_it_may() {
    let dir = tempfile::tempdir().unwrap();
    let node = format!("node --data-dir {} --join 127.0.0.1:1", dir.path().display());
    run(&format!("{node} --listen 0.0.0.0:0")).await.fails(1, "--insecure");
    run(&format!("{node} --listen 127.0.0.1:1 --http 0.0.0.0:0")).await.fails(1, "--insecure");
    run(&format!("{node} --listen 0.0.0.0:0 --insecure")).await.fails(1, "--advertise");
}

#[tokio::test]
async fn a_node_that_is_cut_off_refuses_without_its_host_and_serves_again_once_it_is_not() {
    let mut cluster = Cluster::start().await;
    cluster.kill([1, 2]);
    let stub = StoreClient::new(connect(&cluster, 0).await);
    let refused_by_host = async || cluster.metric(0, "flotilla_refused_total").await;
    eventually("the front end refuses by itself", async || {
        let get = v1::GetRequest { partition: "lobby".into(), key: "topic".into() };
        let calls = vec![v1::Call { tag: 7, request: Some(call::Request::Get(get)) }; 500];
        let message = futures::stream::iter([v1::StreamRequest { timeout_ms: 1000, calls }]);
        let before = refused_by_host().await;
        let mut messages = stub.clone().stream(message).await.unwrap().into_inner();
        let replies = messages.message().await.unwrap().unwrap().replies;
        // The host's counters are published a few times a second.
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        replies == vec![v1::Reply::new(7, Error::NoQuorum); 500]
            && refused_by_host().await < before + 500
    })
    .await;

    cluster.restart(1);
    let client = cluster.client().await;
    for room in 0..50 {
        client.append(format!("room-{room}"), "messages", "Ahoy").await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn calls_that_are_forwarded_to_a_silent_leader_leave_room_for_other_shards() {
    let mut cluster = Cluster::with_config("memory = '2 GiB'\nsuspect_after = '60s'").await;
    let routes = Routes::discover(&cluster.addrs(), &Options::default()).await.unwrap();
    let mut rooms = Vec::new();
    for node in cluster.nodes() {
        let home =
            |room: &String| routes.addr(routes.replicas(routes.shard_of(room.as_bytes()))[0]);
        let mut names = (0..).map(|number| format!("room-{number}"));
        let room = names.find(|room| home(room).unwrap() == cluster.addr(node)).unwrap();
        eventually("the leader is home", async || cluster.leader_of(&room).await == node).await;
        rooms.push(room);
    }
    let mut stub = StoreClient::new(connect(&cluster, 1).await);
    let get = |room: &str| v1::GetRequest { partition: room.to_owned().into(), key: "key".into() };
    cluster.signal(0, Signal::STOP);

    // More than a node keeps in flight for longer than a second.
    let mut callers = JoinSet::new();
    for _ in 0..4500 {
        let (mut stub, get) = (stub.clone(), get(&rooms[0]));
        callers.spawn(async move {
            while stub.get(get.clone()).await.is_err() {
                sleep(Duration::from_millis(200)).await;
            }
        });
    }
    let forwarded = async || cluster.metric(1, "flotilla_forwarded_total").await;
    eventually("the calls wait", async || forwarded().await >= 4500).await;

    // One room is led by the node that is called, and the other by the third.
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(4) {
        for room in &rooms[1..] {
            let error = stub.get(get(room)).await.err().and_then(|it| error_from_status(&it));
            assert!(!matches!(error, Some(Error::Overloaded(_))), "{room}: {error:?}");
        }
        sleep(Duration::from_millis(10)).await;
    }
    assert!(stub.get(get(&rooms[1])).await.is_ok());
    cluster.signal(0, Signal::CONT);
}
