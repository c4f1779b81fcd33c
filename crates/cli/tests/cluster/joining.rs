//! Nodes that are started wrongly, or that others cannot reach, do a cluster no harm.

use std::time::{Duration, Instant};

use flotilla_control::MEMBERSHIP_FILE;
use flotilla_placement::NodeState;
use flotilla_proto::internal::v1::Newcomer;
use flotilla_proto::internal::v1::control_client::ControlClient;
use flotilla_types::FormatVersion;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{JoinHandle, JoinSet};

use crate::harness::{Cluster, PATIENCE, eventually};
use crate::recover::map_of;

async fn await_settled(cluster: &Cluster, states: &[&str]) {
    eventually(&format!("the nodes are {states:?}, and nothing moves"), async || {
        let status = cluster.status().await;
        status.nodes.iter().map(|node| &node.state).eq(states)
            && status.moving + status.under_replicated == 0
    })
    .await;
}

/// Passes connections to `from` on to `to`, until it is aborted.
pub async fn forward_port(from: &str, to: String) -> JoinHandle<()> {
    let listener = TcpListener::bind(from).await.unwrap();
    tokio::spawn(async move {
        let mut connections = JoinSet::new();
        while let Ok((mut outside, _)) = listener.accept().await {
            let to = to.clone();
            connections.spawn(async move {
                let mut inside = TcpStream::connect(to).await?;
                tokio::io::copy_bidirectional(&mut outside, &mut inside).await
            });
        }
    })
}

#[tokio::test]
async fn a_node_with_seeds_of_two_clusters_joins_neither() {
    let (mut ours, theirs) = (Cluster::stopped(4, ""), Cluster::start().await);
    ours.found(3, 8).await;
    ours.set_flags(3, &format!("--join {}", theirs.addr(0)));
    ours.try_node(3, 3).await.fails(1, "--join names nodes of two clusters");
    assert_eq!((ours.status().await.nodes.len(), theirs.status().await.nodes.len()), (3, 3));
}

#[tokio::test]
async fn a_node_gets_no_seat_until_it_can_be_dialled() {
    let mut cluster = Cluster::stopped(5, "");
    cluster.found(3, 8).await;
    cluster.set_flags(3, &format!("--advertise {}", cluster.addr(4)));
    cluster.restart(3);
    eventually("it is given a seat, or says why not", async || {
        assert_eq!(cluster.status().await.nodes.len(), 3);
        cluster.log_text(3).contains("cannot dial")
    })
    .await;

    let _port = forward_port(&cluster.addr(4), cluster.addr(3)).await;
    await_settled(&cluster, &["active"; 4]).await;
}

#[tokio::test]
async fn moves_do_not_wait_for_ever_for_a_member_that_can_no_longer_be_dialled() {
    let mut cluster = Cluster::stopped(6, "dead_after = \"3s\"");
    cluster.found(4, 20).await;
    let port = forward_port(&cluster.addr(5), cluster.addr(4)).await;
    cluster.set_flags(4, &format!("--advertise {}", cluster.addr(5)));
    cluster.restart(4);
    await_settled(&cluster, &["active"; 5]).await;

    // Its links come back, as it can still dial out. A snapshot needs a connection towards it.
    port.abort();
    cluster.run("decommission 1 --no-wait").await.text();
    await_settled(&cluster, &["active", "active", "active", "dead"]).await;
    cluster.await_removal(0).await;
    assert!(cluster.log_text(4).contains("cannot dial"));

    let _port = forward_port(&cluster.addr(5), cluster.addr(4)).await;
    await_settled(&cluster, &["active"; 4]).await;
}

#[tokio::test]
async fn a_directory_leader_that_can_no_longer_be_dialled_gives_way() {
    let mut cluster = Cluster::stopped(8, "dead_after = \"3s\"");
    let mut ports = Vec::new();
    for node in 0..4 {
        ports.push(forward_port(&cluster.addr(node + 4), cluster.addr(node)).await);
        cluster.set_flags(node, &format!("--advertise {}", cluster.addr(node + 4)));
    }
    cluster.found(4, 8).await;
    let mut leader = None;
    eventually("the directory has a leader", async || {
        leader = cluster.status().await.directory_leader;
        leader.is_some()
    })
    .await;

    let (leader, mut states) = (leader.unwrap() as usize - 1, ["active"; 4]);
    ports[leader].abort();
    states[leader] = "dead";
    await_settled(&cluster, &states).await;
}

#[tokio::test]
async fn a_node_that_would_be_a_third_rack_is_refused_unless_that_is_meant() {
    let mut cluster = Cluster::stopped(6, "");
    (0..4).for_each(|node| cluster.set_flags(node, &format!("--rack zone-{}", node % 2)));
    cluster.found(4, 20).await;
    cluster.try_node(4, 4).await.fails(1, "it has no --rack");
    cluster.set_flags(4, "--rack zone-2");
    cluster.try_node(4, 4).await.fails(1, "add --new-rack");
    assert_eq!(cluster.status().await.map_version, 1);

    cluster.set_flags(4, "--rack zone-2 --new-rack");
    cluster.restart(4);
    await_settled(&cluster, &["active"; 5]).await;
    cluster.set_flags(5, "--rack zone-2");
    cluster.restart(5);
    await_settled(&cluster, &["active"; 6]).await;
    assert!(cluster.status().await.nodes.iter().all(|node| node.replicas == 10));
}

#[tokio::test]
async fn shards_wait_and_say_so_until_a_disk_has_room_for_them() {
    const CONFIG: &str = "dead_after = '3s'";
    let mut cluster = Cluster::stopped(4, CONFIG);
    cluster.found(3, 8).await;
    cluster.configure(&format!("{CONFIG}\ndisk_reserve = '1 PiB'"));
    cluster.restart(3);
    eventually("it has joined", async || cluster.status().await.nodes.len() == 4).await;
    assert_eq!(cluster.status().await.nodes[3].target_replicas, 0);

    cluster.kill([2]);
    let logged = |node| cluster.log_text(node).contains("no node has room");
    eventually("the lack of room is logged", async || cluster.nodes().any(logged)).await;
    let status = cluster.run("status").await.text();
    assert!(status.contains("8 shards wait for a node with room"), "{status}");

    cluster.kill([3]);
    cluster.configure(CONFIG);
    cluster.restart(3);
    await_settled(&cluster, &["active", "active", "dead", "active"]).await;
}

/// The member is given back the map that it had before the removal, and is asked before it can fetch another.
#[tokio::test]
async fn a_member_that_has_yet_to_hear_of_a_removal_does_not_hand_that_seat_out_again() {
    let mut cluster = Cluster::stopped(4, "");
    cluster.found(4, 8).await;
    let leaving = cluster.addr(3);
    let state = |cluster: &Cluster| map_of(cluster, 0).nodes()[3].state;
    let mut decommission = crate::backup::begin(&cluster, "decommission 4");
    while state(&cluster) == NodeState::Active {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    let file = cluster.data_dir(0).join(MEMBERSHIP_FILE);
    let before = std::fs::read(&file).unwrap();
    decommission.wait().await.unwrap();
    cluster.await_removal(3).await;
    cluster.kill([0]);
    std::fs::write(&file, before).unwrap();
    cluster.restart(0);
    let began = Instant::now();
    let mut member = loop {
        match ControlClient::connect(format!("http://{}", cluster.addr(0))).await {
            Ok(member) => break member,
            Err(error) => assert!(began.elapsed() < PATIENCE, "{error}"),
        }
        tokio::time::sleep(Duration::from_millis(2)).await;
    };
    let newest_format = FormatVersion::newest().0;
    let answer = member.join(Newcomer { addr: leaving, newest_format, ..Default::default() }).await;
    // A new seat needs a node that can be dialled.
    assert!(answer.is_err(), "it was given the removed seat");
}
