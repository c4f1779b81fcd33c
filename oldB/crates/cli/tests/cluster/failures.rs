//! Nodes die, pause and return under load.

use std::time::Duration;

use flotilla_client::{Client, Followed, Options};
use flotilla_proto::v1::store_client::StoreClient;
use flotilla_proto::v1::{AppendRequest, GetRequest};
use flotilla_types::RequestId;
use rustix::process::Signal;

use crate::harness::{Cluster, Load, append, read_all};

#[tokio::test]
async fn writes_resume_after_a_leader_is_killed_and_a_follower_misses_nothing() {
    let mut cluster = Cluster::start().await;
    let mut follower = cluster.client().await.follow("room-0", "messages", 0);
    let load = Load::start(&cluster, 200).await;
    load.progress(20).await;
    let Followed::Record(first) = follower.next().await.unwrap() else {
        panic!("nothing is trimmed")
    };

    let leader = cluster.leader_of("room-0").await;
    cluster.kill([leader]);
    load.progress(20).await;
    assert_ne!(cluster.leader_of("room-0").await, leader);

    let acknowledged = load.stop().await;
    acknowledged.verify(&cluster).await;
    assert_eq!(first, acknowledged.0[0][0]);
    for record in &acknowledged.0[0][1..] {
        assert_eq!(follower.next().await.unwrap(), Followed::Record(record.clone()));
    }
}

#[tokio::test]
async fn every_acknowledged_write_is_there_after_all_nodes_are_killed() {
    let mut cluster = Cluster::start().await;
    let load = Load::start(&cluster, 200).await;
    for _ in 0..3 {
        load.progress(20).await;
        cluster.kill(cluster.nodes());
        cluster.restart_all();
    }
    let acknowledged = load.stop().await;
    cluster.kill(cluster.nodes());
    cluster.restart_all();
    acknowledged.verify(&cluster).await;
}

#[tokio::test]
async fn any_two_nodes_can_restart_without_the_third() {
    let mut cluster = Cluster::start().await;
    let load = Load::start(&cluster, 200).await;
    load.progress(20).await;
    cluster.kill(cluster.nodes());
    for pair in [[0, 1], [1, 2], [2, 0]] {
        pair.into_iter().for_each(|node| cluster.restart(node));
        load.progress(20).await;
        cluster.kill(pair);
    }
    cluster.restart_all();
    load.stop().await.verify(&cluster).await;
}

#[tokio::test]
async fn a_rolling_restart_loses_nothing() {
    let mut cluster = Cluster::start().await;
    let load = Load::start(&cluster, 200).await;
    for node in cluster.nodes() {
        cluster.stop(node).await;
        load.progress(10).await;
        cluster.restart(node);
        cluster.await_whole().await;
    }
    load.stop().await.verify(&cluster).await;
}

#[tokio::test]
async fn a_leader_that_wakes_from_a_pause_gives_no_stale_answer() {
    let mut cluster = Cluster::start().await;
    let load = Load::start(&cluster, 200).await;
    let leader = cluster.leader_of("lobby").await;
    cluster.run("put lobby topic old").await.text();
    let mut stub = StoreClient::connect(format!("http://{}", cluster.addr(leader))).await.unwrap();

    cluster.signal(leader, Signal::STOP);
    cluster.run("put lobby topic new").await.text();
    // This waits in the sleeper's socket, so it is among the first things that it sees.
    let get = GetRequest { partition: "lobby".into(), key: "topic".into() };
    let answer = tokio::spawn(async move { stub.get(get).await });
    load.progress(10).await;
    cluster.signal(leader, Signal::CONT);

    if let Ok(reply) = answer.await.unwrap() {
        assert_eq!(reply.into_inner().value, "new");
    }
    cluster.await_whole().await;
    load.stop().await.verify(&cluster).await;
}

#[tokio::test]
async fn a_retried_append_appears_once_across_failover_and_restart() {
    let mut cluster = Cluster::start().await;
    let load = Load::start(&cluster, 200).await;
    let client = cluster.client().await;
    let write = append("lobby", "hello");
    let first = client.write(write.clone()).await.unwrap().effects;
    assert_eq!(client.write(write.clone()).await.unwrap().effects, first);

    let leader = cluster.leader_of("lobby").await;
    cluster.kill([leader]);
    assert_eq!(client.write(write.clone()).await.unwrap().effects, first);

    cluster.kill(cluster.nodes().filter(|node| *node != leader));
    cluster.restart_all();
    assert_eq!(client.write(write).await.unwrap().effects, first);
    assert_eq!(read_all(&client, "lobby").await.len(), 1);
    load.stop().await.verify(&cluster).await;
}

/// The leader is left alone, whether it is told so by broken connections or not at all.
async fn without_a_majority(signal: Signal) {
    let mut cluster = Cluster::start().await;
    let load = Load::start(&cluster, 200).await;
    let leader = cluster.leader_of("lobby").await;
    let impatient = Options { timeout: Duration::from_secs(2), ..Options::default() };
    let routes =
        flotilla_client::Routes::discover(&cluster.addrs(), &Options::default()).await.unwrap();
    let client = Client::new(routes, impatient);
    let stub = StoreClient::connect(format!("http://{}", cluster.addr(leader))).await.unwrap();

    let others = cluster.nodes().filter(|node| *node != leader);
    match signal {
        Signal::KILL => cluster.kill(others.clone()),
        _ => others.clone().for_each(|node| cluster.signal(node, signal)),
    }
    let write = append("lobby", "is anyone there?");
    let (mut reader, mut writer) = (stub.clone(), stub);
    let (read, written, unary_read, unary_written) = tokio::join!(
        client.get("lobby", "probe"),
        client.write(write.clone()),
        reader.get(briefly(GetRequest { partition: "lobby".into(), key: "probe".into() })),
        writer.append(briefly(AppendRequest {
            partition: "lobby".into(),
            request_id: RequestId::generate().0.to_vec().into(),
            log: "other".into(),
            record: "hello?".into(),
        })),
    );
    read.unwrap_err();
    unary_read.unwrap_err();
    unary_written.unwrap_err();
    let in_doubt = written.unwrap_err().is_outcome_unknown();

    match signal {
        Signal::KILL => others.for_each(|node| cluster.restart(node)),
        _ => others.for_each(|node| cluster.signal(node, Signal::CONT)),
    }
    cluster.await_whole().await;
    let client = cluster.client().await;
    assert!(
        in_doubt || read_all(&client, "lobby").await.is_empty(),
        "it was said to be not applied"
    );
    client.write(write).await.unwrap();
    assert_eq!(read_all(&client, "lobby").await.len(), 1);
    load.stop().await.verify(&cluster).await;
}

fn briefly<T>(message: T) -> tonic::Request<T> {
    let mut request = tonic::Request::new(message);
    request.set_timeout(Duration::from_secs(2));
    request
}

#[tokio::test]
async fn a_shard_whose_majority_is_dead_answers_neither_reads_nor_writes() {
    without_a_majority(Signal::KILL).await;
}

#[tokio::test]
async fn a_shard_whose_majority_is_silent_answers_neither_reads_nor_writes() {
    without_a_majority(Signal::STOP).await;
}

#[tokio::test]
async fn a_node_that_is_not_secured_outlives_a_hang_up() {
    let mut cluster = Cluster::stopped(1, "");
    cluster.found(1, 2).await;
    rustix::process::kill_process(cluster.pid(0), rustix::process::Signal::HUP).unwrap();
    cluster.run("put room key value").await.text();
    assert!(cluster.is_running(0));
}
