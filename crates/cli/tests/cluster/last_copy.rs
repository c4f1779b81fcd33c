//! When several disks are in doubt at once, whatever they hold survives, and `recover` uses it.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use flotilla_control::{RecoverError, Recovery, stored_map};
use flotilla_disk::RealDisk;
use flotilla_multiraft::{Kept, Remnant};
use flotilla_security::Dialer;
use flotilla_types::{Epoch, ShardId};
use rustix::process::Signal;

use crate::harness::{Cluster, Load, append, eventually, read_all};

async fn await_leaderless(cluster: &Cluster, shards: u32) {
    eventually("all are up, and none leads", async || {
        let status = cluster.status().await;
        status.leaderless == shards && status.nodes.iter().all(|node| node.up)
    })
    .await;
}

pub async fn await_new_incarnation(cluster: &Cluster, node: usize) {
    eventually("the node has a new incarnation", async || {
        let log = cluster.log_text(node);
        log.rsplit_once("cannot be trusted").is_some_and(|(_, since)| since.contains("recovered"))
    })
    .await;
}

#[tokio::test]
async fn nine_nodes_restored_from_snapshots_of_different_moments_keep_what_they_held() {
    let mut cluster = Cluster::stopped(9, "log_cap = '64 MiB'\ncheckpoint_bytes = '256 KiB'");
    cluster.found(9, 64).await;
    let load = Load::start(&cluster, 200).await;
    load.progress(20).await;
    let before = load.stop().await;

    let load = Load::start(&cluster, 200).await;
    for node in cluster.nodes() {
        load.progress(3).await;
        cluster.signal(node, Signal::STOP);
        cluster.shell(&format!("cp -a node-{node} copy-{node}")).await;
        cluster.signal(node, Signal::CONT);
    }
    let later = load.stop().await;
    cluster.kill(cluster.nodes());
    cluster.shell("for n in 0 1 2 3 4 5 6 7 8; do rm -r node-$n; mv copy-$n node-$n; done").await;
    cluster.restart_all();
    // Each of the first two is older than its neighbours, whichever those are.
    await_new_incarnation(&cluster, 0).await;
    await_new_incarnation(&cluster, 1).await;
    eventually("every node has met its neighbours", async || {
        let plan = cluster.run("recover --dry-run --json").await;
        plan.status == Some(0) && plan.json()["rescued"].as_array().unwrap().len() == 64 + 1
    })
    .await;
    cluster.run("get room-0 key --timeout 1s").await.fails(1, "");

    // A node may still be starting its new incarnation, and it is safe to try again.
    eventually("every shard is recovered", async || {
        let outcome = cluster.run("recover --accept-data-loss --timeout 10s").await;
        let has_run = outcome.status == Some(0);
        assert!(!has_run || outcome.stdout.contains(" 0 lose everything"), "{outcome:?}");
        has_run && cluster.status().await.leaderless == 0
    })
    .await;
    cluster.await_whole().await;
    let client = cluster.client().await;
    for (room, (before, later)) in before.0.iter().zip(&later.0).enumerate() {
        let found = read_all(&client, &format!("room-{room}")).await;
        // The newest of three snapshots is at least the third taken.
        assert!(found.len() >= before.len() + 9, "room-{room} has {} records", found.len());
        assert!([&before[..], later].concat().starts_with(&found), "room-{room} has other records");
    }
}

/// Damages `text` wherever a file in `folder` holds it.
pub fn overwrite(folder: &Path, text: &[u8]) {
    for entry in fs::read_dir(folder).unwrap() {
        let path = entry.unwrap().path();
        let file = fs::File::options().write(true).open(&path).unwrap();
        for (at, window) in (0..).zip(fs::read(&path).unwrap().windows(text.len())) {
            if window == text {
                file.write_all_at(b"?", at).unwrap();
            }
        }
    }
}

#[tokio::test]
async fn the_last_copy_is_recovered_from_before_the_damage_in_its_wal() {
    let mut cluster = Cluster::start().await;
    let load = Load::start(&cluster, 200).await;
    load.progress(10).await;
    cluster.kill([1]);
    load.progress(2).await;
    let before = load.stop().await;
    cluster.run("put lobby topic where-the-damage-is").await.text();
    cluster.run("put lobby topic after-the-damage").await.text();
    cluster.kill([0, 2]);

    overwrite(&cluster.data_dir(0).join("wal"), b"where-the-damage-is");
    cluster.wipe(1);
    cluster.wipe(2);
    cluster.restart_all();
    await_new_incarnation(&cluster, 0).await;
    // A second loss of its identity costs it nothing more.
    cluster.kill([0]);
    cluster.shell("rm node-0/identity").await;
    cluster.restart(0);
    await_leaderless(&cluster, 8).await;
    assert!(cluster.run("status").await.text().contains("9 replicas in quarantine"));

    let report = cluster.run("recover --accept-data-loss").await.text();
    assert!(report.contains(" 0 lose everything"), "{report}");
    assert!(report.contains("node 1 has files that could not be read"), "{report}");
    cluster.await_whole().await;
    before.verify(&cluster).await;
}

#[tokio::test]
async fn the_last_copy_keeps_what_other_shards_wrote_after_the_damage_in_its_wal() {
    let mut cluster = Cluster::start().await;
    cluster.kill([1]);
    let client = cluster.client().await;
    let rooms: Vec<_> = (0..32).map(|number| format!("room-{number}")).collect();
    for record in ["before", "after"] {
        for room in &rooms {
            client.write(append(room, record)).await.unwrap();
        }
        if record == "before" {
            cluster.run("put lobby topic where-the-damage-is").await.text();
        }
    }
    cluster.kill([0, 2]);
    overwrite(&cluster.data_dir(0).join("wal"), b"where-the-damage-is");
    cluster.wipe(1);
    cluster.wipe(2);
    cluster.restart_all();
    await_new_incarnation(&cluster, 0).await;
    await_leaderless(&cluster, 8).await;

    cluster.run("recover --accept-data-loss").await.text();
    let (client, mut whole) = (cluster.client().await, 0);
    for room in &rooms {
        let records = read_all(&client, room).await;
        assert_eq!(records[0].value, "before");
        whole += records.len() - 1;
    }
    // Which shards shared that batch, or changed leader just then, is up to chance.
    assert!(whole > 0, "every shard stopped at the damage");
}

/// Writes past the damage cannot be applied without the one in it, so they are saved in a file.
#[tokio::test]
async fn the_last_copy_keeps_an_unbroken_history_up_to_the_damage_in_its_wal_and_says_so() {
    let mut cluster = Cluster::with_config("checkpoint_interval = '1h'").await;
    cluster.kill([1]);
    cluster.run("put lobby topic before-the-damage").await.text();
    cluster.run("put lobby topic where-the-damage-is").await.text();
    cluster.run("put lobby later after-the-damage").await.text();
    cluster.kill([0, 2]);
    overwrite(&cluster.data_dir(0).join("wal"), b"where-the-damage-is");
    cluster.wipe(1);
    cluster.wipe(2);
    cluster.restart_all();
    await_new_incarnation(&cluster, 0).await;
    await_leaderless(&cluster, 8).await;

    let report = cluster.run("recover --accept-data-loss").await.text();
    assert!(report.contains("carries on from node 1: writes after entry"), "{report}");
    assert!(report.contains("node 1 has files that could not be read"), "{report}");
    assert_eq!(cluster.run("get lobby topic").await.text().trim(), "before-the-damage");
    cluster.run("get lobby later").await.fails(3, "no such key");
    let (_, file) = report.split_once("they are saved in ").expect(&report);
    let saved = fs::read_to_string(file.lines().next().unwrap()).unwrap();
    let [line] = Vec::from_iter(saved.lines())[..] else { panic!("not one write: {saved}") };
    let steps =
        serde_json::json!([{ "step": "put", "name": "later", "value": "after-the-damage" }]);
    assert_eq!(serde_json::from_str::<serde_json::Value>(line).unwrap()["steps"], steps);
}

#[tokio::test]
async fn two_damaged_replicas_are_fenced_and_their_shard_carries_on_from_a_quarantined_copy() {
    recover_from_a_quarantined_copy_beside_two_damaged_ones(0).await;
}

#[tokio::test]
async fn a_quarantined_copy_takes_what_two_damaged_replicas_logged_in_its_absence() {
    recover_from_a_quarantined_copy_beside_two_damaged_ones(20).await;
}

#[tokio::test]
async fn damaged_replicas_keep_what_a_quarantined_copy_lacks_through_a_restart_in_mid_recovery() {
    let (mut cluster, _) = quarantine_a_copy_beside_two_damaged_ones(20).await;
    let plan = async |cluster: &Cluster| {
        Recovery::plan(&Dialer::default(), &cluster.addrs(), Default::default()).await
    };
    let lenders = async |cluster: &Cluster| {
        cluster.run("get lobby topic --timeout 1s").await;
        let plan = plan(cluster).await.ok();
        plan.and_then(|mut it| it.lenders.remove(&ShardId(0))).unwrap_or_default()
    };
    let are_kept = |lenders: Vec<Remnant>| {
        lenders.len() == 2 && lenders.iter().all(|it| it.kept == Kept::Durably)
    };
    eventually("both are damaged", async || lenders(&cluster).await.len() == 2).await;
    let outcome = plan(&cluster).await.unwrap().carry_out(Epoch(0), Duration::ZERO).await;
    assert!(matches!(outcome, Err(RecoverError::Interrupted(_))), "{outcome:?}");
    eventually("both keep their logs", async || are_kept(lenders(&cluster).await)).await;

    cluster.kill([0, 1]);
    [0, 1].into_iter().for_each(|node| cluster.restart(node));
    eventually("both still do", async || are_kept(lenders(&cluster).await)).await;
}

/// The quarantined copy has `missed` so many large records. Also returns the value that is damaged.
async fn quarantine_a_copy_beside_two_damaged_ones(missed: usize) -> (Cluster, String) {
    let mut cluster = Cluster::stopped(3, "checkpoint_bytes = '256 KiB'");
    cluster.found(3, 1).await;
    // Nothing that compression could shorten.
    let scramble = |n: u64| format!("{:016x}", n.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let value: String = (1..100).map(scramble).collect();
    cluster.run(&format!("put lobby topic {value}")).await.text();
    let client = cluster.client().await;
    for node in cluster.nodes() {
        let checkpoints = async || cluster.metric(node, "flotilla_checkpoints_total").await;
        let before = checkpoints().await;
        while checkpoints().await < before + 2 {
            client.write(append("filler", vec![0; 100_000])).await.unwrap();
        }
    }
    cluster.kill([2]);
    for _ in 0..missed {
        client.write(append("missed", vec![0; 100_000])).await.unwrap();
    }
    cluster.kill([0, 1]);
    for node in [0, 1] {
        overwrite(&cluster.data_dir(node).join("state"), &value.as_bytes()[800..812]);
    }
    cluster.shell("rm node-2/identity").await;
    cluster.restart_all();
    await_new_incarnation(&cluster, 2).await;
    (cluster, value)
}

async fn recover_from_a_quarantined_copy_beside_two_damaged_ones(missed: usize) {
    let (cluster, value) = quarantine_a_copy_beside_two_damaged_ones(missed).await;
    eventually("the shard is rescued", async || {
        cluster.run("get lobby topic --timeout 1s").await;
        let outcome = cluster.run("recover --accept-data-loss --timeout 10s").await;
        outcome.stdout.contains("shard 0 carries on from node 3")
    })
    .await;
    cluster.await_whole().await;
    assert_eq!(cluster.run("get lobby topic").await.text().trim(), value);
    assert_eq!(read_all(&cluster.client().await, "missed").await.len(), missed);
}

#[tokio::test]
async fn files_that_cannot_be_read_are_kept_once_recover_has_gone_on_without_them() {
    let mut cluster = Cluster::with_config("checkpoint_bytes = '256 KiB'").await;
    let load = Load::start(&cluster, 2000).await;
    load.progress(20).await;
    load.stop().await;
    cluster.kill(cluster.nodes());
    cluster.shell("rm node-0/state/root-?; rm -r node-1 node-2").await;
    cluster.restart_all();
    await_leaderless(&cluster, 8).await;

    cluster.run("recover --accept-data-loss").await.text();
    cluster.await_whole().await;
    let is_kept = async || cluster.log_text(0).contains("are kept until you delete them");
    eventually("the node is whole, and keeps its files", is_kept).await;
    cluster.shell("ls node-0/set-aside/*/*.heap > /dev/null").await;
}

#[tokio::test]
async fn a_node_that_alone_had_a_newer_map_takes_up_that_of_the_recovered_directory() {
    let mut cluster = Cluster::stopped(6, "");
    cluster.found(5, 8).await;
    let map_of = |cluster: &Cluster, node| {
        stored_map(&RealDisk::new(cluster.data_dir(node)).unwrap()).unwrap().unwrap()
    };
    let directory = map_of(&cluster, 0).replicas(ShardId::DIRECTORY).to_vec();
    let (holders, others): (Vec<_>, Vec<_>) =
        (0..5).partition(|&node| directory.iter().any(|id| id.0 as usize == node + 1));
    let ([a, b, survivor], [absent, other]) =
        (holders.try_into().unwrap(), others.try_into().unwrap());

    cluster.kill([survivor, other]);
    cluster.restart(5);
    eventually("a join is heard of", async || map_of(&cluster, absent).nodes().len() == 6).await;
    cluster.kill([a, b, absent, 5]);
    cluster.restart(survivor);
    cluster.restart(other);
    let recover = format!("recover --lost {},{} --accept-data-loss", a + 1, b + 1);
    let awaited = format!("waits for nodes [{}]", absent + 1);
    eventually("it is refused", async || cluster.run(&recover).await.stderr.contains(&awaited))
        .await;

    [absent, 5].into_iter().for_each(|node| cluster.restart(node));
    crate::recover::recover_without(&cluster, &[a, b]).await;
    assert_eq!(map_of(&cluster, survivor).nodes().len(), 6, "the join was undone");
    eventually("there is one map", async || map_of(&cluster, absent) == map_of(&cluster, survivor))
        .await;
}
