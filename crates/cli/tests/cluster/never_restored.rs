//! With `disk_never_restored`, a rebooted node vouches for itself, wherever an operator's vouch would be taken.

use flotilla_known_issue::known_issue;
use flotilla_proto::v1::NodeStatus;

use crate::harness::{Cluster, eventually};
use crate::reboots::assert_resumes_in_time;

const SETTING: &str = "disk_never_restored = true";
const VOUCHES: &str = "counts on the word of `disk_never_restored`";

async fn await_declared(cluster: &Cluster) {
    let is_declared = |it: &NodeStatus| it.safeguards.is_some_and(|it| it.disk_never_restored);
    eventually("it is in force", async || cluster.status().await.nodes.iter().all(is_declared))
        .await;
}

async fn declared() -> Cluster {
    let cluster = Cluster::with_config(SETTING).await;
    cluster.run("put lobby topic news").await.text();
    await_declared(&cluster).await;
    cluster
}

async fn assert_waits(cluster: &Cluster, node: usize, reason: &str) {
    eventually("it says why it waits", async || cluster.log_text(node).contains(reason)).await;
    cluster.run("get lobby topic --timeout 2s").await.fails(1, "flotilla vouch");
}

#[tokio::test]
async fn two_declared_nodes_resume_after_a_power_loss_on_all_and_their_numbers_skip() {
    let mut cluster = declared().await;
    assert!(cluster.run("status").await.text().contains("or for a person: none;"));
    let before = cluster.client().await.append("lobby", "messages", "before").await.unwrap();
    for running in [0..3, 0..2] {
        cluster.cut_power(running);
        (0..2).for_each(|node| cluster.restart(node));
        assert_resumes_in_time(&cluster).await;
    }
    let after = cluster.client().await.append("lobby", "messages", "after").await.unwrap();
    assert!(after > before + 1_000_000, "{before} and {after}");
}

#[tokio::test]
async fn a_declared_node_whose_peers_are_up_is_confirmed_by_them() {
    let mut cluster = declared().await;
    cluster.cut_power([0]);
    cluster.restart(0);
    cluster.await_whole().await;
    cluster.await_proved().await;
    assert!(!cluster.log_text(0).contains(VOUCHES));
}

#[tokio::test]
async fn a_setting_that_is_first_seen_after_the_reboot_counts_for_nothing() {
    let mut cluster = Cluster::start().await;
    assert!(cluster.run("status").await.text().contains("or for a person: all;"));
    cluster.cut_power(0..3);
    cluster.configure(SETTING);
    (0..2).for_each(|node| cluster.restart(node));
    assert_waits(&cluster, 0, "has not been recorded").await;
    cluster.restart(2);
    await_declared(&cluster).await;
}

#[tokio::test]
async fn a_declaration_is_void_for_a_disk_at_another_path() {
    let mut cluster = declared().await;
    cluster.cut_power(0..3);
    cluster.shell("cp -a node-0 node-7").await;
    cluster.restart_on(0, 7);
    cluster.restart(1);
    assert_waits(&cluster, 0, "has not been recorded").await;
}

#[tokio::test]
async fn a_declared_node_that_may_have_left_a_stamp_behind_waits() {
    let mut cluster = declared().await;
    cluster.cut_power(0..3);
    cluster.shell("echo garbled > node-0/stamp-places").await;
    (0..2).for_each(|node| cluster.restart(node));
    assert_waits(&cluster, 0, "it may have left a stamp").await;
}

#[tokio::test]
async fn a_declared_node_that_knows_its_disk_to_be_old_loses_no_write() {
    let mut cluster = declared().await;
    cluster.kill([1, 2]);
    cluster.shell("cp -a node-1 copy").await;
    cluster.restart(1);
    cluster.run("put lobby topic later").await.text();
    cluster.kill([0, 1]);
    cluster.shell("rm -r node-1; mv copy node-1").await;
    (1..3).for_each(|node| cluster.restart(node));

    let is_restored = |it: &NodeStatus| it.restored && it.waits_for == [1];
    eventually("it waits", async || cluster.status().await.nodes.iter().any(is_restored)).await;
    assert_eq!(cluster.run("get lobby topic --timeout 4s").await.status, Some(1));
    assert!(!cluster.log_text(1).contains(VOUCHES));
    cluster.restart(0);
    assert_eq!(cluster.run("get lobby topic").await.text().trim(), "later");
}

#[tokio::test]
async fn a_declared_node_whose_last_write_is_damaged_waits_and_loses_nothing() {
    damage_the_last_write(|group| [2000, 6000].into_iter().for_each(|at| group[at] ^= 1)).await;
}

#[tokio::test]
async fn a_declared_node_waits_even_if_the_damage_has_hit_that_writes_header() {
    damage_the_last_write(|group| [3, 6000].into_iter().for_each(|at| group[at] ^= 1)).await;
}

/// That looks just like a write that was never begun, as it does on a disk that lies about its syncs.
#[tokio::test]
#[known_issue("false-vouch", fails_with = "it was served")]
async fn a_declared_node_waits_even_if_the_first_pages_of_that_write_are_blank() {
    damage_the_last_write(|group| group[..8192].fill(0)).await;
}

/// `damage` is given node 1's log from the start of an acknowledged write, which only node 0 has too.
async fn damage_the_last_write(damage: impl Fn(&mut [u8])) {
    let mut cluster = declared().await;
    cluster.kill([2]);
    cluster.run("put lobby other key").await.text();
    // The stamp in the data directory is never synced, so a power loss takes its last changes.
    cluster.shell("cp node-1/stamp stamp-before").await;
    let later = "later-".repeat(2000);
    cluster.client().await.put("lobby", "topic", later.clone()).await.unwrap();
    cluster.cut_power([1, 0]);
    cluster.shell("cp stamp-before node-1/stamp").await;
    let mut copies = 0;
    for segment in std::fs::read_dir(cluster.data_dir(1).join("wal")).unwrap() {
        let path = segment.unwrap().path();
        let mut bytes = std::fs::read(&path).unwrap();
        if let Some(at) = bytes.windows(later.len()).position(|it| it == later.as_bytes()) {
            damage(&mut bytes[at / 4096 * 4096..]);
            std::fs::write(&path, bytes).unwrap();
            copies += 1;
        }
    }
    assert_eq!(copies, 1);

    // The first start wipes the damaged write, so the second must go by what that one found.
    cluster.restart(2);
    for _ in 0..2 {
        cluster.restart(1);
        eventually("it runs", async || {
            cluster.status().await.nodes.iter().filter(|it| it.up).count() == 2
        })
        .await;
        let read = cluster.run("get lobby topic --timeout 4s").await;
        assert_eq!(read.status, Some(1), "it was served: {read:?}");
        cluster.cut_power([1]);
    }
    assert!(!cluster.log_text(1).contains(VOUCHES));
    (0..2).for_each(|node| cluster.restart(node));
    assert_eq!(cluster.run("get lobby topic").await.text().trim(), later);
}
