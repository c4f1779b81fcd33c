//! With `disk_never_restored`, a rebooted node vouches for itself, wherever an operator's vouch would be taken.

use std::collections::BTreeSet;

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

fn flip_two_bits(group: &mut [u8]) {
    [2000, 6000].into_iter().for_each(|at| group[at] ^= 1);
}

fn blank_two_pages(group: &mut [u8]) {
    group[..8192].fill(0);
}

#[tokio::test]
async fn a_declared_node_whose_last_write_is_damaged_waits_and_loses_nothing() {
    waits_after(flip_two_bits, "true").await;
}

#[tokio::test]
async fn a_declared_node_waits_even_if_the_damage_has_hit_that_writes_header() {
    waits_after(|group| [3, 6000].into_iter().for_each(|at| group[at] ^= 1), "true").await;
}

#[tokio::test]
async fn a_declared_node_waits_even_if_the_first_pages_of_that_write_are_blank() {
    waits_after(blank_two_pages, "true").await;
}

/// What is left of the stamp agrees with what is left of the log.
#[tokio::test]
async fn a_declared_node_waits_even_if_that_writes_stamp_is_destroyed_too() {
    let blank_the_newer_page = "for page in 0 1; do \
        cmp -s -n 48 -i $((page * 4096)) stamp-before node-1/stamp || \
        dd if=/dev/zero of=node-1/stamp bs=48 count=1 seek=$((page * 4096)) oflag=seek_bytes conv=notrunc; done";
    waits_after(blank_two_pages, blank_the_newer_page).await;
}

/// As if the power had failed before the write was synced, and so before its stamp.
const TEAR: &str = "cp stamp-before node-1/stamp";

#[tokio::test]
async fn a_declared_node_does_not_wait_for_a_write_that_its_stamp_shows_was_never_acknowledged() {
    let mut cluster = declared().await;
    damage_the_last_write(&mut cluster, flip_two_bits, TEAR).await;
    (1..3).for_each(|node| cluster.restart(node));
    assert_resumes_in_time(&cluster).await;
}

#[tokio::test]
async fn an_operator_hears_of_a_torn_log_before_vouching_and_until_peers_have_confirmed_it() {
    const WARNING: &str = "node 2's log ended in part of a write";
    let mut cluster = Cluster::start().await;
    damage_the_last_write(&mut cluster, flip_two_bits, TEAR).await;
    cluster.restart(2);
    let warns = async |cluster: &Cluster| cluster.run("status").await.stdout.contains(WARNING);
    // The first start wipes the damaged write, so the second must go by what that one found.
    for _ in 0..2 {
        cluster.restart(1);
        eventually("status warns", async || warns(&cluster).await).await;
        cluster.run("vouch 2").await.fails(2, WARNING);
        cluster.cut_power([1]);
    }
    (0..2).for_each(|node| cluster.restart(node));
    eventually("it is forgotten", async || !cluster.data_dir(1).join("torn-log").exists()).await;
    assert!(!warns(&cluster).await);
}

fn later() -> String {
    "later-".repeat(2000)
}

/// `damage` is given node 1's log from the start of its last write, which only node 0 has too.
/// The command `on_stamp` finds node 1's stamp from before that write in `stamp-before`.
async fn damage_the_last_write(cluster: &mut Cluster, damage: fn(&mut [u8]), on_stamp: &str) {
    cluster.kill([2]);
    cluster.run("put lobby other key").await.text();
    cluster.shell("cp node-1/stamp stamp-before").await;
    let later = later();
    cluster.client().await.put("lobby", "topic", later.clone()).await.unwrap();
    cluster.cut_power([1, 0]);
    cluster.shell(on_stamp).await;
    let segments = std::fs::read_dir(cluster.data_dir(1).join("wal")).unwrap();
    let mut copies = 0;
    for path in BTreeSet::from_iter(segments.map(|it| it.unwrap().path())) {
        let mut bytes = std::fs::read(&path).unwrap();
        // The node may have logged a little more before it was killed. That goes too, with its parity.
        if let Some(at) = bytes.windows(later.len()).position(|it| it == later.as_bytes()) {
            bytes[(at + later.len()).next_multiple_of(4096)..].fill(0);
            bytes[4096..3 * 4096].fill(0);
            damage(&mut bytes[at / 4096 * 4096..]);
            copies += 1;
        } else if copies > 0 {
            bytes.iter_mut().skip(4096).for_each(|it| *it = 0);
        }
        std::fs::write(&path, bytes).unwrap();
    }
    assert_eq!(copies, 1);
}

async fn waits_after(damage: fn(&mut [u8]), on_stamp: &str) {
    let mut cluster = declared().await;
    damage_the_last_write(&mut cluster, damage, on_stamp).await;

    // The first start may mend the traces, so the second must go by what that one found.
    cluster.restart(2);
    let waits = |cluster: &Cluster| cluster.log_text(1).matches("this node waits").count();
    for _ in 0..2 {
        let earlier = waits(&cluster);
        cluster.restart(1);
        eventually("it says that it waits", async || waits(&cluster) > earlier).await;
        let read = cluster.run("get lobby topic --timeout 4s").await;
        assert_eq!(read.status, Some(1), "it was served: {read:?}");
        cluster.cut_power([1]);
    }
    assert!(!cluster.log_text(1).contains(VOUCHES));
    (0..2).for_each(|node| cluster.restart(node));
    assert_eq!(cluster.run("get lobby topic").await.text().trim(), later());
}
