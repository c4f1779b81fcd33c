//! `init` on machines that were in a cluster before.

use std::fs;
use std::time::Duration;

use tokio::time::timeout;

use crate::harness::{Cluster, Outcome, eventually, run};

/// Each node has a cache directory of its own, as on separate machines. All are then stopped.
async fn stopped_cluster(mut cluster: Cluster) -> (Cluster, String) {
    cluster.found(3, 8).await;
    cluster.run("put lobby topic news").await.text();
    let id = cluster.status().await.cluster;
    cluster.kill(cluster.nodes());
    (cluster, id)
}

fn restart_empty(cluster: &mut Cluster, node: usize) {
    cluster.wipe(node);
    cluster.restart(node);
}

async fn init(cluster: &Cluster, flags: &str) -> Outcome {
    run(&format!("init --shards 8 --addr {} --timeout 90s{flags}", cluster.addr(0))).await
}

/// `init` waits for the nodes that it misses, so it gets little time. Its own may not be listening by then.
async fn await_refusal(cluster: &Cluster, flags: &str, complaint: &str) {
    let init = format!("init --shards 8 --addr {} --timeout 1s{flags}", cluster.addr(0));
    eventually(&format!("init says {complaint}"), async || {
        let outcome = run(&init).await;
        assert_eq!(outcome.status, Some(1), "{outcome:?}");
        outcome.stderr.contains(complaint)
    })
    .await;
}

#[tokio::test]
async fn an_emptied_seed_founds_a_second_cluster_only_if_the_first_is_abandoned_by_name() {
    let (mut cluster, id) = stopped_cluster(Cluster::with_one_seed(3, "")).await;
    restart_empty(&mut cluster, 0);
    await_refusal(&cluster, "", &format!("--abandon {id}")).await;
    restart_empty(&mut cluster, 1);
    let awaited = format!("1 other nodes, such as {}", cluster.addr(2));
    await_refusal(&cluster, " --nodes 2 --abandon 1234", &awaited).await;
    init(&cluster, " --abandon yes").await.fails(2, "a cluster's id");
    init(&cluster, &format!(" --nodes 2 --abandon {id}")).await.text();
    assert_ne!(cluster.status().await.cluster, id);
}

#[tokio::test]
async fn a_cluster_whose_nodes_have_all_been_emptied_is_founded_again_by_a_plain_init() {
    let (mut cluster, id) = stopped_cluster(Cluster::with_one_seed(3, "")).await;
    (0..3).for_each(|node| restart_empty(&mut cluster, node));
    init(&cluster, " --nodes 3").await.text();
    assert_ne!(cluster.status().await.cluster, id);
}

#[tokio::test]
async fn init_waits_for_an_emptied_node_that_starts_late_and_is_left_out_of_the_new_cluster() {
    let (mut cluster, _) = stopped_cluster(Cluster::with_one_seed(3, "")).await;
    (0..2).for_each(|node| restart_empty(&mut cluster, node));
    let line = format!("init --shards 8 --nodes 2 --addr {} --timeout 90s", cluster.addr(0));
    let mut init = std::pin::pin!(run(&line));
    timeout(Duration::from_secs(3), &mut init).await.expect_err("it waits");
    cluster.set_join(&[cluster.addr(2)]);
    restart_empty(&mut cluster, 2);
    assert!(init.await.text().contains("on 2 nodes"));
}

#[tokio::test]
async fn a_script_on_one_machine_may_wipe_everything_and_start_fewer_nodes() {
    let mut cluster = Cluster::with_one_seed(3, "");
    cluster.set_env("CACHE_DIRECTORY", "shared-cache");
    let (mut cluster, _) = stopped_cluster(cluster).await;
    cluster.wipe(1);
    restart_empty(&mut cluster, 0);
    await_refusal(&cluster, "", &format!("1 other nodes, such as {}", cluster.addr(2))).await;
    cluster.wipe(2);
    init(&cluster, "").await.text();
}

/// Many systems delete old files in /var/tmp.
#[tokio::test]
async fn a_record_that_is_cleaned_away_under_a_running_node_is_written_again() {
    let mut cluster = Cluster::with_one_seed(3, "");
    cluster.found(3, 8).await;
    let cache = cluster.data_dir(0).with_extension("cache");
    let entries = |folder| fs::read_dir(folder).into_iter().flatten().map(|it| it.unwrap().path());
    let records = || {
        let files = entries(cache.clone()).flat_map(entries);
        Vec::from_iter(files.filter(|it| it.extension().is_some_and(|it| it == "cluster")))
    };
    eventually("it is recorded", async || records().len() == 1).await;
    fs::remove_file(&records()[0]).unwrap();
    eventually("it is recorded again", async || records().len() == 1).await;
    cluster.kill(cluster.nodes());
    restart_empty(&mut cluster, 0);
    await_refusal(&cluster, "", "--abandon").await;
}

#[tokio::test]
async fn a_node_remembers_those_that_joined_and_one_that_was_decommissioned_is_free() {
    let mut cluster = Cluster::with_one_seed(4, "");
    cluster.found(3, 8).await;
    cluster.restart(3);
    eventually("it has joined", async || cluster.status().await.nodes.len() == 4).await;
    cluster.run("decommission 3").await.text();
    cluster.await_removal(2).await;
    cluster.await_whole().await;
    cluster.kill([0, 1, 3]);

    (0..2).for_each(|node| restart_empty(&mut cluster, node));
    let awaited = format!("1 other nodes, such as {}", cluster.addr(3));
    await_refusal(&cluster, " --nodes 2", &awaited).await;
    cluster.set_join(&[cluster.addr(2)]);
    restart_empty(&mut cluster, 2);
    run(&format!("init --shards 8 --addr {} --timeout 90s", cluster.addr(2))).await.text();
}
