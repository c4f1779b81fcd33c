//! Clusters of releases 0.1 and 0.2, whose formats this one no longer speaks, are upgraded by a full stop.
//!
//! `fixtures/make-cluster.sh` says what they hold.

use std::net::Ipv4Addr;

use flotilla_client::LogRange;
use tokio::sync::{Mutex, MutexGuard};

use crate::harness::Cluster;

/// Released builds made these, so they are never made again.
pub const CLUSTER_5: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/v5-cluster");
const CLUSTER_4: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/v4-cluster");
const HOST: Ipv4Addr = Ipv4Addr::new(127, 70, 77, 1);

/// Starts this release on a copy of it. Only one test at a time can have its addresses.
pub async fn stored_cluster(fixture: &str) -> (MutexGuard<'static, ()>, Cluster) {
    static TURN: Mutex<()> = Mutex::const_new(());
    let (turn, mut cluster) = (TURN.lock().await, Cluster::stopped(3, ""));
    cluster.set_host(HOST);
    cluster.shell(&format!("cp -r '{fixture}'/* .")).await;
    cluster.restart_all();
    cluster.await_whole().await;
    (turn, cluster)
}

async fn every_room_has(cluster: &Cluster, expected: &[&str]) {
    let client = cluster.client().await;
    for room in (0..8).map(|it| format!("room-{it}")) {
        let page = client.read(room.clone(), "messages", LogRange::From(0), 0).await.unwrap();
        assert_eq!(Vec::from_iter(page.records.iter().map(|it| &it.value)), expected, "{room}");
    }
}

/// Each node is left out in turn, so the one that was behind must have caught up.
async fn holds_everything_without_any_one_node(cluster: &mut Cluster) {
    cluster.await_proved().await;
    let client = cluster.client().await;
    for room in 0..8 {
        client.append(format!("room-{room}"), "messages", "four").await.unwrap();
    }
    for node in cluster.nodes() {
        cluster.kill([node]);
        every_room_has(cluster, &["one", "two", "three", "four"]).await;
        cluster.restart(node);
        cluster.await_whole().await;
        assert!(!cluster.log_text(node).contains("cannot be trusted"), "node {node} began anew");
    }
}

#[tokio::test]
async fn a_cluster_of_format_4_opens_whole_in_format_6_and_is_finalized() {
    let (_turn, mut cluster) = stored_cluster(CLUSTER_4).await;
    every_room_has(&cluster, &["one", "two", "three"]).await;
    assert_eq!(cluster.run("upgrade --json").await.json()["format"], 6);
    assert_eq!(cluster.run("upgrade --finalize --json").await.json()["format"], 8);
    holds_everything_without_any_one_node(&mut cluster).await;
}

#[tokio::test]
async fn a_cluster_of_format_5_opens_whole_in_format_6_and_its_cursor_goes_on_once_it_is_finalized()
{
    let (_turn, mut cluster) = stored_cluster(CLUSTER_5).await;
    every_room_has(&cluster, &["one", "two", "three"]).await;
    assert_eq!(cluster.run("upgrade --json").await.json()["format"], 6);
    holds_everything_without_any_one_node(&mut cluster).await;
    cluster.run("settle-streams --keep").await.text();
    assert_eq!(cluster.run("upgrade --finalize --json").await.json()["format"], 8);
    every_room_has(&cluster, &["one", "two", "three", "four"]).await;

    let cursor = cluster.data_dir(0).with_file_name("cursor");
    let changes =
        cluster.run(&format!("changes --once --cursor {}", cursor.display())).await.text();
    let count =
        |value: &str| changes.lines().filter(|it| it.ends_with(&format!("\t{value}"))).count();
    assert_eq!(["one", "two", "three", "four"].map(count), [0, 8, 8, 8], "{changes}");
}

#[tokio::test]
async fn the_backup_of_a_cluster_of_format_4_is_restored() {
    let cluster = crate::backup::new_cluster(1, 4).await;
    cluster.run(&format!("restore {CLUSTER_4}/backup")).await.text();
    every_room_has(&cluster, &["one", "two", "three"]).await;
}
