//! A set of disk snapshots is whole or is refused, and no shard goes on from before a move unless it is named.

use std::collections::BTreeSet;

use flotilla_types::ShardId;
use serde_json::Value;

use crate::abandoned::await_nodes;
use crate::harness::{Cluster, eventually};
use crate::last_copy::{await_new_incarnation, overwrite};
use crate::recover::{map_of, recover_naming};

fn rooms() -> impl Iterator<Item = String> {
    (0..200).map(|it| format!("room-{it}"))
}

/// Three of its `nodes` run.
async fn found_and_write(nodes: usize, shards: u32) -> Cluster {
    let mut cluster =
        Cluster::stopped(nodes, "memory = '256 MiB'\nlog_cap = '64 MiB'\nlog_segment = '1 MiB'");
    cluster.found(3, shards).await;
    let client = cluster.client().await;
    for room in rooms() {
        client.put(room, "key", "kept").await.unwrap();
    }
    cluster
}

async fn await_moves(cluster: &Cluster, nodes: usize) {
    await_nodes(cluster, nodes).await;
    let are_gone = async || {
        cluster.status().await.nodes.iter().all(|it| it.up && it.replicas == it.target_replicas)
    };
    eventually("the replicas that moved are gone", are_gone).await;
}

async fn start_and_copy_the_new_nodes(cluster: &mut Cluster) {
    for node in 3..cluster.nodes().end {
        cluster.restart(node);
        eventually("it listens", async || cluster.log_text(node).contains("listening")).await;
        cluster.shell(&format!("cp -a node-{node} copy-{node}")).await;
    }
}

async fn restore_the_copies(cluster: &mut Cluster) {
    cluster.cut_power(cluster.nodes());
    cluster.shell("for it in copy-*; do rm -r node-${it#*-}; mv $it node-${it#*-}; done").await;
    cluster.restart_all();
}

/// The new disks are from before the moves. The three old ones, which end with fewer replicas than there are shards,
/// are from after the moves and `command`.
async fn restore_snapshots_around_a_move(command: &str) -> Cluster {
    let mut cluster = found_and_write(12, 64).await;
    cluster.kill(0..3);
    start_and_copy_the_new_nodes(&mut cluster).await;
    (0..3).for_each(|node| cluster.restart(node));
    await_moves(&cluster, 12).await;
    cluster.run(command).await.text();
    restore_the_copies(&mut cluster).await;
    cluster
}

async fn recover_in_the_end(cluster: &Cluster, flags: &str) {
    let line = format!("recover --accept-data-loss --timeout 5s {flags}");
    eventually("it is recovered", async || {
        cluster.run(line.trim()).await.status == Some(0) && cluster.status().await.leaderless == 0
    })
    .await;
}

/// The shards in which a room has lost its key.
async fn shards_with_losses(cluster: &Cluster) -> BTreeSet<u64> {
    let (client, mut shards) = (cluster.client().await, BTreeSet::new());
    for room in rooms() {
        if client.get(room.clone(), "key").await.unwrap().is_none() {
            shards.insert(cluster.admin().locate(room.into()).await.unwrap().shard.into());
        }
    }
    shards
}

/// Of a dry run that every node has answered.
async fn gaps(cluster: &Cluster, flags: &str) -> Vec<Value> {
    let mut plan = Value::Null;
    eventually("every node answers", async || {
        let dry_run = cluster.run(format!("recover --dry-run --json {flags}").trim()).await;
        plan = if dry_run.status == Some(0) { dry_run.json() } else { Value::Null };
        !plan.is_null()
    })
    .await;
    plan["gaps"].as_array().unwrap().clone()
}

#[tokio::test]
async fn snapshots_from_before_and_after_a_move_keep_every_earlier_write() {
    let cluster = restore_snapshots_around_a_move("status").await;
    recover_in_the_end(&cluster, "").await;
    assert_eq!(shards_with_losses(&cluster).await, [].into());
}

#[tokio::test]
async fn snapshots_from_before_a_move_and_after_a_purge_are_refused_until_the_lost_shards_are_named()
 {
    let cluster = restore_snapshots_around_a_move("purge --wait").await;
    let epoch = map_of(&cluster, 0).epoch();
    eventually("it is refused", async || {
        let refusal = cluster.run("recover --accept-data-loss").await;
        assert_eq!(refusal.status, Some(1), "{refusal:?}");
        refusal.stderr.contains("add --accept-loss-of")
    })
    .await;
    assert_eq!(map_of(&cluster, 0).epoch(), epoch, "the refused run has begun an epoch");

    let gaps = gaps(&cluster, "").await;
    let named = BTreeSet::from_iter(gaps.iter().map(|it| it["shard"].as_u64().unwrap()));
    let flags = Vec::from_iter(named.iter().map(|it| format!("--accept-loss-of {it}")));
    let all_but_one = format!("recover --accept-data-loss {}", flags[1..].join(" "));
    assert_eq!(cluster.run(all_but_one.trim()).await.status, Some(1));
    recover_in_the_end(&cluster, &flags.join(" ")).await;
    let lost = shards_with_losses(&cluster).await;
    assert!(!lost.is_empty() && lost.is_subset(&named), "{lost:?} are lost, and {named:?} named");
}

#[tokio::test]
async fn snapshots_that_are_taken_under_a_hold_are_whole_whatever_moves_afterwards() {
    let mut cluster = found_and_write(6, 16).await;
    let ticket = cluster.run("hold").await.text();
    start_and_copy_the_new_nodes(&mut cluster).await;
    let is_put_off = async || cluster.log_text(3).contains("replicas are held for snapshots");
    eventually("a new node says why it waits", is_put_off).await;
    cluster.run("purge --wait").await.text();
    // The hold outlasts the directory's leader.
    for node in 0..3 {
        cluster.stop(node).await;
        cluster.shell(&format!("cp -a node-{node} copy-{node}")).await;
        cluster.restart(node);
        cluster.await_whole().await;
    }
    cluster.run("decommission 1").await.fails(1, "replicas are held for snapshots");
    let status = cluster.run("status").await.text();
    assert!(status.contains("3 of 3 nodes up") && status.contains("are held"), "{status}");
    cluster.run(&format!("release {}", ticket.trim())).await.text();
    cluster.run(&format!("release {}", ticket.trim())).await.fails(1, "no hold with that ticket");

    await_moves(&cluster, 6).await;
    cluster.run("purge --wait").await.text();
    restore_the_copies(&mut cluster).await;
    recover_in_the_end(&cluster, "--snapshots").await;
    assert_eq!(shards_with_losses(&cluster).await, [].into());
}

#[tokio::test]
async fn a_hold_delays_no_repair_and_its_release_then_fails() {
    let mut cluster = Cluster::stopped(4, "dead_after = '3s'");
    cluster.found(4, 8).await;
    let ticket = cluster.run("hold --json").await.json()["ticket"].take();
    cluster.kill([3]);
    eventually("its replicas are rebuilt", async || {
        let status = cluster.status().await;
        status.nodes[3].state == "dead" && status.moving + status.under_replicated == 0
    })
    .await;
    let later = cluster.run("hold --json").await.json()["ticket"].take();
    cluster.run(&format!("release {ticket}")).await.fails(1, "take them again");
    cluster.run(&format!("release {later}")).await.text();
}

/// Returns a room, its shard and its nodes, of which one has taken the place of a node that still keeps a copy.
async fn move_a_shard() -> (Cluster, String, u64, Vec<usize>) {
    let mut cluster = found_and_write(4, 8).await;
    // So that every replica has applied those.
    cluster.run("purge --wait").await.text();
    cluster.restart(3);
    await_moves(&cluster, 4).await;
    for room in rooms() {
        let location = cluster.admin().locate(room.clone().into()).await.unwrap();
        if location.replicas.contains(&4) {
            let nodes = location.replicas.iter().map(|&id| id as usize - 1).collect();
            return (cluster, room, location.shard.into(), nodes);
        }
    }
    panic!("no room has moved");
}

#[tokio::test]
async fn a_shard_that_loses_all_its_nodes_goes_on_from_a_copy_that_it_left_behind_once_it_is_named()
{
    let (mut cluster, room, shard, lost) = move_a_shard().await;
    cluster.kill(lost.clone());
    let lost_flag = format!("--lost {},{},{}", lost[0] + 1, lost[1] + 1, lost[2] + 1);
    let gaps = gaps(&cluster, &lost_flag).await;
    assert!(gaps.iter().any(|it| it["shard"] == shard && it["why"] == "before-a-move"), "{gaps:?}");
    let unnamed = cluster.run(&format!("recover {lost_flag} --accept-data-loss")).await;
    unnamed.fails(1, "add --accept-loss-of");
    let named = Vec::from_iter(gaps.iter().map(|it| it["shard"].as_u64().unwrap()));
    recover_naming(&cluster, &lost, &named).await;
    assert_eq!(cluster.run(&format!("get {room} key")).await.text().trim(), "kept");
}

/// To look at, they hold as little as snapshots from before the move would.
#[tokio::test]
async fn emptied_disks_do_not_show_a_copy_from_before_a_move_to_be_whole() {
    let (mut cluster, _, shard, emptied) = move_a_shard().await;
    cluster.kill(emptied.clone());
    for node in emptied {
        cluster.wipe(node);
        cluster.restart(node);
    }
    let gaps = gaps(&cluster, "").await;
    assert!(gaps.iter().any(|it| it["shard"] == shard && it["why"] == "before-a-move"), "{gaps:?}");
}

#[tokio::test]
async fn a_set_of_snapshots_that_lacks_two_of_a_shards_disks_is_refused() {
    let mut cluster = found_and_write(3, 2).await;
    cluster.cut_power(0..3);
    (1..3).for_each(|node| cluster.wipe(node));
    cluster.restart_all();
    assert_eq!(gaps(&cluster, "").await, Vec::<Value>::new());
    cluster.run("recover --snapshots --accept-data-loss").await.fails(1, "--accept-loss-of 0,1");
    cluster.run("recover --accept-loss-of 2 --dry-run").await.fails(1, "there is no shard 2");
}

/// Returns a stopped set of one shard, in which node 1 alone has the last writes: node 0 is empty, and node 2 missed
/// them. `early` is node 1 from before those writes.
async fn set_that_rests_on_one_disk() -> Cluster {
    let mut cluster = found_and_write(3, 1).await;
    cluster.stop(1).await;
    cluster.shell("cp -a node-1 early").await;
    cluster.restart(1);
    cluster.await_whole().await;
    cluster.stop(2).await;
    let client = cluster.client().await;
    for room in rooms().take(30) {
        client.put(room.clone(), "late", format!("late in {room}.")).await.unwrap();
    }
    cluster.cut_power(0..2);
    cluster.empty_tmpfs(2);
    cluster.wipe(0);
    cluster
}

async fn assert_is_refused(cluster: &Cluster) {
    let gaps = gaps(cluster, "--snapshots").await;
    assert_eq!(gaps, [serde_json::json!({ "shard": 0, "why": "unproved" })]);
    cluster.run("recover --snapshots --accept-data-loss").await.fails(1, "--accept-loss-of 0");
}

/// As a node does when it finds damage, or that it is old.
const CONDEMN: &str = "mv node-1/identity node-1/identity.condemned";
const CUT_THE_LOG_SHORT: &str = "rm -r node-1/wal; cp -a early/wal node-1/wal";

#[tokio::test]
async fn a_snapshot_whose_wal_is_damaged_proves_nothing() {
    let mut cluster = set_that_rests_on_one_disk().await;
    overwrite(&cluster.data_dir(1).join("wal"), b"late in room-10.");
    cluster.restart_all();
    await_new_incarnation(&cluster, 1).await;
    assert_is_refused(&cluster).await;
}

/// Salvage meets no damage in these, and sets nothing aside.
#[tokio::test]
async fn a_snapshot_that_lacks_its_wal_or_the_end_of_it_proves_nothing() {
    for harm in [CUT_THE_LOG_SHORT, "rm -r node-1/wal"] {
        let mut cluster = set_that_rests_on_one_disk().await;
        cluster.shell(&format!("{harm}; {CONDEMN}")).await;
        cluster.restart_all();
        await_new_incarnation(&cluster, 1).await;
        assert_is_refused(&cluster).await;
    }
}

#[tokio::test]
async fn a_snapshot_that_is_restored_without_its_stamp_proves_nothing_even_after_a_restart() {
    let mut cluster = set_that_rests_on_one_disk().await;
    cluster.shell(&format!("{CUT_THE_LOG_SHORT}; rm -r node-1/stamp node-1/state")).await;
    cluster.shell("cp -a early/state node-1/state").await;
    cluster.restart_all();
    assert_is_refused(&cluster).await;
    cluster.kill([1]);
    cluster.restart(1);
    assert_is_refused(&cluster).await;
}

#[tokio::test]
async fn a_snapshot_that_is_salvaged_whole_counts_whatever_was_set_aside_long_ago() {
    let mut cluster = set_that_rests_on_one_disk().await;
    cluster.shell(&format!("mkdir node-1/set-aside; touch node-1/set-aside/keep; {CONDEMN}")).await;
    cluster.restart_all();
    await_new_incarnation(&cluster, 1).await;
    recover_in_the_end(&cluster, "--snapshots").await;
    assert_eq!(cluster.run("get room-29 late").await.text().trim(), "late in room-29.");
}

#[tokio::test]
async fn a_snapshot_of_a_disk_that_had_been_found_old_proves_nothing() {
    // A peer has convicted it, or only its own stamp in memory has shown that it went back.
    for is_convicted in [true, false] {
        let mut cluster = found_and_write(3, 1).await;
        cluster.stop(1).await;
        cluster.shell("cp -a node-1 early").await;
        cluster.restart(1);
        cluster.await_whole().await;
        cluster.stop(2).await;
        cluster.run("put lobby late write").await.text();
        cluster.kill(0..2);
        cluster.shell("rm -r node-1 node-1.log; mv early node-1").await;
        if is_convicted {
            cluster.shell(CONDEMN).await;
        }
        cluster.restart(1);
        eventually("it runs", async || cluster.log_text(1).contains("recovered")).await;

        // The disks as they are now are the set, which lacks the first.
        cluster.cut_power([1]);
        cluster.empty_tmpfs(2);
        cluster.wipe(0);
        cluster.restart_all();
        assert_is_refused(&cluster).await;
    }
}

#[tokio::test]
async fn a_set_that_release_approves_is_whole_though_disks_were_replaced_while_it_was_taken() {
    let mut cluster = found_and_write(3, 1).await;
    let ticket = cluster.run("hold").await.text();
    // The last snapshot then knows only the successors of the other two disks.
    for node in 0..3 {
        cluster.stop(node).await;
        cluster.shell(&format!("cp -a node-{node} copy-{node}")).await;
        if node < 2 {
            cluster.wipe(node);
        }
        cluster.restart(node);
        cluster.await_whole().await;
    }
    let is_approved = cluster.run(&format!("release {}", ticket.trim())).await.status == Some(0);
    restore_the_copies(&mut cluster).await;
    let is_whole = gaps(&cluster, "--snapshots").await.is_empty();
    assert!(is_whole || !is_approved, "the set was approved and then refused");
}

/// The shard shares no node with the directory, so nothing shows that the directory's disks are the older.
async fn restore_snapshots_around_a_new_rule(flags: &str) {
    let mut cluster = Cluster::stopped(6, "");
    cluster.found(6, 1).await;
    let map = map_of(&cluster, 0);
    let nodes = |shard| Vec::from_iter(map.replicas(shard).iter().map(|id| id.0 as usize - 1));
    let [near, apart] = [ShardId::DIRECTORY, ShardId(0)].map(nodes);
    assert!(near.iter().all(|node| !apart.contains(node)), "{near:?} and {apart:?}");
    for (side, has_rule) in [(near, false), (apart, true)] {
        if has_rule {
            cluster.run("max-age --prefix room 1day").await.text();
            let is_known = |&node: &usize| !map_of(&cluster, node).max_ages().rules.is_empty();
            eventually("every node has the rule", async || side.iter().all(is_known)).await;
        }
        cluster.kill(side.clone());
        for node in side.clone() {
            cluster.shell(&format!("cp -a node-{node} copy-{node}")).await;
        }
        side.into_iter().for_each(|node| cluster.restart(node));
        cluster.await_whole().await;
    }
    restore_the_copies(&mut cluster).await;
    let is_led = async || cluster.status().await.leaderless == 0;
    eventually("every shard has a leader", is_led).await;
    cluster.run(&format!("recover --accept-data-loss {flags}")).await.text();
    for map in cluster.nodes().map(|node| map_of(&cluster, node)) {
        assert!(map.max_ages().rules.is_empty());
        assert_eq!(map.proposed_max_ages().map(<[_]>::len), Some(1));
    }
}

#[tokio::test]
async fn a_directory_whose_snapshots_lack_a_rule_is_recovered_though_it_has_a_majority() {
    tokio::join!(
        restore_snapshots_around_a_new_rule("--snapshots --timeout 30s"),
        restore_snapshots_around_a_new_rule("--timeout 30s")
    );
}
