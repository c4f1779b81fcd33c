//! Disks and nodes from a history that `recover` has given up do the cluster no harm. They are idle until emptied.

use flotilla_control::stored_map;
use flotilla_disk::RealDisk;

use crate::harness::{Cluster, eventually, run};
use crate::recover::{map_of, recover_without};

/// The nodes that run, and the same as a list for the shell.
fn running(cluster: &mut Cluster) -> (Vec<usize>, String) {
    let nodes: Vec<_> = cluster.nodes().filter(|&node| cluster.is_running(node)).collect();
    let list = nodes.iter().map(usize::to_string).collect::<Vec<_>>().join(" ");
    (nodes, list)
}

async fn copy_all(cluster: &mut Cluster, day: &str) {
    cluster.run(&format!("put lobby topic {day}")).await.text();
    let (nodes, list) = running(cluster);
    cluster.kill(nodes.clone());
    cluster.shell(&format!("for n in {list}; do cp -a node-$n {day}-$n; done")).await;
    nodes.into_iter().for_each(|node| cluster.restart(node));
    cluster.await_whole().await;
}

pub async fn await_nodes(cluster: &Cluster, count: usize) {
    eventually("the nodes have their replicas", async || {
        let status = cluster.status().await;
        status.nodes.len() == count && status.moving == 0
    })
    .await;
}

/// Waits until the node has met one of another name.
pub async fn await_stranger(cluster: &Cluster, node: usize) {
    let has_met = async || cluster.log_text(node).contains("is of another history: it has");
    eventually("the node has met another history", has_met).await;
}

/// Sees that `node` runs on a disk that does not count, and that it is refilled once that is emptied.
pub async fn empty_the_idle_disk(cluster: &mut Cluster, node: usize) {
    let is_idle = async || {
        let seat = &cluster.status().await.nodes[node];
        seat.other_name.is_some() && !seat.up
    };
    eventually("`status` shows that it is idle", is_idle).await;
    await_stranger(cluster, node).await;
    assert_ne!(cluster.name_of(node), cluster.name());
    cluster.kill([node]);
    cluster.wipe(node);
    cluster.restart(node);
    cluster.await_whole().await;
}

async fn go_back_to_monday(cluster: &mut Cluster) {
    let (nodes, list) = running(cluster);
    cluster.cut_power(nodes.clone());
    cluster
        .shell(&format!("for n in {list}; do rm -r node-$n; cp -a monday-$n node-$n; done"))
        .await;
    nodes.into_iter().for_each(|node| cluster.restart(node));
    cluster.set_name(None);
    // A copy may yet be found to be older than the others.
    eventually("it is recovered", async || {
        cluster.status().await.nodes.iter().all(|node| node.up)
            && cluster.run("recover --accept-data-loss --timeout 10s").await.status == Some(0)
            && cluster.status().await.leaderless == 0
    })
    .await;
    cluster.await_whole().await;
    cluster.run("recover --accept-data-loss").await.text();
    cluster.run("put lobby topic wednesday").await.text();
}

fn convictions(cluster: &Cluster) -> usize {
    (0..2).map(|node| cluster.log_text(node).matches("it is an old copy").count()).sum()
}

#[tokio::test]
async fn a_disk_from_an_abandoned_history_convicts_nobody_and_is_idle_until_it_is_emptied() {
    let mut cluster = Cluster::start().await;
    copy_all(&mut cluster, "monday").await;
    // So that its replicas have ids which the other history has yet to reach.
    for _ in 0..2 {
        cluster.kill([2]);
        cluster.wipe(2);
        cluster.restart(2);
        cluster.await_whole().await;
    }
    copy_all(&mut cluster, "tuesday").await;
    go_back_to_monday(&mut cluster).await;

    let before = convictions(&cluster);
    cluster.cut_power([2]);
    cluster.shell("rm -r node-2; cp -a tuesday-2 node-2").await;
    cluster.restart(2);
    empty_the_idle_disk(&mut cluster, 2).await;
    assert_eq!(convictions(&cluster), before, "a sound node was convicted");
    assert_eq!(cluster.run("get lobby topic").await.text().trim(), "wednesday");
}

#[tokio::test]
async fn a_node_that_joined_after_the_copies_were_taken_convicts_nobody() {
    check_a_later_node_is_idle(0).await;
}

#[tokio::test]
async fn a_node_that_joined_after_a_recovery_which_was_undone_convicts_nobody() {
    check_a_later_node_is_idle(1).await;
}

async fn check_a_later_node_is_idle(recoveries: usize) {
    let mut cluster = Cluster::stopped(4, "");
    cluster.found(3, 8).await;
    copy_all(&mut cluster, "monday").await;
    for _ in 0..recoveries {
        cluster.run("recover --accept-data-loss").await.text();
    }
    cluster.restart(3);
    await_nodes(&cluster, 4).await;
    cluster.cut_power([3]);
    go_back_to_monday(&mut cluster).await;

    let before = convictions(&cluster);
    cluster.restart(3);
    await_stranger(&cluster, 3).await;
    assert_eq!(cluster.run("get lobby topic").await.text().trim(), "wednesday");
    assert_eq!(convictions(&cluster), before);
}

#[tokio::test]
async fn nodes_that_the_survivor_never_knew_stay_out_even_if_others_now_have_their_ids() {
    let mut cluster = Cluster::stopped(7, "");
    cluster.found(3, 8).await;
    cluster.kill([0]);
    (3..5).for_each(|node| cluster.restart(node));
    let up = async || cluster.status().await.nodes.iter().filter(|it| it.up).count();
    eventually("both have joined", async || up().await == 4).await;
    cluster.kill(1..5);
    cluster.restart(0);
    recover_without(&cluster, &[1, 2]).await;

    cluster.restart(3);
    await_stranger(&cluster, 3).await;
    (5..7).for_each(|node| cluster.restart(node));
    await_nodes(&cluster, 3).await;
    cluster.restart(4);
    await_stranger(&cluster, 4).await;
    cluster.await_whole().await;
    let members = Vec::from_iter(cluster.status().await.nodes.into_iter().map(|it| it.addr));
    assert!((3..5).all(|node| !members.contains(&cluster.addr(node))), "{members:?}");
}

#[tokio::test]
async fn a_disk_from_a_later_epoch_that_was_given_up_does_not_pass_for_a_member() {
    let mut cluster = Cluster::start().await;
    copy_all(&mut cluster, "monday").await;
    cluster.run("recover --accept-data-loss --epoch 1000").await.text();
    copy_all(&mut cluster, "tuesday").await;
    go_back_to_monday(&mut cluster).await;
    cluster.cut_power([2]);
    cluster.shell("rm -r node-2; cp -a tuesday-2 node-2").await;
    cluster.restart(2);
    let sound = flotilla_control::Admin::new(vec![cluster.addr(0)], crate::harness::PATIENCE);
    let own = flotilla_control::Admin::new(vec![cluster.addr(2)], crate::harness::PATIENCE);
    eventually("it is up", async || own.status().await.unwrap().nodes[2].up).await;
    assert!(!sound.status().await.unwrap().nodes[2].up, "it passes for a member");
    let with_no_name = format!("recover --accept-data-loss --addr {}", cluster.addrs().join(","));
    run(&with_no_name).await.fails(1, "different recoveries");
    cluster.run("recover --accept-data-loss").await.fails(1, "waits for nodes [3]");
    cluster.run("recover --accept-data-loss --lost 3").await.fails(1, "another history");
    empty_the_idle_disk(&mut cluster, 2).await;
    assert_eq!(cluster.run("get lobby topic").await.text().trim(), "wednesday");
}

#[tokio::test]
async fn a_node_that_was_dead_in_the_copies_and_returned_later_convicts_nobody() {
    let mut cluster = Cluster::stopped(4, "dead_after = '3s'");
    cluster.found(4, 8).await;
    cluster.kill([3]);
    let is = async |cluster: &Cluster, state| cluster.status().await.nodes[3].state == state;
    eventually("it is dead", async || is(&cluster, "dead").await).await;
    await_nodes(&cluster, 4).await;
    cluster.kill(0..3);
    cluster.shell("for n in 0 1 2; do cp -a node-$n monday-$n; done").await;
    cluster.configure("");
    cluster.restart_all();
    eventually("it is back", async || is(&cluster, "active").await).await;
    await_nodes(&cluster, 4).await;

    cluster.cut_power(0..4);
    cluster.shell("for n in 0 1 2; do rm -r node-$n; mv monday-$n node-$n; done").await;
    (0..3).for_each(|node| cluster.restart(node));
    let is_whole = async || cluster.status().await.under_replicated == 0;
    eventually("the copies are whole", is_whole).await;
    cluster.run("recover --accept-data-loss").await.fails(1, "waits for nodes [4]");
    recover_without(&cluster, &[3]).await;
    cluster.restart(3);
    await_stranger(&cluster, 3).await;
    cluster.await_whole().await;
    assert_eq!(convictions(&cluster), 0, "a sound node was convicted");
}

#[tokio::test]
async fn two_nodes_that_were_dead_in_the_copies_do_not_carry_the_abandoned_history_on() {
    let mut cluster = Cluster::stopped(5, "dead_after = '3s'");
    cluster.found(5, 8).await;
    for node in 3..5 {
        cluster.kill([node]);
        await_state(&cluster, node, "dead").await;
        await_nodes(&cluster, 5).await;
    }
    cluster.kill(0..3);
    cluster.shell("for n in 0 1 2; do cp -a node-$n monday-$n; done").await;
    cluster.configure("");
    cluster.restart_all();
    for node in 3..5 {
        await_state(&cluster, node, "active").await;
    }
    await_nodes(&cluster, 5).await;

    cluster.kill(3..5);
    cluster.cut_power(0..3);
    cluster.shell("for n in 0 1 2; do rm -r node-$n; mv monday-$n node-$n; done").await;
    (0..3).for_each(|node| cluster.restart(node));
    let is_whole = async || cluster.status().await.under_replicated == 0;
    eventually("the copies are whole", is_whole).await;
    recover_without(&cluster, &[3, 4]).await;
    for room in 0..16 {
        cluster.run(&format!("put room{room} topic wednesday")).await.text();
    }
    (3..5).for_each(|node| cluster.restart(node));
    for node in 3..5 {
        await_stranger(&cluster, node).await;
    }
    cluster.await_whole().await;
    assert_eq!(convictions(&cluster), 0, "a sound node was convicted");
    for room in 0..16 {
        assert_eq!(cluster.run(&format!("get room{room} topic")).await.text().trim(), "wednesday");
    }
}

async fn await_state(cluster: &Cluster, node: usize, state: &str) {
    let holds = async || cluster.status().await.nodes[node].state == state;
    eventually(&format!("it is {state}"), holds).await;
}

#[tokio::test]
async fn a_node_with_replicas_that_missed_the_rollback_convicts_nobody() {
    let mut cluster = Cluster::stopped(4, "");
    cluster.found(4, 8).await;
    copy_all(&mut cluster, "monday").await;
    copy_all(&mut cluster, "tuesday").await;
    cluster.cut_power(0..4);
    cluster.shell("for n in 0 1 2; do rm -r node-$n; mv monday-$n node-$n; done").await;
    (0..3).for_each(|node| cluster.restart(node));
    eventually("it is recovered", async || {
        for id in 1..=3 {
            cluster.run(&format!("vouch {id} --yes")).await;
        }
        cluster.status().await.leaderless == 0
            && cluster.run("recover --accept-data-loss --went-back --lost 4").await.status
                == Some(0)
    })
    .await;
    cluster.run("put lobby topic wednesday").await.text();
    let before = convictions(&cluster);
    cluster.restart(3);
    await_stranger(&cluster, 3).await;
    cluster.await_whole().await;
    assert_eq!(convictions(&cluster), before, "a sound node was convicted");
    assert_eq!(cluster.run("get lobby topic").await.text().trim(), "wednesday");
}

/// It picks a seed at random.
#[tokio::test]
async fn an_emptied_node_does_not_take_the_map_of_a_seed_from_another_recovery() {
    let mut cluster = Cluster::stopped(4, "");
    cluster.found(4, 8).await;
    copy_all(&mut cluster, "monday").await;
    cluster.run("recover --accept-data-loss").await.text();
    copy_all(&mut cluster, "tuesday").await;
    go_back_to_monday(&mut cluster).await;
    cluster.cut_power([2]);
    cluster.shell("rm -r node-2; cp -a tuesday-2 node-2").await;
    cluster.restart(2);
    cluster.set_join(&[cluster.addr(0), cluster.addr(2)]);
    for _ in 0..8 {
        cluster.kill([3]);
        cluster.shell("rm -r node-3; mkdir node-3").await;
        let disk = RealDisk::new(cluster.data_dir(3)).unwrap();
        cluster.restart(3);
        eventually("it has a map", async || matches!(stored_map(&disk), Ok(Some(_)))).await;
        let [sound, taken] = [0, 3].map(|node| map_of(&cluster, node).name());
        assert_eq!(taken, sound, "it took the abandoned map");
    }
}
