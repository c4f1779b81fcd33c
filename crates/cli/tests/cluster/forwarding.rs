//! A node that forwards finds new leaders by itself, however short its callers' deadlines are.

use std::time::Duration;

use flotilla_proto::v1;
use flotilla_proto::v1::store_client::StoreClient;
use futures::future::join_all;
use rustix::process::Signal;
use tonic::transport::Channel;

use crate::harness::{Cluster, PATIENCE, eventually};
use crate::names::{NameServer, port};

/// Shorter than any node's patience with another.
const DEADLINE: Duration = Duration::from_millis(400);

async fn every_room_answers(stub: &StoreClient<Channel>) -> bool {
    let get = async |room: u32| {
        let get = v1::GetRequest { partition: format!("room{room}").into(), key: "key".into() };
        let mut request = tonic::Request::new(get);
        request.set_timeout(DEADLINE);
        stub.clone().get(request).await.is_ok()
    };
    join_all((0..100).map(get)).await.into_iter().all(|answered| answered)
}

#[tokio::test]
async fn calls_with_short_deadlines_get_past_a_frozen_leader() {
    let mut cluster = Cluster::stopped(6, "");
    cluster.found(6, 48).await;
    let stub = async |node| StoreClient::connect(format!("http://{}", cluster.addr(node))).await;
    let (used, fresh) = (stub(1).await.unwrap(), stub(2).await.unwrap());
    eventually("all is well", async || every_room_answers(&used).await).await;

    cluster.signal(0, Signal::STOP);
    eventually("the node that had a connection leaves it", async || {
        every_room_answers(&used).await
    })
    .await;
    eventually("one that had none sends nothing there", async || every_room_answers(&fresh).await)
        .await;
}

#[tokio::test]
async fn a_node_that_reaches_no_replica_goes_through_another_and_an_outage_leaves_no_doubt() {
    let (names, misled, mut cluster) =
        (NameServer::new(), NameServer::new(), Cluster::stopped(5, ""));
    names.environment().into_iter().for_each(|(name, value)| cluster.set_env(name, value));
    for node in cluster.nodes() {
        [&names, &misled]
            .iter()
            .for_each(|it| it.answer(&format!("n{node}"), &[cluster.addr(node)]));
        cluster.set_flags(node, &format!("--advertise n{node}:{}", port(&cluster.addr(node))));
    }
    cluster.restart_all();
    let to_first = format!("--addr {} --timeout {PATIENCE:?}", cluster.addr(0));
    names.run(&format!("init --shards 1 --nodes 5 {to_first}")).await.text();
    cluster.await_whole().await;
    let place = cluster.run("locate room --json").await.json();
    let is_replica =
        |node: &usize| place["replicas"].as_array().unwrap().contains(&(node + 1).into());
    let (replicas, others): (Vec<_>, Vec<_>) = cluster.nodes().partition(is_replica);

    // This node alone finds nobody at the replicas' addresses.
    replicas.iter().for_each(|it| misled.answer(&format!("n{it}"), &["127.0.0.1:".into()]));
    misled.environment().into_iter().for_each(|(name, value)| cluster.set_env(name, value));
    cluster.kill([others[0]]);
    cluster.restart(others[0]);
    let address = format!("http://{}", cluster.addr(others[0]));
    let stub = StoreClient::new(Channel::from_shared(address).unwrap().connect_lazy());
    let put = async || {
        let mut request =
            tonic::Request::new(v1::PutRequest { partition: "room".into(), ..Default::default() });
        request.set_timeout(Duration::from_secs(4));
        stub.clone().put(request).await.map_err(|it| flotilla_proto::error_from_status(&it))
    };
    eventually("it is served", async || put().await.is_ok()).await;

    cluster.kill(replicas);
    eventually(
        "it is refused",
        async || matches!(put().await, Err(Some(it)) if !it.is_outcome_unknown()),
    )
    .await;
}
