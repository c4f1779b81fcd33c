//! The console, in a real browser.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use flotilla_control::{Overview, ShardSummary};
use flotilla_proto::internal::v1::Activity;
use flotilla_proto::v1::{CatchUp, ClusterStatus, NodeStatus, Standby};
use flotilla_types::NodeId;

use crate::harness::{Browser, Cluster, Load, eventually};

#[tokio::test]
async fn a_failover_can_be_watched_on_the_console() {
    let mut cluster = Cluster::stopped(3, "");
    cluster.found(3, 8).await;
    let mut page = Browser::open(&format!("http://{}/", cluster.http(0))).await;
    page.await_text("#node-count", "3 of 3 up").await;
    page.await_text("#verdict.good", "All shards serving").await;

    let load = Load::start(&cluster, 100).await;
    page.await_text("#hottest li", "Shard").await;
    page.await_text("#latency .figures b", " ms").await;
    eventually("writes and reads are counted", async || {
        let figures = page.texts("#throughput .figures b").await;
        figures.len() == 2 && figures.iter().all(|it| it != "0" && it != "–")
    })
    .await;
    page.await_text("#hottest .leader", "3").await;
    let mut watch = cluster.client().await.watch("lobby", "topic");
    watch.next().await.unwrap();
    page.await_text(".node", "1 subscribed").await;

    cluster.kill([2]);
    page.await_text(".node.bad", "Node 3").await;
    page.await_text("#verdict.warn", "All shards serving · 1 node down · 8 shards under").await;
    page.await_text("#events", "Node 3 stopped answering").await;
    page.await_text("#events", "changed leader").await;
    let blames_it = async || page.texts("#at-risk .chips .bad").await == ["3"; 8];
    eventually("each shard shows the replica that it lacks", blames_it).await;
    page.await_text("#at-risk h2", "8 shards at risk").await;
    page.screenshot("console-failover").await;

    cluster.restart(2);
    page.await_text("#events", "Every shard is whole again").await;
    page.await_text("#node-count", "3 of 3 up").await;
    page.assert_no_complaints();
    load.stop().await;

    // Old figures must not pass for new ones.
    cluster.kill([0]);
    page.await_text(".stale #verdict", "This node is not answering").await;
    page.close().await;
}

#[tokio::test]
async fn the_console_shows_subscribers_that_are_ended_for_being_slow() {
    let cluster = Cluster::start().await;
    let mut page = Browser::open(&format!("http://{}/", cluster.http(0))).await;
    let client = cluster.client().await;
    let slow_subscribers = async {
        loop {
            let mut slow = client.subscriptions();
            let log = flotilla_types::Subscription::log("lobby", "log", 0);
            slow.add(flotilla_types::Subscription { start: flotilla_types::Start::Now, ..log }, ());
            slow.next().await;
            for _ in 0..10 {
                client.append("lobby", "log", vec![7; 1 << 20]).await.unwrap();
            }
            tokio::time::sleep(std::time::Duration::from_secs(1)).await;
            while slow.next().await.iter().all(|(_, (), event)| event.is_change()) {}
        }
    };
    tokio::select! {
        _ = page.await_text(".node", "slow or refused/s") => page.assert_no_complaints(),
        () = slow_subscribers => unreachable!(),
    }
    page.close().await;
}

#[tokio::test]
async fn the_console_names_the_node_that_rebooted_ones_wait_for_and_the_way_out() {
    let mut cluster = Cluster::start().await;
    cluster.cut_power(0..3);
    (0..2).for_each(|node| cluster.restart(node));
    eventually("it listens", async || !cluster.http_get(0, "/healthz").await.is_empty()).await;
    let mut page = Browser::open(&format!("http://{}/", cluster.http(0))).await;
    page.await_text("#verdict.bad", "rebooted nodes (1, 2) wait for node 3").await;
    page.await_text("#verdict.bad", "flotilla vouch 1 2").await;
    page.await_text(".node.bad", "waits for node 3").await;

    cluster.wipe(2);
    cluster.restart(2);
    page.await_text("#verdict.bad", "(1, 2) cannot be confirmed by emptied node 3").await;
    page.await_text("#verdict.bad", "flotilla vouch 1 2").await;
    page.await_text(".node.bad", "node 3 was emptied").await;
    page.close().await;
}

#[tokio::test]
async fn three_hundred_nodes_fit_on_one_screen() {
    let surveys = Arc::<AtomicU64>::default();
    let survey = move || std::future::ready(Some(large_cluster(surveys.fetch_add(1, Relaxed))));
    let socket = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/", socket.local_addr().unwrap());
    let router = flotilla_console::router(survey);
    let router = router.route("/console/top.json", axum::routing::get(async || "[]"));
    let slow = r#"[{"time_ms": 0, "node": 77, "user": "<b>ann</b>", "kind": "read", "error": "", "id": null,
        "partition": "<i>lobby</i>", "times_ms": [310, 2, 0, 3, 305]}]"#;
    let router = router.route("/console/slow.json", axum::routing::get(async move || slow));
    tokio::spawn(axum::serve(socket, router).into_future());

    let mut page = Browser::open(&url).await;
    page.await_text("#latency .figures b", " ms").await;
    page.screenshot("console-300-nodes").await;
    page.await_text("#verdict.bad", "1 shard not serving · 2 nodes down").await;
    page.await_text("#throughput h2", "on 298 of 300 nodes").await;
    page.await_text("#catch-up", "212 shards and 3 GiB left, at 96 MiB/s").await;
    assert_eq!(page.texts(".rack").await.len(), 10);
    assert_eq!(page.texts(".node.bad").await, ["41", "186"]);
    let legible = "[...document.querySelectorAll('.node')].filter(node => {
        const box = node.getBoundingClientRect();
        return box.right <= innerWidth && box.bottom <= innerHeight && node.scrollWidth <= node.clientWidth;
    }).length";
    assert_eq!(page.evaluate(legible).await, 300);

    let point = "document.querySelector('[data-node=\"7\"]')
        .dispatchEvent(new Event('pointerover', { bubbles: true }))";
    page.evaluate(point).await;
    page.await_text("#detail", "<b>7</b>:7400").await;
    page.await_text("#refusals", "too many reads wait for the disk: node 77").await;
    page.await_text("#at-risk h2", "1,011 shards at risk").await;
    page.await_text("#slow tr", "read by <b>ann</b> in <i>lobby</i> on node 77").await;
    page.await_text("#slow td", "305 ms").await;
    assert_eq!(page.texts("#failures .figures b").await, ["20", "300"]);
    page.assert_no_complaints();
    page.close().await;
}

#[tokio::test]
async fn shards_that_have_a_leader_but_refuse_calls_are_not_said_to_serve() {
    let status = Arc::new(Mutex::new(ClusterStatus::default()));
    let shown = status.clone();
    let survey = move || {
        let status = shown.lock().unwrap().clone();
        std::future::ready(Some(Overview { status, ..Overview::default() }))
    };
    let socket = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/", socket.local_addr().unwrap());
    tokio::spawn(axum::serve(socket, flotilla_console::router(survey)).into_future());

    let nodes = vec![NodeStatus { id: 1, state: "active".into(), up: true, ..Default::default() }];
    let well = ClusterStatus { shards: 4, directory_leader: Some(1), nodes, ..Default::default() };
    let stalls = [("node 1 to have room".into(), 2)].into();
    let standby = Some(Standby { shards_behind: 3, ..Default::default() });
    let mut page = Browser::open(&url).await;
    for (now, selector, text) in [
        (well.clone(), "#verdict.good", "All shards serving"),
        (ClusterStatus { restoring: 4, ..well.clone() }, "#verdict.bad", "4 shards not serving"),
        (ClusterStatus { stalls, ..well.clone() }, "#verdict.bad", "2 shards waiting for node 1"),
        (ClusterStatus { standby, ..well }, "#verdict.warn", "is behind with 3 shards"),
    ] {
        *status.lock().unwrap() = now;
        page.await_text(selector, text).await;
    }
    page.close().await;
}

/// Ten racks, with two nodes down, one catching up and one drained.
fn large_cluster(survey: u64) -> Overview {
    let behind = CatchUp {
        shards_left: 212,
        bytes_left: if survey == 0 { 5 << 30 } else { 3 << 30 },
        bytes_per_s: 96 << 20,
        seconds_left: Some(32),
    };
    let node = |id: u32| NodeStatus {
        id,
        // It must be shown as it is, and not taken for markup.
        addr: format!("<b>{id}</b>:7400"),
        rack: format!("rack-{}", (id - 1) / 30 + 1),
        state: if id == 263 { "drained" } else { "active" }.into(),
        up: id != 41 && id != 186,
        replicas: 400,
        leaders: 130 + id % 7,
        catch_up: (id == 108).then_some(behind),
        ..Default::default()
    };
    let nodes: Vec<_> = (1..=300).map(node).collect();
    let activity = |&NodeStatus { id, .. }: &NodeStatus| {
        let requests = survey * if id == 77 { 6000 } else { 1500 + u64::from(id * id * 37 % 2003) };
        let counts =
            |first| (0..20).map(move |it| if it >= first { requests >> (it - first) } else { 0 });
        let (writes, reads) = (counts(8).collect(), counts(4).collect());
        let uptime_micros = survey * 3_000_000;
        let refusals =
            (id == 77).then(|| ("cold_reads".into(), 900 * survey)).into_iter().collect();
        let failures = if id == 40 { 60 * survey } else { 0 };
        (
            NodeId(id),
            Activity { uptime_micros, writes, reads, refusals, failures, ..Default::default() },
        )
    };
    let shard = |n: u32, first| ShardSummary {
        shard: 39_000 - 4_111 * n,
        leader: (n > 0 || first == 77).then_some(if first == 77 { 77 } else { 186 + 9 * n }),
        replicas: vec![first, 186 + 9 * n, 3 + n],
    };
    Overview {
        surveyor: NodeId(1),
        activity: nodes.iter().filter(|node| node.up).map(activity).collect(),
        at_risk: (0..8).map(|n| shard(n, 41)).collect(),
        shards_at_risk: 1011,
        hottest: (1..9).map(|n| (shard(n, 77), 2400 / u64::from(n))).collect(),
        status: ClusterStatus {
            cluster: "5f1e0c9a77d2b340".into(),
            shards: 40_000,
            leaderless: 1,
            under_replicated: 1011,
            directory_leader: Some(1),
            nodes,
            ..Default::default()
        },
        ..Default::default()
    }
}
