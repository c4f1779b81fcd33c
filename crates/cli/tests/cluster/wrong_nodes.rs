//! Calls reach a shard's leader, though its address leads to another node, or nowhere.

use std::sync::Arc;
use std::time::Duration;

use flotilla_proto::v1;
use flotilla_proto::v1::store_client::StoreClient;
use flotilla_types::{Event, Subscription};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::Notify;
use tonic::transport::Channel;
use tonic::{Code, Status};

use crate::harness::{Cluster, eventually};
use crate::names::{NameServer, port};
use crate::subscribe::{Plain, Via};

/// Three nodes that advertise names, and the name server of each.
async fn named_cluster() -> (Cluster, [NameServer; 3]) {
    let mut cluster = Cluster::stopped(3, "");
    let servers = [(); 3].map(|()| name_server(&cluster));
    for (node, server) in servers.iter().enumerate() {
        server.environment().into_iter().for_each(|(name, value)| cluster.set_env(name, value));
        cluster.set_flags(node, &format!("--advertise n{node}:{}", port(&cluster.addr(node))));
        cluster.restart(node);
    }
    let init = format!("init --shards 1 --nodes 3 --addr {} --timeout 90s", cluster.addr(0));
    servers[0].run(&init).await.text();
    cluster.await_whole().await;
    (cluster, servers)
}

fn name_server(cluster: &Cluster) -> NameServer {
    let server = NameServer::new();
    cluster.nodes().for_each(|node| server.answer(&format!("n{node}"), &[cluster.addr(node)]));
    server
}

async fn leader_and_followers(cluster: &Cluster, names: &NameServer) -> [usize; 3] {
    let put = format!("put room key value --json --addr {} --timeout 90s", cluster.addr(0));
    let id = names.run(&put).await.json()["leader"].clone();
    let leader = cluster.status().await.nodes.into_iter().find(|it| it.id == id).unwrap();
    let leader: usize = leader.addr[1..2].parse().unwrap();
    [0, 1, 2].map(|step| (leader + step) % 3)
}

/// Passes on every connection, until the test ends. Tells of the first.
async fn relay(from: &str, to: String) -> Arc<Notify> {
    let (listener, used) = (TcpListener::bind(from).await.unwrap(), Arc::new(Notify::new()));
    let told = used.clone();
    tokio::spawn(async move {
        loop {
            let (mut near, _) = listener.accept().await.unwrap();
            let mut far = TcpStream::connect(&to).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
            used.notify_one();
        }
    });
    told
}

/// While these are kept, a dial to `addr` gets no answer, since the listener's queue is full.
async fn silence(addr: &str) -> (TcpListener, TcpStream) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind(addr.parse().unwrap()).unwrap();
    (socket.listen(0).unwrap(), TcpStream::connect(addr).await.unwrap())
}

async fn stub(cluster: &Cluster, node: usize) -> StoreClient<Channel> {
    StoreClient::connect(format!("http://{}", cluster.addr(node))).await.unwrap()
}

async fn put(stub: &StoreClient<Channel>, room: &str) -> Result<(), Status> {
    let put = v1::PutRequest { partition: room.to_owned().into(), ..Default::default() };
    let mut request = tonic::Request::new(put);
    request.set_timeout(Duration::from_secs(2));
    stub.clone().put(request).await.map(drop)
}

#[tokio::test]
async fn a_client_and_a_forwarder_leave_the_node_that_had_the_leaders_address_for_a_while() {
    let (cluster, servers) = named_cluster().await;
    let ours = name_server(&cluster);
    let [leader, other, forwarder] = leader_and_followers(&cluster, &ours).await;
    let give_leader = |addr: String| {
        for server in [&ours, &servers[forwarder]] {
            server.answer(&format!("n{leader}"), std::slice::from_ref(&addr));
        }
    };
    let old_address = Cluster::stopped(3, "").addr(leader);
    relay(&old_address, cluster.addr(other)).await;
    give_leader(old_address);

    let stub = stub(&cluster, forwarder).await;
    let command = format!("put room key value --addr {} --timeout 90s", cluster.addr(forwarder));
    let (command, ()) = tokio::join!(ours.run(&command), async {
        _ = put(&stub, "room").await;
        give_leader(cluster.addr(leader));
        eventually("a put is forwarded", async || put(&stub, "room").await.is_ok()).await;
    });
    command.text();
}

#[tokio::test]
async fn a_backup_leaves_the_node_that_had_the_leaders_address_for_a_while() {
    let (cluster, _servers) = named_cluster().await;
    let ours = name_server(&cluster);
    let [leader, other, third] = leader_and_followers(&cluster, &ours).await;
    let (name, old_address) = (format!("n{leader}"), Cluster::stopped(3, "").addr(leader));
    let misled = relay(&old_address, cluster.addr(other)).await;
    ours.answer(&name, &[old_address]);

    let directory = cluster.data_dir(0).with_extension("backup");
    let backup =
        format!("backup {} --addr {} --timeout 60s", directory.display(), cluster.addr(third));
    let mend = async {
        misled.notified().await;
        ours.answer(&name, &[cluster.addr(leader)]);
        std::future::pending().await
    };
    tokio::select! {
        outcome = ours.run(&backup) => outcome.text(),
        never = mend => never,
    };
}

#[tokio::test]
async fn another_clusters_node_at_a_dead_nodes_address_makes_no_call_invalid() {
    let (mut cluster, mut other) = (Cluster::stopped(5, ""), Cluster::stopped(1, ""));
    tokio::join!(cluster.found(5, 20), other.found(1, 1));
    cluster.kill([0]);
    relay(&cluster.addr(0), other.addr(0)).await;

    for node in 1..5 {
        let stub = stub(&cluster, node).await;
        for room in 0..60 {
            eventually("a put is forwarded", async || {
                let result = put(&stub, &format!("room/{room}")).await;
                result
                    .inspect_err(|it| assert_ne!(it.code(), Code::InvalidArgument, "{it}"))
                    .is_ok()
            })
            .await;
        }
    }
    let feed = format!("changes --once --addr {} --timeout 90s", cluster.addr(1));
    assert!(crate::harness::run(&feed).await.text().contains("room/59"));
}

#[tokio::test]
async fn a_node_that_cannot_reach_a_leader_forwards_through_a_replica_that_can() {
    let (cluster, servers) = named_cluster().await;
    let [leader, _, forwarder] = leader_and_followers(&cluster, &servers[0]).await;
    servers[forwarder].answer(&format!("n{leader}"), &[Cluster::stopped(3, "").addr(leader)]);
    let stub = stub(&cluster, forwarder).await;
    eventually("a put is forwarded", async || put(&stub, "room").await.is_ok()).await;
}

#[tokio::test]
async fn a_node_that_cannot_reach_a_leader_forwards_subscriptions_too() {
    let (cluster, servers) = named_cluster().await;
    let [leader, _, forwarder] = leader_and_followers(&cluster, &servers[0]).await;
    servers[forwarder].answer(&format!("n{leader}"), &[Cluster::stopped(3, "").addr(leader)]);
    let mut stream = Plain::open(&cluster, forwarder, Via::AnyNode).await;
    for _ in 0..3 {
        stream.add(Subscription::log("room", "messages", 0));
        if let (_, Event::CaughtUp { .. }) = stream.next().await {
            return;
        }
    }
    panic!("no subscription is forwarded");
}

#[tokio::test]
async fn a_command_that_reaches_only_a_node_that_is_cut_from_the_leader_is_served() {
    let (cluster, servers) = named_cluster().await;
    let ours = name_server(&cluster);
    let [leader, other, forwarder] = leader_and_followers(&cluster, &ours).await;
    let through = format!("--addr {}", cluster.addr(forwarder));
    let nowhere = Cluster::stopped(3, "");
    let _held = (silence(&nowhere.addr(leader)).await, silence(&nowhere.addr(other)).await);
    for (server, node) in [(&servers[forwarder], leader), (&ours, leader), (&ours, other)] {
        server.answer(&format!("n{node}"), &[nowhere.addr(node)]);
    }
    for line in ["watch room key --limit 1", "put room key value"] {
        let outcome = ours.run(&format!("{line} {through}")).await;
        assert!(outcome.status == Some(0), "{line} found no way round: {outcome:?}");
    }
}

#[tokio::test]
async fn the_first_call_that_a_node_forwards_goes_round_a_silent_link_within_five_seconds() {
    let (cluster, servers) = named_cluster().await;
    let [leader, _, forwarder] = leader_and_followers(&cluster, &servers[0]).await;
    let silent = Cluster::stopped(3, "").addr(leader);
    let _held = silence(&silent).await;
    servers[forwarder].answer(&format!("n{leader}"), &[silent]);
    let mut put =
        tonic::Request::new(v1::PutRequest { partition: "room".into(), ..<_>::default() });
    put.set_timeout(Duration::from_secs(5));
    stub(&cluster, forwarder).await.put(put).await.expect("the first put failed");
}
