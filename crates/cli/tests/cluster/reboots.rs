//! A machine that has rebooted waits for both peers of each shard, and a process that has restarted does not.

use std::time::{Duration, Instant};

use flotilla_proto::v1::store_client::StoreClient;
use flotilla_proto::v1::{GetRequest, NodeStatus};

use crate::harness::{Cluster, Load, eventually};

const PROMISE: Duration = Duration::from_secs(5);

/// All three lose power, and the third stays away.
async fn two_reboot(config: &str) -> Cluster {
    let mut cluster = Cluster::with_config(config).await;
    cluster.run("put lobby topic news").await.text();
    cluster.cut_power(0..3);
    (0..2).for_each(|node| cluster.restart(node));
    cluster
}

pub async fn assert_resumes_in_time(cluster: &Cluster) {
    let began = Instant::now();
    cluster.run("put lobby other 1").await.text();
    assert!(began.elapsed() < PROMISE, "it took {:?}", began.elapsed());
    assert_eq!(cluster.run("get lobby topic").await.text().trim(), "news");
}

async fn await_waiting(cluster: &Cluster, nodes: &[u32]) {
    eventually("the rebooted nodes wait for node 3", async || {
        let waiting = cluster.status().await.nodes.into_iter().filter(|it| it.waits_for == [3]);
        waiting.map(|it| it.id).eq(nodes.iter().copied())
    })
    .await;
}

/// Checks that both other nodes refuse because of `emptied`, and resume in time once vouched for.
pub async fn vouch_beside_emptied(cluster: &Cluster, emptied: usize) {
    let id = emptied as u32 + 1;
    let waits = |it: &NodeStatus| it.id == id || it.waits_for_emptied == [id];
    eventually("they wait", async || cluster.status().await.nodes.iter().all(waits)).await;
    cluster.run("get lobby topic --timeout 4s").await.fails(1, "which was emptied");
    cluster.run(&format!("vouch {} {} --yes", id % 3 + 1, (id + 1) % 3 + 1)).await.text();
    assert_resumes_in_time(cluster).await;
}

fn assert_names_the_way_out(text: &str) {
    assert!(text.contains("node 3") && text.contains("flotilla vouch"), "{text}");
}

/// The command, a plain gRPC call and `status` must all say why.
async fn assert_refuses(cluster: &Cluster) {
    let (read, write) = tokio::join!(
        cluster.run("get lobby topic --timeout 6s"),
        cluster.run("put lobby other 1 --timeout 6s")
    );
    for outcome in [read, write] {
        assert_eq!(outcome.status, Some(1), "{outcome:?}");
        assert_names_the_way_out(&outcome.stderr);
    }
    for node in 0..2 {
        let mut store =
            StoreClient::connect(format!("http://{}", cluster.addr(node))).await.unwrap();
        let mut get =
            tonic::Request::new(GetRequest { partition: "lobby".into(), key: "topic".into() });
        get.set_timeout(Duration::from_secs(2));
        assert_names_the_way_out(store.get(get).await.unwrap_err().message());
    }
    assert_names_the_way_out(&cluster.run("status").await.text());
}

#[tokio::test]
async fn with_a_stamp_dir_two_nodes_resume_after_a_power_loss_on_all() {
    assert_resumes_in_time(&two_reboot("stamp_dir = 'stamps'").await).await;
}

#[tokio::test]
async fn after_a_power_loss_on_all_two_nodes_refuse_until_the_third_returns() {
    let mut cluster = two_reboot("").await;
    await_waiting(&cluster, &[1, 2]).await;
    assert_refuses(&cluster).await;
    assert_eq!(cluster.metric(0, "flotilla_awaiting_peer{peer=\"3\"}").await, 9);

    cluster.restart(2);
    assert_resumes_in_time(&cluster).await;
    cluster.await_proved().await;
    assert!(!cluster.run("status").await.text().contains("vouch"));
}

#[tokio::test]
async fn after_a_power_loss_on_all_two_nodes_resume_once_vouched_for_and_survive_a_crash() {
    let mut cluster = two_reboot("").await;
    await_waiting(&cluster, &[1, 2]).await;
    cluster.run("vouch 1 2").await.fails(2, "acknowledged writes are lost");
    cluster.run("vouch 1 3 --yes").await.fails(1, "node 3 does not answer");
    cluster.run("vouch 1 9 --yes").await.fails(3, "no node 9");
    assert_refuses(&cluster).await;
    assert!(cluster.run("status").await.text().contains("`flotilla vouch 1 2`"));

    cluster.run(&format!("vouch 1 {} --yes", cluster.addr(1))).await.text();
    assert_resumes_in_time(&cluster).await;
    cluster.kill(0..2);
    (0..2).for_each(|node| cluster.restart(node));
    assert_resumes_in_time(&cluster).await;
}

#[tokio::test]
async fn a_node_that_has_stayed_up_also_says_why_its_shards_wait() {
    let mut cluster = Cluster::start().await;
    cluster.run("put lobby topic news").await.text();
    cluster.kill([2]);
    cluster.cut_power([1]);
    cluster.restart(1);
    await_waiting(&cluster, &[2]).await;
    assert_refuses(&cluster).await;
    cluster.run("vouch 2 --yes").await.text();
    assert_resumes_in_time(&cluster).await;
}

/// Node 2 reboots, and node 3 returns with an empty disk.
async fn reboot_beside_an_emptied_node(config: &str) -> Cluster {
    let mut cluster = Cluster::with_config(config).await;
    cluster.run("put lobby topic news").await.text();
    cluster.cut_power(1..3);
    cluster.wipe(2);
    (1..3).for_each(|node| cluster.restart(node));
    cluster
}

#[tokio::test]
async fn with_a_stamp_dir_a_rebooted_node_resumes_beside_an_emptied_one() {
    assert_resumes_in_time(&reboot_beside_an_emptied_node("stamp_dir = 'stamps'").await).await;
}

#[tokio::test]
async fn a_rebooted_node_beside_an_emptied_one_refuses_until_vouched_for_and_says_why() {
    let cluster = reboot_beside_an_emptied_node("").await;
    let waits = |it: &NodeStatus| it.waits_for_emptied == [3] && it.waits_for.is_empty();
    eventually("it waits", async || cluster.status().await.nodes.iter().any(waits)).await;
    assert_refuses(&cluster).await;
    cluster.run("get lobby topic --timeout 2s").await.fails(1, "node 3, which was emptied");
    let status = cluster.run("status").await.text();
    assert!(status.contains("(2) cannot be confirmed by emptied node 3"), "{status}");
    assert_eq!(cluster.metric(1, "flotilla_awaiting_emptied_peer{peer=\"3\"}").await, 9);
    assert_eq!(cluster.metric(1, "flotilla_awaiting_peer{peer=\"3\"}").await, 0);

    cluster.run("vouch 2 --yes").await.text();
    assert_resumes_in_time(&cluster).await;
}

#[tokio::test]
async fn nobody_can_vouch_for_a_node_that_knows_its_disk_to_be_old() {
    let mut cluster = Cluster::start().await;
    cluster.kill([1, 2]);
    cluster.shell("cp -a node-1 copy").await;
    cluster.restart(1);
    cluster.run("put lobby topic news").await.text();
    cluster.kill([0, 1]);
    cluster.shell("rm -r node-1; mv copy node-1").await;
    (1..3).for_each(|node| cluster.restart(node));

    let is_restored = |it: &NodeStatus| it.restored && it.waits_for == [1];
    eventually("it waits", async || cluster.status().await.nodes.iter().any(is_restored)).await;
    cluster.run("vouch 2 --yes").await.fails(1, "flotilla recover");
    assert_eq!(cluster.run("get lobby topic --timeout 4s").await.status, Some(1));
}

#[tokio::test]
async fn a_rolling_reboot_fails_no_request() {
    let mut cluster = Cluster::start().await;
    let load = Load::start(&cluster, 200).await;
    for node in cluster.nodes().chain(cluster.nodes()) {
        load.progress(10).await;
        cluster.admin().await_stoppable(&cluster.addr(node)).await.unwrap();
        cluster.stop(node).await;
        cluster.empty_tmpfs(node);
        cluster.restart(node);
    }
    load.progress(10).await;
    load.stop().await.verify(&cluster).await;
    assert!(cluster.nodes().all(|node| cluster.log_text(node).contains("as after a reboot")));
}

#[tokio::test]
async fn a_node_with_no_place_for_a_stamp_says_so_and_takes_each_restart_for_a_reboot() {
    let mut cluster = Cluster::stopped(3, "");
    cluster.set_env("RUNTIME_DIRECTORY", "");
    cluster.found(3, 8).await;
    cluster.kill(0..3);
    let stamp = "stamp=$(grep -ao '/dev/shm/.*[.]stamp' node-0/stamp-places)";
    cluster.shell(&format!("{stamp}; rm $stamp; mkdir $stamp; echo $stamp > in-the-way")).await;
    cluster.restart_all();
    cluster.await_whole().await;
    cluster.await_proved().await;
    assert!(cluster.log_text(0).contains("cannot keep a stamp in memory"));
    assert!(cluster.run("status").await.text().contains("a stamp in memory on all but [1]"));
    cluster.kill(0..3);
    (0..2).for_each(|node| cluster.restart(node));
    await_waiting(&cluster, &[1]).await;
    cluster.shell("rmdir $(cat in-the-way)").await;
}

/// The stamp that it no longer writes would prove an image from just before, and nothing has fenced that off.
#[tokio::test]
async fn a_node_that_gives_up_its_stamp_dir_waits_as_after_a_reboot() {
    let mut cluster = Cluster::with_config("stamp_dir = 'stamps'").await;
    cluster.run("put lobby topic news").await.text();
    cluster.kill([1, 2]);
    cluster.configure("");
    cluster.restart(1);
    assert_refuses(&cluster).await;
    cluster.restart(2);
    assert_resumes_in_time(&cluster).await;
}
