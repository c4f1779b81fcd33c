//! A standby is a copy like any other: once home is lost it is the last, and its node gives none of it up.

use std::fs;

use crate::harness::{Acknowledged, Cluster, Load, eventually};
use crate::io_errors::fit_failing_disks;
use crate::standby::{FAR, lose_home_once_all_has_arrived, with_standby};

const NODE: usize = FAR.start;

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
