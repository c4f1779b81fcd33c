//! `init` makes one cluster, however it is interrupted or raced.

use flotilla_placement::{NodeInfo, NodeState, found};
use flotilla_proto::internal::v1::control_client::ControlClient;
use flotilla_proto::internal::v1::{Ballot, Empty, Proposal};
use flotilla_types::{ClusterId, Incarnation, NodeId};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tonic::transport::Channel;

use crate::harness::{Cluster, PATIENCE, eventually, run};

/// Plays an init up to the point where every node has promised itself to cluster 7.
async fn promise_everywhere(cluster: &Cluster) -> (Vec<ControlClient<Channel>>, Vec<NodeInfo>) {
    let (mut clients, mut seats) = (Vec::new(), Vec::new());
    for (addr, id) in cluster.addrs().into_iter().zip(1..) {
        let connect = || ControlClient::connect(format!("http://{addr}"));
        eventually("the node listens", async || connect().await.is_ok()).await;
        let mut client = connect().await.unwrap();
        let incarnation = Incarnation(
            client.probe(Empty {}).await.unwrap().into_inner().node.unwrap().incarnation,
        );
        seats.push(NodeInfo {
            id: NodeId(id),
            addr,
            rack: String::new(),
            incarnation,
            state: NodeState::Active,
        });
        clients.push(client);
    }
    let proposal = Proposal {
        round: 1,
        map: found(ClusterId(7), seats.clone(), 8, 16).unwrap().encode().into(),
    };
    for client in &mut clients {
        client.promise(proposal.clone()).await.unwrap();
    }
    (clients, seats)
}

#[tokio::test]
async fn init_waits_for_every_join_address_and_finds_nodes_that_nobody_names() {
    let mut cluster = Cluster::stopped(6, "");
    [0, 1, 3, 4].into_iter().for_each(|node| cluster.restart(node));
    let init = format!("init --shards 8 --json --addr {}", cluster.addr(0));
    run(&format!("{init} --timeout 1s")).await.fails(1, "must answer");

    cluster.restart(2);
    let init = format!("{init} --nodes 6 --timeout {PATIENCE:?}");
    let (founded, ()) = tokio::join!(run(&init), async { cluster.restart(5) });
    assert_eq!(founded.json()["nodes"], 6);
    cluster.await_whole().await;
}

#[tokio::test]
async fn init_refuses_nodes_that_advertise_each_other_s_addresses_until_that_is_put_right() {
    let mut cluster = Cluster::stopped(3, "");
    let init = format!("init --shards 8 --addr {} --timeout {PATIENCE:?}", cluster.addr(0));
    for advertised in [[0, 0, 0], [0, 1, 1], [0, 2, 1]] {
        for (node, other) in advertised.into_iter().enumerate() {
            cluster.set_flags(node, &format!("--advertise {}", cluster.addr(other)));
        }
        cluster.restart_all();
        run(&init).await.fails(1, "--advertise");
        cluster.kill(cluster.nodes());
    }
    for node in cluster.nodes() {
        cluster.set_flags(node, &format!("--advertise {}", cluster.addr(node)));
    }
    cluster.found(3, 8).await;
}

#[tokio::test]
async fn init_takes_a_balancer_s_address_that_is_named_twice() {
    let mut cluster = Cluster::stopped(3, "");
    cluster.restart_all();
    for addr in cluster.addrs() {
        eventually("the node listens", async || TcpStream::connect(&addr).await.is_ok()).await;
    }
    let (balancer, nodes) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), cluster.addrs());
    let addr = balancer.local_addr().unwrap();
    tokio::spawn(async move {
        for node in nodes.iter().cycle() {
            let (mut outside, _) = balancer.accept().await.unwrap();
            let mut inside = TcpStream::connect(node).await.unwrap();
            tokio::spawn(async move { copy_bidirectional(&mut outside, &mut inside).await });
        }
    });
    let init = format!("init --shards 8 --json --addr {addr},{addr} --timeout {PATIENCE:?}");
    assert_eq!(run(&init).await.json()["nodes"], 3);
}

#[tokio::test]
async fn a_node_that_cannot_join_logs_why() {
    let mut cluster = Cluster::with_one_seed(2, "");
    cluster.restart(1);
    let complaint = format!("not yet part of a cluster reason={}: Connection", cluster.addr(0));
    eventually("it complains", async || cluster.log_text(1).contains(&complaint)).await;
}

#[tokio::test]
async fn racing_inits_make_one_cluster() {
    let mut cluster = Cluster::stopped(5, "");
    cluster.restart_all();
    let init = |shards| {
        let cluster = &cluster;
        async move { cluster.run(&format!("init --shards {shards} --nodes 5 --json")).await }
    };
    let outcomes = <[_; 4]>::from(tokio::join!(init(5), init(6), init(7), init(8)));
    assert!(
        outcomes.iter().filter(|outcome| outcome.status == Some(0)).count() <= 1,
        "{outcomes:?}"
    );
    cluster.await_whole().await;
    let id = cluster.status().await.cluster;
    for addr in cluster.addrs() {
        assert_eq!(run(&format!("status --json --addr {addr}")).await.json()["cluster"], id);
    }
}

#[tokio::test]
async fn an_init_that_stopped_before_founding_is_outbid_by_the_next() {
    let mut cluster = Cluster::stopped(3, "");
    cluster.restart_all();
    promise_everywhere(&cluster).await;
    cluster.kill(cluster.nodes());
    cluster.wipe(1);
    cluster.restart_all();
    cluster.run("init --shards 4").await.text();
    cluster.await_whole().await;
}

#[tokio::test]
async fn an_init_that_founded_one_node_is_finished_by_the_others() {
    let mut cluster = Cluster::stopped(3, "");
    cluster.restart_all();
    promise_everywhere(&cluster).await;
    cluster.kill([1, 2]);
    let mut first = ControlClient::connect(format!("http://{}", cluster.addr(0))).await.unwrap();
    first.found(Ballot { round: 1, cluster: 7 }).await.unwrap();
    cluster.restart(1);
    cluster.restart(2);
    cluster.await_whole().await;
    assert_eq!(cluster.status().await.cluster, ClusterId(7).to_string());
}

#[tokio::test]
async fn an_outbid_init_that_founded_only_a_node_that_nobody_names_is_finished_too() {
    let mut cluster = Cluster::stopped(5, "");
    cluster.restart_all();
    let (mut nodes, seats) = promise_everywhere(&cluster).await;
    let rival =
        Proposal { round: 2, map: found(ClusterId(8), seats, 9, 16).unwrap().encode().into() };
    for node in &mut nodes[..4] {
        node.promise(rival.clone()).await.unwrap();
    }
    nodes[4].found(Ballot { round: 1, cluster: 7 }).await.unwrap();
    cluster.await_whole().await;
    assert_eq!(cluster.status().await.shards, 8);
}
