//! Whatever has become of its nodes, no command makes two clusters of one.

use flotilla_proto::v1;
use flotilla_proto::v1::store_client::StoreClient;
use futures::future::join_all;
use rustix::process::Signal;

use crate::harness::{Cluster, eventually, run};
use crate::joining::forward_port;
use crate::mishaps::rot;

async fn state_of(cluster: &Cluster, id: u32, through: usize) -> String {
    let status =
        run(&format!("status --json --addr {} --timeout 90s", cluster.addr(through))).await.json();
    let seat = status["nodes"].as_array().unwrap().iter().find(|seat| seat["id"] == id);
    seat.map_or("", |seat| seat["state"].as_str().unwrap()).into()
}

#[tokio::test]
async fn a_seed_that_knows_only_itself_by_another_name_rejoins_with_a_new_disk() {
    let mut cluster = Cluster::stopped(3, "");
    cluster.set_join(&[cluster.addr(0).replace(':', ":0")]);
    cluster.found(3, 8).await;
    cluster.kill([0]);
    cluster.wipe(0);
    cluster.restart(0);
    cluster.await_whole().await;
}

#[tokio::test]
async fn seeds_that_have_all_lost_their_disks_rejoin_and_found_nothing() {
    let mut cluster = Cluster::stopped(6, "");
    cluster.set_join(&cluster.addrs()[..2]);
    cluster.nodes().for_each(|node| cluster.set_flags(node, &format!("--rack {}", node / 2)));
    cluster.found(6, 8).await;
    cluster.run("put lobby topic news").await.text();
    cluster.kill([0, 1]);
    for seed in [0, 1] {
        cluster.wipe(seed);
        cluster.restart(seed);
    }
    // Their neighbours have found them by now, however busy the machine.
    for seed in [0, 1] {
        let has_seat = async || cluster.log_text(seed).matches("recovered").count() > 1;
        eventually("the seed has its seat", has_seat).await;
    }
    let init = format!("init --shards 8 --addr {} --timeout 90s", cluster.addr(0));
    run(&init).await.fails(1, "already belongs to cluster");
    cluster.await_whole().await;
    assert_eq!(cluster.run("get lobby topic").await.text().trim(), "news");
}

#[tokio::test]
async fn emptied_seeds_of_a_secured_cluster_rejoin_and_found_nothing() {
    let mut cluster = Cluster::stopped(6, "");
    cluster.secure().await;
    cluster.set_join(&cluster.addrs()[..2]);
    cluster.nodes().for_each(|node| cluster.set_flags(node, &format!("--rack {}", node / 2)));
    cluster.restart_all();
    cluster.run("init --shards 8 --nodes 6").await.text();
    cluster.await_whole().await;
    cluster.run("put lobby topic news").await.text();
    cluster.kill([0, 1]);
    for seed in [0, 1] {
        cluster.wipe(seed);
        cluster.restart(seed);
    }
    cluster.await_whole().await;
    assert_eq!(cluster.run("get lobby topic").await.text().trim(), "news");
}

#[tokio::test]
async fn emptied_seeds_that_know_each_other_by_other_names_rejoin_and_found_nothing() {
    let mut cluster = Cluster::stopped(6, "");
    cluster.set_join(&cluster.addrs()[..2]);
    for node in cluster.nodes() {
        let name = cluster.addr(node).replace(':', ":0");
        cluster.set_flags(node, &format!("--rack {} --advertise {name}", node / 2));
    }
    cluster.found(6, 8).await;
    cluster.kill([0, 1]);
    for seed in [0, 1] {
        cluster.wipe(seed);
        cluster.restart(seed);
    }
    cluster.await_whole().await;
}

#[tokio::test]
async fn a_seed_that_was_given_up_for_dead_rejoins_with_a_new_disk_while_another_is_down() {
    let mut cluster = Cluster::stopped(6, "dead_after = '2s'");
    cluster.set_join(&cluster.addrs()[..2]);
    cluster.found(6, 8).await;
    for seed in [0, 1] {
        cluster.kill([seed]);
        eventually("its replicas are rebuilt", async || {
            let status = cluster.status().await;
            status.nodes[seed].state == "dead" && status.moving + status.under_replicated == 0
        })
        .await;
    }
    cluster.wipe(0);
    cluster.restart(0);
    eventually("it is active", async || state_of(&cluster, 1, 5).await == "active").await;
}

#[tokio::test]
async fn a_node_whose_seed_may_be_of_another_cluster_neither_follows_an_invitation_nor_founds() {
    let mut cluster = Cluster::stopped(4, "");
    cluster.found(3, 8).await;
    cluster.kill([0]);
    cluster.wipe(0);
    cluster.set_join(&[cluster.addr(3)]);
    cluster.restart(0);
    eventually("it says why", async || cluster.log_text(0).contains("To take that seat")).await;
    let init = format!("init --shards 8 --addr {}", cluster.addr(0));
    run(&init).await.fails(1, "already belongs to cluster");
    assert!(!cluster.status().await.nodes[0].up);
}

/// The others would follow it in, be given replicas, and be wiped by an operator who starts over.
#[tokio::test]
async fn new_nodes_are_not_drawn_into_a_cluster_that_has_a_seat_at_one_of_their_addresses() {
    let mut cluster = Cluster::stopped(5, "");
    cluster.found(3, 8).await;
    cluster.kill([2]);
    cluster.wipe(2);
    cluster.set_join(&cluster.addrs()[2..]);
    for node in [3, 4] {
        cluster.restart(node);
        eventually("it listens", async || cluster.log_text(node).contains("listening")).await;
    }
    cluster.restart(2);
    let declines = || cluster.log_text(2).contains("To take that seat");
    let has_seat = || cluster.log_text(2).matches("recovered").count() > 1;
    eventually("it decides", async || declines() || has_seat()).await;
    assert!(!has_seat());
    let init = format!("init --shards 8 --addr {}", cluster.addr(2));
    run(&init).await.fails(1, "already belongs to cluster");
    assert_eq!(cluster.status().await.nodes.len(), 3);
}

#[tokio::test]
async fn seeds_that_lose_their_disks_while_the_rest_are_down_found_nothing() {
    let mut cluster = Cluster::with_one_seed(3, "");
    cluster.found(3, 8).await;
    cluster.run("put lobby topic news").await.text();
    cluster.kill(cluster.nodes());
    cluster.wipe(0);
    cluster.restart(0);
    run(&format!("init --shards 8 --addr {} --timeout 90s", cluster.addr(0))).await;
    (1..3).for_each(|node| cluster.restart(node));
    let get = run(&format!("get lobby topic --addr {} --timeout 90s", cluster.addr(0))).await;
    assert_eq!(get.stdout.trim(), "news", "{get:?}");
}

/// Node 3 is down while nodes 1 and 2 are replaced. Those three are all that it knows, and all its seeds.
async fn with_node_3_left_behind() -> Cluster {
    let mut cluster = Cluster::stopped(6, "dead_after = '2s'");
    cluster.found(3, 8).await;
    cluster.kill([2]);
    (3..6).for_each(|node| cluster.restart(node));
    eventually("its replicas are rebuilt", async || {
        let status = cluster.status().await;
        let is_settled = status.moving + status.under_replicated == 0;
        status.nodes.len() == 6 && status.nodes[2].state == "dead" && is_settled
    })
    .await;
    cluster.run("decommission 1 2").await.text();
    cluster.await_removal(0).await;
    cluster.await_removal(1).await;
    cluster
}

#[tokio::test]
async fn a_node_that_outlived_its_neighbours_and_seeds_is_active_again() {
    let mut cluster = with_node_3_left_behind().await;
    cluster.restart(2);
    eventually("it is active", async || state_of(&cluster, 3, 5).await == "active").await;
    let plan = format!("recover --lost 1,2 --dry-run --json --addr {}", cluster.addr(2));
    assert_eq!(run(&plan).await.json()["rescued"].as_array().unwrap().len(), 0);
}

#[tokio::test]
async fn a_node_that_outlived_its_neighbours_and_seeds_learns_that_it_was_removed() {
    let mut cluster = with_node_3_left_behind().await;
    cluster.run("decommission 3").await.text();
    cluster.restart(2);
    cluster.await_removal(2).await;
}

#[tokio::test]
async fn init_refuses_directories_that_hold_data() {
    let mut cluster = Cluster::start().await;
    cluster.run("put lobby topic news").await.text();
    cluster.kill(cluster.nodes());
    cluster.shell("mv node-0/membership membership; rm node-?/membership").await;
    cluster.restart_all();
    cluster.run("init --shards 4").await.fails(1, "holds the data of an earlier cluster");

    cluster.kill([0]);
    cluster.shell("mv membership node-0").await;
    cluster.restart(0);
    assert_eq!(cluster.run("get lobby topic").await.text().trim(), "news");
}

#[tokio::test]
async fn replicas_without_a_membership_are_given_no_other_seat() {
    let mut cluster = Cluster::stopped(4, "");
    cluster.found(3, 8).await;
    cluster.kill([2]);
    cluster.shell("rm node-2/membership").await;
    cluster.try_node(3, 2).await.fails(1, "has no membership file");
    assert_eq!(cluster.status().await.nodes.len(), 3);
}

#[tokio::test]
async fn replicas_without_a_membership_are_not_given_a_fellow_founders_seat() {
    let mut cluster = Cluster::start().await;
    cluster.kill([1, 2]);
    cluster.shell("rm node-2/membership").await;
    tokio::select! {
        refusal = cluster.try_node(1, 2) => refusal.fails(1, "has no membership file"),
        () = eventually("it is seated", async || cluster.data_dir(2).join("membership").exists()) => {
            panic!("it took the seat")
        }
    }
}

/// Its fourth node is no founder, and is stopped.
async fn with_a_fourth_node() -> Cluster {
    let mut cluster = Cluster::stopped(4, "");
    cluster.found(3, 8).await;
    cluster.restart(3);
    eventually("it has replicas", async || {
        let status = cluster.status().await;
        status.nodes.get(3).is_some_and(|node| node.up && node.replicas > 0) && status.moving == 0
    })
    .await;
    cluster.kill([3]);
    cluster
}

#[tokio::test]
async fn replicas_without_a_membership_are_not_given_their_address_in_another_cluster() {
    let (mut ours, theirs) = tokio::join!(with_a_fourth_node(), with_a_fourth_node());
    for cluster in [&ours, &theirs] {
        // An earlier version wrote no `seat`.
        cluster.shell("rm node-3/membership node-3/seat").await;
    }
    ours.shell(&format!("mv node-3 own; cp -a {} node-3", theirs.data_dir(3).display())).await;
    tokio::select! {
        refusal = ours.try_node(3, 3) => refusal.fails(1, "has no membership file"),
        () = eventually("it is up", async || ours.status().await.nodes[3].up) => panic!("it took the seat"),
    }

    ours.shell("rm -r node-3; mv own node-3").await;
    ours.restart(3);
    ours.await_whole().await;
}

#[tokio::test]
async fn not_even_if_their_membership_is_only_damaged() {
    let (ours, theirs) = tokio::join!(with_a_fourth_node(), with_a_fourth_node());
    rot(&theirs, 3, "membership");
    ours.shell(&format!("rm -r node-3; cp -a {} node-3", theirs.data_dir(3).display())).await;
    tokio::select! {
        refusal = ours.try_node(3, 3) => refusal.fails(1, "has no membership file"),
        () = eventually("it is up", async || ours.status().await.nodes[3].up) => panic!("it took the seat"),
    }
}

#[tokio::test]
async fn a_node_that_was_refilled_finds_its_seat_without_its_membership() {
    let mut cluster = with_a_fourth_node().await;
    cluster.wipe(3);
    cluster.restart(3);
    eventually("it is up", async || cluster.status().await.nodes[3].up).await;
    cluster.await_whole().await;
    cluster.kill([3]);
    cluster.shell("rm node-3/membership").await;
    cluster.restart(3);
    let has_exited = || cluster.log_text(3).contains("has no membership file");
    eventually("it decides", async || has_exited() || cluster.status().await.nodes[3].up).await;
    assert!(!has_exited());
    cluster.await_whole().await;
}

#[tokio::test]
async fn recover_does_not_give_up_nodes_that_are_only_frozen() {
    let mut cluster = Cluster::start().await;
    [0, 1].into_iter().for_each(|node| cluster.signal(node, Signal::STOP));
    let is_alone = async || cluster.metric(2, "flotilla_peers_up").await == 0;
    eventually("the third hears neither", is_alone).await;
    let recover = format!("recover --lost 1,2 --accept-data-loss --addr {}", cluster.addr(2));
    run(&recover).await.fails(1, "may only be frozen");
    [0, 1].into_iter().for_each(|node| cluster.signal(node, Signal::CONT));
    cluster.await_whole().await;
}

/// `recover` finds the two nodes' advertised ports closed, as it would those of a suspended machine.
#[tokio::test]
async fn frozen_nodes_that_were_given_up_answer_no_client_of_the_new_name_when_they_thaw() {
    let mut cluster = Cluster::stopped(6, "");
    let mut ports = Vec::new();
    for node in 0..3 {
        ports.push(forward_port(&cluster.addr(node + 3), cluster.addr(node)).await);
        cluster.set_flags(node, &format!("--advertise {}", cluster.addr(node + 3)));
    }
    cluster.found(3, 8).await;
    let (client, rooms) = (cluster.client().await, || (0..40).map(|room| format!("room-{room}")));
    for room in rooms() {
        client.put(room, "topic", "old").await.unwrap();
    }
    let mut stores = Vec::new();
    for node in [0, 1] {
        stores.push(StoreClient::connect(format!("http://{}", cluster.addr(node))).await.unwrap());
    }
    for node in [0, 1] {
        cluster.signal(node, Signal::STOP);
    }
    ports[..2].iter().for_each(|port| port.abort());
    let recover = format!("recover --lost 1,2 --accept-data-loss --addr {}", cluster.addr(2));
    eventually("they are given up", async || run(&recover).await.status == Some(0)).await;
    let name = cluster.name_of(2);
    for node in [0, 1] {
        ports.push(forward_port(&cluster.addr(node + 3), cluster.addr(node)).await);
    }

    let gets = stores.iter().flat_map(|store| {
        rooms().map(|room| {
            let (mut store, get) =
                (store.clone(), v1::GetRequest { partition: room.into(), key: "topic".into() });
            let get = flotilla_proto::metadata::named(tonic::Request::new(get), name);
            tokio::spawn(async move { store.get(get).await.is_ok() })
        })
    });
    let gets: Vec<_> = gets.collect();
    [0, 1].into_iter().for_each(|node| cluster.signal(node, Signal::CONT));
    let answered = join_all(gets).await.into_iter().flatten().filter(|&is_ok| is_ok).count();
    assert_eq!(answered, 0);
    for node in [0, 1] {
        crate::abandoned::await_stranger(&cluster, node).await;
    }
}
