//! The load generator, against real nodes. Nothing here depends on how fast they are.

use crate::harness::{Cluster, eventually, read_all};

/// Few rooms and eager trims, so that a short run has every kind of answer to check.
const WORKLOAD: &str = r#"
reads_per_write = 1
rooms = { count = 50, zipf = 1.0, keys = 2, followed = 5, followers_per_room = 2 }
writes = [
    { op = "append", weight = 10, size = { min = 24, max = 2000 } },
    { op = "overwrite", weight = 10, size = 32 },
    { op = "insert", size = 200 },
    { op = "trim", older_than = "300ms" },
]
reads = [{ op = "get" }, { op = "latest", count = 3 }]
"#;

#[tokio::test]
async fn bench_passes_right_answers_and_notices_a_write_that_is_gone() {
    let cluster = Cluster::start().await;
    let dir = tempfile::tempdir().unwrap();
    let [workload, sample, page] = ["workload.toml", "sample.json", "report.html"]
        .map(|name| dir.path().join(name).display().to_string());
    std::fs::write(&workload, WORKLOAD).unwrap();

    // The second run finds the data of the first.
    let bench = format!("bench --workload {workload} --rate 1000 --duration 1s --warmup 1s");
    cluster.run(&format!("{bench} --unary")).await.text();
    let metrics = cluster.http(0);
    let outputs = format!("--json --save-sample {sample} --report {page} --metrics {metrics}");
    let report = cluster.run(&format!("{bench} {outputs}")).await.json();
    assert_eq!((&report["errors"], &report["wrong_answers"]), (&0.into(), &0.into()));
    for count in ["/reads_found", "/read_back/intact", "/servers/cpu_us_per_write"] {
        assert!(report.pointer(count).unwrap().as_f64() > Some(0.0), "{count}");
    }
    assert!(std::fs::read_to_string(page).unwrap().contains("<svg"));

    let verify = format!("bench --verify {sample}");
    cluster.run(&verify).await.text();
    cluster.run("delete bench-0 cursor-0").await.text();
    let outcome = cluster.run(&verify).await;
    assert!(outcome.status == Some(1) && outcome.stderr.contains("are lost"), "{outcome:?}");
    let unread = format!("{verify} --addr {}", cluster.addr(0));
    crate::harness::run_into_a_closed_pipe(&unread).await.fails(1, "are lost");
}

#[tokio::test]
async fn bench_reads_back_more_large_values_than_a_node_serves_at_once() {
    let mut cluster = Cluster::stopped(1, "");
    cluster.found(1, 4).await;
    let path = cluster.data_dir(0).with_file_name("workload.toml");
    let workload = "rooms = { count = 50 }\nwrites = [{ op = 'insert', size = 1000000 }]";
    std::fs::write(&path, workload).unwrap();
    let bench = format!("bench --workload {} --rate 60 --duration 4s --json", path.display());
    let report = cluster.run(&bench).await.json();
    assert_eq!(report["read_back"]["intact"], report["read_back"]["sampled"]);
}

#[tokio::test]
async fn bench_accepts_records_that_expire_on_time_and_notices_those_that_go_early() {
    let cluster = Cluster::start().await;
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("workload.toml");
    // Most rooms go for longer than the age without an append.
    let workload = WORKLOAD.replace("count = 50,", "count = 5000,");
    let bench = async |max_age: &str| {
        std::fs::write(&path, format!("max_age = '{max_age}'\n{workload}")).unwrap();
        let flags = "--rate 1000 --duration 4s --json";
        cluster.run(&format!("bench --workload {} {flags}", path.display())).await
    };
    let report = bench("200ms").await.json();
    assert_eq!((&report["errors"], &report["wrong_answers"]), (&0.into(), &0.into()));
    let client = cluster.client().await;
    eventually("the records expire", async || read_all(&client, "bench-1").await.is_empty()).await;

    // A longer prefix wins over the generator's own.
    cluster.run("max-age --prefix bench-1 1ms").await.text();
    let outcome = bench("1h").await;
    assert!(outcome.status == Some(1) && outcome.stdout.contains("expired before"), "{outcome:?}");
}

/// So few keys that writes to one of them often overlap.
const KEY_WORKLOAD: &str = r#"
reads_per_write = 1
rooms = { count = 5, zipf = 1.0, keys = 12, skew = "keys" }
preload = { size = 100 }
writes = [
    { op = "overwrite", size = 32 },
    { op = "guarded", size = 32 },
    { op = "insert", size = 32, scattered = true, weight = 0.1 },
    { op = "increment" },
    { op = "delete" },
    { op = "batch", writes = [{ op = "delete" }, { op = "overwrite", size = 32 }, { op = "increment" }] },
]
reads = [{ op = "get" }, { op = "counter" }, { op = "scan", min = 1, max = 20 }]
"#;

#[tokio::test]
async fn bench_passes_right_answers_to_every_operation_on_keys_from_many_clients() {
    let cluster = Cluster::start().await;
    let workload = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&workload, KEY_WORKLOAD).unwrap();

    let path = workload.path().display();
    let bench = format!("bench --workload {path} --rate 1000 --duration 1s --json");
    for flags in ["--connections 21 --threads 2", "--connections 21 --skip-preload --unary"] {
        let report = cluster.run(&format!("{bench} {flags}")).await.json();
        assert_eq!((&report["wrong_answers"], &report["connections"]), (&0.into(), &21.into()));
        assert!(report["reads_found"].as_u64() > Some(0));
    }
}

#[tokio::test]
async fn the_ycsb_mixes_share_a_preload_and_notice_a_key_that_is_gone() {
    let cluster = Cluster::start().await;
    let bench = "bench --preload 200KB --rate 50 --duration 1s --json --workload";
    cluster.run(&format!("{bench} ycsb-a")).await.text();
    for mix in ["ycsb-b", "ycsb-e", "ycsb-f"] {
        let report = cluster.run(&format!("{bench} {mix} --skip-preload")).await.json();
        assert_eq!(report["reads_found"], report["reads_answered"], "{mix}");
    }

    cluster.run("delete bench-0 cursor-0").await.text();
    let outcome = cluster.run(&format!("{bench} ycsb-e --skip-preload")).await;
    assert!(outcome.stdout.contains("a preloaded key is missing"), "{outcome:?}");
}

#[tokio::test]
async fn lean_clients_get_right_answers_to_every_call_and_send_values_past_a_window() {
    let cluster = Cluster::start().await;
    let workload = tempfile::NamedTempFile::new().unwrap();
    let large =
        "{ op = 'append', size = 1000000, weight = 0.03 }, { op = 'trim', older_than = '1s' },";
    let text = KEY_WORKLOAD.replace("\nwrites = [", &format!("\nwrites = [{large}"));
    let text = text.replace("reads = [", "reads = [{ op = 'latest', count = 1, weight = 0.1 }, ");
    std::fs::write(&workload, text).unwrap();

    let path = workload.path().display();
    let bench = format!("bench --workload {path} --rate 600 --duration 1s --json --client lean");
    for (flags, transport) in [("", "stream"), (" --unary", "unary"), (" --any-node", "any-node")] {
        let report = cluster.run(&format!("{bench} --connections 21{flags}")).await.json();
        assert_eq!((&report["transport"], &report["client"]), (&transport.into(), &"lean".into()));
        for count in ["errors", "wrong_answers", "clients_unconnected"] {
            assert_eq!(report[count], 0, "{count} by {transport}: {}", report["errors_by_kind"]);
        }
        for count in ["reads_found", "guards_failed", "connect_last_ms"] {
            assert!(report[count].as_f64() > Some(0.0), "{count} by {transport}");
        }
    }
}

#[tokio::test]
async fn fleet_reads_back_its_history_and_notices_when_some_is_gone() {
    let cluster = Cluster::start().await;
    // Nine rooms, of which only the first has a history.
    let bench = "bench --workload fleet --preload 39KB --connections 6 --rate 500 --json";
    let bench = format!("{bench} --warmup 0s --duration 1s");
    let report = cluster.run(&format!("{bench} --values json")).await.json();
    assert_eq!((&report["errors"], &report["wrong_answers"]), (&0.into(), &0.into()));
    let client = cluster.client().await;
    let page =
        client.read("bench-0", "history", flotilla_client::LogRange::From(0), 0).await.unwrap();
    assert_eq!(page.records.len(), 200);
    assert!(page.records.iter().any(|it| it.value.starts_with(br#"{"type":"message""#)));

    client.trim("bench-0", "history", page.records[160].position).await.unwrap();
    let outcome = cluster.run(&format!("{bench} --skip-preload --any-node")).await;
    assert!(
        outcome.status == Some(1) && outcome.stdout.contains("a page of history"),
        "{outcome:?}"
    );
}
