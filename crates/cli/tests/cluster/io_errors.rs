//! Reads and writes that the disk refuses.

use std::fs;
use std::path::PathBuf;

use flotilla_known_issue::known_issue;

use crate::harness::{Cluster, eventually};

/// Also returns the folder that says what fails: see `failing_disk.c`.
async fn on_failing_disks() -> (Cluster, PathBuf) {
    with_failing_disks(3, "").await
}

pub async fn with_failing_disks(nodes: usize, config: &str) -> (Cluster, PathBuf) {
    let mut cluster = Cluster::stopped(nodes, config);
    let faults = fit_failing_disks(&mut cluster).await;
    cluster.found(nodes, 2).await;
    cluster.run("put lobby topic news").await.text();
    (cluster, faults)
}

/// Takes effect as nodes restart.
pub async fn fit_failing_disks(cluster: &mut Cluster) -> PathBuf {
    let faults = cluster.data_dir(0).with_file_name("faults");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/harness/failing_disk.c");
    cluster
        .shell(&format!("mkdir faults; cc -shared -fPIC -o faults/disk.so '{source}' -ldl"))
        .await;
    cluster.set_env("LD_PRELOAD", format!("{}/disk.so", faults.display()).leak());
    cluster.set_env("FAULTS", faults.display().to_string().leak());
    faults
}

#[tokio::test]
async fn a_node_heals_unaided_from_a_bad_sector_in_its_stamp_or_in_its_log() {
    heals_unaided_from_bad_sectors(&["stamp", "wal/$(ls node-2/wal | tail -n 1)"]).await;
}

#[tokio::test]
async fn a_node_heals_unaided_from_a_bad_sector_in_its_membership() {
    heals_unaided_from_bad_sectors(&["membership"]).await;
}

#[tokio::test]
async fn a_node_heals_unaided_from_a_bad_sector_in_its_identity() {
    heals_unaided_from_bad_sectors(&["identity"]).await;
}

#[tokio::test]
async fn a_node_that_is_needed_starts_with_a_bad_sector_in_a_spare_segment() {
    starts_though_needed_with_a_bad_spare(false).await;
}

#[tokio::test]
#[known_issue("bad-sector-stops-a-start", fails_with = "node 2 exited")]
async fn a_node_that_is_needed_starts_with_a_bad_sector_in_a_spare_segment_after_a_reboot() {
    starts_though_needed_with_a_bad_spare(true).await;
}

async fn starts_though_needed_with_a_bad_spare(reboots: bool) {
    let (mut cluster, faults) = on_failing_disks().await;
    cluster.await_proved().await;
    cluster.kill([1, 2]);
    if reboots {
        cluster.empty_tmpfs(2);
    }
    let spare = "node-2/wal/$(ls node-2/wal | grep log$ | tail -n 1)";
    cluster.shell(&format!("rm node-2.log; ln {spare} {}/unreadable", faults.display())).await;
    cluster.restart(2);
    let has_started = async || cluster.is_running(2) && cluster.log_text(2).contains("recovered");
    eventually("it has started", has_started).await;
}

async fn heals_unaided_from_bad_sectors(files: &[&str]) {
    let (mut cluster, faults) = on_failing_disks().await;
    for file in files {
        cluster.await_proved().await;
        cluster.kill([2]);
        cluster.shell(&format!("ln -f node-2/{file} {}/unreadable", faults.display())).await;
        cluster.restart(2);
        eventually("it runs", async || {
            assert!(cluster.is_running(2));
            cluster.status().await.nodes.iter().all(|it| it.up)
        })
        .await;
        cluster.await_whole().await;
    }
    assert_eq!(cluster.run("get lobby topic").await.text().trim(), "news");
}

#[tokio::test]
async fn a_read_error_that_passes_costs_a_node_that_is_needed_only_a_restart() {
    let (mut cluster, faults) = on_failing_disks().await;
    cluster.await_proved().await;
    cluster.await_whole().await;
    cluster.kill([1]);
    for file in ["wal/$(ls node-2/wal | head -n 1)", "identity", "membership"] {
        cluster.run("put lobby topic news --timeout 60s").await.text();
        cluster.kill([2]);
        cluster.shell(&format!("ln node-2/{file} {}/unreadable", faults.display())).await;
        cluster.restart(2);
        cluster.await_failure(2).await;
        fs::remove_file(faults.join("unreadable")).unwrap();
        cluster.restart(2);
        assert_eq!(cluster.run("get lobby topic --timeout 60s").await.text().trim(), "news");
    }
}

#[tokio::test]
async fn a_quiet_node_stops_when_a_write_of_its_background_work_fails() {
    let (mut cluster, faults) = on_failing_disks().await;
    fs::write(faults.join(format!("compaction.{}", cluster.pid(2).as_raw_pid())), "").unwrap();
    cluster.run("purge").await.text();
    cluster.await_failure(2).await;
    assert!(cluster.log_text(2).contains("Input/output error"));
    cluster.restart(2);
    cluster.await_whole().await;
    cluster.run("purge --wait").await.text();
}
