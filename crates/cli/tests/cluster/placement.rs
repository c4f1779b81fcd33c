//! Replicas and leaders go where weights, ranks, sizes and disks call for.

use flotilla_proto::v1::NodeStatus;
use serde_json::Value;

use crate::harness::{Cluster, Load, eventually};
use crate::recover::map_of;

/// The balance is then looked at every second.
const OFTEN: &str = "dead_after = '5s'\nmemory = '256 MiB'\n";

/// Waits until the cluster is whole and at rest, with these `figures` on its nodes.
pub async fn await_figures(cluster: &Cluster, figure: fn(&NodeStatus) -> u32, figures: &[u32]) {
    eventually(&format!("the nodes have {figures:?}"), async || {
        let status = cluster.status().await;
        status.moving + status.under_replicated == 0
            && status.nodes.iter().map(figure).eq(figures.iter().copied())
    })
    .await;
}

#[tokio::test]
async fn replicas_and_leaders_follow_the_weight_that_a_node_was_last_given() {
    let mut cluster = Cluster::stopped(4, "memory = '256 MiB'");
    for (node, flags) in
        ["--rack a", "--rack b", "--rack c --weight 3", "--rack c"].iter().enumerate()
    {
        cluster.set_flags(node, flags);
    }
    cluster.found(4, 24).await;
    await_figures(&cluster, |it| it.replicas, &[24, 24, 18, 6]).await;
    await_figures(&cluster, |it| it.leaders, &[4, 4, 12, 4]).await;
    let load = Load::start(&cluster, 100).await;
    for (node, flags) in [(2, "--rack c"), (3, "--rack c --weight 3")] {
        cluster.stop(node).await;
        cluster.set_flags(node, flags);
        cluster.restart(node);
        cluster.await_whole().await;
    }
    await_figures(&cluster, |it| it.replicas, &[24, 24, 12, 12]).await;
    await_figures(&cluster, |it| it.leaders, &[3, 3, 9, 9]).await;
    load.stop().await.verify(&cluster).await;
    assert_eq!(cluster.run("status").await.text().matches("weight 3").count(), 2);

    cluster.stop(3).await;
    cluster.set_flags(3, "--weight 0");
    cluster.try_node(3, 3).await.fails(2, "from 0.1 to 100");
}

#[tokio::test]
async fn leaders_stay_in_the_best_rack_that_has_a_voter_to_lead() {
    let mut cluster = Cluster::stopped(3, "");
    (0..3)
        .zip(["a", "b", "c"])
        .for_each(|(node, rack)| cluster.set_flags(node, &format!("--rack {rack}")));
    cluster.found(3, 12).await;
    cluster.run("racks --lead a,d").await.fails(1, "no node is in rack \"d\"");
    cluster.run("racks --lead a --then a").await.fails(1, "named twice");
    cluster.run("racks --lead c --then a").await.text();
    let load = Load::start(&cluster, 100).await;
    await_figures(&cluster, |it| it.leaders, &[0, 0, 12]).await;
    assert_eq!(cluster.run("racks --json").await.json()["racks"][1]["rank"], 3);

    cluster.kill([2]);
    eventually("the second rank leads", async || cluster.status().await.nodes[0].leaders == 12)
        .await;
    cluster.restart(2);
    await_figures(&cluster, |it| it.leaders, &[0, 0, 12]).await;
    cluster.run("racks --no-ranks").await.text();
    await_figures(&cluster, |it| it.leaders, &[4, 4, 4]).await;
    load.stop().await.verify(&cluster).await;
}

#[tokio::test]
async fn replicas_leave_a_disk_that_has_no_room_and_come_back_once_it_has() {
    let mut cluster = Cluster::stopped(4, OFTEN);
    cluster.found(4, 16).await;
    let load = Load::start(&cluster, 1000).await;
    load.progress(20).await;
    // A shard has a size once a checkpoint has stored it.
    cluster.run("purge --wait").await.text();
    for (reserve, replicas) in [("disk_reserve = '900 TiB'", [16, 16, 16, 0]), ("", [12; 4])] {
        cluster.stop(3).await;
        cluster.configure(&format!("{OFTEN}{reserve}"));
        cluster.restart(3);
        await_figures(&cluster, |it| it.replicas, &replicas).await;
    }
    load.stop().await.verify(&cluster).await;
}

fn worst(plan: &Value, field: &str) -> f64 {
    let ratio = |it: &Value| it[field].as_f64().unwrap() / it["share_bytes"].as_f64().unwrap();
    plan["nodes"].as_array().unwrap().iter().map(ratio).fold(0.0, f64::max)
}

#[tokio::test]
async fn a_dry_run_shows_how_large_shards_would_be_spread_and_the_real_one_spreads_them() {
    let mut cluster =
        Cluster::stopped(6, "dead_after = '1h'\nmemory = '256 MiB'\nrebalance_above = '1 MiB'");
    cluster.found(6, 48).await;
    let (client, map) = (cluster.client().await, map_of(&cluster, 0));
    let first = map.nodes()[0].id;
    let rooms = (0..).map(|it| format!("room-{it}"));
    let rooms =
        rooms.filter(|room| map.replicas(map.tokens().shard_of(room.as_bytes())).contains(&first));
    let mut written = Vec::new();
    for room in rooms.take(60) {
        let value = Vec::from_iter((0..200_000).map(|_| rand::random::<u8>()));
        client.put(room.clone(), "key", value.clone()).await.unwrap();
        written.push((room, value));
    }
    cluster.run("purge --wait").await.text();

    let plan = cluster.run("rebalance --dry-run --json").await.json();
    assert!(worst(&plan, "bytes") > 1.9 && worst(&plan, "planned_bytes") <= 1.1, "{plan}");
    assert!(cluster.run("rebalance --dry-run").await.text().contains("moves from nodes [1"));
    assert_eq!(cluster.status().await.map_version, 1);
    eventually("a plan is empty", async || {
        cluster.status().await.moving == 0
            && cluster.run("rebalance").await.text().contains("No move")
    })
    .await;
    assert!(worst(&cluster.run("rebalance --dry-run --json").await.json(), "bytes") <= 1.1);
    for (room, value) in written {
        assert_eq!(client.get(room, "key").await.unwrap().unwrap().value, value);
    }
    cluster.kill([5]);
    cluster.run("rebalance").await.fails(1, "while node 6 does not answer");
}
