//! A client that asks for much with little, or never finishes, cannot take a node's memory.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use flotilla_proto::v1::store_client::StoreClient;
use flotilla_proto::v1::{self, call};
use flotilla_proto::{MAX_MESSAGE_BYTES, error_from_status};
use flotilla_types::limits::{BATCH_OPERATIONS, NAME_BYTES, VALUE_BYTES};
use flotilla_types::{Error, Limit, LogRange, Mutation, Query, TokenMap, Write};
use futures::future::{join_all, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use rustix::process::{Resource, Rlimit, Signal, prlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tonic::transport::{Channel, Endpoint};
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_client::HealthClient;

use crate::front_end::leader_and_other;
use crate::harness::http2::{DATA, HEADERS, SETTINGS, deliver, frame, headers, opening};
use crate::harness::{Cluster, append, eventually};
use crate::subscribe::one_node;

pub const MEMORY: &str = "memory = '512 MiB'";
/// Each attack here once took far more.
const MEMORY_BYTES: u64 = 512 << 20;
const GREED: usize = 2000;

/// A cluster with one large value, and the node that serves it.
async fn victim() -> (Cluster, usize) {
    let cluster = Cluster::with_config(MEMORY).await;
    cluster.client().await.put("lobby", "large", vec![7; VALUE_BYTES]).await.unwrap();
    let (leader, _) = leader_and_other(&cluster).await;
    (cluster, leader)
}

pub async fn assert_unharmed(cluster: &Cluster, node: usize) {
    let peak = cluster.peak_memory_bytes(node);
    assert!(peak < MEMORY_BYTES, "the node took {} MiB", peak >> 20);
    cluster.client().await.put("lobby", "topic", "boats").await.unwrap();
}

pub fn endpoint(cluster: &Cluster, node: usize) -> Endpoint {
    Endpoint::from_shared(format!("http://{}", cluster.addr(node))).unwrap()
}

async fn stub(endpoint: Endpoint) -> StoreClient<Channel> {
    StoreClient::new(endpoint.connect().await.unwrap())
}

pub fn get() -> v1::GetRequest {
    v1::GetRequest { partition: "lobby".into(), key: "large".into() }
}

/// Sends all of `calls` in one message.
async fn count_replies(cluster: &Cluster, node: usize, calls: Vec<v1::Call>) -> usize {
    let message = futures::stream::iter([v1::StreamRequest { timeout_ms: 60_000, calls }]);
    let mut stub = stub(endpoint(cluster, node)).await;
    let mut messages = stub.stream(message).await.unwrap().into_inner();
    let mut replies = 0;
    while let Some(message) = messages.message().await.unwrap() {
        replies += message.replies.len();
    }
    replies
}

pub fn follow_from(from: u64) -> v1::FollowRequest {
    v1::FollowRequest { partition: "lobby".into(), log: "messages".into(), from }
}

/// The lists of a `StreamRequest` and a `BatchRequest`, whose members take two bytes each.
#[derive(Clone, prost::Message)]
struct Hollow {
    #[prost(message, repeated, tag = 2)]
    calls: Vec<()>,
    #[prost(message, repeated, tag = 4)]
    mutations: Vec<()>,
}

#[tokio::test]
async fn millions_of_empty_calls_are_refused_before_they_are_decoded() {
    let (cluster, node) = victim().await;
    let most = vec![(); MAX_MESSAGE_BYTES / 2];
    for (path, hollow) in [
        ("/flotilla.v1.Store/Stream", Hollow { calls: most.clone(), mutations: Vec::new() }),
        ("/flotilla.v1.Store/Batch", Hollow { calls: Vec::new(), mutations: most.clone() }),
    ] {
        let mut grpc = tonic::client::Grpc::new(endpoint(&cluster, node).connect().await.unwrap());
        grpc.ready().await.unwrap();
        let codec = tonic_prost::ProstCodec::<Hollow, ()>::default();
        let refusal = grpc.unary(tonic::Request::new(hollow), path.parse().unwrap(), codec).await;
        assert_eq!(refusal.unwrap_err().code(), tonic::Code::InvalidArgument);
    }
    assert_unharmed(&cluster, node).await;
}

#[tokio::test]
async fn a_stream_answers_the_writes_that_it_took_before_it_ends_with_a_refusal() {
    let mut cluster = Cluster::with_config("suspect_after = '30s'").await;
    let (leader, _) = leader_and_other(&cluster).await;
    let followers = [1, 2].map(|step| (leader + step) % 3);
    followers.into_iter().for_each(|node| cluster.signal(node, Signal::STOP));

    let put = v1::PutRequest { partition: "lobby".into(), ..Default::default() };
    let write = v1::Call { tag: 1, request: Some(call::Request::Put(put)) };
    // The writes, a ping, and more calls than a message may hold.
    let messages = [vec![write; 100], Vec::new(), vec![v1::Call::default(); 100_001]];
    let messages = messages.map(|calls| v1::StreamRequest { timeout_ms: 60_000, calls });
    let mut stub = stub(endpoint(&cluster, leader)).await;
    let mut replies = stub.stream(futures::stream::iter(messages)).await.unwrap().into_inner();
    assert_eq!(replies.message().await.unwrap().unwrap().replies, []);
    tokio::time::sleep(Duration::from_millis(500)).await;
    followers.into_iter().for_each(|node| cluster.signal(node, Signal::CONT));

    let mut answered = 0;
    let refusal = loop {
        match replies.message().await {
            Ok(message) => answered += message.unwrap().replies.len(),
            Err(refusal) => break refusal,
        }
    };
    assert_eq!((answered, refusal.code()), (100, tonic::Code::InvalidArgument));
}

#[tokio::test]
async fn one_small_message_cannot_ask_for_gigabytes_at_once() {
    let (cluster, node) = victim().await;
    let scan = v1::ScanRequest { partition: "lobby".into(), limit: 1, ..Default::default() };
    for request in [call::Request::Get(get()), call::Request::Scan(scan)] {
        let calls = vec![v1::Call { tag: 0, request: Some(request) }; GREED];
        assert_eq!(count_replies(&cluster, node, calls).await, GREED);
    }
    assert_unharmed(&cluster, node).await;
}

#[tokio::test]
async fn reads_whose_caller_has_left_are_dropped_from_the_queue_for_the_disk() {
    let (cluster, client) = one_node("checkpoint_interval = '100ms'").await;
    for log in 0..60 {
        client.append("lobby", log.to_string(), vec![7; VALUE_BYTES]).await.unwrap();
    }
    let list = v1::ListLogsRequest { partition: "lobby".into(), ..Default::default() };
    let mut stub = stub(endpoint(&cluster, 0)).await;
    // Its small answer lets many in at once.
    stub.list_logs(list.clone()).await.unwrap();
    let calls = vec![v1::Call { tag: 0, request: Some(call::Request::ListLogs(list)) }; 3000];
    let message = futures::stream::iter([v1::StreamRequest { timeout_ms: 3_600_000, calls }]);
    stub.stream(message).await.unwrap().into_inner().message().await.unwrap();
    let are_dropped = async || cluster.metric(0, "flotilla_requests_dropped_total").await > 0;
    eventually("the listings are dropped", are_dropped).await;
}

#[tokio::test]
async fn many_reads_of_records_that_compress_are_bounded_by_their_expanded_size() {
    let (cluster, client) = one_node(&format!("{MEMORY}\ncheckpoint_interval = '100ms'")).await;
    for _ in 0..4 {
        client.append("lobby", "exports", vec![7; 900_000]).await.unwrap();
    }
    let checkpoints = || cluster.metric(0, "flotilla_checkpoints_total");
    let before = checkpoints().await;
    let are_stored = async || {
        client.append("hall", "messages", "Ahoy").await.unwrap();
        checkpoints().await > before + 2
    };
    eventually("the records are on the disk", are_stored).await;
    let read = |partition: &'static str, log: &'static str| {
        let (partition, log, range) = (partition.into(), log.into(), LogRange::From(1));
        v1::Call { tag: 0, request: Some(Query::Read { partition, log, range, limit: 10 }.into()) }
    };
    let mut stub = stub(endpoint(&cluster, 0)).await.max_decoding_message_size(MAX_MESSAGE_BYTES);
    // The small answer lets many in at once.
    for calls in [vec![read("hall", "messages")], vec![read("lobby", "exports"); 1000]] {
        stub.read_many(v1::ReadManyRequest { calls }).await.unwrap();
    }
    assert_unharmed(&cluster, 0).await;
}

/// One node, and a partition in each of its `shards`.
async fn crowded_victim(shards: u32) -> (Cluster, Vec<String>) {
    let mut cluster = Cluster::stopped(1, MEMORY);
    cluster.found(1, shards).await;
    let (mut names, mut by_shard) = ((0..).map(|number| format!("{number}")), BTreeMap::new());
    while by_shard.len() < shards as usize {
        let name = names.next().unwrap();
        by_shard.insert(TokenMap::equal(shards).shard_of(name.as_bytes()), name);
    }
    (cluster, by_shard.into_values().collect())
}

#[tokio::test]
async fn one_small_message_cannot_ask_many_shards_for_a_megabyte_each() {
    let (cluster, partitions) = crowded_victim(800).await;
    let client = cluster.client().await;
    let put = |partition: &String| client.put(partition.clone(), "large", vec![7; 60_000]);
    for some in partitions.chunks(50) {
        try_join_all(some.iter().map(put)).await.unwrap();
    }
    let call = |partition: &String| {
        let request = v1::GetRequest { partition: partition.clone().into(), ..get() };
        v1::Call { tag: 0, request: Some(call::Request::Get(request)) }
    };
    // The first time brings the values into the cache.
    for _ in 0..2 {
        let calls = partitions.iter().map(call).cycle().take(16_000).collect();
        assert_eq!(count_replies(&cluster, 0, calls).await, 16_000);
    }
    assert_unharmed(&cluster, 0).await;
}

fn many_short_keys(partition: &str) -> Write {
    let mutations = vec![Mutation::Delete { key: Bytes::new() }; BATCH_OPERATIONS].into();
    Write { mutations, ..append(partition, "") }
}

#[tokio::test]
async fn small_batches_that_store_a_long_partition_with_every_key_are_charged_for_it() {
    let mut cluster = Cluster::with_config(&format!("{MEMORY}\nsuspect_after = '6s'")).await;
    let partition = "p".repeat(NAME_BYTES);
    let leader = cluster.leader_of(&partition).await;
    let followers = [1, 2].map(|step| (leader + step) % 3);
    let stub = stub(endpoint(&cluster, leader)).await;

    // They are all taken before the first is applied, as behind one slow sync.
    followers.iter().for_each(|&node| cluster.signal(node, Signal::STOP));
    let send = |_| {
        let batch = v1::BatchRequest::from(many_short_keys(&partition));
        let mut stub = stub.clone();
        tokio::spawn(async move { stub.batch(batch).await.is_ok() })
    };
    let calls: Vec<_> = (0..200).map(send).collect();
    let metric = |name| cluster.metric(leader, name);
    let have_arrived = async || {
        metric("flotilla_requests_in_flight").await + metric("flotilla_overloaded_total").await
            >= 200
    };
    eventually("every batch has arrived", have_arrived).await;
    followers.iter().for_each(|&node| cluster.signal(node, Signal::CONT));

    assert!(try_join_all(calls).await.unwrap().contains(&true));
    assert_unharmed(&cluster, leader).await;
}

#[tokio::test]
async fn a_returning_follower_applies_such_batches_no_faster_than_it_can_save_them() {
    let mut cluster = Cluster::with_config(MEMORY).await;
    let partition = "p".repeat(NAME_BYTES);
    let away = (cluster.leader_of(&partition).await + 1) % 3;
    let client = cluster.client().await;
    cluster.kill([away]);
    for _ in 0..400 {
        client.write(many_short_keys(&partition)).await.unwrap();
    }

    cluster.restart(away);
    cluster.await_whole().await;
    let applied = async || cluster.metric(away, "flotilla_entries_applied_total").await >= 400;
    eventually("it has applied them all", applied).await;
    assert_unharmed(&cluster, away).await;
}

#[tokio::test]
async fn large_writes_that_wait_for_a_leader_do_not_pile_up() {
    let (mut cluster, leader) = victim().await;
    let [gone, node] = [1, 2].map(|step| (leader + step) % 3);
    cluster.kill([leader, gone]);
    let (stub, value) = (stub(endpoint(&cluster, node)).await, Bytes::from(vec![7; VALUE_BYTES]));
    let mut calls = tokio::task::JoinSet::new();
    for _ in 0..600 {
        let put =
            v1::PutRequest { partition: "lobby".into(), value: value.clone(), ..<_>::default() };
        let (mut stub, mut put) = (stub.clone(), tonic::Request::new(put));
        put.set_timeout(Duration::from_secs(60));
        calls.spawn(async move { stub.put(put).await });
        // Many at once would be refused as they arrive.
        _ = tokio::time::timeout(Duration::from_millis(25), calls.join_next()).await;
    }
    drop(calls);
    [leader, gone].into_iter().for_each(|node| cluster.restart(node));
    assert_unharmed(&cluster, node).await;
}

#[tokio::test]
async fn answers_left_unread_on_many_streams_do_not_pile_up() {
    let (cluster, node) = victim().await;
    let deaf = endpoint(&cluster, node).initial_stream_window_size(1024);
    let mut deaf = stub(deaf.initial_connection_window_size(1 << 30)).await;
    let mut streams = Vec::new();
    for _ in 0..100 {
        let calls = vec![v1::Call { tag: 0, request: Some(call::Request::Get(get())) }; 12];
        let message = futures::stream::iter([v1::StreamRequest { timeout_ms: 60_000, calls }]);
        streams.push(deaf.stream(message).await.unwrap());
    }

    // A shard answers reads in order, so all of those have been answered before this one.
    let value = cluster.client().await.get("lobby", "large").await.unwrap().unwrap().value;
    assert_eq!(value.len(), VALUE_BYTES);
    assert_unharmed(&cluster, node).await;
}

#[tokio::test]
async fn answers_that_a_client_leaves_unread_do_not_pile_up() {
    let (cluster, node) = victim().await;
    cluster.client().await.append("lobby", "messages", vec![7; VALUE_BYTES]).await.unwrap();
    let deaf = endpoint(&cluster, node).initial_stream_window_size(1024);
    let deaf = stub(deaf.initial_connection_window_size(1 << 30)).await;
    let follow = follow_from(0);
    let ask = async || {
        let began = std::time::Instant::now();
        (deaf.clone().follow(follow.clone()).await, began.elapsed())
    };
    let mut followers = join_all((0..GREED).map(|_| ask())).await;

    // Each has been sent the first bytes of its record, or turned away.
    // A node that has had no time for either ends the call within 5 s, and is asked again.
    let mut is_late = false;
    eventually("the last is served or turned away", async || {
        if is_late {
            followers.push(ask().await);
        }
        let (last, waited) = followers.last_mut().unwrap();
        assert!(*waited < Duration::from_secs(5), "the last was told nothing for {waited:?}");
        let failure = match last {
            Ok(last) => last.get_mut().message().await.err(),
            Err(status) => {
                assert_eq!(error_from_status(status), Some(Error::DeadlinePassed));
                Some(status.clone())
            }
        };
        let Some(error) = failure.as_ref().map(error_from_status) else { return true };
        is_late = error == Some(Error::DeadlinePassed);
        assert!(is_late || error == Some(Error::Overloaded(Limit::Buffers)), "{error:?}");
        !is_late
    })
    .await;
    assert_unharmed(&cluster, node).await;
    // A call that has begun to answer may still end at its deadline.
    let mut burst = followers.iter_mut().take(GREED).filter_map(|(it, _)| it.as_mut().ok());
    loop {
        let follower = burst.next().expect("the whole burst timed out or was turned away");
        if let Ok(Some(reply)) = follower.get_mut().message().await {
            break assert_eq!(reply.records[0].value.len(), VALUE_BYTES);
        }
    }
    let value = cluster.client().await.get("lobby", "large").await.unwrap().unwrap().value;
    assert_eq!(value.len(), VALUE_BYTES);
}

#[tokio::test]
async fn a_follower_keeps_nothing_of_a_large_record_that_it_has_carried() {
    let (cluster, leader) = victim().await;
    cluster.client().await.append("lobby", "messages", vec![7; VALUE_BYTES]).await.unwrap();
    let mut stub = stub(endpoint(&cluster, leader)).await;
    let mut followers = Vec::new();
    for _ in 0..600 {
        let mut follower = stub.follow(follow_from(0)).await.unwrap().into_inner();
        assert_eq!(follower.message().await.unwrap().unwrap().records.len(), 1);
        followers.push(follower);
    }
    assert_unharmed(&cluster, leader).await;
}

#[tokio::test]
async fn followers_beyond_a_nodes_memory_are_told_to_retry_and_other_calls_go_on() {
    let (cluster, node) = victim().await;
    let mut followers = Vec::new();
    let refusal = 'full: loop {
        assert!(followers.len() < 50_000, "no follower is ever refused");
        let stub = stub(endpoint(&cluster, node)).await;
        let more = (0..500).map(|_| async { stub.clone().follow(follow_from(1)).await });
        for follower in join_all(more).await {
            match follower {
                Ok(follower) => followers.push(follower),
                Err(status) => break 'full status,
            }
        }
    };
    assert_eq!(error_from_status(&refusal), Some(Error::Overloaded(Limit::Connections)));
    assert!(followers.len() > 5000);
    assert_unharmed(&cluster, node).await;

    drop(followers);
    let follow = async || stub(endpoint(&cluster, node)).await.follow(follow_from(1)).await.is_ok();
    eventually("there is room again", follow).await;
}

/// Returns the connections.
async fn fill_with_connections(cluster: &Cluster, node: usize) -> Vec<StoreClient<Channel>> {
    let mut stubs = Vec::new();
    let refusal = loop {
        assert!(stubs.len() < 900, "no connection is ever refused");
        let mut stub = stub(endpoint(cluster, node)).await;
        match stub.routes(v1::RoutesRequest::default()).await {
            Ok(_) => stubs.push(stub),
            Err(status) => break status,
        }
    };
    let error = error_from_status(&refusal).expect("a connection was hung up on with no refusal");
    assert_eq!(error, Error::Overloaded(Limit::Connections));
    stubs
}

#[tokio::test]
async fn writes_resume_for_a_new_client_though_the_leader_is_full_of_idle_connections() {
    let mut cluster = Cluster::with_config("memory = '128 MiB'").await;
    let (leader, other) = leader_and_other(&cluster).await;
    let _idle = fill_with_connections(&cluster, leader).await;
    cluster.kill([other]);
    cluster.run("put lobby topic boats --timeout 5s").await.text();
}

#[tokio::test]
async fn a_leader_that_is_full_of_connections_and_calls_takes_those_that_are_forwarded() {
    let cluster = Cluster::with_config("memory = '128 MiB'").await;
    let (leader, other) = leader_and_other(&cluster).await;
    let (mut idle, mut streams) = (fill_with_connections(&cluster, leader).await, Vec::new());
    while let Ok(stream) = idle[0].stream(futures::stream::pending()).await {
        streams.push(stream);
    }
    let relay = stub(endpoint(&cluster, other)).await;
    try_join_all((0..10).map(async |_| relay.clone().get(get()).await)).await.unwrap();
}

#[tokio::test]
async fn clients_are_refused_while_there_are_still_files_for_a_node_that_forwards() {
    let cluster = Cluster::with_config(MEMORY).await;
    let (leader, other) = leader_and_other(&cluster).await;
    let files = Rlimit { current: Some(600), maximum: Some(600) };
    prlimit(Some(cluster.pid(leader)), Resource::Nofile, files).unwrap();
    let _idle = fill_with_connections(&cluster, leader).await;
    stub(endpoint(&cluster, other)).await.get(get()).await.unwrap();
}

/// There is memory for all of them.
async fn assert_connections_leave_some_of(limit: u64) {
    let mut cluster = Cluster::stopped(1, "memory = '4 GiB'");
    cluster.found(1, 1).await;
    let files = Rlimit { current: Some(limit), maximum: Some(limit) };
    prlimit(Some(cluster.pid(0)), Resource::Nofile, files).unwrap();
    let mut idle = fill_with_connections(&cluster, 0).await;
    // The node counts its own files anew from time to time. Each that it has closed since makes room for a client.
    // Under a high limit the clients' share does not depend on that count.
    let mut may_still_get_in = if limit < 1000 { 4 } else { 0 };
    while idle.len() < limit as usize / 5 * 4 {
        let mut late = stub(endpoint(&cluster, 0)).await;
        match late.routes(v1::RoutesRequest::default()).await {
            Ok(_) if may_still_get_in > 0 => may_still_get_in -= 1,
            answer => assert_eq!(
                error_from_status(&answer.unwrap_err()),
                Some(Error::Overloaded(Limit::Connections))
            ),
        }
        idle.push(late);
    }
    // Nor together with those of the other port.
    let mut monitors = Vec::new();
    for _ in 0..150 {
        let mut socket = TcpStream::connect(cluster.http(0)).await.unwrap();
        socket.write_all(b"GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n").await.unwrap();
        socket.read_u8().await.expect("the node has not hung up");
        monitors.push(socket);
    }
    let mut health = HealthClient::new(endpoint(&cluster, 0).connect().await.unwrap());
    health.check(HealthCheckRequest::default()).await.unwrap();
}

#[tokio::test]
async fn clients_that_are_refused_and_stay_do_not_take_the_last_files() {
    assert_connections_leave_some_of(1000).await;
}

#[tokio::test]
async fn refused_clients_do_not_take_the_last_files_under_a_low_limit() {
    assert_connections_leave_some_of(500).await;
}

#[tokio::test]
async fn refused_clients_do_not_take_the_last_files_when_the_nodes_own_are_a_quarter_of_the_limit()
{
    assert_connections_leave_some_of(128).await;
}

#[tokio::test]
async fn a_node_that_is_full_of_connections_still_takes_links_and_health_checks() {
    let mut cluster = Cluster::with_config("memory = '128 MiB'").await;
    let _stubs = fill_with_connections(&cluster, 0).await;
    let mut lingering = Vec::new();
    for addr in [cluster.addr(0), cluster.http(0)].iter().cycle().take(300) {
        lingering.push(TcpStream::connect(addr).await.unwrap());
    }

    let mut health = HealthClient::new(endpoint(&cluster, 0).connect().await.unwrap());
    health.check(HealthCheckRequest::default()).await.unwrap();
    assert!(cluster.http_get(0, "/healthz").await.contains("200 OK"));
    cluster.kill([1, 2]);
    let has_peers =
        async |cluster: &Cluster, up| cluster.metric(0, "flotilla_peers_up").await == up;
    eventually("the links are gone", async || has_peers(&cluster, 0).await).await;
    [1, 2].into_iter().for_each(|node| cluster.restart(node));
    eventually("the links are back", async || has_peers(&cluster, 2).await).await;
}

/// They are accepted in a burst, and the node's threads get to them in any order.
#[tokio::test]
async fn a_new_connection_is_not_pushed_out_by_those_that_came_before_it() {
    const BURST: usize = 500;
    let mut cluster = Cluster::stopped(1, "memory = '128 MiB'");
    cluster.found(1, 1).await;
    cluster.signal(0, Signal::STOP);
    let closed = FuturesUnordered::new();
    for place in 0..BURST {
        let socket = TcpStream::connect(cluster.addr(0)).await.unwrap();
        closed.push(async move { socket.peek(&mut [0]).map(|_| place).await });
    }
    cluster.signal(0, Signal::CONT);
    let newest = closed.take(BURST - 128).collect::<Vec<_>>().await.into_iter().max();
    assert!(newest < Some(BURST - 50), "{newest:?}");
}

#[tokio::test]
async fn messages_that_a_client_never_finishes_do_not_pile_up() {
    const PIECE: usize = 16 << 10;
    let (cluster, node) = victim().await;
    let headers = headers("/flotilla.v1.Store/Put");
    let prefix = [&[0][..], &(VALUE_BYTES as u32).to_be_bytes()].concat();

    // Just under a megabyte, which fits the window of a new connection, on each of many.
    let mut call = [frame(SETTINGS, 1, 0, &[]), frame(HEADERS, 4, 1, &headers)].concat();
    call.extend(frame(DATA, 0, 1, &prefix));
    call.extend(frame(DATA, 0, 1, &[0; PIECE]).repeat(VALUE_BYTES / PIECE - 1));
    let mut sockets = Vec::new();
    for _ in 0..800 {
        let mut socket = TcpStream::connect(cluster.addr(node)).await.unwrap();
        socket.set_nodelay(true).unwrap();
        deliver(&mut socket, &opening()).await;
        deliver(&mut socket, &call).await;
        sockets.push(socket);
    }
    assert_unharmed(&cluster, node).await;
}

/// An unsecured node takes every caller to have credentials.
#[tokio::test]
async fn streams_whose_replies_are_never_read_do_not_pile_up_on_many_connections() {
    let mut cluster = Cluster::stopped(1, "memory = '128 MiB'");
    cluster.found(1, 1).await;
    let calls = vec![v1::Call { tag: 0, request: Some(call::Request::Get(get())) }; 1000];
    let message = v1::StreamRequest { timeout_ms: 60_000, calls };
    let mut streams = Vec::new();
    for _ in 0..100 {
        let mut deaf = stub(endpoint(&cluster, 0).initial_stream_window_size(1)).await;
        for _ in 0..2 {
            streams.push(deaf.stream(futures::stream::repeat(message.clone())).await);
        }
        let peak = cluster.peak_memory_bytes(0);
        assert!(peak < 128 << 20, "{} streams took {} MiB", streams.len(), peak >> 20);
    }
}

#[tokio::test]
async fn frames_that_are_never_finished_do_not_pile_up_on_many_connections() {
    let mut cluster = Cluster::stopped(1, "memory = '128 MiB'");
    cluster.found(1, 1).await;
    let headers = headers("/flotilla.v1.Store/Stream");
    let mut call = [frame(SETTINGS, 1, 0, &[]), frame(HEADERS, 4, 1, &headers)].concat();
    call.extend(frame(DATA, 0, 1, &vec![0; 256 << 10]));
    call.pop();
    let mut sockets = Vec::new();
    for _ in 0..560 {
        let mut socket = TcpStream::connect(cluster.addr(0)).await.unwrap();
        socket.set_nodelay(true).unwrap();
        deliver(&mut socket, &opening()).await;
        _ = socket.write_all(&call).await;
        sockets.push(socket);
    }
    let peak = cluster.peak_memory_bytes(0);
    assert!(peak < 128 << 20, "{} connections took {} MiB", sockets.len(), peak >> 20);
}

#[tokio::test]
async fn nothing_else_that_http2_holds_piles_up_on_many_connections() {
    let mut cluster = Cluster::stopped(1, "memory = '128 MiB'");
    cluster.found(1, 1).await;
    let mut unknown = frame(77, 0, 0, &vec![0; 256 << 10]);
    unknown.pop();
    // Each added byte stands for a whole header, and the calls wait for their messages.
    let bloated = [headers("/flotilla.v1.Store/Follow"), vec![0x93; 400]].concat();
    let calls = Vec::from_iter((1..8).flat_map(|it| frame(HEADERS, 4, 2 * it + 1, &bloated)));
    let admitted =
        [opening(), frame(HEADERS, 4, 1, &headers("/flotilla.v1.Store/Stream"))].concat();
    for (frames, connections) in [(unknown, 560), (calls, 250)] {
        let mut sockets = Vec::new();
        for _ in 0..connections {
            let mut socket = TcpStream::connect(cluster.addr(0)).await.unwrap();
            socket.set_nodelay(true).unwrap();
            deliver(&mut socket, &admitted).await;
            sockets.push(socket);
        }
        join_all(sockets.iter_mut().map(|socket| socket.write_all(&frames))).await;
        let hang_ups = sockets.iter_mut().map(async |it| _ = it.read_to_end(&mut vec![]).await);
        let mut hang_ups = FuturesUnordered::from_iter(hang_ups);
        _ = tokio::time::timeout(Duration::from_secs(2), async {
            while hang_ups.next().await.is_some() {}
        })
        .await;
        let peak = cluster.peak_memory_bytes(0);
        assert!(peak < 128 << 20, "{connections} connections took {} MiB", peak >> 20);
    }
    cluster.client().await.put("lobby", "topic", "boats").await.unwrap();
}

#[tokio::test]
async fn relayed_followers_that_stop_reading_hold_up_no_other_call() {
    let (cluster, leader) = victim().await;
    let relay = endpoint(&cluster, (leader + 1) % 3);
    let follow = follow_from(0);
    let mut asleep = Vec::new();
    for _ in 0..6 {
        let mut stub = stub(relay.clone().initial_stream_window_size(16)).await;
        asleep.push(stub.follow(follow.clone()).await.unwrap());
    }

    let mut stub = stub(relay).await;
    let mut awake = stub.follow(follow).await.unwrap().into_inner();
    let (partition, log) = (Bytes::from("lobby"), Bytes::from("messages"));
    let record = vec![7; 200_000].into();
    let append = v1::AppendRequest { partition, log, record, ..Default::default() };
    for _ in 0..40 {
        stub.append(append.clone()).await.unwrap();
        let arrival = async { while awake.message().await.unwrap().unwrap().records.is_empty() {} };
        tokio::time::timeout(Duration::from_secs(30), arrival).await.unwrap();
    }
}
