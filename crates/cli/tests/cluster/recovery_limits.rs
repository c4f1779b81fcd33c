//! What `recover` promises in the hardest cases. Each marked test has an entry in docs/known-issues/recovery.md.

use std::time::Duration;

use flotilla_known_issue::known_issue;
use flotilla_types::{Error, LogRange};
use rand::RngExt;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Cluster, eventually, run};
use crate::recover::recover_without;

async fn one_shard(config: &str) -> Cluster {
    let mut cluster = Cluster::stopped(3, config);
    cluster.found(3, 1).await;
    cluster.run("put room key old").await.text();
    cluster
}

async fn recover_in_the_end(cluster: &Cluster, flags: &str) {
    let line = format!("recover --accept-data-loss --timeout 5s{flags}");
    eventually("it is recovered", async || {
        cluster.run(&line).await.status == Some(0) && cluster.status().await.leaderless == 0
    })
    .await;
}

/// Only the survivor has logged `unseen`. Returns the version that the lost nodes gave to `seen`.
async fn recover_with_a_tail(unseen: &str, seen: &str) -> (Cluster, u64) {
    let mut cluster = one_shard("").await;
    let leader = cluster.leader_of("room").await;
    let others = [1, 2].map(|step| (leader + step) % 3);
    others.into_iter().for_each(|node| cluster.signal(node, Signal::STOP));
    run(&format!("batch room {unseen} --timeout 1s --addr {}", cluster.addr(leader))).await;
    cluster.kill(0..3);
    others.into_iter().for_each(|node| cluster.restart(node));
    let written = cluster.run(&format!("batch room {seen} --json")).await.json();
    cluster.kill(others);
    cluster.restart(leader);
    recover_without(&cluster, &others).await;
    (cluster, written["effects"][0]["version"].as_u64().unwrap())
}

#[tokio::test]
async fn a_write_that_only_the_survivor_logged_gets_no_version_that_another_was_given() {
    let (cluster, version) = recover_with_a_tail("put key bob", "put key ann").await;
    let guarded = cluster.run(&format!("put room key again --if-version {version}")).await;
    assert_ne!(guarded.status, Some(0), "a stale guard passed");
}

/// Neither disk has heard that it was committed.
#[tokio::test]
async fn a_write_that_two_surviving_disks_hold_keeps_its_version() {
    let mut cluster = one_shard("").await;
    cluster.cut_power([2]);
    let version = cluster.client().await.put("room", "key", "new").await.unwrap();
    cluster.cut_power([0, 1]);
    [0, 1].into_iter().for_each(|node| cluster.restart(node));
    recover_without(&cluster, &[2]).await;
    cluster.run(&format!("put room key again --if-version {version}")).await.text();
}

/// On a busy machine the leader may miss its followers before it has logged the first write.
#[tokio::test]
async fn a_record_that_only_the_survivor_logged_gets_no_position_that_another_was_given() {
    let (cluster, position) = recover_with_a_tail("append log bob", "append log ann").await;
    let guarded =
        cluster.run(&format!("batch room if-ends-at log {position} append log again")).await;
    assert_ne!(guarded.status, Some(0), "a stale guard passed");

    let client = cluster.client().await;
    let read = async |from| client.read("room", "log", LogRange::From(from), 0).await;
    let bobs = read(0).await.unwrap().records;
    let onward = match read(position + 1).await {
        Err(Error::ForeignPosition { resume_from }) => read(resume_from).await,
        taken => taken,
    };
    assert_eq!(onward.unwrap().records, bobs, "a cursor passed over a record");
}

/// The third node has acknowledged two writes, with a checkpoint between. On a busy machine it may have caught up.
async fn lose_all_but_a_log_only_voter() -> Cluster {
    let mut cluster = one_shard("catch_up_rate = '1 MiB'\ncheckpoint_interval = '2s'").await;
    // So that the survivor must acknowledge the old value.
    cluster.kill([1]);
    cluster.run("put room key old").await.text();
    cluster.restart(1);
    cluster.await_whole().await;
    cluster.stop(2).await;
    let client = cluster.client().await;
    for key in 0..100 {
        let mut value = vec![0u8; 300_000];
        rand::rng().fill(&mut value[..]);
        client.put("ballast", key.to_string(), value).await.unwrap();
    }
    cluster.kill([1]);
    cluster.restart(2);
    cluster.run("batch room if-exists key append log first").await.text();
    tokio::time::sleep(Duration::from_secs(3)).await;
    cluster.run("put room key new").await.text();
    cluster.kill([0]);
    cluster
}

#[tokio::test]
async fn writes_that_the_survivor_cannot_apply_are_saved_before_it_goes_on() {
    let cluster = lose_all_but_a_log_only_voter().await;
    let dry_run = async || cluster.run("recover --lost 1,2 --dry-run --json").await;
    eventually("they are missed", async || dry_run().await.status == Some(0)).await;
    if dry_run().await.json()["rescued"][0]["passed_over"].is_null() {
        recover_without(&cluster, &[0, 1]).await;
        return assert_eq!(cluster.run("get room key").await.text().trim(), "new");
    }
    let recover = "recover --lost 1,2 --accept-data-loss --json";
    cluster.run(&format!("{recover} --save-to absent")).await.fails(1, "could not be saved");
    assert_eq!(cluster.status().await.leaderless, 1);

    let report = cluster.run(recover).await.json();
    let text = std::fs::read_to_string(report["unapplied"][0]["file"].as_str().unwrap()).unwrap();
    let writes = text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let mut writes =
        Vec::from_iter(writes.map(|it| json!([it["partition"], it["guards"], it["steps"]])));
    // A retry is an entry too.
    writes.dedup();
    let first = json!(["room", [{"step": "if-exists", "name": "key"}], [{"step": "append", "name": "log", "value": "first"}]]);
    let second = json!(["room", [], [{"step": "put", "name": "key", "value": "new"}]]);
    assert!(writes.ends_with(&[first, second]), "{}", writes.len());
}

#[tokio::test]
#[known_issue("log-only-survivor", fails_with = "left: \"old\"", sometimes)]
async fn a_survivor_that_was_catching_up_keeps_the_writes_that_it_acknowledged() {
    let cluster = lose_all_but_a_log_only_voter().await;
    recover_in_the_end(&cluster, " --lost 1,2").await;
    assert_eq!(cluster.run("get room key").await.text().trim(), "new");
}

#[tokio::test]
async fn a_cluster_whose_every_node_went_back_hands_out_no_version_twice() {
    go_back_without_recover("").await;
}

#[tokio::test]
async fn a_cluster_that_went_back_with_its_stamps_hands_out_no_version_twice() {
    go_back_without_recover("stamp_dir = 'stamps'").await;
}

async fn go_back_without_recover(config: &str) {
    let mut cluster = one_shard(config).await;
    // So that nothing on the disks calls for a skip.
    cluster.await_proved().await;
    cluster.kill(0..3);
    cluster.shell("mkdir -p stamps; cp -a stamps copied-stamps").await;
    cluster.shell("for n in 0 1 2; do cp -a node-$n copy-$n; done").await;
    cluster.restart_all();
    let first = cluster.client().await.put("room", "key", "ann").await.unwrap();
    cluster.cut_power(0..3);
    cluster.shell("rm -r stamps; mv copied-stamps stamps").await;
    cluster.shell("for n in 0 1 2; do rm -r node-$n; mv copy-$n node-$n; done").await;
    cluster.restart_all();
    let client = cluster.client().await;
    let bobs = client.append("room", "log", "bob").await.unwrap();
    let second = client.put("room", "key", "bob").await.unwrap();
    assert!(![bobs, second].contains(&first), "version {first} was handed out again");
    // Either history may have skipped further.
    match client.read("room", "log", LogRange::From(first + 1), 0).await {
        Err(Error::ForeignPosition { resume_from }) => assert!(resume_from <= bobs),
        page => assert_eq!(page.unwrap().records.len(), 1, "a cursor passed over a record"),
    }
}
