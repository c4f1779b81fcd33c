//! A cluster is upgraded one node at a time, and can go back until that is finalized.
//!
//! The successor is this binary, rehearsing. `make check-upgrade` runs the same tests against a build whose
//! format really adds a command, a log record and a message.

use std::fs;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use flotilla_client::{Client, Followed, LogRange, Options, Record};
use rustix::process::Signal;

use crate::harness::{Acknowledged, Cluster, eventually, run, undated};
use crate::upgrades::survey;

const ROOMS: usize = 16;

/// Writes, reads and follows until `stopping`. Nothing is tried again on the client's behalf.
async fn chat(
    client: &Client,
    room: usize,
    writes: &AtomicUsize,
    stopping: &AtomicBool,
) -> Vec<Record> {
    let (room, mut records) = (format!("room-{room}"), Vec::new());
    let mut follower = client.follow(room.clone(), "messages", 0);
    while !stopping.load(Relaxed) {
        let value = writes.fetch_add(1, Relaxed).to_string();
        let position = client.append(room.clone(), "messages", value.clone()).await.unwrap();
        let latest = client.read(room.clone(), "messages", LogRange::LATEST, 1).await.unwrap();
        assert_eq!(undated(latest.records.clone()), [Record::undated(position, value.into())]);
        assert_eq!(follower.next().await.unwrap(), Followed::Record(latest.records[0].clone()));
        records.extend(latest.records);
    }
    records
}

/// Waits until every node has led a whole scrub, and checks that none has found a difference.
async fn scrubs_agree(cluster: &Cluster) {
    let scrubs = |node| cluster.metric(node, "flotilla_scrubs_total");
    let before = futures::future::join_all(cluster.nodes().map(scrubs)).await;
    for node in cluster.nodes() {
        eventually("it scrubs", async || scrubs(node).await >= before[node] + 2).await;
        assert_eq!(cluster.metric(node, "flotilla_scrub_mismatches_total").await, 0);
        assert_eq!(cluster.metric(node, "flotilla_stopped_replicas").await, 0);
        assert_eq!(cluster.metric(node, "flotilla_bad_frames_total").await, 0);
    }
}

async fn await_format(cluster: &Cluster, format: u64) {
    for node in cluster.nodes() {
        let has_heard = async || cluster.metric(node, "flotilla_format").await == format;
        eventually("the format is in force", has_heard).await;
    }
}

async fn replace_binary(cluster: &mut Cluster, node: usize, is_successor: bool) {
    cluster.stop(node).await;
    cluster.set_successor(node, is_successor);
    cluster.restart(node);
    cluster.await_whole().await;
}

/// Takes a cluster whose format is `from` to the format `to`, and checks its rooms. `set_new` gives a node one of the two
/// binaries, and `after_step` runs whenever a node has been replaced, and once the upgrade has been finalized.
pub async fn roll_forward_back_and_forward(
    cluster: &mut Cluster,
    (from, to): (u64, u64),
    set_new: fn(&mut Cluster, usize, bool),
    mut after_step: impl AsyncFnMut(&Cluster),
) {
    let client = Client::connect(&cluster.addrs(), Options::default()).await.unwrap();
    let (stopping, writes) = (AtomicBool::new(false), [(); ROOMS].map(|()| AtomicUsize::new(0)));
    let progress = async || {
        let goals = writes.each_ref().map(|it| it.load(Relaxed) + 20);
        let are_met = async || writes.iter().zip(goals).all(|(it, goal)| it.load(Relaxed) >= goal);
        eventually("every room takes writes", are_met).await;
    };
    let upgrade = async {
        for (round, is_new) in [true, false, true].into_iter().enumerate() {
            for node in cluster.nodes() {
                match (round + node) % 3 {
                    0 => cluster.stop(node).await,
                    1 => cluster.cut_power([node]),
                    _ => {
                        cluster.signal(node, Signal::STOP);
                        progress().await;
                        cluster.kill([node]);
                    }
                }
                // So each binary is refilled by the other.
                if node == 0 && round > 0 {
                    cluster.wipe(node);
                }
                progress().await;
                set_new(cluster, node, is_new);
                cluster.restart(node);
                cluster.await_whole().await;
                cluster.await_proved().await;
                after_step(cluster).await;
                scrubs_agree(cluster).await;
            }
        }
        assert!(cluster.nodes().all(|node| !cluster.log_text(node).contains("met a new")));
        assert_eq!(cluster.run("upgrade --json").await.json()["format"], from);
        assert_eq!(cluster.run("upgrade --finalize --json").await.json()["format"], to);
        await_format(cluster, to).await;
        after_step(cluster).await;
        scrubs_agree(cluster).await;
        cluster.kill([1]);
        progress().await;
        cluster.restart(1);
        cluster.await_whole().await;
        scrubs_agree(cluster).await;
        stopping.store(true, Relaxed);
    };
    let rooms = (0..ROOMS).map(|room| chat(&client, room, &writes[room], &stopping));
    let (records, ()) = tokio::join!(futures::future::join_all(rooms), upgrade);
    Acknowledged(records).verify(cluster).await;
    for node in cluster.nodes() {
        assert!(!cluster.log_text(node).contains("cannot be trusted"), "node {node} began anew");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn going_forward_back_and_forward_again_under_load_and_faults_fails_no_request() {
    let mut cluster = Cluster::with_config("scrub_interval = '1s'").await;
    roll_forward_back_and_forward(&mut cluster, (8, 9), Cluster::set_successor, async |_| {}).await;
    if std::env::var_os("FLOTILLA_SUCCESSOR").is_some() {
        for novelty in ["command", "record", "message"] {
            assert!(cluster.log_text(1).contains(&format!("met a new {novelty}")), "no {novelty}");
        }
    }
}

#[tokio::test]
async fn a_mixed_cluster_is_founded_at_the_older_format_and_finalized_only_once_all_are_up_and_new()
{
    let mut cluster = Cluster::stopped(3, "");
    (0..2).for_each(|node| cluster.set_successor(node, true));
    cluster.restart_all();
    cluster.run_successor("init --shards 8 --nodes 3").await.text();
    cluster.await_whole().await;
    let status = cluster.run("status").await.text();
    assert!(
        status.contains("format 8 is in force")
            && status.contains("2 of 3 nodes can speak format 9"),
        "{status}"
    );
    cluster.run("upgrade --finalize").await.fails(1, "node 3 cannot speak format 9");
    cluster.stop(2).await;
    cluster.run("upgrade --finalize").await.fails(1, "there is no answer from node 3");
    cluster.set_successor(2, true);
    cluster.restart(2);
    cluster.await_whole().await;

    // The refusals have left the way back open.
    replace_binary(&mut cluster, 0, false).await;
    replace_binary(&mut cluster, 0, true).await;
    for _again in 0..2 {
        let done = cluster.run("upgrade --finalize --json").await.json();
        assert_eq!([&done["format"], &done["nodes"][0]["directory_format"]], [9, 9]);
    }
}

#[tokio::test]
async fn finalizing_ends_only_once_every_node_has_the_new_format() {
    let mut cluster = Cluster::stopped(5, "");
    (1..5).for_each(|node| cluster.set_successor(node, true));
    cluster.found(5, 8).await;
    replace_binary(&mut cluster, 0, true).await;
    let before = cluster.status().await.map_version;
    assert_eq!(cluster.admin().finalize_upgrade().await.unwrap(), 9);
    let nodes = cluster.status().await.nodes;
    let unaware = nodes.iter().filter(|it| it.up && it.map_version <= before).count();
    assert_eq!(unaware, 0, "nodes have yet to hear of it");
}

#[tokio::test]
async fn finalizing_is_refused_while_the_only_upgraded_node_is_down() {
    let mut cluster = Cluster::stopped(3, "");
    cluster.set_successor(2, true);
    cluster.found(3, 1).await;
    cluster.kill([2]);
    cluster.run("upgrade --finalize").await.fails(1, "there is no answer from node 3");
}

#[tokio::test]
async fn a_binary_that_is_too_old_for_its_directory_or_its_cluster_says_so_and_harms_nothing() {
    let mut cluster = Cluster::stopped(3, "");
    cluster.nodes().for_each(|node| cluster.set_successor(node, true));
    cluster.found(3, 8).await;
    cluster.run("put lobby topic Boats").await.text();
    cluster.stop(0).await;
    cluster.shell("cp -a node-0 before").await;
    cluster.restart(0);
    cluster.await_whole().await;
    cluster.run("upgrade --finalize").await.text();
    await_format(&cluster, 9).await;

    cluster.stop(0).await;
    cluster.set_successor(0, false);
    let directory = cluster.data_dir(0);
    // Either file is enough.
    for damaged in ["membership", "identity"].map(|name| directory.join(name)) {
        let intact = fs::read(&damaged).unwrap();
        fs::write(&damaged, "damaged").unwrap();
        let before = survey(&directory);
        cluster.try_node(0, 0).await.fails(1, "it has format 9");
        assert!(before == survey(&directory), "the directory was touched");
        fs::write(&damaged, intact).unwrap();
    }
    for swap in ["mv node-0 after", "rm -r node-0 && mv before node-0"] {
        cluster.shell(swap).await;
        let complaint = "upgraded to format 9, and this binary speaks only up to 8";
        cluster.try_node(0, 0).await.fails(1, complaint);
    }

    // An emptied node is marked as it joins.
    cluster.wipe(0);
    cluster.set_successor(0, true);
    cluster.restart(0);
    cluster.await_whole().await;
    assert_eq!(cluster.status().await.nodes[0].directory_format, 9);
    assert_eq!(cluster.run("get lobby topic").await.text(), "Boats");

    // A new incarnation keeps the mark, even with no map and nobody to give it one.
    cluster.kill(0..3);
    cluster.shell("cd node-0 && mv identity identity.condemned && rm membership").await;
    cluster.restart(0);
    eventually("it listens", async || !cluster.http_get(0, "/healthz").await.is_empty()).await;
    cluster.kill([0]);
    cluster.set_successor(0, false);
    cluster.try_node(0, 0).await.fails(1, "it has format 9");
}

#[tokio::test]
async fn the_command_the_status_and_a_metric_name_the_same_release_and_commit() {
    let mut cluster = Cluster::stopped(1, "");
    cluster.found(1, 1).await;
    let node = cluster.status().await.nodes.remove(0);
    let (release, commit) = (env!("CARGO_PKG_VERSION"), env!("COMMIT"));
    assert_eq!([&*node.release, &node.commit], [release, commit]);
    assert_eq!(run("--version").await.text(), format!("flotilla {release} ({commit})\n"));
    assert!(cluster.run("status").await.text().contains(&format!("release {release} ({commit})")));
    let metric = format!("flotilla_build_info{{release=\"{release}\",commit=\"{commit}\"}}");
    assert_eq!(cluster.metric(0, &metric).await, 1);
}
