//! Metrics, health checks and logs, and the documents that speak of them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use flotilla_proto::v1::ListGroupsRequest;
use flotilla_proto::v1::groups_client::GroupsClient;
use serde_json::Value;

use crate::harness::{Cluster, Load, eventually};

const REFERENCE: &str = include_str!("../../../../docs/operating/monitoring.md");
const DASHBOARD: &str = include_str!("../../../../deploy/grafana-dashboard.json");
const ALERTS: &str = include_str!("../../../../deploy/alerts.yml");

fn metrics_named_in(text: &str) -> BTreeSet<&str> {
    let words = text.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
    words.filter(|word| word.starts_with("flotilla_") || word.starts_with("process_")).collect()
}

#[tokio::test]
async fn the_reference_the_dashboard_and_the_alerts_match_what_is_exported() {
    let cluster = Cluster::start().await;
    let mut page = String::new();
    cluster.client().await.group("push", Default::default()).next().await.unwrap();
    // A node that has not served the group would look for it only after minutes.
    let mut node = GroupsClient::connect(format!("http://{}", cluster.addr(0))).await.unwrap();
    node.list_groups(ListGroupsRequest::default()).await.unwrap();
    eventually("the host thread reports", async || {
        page = cluster.http_get(0, "/metrics").await;
        page.contains("flotilla_under_replicated") && page.contains("{group=")
    })
    .await;

    let exported: BTreeMap<_, _> = (page.lines())
        .filter_map(|line| line.strip_prefix("# TYPE ")?.split_once(' '))
        .map(|(name, kind)| {
            (format!("{name}{}", if kind == "counter" { "_total" } else { "" }), kind)
        })
        .collect();
    let documented: BTreeMap<_, _> = (REFERENCE.lines())
        .filter_map(|line| line.strip_prefix("| `")?.split_once("` | "))
        .filter(|(name, _)| !metrics_named_in(name).is_empty())
        .map(|(name, rest)| (name.to_owned(), rest.split(' ').next().unwrap()))
        .collect();
    let missing: Vec<_> = exported.keys().filter(|it| !documented.contains_key(*it)).collect();
    assert!(missing.is_empty(), "docs/operating/monitoring.md lacks {missing:?}");
    assert_eq!(documented, exported);
    for (name, _) in exported.iter().filter(|&(_, &kind)| kind == "histogram") {
        assert!(page.contains(&format!("{name}_bucket{{le=\"+Inf\"}}")), "{name} has no quantiles");
    }

    let samples = page.lines().filter(|line| !line.starts_with('#'));
    let series: BTreeSet<_> = samples.flat_map(metrics_named_in).collect();
    serde_json::from_str::<Value>(DASHBOARD).unwrap();
    for used in [metrics_named_in(DASHBOARD), metrics_named_in(ALERTS)] {
        assert!(used.len() >= 10 && used.is_subset(&series), "{:?}", used.difference(&series));
    }
    for alert in ALERTS.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")) {
        assert!(REFERENCE.contains(alert), "docs/operating/monitoring.md lacks {alert}");
    }
}

#[tokio::test]
async fn a_node_is_healthy_while_it_lives_and_ready_only_while_it_can_serve() {
    let mut cluster = Cluster::stopped(3, "");
    let answers = async |cluster: &Cluster, path, status, text| {
        eventually(&format!("{path} says {text}"), async || {
            let response = cluster.http_get(0, path).await;
            response.starts_with(&format!("HTTP/1.0 {status}")) && response.contains(text)
        })
        .await
    };
    cluster.restart_all();
    answers(&cluster, "/healthz", 200, "ok").await;
    answers(&cluster, "/readyz", 503, "not yet part of a cluster").await;
    answers(&cluster, "/console/state.json", 503, "not yet part of a cluster").await;
    answers(&cluster, "/metrics", 200, "flotilla_replicas 0").await;

    cluster.run("init --shards 8 --nodes 3").await.text();
    answers(&cluster, "/readyz", 200, "ready").await;

    cluster.kill([1, 2]);
    answers(&cluster, "/readyz", 503, "know no leader").await;
    answers(&cluster, "/healthz", 200, "ok").await;

    cluster.restart(1);
    answers(&cluster, "/readyz", 200, "ready").await;
}

fn log_lines(cluster: &Cluster, node: usize) -> Vec<Value> {
    let text = cluster.log_text(node);
    let whole = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    whole.map(|line| serde_json::from_str(line).unwrap_or_else(|_| panic!("{line}"))).collect()
}

async fn await_line(cluster: &Cluster, node: usize, message: &str) {
    let is_there = async || log_lines(cluster, node).iter().any(|line| line["message"] == message);
    eventually(&format!("node {node} logs {message:?}"), is_there).await;
}

#[tokio::test]
async fn the_failover_of_130_groups_takes_a_few_lines_of_json() {
    let mut cluster = Cluster::stopped(3, "");
    cluster.set_env("FLOTILLA_LOG_FORMAT", "json");
    cluster.found(3, 390).await;
    let leads = async || cluster.status().await.nodes.iter().all(|node| node.leaders >= 130);
    eventually("each node leads its share", leads).await;
    await_line(&cluster, 0, "leadership changed").await;
    await_line(&cluster, 1, "leadership changed").await;

    let before = [0, 1].map(|node| log_lines(&cluster, node).len());
    cluster.kill([2]);
    let news = |node: usize| log_lines(&cluster, node).split_off(before[node]);
    eventually("the survivors have told of 130 elections", async || {
        let lines = [news(0), news(1)].concat();
        lines.iter().filter_map(|line| line["elected"].as_u64()).sum::<u64>() >= 130
    })
    .await;
    // Time for any further lines to appear.
    tokio::time::sleep(Duration::from_secs(1)).await;
    for lines in [news(0), news(1)] {
        assert!(lines.len() <= 12, "{lines:#?}");
        assert!(
            lines.iter().any(|line| line["message"] == "peers down" && line["level"] == "WARN")
        );
    }

    let refusal = cluster.try_node(2, 0).await.stderr;
    assert_eq!(serde_json::from_str::<Value>(&refusal).unwrap()["level"], "ERROR");
}

#[tokio::test]
async fn catching_up_and_a_full_disk_are_logged() {
    let mut cluster = Cluster::stopped(3, "");
    cluster.set_env("FLOTILLA_LOG_FORMAT", "json");
    cluster.found(3, 8).await;
    let load = Load::start(&cluster, 1000).await;
    load.progress(3).await;
    load.stop().await;

    cluster.kill([2]);
    cluster.wipe(2);
    cluster.restart(2);
    await_line(&cluster, 2, "catch-up began").await;
    await_line(&cluster, 2, "catch-up ended").await;

    cluster.kill([2]);
    cluster.configure("disk_reserve = '1 PiB'");
    cluster.restart(2);
    await_line(&cluster, 2, "disk nearly full: free space is below disk_reserve").await;
    eventually("it shows", async || cluster.metric(2, "flotilla_disk_full").await == 1).await;
}
