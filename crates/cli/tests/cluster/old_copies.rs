//! Copies of a data directory from before the cluster grew, or before the volume moved.

use flotilla_known_issue::known_issue;
use flotilla_proto::v1::NodeStatus;
use rustix::process::Signal;

use crate::harness::{Cluster, eventually};

async fn await_node(cluster: &Cluster, id: u32, holds: impl Fn(&NodeStatus) -> bool) {
    eventually("it waits", async || {
        cluster.status().await.nodes.iter().any(|it| it.id == id && holds(it))
    })
    .await;
}

async fn topic(cluster: &Cluster) -> String {
    cluster.run("get lobby topic").await.text().trim().into()
}

#[tokio::test]
async fn the_last_write_before_a_false_vouch_is_saved_and_announced_when_its_node_returns() {
    let mut cluster = Cluster::stopped(3, "");
    cluster.found(3, 1).await;
    cluster.run("put lobby topic old").await.text();
    cluster.await_whole().await;
    let leader = cluster.leader_of("lobby").await;
    let [image, absent] = [1, 2].map(|step| (leader + step) % 3);
    cluster.kill([absent]);
    cluster.run("put lobby other 1").await.text();
    cluster.signal(image, Signal::STOP);
    cluster.shell(&format!("cp -a node-{image} copy")).await;
    cluster.signal(image, Signal::CONT);
    cluster.run("put lobby topic forgotten").await.text();
    cluster.kill([leader]);
    cluster.cut_power([image]);
    cluster.shell(&format!("rm -r node-{image}; mv copy node-{image}")).await;
    [image, absent].into_iter().for_each(|node| cluster.restart(node));
    await_node(&cluster, image as u32 + 1, |it| it.waits_for == [leader as u32 + 1]).await;
    cluster.run(&format!("vouch {} --yes", image + 1)).await.text();
    assert_eq!(topic(&cluster).await, "old");

    cluster.restart(leader);
    let says = |text| cluster.nodes().any(|node| cluster.log_text(node).contains(text));
    eventually("a node says so", async || says("committed different writes")).await;
    // On crowded cores the leader may have logged a later commit, and the split is then certain.
    if !says("This copy is quarantined") {
        cluster.shell(&format!("grep -q forgotten node-{leader}/given-up/*.jsonl")).await;
    }
}

async fn alone() -> Cluster {
    let mut cluster = Cluster::stopped(1, "");
    cluster.found(1, 2).await;
    cluster.run("put lobby topic old").await.text();
    cluster
}

#[tokio::test]
async fn a_cluster_of_one_refuses_after_a_reboot_until_it_is_vouched_for() {
    let mut cluster = alone().await;
    cluster.cut_power([0]);
    cluster.restart(0);
    await_node(&cluster, 1, |it| it.waits_for == [1]).await;
    cluster.run("get lobby topic --timeout 6s").await.fails(1, "no peer to confirm its disk");
    assert!(cluster.run("status").await.text().contains("run `flotilla vouch 1`"));
    cluster.run("vouch 1 --yes").await.text();
    assert_eq!(topic(&cluster).await, "old");
}

#[tokio::test]
async fn a_node_that_has_rebooted_before_it_founds_a_cluster_alone_needs_no_vouch() {
    let mut cluster = Cluster::stopped(1, "");
    cluster.restart(0);
    eventually("it listens", async || cluster.log_text(0).contains("listening")).await;
    cluster.cut_power([0]);
    cluster.found(1, 2).await;
    cluster.run("put lobby topic news").await.text();
}

#[tokio::test]
async fn a_cluster_of_one_that_knows_its_disk_to_be_old_refuses_until_it_is_recovered() {
    let mut cluster = alone().await;
    cluster.kill([0]);
    cluster.shell("cp -a node-0 copy").await;
    cluster.restart(0);
    cluster.run("put lobby topic new").await.text();
    cluster.kill([0]);
    cluster.shell("rm -r node-0; mv copy node-0").await;
    cluster.restart(0);
    await_node(&cluster, 1, |it| it.restored && it.waits_for == [1]).await;
    cluster.run("vouch 1 --yes").await.fails(1, "flotilla recover");
    cluster.run("get lobby topic --timeout 6s").await.fails(1, "its disk is old");
    assert!(cluster.run("status").await.text().contains("flotilla recover"));
    cluster.run("recover --accept-data-loss").await.text();
    assert_eq!(topic(&cluster).await, "old");
}

#[tokio::test]
async fn a_copy_from_when_the_cluster_had_under_three_nodes_is_refilled() {
    for founders in [1, 2] {
        let mut cluster = Cluster::stopped(3, "");
        let addrs = cluster.addrs();
        cluster.set_join(&addrs[..founders]);
        cluster.found(founders, 2).await;
        cluster.stop(0).await;
        cluster.shell("cp -a node-0 copy").await;
        cluster.set_join(&addrs);
        [0].into_iter().chain(founders..3).for_each(|node| cluster.restart(node));
        await_node(&cluster, 3, |it| it.up && it.replicas == 2).await;
        cluster.await_whole().await;
        cluster.admin().await_stoppable(&addrs[0]).await.unwrap();
        cluster.run("put lobby topic new").await.text();

        cluster.cut_power([0]);
        cluster.shell("rm -r node-0; mv copy node-0").await;
        cluster.restart(0);
        eventually("it gives up its disk", async || {
            assert!(cluster.is_running(0));
            cluster.log_text(0).contains("quarantined")
        })
        .await;
        cluster.await_whole().await;
        assert_eq!(topic(&cluster).await, "new");
    }
}

#[tokio::test]
async fn the_copy_that_a_moved_volume_left_behind_is_not_proved_by_its_old_stamps() {
    move_a_volume_and_go_back(["", ""], "true").await;
    move_a_volume_and_go_back(["stamp_dir = 'stamps'", "stamp_dir = 'later-stamps'"], "true").await;
}

/// The stamp in memory is gone, as after a reboot, so only the former `stamp_dir` is left.
#[tokio::test]
async fn a_vouch_leaves_no_proof_in_a_former_stamp_dir() {
    let configs = ["stamp_dir = 'stamps'", "stamp_dir = 'later-stamps'"];
    move_a_volume_and_go_back(configs, "rm -r tmpfs/node-1").await;
}

#[tokio::test]
async fn a_volume_that_knows_it_has_left_another_machine_refuses_a_vouch_until_told_that_the_stamp_is_gone()
 {
    let mut cluster = Cluster::start().await;
    cluster.run("put lobby topic news").await.text();
    cluster.cut_power([1, 2]);
    let list = flotilla_disk::with_checksum(b"earlier /dev/shm/flotilla-0/its.stamp\n");
    std::fs::write(cluster.data_dir(1).join("stamp-places"), list).unwrap();
    cluster.restart(1);
    await_node(&cluster, 2, |it| it.waits_for == [3]).await;
    cluster.run("vouch 2 --yes").await.fails(1, "a machine whose id is not this one");
    assert!(cluster.status().await.nodes[1].unproved);
    cluster.shell("rm node-1/stamp-places").await;
    cluster.run("vouch 2 --yes").await.text();
    assert_eq!(topic(&cluster).await, "news");
}

#[tokio::test]
#[known_issue("stamp-on-another-machine", fails_with = "the old copy answers")]
async fn the_copy_that_a_volume_left_on_another_machine_is_not_proved_by_the_stamp_there() {
    let swap_memories = "cd tmpfs; mkdir -p other; mv node-1 own; mv other node-1; mv own other";
    move_a_volume_and_go_back(["", ""], swap_memories).await;
}

/// Node 3 misses the move, and a write. The script runs at each change of place.
async fn move_a_volume_and_go_back([before, after]: [&str; 2], script: &str) {
    let mut cluster = Cluster::with_config(before).await;
    cluster.run("put lobby topic old").await.text();
    cluster.kill([1, 2]);
    cluster.shell("cp -a node-1 node-9").await;
    cluster.shell(script).await;
    cluster.configure(after);
    cluster.restart_on(1, 9);
    await_node(&cluster, 2, |it| it.waits_for == [3]).await;
    cluster.run("vouch 2 --yes").await.text();
    cluster.run("put lobby topic new").await.text();

    cluster.kill([0, 1]);
    cluster.shell(script).await;
    cluster.configure(before);
    (1..3).for_each(|node| cluster.restart(node));
    eventually("it waits or serves", async || {
        let status = cluster.status().await;
        status.leaderless == 0 || status.nodes.iter().any(|it| it.id == 2 && it.waits_for == [1])
    })
    .await;
    assert!(cluster.status().await.nodes[1].unproved, "the old copy answers");
    let read = cluster.run("get lobby topic --timeout 4s").await;
    assert_eq!(read.status, Some(1), "the old copy answers: {read:?}");
    cluster.restart(0);
    assert_eq!(topic(&cluster).await, "new");
}

/// Each node reads a file of its own in place of the device, in its first generation.
async fn on_virtual_machines(config: &str) -> Cluster {
    let mut cluster = Cluster::stopped(3, config);
    cluster.nodes().for_each(|node| cluster.set_vm_generation(node, 7));
    cluster.found(3, 2).await;
    cluster.run("put lobby topic old").await.text();
    cluster
}

#[tokio::test]
async fn a_stamp_that_came_back_with_a_snapshot_of_the_machine_proves_nothing() {
    for config in ["", "stamp_dir = 'stamps'"] {
        let mut cluster = on_virtual_machines(config).await;
        cluster.kill([1, 2]);
        cluster.shell("mkdir -p stamps snapshot; cp -a node-1 tmpfs/ stamps snapshot").await;
        cluster.restart(1);
        cluster.run("put lobby topic new").await.text();

        cluster.kill([0, 1]);
        cluster
            .shell("rm -r node-1; cd snapshot; cp -a node-1 stamps ..; cp -a tmpfs/. ../tmpfs/")
            .await;
        cluster.set_vm_generation(1, 8);
        (1..3).for_each(|node| cluster.restart(node));
        await_node(&cluster, 2, |it| it.unproved && it.waits_for == [1]).await;
        cluster.restart(0);
        assert_eq!(topic(&cluster).await, "new");
    }
}

#[tokio::test]
async fn a_process_that_is_loaded_from_a_snapshot_answers_nothing_until_it_is_confirmed() {
    let mut cluster = on_virtual_machines("").await;
    cluster.kill([0]);
    assert_eq!(topic(&cluster).await, "old");
    cluster.set_vm_generation(1, 8);
    let read = cluster.run("get lobby topic --timeout 2s").await;
    assert_eq!(read.status, Some(1), "{read:?}");
    await_node(&cluster, 2, |it| it.unproved && it.waits_for == [1]).await;
    cluster.restart(0);
    assert_eq!(topic(&cluster).await, "old");
}

#[tokio::test]
async fn a_node_that_has_another_nodes_longer_log_waits_while_its_peers_are_down() {
    let mut cluster = Cluster::with_config("checkpoint_interval = '1h'").await;
    cluster.stop(0).await;
    let client = cluster.client().await;
    for _ in 0..500 {
        client.put("lobby", "topic", "news").await.unwrap();
    }
    cluster.kill([1, 2]);
    cluster.shell("rm -r node-0/wal node-0.log; cp -a node-1/wal node-0").await;
    cluster.restart(0);
    let has_logged = |text| cluster.log_text(0).contains(text);
    let outcomes = ["so this node waits", "recovered", "quarantined"];
    eventually("it has judged its log", async || outcomes.into_iter().any(has_logged)).await;
    assert!(has_logged(outcomes[0]), "it does not wait");

    cluster.shell("cp -a node-1/wal foreign").await;
    [1, 2].into_iter().for_each(|node| cluster.restart(node));
    let is_kept = async || cluster.log_text(0).contains("are kept until you delete them");
    eventually("it has been refilled", is_kept).await;
    cluster.shell("diff -r foreign node-0/set-aside/1-wal").await;
    assert_eq!(topic(&cluster).await, "news");
}

#[tokio::test]
async fn a_volume_that_is_mounted_late_beside_a_dead_peer_can_be_vouched_for() {
    let mut cluster = Cluster::start().await;
    cluster.run("put lobby topic news").await.text();
    cluster.kill([1, 2]);
    cluster.shell("mv node-1 unmounted; rm node-1.log").await;
    cluster.restart(1);
    eventually("it has joined", async || cluster.log_text(1).contains("recovered")).await;
    cluster.kill([1]);
    cluster.shell("rm -r node-1; mv unmounted node-1").await;
    cluster.restart(1);
    await_node(&cluster, 2, |it| it.waits_for == [3]).await;
    cluster.run("vouch 2 --yes").await.text();
    assert_eq!(topic(&cluster).await, "news");
}
