//! What an operator is told describes the cluster, and not one node's view of it.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use flotilla_proto::v1::GetRequest;
use flotilla_proto::v1::store_client::StoreClient;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::backup::obstruct_maps;
use crate::harness::{Cluster, eventually, run};

/// Passes connections to `from` on to `to`, but for those that come from the host that is `banned`.
async fn filter_port(from: &str, to: String, banned: watch::Receiver<Option<IpAddr>>) {
    let listener = TcpListener::bind(from).await.unwrap();
    tokio::spawn(async move {
        while let Ok((mut outside, caller)) = listener.accept().await {
            let (to, mut banned) = (to.clone(), banned.clone());
            let pass = async move {
                tokio::io::copy_bidirectional(&mut outside, &mut TcpStream::connect(to).await?)
                    .await
            };
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    _ = banned.wait_for(|host| *host == Some(caller.ip())) => {}
                    _ = pass => {}
                }
            });
        }
    });
}

#[tokio::test]
async fn status_does_not_take_the_word_of_a_node_that_reaches_no_other() {
    let (mut cluster, (ban, banned)) = (Cluster::stopped(6, ""), watch::channel(None));
    cluster.give_own_host(0);
    for node in 1..3 {
        filter_port(&cluster.addr(node + 3), cluster.addr(node), banned.clone()).await;
        cluster.set_flags(node, &format!("--advertise {}", cluster.addr(node + 3)));
    }
    cluster.found(3, 8).await;
    ban.send_replace(Some(cluster.addr(0).parse::<SocketAddr>().unwrap().ip()));
    let misses_both = async || cluster.status().await.nodes.iter().filter(|it| !it.up).count() == 2;
    eventually("the first node misses the others", misses_both).await;

    let status = format!("status --json --addr {} --timeout 90s", cluster.addr(0));
    eventually("every shard is seen to be led", async || {
        run(&status).await.json()["leaderless"] == 0
    })
    .await;
}

#[tokio::test]
async fn an_emptied_node_is_not_stoppable_while_its_shards_have_no_majority_elsewhere() {
    let mut cluster = Cluster::start().await;
    cluster.kill([0, 1]);
    cluster.wipe(0);
    cluster.restart(0);
    eventually("it gives a verdict", async || {
        let answer = cluster.http_get(0, "/stoppable").await;
        assert!(!answer.contains("200 OK"), "{answer}");
        answer.contains("shard")
    })
    .await;
}

/// The first node can store no map from before the fourth joins.
async fn grow_past_a_frozen_map() -> Cluster {
    let mut cluster = Cluster::stopped(4, "");
    cluster.found(3, 8).await;
    cluster.run("drain 1").await.text();
    obstruct_maps(&cluster, 0);
    cluster.set_join(&[cluster.addr(1)]);
    cluster.restart(3);
    eventually("it has joined", async || cluster.log_text(3).contains("recovered")).await;
    cluster
}

#[tokio::test]
async fn a_node_that_cannot_store_maps_surveys_by_the_newest() {
    let cluster = grow_past_a_frozen_map().await;
    let status = format!("status --json --addr {} --timeout 90s", cluster.addr(0));
    eventually("it lists the fourth", async || run(&status).await.json()["nodes"][3]["up"] == true)
        .await;
}

#[tokio::test]
async fn a_node_that_cannot_store_maps_forwards_to_newer_nodes() {
    let cluster = grow_past_a_frozen_map().await;
    let leads = async || cluster.status().await.nodes.get(3).is_some_and(|it| it.leaders > 0);
    eventually("the fourth leads a shard", leads).await;
    let mut store = StoreClient::connect(format!("http://{}", cluster.addr(0))).await.unwrap();
    for room in 0..64 {
        let get = GetRequest { partition: format!("room-{room}").into(), key: "key".into() };
        eventually("it is forwarded", async || store.get(get.clone()).await.is_ok()).await;
    }
}

#[tokio::test]
async fn a_removed_node_that_cannot_store_maps_stops_being_ready() {
    let cluster = grow_past_a_frozen_map().await;
    run(&format!("decommission 1 --addr {} --timeout 90s", cluster.addr(1))).await.text();
    let is_unready = async || !cluster.http_get(0, "/readyz").await.contains("200 OK");
    let unready = eventually("it is not ready", is_unready);
    tokio::time::timeout(Duration::from_secs(5), unready).await.expect("it is still ready");
}

/// Passes connections on, but holds back gRPC's for longer than a survey waits while `is_slow`. Links are never held.
async fn slow_port(from: &str, to: String, is_slow: watch::Receiver<bool>) {
    let listener = TcpListener::bind(from).await.unwrap();
    tokio::spawn(async move {
        while let Ok((mut outside, _)) = listener.accept().await {
            let (to, is_slow) = (to.clone(), *is_slow.borrow());
            tokio::spawn(async move {
                let mut preface = [0; 3];
                outside.peek(&mut preface).await?;
                if is_slow && preface == *b"PRI" {
                    tokio::time::sleep(Duration::from_millis(1500)).await;
                }
                tokio::io::copy_bidirectional(&mut outside, &mut TcpStream::connect(to).await?)
                    .await
            });
        }
    });
}

/// The delay stands in for slow turns.
#[tokio::test]
async fn a_node_that_is_slow_to_report_is_not_called_down_while_it_makes_the_majority() {
    let (mut cluster, (slow, is_slow)) = (Cluster::stopped(4, ""), watch::channel(false));
    slow_port(&cluster.addr(3), cluster.addr(2), is_slow).await;
    cluster.set_flags(2, &format!("--advertise {}", cluster.addr(3)));
    cluster.found(3, 1).await;
    cluster.kill([1]);
    slow.send_replace(true);
    let at_the_first = format!("--addr {} --timeout 90s", cluster.addr(0));
    run(&format!("put room key value {at_the_first}")).await.text();
    for _ in 0..2 {
        let status = run(&format!("status --json {at_the_first}")).await.json();
        assert!(status["nodes"][2]["up"] == true, "it is called down: {status}");
    }
}

#[tokio::test]
async fn status_names_the_node_that_shards_wait_for() {
    let mut cluster = Cluster::start().await;
    let full = cluster.id(0).await;
    cluster.kill([0]);
    cluster.configure("disk_reserve = '1000 TiB'");
    cluster.restart(0);
    cluster.await_proved().await;
    cluster.kill([2]);
    eventually("it says why no write is taken", async || {
        let text = cluster.run("status").await.text();
        text.contains(&format!("shards wait for node {full} to have room"))
    })
    .await;
}
