//! A folder that is away for one boot, or a small file that rots, costs no data and no vote.

use std::fs;

use flotilla_control::stored_map;
use flotilla_disk::RealDisk;
use flotilla_types::ShardId;

use crate::harness::{Cluster, Load, eventually};

async fn await_log(cluster: &Cluster, node: usize, text: &str) {
    let what = format!("node {node} logs `{text}`");
    eventually(&what, async || cluster.log_text(node).contains(text)).await;
}

fn has_new_incarnation(cluster: &Cluster, node: usize) -> bool {
    cluster.log_text(node).contains("cannot be trusted")
}

/// Every node starts once without `folder`, and with what `stand_in` leaves in its place.
async fn survives_a_boot_without(folder: &str, stand_in: &str) {
    let mut cluster = Cluster::with_config("checkpoint_bytes = '256 KiB'").await;
    let load = Load::start(&cluster, 2000).await;
    load.progress(20).await;
    let acknowledged = load.stop().await;
    cluster.kill(cluster.nodes());

    let on_each = |script| format!("for n in node-?; do f=$n/{folder}; {script}; done");
    cluster.shell(&on_each(format!("mv $f away-$n; {stand_in}"))).await;
    cluster.restart_all();
    for node in cluster.nodes() {
        let waits = || cluster.log_text(node).contains("so this node waits");
        eventually("it decides", async || waits() || has_new_incarnation(&cluster, node)).await;
    }
    cluster.kill(cluster.nodes());
    cluster.shell(&on_each("rm -rf $f; mv away-$n $f".into())).await;
    cluster.restart_all();
    assert!(!cluster.nodes().any(|node| has_new_incarnation(&cluster, node)));
    acknowledged.verify(&cluster).await;
}

#[tokio::test]
async fn one_boot_of_every_node_without_its_engine_loses_nothing() {
    tokio::join!(
        survives_a_boot_without("state", "true"),
        survives_a_boot_without("state", "mkdir $f"),
    );
}

#[tokio::test]
async fn one_boot_of_every_node_without_its_log_loses_nothing() {
    tokio::join!(
        survives_a_boot_without("wal", "true"),
        survives_a_boot_without("wal", "mkdir -p $f/lost+found"),
    );
}

#[tokio::test]
async fn one_boot_of_every_node_without_its_log_and_its_stamp_loses_nothing() {
    survives_a_boot_without("wal", "rm $n/stamp").await;
}

/// The stamp is not synced, so after a power cut it may be as a new incarnation made it.
#[tokio::test]
async fn one_boot_of_every_node_without_its_log_after_a_power_cut_loses_nothing() {
    let mut cluster = Cluster::stopped(3, "");
    cluster.restart_all();
    for node in cluster.nodes() {
        await_log(&cluster, node, "listening").await;
    }
    cluster.shell("for n in node-?; do cp $n/stamp stamp-$n; done").await;
    cluster.run("init --shards 8 --nodes 3").await.text();
    cluster.await_whole().await;
    cluster.run("put lobby topic news").await.text();
    cluster.kill(cluster.nodes());

    cluster.shell("for n in node-?; do cat stamp-$n > $n/stamp; mv $n/wal wal-$n; done").await;
    cluster.restart_all();
    for node in cluster.nodes() {
        let waits = || cluster.log_text(node).contains("so this node waits");
        let has_started = || cluster.log_text(node).matches("recovered").count() > 1;
        eventually("it decides", async || waits() || has_started()).await;
        assert!(!has_started());
    }
    cluster.kill(cluster.nodes());
    cluster.shell("for n in node-1 node-2; do mv wal-$n $n/wal; done").await;
    cluster.restart_all();
    assert_eq!(cluster.run("get lobby topic").await.text().trim(), "news");

    // The one whose log stays away has forgotten its votes.
    eventually("it starts", async || cluster.log_text(0).matches("recovered").count() > 1).await;
    let log = cluster.log_text(0);
    assert!(log[..log.rfind("recovered").unwrap()].contains("cannot be trusted"));
    cluster.await_whole().await;
}

/// As when a folder was once copied to another volume, and that volume fails to mount over it.
async fn survives_a_boot_with_an_old(folder: &str, meanwhile: &str) {
    let mut cluster = Cluster::with_config("checkpoint_bytes = '256 KiB'").await;
    cluster.kill(cluster.nodes());
    let on_each = |script| format!("for n in node-?; do f=$n/{folder}; {script}; done");
    cluster.shell(&on_each("cp -a $f old-$n")).await;
    cluster.restart_all();
    let load = Load::start(&cluster, 2000).await;
    cluster.await_whole().await;
    for node in cluster.nodes() {
        let checkpoints = async || cluster.metric(node, "flotilla_checkpoints_total").await;
        eventually("the copy is out of date", async || checkpoints().await > 2).await;
    }
    load.progress(2).await;
    let acknowledged = load.stop().await;
    cluster.kill(cluster.nodes());

    cluster.shell(&on_each("mv $f away-$n; mv old-$n $f")).await;
    cluster.shell(&on_each(meanwhile)).await;
    cluster.restart_all();
    for node in cluster.nodes() {
        let waits = || cluster.log_text(node).contains("so this node waits");
        eventually("it decides", async || waits() || has_new_incarnation(&cluster, node)).await;
    }
    cluster.kill(cluster.nodes());
    cluster.shell(&on_each("rm -rf $f; mv away-$n $f")).await;
    cluster.restart_all();
    assert!(!cluster.nodes().any(|node| has_new_incarnation(&cluster, node)));
    acknowledged.verify(&cluster).await;
}

#[tokio::test]
async fn one_boot_of_every_node_with_an_old_copy_of_a_folder_loses_nothing() {
    tokio::join!(
        survives_a_boot_with_an_old("wal", "true"),
        survives_a_boot_with_an_old("state", "true"),
    );
}

#[tokio::test]
async fn one_boot_with_an_old_log_just_after_every_directory_was_copied_loses_nothing() {
    survives_a_boot_with_an_old("wal", "cp -a $n copy; rm -r $n; mv copy $n").await;
}

/// A copy of a running node takes its files one after another, so its folders need not fit together.
/// Only the operator knows that no better ones exist.
#[tokio::test]
async fn copies_whose_folders_are_of_different_moments_are_recovered() {
    let mut cluster = Cluster::with_config("checkpoint_bytes = '256 KiB'").await;
    let load = Load::start(&cluster, 2000).await;
    load.progress(2).await;
    let acknowledged = load.stop().await;
    cluster.kill(cluster.nodes());
    cluster.shell("for n in node-?; do cp -a $n old-$n; done").await;
    cluster.restart_all();
    let client = cluster.client().await;
    for node in cluster.nodes() {
        eventually("the copy is out of date", async || {
            client.put("lobby", "filler", vec![0; 100_000]).await.unwrap();
            cluster.metric(node, "flotilla_checkpoints_total").await > 2
        })
        .await;
    }
    cluster.kill(cluster.nodes());

    let mix = "for f in node-0/wal node-1/state node-2/wal; do rm -r $f; mv old-$f $f; done";
    cluster.shell(mix).await;
    cluster.shell("for n in node-?; do cp -a $n copy; rm -r $n; mv copy $n; done").await;
    cluster.restart_all();
    for node in cluster.nodes() {
        await_log(&cluster, node, "delete `identity`").await;
    }
    cluster.kill(cluster.nodes());
    cluster.shell("rm node-?/identity").await;
    cluster.restart_all();
    for node in cluster.nodes() {
        eventually("it has a new incarnation", async || has_new_incarnation(&cluster, node)).await;
    }
    eventually("all are up", async || cluster.status().await.nodes.iter().all(|it| it.up)).await;
    cluster.run("recover --accept-data-loss").await.text();
    cluster.await_whole().await;
    acknowledged.verify(&cluster).await;
}

#[tokio::test]
async fn a_node_without_its_log_waits_while_its_one_running_peer_is_no_majority() {
    let mut cluster = Cluster::start().await;
    cluster.drain(1).await;
    cluster.kill([2]);
    eventually("one node leads everything", async || {
        let status = cluster.status().await;
        status.nodes[0].leaders == 8 && status.directory_leader == Some(1)
    })
    .await;
    cluster.run("put lobby topic news").await.text();
    cluster.kill([1]);
    cluster.shell("mv node-1/wal wal").await;
    cluster.restart(1);
    let waits = || cluster.log_text(1).contains("so this node waits");
    eventually("it decides", async || waits() || has_new_incarnation(&cluster, 1)).await;
    assert!(!has_new_incarnation(&cluster, 1));

    cluster.kill([1]);
    cluster.shell("mv wal node-1").await;
    cluster.restart(1);
    assert_eq!(cluster.run("get lobby topic").await.text().trim(), "news");
}

#[tokio::test]
async fn a_dead_node_that_waits_for_its_folder_is_given_no_replicas() {
    let mut cluster = Cluster::stopped(8, "dead_after = '2s'");
    cluster.found(8, 32).await;
    // Two that share a shard, and leave the directory its majority.
    let map = stored_map(&RealDisk::new(cluster.data_dir(0)).unwrap()).unwrap().unwrap();
    let directory = map.replicas(ShardId::DIRECTORY);
    let pairs = map.shards().map(|shard| [0, 1].map(|rank| map.replicas(shard)[rank]));
    let pair = pairs.into_iter().find(|pair| !pair.iter().all(|id| directory.contains(id)));
    let [waiter, other] = pair.unwrap().map(|id| id.0 as usize - 1);
    cluster.kill([waiter, other]);
    eventually("it is dead", async || cluster.status().await.nodes[waiter].state == "dead").await;
    cluster.shell(&format!("rm -r node-{waiter}/wal")).await;
    cluster.restart(waiter);
    await_log(&cluster, waiter, "so this node waits").await;
    eventually("it knows that it is dead", async || {
        let map = stored_map(&RealDisk::new(cluster.data_dir(waiter)).unwrap()).unwrap().unwrap();
        map.version() > 1
    })
    .await;
    // A node that answers would have said by then that it has returned.
    tokio::time::sleep(std::time::Duration::from_secs(4)).await;
    let returned = format!("at {} is active", cluster.addr(waiter));
    assert!(!cluster.nodes().any(|node| cluster.log_text(node).contains(&returned)));
}

/// All lose power, and the first comes back without its log, before the others.
async fn reboot_all_with_one_log_away(config: &str) -> Cluster {
    let mut cluster = Cluster::with_config(config).await;
    cluster.run("put lobby topic news").await.text();
    cluster.cut_power(cluster.nodes());
    cluster.shell("mkdir away; mv node-0/wal/* away").await;
    cluster.restart(0);
    await_log(&cluster, 0, "so this node waits").await;
    cluster.restart(1);
    cluster.restart(2);
    cluster
}

#[tokio::test]
async fn a_node_without_its_log_is_refilled_once_its_peers_are_back_with_proved_disks() {
    let cluster = reboot_all_with_one_log_away("stamp_dir = 'stamps'").await;
    cluster.await_whole().await;
    assert_eq!(cluster.run("get lobby topic").await.text().trim(), "news");
}

#[tokio::test]
async fn a_node_without_its_log_is_refilled_once_its_rebooted_peers_are_vouched_for() {
    let cluster = reboot_all_with_one_log_away("").await;
    cluster.run("get lobby topic --timeout 6s").await.fails(1, "waits for node 1");
    cluster.run("vouch 2 3 --yes").await.text();
    crate::reboots::assert_resumes_in_time(&cluster).await;
    cluster.await_whole().await;
}

#[tokio::test]
async fn a_node_whose_log_is_put_back_still_confirms_its_rebooted_peers() {
    let mut cluster = reboot_all_with_one_log_away("").await;
    cluster.run("get lobby topic --timeout 6s").await.fails(1, "waits for node 1");
    cluster.kill([0]);
    cluster.shell("mv away/* node-0/wal").await;
    cluster.restart(0);
    assert_eq!(cluster.run("get lobby topic").await.text().trim(), "news");
}

#[tokio::test]
async fn a_folder_that_held_the_last_copy_is_given_up_on_an_operators_word() {
    let mut cluster = Cluster::start().await;
    cluster.kill([1]);
    cluster.run("put lobby topic news").await.text();
    cluster.kill([0, 2]);
    cluster.shell("rm -r node-0/state node-1 node-2").await;
    cluster.restart_all();
    await_log(&cluster, 0, "delete `identity`").await;
    cluster.run("recover --lost 1 --dry-run").await.fails(1, "Its log says why");

    cluster.kill([0]);
    cluster.shell("rm node-0/identity").await;
    cluster.restart(0);
    eventually("all are up", async || cluster.status().await.nodes.iter().all(|it| it.up)).await;
    cluster.run("recover --accept-data-loss").await.text();
    assert_eq!(cluster.run("get lobby topic").await.text().trim(), "news");
}

pub fn rot(cluster: &Cluster, node: usize, name: &str) {
    let path = cluster.data_dir(node).join(name);
    let mut bytes = fs::read(&path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(path, bytes).unwrap();
}

#[tokio::test]
async fn a_damaged_founding_map_costs_no_vote() {
    let mut cluster = Cluster::start().await;
    cluster.kill([2]);
    cluster.run("put lobby topic old").await.text();
    cluster.kill([1]);
    rot(&cluster, 1, "founding");
    cluster.restart(1);
    let has_started = async || cluster.log_text(1).matches("recovered").count() > 1;
    eventually("it has started", has_started).await;
    assert!(!has_new_incarnation(&cluster, 1));
    cluster.run("put lobby topic new").await.text();
}

#[tokio::test]
async fn a_lone_node_with_a_damaged_membership_leaves_its_files_alone() {
    let mut cluster = Cluster::stopped(1, "");
    cluster.found(1, 2).await;
    cluster.run("put lobby topic news").await.text();
    cluster.kill([0]);
    rot(&cluster, 0, "membership");
    cluster.restart(0);
    await_log(&cluster, 0, "left untouched").await;
    cluster.kill([0]);

    rot(&cluster, 0, "membership");
    cluster.restart(0);
    assert_eq!(cluster.run("get lobby topic").await.text().trim(), "news");
}

/// The cluster is founded on one node, which is everybody's only seed, and grows to `nodes`.
async fn grown_from_one(nodes: usize) -> Cluster {
    let mut cluster = Cluster::with_one_seed(nodes, "");
    cluster.found(1, 2).await;
    cluster.run("put lobby topic news").await.text();
    (1..nodes).for_each(|node| cluster.restart(node));
    eventually("every node has its replicas", async || {
        let status = cluster.status().await;
        let is_filled = status.nodes.iter().all(|node| node.up && node.replicas == 2);
        status.nodes.len() == nodes && is_filled && status.moving + status.under_replicated == 0
    })
    .await;
    cluster
}

async fn outlasts_a_damaged_membership(nodes: usize, victim: usize) {
    let mut cluster = grown_from_one(nodes).await;
    cluster.kill([victim]);
    rot(&cluster, victim, "membership");
    cluster.restart(victim);
    cluster.await_whole().await;
    assert_eq!(cluster.run("get lobby topic").await.text().trim(), "news");
}

#[tokio::test]
async fn the_founder_of_a_cluster_that_has_grown_outlasts_a_damaged_membership() {
    outlasts_a_damaged_membership(3, 0).await;
}

#[tokio::test]
async fn a_founder_with_a_damaged_membership_waits_for_the_nodes_that_joined_it() {
    let mut cluster = grown_from_one(3).await;
    cluster.kill(cluster.nodes());
    rot(&cluster, 0, "membership");
    cluster.restart(0);
    tokio::time::sleep(std::time::Duration::from_secs(12)).await;
    assert!(cluster.is_running(0), "the founder has exited");
    [1, 2].into_iter().for_each(|node| cluster.restart(node));
    cluster.await_whole().await;
    assert_eq!(cluster.run("get lobby topic").await.text().trim(), "news");
}

#[tokio::test]
async fn either_of_two_nodes_outlasts_a_damaged_membership() {
    tokio::join!(outlasts_a_damaged_membership(2, 0), outlasts_a_damaged_membership(2, 1));
}

#[tokio::test]
async fn a_cluster_whose_every_address_has_changed_serves_again_on_its_operators_word() {
    let (mut old, mut new) = (Cluster::start().await, Cluster::with_one_seed(3, ""));
    let load = Load::start(&old, 200).await;
    load.progress(10).await;
    let acknowledged = load.stop().await;
    old.run("max-age --prefix room 1day").await.text();
    old.kill(old.nodes());
    for node in old.nodes() {
        new.shell(&format!("cp -a {} node-{node}", old.data_dir(node).display())).await;
        new.set_flags(node, &format!("--moved-from {}", old.addr(node)));
    }
    [0, 1].into_iter().for_each(|node| new.restart(node));
    let waits = async || new.log_text(0).contains(&format!("were at {} have yet", old.addr(2)));
    eventually("the seed names the node that is missing", waits).await;
    new.restart(2);
    new.await_whole().await;
    acknowledged.verify(&new).await;
    let version = new.client().await.put("lobby", "topic", "moved").await.unwrap();
    assert_eq!(version >> 44, 1, "it has not begun an epoch");

    // The directory goes on, and the flag does no harm at later starts.
    new.run("max-age --confirm").await.text();
    new.kill(new.nodes());
    new.restart_all();
    assert!(new.run("max-age --prefix room").await.text().starts_with("1day"));
    assert_eq!(new.run("get lobby topic").await.text().trim(), "moved");

    // A disk from before the move takes no seat, and is idle until it is emptied.
    new.cut_power([2]);
    new.shell(&format!("rm -r node-2; cp -a {} node-2", old.data_dir(2).display())).await;
    new.restart(2);
    eventually("it waits", async || new.log_text(2).contains("without this disk")).await;
    assert_eq!(new.name_of(2), old.name_of(2));
    new.kill([2]);
    new.wipe(2);
    new.restart(2);
    new.await_whole().await;
}

#[tokio::test]
async fn a_clone_that_is_said_to_have_moved_takes_no_seat_in_a_cluster_that_has_not() {
    let (mut old, mut new) = (Cluster::start().await, Cluster::stopped(1, ""));
    old.kill([2]);
    new.shell(&format!("cp -a {} node-0", old.data_dir(2).display())).await;
    new.set_flags(0, &format!("--moved-from {}", old.addr(2)));
    new.set_join(&old.addrs());
    new.try_node(0, 0).await.fails(1, "has no seat for this disk");
}

#[tokio::test]
async fn a_cluster_whose_every_address_has_changed_is_moved_as_the_guide_says_and_loses_nothing() {
    let (mut old, mut new) = (Cluster::start().await, Cluster::stopped(3, ""));
    let load = Load::start(&old, 200).await;
    load.progress(10).await;
    let acknowledged = load.stop().await;
    old.kill(old.nodes());
    for node in old.nodes() {
        fs::rename(old.data_dir(node), new.data_dir(node)).unwrap();
        let refusal = new.try_node(node, node).await;
        assert!(!refusal.stderr.contains("empty"), "{refusal:?}");
        refusal.fails(1, "When addresses change");
        new.shell(&format!("cp -a node-{node} {}", old.data_dir(node).display())).await;
        new.shell(&format!("mv node-{node} original-{node}")).await;
    }

    let backup = old.data_dir(0).with_file_name("backup");
    old.restart_all();
    old.run(&format!("backup {}", backup.display())).await.text();
    old.kill(old.nodes());
    new.found(3, 8).await;
    new.run(&format!("restore {}", backup.display())).await.text();
    acknowledged.verify(&new).await;
}
