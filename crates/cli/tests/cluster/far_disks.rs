//! A standby is a copy like any other: once home is lost it is the last, and its node gives none of it up.

use std::fs;

use flotilla_types::{NodeId, ShardId};
use serde_json::json;

use crate::harness::{Acknowledged, Cluster, Load, eventually};
use crate::io_errors::fit_failing_disks;
use crate::last_copy::{await_new_incarnation, overwrite};
use crate::recover::map_of;
use crate::standby::{FAR, await_far_copies, lose_home_once_all_has_arrived, with_standby};

const NODE: usize = FAR.start;

/// Asserts that a promotion is refused for the shards of the first far node, and for no others.
async fn assert_its_shards_need_naming(cluster: &Cluster) {
    let map = map_of(cluster, NODE + 1);
    let shards = (0..map.shard_count()).filter(|&it| map.standby(ShardId(it)) == Some(NodeId(4)));
    let gaps = Vec::from_iter(shards.map(|shard| json!({ "shard": shard, "why": "behind" })));
    assert!(!gaps.is_empty());
    assert_eq!(cluster.run("promote --dry-run --json").await.json()["gaps"], json!(gaps));
    cluster.run("promote --accept-data-loss").await.fails(1, "add --accept-loss-of");
}

/// The first far node is down too.
async fn without_home() -> (Cluster, Acknowledged) {
    let mut cluster = with_standby("").await;
    let load = Load::start(&cluster, 200).await;
    load.progress(5).await;
    let known = load.stop().await;
    cluster.await_proved().await;
    lose_home_once_all_has_arrived(&mut cluster).await;
    cluster.kill([NODE]);
    (cluster, known)
}

async fn restart_and_await_far_nodes(cluster: &mut Cluster) {
    cluster.restart(NODE);
    let are_up = async || cluster.status().await.nodes[FAR].iter().all(|it| it.up);
    eventually("the far nodes are up", are_up).await;
}

#[tokio::test]
async fn a_far_node_with_the_last_copies_waits_for_a_missing_folder() {
    let (mut cluster, known) = without_home().await;
    for folder in ["state", "wal"] {
        cluster.shell(&format!("rm node-3.log; mv node-3/{folder} elsewhere")).await;
        cluster.restart(NODE);
        eventually("it has decided", async || {
            let log = cluster.log_text(NODE);
            assert!(!log.contains("held by other nodes"), "{log}");
            log.contains("so this node waits")
        })
        .await;
        cluster.kill([NODE]);
        cluster.shell(&format!("rm -rf node-3/{folder}; mv elsewhere node-3/{folder}")).await;
    }
    restart_and_await_far_nodes(&mut cluster).await;
    cluster.run("promote --accept-data-loss").await.text();
    known.verify(&cluster).await;
}

#[tokio::test]
async fn a_read_error_that_passes_costs_a_far_node_with_the_last_copies_only_a_restart() {
    let (mut cluster, known) = without_home().await;
    let faults = fit_failing_disks(&mut cluster).await;
    for file in ["wal/$(ls node-3/wal | head -n 1)", "identity"] {
        cluster.shell(&format!("ln node-3/{file} {}/unreadable", faults.display())).await;
        cluster.restart(NODE);
        cluster.await_failure(NODE).await;
        fs::remove_file(faults.join("unreadable")).unwrap();
    }
    restart_and_await_far_nodes(&mut cluster).await;
    cluster.run("promote --accept-data-loss").await.text();
    known.verify(&cluster).await;
}

#[tokio::test]
async fn a_far_node_keeps_the_files_that_it_set_aside_until_it_has_its_standbys_again() {
    let (mut cluster, _) = without_home().await;
    cluster.shell("rm -r node-3/identity node-3/state; rm node-3.log").await;
    restart_and_await_far_nodes(&mut cluster).await;
    // A node looks twice a second whether it is whole, and a dry run takes longer.
    cluster.run("promote --dry-run").await.text();
    assert!(cluster.data_dir(NODE).join("set-aside").exists(), "{}", cluster.log_text(NODE));

    (0..NODE).for_each(|node| cluster.restart(node));
    let is_cleared = async || !cluster.data_dir(NODE).join("set-aside").exists();
    eventually("it is whole again", is_cleared).await;
}

#[tokio::test]
async fn a_far_node_that_has_rebooted_is_promoted_only_once_it_is_vouched_for() {
    let (mut cluster, known) = without_home().await;
    cluster.empty_tmpfs(NODE);
    restart_and_await_far_nodes(&mut cluster).await;
    assert_its_shards_need_naming(&cluster).await;

    cluster.run("vouch 4 --yes").await.text();
    cluster.run("promote --accept-data-loss").await.text();
    known.verify(&cluster).await;
}

#[tokio::test]
async fn standbys_on_an_old_copy_of_a_disk_need_naming() {
    let mut cluster = with_standby("").await;
    cluster.kill([NODE]);
    cluster.shell("cp -a node-3 image").await;
    restart_and_await_far_nodes(&mut cluster).await;
    let load = Load::start(&cluster, 200).await;
    load.progress(5).await;
    load.stop().await;
    cluster.await_proved().await;
    lose_home_once_all_has_arrived(&mut cluster).await;
    cluster.kill([NODE]);
    cluster.shell("rm -r node-3; mv image node-3").await;
    restart_and_await_far_nodes(&mut cluster).await;
    assert_its_shards_need_naming(&cluster).await;
}

#[tokio::test]
async fn standbys_that_were_salvaged_from_a_damaged_wal_need_naming() {
    let mut cluster = with_standby("checkpoint_interval = '1h'").await;
    for value in ["where-the-damage-is", "after-the-damage"] {
        for room in 0..24 {
            cluster.run(&format!("put room-{room} key {value}")).await.text();
        }
    }
    await_far_copies(&cluster).await;
    cluster.kill(0..=NODE);
    overwrite(&cluster.data_dir(NODE).join("wal"), b"where-the-damage-is");
    restart_and_await_far_nodes(&mut cluster).await;
    await_new_incarnation(&cluster, NODE).await;
    assert_its_shards_need_naming(&cluster).await;
}
