//! A standby region keeps a copy of every shard, and `promote` makes it the cluster.

use std::ops::Range;
use std::time::{Duration, Instant};

use flotilla_placement::NodeState;
use flotilla_types::ShardId;
use rustix::process::Signal;

use crate::backup::obstruct_maps;
use crate::harness::{Cluster, Load, eventually};
use crate::placement::await_figures;
use crate::recover::map_of;

pub const HOME: Range<usize> = 0..3;
pub const FAR: Range<usize> = 3..6;
const SHARDS: u32 = 8;

/// The far nodes have yet to start. Three more can replace those at home.
async fn found(config: &str) -> Cluster {
    found_with(SHARDS, config).await
}

async fn found_with(shards: u32, config: &str) -> Cluster {
    let mut cluster = Cluster::stopped(9, &format!("memory = '256 MiB'\n{config}"));
    for (node, rack) in "abcxyzabc".chars().enumerate() {
        cluster.set_flags(node, &format!("--rack {rack}"));
    }
    cluster.found(3, shards).await;
    cluster.run("racks --standby x,y,z").await.text();
    cluster
}

async fn start(cluster: &mut Cluster, nodes: Range<usize>) {
    let before = cluster.status().await.nodes.len();
    for (node, seats) in nodes.zip(before + 1..) {
        cluster.restart(node);
        eventually("it has joined", async || cluster.status().await.nodes.len() == seats).await;
    }
}

pub async fn await_far_copies(cluster: &Cluster) {
    eventually("no far copy is behind", async || {
        let status = cluster.status().await;
        let is_settled = status
            .nodes
            .iter()
            .all(|it| it.replicas == it.target_replicas && it.map_version == status.map_version);
        is_settled && status.moving == 0 && status.standby.unwrap().shards_behind == 0
    })
    .await;
}

pub async fn with_standby(config: &str) -> Cluster {
    let mut cluster = found(config).await;
    start(&mut cluster, FAR).await;
    await_far_copies(&cluster).await;
    cluster
}

/// A purge ends only once every replica has applied all that was committed when it began.
pub async fn lose_home_once_all_has_arrived(cluster: &mut Cluster) {
    cluster.run("purge --wait").await.text();
    cluster.kill(HOME);
}

/// At 64 KiB a second it takes a minute to copy.
async fn fill_lobby(cluster: &Cluster) {
    let client = cluster.client().await;
    for key in 0..40 {
        let value = Vec::from_iter((0..100_000).map(|_| rand::random::<u8>()));
        client.put("lobby", key.to_string(), value).await.unwrap();
    }
}

/// Kills the `far` nodes, which will be slow to catch up with the lobby. Returns its shard, once home has recorded that.
async fn leave_behind(cluster: &mut Cluster, far: Range<usize>) -> u32 {
    let shard = cluster.admin().locate("lobby".into()).await.unwrap().shard;
    cluster.kill(far);
    fill_lobby(cluster).await;
    eventually("the map says so", async || {
        HOME.into_iter().all(|node| map_of(cluster, node).lacks_far_copy(ShardId(shard)))
    })
    .await;
    cluster.configure("memory = '256 MiB'\ncatch_up_rate = '64 KiB'");
    shard
}

async fn await_unsaved_map(cluster: &Cluster, node: usize) {
    let has_tried = async || cluster.log_text(node).contains("the map could not be saved");
    eventually("it has heard the map", has_tried).await;
}

async fn await_known_ages(cluster: &Cluster) {
    await_far_copies(cluster).await;
    eventually("the far nodes know that they are current", async || {
        cluster.status().await.standby.unwrap().oldest_copy_ms.is_some_and(|ms| ms < 5000)
    })
    .await;
}

async fn most_lost_time(cluster: &Cluster) -> Duration {
    let said = cluster.run("promote --dry-run").await.stderr;
    let (_, time) = said.split_once("of up to the last ").expect(&said);
    humantime::parse_duration(time.split_once('.').unwrap().0).unwrap()
}

#[tokio::test]
async fn a_region_is_promoted_and_the_cluster_fails_back_with_every_write_that_had_arrived() {
    let mut cluster = with_standby("").await;
    cluster.run("max-age --prefix old/ messages 30days").await.text();
    let load = Load::start(&cluster, 200).await;
    load.progress(20).await;
    let known = load.stop().await;
    assert!(cluster.status().await.nodes[FAR].iter().all(|it| it.leaders == 0 && it.replicas > 0));
    cluster.run("promote").await.fails(2, "--accept-data-loss");
    cluster.run("promote --accept-data-loss").await.fails(1, "of the home region is alive");

    let old_name = cluster.name_of(0);
    lose_home_once_all_has_arrived(&mut cluster).await;
    let dry_run = cluster.run("promote --dry-run").await;
    assert!(dry_run.stderr.contains("only cut off goes on acknowledging"), "{dry_run:?}");
    assert_eq!(cluster.status().await.leaderless, SHARDS);
    cluster.run("promote --accept-data-loss").await.text();
    assert_ne!(cluster.name(), old_name);
    known.verify(&cluster).await;
    cluster.run("promote --accept-data-loss").await.fails(1, "no standby region");
    cluster.run("max-age --confirm").await.text();
    await_figures(&cluster, |it| it.replicas, &[SHARDS; 3]).await;

    cluster.run("racks --standby a,b,c").await.text();
    cluster.set_join(&cluster.addrs()[FAR]);
    start(&mut cluster, 6..9).await;
    await_far_copies(&cluster).await;
    known.verify(&cluster).await;
    cluster.run("put lobby key far").await.text();
    cluster.run("racks --standby x,y").await.fails(1, "voters would be in both regions");
    cluster.run("racks --standby x,y,z").await.text();
    await_far_copies(&cluster).await;
    let nodes = cluster.status().await.nodes;
    assert!(
        nodes[..3].iter().all(|it| it.leaders == 0)
            && nodes[3..].iter().all(|it| it.replicas == SHARDS)
    );
    cluster.kill(FAR);
    known.verify(&cluster).await;
    assert_eq!(cluster.run("get lobby key").await.text().trim(), "far");
}

#[tokio::test]
async fn regions_change_places_under_load_and_no_call_fails() {
    let cluster = with_standby("").await;
    let load = Load::start(&cluster, 200).await;
    for (standby, home) in [("a,b,c", FAR), ("x,y,z", HOME)] {
        cluster.run(&format!("racks --standby {standby}")).await.text();
        eventually("it has moved", async || {
            let status = cluster.status().await;
            status.moving == 0
                && status.nodes[home.clone()].iter().map(|it| it.leaders).sum::<u32>() == SHARDS
        })
        .await;
        load.progress(5).await;
    }
    load.stop().await.verify(&cluster).await;
}

#[tokio::test]
async fn a_far_region_that_is_away_is_shown_as_behind_and_holds_up_nothing_but_a_purge() {
    let mut cluster = with_standby("dead_after = '2s'").await;
    FAR.for_each(|node| cluster.signal(node, Signal::STOP));
    let load = Load::start(&cluster, 200).await;
    eventually("the lag shows", async || {
        let standby = cluster.status().await.standby.unwrap();
        standby.lag_ms > Some(5000) && standby.shards_behind > 0
    })
    .await;
    let mut behind = 0;
    for node in HOME {
        behind += cluster.metric(node, "flotilla_standbys_behind").await;
    }
    let status = cluster.status().await;
    assert!(
        behind > 0
            && status.under_replicated == 0
            && status.nodes.iter().all(|it| it.state == "active")
    );
    assert!(cluster.run("status").await.text().contains("no purge ends"));
    assert!(cluster.http_get(0, "/stoppable").await.contains(" 200 "));
    load.progress(5).await;
    let known = load.stop().await;

    FAR.for_each(|node| cluster.signal(node, Signal::CONT));
    await_far_copies(&cluster).await;
    lose_home_once_all_has_arrived(&mut cluster).await;
    cluster.run("promote --accept-data-loss").await.text();
    known.verify(&cluster).await;
}

#[tokio::test]
async fn status_does_not_take_a_lag_that_nobody_knows_for_a_short_one() {
    let mut cluster = with_standby("").await;
    await_known_ages(&cluster).await;
    cluster.kill(HOME);
    let standby = cluster.status().await.standby.unwrap();
    assert_eq!((standby.shards_behind, standby.lag_ms), (SHARDS, None));
    let said = cluster.run("status").await.text();
    let doubt = "8 shards are behind or have no leader to ask, and the longest lag is at most";
    assert!(said.contains(doubt), "{said}");

    // New leaders cannot tell for how long the copies have lacked anything.
    cluster.kill(FAR);
    HOME.for_each(|node| cluster.restart(node));
    eventually("the leaders find them behind", async || {
        let status = cluster.status().await;
        let is_led = status.leaderless == 0 && status.directory_leader.is_some();
        is_led && status.standby.unwrap().shards_behind == SHARDS
    })
    .await;
    assert_eq!(cluster.status().await.standby.unwrap().lag_ms, None);
    assert!(cluster.run("status").await.text().contains("may be of any length"));
    let leader = cluster.leader_of("lobby").await;
    eventually("so does the metric", async || {
        cluster.gauge(leader, "flotilla_standby_lag_milliseconds").await == f64::INFINITY
    })
    .await;
}

#[tokio::test]
async fn promote_refuses_a_copy_that_is_behind_until_its_shard_is_named() {
    let mut cluster = with_standby("").await;
    cluster.run("put lobby key kept").await.text();
    cluster.run("purge --wait").await.text();
    let shard = leave_behind(&mut cluster, FAR).await;
    FAR.for_each(|node| cluster.restart(node));
    eventually("the far nodes know", async || {
        FAR.into_iter().all(|node| map_of(&cluster, node).lacks_far_copy(ShardId(shard)))
    })
    .await;
    cluster.run("racks --standby a,b,c").await.fails(1, "the standby region is behind");
    cluster.kill(HOME);

    let plan = cluster.run("promote --dry-run --json").await.json();
    let gaps = plan["gaps"].as_array().unwrap();
    assert!(gaps.iter().any(|it| it["shard"] == shard && it["why"] == "behind"), "{gaps:?}");
    cluster.run("promote --accept-data-loss").await.fails(1, "add --accept-loss-of");
    assert_eq!(cluster.status().await.leaderless, SHARDS);
    let named =
        String::from_iter(gaps.iter().map(|it| format!(" --accept-loss-of {}", it["shard"])));
    cluster.run(&format!("promote --accept-data-loss{named}")).await.text();
    assert_eq!(cluster.run("get lobby key").await.text().trim(), "kept");
}

#[tokio::test]
async fn promote_refuses_shards_that_have_yet_to_get_a_far_copy() {
    let mut cluster = found("catch_up_rate = '64 KiB'").await;
    fill_lobby(&cluster).await;
    start(&mut cluster, 3..4).await;
    eventually("it runs", async || cluster.status().await.nodes[3].up).await;
    cluster.kill(HOME);
    cluster.run("promote --accept-data-loss").await.fails(1, "add --accept-loss-of");
}

#[tokio::test]
async fn far_copies_follow_a_restore_expiry_a_purge_and_a_rolling_upgrade_and_feeds_and_backups_go_on_after_a_promotion()
 {
    let (source, folder) =
        (Cluster::start().await, tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
    let path = |name: &str| folder.path().join(name).display().to_string();
    source.run("put lobby restored yes").await.text();
    source.run(&format!("backup {}", path("first"))).await.text();
    drop(source);

    let mut cluster = with_standby("").await;
    cluster.run(&format!("restore {}", path("first"))).await.text();
    let changes = format!("changes --once --json --cursor {}", path("cursor"));
    assert!(cluster.run(&changes).await.text().contains("restored"));
    cluster.run("max-age lobby brief 1s").await.text();
    cluster.run("append lobby brief q7Zr-k2V-xW9m-Lp4").await.text();
    eventually("it expires", async || {
        !cluster.run("read lobby brief").await.text().contains("q7Zr")
    })
    .await;
    cluster.run("purge --wait").await.text();
    cluster.shell("! grep -rq q7Zr-k2V-xW9m-Lp4 node-[345]").await;

    let load = Load::start(&cluster, 200).await;
    for node in FAR.chain(HOME) {
        cluster.stop(node).await;
        cluster.set_successor(node, true);
        cluster.restart(node);
        cluster.await_whole().await;
    }
    cluster.run("upgrade --finalize").await.text();
    let known = load.stop().await;
    await_far_copies(&cluster).await;
    lose_home_once_all_has_arrived(&mut cluster).await;
    let promoted = cluster.run_successor_at(3, "promote --accept-data-loss").await;
    cluster.set_name(promoted.printed_name());
    known.verify(&cluster).await;
    assert_eq!(cluster.run("get lobby restored").await.text().trim(), "yes");
    assert!(!cluster.run("read lobby brief").await.text().contains("q7Zr"));
    assert!(cluster.run(&changes).await.text().contains("reset"));
    cluster.run(&format!("backup {}", path("second"))).await.text();
}

#[tokio::test]
async fn promote_says_for_how_long_home_has_been_silent_though_far_nodes_hear_each_other() {
    let mut cluster = with_standby("").await;
    await_known_ages(&cluster).await;
    cluster.kill(HOME);
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert!(most_lost_time(&cluster).await >= Duration::from_secs(5));

    cluster.kill(FAR.start..FAR.start + 1);
    cluster.restart(FAR.start);
    eventually("it says that it cannot tell", async || {
        cluster.run("promote --dry-run").await.stderr.contains("since it started")
    })
    .await;
}

#[tokio::test]
async fn a_far_node_that_could_not_store_that_it_is_behind_does_not_pass_for_current() {
    let mut cluster = found("").await;
    start(&mut cluster, 3..4).await;
    await_far_copies(&cluster).await;
    let shard = leave_behind(&mut cluster, 3..4).await;
    // The map records a copy only once it has been behind for five seconds.
    let behind_since = Instant::now() - Duration::from_secs(5);
    let obstacle = obstruct_maps(&cluster, 3);
    cluster.restart(3);
    await_unsaved_map(&cluster, 3).await;
    eventually("its leaders have told it", async || {
        cluster.status().await.standby.unwrap().oldest_copy_ms.is_some()
    })
    .await;
    cluster.kill(HOME);
    let behind_for = behind_since.elapsed();
    assert!(most_lost_time(&cluster).await >= behind_for);

    std::fs::remove_dir(obstacle).unwrap();
    eventually("it names the shard", async || {
        let plan = cluster.run("promote --dry-run --json").await.json();
        plan["gaps"].as_array().unwrap().iter().any(|it| it["shard"] == shard)
    })
    .await;
    cluster.run("promote --accept-data-loss").await.fails(1, "add --accept-loss-of");
}

#[tokio::test]
async fn promote_counts_the_time_for_which_far_nodes_were_paused() {
    let mut cluster = with_standby("").await;
    await_known_ages(&cluster).await;
    FAR.for_each(|node| cluster.signal(node, Signal::STOP));
    let since = Instant::now();
    tokio::time::sleep(Duration::from_secs(10)).await;
    cluster.kill(HOME);
    FAR.for_each(|node| cluster.signal(node, Signal::CONT));
    let paused_for = since.elapsed();
    assert!(most_lost_time(&cluster).await >= paused_for);
}

#[tokio::test]
async fn promote_counts_from_when_a_copy_was_current_though_its_node_stays_up_and_hears_home() {
    let mut cluster = found_with(1, "catch_up_rate = '64 KiB'").await;
    start(&mut cluster, 3..4).await;
    await_known_ages(&cluster).await;
    // More than a leader keeps in memory, so the rest comes at the rate of a catch-up.
    cluster.signal(3, Signal::STOP);
    for _ in 0..16 {
        fill_lobby(&cluster).await;
    }
    cluster.run("put lobby last word").await.text();
    let written = Instant::now();
    cluster.signal(3, Signal::CONT);
    eventually("it hears that it is behind", async || {
        let is_catching_up = cluster.status().await.nodes[3].catch_up.is_some();
        is_catching_up && map_of(&cluster, 3).lacks_far_copy(ShardId(0))
    })
    .await;
    // It asks its leader twice more.
    tokio::time::sleep(Duration::from_secs(5)).await;
    cluster.kill(HOME);
    let lacked_for = written.elapsed();
    assert!(most_lost_time(&cluster).await >= lacked_for);
    cluster.run("promote --accept-data-loss").await.fails(1, "add --accept-loss-of 0");
    cluster.run("promote --accept-data-loss --accept-loss-of 0").await.text();
    assert_eq!(cluster.run("get lobby last").await.status, Some(3), "the copy had caught up");
}

#[tokio::test]
async fn recover_keeps_the_standby_region_while_a_node_is_left_at_home_and_says_when_none_is() {
    let mut cluster = with_standby("dead_after = '2s'").await;
    cluster.kill([2]);
    eventually("it is dead", async || cluster.status().await.nodes[2].state == "dead").await;
    cluster.run("put lobby key kept").await.text();
    eventually("the far nodes know", async || {
        FAR.into_iter().all(|node| map_of(&cluster, node).nodes()[2].state == NodeState::Dead)
    })
    .await;
    eventually("they know their ages", async || {
        cluster.status().await.standby.unwrap().oldest_copy_ms.is_some()
    })
    .await;
    cluster.kill([0, 1]);
    let promotion = cluster.run("recover --lost 1,2,3 --dry-run").await;
    assert!(promotion.stderr.contains("may lack the writes of"), "{promotion:?}");
    assert!(promotion.text().contains("the standby region (x,y,z) becomes the cluster"));

    cluster.restart(2);
    eventually("it is back", async || cluster.status().await.nodes[2].up).await;
    let said = cluster.run("recover --lost 1,2 --accept-data-loss").await.text();
    assert!(!said.contains("becomes the cluster"), "{said}");
    eventually("it leads", async || cluster.status().await.nodes[0].leaders == SHARDS).await;
    assert_eq!(cluster.status().await.standby.unwrap().racks, ["x", "y", "z"]);
    assert_eq!(cluster.run("get lobby key").await.text().trim(), "kept");
}

#[tokio::test]
async fn a_far_node_that_is_still_marked_dead_is_promoted() {
    let mut cluster = found("dead_after = '2s'").await;
    start(&mut cluster, 3..4).await;
    await_far_copies(&cluster).await;
    cluster.run("put lobby key kept").await.text();
    cluster.run("purge --wait").await.text();
    cluster.kill([3]);
    let is_dead = |node| map_of(&cluster, node).nodes()[3].state == NodeState::Dead;
    eventually("it is dead", async || HOME.into_iter().all(is_dead)).await;
    // It learns that from a node that cannot take it back.
    cluster.kill([0, 1]);
    cluster.restart(3);
    let is_dead = async || map_of(&cluster, 3).nodes()[3].state == NodeState::Dead;
    eventually("it knows", is_dead).await;
    cluster.kill([2]);
    eventually("it is up", async || cluster.status().await.nodes[3].up).await;
    cluster.run("promote --accept-data-loss --accept-loss-of 0,1,2,3,4,5,6,7").await.text();
    let status = cluster.status().await;
    assert_eq!((status.standby, &*status.nodes[0].state), (None, "active"));
    assert_eq!(cluster.run("get lobby key").await.text().trim(), "kept");
}

#[tokio::test]
async fn a_node_at_home_is_decommissioned_while_the_far_region_is_away() {
    let mut cluster = with_standby("").await;
    start(&mut cluster, 6..7).await;
    await_far_copies(&cluster).await;
    FAR.for_each(|node| cluster.signal(node, Signal::STOP));
    let load = Load::start(&cluster, 200).await;
    cluster.run(&format!("decommission {} --patience 30s", cluster.addr(0))).await.text();
    cluster.await_removal(0).await;
    let known = load.stop().await;
    FAR.for_each(|node| cluster.signal(node, Signal::CONT));
    await_far_copies(&cluster).await;
    known.verify(&cluster).await;
}
